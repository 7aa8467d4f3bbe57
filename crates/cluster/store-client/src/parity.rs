//! Comparing an object's shards with each other. A checksum only shows that a shard is what its writer sent, and a
//! writer with faulty memory or ill will can send shards that contradict each other.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use cairn_core::{Code, ErrorKind, ObjectRef, Result, ensure, error};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

use super::{Objects, gather::is_silence, holders::LONGEST_PATIENCE, located::Located};
use crate::{
    Ranges, erasure,
    messages::{Parity, Piece, VerifyParity},
};

/// A reader in a hurry has `k` shards, and then waits for the others this long, plus this many times what those took.
/// A node that is marked slow gets as long as any other, since its shard may be the wrong one.
const LAGGARD_PATIENCE: Duration = Duration::from_secs(2);
const LAGGARD_FACTOR: u32 = 3;
/// A second node is asked to verify a pack if the first takes this long, and a third after twice as long again. A check
/// gives way to backups on the disks, and is in no hurry.
const NODE_PATIENCE: Duration = Duration::from_secs(3);

/// The same ranges of every shard of an object that could be read.
pub struct Stripe {
    pub code: Code,
    /// By slot.
    pub pieces: Vec<Option<Bytes>>,
    /// The slots whose nodes didn't say whether they have a shard.
    pub silent: Vec<u8>,
    /// Whether a node refused the caller.
    pub is_denied: bool,
}

impl Objects {
    /// Has one of a pack's nodes compare its shards, and mend wrong parity. Unless asked `afresh`, that node does so
    /// once for all hosts.
    pub async fn verify_parity(&self, pack: ObjectRef, afresh: bool) -> Result<Parity> {
        let patience = if afresh { LONGEST_PATIENCE } else { NODE_PATIENCE };
        let ask = |to| async move { self.env.call(&to, &VerifyParity { pack, afresh }).await };
        self.ask_a_holder(pack, patience, false, "verify the parity of", ask).await
    }

    /// What else a range of an object may hold, for a caller who can tell that the bytes it read are wrong. If one shard is
    /// wrong, and `k` others can be read, the right bytes are among these. It fails as `Unavailable` if the shards
    /// that hold the range didn't answer, and the others offer no choice.
    pub async fn read_variants(&self, object: ObjectRef, range: Range<u32>) -> Result<Vec<Bytes>> {
        let mut map = self.map_with(object.group).await?;
        let (parts, ranges, Stripe { code, pieces, silent, .. }) = loop {
            let at = Located::new(&map, object);
            if at.group.is_dissolved() || range.is_empty() || range.end > object.len {
                return Ok(Vec::new());
            }
            let parts: Vec<_> = erasure::locate(at.group.code(), object.len, range.clone()).collect();
            let ranges: Ranges = parts.iter().map(|(_, part)| part.clone()).collect();
            let stripe = self.read_stripe(at, &ranges, true).await;
            ensure!(
                !stripe.is_denied,
                Denied,
                "the nodes refuse to serve the shards of object {}",
                object.id
            );
            let read = stripe.pieces.iter().flatten().count();
            if read > stripe.code.data.into() || read == stripe.code.width() {
                break (parts, ranges, stripe);
            }
            // The others may have moved.
            let newest = self.ledger.refresh_map().await?;
            if newest.group(object.group) == Some(at.group) {
                break (parts, ranges, stripe);
            }
            map = newest;
        };
        let is_holder_silent = parts.iter().any(|(slot, _)| silent.contains(slot));
        let is_unconfirmed = pieces.iter().flatten().count() <= code.data.into();
        ensure!(
            !(is_holder_silent && is_unconfirmed),
            Unavailable,
            "the parity of object {} may be wrong, so it can't be read until more nodes are up",
            object.id
        );
        let decode = move || {
            let mut variants: Vec<Bytes> = Vec::new();
            for sources in erasure::choices(code, &pieces) {
                let part = |(slot, part): &(u8, Range<u32>)| {
                    let start = ranges.within(0..part.start).len();
                    erasure::read_or_rebuild(code, &sources, *slot).slice(start..start + part.len())
                };
                let variant = Bytes::from(parts.iter().map(part).collect::<Vec<_>>().concat());
                if !variants.contains(&variant) {
                    variants.push(variant);
                }
            }
            variants
        };
        Ok(self.env.compute(decode).await)
    }

    /// Reads `ranges` from every slot that has a node up.
    pub async fn read_stripe(&self, at: Located<'_>, ranges: &Ranges, is_in_a_hurry: bool) -> Stripe {
        self.read_slots(at, (0..at.group.code().width() as u8).collect(), ranges, is_in_a_hurry).await
    }

    /// The same, from these slots only.
    pub(super) async fn read_slots(
        &self,
        at: Located<'_>,
        slots: Vec<u8>,
        ranges: &Ranges,
        is_in_a_hurry: bool,
    ) -> Stripe {
        let (code, began, mut silent) = (at.group.code(), Instant::now(), slots);
        let fetch = async |slot| {
            tokio::select! {
                biased;
                piece = self.fetch(at, Piece { object: at.object, slot, ranges: ranges.clone() }) => (slot, piece),
                () = self.until_slot_is_down(at, slot) => (slot, Err(error!(Unavailable, "its node is down"))),
            }
        };
        let mut fetches: FuturesUnordered<_> =
            silent.iter().copied().filter(|&slot| at.is_up(slot)).map(fetch).collect();
        let (mut pieces, mut deadline, mut is_denied) = (vec![None; code.width()], None, false);
        loop {
            let fetched = match deadline {
                Some(deadline) => timeout_at(deadline, fetches.next()).await.unwrap_or(None),
                None => fetches.next().await,
            };
            let Some((slot, piece)) = fetched else { return Stripe { code, pieces, silent, is_denied } };
            is_denied |= piece.as_ref().is_err_and(|error| error.is(ErrorKind::Denied));
            if !piece.as_ref().is_err_and(is_silence) {
                silent.retain(|&other| other != slot);
            }
            pieces[usize::from(slot)] = piece.ok();
            if is_in_a_hurry && pieces.iter().flatten().count() >= code.data.into() {
                deadline.get_or_insert(Instant::now() + LAGGARD_PATIENCE + began.elapsed() * LAGGARD_FACTOR);
            }
        }
    }
}
