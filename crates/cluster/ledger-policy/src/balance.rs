//! The planner that evens out how full the nodes are. No I/O.
//!
//! Every move lowers the sum, over the nodes, of bytes times fill. So no state recurs, and the planner comes to rest.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{GroupId, NodeId};

use super::{
    domains::Domains,
    usage::{Loads, Usage},
};
use cairn_ledger::{ClusterMap, Group, Node, SlotMove};

/// Nodes whose fills differ by less than this are left alone.
const TOLERANCE: f64 = 0.03;
/// A node takes this share of its size at a time, or else one slot. The old holders get their room back only once all
/// of it has arrived.
const BATCH_SHARE: f64 = 0.05;

/// All the moves that the fill calls for, in order. Only [`Plan::next_batch`] may be submitted.
pub struct Plan<'a> {
    map: &'a ClusterMap,
    usage: &'a Usage,
    moves: Vec<SlotMove>,
    /// The groups that may not move. Their moves so far can't end before their writers let go.
    in_use: BTreeSet<GroupId>,
}

impl<'a> Plan<'a> {
    /// Slots go from the fullest node to the emptiest that may have them.
    pub fn of(map: &'a ClusterMap, usage: &'a Usage, may_move: impl Fn(&Group) -> bool) -> Self {
        let in_use = map.standing_groups().filter(|group| !may_move(group)).map(|group| group.id).collect();
        let mut draft = Draft::new(map, usage, may_move);
        let mut by_fill: BTreeSet<_> = draft.groups_of.keys().map(|&node| draft.key(node)).collect();
        let (mut givers, mut moves) = (by_fill.clone(), Vec::new());
        while let Some((_, from)) = givers.pop_last() {
            let Some(step) = draft.relieve(from, by_fill.iter().map(|&(_, node)| node)) else { continue };
            for node in [from, step.to] {
                by_fill.remove(&draft.key(node));
                givers.remove(&draft.key(node));
            }
            draft.note(step);
            by_fill.extend([from, step.to].map(|node| draft.key(node)));
            givers.extend([from, step.to].map(|node| draft.key(node)));
            moves.push(step);
        }
        Self { map, usage, moves, in_use }
    }

    /// A quick look, which spares an even cluster the planning.
    pub fn may_have_moves(map: &ClusterMap, usage: &Usage) -> bool {
        let loads = Loads::of(map, usage);
        let fills =
            || map.members().filter(|node| usage.node(node.id).is_some()).map(|node| loads.fill(node.id));
        fills().fold(0.0, f64::max) - fills().fold(1.0, f64::min) > TOLERANCE
    }

    /// For a forecast. Submitted at once, they could overfill a node on the way.
    pub fn into_moves(self) -> Vec<SlotMove> {
        self.moves
    }

    /// What each node is yet to be given.
    pub fn bytes_by_taker(&self) -> BTreeMap<NodeId, u64> {
        let mut bytes = BTreeMap::new();
        self.moves
            .iter()
            .for_each(|step| *bytes.entry(step.to).or_default() += self.usage.slot_bytes(step.group));
        bytes
    }

    /// The moves to begin now: one for each group at most, and none to a node that is still being filled.
    ///
    /// A group with a move under way is left alone, unless that move may be waiting for this one's room.
    pub fn next_batch(&self) -> Vec<SlotMove> {
        let (mut groups, mut busy) = (BTreeSet::new(), BTreeSet::new());
        let mut loads = Loads::of(self.map, self.usage);
        for group in &self.map.groups {
            for slot in group.slots.iter().filter(|slot| slot.filling.is_some()) {
                groups.extend((loads.fill(slot.node) <= 1.0).then_some(group.id));
                // That move waits for a writer, which may itself be waiting for the room that the next would make.
                busy.extend((!self.in_use.contains(&group.id)).then_some(slot.node));
            }
        }
        let mut incoming = BTreeMap::<NodeId, u64>::new();
        let is_due = |step: &SlotMove| {
            let (size, taken) = (self.usage.slot_bytes(step.group), incoming.entry(step.to).or_default());
            // A move may count on earlier ones that aren't in this batch, so it is judged again.
            let is_due = groups.insert(step.group)
                && !busy.contains(&step.to)
                && loads.share(step.to, *taken) < BATCH_SHARE
                && self.usage.node(step.to).is_some_and(|node| taken.saturating_add(size) <= node.free_bytes)
                && step.from.is_some_and(|from| is_gain(&loads, step.group, from, step.to));
            if is_due {
                *taken += size;
                loads.note(*step);
            }
            is_due
        };
        self.moves.iter().copied().filter(is_due).collect()
    }
}

/// Whether the giver is still the fuller, with some margin, halfway through the move.
fn is_gain(loads: &Loads, group: GroupId, from: NodeId, to: NodeId) -> bool {
    let size = loads.usage.slot_bytes(group);
    let halfway = (loads.share(from, size) + loads.share(to, size)) / 2.0;
    size > 0 && loads.fits(to, group) && loads.fill(from) - loads.fill(to) > halfway + TOLERANCE / 4.0
}

/// The cluster as the moves so far would leave it.
struct Draft<'a> {
    map: &'a ClusterMap,
    domains: Domains<'a>,
    loads: Loads<'a>,
    mean_fill: f64,
    /// The groups that may move, with their nodes.
    nodes_of: BTreeMap<GroupId, Vec<NodeId>>,
    /// The nodes that take part, with those groups.
    groups_of: BTreeMap<NodeId, Vec<GroupId>>,
}

impl<'a> Draft<'a> {
    fn new(map: &'a ClusterMap, usage: &'a Usage, may_move: impl Fn(&Group) -> bool) -> Self {
        let loads = Loads::of(map, usage);
        // A node that is repairing is left to it, unless what it must hold no longer fits.
        let takes_part = |node: &&Node| {
            let is_fit = usage
                .node(node.id)
                .is_some_and(|said| said.is_whole || node.full || loads.fill(node.id) > 1.0);
            node.is_active() && node.up && is_fit
        };
        let mut groups_of: BTreeMap<_, _> =
            map.nodes.iter().filter(takes_part).map(|node| (node.id, Vec::new())).collect();
        let is_up = |node| map.node(node).is_some_and(|node| node.up);
        let mut nodes_of = BTreeMap::new();
        for group in map.groups.iter().filter(|group| group.nodes().all(is_up) && may_move(group)) {
            nodes_of.insert(group.id, group.nodes().collect());
            for node in group.nodes() {
                groups_of.entry(node).and_modify(|groups| groups.push(group.id));
            }
        }
        let mean_fill = loads.mean_fill(groups_of.keys().copied());
        Self { map, domains: Domains::of(map), loads, mean_fill, nodes_of, groups_of }
    }

    /// The bits of floats that aren't negative are in the order of their values.
    fn key(&self, node: NodeId) -> (u64, NodeId) {
        (self.loads.fill(node).to_bits(), node)
    }

    fn relieve(&self, from: NodeId, emptiest_first: impl Iterator<Item = NodeId>) -> Option<SlotMove> {
        let fill = |node| self.loads.fill(node);
        let is_whole = |node: &NodeId| self.loads.usage.node(*node).is_some_and(|node| node.is_whole);
        // The nodes of a domain have the same groups to choose from, and often none.
        let mut allowed = BTreeMap::<&str, Vec<GroupId>>::new();
        let mut takers = emptiest_first.take_while(|&to| fill(from) - fill(to) > TOLERANCE).filter(is_whole);
        takers.find_map(|to| {
            if self.loads.usage.stuck_pairs.contains(&(from, to)) {
                return None;
            }
            let may_go =
                |id: &GroupId| self.domains.allows(self.group(*id).code(), &self.nodes_of[id], from, to);
            let groups = allowed
                .entry(&self.map.node(to)?.spec.domain)
                .or_insert_with(|| self.groups_of[&from].iter().copied().filter(may_go).collect());
            let is_useful = |id: &GroupId| {
                !self.nodes_of[id].contains(&to)
                    && self.group(*id).slot_of(to).is_none()
                    && is_gain(&self.loads, *id, from, to)
            };
            let group =
                groups.iter().copied().filter(is_useful).min_by_key(|&id| self.misfit(id, from, to))?;
            let slot = self.nodes_of[&group].iter().position(|&node| node == from)? as u8;
            Some(SlotMove { group, slot, from: Some(from), to })
        })
    }

    /// Prefers the largest group that doesn't go too far, and else the smallest that does.
    fn misfit(&self, group: GroupId, from: NodeId, to: NodeId) -> (bool, u64) {
        let (loads, size) = (&self.loads, self.loads.usage.slot_bytes(group));
        let floor = (loads.fill(to) + loads.share(to, size)).max(self.mean_fill - TOLERANCE / 2.0);
        let is_too_far = loads.fill(from) - loads.share(from, size) < floor;
        (is_too_far, if is_too_far { size } else { u64::MAX - size })
    }

    fn note(&mut self, step: SlotMove) {
        self.loads.note(step);
        self.nodes_of.entry(step.group).and_modify(|nodes| nodes[usize::from(step.slot)] = step.to);
        self.groups_of.entry(step.to).or_default().push(step.group);
        if let Some(groups) = step.from.and_then(|from| self.groups_of.get_mut(&from)) {
            groups.retain(|&group| group != step.group);
        }
    }

    fn group(&self, id: GroupId) -> &'a Group {
        &self.map.groups[id.0 as usize]
    }
}
