//! In a large cluster, nodes that don't vote ask for the ledger's news only as often as they need it.

use std::time::Duration;

use cairn_ledger::Command;
use cairn_sim::{Blueprint, Tree};
use tokio::time::{Instant, sleep, timeout};

use crate::collection::scenario;

#[test]
fn commits_cost_uninvolved_nodes_no_requests_and_a_node_that_needs_one_gets_it_at_once() {
    scenario(Blueprint::new(34), async |cluster, host| {
        sleep(Duration::from_secs(2)).await;
        let requests = || cluster.world.net().calls()["raft.observe"];
        let (before, began, ledger) = (requests(), Instant::now(), &cluster.admin.ledger);
        for machine in cluster.machines() {
            ledger.submit(Command::MarkFound(Vec::new())).await?;
            let replica = machine.replica().unwrap();
            timeout(Duration::from_millis(100), replica.reach(ledger.position())).await.unwrap();
            sleep(Duration::from_millis(20)).await;
        }
        let when_idle = 34 * began.elapsed().as_millis() as usize / 250;
        assert!(requests() - before < when_idle + 2 * 34, "{} for {when_idle}", requests() - before);
        host.restore(host.back_up(&Tree::of(0..4)).await?, &Tree::of(0..4)).await
    });
}
