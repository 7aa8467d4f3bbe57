//! Says when old disks may have cost the ledger a confirmed backup (rule 20).
//!
//! Most of the members have applied whatever was confirmed. Nobody else knows of it if those are all silent, or have restarted
//! with old disks. No node can tell whether its disk is old, and work must go on as after a power cut. So the list of
//! snapshots is in doubt until the silent nodes are back, when they either agree or halt the ledger, or until the admin
//! gives them up. Meanwhile no pack is retired.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{NodeId, Position, Principal, Result, ensure};
use cairn_ledger::{
    Counting, Electorate, NodeState, leader_rpc,
    messages::{NodeReport, ToLeader},
    successors::{GiveUpOn, WhoMayKnowMore},
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{LedgerService, REPORT_INTERVAL, majority::PATIENCE_WITH_THE_DOWN, requests::REPORT_LIFE};

/// A node may stay dead for months, and every other node then goes on asking after it.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const GIVING_UP_PATIENCE: Duration = Duration::from_secs(20);
const RECOUNT_PAUSE: Duration = Duration::from_millis(50);

/// Asks which of these members don't follow the leader now.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WhichAreSilent(Vec<NodeId>);
leader_rpc!(WhichAreSilent, "ledger.which_are_silent", Nodes, Vec<NodeId>);

impl LedgerService {
    /// Call it once the node has caught up, and before its first report.
    pub(crate) fn note_all_unmet(&self) {
        let members = Vec::from_iter(self.electorate().1.nodes.keys().copied());
        self.replica.report(|report| {
            (report.last_member_at_start, report.unmet) = (members.last().copied(), members)
        });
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
        let liveness = self.liveness.lock();
        nodes.retain(|node| liveness.given_up.get(node).is_none_or(|until| *until < Instant::now()));
        Ok(nodes)
    }

    /// The nodes are told that they have met it, so the next leader needn't know of this.
    pub(crate) async fn give_up_on(self: Arc<Self>, _: Principal, GiveUpOn(node): GiveUpOn) -> Result<()> {
        let until = Instant::now() + GIVING_UP_PATIENCE;
        self.liveness.lock().given_up.insert(node, until);
        let awaits_it = |other: &NodeId| self.follows(*other) && self.unmet_by(*other).0.contains(&node);
        // A new leader has yet to hear the nodes' reports.
        sleep(PATIENCE_WITH_THE_DOWN).await;
        while self.electorate().1.nodes.keys().any(awaits_it) {
            ensure!(Instant::now() < until, Unavailable, "some nodes have yet to hear of it");
            sleep(RECOUNT_PAUSE).await;
        }
        self.liveness.lock().given_up.remove(&node);
        ensure!(self.status().leading.is_some(), Unavailable, "the ledger's leader has changed");
        Ok(())
    }

    /// The members that this one hasn't met since it started, and the newest member then.
    fn unmet_by(&self, node: NodeId) -> (Vec<NodeId>, Option<NodeId>) {
        let of = |report: &NodeReport| (report.unmet.clone(), report.last_member_at_start);
        match node == self.settings.node {
            true => self.replica.report(|report| of(report)),
            false => self.liveness.lock().last_report(node).map(of).unwrap_or_default(),
        }
    }

    /// A node that a recovery has sealed acknowledges nothing.
    pub(crate) fn follows(&self, node: NodeId) -> bool {
        let liveness = self.liveness.lock();
        node == self.settings.node
            || liveness.report(node, REPORT_LIFE).is_some_and(|report| report.acknowledged > Position(0))
    }

    pub(crate) async fn who_may_know_more(
        self: Arc<Self>,
        _: Principal,
        _: WhoMayKnowMore,
    ) -> Result<Vec<String>> {
        self.lasting_unheard_witnesses().await
    }

    /// It waits a little before it names any, since a new leader has yet to hear the nodes' reports.
    pub(crate) async fn lasting_unheard_witnesses(&self) -> Result<Vec<String>> {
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

    pub(crate) fn names_of_unheard_witnesses(&self) -> Vec<String> {
        let (_, electorate) = self.electorate();
        let (following, mut silent): (BTreeSet<_>, BTreeSet<_>) =
            electorate.nodes.keys().partition(|&&node| self.follows(node));
        // The admin who drains a dead node gives up what only that node knows.
        let ledger = self.replica.copy();
        silent.retain(|&node| ledger.map().node(node).is_some_and(|node| node.state == NodeState::Active));
        if silent.is_empty() {
            return Vec::new();
        }
        let (mut restarted, mut last_members) = (Vec::new(), BTreeSet::new());
        for node in following {
            let (unmet, last_member) = self.unmet_by(node);
            if unmet.iter().any(|other| silent.contains(other)) {
                restarted.push(node);
                last_members.insert(last_member);
            }
        }
        let were_most = |last_member: Option<NodeId>| {
            let mut then = Electorate::clone(&electorate);
            then.nodes.retain(|&node, _| last_member.is_none_or(|last| node <= last));
            let restarted =
                Vec::from_iter(restarted.iter().copied().filter(|it| then.nodes.contains_key(it)));
            are_most_with_two_of(&then, &silent, &restarted)
        };
        if !last_members.into_iter().any(were_most) {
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
