//! Reading objects: ranges, many whole ones, a pack's header, or one shard.

use std::ops::Range;

use bytes::Bytes;
use cairn_core::{ObjectRef, Result, ensure, error};
use cairn_format::pack::{self, Listed};
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;

use super::{Located, Objects, Scattered, objects::endpoint};
use crate::{MAX_OBJECT_BYTES, Ranges, erasure, messages::RebuildShard};

/// What [`Objects::read_many`] keeps in flight: enough to fill requests and hide round trips.
const READ_AT_ONCE_OBJECTS: usize = 1024;
const READ_AT_ONCE_BYTES: u32 = 32 << 20;
/// Holds the header of a full pack of ordinary chunks, so that one read is usually enough.
const PACK_TAIL_BYTES: u32 = 16 << 10;

impl Objects {
    /// A range of an object. Every byte has passed its writer's checksum.
    pub async fn read(&self, object: ObjectRef, range: Range<u32>) -> Result<Bytes> {
        ensure!(range.start <= range.end, Corrupt, "object {} has no range {range:?}", object.id);
        Ok(self.read_ranges(object, &range.clone().into()).await?.get(range))
    }

    /// Like [`Objects::read`]. Each shard takes one request, and the gaps between the ranges stay on the nodes.
    pub async fn read_ranges(&self, object: ObjectRef, ranges: &Ranges) -> Result<Scattered> {
        ensure!(
            ranges.span().end <= object.len && object.len as usize <= MAX_OBJECT_BYTES,
            Corrupt,
            "object {} of {} bytes has no range {:?}",
            object.id,
            object.len,
            ranges.span()
        );
        let mut map = self.map_with(object.group).await?;
        loop {
            match self.read_scattered(Located::new(&map, object), ranges).await {
                Err(error) => map = self.map_after(error, &map, object.group).await?,
                read => return read,
            }
        }
    }

    /// Whole objects, in the order asked, with few requests for the small ones.
    pub async fn read_many(&self, objects: &[ObjectRef]) -> Vec<Result<Bytes>> {
        // Spares each read from fetching the map. If this fails, they will too.
        if let Some(newest) = objects.iter().map(|object| object.group).max() {
            let _ = self.map_with(newest).await;
        }
        let room = &Semaphore::new(READ_AT_ONCE_BYTES as usize);
        let read = |object: ObjectRef| async move {
            let _room = room.acquire_many(object.len.min(READ_AT_ONCE_BYTES)).await;
            let objects = self.clone();
            // As tasks they all reach their requests before the first one leaves. As futures they would take turns.
            self.env.spawn(async move { objects.read(object, 0..object.len).await }).await
        };
        stream::iter(objects.to_vec()).map(read).buffered(READ_AT_ONCE_OBJECTS).collect().await
    }

    /// The chunks that a pack holds.
    pub async fn read_pack_header(&self, object: ObjectRef) -> Result<Vec<Listed>> {
        self.examine_pack_header(object).await?
    }

    /// The same. The outer error says that the bytes can't be read now, and the inner one that they were, and are wrong.
    pub async fn examine_pack_header(&self, object: ObjectRef) -> Result<Result<Vec<Listed>>> {
        let mut tail = self.read(object, object.len.saturating_sub(PACK_TAIL_BYTES)..object.len).await?;
        let len = match pack::header_len(object, &tail) {
            Ok(len) => len,
            Err(error) => return Ok(Err(error)),
        };
        if len as usize > tail.len() {
            tail = self.read(object, object.len - len..object.len).await?;
        }
        Ok(self.ledger.judge_newer(pack::decode_header(object, &tail)).await)
    }

    /// The whole payload of one shard, read or rebuilt.
    pub async fn read_shard(&self, object: ObjectRef, slot: u8) -> Result<Bytes> {
        let mut map = self.map_with(object.group).await?;
        loop {
            let at = Located::new(&map, object);
            let code = at.group.code();
            let read = if usize::from(slot) < at.group.slots.len() {
                self.gather(at, &[slot], (0..erasure::shard_len(code, object.len)).into()).await
            } else {
                Err(error!(Unavailable, "the map shows no slot {slot} in group {}", object.group))
            };
            match read {
                Ok(mut shards) => return Ok(shards.remove(0)),
                Err(error) => map = self.map_after(error, &map, object.group).await?,
            }
        }
    }

    /// The same, by another of the object's nodes. `is_only_gap` says that each other node that answers has its shard.
    pub async fn ask_to_rebuild(&self, request: &RebuildShard, is_only_gap: bool) -> Result<Bytes> {
        let header = request.header;
        let map = self.map_with(header.object.group).await?;
        let at = Located::new(&map, header.object);
        ensure!(!at.group.is_dissolved(), Unavailable, "group {} has been dissolved", at.group.id);
        if let Some(parts) = self.parts_by_site(at, header.slot).filter(|_| is_only_gap) {
            match self.rebuild_from_sums(at, *request, parts).await {
                Ok(payload) => return Ok(payload),
                Err(error) => tracing::debug!(%error, "can't rebuild {header} from each site's sum"),
            }
        }
        let others = self.preference(at, &[]).into_iter().filter(|&slot| slot != header.slot);
        let nodes = others.map(|slot| at.group.slots[usize::from(slot)].node);
        let mut well = Vec::from_iter(nodes.filter(|&node| !self.health.is_suspect(&map, node)));
        // Several shards are missing, most likely all in this site. From another one, only the result crosses.
        if let Some(here) = self.ledger.node().filter(|_| map.has_sites()) {
            well.sort_by_key(|&node| map.domain_of(node) == map.domain_of(here));
        }
        ensure!(!well.is_empty(), Unavailable, "none of the object's other nodes is well");
        // The node's own shard should be among the first `k`, which it reads.
        let node = well[self.env.random() as usize % well.len().min(header.code.data.into())];
        let ((), payload) = self.env.call_bulk(&endpoint(&map, node)?, request, Bytes::new()).await?;
        let fits = payload.len() == header.payload_len() as usize;
        ensure!(fits, Unavailable, "the answer of node {node} doesn't fit the request");
        Ok(payload)
    }
}
