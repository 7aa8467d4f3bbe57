//! Getting a server's part of a segment that many servers share.
//!
//! If each of them read such a segment from the store, a backup would cost every node a read, and the few nodes that hold
//! the segment would get all those reads at once. So one node, the segment's *slicer*, reads it, keeps it in RAM for a
//! while, and gives each server the entries of its ranges. Any node can slice any segment, so the choice affects only cost.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{Entry, IdRange, Principal, Result, SegmentRef, ensure};
use cairn_env::Endpoint;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join, join_all, try_join_all},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    MAX_SEGMENT_ENTRIES,
    messages::{GetSlices, Item, MAX_SLICES},
    read::{Segments, is_damage, is_read_whole},
    segment::{self, Key, key_of, prefix_of, weight},
};

/// A slicer keeps a segment for this long after the last request for it. By then a delta has been gathered.
const KEEP_FOR: Duration = Duration::from_secs(10);
/// Caps a slicer's RAM at 80 MiB.
const MAX_KEPT_ENTRIES: u64 = 2 << 20;
/// A slicer that takes longer has most likely hung, so the next is asked.
const PATIENCE: Duration = Duration::from_secs(3);
/// Smaller segments share a slicer with the deltas, so that one request brings a server up to date.
const LARGE_SEGMENT_ENTRIES: u32 = 1 << 16;
/// Larger ones are spread over this many more. They are few, so that servers' connections to them stay open.
const SLICERS_OF_LARGE: u64 = 7;

/// The range of `bits` bits whose servers slice this segment.
pub(super) fn slicing_range(segment: &SegmentRef, bits: u8) -> IdRange {
    let is_large = segment.level > 0 && segment.entries >= LARGE_SEGMENT_ENTRIES;
    let turn = if is_large { 1 + u64::from(segment.hash[0]) % SLICERS_OF_LARGE } else { 0 };
    let ranges = segment.range.widened(bits).split(bits);
    ranges.take(turn as usize + 1).last().expect("a range has parts")
}

/// The entries that count, as index servers keep them.
fn items_of(segment: &SegmentRef, entries: &[Entry]) -> Vec<Item> {
    let counting = entries.iter().filter(|entry| segment::counts(segment, entry));
    counting.map(|entry| (key_of(&entry.chunk).to_be_bytes(), entry.place)).collect()
}

/// The sorted items that lie in `range`.
pub(super) fn within(items: &[Item], range: IdRange) -> &[Item] {
    &items[segment::stretch(items, range, |(key, _)| prefix_of(Key::from_be_bytes(*key)))]
}

fn cut(items: &[Item], ranges: &[IdRange]) -> Vec<Item> {
    ranges.iter().flat_map(|&range| within(items, range)).copied().collect()
}

/// All items of a segment, which may still be on their way from the store.
type Whole = Shared<BoxFuture<'static, Result<Arc<Vec<Item>>>>>;

pub(super) struct Slicer {
    segments: Segments,
    /// Each segment with the time of the last request for it.
    kept: Mutex<BTreeMap<SegmentRef, (Whole, Instant)>>,
}

impl Slicer {
    pub fn new(segments: Segments) -> Self {
        Self { segments, kept: Mutex::default() }
    }

    /// Frees the segments that nobody asks for any more. It never returns.
    pub async fn run(&self) {
        loop {
            sleep(KEEP_FOR).await;
            self.kept.lock().retain(|_, (_, asked)| asked.elapsed() < KEEP_FOR);
        }
    }

    pub async fn serve(self: Arc<Self>, _: Principal, request: GetSlices) -> Result<Vec<Result<Vec<Item>>>> {
        let GetSlices { segments, ranges } = request;
        ensure!(
            segments.len() <= MAX_SLICES
                && segments.iter().map(weight).sum::<u64>() <= 2 * MAX_SEGMENT_ENTRIES as u64
                && ranges.iter().all(|range| range.is_valid())
                && ranges.is_sorted_by(|a, b| a.prefixes().end() < b.prefixes().start()),
            Invalid,
            "ask for fewer segments, and for ranges in order"
        );
        let wholes = join_all(self.keep(&segments)).await;
        Ok(wholes.into_iter().map(|whole| Ok(cut(&whole?, &ranges))).collect())
    }

    /// Begins to read those of the segments that aren't kept, or whose last read failed.
    fn keep(&self, segments: &[SegmentRef]) -> Vec<Whole> {
        let (mut kept, now) = (self.kept.lock(), Instant::now());
        let is_new = |segment: &&SegmentRef| {
            kept.get(segment).is_none_or(|(whole, _)| whole.peek().is_some_and(Result::is_err))
        };
        let new: Vec<SegmentRef> = segments.iter().filter(is_new).copied().collect();
        if !new.is_empty() {
            let reading = self.segments.env.spawn(read_items(self.segments.clone(), new.clone())).shared();
            for (at, &segment) in new.iter().enumerate() {
                kept.insert(segment, (reading.clone().map(move |all| all[at].clone()).boxed().shared(), now));
            }
        }
        let mut wholes = Vec::with_capacity(segments.len());
        for segment in segments {
            let (whole, asked) = kept.get_mut(segment).expect("each segment is kept by now");
            *asked = now;
            wholes.push(whole.clone());
        }
        let mut entries: u64 = if new.is_empty() { 0 } else { kept.keys().map(weight).sum() };
        while entries > MAX_KEPT_ENTRIES {
            let (&oldest, _) = kept.iter().min_by_key(|(_, (_, asked))| asked).expect("some are kept");
            entries -= weight(&oldest);
            kept.remove(&oldest);
        }
        wholes
    }

    /// Asks each of `slicers` in turn for what the earlier ones failed to give. Then it reads the rest from the store,
    /// unless a slicer has found it damaged or gone.
    pub async fn fetch(&self, slicers: &[Endpoint], request: GetSlices) -> Vec<Result<Vec<Item>>> {
        let (mut outcomes, mut rest) = (BTreeMap::new(), request.clone());
        for slicer in slicers {
            if !rest.segments.is_empty()
                && let Ok(Ok(slices)) = timeout(PATIENCE, self.segments.env.call(slicer, &rest)).await
            {
                outcomes.extend(rest.segments.iter().copied().zip(slices));
                rest.segments.retain(|segment| outcomes.get(segment).is_none_or(Result::is_err));
            }
        }
        rest.segments
            .retain(|segment| !matches!(outcomes.get(segment), Some(Err(error)) if is_damage(error)));
        if !rest.segments.is_empty() {
            outcomes.extend(self.read_from_store(rest).await);
        }
        request
            .segments
            .iter()
            .map(|segment| outcomes.remove(segment).expect("each has an outcome"))
            .collect()
    }

    async fn read_from_store(&self, request: GetSlices) -> Vec<(SegmentRef, Result<Vec<Item>>)> {
        let (reader, ranges) = (&self.segments, &request.ranges);
        let (small, large): (Vec<_>, Vec<_>) = request.segments.into_iter().partition(is_read_whole);
        let read_parts = |segment: SegmentRef| async move {
            let (header, mut parts) = (reader.read_header(&segment).await?, Vec::new());
            for &range in ranges.iter().filter(|range| range.overlaps(segment.range)) {
                parts.push(reader.read_range(&segment, &header, range));
            }
            Ok(items_of(&segment, &try_join_all(parts).await?.concat()))
        };
        let parts = join_all(large.iter().copied().map(read_parts));
        let (wholes, parts) = join(read_items(reader.clone(), small.clone()), parts).await;
        let slices = wholes.iter().map(|whole| Ok(cut(&whole.clone()?, ranges)));
        small.into_iter().zip(slices).chain(large.into_iter().zip(parts)).collect()
    }
}

async fn read_items(reader: Segments, segments: Vec<SegmentRef>) -> Arc<[Result<Arc<Vec<Item>>>]> {
    reader.env.step("index.slicing").await;
    let entries = reader.read_whole(&segments).await;
    segments.iter().zip(entries).map(|(segment, entries)| Ok(items_of(segment, &entries?).into())).collect()
}
