//! Locating chunks in the segments themselves, for ranges that no server has loaded.

use std::collections::BTreeMap;

use cairn_core::{ChunkId, Entry, IdRange, Place, Result, SegmentRef};
use cairn_ledger::{Lease, Role};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    live_places,
    read::{Segments, is_read_whole},
    segment,
};

/// Reading around one id costs about as much as reading this many entries in bulk.
const ENTRIES_PER_PROBE: usize = 2048;
/// Bounds the memory of one step, along with the size of a segment.
const LOT_ENTRIES: u64 = 1 << 17;
const READS_AT_ONCE: usize = 16;

/// Locates chunks as of the present position, from a pinned list of segments.
pub(super) async fn locate(reader: &Segments, ids: &[ChunkId]) -> Result<Vec<Vec<Place>>> {
    let lease = Lease::open(&reader.ledger, Role::Reader { snapshot: None }).await?;
    let places = locate_pinned(reader, &lease, ids).await;
    let closed = lease.close().await;
    places.and_then(|places| closed.map(|_| places))
}

async fn locate_pinned(reader: &Segments, lease: &Lease, ids: &[ChunkId]) -> Result<Vec<Vec<Place>>> {
    let view = lease.pin(false).await?;
    let mut found: BTreeMap<ChunkId, Vec<Place>> = ids.iter().map(|&id| (id, Vec::new())).collect();
    let sorted: Vec<ChunkId> = found.keys().copied().collect();
    let mut keep = |segment: &SegmentRef, entries: Vec<Entry>| {
        for entry in entries.iter().filter(|entry| segment::counts(segment, entry)) {
            found.entry(entry.chunk).and_modify(|places| places.push(entry.place));
        }
    };
    let mut whole = Vec::new();
    for segment in &view.segments {
        let sought = &sorted[segment::stretch(&sorted, segment.range, ChunkId::prefix)];
        if sought.is_empty() {
            continue;
        }
        if is_read_whole(segment) || sought.len() * ENTRIES_PER_PROBE >= segment.entries as usize {
            whole.push(*segment);
            continue;
        }
        let header = reader.read_header(segment).await?;
        let around = |id| reader.read_range(segment, &header, IdRange::of(id, IdRange::MAX_BITS));
        let probes: Vec<_> = sought.iter().map(around).collect();
        keep(segment, stream::iter(probes).buffered(READS_AT_ONCE).try_concat().await?);
    }
    for lot in segment::in_lots(&whole, LOT_ENTRIES) {
        for (segment, entries) in lot.iter().zip(reader.read_whole(lot).await) {
            keep(segment, entries?);
        }
    }
    Ok(ids.iter().map(|id| live_places(&view.packs, found[id].clone())).collect())
}
