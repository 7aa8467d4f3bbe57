//! Which workers take part in a run, and what each of them owns. No I/O.

use cairn_core::{NodeId, ObjectId, Result, WriterId, ensure};
use cairn_env::Endpoint;
use cairn_ledger::View;
use serde::{Deserialize, Serialize};

/// Every worker sends to every other, so beyond this parcels get too small to be worth their messages.
pub const MAX_WORKERS: usize = 128;
/// From this many index entries on, each worker gets several ranges to join at once.
const LARGE_INDEX_ENTRIES: u64 = 1 << 20;

/// Names one share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareId {
    /// The coordinator's writer.
    pub run: WriterId,
    /// Random, so that an `Enlist` repeated after a restart doesn't put an empty share in the old one's place.
    pub token: u64,
}

/// One worker, as the others address it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Peer {
    pub node: NodeId,
    pub endpoint: Endpoint,
    pub share: ShareId,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Roster {
    /// One for each part of the id space. A deputy that has taken over another's part comes more than once.
    pub(crate) workers: Vec<Peer>,
    pub(crate) range_bits: u8,
}

impl Roster {
    pub(crate) fn new(mut workers: Vec<Peer>, view: &View) -> Result<Self> {
        ensure!(!workers.is_empty(), Unavailable, "no node is ready to mark; see `cairn status`");
        workers.truncate(MAX_WORKERS);
        let entries: u64 = view.segments.iter().map(|segment| u64::from(segment.entries)).sum();
        let ranges = workers.len() * if entries < LARGE_INDEX_ENTRIES { 1 } else { 4 };
        Ok(Self { workers, range_bits: ranges.next_power_of_two().ilog2() as u8 })
    }

    pub fn size(&self) -> usize {
        self.workers.len()
    }

    /// Each worker once.
    pub(crate) fn members(&self) -> impl Iterator<Item = &Peer> + Clone {
        let is_first =
            |(at, peer): &(usize, &Peer)| self.workers[..*at].iter().all(|it| it.node != peer.node);
        self.workers.iter().enumerate().filter(is_first).map(|(_, peer)| peer)
    }

    /// The worker that owns the ids with this prefix.
    pub fn owner(&self, prefix: u64) -> usize {
        ((prefix >> 32 >> (32 - self.range_bits)) as usize * self.size()) >> self.range_bits
    }

    /// The worker that reads this pack's trees, and tallies it.
    pub fn keeper(&self, pack: ObjectId) -> usize {
        (pack.writer().0 + u64::from(pack.sequence())) as usize % self.size()
    }
}
