//! How a slot that has moved comes to count, and a drained node to leave.

use cairn_core::{GroupId, NodeId, Position, Result};

use super::{ClusterMap, Group, Ledger, NodeState};

impl ClusterMap {
    /// Whether the group has gained or changed a node since `granted` was copied from it.
    fn has_moved_since(&self, granted: &Group) -> bool {
        self.group(granted.id).is_some_and(|group| !group.nodes().eq(granted.nodes()))
    }

    /// A writer that wrote to the old nodes of a group has left gaps in its new ones, up to `at`.
    pub(super) fn note_last_write(&mut self, granted: &Group, at: Position) {
        if self.has_moved_since(granted) {
            for filling in
                self.groups[granted.id.0 as usize].slots.iter_mut().flat_map(|slot| &mut slot.filling)
            {
                *filling = at;
            }
            self.version += 1;
        }
    }

    /// Whether the node is leaving, and no group needs its shards any more.
    pub fn is_drained(&self, id: NodeId) -> bool {
        self.node(id).is_some_and(|node| node.state == NodeState::Draining)
            && self.groups.iter().all(|group| group.slot_of(id).is_none())
    }

    pub(super) fn remove_drained(&mut self, id: NodeId) -> Result<()> {
        if self.is_drained(id) {
            self.node_mut(id)?.state = NodeState::Removed;
        }
        Ok(())
    }
}

impl Ledger {
    pub(super) fn note_filled(&mut self, node: NodeId, as_of: Position) {
        let granted = self.writers.values().flat_map(|writer| &writer.groups);
        let still_written: Vec<GroupId> =
            granted.filter(|g| self.map.has_moved_since(g)).map(|g| g.id).collect();
        for group in self.map.groups.iter_mut().filter(|group| !still_written.contains(&group.id)) {
            for slot in group.slots.iter_mut().filter(|slot| slot.node == node) {
                if slot.filling.take_if(|since| *since <= as_of).is_some() {
                    slot.previous.clear();
                    self.map.version += 1;
                }
            }
        }
    }
}
