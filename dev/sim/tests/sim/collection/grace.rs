//! No election, stall or queue changes what a round was asked to do, or what its caller hears.

use std::time::Duration;

use cairn_collect::{Options, Update, collect};
use cairn_core::SourceId;
use cairn_ledger::{Command, Policy, Role};
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, Tree, World};
use cairn_upkeep::tasks::{CancelTask, ListTasks};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    damage::until_damaged_are, leave_garbage, places_of_file, plant, scenario, sealed, start_collection,
    start_shaken,
};
use crate::health::unreadable::{backed_up, one_too_many, switch_off};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn what_is_forgotten_after_a_collection_was_asked_for_keeps_its_grace() {
    for is_queued in [false, true] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let (snapshot, tree) = leave_garbage(cluster, &host).await?;
            let mut stop = cluster.world.stop_at("collect.marked");
            let mut collections = vec![start_collection(cluster)];
            stop.reached().await;
            collections.extend(is_queued.then(|| start_collection(cluster)));
            sleep(SECOND).await;
            cluster.admin.ledger.submit(Command::Forget(vec![snapshot])).await?;
            if !is_queued {
                cluster.restart(cluster.leader().unwrap().id);
            }
            drop(stop);
            futures::future::try_join_all(collections).await?;
            cluster.admin.ledger.submit(Command::Undelete(vec![snapshot])).await?;
            host.restore(snapshot, &tree).await
        });
    }
}

#[test]
fn a_ledger_that_is_recovering_keeps_its_trash() {
    World::run(1, async |world| {
        let (cluster, host) = backed_up(&world, &Tree::of(0..20)).await;
        let away = one_too_many(&cluster).await;
        let forgotten = host.back_up(&Tree::of(0..4)).await.unwrap();
        cluster.admin.ledger.submit(Command::Forget(vec![forgotten])).await.unwrap();
        switch_off(&cluster, &away).await;
        assert_ne!(cluster.recover(true).await, Ok(vec![]));
        let cluster = cluster.reconnected();
        assert!(cluster.ledger().recovery().is_some());
        assert!(cluster.admin.ledger.submit(Command::Discard { grace: Duration::ZERO }).await.is_err());
        assert!(cluster.collect().await.is_err());
        assert!(cluster.ledger().snapshots().get_kept(forgotten).is_some());
    });
}

#[test]
fn a_collection_that_waits_behind_another_outlasts_a_pause_of_the_leader() {
    /// Longer than a reply takes to arrive, and far shorter than the leader keeps a caller waiting.
    const ON_ITS_WAY: Duration = Duration::from_millis(20);
    // A leader that is paused learns that it is deposed between two calls, and one that is cut off during a call.
    for (is_cut_off, seed) in [false, true].into_iter().flat_map(|it| (0..24).map(move |seed| (it, seed))) {
        World::run(seed, async |world| {
            let cluster = cairn_sim::TestCluster::start(&world, Blueprint::new(3)).await;
            let host = cluster.enrol("web").await;
            let (snapshot, _) = leave_garbage(&cluster, &host).await.unwrap();
            let mut stop = world.stop_at("collect.marked");
            let first = start_collection(&cluster);
            let leader = stop.reached().await;
            // As for a scheduled round, nobody asks after this one.
            drop(first);
            let (ledger, (tell, last_report)) =
                (cluster.admin.ledger.clone(), watch::channel(Instant::now()));
            let options = Options { grace: Some(Duration::ZERO), ..Default::default() };
            let note = move |_: &Update| _ = tell.send(Instant::now());
            let second = cluster.admin.env.spawn(async move { collect(&ledger, options, note).await });
            sleep(SECOND).await;
            cluster.admin.ledger.submit(Command::Forget(vec![snapshot])).await.unwrap();
            if is_cut_off {
                // No node reaches another, so none takes over, and the caller still reaches all.
                let (old, machines) = (cluster.leader().unwrap(), cluster.machines());
                let names = Vec::from_iter(machines.iter().map(|machine| machine.process.name()));
                (1..names.len()).for_each(|at| world.net().partition(&names[..at], &names[at..]));
                old.replica().unwrap().until_leader_is(false).await;
                let deposed = Instant::now();
                sleep(SECOND).await;
                let (last, due) = (*last_report.borrow(), deposed - SECOND / 2..deposed + ON_ITS_WAY);
                assert!(
                    due.contains(&last),
                    "seed {seed}: it led until {deposed:?}, and last answered at {last:?}"
                );
                world.net().heal();
            } else {
                leader.pause();
                sleep(SECOND / 2 + world.dice().up_to(SECOND * 2)).await;
                leader.resume();
                sleep(SECOND).await;
            }
            drop(stop);
            assert_eq!(second.await.map(drop), Ok(()), "seed {seed}");
        });
    }
}

#[test]
fn a_stall_of_the_whole_cluster_during_the_drain_evicts_no_backup() {
    scenario(Blueprint::new(1), async |cluster, host| {
        leave_garbage(cluster, &host).await?;
        let (process, connection) = host.connect();
        let opening = process
            .run(async move { Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await });
        let lease = opening.await.unwrap()?;
        let mut stop = cluster.world.stop_at("collect.condemned");
        let collection = start_collection(cluster);
        let node = stop.reached().await;
        drop(stop);
        sleep(SECOND / 10).await;
        node.pause();
        sleep(cluster.ledger().settings().lease * 2).await;
        node.resume();
        // The backup has had a fifth of a lease to acknowledge the epoch.
        sleep(SECOND).await;
        assert_eq!(cluster.ledger().running_backups().count(), 1);
        lease.close().await?;
        assert_eq!(collection.await?.backups_evicted, 0);
        Ok(())
    });
}

#[test]
fn neither_collecting_by_hand_nor_changing_the_policy_puts_off_expiry() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let (old, _) = (host.back_up(&Tree::of(0..4)).await?, host.back_up(&Tree::of(4..8)).await?);
        cluster.collect().await?;
        cluster.admin.ledger.submit(Command::SetDailyFloor(0)).await?;
        let policy = Policy { keep_last: 1, collect_every: Some(SECOND * 60), ..Policy::default() };
        cluster.admin.ledger.submit(Command::SetPolicy(policy)).await?;
        for max_backups in 10..16 {
            sleep(SECOND * 20).await;
            cluster.collect().await?;
            cluster.admin.ledger.submit(Command::SetPolicy(Policy { max_backups, ..policy })).await?;
        }
        assert!(cluster.ledger().snapshots().get(old).is_none());
        Ok(())
    });
}

#[test]
fn only_a_caller_that_asks_for_no_grace_finishes_a_round_that_had_none() {
    for (is_leader_lost, asks_again) in [(false, false), (true, false), (true, true)] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (ledger, upload) =
                (&cluster.admin.ledger, plant(cluster, &host, &[sealed(&host, 800)]).await?);
            leave_garbage(cluster, &host).await?;
            let mut stop = cluster.world.stop_at("collect.condemned");
            let mistake = start_shaken(cluster).await;
            stop.reached().await;
            ledger.ask(CancelTask(ledger.ask(ListTasks).await?[0].id)).await?;
            assert!(mistake.await.is_err());
            drop(stop);
            if is_leader_lost {
                cluster.restart(cluster.leader().unwrap().id);
                sleep(SECOND * 60).await;
                assert!(cluster.ledger().packs().is_offered(upload));
            }
            let resumed = || cluster.world.steps().get("collect.resumed").copied();
            let (before, grace) = (resumed(), asks_again.then_some(Duration::ZERO));
            assert!(
                collect(ledger, Options { grace, ..Options::default() }, |_| {}).await?.packs_retired > 0
            );
            assert_eq!(cluster.ledger().packs().is_live(upload), !asks_again);
            assert_eq!(resumed() > before, asks_again);
            Ok(())
        });
    }
}

#[test]
fn a_host_that_a_loss_has_hit_keeps_its_older_trash_until_its_damage_is_dealt_with() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let (ledger, other) = (&cluster.admin.ledger, cluster.enrol("db").await);
        ledger.submit(Command::SetPolicy(Policy { grace: Some(SECOND * 10), ..Policy::default() })).await?;
        let (intact, elsewhere) =
            (host.back_up(&Tree::of([8])).await?, other.back_up(&Tree::of([24])).await?);
        let (broken, damaged) =
            (host.back_up(&Tree::of([16, 1])).await?, host.back_up(&Tree::of([16])).await?);
        ledger.submit(Command::Reject(vec![places_of_file(cluster, &host, 16).await?[0].pack.id])).await?;
        until_damaged_are(cluster, &[broken, damaged]).await;
        let later = host.back_up(&Tree::of([32])).await?;
        let trash_after_forgetting = async |snapshots| -> cairn_core::Result<_> {
            ledger.submit(Command::Forget(snapshots)).await?;
            sleep(SECOND * 30).await;
            collect(ledger, Options::default(), |_| {}).await?;
            Ok(Vec::from_iter(cluster.ledger().snapshots().forgotten().map(|old| old.snapshot.id)))
        };
        let mut earlier = [intact, broken];
        earlier.sort();
        assert_eq!(trash_after_forgetting(vec![intact, elsewhere, broken, later]).await?, earlier);
        assert!(cluster.ledger().discardable(Duration::ZERO).eq(earlier));
        // Until its own grace period has passed, the forgetting of the damaged one may be taken back.
        ledger.submit(Command::Forget(vec![damaged])).await?;
        ledger.submit(Command::Discard { grace: SECOND * 10 }).await?;
        ledger.submit(Command::Undelete(vec![intact, broken, damaged])).await?;
        host.restore(intact, &Tree::of([8])).await?;
        assert_eq!(trash_after_forgetting(vec![intact, broken, damaged]).await?, []);
        Ok(())
    });
}
