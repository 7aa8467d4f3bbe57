//! Names are reused and keys rotated at random, between recoveries that have less and less to go by.

use std::time::Duration;

use bytes::Bytes;
use cairn_core::{ObjectKind, SnapshotId, SourceId};
use cairn_format::{
    keys::{HostKeys, Owner},
    snapshot::SnapshotRecord,
};
use cairn_ledger::{Command, LOST_LEDGER_HOLD, Role};
use cairn_ledger_client::Lease;
use cairn_node::{HOSTS_FOLDER, LEDGER_FOLDER};
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
use cairn_store_client::ObjectWriter;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

/// One enrolment. It has backed up with each of its credentials, of which the last counts unless it was removed.
struct Customer {
    name: &'static str,
    credentials: Vec<(Host, SnapshotId)>,
    is_removed: bool,
}

async fn lose(cluster: &TestCluster, folders: &[&str]) -> TestCluster {
    sleep(SECOND * 2).await;
    for machine in cluster.machines() {
        machine.process.lose_power();
        for folder in folders.iter().map(|name| machine.drive.mount().folder(name).unwrap()) {
            folder.list().unwrap().iter().for_each(|name| folder.remove(name).unwrap());
        }
    }
    cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));
    sleep(SECOND * 5).await;
    assert_eq!(cluster.recover(true).await, Ok(Vec::new()));
    let cluster = cluster.reconnected();
    cluster.admin.ledger.submit(Command::ReleaseHold(LOST_LEDGER_HOLD.into())).await.unwrap();
    cluster
}

/// Only the nodes' notes or a ledger can know that a host was removed.
async fn check(cluster: &TestCluster, customers: &[Customer], knows_removals: bool) {
    let ledger = cluster.ledger();
    for Customer { credentials, is_removed, .. } in customers {
        for (number, (host, own)) in credentials.iter().enumerate() {
            let counts = number + 1 == credentials.len() && !is_removed;
            if knows_removals || !is_removed {
                assert_eq!(ledger.has_enrolled(host.principal), counts, "{}", host.name);
            }
            for snapshot in ledger.snapshots().kept() {
                let is_own = credentials.iter().any(|(_, id)| *id == snapshot.id);
                assert_eq!(snapshot.is_visible_to(host.principal), is_own);
                assert!(snapshot.record.open(&host.keys).is_err() || snapshot.id == *own);
            }
            if counts {
                host.restore(*own, &Tree::of(0..4)).await.unwrap();
            }
        }
    }
}

#[test]
fn every_snapshot_stays_with_its_enrolment_and_its_key() {
    for seed in 0..std::env::var("SEEDS").map_or(4, |count| count.parse().expect("SEEDS is a number")) {
        World::run(seed, async |world| {
            let (mut cluster, dice) = (TestCluster::start(&world, Blueprint::new(3)).await, world.dice());
            let mut customers: Vec<Customer> = Vec::new();
            for _ in 0..10 {
                let name = dice.pick(["web", "db"]).unwrap();
                let mut holder = customers.iter_mut().find(|it| it.name == name && !it.is_removed);
                if let Some(leaving) = holder.take_if(|_| dice.chance(0.4)) {
                    cluster.admin.ledger.submit(Command::RemoveHost(name.into())).await.unwrap();
                    cluster.forget(Vec::new()).await.unwrap();
                    leaving.is_removed = true;
                }
                let host =
                    if holder.is_some() { cluster.rotate(name).await } else { cluster.enrol(name).await };
                let credential = (host.clone(), host.back_up(&Tree::of(0..4)).await.unwrap());
                match holder {
                    Some(holder) => holder.credentials.push(credential),
                    None => {
                        customers.push(Customer { name, credentials: vec![credential], is_removed: false })
                    }
                }
                if dice.chance(0.2) {
                    cluster = lose(&cluster, &[LEDGER_FOLDER]).await;
                }
                check(&cluster, &customers, true).await;
            }
            check(&lose(&cluster, &[LEDGER_FOLDER, HOSTS_FOLDER]).await, &customers, false).await;
        });
    }
}

#[test]
fn a_recovery_believes_no_record_that_was_sealed_with_another_key_than_it_names() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let (web, other) = (cluster.enrol("web").await, cluster.enrol("other").await);
        let snapshot = web.back_up(&Tree::of(0..4)).await.unwrap();
        let details = cluster.ledger().snapshots().get(snapshot).unwrap().record.open(&web.keys).unwrap();

        // If it were believed, it would revoke the credential of `web`.
        let owner = web.keys.owner.map(|owner| Owner { credential: 9, ..owner });
        let (_process, connection) = other.connect();
        let lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await.unwrap();
        let (keys, time) = (HostKeys { owner, ..other.keys }, lease.opened().time);
        let record =
            Bytes::from(SnapshotRecord::seal(&keys, lease.writer(), "web".into(), time, &details).encode());
        let output = ObjectWriter::new(&connection.objects, &lease, None);
        output.put(ObjectKind::SnapshotRecord, record.len(), |_| vec![record.clone()]).await.unwrap();

        let ledger = lose(&cluster, &[LEDGER_FOLDER]).await.ledger();
        assert!(ledger.has_enrolled(web.principal));
        assert_eq!(Vec::from_iter(ledger.snapshots().iter().map(|listed| listed.id)), [snapshot]);
    });
}
