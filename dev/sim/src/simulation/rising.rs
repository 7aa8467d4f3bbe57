//! A cluster that begins at the release before's level, and rises to the newest level in the middle of the storm.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::Level;
use cairn_ledger::level::{Hold, Raise};
use cairn_world::World;
use tokio::time::{sleep, timeout};

use super::Run;
use crate::{Blueprint, TestCluster};

const PATIENCE: Duration = Duration::from_secs(5);

impl TestCluster {
    /// The nodes are founded as those of the release before, hold its level, and are upgraded.
    pub async fn start_held_at_floor(world: &World, mut blueprint: Blueprint) -> TestCluster {
        let is_upgraded = Arc::new(AtomicBool::new(false));
        let (is_new, configure) = (is_upgraded.clone(), blueprint.configure.clone());
        blueprint.configure = Arc::new(move |config| {
            configure(config);
            config.ledger.newest_level = if is_new.load(Relaxed) { Level::NEWEST } else { Level::FLOOR };
        });
        let cluster = TestCluster::start_at(Level::FLOOR, world, blueprint).await;
        for machine in cluster.machines() {
            let node = machine.process.endpoint();
            cluster.admin.env.call(&node, &Hold(Some(Level::FLOOR))).await.expect("the cluster is healthy");
        }
        is_upgraded.store(true, Relaxed);
        cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));
        cluster.until_healthy().await;
        cluster
    }
}

/// The admin doesn't wait for the nodes that are down, so those come back with a state of the release before's level. If the storm leaves no
/// leader, the rest of the run is at the release before's level.
pub(super) async fn rise(run: &Run) {
    if !run.scenario.begins_at_floor {
        return;
    }
    sleep(run.dice.up_to(run.scenario.storm_time)).await;
    while run.is_stormy() {
        let raise = run.cluster.admin.ledger.ask(Raise { clients: false });
        if let Ok(Ok(())) = timeout(PATIENCE, raise).await {
            return run.note("the level was raised");
        }
        sleep(PATIENCE / 10).await;
    }
}
