//! The order in which nodes take turns at new groups. No I/O.
//!
//! A group is a stretch of the ring, so each node is in as many groups as any other. Each rack's nodes lie evenly round
//! the ring, so a stretch has no more of them than the rack's size calls for, in whatever order they joined.

use std::collections::BTreeMap;

use crate::{ClusterMap, Node, NodeSpec};

/// A node, with the numbers of active nodes in its rack and in its server.
#[derive(Clone, Copy)]
pub struct Seat<'a> {
    pub node: &'a Node,
    pub in_rack: usize,
    pub in_server: usize,
}

/// The active nodes, whether they are up or not.
pub fn ring(map: &ClusterMap) -> Vec<Seat<'_>> {
    let racks = by_domain(map.active(), NodeSpec::rack).into_iter().map(|rack| {
        let in_rack = rack.len();
        let servers = by_domain(rack.into_iter(), |spec| &spec.domain).into_iter().map(|server| {
            Vec::from_iter(server.iter().map(|&node| Seat { node, in_rack, in_server: server.len() }))
        });
        interleave(servers.collect())
    });
    interleave(racks.collect())
}

/// The domains are in the order of their first nodes.
fn by_domain<'a>(nodes: impl Iterator<Item = &'a Node>, domain: fn(&NodeSpec) -> &str) -> Vec<Vec<&'a Node>> {
    let mut domains = BTreeMap::<_, Vec<_>>::new();
    nodes.for_each(|node| domains.entry(domain(&node.spec)).or_default().push(node));
    let mut domains = Vec::from_iter(domains.into_values());
    domains.sort_by_key(|nodes| nodes[0].id);
    domains
}

/// Spreads the items of each list at equal distances over the whole. Lists of one length take turns.
fn interleave<T>(lists: Vec<Vec<T>>) -> Vec<T> {
    let mut by_length = BTreeMap::<_, Vec<_>>::new();
    lists.into_iter().for_each(|list| by_length.entry(list.len()).or_default().push(list));
    let mut placed = Vec::new();
    for (length, lists) in by_length {
        let count = lists.len();
        for (turn, list) in lists.into_iter().enumerate() {
            let place = |rank: usize| ((rank * count + turn) as f64 + 0.5) / (length * count) as f64;
            placed.extend(list.into_iter().enumerate().map(|(rank, item)| (place(rank), item)));
        }
    }
    placed.sort_by(|one, other| one.0.total_cmp(&other.0));
    placed.into_iter().map(|(_, item)| item).collect()
}
