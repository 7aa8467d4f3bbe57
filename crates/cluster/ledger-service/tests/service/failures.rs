//! Nodes die, freeze and come back. The times asserted are virtual.

use std::time::Duration;

use cairn_core::{ErrorKind, NodeId};
use cairn_ledger::{Command, messages::Status};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    cluster::{Cluster, SECOND},
    for_each_seed,
};

#[test]
fn clusters_of_any_size_commit_and_survive_a_power_cut() {
    for (nodes, voters) in [(1, 1), (2, 1), (3, 3), (4, 3), (5, 5), (6, 5), (20, 5)] {
        for_each_seed(5, async |world| {
            let mut cluster = Cluster::found(world, nodes).await;
            assert_eq!(cluster.status().await.voters.len(), voters);
            let facts: Vec<_> = (0..60).map(|fact| format!("fact{fact}")).collect();
            for fact in &facts {
                cluster.commit(fact).await;
            }
            cluster.nodes.iter().for_each(|node| node.process.lose_power());
            cluster.ids().for_each(|node| cluster.restart(node));
            assert_eq!(cluster.facts().await, facts);
            cluster.assert_replicas_agree().await;
        });
    }
}

#[test]
fn six_nodes_work_with_any_two_dead_and_after_a_restart_with_any_one_dead() {
    for_each_seed(60, async |world| {
        let mut cluster = Cluster::found(world, 6).await;
        let dice = cluster.world.dice().clone();
        let first = dice.pick(cluster.ids()).unwrap();
        let second = dice.pick(cluster.ids().filter(|&node| node != first)).unwrap();
        for node in [first, second] {
            cluster.node(node).process.crash();
        }
        cluster.commit("before").await;
        cluster.nodes.iter().for_each(|node| node.process.lose_power());
        cluster.ids().filter(|&node| node != first).for_each(|node| cluster.restart(node));
        cluster.commit("after").await;
        assert_eq!(cluster.facts().await, ["before", "after"]);
    });
}

#[test]
fn a_dead_or_frozen_leader_is_replaced_and_marked_down_promptly() {
    for (is_frozen, failover_millis, down_millis) in [(false, 1000, 1800), (true, 1700, 3000)] {
        for_each_seed(50, async |world| {
            let cluster = Cluster::found(world, 6).await;
            let leader = cluster.status().await.leader;
            let process = &cluster.node(leader).process;
            if is_frozen {
                process.pause()
            } else {
                process.crash()
            }
            let began = Instant::now();
            cluster.commit("fact").await;
            assert!(began.elapsed() < Duration::from_millis(failover_millis), "{:?}", began.elapsed());
            let status = cluster.until("it was down", |status| !status.map.node(leader).unwrap().up).await;
            assert!(began.elapsed() < Duration::from_millis(down_millis), "{:?}", began.elapsed());
            assert_eq!(status.map.members().filter(|node| node.up).count(), 5);
        });
    }
}

#[test]
fn a_large_fleets_leader_outlasts_a_short_stall_but_not_a_long_one() {
    for_each_seed(5, async |world| {
        let cluster = Cluster::found(world, 5).await;
        for lot in 0..6 {
            let names = (0..500).map(|number| format!("host{lot}-{number}")).collect();
            cluster.admin.submit(cairn_ledger::Command::AddHosts(names)).await.unwrap();
        }
        sleep(SECOND).await;
        let leader = cluster.status().await.leader;
        for (stall, stays) in [(SECOND * 2, true), (SECOND * 6, false)] {
            cluster.node(leader).process.pause();
            sleep(stall).await;
            cluster.node(leader).process.resume();
            sleep(SECOND * 2).await;
            assert_eq!(cluster.status().await.leader == leader, stays, "after {stall:?}");
        }
    });
}

#[test]
fn slow_disks_cost_no_election_and_mark_no_node_down() {
    for_each_seed(10, async |world| {
        let cluster = Cluster::found(world, 5).await;
        let before = cluster.status().await;
        cluster.nodes.iter().for_each(|node| node.process.set_work_delay(SECOND * 5));
        let ballots = || cluster.world.steps().get("ledger.elected").copied();
        let elections = ballots();
        for fact in 0..10 {
            cluster.commit(&format!("fact{fact}")).await;
        }
        assert_eq!((ballots(), cluster.status().await.map.version), (elections, before.map.version));

        cluster.node(before.leader).process.crash();
        timeout(SECOND * 60, cluster.admin.submit(Command::Forget(vec![]))).await.unwrap().unwrap();
    });
}

/// Only the leader and one follower have a commit. The follower forgets it while the leader is away.
#[test]
fn an_old_or_empty_disk_does_not_help_to_undo_a_commit() {
    for is_empty in [false, true] {
        for_each_seed(20, async |world| {
            let mut cluster = Cluster::found(world, 3).await;
            let leader = cluster.status().await.leader;
            let others: Vec<NodeId> = cluster.ids().filter(|&node| node != leader).collect();
            let (forgetful, ignorant) = (others[0], others[1]);
            let image = cluster.node(forgetful).drive.image();
            cluster.world.net().isolate(cluster.node(ignorant).process.name());
            cluster.commit("precious").await;

            cluster.node(leader).process.pause();
            let Cluster { nodes, .. } = &cluster;
            let node = &nodes[forgetful.0 as usize - 1];
            node.process.crash();
            if is_empty {
                node.drive.wipe()
            } else {
                node.drive.roll_back(&image)
            }
            cluster.restart(forgetful);
            sleep(SECOND * 3).await;
            cluster.world.net().heal();
            assert!(timeout(SECOND * 20, cluster.facts()).await.is_err(), "two nodes that lack it answered");

            cluster.node(leader).process.resume();
            assert_eq!(cluster.facts().await, ["precious"]);
            cluster.assert_replicas_agree().await;
        });
    }
}

#[test]
fn a_power_cut_with_one_old_empty_or_rotten_disk_loses_nothing() {
    for_each_seed(90, async |world| {
        let dice = world.dice().clone();
        let mut cluster = Cluster::found(world, dice.pick([3, 5]).unwrap()).await;
        let drive = cluster.node(dice.pick(cluster.ids()).unwrap()).drive.clone();
        let image = drive.image();
        let facts: Vec<_> = (0..dice.below(80)).map(|fact| format!("fact{fact}")).collect();
        for fact in &facts {
            cluster.commit(fact).await;
        }
        cluster.nodes.iter().for_each(|node| node.process.lose_power());
        match dice.below(3) {
            0 => drive.roll_back(&image),
            1 => drive.wipe(),
            _ => {
                let (path, size) = dice.pick(drive.files()).unwrap();
                drive.rot(&path, dice.below(size.min(600) as usize) as u64);
            }
        }
        cluster.ids().for_each(|node| cluster.restart(node));
        assert_eq!(cluster.facts().await, facts);
        cluster.assert_replicas_agree().await;
    });
}

#[test]
fn a_failed_sync_is_never_acknowledged() {
    for_each_seed(40, async |world| {
        let dice = world.dice().clone();
        let mut cluster = Cluster::found(world, dice.pick([1, 3]).unwrap()).await;
        let facts: Vec<_> = (0..30).map(|fact| format!("fact{fact}")).collect();
        for fact in &facts {
            cluster.nodes.iter().filter(|_| dice.chance(0.2)).for_each(|node| node.drive.fail_syncs(1));
            cluster.commit(fact).await;
        }
        cluster.nodes.iter().for_each(|node| node.process.lose_power());
        cluster.ids().for_each(|node| cluster.restart(node));
        assert_eq!(cluster.facts().await, facts);
    });
}

#[test]
fn an_only_voter_with_a_full_disk_refuses_clearly_and_then_recovers() {
    for_each_seed(3, async |world| {
        let cluster = Cluster::found(world, 1).await;
        cluster.nodes[0].drive.fill();
        let too_much = (0..5000).map(|fact| format!("{fact:0>200}")).collect();
        let refusal = cluster.admin.submit(Command::AddHosts(too_much)).await.unwrap_err();
        assert!(refusal.is(ErrorKind::Full), "{refusal}");
        cluster.nodes[0].drive.set_capacity(None);
        sleep(SECOND * 3).await;
        cluster.commit("fact").await;
    });
}

/// It must see what to sweep, or its disk would stay full.
#[test]
fn a_voter_that_cannot_write_still_follows_the_ledger() {
    for_each_seed(20, async |world| {
        let cluster = Cluster::found(world, 3).await;
        let broken = cluster.world.dice().pick(cluster.ids()).unwrap();
        cluster.node(broken).drive.fail_syncs(usize::MAX);
        for fact in ["first", "second", "third"] {
            cluster.commit(fact).await;
            let replica = &cluster.node(broken).replica;
            timeout(SECOND * 2, replica.reach(cluster.admin.position())).await.expect("it follows");
        }
        let is_sidelined =
            |status: &Status| status.reports.get(&broken).is_some_and(|report| !report.caught_up);
        cluster.until("it said that it can't vote", is_sidelined).await;
        cluster.node(broken).drive.fail_syncs(0);
        cluster.assert_replicas_agree().await;
    });
}
