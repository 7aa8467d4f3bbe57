//! Every node that counts as up follows the ledger.

use std::time::Duration;

use cairn_core::{ErrorCode, NodeId, Principal};
use cairn_ledger::{
    Command,
    messages::{Report, Status, ToLeader},
};
use cairn_ledger_client::LedgerClient;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    cluster::{Cluster, SECOND, VOTER_PATIENCE, seeds},
    for_each_seed,
};

async fn follower(cluster: &Cluster) -> NodeId {
    let Status { leader, voters, .. } = cluster.status().await;
    voters.into_iter().find(|&node| node != leader).unwrap()
}

/// A call of a later term takes its leader away, and a greeting puts the same one back before its tasks have seen that.
#[test]
fn a_voter_that_lost_its_seat_while_frozen_follows_again_though_it_wakes_in_fits() {
    for_each_seed(12, async |world| {
        let mut cluster = Cluster::found(world, 6).await;
        let sleeper = follower(&cluster).await;
        let process = cluster.node(sleeper).process.clone();
        process.pause();
        sleep(VOTER_PATIENCE).await;
        cluster.until("it had lost its seat", |status| !status.voters.contains(&sleeper)).await;
        for _ in 0..4 {
            process.resume();
            sleep(cluster.world.dice().up_to(Duration::from_millis(4))).await;
            process.pause();
            cluster.restart(follower(&cluster).await);
            sleep(cluster.world.dice().up_to(SECOND * 2)).await;
        }
        process.resume();
        sleep(SECOND * 5).await;
        cluster.commit("later").await;
        cluster.assert_replicas_agree().await;
    });
}

#[test]
fn a_node_whose_ledger_stands_still_is_down_though_it_reports() {
    for_each_seed(1, async |world| {
        let cluster = Cluster::found(world, 6).await;
        sleep(SECOND * 60).await;
        let Status { leader, voters, reports, .. } = cluster.until_healthy().await;
        let stuck = cluster.ids().find(|node| !voters.contains(node)).unwrap();
        let is_up = || cluster.node(leader).replica.read().map().is_up(stuck);
        let (env, to) = (
            cluster.world.start("reporter", Principal::Node(stuck)).env(),
            cluster.node(leader).process.endpoint(),
        );
        let report_for_a_minute = async || {
            for _ in 0..600 {
                env.call(&to, &ToLeader::new(None, Report(reports[&stuck].clone()))).await.unwrap();
                sleep(SECOND / 10).await;
            }
        };
        cluster.node(stuck).process.pause();
        report_for_a_minute().await;
        assert!(is_up(), "it has missed nothing");
        cluster.commit("missed").await;
        report_for_a_minute().await;
        assert!(!is_up());
        cluster.node(stuck).process.resume();
        cluster.assert_replicas_agree().await;
    });
}

fn hang_disk(cluster: &Cluster, node: NodeId) {
    cluster.node(node).drive.hang_until(Instant::now() + SECOND * 600);
}

#[test]
fn observers_leave_voters_whose_disks_hang() {
    for_each_seed(2, async |world| {
        let cluster = Cluster::found(world, 14).await;
        sleep(SECOND * 5).await;
        let Status { leader, voters, .. } = cluster.status().await;
        voters.iter().filter(|&&node| node != leader).take(2).for_each(|&node| hang_disk(&cluster, node));
        for fact in ["first", "second"] {
            cluster.commit(fact).await;
            sleep(SECOND * 3).await;
        }
        for node in cluster.ids().filter(|node| !voters.contains(node)) {
            assert_eq!(cluster.node(node).replica.read().hosts().count(), 2, "node {node}");
        }
    });
}

#[test]
fn a_leader_whose_disk_hangs_loses_the_lead_and_its_seat() {
    for_each_seed(2, async |world| {
        let cluster = Cluster::found(world, 6).await;
        let hung = cluster.status().await.leader;
        hang_disk(&cluster, hung);
        cluster.commit("first").await;
        sleep(VOTER_PATIENCE + SECOND * 10).await;
        let status = cluster.until("it had lost its seat", |status| !status.voters.contains(&hung)).await;
        assert!(status.reports[&hung].failure().is_some_and(|failure| failure.contains("hangs")));
    });
}

#[test]
fn a_command_gives_up_while_the_only_voters_disk_hangs() {
    for_each_seed(1, async |world| {
        let cluster = Cluster::found(world, 1).await;
        hang_disk(&cluster, NodeId(1));
        let answer =
            timeout(SECOND * 400, cluster.admin.submit(Command::AddHosts(vec!["first".into()]))).await;
        assert_eq!(answer.expect("it gives up").unwrap_err().code, ErrorCode::TooFewNodes);
        sleep(SECOND * 300).await;
        cluster.commit("second").await;
    });
}

#[test]
fn a_command_that_begins_while_every_voters_disk_hangs_waits_for_them() {
    for nodes in [1, 3] {
        for_each_seed(1, async |world| {
            let cluster = Cluster::found(world, nodes).await;
            cluster.nodes.iter().for_each(|node| node.drive.hang_until(Instant::now() + SECOND * 90));
            let add = |name: &str| Command::AddHosts(vec![name.into()]);
            assert!(timeout(SECOND * 30, cluster.admin.submit(add("first"))).await.is_err());
            let late = LedgerClient::new(cluster.world.start("late", Principal::Admin).env(), seeds());
            late.submit(add("second")).await.unwrap();
        });
    }
}
