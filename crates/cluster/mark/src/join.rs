//! The join of a worker's sorted marks against the union of the segments.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use cairn_core::{Context, Entry, IdRange, Result, SegmentRef};
use cairn_env::sorter::{Record, Sorter};
use cairn_index::Union;
use cairn_ledger::View;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    budget::Budget,
    coordinator::Coordinator,
    job::{Job, Parcel},
    marks::Layers,
    records::FlatEntry,
    sets::PAGE_RECORDS,
    share::Share,
    table::PackTable,
};

/// Where a join stops part way, it reads this small a share of the range a second time.
const OVERLAP_BITS: u8 = 10;

/// Entries that a worker has kept from an earlier join, in place of the segments that it read then.
pub type Extract<J> = fn(&Share<J>) -> &Mutex<Sorter<FlatEntry>>;

/// The ids of a range from a prefix on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stretch {
    range: IdRange,
    first: u64,
}

impl From<IdRange> for Stretch {
    fn from(range: IdRange) -> Self {
        Self { range, first: *range.prefixes().start() }
    }
}

impl<J: Job> Coordinator<J> {
    /// The whole id space, cut so that each stretch has one owner.
    pub fn stretches(&self) -> Vec<Stretch> {
        IdRange::ALL.split(self.roster.range_bits).map(Stretch::from).collect()
    }

    /// Readies the workers to join these stretches of the view's segments.
    pub async fn join(
        &mut self,
        view: &Arc<View>,
        stretches: Vec<Stretch>,
        budget: Duration,
    ) -> Result<Join> {
        self.share_table(view).await?;
        Ok(Join { segments: view.segments.clone(), stretches, budget })
    }
}

impl Stretch {
    /// The same ids, in ranges that hold few others. Segments can only be read by the range.
    fn narrowed(mut self) -> Vec<Self> {
        let (mut later, most_bits) = (Vec::new(), (self.range.bits + OVERLAP_BITS).min(IdRange::MAX_BITS));
        while self.range.bits < most_bits && self.first > *self.range.prefixes().start() {
            for half in self.range.split(self.range.bits + 1) {
                if half.prefixes().contains(&self.first) {
                    self.range = half;
                } else if self.first < *half.prefixes().start() {
                    later.push(half.into());
                }
            }
        }
        later.into_iter().chain([self]).rev().collect()
    }
}

/// What to join, and for how long.
#[derive(Serialize, Deserialize)]
pub struct Join {
    pub segments: Vec<SegmentRef>,
    /// Those of all workers.
    stretches: Vec<Stretch>,
    budget: Duration,
}

/// All that the view's segments say of some stretch of the id space.
pub struct Slice {
    prefixes: RangeInclusive<u64>,
    /// Sorted, and all in live packs.
    entries: Vec<Entry>,
    /// The number that each entry's pack has in the [`PackTable`].
    numbers: Vec<u32>,
}

impl Slice {
    fn new(prefixes: RangeInclusive<u64>, mut entries: Vec<Entry>, table: &PackTable) -> Self {
        // In a loop this short, the misses of the cache overlap.
        let numbers: Vec<_> = entries.iter().map(|entry| table.number(entry.place.pack.id)).collect();
        let mut is_live = numbers.iter().map(Option::is_some);
        entries.retain(|_| is_live.next() == Some(true));
        Self { prefixes, entries, numbers: numbers.into_iter().flatten().collect() }
    }

    /// Adds entries from other segments, in the same stretch.
    #[must_use]
    pub fn with(mut self, more: impl Iterator<Item = Entry>, table: &PackTable) -> Self {
        self.entries.extend(more);
        self.entries.sort();
        self.entries.dedup();
        Self::new(self.prefixes, self.entries, table)
    }

    pub fn prefixes(&self) -> &RangeInclusive<u64> {
        &self.prefixes
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn numbers(&self) -> &[u32] {
        &self.numbers
    }

    pub fn marks<J: Job>(&self, share: &Share<J>) -> Result<Layers> {
        share.marks.read().between(*self.prefixes.start(), *self.prefixes.end())
    }

    pub fn new_marks<J: Job>(&self, share: &Share<J>) -> Result<Vec<u64>> {
        share.new_marks.read().between(*self.prefixes.start(), *self.prefixes.end())
    }

    /// Those of the marks that are trees, in order.
    pub fn trees<J: Job>(&self, share: &Share<J>) -> Result<Vec<u64>> {
        let mut seen = share.trees.seen.lock();
        seen.sort();
        let trees = seen.between(*self.prefixes.start(), *self.prefixes.end())?;
        Ok(trees.iter().map(cairn_env::sorter::Record::key).collect())
    }

    /// The copies of each chunk, and whether it has one of the sorted `marks`.
    pub fn chunks<'a>(&'a self, marks: &'a [u64]) -> impl Iterator<Item = (&'a [Entry], bool)> {
        let mut marks = marks.iter().peekable();
        self.entries.chunk_by(|a, b| a.chunk == b.chunk).map(move |copies| {
            let prefix = copies[0].chunk.prefix();
            while marks.next_if(|&&mark| mark < prefix).is_some() {}
            (copies, marks.peek() == Some(&&prefix))
        })
    }

    /// The copies of each chunk that has one in a pack whose number is wanted.
    pub fn chunks_in(&self, is_wanted: impl Fn(u32) -> bool) -> impl Iterator<Item = &[Entry]> {
        let mut done = 0;
        (0..self.entries.len()).filter(move |&at| is_wanted(self.numbers[at])).filter_map(move |at| {
            if at < done {
                return None;
            }
            let is_copy = |entry: &&Entry| entry.chunk == self.entries[at].chunk;
            done = at + self.entries[at..].iter().take_while(is_copy).count();
            Some(&self.entries[at - self.entries[..at].iter().rev().take_while(is_copy).count()..done])
        })
    }
}

impl Join {
    /// Calls `visit` on slices of the worker's stretches, and delivers the parcels that it fills. Returns what the
    /// slices haven't covered by the end of the budget.
    pub async fn for_each_slice<J: Job, V>(self, share: &Arc<Share<J>>, visit: V) -> Result<Vec<Stretch>>
    where
        V: Fn(&Share<J>, Slice, &mut [Parcel<J>]) -> Result<()> + Send + Sync + 'static,
    {
        self.for_each_slice_with(share, None, visit).await
    }

    /// The same, with the entries of `extract` among those of the segments.
    pub async fn for_each_slice_with<J: Job, V>(
        mut self,
        share: &Arc<Share<J>>,
        extract: Option<Extract<J>>,
        visit: V,
    ) -> Result<Vec<Stretch>>
    where
        V: Fn(&Share<J>, Slice, &mut [Parcel<J>]) -> Result<()> + Send + Sync + 'static,
    {
        let (visit, budget) = (Arc::new(visit), Arc::new(Budget::new(self.budget)));
        let segments: Arc<[_]> = self.segments.into();
        self.stretches.retain(|stretch| share.is_worker(share.roster().owner(stretch.first)));
        let joins = self.stretches.into_iter().map(|stretch| {
            share.cluster.env.spawn(join(
                share.clone(),
                segments.clone(),
                extract,
                stretch,
                budget.clone(),
                visit.clone(),
            ))
        });
        stream::iter(joins).buffer_unordered(share.lanes()).try_concat().await
    }
}

async fn join<J: Job, V>(
    share: Arc<Share<J>>,
    segments: Arc<[SegmentRef]>,
    extract: Option<Extract<J>>,
    Stretch { range, mut first }: Stretch,
    budget: Arc<Budget>,
    visit: Arc<V>,
) -> Result<Vec<Stretch>>
where
    V: Fn(&Share<J>, Slice, &mut [Parcel<J>]) -> Result<()> + Send + Sync + 'static,
{
    let mut union = Union::new(&share.cluster.ledger, &share.cluster.objects, &segments, range);
    let end = *range.prefixes().end();
    // What has been read of the segments beyond the last slice, and the last prefix that it covers.
    let mut ahead: Option<(Vec<Entry>, u64)> = None;
    while budget.allows_more() {
        let piece = async {
            let (mut entries, mut last) = match ahead.take() {
                Some(ahead) => ahead,
                None => loop {
                    let entries = union.next().await.context(|| "can't read the index")?.unwrap_or_default();
                    let last = entries.last().map_or(end, |entry| entry.chunk.prefix());
                    if last >= first {
                        break (entries, last);
                    }
                },
            };
            let visit = visit.clone();
            let visiting = share.route(move |share, parcels| {
                entries.drain(..entries.partition_point(|entry| entry.chunk.prefix() < first));
                let mut ahead = None;
                if let Some(extract) = extract {
                    let mut extract = extract(share).lock();
                    extract.sort();
                    let (page, next) = extract.page(first, PAGE_RECORDS)?;
                    drop(extract);
                    if let Some(next) = next.filter(|&next| next <= last) {
                        let later =
                            entries.split_off(entries.partition_point(|entry| entry.chunk.prefix() < next));
                        (ahead, last) = (Some((later, last)), next - 1);
                    }
                    entries.extend(page.into_iter().take_while(|entry| entry.key() <= last).map(Entry::from));
                    entries.sort();
                    entries.dedup();
                }
                visit(share, Slice::new(first..=last, entries, &share.table()), parcels)
                    .map(|()| (last, ahead))
            });
            visiting.await
        };
        let last;
        (last, ahead) = share.pace.run(piece).await?;
        if last == end {
            return Ok(Vec::new());
        }
        first = last + 1;
    }
    Ok(Stretch { range, first }.narrowed())
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn narrowing_keeps_every_id_once(first: u64, bits in 0..=IdRange::MAX_BITS, zeros in 0..64u32) {
        let first = first >> zeros << zeros;
        let range = IdRange { bits, index: (first >> 32 >> (32 - bits)) as u32 };
        let mut next = Some(first);
        for part in (Stretch { range, first }).narrowed() {
            assert!(Some(part.first) == next && part.range.prefixes().contains(&part.first));
            next = part.range.prefixes().end().checked_add(1);
        }
        assert_eq!(next, range.prefixes().end().checked_add(1));
    }
}
