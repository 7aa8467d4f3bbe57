//! Finding the workers for a run.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use cairn_core::{NodeId, Result, Timestamp, WriterId};
use cairn_env::Rpc;
use cairn_ledger::{Node, NodeState, Replica, View, waits::Purpose};
use cairn_reader::Cluster;
use futures::future::join_all;
use tokio::time::sleep;

use crate::{
    bookmark::Kept,
    calls::call,
    choice::{Applicant, Resumption, Standing, Unfit, drop_ended, holder, judge, leave_out, shortlist},
    coordinator::Coordinator,
    job::Job,
    messages::{Enlist, For, Probe},
    resume::Tidy,
    roster::{Peer, Roster},
};

/// How often to look for a worker that a bookmark needs.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How many others each worker probes before a job's first run. In a cluster of up to 13 nodes that is every path, and
/// in a larger one it finds a node or a rack that is cut off.
const SAMPLED_PATHS: usize = 12;

/// What the attempts at one job have learnt of the nodes. Keep it until the job ends.
#[derive(Default)]
pub struct Enlistment {
    /// A node whose disk has failed this run or a later one is left out.
    first_run: Option<WriterId>,
    has_one_run: bool,
    /// The nodes that the last run left out for a fault, and why.
    pub left_out: BTreeMap<NodeId, String>,
    /// The nodes that the job itself has found unfit, and why. They work only if no other can.
    pub barred: BTreeMap<NodeId, String>,
}

/// The nodes that may work, always in the same order, so that a worker owns the trees that it remembers.
struct Fit {
    peers: Vec<Peer>,
    kept: BTreeMap<NodeId, Kept>,
    /// Those of them that are being drained. Their removal would cost a run its marks.
    leaving: Vec<NodeId>,
}

impl Fit {
    fn new_roster(&self, view: &View) -> Result<Roster> {
        let stays =
            |peer: &&Peer| !self.leaving.contains(&peer.node) || self.leaving.len() == self.peers.len();
        Roster::new(self.peers.iter().filter(stays).cloned().collect(), view)
    }
}

impl Enlistment {
    /// For a job that doesn't try again, and so must find every broken path beforehand.
    pub fn for_one_run() -> Self {
        Self { has_one_run: true, ..Self::default() }
    }

    /// Begins a run that takes no bookmarks. `run` is a writer of the caller's.
    pub async fn begin<J: Job>(
        &mut self,
        cluster: &Cluster,
        replica: &Replica,
        run: WriterId,
        view: &View,
    ) -> Result<Coordinator<J>> {
        let roster = self.find_fit::<J>(cluster, replica, run).await?.new_roster(view)?;
        Coordinator::form(cluster.env.clone(), replica.clone(), run, roster, None).await
    }

    /// Begins a run with the workers of the newest bookmark, if there is one. It also says whether an earlier run was
    /// interrupted. `clock` tells the time that bookmarks are dated by.
    pub async fn resume<J: Job, F: Future<Output = Result<Timestamp>>>(
        &mut self,
        cluster: &Cluster,
        replica: &Replica,
        run: WriterId,
        view: &View,
        clock: impl Fn() -> F,
    ) -> Result<(Coordinator<J>, bool)> {
        let mut awaited = None;
        loop {
            let mut fit = self.find_fit::<J>(cluster, replica, run).await?;
            drop_ended(&mut fit.kept, run);
            // A node that was down when the last run ended never saw it end.
            let was_interrupted =
                fit.kept.values().filter(|kept| kept.was_interrupted).count() * 2 > fit.kept.len();
            let (now, map) = (clock().await?, cluster.ledger.map().await?);
            let nodes: Vec<_> = map.storage_nodes().map(|node| node.id).collect();
            let (roster, label) = match judge(&fit.kept, map.ledger, &nodes, now) {
                Resumption::Resume(label) => {
                    let peer = |worker| {
                        let node = holder(&fit.kept, label, worker)?;
                        fit.peers.iter().find(|peer| peer.node == node).cloned()
                    };
                    if let Some(&absent) = label.workers.iter().find(|worker| !fit.kept.contains_key(worker))
                    {
                        tracing::info!(
                            node = replica.name_of(absent),
                            "another node takes over this one's marks"
                        );
                        cluster.env.step("collect.deputy_stood_in").await;
                    }
                    let workers: Option<_> = label.workers.iter().copied().map(peer).collect();
                    let workers = workers.expect("every part has a holder");
                    (Roster { workers, range_bits: label.range_bits }, Some(label))
                }
                Resumption::StartOver => (fit.new_roster(view)?, None),
                Resumption::Wait(node) => {
                    if awaited.as_ref().is_none_or(|(other, _)| *other != node) {
                        tracing::info!(%node, "collection waits for a node that holds some of its marks");
                        let purpose = Purpose::Collection("come back with its marks");
                        awaited = Some((node, replica.waits().begin(node, purpose)));
                    }
                    sleep(POLL_INTERVAL).await;
                    continue;
                }
            };
            drop(awaited);
            let mut coordinator =
                Coordinator::form(cluster.env.clone(), replica.clone(), run, roster, label).await?;
            coordinator.perform(&Tidy::begin(label.map(|label| label.id))).await?;
            return Ok((coordinator, was_interrupted || label.is_some()));
        }
    }

    async fn find_fit<J: Job>(&mut self, cluster: &Cluster, replica: &Replica, run: WriterId) -> Result<Fit> {
        let (first_run, map) = (*self.first_run.get_or_insert(run), cluster.ledger.refresh_map().await?);
        let up: Vec<&Node> = map.storage_nodes().filter(|node| node.up).collect();
        let enlist = up.iter().map(|&node| (node, For::<J, _>::from(Enlist { run }))).collect();
        let enlisted = ask_each(cluster, replica, J::PURPOSE("begin marking"), enlist).await;
        let disk_failure = |node: NodeId| {
            let failure = enlisted[&node].disk_failure.clone().filter(|(run, _)| *run >= first_run);
            failure.map(|(_, how)| how)
        };
        let answered = up.into_iter().filter(|node| enlisted.contains_key(&node.id)).collect();
        let candidates = shortlist(answered, |node: &&Node| {
            if !enlisted[&node.id].kept.labels.is_empty() {
                Standing::HasMarks
            } else if node.state != NodeState::Active
                || self.left_out.contains_key(&node.id)
                || self.barred.contains_key(&node.id)
                || disk_failure(node.id).is_some()
            {
                Standing::Doubtful
            } else {
                Standing::Sound
            }
        });
        // A broken path that the sample misses fails the first run, so later ones try every path.
        let sample = if run == first_run && !self.has_one_run { SAMPLED_PATHS } else { candidates.len() };
        let probed = broken_paths::<J>(cluster, replica, &candidates, sample).await;
        let applicant = |(node, unreachable): (NodeId, Vec<NodeId>)| {
            (node, Applicant { unreachable, disk_failure: disk_failure(node) })
        };
        let applicants: BTreeMap<_, _> = probed.into_iter().map(applicant).collect();
        let describe = |(node, unfit): (NodeId, Unfit)| match unfit {
            Unfit::CutOffFrom(other) => {
                (node, format!("the path between it and {} is broken", replica.name_of(other)))
            }
            Unfit::Disk(how) => (node, format!("its disk can't hold marks: {how}")),
        };
        let mut left_out: BTreeMap<_, _> = leave_out(&applicants).into_iter().map(describe).collect();
        if applicants.keys().all(|node| left_out.contains_key(node) || self.barred.contains_key(node)) {
            self.barred.clear();
        }
        left_out.extend(self.barred.clone());
        for (&node, why) in left_out.iter().filter(|(node, _)| !self.left_out.contains_key(node)) {
            tracing::warn!(node = replica.name_of(node), "marking goes on without a node, since {why}");
        }
        self.left_out = left_out;
        let fit = || {
            candidates
                .iter()
                .filter(|node| applicants.contains_key(&node.id) && !self.left_out.contains_key(&node.id))
        };
        Ok(Fit {
            peers: fit()
                .map(|node| Peer {
                    node: node.id,
                    endpoint: node.endpoint(),
                    share: enlisted[&node.id].share,
                })
                .collect(),
            kept: fit().map(|node| (node.id, enlisted[&node.id].kept.clone())).collect(),
            leaving: fit().filter(|node| node.state != NodeState::Active).map(|node| node.id).collect(),
        })
    }
}

/// Has each node probe the `sample` nodes that follow it, and says which of those it can't reach. A busy network loses
/// a probe now and then, so a path counts as broken only if it fails again once the other probes are over.
async fn broken_paths<J: Job>(
    cluster: &Cluster,
    replica: &Replica,
    nodes: &[&Node],
    sample: usize,
) -> BTreeMap<NodeId, Vec<NodeId>> {
    let purpose = J::PURPOSE("reach the other nodes");
    let probe = |targets: Vec<&&Node>| {
        For::<J, _>::from(Probe(targets.iter().map(|node| (node.id, node.endpoint())).collect()))
    };
    let following = |at: usize| nodes.iter().cycle().skip(at + 1).take(sample.min(nodes.len())).collect();
    let first = (0..nodes.len()).map(|at| (nodes[at], probe(following(at)))).collect();
    let mut broken = ask_each(cluster, replica, purpose, first).await;

    let mut again = Vec::new();
    for (from, failed) in broken.extract_if(.., |_, failed| !failed.is_empty()) {
        let targets = nodes.iter().filter(|node| failed.contains(&node.id)).collect();
        again.extend(nodes.iter().find(|node| node.id == from).map(|&node| (node, probe(targets))));
    }
    broken.extend(ask_each(cluster, replica, purpose, again).await);
    broken
}

/// The replies of those that answer. A node of another build doesn't know the request.
async fn ask_each<R: Rpc>(
    cluster: &Cluster,
    replica: &Replica,
    purpose: Purpose,
    requests: Vec<(&Node, R)>,
) -> BTreeMap<NodeId, R::Reply> {
    let mut asking = Vec::new();
    for (node, request) in requests {
        let (id, endpoint) = (node.id, node.endpoint());
        asking.push(async move {
            let calling = call(&cluster.env, &endpoint, &request, Bytes::new());
            Some((id, replica.wait_on(id, purpose, calling).await.ok()?.0))
        });
    }
    join_all(asking).await.into_iter().flatten().collect()
}
