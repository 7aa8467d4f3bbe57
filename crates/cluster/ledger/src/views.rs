//! The packs as they were when a job pinned a view. Every replica keeps them, so that the job's workers needn't be sent
//! them. That costs little, since they share their nodes with the ledger's.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::Position;
use parking_lot::Mutex;

use crate::{Ledger, Packs};

#[derive(Default)]
pub struct Views(Mutex<BTreeMap<Position, Packs>>);

impl Views {
    /// Call it after each step that yields a view. It also drops those that are no longer pinned.
    pub fn keep(&self, ledger: &Ledger) {
        let (pinned, mut kept): (BTreeSet<_>, _) = (ledger.views_of_jobs().collect(), self.0.lock());
        kept.retain(|position, _| pinned.contains(position));
        if pinned.contains(&ledger.position()) {
            kept.insert(ledger.position(), ledger.packs().clone());
        }
    }

    /// `None` if this replica never applied that step, as when it was loaded from a later state.
    pub fn packs_at(&self, position: Position) -> Option<Packs> {
        self.0.lock().get(&position).cloned()
    }
}
