//! Which slots move, and where to. Submit the result as [`Command::MoveSlots`](crate::Command::MoveSlots).

use cairn_core::NodeId;

use super::{domains::Domains, groups::next_member};
use crate::{ClusterMap, Group, Ledger, SlotMove};

/// A node that could take a slot of the group, beside the nodes in `staying`.
pub fn recruit(map: &ClusterMap, group: &Group, staying: &[NodeId]) -> Option<NodeId> {
    next_member(map, staying, group.id.0.into(), |node| !node.full && group.slot_of(node.id).is_none())
}

/// Moves those of a node's slots that have somewhere to go.
pub fn evacuate(map: &ClusterMap, node: NodeId) -> Vec<SlotMove> {
    let replace = |group: &Group| {
        let slot = group.nodes().position(|member| member == node)? as u8;
        let staying: Vec<NodeId> = group.nodes().filter(|&member| member != node).collect();
        // A node that the slot was leaving still has most of its shards.
        let is_fit = |id: &NodeId| map.is_active(*id) && map.node(*id).is_some_and(|node| node.up);
        let earlier = group.slots[usize::from(slot)].previous.iter().copied().find(is_fit);
        let to = earlier.or_else(|| recruit(map, group, &staying))?;
        Some(SlotMove { group: group.id, slot, from: Some(node), to })
    };
    map.groups.iter().filter_map(replace).collect()
}

/// Brings groups that were made with too few copies up to strength. Other narrow groups have their full parity,
/// and only cost space until collection rewrites their packs.
pub fn widen(map: &ClusterMap, may_widen: impl Fn(&Group) -> bool) -> Vec<SlotMove> {
    let wanted = usize::from(map.settings.code.parity) + 1;
    let mut moves = Vec::new();
    let is_short = |group: &&Group| group.data_shards == 1 && group.slots.len() < wanted;
    for group in map.groups.iter().filter(is_short).filter(|group| may_widen(group)) {
        let mut nodes: Vec<NodeId> = group.nodes().collect();
        while nodes.len() < wanted
            && let Some(to) = recruit(map, group, &nodes)
        {
            moves.push(SlotMove { group: group.id, slot: nodes.len() as u8, from: None, to });
            nodes.push(to);
        }
    }
    moves
}

/// What the leader moves unasked.
///
/// A writer may be going round a node that was never marked down. If its groups were mended at once, each of its
/// grants would make a new one. So they are touched only with `disturb_writers`, which the leader seldom sets.
pub fn upkeep(ledger: &Ledger, disturb_writers: bool) -> Vec<SlotMove> {
    let is_granted =
        |group: &Group| ledger.writers().flat_map(|w| &w.groups).any(|given| given.id == group.id);
    let may_move = |group: &Group| disturb_writers || !is_granted(group);
    let moves = widen(ledger.map(), may_move);
    if moves.is_empty() { Domains::of(ledger.map()).plan(may_move) } else { moves }
}
