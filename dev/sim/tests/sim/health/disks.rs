//! Disks that die, hang, vanish and return while their nodes serve.

use std::{sync::Arc, time::Duration};

use cairn_core::{NodeId, ObjectKind, ObjectRef};
use cairn_ledger::{
    Command, Lease, Role,
    messages::{DiskState, GetStatus, NodeReport, Status},
};
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
use cairn_store::ObjectWriter;
use cairn_world::{Drive, Image};
use tokio::time::sleep;

use super::{MINUTE, each_seed, first};
use crate::salvage::Casualty;

const NODE: NodeId = NodeId(6);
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
        self.cluster.admin.ledger.ask(GetStatus).await.unwrap().reports[&NODE].clone()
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

fn has_failed(node: NodeId) -> impl Fn(&Status) -> bool {
    move |status| {
        let says_so = status.reports.get(&node).is_some_and(|report| report.failure().is_some());
        says_so && !status.is_healthy() && status.map.node(node).is_some_and(|node| !node.up)
    }
}

#[test]
fn an_idle_node_whose_disk_fails_shows_as_failed_and_is_rebuilt_around() {
    let faults: [fn(&cairn_sim::Machine); 4] = [
        |machine| machine.drive.die(),
        |machine| machine.drive.fail_syncs(usize::MAX),
        |machine| machine.drive.run_out_of_inodes(),
        |machine| machine.process.set_work_delay(MINUTE * 1_000_000),
    ];
    for fault in faults {
        each_seed(2, async |world| {
            let mut filled = Filled::new(&world, 7, 0).await;
            fault(&filled.cluster.machine(NODE));
            assert!(first(&filled.cluster, SECOND * 35, has_failed(NODE)).await.is_some());
            let is_spared =
                |status: &Status| status.map.groups.iter().all(|group| group.slot_of(NODE).is_none());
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
    let faults: [fn(&Drive); 2] = [|drive| drive.fail_syncs(usize::MAX), |drive| drive.set_capacity(Some(0))];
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
