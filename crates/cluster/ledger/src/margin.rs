//! How much more a cluster can lose, given its map and which nodes have their shards. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::NodeId;
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Counting, Electorate, Group, NodeCondition, Slot, messages::Status};

/// How many more nodes, or else whole failure domains, may be lost, whichever they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Margin {
    pub nodes: usize,
    pub domains: usize,
}

impl Margin {
    /// The margin of something that needs `needed` of its parts. Each part comes as the nodes that it can't do
    /// without. `None` if there are too few already.
    pub fn of<P: IntoIterator<Item = NodeId>>(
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

    /// The margin of [`Counting::Sites`]. The cheapest way to end it is to take their majorities from the weakest sites.
    fn of_sites(electorate: &Electorate, answers: impl Fn(&NodeId) -> bool) -> Option<Self> {
        let sites = electorate.sites();
        let spare_nodes = |nodes: &Vec<NodeId>| {
            nodes.iter().copied().filter(&answers).count().checked_sub(nodes.len() / 2 + 1)
        };
        let mut spares = Vec::from_iter(sites.values().filter_map(spare_nodes));
        spares.sort_unstable();
        let domains = spares.len().checked_sub(sites.len() / 2 + 1)?;
        Some(Self { nodes: spares[..=domains].iter().sum::<usize>() + domains, domains })
    }

    pub fn min(self, other: Self) -> Self {
        Self { nodes: self.nodes.min(other.nodes), domains: self.domains.min(other.domains) }
    }
}

impl ClusterMap {
    /// The outer level of the node's domain.
    pub fn domain_of(&self, node: NodeId) -> Option<&str> {
        self.node(node).map(|node| node.spec.rack())
    }

    /// What the group's objects can still lose, those of open writers too. `None` if some of them may be unreadable now.
    pub fn margin_of(&self, group: &Group, of_node: impl Fn(NodeId) -> NodeCondition) -> Option<Margin> {
        let whole = group.slots.iter().filter(|slot| slot.condition(&of_node) == NodeCondition::Whole);
        Margin::of(self, whole.filter_map(Slot::keepers), group.data_shards.into())
    }
}

impl Status {
    /// What the ledger can lose now, and still confirm backups. That takes most of all members too (rule 43).
    pub fn ledger_margin(&self) -> Option<Margin> {
        let of_voters = self.voters_margin()?;
        let electorate = self.electorate();
        let answers = |node: &NodeId| self.reports.contains_key(node);
        let by_nodes = || {
            let answering = electorate.nodes.keys().copied().filter(answers);
            Margin::of(&self.map, answering.map(|node| [node]), electorate.nodes.len() / 2 + 1)
        };
        let by_sites = || Margin::of_sites(&electorate, answers);
        Some(of_voters.min(match electorate.counting {
            Counting::Nodes => by_nodes()?,
            Counting::Both => by_nodes()?.min(by_sites()?),
            Counting::Sites => by_sites()?,
        }))
    }

    /// The members that aren't declared gone.
    pub fn electorate(&self) -> Electorate {
        self.map.electorate(|node| self.declared_gone.contains(&node))
    }

    /// What the ledger can lose now, and still have a leader.
    pub fn voters_margin(&self) -> Option<Margin> {
        // Without one end of each broken path, the voters all reach each other. A witness is at the end of the most.
        let is_voting = |end| self.voters.contains(end) && self.reports.contains_key(end);
        let paths = self.broken_paths.iter().filter(|ends| ends.iter().all(is_voting));
        let left_out = BTreeSet::from_iter(paths.filter_map(|ends| {
            ends.iter().max_by_key(|&&end| (self.map.is_witness(end), self.map.domain_of(end), end))
        }));
        let can_vote = |node: &&NodeId| {
            !left_out.contains(node) && self.reports.get(node).is_some_and(|report| report.caught_up)
        };
        Margin::of(
            &self.map,
            self.voters.iter().filter(can_vote).map(|&node| [node]),
            self.voters.len() / 2 + 1,
        )
    }
}
