//! The real ledger, addressed by the model's small names.
//!
//! Each actor has fixed slots for what it may write. An object's sequence number gives its slot, so two
//! histories that differ only in writer numbers and positions have the same [`Summary`], and count as one state.

use cairn_core::{
    ChunkId, Epoch, GroupId, HostId, IdRange, LedgerId, ObjectId, ObjectKind, ObjectRef, Position, Principal,
    SegmentRef, SnapshotId, SourceId, Timestamp, WriterId,
};
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{
    Batch, Command, History, Hosts, Ledger, Link, NodeSpec, Opened, Outcome, PackSet, Proposal, Reliance,
    Role, Settings, View, Wholeness,
};

use crate::chunks::{Chunks, Slots, members};

/// Actors. The first of each pair is named.
pub const FOUNDER: usize = 0;
pub const BACKUP: usize = 1;
pub const COLLECTOR: usize = 3;
pub const CONSOLIDATOR: usize = 5;
pub const SALVAGER: usize = 7;
const ACTORS: usize = 9;

/// The actor that may write each slot. A slot holds a segment, and up to the consolidators' a pack too.
const OWNERS: [usize; SLOTS] = [0, 0, 1, 2, 3, 3, 4, 4, 5, 6, 7, 8];
pub const SLOTS: usize = 12;

pub fn first_slot(actor: usize) -> usize {
    OWNERS.iter().position(|&owner| owner == actor).expect("every actor has a slot")
}

fn slots(ids: impl IntoIterator<Item = ObjectId>) -> Slots {
    ids.into_iter().fold(0, |set, id| set | 1 << (id.sequence() as usize % SLOTS))
}

pub fn pack_slots(packs: &PackSet) -> Slots {
    slots(packs.iter().copied())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Life {
    #[default]
    Unborn,
    Open,
    Closed,
    Settled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct WriterSummary {
    pub life: Life,
    pub epoch: u8,
    pins: Slots,
    parent: Option<u8>,
    history: Option<History>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SnapshotSummary {
    pub root: Chunks,
    pub listed: bool,
    pub in_trash: bool,
    pub whole: bool,
    pub source: u8,
    is_newest: bool,
    /// The packs whose loss would leave it whole.
    independent_of: Slots,
}

/// The packs and segments of the ledger, or of a view of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Listing {
    pub live: Slots,
    pub condemned: Slots,
    pub withdrawn: Slots,
    pub lost: Slots,
    pub segments: Slots,
}

impl Listing {
    fn new<'a>(packs: &cairn_ledger::Packs, segments: impl Iterator<Item = &'a SegmentRef>) -> Self {
        Self {
            live: slots(packs.iter().map(|(id, _)| id)),
            condemned: pack_slots(packs.condemned()),
            withdrawn: slots(packs.iter().map(|(id, _)| id).filter(|&id| packs.is_withdrawn(id))),
            lost: pack_slots(packs.lost()),
            segments: slots(segments.map(|segment| segment.object.id)),
        }
    }

    pub fn of(view: &View) -> Self {
        Self::new(&view.packs, view.segments.iter())
    }

    pub fn offered(&self) -> Slots {
        self.live & !self.condemned & !self.withdrawn & !self.lost
    }
}

/// All of the ledger that bears on its future, but for what the actors that hold views remember themselves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Summary {
    pub epoch: u8,
    pub last_loss: u8,
    pub assessed_loss: u8,
    pub listing: Listing,
    pub kept_segments: Slots,
    pub writers: [WriterSummary; ACTORS],
    /// The listed and pinned snapshots, by the actor that made each.
    pub snapshots: [Option<SnapshotSummary>; COLLECTOR],
    round: Option<(u8, u8)>,
    /// What the ledger has at any time allowed nodes to remove.
    pub removed_packs: Slots,
    pub removed_segments: Slots,
}

#[derive(Clone, Debug, Default)]
pub struct Book {
    ledger: Ledger,
    writers: [Option<WriterId>; ACTORS],
    pub summary: Summary,
}

impl Book {
    pub fn founded() -> Self {
        let mut book = Self::default();
        let nodes =
            vec![NodeSpec { name: "n".into(), address: "n".into(), domain: "n".into(), is_witness: false }];
        book.submit(Command::Init { id: LedgerId(1), settings: Settings::default(), nodes })
            .expect("it is valid");
        book
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// `None` if the ledger refuses.
    pub fn submit(&mut self, command: Command) -> Option<Outcome> {
        self.submit_linked(command, None)
    }

    pub fn submit_linked(&mut self, command: Command, link: Option<Link>) -> Option<Outcome> {
        let proposal = Proposal { link, ..Proposal::new(Principal::Admin, Timestamp(0), command) };
        let mut observed = self.ledger.placement();
        let outcome = self.ledger.apply(Position(self.ledger.position().0 + 1), proposal).ok()?;
        if let Outcome::Opened(_) = outcome {
            return Some(outcome);
        }
        // A node that doesn't vote is sent only the rows that have changed, and serves and sweeps by what it makes of them.
        observed
            .change_placement(&self.ledger.placement_changes(Some(&observed)))
            .expect("the rows are sound");
        self.summarise(&observed);
        Some(outcome)
    }

    pub fn open(&mut self, actor: usize, role: Role) -> Option<Box<Opened>> {
        let Outcome::Opened(opened) = self.submit(Command::Open { nonce: actor as u64, role })? else {
            unreachable!("Open answers with Opened");
        };
        self.writers[actor] = Some(opened.writer);
        self.summarise(&self.ledger.placement());
        Some(opened)
    }

    pub fn view(&mut self, command: Command) -> Option<Box<View>> {
        let Outcome::View(view) = self.submit(command)? else {
            unreachable!("Pin and Mark answer with a view")
        };
        Some(view)
    }

    pub fn writer(&self, actor: usize) -> WriterId {
        self.writers[actor].expect("the actor has opened")
    }

    fn actor(&self, writer: WriterId) -> usize {
        self.writers.iter().position(|&other| other == Some(writer)).expect("only actors open writers")
    }

    pub fn id(&self, kind: ObjectKind, slot: usize) -> ObjectId {
        ObjectId::new(self.writer(OWNERS[slot]), (kind as usize * SLOTS + slot) as u32)
    }

    pub fn ids<T: FromIterator<ObjectId>>(&self, kind: ObjectKind, set: Slots) -> T {
        members(set).map(|slot| self.id(kind, slot)).collect()
    }

    fn object(&self, kind: ObjectKind, slot: usize) -> ObjectRef {
        ObjectRef { id: self.id(kind, slot), group: GroupId(0), len: 1 }
    }

    pub fn batch(&self, packs: Slots, segments: Slots) -> Batch {
        let segment =
            |object| SegmentRef { object, hash: [0; 32], range: IdRange::ALL, entries: 1, level: 0 };
        Batch {
            packs: members(packs).map(|slot| self.object(ObjectKind::Pack, slot)).collect(),
            segments: members(segments).map(|slot| segment(self.object(ObjectKind::Segment, slot))).collect(),
        }
    }

    pub fn finish(
        &self,
        actor: usize,
        source: u8,
        root: Chunks,
        unsent: Slots,
        loss: u8,
        reliance: Option<Reliance>,
    ) -> Command {
        let snapshot = SnapshotRecord {
            writer: self.writer(actor),
            host: Hosts::ADMIN.into(),
            source: SourceId(source.into()),
            time: Timestamp(0),
            root: ChunkId([root; 32]),
            sealed: Default::default(),
        };
        let (batch, record) =
            (self.batch(unsent, unsent), self.object(ObjectKind::SnapshotRecord, first_slot(actor)));
        Command::Finish {
            batch,
            snapshot,
            record,
            checked_loss: Epoch(loss.into()),
            bytes: 0,
            reliance,
            figures: None,
        }
    }

    pub fn reliance(&self, trusts_parent: bool, packs: Slots) -> Reliance {
        Reliance { trusts_parent, writers: members(packs).map(|slot| self.writer(OWNERS[slot])).collect() }
    }

    pub fn snapshot(&self, actor: usize) -> SnapshotId {
        let mut kept = self.ledger.snapshots().kept();
        kept.find(|snapshot| snapshot.record.writer == self.writer(actor)).expect("the snapshot is kept").id
    }

    pub fn is_listed(&self, snapshot: SnapshotId) -> bool {
        self.ledger.snapshots().get(snapshot).is_some()
    }

    /// What is offered and what may be removed is taken from `observed`.
    fn summarise(&mut self, observed: &Ledger) {
        let (ledger, snapshots) = (&self.ledger, self.ledger.snapshots());
        let opened = || (0..SLOTS).filter(|&slot| self.writers[OWNERS[slot]].is_some());
        let garbage = |kind| {
            slots(opened().map(|slot| self.id(kind, slot)).filter(|&id| observed.is_garbage(kind, id)))
        };
        let segments = opened().map(|slot| self.id(ObjectKind::Segment, slot));
        let mut summary = Summary {
            epoch: ledger.epoch().0 as u8,
            last_loss: snapshots.last_loss().0 as u8,
            assessed_loss: snapshots.assessed_loss().0 as u8,
            listing: Listing::new(observed.packs(), observed.segments().iter()),
            kept_segments: slots(segments.filter(|&id| observed.is_kept(ObjectKind::Segment, id))),
            writers: self.writers.map(|id| id.map(|id| self.summarise_writer(id)).unwrap_or_default()),
            snapshots: Default::default(),
            round: ledger.collection().map(|round| (self.actor(round.collector) as u8, round.epoch.0 as u8)),
            removed_packs: self.summary.removed_packs | garbage(ObjectKind::Pack),
            removed_segments: self.summary.removed_segments | garbage(ObjectKind::Segment),
        };
        for snapshot in snapshots.kept() {
            summary.snapshots[self.actor(snapshot.record.writer)] = Some(SnapshotSummary {
                root: snapshot.record.root.0[0],
                listed: self.is_listed(snapshot.id),
                in_trash: snapshots.forgotten().any(|old| old.snapshot.id == snapshot.id),
                whole: snapshots.wholeness(&snapshot) == Wholeness::Whole,
                source: snapshot.record.source.0 as u8,
                independent_of: slots(
                    opened()
                        .map(|slot| self.id(ObjectKind::Pack, slot))
                        .filter(|&pack| !ledger.may_rely_on(snapshot.id, pack)),
                ),
                is_newest: snapshots.newest(HostId(0), snapshot.record.source).as_ref() == Some(&snapshot),
            });
        }
        self.summary = summary;
    }

    fn summarise_writer(&self, id: WriterId) -> WriterSummary {
        let bare = |life| WriterSummary { life, ..WriterSummary::default() };
        match self.ledger.writer(id) {
            None => bare(Life::Settled),
            Some(writer) if writer.closed.is_some() => bare(Life::Closed),
            Some(writer) if !writer.is_backup() => bare(Life::Open),
            Some(writer) => {
                let parent = writer.parent.and_then(|parent| self.ledger.snapshots().get_kept(parent));
                WriterSummary {
                    life: Life::Open,
                    epoch: writer.epoch.0 as u8,
                    pins: pack_slots(&writer.pins),
                    parent: parent.map(|parent| self.actor(parent.record.writer) as u8),
                    history: writer.history,
                }
            }
        }
    }
}
