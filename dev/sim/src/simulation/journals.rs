//! Disks fail their syncs, turn read-only or drop out, on any number of nodes, while only the SSDs' journals hold a confirmed backup.
//! Nothing durable is destroyed, so nothing may be lost.

use cairn_core::Position;
use cairn_world::Drive;
use futures::future::join_all;
use tokio::time::sleep;

use super::{
    Run,
    audit::until_sound,
    census::{Census, Store},
    faults::SECOND,
};
use crate::Tree;

/// No host has met these files in the storm.
const FIRST_FILE: u64 = 3000;

type Failure = fn(&Drive);
const FAILURES: [(Failure, &str); 3] = [
    (|disk| disk.set_read_only(true), "journals: disks turn read-only"),
    (|disk| disk.fail_syncs(usize::MAX), "journals: disks fail their syncs"),
    (Drive::die, "journals: disks drop out"),
];

/// Call it on a healthy cluster. It leaves no fault in force.
pub async fn fail_disks_beneath(run: &Run) {
    let (dice, cluster) = (&run.dice, &run.cluster);
    if run.scenario.disks == 0 || run.scenario.fault_gap.is_none() {
        return;
    }
    until_sound(run).await;
    let mut machines = run.machines();
    machines.sort_by_cached_key(|_| dice.roll());
    machines.truncate(usize::from(run.scenario.code.parity) + 1 + dice.below(machines.len()));
    let cut_power = || {
        for machine in &machines {
            cluster.machine(machine.id).process.lose_power();
            cluster.restart(machine.id);
        }
    };

    // A disk's first batch goes without the journal.
    let first = run.backups.lock().len();
    for number in 0..3 {
        let backup = run.back_up(0, Tree::of((FIRST_FILE + 4 * number..).take(4)).into()).await;
        backup.expect("nothing kills it").expect("a healed cluster takes backups");
    }
    let stores =
        Vec::from_iter(machines.iter().flat_map(Store::all_of).filter(|store| store.folder.is_none()));
    let env = run.judge.process.env();
    let are_unsynced = join_all(stores.iter().map(|store| store.rests_on_journal(&env))).await;
    if are_unsynced.contains(&true) {
        run.count("journals: had the only copy as disks failed");
    }

    let before = Census::take(&env, &run.machines()).await;
    *run.outage_ends.lock() = Position(u64::MAX);
    run.judge.set_harm_hidden(true);
    let (fail, name) = FAILURES[dice.below(FAILURES.len())];
    run.note(name);
    let disks = |is_unsynced| {
        let chosen = stores.iter().zip(&are_unsynced).filter(move |&(_, &it)| it == is_unsynced);
        chosen.map(|(store, _)| &store.drive)
    };
    // A node looks for journals that it can spare when another disk fails, and when a collection has retired a pack.
    let collection = async {
        sleep(dice.up_to(SECOND * 4)).await;
        cluster
            .forget(Vec::from_iter(run.doom(first)))
            .await
            .expect("P6: the ledger needs no disk for shards");
        // More disks are away than the code bears, so it may rightly find a tree unreadable. What it deletes is judged below.
        let outcome = cluster.collect().await;
        tracing::info!(?outcome, "a collection has ended");
    };
    let outage = async {
        if dice.chance(0.5) {
            disks(false).for_each(Drive::die);
        }
        sleep(dice.up_to(SECOND * 2)).await;
        disks(true).for_each(fail);
        for _ in 0..dice.below(3) {
            sleep(dice.up_to(SECOND * 8)).await;
            cut_power();
        }
        sleep(dice.up_to(SECOND * 12)).await;
        // The pages that failed syncs have left in memory go now.
        cut_power();
        stores.iter().for_each(|store| store.drive.mend());
        // Repair would hide a loss that stays within the parity.
        let (ledger, after) = (run.newest_ledger(), Census::take(&env, &run.machines()).await);
        for pack in ledger.packs().iter() {
            let lost = &before.slots_of(pack) - &after.slots_of(pack);
            assert!(
                lost.is_empty(),
                "P1: the acknowledged shards {lost:?} of pack {} are on no disk and in no journal",
                pack.0
            );
        }
    };
    tokio::join!(biased; outage, collection);

    until_sound(run).await;
    *run.outage_ends.lock() = cluster.ledger().position();
    for index in first + 1..first + 3 {
        let restored = run.restore(index).await.expect("nothing kills it");
        restored.expect("P1: a backup that only journals held restores");
    }
}
