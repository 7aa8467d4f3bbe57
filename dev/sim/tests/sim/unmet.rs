//! The list of snapshots is in doubt while old disks and silent nodes may hide a confirmed backup (rule 20).

use std::time::Duration;

use cairn_collect::{Options, collect};
use cairn_core::NodeId;
use cairn_ledger::{
    Command,
    successors::{GiveUpOn, WhoMayKnowMore},
};
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::sleep;

use crate::successors::stop;

/// Starts these nodes, and gives the others time to hear of it.
async fn start(cluster: &TestCluster, nodes: &[u32]) {
    nodes.iter().for_each(|&node| cluster.restart(NodeId(node)));
    sleep(Duration::from_secs(20)).await;
}

async fn doubts(cluster: &TestCluster) -> Vec<String> {
    cluster.admin.ledger.ask(WhoMayKnowMore).await.unwrap()
}

#[test]
fn a_list_that_two_old_disks_have_shortened_is_in_doubt() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(5)).await;
        let host = cluster.enrol("web").await;
        host.back_up(&Tree::of(0..4)).await.unwrap();
        stop(&cluster, &[1, 2]);
        let images = [3, 4].map(|node| cluster.machine(NodeId(node)).drive).map(|it| (it.image(), it));
        let confirmed = host.back_up(&Tree::of(4..8)).await.unwrap();
        stop(&cluster, &[3, 4, 5]);
        images.iter().for_each(|(image, drive)| drive.roll_back(image));
        start(&cluster, &[1, 2, 3, 4]).await;
        let cluster = cluster.reconnected();
        assert_eq!(doubts(&cluster).await, ["node5"]);
        // The dead node may be further ahead than the four, so `cluster.ledger()` could be its copy.
        let leader = cluster.leader().expect("the four go on");
        assert!(leader.replica().unwrap().read().snapshots().get(confirmed).is_none());
    });
}

#[test]
fn a_power_cut_with_a_dead_node_leaves_doubts_only_in_a_small_cluster_until_it_is_back_or_drained() {
    for (nodes, comes_back) in [(5, true), (5, false), (6, false)] {
        World::run(1, async |world| {
            let mut blueprint = Blueprint::new(nodes);
            blueprint.settings.code = "2+2".parse().unwrap();
            let (cluster, all) =
                (TestCluster::start(&world, blueprint).await, Vec::from_iter(1..=nodes as u32));
            stop(&cluster, &all);
            start(&cluster, &all[1..]).await;
            assert_eq!(doubts(&cluster).await.len(), usize::from(nodes == 5));
            match comes_back {
                true => start(&cluster, &[1]).await,
                false => drop(cluster.admin.ledger.submit(Command::Drain(NodeId(1))).await.unwrap()),
            }
            assert!(doubts(&cluster).await.is_empty());
        });
    }
}

#[test]
fn restarts_before_a_nodes_death_leave_no_doubts_and_nor_does_a_single_one_after_it() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(5)).await;
        for node in 1..=5 {
            start(&cluster, &[node]).await;
        }
        let leader = cluster.leader().unwrap().id.0;
        stop(&cluster, &[leader]);
        assert!(doubts(&cluster).await.is_empty());
        start(&cluster, &[leader % 5 + 1]).await;
        assert!(doubts(&cluster).await.is_empty());
        start(&cluster, &[(leader + 1) % 5 + 1]).await;
        assert_eq!(doubts(&cluster).await, [format!("node{leader}")]);
    });
}

#[test]
fn collection_waits_in_a_doubt_that_no_new_node_ends_until_the_admin_gives_the_silent_node_up() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(5)).await;
        let forgotten = cluster.enrol("web").await.back_up(&Tree::of(0..4)).await.unwrap();
        cluster.admin.ledger.submit(Command::Forget(vec![forgotten])).await.unwrap();
        stop(&cluster, &[1, 2, 3, 4, 5]);
        start(&cluster, &[2, 3, 4, 5]).await;
        cluster.add_node().await.unwrap();
        sleep(Duration::from_secs(20)).await;
        assert_eq!(doubts(&cluster).await, ["node1"]);
        let options = Options { grace: Some(Duration::ZERO), ..Options::default() };
        let refusal = collect(&cluster.admin.ledger, options, |_| {}).await.map(drop).unwrap_err();
        assert!(refusal.message.contains("cairn node give-up"), "{refusal}");

        cluster.admin.ledger.ask(GiveUpOn(NodeId(1))).await.unwrap();
        assert!(doubts(&cluster).await.is_empty());
        assert!(collect(&cluster.admin.ledger, options, |_| {}).await.unwrap().packs_retired > 0);
    });
}
