//! Nodes that share racks.

use std::sync::Arc;

use cairn_core::NodeId;
use cairn_ledger::Command;
use cairn_sim::{TestCluster, Tree};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{MINUTE, Racks, each_seed, first, healthy_with, in_racks, ms, outlive};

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

/// A full node has kept room for the log.
#[test]
fn the_ledger_outlives_a_rack_once_healthy_after_a_drain_in_a_full_rack() {
    each_seed(3, async |world| {
        let mut blueprint =
            in_racks(9, &Arc::new(Mutex::new((1..=9).map(|node| (node, node % 3)).collect())));
        let place = blueprint.configure.clone();
        blueprint.configure = Arc::new(move |config| {
            place(config);
            config.store.capacity_bytes = (config.ledger.node.0 % 3 == 0).then_some(0);
        });
        let cluster = TestCluster::start(&world, blueprint).await;
        sleep(ms(5000)).await;
        assert_eq!(cluster.ledger().map().members().filter(|node| node.full).count(), 3);
        cluster.admin.ledger.submit(Command::Drain(NodeId(3))).await.unwrap();
        let status = first(&cluster, MINUTE, healthy_with(8)).await.expect("the cluster becomes healthy");
        let seats = |rack| status.voters.iter().filter(|node| node.0 % 3 == rack).count();
        outlive(&cluster, if seats(1) > seats(2) { &[1, 4, 7] } else { &[2, 5, 8] }).await;
    });
}
