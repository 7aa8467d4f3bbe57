//! Getting the same ranges of some shards of an object: from their own nodes if those are well, else from any `k`.

use std::{collections::BTreeSet, pin::pin, time::Duration};

use bytes::Bytes;
use cairn_core::{Error, ErrorKind, ObjectRef, Result, error};
use futures::{
    StreamExt,
    future::{BoxFuture, join_all},
    stream::FuturesUnordered,
};
use tokio::time::{Instant, sleep};

use super::{Located, Objects, Stripe, objects::Errand};
use crate::{Ranges, erasure, messages::Piece, shard::BLOCK_BYTES};

/// How often a read that is waiting considers a hedge.
const HEDGE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// How likely a slot is to be served soon, best first. A call to a frozen node can take half a minute to fail on a busy
/// network, so even a slow node goes before one that is down.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Outlook {
    Well,
    Doubtful,
    Down,
}

impl Objects {
    /// `ranges` of each of the `wanted` shards, in that order.
    pub(crate) fn gather<'a>(
        &'a self,
        at: Located<'a>,
        wanted: &'a [u8],
        ranges: Ranges,
    ) -> BoxFuture<'a, Result<Vec<Bytes>>> {
        Box::pin(async move {
            let (block, span) = (BLOCK_BYTES as u32, ranges.span());
            let middle = ((span.start / block + span.end.div_ceil(block)) / 2) * block;
            let mut is_for_rot = false;
            match self.gather_at_once(at, wanted, &ranges, &mut is_for_rot).await {
                // Too many shards are rotten, but perhaps not in the same blocks.
                Err(error) if (is_for_rot || error.is(ErrorKind::Corrupt)) && span.start < middle => {
                    let front = self.gather(at, wanted, ranges.within(0..middle)).await?;
                    let back = self.gather(at, wanted, ranges.within(middle..span.end)).await?;
                    Ok(front
                        .into_iter()
                        .zip(back)
                        .map(|halves| <[_; 2]>::from(halves).concat().into())
                        .collect())
                }
                gathered => gathered,
            }
        })
    }

    /// It sets `is_for_rot` if it fails, and the damaged shards alone would have made up the number.
    async fn gather_at_once(
        &self,
        at: Located<'_>,
        wanted: &[u8],
        ranges: &Ranges,
        is_for_rot: &mut bool,
    ) -> Result<Vec<Bytes>> {
        let (code, node_of) = (at.group.code(), |slot: u8| at.group.slots[usize::from(slot)].node);
        // A plain copy is read as it is, unless it is to stand in for another.
        let cross_checks =
            self.cross_checks && (code.data > 1 || matches!(self.errand, Errand::Repair { .. }));
        let least = usize::from(code.data);
        let needed = least + usize::from(cross_checks);
        let mut untried = self.sources(at, wanted);
        let mut pieces: Vec<Option<Bytes>> = vec![None; code.width()];
        let (mut fetches, mut failures) = (FuturesUnordered::new(), Vec::new());
        // The slots that have answered or are expected to, and those that are keeping us waiting.
        let (mut counted, mut overdue) = (BTreeSet::new(), BTreeSet::new());
        let suffices =
            |slots: &BTreeSet<u8>| slots.len() >= needed || wanted.iter().all(|w| slots.contains(w));
        let (mut arrived, began) = (BTreeSet::new(), Instant::now());
        let mut last_asked = began;
        let mut unjudged = BTreeSet::from_iter(at.group.nodes());
        let mut judging = pin!(self.ledger.until_verdict(at.map, unjudged.clone()));
        while !suffices(&arrived) {
            while !suffices(&counted)
                && let Some(next) = untried.iter().position(|&slot| counted.len() < least || at.is_up(slot))
            {
                let slot = untried.remove(next);
                counted.insert(slot);
                last_asked = Instant::now();
                let piece = Piece { object: at.object, slot, ranges: ranges.clone() };
                fetches.push(async move { (slot, self.fetch(at, piece).await) });
            }
            let can_hedge = untried.iter().any(|&slot| arrived.len() < least || at.is_up(slot));
            // The shard that only confirms the others isn't asked of a node that is down, nor awaited from one.
            let are_others_down = async {
                let awaited =
                    counted.union(&overdue).filter(|&&slot| !arrived.contains(&slot) && at.is_up(slot));
                join_all(awaited.map(|&slot| self.until_slot_is_down(at, slot))).await
            };
            tokio::select! {
                biased;
                fetched = fetches.next() => match fetched {
                    Some((slot, Ok(bytes))) => {
                        pieces[usize::from(slot)] = Some(bytes);
                        overdue.remove(&slot);
                        counted.insert(slot);
                        arrived.insert(slot);
                    }
                    Some((_, Err(error))) if error.is(ErrorKind::Denied) => return Err(error),
                    Some((slot, Err(error))) => {
                        counted.remove(&slot);
                        overdue.remove(&slot);
                        failures.push(error);
                    }
                    None if arrived.len() >= least => break,
                    None => {
                        let lacking = least - arrived.len();
                        *is_for_rot = failures.iter().filter(|error| error.is(ErrorKind::Corrupt)).count() >= lacking;
                        return Err(verdict(at.object, lacking, &failures));
                    }
                },
                _ = are_others_down, if !can_hedge && arrived.len() >= least => break,
                node = &mut judging, if can_hedge => {
                    unjudged.remove(&node);
                    judging.set(self.ledger.until_verdict(at.map, unjudged.clone()));
                    counted.retain(|slot| node_of(*slot) != node || arrived.contains(slot));
                    untried.sort_by_key(|&slot| (!at.is_up(slot), !unjudged.contains(&node_of(slot))));
                }
                () = sleep(HEDGE_CHECK_INTERVAL), if can_hedge => {
                    let late: Vec<_> = counted.difference(&arrived).map(|&slot| node_of(slot)).collect();
                    let others = (needed - arrived.len()).min(untried.len());
                    if self.health.may_hedge(&late, last_asked, others, ranges.len()) {
                        overdue.extend(&counted - &arrived);
                        counted.clone_from(&arrived);
                    }
                }
            }
        }
        if overdue.is_empty() {
            let avoided = wanted.iter().filter(|slot| !arrived.contains(slot)).map(|&slot| node_of(slot));
            self.health.note_detour(avoided, arrived.len().saturating_sub(wanted.len()), ranges.len());
        }
        overdue.into_iter().for_each(|slot| self.health.note_overtaken(node_of(slot), began));
        drop(fetches);
        let must_rebuild = wanted.iter().any(|slot| !arrived.contains(slot));
        if cross_checks
            && must_rebuild
            && erasure::wrong_parity(code, &pieces).is_none_or(|wrong| !wrong.is_empty())
        {
            pieces = self.read_majority(at, ranges).await?;
        }
        Ok(wanted.iter().map(|&slot| erasure::read_or_rebuild(code, &pieces, slot)).collect())
    }

    /// The shards that agree with each other, of an object that is known to have a wrong one.
    async fn read_majority(&self, at: Located<'_>, ranges: &Ranges) -> Result<Vec<Option<Bytes>>> {
        let Stripe { code, mut pieces, silent, .. } = self.read_stripe(at, ranges, false).await;
        let wrong = erasure::wrong_parity(code, &pieces);
        wrong.iter().flatten().for_each(|&slot| pieces[usize::from(slot)] = None);
        if wrong.is_some() && pieces.iter().flatten().count() > code.data.into() {
            return Ok(pieces);
        }
        let kind = if silent.is_empty() { ErrorKind::Corrupt } else { ErrorKind::Unavailable };
        Err(Error::new(kind, format!("the shards of object {} contradict each other", at.object.id)))
    }

    /// All slots, in the order to ask them.
    pub(super) fn preference(&self, at: Located<'_>, wanted: &[u8]) -> Vec<u8> {
        let (width, id) = (at.group.slots.len(), at.object.id);
        let mut slots: Vec<u8> = (0..width as u8).collect();
        // Spreads the reads of copies and of parity over the group.
        slots.rotate_left((id.writer().0 as usize + id.sequence() as usize) % width);
        slots.sort_by_cached_key(|&slot| {
            let is_direct = at.group.data_shards == 1 || wanted.contains(&slot);
            (self.outlook(at, slot), !is_direct)
        });
        slots
    }

    pub(super) fn outlook(&self, at: Located<'_>, slot: u8) -> Outlook {
        match self.is_doubtful(at, slot) {
            false => Outlook::Well,
            true if at.is_up(slot) => Outlook::Doubtful,
            true => Outlook::Down,
        }
    }

    pub(super) fn is_doubtful(&self, at: Located<'_>, slot: u8) -> bool {
        at.likely_holders(slot).all(|node| self.health.is_suspect(at.map, node))
    }

    /// Waits until no node of the slot is worth waiting for. One whose disk hangs keeps its connections alive.
    pub(super) async fn until_slot_is_down(&self, at: Located<'_>, slot: u8) {
        join_all(at.group.slots[usize::from(slot)].holders().map(|node| self.ledger.until_down(node))).await;
    }

    /// Asks each node that may hold the slot. The error is the one that leaves the most hope.
    pub(super) async fn fetch(&self, at: Located<'_>, piece: Piece) -> Result<Bytes> {
        let mut holders: Vec<_> = at.group.slots[usize::from(piece.slot)].holders().collect();
        holders.sort_by_key(|&node| self.health.is_suspect(at.map, node));
        let mut failure: Option<Error> = None;
        for node in holders {
            match self.read_piece(at.map, node, piece.clone()).await {
                Ok(bytes) => return Ok(bytes),
                Err(error) => failure = failure.filter(|worst| hope(worst) >= hope(&error)).or(Some(error)),
            }
        }
        Err(failure.expect("a slot has a holder"))
    }
}

/// Only a node's own word that it lacks a shard, or that the shard is damaged, counts against an object.
fn hope(error: &Error) -> u8 {
    match error.kind {
        ErrorKind::NotFound => 0,
        ErrorKind::Corrupt => 1,
        _ => 2,
    }
}

/// Whether a failed read leaves open what the node has.
pub(super) fn is_silence(error: &Error) -> bool {
    hope(error) == 2
}

/// Why an object that is `lacking` shards can't be read: it is gone only if silent nodes couldn't make up
/// the number, and `Corrupt` if damaged shards could.
fn verdict(object: ObjectRef, lacking: usize, failures: &[Error]) -> Error {
    let at_least = |level| failures.iter().filter(|error| hope(error) >= level).count() >= lacking;
    let causes = failures.iter().map(|error| error.message.as_str()).collect::<Vec<_>>().join("; ");
    if at_least(2) {
        error!(Unavailable, "object {} can't be read until more nodes are up ({causes})", object.id)
    } else if at_least(1) {
        error!(Corrupt, "too many shards of object {} are damaged ({causes})", object.id)
    } else {
        error!(NotFound, "too few shards of object {} are left ({causes})", object.id)
    }
}
