//! Locating chunks in the segments themselves, for ranges that no server has loaded.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{ChunkId, Entry, ErrorKind, IdRange, Place, Result, SegmentRef, error};
use cairn_ledger::{Replica, Role};
use cairn_ledger_client::Lease;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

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
/// After this the caller had better ask another node.
const REPLICA_PATIENCE: Duration = Duration::from_secs(30);

/// Locates chunks as of the present position, from a pinned list of segments.
///
/// While a segment is on nodes that are down, nobody knows every copy. Backups then store what they need anew
/// (rule 21), so this answers without that segment if it finds a copy in reach of each chunk that it might list.
pub(super) async fn locate(reader: &Segments, replica: &Replica, ids: &[ChunkId]) -> Result<Vec<Vec<Place>>> {
    let lease = Lease::open(&reader.ledger, Role::Reader { snapshot: None }).await?;
    let places = locate_pinned(reader, replica, &lease, ids).await;
    let closed = lease.close().await;
    places.and_then(|places| closed.map(|_| places))
}

async fn locate_pinned(
    reader: &Segments,
    replica: &Replica,
    lease: &Lease,
    ids: &[ChunkId],
) -> Result<Vec<Vec<Place>>> {
    let pinned = timeout(REPLICA_PATIENCE, lease.pin_segments(replica)).await;
    let (segments, packs) = pinned.map_err(|_| error!(Unavailable, "this node lags behind the ledger"))??;
    let mut found: BTreeMap<ChunkId, Vec<Place>> = ids.iter().map(|&id| (id, Vec::new())).collect();
    let sorted: Vec<ChunkId> = found.keys().copied().collect();
    let mut silent = Vec::new();
    let mut keep = |segment: &SegmentRef, entries: Result<Vec<Entry>>| {
        match entries {
            Err(error) if error.is(ErrorKind::Unavailable) => silent.push((segment.range, error)),
            entries => {
                for entry in entries?.iter().filter(|entry| segment::counts(segment, entry)) {
                    found.entry(entry.chunk).and_modify(|places| places.push(entry.place));
                }
            }
        }
        Result::<()>::Ok(())
    };
    let mut whole = Vec::new();
    for segment in &segments {
        let sought = &sorted[segment::stretch(&sorted, segment.range, ChunkId::prefix)];
        if sought.is_empty() {
            continue;
        }
        if is_read_whole(segment) || sought.len() * ENTRIES_PER_PROBE >= segment.entries as usize {
            whole.push(*segment);
            continue;
        }
        keep(segment, probe(reader, segment, sought).await)?;
    }
    for lot in segment::in_lots(&whole, LOT_ENTRIES) {
        for (segment, entries) in lot.iter().zip(reader.read_whole(lot).await) {
            keep(segment, entries)?;
        }
    }
    let places = |id: &ChunkId| live_places(&packs, found[id].clone());
    let ledger = replica.read();
    for (range, error) in silent {
        let is_in_reach = |id| places(id).iter().any(|place| ledger.is_in_reach(place.pack));
        if !sorted[segment::stretch(&sorted, range, ChunkId::prefix)].iter().all(is_in_reach) {
            return Err(error);
        }
    }
    drop(ledger);
    Ok(ids.iter().map(places).collect())
}

async fn probe(reader: &Segments, segment: &SegmentRef, sought: &[ChunkId]) -> Result<Vec<Entry>> {
    let header = reader.read_header(segment).await?;
    let around = |id| reader.read_range(segment, &header, IdRange::of(id, IdRange::MAX_BITS));
    let probes: Vec<_> = sought.iter().map(around).collect();
    stream::iter(probes).buffered(READS_AT_ONCE).try_concat().await
}
