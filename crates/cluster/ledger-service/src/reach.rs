//! A leader that other nodes can't reach makes way for a voter that they can.
//!
//! Raft sees no such fault, since the leader makes all of its calls, and only to voters. But a node that can't report counts
//! as down, and serves no host.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cairn_core::{Level, NodeId, Principal, Result};
use cairn_env::{Endpoint, rpc};
use cairn_ledger::{
    Command, Node,
    messages::{ReportReach, Status, WhoLeads},
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{LedgerService, requests::REPORT_LIFE, supervision::LONGEST_SILENCE};

const CHECK_PAUSE: Duration = Duration::from_secs(1);
const CALL_PATIENCE: Duration = Duration::from_secs(2);
/// If every voter has such a fault, the lead mustn't go round and round.
const RESIGNATION_PAUSE: Duration = Duration::from_secs(60);
/// An overloaded node misses some calls too, but not each one to the leader for so long.
const LASTING_CUT: Duration = Duration::from_secs(30);
/// How often a witness that leads looks for a voter to take over.
const HANDOVER_PAUSE: Duration = Duration::from_millis(50);
/// How many of the silent nodes one check looks at.
const SAMPLE_NODES: usize = 16;

/// Says for each of these nodes whether it answers a call.
#[derive(Serialize, Deserialize)]
pub(crate) struct TryCalling(Vec<NodeId>);
rpc!(TryCalling, "ledger.try_calling", Nodes, Vec<bool>);

impl LedgerService {
    pub(crate) async fn keep_checking_reach(self: Arc<Self>) {
        loop {
            let term = self.raft.status().until(|status| status.leading.is_some()).await.leading;
            self.until_another_would_reach_more(|| self.status().leading == term).await;
            if self.status().leading == term {
                tracing::warn!(
                    "nodes that reach other voters can't reach this one, so it gives up the lead; check its firewall and routes"
                );
                self.raft.resign();
                sleep(RESIGNATION_PAUSE).await;
            }
        }
    }

    /// Waits until another voter reaches at least half of the silent nodes, or one of them in every check for [`LASTING_CUT`].
    /// An election under load costs far more than a short absence of one node. It also returns once the term is over.
    async fn until_another_would_reach_more(&self, is_leading: impl Fn() -> bool) {
        let mut cut_since = BTreeMap::new();
        while is_leading() {
            sleep(CHECK_PAUSE).await;
            let mut sample = self.too_many_silent();
            sample.sort_by_key(|node| !cut_since.contains_key(node));
            sample.truncate(SAMPLE_NODES);
            let check = async |node: NodeId| self.reaches_only_others(node).await.then_some(node);
            let cut_off = join_all(sample.iter().copied().map(check)).await.into_iter().flatten();
            cut_since = cut_off
                .filter(|&node| self.liveness.lock().silence(node) > LONGEST_SILENCE)
                .map(|node| (node, cut_since.get(&node).copied().unwrap_or_else(Instant::now)))
                .collect();
            let are_many = cut_since.len() * 2 >= sample.len();
            if cut_since.values().any(|since| are_many || since.elapsed() >= LASTING_CUT) {
                return;
            }
        }
    }

    /// Resigns if another voter is among `nodes`, and says whether it did.
    pub fn make_way_for(&self, nodes: &[NodeId]) -> bool {
        let has_successor =
            self.status().voters.nodes().any(|voter| voter != self.settings.node && nodes.contains(&voter));
        if has_successor {
            self.raft.resign();
        }
        has_successor
    }

    /// For a witness that leads. It may have had the only complete log, so it waits until a storage node has that too.
    pub(crate) async fn keep_making_way(&self) {
        loop {
            let position = self.raft.confirm().await.map(|_| self.replica.read().position());
            sleep(HANDOVER_PAUSE).await;
            let mut heirs =
                Vec::from_iter(position.and_then(|it| self.raft.holders_of(it.0)).unwrap_or_default());
            heirs.retain(|&node| !self.replica.read().map().is_witness(node));
            self.make_way_for(&heirs);
        }
    }

    /// The nodes that don't report, if they are all the others, or more than the code bears.
    fn too_many_silent(&self) -> Vec<NodeId> {
        let (mut nodes, parity) = {
            let ledger = self.replica.read();
            let others =
                ledger.map().members().map(|node| node.id).filter(|&node| node != self.settings.node);
            (Vec::from_iter(others), usize::from(ledger.settings().code.parity))
        };
        let (others, liveness) = (nodes.len(), self.liveness.lock());
        nodes.retain(|&node| liveness.silence(node) > LONGEST_SILENCE);
        if nodes.len() <= parity && nodes.len() < others {
            return Vec::new();
        }
        let first = if nodes.len() > SAMPLE_NODES { self.env.random() as usize % nodes.len() } else { 0 };
        nodes.rotate_left(first);
        nodes
    }

    /// Whether the path between `node` and this one is broken, in either direction, where that of another voter isn't.
    async fn reaches_only_others(&self, node: NodeId) -> bool {
        let me = self.settings.node;
        let mut voters =
            Vec::from_iter(self.status().voters.nodes().filter(|voter| ![me, node].contains(voter)));
        // If the link between two sites is cut, a leader in the other one would be no better off.
        voters.retain(|&voter| {
            let ledger = self.replica.read();
            !ledger.map().has_sites() || ledger.map().domain_of(voter) == ledger.map().domain_of(me)
        });
        if self.is_answered_by(node).await {
            let reached = self.ask_to_call(node, [&[me], &voters[..]].concat()).await;
            reached.first() == Some(&false) && reached.contains(&true)
        } else {
            join_all(voters.iter().map(|&voter| self.ask_to_call(voter, vec![node])))
                .await
                .concat()
                .contains(&true)
        }
    }

    /// Has the voters among `nodes` call each other and the nodes that they may have to lead, and those call them. Returns who failed
    /// to reach whom. Nothing else uses these paths until the leader's site is lost. It takes no longer than a silent node's report
    /// is waited for.
    pub(crate) async fn broken_paths(&self, status: &Status, nodes: &[&Node]) -> Vec<[NodeId; 2]> {
        let Status { map, leader, .. } = status;
        let tried = nodes.iter().map(|node| node.id).filter(|node| node != leader && map.has_sites());
        let (voters, others): (Vec<_>, Vec<_>) = tried.partition(|node| status.voters.contains(node));
        let has_many_sites = map.sites().len() > 2;
        let mut paths = Vec::new();
        for &voter in &voters {
            paths.extend(voters.iter().filter(|&&other| other != voter).map(|&other| [voter, other]));
            let may_lead = |node: &&NodeId| {
                !map.is_witness(voter) && (has_many_sites || map.domain_of(**node) == map.domain_of(voter))
            };
            paths.extend(others.iter().filter(may_lead).flat_map(|&node| [[voter, node], [node, voter]]));
        }
        let try_path = async |[from, to]: [NodeId; 2]| {
            let reached = timeout(REPORT_LIFE, self.ask_to_call(from, vec![to])).await;
            (reached.unwrap_or_default() != [true]).then_some([from, to])
        };
        join_all(paths.into_iter().map(try_path)).await.into_iter().flatten().collect()
    }

    /// It costs a commit only if the host's paths have changed.
    pub(crate) async fn report_reach(self: Arc<Self>, peer: Principal, tried: ReportReach) -> Result<()> {
        let (Principal::Host { id: host, credential }, ledger) = (peer, self.replica.copy()) else {
            return Ok(());
        };
        let noted = ledger.hosts().get(host).and_then(|host| host.unreached_sites.get(&credential));
        let (noted, mut unreached) = (noted.cloned().unwrap_or_default(), BTreeSet::new());
        for (site, nodes) in ledger.map().sites() {
            let is_unreached = match tried.0.iter().find(|(name, _)| name == site) {
                Some((_, true)) => false,
                // A site that has only just failed is still marked up, and says nothing about the host's paths.
                Some((_, false)) if !noted.contains(site) => self.do_most_answer(nodes).await,
                _ => noted.contains(site),
            };
            unreached.extend(is_unreached.then(|| site.to_owned()));
        }
        if unreached == noted || ledger.level() < Level::SEVENTH {
            return Ok(());
        }
        let command = Command::NoteReach { host, credential, unreached };
        self.propose(Principal::Node(self.settings.node), command).await?.map(drop)
    }

    async fn do_most_answer(&self, nodes: Vec<&Node>) -> bool {
        let answers =
            join_all(nodes.iter().take(SAMPLE_NODES).map(|node| self.is_answered_by(node.id))).await;
        answers.iter().filter(|&&has_answered| has_answered).count() * 2 > answers.len()
    }

    /// Empty if `caller` doesn't say.
    async fn ask_to_call(&self, caller: NodeId, nodes: Vec<NodeId>) -> Vec<bool> {
        let Some(caller) = self.endpoint_of(caller) else { return Vec::new() };
        let answer = timeout(2 * CALL_PATIENCE, self.env.call(&caller, &TryCalling(nodes))).await;
        answer.ok().and_then(Result::ok).unwrap_or_default()
    }

    pub(crate) async fn try_calling(self: Arc<Self>, _: Principal, request: TryCalling) -> Result<Vec<bool>> {
        Ok(join_all(request.0.into_iter().take(SAMPLE_NODES).map(|node| self.is_answered_by(node))).await)
    }

    async fn is_answered_by(&self, node: NodeId) -> bool {
        let Some(node) = self.endpoint_of(node) else { return false };
        matches!(timeout(CALL_PATIENCE, self.env.call(&node, &WhoLeads)).await, Ok(Ok(_)))
    }

    fn endpoint_of(&self, node: NodeId) -> Option<Endpoint> {
        self.replica.read().map().node(node).map(|node| node.endpoint())
    }
}
