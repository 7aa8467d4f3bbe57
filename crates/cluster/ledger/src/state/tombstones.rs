//! The snapshots that were forgotten most lately. A node that was away may still hold their records, and a recovery
//! must not take those for backups that the ledger never heard of.
//!
//! It would cost less to infer this from "the writer is settled and its snapshot isn't listed". But a ledger that has
//! gone back in time issues numbers again, and would then disown a confirmed backup.

use std::collections::{BTreeSet, VecDeque};

use cairn_core::SnapshotId;
use serde::{Deserialize, Serialize};

/// Two months of expiry for 2,000 hosts, in about a megabyte. An older snapshot that reappears can be forgotten again.
const MAX_TOMBSTONES: usize = 1 << 17;

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tombstones(VecDeque<SnapshotId>);

impl Tombstones {
    pub(super) fn add(&mut self, id: SnapshotId) {
        if self.is_full() {
            self.0.pop_front();
        }
        self.0.push_back(id);
    }

    pub(super) fn ids(&self) -> BTreeSet<SnapshotId> {
        self.0.iter().copied().collect()
    }

    pub(super) fn has(&self, id: SnapshotId) -> bool {
        self.0.contains(&id)
    }

    /// `false` only if the snapshot was surely never forgotten.
    pub(super) fn may_have_had(&self, id: SnapshotId) -> bool {
        self.is_full() || self.has(id)
    }

    /// Whether some may have made room.
    pub(super) fn is_full(&self) -> bool {
        self.0.len() >= MAX_TOMBSTONES
    }

    pub(super) fn retain(&mut self, keep: impl FnMut(&SnapshotId) -> bool) {
        self.0.retain(keep);
    }

    /// Adds those that only `older` has, as far as there is room.
    pub fn include(&mut self, older: &Self) {
        let (known, room) = (self.ids(), MAX_TOMBSTONES.saturating_sub(self.0.len()));
        older
            .0
            .iter()
            .rev()
            .filter(|id| !known.contains(id))
            .take(room)
            .for_each(|&id| self.0.push_front(id));
    }
}

#[test]
fn the_oldest_tombstones_make_room() {
    let (mut old, mut new) = (Tombstones::default(), Tombstones::default());
    (0..10).for_each(|id| old.add(SnapshotId(id)));
    (5..MAX_TOMBSTONES as u64 + 3).for_each(|id| new.add(SnapshotId(id)));
    new.include(&old);
    assert_eq!((new.ids().len(), new.0[0]), (MAX_TOMBSTONES, SnapshotId(3)));
    new.add(SnapshotId(u64::MAX));
    assert_eq!((new.ids().len(), new.0[0]), (MAX_TOMBSTONES, SnapshotId(4)));
}
