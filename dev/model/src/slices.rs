//! An exhaustive check of what an index server takes itself to know, over the real ledger and the real [`Coverage`].
//!
//! A restore believes a server that says it has every entry up to some position. Slicers give that server its part of each
//! segment late, twice, in any order or never, while consolidation replaces those segments. A relay adds no step: it can only
//! delay or lose an answer, and what was true of a position stays true.

use std::hash::{Hash, Hasher};

use cairn_core::{GroupId, IdRange, ObjectId, ObjectRef, Position, SegmentRef};
use cairn_index::{Coverage, Failure};
use cairn_ledger::{Batch, Command, Listing, Outcome, Role};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    book::Book,
    chunks::{Slots, members, subsets},
};

/// One of so many ranges that every small segment is sliced, and fetched only on demand.
const RANGE: IdRange = IdRange { bits: 4, index: 0 };
const PROGRESS: &str = "a server is complete by a merged segment alone";

#[derive(Clone, Copy)]
pub struct Slices {
    pub deltas: usize,
    pub merges: usize,
    pub mistake: Option<Mistake>,
}

/// Each must break the claim, which shows that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mistake {
    TakeFailureForEmptySlice,
    DropReplacedAtOnce,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    CommitDelta,
    Merge(Slots),
    FollowLedger,
    SliceArrives(usize),
    SlicerFails(usize),
    SegmentIsUnreadable(usize),
    TableIsLost(usize),
}

/// Segments are numbered in the order of their commits, and a delta's entries go by its number.
#[derive(Clone, Debug)]
pub struct State {
    book: Book,
    /// Every segment so far, with its entries.
    segments: Vec<(Listing, Slots)>,
    listed: Slots,
    coverage: Coverage,
    /// The segments whose entries the server really has.
    in_memory: Slots,
    has_met_damage: bool,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.identity().hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl State {
    /// The ledger follows from the segments.
    fn identity(&self) -> impl Hash + PartialEq + use<> {
        let entries = Vec::from_iter(self.segments.iter().map(|&(_, entries)| entries));
        (entries, self.listed, format!("{:?}", self.coverage), self.in_memory, self.has_met_damage)
    }

    fn entries(&self, segments: Slots) -> Slots {
        members(segments).fold(0, |entries, number| entries | self.segments[number].1)
    }

    fn those(&self, is_wanted: impl Fn(&Listing) -> bool) -> Slots {
        (0..)
            .zip(&self.segments)
            .filter(|(_, (listing, _))| is_wanted(listing))
            .fold(0, |set, (at, _)| set | 1 << at)
    }

    fn has_all_until(&self, position: Position) -> bool {
        self.entries(self.those(|listing| listing.committed <= position)) & !self.entries(self.in_memory) == 0
    }

    /// Commits a delta, or else the union of the `inputs`.
    fn commit(&mut self, inputs: Slots) -> Option<()> {
        let number = self.segments.len();
        let open = Command::Open { nonce: number as u64, role: Role::Maintenance };
        let Outcome::Opened(opened) = self.book.submit(open)? else {
            unreachable!("Open answers with Opened")
        };
        let (writer, id) = (opened.writer, ObjectId::new(opened.writer, 0));
        let (object, level) = (ObjectRef { id, group: GroupId(0), len: 1 }, u8::from(inputs != 0));
        let outputs = vec![SegmentRef { object, hash: [0; 32], range: IdRange::ALL, entries: 1, level }];
        let ids = members(inputs).map(|input| self.segments[input].0.segment.object.id);
        self.book.submit(match inputs {
            0 => Command::Checkpoint {
                writer,
                batch: Batch { packs: vec![], segments: outputs },
                acknowledge: None,
            },
            _ => Command::Swap { writer, inputs: ids.collect(), outputs },
        })?;
        let listing =
            *self.book.ledger().segments().since(Position(0)).find(|it| it.segment.object.id == id)?;
        self.segments.push((listing, if inputs == 0 { 1 << number } else { self.entries(inputs) }));
        self.listed = self.listed & !inputs | 1 << number;
        Some(())
    }
}

impl Model for Slices {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (book, coverage) = (Book::founded(), Coverage::new(RANGE));
        vec![State { book, segments: vec![], listed: 0, coverage, in_memory: 0, has_met_damage: false }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let deltas = state.those(|listing| listing.segment.level == 0).count_ones() as usize;
        steps.extend((deltas < self.deltas).then_some(Step::CommitDelta));
        if state.segments.len() - deltas < self.merges {
            steps.extend(subsets(state.listed).map(Step::Merge));
        }
        steps.push(Step::FollowLedger);
        for step in [Step::SliceArrives, Step::SlicerFails, Step::SegmentIsUnreadable, Step::TableIsLost] {
            steps.extend((0..state.segments.len()).map(step));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, listing) = (state.clone(), |number: usize| &state.segments[number].0);
        match step {
            Step::CommitDelta => next.commit(0).expect("the ledger takes a delta"),
            Step::Merge(inputs) => next.commit(inputs).expect("the ledger swaps listed segments"),
            Step::FollowLedger => {
                next.coverage.follow(next.book.ledger());
                next.coverage.advance();
                next.coverage.release();
                if self.mistake == Some(Mistake::DropReplacedAtOnce) {
                    next.in_memory &= next.listed;
                }
            }
            Step::SliceArrives(number) => {
                next.in_memory |= Slots::from(next.coverage.note_loaded(listing(number))) << number
            }
            Step::SlicerFails(number) if self.mistake == Some(Mistake::TakeFailureForEmptySlice) => {
                next.coverage.note_loaded(listing(number));
            }
            Step::SlicerFails(number) => next.coverage.note_failed(listing(number), Failure::Own),
            Step::SegmentIsUnreadable(number) => {
                next.coverage.note_failed(listing(number), Failure::Unreadable);
                next.has_met_damage = true;
            }
            Step::TableIsLost(number) => next.coverage.note_lost(listing(number).segment.object.id),
        }
        next.in_memory &= next.those(|listing| next.coverage.holds(listing.segment.object.id));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("P6: a server has all that it tells a restore it has", |_, state: &State| {
                state.has_all_until(state.coverage.complete)
            }),
            Property::always(
                "it has all that it tells a backup, unless a segment is damaged",
                |_, state: &State| state.has_met_damage || state.has_all_until(state.coverage.visible),
            ),
            Property::sometimes(PROGRESS, |_, state: &State| {
                let merged = state.those(|listing| listing.segment.level > 0);
                merged != 0
                    && state.in_memory == merged
                    && state.coverage.complete == state.book.ledger().position()
            }),
        ]
    }
}

impl Slices {
    /// Returns the number of states, or else a history that breaks a claim.
    pub fn check(self, threads: usize) -> Result<usize, String> {
        let checker =
            self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let mut discoveries = checker.discoveries();
        let progress = discoveries.remove(PROGRESS);
        match discoveries.into_iter().next() {
            Some((claim, path)) => Err(format!("broke \"{claim}\" by {:?}", path.into_actions())),
            None if progress.is_none() => Err(format!("it never happens that {PROGRESS}")),
            None => Ok(checker.unique_state_count()),
        }
    }
}
