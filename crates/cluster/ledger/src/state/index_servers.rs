//! Which nodes serve the ranges of the index.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use cairn_core::NodeId;

use crate::ClusterMap;

impl ClusterMap {
    /// The servers of every range. Its two lie in different sites or domains if even shares allow, so that the loss of one
    /// makes nobody load anything.
    pub fn choose_index_servers(mut self) -> Vec<Vec<NodeId>> {
        let mut sites = self.sites();
        sites.values_mut().for_each(|nodes| nodes.retain(|node| node.is_active()));
        sites.retain(|_, nodes| !nodes.is_empty());
        if sites.len() != 2 {
            let loaded = self.range_servers.clone();
            // Level 1's choice is frozen, so it is only improved on here.
            self.assign_ranges();
            return part_domains(&self, &loaded);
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

/// Replaces a server of each range whose two share a domain. Shares stay even, and no range loses its last server in `loaded`.
fn part_domains(map: &ClusterMap, loaded: &[Vec<NodeId>]) -> Vec<Vec<NodeId>> {
    let domains = BTreeMap::from_iter(map.active().map(|node| (node.id, &node.spec.domain)));
    let mut ranges = map.range_servers.clone();
    let mut loads = BTreeMap::from_iter(domains.keys().map(|&node| (node, 0)));
    ranges.iter().flatten().for_each(|node| *loads.entry(*node).or_default() += 1);
    // The place, of a range's two, whose server it can spare.
    let spare = |range: usize, servers: &[NodeId]| {
        usize::from(loaded.get(range).is_some_and(|had| had.contains(&servers[0])))
    };
    let mut crowded = BTreeSet::new();
    for range in 0..ranges.len() {
        let [first, second] = ranges[range][..] else { continue };
        let domain = domains[&first];
        if domain != domains[&second] || crowded.contains(domain) {
            continue;
        }
        let place = spare(range, &ranges[range]);
        let (leaver, is_apart) = (ranges[range][place], |node: &NodeId| domains[node] != domain);
        // The newest nodes first, as they are the least likely to lead the ledger.
        if let Some(&idler) = domains.keys().rev().find(|node| is_apart(node) && loads[node] < loads[&leaver])
        {
            ranges[range][place] = idler;
            loads.extend([(idler, loads[&idler] + 1), (leaver, loads[&leaver] - 1)]);
        } else if let Some(other) = ranges.iter().position(|servers| servers.iter().all(is_apart)) {
            let theirs = spare(other, &ranges[other]);
            ranges[range][place] = std::mem::replace(&mut ranges[other][theirs], leaver);
        } else {
            crowded.insert(domain);
        }
    }
    ranges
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

#[test]
fn no_rack_has_both_servers_of_a_range_and_every_range_keeps_one_that_has_it_loaded() {
    use crate::NodeSpec;
    for (nodes, racks) in [(6, 3), (12, 4), (40, 5), (41, 2), (100, 7)] {
        let mut map = ClusterMap::default();
        for number in 0..nodes {
            let (name, domain) = (format!("node{number}"), format!("rack{}", number % racks));
            let spec = NodeSpec { address: name.as_str().into(), domain, name, is_witness: false };
            map.add_node(spec, cairn_core::Position(1)).unwrap();
        }
        for bits in 1..=9 {
            map.halve_ranges_to(bits).unwrap();
            let chosen = map.clone().choose_index_servers();
            let (mut loads, mut together) = (vec![0; nodes], 0);
            for (now, before) in chosen.iter().zip(&map.range_servers) {
                assert!(now.iter().any(|node| before.contains(node)), "{nodes} nodes, {bits} bits");
                together += usize::from(map.domain_of(now[0]) == map.domain_of(now[1]));
                now.iter().for_each(|node| loads[node.0 as usize - 1] += 1);
            }
            // The larger of two racks has more than half of the places.
            let excess = (nodes % 2 * loads.iter().max().unwrap()) * usize::from(racks == 2);
            assert!(together <= excess, "{together} ranges, of {nodes} nodes and {bits} bits");
            assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1);
            map.range_servers = chosen;
            assert_eq!(map.clone().choose_index_servers(), map.range_servers);
        }
    }
}
