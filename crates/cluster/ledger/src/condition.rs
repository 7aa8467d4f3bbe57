//! Whether a pack can be read now. [`PackCondition::of`] is the one judge of that, for backups, `status`, the metrics,
//! repair and `check`. They differ only in what they know of the nodes. No I/O.

use std::collections::BTreeSet;

use cairn_core::{GroupId, NodeId, ObjectRef};
use serde::Serialize;

use crate::{ClusterMap, Group, Ledger, Slot, messages::Status, node_report::NodeReport};

/// What a node can give of the shards that it should have. The better condition sorts later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeCondition {
    /// It will never give them.
    Gone,
    /// It may give them once it is back, or its disks work again.
    Down,
    /// It is up, but lacks some or hasn't said what it holds. It may have come back with an empty disk.
    Incomplete,
    /// It has those of all committed objects, and is still asking its peers about those of open writers.
    Settling,
    Whole,
}

/// The better condition sorts later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PackCondition {
    /// Too few shards are left, whatever the nodes that are down hold.
    Lost,
    /// It can't be read until nodes return.
    OutOfReach,
    /// Enough nodes are up, but only asking them or reading tells whether they have its shards.
    InDoubt,
    Readable,
}

impl PackCondition {
    /// The condition of an object that takes `needed` shards to read, from the condition of each of its slots.
    pub fn of(needed: u8, slots: impl Iterator<Item = NodeCondition> + Clone) -> Self {
        let levels = [
            (NodeCondition::Settling, Self::Readable),
            (NodeCondition::Incomplete, Self::InDoubt),
            (NodeCondition::Down, Self::OutOfReach),
        ];
        let has_enough = |least| slots.clone().filter(|&slot| slot >= least).count() >= needed.into();
        levels
            .into_iter()
            .find(|&(least, _)| has_enough(least))
            .map_or(Self::Lost, |(_, condition)| condition)
    }
}

impl NodeReport {
    /// Whether it has counted its shards, and has all that the map says it has.
    pub fn is_whole(&self) -> bool {
        self.condition() >= NodeCondition::Settling
    }

    /// The condition of a node that is up, by its own word.
    pub fn condition(&self) -> NodeCondition {
        match self.missing_shards {
            _ if self.has_gaps() => NodeCondition::Incomplete,
            Some(_) => NodeCondition::Whole,
            None if self.has_counted => NodeCondition::Settling,
            None => NodeCondition::Incomplete,
        }
    }
}

impl ClusterMap {
    pub fn is_up(&self, node: NodeId) -> bool {
        self.node(node).is_some_and(|node| node.up)
    }

    pub fn slow_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members().filter(|node| node.slow.is_some()).map(|node| node.id)
    }

    pub fn is_slow(&self, node: NodeId) -> bool {
        self.node(node).is_some_and(|node| node.slow.is_some())
    }

    /// `report` is the node's latest, if that is recent.
    pub fn condition_of_node(&self, node: NodeId, report: Option<&NodeReport>) -> NodeCondition {
        match self.is_up(node) {
            true => report.map_or(NodeCondition::Incomplete, NodeReport::condition),
            false if self.is_gone(node) => NodeCondition::Gone,
            false => NodeCondition::Down,
        }
    }

    /// The best that can be said of all the group's objects.
    pub fn condition_of_group(
        &self,
        group: &Group,
        of_node: &impl Fn(NodeId) -> NodeCondition,
    ) -> PackCondition {
        PackCondition::of(group.data_shards, group.slots.iter().map(|slot| slot.condition(of_node)))
    }

    /// The groups that may have objects that can't be read now.
    pub fn doubtful_groups(&self, of_node: impl Fn(NodeId) -> NodeCondition) -> BTreeSet<GroupId> {
        let is_doubtful = |group: &&Group| self.condition_of_group(group, &of_node) < PackCondition::Readable;
        self.standing_groups().filter(is_doubtful).map(|group| group.id).collect()
    }

    /// The groups that can't be read until nodes return. A replica has no reports, so it hopes for the best of the nodes that are up.
    pub fn groups_out_of_reach(&self) -> BTreeSet<GroupId> {
        let silent: BTreeSet<NodeId> = self.members().filter(|node| !node.up).map(|node| node.id).collect();
        if silent.is_empty() {
            return BTreeSet::new();
        }
        let mut waiting =
            self.doubtful_groups(
                |node| if self.is_up(node) { NodeCondition::Whole } else { NodeCondition::Down },
            );
        let holders = |id| self.group(id).into_iter().flat_map(|group| &group.slots).flat_map(Slot::holders);
        waiting.retain(|&id| holders(id).any(|node| silent.contains(&node)));
        waiting
    }

    /// Whether the map alone shows that none of the group's objects can be read.
    pub fn is_out_of_reach(&self, group: &Group) -> bool {
        self.condition_of_group(group, &|node| self.condition_of_node(node, None)) < PackCondition::InDoubt
    }
}

impl Slot {
    pub(crate) fn condition(&self, of_node: &impl Fn(NodeId) -> NodeCondition) -> NodeCondition {
        let of_all = self.keepers().and_then(|nodes| nodes.map(of_node).min());
        let of_any = self.holders().map(of_node).max().min(Some(NodeCondition::Incomplete));
        of_all.max(of_any).expect("a slot has a holder")
    }

    /// The nodes that have all of the slot's shards between them. While it moves, each of them may have some that the
    /// others lack. A slot that was added to a group has no such nodes until it is filled.
    pub fn keepers(&self) -> Option<impl Iterator<Item = NodeId> + Clone> {
        let previous = match self.filling {
            Some(_) if self.previous.is_empty() || self.was_never_filled => return None,
            Some(_) => &self.previous[..],
            None => &[],
        };
        Some(std::iter::once(self.node).chain(previous.iter().copied()))
    }
}

impl Ledger {
    /// The groups that have a live pack or a listed segment, with repeats.
    pub fn groups_in_use(&self) -> impl Iterator<Item = GroupId> {
        self.packs().groups().chain(self.segments().iter().map(|segment| segment.object.group))
    }

    /// Whether some stored data can't be read until nodes return. What lay on nodes that are gone is lost instead.
    pub fn has_data_out_of_reach(&self) -> bool {
        let waiting = self.map().groups_out_of_reach();
        !waiting.is_empty() && self.groups_in_use().any(|id| waiting.contains(&id))
    }

    /// The epoch of the last loss, while some snapshot needs a pack that is lost.
    pub fn harmful_loss(&self) -> Option<cairn_core::Epoch> {
        let has_harmed = !self.packs().lost().is_empty() && !self.snapshots().damaged().is_empty();
        (has_harmed && self.recovery().is_none()).then(|| self.snapshots().last_loss())
    }

    /// Whether the object isn't known to be unreadable.
    pub fn is_in_reach(&self, object: ObjectRef) -> bool {
        !self.packs().lost().contains(&object.id)
            && self.map().group(object.group).is_some_and(|group| !self.map().is_out_of_reach(group))
    }
}

impl Status {
    pub fn condition_of_node(&self, node: NodeId) -> NodeCondition {
        self.map.condition_of_node(node, self.reports.get(&node))
    }

    /// The condition of the packs that are worst off.
    pub fn condition_of_data(&self) -> PackCondition {
        if self.summary.lost_packs > 0 {
            return PackCondition::Lost;
        }
        let of_group = |group| self.map.condition_of_group(group, &|node| self.condition_of_node(node));
        // A group may be empty, so only the ledger's list of lost packs proves a loss.
        let worst = self.map.standing_groups().map(of_group).min();
        worst.map_or(PackCondition::Readable, |worst| worst.max(PackCondition::OutOfReach))
    }
}

#[test]
fn a_pack_is_as_well_off_as_the_last_of_the_slots_that_it_needs() {
    use NodeCondition::*;

    let conditions = [
        ([Whole, Settling, Gone], PackCondition::Readable),
        ([Whole, Incomplete, Down], PackCondition::InDoubt),
        ([Whole, Down, Gone], PackCondition::OutOfReach),
        ([Whole, Gone, Gone], PackCondition::Lost),
    ];
    for (slots, expected) in conditions {
        assert_eq!(PackCondition::of(2, slots.into_iter()), expected);
    }
}

/// The node is marked up before it has looked at its disk, which may be an empty one.
#[test]
fn a_restarted_node_makes_a_pack_readable_only_once_it_has_counted_its_shards() {
    let reports = [(false, None), (true, None), (true, Some(3)), (true, Some(0))];
    let conditions = reports.map(|(has_counted, missing_shards)| {
        let restarted = NodeReport { has_counted, missing_shards, ..NodeReport::default() };
        PackCondition::of(2, [NodeCondition::Whole, restarted.condition(), NodeCondition::Down].into_iter())
    });
    use PackCondition::{InDoubt, Readable};
    assert_eq!(conditions, [InDoubt, Readable, InDoubt, Readable]);
}
