//! Rule 19 for objects that are stored but not yet committed: disks may be lost one after another, as long as
//! the cluster says in between that it is healthy.

use std::{sync::Arc, time::Duration};

use cairn_client::Cluster;
use cairn_core::{NodeId, ObjectKind, ObjectRef, Result, SourceId};
use cairn_env::{Endpoint, Env, Network, Payload};
use cairn_ledger::{Command, Role};
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use cairn_store_client::{ObjectWriter, Objects};
use cairn_world::{Image, Process};
use futures::future::BoxFuture;
use tokio::{sync::watch, time::sleep};

use crate::salvage::Casualty;

const BACKUP: Role = Role::Backup { source: SourceId(1) };

/// No writer is evicted during a test. The images are of the disks before anything was stored.
fn with_long_leases(test: impl AsyncFn(&TestCluster, &[Image])) {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let mut blueprint = Blueprint::new(6);
            blueprint.settings.lease = Duration::from_secs(3600);
            let cluster = TestCluster::start(&world, blueprint).await;
            let images: Vec<_> = cluster.machines().iter().map(|machine| machine.drive.image()).collect();
            test(&cluster, &images).await;
        });
    }
}

/// Gives each node an empty or an old disk, as soon as the cluster calls itself healthy.
async fn lose_disks(cluster: &TestCluster, images: &[Image], nodes: impl IntoIterator<Item = NodeId>) {
    for node in nodes {
        let machine = cluster.machine(node);
        machine.process.crash();
        match node.0 % 2 {
            0 => machine.drive.roll_back(&images[node.0 as usize - 1]),
            _ => machine.drive.wipe(),
        }
        cluster.restart(node);
        cluster.until_healthy().await;
    }
}

async fn store(output: &ObjectWriter, kind: ObjectKind, len: usize) -> ObjectRef {
    output.put(kind, len, |_| vec![vec![7; len].into()]).await.unwrap()
}

async fn assert_complete(admin: &Cluster, objects: &[ObjectRef]) {
    for count in admin.objects.count_shards(objects, true).await.unwrap() {
        assert!(count.is_complete(), "{count:?}");
    }
}

#[test]
fn a_paused_backup_commits_a_snapshot_that_restores() {
    with_long_leases(async |cluster, images| {
        let (host, tree) = (cluster.enrol("web").await, Tree::of(0..20));
        let mut stop = cluster.world.stop_at("backup.pack_stored");
        let (_, backup) = host.start_backup(tree.clone().into());
        let process = stop.reached().await;
        process.pause();
        drop(stop);
        lose_disks(cluster, images, (1..=6).map(NodeId)).await;
        process.resume();
        host.restore(backup.await.unwrap().unwrap(), &tree).await.unwrap();
    });
}

/// With four disks, the others still show the pack to those that search for it. With six, nobody knows of it.
#[test]
fn a_pack_that_has_gone_with_more_disks_than_the_code_bears_is_never_committed() {
    for disks in [4, 6] {
        with_long_leases(async |cluster, _| {
            let (host, tree) = (cluster.enrol("web").await, Tree::of(0..20));
            let mut stop = cluster.world.stop_at("backup.pack_stored");
            let (_, backup) = host.start_backup(tree.clone().into());
            let process = stop.reached().await;
            process.pause();
            drop(stop);
            for machine in cluster.machines().iter().take(disks) {
                machine.process.crash();
                let paths = machine.drive.files().into_iter().map(|(path, _)| path);
                paths
                    .filter(|path| path.ends_with(".volume"))
                    .for_each(|path| machine.drive.lose_file(&path));
                cluster.restart(machine.id);
            }
            cluster.until_healthy().await;
            process.resume();
            host.restore(backup.await.unwrap().unwrap(), &tree).await.unwrap();
            assert_eq!(host.passes(), 2);
            assert!(cluster.ledger().packs().lost().is_empty());
        });
    }
}

#[test]
fn a_dead_backup_that_awaits_eviction_is_salvaged() {
    with_long_leases(async |cluster, images| {
        let casualty = Casualty::on(cluster).await;
        lose_disks(cluster, images, (1..=6).map(NodeId)).await;
        cluster.admin.ledger.submit(Command::Close(casualty.writer)).await.unwrap();
        casualty.assert_salvaged(cluster).await;
    });
}

#[test]
fn every_kind_of_object_and_writer_is_repaired() {
    with_long_leases(async |cluster, images| {
        let (_process, host) = cluster.enrol("web").await.connect();
        let (mut outputs, mut objects) = (Vec::new(), Vec::new());
        for (connection, role) in [(&host, BACKUP), (&cluster.admin, Role::Maintenance)] {
            let lease = Lease::open(&connection.ledger, role).await.unwrap();
            let output = ObjectWriter::new(&connection.objects, &lease, None);
            for kind in [ObjectKind::Pack, ObjectKind::Segment, ObjectKind::SnapshotRecord] {
                objects.extend([store(&output, kind, 100).await, store(&output, kind, 200_000).await]);
            }
            outputs.push(output);
        }
        for node in (1..=6).map(NodeId) {
            lose_disks(cluster, images, [node]).await;
            assert_complete(&cluster.admin, &objects).await;
        }
    });
}

#[test]
fn a_writer_that_keeps_storing_leaves_the_cluster_healthy() {
    with_long_leases(async |cluster, images| {
        let lease = Lease::open(&cluster.admin.ledger, Role::Maintenance).await.unwrap();
        let output = ObjectWriter::new(&cluster.admin.objects, &lease, None);
        lose_disks(cluster, images, [NodeId(1)]).await;
        for _ in 0..50 {
            let (_, is_healthy) =
                tokio::join!(biased; store(&output, ObjectKind::Pack, 100_000), cluster.is_healthy());
            assert!(is_healthy);
            sleep(Duration::from_millis(500)).await;
        }
        assert_eq!(output.retries(), 0);
    });
}

#[test]
fn a_node_that_has_just_died_is_not_called_healthy() {
    with_long_leases(async |cluster, _| {
        let leader = cluster.leader().unwrap().id;
        let machine = cluster.machines().into_iter().find(|machine| machine.id != leader).unwrap();
        machine.process.crash();
        assert!(!cluster.is_healthy().await);
    });
}

/// Holds back a client's shards for some nodes, until the gate opens.
struct Gated {
    process: Process,
    late: Vec<NodeId>,
    is_open: watch::Receiver<bool>,
}

impl Network for Gated {
    fn call(
        &self,
        to: &Endpoint,
        method: &'static str,
        request: Payload,
    ) -> BoxFuture<'static, Result<Payload>> {
        let is_held = method == "store.put" && self.late.iter().any(|&node| to.node == Some(node));
        let (call, mut is_open) = (self.process.call(to, method, request), self.is_open.clone());
        Box::pin(async move {
            is_open.wait_for(|&is_open| is_open || !is_held).await.unwrap();
            call.await
        })
    }
}

/// The nodes that hear from the writer late may also have restarted, and forgotten who asked them what.
#[test]
fn shards_that_are_lost_while_the_others_are_on_their_way_do_not_count() {
    for do_all_restart in [false, true] {
        with_long_leases(async |cluster, images| {
            let (process, host) = cluster.enrol("web").await.connect();
            let lease = Lease::open(&host.ledger, BACKUP).await.unwrap();
            let (gate, is_open) = watch::channel(false);
            let network = Gated { process: process.clone(), late: (4..=6).map(NodeId).collect(), is_open };
            let objects = Objects::new(Env::new(Arc::new(process), Arc::new(network)), host.ledger.clone());
            let output = ObjectWriter::new(&objects, &lease, None);
            let faults = async {
                sleep(Duration::from_secs(1)).await;
                lose_disks(cluster, images, (1..=if do_all_restart { 6 } else { 3 }).map(NodeId)).await;
                gate.send_replace(true);
            };
            let (pack, ()) = tokio::join!(biased; store(&output, ObjectKind::Pack, 200_000), faults);
            assert_complete(&cluster.admin, &[pack]).await;
        });
    }
}

#[test]
fn salvage_finds_packs_on_the_nodes_that_replaced_dead_ones() {
    with_long_leases(async |cluster, _| {
        let casualty = Casualty::on(cluster).await;
        let packs = casualty.packs();
        let holders: Vec<_> = cluster.ledger().map().group(packs[0].group).unwrap().nodes().collect();
        for node in holders {
            cluster.add_node().await.unwrap();
            cluster.machine(node).process.crash();
            let drain = async || cluster.admin.ledger.submit(Command::Drain(node)).await.is_ok();
            cluster.until("the drain begins", drain).await;
            // Long enough for its seat among the voters to move, too.
            sleep(Duration::from_secs(30)).await;
            assert_complete(&cluster.admin, &packs).await;
        }
        cluster.admin.ledger.submit(Command::Close(casualty.writer)).await.unwrap();
        casualty.assert_salvaged(cluster).await;
        cluster.until_healthy().await;
    });
}

#[test]
fn a_pack_that_has_gone_is_not_committed_on_the_hope_of_a_silent_node() {
    let silences: [fn(&Process); 2] = [Process::crash, Process::pause];
    for silence in silences {
        with_long_leases(async |cluster, _| {
            let (_process, host) = cluster.enrol("web").await.connect();
            let lease = Lease::open(&host.ledger, BACKUP).await.unwrap();
            let output = ObjectWriter::new(&host.objects, &lease, None);
            let mut pack = cairn_format::pack::PackBuilder::default();
            pack.push(cairn_core::ChunkId([1; 32]), &vec![7; 200_000], Default::default());
            let (stored, pack) = output.put_pack(pack).await.unwrap();
            let leader = cluster.leader().unwrap().id;
            let wiped =
                Vec::from_iter(cluster.machines().into_iter().rev().filter(|it| it.id != leader).take(3));
            for machine in &wiped {
                machine.process.crash();
                let shards = machine.drive.files().into_iter().filter(|(path, _)| path.contains("volumes/"));
                shards.for_each(|(path, _)| machine.drive.lose_file(&path));
                cluster.restart(machine.id);
            }
            cluster.until_healthy().await;
            let segments =
                vec![cairn_index::write_delta(&output, pack.entries(stored).collect()).await.unwrap()];
            silence(&cluster.machine(wiped[0].id).process);
            let batch = cairn_ledger::Batch { packs: vec![stored], segments };
            let commit = Command::Checkpoint { writer: lease.writer(), batch, acknowledge: None };
            let refusal = host.ledger.submit(commit).await.unwrap_err();
            assert!(refusal.is(cairn_core::ErrorKind::Fenced), "{refusal}");
        });
    }
}
