//! Backups take turns (rule 32), whoever leads.

use std::{cell::Cell, time::Duration};

use cairn_core::{ErrorKind, NodeId};
use cairn_ledger::{
    Command, Policy,
    admission::{ListRunning, StopBackups, WaitsFor},
};
use cairn_sim::{Backup, Blueprint, Host, TestCluster, Tree, World};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

async fn limit(cluster: &TestCluster, max_backups: u32) {
    cluster
        .admin
        .ledger
        .submit(Command::SetPolicy(Policy { max_backups, ..Policy::default() }))
        .await
        .unwrap();
}

async fn enrol(cluster: &TestCluster, count: usize) -> Vec<Host> {
    join_all((0..count).map(async |number| cluster.enrol(&format!("host{number}")).await)).await
}

/// A backup of one folder of its own, which takes `time`.
fn lasting(time: Duration, number: usize) -> Backup {
    Backup { folder_time: time, ..Tree(vec![vec![number as u64]]).into() }
}

async fn listed(cluster: &TestCluster) -> Vec<(String, Option<WaitsFor>)> {
    let backups = cluster.admin.ledger.ask(ListRunning).await.unwrap().into_iter();
    backups.map(|backup| (backup.host, backup.activity.map(|activity| activity.waits_for))).collect()
}

#[test]
fn no_more_run_than_allowed_and_all_succeed_though_leaders_die_and_stall() {
    for seed in 0..12 {
        World::run(seed, async |world| {
            let (cluster, dice) = (TestCluster::start(&world, Blueprint::new(3)).await, world.dice());
            let (hosts, most, elections) = (enrol(&cluster, 16).await, Cell::new(0), Cell::new(0));
            limit(&cluster, 3).await;
            let backups = join_all(hosts.iter().enumerate().map(async |(number, host)| {
                for _ in 0..2 {
                    let backup = lasting(dice.up_to(SECOND * 4), number);
                    let snapshot = host.start_backup(backup.clone()).1.await.unwrap().unwrap();
                    host.restore(snapshot, &backup.tree).await.unwrap();
                }
            }));
            let faults = async {
                loop {
                    sleep(SECOND * 2 + dice.up_to(SECOND * 4)).await;
                    let Some(leader) = cluster.leader() else { continue };
                    leader.process.pause();
                    sleep(SECOND * 2).await;
                    if dice.chance(0.5) {
                        leader.process.resume()
                    } else {
                        cluster.restart(leader.id)
                    }
                    elections.set(elections.get() + 1);
                }
            };
            let watch = async {
                loop {
                    most.set(most.get().max(cluster.ledger().running_backups().count()));
                    sleep(SECOND / 100).await;
                }
            };
            tokio::select! {
                biased;
                ended = timeout(SECOND * 600, backups) => drop(ended.expect("every backup gets its turn")),
                _ = futures::future::join(faults, watch) => unreachable!(),
            }
            assert_eq!(most.get(), 3);
            assert!(elections.get() >= 3);
        });
    }
}

#[test]
fn the_stalest_host_goes_first_also_after_an_election_and_waiting_costs_no_command() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let hosts = enrol(&cluster, 6).await;
        let mut snapshots = Vec::new();
        for host in &hosts {
            snapshots.push(host.back_up(&Tree::of(20..24)).await.unwrap());
        }
        limit(&cluster, 1).await;
        let mut outcomes = vec![hosts[5].start_backup(lasting(SECOND * 300, 5)).1];
        for number in (0..5).rev() {
            sleep(SECOND * 2).await;
            outcomes.push(hosts[number].start_backup(lasting(SECOND, number)).1);
        }
        sleep(SECOND * 150).await;
        let asked = || world.net().calls()["ledger.ask_turn"];
        let (position, before) = (cluster.ledger().position(), asked());
        sleep(SECOND * 100).await;
        assert_eq!(cluster.ledger().position(), position);
        assert!(asked() - before <= 5 * 11, "{}", asked() - before);
        timeout(SECOND, hosts[0].restore(snapshots[0], &Tree::of(20..24))).await.unwrap().unwrap();

        cluster.restart(cluster.leader().unwrap().id);
        sleep(SECOND * 20).await;
        let waiting = hosts[..5].iter().map(|host| (host.name.clone(), Some(WaitsFor::Turn)));
        let expected: Vec<_> =
            [("host5".into(), Some(WaitsFor::Source))].into_iter().chain(waiting).collect();
        assert_eq!(listed(&cluster).await, expected);
        let saved = join_all(outcomes).await.into_iter().map(|outcome| outcome.unwrap().unwrap());
        sleep(SECOND).await;
        let began = saved.map(|id| cluster.ledger().snapshots().get(id).unwrap().record.writer);
        assert!(began.skip(1).rev().is_sorted());
    });
}

#[test]
fn a_host_that_dies_in_the_queue_holds_nobody_up() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let hosts = enrol(&cluster, 3).await;
        limit(&cluster, 1).await;
        let mut started = Vec::new();
        for (number, host) in hosts.iter().enumerate() {
            started.push(host.start_backup(lasting(SECOND * 5, number)));
            sleep(SECOND * 2).await;
        }
        started[1].0.crash();
        timeout(SECOND * 15, started.remove(2).1).await.unwrap().unwrap().unwrap();
    });
}

#[test]
fn a_stop_ends_running_paused_and_waiting_backups_for_good_and_keeps_their_progress() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let hosts = enrol(&cluster, 2).await;
        limit(&cluster, 3).await;
        let slow = |first| Backup {
            folder_time: SECOND * 20,
            ..Tree((first..first + 9).map(|n| vec![n]).collect()).into()
        };
        let (_, bystander) = hosts[1].start_backup(slow(30));
        let [(_, running), (sleeper, paused)] = [0, 10].map(|first| hosts[0].start_backup(slow(first)));
        sleep(SECOND * 25).await;
        let (_, waiting) = hosts[0].start_backup(slow(20));
        sleeper.pause();
        sleep(SECOND).await;
        let stop = async || cluster.admin.ledger.ask(StopBackups("host0".into())).await.unwrap();
        assert_eq!((cluster.ledger().packs().count(), stop().await), (0, 3));
        cluster.until("they have ended", async || stop().await == 0).await;
        sleep(SECOND * 10).await;
        sleeper.resume();
        for outcome in join_all([running, paused, waiting]).await {
            let error = outcome.unwrap().unwrap_err();
            assert!(error.is(ErrorKind::Denied) && error.message.contains("cairn host stop"), "{error}");
        }
        let saved = crate::collection::places(&cluster, Tree::file(&hosts[0].keys, 0).id()).await.unwrap();
        assert_eq!(saved.len(), 1, "its last checkpoint had what it had read");
        bystander.await.unwrap().unwrap();
        hosts[0].back_up(&Tree::of(0..4)).await.unwrap();
    });
}

#[test]
fn a_drain_costs_each_running_backup_one_command() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(4)).await;
        let hosts = enrol(&cluster, 60).await;
        let backups = hosts.iter().enumerate().map(|(n, host)| host.start_backup(lasting(SECOND * 20, n)).1);
        let backups: Vec<_> = backups.collect();
        sleep(SECOND * 5).await;
        let before = cluster.ledger().position();
        cluster.admin.ledger.submit(Command::Drain(NodeId(4))).await.unwrap();
        sleep(SECOND * 10).await;
        let (ledger, releases) = (cluster.ledger(), world.steps()["backup.released"]);
        assert!(ledger.writers().all(|writer| !ledger.map().waits_for(writer)));
        assert!((30..=60).contains(&releases) && ledger.position().0 - before.0 < 120, "{releases}");
        assert!(join_all(backups).await.into_iter().all(|outcome| outcome.unwrap().is_ok()));
    });
}

#[test]
fn a_job_that_fails_before_it_has_a_place_keeps_no_new_leaders_queue_shut() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let hosts = enrol(&cluster, 3).await;
        limit(&cluster, 2).await;
        let _long = hosts[0].start_backup(lasting(SECOND * 1000, 0));
        sleep(SECOND * 120).await;
        let (_process, broken) = hosts[2].connect();
        let restart = async || {
            // The ledger takes the same reason for a repeat of the same note.
            let (label, reason) = (Default::default(), broken.env.random().to_string().into());
            let failure =
                Command::NoteFailure { source: cairn_core::SourceId(7), writer: None, label, reason };
            broken.ledger.submit(failure).await.unwrap();
            // So that the next leader has applied it.
            sleep(SECOND).await;
            cluster.restart(cluster.leader().map_or(NodeId(1), |leader| leader.id));
            sleep(SECOND * 6).await;
        };
        restart().await;
        let restarts = async {
            loop {
                restart().await;
            }
        };
        let tree = Tree::of(20..24);
        tokio::select! {
            biased;
            () = restarts => {}
            ended = timeout(SECOND * 90, hosts[1].back_up(&tree)) => drop(ended.expect("it gets its turn").unwrap()),
        }
    });
}

#[test]
fn backups_begin_while_a_voter_keeps_restarting() {
    for places in [2, 300] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
            let hosts = enrol(&cluster, 2).await;
            limit(&cluster, places).await;
            // The longer backups take, the longer a new leader waits for those in the queue to ask again.
            let _long = hosts[0].start_backup(lasting(SECOND * 1000, 0));
            sleep(SECOND * 120).await;
            let restarts = async {
                loop {
                    cluster.restart(cluster.leader().map_or(NodeId(1), |leader| leader.id));
                    sleep(SECOND * 6).await;
                }
            };
            let tree = Tree::of(20..24);
            tokio::select! {
                biased;
                () = restarts => {}
                ended = timeout(SECOND * 90, hosts[1].back_up(&tree)) => drop(ended.expect("it gets its turn").unwrap()),
            }
        });
    }
}

#[test]
fn a_place_that_is_kept_and_not_used_goes_to_the_next() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let hosts = enrol(&cluster, 2).await;
        limit(&cluster, 1).await;
        let (_process, keeper) = hosts[0].connect();
        let end = tokio::time::Instant::now() + SECOND * 135;
        keeper.keep_place(cairn_core::SourceId(7), move || tokio::time::Instant::now() < end).await.unwrap();
        let tree = Tree::of(20..24);
        let mut backup = std::pin::pin!(hosts[1].back_up(&tree));
        assert!(timeout(SECOND * 120, &mut backup).await.is_err(), "the place is kept while it is wanted");
        timeout(SECOND * 60, backup).await.expect("it gets its turn").unwrap();
    });
}
