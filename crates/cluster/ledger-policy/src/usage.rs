//! How large the nodes and groups are. The ledger doesn't know, so this is put together from the nodes' reports.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{GroupId, NodeId};

use cairn_ledger::{ClusterMap, Group, SlotMove, messages::NodeReport};

/// A group takes no new writers once a slot of it fills this share of its smallest node. That makes one move worth
/// about one point of a node's fill, and gives a full node about a hundred groups.
const GROUPS_PER_NODE: u64 = 100;
/// A node's weight is a number of turns out of this many.
pub const FULL_WEIGHT: u64 = 8;
/// An empty node takes at most this many times the writes that its size calls for, so that it isn't a hot spot.
const MOST_EAGERNESS: f64 = 2.0;
/// Keeps nodes that differ little, or are all nearly full, at one weight. Each change of weight makes new groups.
const LEAST_EAGERNESS: f64 = 0.5;

/// The default knows nothing, and so treats all nodes alike.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    nodes: BTreeMap<NodeId, NodeUsage>,
    /// The bytes in one slot of each group, by its id.
    slot_bytes: Vec<u64>,
    weights: BTreeMap<NodeId, u64>,
    /// Shards are moving to nodes with room, or just have, so nodes that are full won't stay so.
    pub is_making_room: bool,
    /// A move from the first of these nodes to the second has lately stood still, so evening out plans no other.
    pub stuck_pairs: BTreeSet<(NodeId, NodeId)>,
}

#[derive(Clone, Copy, Debug)]
pub struct NodeUsage {
    /// What it can hold, apart from its reserve.
    pub usable_bytes: u64,
    pub free_bytes: u64,
    /// It has all that the map says it has.
    pub is_whole: bool,
    /// What backups may still write to it.
    pub room_bytes: u64,
    pub has_half_its_reserve: bool,
}

impl Usage {
    pub fn of<'a>(map: &ClusterMap, reports: impl IntoIterator<Item = (NodeId, &'a NodeReport)>) -> Self {
        let mut usage = Self { slot_bytes: vec![0; map.groups.len()], ..Self::default() };
        for (node, report) in reports.into_iter().filter(|(node, _)| !map.is_witness(*node)) {
            for &(group, bytes) in &report.group_bytes {
                // A slot that is being filled or repaired will grow to the size of the others.
                usage
                    .slot_bytes
                    .get_mut(group.0 as usize)
                    .into_iter()
                    .for_each(|most| *most = bytes.max(*most));
            }
            if let Some(usable_bytes) = report.usable_bytes.filter(|_| report.failure().is_none()) {
                let (free_bytes, is_whole) = (report.free_bytes, report.is_whole());
                let room_bytes = usable_bytes.saturating_sub(report.used_bytes);
                let reserve_bytes = report.used_bytes.saturating_add(free_bytes).saturating_sub(usable_bytes);
                let has_half_its_reserve = free_bytes >= reserve_bytes / 2;
                usage.nodes.insert(
                    node,
                    NodeUsage { usable_bytes, free_bytes, is_whole, room_bytes, has_half_its_reserve },
                );
            }
        }
        usage.weights = usage.weigh(map);
        usage
    }

    /// `None` if the node hasn't said, or doesn't know yet.
    pub fn node(&self, id: NodeId) -> Option<NodeUsage> {
        self.nodes.get(&id).copied()
    }

    /// A change to a wider code frees space, so it may borrow while every node has half of its reserve left.
    pub fn lends_reserves(&self, map: &ClusterMap) -> bool {
        map.is_recoding
            && map.active().all(|node| self.node(node.id).is_some_and(|node| node.has_half_its_reserve))
    }

    pub fn slot_bytes(&self, group: GroupId) -> u64 {
        self.slot_bytes.get(group.0 as usize).copied().unwrap_or(0)
    }

    /// Whether the group is small enough to be given to a writer, which will add `bytes` or more to each slot.
    pub fn is_open(&self, group: &Group, bytes: u64) -> bool {
        let sizes = group.nodes().filter_map(|node| self.node(node)).map(|node| node.usable_bytes);
        sizes.min().is_none_or(|smallest| self.slot_bytes(group.id) + bytes <= smallest / GROUPS_PER_NODE)
    }

    /// In how many of [`FULL_WEIGHT`] turns the node should take part.
    pub fn weight(&self, node: NodeId) -> u64 {
        self.weights.get(&node).copied().unwrap_or(FULL_WEIGHT)
    }

    /// Weights follow free space, within bounds that the nodes' sizes set.
    fn weigh(&self, map: &ClusterMap) -> BTreeMap<NodeId, u64> {
        let loads = Loads::of(map, self);
        let takers =
            || self.nodes.iter().filter(|(id, _)| map.node(**id).is_some_and(|node| node.takes_writes()));
        let mean_room = (1.0 - loads.mean_fill(takers().map(|(&id, _)| id))).max(f64::EPSILON);
        let appetite = |(&id, node): (&NodeId, &NodeUsage)| {
            let eagerness = ((1.0 - loads.fill(id)) / mean_room).clamp(LEAST_EAGERNESS, MOST_EAGERNESS);
            (id, node.usable_bytes as f64 * eagerness)
        };
        let most = takers().map(appetite).map(|(_, bytes)| bytes).fold(1.0, f64::max);
        let weight = |bytes: f64| ((bytes / most * FULL_WEIGHT as f64).ceil() as u64).max(1);
        takers().map(appetite).map(|(id, bytes)| (id, weight(bytes))).collect()
    }
}

/// What each node will hold once the moves under way, and those being planned, have ended. Unlike the bytes on its
/// disks, that doesn't change as a move proceeds, so a planner never moves the same excess twice.
#[derive(Clone)]
pub struct Loads<'a> {
    pub usage: &'a Usage,
    /// Bytes and slots, by the node's id.
    held: Vec<(u64, usize)>,
}

impl<'a> Loads<'a> {
    pub fn of(map: &ClusterMap, usage: &'a Usage) -> Self {
        let mut loads = Self { usage, held: vec![(0, 0); map.nodes.len() + 1] };
        for group in &map.groups {
            group.nodes().for_each(|to| loads.note(SlotMove { group: group.id, slot: 0, from: None, to }));
        }
        loads
    }

    pub fn note(&mut self, step: SlotMove) {
        let size = self.usage.slot_bytes(step.group);
        if let Some(from) = step.from {
            let (bytes, slots) = &mut self.held[from.0 as usize];
            (*bytes, *slots) = (bytes.saturating_sub(size), *slots - 1);
        }
        let (bytes, slots) = &mut self.held[step.to.0 as usize];
        (*bytes, *slots) = (bytes.saturating_add(size), *slots + 1);
    }

    pub fn bytes(&self, node: NodeId) -> u64 {
        self.held[node.0 as usize].0
    }

    pub fn total_bytes(&self) -> u64 {
        self.held.iter().map(|(bytes, _)| bytes).sum()
    }

    /// The share of the node that `bytes` take. It is nothing for a node of unknown size.
    pub fn share(&self, node: NodeId, bytes: u64) -> f64 {
        self.usage.node(node).map_or(0.0, |node| bytes as f64 / node.usable_bytes.max(1) as f64)
    }

    /// It is above 1 if the node can't hold its slots, as after the loss of a disk.
    pub fn fill(&self, node: NodeId) -> f64 {
        self.share(node, self.bytes(node))
    }

    pub fn mean_fill(&self, nodes: impl Iterator<Item = NodeId>) -> f64 {
        let sizes = nodes.filter_map(|id| Some((self.bytes(id), self.usage.node(id)?.usable_bytes)));
        let (held, usable) =
            sizes.fold((0.0, 0.0), |sum, (held, usable)| (sum.0 + held as f64, sum.1 + usable as f64));
        held / usable.max(1.0)
    }

    pub fn fits(&self, node: NodeId, group: GroupId) -> bool {
        self.fill(node) + self.share(node, self.usage.slot_bytes(group)) <= 1.0
    }

    /// Orders nodes from the emptiest to the fullest. Those within a point of each other go by their number of slots,
    /// so that a repair is shared among many.
    pub fn rank(&self, node: NodeId) -> (u64, usize) {
        ((self.fill(node) * 100.0) as u64, self.held[node.0 as usize].1)
    }
}
