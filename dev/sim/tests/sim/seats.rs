//! When voters lose their seats.

use std::{sync::Arc, time::Duration};

use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::sleep;

/// The new leader's map says that the two who have just elected it are long absent, and that the dead leader is up.
#[test]
fn a_new_leader_does_not_shrink_the_voters_around_its_dead_predecessor() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let patience = Duration::from_secs(10);
            let configure =
                Arc::new(move |config: &mut cairn_node::Config| config.ledger.voter_patience = patience);
            let cluster = TestCluster::start(&world, Blueprint { configure, ..Blueprint::new(5) }).await;
            let (host, dead) = (cluster.enrol("web1").await, cluster.leader().unwrap());
            let away =
                Vec::from_iter(cluster.machines().into_iter().rev().filter(|it| it.id != dead.id).take(2));
            away.iter().for_each(|machine| machine.process.pause());
            let are_down = async || away.iter().all(|machine| !cluster.ledger().map().is_up(machine.id));
            cluster.until("both are marked down", are_down).await;
            sleep(Duration::from_secs(2)).await;
            dead.process.crash();
            sleep(patience).await;

            away.iter().for_each(|machine| machine.process.resume());
            while cluster.leader().is_none() {
                sleep(Duration::from_millis(5)).await;
            }
            sleep(Duration::from_millis(120)).await;
            let second = cluster.leader().unwrap();
            second.process.crash();
            cluster.restart(second.id);
            host.back_up(&Tree::of(0..4)).await.unwrap();
        });
    }
}
