//! Nodes that share racks.

use std::sync::Arc;

use cairn_core::NodeId;
use cairn_sim::{TestCluster, Tree};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{MINUTE, Racks, each_seed, first, healthy_with, in_racks, ms, outlive};

#[test]
fn a_backup_made_while_a_rack_was_down_outlives_another_rack_once_healthy() {
    each_seed(3, async |world| {
        let racks: Racks = Arc::new(Mutex::new((1..=9).map(|node| (node, node % 3)).collect()));
        let cluster = TestCluster::start(&world, in_racks(9, &racks)).await;
        sleep(ms(5000)).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
        [3, 6, 9].into_iter().for_each(|node| cluster.machine(NodeId(node)).process.lose_power());
        sleep(ms(10_000)).await;
        let snapshot = host.back_up(&tree).await.unwrap();
        [3, 6, 9].into_iter().for_each(|node| cluster.restart(NodeId(node)));
        sleep(MINUTE * 10).await;
        first(&cluster, MINUTE, healthy_with(9)).await.expect("the cluster becomes healthy");
        outlive(&cluster, &[1, 4, 7]).await;
        timeout(MINUTE * 10, host.restore(snapshot, &tree)).await.expect("it ends").expect("it restores");
    });
}

#[test]
fn six_nodes_outlive_a_rack_once_healthy_after_a_change_of_domains() {
    each_seed(40, async |world| {
        let racks: Racks = Arc::new(Mutex::new((1..=6).map(|node| (node, (node - 1) / 3)).collect()));
        let cluster = TestCluster::start(&world, in_racks(6, &racks)).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
        sleep(ms(5000)).await;
        let snapshot = host.back_up(&tree).await.unwrap();
        for node in [3, 6] {
            racks.lock().insert(node, 2);
            cluster.restart(NodeId(node));
            first(&cluster, MINUTE, healthy_with(6)).await.expect("the cluster becomes healthy");
        }
        let lost = world.dice().pick([[1, 2], [4, 5], [3, 6]]).unwrap();
        outlive(&cluster, &lost).await;
        host.restore(snapshot, &tree).await.unwrap();
    });
}
