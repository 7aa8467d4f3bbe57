//! Claims: who means to upload which chunk. They are advice, so losing or confusing one costs only time.
//!
//! A claimant needn't call here to keep its claims. When another writer meets one, the server tells the leader,
//! and learns from it whether the claimant still sends heartbeats. So claims that nobody meets cost nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{Position, WriterId};
use cairn_ledger::Ledger;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::segment::Key;

/// The claims of a writer that has been silent for this long are void. It is what a killed claimant costs.
const LAPSE: Duration = Duration::from_secs(5);
/// A claim lasts one to two generations, by when a checkpoint has covered it.
const GENERATION: Duration = Duration::from_secs(30);
/// No claim lasts longer, unless its holder asks for the chunk again.
pub const LONGEST_CLAIM: Duration = GENERATION.saturating_mul(2);
/// Keeps the two generations within 35 MiB.
const CLAIMS_PER_GENERATION: usize = 900_000;

struct Claimant {
    /// It has won a claim here, and so its claims can stand in for its deltas.
    has_claimed: bool,
    heard: Instant,
    /// The leader last said that it has sent no heartbeat for [`LAPSE`].
    has_no_heartbeat: bool,
    is_contended: bool,
    /// A position at which its writer was no longer open, or had fallen silent.
    ended: Option<Position>,
}

pub(super) struct Claims {
    young: FxHashMap<u64, WriterId>,
    old: FxHashMap<u64, WriterId>,
    born: Instant,
    claimants: BTreeMap<WriterId, Claimant>,
    /// The claimants that others have waited for since the leader was last told.
    pub contended: BTreeSet<WriterId>,
    /// Random and odd. A host can make up ids, but can't aim them at one bucket.
    multiplier: u64,
}

/// One request's turn at the claims.
pub(super) struct Turn<'a> {
    claims: &'a mut Claims,
    ledger: &'a Ledger,
    writer: WriterId,
    now: Instant,
    /// Whether another writer has run into one of this one's claims since its last turn.
    pub is_contended: bool,
}

impl Claims {
    pub fn new(seed: u64) -> Self {
        let (young, old, claimants, contended) = Default::default();
        Self { young, old, born: Instant::now(), claimants, contended, multiplier: seed | 1 }
    }

    pub fn turn<'a>(&'a mut self, ledger: &'a Ledger, writer: WriterId) -> Turn<'a> {
        let now = Instant::now();
        if self.young.len() >= CLAIMS_PER_GENERATION || now - self.born >= GENERATION {
            (self.old, self.born) = (std::mem::take(&mut self.young), now);
            self.claimants.retain(|_, claimant| now - claimant.heard < GENERATION);
        }
        let new = Claimant {
            has_claimed: false,
            heard: now,
            has_no_heartbeat: false,
            is_contended: false,
            ended: None,
        };
        let claimant = self.claimants.entry(writer).or_insert(new);
        (claimant.heard, claimant.has_no_heartbeat, claimant.ended) = (now, false, None);
        let is_contended = std::mem::take(&mut claimant.is_contended);
        Turn { claims: self, ledger, writer, now, is_contended }
    }

    /// The writers that have claimed any of these keys, and so may have them in a delta.
    pub fn holders(&self, keys: impl Iterator<Item = Key>) -> BTreeSet<WriterId> {
        keys.filter_map(|key| self.holder(key)).collect()
    }

    /// Takes the leader's word on how long a claimant has sent no heartbeat.
    pub fn note_silence(&mut self, writer: WriterId, silence: Duration) {
        if let Some(claimant) = self.claimants.get_mut(&writer) {
            let was_silent = std::mem::replace(&mut claimant.has_no_heartbeat, silence >= LAPSE);
            claimant.ended.take_if(|_| was_silent && silence < LAPSE);
        }
    }

    pub fn has_claimed(&self, writer: WriterId) -> bool {
        self.claimants.get(&writer).is_some_and(|claimant| claimant.has_claimed)
    }

    fn slot(&self, key: Key) -> u64 {
        key as u64 ^ ((key >> 64) as u64).wrapping_mul(self.multiplier)
    }

    fn holder(&self, key: Key) -> Option<WriterId> {
        let slot = self.slot(key);
        self.young.get(&slot).or_else(|| self.old.get(&slot)).copied()
    }
}

impl Turn<'_> {
    /// Claims a chunk that wasn't among the entries committed up to `visible`. False if another writer has.
    pub fn claim(&mut self, key: Key, visible: Position) -> bool {
        let (slot, holder) = (self.claims.slot(key), self.claims.holder(key));
        let Claims { young, claimants, contended, .. } = self.claims;
        if let Some(holder) = holder.filter(|&holder| holder != self.writer)
            && let Some(claimant) = claimants.get_mut(&holder)
        {
            let is_closed = self.ledger.writer(holder).is_none_or(|writer| writer.closed.is_some());
            let is_silent = self.now - claimant.heard >= LAPSE && claimant.has_no_heartbeat;
            if is_closed || is_silent {
                claimant.ended.get_or_insert(self.ledger.position());
            }
            if !is_closed {
                contended.insert(holder);
            }
            // A claimant that is done has most likely stored the chunk, in a delta that is on its way here.
            if claimant.ended.is_none_or(|ended| visible < ended) {
                claimant.is_contended = true;
                return false;
            }
        }
        young.insert(slot, self.writer);
        claimants.entry(self.writer).and_modify(|claimant| claimant.has_claimed = true);
        true
    }
}
