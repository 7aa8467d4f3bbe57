//! Which nodes should vote.

use std::collections::BTreeSet;

use cairn_core::NodeId;
use cairn_ledger::{ClusterMap, Ledger, Lineage, Node, NodeState};
use cairn_ledger_policy::domains::{Domains, crowding};
use cairn_raft::Members;

pub const MOST_VOTERS: usize = 5;

/// How things stand.
#[derive(Default)]
pub struct Seats {
    pub voters: BTreeSet<NodeId>,
    pub leader: Option<NodeId>,
    /// Nodes that have been down for too long to keep a seat that another could take.
    pub absent: BTreeSet<NodeId>,
}

/// One voter for one or two nodes, three for three or four, and five from then on, over as many failure domains
/// as can be. Voters keep their seats unless that gains something. The result is empty if no move is safe.
pub fn choose(map: &ClusterMap, seats: &Seats) -> Members {
    let is_seated = |node: &Node| seats.voters.contains(&node.id);
    let is_eligible = |node: &&Node| node.state == NodeState::Active && (node.up || is_seated(node));
    let mut eligible: Vec<&Node> = map.members().filter(is_eligible).collect();
    let most = most_voters(map);
    let count = [most, 3, 1].into_iter().find(|&count| count <= eligible.len()).unwrap_or(0);
    // A node that is down for a while mustn't make a drain shrink the voters further than it has to.
    if count < seats.voters.len().min(self::seats(map)) {
        return Members::new();
    }
    // With two seats of five empty, no voter could rejoin after a restart (rule 20).
    let is_absent = |node: &Node| seats.absent.contains(&node.id) && !node.up;
    let count = if eligible.iter().filter(|node| !is_absent(node)).count() == 3 { 3 } else { count };
    let mut chosen: Vec<&Node> = Vec::new();
    while chosen.len() < count {
        let peers: Vec<NodeId> = chosen.iter().map(|peer| peer.id).collect();
        let rank = |node: &Node| {
            let crowding = crowding(map, &peers, node);
            (
                is_absent(node),
                crowding,
                // A witness is there to vote, but runs no jobs, so it mustn't be the only one that can lead.
                node.spec.is_witness == chosen.is_empty(),
                // Every commit waits for the leader, so a slow one gives its seat to a node that has none.
                node.slow.is_some() && (!is_seated(node) || seats.leader == Some(node.id)),
                !is_seated(node),
                !node.up,
                // It may have no room even for the log, and the move would wait for it.
                node.full && !is_seated(node),
                seats.leader != Some(node.id),
            )
        };
        let best = (0..eligible.len()).min_by_key(|&at| rank(eligible[at])).expect("count are eligible");
        chosen.push(eligible.remove(best));
    }
    if chosen.iter().filter(|node| node.up).count() <= count / 2 {
        return Members::new();
    }
    fill_needed_seats(map, &mut chosen, eligible);
    chosen.into_iter().map(|node| (node.id, node.spec.address.clone())).collect()
}

/// A bare quorum can bear neither a restart nor two old disks, so the seats of the voters that are down go to `spares` at once. But
/// those voters may return just as a domain fails, so a domain that could be lost gets no more seats than leave it so.
fn fill_needed_seats<'a>(map: &ClusterMap, chosen: &mut [&'a Node], mut spares: Vec<&'a Node>) {
    let borne = chosen.len() / 2;
    if chosen.iter().filter(|node| !node.up).count() < borne {
        return;
    }
    let seats_in = |chosen: &[&Node], rack| chosen.iter().filter(|it| it.spec.rack() == rack).count();
    let before = chosen.to_vec();
    for at in (0..chosen.len()).filter(|&at| !before[at].up) {
        let others = [&chosen[..at], &chosen[at + 1..]].concat();
        let peers = Vec::from_iter(others.iter().map(|node| node.id));
        let is_harmless = |spare: &'a Node| {
            let rack = spare.spec.rack();
            spare.up && (seats_in(&others, rack) < borne || seats_in(&before, rack) > borne)
        };
        let rank = |&index: &usize| {
            (spares[index].full, crowding(map, &peers, spares[index]), spares[index].slow.is_some())
        };
        if let Some(best) = (0..spares.len()).filter(|&index| is_harmless(spares[index])).min_by_key(rank) {
            chosen[at] = spares.remove(best);
        }
    }
}

/// How many voters there are while all nodes are up.
fn seats(map: &ClusterMap) -> usize {
    seats_among(map, |_| true)
}

/// The same, but for the nodes that were gone before a recovery made this ledger. No old disk can name those as its voters.
pub fn seats_that_were_filled(ledger: &Ledger) -> usize {
    let Lineage { predecessors, witnesses, .. } = ledger.lineage();
    let has_joined =
        |node| predecessors.is_empty() || witnesses.contains(&node) || !ledger.is_declared_gone(node);
    seats_among(ledger.map(), has_joined)
}

fn seats_among(map: &ClusterMap, counts: impl Fn(NodeId) -> bool) -> usize {
    let active = map.members().filter(|node| node.state == NodeState::Active && counts(node.id)).count();
    (active.saturating_sub(1) | 1).min(most_voters(map))
}

/// Beside a site of one node, three of five voters would be in the other site. Three voters bear the loss of either.
fn most_voters(map: &ClusterMap) -> usize {
    let needs_fewer =
        |domains: Domains| !domains.can_seat(MOST_VOTERS) && domains.can_seat(3) && domains.can_bear_a_loss();
    if map.has_sites() && needs_fewer(Domains::of(map)) { 3 } else { MOST_VOTERS }
}
