//! Which chunks must leave the victims. Members join their marks against the index, and send each move to the
//! member that empties that victim.
//!
//! A batch's first plan reads the whole index, and keeps the entries of the victims' unmarked chunks. Segments never
//! change, so a later plan finds all that the index says of the victims in those entries and the segments that are
//! new. That keeps a fence short, which matters because every interruption needs a new one.

use std::sync::Arc;

use cairn_core::{ChunkId, Entry, ObjectId, Result};
use cairn_env::sorter::Record;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{
    Phase,
    copies::{Fate, Standing, fates},
};
use crate::crew::{FlatEntry, FlatPlace, Join, Parcel, Share, Slice, Step, Stretch};

/// One marked copy in a victim, and its fate. Moves sort into the order in which they are carried out.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, FromBytes, IntoBytes, Immutable,
)]
#[repr(C)]
pub struct Move {
    /// The victim's rank in its batch, and then the offset in it.
    order: u64,
    chunk: [u8; 32],
    from: FlatPlace,
    /// Its lowest two bits; and [`FADING`].
    fate: u64,
    other: FlatPlace,
}

const FADING: u64 = 4;

impl Record for Move {
    fn key(&self) -> u64 {
        self.order
    }
}

impl Move {
    fn new(rank: u32, entry: &Entry, fate: Fate, is_fading: bool) -> Self {
        let (fate, other) = match fate {
            Fate::Keep => (0, entry.place),
            Fate::DuplicateOf(other) => (1, other),
            Fate::ReplacedBy(other) => (2, other),
            Fate::Irreplaceable => (3, entry.place),
        };
        let fate = if is_fading { fate | FADING } else { fate };
        let order = u64::from(rank) << 32 | u64::from(entry.place.offset);
        Self { order, chunk: entry.chunk.0, from: entry.place.into(), fate, other: other.into() }
    }

    pub fn entry(&self) -> Entry {
        Entry { chunk: ChunkId(self.chunk), place: self.from.into() }
    }

    pub fn is_fading(&self) -> bool {
        self.fate & FADING != 0
    }

    pub fn fate(&self) -> Fate {
        match self.fate & !FADING {
            0 => Fate::Keep,
            1 => Fate::DuplicateOf(self.other.into()),
            2 => Fate::ReplacedBy(self.other.into()),
            _ => Fate::Irreplaceable,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    AllMarks,
    /// Only the chunks first marked since the last plan, which dealt with the others.
    NewMarks,
}

impl Scope {
    pub fn phase(self) -> Phase {
        if self == Self::AllMarks { Phase::Copying } else { Phase::Rescuing }
    }
}

/// Comes before a batch's first plan.
#[derive(Serialize, Deserialize)]
pub struct BeginBatch;

impl Step for BeginBatch {
    const METHOD: &'static str = "collect.begin_batch";
    type Report = ();

    async fn run(self, share: Arc<Share>) -> Result<()> {
        let begin = |share: &Share| {
            share.doomed.lock().take();
            share.absorb_new_marks()
        };
        share.compute(begin).await
    }
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// Its view lists only the segments that no earlier plan of this batch has read.
    pub join: Join,
    /// In the order to copy them in, each with the member that empties it.
    pub victims: Vec<(ObjectId, usize)>,
    pub scope: Scope,
}

impl Step for Plan {
    const METHOD: &'static str = "collect.plan";
    type Report = Vec<Stretch>;

    async fn run(self, share: Arc<Share>) -> Result<Vec<Stretch>> {
        let Self { join, victims, scope } = self;
        share.compute(|share| share.new_marks.write().sort()).await;
        let victims: FxHashMap<_, _> =
            (0..).zip(victims).map(|(rank, (pack, member))| (pack, (rank, member))).collect();
        let view = join.view.clone();
        let plan = move |share: &Share, mut slice: Slice, parcels: &mut [Parcel]| {
            let mut marks = slice.marks_in(&share.marks.read())?;
            if scope == Scope::NewMarks {
                let old = std::mem::replace(&mut marks, slice.marks_in(&share.new_marks.read())?);
                marks.retain(|mark| old.binary_search(mark).is_err());
                let revived = find_doomed(share, &marks)?;
                slice.entries.extend(revived.filter(|entry| view.packs.is_live(entry.place.pack.id)));
                slice.entries.sort();
                slice.entries.dedup();
            }
            let standing = |pack| match pack {
                _ if view.packs.lost().contains(&pack) => Standing::Lost,
                _ if victims.contains_key(&pack) => Standing::Victim,
                _ => Standing::Offered,
            };
            let (mut doomed, fading) = (Vec::new(), slice.marks_in(&share.fading.read())?);
            for (copies, is_marked) in slice.chunks(&marks) {
                if !copies.iter().any(|copy| victims.contains_key(&copy.place.pack.id)) {
                    continue;
                }
                if !is_marked {
                    doomed.extend(copies.iter().map(FlatEntry::from));
                    continue;
                }
                let is_fading = fading.binary_search(&copies[0].chunk.prefix()).is_ok();
                for (entry, fate) in fates(copies, standing) {
                    if let Some(&(rank, member)) = victims.get(&entry.place.pack.id) {
                        parcels[member].moves.push(Move::new(rank, entry, fate, is_fading));
                    }
                }
            }
            share.doomed.lock().add(&doomed)
        };
        let rest = join.for_each_slice(&share, plan).await?;
        // Until then, the new marks must stay apart from those that have been dealt with.
        if rest.is_empty() {
            share.compute(Share::absorb_new_marks).await?;
        }
        Ok(rest)
    }
}

fn find_doomed(share: &Share, marks: &[u64]) -> Result<impl Iterator<Item = Entry> + use<>> {
    let mut doomed = share.doomed.lock();
    doomed.sort();
    Ok(doomed.find(marks)?.into_iter().map(Entry::from))
}
