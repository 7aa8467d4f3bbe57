//! As many voters go away as can be spared, and the others restart one by one, or all at once.

use cairn_core::{NodeId, Principal};
use cairn_ledger::{messages::GetStatus, queries::GetPosition};
use cairn_node::LEDGER_FOLDER;
use tokio::time::{sleep, timeout};

use super::{
    Run,
    faults::SECOND,
    minority::{names, voters_first},
};

/// Any other voter may be stopped, and it may crash once the absent ones have lost enough seats. Either way it may return with an old disk.
pub async fn restart_the_rest(run: &Run) {
    let (dice, cluster) = (&run.dice, &run.cluster);
    let (nodes, voters) = voters_first(run).await;
    let (absent, rest) = nodes[..voters].split_at(voters / 2);
    if absent.is_empty() {
        return;
    }
    let ledger = cluster.reconnected().admin.ledger;
    let position = async |what| timeout(SECOND * 60, ledger.ask(GetPosition)).await.expect(what).expect(what);
    let process = |node: &NodeId| cluster.machine(*node).process;
    let are_frozen = dice.chance(0.5);
    let images = Vec::from_iter(rest.iter().map(|&node| cluster.machine(node).drive.image()));
    absent.iter().for_each(|node| if are_frozen { process(node).pause() } else { process(node).crash() });
    for (&node, image) in rest.iter().zip(&images) {
        sleep(SECOND * 5).await;
        cluster.until("the seats have moved", async || ledger.ask(GetStatus).await.unwrap().is_seated).await;
        sleep(SECOND).await;
        let before = position("a bare quorum goes on").await;
        run.note("fault: a restart beside absent voters");
        let seated = ledger.ask(GetStatus).await.unwrap().voters;
        let is_bare = absent.iter().filter(|it| seated.contains(it)).count() == seated.len() / 2;
        if are_frozen || is_bare {
            cluster.stop(node).await;
        }
        process(&node).lose_power();
        if dice.chance(0.5) && run.scenario.bears_a_lost_disk() {
            run.judge.note_harm();
            let drive = cluster.machine(node).drive;
            drive.roll_back(&drive.image().with_folder_of(image, LEDGER_FOLDER));
        }
        cluster.restart(node);
        assert!(position("a voter rejoins a bare quorum").await >= before, "P6: the ledger has gone back");
        let has_caught_up = async || {
            ledger.ask(GetStatus).await.unwrap().reports.get(&node).is_some_and(|report| report.caught_up)
        };
        cluster.until("it has caught up", has_caught_up).await;
    }
    if nodes.len() == voters && dice.chance(0.7) {
        let before = position("a bare quorum goes on").await;
        nodes.iter().for_each(|node| process(node).lose_power());
        rest.iter().for_each(|&node| cluster.restart(node));
        let env = cluster.world.start("rescuer.trust", Principal::Admin).env();
        let trusted = cairn_recovery::trust_disks(&env, cluster.seeds(), &names(absent), |_| Ok(())).await;
        trusted.expect("the admin's word starts the ledger");
        assert!(position("the ledger has started").await >= before, "P6: the ledger has gone back");
        run.note("recovery: disks trusted");
    }
    for node in absent {
        if process(node).is_crashed() { cluster.restart(*node) } else { process(node).resume() }
    }
}
