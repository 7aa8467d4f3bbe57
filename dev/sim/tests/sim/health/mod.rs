//! "Healthy" tells an operator that as many nodes may go as the cluster's size promises.

mod disks;
mod domains;
mod gone;
mod growth;
mod outages;
mod reshaping;
mod seating;
pub mod unreadable;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::NodeId;
use cairn_ledger::messages::{GetStatus, Status};
use cairn_ledger_policy::Assess;
use cairn_sim::{Blueprint, TestCluster, World};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

const MINUTE: Duration = Duration::from_secs(60);

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// `SEEDS` sets another count.
fn each_seed(usual: u64, test: impl AsyncFn(World)) {
    let count = std::env::var("SEEDS").map_or(usual, |count| count.parse().expect("SEEDS is a number"));
    (0..count).for_each(|seed| World::run(seed, async |world| test(world).await));
}

/// The first status that satisfies `is`, within moments of its coming true.
async fn first(cluster: &TestCluster, within: Duration, is: impl Fn(&Status) -> bool) -> Option<Status> {
    let poll = async {
        loop {
            if let Ok(status) = cluster.admin.ledger.ask(GetStatus).await
                && is(&status)
            {
                cluster.admin.ledger.learn_map(status.map.clone());
                return status;
            }
            sleep(ms(2)).await;
        }
    };
    timeout(within, poll).await.ok()
}

fn healthy_with(members: usize) -> impl Fn(&Status) -> bool {
    move |status| status.is_healthy() && status.map.members().count() == members
}

/// The rack of each node, as of its next start.
type Racks = Arc<Mutex<BTreeMap<u32, u32>>>;

/// Its logs are shortened often, too.
fn in_racks(nodes: usize, racks: &Racks) -> Blueprint {
    let racks = racks.clone();
    let configure = move |config: &mut cairn_node::Config| {
        config.ledger.log_bytes = 512;
        if let Some(rack) = racks.lock().get(&config.ledger.node.0) {
            config.spec.domain = format!("rack{rack}");
        }
    };
    Blueprint { configure: Arc::new(configure), ..Blueprint::new(nodes) }
}

/// Cuts the power of these nodes for good, and expects the rest to go on.
async fn outlive(cluster: &TestCluster, lost: &[u32]) {
    lost.iter().for_each(|&node| cluster.machine(NodeId(node)).process.lose_power());
    timeout(MINUTE, cluster.enrol("after")).await.expect("the ledger commits");
}

#[test]
fn a_voter_whose_disk_hangs_is_not_called_healthy() {
    each_seed(10, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let hung = cluster.machine(NodeId(cluster.leader().unwrap().id.0 % 3 + 1));
        hung.process.set_work_delay(MINUTE * 100_000);
        cluster.enrol("web1").await;
        sleep(MINUTE / 4).await;
        assert!(first(&cluster, ms(5000), Status::is_healthy).await.is_none());
    });
}

#[test]
fn a_cluster_that_is_healthy_after_a_restart_bears_the_loss_of_a_node_without_doubt() {
    each_seed(6, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let nodes = [1, 2, 3].map(NodeId);
        nodes.iter().for_each(|&node| cluster.machine(node).process.lose_power());
        nodes.iter().for_each(|&node| cluster.restart(node));
        first(&cluster, MINUTE, healthy_with(3)).await.expect("all are back");

        outlive(&cluster, &[3]).await;
        let is_down = |status: &Status| status.map.node(nodes[2]).is_some_and(|node| !node.up);
        let status = first(&cluster, MINUTE, is_down).await.expect("the loss is noticed");
        assert_eq!(status.may_know_more, Vec::<String>::new());
    });
}
