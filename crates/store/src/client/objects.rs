//! Reading objects.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_core::{ErrorKind, GroupId, NodeId, ObjectRef, Result, ensure, error};
use cairn_env::{Endpoint, Env};
use cairn_format::pack::{self, Listed};
use cairn_ledger::{ClusterMap, LedgerClient};
use futures::{StreamExt, future::try_join_all, stream};
use tokio::sync::{Mutex, Semaphore};

use super::{batches::Batches, gather::Located, health::Health};
use crate::{MAX_OBJECT_BYTES, erasure};

/// What [`Objects::read_many`] keeps in flight: enough to fill requests and hide round trips.
const READ_AT_ONCE_OBJECTS: usize = 1024;
const READ_AT_ONCE_BYTES: u32 = 32 << 20;
/// Holds the header of a full pack of ordinary chunks, so that one read is usually enough.
const PACK_TAIL_BYTES: u32 = 16 << 10;

/// Reads objects, going round nodes that are dead, slow or rotten. Cheap to clone.
///
/// A read makes one pass over the nodes. It fails as `Unavailable` if silent nodes could change the outcome,
/// and as `NotFound` or `Corrupt` only if the object can't be had even with them.
#[derive(Clone)]
pub struct Objects {
    pub(super) env: Env,
    pub(super) ledger: LedgerClient,
    pub(super) health: Arc<Health>,
    pub(super) batches: Arc<Batches>,
    /// Of many reads that meet a new group, one fetches the map.
    map_turn: Arc<Mutex<()>>,
}

impl Objects {
    pub fn new(env: Env, ledger: LedgerClient) -> Self {
        Self { env, ledger, health: Arc::default(), batches: Arc::default(), map_turn: Arc::default() }
    }

    /// A range of an object. Every byte has passed its writer's checksum.
    pub async fn read(&self, object: ObjectRef, range: Range<u32>) -> Result<Bytes> {
        ensure!(
            range.start <= range.end && range.end <= object.len && object.len as usize <= MAX_OBJECT_BYTES,
            Corrupt,
            "object {} of {} bytes has no range {range:?}",
            object.id,
            object.len
        );
        let mut parts = self.read_shards(object, Extent::Object(range)).await?;
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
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
        let mut tail = self.read(object, object.len.saturating_sub(PACK_TAIL_BYTES)..object.len).await?;
        let len = pack::header_len(object, &tail)?;
        if len as usize > tail.len() {
            tail = self.read(object, object.len - len..object.len).await?;
        }
        self.ledger.judge_newer(pack::decode_header(object, &tail)).await
    }

    /// The whole payload of one shard, read or rebuilt.
    pub(crate) async fn read_shard(&self, object: ObjectRef, slot: u8) -> Result<Bytes> {
        Ok(self.read_shards(object, Extent::Shard(slot)).await?.remove(0))
    }

    /// Reads, and tries again if the failure may only mean that the group's slots have moved.
    async fn read_shards(&self, object: ObjectRef, extent: Extent) -> Result<Vec<Bytes>> {
        let mut map = self.map_with(object.group).await?;
        loop {
            let group = map.group(object.group).expect("groups are never removed");
            let error = match self.read_extent(Located { map: &map, group, object }, &extent).await {
                Err(error) if !error.is(ErrorKind::Denied) => error,
                read => return read,
            };
            let newest = self.ledger.refresh_map().await?;
            if newest.group(object.group) == Some(group) {
                return Err(error);
            }
            map = newest;
        }
    }

    async fn read_extent(&self, at: Located<'_>, extent: &Extent) -> Result<Vec<Bytes>> {
        let code = at.group.code();
        let whole = 0..erasure::shard_len(code, at.object.len);
        let range = match extent {
            Extent::Shard(slot) => {
                ensure!(
                    usize::from(*slot) < code.width(),
                    Unavailable,
                    "the map doesn't show slot {slot} yet"
                );
                return self.gather(at, &[*slot], whole).await;
            }
            Extent::Object(range) => range.clone(),
        };
        let parts: Vec<_> = erasure::locate(code, at.object.len, range.clone()).collect();
        let slots: Vec<u8> = parts.iter().map(|(slot, _)| *slot).collect();
        // Rebuilding a part costs k times its length. Past some size it is cheaper to read k whole shards,
        // which also serve the other parts.
        let is_suspect = |slot: u8| self.health.is_suspect(at.map, at.group.slots[usize::from(slot)].node);
        let cost = |(slot, part): &(u8, Range<u32>)| {
            part.len() * if is_suspect(*slot) { code.data.into() } else { 1 }
        };
        if parts.iter().map(cost).sum::<usize>() >= at.object.len as usize {
            let shards = self.gather(at, &slots, whole).await?;
            let cut = |(shard, (_, part)): (Bytes, (u8, Range<u32>))| {
                shard.slice(part.start as usize..part.end as usize)
            };
            return Ok(shards.into_iter().zip(parts).map(cut).collect());
        }
        let reads = slots.chunks(1).zip(parts).map(|(slot, (_, part))| self.gather(at, slot, part));
        Ok(try_join_all(reads).await?.concat())
    }

    /// A map that has this group, and so all earlier ones.
    pub(super) async fn map_with(&self, group: GroupId) -> Result<Arc<ClusterMap>> {
        let known = || self.ledger.known_map().filter(|map| map.group(group).is_some());
        if let Some(map) = known() {
            return Ok(map);
        }
        let turn = self.map_turn.try_lock();
        if turn.is_err() {
            drop(self.map_turn.lock().await);
        }
        let map = match known() {
            Some(map) => map,
            None => self.ledger.refresh_map().await?,
        };
        ensure!(map.group(group).is_some(), NotFound, "the cluster has no group {group}");
        Ok(map)
    }
}

/// What to read.
enum Extent {
    Object(Range<u32>),
    Shard(u8),
}

pub(super) fn endpoint(map: &ClusterMap, node: NodeId) -> Result<Endpoint> {
    Ok(map.node(node).ok_or_else(|| error!(Unavailable, "the map doesn't show node {node} yet"))?.endpoint())
}
