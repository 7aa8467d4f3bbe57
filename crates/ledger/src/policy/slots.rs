//! Which slots move, and where to. Submit the result as [`Command::MoveSlots`](crate::Command::MoveSlots).

use cairn_core::NodeId;

use super::groups::next_member;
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
        Some(SlotMove { group: group.id, slot, from: Some(node), to: recruit(map, group, &staying)? })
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
/// A writer may have gone round a node that was never marked down, so no change of health will widen its groups. They
/// wait until it has ended, or each of its grants would make a new one.
pub fn upkeep(ledger: &Ledger) -> Vec<SlotMove> {
    let is_granted =
        |group: &Group| ledger.writers().flat_map(|w| &w.groups).any(|given| given.id == group.id);
    widen(ledger.map(), |group| !is_granted(group))
}
