//! Disks that can't be read for a while, and come back unharmed, and disks without room.

use cairn_core::{NodeId, ObjectKind, SourceId};
use cairn_ledger::{
    Command, Role,
    messages::{DiskState, Status},
};
use cairn_ledger_client::Lease;
use cairn_ledger_policy::Assess;
use cairn_node::LEDGER_FOLDER;
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
use cairn_store_client::ObjectWriter;
use cairn_world::Drive;
use tokio::time::sleep;

use super::{MINUTE, each_seed, first, ms, unreadable::one_too_many};

async fn backed_up(world: &World, nodes: usize, disks: usize) -> (TestCluster, Host) {
    let cluster = TestCluster::start(world, Blueprint { disks, ..Blueprint::new(nodes) }).await;
    let host = cluster.enrol("web").await;
    for night in 0..6 {
        host.back_up(&tree(night)).await.unwrap();
    }
    sleep(MINUTE).await;
    (cluster, host)
}

fn tree(night: u64) -> Tree {
    Tree::of(night * 20..night * 20 + 20)
}

async fn assert_all_restore(cluster: &TestCluster, host: &Host) {
    let snapshots = Vec::from_iter(cluster.ledger().snapshots().iter().map(|snapshot| snapshot.id));
    assert_eq!(snapshots.len(), 6);
    for (night, snapshot) in (0..).zip(snapshots) {
        host.restore(snapshot, &tree(night)).await.unwrap();
    }
}

fn has_shards(disk: &Drive) -> bool {
    disk.files().iter().any(|(path, size)| path.ends_with(".volume") && *size > 0)
}

#[test]
fn slots_that_move_while_too_many_disks_are_away_take_their_shards_along_once_those_return() {
    type Switch = fn(&Drive, bool);
    let die: Switch = |disk, is_there| if is_there { disk.revive() } else { disk.die() };
    // With two disks, each node stays up on an empty one.
    for (switch, has_spare_disk) in [(die, false), (die, true), (Drive::set_mounted, true)] {
        each_seed(3, async |world| {
            let (cluster, host) = backed_up(&world, 9, 1).await;
            let away = one_too_many(&cluster).await;
            let disks = Vec::from_iter(away.iter().map(|&node| cluster.machine(node).disks[0].clone()));
            away.iter().filter(|_| has_spare_disk).for_each(|&node| drop(cluster.add_disk(node)));
            sleep(ms(2000)).await;
            disks.iter().for_each(|disk| switch(disk, false));
            cluster.until("packs are lost", async || !cluster.ledger().packs().lost().is_empty()).await;
            for &node in &away {
                cluster.admin.ledger.submit(Command::Evacuate(node)).await.unwrap();
            }
            sleep(MINUTE * 10).await;
            disks.iter().for_each(|disk| switch(disk, true));
            cluster.until_healthy().await;
            assert_all_restore(&cluster, &host).await;
        });
    }
}

#[test]
fn a_disk_that_takes_writes_and_fails_reads_is_not_rebuilt_onto_itself() {
    for unreadable in [&[".volume", "probe"][..], &[".volume"]] {
        each_seed(2, async |world| {
            let ((cluster, host), node) = (backed_up(&world, 6, 2).await, NodeId(6));
            let disks = cluster.machine(node).disks;
            let number = disks.iter().position(has_shards).unwrap();
            disks[number].set_unreadable(unreadable);
            let packs = Vec::from_iter(cluster.ledger().packs().iter());
            cluster.admin.objects.survey(&packs, true).await.unwrap();
            let status = first(&cluster, MINUTE * 10, Status::is_healthy).await.expect("it is mended");
            let disk = &status.reports[&node].disks[number];
            assert!(disk.state == DiskState::Failed || disk.io_errors > 0, "{disk:?}");
            let counts = cluster.admin.objects.survey(&packs, true).await.unwrap();
            assert!(counts.iter().all(|count| count.is_complete()), "{counts:?}");
            assert_all_restore(&cluster, &host).await;
        });
    }
}

#[test]
fn a_recovery_gives_nothing_up_that_lies_on_a_disk_that_drops_off_meanwhile() {
    let faults: [fn(&Drive); 2] = [|disk| disk.set_mounted(false), Drive::die];
    for fault in faults {
        each_seed(2, async |world| {
            let (cluster, _host) = backed_up(&world, 1, 2).await;
            let machine = cluster.machine(NodeId(1));
            machine.process.lose_power();
            let folder = machine.drive.mount().folder(LEDGER_FOLDER).unwrap();
            folder.list().unwrap().iter().for_each(|name| folder.remove(name).unwrap());
            cluster.restart(machine.id);
            let mut stop = world.stop_at("recovery.adopted");
            let drop_off = async {
                stop.reached().await;
                fault(&machine.disks[0]);
                drop(stop);
                sleep(MINUTE * 3).await;
                machine.disks[0].revive();
                machine.disks[0].set_mounted(true);
                sleep(MINUTE).await;
            };
            if tokio::join!(cluster.recover(false), drop_off).0.is_err() {
                cluster.recover(false).await.unwrap();
            }
            assert_eq!(cluster.ledger().snapshots().iter().count(), 6);
            assert!(cluster.ledger().recovery().is_none());
        });
    }
}

#[test]
fn a_node_with_a_new_system_disk_does_not_fill_the_mount_point_of_its_only_disk() {
    each_seed(2, async |world| {
        let ((cluster, host), node) = (backed_up(&world, 6, 1).await, NodeId(6));
        let machine = cluster.machine(node);
        machine.process.lose_power();
        machine.drive.wipe();
        machine.disks[0].set_mounted(false);
        cluster.restart(node);
        sleep(MINUTE * 2).await;
        assert!(!has_shards(&machine.disks[0]) && !cluster.is_healthy().await);
        machine.disks[0].set_mounted(true);
        cluster.until_healthy().await;
        assert_all_restore(&cluster, &host).await;
    });
}

#[test]
fn a_slow_upload_waits_on_the_shards_disk_while_the_ssd_is_down_to_its_reserve() {
    each_seed(1, async |world| {
        let (cluster, host) = backed_up(&world, 1, 1).await;
        let ssd = cluster.machine(NodeId(1)).drive;
        // Another program takes most of it.
        ssd.set_capacity(Some(ssd.used_bytes() + (20 << 20)));
        ssd.mount().replace("other", &vec![0; 17 << 20]).unwrap();
        sleep(ms(2000)).await;
        let (_process, connection) = host.connect();
        let lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await.unwrap();
        let output = ObjectWriter::new(&connection.objects, &lease, Some(100_000));
        let stored = output.put(ObjectKind::Pack, 300_000, |_| vec![vec![7; 300_000].into()]).await.unwrap();
        assert_eq!(cluster.admin.objects.read(stored, 0..stored.len).await.unwrap(), vec![7; 300_000]);
    });
}

#[test]
fn a_sweep_names_a_disk_that_is_too_full_to_give_space_back() {
    each_seed(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint { disks: 1, ..Blueprint::new(1) }).await;
        let (machine, admin) = (cluster.machine(NodeId(1)), &cluster.admin);
        machine.disks[0].make_holes_useless();
        cluster.restart(machine.id);
        cluster.enrol("web").await.back_up(&tree(0)).await.unwrap();
        let lease = Lease::open(&admin.ledger, Role::Maintenance).await.unwrap();
        let output = ObjectWriter::new(&admin.objects, &lease, None);
        output.put(ObjectKind::Pack, 300_000, |_| vec![vec![7; 300_000].into()]).await.unwrap();
        machine.disks[0].set_capacity(Some(0));
        lease.close().await.unwrap();
        let replica = cluster.machine(machine.id).replica().unwrap().clone();
        let failed = admin.objects.wait_swept(cluster.ledger().position(), &replica).await;
        assert!(matches!(&failed[..], [(_, error)] if error.message.contains("disk0")), "{failed:?}");
    });
}

#[test]
fn a_new_node_cannot_take_the_name_of_one_that_may_bring_back_lost_packs() {
    each_seed(1, async |world| {
        let (cluster, _host) = backed_up(&world, 9, 0).await;
        let away = one_too_many(&cluster).await;
        super::unreadable::switch_off(&cluster, &away).await;
        for command in away.iter().flat_map(|&node| [Command::Drain(node), Command::GiveUp(node)]) {
            cluster.admin.ledger.submit(command).await.unwrap();
        }
        let spec = cluster.ledger().map().gone().next().unwrap().spec.clone();
        let refusal = cluster.admin.ledger.submit(Command::InviteNode(spec)).await.unwrap_err();
        assert!(refusal.message.contains("another name"), "{refusal}");
    });
}
