//! The union of a list of segments, as a stream in bounded memory.

use std::collections::VecDeque;

use cairn_core::{Entry, Error, IdRange, Result, SegmentRef};
use cairn_ledger_client::LedgerClient;
use cairn_store_client::Objects;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    read::{Segments, is_read_whole},
    segment::{self, Header, weight},
};

/// The most that a batch is expected to hold: 28 MiB. Consolidation writes a segment for each batch, so with
/// less it would cut in two what the planner means to be one, and merge the halves again for ever.
const BATCH_ENTRIES: u64 = segment::MAX_SEGMENT_ENTRIES as u64;
/// The most that is kept of segments that are read whole: 170 MiB. With more, they are read several times.
pub(crate) const POOL_ENTRIES: u64 = 3 << 20;
/// How much of those is fetched and decoded in one go.
const FETCH_ENTRIES: u64 = 1 << 17;
const READS_AT_ONCE: usize = 8;

/// Yields, in order and once, every entry that the segments give for a range. Whether its pack is live is for
/// the caller to check. The segments must stay readable meanwhile: pin them with [`cairn_ledger_client::Lease::pin`].
pub struct Union {
    reader: Segments,
    batches: VecDeque<IdRange>,
    /// The segments that are read a range at a time, with their headers while those are needed.
    large: Vec<(SegmentRef, Option<Header>)>,
    small: Vec<SegmentRef>,
    /// The sorted entries that the small segments have in one range of `pool_bits` bits.
    pool: Option<(IdRange, Vec<Entry>)>,
    pool_bits: u8,
    /// Small segments that were left out.
    pub(crate) unreadable: Vec<(SegmentRef, Error)>,
    /// How many entries were left out because they don't count.
    pub(crate) void_entries: u64,
}

/// How many of a segment's entries to expect in a range that it overlaps.
fn share(segment: &SegmentRef, range: IdRange) -> u64 {
    weight(segment) >> range.bits.saturating_sub(segment.range.bits)
}

/// How narrow the parts of `range` must be for the segments to have about `limit` entries in each, at most.
fn bits_for(segments: &[SegmentRef], range: IdRange, limit: u64) -> u8 {
    let parts =
        segments.iter().map(|segment| share(segment, range)).sum::<u64>().div_ceil(limit).next_power_of_two();
    (range.bits + parts.ilog2() as u8).min(IdRange::MAX_BITS)
}

impl Union {
    pub fn new(ledger: &LedgerClient, objects: &Objects, segments: &[SegmentRef], range: IdRange) -> Self {
        Self::in_batches(Segments::new(ledger, objects), segments, range, range.bits)
    }

    /// A union whose batches are ranges of at least `least_bits` bits.
    pub(crate) fn in_batches(
        reader: Segments,
        segments: &[SegmentRef],
        range: IdRange,
        least_bits: u8,
    ) -> Self {
        let segments: Vec<_> =
            segments.iter().copied().filter(|segment| segment.range.overlaps(range)).collect();
        let batches = range.split(bits_for(&segments, range, BATCH_ENTRIES).max(least_bits)).collect();
        let (small, large): (Vec<_>, Vec<_>) = segments.into_iter().partition(is_read_whole);
        Self {
            reader,
            batches,
            large: large.into_iter().map(|segment| (segment, None)).collect(),
            pool_bits: bits_for(&small, range, POOL_ENTRIES),
            small,
            pool: None,
            unreadable: Vec::new(),
            void_entries: 0,
        }
    }

    /// The next batch, which isn't empty and holds all the places of each of its chunks.
    pub async fn next(&mut self) -> Result<Option<Vec<Entry>>> {
        while let Some((_, mut entries)) = self.next_unmerged().await? {
            if let Some((_, error)) = self.unreadable.first() {
                return Err(error.clone());
            }
            if !entries.is_empty() {
                let merge = move || {
                    segment::normalise(&mut entries);
                    entries
                };
                return Ok(Some(self.reader.env.compute(merge).await));
            }
        }
        Ok(None)
    }

    /// The next range and its entries, as sorted runs laid end to end. It lacks those of `unreadable`.
    pub(crate) async fn next_unmerged(&mut self) -> Result<Option<(IdRange, Vec<Entry>)>> {
        let Some(&range) = self.batches.front() else { return Ok(None) };
        if !self.pool.as_ref().is_some_and(|(pooled, _)| pooled.covers(range)) {
            self.fill_pool(range.widened(self.pool_bits)).await;
        }
        let reader = &self.reader;
        let overlapping = self.large.iter_mut().filter(|(segment, _)| segment.range.overlaps(range));
        let reads: Vec<_> =
            overlapping.map(|(segment, header)| read_part(reader, segment, header, range)).collect();
        let runs: Vec<Vec<Entry>> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
        let pooled = self.pool.iter().map(|(_, pool)| segment::within(pool, range));
        let runs: Vec<&[Entry]> = runs.iter().map(Vec::as_slice).chain(pooled).collect();
        self.batches.pop_front();
        self.large.retain(|(segment, _)| segment.range.prefixes().end() > range.prefixes().end());
        Ok(Some((range, runs.concat())))
    }

    async fn fill_pool(&mut self, range: IdRange) {
        self.pool = None;
        let wanted: Vec<_> =
            self.small.iter().copied().filter(|segment| segment.range.overlaps(range)).collect();
        let expected: u64 = wanted.iter().map(|segment| share(segment, range)).sum();
        let (reader, mut pool) =
            (&self.reader, Vec::<Entry>::with_capacity(expected.min(POOL_ENTRIES) as usize));
        let fetches = segment::in_lots(&wanted, FETCH_ENTRIES);
        let reads: Vec<_> = fetches.map(|lot| async move { (lot, reader.read_whole(lot).await) }).collect();
        let mut reads = stream::iter(reads).buffered(READS_AT_ONCE / 2);
        while let Some((lot, read)) = reads.next().await {
            for (segment, entries) in lot.iter().zip(read) {
                match entries {
                    Ok(entries) => {
                        let (entries, before) = (segment::within(&entries, range), pool.len());
                        pool.extend(entries.iter().filter(|entry| segment::counts(segment, entry)));
                        self.void_entries += (entries.len() + before - pool.len()) as u64;
                    }
                    Err(error) => self.unreadable.push((*segment, error)),
                }
            }
        }
        if wanted.len() > 1 {
            let sort = move || {
                pool.sort_unstable_by_key(|entry| entry.chunk.prefix());
                pool
            };
            pool = reader.env.compute(sort).await;
        }
        self.pool = Some((range, pool));
    }
}

async fn read_part(
    reader: &Segments,
    segment: &SegmentRef,
    header: &mut Option<Header>,
    range: IdRange,
) -> Result<Vec<Entry>> {
    let header = match header {
        Some(header) => header,
        None => header.insert(reader.read_header(segment).await?),
    };
    reader.read_range(segment, header, range).await
}
