//! Which snapshots and packs one step of a check looks at. No I/O.

use std::ops::Range;

use cairn_collect::{Inspected, PARTS, part_of};
use cairn_core::{ObjectId, WriterId};
use cairn_ledger::{PackSet, Snapshot};

pub struct Scope {
    series: Range<u32>,
    /// The parts whose packs the whole check answers for.
    packs: Range<u32>,
    /// If the nodes have inspected those: their suspects, and the first writer whose packs they may not have seen.
    uncleared: Option<(PackSet, WriterId)>,
    /// Whether this step goes through the index's own entries.
    pub reads_index: bool,
    seed: u64,
}

impl Scope {
    pub fn new(
        series: Range<u32>,
        packs: Range<u32>,
        inspected: Option<&Inspected>,
        reads_index: bool,
        seed: u64,
    ) -> Self {
        let uncleared = inspected.map(|inspected| {
            (inspected.suspects.iter().copied().collect(), inspected.first_late_writer.unwrap_or_default())
        });
        Self { series, packs, uncleared, reads_index, seed }
    }

    pub fn whole(reads_index: bool, seed: u64) -> Self {
        Self::new(0..PARTS, 0..PARTS, None, reads_index, seed)
    }

    /// A series stays together, since its snapshots share most of their trees.
    pub fn has(&self, snapshot: &Snapshot) -> bool {
        self.series.contains(&part_of(snapshot.record.source.0 ^ u64::from(snapshot.host.0)))
    }

    /// Whether this pack's shards and header are left to the nodes, in this check or in another share's.
    pub fn leaves(&self, pack: ObjectId) -> bool {
        let is_left = |(suspects, late): &(PackSet, _)| pack.writer() < *late && !suspects.contains(&pack);
        self.uncleared.as_ref().is_some_and(is_left)
    }

    /// Whether to examine this pack for its entries' sake, even if no snapshot of this step needs it.
    pub fn answers_for(&self, pack: ObjectId, read_share: f64) -> bool {
        self.packs.contains(&part_of(pack.0)) && (!self.leaves(pack) || self.draws(pack, read_share))
    }

    /// Whether the pack is in this check's random `share`.
    pub fn draws(&self, pack: ObjectId, share: f64) -> bool {
        let mixed = (self.seed ^ pack.0).wrapping_mul(0xd6e8_feb8_6659_fd93);
        let ticket = (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32;
        (ticket as f64) < share * (1u64 << 32) as f64
    }
}
