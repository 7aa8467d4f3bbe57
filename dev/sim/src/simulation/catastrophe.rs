//! Losses of several machines at once. They follow the storm, since a ledger with two dead voters bears no restart
//! (rule 20). Hosts go on backing up meanwhile.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::NodeId;
use cairn_ledger::{Command, NodeState, messages::Status};
use cairn_ledger_policy::Assess;
use futures::future::join_all;
use tokio::time::sleep;

use super::{
    Run,
    audit::until_sound,
    faults::SECOND,
    good_news::{NOTICE, domains},
    workload::keep_backing_up,
};

/// A rack is down for a while, and once the cluster is healthy again, a rack is destroyed. Nothing may be lost.
pub async fn lose_a_rack(run: &Run) {
    let (dice, cluster) = (&run.dice, &run.cluster);
    until_sound(run).await;
    let racks = domains(&until_healthy(run).await.map);
    let absent = dice.pick(racks.clone()).expect("there is a rack");
    run.note("fault: rack outage before a rack's loss");
    absent.iter().for_each(|&node| cluster.machine(node).process.lose_power());
    with_backups(run, async {
        sleep(SECOND * 2 + dice.up_to(SECOND * 6)).await;
        absent.iter().for_each(|&node| cluster.restart(node));
    })
    .await;

    let status = until_healthy(run).await;
    let rack = dice.pick(racks).expect("there is a rack");
    if [status.margin(), status.voters_margin()]
        .iter()
        .all(|margin| margin.is_some_and(|margin| margin.domains > 0))
    {
        run.note("fault: rack destroyed");
        replace(run, &rack, dice.up_to(SECOND * 3)).await;
    }
}

/// One node more than the code bears is destroyed, as far as the ledger outlives that, and the admin drains them.
pub async fn lose_more_than_parity(run: &Run) {
    until_sound(run).await;
    let status = until_healthy(run).await;
    let mut nodes: Vec<_> = status.map.members().map(|node| node.id).collect();
    nodes.sort_by_cached_key(|_| run.dice.roll());
    let (voters, followers): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| status.voters.contains(node));
    let count = usize::from(run.scenario.code.parity) + 1;
    let lost: BTreeSet<_> =
        followers.iter().chain(&voters[..voters.len() / 2]).take(count).copied().collect();
    if lost.len() == count {
        run.note("fault: more nodes destroyed than the code bears");
        run.ruin();
        // Only after that long are the backups judged.
        replace(run, &lost, NOTICE + run.dice.up_to(SECOND * 8)).await;
    }
}

pub async fn until_healthy(run: &Run) -> Status {
    let mut healthy = None;
    let is_healthy = async || {
        healthy = run.status().await.filter(Status::is_healthy);
        healthy.is_some()
    };
    run.cluster.until("the cluster is healthy", is_healthy).await;
    healthy.expect("the wait has ended")
}

/// Destroys the nodes. After `delay` the admin adds as many, and drains the dead ones.
async fn replace(run: &Run, lost: &BTreeSet<NodeId>, delay: Duration) {
    let cluster = &run.cluster;
    lost.iter().for_each(|&node| run.destroy_node(node));
    with_backups(run, async {
        sleep(delay).await;
        let ledger = cluster.ledger();
        if !ledger.electorate().is_most(|node| !lost.contains(&node)) {
            // Nothing else is confirmed, or may join, until then.
            let declare = Command::DeclareGone(lost.iter().copied().collect());
            cluster
                .until("the nodes are declared gone", async || {
                    cluster.admin.ledger.submit(declare.clone()).await.is_ok()
                })
                .await;
        }
        for _ in lost {
            cluster.until("a node is added", async || cluster.add_node().await.is_ok()).await;
        }
        for &node in lost {
            run.begin_drain(node).await;
        }
    })
    .await;
}

/// Has the hosts back up until `story` has ended, and waits for their last backups.
pub async fn with_backups<T>(run: &Run, story: impl Future<Output = T>) -> T {
    let ended = std::cell::Cell::new(false);
    let hosts = (0..run.hosts.len()).map(|host| keep_backing_up(run, host, || !ended.get()));
    let story = async {
        let outcome = run.excuses.during(Box::pin(story)).await;
        ended.set(true);
        outcome
    };
    tokio::join!(biased; story, join_all(hosts)).0
}

impl Run {
    /// The machine never comes back, and its disks go with it.
    pub(super) fn destroy_node(&self, node: NodeId) {
        self.judge.note_harm();
        self.destroyed.lock().push(node);
        self.cluster.machine(node).process.crash();
    }

    /// `cairn node drain`
    pub(super) async fn begin_drain(&self, node: NodeId) {
        let drain = async || self.cluster.admin.ledger.submit(Command::Drain(node)).await.is_ok();
        self.cluster.until("the drain begins", drain).await;
        if self.destroyed.lock().contains(&node) {
            // The ledger gives up only a node that it has marked down.
            let is_given_up = async || {
                let _ = self.cluster.admin.ledger.submit(Command::GiveUp(node)).await;
                self.cluster.ledger().map().members().all(|member| member.id != node)
            };
            self.cluster.until("the node is given up", is_given_up).await;
        }
    }

    pub(super) async fn until_removed(&self, node: NodeId) {
        let state = || self.cluster.ledger().map().node(node).map(|node| node.state);
        self.cluster.until("the drained node is removed", async || state() == Some(NodeState::Removed)).await;
    }
}
