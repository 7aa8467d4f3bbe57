//! Reading objects.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_core::{ErrorKind, GroupId, NodeId, ObjectRef, Result, ensure, error};
use cairn_env::{Endpoint, Env};
use cairn_format::pack::{self, Listed};
use cairn_ledger::{ClusterMap, LedgerClient};
use futures::{StreamExt, future::try_join_all, stream};
use tokio::time::timeout;

use super::{gather::Located, health::Health};
use crate::{
    MAX_OBJECT_BYTES, erasure,
    messages::{MAX_BATCH, Piece},
};

/// Objects up to this size are read many to a request, which then stays within a few MiB as a rule.
const BATCHED_OBJECT_BYTES: u32 = 32 << 10;
/// Enough requests in flight to hide round trips.
const READS_AT_ONCE: usize = 16;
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
}

impl Objects {
    pub fn new(env: Env, ledger: LedgerClient) -> Self {
        Self { env, ledger, health: Arc::default() }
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
        let mut found = self.read_batched(objects).await;
        let reads = objects.iter().enumerate().map(|(index, &object)| (object, found.remove(&index)));
        stream::iter(reads.collect::<Vec<_>>())
            .map(|(object, found)| async move {
                match found {
                    Some(bytes) => Ok(bytes),
                    None => self.read(object, 0..object.len).await,
                }
            })
            .buffered(READS_AT_ONCE)
            .collect()
            .await
    }

    /// The chunks that a pack holds.
    pub async fn read_pack_header(&self, object: ObjectRef) -> Result<Vec<Listed>> {
        let mut tail = self.read(object, object.len.saturating_sub(PACK_TAIL_BYTES)..object.len).await?;
        let len = pack::header_len(object, &tail)?;
        if len as usize > tail.len() {
            tail = self.read(object, object.len - len..object.len).await?;
        }
        pack::decode_header(object, &tail)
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

    /// Those small objects that their first choice of node serves promptly, by index.
    async fn read_batched(&self, objects: &[ObjectRef]) -> BTreeMap<usize, Bytes> {
        let mut found = BTreeMap::new();
        let Some(newest) = objects.iter().map(|object| object.group).max() else { return found };
        let Ok(map) = &self.map_with(newest).await else { return found };
        let mut by_node: BTreeMap<NodeId, Vec<(usize, Piece)>> = BTreeMap::new();
        for (index, &object) in objects.iter().enumerate() {
            let group = map.group(object.group).expect("groups are numbered in order");
            if group.data_shards == 1 && object.len <= BATCHED_OBJECT_BYTES {
                let slot = self.preference(Located { map, group, object }, &[0])[0];
                let piece = Piece { object, slot, range: 0..object.len };
                by_node.entry(group.slots[usize::from(slot)].node).or_default().push((index, piece));
            }
        }
        let mut requests = Vec::new();
        for (&node, pieces) in &by_node {
            for batch in pieces.chunks(MAX_BATCH / 4) {
                let (indexes, pieces): (Vec<usize>, Vec<Piece>) = batch.iter().cloned().unzip();
                requests.push(async move {
                    let patience = self.health.hedge_after(pieces.len() * BATCHED_OBJECT_BYTES as usize);
                    let reply = timeout(patience, self.read_from(map, node, pieces)).await;
                    let reads =
                        reply.inspect_err(|_| self.health.suspect(node)).into_iter().flatten().flatten();
                    indexes.into_iter().zip(reads).filter_map(|(index, read)| Some((index, read.ok()?)))
                });
            }
        }
        let mut replies = stream::iter(requests).buffer_unordered(READS_AT_ONCE);
        while let Some(reads) = replies.next().await {
            found.extend(reads);
        }
        found
    }

    /// A map that has this group, and so all earlier ones.
    pub(super) async fn map_with(&self, group: GroupId) -> Result<Arc<ClusterMap>> {
        let map = match self.ledger.known_map() {
            Some(map) if map.group(group).is_some() => map,
            _ => self.ledger.refresh_map().await?,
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
