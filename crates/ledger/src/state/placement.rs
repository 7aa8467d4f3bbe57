//! Which nodes make up a group, and how slots move between nodes.

use cairn_core::{GroupId, NodeId, Position, Result, ensure, error};

use super::{ClusterMap, Grant, Group, Ledger, Node, NodeState, Slot};

impl ClusterMap {
    /// Groups for new objects. `turn` spreads writers over the nodes. Full nodes are left out unless
    /// `use_reserve` is set: collection needs room to make room.
    pub(super) fn place(&mut self, turn: u64, avoid: &[NodeId], use_reserve: bool) -> Result<Grant> {
        let code = self.settings.code;
        let usable = |node: &Node| !avoid.contains(&node.id) && (use_reserve || !node.full);
        let mut chosen = Vec::new();
        while chosen.len() < code.width()
            && let Some(next) = self.next_member(&chosen, turn, usable)
        {
            chosen.push(next);
        }
        let parity = usize::from(code.parity);
        let needed = if parity == 0 { 1 } else { 2 };
        if chosen.len() < needed {
            let full = !use_reserve && self.members().any(|node| node.up && node.full);
            ensure!(!full, Full, "the store is full; add a node, or forget snapshots and run `cairn gc`");
            return Err(error!(Unavailable, "fewer than {needed} nodes can take writes; see `cairn status`"));
        }
        // A narrower code gives up data shards first, so it bears as many failures for as long as it can.
        let data_shards = chosen.len().saturating_sub(parity).max(1) as u8;
        let copies = self.group_of(1, &chosen[..chosen.len().min(parity + 1)]);
        Ok(Grant { wide: self.group_of(data_shards, &chosen), copies })
    }

    /// The best node to join `members`: the first, from `turn` on, of the domain least used among them.
    fn next_member(&self, members: &[NodeId], turn: u64, usable: impl Fn(&Node) -> bool) -> Option<NodeId> {
        let (before, after) = self.nodes.split_at((turn % self.nodes.len().max(1) as u64) as usize);
        let mut best: Option<(usize, NodeId)> = None;
        for node in after.iter().chain(before) {
            if node.state != NodeState::Active || !node.up || members.contains(&node.id) || !usable(node) {
                continue;
            }
            let peers = members.iter().filter_map(|&member| self.node(member));
            let crowding = peers.filter(|peer| peer.spec.domain == node.spec.domain).count();
            if crowding == 0 {
                return Some(node.id);
            }
            if best.is_none_or(|(least, _)| crowding < least) {
                best = Some((crowding, node.id));
            }
        }
        best.map(|(_, node)| node)
    }

    fn group_of(&mut self, data_shards: u8, nodes: &[NodeId]) -> Group {
        let same =
            |group: &&Group| group.data_shards == data_shards && group.nodes().eq(nodes.iter().copied());
        if let Some(group) = self.groups.iter().find(same) {
            return group.clone();
        }
        let slots = nodes.iter().map(|&node| Slot { node, filling: None, previous: Vec::new() }).collect();
        let group = Group { id: GroupId(self.groups.len() as u32), data_shards, slots };
        self.groups.push(group.clone());
        self.version += 1;
        group
    }

    /// A node that could take a slot of the group, in place of `leaving` or beside the others.
    fn recruit(&self, group: &Group, leaving: Option<NodeId>) -> Option<NodeId> {
        let staying: Vec<NodeId> = group.nodes().filter(|&node| Some(node) != leaving).collect();
        self.next_member(&staying, group.id.0.into(), |node| !node.full && group.slot_of(node.id).is_none())
    }

    /// Brings groups that were made with too few copies up to strength. Other narrow groups have their full
    /// parity, and only cost space until collection rewrites their packs.
    pub(super) fn widen(&mut self, at: Position) {
        for index in 0..self.groups.len() {
            while self.groups[index].code().parity < self.settings.code.parity
                && let Some(node) = self.recruit(&self.groups[index], None)
            {
                self.groups[index].slots.push(Slot { node, filling: Some(at), previous: Vec::new() });
                self.version += 1;
            }
        }
    }

    pub(super) fn evacuate(&mut self, node: NodeId, at: Position) -> Result<()> {
        self.node_mut(node)?;
        for index in 0..self.groups.len() {
            let group = &self.groups[index];
            let slot = group.nodes().position(|member| member == node);
            if let Some(slot) = slot
                && let Some(successor) = self.recruit(group, Some(node))
            {
                let slot = &mut self.groups[index].slots[slot];
                slot.previous.insert(0, node);
                (slot.node, slot.filling) = (successor, Some(at));
            }
        }
        Ok(())
    }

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
    pub(super) fn drain(&mut self, id: NodeId) -> Result<()> {
        let mut map = self.map.clone();
        let node = map.node_mut(id)?;
        if node.state == NodeState::Invited {
            node.state = NodeState::Removed;
            self.map = map;
            return Ok(());
        }
        if node.state == NodeState::Active {
            node.state = NodeState::Draining;
        }
        map.evacuate(id, self.position)?;
        map.assign_ranges();
        let remaining = map.members().filter(|node| node.state == NodeState::Active).count();
        ensure!(
            remaining >= map.settings.code.width()
                && map.groups.iter().all(|group| group.nodes().all(|node| node != id)),
            Invalid,
            "no other node is up and free to take the shards of node {id} under code {}; add a node first",
            map.settings.code
        );
        self.map = map;
        Ok(())
    }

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
