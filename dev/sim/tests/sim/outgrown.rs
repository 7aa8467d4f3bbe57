//! An image of the first node from before the cluster grew, with backups in it.

use std::time::Duration;

use cairn_core::{Code, NodeId};
use cairn_ledger::Command;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

fn stop(cluster: &TestCluster, nodes: &[u32]) {
    nodes.iter().for_each(|&node| cluster.machine(NodeId(node)).process.lose_power());
}

async fn start(cluster: &TestCluster, nodes: &[u32]) {
    nodes.iter().for_each(|&node| cluster.restart(NodeId(node)));
    sleep(SECOND * 5).await;
}

async fn grow(cluster: &TestCluster, nodes: u32) {
    for _ in 0..nodes {
        let added = cluster.add_node().await.unwrap();
        cluster.until("it has joined", async || cluster.ledger().map().is_active(added)).await;
        cluster.until_healthy().await;
    }
}

#[test]
fn an_image_of_the_first_node_with_backups_gives_way_unless_it_has_confirmed_another() {
    for seed in 0..12 {
        World::run(seed, async |world| {
            let (others, has_confirmed) = (Vec::from_iter(2..=[3, 6][seed as usize % 2]), seed % 3 == 0);
            let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
            let (host, trees) = (cluster.enrol("web").await, [0..8, 8..16, 16..24].map(Tree::of));
            let early = cluster.enrol("early").await;
            let mut saved = vec![(early.back_up(&trees[0]).await.unwrap(), &early, &trees[0])];
            sleep(SECOND * 5).await;
            let image = cluster.machine(NodeId(1)).drive.image();
            grow(&cluster, others.len() as u32).await;
            cluster.admin.ledger.submit(Command::SetCode(Code { data: 1, parity: 2 })).await.unwrap();
            saved.push((early.back_up(&trees[1]).await.unwrap(), &early, &trees[1]));
            cluster.until_healthy().await;
            stop(&cluster, &[1]);
            stop(&cluster, &others);
            cluster.machine(NodeId(1)).drive.roll_back(&image);
            start(&cluster, &[1]).await;
            if has_confirmed {
                host.back_up(&trees[2]).await.unwrap();
                stop(&cluster, &[1]);
                start(&cluster, &[1]).await;
            }
            start(&cluster, &others).await;
            if has_confirmed {
                let first = || cluster.machine(NodeId(1)).replica().map(|replica| replica.read().is_halted());
                return cluster.until("the image halts", async || first() == Some(true)).await;
            }
            cluster.reconnected().until_healthy().await;
            for (snapshot, host, tree) in saved {
                host.restore(snapshot, tree).await.unwrap();
            }
            host.back_up(&trees[2]).await.unwrap();
        });
    }
}

#[test]
fn a_first_node_whose_data_disk_showed_its_image_old_removes_shards_again_once_it_has_given_way() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint { disks: 1, ..Blueprint::new(1) }).await;
        let (host, first) = (cluster.enrol("web").await, NodeId(1));
        let mut saved = vec![host.back_up(&Tree::of(0..8)).await.unwrap()];
        sleep(SECOND * 5).await;
        let image = cluster.machine(first).drive.image();
        grow(&cluster, 2).await;
        cluster.admin.ledger.submit(Command::SetCode(Code { data: 1, parity: 2 })).await.unwrap();
        saved.push(host.back_up(&Tree::of(8..16)).await.unwrap());
        cluster.until_healthy().await;
        stop(&cluster, &[1, 2, 3]);
        cluster.machine(first).drive.roll_back(&image);
        start(&cluster, &[1]).await;
        start(&cluster, &[2, 3]).await;
        let cluster = cluster.reconnected();
        cluster.until_healthy().await;
        let packs = Vec::from_iter(cluster.ledger().packs().iter());
        cluster.forget(saved).await.unwrap();
        cluster.collect().await.unwrap();
        let left = cluster.admin.objects.survey(&packs, false).await.unwrap();
        assert!(!left.is_empty() && left.iter().all(|pack| pack.sound == 0), "{left:?}");
    });
}

/// The image has a backup whose index it has yet to consolidate, and does that under a number which the others gave to a host.
#[test]
fn an_image_that_has_only_run_jobs_of_its_own_gives_way_and_drops_what_they_wrote() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
            let (host, first, trees) = (cluster.enrol("web").await, NodeId(1), [0..8, 8..16].map(Tree::of));
            let early = host.back_up(&trees[0]).await.unwrap();
            let (image, last_shared) = (cluster.machine(first).drive.image(), cluster.ledger().last_writer());
            host.restore(early, &trees[0]).await.unwrap();
            grow(&cluster, 5).await;
            cluster.admin.ledger.submit(Command::SetCode(Code { data: 1, parity: 2 })).await.unwrap();
            let late = host.back_up(&trees[1]).await.unwrap();
            cluster.until_healthy().await;
            stop(&cluster, &[1, 2, 3, 4, 5, 6]);
            cluster.machine(first).drive.roll_back(&image);
            start(&cluster, &[1]).await;
            let own = || cluster.machine(first).replica().unwrap().read().clone();
            let has_written = async || own().kept_listings().any(|(_, id, _)| id.writer() > last_shared);
            cluster.until("the image has stored a segment", has_written).await;

            start(&cluster, &[2, 3, 4, 5, 6]).await;
            cluster.reconnected().until_healthy().await;
            for (snapshot, tree) in [early, late].into_iter().zip(&trees) {
                host.restore(snapshot, tree).await.unwrap();
            }
            host.back_up(&Tree::of(16..24)).await.unwrap();
        });
    }
}

#[test]
fn a_change_on_an_image_without_backups_is_kept_or_halts_the_ledger() {
    // After many changes, the others no longer have a deed in common with the image.
    for later_changes in [0, 1100] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
            cluster.enrol("stolen").await;
            let image = cluster.machine(NodeId(1)).drive.image();
            for bytes in 1..=later_changes {
                let quota = Command::SetQuota { host: "stolen".into(), bytes: Some(bytes) };
                cluster.admin.ledger.submit(quota).await.unwrap();
            }
            grow(&cluster, 2).await;
            stop(&cluster, &[1, 2, 3]);
            cluster.machine(NodeId(1)).drive.roll_back(&image);
            start(&cluster, &[1]).await;
            cluster.reconnected().admin.ledger.submit(Command::RevokeHost("stolen".into())).await.unwrap();
            start(&cluster, &[2, 3]).await;
            sleep(SECOND * 30).await;
            let ledger = cluster.machine(NodeId(1)).replica().unwrap().copy();
            let is_kept = ledger.hosts().named("stolen").unwrap().revoked;
            assert!(is_kept || ledger.is_halted());
        });
    }
}

#[test]
#[should_panic = "open bug change-on-old-image-halts-ledger"]
fn a_change_on_an_old_image_halts_nothing() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        cluster.enrol("web").await;
        let image = cluster.machine(NodeId(1)).drive.image();
        grow(&cluster, 2).await;
        stop(&cluster, &[1, 2, 3]);
        cluster.machine(NodeId(1)).drive.roll_back(&image);
        start(&cluster, &[1]).await;
        cluster.reconnected().admin.ledger.submit(Command::RevokeHost("web".into())).await.unwrap();
        start(&cluster, &[2, 3]).await;
        sleep(SECOND * 30).await;
        let ledger = cluster.machine(NodeId(1)).replica().unwrap().copy();
        assert!(!ledger.is_halted(), "open bug change-on-old-image-halts-ledger");
    });
}
