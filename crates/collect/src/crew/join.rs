//! The join of a member's sorted marks against the union of the segments.

use std::{ops::RangeInclusive, sync::Arc};

use cairn_core::{Context, Entry, IdRange, Result};
use cairn_index::Union;
use cairn_ledger::View;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;

use super::{Parcel, Share};
use crate::sorter::Sorter;

/// All that the index says of some stretch of the id space.
pub struct Slice {
    prefixes: RangeInclusive<u64>,
    /// Sorted, and all in live packs.
    pub entries: Vec<Entry>,
}

impl Slice {
    pub fn marks_in(&self, marks: &Sorter<u64>) -> Result<Vec<u64>> {
        marks.between(*self.prefixes.start(), *self.prefixes.end())
    }

    /// The copies of each chunk that has one of the sorted `marks`.
    pub fn marked<'a>(&'a self, marks: &'a [u64]) -> impl Iterator<Item = &'a [Entry]> {
        let mut marks = marks.iter().peekable();
        self.entries.chunk_by(|a, b| a.chunk == b.chunk).filter(move |copies| {
            let prefix = copies[0].chunk.prefix();
            while marks.next_if(|&&mark| mark < prefix).is_some() {}
            marks.peek() == Some(&&prefix)
        })
    }
}

/// Calls `visit` on slices that together cover the member's ranges, and delivers the parcels that it fills.
pub async fn for_each_slice<V>(share: &Arc<Share>, view: Arc<View>, visit: V) -> Result<()>
where
    V: Fn(&Share, Slice, &mut [Parcel]) -> Result<()> + Send + Sync + 'static,
{
    let visit = Arc::new(visit);
    let ranges = share.roster().ranges_of(share.replica.node());
    let joins = ranges
        .into_iter()
        .map(|range| share.cluster.env.spawn(join(share.clone(), view.clone(), range, visit.clone())));
    stream::iter(joins).buffer_unordered(share.lanes()).try_collect().await
}

async fn join<V>(share: Arc<Share>, view: Arc<View>, range: IdRange, visit: Arc<V>) -> Result<()>
where
    V: Fn(&Share, Slice, &mut [Parcel]) -> Result<()> + Send + Sync + 'static,
{
    let mut union = Union::new(&share.cluster.ledger, &share.cluster.objects, &view.segments, range);
    let (mut first, end) = range.prefixes().into_inner();
    loop {
        let piece = async {
            let mut entries = union.next().await.context(|| "can't read the index")?.unwrap_or_default();
            let last = entries.last().map_or(end, |entry| entry.chunk.prefix());
            let (view, visit) = (view.clone(), visit.clone());
            let visiting = share.route(move |share, parcels| {
                let mut is_live = FxHashMap::default();
                entries.retain(|entry| {
                    *is_live.entry(entry.place.pack.id).or_insert_with_key(|&pack| view.packs.is_live(pack))
                });
                visit(share, Slice { prefixes: first..=last, entries }, parcels)
            });
            visiting.await.map(|()| last)
        };
        let last = share.pace.run(piece).await?;
        if last == end {
            return Ok(());
        }
        first = last + 1;
    }
}
