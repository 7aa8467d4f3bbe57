//! The two halves of the state. Commands need both. A node that has only the placement runs none, and is sent the rows that
//! they changed.

use cairn_core::{Level, Result};

use super::{
    Ledger,
    rows::{self, Comparison, Output, Rows, Sums},
};

rows::rows!(Ledger {
    placement {
        1 position: OneRow,
        2 epoch: OneRow,
        3 map: Rows,
        4 hosts: Rows,
        5 last_writer: OneRow,
        6 writers: Rows,
        7 packs: Rows,
        8 segments: Rows,
        9 snapshots: Rows,
        10 collection: OneRow,
        11 last_collected: OneRow,
        12 last_retirement: OneRow,
        13 last_removal: OneRow,
        14 lineage: OneRow,
        15 recovery: OneRow,
        16 tombstones: OneRow,
        17 growth: OneRow,
        18 garbage: Rows,
        19 stopped: OneRow,
        20 mirroring: OneRow,
        21 age: OneRow,
        22 lock: OneRow,
        23 last_unlocking: OneRow,
        24 operators: OneRow,
        26 keeping: Rows,
        27 charges: Rows,
        28 inherited: OneRow,
        29 declared_gone: OneRow,
        30 known_mirrors: OneRow,
        31 kept_locks: Rows,
        32 single_voter_commits: Rows,
        34 disowned: Rows,
        35 down_since: Rows,
    }
    catalog { 25 audit: Rows, 33 used_tickets: Rows, 36 erasure_notices: Rows }
    unstored { lacks_catalog }
});

impl Ledger {
    /// Without it, nothing may be asked about snapshots, jobs or the audit record, and no command can be applied.
    pub fn has_catalog(&self) -> bool {
        !self.lacks_catalog
    }

    /// A copy without the catalog.
    pub fn placement(&self) -> Self {
        Self { lacks_catalog: true, ..self.without_catalog() }
    }

    /// The rows that turn the placement of `earlier` into this one. Without `earlier`, they are all of it.
    pub fn placement_changes(&self, earlier: Option<&Self>) -> Vec<u8> {
        let mut changes = Vec::new();
        let is_packed = earlier.is_none() && self.level() >= Level::EIGHTH;
        let output = if is_packed { Output::Pieces(&mut changes) } else { Output::Changes(&mut changes) };
        Comparison::run(earlier, self, output);
        changes
    }

    /// Applies what [`Ledger::placement_changes`] gave. After a failure the state must be dropped.
    pub fn change_placement(&mut self, changes: &[u8]) -> Result<()> {
        assert!(self.lacks_catalog, "a catalog can't follow the placement's rows");
        rows::put_all(self, changes)
    }

    /// Given another state and its sums, this reads only the rows that differ.
    pub fn sums(&self, known: Option<(&Self, Sums)>) -> Sums {
        let mut sums = known.map(|(_, sums)| sums).unwrap_or_default();
        Comparison::run(known.map(|(state, _)| state), self, Output::Sums(&mut sums));
        sums
    }
}
