//! Faults that leave the leader its quorum, and a node its connections.

use std::time::Duration;

use cairn_core::IdRange;
use cairn_ledger::{Role, messages::GetStatus};
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::{sleep, timeout};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn work_goes_on_when_the_leaders_port_is_closed() {
    for (seed, nodes) in [(1, 3), (2, 7), (3, 9)] {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(nodes)).await;
            let (host, tree) = (cluster.enrol("web").await, Tree::of(0..20));
            cluster.until_healthy().await;
            world.net().close_port(cluster.leader().unwrap().process.name());
            let snapshot = timeout(MINUTE, host.back_up(&tree)).await.expect("another node leads").unwrap();
            host.restore(snapshot, &tree).await.unwrap();
        });
    }
}

#[test]
fn a_leader_whose_port_is_closed_evicts_no_writer() {
    World::run(1, async |world| {
        let mut blueprint = Blueprint::new(7);
        blueprint.settings.lease = Duration::from_secs(4);
        let cluster = TestCluster::start(&world, blueprint).await;
        let host = cluster.enrol("web").await;
        let snapshot = Some(host.back_up(&Tree::of(0..4)).await.unwrap());
        cluster.until_healthy().await;
        let (_process, connection) = host.connect();
        let lease = Lease::open(&connection.ledger, Role::Reader { snapshot }).await.unwrap();
        world.net().close_port(cluster.leader().unwrap().process.name());
        sleep(MINUTE).await;
        lease.epoch().unwrap();
    });
}

#[test]
fn restores_go_on_when_only_the_leader_is_cut_from_many_nodes() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(9)).await;
            let (host, tree) = (cluster.enrol("web").await, Tree::of(0..20));
            let snapshot = host.back_up(&tree).await.unwrap();
            sleep(MINUTE).await;
            let (leader, voters) =
                (cluster.leader().unwrap(), cluster.admin.ledger.ask(GetStatus).await.unwrap().voters);
            let followers = cluster.machines().into_iter().filter(|machine| !voters.contains(&machine.id));
            let followers = Vec::from_iter(followers.map(|machine| machine.process.name().clone()));
            assert_eq!(followers.len(), 4);
            world.net().partition(&[leader.process.name()], &followers);
            sleep(MINUTE).await;
            assert!(cluster.ledger().map().members().all(|node| node.up));
            host.restore(snapshot, &tree).await.unwrap();
        });
    }
}

#[test]
fn a_restore_ends_though_one_index_server_is_dead_and_the_others_ssd_hangs() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
            let (host, tree) = (cluster.enrol("web").await, Tree::of(0..20));
            let snapshot = host.back_up(&tree).await.unwrap();
            cluster.collect().await.unwrap();
            sleep(MINUTE).await;
            let servers =
                Vec::from_iter(cluster.ledger().map().index_servers(IdRange::ALL).iter().map(|node| node.id));
            cluster.machine(servers[1]).process.crash();
            sleep(MINUTE / 20).await;
            cluster.machine(servers[0]).process.set_work_delay(MINUTE * 100_000);
            timeout(2 * MINUTE, host.restore(snapshot, &tree)).await.expect("the restore ends").unwrap();
        });
    }
}

#[test]
fn nodes_that_are_dead_cost_no_election() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(9)).await;
        sleep(MINUTE).await;
        let (leader, voters) =
            (cluster.leader().unwrap().id, cluster.admin.ledger.ask(GetStatus).await.unwrap().voters);
        let followers = cluster.machines().into_iter().filter(|machine| !voters.contains(&machine.id));
        followers.for_each(|machine| machine.process.crash());
        for _ in 0..1200 {
            sleep(MINUTE / 600).await;
            assert_eq!(cluster.leader().map(|machine| machine.id), Some(leader));
        }
        assert!(world.net().calls().contains_key("ledger.try_calling"));
    });
}

/// To the leader, an overloaded node looks like one whose path to it is cut for a while.
#[test]
fn beside_dead_nodes_one_that_misses_the_leader_costs_an_election_only_if_that_lasts() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(10)).await;
        sleep(MINUTE).await;
        let (leader, voters) =
            (cluster.leader().unwrap(), cluster.admin.ledger.ask(GetStatus).await.unwrap().voters);
        let mut followers = cluster.machines().into_iter().filter(|machine| !voters.contains(&machine.id));
        let overloaded = followers.next().unwrap();
        followers.for_each(|machine| machine.process.crash());
        let cut = || world.net().partition(&[leader.process.name()], &[overloaded.process.name()]);
        let mut elected = world.stop_at("ledger.elected");
        for _ in 0..5 {
            cut();
            assert!(timeout(MINUTE / 3, elected.reached()).await.is_err(), "the leader has resigned");
            world.net().heal();
            sleep(MINUTE / 6).await;
        }
        drop(elected);
        cut();
        sleep(MINUTE).await;
        assert!(cluster.ledger().map().is_up(overloaded.id));
    });
}

#[test]
fn a_leader_whose_large_packets_are_lost_makes_way() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(7)).await;
        let leader = cluster.leader().unwrap();
        for other in cluster.machines().iter().filter(|other| other.id != leader.id) {
            world.net().cut_large(leader.process.name(), other.process.name());
        }
        cluster
            .until("another node leads", async || cluster.leader().is_some_and(|it| it.id != leader.id))
            .await;
        cluster.enrol("web").await.back_up(&Tree::of(0..20)).await.unwrap();
    });
}

#[test]
fn hosts_work_though_the_leaders_large_packets_are_lost_on_the_way_to_them() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(20)).await;
        let (host, tree) = (cluster.enrol("web").await, Tree::of(0..20));
        cluster.until_healthy().await;
        let leader = cluster.leader().unwrap().process;
        (1..=3).for_each(|process| world.net().cut_large(leader.name(), &format!("web.{process}")));
        let ((_process, connection), before) = (host.connect(), world.elapsed());
        timeout(MINUTE, connection.ledger.ask(GetStatus)).await.expect("another node passes it on").unwrap();
        assert!(world.elapsed() - before > Duration::from_secs(1), "no reply was lost");
        let snapshot = timeout(MINUTE, host.back_up(&tree)).await.expect("the backup ends").unwrap();
        timeout(MINUTE, host.restore(snapshot, &tree)).await.expect("the restore ends").unwrap();
    });
}
