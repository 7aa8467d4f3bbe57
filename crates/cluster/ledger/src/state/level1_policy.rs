//! The choices of the first release, whose commands carry no decision. Replaying its logs needs exactly these, so
//! never change what this file does. Today's choices are in `cairn-ledger-policy`.

use std::{cmp::Reverse, collections::BTreeMap};

use cairn_core::{NodeId, Position, Result, ensure, error};

use super::{ClusterMap, Grant, Group, Ledger, Node, NodeSpec, NodeState, Slot};

const SERVERS_PER_RANGE: usize = 2;
const SPREAD_GROUPS: usize = 8;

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
            ensure!(
                !full,
                StoreFull,
                "the store is full; add a node, or forget snapshots and run `cairn gc`"
            );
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
            if !node.is_active() || !node.up || members.contains(&node.id) || !usable(node) {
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
                self.groups[index].slots.push(Slot::new(node, Some(at)));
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

    /// The wide group of `turn`, and those that follow it round the cluster.
    pub(super) fn place_all_over(
        &mut self,
        turn: u64,
        avoid: &[NodeId],
        use_reserve: bool,
    ) -> Result<Vec<Group>> {
        let starts =
            (0..self.members().count().max(1)).step_by(self.settings.code.width()).take(SPREAD_GROUPS);
        // Whatever could refuse a later one has refused the first, before anything changed.
        starts.map(|skipped| Ok(self.place(turn + skipped as u64, avoid, use_reserve)?.wide)).collect()
    }

    pub(super) fn add_node(&mut self, spec: NodeSpec, at: Position) -> Result<NodeId> {
        let (id, is_new) = self.admit_node(spec)?;
        if is_new {
            self.widen(at);
            self.assign_ranges();
        }
        Ok(id)
    }

    pub(super) fn split_ranges(&mut self, bits: u8) -> Result<()> {
        self.halve_ranges_to(bits)?;
        self.assign_ranges();
        Ok(())
    }

    /// Gives every range its servers and every active node an even share, moving as little as it can.
    pub(crate) fn assign_ranges(&mut self) {
        let mut loads: BTreeMap<NodeId, usize> = self.active().map(|node| (node.id, 0)).collect();
        let mut ranges = std::mem::take(&mut self.range_servers);
        ranges.resize(1 << self.range_bits, Vec::new());
        for servers in &mut ranges {
            servers.retain(|id| loads.get_mut(id).map(|load| *load += 1).is_some());
        }
        let domain = |id: NodeId| &self.node(id).expect("servers are nodes").spec.domain;
        let shares_domain = |id, servers: &[NodeId]| servers.iter().any(|&other| domain(other) == domain(id));

        let mut moves = vec![0; ranges.len()];
        for (servers, moves) in ranges.iter_mut().zip(&mut moves) {
            while servers.len() < SERVERS_PER_RANGE.min(loads.len()) {
                // The newest nodes first, as they are the least likely to lead the ledger.
                let free = loads.iter_mut().filter(|(id, _)| !servers.contains(id));
                let best =
                    free.min_by_key(|(id, load)| (**load, shares_domain(**id, servers), Reverse(**id)));
                let (&id, load) = best.expect("there are more nodes than servers");
                servers.push(id);
                (*load, *moves) = (*load + 1, *moves + 1);
            }
        }
        while let Some((&from, most)) = loads.iter().max_by_key(|(_, load)| **load)
            && let Some((&to, least)) = loads.iter().rev().min_by_key(|(_, load)| **load)
            && most - least > 1
        {
            // A range that keeps one of its servers goes on answering while the other loads.
            let movable =
                (0..ranges.len()).filter(|&at| ranges[at].contains(&from) && !ranges[at].contains(&to));
            let at = movable.min_by_key(|&at| (moves[at], shares_domain(to, &ranges[at])));
            let at = at.expect("the busier node has a range that the other lacks");
            ranges[at].iter_mut().filter(|id| **id == from).for_each(|id| *id = to);
            moves[at] += 1;
            loads.entry(from).and_modify(|load| *load -= 1);
            loads.entry(to).and_modify(|load| *load += 1);
        }
        self.range_servers = ranges;
        self.version += 1;
    }
}

impl Ledger {
    pub(super) fn drain_undecided(&mut self, id: NodeId) -> Result<()> {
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
}
