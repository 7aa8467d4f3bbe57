//! Digests of stored chunks, so that a host can check another's copy without downloading it.
//!
//! Few chunks are ever shared between hosts, and those few are asked for by hundreds. So a digest is computed from the
//! disk when it is first asked for, and then remembered. That serves every pack alike, whoever wrote or rebuilt it.

use std::{collections::BTreeMap, mem::take, ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_core::{ObjectId, ObjectKind, Principal, Result, ensure};
use parking_lot::Mutex;

use super::Store;
use crate::{
    Ranges,
    messages::{Digest, GetDigest, MAX_DIGEST_PARTS, Piece, Read},
};

/// Two generations take about 70 MB, and cover up to 64 GB of this node's share of the chunks.
const GENERATION_PARTS: usize = 500_000;
/// What a shard costs beside its parts.
const SHARD_PARTS: usize = 12;

/// The digests of a shard's parts, by start and end. It is locked during a read, so that a crowd costs one.
type Parts = Arc<tokio::sync::Mutex<BTreeMap<(u32, u32), Digest>>>;

#[derive(Default)]
pub struct Digests(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    young: BTreeMap<ObjectId, (Parts, usize)>,
    old: BTreeMap<ObjectId, (Parts, usize)>,
    young_parts: usize,
}

impl Digests {
    /// Call this when a shard is stored. One that replaces a damaged or lost shard could hold other bytes.
    pub fn forget(&self, object: ObjectId) {
        let mut all = self.0.lock();
        all.young.remove(&object);
        all.old.remove(&object);
    }

    /// What is known of a shard, with room for `more` parts.
    fn of(&self, object: ObjectId, more: usize) -> Parts {
        let all = &mut *self.0.lock();
        if all.young_parts >= GENERATION_PARTS {
            (all.old, all.young_parts) = (take(&mut all.young), 0);
        }
        let (parts, count) = all.young.entry(object).or_insert_with(|| {
            // A host could otherwise make one shard's list grow for ever.
            let kept = all.old.remove(&object).filter(|(_, count)| *count < GENERATION_PARTS / 4);
            let (parts, count) = kept.unwrap_or((Parts::default(), SHARD_PARTS));
            all.young_parts += count;
            (parts, count)
        });
        *count += more;
        all.young_parts += more;
        parts.clone()
    }
}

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
        let is_sound = self.disks.find(object.id).is_some_and(|held| {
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
