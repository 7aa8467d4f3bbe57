//! From level 6, since when each node has been down. A count in memory would begin again with every restart.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{Level, NodeId, Result};

use super::Ledger;

impl Ledger {
    /// As of the last commit, and without the time in which its site was away.
    pub fn time_down(&self, node: NodeId) -> Option<Duration> {
        self.down_since.get(&node).map(|since| since.until(self.age))
    }

    pub(super) fn note_health(&mut self, id: NodeId, up: bool, full: bool) -> Result<()> {
        let was_up = self.map.is_up(id);
        let were_away = BTreeSet::from_iter(self.map.sites_away().into_iter().map(String::from));
        self.map.set_health(id, up, full)?;
        if self.level() >= Level::SIXTH {
            for node in &self.map.nodes {
                if node.up {
                    self.down_since.remove(&node.id);
                } else if node.id == id && was_up || were_away.contains(node.spec.rack()) {
                    self.down_since.insert(node.id, self.age);
                }
            }
        }
        Ok(())
    }
}
