//! Disks that die, hang, vanish and return while their nodes serve.

use std::{sync::Arc, time::Duration};

use cairn_core::{NodeId, ObjectKind, ObjectRef};
use cairn_ledger::{
    Command, Role,
    messages::{DiskState, GetStatus, NodeReport, Status},
};
use cairn_ledger_client::Lease;
use cairn_ledger_policy::Assess;
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
use cairn_store_client::ObjectWriter;
use cairn_store_disk::ShardStore;
use cairn_world::{Drive, Image};
use tokio::time::{Instant, sleep};

use super::{MINUTE, each_seed, first};
use crate::salvage::Casualty;

const NODE: NodeId = NodeId(6);
/// The node of a cluster of one, where no repair hides a loss.
const LONE: NodeId = NodeId(1);
const SECOND: Duration = Duration::from_secs(1);

/// A cluster with snapshots on every disk.
struct Filled {
    cluster: TestCluster,
    host: Host,
    snapshots: Vec<(cairn_core::SnapshotId, Tree)>,
}

impl Filled {
    async fn new(world: &World, nodes: usize, disks: usize) -> Self {
        let mut blueprint = Blueprint { disks, ..Blueprint::new(nodes) };
        blueprint.settings.lease = MINUTE * 60;
        let cluster = TestCluster::start(world, blueprint).await;
        let mut filled = Self { host: cluster.enrol("web").await, cluster, snapshots: Vec::new() };
        filled.back_up(8).await;
        filled
    }

    async fn back_up(&mut self, times: usize) {
        for _ in 0..times {
            let first = self.snapshots.len() as u64 * 20;
            let tree = Tree::of(first..first + 20);
            self.snapshots.push((self.host.back_up(&tree).await.unwrap(), tree));
        }
        // Consolidation and the sweep come to rest.
        sleep(MINUTE).await;
    }

    fn disk(&self, node: NodeId, number: usize) -> Drive {
        self.cluster.machine(node).disks[number].clone()
    }

    async fn report(&self) -> NodeReport {
        self.report_of(NODE).await
    }

    async fn report_of(&self, node: NodeId) -> NodeReport {
        self.cluster.admin.ledger.ask(GetStatus).await.unwrap().reports[&node].clone()
    }

    async fn until_disks_are(&self, states: &[DiskState]) {
        let are = |status: &Status| {
            let shown = status.reports.get(&NODE).into_iter().flat_map(|report| &report.disks);
            status.is_healthy() && shown.map(|disk| &disk.state).eq(states)
        };
        assert!(first(&self.cluster, MINUTE, are).await.is_some(), "{:?}", self.report().await);
    }

    async fn assert_restores(&self) {
        for (snapshot, tree) in &self.snapshots {
            self.host.restore(*snapshot, tree).await.unwrap();
        }
    }

    async fn assert_complete(&self) {
        let ledger = self.cluster.ledger();
        let kept: Vec<_> =
            ledger.kept_listings().map(|(_, id, group)| (id, group)).chain(ledger.packs().iter()).collect();
        for count in self.cluster.admin.objects.survey(&kept, true).await.unwrap() {
            assert!(count.is_complete(), "{count:?}");
        }
    }
}

fn volume_bytes(drive: &Drive) -> u64 {
    drive.files().iter().filter(|(path, _)| path.ends_with(".volume")).map(|(_, size)| size).sum()
}

fn volumes(drive: &Drive) -> Vec<String> {
    drive.files().into_iter().map(|(path, _)| path).filter(|path| path.ends_with(".volume")).collect()
}

fn has_failed(node: NodeId) -> impl Fn(&Status) -> bool {
    move |status| {
        let says_so = status.reports.get(&node).is_some_and(|report| report.failure().is_some());
        says_so && !status.is_healthy() && status.map.node(node).is_some_and(|node| !node.up)
    }
}

#[test]
fn an_idle_node_whose_disk_fails_shows_as_failed_and_is_rebuilt_around() {
    // A hang gets the patience that an absence gets.
    type Fault = fn(&cairn_sim::Machine);
    let faults: [(Fault, u32); 4] = [
        (|machine| machine.drive.die(), 0),
        (|machine| machine.drive.fail_syncs(usize::MAX), 0),
        (|machine| machine.drive.run_out_of_inodes(), 0),
        (|machine| machine.process.set_work_delay(MINUTE * 1_000_000), 30),
    ];
    for (fault, minutes) in faults {
        each_seed(2, async |world| {
            let mut filled = Filled::new(&world, 7, 0).await;
            fault(&filled.cluster.machine(NODE));
            assert!(first(&filled.cluster, SECOND * 35, has_failed(NODE)).await.is_some());
            let is_spared =
                |status: &Status| status.map.groups.iter().all(|group| group.slot_of(NODE).is_none());
            if minutes > 0 {
                sleep(MINUTE * (minutes - 1)).await;
                assert!(first(&filled.cluster, SECOND, is_spared).await.is_none());
                sleep(MINUTE * 3).await;
            }
            assert!(first(&filled.cluster, MINUTE * 2, is_spared).await.is_some());
            filled.back_up(1).await;
            filled.assert_complete().await;
        });
    }
}

#[test]
fn a_node_whose_disks_appear_minutes_after_its_start_keeps_its_slots() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 7, 2).await;
        let (groups, machine) = (filled.cluster.ledger().map().groups.clone(), filled.cluster.machine(NODE));
        machine.process.crash();
        machine.disks.iter().for_each(|drive| drive.set_mounted(false));
        filled.cluster.restart(NODE);
        assert!(first(&filled.cluster, MINUTE, has_failed(NODE)).await.is_some());
        sleep(MINUTE * 5).await;
        machine.disks.iter().for_each(|drive| drive.set_mounted(true));
        filled.until_disks_are(&[DiskState::Up; 2]).await;
        assert!(filled.cluster.ledger().map().groups.starts_with(&groups));
    });
}

#[test]
fn nodes_that_all_run_out_of_inodes_lose_nothing_and_return_once_mended() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 6, 2).await;
        let drives: Vec<_> =
            filled.cluster.machines().into_iter().flat_map(|machine| machine.disks).collect();
        drives.iter().for_each(Drive::run_out_of_inodes);
        assert!(first(&filled.cluster, MINUTE, has_failed(NODE)).await.is_some());
        filled.cluster.restart(NODE);
        sleep(MINUTE).await;
        assert!(filled.cluster.ledger().packs().lost().is_empty());
        filled.assert_restores().await;
        drives.iter().for_each(Drive::mend);
        filled.until_disks_are(&[DiskState::Up; 2]).await;
        filled.assert_complete().await;
    });
}

#[test]
fn a_spare_whose_disk_fails_or_is_wholly_full_holds_up_no_change_of_voters() {
    let faults: [fn(&Drive); 3] = [
        |drive| drive.fail_syncs(usize::MAX),
        |drive| drive.fail_syncs_for_space(usize::MAX),
        |drive| drive.set_capacity(Some(0)),
    ];
    for fault in faults {
        each_seed(2, async |world| {
            // Node 6 shares the rack of node 1, and node 7 that of node 2. So node 6 is the best successor of node 1.
            let configure = |config: &mut cairn_node::Config| {
                config.spec.domain = format!("node{}", (config.ledger.node.0 - 1) % 5 + 1);
            };
            let mut blueprint = Blueprint { configure: Arc::new(configure), ..Blueprint::new(7) };
            blueprint.settings.code = "1+2".parse().unwrap();
            let cluster = TestCluster::start(&world, blueprint).await;
            sleep(SECOND * 5).await;
            assert!(!cluster.admin.ledger.ask(GetStatus).await.unwrap().voters.contains(&NODE));
            fault(&cluster.machine(NODE).drive);
            cluster.admin.ledger.submit(Command::Drain(NodeId(1))).await.unwrap();
            let has_left = |status: &Status| !status.voters.contains(&NodeId(1));
            assert!(first(&cluster, MINUTE, has_left).await.is_some());
        });
    }
}

#[test]
fn only_what_a_dead_disk_held_is_rebuilt_and_its_return_leaves_one_copy() {
    each_seed(3, async |world| {
        let filled = Filled::new(&world, 6, 3).await;
        let held = || [0, 1, 2].map(|number| volume_bytes(&filled.disk(NODE, number)));
        let before = held();
        assert!(
            before.iter().all(|&bytes| bytes > 0) && volume_bytes(&filled.cluster.machine(NODE).drive) == 0
        );
        filled.disk(NODE, 0).die();
        filled.until_disks_are(&[DiskState::Failed, DiskState::Up, DiskState::Up]).await;
        filled.assert_complete().await;
        let [_, second, third] = held();
        assert!(second + third <= before.iter().sum());

        filled.disk(NODE, 0).revive();
        filled.until_disks_are(&[DiskState::Up; 3]).await;
        sleep(MINUTE).await;
        // A shelf leaves up to 16 KiB of garbage alone, or a few percent.
        assert!(held().iter().sum::<u64>() <= before.iter().sum::<u64>() * 104 / 100 + 3 * (16 << 10));
        filled.assert_complete().await;
    });
}

/// A disk brings such shards back if it was away while its node gave up one slot of a group and took another.
#[test]
fn a_shard_of_a_former_slot_does_not_hide_the_right_one_on_another_disk() {
    each_seed(1, async |world| {
        let filled = Filled::new(&world, 6, 2).await;
        let (cluster, env) = (&filled.cluster, &filled.cluster.admin.env);
        let open = async |drive: Drive| ShardStore::open(env, drive.mount()).await.unwrap();
        let mut strays = Vec::new();
        for store in [open(filled.disk(LONE, 0).copy()).await, open(filled.disk(LONE, 1).copy()).await] {
            for header in store.list(.., usize::MAX).into_iter().filter(|header| header.code.data > 1) {
                let payload = store.read(vec![(header, 0..header.payload_len())]).await.remove(0).unwrap();
                strays.push((header, header.frame(&payload)));
            }
        }
        assert!(strays.len() >= 8, "{}", strays.len());

        // They are too many for repair to rebuild what is hidden.
        let nodes = [2, 3, 4, 5, 6].map(NodeId);
        for node in nodes {
            cluster.machine(node).process.crash();
            for store in [open(filled.disk(node, 0)).await, open(filled.disk(node, 1)).await] {
                for (header, body) in strays.iter().filter(|(it, _)| store.find(it.object.id).is_none()) {
                    store.put(*header, body.clone()).await.unwrap();
                }
            }
        }
        nodes.into_iter().for_each(|node| cluster.restart(node));
        sleep(MINUTE).await;
        filled.assert_complete().await;
        cluster.until_healthy().await;
        filled.assert_restores().await;
    });
}

#[test]
fn failed_nodes_are_not_called_full_while_room_is_kept_for_a_loss() {
    each_seed(1, async |world| {
        let filled = Filled::new(&world, 6, 1).await;
        for node in [3, 4, 5].map(NodeId) {
            let disk = filled.disk(node, 0);
            filled.cluster.machine(node).process.crash();
            volumes(&disk).iter().for_each(|path| disk.lose_file(path));
            filled.cluster.restart(node);
        }
        let keeps_room = |status: &Status| status.claimed_bytes > 0;
        assert!(first(&filled.cluster, MINUTE, keeps_room).await.is_some());
        filled.disk(NODE, 0).die();
        assert!(first(&filled.cluster, MINUTE, has_failed(NODE)).await.is_some());
        sleep(SECOND).await;
        let status = filled.cluster.admin.ledger.ask(GetStatus).await.unwrap();
        assert!(keeps_room(&status));
        assert_eq!(status.map.members().filter(|node| node.full).count(), 0);
    });
}

#[test]
fn a_disk_that_returns_damaged_displaces_no_rebuilt_shard() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 6, 3).await;
        // This puts every shard in a table, so that loading the disk reads none of them.
        filled.cluster.restart(NODE);
        sleep(MINUTE).await;
        let disk = filled.disk(NODE, 0);
        disk.die();
        filled.until_disks_are(&[DiskState::Failed, DiskState::Up, DiskState::Up]).await;
        for (path, size) in disk.files().into_iter().filter(|(path, _)| path.ends_with(".volume")) {
            (0..size).step_by(1000).for_each(|offset| disk.rot(&path, offset));
        }
        disk.revive();
        filled.until_disks_are(&[DiskState::Up; 3]).await;
        sleep(MINUTE).await;
        filled.assert_complete().await;
    });
}

#[test]
fn every_disk_can_be_replaced_in_turn_under_open_writers() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 6, 2).await;
        let (cluster, casualty) = (&filled.cluster, Casualty::on(&filled.cluster).await);
        let lease = Lease::open(&cluster.admin.ledger, Role::Maintenance).await.unwrap();
        let output = ObjectWriter::new(&cluster.admin.objects, &lease, None);
        let mut uncommitted: Vec<ObjectRef> = Vec::new();
        for (node, number) in (1..=6).map(NodeId).flat_map(|node| [(node, 0), (node, 1)]) {
            uncommitted.push(
                output.put(ObjectKind::Pack, 200_000, |_| vec![vec![7; 200_000].into()]).await.unwrap(),
            );
            filled.disk(node, number).swap_for(&Image::default());
            sleep(SECOND).await;
            cluster.until_healthy().await;
            let counts = cluster.admin.objects.count_shards(&uncommitted, true).await.unwrap();
            assert!(counts.iter().all(|count| count.is_complete()), "{counts:?}");
            sleep(SECOND * 5).await;
        }
        cluster.admin.ledger.submit(Command::Close(casualty.writer)).await.unwrap();
        lease.close().await.unwrap();
        casualty.assert_salvaged(cluster).await;
        filled.assert_restores().await;
    });
}

/// Salvage takes a witness's lack of a shard for proof that the pack was never acknowledged.
#[test]
fn a_node_that_has_lost_a_disk_is_no_witness() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 6, 2).await;
        let (cluster, casualty) = (&filled.cluster, Casualty::on(&filled.cluster).await);
        filled.disk(NODE, 0).swap_for(&Image::default());
        sleep(SECOND * 5).await;
        let mut stop = world.stop_at("salvage.sealed");
        cluster.admin.ledger.submit(Command::Close(casualty.writer)).await.unwrap();
        stop.reached().await;
        let writer = cluster.ledger().writer(casualty.writer).unwrap().clone();
        let listings =
            cluster.admin.objects.seal(&writer, cluster.leader().unwrap().replica().unwrap()).await.unwrap();
        assert_eq!(listings.len(), 6);
        assert!(listings.iter().all(|(&node, listing)| listing.is_witness == (node != NODE)));
    });
}

#[test]
fn an_unmounted_disk_is_not_taken_for_an_empty_one() {
    each_seed(2, async |world| {
        let mut filled = Filled::new(&world, 6, 2).await;
        filled.disk(NODE, 0).set_mounted(false);
        for _ in 0..2 {
            filled.until_disks_are(&[DiskState::Failed, DiskState::Up]).await;
            filled.back_up(2).await;
            assert!(filled.report().await.disks[0].problem.as_ref().unwrap().contains("nothing is mounted"));
            assert_eq!(filled.disk(NODE, 0).files(), []);
            filled.cluster.restart(NODE);
        }
        filled.disk(NODE, 0).set_mounted(true);
        filled.until_disks_are(&[DiskState::Up; 2]).await;
        filled.assert_complete().await;
    });
}

#[test]
fn a_node_takes_its_own_disks_at_any_path_and_leaves_others_and_copies_untouched() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 6, 3).await;
        let [first, second, _] = [0, 1, 2].map(|number| filled.disk(NODE, number).image());
        filled.disk(NODE, 0).swap_for(&second);
        filled.disk(NODE, 1).swap_for(&first);
        sleep(SECOND).await;
        filled.until_disks_are(&[DiskState::Up; 3]).await;

        for (source, problem) in
            [(filled.disk(NodeId(1), 0), "node 1"), (filled.disk(NODE, 0), "in use already")]
        {
            filled.disk(NODE, 2).swap_for(&source.image());
            let files = filled.disk(NODE, 2).files();
            sleep(MINUTE).await;
            filled.until_disks_are(&[DiskState::Up, DiskState::Up, DiskState::Failed]).await;
            assert!(filled.report().await.disks[2].problem.as_ref().unwrap().contains(problem));
            assert_eq!(filled.disk(NODE, 2).files(), files);
            filled.assert_complete().await;
        }
    });
}

#[test]
fn disks_are_added_to_and_taken_from_a_running_node() {
    each_seed(2, async |world| {
        let mut filled = Filled::new(&world, 6, 0).await;
        let (own, added) =
            (filled.cluster.machine(NODE).drive, [0, 1].map(|_| filled.cluster.add_disk(NODE)));
        // Its own folder still shows, since it holds shards.
        filled.until_disks_are(&[DiskState::Up; 3]).await;
        let at_home = volume_bytes(&own);
        assert_eq!(added.each_ref().map(volume_bytes), [0, 0]);
        filled.back_up(4).await;
        assert!(volume_bytes(&own) <= at_home && added.iter().all(|drive| volume_bytes(drive) > 0));
        filled.assert_complete().await;

        filled.cluster.machine(NODE).list_disks(|number| number == 1);
        filled.until_disks_are(&[DiskState::Up; 2]).await;
        added[0].die();
        filled.assert_complete().await;
    });
}

#[test]
fn a_deleted_volume_or_an_older_copy_of_a_disk_is_noticed_and_mended() {
    let mishaps: [fn(&Drive, &Image); 3] = [
        |drive, _| volumes(drive).iter().for_each(|path| drive.lose_file(path)),
        |drive, old| volumes(drive).iter().for_each(|path| _ = drive.put_back(path, old)),
        Drive::swap_for,
    ];
    for mishap in mishaps {
        each_seed(2, async |world| {
            let mut filled = Filled::new(&world, 6, 1).await;
            let (disk, old) = (filled.disk(NODE, 0), filled.disk(NODE, 0).image());
            filled.back_up(2).await;
            mishap(&disk, &old);
            filled.back_up(2).await;
            filled.until_disks_are(&[DiskState::Up]).await;
            // The files alone must have it all. A read would have made the node look.
            filled.cluster.restart(NODE);
            let mut stop = world.stop_at("store.counted_missing");
            assert!(tokio::time::timeout(MINUTE, stop.reached()).await.is_err());
            filled.assert_complete().await;
        });
    }
}

#[test]
fn read_errors_at_a_start_cost_no_shard() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 1, 1).await;
        let disk = filled.disk(LONE, 0);
        let before = Vec::from_iter(volumes(&disk).into_iter().map(|path| (disk.filled_bytes(&path), path)));
        disk.set_unreadable(&[".volume", ".table"]);
        filled.cluster.restart(LONE);
        sleep(SECOND * 30).await;
        before.iter().for_each(|(bytes, path)| assert_eq!(disk.filled_bytes(path), *bytes));
        assert!(filled.report_of(LONE).await.disks[0].io_errors > 0);
        disk.mend();
        sleep(MINUTE).await;
        filled.cluster.until_healthy().await;
        filled.assert_restores().await;
    });
}

#[test]
fn a_disk_is_still_leaving_after_a_restart_even_if_it_is_mounted_late() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 1, 2).await;
        let (disk, states) = (filled.disk(LONE, 0), async || {
            Vec::from_iter(filled.report_of(LONE).await.disks.iter().map(|disk| disk.state))
        });
        filled.cluster.machine(LONE).process.crash();
        filled.cluster.machine(LONE).retire_disk(0);
        disk.set_mounted(false);
        filled.cluster.restart(LONE);
        sleep(MINUTE).await;
        assert_eq!((states().await, disk.files()), (vec![DiskState::Up, DiskState::Leaving], vec![]));
        disk.set_mounted(true);
        filled.cluster.until("the disk has left", async || states().await == [DiskState::Up]).await;
        disk.die();
        filled.assert_restores().await;
    });
}

#[test]
fn a_node_that_starts_never_shows_its_disks_without_the_one_that_is_leaving() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 1, 2).await;
        filled.cluster.machine(LONE).process.crash();
        filled.cluster.machine(LONE).retire_disk(0);
        filled.disk(LONE, 0).set_mounted(false);
        filled.disk(LONE, 1).spin();
        filled.cluster.restart(LONE);
        let (machine, began, mut has_loaded) = (filled.cluster.machine(LONE), Instant::now(), false);
        while began.elapsed() < SECOND * 5 {
            let shown =
                machine.replica().map(|it| it.report(|report| report.disks.clone())).unwrap_or_default();
            assert!(shown.is_empty() || shown.iter().any(|disk| disk.path == "disk0"), "{shown:?}");
            has_loaded |= shown.iter().any(|disk| disk.state == DiskState::Loading);
            sleep(SECOND / 1000).await;
        }
        assert!(has_loaded);
    });
}

#[test]
fn a_bare_mount_point_is_not_taken_for_a_new_disk_unless_it_is_marked() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 6, 1).await;
        let early = filled.cluster.add_disk(NODE);
        early.set_mounted(false);
        filled.until_disks_are(&[DiskState::Up, DiskState::Failed]).await;
        assert_eq!(early.files(), []);
        early.mount().replace("cairn-disk", b"").unwrap();
        filled.until_disks_are(&[DiskState::Up; 2]).await;
    });
}

#[test]
fn a_disk_that_is_mounted_over_a_folder_in_use_is_taken_only_if_it_hides_no_shard() {
    for backups in [0, 2] {
        each_seed(2, async |world| {
            let mut filled = Filled::new(&world, 1, 0).await;
            let early = filled.cluster.add_disk(LONE);
            early.set_mounted(false);
            sleep(MINUTE).await;
            filled.back_up(backups).await;
            let beneath = early.image();
            assert_eq!(volume_bytes(&early) > 0, backups > 0);
            early.set_mounted(true);
            sleep(MINUTE).await;
            if backups > 0 {
                filled.cluster.restart(LONE);
                sleep(MINUTE * 10).await;
                assert!(filled.report_of(LONE).await.failure().unwrap().contains("hides the folder"));
                assert!(filled.cluster.ledger().packs().lost().is_empty() && early.files().is_empty());
                early.swap_for(&beneath);
            }
            filled.cluster.until_healthy().await;
            filled.back_up(1).await;
            filled.assert_restores().await;
        });
    }
}

#[test]
fn a_node_whose_disks_stall_for_minutes_keeps_its_slots_and_rebuilds_nothing() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 7, 2).await;
        let held = || [0, 1].map(|number| volume_bytes(&filled.disk(NODE, number)));
        let (groups, before) = (filled.cluster.ledger().map().groups.clone(), held());
        filled.disk(NODE, 0).hang_until(Instant::now() + MINUTE * 3);
        assert!(first(&filled.cluster, SECOND * 35, has_failed(NODE)).await.is_some());
        sleep(MINUTE * 3).await;
        filled.until_disks_are(&[DiskState::Up; 2]).await;
        assert!(filled.cluster.ledger().map().groups.starts_with(&groups) && held() == before);
    });
}

#[test]
fn running_out_of_descriptors_takes_no_disk_out_of_service() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 6, 2).await;
        filled.disk(NODE, 0).set_out_of_descriptors(true);
        let _ = filled.host.back_up(&Tree::of(500..600)).await;
        let is_out = |status: &Status| status.reports[&NODE].disks[0].state != DiskState::Up;
        assert!(first(&filled.cluster, SECOND * 30, is_out).await.is_none());
        assert_eq!(filled.report().await.disks[0].io_errors, 0);
    });
}

/// With one node, the writer has no other group to turn to.
#[test]
fn a_disk_that_turns_out_to_be_full_passes_its_shards_to_its_neighbour() {
    for fault in [Drive::fill, |drive: &Drive| drive.fail_syncs_for_space(1)] {
        each_seed(4, async |world| {
            let mut filled = Filled::new(&world, 1, 3).await;
            (0..2).for_each(|number| fault(&filled.disk(LONE, number)));
            filled.back_up(2).await;
            filled.assert_restores().await;
        });
    }
}

#[test]
fn rot_is_reported_even_after_it_is_mended() {
    each_seed(2, async |world| {
        let filled = Filled::new(&world, 6, 1).await;
        let disk = filled.disk(NODE, 0);
        (0..volume_bytes(&disk) / 2).step_by(1000).for_each(|offset| disk.rot(&volumes(&disk)[0], offset));
        let kept: Vec<_> = filled.cluster.ledger().packs().iter().collect();
        filled.cluster.admin.objects.survey(&kept, true).await.unwrap();
        sleep(MINUTE).await;
        filled.until_disks_are(&[DiskState::Up]).await;
        assert!(filled.report().await.disks[0].rotten_shards > 0);
    });
}

#[test]
fn a_disk_is_read_at_a_retired_path_though_it_has_changed_places_with_another() {
    each_seed(1, async |world| {
        let filled = Filled::new(&world, 1, 2).await;
        filled.cluster.machine(LONE).process.lose_power();
        filled.cluster.machine(LONE).retire_disk(0);
        let [first, second] = [0, 1].map(|number| filled.disk(LONE, number).image());
        filled.disk(LONE, 0).roll_back(&second);
        filled.disk(LONE, 1).roll_back(&first);
        filled.cluster.restart(LONE);
        filled.cluster.until_healthy().await;
        filled.assert_restores().await;
    });
}

#[test]
fn a_bare_folder_is_refused_though_it_replaces_the_only_path() {
    each_seed(1, async |world| {
        let filled = Filled::new(&world, 1, 1).await;
        let bare = filled.cluster.add_disk(LONE);
        bare.set_mounted(false);
        filled.cluster.machine(LONE).retire_disk(0);
        sleep(SECOND * 10).await;
        assert_eq!(bare.files(), []);
    });
}
