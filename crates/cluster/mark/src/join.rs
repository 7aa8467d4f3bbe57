//! The join of a worker's sorted marks against the union of the segments.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use cairn_core::{Context, Entry, IdRange, Result};
use cairn_env::sorter::Sorter;
use cairn_index::Union;
use cairn_ledger::View;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    budget::Budget,
    coordinator::Coordinator,
    job::{Job, Parcel},
    share::Share,
};

/// Where a join stops part way, it reads this small a share of the range a second time.
const OVERLAP_BITS: u8 = 10;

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
    /// A worker gets it without its roots, which it has no use for.
    #[serde(serialize_with = "without_roots")]
    pub view: Arc<View>,
    /// Those of all workers.
    pub stretches: Vec<Stretch>,
    pub budget: Duration,
}

fn without_roots<S: serde::Serializer>(view: &Arc<View>, serializer: S) -> Result<S::Ok, S::Error> {
    view.without_roots().serialize(serializer)
}

/// All that the view's segments say of some stretch of the id space.
pub struct Slice {
    prefixes: RangeInclusive<u64>,
    /// Sorted, and all in live packs.
    pub entries: Vec<Entry>,
}

impl Slice {
    pub fn marks_in(&self, marks: &Sorter<u64>) -> Result<Vec<u64>> {
        marks.between(*self.prefixes.start(), *self.prefixes.end())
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
}

impl Join {
    /// Calls `visit` on slices of the worker's stretches, and delivers the parcels that it fills. Returns what the
    /// slices haven't covered by the end of the budget.
    pub async fn for_each_slice<J: Job, V>(mut self, share: &Arc<Share<J>>, visit: V) -> Result<Vec<Stretch>>
    where
        V: Fn(&Share<J>, Slice, &mut [Parcel<J>]) -> Result<()> + Send + Sync + 'static,
    {
        let (visit, budget, roster) = (Arc::new(visit), Arc::new(Budget::new(self.budget)), share.roster());
        self.stretches
            .retain(|stretch| roster.workers[roster.owner(stretch.first)].node == share.replica.node());
        let joins = self.stretches.into_iter().map(|stretch| {
            share.cluster.env.spawn(join(
                share.clone(),
                self.view.clone(),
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
    view: Arc<View>,
    Stretch { range, mut first }: Stretch,
    budget: Arc<Budget>,
    visit: Arc<V>,
) -> Result<Vec<Stretch>>
where
    V: Fn(&Share<J>, Slice, &mut [Parcel<J>]) -> Result<()> + Send + Sync + 'static,
{
    let mut union = Union::new(&share.cluster.ledger, &share.cluster.objects, &view.segments, range);
    let end = *range.prefixes().end();
    while budget.allows_more() {
        let piece = async {
            let (mut entries, last) = loop {
                let entries = union.next().await.context(|| "can't read the index")?.unwrap_or_default();
                let last = entries.last().map_or(end, |entry| entry.chunk.prefix());
                if last >= first {
                    break (entries, last);
                }
            };
            let (view, visit) = (view.clone(), visit.clone());
            let visiting = share.route(move |share, parcels| {
                let mut is_live = FxHashMap::default();
                entries.drain(..entries.partition_point(|entry| entry.chunk.prefix() < first));
                entries.retain(|entry| {
                    *is_live.entry(entry.place.pack.id).or_insert_with_key(|&pack| view.packs.is_live(pack))
                });
                visit(share, Slice { prefixes: first..=last, entries }, parcels)
            });
            visiting.await.map(|()| last)
        };
        let last = share.pace.run(piece).await?;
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
