//! What a recovery can show that it has. To find no sign of a loss proves nothing, since the nodes that would bear it may be the lost ones.

use std::collections::BTreeSet;

use cairn_core::{Level, NodeId};
use cairn_ledger::{
    Ledger, Remnant,
    successors::{Memory, WholeLog},
};

use super::{Survey, survey::Finding};

impl Survey {
    /// Whether the nodes that are away, or that may have forgotten something, were too few to confirm a commit among themselves.
    pub(super) fn has_heard_of_every_commit(&self) -> bool {
        // Rule 43.
        let electorate =
            self.electorate().filter(|_| self.newest().is_some_and(|it| it.map.level >= Level::FIFTH));
        self.memories().any(|it| it.has_halt)
            || self.has_logs_of_most_voters()
            || electorate.is_some_and(|all| !all.is_most(|node| self.may_hide(node, |it| it.has_caught_up)))
    }

    /// Whether the nodes that `may_run` could keep the old ledger a leader. A voter that returns with an old disk can't help them to
    /// one, since it counts only once most voters have answered it (rule 20).
    pub(super) fn may_elect_leader(&self, may_run: &BTreeSet<NodeId>) -> bool {
        let has_sole_voter = |log: &WholeLog| !may_run.is_empty() && log.voters.contains(may_run);
        !self.has_logs_of_most_voters() && (may_run.len() > 1 || self.best_log().is_some_and(has_sole_voter))
    }

    fn has_logs_of_most_voters(&self) -> bool {
        let could_commit = |voters: &BTreeSet<NodeId>| {
            voters.iter().filter(|&&node| self.may_hide(node, |it| it.log.is_some())).count()
                > voters.len() / 2
        };
        self.best_log().is_some_and(|log| !log.voters.iter().any(could_commit))
    }

    fn may_hide(&self, node: NodeId, remembers: fn(&Memory) -> bool) -> bool {
        let own = self.findings.get(&node).and_then(|said| said.membership.as_ref()?.ledger);
        let never_joined =
            own.zip(self.newest()).is_some_and(|(own, newest)| newest.predecessors.contains(&own));
        !never_joined && !self.memory(node).is_some_and(remembers)
    }

    pub(super) fn newest(&self) -> Option<&Remnant> {
        self.findings.values().flat_map(|said| &said.remnant).max_by_key(|copy| copy.position)
    }

    /// Of the newest ledger.
    pub(super) fn memory(&self, node: NodeId) -> Option<&Memory> {
        let (ledger, own) = (self.newest()?.map.ledger, self.findings.get(&node)?.membership.as_ref()?);
        own.memory.as_ref().filter(|_| own.ledger == Some(ledger))
    }

    pub(super) fn memories(&self) -> impl Iterator<Item = &Memory> {
        self.findings.keys().filter_map(|&node| self.memory(node))
    }

    pub(super) fn best_log(&self) -> Option<&WholeLog> {
        self.memories().flat_map(|it| &it.log).max_by_key(|log| log.end)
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
            self.findings.values().partition(|said| said.may_lack_snapshots);
        let are_back = !others.is_empty() && !successor.map().members().any(|node| self.is_lost(node.id));
        !doubting.is_empty() && !are_back
    }

    fn is_lost(&self, node: NodeId) -> bool {
        let Some(said) = self.findings.get(&node) else { return true };
        !said.has_kept_shards.unwrap_or(!said.holdings.is_empty()) || self.has_old_disk(said)
    }

    /// Whether a voter's log ends before what the node has applied. Its shards may then have gone back too, and their own notes with them.
    fn has_old_disk(&self, said: &Finding) -> bool {
        let log = self.memory(said.node).and_then(|memory| memory.log.as_ref());
        log.zip(said.milestone.as_ref()).is_some_and(|(log, seen)| {
            log.voters[0].contains(&said.node)
                && self.newest().is_some_and(|newest| newest.map.ledger == seen.ledger())
                && log.end.1 < seen.position.0
        })
    }
}
