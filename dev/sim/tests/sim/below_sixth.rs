//! An open bug of a recovery without a ledger in a cluster that is held at level 5.

use std::{sync::Arc, time::Duration};

use cairn_core::{Level, NodeId};
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::sleep;

use crate::successors::{lose_ledger, start, stop};

#[test]
#[should_panic(expected = "the recovery has raised the hosts' level")]
fn at_level_5_a_recovery_keeps_the_level_that_an_old_host_holds() {
    World::run(1, async |world| {
        let (upgrade, build) = tokio::sync::watch::channel(Level::FOURTH);
        let configure = move |config: &mut cairn_node::Config| config.ledger.newest_level = *build.borrow();
        let blueprint = Blueprint { configure: Arc::new(configure), ..Blueprint::new(1) };
        let cluster = TestCluster::start_at(Level::FOURTH, &world, blueprint).await;
        cluster.enrol("web").await.back_up(&Tree::of(0..4)).await.unwrap();
        let (_process, old) = cluster.enrol("old").await.connect();
        crate::old_programs::read_at(Level::FOURTH, &old.ledger).await.unwrap();
        upgrade.send_replace(Level::FIFTH);
        cluster.restart(NodeId(1));
        cluster.until("the level rises", async || cluster.ledger().level() == Level::FIFTH).await;
        sleep(Duration::from_secs(2)).await;
        assert_eq!(cluster.ledger().map().client_level, Level::FOURTH);
        stop(&cluster, &[1]);
        lose_ledger(&cluster, &[1]);
        start(&cluster, &[1]).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        assert!(
            cluster.ledger().map().client_level == Level::FOURTH,
            "the recovery has raised the hosts' level"
        );
    });
}
