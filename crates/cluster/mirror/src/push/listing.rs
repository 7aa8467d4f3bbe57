//! Which snapshots a push marks, and so keeps whole.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{ChunkId, SnapshotId, Timestamp};
use cairn_ledger::{Forgotten, Ledger, Snapshot, View, Wholeness};

use super::rules::Clock;
use crate::{SnapshotRow, revised::Revised};

/// It goes by the digests of records, which are the snapshots' ids unless [an erasure](crate::revised) wrote them.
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
        let revised = Revised::of(view, old);
        let old: BTreeMap<_, _> = old.iter().map(|row| (row.record.digest(), row.forgotten)).collect();
        let can_send = |snapshot: &Snapshot| {
            takes_new
                && ledger.snapshots().wholeness(snapshot) == Wholeness::Whole
                && revised.is_in_view(snapshot)
        };
        let mut listing = Self::default();
        for snapshot in view.roots.iter().filter_map(|(id, _)| ledger.snapshots().get(*id)) {
            let digest = snapshot.record.digest();
            if !old.contains_key(&digest) {
                if !can_send(snapshot) {
                    listing.left_out += 1;
                    // The record that the mirror has may be the only one that restores.
                    let stand_in = revised
                        .other_row_of(snapshot)
                        .map(|row| SnapshotRow { forgotten: None, ..row.clone() });
                    listing.rows.extend(stand_in.map(|row| (row.record.digest(), row)));
                    continue;
                }
                listing.new.insert(digest);
            }
            listing.rows.insert(digest, row_of(snapshot, None));
        }
        for Forgotten { snapshot, locked_until, .. } in ledger.snapshots().forgotten() {
            let digest = snapshot.record.digest();
            let date = clock.dated(old.get(&digest).copied().flatten());
            let is_protected = ledger.age() < *locked_until || ledger.holds().on(snapshot).is_some();
            // The mirror must stop showing what was erased from a forgotten snapshot, too.
            if !old.contains_key(&digest) {
                let would_stay = date.is_some() && (clock.keeps(date) || is_protected);
                if !(would_stay && revised.other_row_of(snapshot).is_some() && can_send(snapshot)) {
                    continue;
                }
                listing.new.insert(digest);
                listing.rows.insert(digest, row_of(snapshot, date));
            }
            if !clock.keeps(date) && is_protected {
                listing.protected.insert(digest, snapshot.record.root);
            }
        }
        listing
    }

    /// A recovery without a ledger may have given a host another number. The rows that only the mirror has follow the listed ones
    /// that had the same number, or their host couldn't find them.
    pub fn renumber_hosts(&self, ledger: &Ledger, old: &mut [SnapshotRow]) {
        let unknown = old.iter().filter(|row| ledger.hosts().get(row.host).is_none());
        let numbers: BTreeMap<_, _> =
            unknown.filter_map(|row| Some((row.host, self.rows.get(&row.record.digest())?.host))).collect();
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

fn row_of(snapshot: &Snapshot, forgotten: Option<Timestamp>) -> SnapshotRow {
    SnapshotRow { record: snapshot.record.clone(), host: snapshot.host, bytes: snapshot.bytes, forgotten }
}
