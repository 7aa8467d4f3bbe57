//! Which chunks must leave the victims. Workers join their marks against the index, and send each move to the
//! worker that empties that victim.
//!
//! A round's first plan reads the whole index. If more batches follow, it keeps an *extract*: the entries of the chunks
//! in any of the round's victims. Segments never change, so a later batch finds all that the index says of its victims
//! in the extract and the segments that are new.
//!
//! In the same way, a batch's first plan keeps the entries of its victims' unmarked chunks for the plans of its fences.
//! That keeps a fence short, which matters because every interruption needs a new one.

use std::sync::Arc;

use cairn_core::{Entry, ObjectId, Result};
use cairn_ledger::{PackList, PackSet};
use cairn_mark::{Extract, FlatEntry, Join, PackTable, Parcel, Share, Slice, Step, Stretch};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    copies::{Fate, Standing, fates},
    job::Collection,
    moves::Move,
    progress::Phase,
};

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

impl Step<Collection> for BeginBatch {
    const NAME: &'static str = "begin a batch";
    type Report = ();

    async fn run(self, share: Arc<Share<Collection>>) -> Result<()> {
        let begin = |share: &Share<Collection>| {
            share.job.doomed.lock().take();
            share.job.moves.lock().take();
            share.absorb_new_marks()
        };
        share.compute(begin).await
    }
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// It lists only the segments that no earlier plan of this batch has read.
    pub join: Join,
    /// In the order to copy them in.
    pub victims: PackList,
    /// For each worker after the first, the rank of the first victim that it empties.
    pub portions: Vec<u32>,
    pub scope: Scope,
    /// Those of the victims that stay. Only what no sound pack has leaves them.
    pub remnants: PackSet,
    /// The victims of later batches, if this plan is to make the extract.
    pub later_victims: Option<PackList>,
    /// Whether the extract stands for some of the segments that the join leaves out.
    pub reads_extract: bool,
}

impl Step<Collection> for Plan {
    const NAME: &'static str = "plan the copies";
    type Report = Vec<Stretch>;

    async fn run(self, share: Arc<Share<Collection>>) -> Result<Vec<Stretch>> {
        let Self { join, victims, portions, scope, remnants, later_victims, reads_extract } = self;
        let prepare = move |share: &Share<Collection>| {
            share.new_marks.write().sort();
            let table = share.table();
            let all = later_victims.map(|later| Bits::of(later.iter().chain(victims.iter()), &table));
            Ok((Victims::new(&victims, &table), all))
        };
        let ((victims, all_victims), table) = (share.compute(prepare).await?, share.table());
        let plan = move |share: &Share<Collection>, mut slice: Slice, parcels: &mut [Parcel<Collection>]| {
            if let Some(all) = &all_victims {
                let entries = slice.chunks_in(|number| all.has(number)).flatten();
                share.job.extract.lock().add(&Vec::from_iter(entries.map(FlatEntry::from)))?;
            }
            let marks = match scope {
                // Such a slice is wide, and all the marks in it may not fit in RAM.
                Scope::AllMarks if reads_extract => {
                    let chunks = slice.chunks_in(|number| victims.bits.has(number));
                    let mut prefixes = Vec::from_iter(chunks.map(|copies| copies[0].chunk.prefix()));
                    prefixes.dedup();
                    share.marks.read().among(&prefixes)?
                }
                Scope::AllMarks => slice.marks(share)?,
                // The new segments are small, so this slice is wide, and the old marks in it may not fit in RAM.
                Scope::NewMarks => {
                    let new_marks = slice.new_marks(share)?;
                    let new_marks = share.marks.read().unknown(new_marks)?;
                    slice = slice.with(find_doomed(share, &new_marks)?, &table);
                    new_marks.into()
                }
            };
            let standing = |pack| match pack {
                _ if table.is_lost(pack) => Standing::Lost,
                _ if victims.ranks.contains_key(&pack) => Standing::Victim,
                _ => Standing::Offered,
            };
            let mut doomed = Vec::new();
            for copies in slice.chunks_in(|number| victims.bits.has(number)) {
                let Some(layer) = marks.first_with(copies[0].chunk.prefix()) else {
                    doomed.extend(copies.iter().map(FlatEntry::from));
                    continue;
                };
                for (entry, fate) in fates(copies, standing) {
                    if let Some(&rank) = victims.ranks.get(&entry.place.pack.id)
                        && (fate == Fate::Irreplaceable || !remnants.contains(&entry.place.pack.id))
                    {
                        let worker = portions.partition_point(|&first| first <= rank);
                        parcels[worker].job.moves.push(Move::new(rank, entry, fate, layer));
                    }
                }
            }
            share.job.doomed.lock().add(&doomed)
        };
        let extract: Extract<Collection> = |share| &share.job.extract;
        let rest = join.for_each_slice_with(&share, reads_extract.then_some(extract), plan).await?;
        // Until then, the new marks must stay apart from those that have been dealt with.
        if rest.is_empty() {
            share.compute(Share::absorb_new_marks).await?;
        }
        Ok(rest)
    }
}

struct Victims {
    ranks: FxHashMap<ObjectId, u32>,
    bits: Bits,
}

impl Victims {
    fn new(victims: &PackList, table: &PackTable) -> Self {
        Self { ranks: victims.iter().zip(0..).collect(), bits: Bits::of(victims.iter(), table) }
    }
}

/// A bit for each pack of the table. Most entries are in no victim, and this says so from the processor's cache.
struct Bits(Vec<u64>);

impl Bits {
    fn of(packs: impl Iterator<Item = ObjectId>, table: &PackTable) -> Self {
        let mut bits = vec![0; table.count().div_ceil(64)];
        for number in packs.filter_map(|pack| table.number(pack)) {
            bits[number as usize / 64] |= 1 << (number % 64);
        }
        Self(bits)
    }

    fn has(&self, number: u32) -> bool {
        self.0[number as usize / 64] >> (number % 64) & 1 != 0
    }
}

fn find_doomed(share: &Share<Collection>, marks: &[u64]) -> Result<impl Iterator<Item = Entry> + use<>> {
    let mut doomed = share.job.doomed.lock();
    doomed.sort();
    Ok(doomed.find(marks)?.into_iter().map(Entry::from))
}
