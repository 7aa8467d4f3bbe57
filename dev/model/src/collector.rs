//! A round of collection (rules 11-15).

use cairn_core::{Epoch, ObjectKind};
use cairn_ledger::{Command, Outcome, Role, View};

use crate::{
    Fence, Rule,
    book::{COLLECTOR, Life, Listing, first_slot, pack_slots},
    chunks::{Chunks, DATA, Slots, highest, members, subsets},
    state::State,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Phase {
    #[default]
    Idle,
    /// It has the other collector's bookmark, and no writer yet.
    Bookmarked,
    Chosen,
    CopiedForward,
    Condemned,
    Marked,
    Rescued,
    Retired,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Collector {
    phase: Phase,
    victims: Slots,
    epoch: u8,
    /// The marks that it has yet to deal with.
    marked: Chunks,
    /// All its marks.
    visited: Chunks,
    /// The packs that hold the copies that make its victims needless.
    relied_on: Slots,
    /// The view that it is still reading.
    pub view: Listing,
    /// The victims that it was told are spared, and those that the ledger spared in all.
    spared: Slots,
    spared_by_ledger: Slots,
    loss_at_mark: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Any choice of victims must be safe.
    MarkAndChoose {
        victims: Slots,
    },
    /// The other collector may go on for any time after this, even to its end.
    TakeBookmark,
    Resume,
    CopyForward,
    Condemn,
    MarkAgain,
    Rescue,
    Retire,
    RepeatCondemn,
    RepeatMark,
}

pub fn steps(state: &State, fence: &Fence, index: usize, add: &mut impl FnMut(Step)) {
    let (collector, listing) = (state.collectors[index], state.summary().listing);
    match collector.phase {
        Phase::Idle if index == 1 && fence.size.resumes => {
            let has_begun = !matches!(state.collectors[0].phase, Phase::Idle | Phase::Retired);
            if has_begun && state.life(COLLECTOR + index) == Life::Unborn {
                add(Step::TakeBookmark);
            }
        }
        Phase::Bookmarked => add(Step::Resume),
        Phase::Idle if state.life(COLLECTOR + index) == Life::Unborn => {
            subsets(listing.live & !listing.lost).for_each(|victims| add(Step::MarkAndChoose { victims }));
        }
        Phase::Idle | Phase::Retired => {}
        Phase::Chosen => add(Step::CopyForward),
        Phase::CopiedForward => add(Step::Condemn),
        Phase::Condemned => add(Step::MarkAgain),
        Phase::Marked => add(Step::Rescue),
        Phase::Rescued => add(Step::Retire),
    }
    if state.repeats < fence.size.repeats && collector.epoch > 0 {
        add(Step::RepeatCondemn);
        if collector.phase != Phase::Condemned {
            add(Step::RepeatMark);
        }
    }
}

pub fn take(state: &mut State, fence: &Fence, index: usize, step: Step) -> Option<()> {
    let (actor, mut round) = (COLLECTOR + index, state.collectors[index]);
    let hosts_packs: Slots = if fence.has_losses() { (1 << first_slot(COLLECTOR)) - 1 } else { 0 };
    if step == Step::TakeBookmark {
        let Collector { victims, marked, visited, relied_on, .. } = state.collectors[0];
        let relied_on = if fence.keeps(Rule::InheritSurvivors) { relied_on } else { 0 };
        let marked = if fence.keeps(Rule::InheritUnrescuedMarks) { marked } else { 0 };
        state.collectors[index] =
            Collector { phase: Phase::Bookmarked, victims, marked, visited, relied_on, ..round };
        return Some(());
    }
    if let Step::MarkAndChoose { .. } | Step::Resume = step {
        state.book.change().open(actor, Role::Maintenance)?;
    }
    let (collector, epoch) = (state.book.writer(actor), Epoch(round.epoch.into()));
    match step {
        Step::MarkAndChoose { victims } => {
            let view = state.book.change().view(Command::Pin { writer: collector, snapshots: false })?;
            let marked = mark(state, fence, &view, 0)?;
            round = Collector {
                phase: Phase::Chosen,
                victims,
                marked,
                visited: marked,
                view: Listing::of(&view),
                ..round
            };
        }
        Step::TakeBookmark => unreachable!("it needs no writer, and is taken above"),
        Step::Resume => {
            let view = state.book.change().view(Command::Pin { writer: collector, snapshots: false })?;
            (round.phase, round.view) = (Phase::Chosen, Listing::of(&view));
        }
        Step::CopyForward => {
            copy_out(state, fence, actor, first_slot(actor), &mut round)?;
            (round.phase, round.marked) = (Phase::CopiedForward, 0);
        }
        Step::Condemn | Step::RepeatCondemn => {
            let victims = state.book.ids(ObjectKind::Pack, round.victims);
            let Outcome::Epoch(epoch) =
                state.book.change().submit(Command::Condemn { collector, victims })?
            else {
                unreachable!("Condemn answers with an epoch");
            };
            if step == Step::Condemn {
                (round.phase, round.epoch) = (Phase::Condemned, epoch.0 as u8);
            }
        }
        Step::MarkAgain | Step::RepeatMark => {
            let view = state.book.change().view(Command::Mark { collector, epoch })?;
            round.spared_by_ledger = pack_slots(&view.spared);
            round.loss_at_mark.get_or_insert(view.last_loss.0 as u8);
            if step == Step::MarkAgain {
                if round.relied_on & !copies(fence, Listing::of(&view)) != 0
                    && fence.keeps(Rule::CheckSurvivors)
                {
                    return None;
                }
                // Copying forward has dealt with the first mark, so only new marks are rescued.
                let walks = fence.keeps(Rule::MarkNewRoots);
                round.marked = if walks { mark(state, fence, &view, round.visited)? } else { 0 };
                round.visited |= round.marked;
                (round.phase, round.view, round.spared) =
                    (Phase::Marked, Listing::of(&view), round.spared_by_ledger);
                // The next fence may not spare the same victims.
                if fence.size.resumes {
                    round.spared = 0;
                }
            }
        }
        Step::Rescue => {
            if fence.keeps(Rule::Rescue) {
                copy_out(state, fence, actor, first_slot(actor) + 1, &mut round)?;
            }
            (round.phase, round.marked, round.spared) = (Phase::Rescued, 0, 0);
        }
        Step::Retire => {
            let before = state.readable();
            let named = if fence.keeps(Rule::NameSurvivors) { round.relied_on & hosts_packs } else { 0 };
            let survivors = Some(state.book.ids(ObjectKind::Pack, named));
            state.book.change().submit(Command::Retire { collector, epoch, survivors })?;
            state.retired_needed_chunk |= state.needed() & before & !state.readable() != 0;
            round = Collector {
                phase: Phase::Retired,
                victims: round.victims,
                epoch: round.epoch,
                ..Default::default()
            };
        }
    }
    // Without a bookmark to go into, most of these can't matter again, and would only tell equal states apart.
    if matches!(round.phase, Phase::Marked | Phase::Rescued) && (index == 1 || !fence.size.resumes) {
        (round.visited, round.relied_on) = (0, round.relied_on & hosts_packs);
    }
    state.repeats += u8::from(matches!(step, Step::RepeatCondemn | Step::RepeatMark));
    state.collectors[index] = round;
    Some(())
}

/// Walks down from the view's roots, but not into what is `visited`. `None` if a tree can't be read.
fn mark(state: &State, fence: &Fence, view: &View, visited: Chunks) -> Option<Chunks> {
    let roots =
        view.roots.iter().filter(|(id, _)| fence.keeps(Rule::MarkPinnedRoots) || state.book.is_listed(*id));
    let mut unwalked = roots.fold(0, |roots, (_, root)| roots | root.0[0]) & !visited;
    let mut marked = 0;
    while unwalked != 0 {
        let chunk = highest(unwalked);
        (marked, unwalked) = (marked | chunk, unwalked & !chunk);
        if chunk == DATA || state.readable() & chunk != 0 {
            unwalked |= chunk >> 1 & !visited;
        } else if fence.keeps(Rule::StopAtUnreadableTree) {
            return None;
        }
    }
    Some(marked)
}

/// The packs whose chunks count as copies.
fn copies(fence: &Fence, listing: Listing) -> Slots {
    listing.live & !if fence.keeps(Rule::IgnoreLostCopies) { listing.lost } else { 0 }
}

/// Copies the victims' marked chunks that have no other copy in the view, and commits them.
fn copy_out(
    state: &mut State,
    fence: &Fence,
    actor: usize,
    slot: usize,
    round: &mut Collector,
) -> Option<()> {
    let view = std::mem::take(&mut round.view);
    let indexed = state.indexed(view) & view.live;
    let doomed = round.victims & !round.spared & indexed;
    let mut survivors = indexed & !round.victims & copies(fence, view);
    if !fence.keeps(Rule::SurviveOutsideVictims) {
        survivors |= doomed & doomed.wrapping_sub(1);
    }
    let mut chunks = round.marked & state.chunks(doomed);
    for pack in members(survivors) {
        if state.holds[pack] & chunks != 0 {
            round.relied_on |= 1 << pack & !round.victims;
            chunks &= !state.holds[pack];
        }
    }
    if chunks & !state.readable() != 0 {
        return None;
    }
    if chunks != 0 {
        let pack = state.write(slot, chunks);
        round.relied_on |= pack;
        let book = state.book.change();
        let (writer, batch) = (book.writer(actor), book.batch(pack, pack));
        book.submit(Command::Checkpoint { writer, batch, acknowledge: None })?;
    }
    Some(())
}

/// The ledger refuses all that an ended collector asks, so what that remembers no longer matters.
pub fn observe(state: &mut State, index: usize) {
    if state.life(COLLECTOR + index) == Life::Settled {
        state.collectors[index] = Collector::default();
    }
}
