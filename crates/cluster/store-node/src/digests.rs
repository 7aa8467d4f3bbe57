//! Digests of stored chunks, so that a host can check another's copy without downloading it.
//!
//! Few chunks are ever shared between hosts, and those few are asked for by hundreds. So a digest is computed from the
//! disk when it is first asked for, and then remembered. That serves every pack alike, whoever wrote or rebuilt it.
//! While a data shard's node is away, another node of the pack does the same with what it rebuilds.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_core::{ObjectKind, Principal, Result, ensure, error};
use cairn_store_client::{
    Ranges, ShardHeader,
    messages::{Digest, GetDigest, GetRebuiltDigest, MAX_DIGEST_PARTS, Piece, Read},
};

use super::{Store, known_digests::Shard};

impl Store {
    pub(super) async fn digest(self: Arc<Self>, peer: Principal, request: GetDigest) -> Result<Digest> {
        let (header, is_rotten) = self.admit_digest(peer, &request)?;
        let GetDigest { object, slot, parts } = request;
        let is_sound = !is_rotten && header.fits(slot);
        ensure!(is_sound, Unavailable, "node {} has no sound shard {slot} of that pack", self.replica.node());
        let read = |ranges| async {
            let piece = Piece { object, slot, ranges };
            let (mut results, bytes) = self.clone().read(peer, Read(vec![piece]), Bytes::new()).await?;
            results.remove(0).map(|()| bytes)
        };
        self.digest_of(Shard { object: object.id, rebuilt_slot: None }, &parts, read).await
    }

    pub(super) async fn rebuilt_digest(
        self: Arc<Self>,
        peer: Principal,
        GetRebuiltDigest(request): GetRebuiltDigest,
    ) -> Result<Digest> {
        self.admit_digest(peer, &request)?;
        let GetDigest { object, slot, parts } = request;
        let read = |ranges| async {
            let _turn = self.digests.rebuilds.acquire().await;
            self.objects.read_to_vouch(object, slot, ranges).await
        };
        self.digest_of(Shard { object: object.id, rebuilt_slot: Some(slot) }, &parts, read).await
    }

    /// This node's own shard of the pack, and whether it is rotten.
    fn admit_digest(
        &self,
        peer: Principal,
        GetDigest { object, parts, .. }: &GetDigest,
    ) -> Result<(ShardHeader, bool)> {
        self.admit(peer)?;
        let is_in_order =
            parts.iter().all(|(start, end)| start < end) && parts.is_sorted_by(|a, b| a.1 <= b.0);
        ensure!(
            is_in_order && parts.len() <= MAX_DIGEST_PARTS,
            Invalid,
            "the parts overlap, or are too many"
        );
        let held = self.disks.find(object.id);
        // The digest of one byte gives that byte away.
        held.iter().try_for_each(|held| self.check_open_to(peer, &held.header))?;
        let held = held.filter(|held| held.header.object == *object && held.header.kind == ObjectKind::Pack);
        let held = held
            .ok_or_else(|| error!(Unavailable, "node {} has no shard of that pack", self.replica.node()))?;
        let end = parts.last().map_or(0, |part| part.1);
        ensure!(end <= held.header.payload_len(), Invalid, "{} ends before {end}", held.header);
        Ok((held.header, held.rotten))
    }

    async fn digest_of<F: Future<Output = Result<Bytes>>>(
        &self,
        shard: Shard,
        parts: &[(u32, u32)],
        read: impl FnOnce(Ranges) -> F,
    ) -> Result<Digest> {
        let known = self.digests.of(shard, 0);
        let duty = known.take_on(parts).await;
        if !duty.parts.is_empty() {
            let missing = Vec::from_iter(duty.parts.iter().map(|&(start, end)| start..end));
            let mut bytes = read(missing.iter().cloned().collect()).await?;
            self.digests.of(shard, missing.len());
            let hash = move |part: Range<u32>| Digest::of(&bytes.split_to(part.len()));
            duty.fulfil(self.env.compute(move || missing.into_iter().map(hash).collect()).await);
        }
        Ok(known.digest_of(parts))
    }
}
