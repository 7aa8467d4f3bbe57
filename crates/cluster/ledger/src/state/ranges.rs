//! Which nodes serve which range of the index.
//!
//! The choice is stored, not hashed from the range: hashing gives some node twice its share of the index, and
//! moves both servers of a range at once when it is split.

use cairn_core::{IdRange, NodeId, Result, ensure};

use super::{ClusterMap, Node};

/// Eight ranges each for 1,000 nodes. Every client fetches the list of their servers.
const MAX_RANGE_BITS: u8 = 13;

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
            servers.extend(after.iter().chain(before).find(|node| node.up && node.is_active()));
        }
        servers.sort_by_key(|node| (!node.up, node.slow.is_some()));
        servers
    }

    /// The ranges among whose [servers](Self::index_servers) this node is, in order.
    pub fn ranges_served_by(&self, node: NodeId) -> impl Iterator<Item = IdRange> {
        // Every node does this for every new map, so only a range that needs a stand-in has its servers listed.
        let is_served = move |(range, chosen): &(IdRange, &Vec<NodeId>)| {
            chosen.contains(&node)
                || (!chosen.iter().any(|&id| self.is_up(id))
                    && self.index_servers(*range).iter().any(|server| server.id == node))
        };
        IdRange::ALL.split(self.range_bits).zip(&self.range_servers).filter(is_served).map(|(range, _)| range)
    }

    pub fn halve_ranges_to(&mut self, bits: u8) -> Result<()> {
        ensure!(bits <= MAX_RANGE_BITS, Invalid, "the index can't have 2^{bits} ranges");
        while self.range_bits < bits {
            // Both halves stay where their entries are, each with a different server first.
            let halves = |servers: &Vec<NodeId>| [servers.clone(), servers.iter().rev().copied().collect()];
            self.range_servers = self.range_servers.iter().flat_map(halves).collect();
            self.range_bits += 1;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::Position;

    use super::*;
    use crate::NodeSpec;

    fn add_node(map: &mut ClusterMap) {
        let name = format!("node{}", map.nodes.len());
        let spec = NodeSpec { address: name.as_str().into(), domain: name.clone(), name, is_witness: false };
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
