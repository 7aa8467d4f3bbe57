//! How a slot that has moved comes to count, and a drained node to leave.
//!
//! # Rule 23: A moved slot counts only once no writer can write to its old node
//!
//! A backup commits what it has stored, and then releases its old groups. Until then, the slot counts only while its
//! old and new nodes have all its shards between them.
//!
//! A read error may mark a pack lost, which can be undone. So an old node is let go only once it has handed a lost
//! object's shard over, or lacks it with all its disks listed. A node that was drained while it was down counts as
//! empty, but keeps its shards while a lost pack may need them.
//!
//! A drain or a change of the code begins only if its plan can end. A move that can't finish gets another target.

use cairn_core::{GroupId, Level, NodeId, Position, Principal, Result, WriterId, ensure};

use super::{ClusterMap, Command, Group, Ledger, NodeState, Slot, Writer};

impl ClusterMap {
    /// Whether the group has gained or changed a node since `granted` was copied from it.
    pub fn has_moved_since(&self, granted: &Group) -> bool {
        self.group(granted.id).is_some_and(|group| !group.nodes().eq(granted.nodes()))
    }

    /// Whether moves can't end before this writer has ended, or has released its groups.
    pub fn waits_for(&self, writer: &Writer) -> bool {
        writer.groups.iter().any(|granted| self.has_moved_since(granted))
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

    /// Whether the node counts as having no shards, without being asked.
    pub fn is_gone(&self, id: NodeId) -> bool {
        self.node(id).is_some_and(|node| node.state == NodeState::Gone)
    }

    pub(super) fn give_up(&mut self, id: NodeId) -> Result<()> {
        let node = self.node_mut(id)?;
        if node.state == NodeState::Draining && !node.up {
            node.state = NodeState::Gone;
        }
        Ok(())
    }

    /// A node that was given up has returned. Its drain goes on, and its heirs look again for what they lack.
    pub(super) fn take_back(&mut self, id: NodeId, at: Position) -> Result<()> {
        if self.is_gone(id) {
            self.node_mut(id)?.state = NodeState::Draining;
            self.slots_mut()
                .filter(|slot| slot.previous.contains(&id))
                .for_each(|slot| slot.filling = Some(at));
        }
        Ok(())
    }

    fn slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.groups.iter_mut().flat_map(|group| &mut group.slots)
    }
}

impl Ledger {
    /// Whether the node is leaving, and no group needs its shards any more. A node that is gone is needed while its
    /// slots are being filled, and then for as long as its return could bring back a lost pack.
    pub fn is_drained(&self, id: NodeId) -> bool {
        let mut held = self.map.groups.iter().filter_map(|group| Some(&group.slots[group.slot_of(id)?]));
        match self.map.node(id).map(|node| node.state) {
            Some(NodeState::Draining) => held.next().is_none(),
            Some(NodeState::Gone) => {
                // A recovery doesn't list the packs that it couldn't read, so until it has ended any may be there.
                self.recovery.is_none()
                    && held.all(|slot| slot.filling.is_none())
                    && !self.may_bring_back_a_pack(id)
            }
            _ => false,
        }
    }

    fn may_bring_back_a_pack(&self, id: NodeId) -> bool {
        let findable = self.packs.lost().iter().filter(|&&pack| self.spares_shards_of(pack));
        let mut groups = findable.filter_map(|&pack| self.map.group(self.packs.group_of(pack)?));
        groups.any(|group| group.slot_of(id).is_some())
    }

    pub(super) fn remove_drained(&mut self, id: NodeId) -> Result<()> {
        if self.is_drained(id) {
            self.map.node_mut(id)?.state = NodeState::Removed;
            self.map.slots_mut().for_each(|slot| slot.previous.retain(|&node| node != id));
        }
        Ok(())
    }

    pub(super) fn note_filled(&mut self, node: NodeId, as_of: Position) {
        let granted = self.writers.values().flat_map(|writer| &writer.groups);
        let still_written: Vec<GroupId> =
            granted.filter(|g| self.map.has_moved_since(g)).map(|g| g.id).collect();
        let gone: Vec<NodeId> = self.map.gone().map(|node| node.id).collect();
        let map = &mut *self.map;
        for group in map.groups.iter_mut().filter(|group| !still_written.contains(&group.id)) {
            for slot in group.slots.iter_mut().filter(|slot| slot.node == node) {
                if slot.filling.take_if(|since| *since <= as_of).is_some() {
                    // Nothing was copied from a node that is gone, so it mustn't delete its shards if it returns.
                    slot.previous.retain(|holder| gone.contains(holder));
                    slot.was_never_filled = false;
                    map.version += 1;
                }
            }
        }
    }

    /// Swaps the writer's groups for what they are now, so that nodes which have left them refuse its shards.
    pub(super) fn release_groups(&mut self, by: Principal, id: WriterId, map_version: u64) -> Result<()> {
        let granted = self.open_writer(by, id)?.groups.clone();
        // Releasing changes the version. So this also refuses a late repeat, after which the writer may have
        // uncommitted objects again.
        let is_any = map_version == Command::ANY_MAP_VERSION && self.level() >= Level::THIRD;
        ensure!(
            is_any || map_version == self.map.version,
            Stale,
            "the map has changed since version {map_version}"
        );
        granted.iter().for_each(|group| self.map.note_last_write(group, self.position));
        let mut ids: Vec<GroupId> = granted.iter().map(|group| group.id).collect();
        ids.sort();
        ids.dedup();
        let present = ids.into_iter().filter_map(|group| self.map.group(group).cloned()).collect();
        self.writers.get_mut(&id).expect("it is open").groups = present;
        Ok(())
    }
}
