//! Distrust that ends with the loss that caused it (rule 18).
//!
//! While a pack is lost, a copy that nobody has verified may stand in for one of its chunks. Once every lost pack is back,
//! so is every copy that a host verified. If one is given up instead, the distrust stays.

use cairn_core::{Level, ObjectId, Principal, SnapshotId};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::Ledger;

/// The snapshots that are distrusted only for packs which may all still return.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Doubts(#[serde(with = "super::cautious")] OrdSet<SnapshotId>);

impl Ledger {
    /// Call it before a loss is noted. If there is older damage, nobody can tell which of the two a doubt is due to.
    pub(super) fn begin_doubts(&mut self) {
        let snapshots = &self.snapshots;
        if self.level() >= Level::FOURTH
            && self.recovery.is_none()
            && snapshots.assessed_loss() == snapshots.last_loss()
            && snapshots.damaged().is_empty()
        {
            self.snapshots.doubts.get_or_insert_default();
        }
    }

    pub(super) fn distrust(&mut self, by: Principal, snapshots: Vec<SnapshotId>) {
        if let Some(Doubts(mut doubted)) = self.snapshots.doubts.take() {
            for &id in &snapshots {
                // Only an assessment distrusts for a loss. The admin has seen wrong bytes.
                if !matches!(by, Principal::Node(_)) {
                    doubted.remove(&id);
                } else if !self.snapshots.is_distrusted(id) {
                    doubted.insert(id);
                }
            }
            self.snapshots.doubts = Some(Doubts(doubted));
        }
        self.snapshots.distrust(snapshots);
        // The assessment may have looked before the last pack came back.
        self.end_doubts_if_all_is_back();
    }

    pub(super) fn mark_found(&mut self, packs: &[ObjectId]) {
        // A round that has passed its fence retires such a pack without reading it.
        let is_doomed = |pack: &ObjectId| self.packs.condemned().contains(pack);
        self.give_up_lost(&Vec::from_iter(packs.iter().copied().filter(is_doomed)));
        self.packs.mark_found(packs);
        self.end_doubts_if_all_is_back();
    }

    /// Those of the packs that are lost won't be back, so snapshots rest on whatever other copies there are.
    pub(super) fn give_up_lost(&mut self, packs: &[ObjectId]) {
        let lost = Vec::from_iter(packs.iter().copied().filter(|pack| self.packs.lost().contains(pack)));
        if !lost.is_empty() {
            self.snapshots.doubts = None;
            self.drop_bounds_of_hosts(&lost);
        }
    }

    pub(super) fn end_doubts_if_all_is_back(&mut self) {
        if let Some(Doubts(doubted)) = &mut self.snapshots.doubts
            && self.packs.lost().is_empty()
            && self.packs.omitted().next().is_none()
        {
            let doubted = std::mem::take(doubted);
            self.snapshots.trust(&doubted);
        }
    }
}
