//! Digests of stored chunks, so that a host can check another's copy without downloading it.
//!
//! Few chunks are ever shared between hosts, and those few are asked for by hundreds. So a digest is computed from the
//! disk when it is first asked for, and then remembered. That serves every pack alike, whoever wrote or rebuilt it.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_core::{ObjectKind, Principal, Result, ensure};

use super::Store;
use crate::{
    Ranges,
    messages::{Digest, GetDigest, MAX_DIGEST_PARTS, Piece, Read},
};

impl Store {
    pub(super) async fn digest(self: Arc<Self>, peer: Principal, request: GetDigest) -> Result<Digest> {
        self.admit(peer)?;
        let GetDigest { object, slot, parts } = request;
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
        let is_sound = held.is_some_and(|held| {
            let header = held.header;
            !held.rotten && header.object == object && header.fits(slot) && header.kind == ObjectKind::Pack
        });
        ensure!(is_sound, Unavailable, "node {} has no sound shard {slot} of that pack", self.replica.node());

        let mut known = self.digests.of(object.id, 0).lock_owned().await;
        let missing: Vec<Range<u32>> =
            parts.iter().filter(|part| !known.contains_key(part)).map(|&(start, end)| start..end).collect();
        if !missing.is_empty() {
            let piece = Piece { object, slot, ranges: missing.iter().cloned().collect::<Ranges>() };
            let (mut results, mut bytes) = self.clone().read(peer, Read(vec![piece]), Bytes::new()).await?;
            results.remove(0)?;
            self.digests.of(object.id, missing.len());
            let hash =
                move |part: Range<u32>| ((part.start, part.end), Digest::of(&bytes.split_to(part.len())));
            known.extend(self.env.compute(move || missing.into_iter().map(hash).collect::<Vec<_>>()).await);
        }
        Ok(Digest::of_all(parts.iter().map(|part| known[part])))
    }
}
