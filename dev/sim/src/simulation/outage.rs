//! More disks go than the code bears, and come back as they were. Nothing may be lost by what the nodes do meanwhile.

use cairn_core::Position;
use tokio::time::sleep;

use super::{Run, audit::until_sound, catastrophe::with_backups, faults::SECOND};

/// Half of the time, a drain is moving slots.
pub async fn hide_disks(run: &Run) {
    let (dice, cluster) = (&run.dice, &run.cluster);
    until_sound(run).await;
    let mut machines = run.machines();
    machines.sort_by_cached_key(|_| dice.roll());
    let mut leaver = None;
    if dice.chance(0.5) {
        cluster.until("a node is added", async || cluster.add_node().await.is_ok()).await;
        leaver = dice.pick(machines.iter().map(|machine| machine.id));
        run.begin_drain(leaver.expect("there are nodes")).await;
    }
    let parity = usize::from(run.scenario.code.parity);
    machines.truncate(parity + 1 + dice.below(machines.len() - parity));
    let (disks, is_unmounted) =
        (Vec::from_iter(machines.iter().flat_map(|machine| &machine.disks)), dice.chance(0.5));

    run.note("fault: more disks away than the code bears");
    *run.outage_ends.lock() = Position(u64::MAX);
    run.judge.set_harm_hidden(true);
    disks.iter().for_each(|disk| if is_unmounted { disk.set_mounted(false) } else { disk.die() });
    let story = async {
        sleep(SECOND * 5 + dice.up_to(SECOND * 85)).await;
        for disk in &disks {
            disk.revive();
            disk.set_mounted(true);
            sleep(dice.up_to(SECOND * 3)).await;
        }
    };
    if dice.chance(0.3) {
        with_backups(run, story).await
    } else {
        story.await
    }
    cluster.until("every lost pack is found", async || cluster.ledger().packs().lost().is_empty()).await;
    if let Some(node) = leaver {
        run.until_removed(node).await;
        run.destroy_node(node);
    }
    until_sound(run).await;
    *run.outage_ends.lock() = cluster.ledger().position();
}
