//! Which snapshots a push marks, and so keeps whole.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{ChunkId, SnapshotId};
use cairn_ledger::{Forgotten, Ledger, View, Wholeness};

use super::rules::Clock;
use crate::SnapshotRow;

#[derive(Default)]
pub struct Listing {
    /// The cluster's snapshots that the next manifest lists as such.
    pub rows: BTreeMap<SnapshotId, SnapshotRow>,
    /// Those that the mirror doesn't have, not even as forgotten.
    pub new: BTreeSet<SnapshotId>,
    /// The roots of those whose delay is over, but that are locked or held in the cluster's trash. Until then their date
    /// keeps their packs.
    pub protected: BTreeMap<SnapshotId, ChunkId>,
    pub left_out: u64,
}

impl Listing {
    pub fn of(ledger: &Ledger, view: &View, old: &[SnapshotRow], clock: Clock, takes_new: bool) -> Self {
        let old: BTreeMap<_, _> = old.iter().map(|row| (row.record.id(), row.forgotten)).collect();
        let mut listing = Self::default();
        for snapshot in view.roots.iter().filter_map(|(id, _)| ledger.snapshots().get(*id)) {
            if !old.contains_key(&snapshot.id) {
                if !takes_new || ledger.snapshots().wholeness(snapshot) != Wholeness::Whole {
                    listing.left_out += 1;
                    continue;
                }
                listing.new.insert(snapshot.id);
            }
            let (record, host, bytes) = (snapshot.record.clone(), snapshot.host, snapshot.bytes);
            listing.rows.insert(snapshot.id, SnapshotRow { record, host, bytes, forgotten: None });
        }
        for Forgotten { snapshot, locked_until, .. } in ledger.snapshots().forgotten() {
            let is_due = old.get(&snapshot.id).is_some_and(|&date| !clock.keeps(clock.dated(date)));
            if is_due && (ledger.age() < *locked_until || ledger.holds().on(snapshot).is_some()) {
                listing.protected.insert(snapshot.id, snapshot.record.root);
            }
        }
        listing
    }

    /// A recovery without a ledger may have given a host another number. The rows that only the mirror has follow the listed ones
    /// that had the same number, or their host couldn't find them.
    pub fn renumber_hosts(&self, ledger: &Ledger, old: &mut [SnapshotRow]) {
        let unknown = old.iter().filter(|row| ledger.hosts().get(row.host).is_none());
        let numbers: BTreeMap<_, _> =
            unknown.filter_map(|row| Some((row.host, self.rows.get(&row.record.id())?.host))).collect();
        for row in old {
            row.host = numbers.get(&row.host).copied().unwrap_or(row.host);
        }
    }

    pub fn roots(&self, are_new: bool) -> Vec<(SnapshotId, ChunkId)> {
        let listed = self.rows.iter().map(|(id, row)| (*id, row.record.root));
        let all = listed.chain(self.protected.iter().map(|(id, root)| (*id, *root)));
        all.filter(|(id, _)| self.new.contains(id) == are_new).collect()
    }
}
