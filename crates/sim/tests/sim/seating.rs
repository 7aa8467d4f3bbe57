//! Once a cluster whose nodes have changed says "healthy", its ledger outlives as many of them as its size promises.

use std::time::Duration;

use cairn_core::NodeId;
use cairn_ledger::{messages::GetStatus, queries::ListHosts};
use cairn_sim::{Blueprint, TestCluster, World};
use tokio::time::{sleep, timeout};

const SEEDS: u64 = 100;
const MINUTE: Duration = Duration::from_secs(60);

/// Kills these nodes for good, the moment that a cluster with this many members first says "healthy".
async fn lose_once_healthy(cluster: &TestCluster, members: usize, lost: &[u32]) {
    let ledger = &cluster.admin.ledger;
    let healthy = async {
        loop {
            let status = ledger.ask(GetStatus).await.unwrap();
            if status.is_healthy() && status.map.members().count() == members {
                ledger.learn_map(status.map);
                break;
            }
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(MINUTE, healthy).await.expect("the cluster becomes healthy");
    lost.iter().for_each(|&node| cluster.machine(NodeId(node)).process.lose_power());

    timeout(MINUTE, cluster.enrol("after")).await.expect("the ledger commits");
    let hosts = ledger.ask(ListHosts).await.unwrap();
    assert!(hosts.iter().map(|host| &host.name).eq(["before", "after"]));
}

async fn grow(world: &World, from: usize, to: usize) -> TestCluster {
    let cluster = TestCluster::start(world, Blueprint::new(from)).await;
    cluster.enrol("before").await;
    // Seats are reviewed at intervals, so the nodes must arrive at any point of one.
    sleep(Duration::from_millis(world.dice().roll() % 1000)).await;
    // Slow disks draw out each step of a change of voters.
    let work_delay = Duration::from_millis(world.dice().pick([1, 30, 300]).unwrap());
    for _ in from..to {
        let node = cluster.add_node().await.unwrap();
        cluster.machine(node).process.set_work_delay(work_delay);
    }
    cluster
}

#[test]
fn a_cluster_that_has_just_grown_to_three_outlives_its_first_node() {
    for seed in 0..SEEDS {
        World::run(seed, async |world| lose_once_healthy(&grow(&world, 1, 3).await, 3, &[1]).await);
    }
}

#[test]
fn a_cluster_that_has_just_grown_to_five_outlives_two_of_its_first_nodes() {
    for seed in 0..SEEDS {
        World::run(seed, async |world| lose_once_healthy(&grow(&world, 3, 5).await, 5, &[1, 2]).await);
    }
}
