//! Which slots move, and where to. Submit the result as [`Command::MoveSlots`](cairn_ledger::Command::MoveSlots).

use std::collections::BTreeSet;

use cairn_core::{GroupId, NodeId};

use super::{
    domains::{self, Domains},
    groups::in_turn,
    usage::{Loads, Usage},
};
use cairn_ledger::{ClusterMap, Group, Ledger, Node, SlotMove};

/// How far the shards of absent nodes may fill the others, unless the admin asks for more.
const MOST_UNASKED_FILL: f64 = 0.9;
/// The same if all of a node's shards then have a place, which is worth more room.
const MOST_FILL_FOR_ALL: f64 = 0.98;

/// The best node to take a slot of the group, beside the nodes in `staying`. One without room comes last, and a full
/// one only with `may_be_full`: the planner must then make room on it.
fn recruit(
    map: &ClusterMap,
    loads: &Loads,
    group: &Group,
    staying: &[NodeId],
    may_be_full: bool,
) -> Option<NodeId> {
    let is_free = |node: &&Node| {
        (may_be_full || !node.full) && !staying.contains(&node.id) && group.slot_of(node.id).is_none()
    };
    let rank = |node: &&Node| {
        let crowding = domains::rank(map, staying, node, group.code().parity);
        (node.full, !loads.fits(node.id, group.id), crowding, loads.rank(node.id))
    };
    in_turn(map, group.id.0.into()).filter(is_free).min_by_key(rank).map(|node| node.id)
}

/// Moves those of a node's slots that have somewhere to go.
pub fn evacuate(map: &ClusterMap, usage: &Usage, node: NodeId, may_fill: bool) -> Vec<SlotMove> {
    let mut loads = Loads::of(map, usage);
    let replace = |group: &Group| {
        let slot = group.nodes().position(|member| member == node)? as u8;
        let staying: Vec<NodeId> = group.nodes().filter(|&member| member != node).collect();
        // A node that the slot was leaving still has most of its shards.
        let is_fit = |id: &NodeId| map.is_active(*id) && map.node(*id).is_some_and(|node| node.up);
        let earlier = group.slots[usize::from(slot)].previous.iter().copied().find(is_fit);
        let to = earlier.or_else(|| recruit(map, &loads, group, &staying, may_fill))?;
        let step = SlotMove { group: group.id, slot, from: Some(node), to };
        loads.note(step);
        Some(step)
    };
    map.groups.iter().filter_map(replace).collect()
}

/// Those moves of [`evacuate`] that leave their targets room for backups. The cluster makes no others by itself.
pub fn evacuate_unasked(map: &ClusterMap, usage: &Usage, node: NodeId) -> Vec<SlotMove> {
    let (mut moves, mut loads) = (evacuate(map, usage, node, false), Loads::of(map, usage));
    let mut after = Loads::of(map, usage);
    moves.iter().for_each(|&step| after.note(step));
    if moves.iter().all(|step| after.fill(step.to) <= MOST_FILL_FOR_ALL) {
        return moves;
    }
    moves.retain(|&step| {
        let share = loads.share(step.to, usage.slot_bytes(step.group));
        let leaves_room = share == 0.0 || loads.fill(step.to) + share <= MOST_UNASKED_FILL;
        if leaves_room {
            loads.note(step);
        }
        leaves_room
    });
    moves
}

/// Moves back the slots that a node whose drain is cancelled has yet to hand over. It still has their shards.
pub fn take_back(map: &ClusterMap, node: NodeId) -> Vec<SlotMove> {
    let is_up = map.node(node).is_some_and(|node| node.up);
    let back = |group: &Group| {
        let slot = group.slots.iter().position(|slot| slot.previous.contains(&node))?;
        Some(SlotMove { group: group.id, slot: slot as u8, from: Some(group.slots[slot].node), to: node })
    };
    map.groups.iter().filter(|_| is_up).filter_map(back).collect()
}

/// Gives other targets to the moves that can't finish, because their node can't hold all that it has been given.
///
/// The balancing of fills doesn't see to this. It waits for groups to be at rest, and these may lack redundancy
/// meanwhile. Each new target has room, so no slot is passed round for ever.
pub fn retarget(map: &ClusterMap, usage: &Usage) -> Vec<SlotMove> {
    let (mut moves, mut loads) = (Vec::new(), None);
    for group in &map.groups {
        let mut nodes: Vec<NodeId> = group.nodes().collect();
        for (at, slot) in group.slots.iter().enumerate().filter(|(_, slot)| slot.filling.is_some()) {
            let loads = loads.get_or_insert_with(|| Loads::of(map, usage));
            if loads.fill(slot.node) <= 1.0 || usage.slot_bytes(group.id) == 0 {
                continue;
            }
            let staying: Vec<NodeId> = nodes.iter().copied().filter(|&node| node != slot.node).collect();
            let has_room = |id: &NodeId| usage.node(*id).is_some() && loads.fits(*id, group.id);
            // A node that the slot was leaving still has its shards.
            let is_fit = |id: &NodeId| map.is_active(*id) && map.node(*id).is_some_and(|node| node.up);
            let earlier = slot.previous.iter().copied().filter(is_fit).find(has_room);
            if let Some(to) = earlier.or_else(|| recruit(map, loads, group, &staying, false).filter(has_room))
            {
                let step = SlotMove { group: group.id, slot: at as u8, from: Some(slot.node), to };
                loads.note(step);
                moves.push(step);
                nodes[at] = to;
            }
        }
    }
    moves
}

/// Gives the cluster's parity to groups that were made with too few nodes, or under an earlier code. Groups with too
/// few data shards only cost space, until collection rewrites their packs.
pub fn widen(map: &ClusterMap, usage: &Usage, may_widen: impl Fn(&Group) -> bool) -> Vec<SlotMove> {
    let wanted = |group: &Group| usize::from(map.settings.code.parity) + usize::from(group.data_shards);
    let (mut moves, mut loads) = (Vec::new(), None);
    for group in map.standing_groups().filter(|group| group.slots.len() < wanted(group) && may_widen(group)) {
        let loads = loads.get_or_insert_with(|| Loads::of(map, usage));
        let mut nodes: Vec<NodeId> = group.nodes().collect();
        while nodes.len() < wanted(group).min(cairn_core::Code::MAX_WIDTH)
            && let Some(to) = recruit(map, loads, group, &nodes, false)
            && loads.fits(to, group.id)
        {
            let step = SlotMove { group: group.id, slot: nodes.len() as u8, from: None, to };
            loads.note(step);
            moves.push(step);
            nodes.push(to);
        }
    }
    moves
}

/// What the leader moves unasked, for the sake of redundancy.
///
/// A writer may be going round a node that was never marked down. If its groups were mended at once, each of its
/// grants would make a new one. So they are touched only with `disturb_writers`, which the leader seldom sets.
pub fn upkeep(ledger: &Ledger, usage: &Usage, disturb_writers: bool) -> Vec<SlotMove> {
    let granted = std::cell::LazyCell::<BTreeSet<GroupId>, _>::new(|| ledger.granted_groups().collect());
    let may_move = |group: &Group| disturb_writers || !granted.contains(&group.id);
    let mut moves = retarget(ledger.map(), usage);
    if moves.is_empty() {
        moves = widen(ledger.map(), usage, may_move);
    }
    if moves.is_empty() { Domains::of(ledger.map()).plan(usage, may_move) } else { moves }
}
