//! A recovery's part in rule 43: it replaces a ledger only once most of its members are sealed, so that the rest can confirm nothing.

use std::collections::BTreeSet;

use cairn_core::{Context, ErrorKind, NodeId, Result, ensure, error};
use cairn_env::{Endpoint, Env};
use cairn_ledger::{ClusterMap, Electorate, Ledger, Node, NodeSpec, successors::Seal};
use futures::future::try_join_all;

use super::{Survey, survey::Finding};

/// Each attempt takes in the nodes that have started since the last.
const SEAL_ATTEMPTS: u32 = 10;
/// Among the gone, it stands for the nodes that nobody can name.
pub const ALL_OTHERS: &str = "all-others";

impl Survey {
    /// The latest electorate. `None` if no node has one, or the newest copy of the ledger is later.
    pub(super) fn electorate(&self) -> Option<&Electorate> {
        let known = self.findings.values().filter_map(|said| said.membership.as_ref()?.electorate.as_ref());
        let copies = self.findings.values().flat_map(|said| &said.remnant);
        let newest_copy = copies.map(|copy| copy.position).max().unwrap_or_default();
        known.max_by_key(|electorate| electorate.position).filter(|latest| latest.position >= newest_copy)
    }

    /// The silent nodes among those that the admin has named. One that answers isn't gone, whatever was said.
    pub(super) fn silent_of(&self, map: &ClusterMap, names: &[String]) -> Result<BTreeSet<NodeId>> {
        let mut named = BTreeSet::new();
        for name in names {
            let is_meant = |node: &&Node| node.spec.name == *name || *node.spec.address == **name;
            let node = map.named(name).or_else(|| map.members().chain(&map.nodes).find(is_meant));
            ensure!(
                node.is_some() || name == ALL_OTHERS || self.silent_seeds.contains(name.as_str()),
                NoSuchNode,
                "no node is called {name:?}; `cairn recover` alone shows those that don't answer"
            );
            named.extend(node.map(|node| node.id));
        }
        named.retain(|node| !self.findings.contains_key(node));
        Ok(named)
    }

    /// Refuses unless most of the nodes answer, leaving out those that are `gone`, which the admin called by these `names`. That must
    /// hold of the old ledger, which could otherwise go on, and of its successor, which could otherwise confirm nothing. It must also
    /// hold of the seeds, since the nodes that answer may have empty disks, or old ones from before the cluster grew. And
    /// the old ledger must stay stopped even if one node loses its seal.
    pub(super) fn check_most_answer(
        &self,
        successor: &Ledger,
        gone: &BTreeSet<NodeId>,
        names: &[String],
    ) -> Result<()> {
        let answers = |node| self.findings.contains_key(&node);
        let without_gone = |mut electorate: Electorate| {
            electorate.nodes.retain(|node, _| !gone.contains(node));
            electorate
        };
        let (old, new) = (self.electorate().cloned().map(without_gone), without_gone(successor.electorate()));
        let seeded = self.with_unknown_seeds(&new, successor.map(), names);
        let all = || [&seeded].into_iter().chain(&old).chain([&new]);
        let is_uncounted =
            !self.findings.values().any(Finding::knows_members) && !names.iter().any(|it| it == ALL_OTHERS);
        let danger = if let Some(short) = all().find(|it| !it.nodes.is_empty() && !it.is_most(answers)) {
            format!(
                "only {} of {} nodes answer, and the others could go on confirming backups that the new ledger would lack",
                short.nodes.keys().filter(|&&node| answers(node)).count(),
                short.nodes.len(),
            )
        } else if let Some(node) = self.deciding_node(self.electorate().unwrap_or(&new), gone) {
            format!(
                "if {} went back to an old disk, it and the nodes that don't answer could confirm backups that the new \
                 ledger would lack",
                node.name
            )
        } else if is_uncounted {
            "no node that answers remembers the members, so there may be others, which could go on confirming backups that the \
             new ledger would lack".into()
        } else {
            return Ok(());
        };
        let silent = all().flat_map(|electorate| electorate.names_of_others(answers));
        let silent = silent.chain(is_uncounted.then_some(ALL_OTHERS));
        let to_name = BTreeSet::from_iter(names.iter().map(String::as_str).chain(silent));
        Err(error!(
            TooFewNodes,
            "{danger}. Start them, or run this where it reaches them. If they are switched off, and stay so until they can \
             reach the nodes that answer, add --gone {}",
            Vec::from_iter(to_name).join(",")
        ))
    }

    /// A node whose seal alone would stop the old ledger. That lies on one disk, and is lost if the machine goes back to an image.
    fn deciding_node<'a>(&self, old: &'a Electorate, gone: &BTreeSet<NodeId>) -> Option<&'a NodeSpec> {
        let answers = |node: &NodeId| self.findings.contains_key(node);
        let may_run =
            BTreeSet::from_iter(old.nodes.keys().filter(|it| !answers(it) && !gone.contains(it)).copied());
        let may_lead = old.nodes.values().any(|spec| spec.is_witness) || self.may_elect_leader(&may_run);
        let decides =
            |node| may_lead && answers(&node) && old.is_most(|it| it == node || may_run.contains(&it));
        old.nodes.iter().find(|(node, _)| decides(**node)).map(|(_, spec)| spec)
    }

    /// Adds a node, called by its address, for each silent seed that no node knows and that isn't among the `gone`. Those may be the
    /// very nodes whose addresses are forgotten, so these are left out.
    fn with_unknown_seeds(&self, electorate: &Electorate, map: &ClusterMap, gone: &[String]) -> Electorate {
        let copies = self.findings.values().flat_map(|said| &said.remnant).map(|copy| &copy.map);
        let known = copies.chain([map]).flat_map(|map| &map.nodes).map(|node| &*node.spec.address);
        let known = BTreeSet::from_iter(known.chain(gone.iter().map(String::as_str)));
        let unknown =
            self.silent_seeds.iter().filter(|address| !known.contains(&***address)).map(|address| NodeSpec {
                name: address.to_string(),
                address: address.clone(),
                // Its site is unknown, so it counts as one of its own.
                domain: address.to_string(),
                is_witness: false,
            });
        let mut seeded = electorate.clone();
        seeded.nodes.retain(|_, spec| *spec.address != *NodeSpec::NO_ADDRESS);
        seeded.nodes.extend((0..=u32::MAX).rev().map(NodeId).zip(unknown));
        seeded
    }

    /// Seals every node that answers, and returns what they say then. It has all that the old ledger ever confirms.
    pub(super) async fn seal(mut self, env: &Env, seeds: &[Endpoint]) -> Result<Self> {
        for _ in 0..SEAL_ATTEMPTS {
            try_join_all(self.findings.values().map(|said| seal(env, said))).await?;
            env.step("recovery.sealed").await;
            // The recovery has halted the ledger itself by now.
            let found_unexplained_halt = self.found_unexplained_halt;
            self = Self { found_unexplained_halt, ..Self::hold(env, seeds.to_vec()).await? };
            if self.findings.values().flat_map(|said| &said.membership).all(|it| it.is_sealed) {
                return Ok(self);
            }
        }
        Err(error!(Unavailable, "nodes keep starting and stopping; run this again once they have settled"))
    }

    /// Refuses to declare nodes gone unless the rest can then confirm it.
    pub(super) fn check_rest_is_most(
        &self,
        gone: &BTreeSet<NodeId>,
        answers: impl Fn(NodeId) -> bool + Copy,
    ) -> Result<()> {
        let mut rest = self.electorate().cloned().unwrap_or_default();
        rest.nodes.retain(|node, _| !gone.contains(node));
        ensure!(
            rest.nodes.is_empty() || rest.is_most(answers),
            TooFewNodes,
            "the ledger has a leader, but confirms nothing while most of its nodes are down. Start {}, or if they are switched \
             off and stay so, name them with --gone",
            rest.names_of_others(answers).join(",")
        );
        Ok(())
    }
}

async fn seal(env: &Env, said: &Finding) -> Result<()> {
    let Some(membership) = said.membership.as_ref().filter(|it| !it.is_sealed) else { return Ok(()) };
    let (node, ledger) = (said.endpoint(), membership.ledger);
    match env.call(&node, &Seal { ledger, sender_level: cairn_core::Level::NEWEST }).await {
        // The next survey shows how it stands.
        Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Stale) => Ok(()),
        sealed => sealed.context(|| format!("node {}", said.spec.name)),
    }
}

#[cfg(test)]
mod tests;
