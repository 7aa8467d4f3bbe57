//! What the loss, the stop and the start of voters cost.

use std::{sync::Arc, time::Duration};

use cairn_core::{ErrorCode, NodeId, Principal, Result};
use cairn_ledger::messages::{GetStatus, Status};
use cairn_node::LEDGER_FOLDER;
use cairn_sim::{Blueprint, Machine, TestCluster, Tree, World};
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

async fn status(cluster: &TestCluster) -> Status {
    cluster.admin.ledger.ask(GetStatus).await.unwrap()
}

fn in_racks(nodes: usize, racks: u32) -> Blueprint {
    let configure = Arc::new(move |config: &mut cairn_node::Config| {
        config.spec.domain = format!("rack{}", config.ledger.node.0 % racks);
    });
    Blueprint { configure, ..Blueprint::new(nodes) }
}

/// The simulated time that a backup of new files takes.
async fn backup_time(host: &cairn_sim::Host, round: u64) -> Duration {
    let began = Instant::now();
    timeout(SECOND * 60, host.back_up(&Tree::of([round * 8 + 1]))).await.expect("work goes on").unwrap();
    began.elapsed()
}

async fn trust_disks(cluster: &TestCluster, gone: &[NodeId]) -> Result<()> {
    let env = &cluster.admin.env;
    let gone = Vec::from_iter(gone.iter().map(|node| format!("node{node}")));
    cairn_recovery::trust_disks(env, cluster.seeds(), &gone, |_| Ok(())).await
}

#[test]
fn a_voter_rejoins_five_seconds_after_all_that_can_be_spared_have_gone() {
    for (seed, nodes) in (0..).zip([3, 3, 4, 4, 5, 5, 9, 9]) {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(nodes)).await;
            let (host, voters) = (cluster.enrol("web").await, status(&cluster).await.voters);
            let (absent, rest) = voters.split_at(voters.len() / 2);
            let are_frozen = seed % 2 == 1;
            for process in absent.iter().map(|&node| cluster.machine(node).process) {
                if are_frozen { process.pause() } else { process.crash() }
            }
            for (round, &node) in (0..).zip(rest) {
                sleep(SECOND * 5).await;
                if nodes == voters.len() {
                    cluster.stop(node).await;
                }
                cluster.restart(node);
                let time = backup_time(&host, round).await;
                assert!(time < SECOND * 3, "{nodes} nodes, frozen: {are_frozen}: {time:?}");
            }
        });
    }
}

/// Whether a backup is still listed after two voters have returned with old disks, while the third that had it is away. It begins
/// at the moment at which the other two are lost, before any seat has moved.
fn outlasts_two_old_disks(seed: u64, nodes: usize, do_spares_return: bool) -> bool {
    World::run(seed, async |world| {
        let mut blueprint = Blueprint::new(nodes);
        blueprint.settings.code = "2+2".parse().unwrap();
        let cluster = TestCluster::start(&world, blueprint).await;
        let (host, mut voters) = (cluster.enrol("web").await, status(&cluster).await.voters);
        voters.sort_by_cached_key(|_| world.dice().roll());
        let images = Vec::from_iter(voters[2..4].iter().map(|&it| (it, cluster.machine(it).drive.image())));
        voters[..2].iter().for_each(|&node| cluster.machine(node).process.lose_power());
        let snapshot = host.back_up(&Tree::of(0..4)).await.unwrap();

        cluster.machines().iter().for_each(|machine| machine.process.lose_power());
        for (node, image) in images {
            let drive = cluster.machine(node).drive;
            drive.roll_back(&drive.image().with_folder_of(&image, LEDGER_FOLDER));
        }
        let returns = |node| node != voters[4] && (do_spares_return || voters.contains(&node));
        cluster.machines().iter().filter(|it| returns(it.id)).for_each(|it| cluster.restart(it.id));
        let admin = cluster.reconnected().admin.ledger;
        admin.snapshots(None, snapshot..=snapshot).await.unwrap().len() == 1
    })
}

#[test]
fn a_backup_with_two_voters_down_outlasts_two_old_disks_if_a_spare_node_returns_with_them() {
    for (seed, nodes) in (0..).zip([6, 6, 7, 7, 9]) {
        assert!(outlasts_two_old_disks(seed, nodes, true), "{nodes} nodes");
    }
}

#[test]
#[should_panic = "open bug two-old-voters-drop-confirmed-backup"]
fn a_backup_with_two_voters_down_outlasts_two_old_disks_though_the_spare_node_is_away() {
    assert!(outlasts_two_old_disks(0, 6, false), "open bug two-old-voters-drop-confirmed-backup");
}

/// This is the bound of that bug. The nodes' seeds don't name those that have taken seats, and one of these stays away.
#[test]
fn two_old_disks_drop_no_backup_while_one_node_that_took_a_seat_is_up() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(8)).await;
            let (host, mut voters) = (cluster.enrol("web").await, status(&cluster).await.voters);
            voters.sort_by_cached_key(|_| world.dice().roll());
            let images =
                Vec::from_iter(voters[2..4].iter().map(|&it| (it, cluster.machine(it).drive.image())));
            voters[..2].iter().for_each(|&node| cluster.machine(node).process.lose_power());
            let snapshot = host.back_up(&Tree::of(0..4)).await.unwrap();
            // The fifth voter may lag by a moment.
            sleep(SECOND).await;
            let newcomer = status(&cluster).await.voters.into_iter().find(|it| !voters.contains(it)).unwrap();

            cluster.machines().iter().for_each(|machine| machine.process.lose_power());
            for (node, image) in images {
                cluster.machine(node).drive.roll_back(&image);
            }
            let returning =
                cluster.machines().into_iter().filter(|it| ![voters[4], newcomer].contains(&it.id));
            returning.for_each(|machine| cluster.restart(machine.id));
            sleep(SECOND * 10).await;
            let is_dropped =
                |leader: Machine| leader.replica().unwrap().read().snapshots().get(snapshot).is_none();
            assert!(!cluster.leader().is_some_and(is_dropped), "seed {seed}");
            [voters[4], newcomer].into_iter().for_each(|node| cluster.restart(node));
            cluster.until("a voter leads", async || cluster.leader().is_some()).await;
            assert!(!cluster.leader().is_some_and(is_dropped), "seed {seed}, with all nodes");
        });
    }
}

#[test]
fn no_rack_gets_most_seats_at_once_since_the_silent_one_may_return_as_it_fails() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, in_racks(9, 3)).await;
        let seats =
            async |rack| status(&cluster).await.voters.iter().filter(|node| node.0 % 3 == rack).count();
        let silent = if seats(0).await == 2 { 0 } else { 1 };
        cluster.machines().iter().filter(|it| it.id.0 % 3 == silent).for_each(|it| it.process.pause());
        sleep(SECOND * 20).await;
        let mut left = [seats(silent).await, seats((silent + 1) % 3).await, seats((silent + 2) % 3).await];
        left[1..].sort_unstable();
        assert_eq!(left, [1, 2, 2]);
    });
}

#[test]
fn after_a_power_cut_the_admins_word_starts_a_bare_quorum_and_keeps_the_ledger() {
    for nodes in [3, 5] {
        World::run(1, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(nodes)).await;
            let (host, tree, ledger) = (cluster.enrol("web").await, Tree::of(0..4), cluster.ledger().id());
            let snapshot = host.back_up(&tree).await.unwrap();
            let all = Vec::from_iter(cluster.machines().iter().map(|machine| machine.id));
            let (dead, rest) = all.split_at(nodes / 2);
            all.iter().for_each(|&node| cluster.machine(node).process.lose_power());
            rest[1..].iter().for_each(|&node| cluster.restart(node));
            let too_few = trust_disks(&cluster, &all[..=nodes / 2]).await.unwrap_err();
            assert!(too_few.message.contains("voters answer with their logs"), "{too_few}");

            cluster.restart(rest[0]);
            let unnamed = trust_disks(&cluster, &[]).await.unwrap_err();
            assert!(unnamed.code == ErrorCode::TooFewNodes && unnamed.message.contains("--gone node1"));
            assert!(cluster.leader().is_none());
            trust_disks(&cluster, dead).await.unwrap();
            host.restore(snapshot, &tree).await.unwrap();
            backup_time(&host, 1).await;

            dead.iter().for_each(|&node| cluster.restart(node));
            cluster.until_healthy().await;
            assert_eq!(cluster.ledger().id(), ledger);
            assert!(trust_disks(&cluster, &[]).await.unwrap_err().message.contains("the ledger works"));
        });
    }
}

#[test]
fn the_admins_word_is_refused_if_a_node_shows_that_the_disks_are_old() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let voters = status(&cluster).await.voters;
        let images = Vec::from_iter(voters.iter().map(|&node| cluster.machine(node).drive.image()));
        cluster.enrol("web").await.back_up(&Tree::of(0..4)).await.unwrap();
        sleep(SECOND).await;
        voters.iter().for_each(|&node| cluster.machine(node).process.lose_power());
        for (&node, image) in voters.iter().zip(&images).skip(2) {
            cluster.machine(node).drive.roll_back(image);
            cluster.restart(node);
        }
        let refusal = trust_disks(&cluster, &voters[..2]).await.unwrap_err();
        assert!(refusal.message.contains("those disks are old"), "{refusal}");
    });
}

#[test]
fn a_leader_that_is_stopped_has_an_heir_when_it_exits() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(5)).await;
            let (leader, began) = (cluster.leader().unwrap().id, Instant::now());
            cluster.stop(leader).await;
            assert_ne!(status(&cluster).await.leader, leader);
            assert!(began.elapsed() < SECOND / 5, "{:?}", began.elapsed());
        });
    }
}

#[test]
fn a_restarted_leader_leaves_the_lead_to_others_while_it_loads() {
    for seed in 0..6 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(5)).await;
            let leader = cluster.leader().unwrap().id;
            let mut loading = world.stop_at("raft.restoring");
            cluster.restart(leader);
            assert_eq!(loading.reached().await.principal(), Principal::Node(leader));
            let status = timeout(SECOND * 5, status(&cluster)).await.expect("another voter leads");
            assert_ne!(status.leader, leader);
        });
    }
}

/// All these times are simulated, so they count timers and round trips.
#[test]
fn a_lone_backup_on_forty_nodes_waits_for_no_timer_even_beside_a_silent_rack() {
    World::run(1, async |world| {
        let mut blueprint = in_racks(40, 5);
        blueprint.settings.code = "8+3".parse().unwrap();
        let cluster = TestCluster::start(&world, blueprint).await;
        let host = cluster.enrol("web").await;
        let median = async |rounds: std::ops::Range<u64>| {
            let mut times = Vec::new();
            for round in rounds {
                sleep(SECOND / 3).await;
                times.push(backup_time(&host, round).await);
            }
            times.sort_unstable();
            times[times.len() / 2]
        };
        let whole = median(0..9).await;
        let silent = Vec::from_iter(cluster.machines().into_iter().filter(|it| it.id.0 % 5 == 0));
        silent.iter().for_each(|machine| machine.process.pause());
        sleep(SECOND * 10).await;
        let without_rack = median(9..18).await;
        assert!(whole < SECOND / 8 && without_rack < whole * 3 / 2, "{whole:?}, and then {without_rack:?}");
    });
}
