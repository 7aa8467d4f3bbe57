//! How much more a cluster can lose, given its map and which nodes have their shards. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{GroupId, NodeId, ObjectRef};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Group, Ledger, Slot, messages::Status, policy};

/// How many more nodes, or else whole failure domains, may be lost, whichever they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Margin {
    pub nodes: usize,
    pub domains: usize,
}

impl Margin {
    /// The margin of something that needs `needed` of its parts. Each part comes as the nodes that it can't do
    /// without. `None` if there are too few already.
    fn of<P: IntoIterator<Item = NodeId>>(
        map: &ClusterMap,
        parts: impl Iterator<Item = P>,
        needed: usize,
    ) -> Option<Self> {
        let (mut count, mut by_domain) = (0usize, BTreeMap::<&str, usize>::new());
        for part in parts {
            count += 1;
            let domains: BTreeSet<&str> = part.into_iter().filter_map(|node| map.domain_of(node)).collect();
            domains.into_iter().for_each(|domain| *by_domain.entry(domain).or_default() += 1);
        }
        let nodes = count.checked_sub(needed)?;
        let mut shares: Vec<usize> = by_domain.into_values().collect();
        shares.sort_unstable();
        let mut lost = 0;
        let borne = shares.into_iter().rev().take_while(|share| {
            lost += share;
            lost <= nodes
        });
        Some(Self { nodes, domains: borne.count() })
    }

    fn min(self, other: Self) -> Self {
        Self { nodes: self.nodes.min(other.nodes), domains: self.domains.min(other.domains) }
    }
}

impl ClusterMap {
    /// The outer level of the node's domain.
    pub fn domain_of(&self, node: NodeId) -> Option<&str> {
        self.node(node).map(|node| node.spec.rack())
    }

    /// What the group's objects can still lose, if only the nodes that are up and `is_whole` count. `None` if
    /// some of them may be unreadable now.
    pub fn margin_of(&self, group: &Group, is_whole: impl Fn(NodeId) -> bool) -> Option<Margin> {
        Margin::of(self, self.whole_slots(group, is_whole), group.data_shards.into())
    }

    fn whole_slots<'a>(
        &'a self,
        group: &'a Group,
        is_whole: impl Fn(NodeId) -> bool + 'a,
    ) -> impl Iterator<Item = impl Iterator<Item = NodeId>> {
        let counts = move |node| self.node(node).is_some_and(|node| node.up) && is_whole(node);
        group.slots.iter().filter_map(keepers).filter(move |nodes| nodes.clone().all(&counts))
    }

    /// The groups that may have objects that can't be read now.
    pub fn doubtful_groups(&self, is_whole: impl Fn(NodeId) -> bool) -> BTreeSet<GroupId> {
        let is_short = |group: &&Group| self.whole_slots(group, &is_whole).count() < group.data_shards.into();
        self.standing_groups().filter(is_short).map(|group| group.id).collect()
    }

    /// Whether so many of the group's nodes are down that none of its objects can be read.
    pub fn is_out_of_reach(&self, group: &Group) -> bool {
        let is_up = |node| self.node(node).is_some_and(|node| node.up);
        group.slots.iter().filter(|slot| slot.holders().any(is_up)).count() < group.data_shards.into()
    }
}

impl Ledger {
    /// The groups that have a live pack or a listed segment, with repeats.
    pub fn groups_in_use(&self) -> impl Iterator<Item = GroupId> {
        self.packs().groups().chain(self.segments().iter().map(|segment| segment.object.group))
    }

    /// Whether some stored data can't be read until nodes return. What lay on nodes that are gone is lost instead.
    pub fn has_data_out_of_reach(&self) -> bool {
        self.any_waits_for_nodes(self.groups_in_use())
    }

    /// The same, for the index alone.
    pub fn has_segments_out_of_reach(&self) -> bool {
        self.any_waits_for_nodes(self.segments().iter().map(|segment| segment.object.group))
    }

    /// Whether the pack isn't known to be unreadable.
    pub fn is_in_reach(&self, pack: ObjectRef) -> bool {
        !self.packs().lost().contains(&pack.id)
            && self.map().group(pack.group).is_some_and(|group| !self.map().is_out_of_reach(group))
    }

    fn any_waits_for_nodes(&self, mut groups: impl Iterator<Item = GroupId>) -> bool {
        let map = self.map();
        let silent: BTreeSet<NodeId> = map.members().filter(|node| !node.up).map(|node| node.id).collect();
        if silent.is_empty() {
            return false;
        }
        let mut waiting = map.doubtful_groups(|_| true);
        let holders = |id| map.group(id).into_iter().flat_map(|group| &group.slots).flat_map(Slot::holders);
        waiting.retain(|&id| holders(id).any(|node| silent.contains(&node)));
        !waiting.is_empty() && groups.any(|id| waiting.contains(&id))
    }
}

impl Status {
    /// What all stored data can lose now. `None` if some of it may be unreadable. With nothing stored, it is
    /// that of the first group to come.
    pub fn margin(&self) -> Option<Margin> {
        let is_whole = |node| {
            self.reports
                .get(&node)
                .is_some_and(|report| report.missing_shards.is_some() && !report.has_gaps())
        };
        let margins = self.map.standing_groups().map(|group| self.map.margin_of(group, is_whole));
        margins.reduce(|least, next| Some(least?.min(next?))).unwrap_or_else(|| {
            let wide = policy::groups::grant(&self.map, 0, &[], true).ok()?.remove(0);
            Margin::of(&self.map, wide.nodes.into_iter().map(|node| [node]), wide.data_shards.into())
        })
    }

    /// What the ledger can lose now, and still commit.
    pub fn ledger_margin(&self) -> Option<Margin> {
        let can_vote = |node: &&NodeId| self.reports.get(node).is_some_and(|report| report.caught_up);
        Margin::of(
            &self.map,
            self.voters.iter().filter(can_vote).map(|&node| [node]),
            self.voters.len() / 2 + 1,
        )
    }
}

/// The nodes that have all of a slot's shards between them. While it moves, each of them may have some that the
/// others lack. A slot that was added to a group has no such nodes until it is filled.
fn keepers(slot: &Slot) -> Option<impl Iterator<Item = NodeId> + Clone> {
    let previous =
        if slot.filling.is_some() { slot.previous.split_first().map(|_| &slot.previous[..])? } else { &[] };
    Some(std::iter::once(slot.node).chain(previous.iter().copied()))
}
