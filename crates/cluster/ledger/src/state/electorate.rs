//! Who counts when most of the members must agree (rule 43).
//!
//! A backup or a person's change is confirmed only once most of the members have applied it, and a recovery begins only once most of
//! them have promised to apply no more. The two sets share a node, so a ledger and its successor never both confirm.

use std::collections::BTreeMap;

use cairn_core::{LedgerId, Level, NodeId, Numbered, Position};

use super::{Command, Ledger, Node, NodeSpec, NodeState};

/// The members of a ledger, less those that the admin has declared gone.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Electorate {
    pub ledger: LedgerId,
    /// When these were its nodes.
    pub position: Position,
    pub nodes: BTreeMap<NodeId, NodeSpec>,
}

impl Electorate {
    /// The highest value that most of the nodes have reached.
    ///
    /// This alone says what "most" is. Another way to count, such as by sites, must keep two things true: any two such sets share a
    /// node, and they still do if one is drawn from an electorate with a node more or less.
    pub fn reached_by_most<T: Ord + Default>(&self, value: impl Fn(NodeId) -> T) -> T {
        let mut values = Vec::from_iter(self.nodes.keys().map(|&node| value(node)));
        values.sort_unstable();
        values.into_iter().nth(self.nodes.len().saturating_sub(1) / 2).unwrap_or_default()
    }

    pub fn is_most(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        self.reached_by_most(agrees)
    }

    /// The names of the nodes that don't agree.
    pub fn names_of_others(&self, agrees: impl Fn(NodeId) -> bool) -> Vec<&str> {
        self.nodes.iter().filter(|(node, _)| !agrees(**node)).map(|(_, spec)| spec.name.as_str()).collect()
    }
}

impl Ledger {
    /// It changes only with the map's version.
    pub fn electorate(&self) -> Electorate {
        let counted = self.map.members().filter(|node| self.counts(node));
        let nodes = counted.map(|node| (node.id, node.spec.clone())).collect();
        Electorate { ledger: self.id(), position: self.position, nodes }
    }

    fn counts(&self, node: &Node) -> bool {
        matches!(node.state, NodeState::Active | NodeState::Draining) && !self.is_declared_gone(node.id)
    }

    pub fn is_declared_gone(&self, node: NodeId) -> bool {
        self.declared_gone.contains(&node)
    }

    /// Whether the command may add a node to the electorate, or take one out, without the admin's word that it is gone.
    pub fn may_change_electorate(&self, command: &Command) -> bool {
        match command {
            Command::AddNode(spec) => {
                self.map.named(&spec.name).is_none_or(|node| node.state == NodeState::Invited)
            }
            Command::SetNodeHealth { node, up, .. } => *up && self.map.is_gone(*node),
            Command::Remove(node) | Command::GiveUp(node) => {
                self.map.node(*node).is_some_and(|node| self.counts(node))
            }
            Command::CountAgain(_) => true,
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

    pub(super) fn count_again(&mut self, node: NodeId) {
        self.declared_gone.remove(&node);
        self.map.version += 1;
    }
}

#[test]
fn two_majorities_share_a_node_even_if_one_electorate_has_a_node_more() {
    let of = |count| {
        let spec = || NodeSpec { name: String::new(), address: "".into(), domain: String::new() };
        Electorate { nodes: (0..count).map(|id| (NodeId(id), spec())).collect(), ..Electorate::default() }
    };
    assert!(!of(0).is_most(|_| true));
    for count in 1..=8 {
        assert!(of(count).is_most(|node| node.0 <= count / 2));
        for set in 0..1u32 << (count + 1) {
            let is_in = |node: NodeId| set >> node.0 & 1 == 1;
            for other in [count, count + 1] {
                assert!(!(of(count).is_most(is_in) && of(other).is_most(|node| !is_in(node))));
            }
        }
    }
}
