//! A new cluster takes backups while it is filled, and the fill and its nodes are killed at any step.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_client::Cluster;
use cairn_core::{ErrorCode, Principal, Result, SnapshotId, WriterId};
use cairn_ledger::{Command, FillStage, Ledger, Policy, Remnant, Wholeness};
use cairn_mirror::{Filled, Mirror, Site};
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use cairn_upkeep::tasks::{CancelTask, ListTasks};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Memory, URL, blueprint_with, push};

const HOSTS: [&str; 3] = ["web", "db", "mail"];
const NIGHTS: u64 = 3;
const LOCK: Duration = Duration::from_secs(36_000);

/// Some files are shared by all, and some change every night.
fn tree(host: usize, night: u64) -> Tree {
    Tree::of((0..3).chain((0..4).map(|file| 100 * (host as u64 + 1) + 10 * night + file)))
}

struct Lost {
    bucket: Memory,
    founding: (Remnant, WriterId),
    /// With their hosts and nights.
    snapshots: Vec<(SnapshotId, usize, u64)>,
}

impl Lost {
    /// Its protections come after the new cluster has been made.
    fn cluster() -> Self {
        // With a successor's seed it would draw that one's ledger id, and the successor would be its own predecessor.
        World::run(u64::MAX, async |world| {
            let (bucket, mut snapshots) = (Memory::default(), Vec::new());
            let cluster = TestCluster::start(&world, blueprint_with(&bucket, 1)).await;
            cluster.enrol("stolen").await;
            for night in 0..NIGHTS {
                for (host, name) in HOSTS.iter().enumerate() {
                    snapshots.push((
                        cluster.enrol(name).await.back_up(&tree(host, night)).await.unwrap(),
                        host,
                        night,
                    ));
                    push(&cluster).await.unwrap();
                }
            }
            let mirror = open(&bucket, &cluster.admin).await.unwrap();
            let founding =
                (mirror.site.remnant(&mirror.manifest()).await.unwrap(), mirror.manifest().last_writer);
            let hold = Command::AddHold { name: "case".into(), host: None, snapshots: vec![snapshots[0].0] };
            for command in [Command::RevokeHost("stolen".into()), Command::SetLock(LOCK), hold] {
                cluster.admin.ledger.submit(command).await.unwrap();
            }
            push(&cluster).await.unwrap();
            Self { bucket, founding, snapshots }
        })
    }

    async fn successor(&self, world: &World, blueprint: Blueprint) -> TestCluster {
        let (remnant, last_writer) = self.founding.clone();
        let cluster =
            TestCluster::start_from(|new| new.awaiting_fill(remnant, last_writer).unwrap(), world, blueprint);
        cluster.until("it leads", async || cluster.leader().is_some()).await;
        sleep(Duration::from_secs(5)).await;
        cluster
    }

    async fn fill(&self, admin: &Cluster) -> Result<Filled> {
        // A command gives up on a server that has never answered. A real bucket has repeated its request by then, and this one hasn't.
        let retrying = cairn_env::Backoff::new(Duration::from_millis(100), Duration::from_secs(1));
        let mirror = retrying.retry(3, async || open(&self.bucket, admin).await).await?;
        let work = cairn_mirror::fill(admin, &mirror, None, |_| {});
        cairn_mirror::as_task(admin, tokio::sync::watch::Sender::default().subscribe(), work).await
    }

    /// Restores each snapshot that the cluster doesn't refuse, and returns the nights of those.
    async fn restore_all(&self, cluster: &TestCluster) -> Vec<u64> {
        let mut nights = Vec::new();
        for &(id, host, night) in &self.snapshots {
            let is_parent = |ledger: Ledger| {
                ledger.snapshots().wholeness_as_parent(&ledger.snapshots().get(id).unwrap())
                    == Wholeness::Whole
            };
            let was_parent = is_parent(cluster.ledger());
            match cluster.enrol(HOSTS[host]).await.restore(id, &tree(host, night)).await {
                Ok(()) => nights.push(night),
                Err(error) => assert!(error.code == ErrorCode::NeedsRecovery && !was_parent, "{error}"),
            }
        }
        nights
    }
}

async fn open(bucket: &Memory, admin: &Cluster) -> Result<Arc<Mirror>> {
    Mirror::open(Site::open(&admin.env, Arc::new(bucket.clone()), &URL.parse()?, None, false).await?).await
}

async fn check_protects(cluster: &TestCluster, snapshot: SnapshotId) {
    let (state, ledger) = (cluster.ledger(), &cluster.admin.ledger);
    assert!(state.hosts().named("stolen").unwrap().revoked);
    assert!(state.lock().period == LOCK && state.holds().0.contains_key("case"));
    let refusals = [
        push(cluster).await.err(),
        cluster.collect().await.err(),
        ledger.submit(Command::Forget(vec![snapshot])).await.err(),
        ledger.submit(Command::EndRecovery).await.err(),
    ];
    assert!(refusals.iter().all(Option::is_some), "{refusals:?}");
}

#[test]
fn backups_and_whole_snapshots_restore_wherever_a_fill_or_its_nodes_are_killed() {
    let (lost, mut was_partly_whole) = (Lost::cluster(), false);
    for seed in 0..std::env::var("CAIRN_MIRROR_SEEDS").map_or(6, |count| count.parse().unwrap()) {
        was_partly_whole |= World::run(seed, async |world| play(&lost, world).await);
    }
    assert!(was_partly_whole);
}

/// Says whether the fill was ever stopped with only some of the snapshots whole.
async fn play(lost: &Lost, world: World) -> bool {
    let cluster = lost.successor(&world, blueprint_with(&lost.bucket, 6)).await;
    lost.bucket.0.lock().dice = Some(world.dice().fork());
    let (dice, kills_left, copiers) =
        (world.dice().fork(), Mutex::new(6), Arc::new(Mutex::new(BTreeSet::new())));
    let seen_copying = copiers.clone();
    world.on_step(move |process, step| {
        if step == "mirror.packs_copied" && matches!(process.principal(), Principal::Node(_)) {
            seen_copying.lock().insert(process.name().clone());
        }
        let is_of_fill = ["mirror.packs_copied", "mirror.filled", "mirror.fill_advanced"].contains(&step);
        if is_of_fill && &**process.name() != "admin" && *kills_left.lock() > 0 && dice.chance(0.3) {
            *kills_left.lock() -= 1;
            process.lose_power();
        }
    });
    let revive = || {
        cluster.machines().iter().filter(|it| it.process.is_crashed()).for_each(|it| cluster.restart(it.id))
    };
    let (mut made, mut was_partly_whole) = (Vec::new(), false);
    let filling = async {
        for run in 0.. {
            let process = world.start(&format!("filler{run}"), Principal::Admin);
            let admin = Cluster::connect(process.env(), cluster.seeds());
            tokio::select! {
                biased;
                () = cluster.until("the fill is killed", async || process.is_crashed()) => {}
                () = sleep(world.dice().up_to(Duration::from_secs(2 << run))) => {}
                filled = lost.fill(&admin) => assert!(filled.is_ok() || process.is_crashed(), "{filled:?}"),
            }
            process.crash();
            let Some(stage) = cluster.ledger().mirroring().fill else { continue };
            let policy =
                Policy { keep_last: 1, collect_every: Some(Duration::from_secs(1)), ..Policy::default() };
            for command in [Command::SetDailyFloor(0), Command::SetPolicy(policy)] {
                cluster.admin.ledger.submit(command).await.unwrap();
            }
            check_protects(&cluster, lost.snapshots[1].0).await;
            let host = world.dice().below(HOSTS.len());
            let (host, files) = (cluster.enrol(HOSTS[host]).await, tree(host, NIGHTS - 1));
            let snapshot = host.back_up(&files).await.unwrap();
            host.restore(snapshot, &files).await.unwrap();
            made.push((host, snapshot, files));
            let nights = lost.restore_all(&cluster).await;
            if stage != FillStage::Copying {
                return assert_eq!(nights.len(), lost.snapshots.len());
            }
            was_partly_whole |= !nights.is_empty() && nights.iter().all(|&night| night == NIGHTS - 1);
        }
    };
    let reviving = async {
        loop {
            sleep(world.dice().up_to(Duration::from_secs(4))).await;
            revive();
        }
    };
    tokio::select! {
        biased;
        () = filling => revive(),
        () = reviving => {}
    }
    assert!(copiers.lock().len() > 2, "the nodes didn't share the work");

    lost.bucket.0.lock().dice = None;
    let ledger = &cluster.admin.ledger;
    ledger.submit(Command::SetPolicy(Policy::default())).await.unwrap();
    cairn_mirror::note_checked(&cluster.admin).await.unwrap();
    ledger.submit(Command::EndRecovery).await.unwrap();
    cluster.until_healthy().await;
    cluster.collect().await.unwrap();
    assert_eq!(lost.restore_all(&cluster).await.len(), lost.snapshots.len());
    for (host, snapshot, files) in made {
        host.restore(snapshot, &files).await.unwrap();
    }
    was_partly_whole
}

#[test]
fn a_mirror_that_no_node_reaches_is_copied_by_the_command_which_can_be_cancelled_and_run_again() {
    let lost = Lost::cluster();
    World::run(1, async |world| {
        let cluster = lost.successor(&world, blueprint_with(&Memory::default(), 3)).await;
        let (ledger, mut stop) = (&cluster.admin.ledger, world.stop_at("mirror.packs_copied"));
        let cancel = async {
            stop.reached().await;
            cluster.until("it is listed", async || !ledger.ask(ListTasks).await.unwrap().is_empty()).await;
            ledger.ask(CancelTask(ledger.ask(ListTasks).await.unwrap()[0].id)).await.unwrap();
        };
        assert_eq!(tokio::join!(lost.fill(&cluster.admin), cancel).0.unwrap_err().code, ErrorCode::Stopped);
        assert!(lost.restore_all(&cluster).await.is_empty());
        lost.fill(&cluster.admin).await.unwrap();
        assert_eq!(lost.restore_all(&cluster).await.len(), lost.snapshots.len());
        assert!(ledger.ask(ListTasks).await.unwrap().is_empty());
    });
}
