//! Which nodes serve the ranges of the index.

use std::{cmp::Reverse, collections::BTreeMap};

use cairn_core::NodeId;

use crate::ClusterMap;

impl ClusterMap {
    /// The servers of every range. Over two sites each range has one in each, so that the loss of a site makes nobody load anything.
    pub fn choose_index_servers(mut self) -> Vec<Vec<NodeId>> {
        let mut sites = self.sites();
        sites.values_mut().for_each(|nodes| nodes.retain(|node| node.is_active()));
        sites.retain(|_, nodes| !nodes.is_empty());
        if sites.len() != 2 {
            // Level 1's choice still serves. To change it, write another here and leave that one alone.
            self.assign_ranges();
            return self.range_servers;
        }
        let mut ranges = vec![Vec::new(); 1 << self.range_bits];
        for nodes in sites.values() {
            let chosen = one_for_each_range(&self, nodes.iter().map(|node| node.id));
            ranges.iter_mut().zip(chosen).for_each(|(servers, node)| servers.push(node));
        }
        // Clients ask the first server, so the sites take turns at that.
        ranges.iter_mut().skip(1).step_by(2).for_each(|servers| servers.reverse());
        ranges
    }
}

/// Gives these nodes even shares. Each keeps as many of its ranges as its share allows.
fn one_for_each_range(map: &ClusterMap, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let mut served = BTreeMap::from_iter(nodes.map(|node| (node, Vec::new())));
    let (count, mut free) = (1usize << map.range_bits, Vec::new());
    for range in 0..count {
        let server =
            map.range_servers.get(range).into_iter().flatten().find(|node| served.contains_key(node));
        server.and_then(|node| served.get_mut(node)).unwrap_or(&mut free).push(range);
    }
    let mut served = Vec::from_iter(served);
    served.sort_by_key(|(_, ranges)| Reverse(ranges.len()));
    let nodes = served.len();
    let share = |rank: usize| count / nodes + usize::from(rank < count % nodes);
    for (rank, (_, ranges)) in served.iter_mut().enumerate() {
        free.extend(ranges.drain(share(rank).min(ranges.len())..));
    }
    let mut chosen = vec![NodeId(0); count];
    for (rank, (node, ranges)) in served.into_iter().enumerate() {
        let gained = free.split_off(free.len() - (share(rank) - ranges.len()));
        ranges.into_iter().chain(gained).for_each(|range| chosen[range] = node);
    }
    chosen
}
