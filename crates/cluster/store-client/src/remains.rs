//! Reading what is left of an object that has too few shards.

use std::ops::Range;

use bytes::Bytes;
use cairn_core::{ObjectRef, Result};
use futures::{StreamExt, stream};

use super::{Objects, Scattered, Stripe, located::Located};
use crate::{MAX_OBJECT_BYTES, Ranges, erasure};

/// Hides the round trips to the nodes that lack their shards.
const RANGES_AT_ONCE: usize = 64;

impl Objects {
    /// Each of the `ranges` that can be had in full from the nodes that are up. Its bytes have passed their writer's
    /// checksums, and no shard contradicts them.
    pub async fn read_remains(
        &self,
        object: ObjectRef,
        ranges: Vec<Range<u32>>,
    ) -> Result<Vec<Option<Bytes>>> {
        self.ledger.refresh_map().await?;
        let map = self.map_with(object.group).await?;
        let at = Located::new(&map, object);
        if at.group.is_dissolved() || object.len as usize > MAX_OBJECT_BYTES {
            return Ok(vec![None; ranges.len()]);
        }
        let code = at.group.code();
        let parts = |range: Range<u32>| erasure::locate(code, object.len, range);
        let columns: Ranges = ranges.iter().cloned().flat_map(parts).map(|(_, part)| part).collect();
        let Stripe { pieces, silent, .. } = self.read_stripe(at, &columns, false).await;
        let shards = &Vec::from_iter(pieces.into_iter().map(|bytes| Some(Scattered::of(&columns, bytes?))));
        // Such a shard may be rotten in only one block.
        let has_failed = |slot: &u8| shards[usize::from(*slot)].is_none() && !silent.contains(slot);
        let failed = &Vec::from_iter((0..code.width() as u8).filter(has_failed));
        let read = |range: Range<u32>| async move {
            let mut bytes = Vec::new();
            for (slot, part) in parts(range.clone()) {
                let mut pieces = Vec::from_iter(shards.iter().map(|it| Some(it.as_ref()?.get(part.clone()))));
                if pieces[usize::from(slot)].is_none() {
                    let more = self.read_slots(at, failed.clone(), &part.into(), false).await.pieces;
                    pieces = pieces.into_iter().zip(more).map(|(piece, more)| piece.or(more)).collect();
                }
                let can_rebuild = pieces.iter().flatten().count() >= code.data.into();
                let do_agree = erasure::wrong_parity(code, &pieces).is_some_and(|wrong| wrong.is_empty());
                if !do_agree || pieces[usize::from(slot)].is_none() && !can_rebuild {
                    return None;
                }
                bytes.extend_from_slice(&erasure::read_or_rebuild(code, &pieces, slot));
            }
            (bytes.len() == range.len()).then(|| bytes.into())
        };
        Ok(stream::iter(ranges).map(read).buffered(RANGES_AT_ONCE).collect().await)
    }
}
