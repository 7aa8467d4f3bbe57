//! How much of each pack is live. Each worker joins its marks against its stretch of the index, and adds up in an array.
//! Then it sends each sum to the worker that keeps that pack. In a very large store it sends each entry's part at once.

use std::sync::Arc;

use cairn_core::{Entry, ObjectId, Result};
use cairn_mark::{Join, Layers, PackTable, Parcel, Share, Slice, Step, Stretch};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    copies::{Fate, Standing, fates},
    job::Collection,
    usage::Usage,
};

/// Keeps the parcels to a few megabytes.
const SUMS_SENT_AT_ONCE: usize = 1 << 18;
/// The array then takes 1 GiB. A store with more packs has so many workers that each meets a pack only a few times, so
/// adding up first would save little.
const MOST_PACKS_IN_ARRAY: usize = 64 << 20;

/// A [`Usage`] in sixteen bytes, since a worker has one for every pack.
#[derive(Clone, Copy, Default)]
struct Sum {
    listed_bytes: u32,
    kept_bytes: u32,
    current_bytes: u32,
    /// The pack's length, and the three flags. No pack is long enough to need their bits.
    len: u32,
}

const IS_LISTED: u32 = 1 << 31;
const HAS_GARBAGE: u32 = 1 << 30;
const HAS_TREES: u32 = 1 << 29;
const LEN: u32 = HAS_TREES - 1;

#[derive(Clone, Copy, PartialEq)]
enum Worth {
    /// Kept here, for the newest snapshot of some series.
    Current,
    /// Kept here, for older snapshots alone.
    Kept,
    /// A marked chunk that is kept elsewhere.
    Spare,
    Garbage,
}

impl Sum {
    fn add(&mut self, entry: &Entry, (worth, is_tree): (Worth, bool)) {
        let bytes = entry.place.len.saturating_add(cairn_format::pack::ROW_BYTES);
        self.listed_bytes = self.listed_bytes.saturating_add(bytes);
        self.kept_bytes = self.kept_bytes.saturating_add(if matches!(worth, Worth::Current | Worth::Kept) {
            bytes
        } else {
            0
        });
        self.current_bytes =
            self.current_bytes.saturating_add(if worth == Worth::Current { bytes } else { 0 });
        let flags = self.len & !LEN | IS_LISTED | if worth == Worth::Garbage { HAS_GARBAGE } else { 0 };
        self.len = flags | if is_tree { HAS_TREES } else { 0 } | entry.place.pack.len.min(LEN);
    }

    fn usage(self, pack: ObjectId) -> Option<Usage> {
        (self.len & IS_LISTED != 0).then_some(Usage {
            pack,
            len: self.len & LEN,
            listed_bytes: self.listed_bytes.into(),
            kept_bytes: self.kept_bytes.into(),
            current_bytes: self.current_bytes.into(),
            has_garbage: self.len & HAS_GARBAGE != 0,
            has_trees: self.len & HAS_TREES != 0,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Tally(pub Join);

impl Step<Collection> for Tally {
    const NAME: &'static str = "tally its packs";
    type Report = Vec<Stretch>;

    async fn run(self, share: Arc<Share<Collection>>) -> Result<Vec<Stretch>> {
        share.note_mark_ended();
        if share.table().count() > MOST_PACKS_IN_ARRAY {
            let send = |share: &Share<Collection>, slice: Slice, parcels: &mut [Parcel<Collection>]| {
                let worths = worths(&slice, slice.marks(share)?, &slice.trees(share)?, &share.table());
                address(share, parcels, single_usages(slice.entries(), worths));
                Ok(())
            };
            return self.0.for_each_slice(&share, send).await;
        }
        let sums = Arc::new(Mutex::new(vec![Sum::default(); share.table().count()]));
        let shared_sums = sums.clone();
        let tally = move |share: &Share<Collection>, slice: Slice, _: &mut [Parcel<Collection>]| {
            // This comes first, so that the loop that misses the cache is short, and its misses overlap.
            let worths = worths(&slice, slice.marks(share)?, &slice.trees(share)?, &share.table());
            let mut sums = shared_sums.lock();
            for ((entry, &number), worth) in slice.entries().iter().zip(slice.numbers()).zip(worths) {
                sums[number as usize].add(entry, worth);
            }
            Ok(())
        };
        let rest = self.0.for_each_slice(&share, tally).await?;
        let (table, sums) = (share.table(), std::mem::take(&mut *sums.lock()));
        let mut packs = table.packs();
        for sums in sums.chunks(SUMS_SENT_AT_ONCE) {
            let usages: Vec<_> =
                sums.iter().zip(&mut packs).filter_map(|(sum, pack)| sum.usage(pack)).collect();
            let send = |share: &Share<Collection>, parcels: &mut [Parcel<Collection>]| {
                address(share, parcels, usages);
                Ok(())
            };
            share.pace.run(share.route(send)).await?;
        }
        Ok(rest)
    }
}

/// What each entry adds to its pack's usage.
fn single_usages(entries: &[Entry], worths: Vec<(Worth, bool)>) -> impl Iterator<Item = Usage> {
    entries.iter().zip(worths).filter_map(|(entry, worth)| {
        let mut sum = Sum::default();
        sum.add(entry, worth);
        sum.usage(entry.place.pack.id)
    })
}

fn address(
    share: &Share<Collection>,
    parcels: &mut [Parcel<Collection>],
    usages: impl IntoIterator<Item = Usage>,
) {
    usages.into_iter().for_each(|usage| parcels[share.roster().keeper(usage.pack)].job.usage.push(usage));
}

/// One for each of the slice's entries, with whether it is one of the `trees`.
fn worths(slice: &Slice, layers: Layers, trees: &[u64], table: &PackTable) -> Vec<(Worth, bool)> {
    let standing = |pack| if table.is_lost(pack) { Standing::Lost } else { Standing::Offered };
    let mut worths = Vec::with_capacity(slice.entries().len());
    let (current, marks) = (layers.layer(0).to_vec(), layers.merged());
    for ((copies, is_marked), (_, is_current)) in slice.chunks(&marks).zip(slice.chunks(&current)) {
        let kept = if is_current { Worth::Current } else { Worth::Kept };
        match (copies, is_marked) {
            (_, false) => worths.extend(copies.iter().map(|_| Worth::Garbage)),
            ([_], true) => worths.push(kept),
            (_, true) => worths.extend(fates(copies, standing).map(|(_, fate)| match fate {
                Fate::Keep | Fate::Irreplaceable => kept,
                Fate::DuplicateOf(_) | Fate::ReplacedBy(_) => Worth::Spare,
            })),
        }
    }
    let are_trees = slice.chunks(trees).flat_map(|(copies, is_tree)| copies.iter().map(move |_| is_tree));
    worths.into_iter().zip(are_trees).collect()
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_keeper_gets_the_same_usage_from_single_entries_as_from_their_sum(
        chunks in proptest::collection::vec((0..1u32 << 20, 0..4usize), 1..50),
    ) {
        use cairn_core::{ChunkId, GroupId, ObjectRef, Place};
        let pack = ObjectRef { id: ObjectId(7), group: GroupId(0), len: 64 << 20 };
        let describe = |(len, worth): (u32, usize)| {
            let entry = Entry { chunk: ChunkId([0; 32]), place: Place { pack, offset: 0, len } };
            (entry, ([Worth::Current, Worth::Kept, Worth::Spare, Worth::Garbage][worth], len % 7 == 0))
        };
        let (entries, worths): (Vec<_>, Vec<_>) = chunks.into_iter().map(describe).unzip();
        let (mut sum, mut keeper) = (Sum::default(), super::usage::Usages::default());
        entries.iter().zip(&worths).for_each(|(entry, &worth)| sum.add(entry, worth));
        keeper.add(single_usages(&entries, worths).collect());
        assert!(keeper.0.into_values().eq(sum.usage(pack.id)));
    }
}
