//! Which nodes serve which range of the index.
//!
//! The choice is stored, not hashed from the range: hashing gives some node twice its share of the index, and
//! moves both servers of a range at once when it is split.

use std::{cmp::Reverse, collections::BTreeMap};

use cairn_core::{IdRange, NodeId, Result, ensure};

use super::{ClusterMap, Node, NodeState};

/// Eight ranges each for 1,000 nodes. Every client fetches the list of their servers.
const MAX_RANGE_BITS: u8 = 13;
const SERVERS_PER_RANGE: usize = 2;

impl ClusterMap {
    /// The nodes that serve one of the `2^range_bits` ranges, in the order to ask them.
    ///
    /// Two are chosen whether they are up or not, so that losing one makes nobody reload. A third stands in
    /// only while both are down.
    pub fn index_servers(&self, range: IdRange) -> Vec<&Node> {
        let chosen = self.range_servers.get(range.index as usize).into_iter().flatten();
        let mut servers: Vec<&Node> = chosen.filter_map(|&id| self.node(id)).collect();
        if !servers.iter().any(|node| node.up) {
            let (before, after) = self.nodes.split_at(range.index as usize % self.nodes.len().max(1));
            servers
                .extend(after.iter().chain(before).find(|node| node.up && node.state == NodeState::Active));
        }
        servers.sort_by_key(|node| !node.up);
        servers
    }

    pub(super) fn split_ranges(&mut self, bits: u8) -> Result<()> {
        ensure!(bits <= MAX_RANGE_BITS, Invalid, "the index can't have 2^{bits} ranges");
        while self.range_bits < bits {
            // Both halves stay where their entries are, each with a different server first.
            let halves = |servers: &Vec<NodeId>| [servers.clone(), servers.iter().rev().copied().collect()];
            self.range_servers = self.range_servers.iter().flat_map(halves).collect();
            self.range_bits += 1;
        }
        self.assign_ranges();
        Ok(())
    }

    /// Gives every range its servers and every active node an even share, moving as little as it can.
    pub(super) fn assign_ranges(&mut self) {
        let active = self.nodes.iter().filter(|node| node.state == NodeState::Active);
        let mut loads: BTreeMap<NodeId, usize> = active.map(|node| (node.id, 0)).collect();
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

#[cfg(test)]
mod tests {
    use cairn_core::Position;

    use super::*;
    use crate::NodeSpec;

    fn add_node(map: &mut ClusterMap) {
        let name = format!("node{}", map.nodes.len());
        let spec = NodeSpec { address: name.as_str().into(), domain: name.clone(), name };
        map.add_node(spec, Position(1)).unwrap();
    }

    /// Makes a change, checks the shares, and returns how many ranges kept none of their servers.
    fn change(map: &mut ClusterMap, change: impl FnOnce(&mut ClusterMap)) -> usize {
        let before = map.clone();
        change(map);
        let mut loads = vec![0; map.nodes.len()];
        for servers in &map.range_servers {
            assert!(servers.len() == 2 && servers[0] != servers[1]);
            servers.iter().for_each(|id| loads[id.0 as usize - 1] += 1);
        }
        assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1);
        let is_cold = |range: &IdRange| {
            let old = &before.range_servers[range.widened(before.range_bits).index as usize];
            !map.index_servers(*range).iter().any(|node| old.contains(&node.id))
        };
        IdRange::ALL.split(map.range_bits).filter(is_cold).count()
    }

    #[test]
    fn shares_stay_even_and_every_range_keeps_a_server_that_has_it_loaded() {
        for nodes in [2, 3, 6, 48, 100] {
            let mut map = ClusterMap::default();
            (0..nodes).for_each(|_| add_node(&mut map));
            for bits in 1..=9 {
                assert_eq!(
                    change(&mut map, |map| map.split_ranges(bits).unwrap()),
                    0,
                    "{nodes} nodes, {bits} bits"
                );
            }
            assert_eq!(change(&mut map, add_node), 0);
        }
    }
}
