//! Writers stay open while they are heard from, and only then.

use cairn_core::{ErrorKind, Principal, SourceId};
use cairn_ledger::{Role, messages::Supersede};
use cairn_ledger_client::{Lease, LedgerClient};
use cairn_world::Process;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    cluster::{Cluster, LEASE, SECOND, seeds},
    for_each_seed,
};

async fn open_backup(cluster: &Cluster, name: &str) -> (Process, Lease) {
    let process = cluster.world.start(name, Principal::Admin);
    let ledger = LedgerClient::new(process.env(), seeds());
    (process, Lease::open(&ledger, Role::Backup { source: SourceId(1) }).await.unwrap())
}

#[test]
fn a_silent_writer_is_evicted_after_its_lease_and_told_so() {
    for_each_seed(10, async |world| {
        let cluster = Cluster::found(world, 3).await;
        let ((sleeper, lease), _awake) = (open_backup(&cluster, "a").await, open_backup(&cluster, "b").await);
        sleeper.pause();
        let began = Instant::now();
        cluster.until("it was evicted", |status| status.summary.awaiting_salvage == 1).await;
        assert!((LEASE..LEASE + SECOND / 2).contains(&began.elapsed()), "{:?}", began.elapsed());
        sleeper.resume();
        assert!(lease.lost().await.is(ErrorKind::Fenced));
        assert_eq!(cluster.status().await.summary.open_backups, 1);
    });
}

/// A process that stops drops its tasks one by one, while others still run.
#[test]
fn the_end_of_the_heartbeats_task_is_no_news() {
    for_each_seed(1, async |world| {
        let cluster = Cluster::found(world, 1).await;
        let (process, lease) = open_backup(&cluster, "writer").await;
        process.crash();
        assert!(timeout(LEASE, lease.lost()).await.is_err());
        assert!(timeout(LEASE, lease.epoch_after(lease.opened().epoch)).await.is_err());
    });
}

#[test]
fn the_ledgers_own_trouble_evicts_nobody() {
    for_each_seed(60, async |world| {
        let dice = world.dice().clone();
        let mut cluster = Cluster::found(world, dice.pick([1, 3, 5]).unwrap()).await;
        let _writer = open_backup(&cluster, "writer").await;
        let leader = cluster.node(cluster.status().await.leader).process.clone();
        let outage = dice.up_to(LEASE * 3);
        match dice.below(4) {
            0 => leader.pause(),
            1 if cluster.nodes.len() > 1 => cluster.world.net().isolate(leader.name()),
            2 => cluster.nodes.iter().for_each(|node| node.process.set_work_delay(LEASE * 3)),
            _ => cluster.nodes.iter().for_each(|node| node.process.lose_power()),
        }
        sleep(outage).await;
        cluster.heal();
        sleep(LEASE * 3).await;
        assert_eq!(cluster.status().await.summary.open_backups, 1);
    });
}

#[test]
fn superseding_evicts_a_crashed_writer_early_and_spares_a_live_one() {
    for_each_seed(10, async |world| {
        let cluster = Cluster::found(world, 3).await;
        let ((crashed, dead), (_, alive)) =
            (open_backup(&cluster, "a").await, open_backup(&cluster, "b").await);
        crashed.crash();
        let began = Instant::now();
        cluster.admin.ask(Supersede(vec![alive.writer()])).await.unwrap();
        assert!(began.elapsed() < SECOND, "a live writer's first heartbeat ends the wait");

        let eviction = cluster.until("it was evicted", |status| status.summary.awaiting_salvage == 1);
        let timed = async { (eviction.await, began.elapsed()) };
        let (answer, (status, took)) = tokio::join!(cluster.admin.ask(Supersede(vec![dead.writer()])), timed);
        assert!(took < LEASE && answer.unwrap() >= status.summary.position, "{took:?}");
        assert_eq!(cluster.status().await.summary.open_backups, 1);
    });
}

#[test]
fn a_job_that_is_cancelled_at_any_moment_leaves_no_writer_open() {
    for_each_seed(10, async |world| {
        let cluster = Cluster::found(world, 3).await;
        for milliseconds in 0..30 {
            let job = async { Lease::open(&cluster.admin, Role::Maintenance).await?.close().await };
            let _ = timeout(SECOND / 1000 * milliseconds, job).await;
            sleep(LEASE / 4).await;
            assert_eq!(cluster.status().await.summary.open_jobs, 0, "cancelled after {milliseconds} ms");
        }
    });
}

#[test]
fn a_crashed_writer_is_evicted_though_leaders_keep_stalling() {
    // The longer stalls change the leader.
    for stall in [SECOND * 6 / 10, SECOND * 3] {
        for_each_seed(5, async |world| {
            let cluster = Cluster::found(world, 3).await;
            let ((crashed, _lease), _alive) =
                (open_backup(&cluster, "a").await, open_backup(&cluster, "b").await);
            crashed.crash();
            for _ in 0..8 {
                let leader = cluster.node(cluster.status().await.leader).process.clone();
                sleep(LEASE * 17 / 20).await;
                leader.pause();
                sleep(stall).await;
                leader.resume();
            }
            let summary = cluster.status().await.summary;
            assert_eq!((summary.awaiting_salvage, summary.open_backups), (1, 1), "{stall:?}");
        });
    }
}
