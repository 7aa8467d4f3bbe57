//! Who counts when most of the members must agree (rule 43).
//!
//! A backup or a person's change is confirmed only once most of the members have applied it, and a recovery begins only once most of
//! them have promised to apply no more. The two sets share a node, so a ledger and its successor never both confirm.
//!
//! # Rule 43: Most of the members confirm each change
//!
//! The *electorate* is the members, less those that the admin has declared gone. It changes by one node at a time, and
//! each node notes it on disk before it acknowledges.
//!
//! With a witness, "most" means most of the nodes in most of the sites. The way to count is stored, and it changes
//! through a step that demands both counts. A recovery there seals so many nodes that any one may lose its seal.

use std::collections::BTreeMap;

use cairn_core::{LedgerId, Level, NodeId, Numbered, Position, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{ClusterMap, Command, Ledger, Node, NodeSpec, NodeState};

/// What "most of the members" means.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Counting {
    /// More than half of the nodes.
    #[default]
    Nodes,
    /// Both of the others at once. Most nodes and most sites needn't share a node, so a change between them passes through this.
    Both,
    /// More than half of the nodes in each of more than half of the sites. A site is the outer level of a domain.
    Sites,
}

/// The members of a ledger, less those that the admin has declared gone.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Electorate {
    pub ledger: LedgerId,
    /// When these were its nodes.
    pub position: Position,
    pub nodes: BTreeMap<NodeId, NodeSpec>,
    #[n(4)]
    pub counting: Counting,
}

/// The highest value that more than half of these have reached.
fn reached_by_majority<T: Ord + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let middle = values.len().saturating_sub(1) / 2;
    values.into_iter().nth(middle).unwrap_or_default()
}

impl Electorate {
    /// The highest value that most of the nodes have reached.
    ///
    /// This alone says what "most" is. Two things must stay true: any two such sets share a node, and they still do if their
    /// electorates are one step apart. A step adds a node, removes one, moves one to another site, or takes the next [`Counting`].
    pub fn reached_by_most<T: Ord + Default>(&self, value: impl Fn(NodeId) -> T) -> T {
        let by_nodes = || reached_by_majority(self.nodes.keys().map(|&node| value(node)));
        let in_site = |nodes: Vec<NodeId>| reached_by_majority(nodes.into_iter().map(&value));
        let by_sites = || reached_by_majority(self.sites().into_values().map(in_site));
        match self.counting {
            Counting::Nodes => by_nodes(),
            Counting::Both => by_nodes().min(by_sites()),
            Counting::Sites => by_sites(),
        }
    }

    /// The nodes of each site.
    pub fn sites(&self) -> BTreeMap<&str, Vec<NodeId>> {
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        self.nodes.iter().for_each(|(&node, spec)| sites.entry(spec.rack()).or_default().push(node));
        sites
    }

    pub fn is_most(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        self.reached_by_most(agrees)
    }

    /// The names of the nodes that don't agree.
    pub fn names_of_others(&self, agrees: impl Fn(NodeId) -> bool) -> Vec<&str> {
        self.nodes.iter().filter(|(node, _)| !agrees(**node)).map(|(_, spec)| spec.name.as_str()).collect()
    }
}

impl ClusterMap {
    /// The map doesn't know its position, so that is left at zero.
    pub(crate) fn electorate(&self, is_declared_gone: impl Fn(NodeId) -> bool) -> Electorate {
        let counted = self.members().filter(|node| !is_declared_gone(node.id));
        let nodes = counted.map(|node| (node.id, node.spec.clone())).collect();
        Electorate { ledger: self.ledger, position: Position(0), nodes, counting: self.counting }
    }
}

impl Ledger {
    /// It changes only with the map's version.
    pub fn electorate(&self) -> Electorate {
        Electorate { position: self.position, ..self.map.electorate(|node| self.is_declared_gone(node)) }
    }

    fn counts(&self, node: &Node) -> bool {
        matches!(node.state, NodeState::Active | NodeState::Draining) && !self.is_declared_gone(node.id)
    }

    pub fn is_declared_gone(&self, node: NodeId) -> bool {
        self.declared_gone.contains(&node)
    }

    /// Whether the command may change the electorate by a step, other than by the admin's word that nodes are gone.
    pub fn may_change_electorate(&self, command: &Command) -> bool {
        match command {
            Command::AddNode(spec) => self
                .map
                .named(&spec.name)
                .is_none_or(|node| node.state == NodeState::Invited || node.spec.rack() != spec.rack()),
            Command::SetNodeHealth { node, up, .. } => *up && self.map.is_gone(*node),
            Command::Remove(node) | Command::GiveUp(node) => {
                self.map.node(*node).is_some_and(|node| self.counts(node))
            }
            Command::CountAgain(_) | Command::SetCounting(_) => true,
            _ => false,
        }
    }

    /// A recovery calls this for its first state. Below level 5 the ledger asks no majority of its members, and needn't know.
    pub fn declare_gone(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        if self.level() >= Level::FIFTH {
            self.declared_gone.extend(nodes.into_iter().filter(|&node| self.map.node(node).is_some()));
            self.map.version += 1;
        }
    }

    pub(super) fn set_counting(&mut self, next: Counting) -> Result<()> {
        let now = self.map.counting;
        ensure!(
            now == next || now == Counting::Both || next == Counting::Both,
            Stale,
            "the way to count the members has changed meanwhile"
        );
        self.map.counting = next;
        self.map.version += 1;
        Ok(())
    }

    pub(super) fn count_again(&mut self, node: NodeId) {
        self.declared_gone.remove(&node);
        self.map.version += 1;
    }
}

#[test]
fn two_majorities_share_a_node_even_if_their_electorates_are_a_step_apart() {
    use Counting::*;
    const NODES: u32 = 7;
    // Each node is in one of four sites, or with 0 in none.
    let of = |sites: &[u32], counting| {
        let spec = |site: &u32| NodeSpec {
            name: String::new(),
            address: "".into(),
            domain: site.to_string(),
            is_witness: false,
        };
        let nodes = (0..).map(NodeId).zip(sites).filter(|(_, site)| **site > 0);
        Electorate {
            nodes: nodes.map(|(id, site)| (id, spec(site))).collect(),
            counting,
            ..Default::default()
        }
    };
    let always_meet = |one: &Electorate, other: &Electorate| {
        (0..1u32 << NODES).all(|set| {
            let is_in = |node: NodeId| set >> node.0 & 1 == 1;
            !(one.is_most(is_in) && other.is_most(|node| !is_in(node)))
        })
    };
    assert!(!of(&[], Nodes).is_most(|_| true) && !of(&[], Sites).is_most(|_| true));
    let layouts =
        (0..4u32.pow(NODES)).map(|digits| Vec::from_iter((0..NODES).map(|at| digits >> (2 * at) & 3)));
    for sites in layouts.filter(|sites| sites.is_sorted()) {
        let absent = sites.iter().filter(|&&site| site == 0).count() as u32;
        assert!(absent == NODES || of(&sites, Nodes).is_most(|node| node.0 <= absent + (NODES - absent) / 2));
        for counting in [Nodes, Sites] {
            let electorate = of(&sites, counting);
            assert!(always_meet(&electorate, &of(&sites, Both)));
            let firsts = (0..sites.len()).filter(|&at| at == 0 || sites[at] != sites[at - 1]);
            for (node, site) in firsts.flat_map(|node| (0..=4).map(move |site| (node, site))) {
                let mut next = sites.clone();
                next[node] = site;
                assert!(always_meet(&electorate, &of(&next, counting)), "{sites:?} {next:?} {counting:?}");
            }
        }
    }
    let unequal = [1, 1, 1, 1, 2, 2, 3];
    assert!(!always_meet(&of(&unequal, Nodes), &of(&unequal, Sites)), "which is why `Both` lies between");
}
