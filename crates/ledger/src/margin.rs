//! How much more a cluster can lose, given its map and which nodes have their shards. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Group, Slot, messages::Status};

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
    pub fn domain_of(&self, node: NodeId) -> Option<&str> {
        self.node(node).map(|node| node.spec.domain.as_str())
    }

    /// What the group's objects can still lose, if only the nodes that are up and `is_whole` count. `None` if
    /// some of them may be unreadable now.
    pub fn margin_of(&self, group: &Group, is_whole: impl Fn(NodeId) -> bool) -> Option<Margin> {
        let counts = |node| self.node(node).is_some_and(|node| node.up) && is_whole(node);
        let whole = group.slots.iter().filter_map(keepers).filter(|nodes| nodes.clone().all(counts));
        Margin::of(self, whole, group.data_shards.into())
    }

    /// The groups that may have objects that can't be read now.
    pub fn doubtful_groups(&self, is_whole: impl Fn(NodeId) -> bool) -> BTreeSet<GroupId> {
        let doubtful = self.groups.iter().filter(|group| self.margin_of(group, &is_whole).is_none());
        doubtful.map(|group| group.id).collect()
    }

    /// Whether so many of the group's nodes are down that none of its objects can be read.
    pub fn is_out_of_reach(&self, group: &Group) -> bool {
        let is_up = |node| self.node(node).is_some_and(|node| node.up);
        group.slots.iter().filter(|slot| slot.holders().any(is_up)).count() < group.data_shards.into()
    }
}

impl Status {
    /// What all stored data can lose now. `None` if some of it may be unreadable. With nothing stored, the margin
    /// has no bound.
    pub fn margin(&self) -> Option<Margin> {
        let is_whole = |node| {
            self.reports
                .get(&node)
                .is_some_and(|report| report.missing_shards.is_some() && !report.has_gaps())
        };
        let mut margins = self.map.groups.iter().map(|group| self.map.margin_of(group, is_whole));
        margins
            .try_fold(Margin { nodes: usize::MAX, domains: usize::MAX }, |least, next| Some(least.min(next?)))
    }
}

/// The nodes that have all of a slot's shards between them. While it moves, each of them may have some that the
/// others lack. A slot that was added to a group has no such nodes until it is filled.
fn keepers(slot: &Slot) -> Option<impl Iterator<Item = NodeId> + Clone> {
    let previous =
        if slot.filling.is_some() { slot.previous.split_first().map(|_| &slot.previous[..])? } else { &[] };
    Some(std::iter::once(slot.node).chain(previous.iter().copied()))
}
