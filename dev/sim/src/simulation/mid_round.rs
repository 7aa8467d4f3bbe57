//! What an admin may do in the middle of a round of collection, and the demand that every job ends.

use std::time::Duration;

use cairn_core::Code;
use cairn_ledger::{Command, messages::GetStatus, queries::ListAwaited};
use tokio::time::{sleep, timeout_at};

use super::Run;

const STEPS: [&str; 6] = [
    "collect.marking",
    "collect.marked",
    "collect.copied",
    "collect.condemned",
    "collect.rescued",
    "collect.retired",
];
/// With fewer, the ledger has no voter to spare beside those that the storm destroys.
const FEWEST_NODES_TO_DRAIN: usize = 6;

/// Holds a round at one of its steps, and changes the code or drains a node just then.
pub async fn interfere(run: &Run) {
    let (scenario, dice, cluster) = (run.scenario, &run.dice, &run.cluster);
    // Disasters and finales count on the nodes and the code that the run began with.
    if !scenario.collects
        || scenario.fault_gap.is_none()
        || scenario.has_disaster
        || scenario.finale.is_some()
    {
        return;
    }
    sleep(dice.up_to(scenario.storm_time / 2)).await;
    let mut stop = cluster.world.stop_at(STEPS[dice.below(STEPS.len())]);
    if timeout_at(run.storm_ends, stop.reached()).await.is_err() {
        return;
    }
    let hold = async {
        sleep(dice.up_to(Duration::from_secs(8))).await;
        drop(stop);
    };
    let change = async {
        let has_spare = scenario.nodes > scenario.code.width() && scenario.nodes >= FEWEST_NODES_TO_DRAIN;
        if has_spare && dice.chance(0.7) {
            run.note("node drained during a round");
            let node = dice.pick(run.machines()).expect("a node is left").id;
            // Small nodes have no room for what a large one holds.
            if !scenario.is_small(node) && run.machines().iter().any(|machine| scenario.is_small(machine.id))
            {
                cluster.until("a node is added", async || cluster.add_node().await.is_ok()).await;
            }
            run.begin_drain(node).await;
            run.until_removed(node).await;
            // Nobody switches it off, so it goes on answering calls.
            run.destroyed.lock().push(node);
        } else if scenario.code.data > 1 {
            run.note("code changed during a round");
            let code =
                Code { data: 1 + dice.below(usize::from(scenario.code.data) - 1) as u8, ..scenario.code };
            let set = async || cluster.admin.ledger.submit(Command::SetCode(code)).await.is_ok();
            cluster.until("the code is set", set).await;
        }
    };
    tokio::join!(biased; hold, change);
}

/// No round, salvage, move or change of code is left, and no job waits for anything.
pub async fn until_jobs_end(run: &Run) {
    let ledger = &run.cluster.admin.ledger;
    let have_ended = async || {
        let (Ok(status), Ok(awaited)) = (ledger.ask(GetStatus).await, ledger.ask(ListAwaited).await) else {
            return false;
        };
        let (map, summary) = (&status.map, &status.summary);
        awaited.is_empty()
            && !(summary.collecting || summary.open_jobs > 0 || map.is_recoding || map.has_moves())
    };
    run.cluster.until("every job has ended", have_ended).await;
}
