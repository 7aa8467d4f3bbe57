//! Which nodes make up a new group.

use cairn_core::{NodeId, Result, ensure, error};

use crate::{ClusterMap, Layout, Node, NodeState};

/// How many groups a large upload may choose from. Each costs it connections, and salvage more nodes to hear from.
const SPREAD_GROUPS: usize = 8;

/// A wide group and a group of copies. `turn` spreads writers over the nodes. Full nodes are left out, unless
/// `use_reserve` is set and too few others are left: collection needs room to make room.
pub fn grant(map: &ClusterMap, turn: u64, avoid: &[NodeId], use_reserve: bool) -> Result<Vec<Layout>> {
    let wide = wide(map, turn, avoid, use_reserve)?;
    let copies = wide.nodes.iter().copied().take(usize::from(map.settings.code.parity) + 1).collect();
    Ok(vec![wide, Layout { data_shards: 1, nodes: copies }])
}

/// The wide group of `turn`, and those that follow it round the cluster.
pub fn spread(map: &ClusterMap, turn: u64, avoid: &[NodeId], use_reserve: bool) -> Result<Vec<Layout>> {
    let starts = (0..map.members().count().max(1)).step_by(map.settings.code.width()).take(SPREAD_GROUPS);
    starts.map(|skipped| wide(map, turn + skipped as u64, avoid, use_reserve)).collect()
}

/// A small node is full long before the others. Jobs would use up its reserve for nothing, so they too do without it.
fn wide(map: &ClusterMap, turn: u64, avoid: &[NodeId], use_reserve: bool) -> Result<Layout> {
    let roomy = wide_among(map, turn, avoid, false);
    if !use_reserve {
        return roomy;
    }
    let (widest, parity) = (wide_among(map, turn, avoid, true)?, usize::from(map.settings.code.parity));
    let is_enough =
        |roomy: &Layout| roomy.nodes.len() > parity && roomy.nodes.len() + parity >= widest.nodes.len();
    Ok(roomy.ok().filter(is_enough).unwrap_or(widest))
}

fn wide_among(map: &ClusterMap, turn: u64, avoid: &[NodeId], use_reserve: bool) -> Result<Layout> {
    let code = map.settings.code;
    let usable = |node: &Node| !avoid.contains(&node.id) && (use_reserve || !node.full);
    let mut nodes = Vec::new();
    while nodes.len() < code.width()
        && let Some(next) = next_member(map, &nodes, turn, usable)
    {
        nodes.push(next);
    }
    let needed = if code.parity == 0 { 1 } else { 2 };
    if nodes.len() < needed {
        let full = !use_reserve && map.members().any(|node| node.up && node.full);
        ensure!(!full, Full, "the store is full; add a node, or forget snapshots and run `cairn gc`");
        return Err(error!(Unavailable, "fewer than {needed} nodes can take writes; see `cairn status`"));
    }
    // A narrower code gives up data shards first, so it bears as many failures for as long as it can.
    Ok(Layout { data_shards: nodes.len().saturating_sub(code.parity.into()).max(1) as u8, nodes })
}

/// The best node to join `members`: the first, from `turn` on, of the domain least used among them.
pub fn next_member(
    map: &ClusterMap,
    members: &[NodeId],
    turn: u64,
    usable: impl Fn(&Node) -> bool,
) -> Option<NodeId> {
    let (before, after) = map.nodes.split_at((turn % map.nodes.len().max(1) as u64) as usize);
    let is_free = |node: &&Node| {
        node.state == NodeState::Active && node.up && !members.contains(&node.id) && usable(node)
    };
    let crowding = |node: &&Node| {
        members
            .iter()
            .filter_map(|&id| map.node(id))
            .filter(|peer| peer.spec.domain == node.spec.domain)
            .count()
    };
    let free = || after.iter().chain(before).filter(is_free);
    // The first search nearly always ends at once, which keeps the cost of a group apart from the number of nodes.
    free().find(|node| crowding(node) == 0).or_else(|| free().min_by_key(crowding)).map(|node| node.id)
}
