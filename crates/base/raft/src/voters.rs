//! Who votes, and what makes a quorum.

use std::{collections::BTreeMap, sync::Arc};

use cairn_core::NodeId;
use serde::{Deserialize, Serialize};

/// Nodes, each with its `host:port`.
pub type Members = BTreeMap<NodeId, Arc<str>>;

/// While the voters change, a quorum takes a majority of both the current and the outgoing ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    pub current: Members,
    pub outgoing: Members,
}

impl Voters {
    pub fn settled(current: Members) -> Arc<Self> {
        Arc::new(Self { current, outgoing: Members::new() })
    }

    pub fn is_changing(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn address(&self, node: NodeId) -> Option<&Arc<str>> {
        self.current.get(&node).or_else(|| self.outgoing.get(&node))
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.address(node).is_some()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let only_outgoing = self.outgoing.keys().filter(|node| !self.current.contains_key(node));
        self.current.keys().chain(only_outgoing).copied()
    }

    pub fn is_only(&self, node: NodeId) -> bool {
        self.nodes().eq([node])
    }

    /// The highest value that a quorum has reached.
    pub fn reached(&self, value: impl Fn(NodeId) -> u64) -> u64 {
        let by_majority = |members: &Members| {
            let mut values: Vec<_> = members.keys().map(|&node| value(node)).collect();
            values.sort_unstable();
            values[(values.len() - 1) / 2]
        };
        self.sides().map(by_majority).min().unwrap_or(0)
    }

    pub fn is_quorum(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        self.reached(|node| agrees(node).into()) == 1
    }

    /// Whether every quorum holds a witness other than `restarted`: three of five voters, or both others of
    /// three. A voter that is a quorum by itself can have no witness, and needs none.
    pub fn is_witnessed(&self, restarted: NodeId, is_witness: impl Fn(NodeId) -> bool) -> bool {
        let covers = |members: &Members| {
            let others = || members.keys().filter(|&&node| node != restarted);
            let witnesses = others().filter(|&&node| is_witness(node)).count();
            witnesses >= (members.len() / 2 + 1).min(others().count())
        };
        !self.current.is_empty() && self.sides().all(covers)
    }

    /// Whether an entry that these voters have synced is still found after `old_disks` of them have lost it. A restarted voter
    /// does without the word of one voter of five (see [`Self::is_witnessed`]), so that one mustn't be the last to have it.
    pub fn outlasts(&self, old_disks: usize, has_synced: impl Fn(NodeId) -> bool) -> bool {
        self.sides().all(|members| {
            let unasked = (members.len() - 1).saturating_sub(members.len() / 2 + 1);
            let holders = members.keys().filter(|&&node| has_synced(node)).count();
            holders >= (old_disks + unasked + 1).min(members.len())
        })
    }

    fn sides(&self) -> impl Iterator<Item = &Members> {
        [&self.current, &self.outgoing].into_iter().filter(|members| !members.is_empty())
    }
}

#[test]
fn an_entry_outlasts_old_disks_once_every_set_of_witnesses_has_a_voter_that_kept_it() {
    let members =
        |ids: std::ops::RangeInclusive<u32>| Members::from_iter(ids.map(|id| (NodeId(id), "".into())));
    let needed =
        |voters: &Voters, old_disks| (0..).find(|&last| voters.outlasts(old_disks, |node| node.0 <= last));
    let settled = |count, old_disks| needed(&Voters::settled(members(1..=count)), old_disks).unwrap();
    assert_eq!([settled(1, 2), settled(3, 1), settled(3, 2), settled(5, 1), settled(5, 2)], [1, 2, 3, 3, 4]);
    assert_eq!(needed(&Voters { current: members(3..=7), outgoing: members(1..=5) }, 2), Some(6));
}
