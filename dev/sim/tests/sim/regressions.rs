//! What the simulation has found. A seed tells the same story only until the code changes, so each finding is
//! written out.

use std::time::Duration;

use cairn_core::{ErrorKind, NodeId};
use cairn_ledger::{
    Command, NodeState,
    messages::{GetDoubts, GetStatus, NodeReport, Report},
};
use cairn_ledger_client::LedgerClient;
use cairn_node::STORE_FOLDER;
use cairn_sim::{Backup, Blueprint, TestCluster, Tree, World};
use cairn_world::Drive;
use tokio::time::{sleep, timeout};

use crate::health::unreadable::switch_off;

const MINUTE: Duration = Duration::from_secs(60);

/// Damages every shard in those of these files that are the store's, up to the sizes given.
fn rot_shards(drive: &Drive, files: Vec<(String, u64)>) {
    for (path, size) in files.into_iter().filter(|(path, _)| path.starts_with(STORE_FOLDER)) {
        (0..size).step_by(50).for_each(|offset| drive.rot(&path, offset));
    }
}

/// Destroys every shard stored so far.
async fn lose_the_store(cluster: &TestCluster) {
    for machine in cluster.machines() {
        let shards = machine.drive.files().into_iter().filter(|(path, _)| path.starts_with(STORE_FOLDER));
        shards.for_each(|(path, _)| machine.drive.lose_file(&path));
        cluster.restart(machine.id);
    }
    cluster.until("the loss is known", async || !cluster.ledger().packs().lost().is_empty()).await;
}

#[test]
fn a_drained_voter_is_removed_only_once_it_has_lost_its_seat() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let (leaving, successor) = (NodeId(1), cluster.add_node().await.unwrap());
        cluster.until("it has joined", async || cluster.ledger().map().members().count() == 4).await;
        cluster.machine(successor).process.pause();
        cluster.admin.ledger.submit(Command::Drain(leaving)).await.unwrap();
        sleep(MINUTE).await;
        let state = || cluster.ledger().map().node(leaving).unwrap().state;
        assert_eq!(state(), NodeState::Draining);

        cluster.machine(successor).process.resume();
        cluster.until("it is removed", async || state() == NodeState::Removed).await;
        assert!(!cluster.admin.ledger.ask(GetStatus).await.unwrap().voters.contains(&leaving));
    });
}

#[test]
fn a_restore_of_a_lost_chunk_and_a_doubled_one_ends() {
    (1..=10).for_each(restore_a_lost_chunk_and_a_doubled_one);
}

fn restore_a_lost_chunk_and_a_doubled_one(seed: u64) {
    World::run(seed, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let host = cluster.enrol("web1").await;
        host.back_up(&Tree::of([1])).await.unwrap();
        let lost = cluster.ledger().packs().iter().map(|(pack, _)| pack).collect::<Vec<_>>();
        let shards: Vec<_> = cluster.machines().iter().map(|machine| machine.drive.files()).collect();
        // The ledger stops offering the packs for a while, so the next backup stores file 2 again.
        let tree = Tree::of([1, 2]);
        let snapshot = host.back_up(&tree).await.unwrap();
        let doubled = cluster
            .ledger()
            .packs()
            .iter()
            .map(|(pack, _)| pack)
            .filter(|pack| !lost.contains(pack))
            .collect();
        cluster.admin.ledger.submit(Command::MarkLost(doubled)).await.unwrap();
        cluster.enrol("web2").await.back_up(&Tree::of([2])).await.unwrap();
        for (machine, mut files) in cluster.machines().iter().zip(shards) {
            // With its label rotten too, the disk would leave service, and the restore might meet no bad copy.
            files.retain(|(path, _)| path.contains("/volumes/"));
            rot_shards(&machine.drive, files);
        }
        let restored = timeout(MINUTE, host.restore(snapshot, &tree)).await.expect("the restore ends");
        assert_eq!(restored.unwrap_err().kind, ErrorKind::Corrupt);
    });
}

#[test]
fn a_lost_pack_goes_even_if_its_segment_went_with_it() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let snapshot = cluster.enrol("web1").await.back_up(&Tree::of(0..4)).await.unwrap();
        lose_the_store(&cluster).await;
        cluster.forget(vec![snapshot]).await.unwrap();
        sleep(MINUTE).await;
        cluster.collect().await.unwrap();
        assert_eq!(cluster.ledger().packs().count(), 0);
        cluster.until_healthy().await;
    });
}

#[test]
fn rot_that_is_found_before_its_pack_is_committed_is_mended() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let mut stop = world.stop_at("backup.pack_stored");
        let (_, backup) = cluster.enrol("web1").await.start_backup(Backup::from(Tree::of([1])));
        stop.reached().await;
        let drive = cluster.machine(NodeId(1)).drive;
        rot_shards(&drive, drive.files());
        let writer = cluster.ledger().writers().next().unwrap().clone();
        let pack = [(cairn_core::ObjectId::new(writer.id, 0), writer.groups[0].id)];
        let survey = async || cluster.admin.objects.survey(&pack, true).await.unwrap()[0];
        assert_eq!(survey().await.rotten, 1);
        sleep(MINUTE).await;

        drop(stop);
        backup.await.unwrap().unwrap();
        cluster.until("the shard is mended", async || survey().await.is_complete()).await;
    });
}

#[test]
fn a_pack_that_is_rotten_while_its_segment_is_rebuilt_counts_again_when_it_returns() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(1..4));
        let snapshot = host.back_up(&tree).await.unwrap();
        let machine = cluster.machine(NodeId(1));
        let sound = machine.drive.image();

        // The segment is swapped out before the node's own repair can call the pack lost.
        let mut stop = world.stop_at("consolidate.swapped");
        rot_shards(&machine.drive, machine.drive.files());
        stop.reached().await.crash();
        machine.drive.roll_back(&machine.drive.image().with_folder_of(&sound, STORE_FOLDER));
        cluster.restart(machine.id);
        cluster.until("the snapshot restores", async || host.restore(snapshot, &tree).await.is_ok()).await;
    });
}

/// No pack is lost and no index server restarts, so nothing reads the segment.
#[test]
fn a_segment_that_alone_has_lost_every_copy_is_rebuilt() {
    World::run(1, async |world| {
        let mut blueprint = Blueprint { disks: 1, ..Blueprint::new(12) };
        blueprint.settings.code = "1+1".parse().unwrap();
        let cluster = TestCluster::start(&world, blueprint).await;
        let host = cluster.enrol("web1").await;
        for night in 0..2 {
            host.back_up(&Tree::of(night * 8..night * 8 + 8)).await.unwrap();
        }
        sleep(MINUTE * 60).await;
        let ledger = cluster.ledger();
        let mut segments = ledger.segments().iter().map(|segment| segment.object);
        let segment =
            segments.find(|segment| ledger.packs().groups().all(|group| group != segment.group)).unwrap();
        let holders = ledger.map().group(segment.group).unwrap().nodes();
        let disks = Vec::from_iter(holders.map(|node| cluster.machine(node).disks[0].clone()));
        // Both are pulled first. Otherwise the first node to notice would get the segment back from the other's SSD.
        disks.iter().for_each(|disk| disk.set_mounted(false));
        sleep(MINUTE / 6).await;
        disks.iter().for_each(|disk| disk.swap_for(&Default::default()));
        cluster.until("it is replaced", async || cluster.ledger().segments().get(segment.id).is_none()).await;
        cluster.until_healthy().await;
        assert!(cluster.ledger().packs().lost().is_empty());
    });
}

/// The two had the only other copies of the last commit, and the leader is cut off while they start.
#[test]
fn two_voters_that_return_with_old_disks_together_lose_no_commit_unnoticed() {
    for seed in 0..6 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
            let status = cluster.admin.ledger.ask(GetStatus).await.unwrap();
            let followers = status.voters.iter().filter(|&&voter| voter != status.leader);
            let followers = Vec::from_iter(followers.map(|&voter| cluster.machine(voter)));
            let ((old, behind), leader) = (followers.split_at(2), cluster.machine(status.leader));
            let images = Vec::from_iter(old.iter().map(|machine| machine.drive.image()));
            let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
            let snapshot = host.back_up(&tree).await.unwrap();
            behind.iter().for_each(|machine| world.net().isolate(machine.process.name()));
            cluster.enrol("last").await;

            world.net().heal();
            world.net().isolate(leader.process.name());
            for (machine, image) in old.iter().zip(&images) {
                machine.process.crash();
                machine.drive.roll_back(image);
                cluster.restart(machine.id);
            }
            sleep(MINUTE).await;
            world.net().heal();
            sleep(MINUTE).await;
            if !cluster.ledger().hosts().iter().any(|host| host.name == "last") {
                assert!(cluster.admin.ledger.ask(GetStatus).await.unwrap().summary.halted, "seed {seed}");
                assert_eq!(cluster.recover(true).await, Ok(vec![]));
            }
            host.restore(snapshot, &tree).await.unwrap();
        });
    }
}

#[test]
fn a_late_copy_of_a_report_does_not_make_a_node_full_again() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let earlier = cluster.admin.ledger.ask(GetStatus).await.unwrap().reports;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..20));
        sleep(MINUTE).await;
        let repeat = async {
            loop {
                for (&node, report) in &earlier {
                    let sender =
                        LedgerClient::new(cluster.machine(node).process.env(), cluster.admin.ledger.seeds());
                    sender
                        .ask(Report(NodeReport { full: true, free_bytes: 0, ..report.clone() }))
                        .await
                        .unwrap();
                }
                assert!(cluster.ledger().map().members().all(|node| !node.full));
            }
        };
        let back_up = async {
            sleep(MINUTE / 6).await;
            host.back_up(&tree).await.unwrap()
        };
        assert_eq!(earlier.len(), 3);
        tokio::select! {
            biased;
            snapshot = back_up => host.restore(snapshot, &tree).await.unwrap(),
            () = repeat => {}
        }
    });
}

/// With two nodes away, every pack needs the shard that the third has lost.
#[test]
fn no_pack_is_taken_on_trust_while_a_node_with_a_new_disk_counts_its_shards() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
            cluster.enrol("web1").await.back_up(&Tree::of(0..20)).await.unwrap();
            let packs = Vec::from_iter(cluster.ledger().packs().iter().map(|(pack, _)| pack));
            let away = [4, 5, 6].map(|node| cluster.machine(NodeId(node)));
            away.iter().for_each(|machine| machine.process.crash());
            let is_up = |node| cluster.ledger().map().is_up(node);
            cluster.until("they are down", async || !away.iter().any(|machine| is_up(machine.id))).await;

            let emptied = &away[0];
            let shards = emptied.drive.files().into_iter().filter(|(path, _)| path.starts_with(STORE_FOLDER));
            shards.for_each(|(path, _)| emptied.drive.lose_file(&path));
            cluster.restart(emptied.id);
            cluster.machine(emptied.id).process.set_work_delay(MINUTE / 60);
            let began = world.elapsed();
            while world.elapsed() - began < MINUTE / 2 {
                let doubts = cluster.admin.ledger.ask(GetDoubts(packs.clone())).await.unwrap();
                assert!(doubts.touch_stored_data, "seed {seed}, after {:?}", world.elapsed() - began);
                sleep(MINUTE / 6000).await;
            }
            assert!(is_up(emptied.id));
        });
    }
}

/// Seeds 912, 1727, 2000 and 2504. The wait for the nodes was one lease, which may be seconds.
#[test]
fn a_collection_outlasts_half_a_minute_without_more_nodes_than_the_code_bears() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint { disks: 1, ..Blueprint::new(1) }).await;
        cluster.enrol("web").await.back_up(&Tree::of(0..20)).await.unwrap();
        let disk = &cluster.machine(NodeId(1)).disks[0];
        disk.set_mounted(false);
        cluster.until("it is down", async || !cluster.ledger().map().is_up(NodeId(1))).await;
        let (collected, ()) = tokio::join!(cluster.collect(), async {
            sleep(MINUTE / 2).await;
            disk.set_mounted(true);
        });
        collected.unwrap();
    });
}

/// Seed 1248. Two nodes are too small for a shard, though not full, and one of the two large ones is down.
#[test]
fn a_store_is_not_called_full_while_a_node_with_room_is_only_down() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let configure = |config: &mut cairn_node::Config| {
                config.store.capacity_bytes = (config.ledger.node.0 <= 2).then_some(512 << 10);
            };
            let mut blueprint = Blueprint { configure: std::sync::Arc::new(configure), ..Blueprint::new(4) };
            blueprint.settings.code = "2+1".parse().unwrap();
            let cluster = TestCluster::start(&world, blueprint).await;
            let (host, tree) = (cluster.enrol("web").await, Tree::of([Tree::HUGE_FILE]));
            switch_off(&cluster, &[NodeId(4)]).await;
            let (saved, ()) = tokio::join!(host.back_up(&tree), async {
                sleep(MINUTE / 6).await;
                cluster.restart(NodeId(4));
            });
            host.restore(saved.unwrap(), &tree).await.unwrap();
        });
    }
}
