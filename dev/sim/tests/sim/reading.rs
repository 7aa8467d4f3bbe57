//! What a restore of an aged snapshot asks of the nodes.

use cairn_sim::{Blueprint, TestCluster, Tree, World};

#[test]
fn files_of_many_nights_in_every_folder_cost_requests_by_the_pack_and_not_by_the_folder() {
    const NIGHTS: u64 = 4;
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let host = cluster.enrol("web1").await;
        // Each night adds one file to each of 200 folders.
        let tree_of = |nights: u64| {
            Tree((0..200).map(|folder| (0..nights).map(|night| night * 200 + folder).collect()).collect())
        };
        for night in 1..NIGHTS {
            host.back_up(&tree_of(night)).await.unwrap();
        }
        let snapshot = host.back_up(&tree_of(NIGHTS)).await.unwrap();
        let reads = || world.net().calls().get("store.read").copied().unwrap_or(0);
        let (before, packs) = (reads(), cluster.ledger().packs().iter().count());
        host.restore(snapshot, &tree_of(NIGHTS)).await.unwrap();
        // Each pack has four data shards. The root and the folders take a request or two each.
        assert!(reads() - before <= 4 * packs + 4, "{} requests for {packs} packs", reads() - before);
    });
}

#[test]
fn a_restore_waits_out_four_minutes_without_enough_nodes() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(9)).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..40));
        let snapshot = host.back_up(&tree).await.unwrap();
        // The first three are voters, so the ledger keeps its quorum.
        let down = || (4..=9).map(cairn_core::NodeId);
        down().for_each(|node| cluster.machine(node).process.crash());
        let back = async {
            tokio::time::sleep(std::time::Duration::from_secs(240)).await;
            down().for_each(|node| cluster.restart(node));
        };
        tokio::join!(host.restore(snapshot, &tree), back).0.unwrap();
    });
}
