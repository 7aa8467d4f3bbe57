//! What a recovery can show that it has. To find no sign of a loss proves nothing, since the nodes that would bear it may be the lost ones.

use std::collections::BTreeSet;

use cairn_core::{Level, NodeId};
use cairn_ledger::{Ledger, successors::Memory};

use super::Inquest;

impl Inquest {
    /// Whether the nodes that are away, or that may have forgotten something, were too few to confirm a commit among themselves.
    pub(super) fn has_heard_of_every_commit(&self) -> bool {
        let copies = self.testimonies.values().flat_map(|said| &said.remnant);
        let Some(newest) = copies.max_by_key(|copy| copy.position) else { return false };
        let membership = |node| self.testimonies.get(&node)?.membership.as_ref();
        let memory =
            |node| membership(node).filter(|it| it.ledger == Some(newest.map.ledger))?.memory.as_ref();
        let memories = || self.testimonies.keys().filter_map(|&node| memory(node));
        let may_hide = |node, remembers: fn(&Memory) -> bool| {
            let never_joined = membership(node)
                .and_then(|it| it.ledger)
                .is_some_and(|own| newest.predecessors.contains(&own));
            !never_joined && !memory(node).is_some_and(remembers)
        };
        let could_commit = |voters: &BTreeSet<NodeId>| {
            voters.iter().filter(|&&node| may_hide(node, |it| it.log.is_some())).count() > voters.len() / 2
        };
        let best_log = memories().flat_map(|it| &it.log).max_by_key(|log| log.end);
        // Rule 43.
        let electorate = self.electorate().filter(|_| newest.map.level >= Level::FIFTH);
        memories().any(|it| it.has_halt)
            || best_log.is_some_and(|log| !log.voters.iter().any(could_commit))
            || electorate.is_some_and(|all| !all.is_most(|node| may_hide(node, |it| it.has_caught_up)))
    }

    /// Whether the nodes that have kept all their shards must have a copy of each confirmed snapshot's record.
    pub(super) fn has_every_record(&self, successor: &Ledger) -> bool {
        let is_lost = |node| self.is_lost(node);
        let lost = successor.map().members().filter(|node| is_lost(node.id) && !node.spec.is_witness).count();
        // While the other nodes were down, a record got fewer copies.
        lost <= successor.settings().code.parity.into() && !successor.electorate().is_most(is_lost)
    }

    /// An unfinished recovery's doubt ends only if the nodes that it lacked have all returned with their shards.
    pub(super) fn keeps_earlier_doubt(&self, successor: &Ledger) -> bool {
        let (doubting, others): (Vec<_>, Vec<_>) =
            self.testimonies.values().partition(|said| said.may_lack_snapshots);
        let are_back = !others.is_empty() && !successor.map().members().any(|node| self.is_lost(node.id));
        !doubting.is_empty() && !are_back
    }

    fn is_lost(&self, node: NodeId) -> bool {
        !self
            .testimonies
            .get(&node)
            .is_some_and(|said| said.has_kept_shards.unwrap_or(!said.holdings.is_empty()))
    }
}
