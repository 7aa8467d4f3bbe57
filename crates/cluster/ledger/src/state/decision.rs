//! The choices that a command carries, and the checks that they must pass.
//!
//! The leader chooses with `cairn-ledger-policy`, on a state that may be a few commits old. What is checked here is only
//! what safety needs, so that policy can change without changing the meaning of a log.
//!
//! # Rule 24: What a released command does never changes
//!
//! The command carries the leader's decision, and `apply` only checks it. Everything is written at the cluster's
//! *level*, which rises once every member supports the next one. From level 5, a stored struct grows by a numbered
//! field. That field isn't written while it has its default value, so the digests of two releases agree.

use std::collections::BTreeSet;

use cairn_core::{Code, GroupId, Level, NodeId, Numbered, Position, Result, ensure};

use super::{ClusterMap, Group, Ledger, Node, NodeSpec, Slot};

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Decision {
    /// For `Open` and `Grant`, the wide group and then the group of copies. For `Spread`, the wide groups.
    pub groups: Vec<Layout>,
    /// For `AddNode`, `SetNodeHealth`, `Drain`, `CancelDrain` and `Evacuate`.
    pub moves: Vec<SlotMove>,
    /// For `AddNode`, `Drain`, `CancelDrain` and `SplitRanges`: the index servers of every range, if they change.
    pub index_servers: Option<Vec<Vec<NodeId>>>,
}

/// A group without its id. The ledger reuses a group that has these nodes in this order, or else makes one.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Layout {
    pub data_shards: u8,
    pub nodes: Vec<NodeId>,
    /// No group before this one is reused. That is how the leader passes over those that have grown large.
    pub first: GroupId,
}

/// Gives a slot to `to`. The node that had it keeps serving its shards until `to` is filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct SlotMove {
    pub group: GroupId,
    pub slot: u8,
    /// The node that has the slot now. `None` adds a slot of parity at the end.
    pub from: Option<NodeId>,
    pub to: NodeId,
}

impl ClusterMap {
    pub fn is_active(&self, id: NodeId) -> bool {
        self.node(id).is_some_and(Node::is_active)
    }

    fn are_active_and_distinct(&self, nodes: &[NodeId]) -> bool {
        let mut seen = BTreeSet::new();
        nodes.iter().all(|&node| self.is_active(node) && seen.insert(node))
    }

    pub(super) fn check_layouts(&self, layouts: &[Layout]) -> Result<()> {
        for Layout { data_shards, nodes, .. } in layouts {
            ensure!(
                (1..=nodes.len()).contains(&usize::from(*data_shards))
                    && nodes.len() <= Code::MAX_WIDTH
                    && self.are_active_and_distinct(nodes),
                Stale,
                "a node began to leave while a group was being chosen"
            );
        }
        Ok(())
    }

    pub(super) fn group_of(&mut self, data_shards: u8, nodes: &[NodeId]) -> Group {
        self.group_for(&Layout { data_shards, nodes: nodes.to_vec(), first: GroupId(0) })
    }

    pub(super) fn find_group(&self, &Layout { data_shards, ref nodes, first }: &Layout) -> Option<&Group> {
        self.groups.iter().skip(first.0 as usize).find(|group| group.is_on(data_shards, nodes))
    }

    pub fn group_for(&mut self, layout @ &Layout { data_shards, ref nodes, .. }: &Layout) -> Group {
        if let Some(group) = self.find_group(layout) {
            return group.clone();
        }
        let slots = nodes.iter().map(|&node| Slot::new(node, None)).collect();
        let group = Group { id: GroupId(self.groups.len() as u32), data_shards, slots };
        self.groups.push(group.clone());
        self.version += 1;
        group
    }

    /// Passes over a move that no longer fits, such as a repeat. A node never holds two slots of one group.
    pub fn move_slots(&mut self, moves: &[SlotMove], at: Position) {
        for &SlotMove { group, slot, from, to } in moves {
            // A slot may go back to a node that had it, should the new one fail before it is filled.
            let is_free = |group: &Group| group.slot_of(to).is_none_or(|held| held == usize::from(slot));
            if !self.is_active(to) || from == Some(to) || !self.group(group).is_some_and(is_free) {
                continue;
            }
            let (group, slot) = (&mut self.groups[group.0 as usize], usize::from(slot));
            let may_grow = !group.is_dissolved() && slot == group.slots.len() && slot < Code::MAX_WIDTH;
            match (from, group.slots.get_mut(slot)) {
                (Some(from), Some(slot)) if slot.node == from => {
                    slot.was_never_filled |=
                        self.level >= Level::THIRD && slot.filling.is_some() && slot.previous.is_empty();
                    slot.previous.retain(|&holder| holder != to);
                    slot.previous.insert(0, from);
                    (slot.node, slot.filling) = (to, Some(at));
                }
                (None, None) if may_grow => group.slots.push(Slot::new(to, Some(at))),
                _ => continue,
            }
            self.version += 1;
        }
    }

    fn set_index_servers(&mut self, servers: &[Vec<NodeId>]) -> Result<()> {
        ensure!(
            servers.len() == 1 << self.range_bits
                && servers.iter().all(|range| !range.is_empty() && self.are_active_and_distinct(range)),
            Stale,
            "the nodes or ranges changed while index servers were being chosen"
        );
        self.range_servers = servers.to_vec();
        self.version += 1;
        Ok(())
    }
}

impl Ledger {
    /// Makes a change to the nodes or ranges, and carries out the decision that goes with it, or does neither.
    fn change_map<T>(
        &mut self,
        decision: &Decision,
        change: impl FnOnce(&mut ClusterMap) -> Result<T>,
        check: impl FnOnce(&ClusterMap) -> bool,
    ) -> Result<T> {
        let mut map = self.map.clone();
        let result = change(&mut map)?;
        map.move_slots(&decision.moves, self.position);
        match &decision.index_servers {
            Some(servers) => map.set_index_servers(servers)?,
            None => ensure!(map.range_bits == self.map.range_bits, Stale, "new ranges need index servers"),
        }
        ensure!(check(&map), Stale, "the groups changed while slots were being chosen to move");
        self.map = map;
        Ok(result)
    }

    pub(super) fn add_node(&mut self, spec: NodeSpec, decision: Option<&Decision>) -> Result<NodeId> {
        let Some(decision) = decision else { return self.map.add_node(spec, self.position) };
        self.change_map(decision, |map| map.admit_node(spec).map(|(id, _)| id), |_| true)
    }

    pub(super) fn set_health(
        &mut self,
        id: NodeId,
        up: bool,
        full: bool,
        decision: Option<&Decision>,
    ) -> Result<()> {
        self.note_health(id, up, full)?;
        if up {
            self.map.take_back(id, self.position)?;
        }
        match decision {
            Some(decision) => self.map.move_slots(&decision.moves, self.position),
            None => self.map.widen(self.position),
        }
        Ok(())
    }

    pub(super) fn drain(&mut self, id: NodeId, decision: Option<&Decision>) -> Result<()> {
        let Some(decision) = decision else { return self.drain_undecided(id) };
        let has_let_go = |map: &ClusterMap| {
            map.groups.iter().all(|group| group.nodes().all(|node| node != id))
                && map.range_servers.iter().all(|servers| !servers.contains(&id))
        };
        self.change_map(decision, |map| map.begin_leaving(id), has_let_go)
    }

    pub(super) fn cancel_drain(&mut self, id: NodeId, decision: Option<&Decision>) -> Result<()> {
        self.change_map(decision.unwrap_or(&Decision::default()), |map| map.stay(id), |_| true)
    }

    pub(super) fn evacuate(&mut self, id: NodeId, decision: Option<&Decision>) -> Result<()> {
        let Some(decision) = decision else { return self.map.evacuate(id, self.position) };
        self.map.node_mut(id)?;
        self.map.move_slots(&decision.moves, self.position);
        Ok(())
    }

    pub(super) fn split_ranges(&mut self, bits: u8, decision: Option<&Decision>) -> Result<()> {
        let Some(decision) = decision else { return self.map.split_ranges(bits) };
        self.change_map(decision, |map| map.halve_ranges_to(bits), |_| true)
    }
}
