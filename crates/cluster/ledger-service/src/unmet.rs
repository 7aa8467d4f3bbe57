//! Says when old disks may have cost the ledger a confirmed backup (rule 20).
//!
//! Most of the members have applied whatever was confirmed. Nobody else knows of it if those are all silent, or have restarted
//! with old disks. No node can tell whether its disk is old, and work must go on as after a power cut. So the list of
//! snapshots is in doubt until the silent nodes are back, when they either agree or halt the ledger.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{NodeId, Position, Principal, Result, ensure};
use cairn_ledger::{
    Counting, Electorate, NodeState, leader_rpc, messages::ToLeader, successors::WhoMayKnowMore,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{LedgerService, REPORT_INTERVAL, majority::PATIENCE_WITH_THE_DOWN, requests::REPORT_LIFE};

/// A node may stay dead for months, and every other node then goes on asking after it.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const RECOUNT_PAUSE: Duration = Duration::from_millis(50);

/// Asks which of these members don't follow the leader now.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WhichAreSilent(Vec<NodeId>);
leader_rpc!(WhichAreSilent, "ledger.which_are_silent", Nodes, Vec<NodeId>);

impl LedgerService {
    /// Call it once the node has caught up, and before its first report.
    pub(crate) fn note_all_unmet(&self) {
        let members = self.electorate().1.nodes.keys().copied().collect();
        self.replica.report(|report| report.unmet = members);
    }

    /// Ends once each member has followed a leader during this process's life, or has left.
    pub(crate) async fn keep_meeting_members(self: Arc<Self>) {
        self.caught_up().await;
        let began = Instant::now();
        while let unmet = self.replica.report(|report| report.unmet.clone())
            && !unmet.is_empty()
        {
            let request = ToLeader::new(Some(self.replica.read().id()), WhichAreSilent(unmet));
            let ask = async {
                let leader = self.leader()?;
                let reply = self.env.call(&leader, &request).await.ok()?;
                reply.fetch(&self.env, &leader, "ledger.which_are_silent").await.ok()
            };
            if let Ok(Some(silent)) = timeout(LONGEST_PAUSE, ask).await {
                self.replica.report(|report| report.unmet = silent);
            }
            sleep((began.elapsed() / 100).clamp(REPORT_INTERVAL, LONGEST_PAUSE)).await;
        }
    }

    pub(crate) async fn which_are_silent(
        self: Arc<Self>,
        _: Principal,
        WhichAreSilent(mut nodes): WhichAreSilent,
    ) -> Result<Vec<NodeId>> {
        let (_, electorate) = self.electorate();
        nodes.retain(|&node| electorate.nodes.contains_key(&node) && !self.follows(node));
        Ok(nodes)
    }

    /// A node that a recovery has sealed acknowledges nothing.
    pub(crate) fn follows(&self, node: NodeId) -> bool {
        let liveness = self.liveness.lock();
        node == self.settings.node
            || liveness.report(node, REPORT_LIFE).is_some_and(|report| report.acknowledged > Position(0))
    }

    /// It waits a little before it names any, since a new leader has yet to hear the nodes' reports.
    pub(crate) async fn who_may_know_more(
        self: Arc<Self>,
        _: Principal,
        _: WhoMayKnowMore,
    ) -> Result<Vec<String>> {
        let began = Instant::now();
        loop {
            let names = self.names_of_unheard_witnesses();
            ensure!(self.status().leading.is_some(), Unavailable, "the ledger's leader has changed");
            if names.is_empty() || began.elapsed() > PATIENCE_WITH_THE_DOWN {
                return Ok(names);
            }
            sleep(RECOUNT_PAUSE).await;
        }
    }

    fn names_of_unheard_witnesses(&self) -> Vec<String> {
        let (_, electorate) = self.electorate();
        let (following, mut silent): (BTreeSet<_>, BTreeSet<_>) =
            electorate.nodes.keys().partition(|&&node| self.follows(node));
        // The admin who drains a dead node gives up what only that node knows.
        let ledger = self.replica.copy();
        silent.retain(|&node| ledger.map().node(node).is_some_and(|node| node.state == NodeState::Active));
        if silent.is_empty() {
            return Vec::new();
        }
        let unmet_by = |node: NodeId| match node == self.settings.node {
            true => self.replica.report(|report| report.unmet.clone()),
            false => self.liveness.lock().last_report(node).map(|it| it.unmet.clone()).unwrap_or_default(),
        };
        let has_restarted = |node: &NodeId| unmet_by(*node).iter().any(|other| silent.contains(other));
        let restarted = Vec::from_iter(following.into_iter().filter(has_restarted));
        if restarted.is_empty() || !are_most_with_two_of(&electorate, &silent, &restarted) {
            return Vec::new();
        }
        electorate.names_of_others(|node| !silent.contains(&node)).into_iter().map(Into::into).collect()
    }
}

/// Two is the most old disks that the ledger promises to bear.
fn are_most_with_two_of(electorate: &Electorate, silent: &BTreeSet<NodeId>, restarted: &[NodeId]) -> bool {
    // The nodes of one site count alike, so two of each stand for all.
    let tried = match electorate.counting {
        Counting::Nodes => Vec::from_iter(restarted.iter().copied().take(2)),
        _ => {
            let of_site = |nodes: Vec<NodeId>| nodes.into_iter().filter(|it| restarted.contains(it)).take(2);
            electorate.sites().into_values().flat_map(of_site).collect()
        }
    };
    let mut pairs = tried.iter().flat_map(|&one| tried.iter().map(move |&other| [one, other]));
    pairs.any(|pair| electorate.is_most(|node| silent.contains(&node) || pair.contains(&node)))
}
