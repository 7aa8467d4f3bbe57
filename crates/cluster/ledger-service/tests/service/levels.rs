//! When the level rises, and what becomes of a node that is left behind.

use cairn_core::{Level, NodeId};
use cairn_ledger::level::{Hold, Raise};
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, SECOND, seeds},
    for_each_seed,
};

async fn level_after_a_while(cluster: &Cluster) -> Level {
    sleep(SECOND * 10).await;
    cluster.status().await.map.level
}

async fn upgrade(cluster: &mut Cluster, node: NodeId) {
    cluster.old_builds.remove(&node);
    cluster.restart(node);
    sleep(SECOND).await;
    cluster.until_healthy().await;
}

#[test]
fn one_nodes_hold_outlasts_restarts_and_keeps_the_way_back_open() {
    for_each_seed(3, async |world| {
        let mut cluster = Cluster::found_at_floor(world, 4).await;
        upgrade(&mut cluster, NodeId(4)).await;
        let env = cluster.admin.env().clone();
        env.call(&seeds()[3], &Hold(Some(Level::FLOOR))).await.unwrap();
        for node in cluster.ids() {
            upgrade(&mut cluster, node).await;
        }
        for fact in 0..100 {
            cluster.commit(&format!("fact{fact}")).await;
        }
        assert_eq!(level_after_a_while(&cluster).await, Level::FLOOR);

        cluster.old_builds.insert(NodeId(1));
        cluster.restart(NodeId(1));
        sleep(SECOND).await;
        cluster.assert_replicas_agree().await;
        env.call(&seeds()[3], &Hold(None)).await.unwrap();
        assert_eq!(level_after_a_while(&cluster).await, Level::FLOOR);
        upgrade(&mut cluster, NodeId(1)).await;
        assert_eq!(level_after_a_while(&cluster).await, Level::NEWEST);
        cluster.assert_replicas_agree().await;
    });
}

#[test]
fn a_node_that_missed_a_forced_rise_exits_until_it_is_upgraded() {
    for_each_seed(6, async |world| {
        let late = NodeId(1 + world.dice().below(4) as u32);
        let mut cluster = Cluster::found_at_floor(world, 4).await;
        for node in cluster.ids().filter(|&node| node != late) {
            upgrade(&mut cluster, node).await;
        }
        cluster.admin.ask(Raise { clients: false }).await.unwrap();
        assert_eq!(level_after_a_while(&cluster).await, Level::FLOOR, "a node that is up is waited for");
        cluster.node(late).process.crash();
        assert_eq!(level_after_a_while(&cluster).await, Level::FLOOR);
        cluster.admin.ask(Raise { clients: false }).await.unwrap();
        assert_eq!(cluster.status().await.map.level, Level::NEWEST);

        for _ in 0..2 {
            cluster.restart(late);
            sleep(SECOND * 10).await;
            assert!(cluster.node(late).process.is_crashed());
            cluster.commit("a-fact").await;
        }
        upgrade(&mut cluster, late).await;
        cluster.assert_replicas_agree().await;
    });
}

#[test]
fn every_level_below_the_floor_is_left_at_once() {
    for level in (1..Level::FLOOR.0).map(Level) {
        for_each_seed(2, async |world| {
            let cluster = Cluster::found_at(level, world, 4, 2000).await;
            assert!(cluster.status().await.map.client_level >= Level::FLOOR);
            cluster.commit("a-fact").await;
            assert_eq!(level_after_a_while(&cluster).await, Level::NEWEST);
            cluster.assert_replicas_agree().await;
        });
    }
}
