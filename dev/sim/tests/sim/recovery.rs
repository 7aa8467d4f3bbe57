//! The ledger is lost in the middle of backups, collection and a drain, and is made again from the disks.

use std::{sync::Arc, time::Duration};

use cairn_client::Cluster;
use cairn_core::{LedgerId, NodeId, Principal, Result, SnapshotId};
use cairn_ledger::Command;
use cairn_node::LEDGER_FOLDER;
use cairn_recovery::{Plan, Survey, adopt};
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

/// The snapshots that were reported complete, and that nobody has begun to forget.
type Promised = Arc<Mutex<Vec<(SnapshotId, Tree)>>>;

async fn work(cluster: &TestCluster, host: &Host, promised: &Promised) -> Result<()> {
    let dice = cluster.world.dice();
    let backups = async {
        for night in 0.. {
            let tree = Tree::of(night * 5..night * 5 + 12);
            let snapshot = host.back_up(&tree).await?;
            promised.lock().push((snapshot, tree));
        }
        Result::<()>::Ok(())
    };
    let upkeep = async {
        for round in 0.. {
            sleep(dice.up_to(SECOND / 2)).await;
            let expired = promised.lock().extract_if(.., |_| dice.chance(0.3)).map(|(id, _)| id).collect();
            cluster.forget(expired).await?;
            cluster.collect().await?;
            if round == 0 && dice.chance(0.5) {
                cluster
                    .admin
                    .ledger
                    .submit(Command::Drain(dice.pick(cluster.machines()).unwrap().id))
                    .await?;
            }
        }
        Result::<()>::Ok(())
    };
    tokio::try_join!(backups, upkeep).map(drop)
}

/// Returns how many snapshots it had to save.
async fn lose_and_recover(world: World) -> Result<usize> {
    let (cluster, dice) = (TestCluster::start(&world, Blueprint::new(7)).await, world.dice());
    let (host, promised) = (cluster.enrol("web").await, Promised::default());
    if let Ok(ended) = timeout(SECOND + dice.up_to(SECOND * 3), work(&cluster, &host, &promised)).await {
        ended?;
    }
    cluster.until("a node leads", async || cluster.leader().is_some()).await;
    let (machines, last_writer) = (cluster.machines(), cluster.ledger().last_writer());
    let (destroyed, remembering) = (dice.pick(&machines).unwrap().id, cluster.leader().unwrap().id);
    for machine in &machines {
        machine.process.lose_power();
        if machine.id != remembering {
            let folder = machine.drive.mount().folder(LEDGER_FOLDER)?;
            folder.list()?.iter().try_for_each(|name| folder.remove(name))?;
        }
    }
    let left: Vec<_> = machines.iter().filter(|m| m.id != destroyed || m.id == remembering).collect();
    left.iter().for_each(|machine| cluster.restart(machine.id));
    sleep(SECOND).await;

    let env = world.start("rescuer", Principal::Admin).env();
    let survey =
        Survey::hold(&env, machines.iter().map(|machine| machine.process.endpoint()).collect()).await?;
    let plan = Plan::draw(&survey, LedgerId(99), Clone::clone)?;
    assert!(plan.ledger.last_writer() > last_writer);
    plan.carry_out(&env).await?;
    left.iter().for_each(|machine| cluster.restart(machine.id));
    let admin = Cluster::connect(env, survey.endpoints());
    let _interrupted = timeout(dice.up_to(SECOND), adopt(&admin, |_| Some(0), drop)).await;
    adopt(&admin, |_| Some(0), drop).await?;
    assert!(cluster.ledger().lineage().has_inherited(last_writer), "a writer's number may recur");

    let promised = promised.lock().clone();
    let listed = admin.ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    let revenants = listed.iter().map(|(s, _)| s.id).filter(|id| promised.iter().all(|(kept, _)| kept != id));
    admin.ledger.submit(Command::ReleaseHold(cairn_ledger::LOST_LEDGER_HOLD.into())).await?;
    admin.ledger.submit(Command::Forget(revenants.collect())).await?;
    admin.ledger.submit(Command::EndRecovery).await?;
    let options = cairn_collect::Options { grace: Some(Duration::ZERO), ..Default::default() };
    cairn_collect::collect(&admin.ledger, options, |_| {}).await?;
    sleep(SECOND * 5).await;
    for (snapshot, tree) in &promised {
        host.restore(*snapshot, tree).await?;
    }
    let tree = Tree::of(0..40);
    host.restore(host.back_up(&tree).await?, &tree).await?;
    Ok(promised.len())
}

#[test]
fn every_promised_snapshot_outlives_the_ledger_and_the_next_collection() {
    let seeds = std::env::var("SEEDS").map_or(20, |count| count.parse().expect("SEEDS is a number"));
    let saved = (0..seeds).map(|seed| World::run(seed, async |world| lose_and_recover(world).await.unwrap()));
    assert!(saved.sum::<usize>() as u64 > seeds);
}

/// The ledger holds each record too, and `cairn recover` needs it on the nodes.
#[test]
fn a_snapshot_record_that_lost_every_copy_is_written_again() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let id = cluster.enrol("web").await.back_up(&Tree::of(0..20)).await.unwrap();
        let snapshot = cluster.ledger().snapshots().get(id).unwrap();
        for machine in cluster.machines() {
            machine.process.crash();
            let files = machine.drive.files().into_iter().map(|(path, _)| path);
            for path in files.filter(|path| path.starts_with(cairn_node::STORE_FOLDER)) {
                machine.drive.lose_file(&path);
            }
        }
        cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));

        let (objects, record) = (&cluster.admin.objects, snapshot.object);
        cluster.until("the packs are lost", async || !cluster.ledger().packs().lost().is_empty()).await;
        let is_complete =
            async || objects.count_shards(&[record], true).await.is_ok_and(|counts| counts[0].is_complete());
        cluster.until("the record has all its copies", is_complete).await;
        assert_eq!(objects.read(record, 0..record.len).await.unwrap(), snapshot.record.encode());
    });
}

/// What only a node that is left out holds would be collected.
#[test]
fn a_node_that_is_still_loading_its_disk_is_not_taken_for_gone() {
    for seed in 0..20 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
            cluster.enrol("web").await.back_up(&Tree::of(0..20)).await.unwrap();
            // A voter saves that an entry has committed only with a later one.
            cluster.enrol("later").await;
            let slow = cluster.leader().unwrap().id;
            for machine in cluster.machines() {
                machine.process.crash();
                if machine.id != slow {
                    machine.drive.wipe();
                }
                cluster.restart(machine.id);
            }
            cluster.machine(slow).process.set_work_delay(SECOND);
            while cluster.machines().iter().any(|machine| machine.replica().is_none()) {
                sleep(SECOND / 1000).await;
            }

            let seeds = cluster.machines().iter().map(|machine| machine.process.endpoint()).collect();
            let survey = Survey::hold(&cluster.admin.env, seeds).await.unwrap();
            let plan = Plan::draw(&survey, LedgerId(99), Clone::clone).unwrap();
            assert_eq!(plan.ledger.map().members().filter(|node| node.up).count(), 3);
            assert_eq!(plan.listed_snapshots, Some(1));
        });
    }
}

#[test]
fn a_node_says_what_it_remembers_only_once_it_has_read_its_ledger() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let (node, mut stop) = (cluster.leader().unwrap(), world.stop_at("raft.restoring"));
        cluster.restart(node.id);
        stop.reached().await;
        let release = async {
            sleep(SECOND * 10).await;
            drop(stop);
        };
        let (survey, ()) =
            tokio::join!(biased; Survey::hold(&cluster.admin.env, vec![node.process.endpoint()]), release);
        let plan = Plan::draw(&survey.unwrap(), LedgerId(99), Clone::clone).unwrap();
        assert_eq!(plan.listed_snapshots, Some(0));
    });
}

#[test]
fn the_nodes_are_asked_afresh_after_a_wait_for_one_that_loads() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let (late, mut stop) = (NodeId(2), world.stop_at("raft.restoring"));
        cluster.machine(late).process.crash();
        cluster.restart(NodeId(3));
        stop.reached().await;
        let meanwhile = async {
            sleep(SECOND * 10).await;
            cluster.restart(late);
            sleep(SECOND).await;
            drop(stop);
        };
        let seeds = cluster.machines().iter().map(|machine| machine.process.endpoint()).collect();
        let (survey, ()) = tokio::join!(biased; Survey::hold(&cluster.admin.env, seeds), meanwhile);
        assert_eq!(survey.unwrap().endpoints().len(), 3);
    });
}
