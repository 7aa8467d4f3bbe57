//! Sharing the work of rebuilding among a group's nodes.
//!
//! A rebuild reads `k + 1` shards to make one. If the node that lacks them did all that itself, its link would carry nine
//! times what its disks write at 8+3. So for each shard it asks one of the object's other nodes, and gets only the result.

use std::sync::Arc;

use bytes::Bytes;
use cairn_core::{ObjectKind, Principal, Result, ensure};
use cairn_store_client::{
    Redundancy, ShardHeader,
    messages::{RebuildShard, SumShards},
};
use tokio::sync::SemaphorePermit;

use crate::Store;

impl Store {
    /// The payload of the shard that `header` describes: copied if some node has it, and else rebuilt.
    pub(super) async fn obtain(&self, header: ShardHeader, state: Redundancy) -> Result<Bytes> {
        let request = RebuildShard { header, is_urgent: state.is_in_peril() };
        // A rotten shard may be this node's own, with most of its blocks still there to copy.
        let may_be_copied = header.code.data == 1 || state.is_complete() || state.rotten > 0;
        if !may_be_copied && state.is_readable() {
            // Whether an object is lost is only ever judged by this node's own reads.
            match self
                .objects
                .ask_to_rebuild(&request, state.sound + state.silent + 1 >= header.code.width())
                .await
            {
                Ok(payload) => return Ok(payload),
                Err(error) => tracing::debug!(%error, "no other node rebuilds {header}"),
            }
        }
        let shards = if state.is_complete() || header.code.data == 1 { 1 } else { header.code.data + 1 };
        let _room = self.room_for(request, shards).await;
        self.read_or_rebuild(request).await
    }

    pub(crate) async fn rebuild_shard(
        self: Arc<Self>,
        peer: Principal,
        request: RebuildShard,
        _: Bytes,
    ) -> Result<((), Bytes)> {
        self.admit(peer)?;
        ensure!(request.header.is_valid(), Invalid, "the shard's header is malformed");
        let _room = self.room_for(request, request.header.code.data + 1).await;
        let payload = self.read_or_rebuild(request).await?;
        // Only now, since the reads need room for their replies, on nodes that may be waiting for this one in turn.
        cairn_env::serving::reserve_reply(payload.len()).await;
        Ok(((), payload))
    }

    pub(crate) async fn sum_shards(
        self: Arc<Self>,
        peer: Principal,
        request: SumShards,
        _: Bytes,
    ) -> Result<([u8; 32], Bytes)> {
        self.admit(peer)?;
        ensure!(request.shard.header.is_valid(), Invalid, "the shard's header is malformed");
        let _room = self.room_for(request.shard, request.shard.header.code.data + 1).await;
        let (hash, sums) = self.objects.for_repair(request.shard.is_urgent).sum_shards(request).await?;
        cairn_env::serving::reserve_reply(sums.len()).await;
        Ok((hash, sums))
    }

    async fn room_for(&self, request: RebuildShard, shards: u8) -> SemaphorePermit<'_> {
        self.sources.0[usize::from(request.is_urgent)].take(shards.into(), request.header.payload_len()).await
    }

    /// Other objects than packs are checked against the ledger when they are read, and can be made again.
    async fn read_or_rebuild(&self, RebuildShard { header, is_urgent }: RebuildShard) -> Result<Bytes> {
        let objects = self.objects.for_repair(is_urgent);
        let objects = if header.kind == ObjectKind::Pack { objects.cross_checking() } else { objects };
        objects.read_shard(header.object, header.slot).await
    }
}
