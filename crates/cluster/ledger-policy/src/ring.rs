//! The order in which nodes take turns at new groups. No I/O.
//!
//! Each rack's nodes lie evenly round a ring, so a stretch of it has no more of them than the rack's size calls for, in whatever
//! order they joined. Each turn's group is one *pattern* of seats, moved on by one seat, so each node is in as many groups as any
//! other. In a small cluster the pattern is a stretch. In a large one its seats lie at distances that all differ as far as they can,
//! so any two nodes share few groups, and a repair reads from many. `journal/rebuilding-a-node.md` has what that does to the risk.

use std::collections::BTreeMap;

use cairn_ledger::{ClusterMap, Node, NodeSpec};

/// A node, with the numbers of active nodes in its rack and in its server.
#[derive(Clone, Copy)]
pub struct Seat<'a> {
    pub node: &'a Node,
    pub in_rack: usize,
    pub in_server: usize,
}

/// The active nodes, whether they are up or not: first the group of this turn, and then its stand-ins. Each comes with its place on
/// the ring, from one on.
pub fn queue(map: &ClusterMap, turn: u64) -> Vec<(u64, Seat<'_>)> {
    let (ring, width) = (ring(map), map.settings.code.width());
    let start = (turn % ring.len().max(1) as u64) as usize;
    let mut queue = Vec::from_iter((1..).zip(ring.iter().copied()));
    queue.rotate_left(start);
    // Racks of one size take turns on the ring, so among their seats a pattern fits alike wherever it begins. The racks of each size
    // give as many nodes as they have in the stretch.
    let (mut patterns, mut chosen) = (BTreeMap::new(), BTreeMap::new());
    for (slot, &(place, Seat { in_rack, .. })) in queue.iter().take(width).enumerate() {
        let places = patterns.entry(in_rack).or_insert_with(|| {
            let (places, alike): (Vec<u64>, Vec<_>) =
                (1..).zip(ring.iter().copied()).filter(|(_, seat)| seat.in_rack == in_rack).unzip();
            let first = start * alike.len() / ring.len();
            // Among fewer seats a pattern would gain little, and fill them unevenly.
            let pattern = if alike.len() >= 2 * width { pattern(&alike, width) } else { Vec::new() };
            pattern.into_iter().map(move |at| places[(first + at) % places.len()])
        });
        chosen.insert(places.next().unwrap_or(place), slot);
    }
    queue.sort_by_key(|(place, _)| chosen.get(place).copied().unwrap_or(width));
    queue
}

/// Up to `width` of these seats, by their numbers. However many of them are taken, they are as far spread over racks and servers as
/// can be. Within that, each is the one whose distances to the others have occurred least.
fn pattern(seats: &[Seat], width: usize) -> Vec<usize> {
    // So many have room for a pattern in which hardly any distance recurs.
    let (count, reach) = (seats.len(), seats.len().min(width * width));
    let spec = |at: usize| &seats[at % count].node.spec;
    // Whether seats at each distance share a rack, and whether any of them share a server.
    let clashes = Vec::from_iter((0..reach).map(|distance| {
        let shares_server =
            |at: usize| seats[at].in_server > 1 && spec(at).domain == spec(at + distance).domain;
        let shares_rack = spec(0).rack() == spec(distance).rack();
        (shares_rack, shares_rack && (0..reach).any(shares_server))
    }));
    let mut crowding = Vec::from_iter((0..reach).map(|at| ((0, 0), at)));
    let (mut pattern, mut pairs) = (Vec::<usize>::new(), vec![0u32; count]);
    while pattern.len() < width
        && let Some(&(least, _)) = crowding.iter().min()
    {
        let distances = |at: usize| {
            pattern.iter().flat_map(move |&other| [at.abs_diff(other), count - at.abs_diff(other)])
        };
        let recurrence = |&at: &usize| {
            let mut sum = 0;
            for distance in distances(at) {
                pairs[distance] += 1;
                sum += pairs[distance].pow(3);
            }
            distances(at).for_each(|distance| pairs[distance] -= 1);
            sum
        };
        let spread = crowding.iter().filter(|(it, _)| *it == least).map(|&(_, at)| at);
        let next = spread.min_by_key(recurrence).expect("some seat is the least crowded");
        distances(next).for_each(|distance| pairs[distance] += 1);
        pattern.push(next);
        crowding.retain(|&(_, at)| at != next);
        for ((in_rack, in_server), at) in &mut crowding {
            let (shares_rack, shares_server) = clashes[at.abs_diff(next)];
            (*in_rack, *in_server) =
                (*in_rack + u32::from(shares_rack), *in_server + u32::from(shares_server));
        }
    }
    pattern
}

fn ring(map: &ClusterMap) -> Vec<Seat<'_>> {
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
