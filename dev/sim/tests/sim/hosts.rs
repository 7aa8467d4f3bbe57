//! Names are reused and keys rotated at random, between recoveries that have less and less to go by.

use std::time::Duration;

use cairn_core::SnapshotId;
use cairn_ledger::{Command, LOST_LEDGER_HOLD};
use cairn_node::{HOSTS_FOLDER, LEDGER_FOLDER};
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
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
