//! The ledger is replaced after the storm, by recoveries that are killed at any moment, while nodes restart or are away.

use std::{collections::BTreeSet, sync::atomic::Ordering};

use cairn_core::{ErrorKind, NodeId, SnapshotId};
use cairn_ledger::{Command, LOST_LEDGER_HOLD, messages::GetStatus};
use cairn_node::LEDGER_FOLDER;
use tokio::time::sleep;

use super::{Run, audit::until_sound, catastrophe::with_backups, census::Census, faults::SECOND};
use crate::TestCluster;

/// One to adopt, one after the nodes' restarts have spoilt that, and one after the admin has forgotten something.
const MAX_UNDISTURBED_RUNS: usize = 4;
const STEPS: [&str; 5] =
    ["recovery.planned", "recovery.halted", "recovery.founded", "recovery.adopted", "recovery.handed_over"];

/// Leaves a recovered cluster, with every node back.
pub async fn lose_the_ledger(run: &Run) {
    let (dice, cluster) = (&run.dice, &run.cluster);
    until_sound(run).await;
    let (machines, parity) = (run.machines(), usize::from(run.scenario.code.parity));
    cluster.until("a node leads", async || cluster.leader().is_some()).await;
    // With no copy of the old ledger left, the hosts would have to be enrolled again.
    let keeper = cluster.leader().expect("one has just led").id;
    let mut others: Vec<_> = machines.iter().map(|machine| machine.id).filter(|&id| id != keeper).collect();
    others.sort_by_cached_key(|_| dice.roll());
    let away = &others[..dice.below(parity + 2).min(others.len().saturating_sub(1))];
    let is_lost = dice.chance(0.5);

    // Beyond the parity, only the keeper's memory shows that a snapshot is missing. A voter saves that an entry has
    // committed only with a later one.
    let forgotten = forget_some(run).await;
    for name in ["later", "last"] {
        cluster.enrol(name).await;
    }
    sleep(SECOND).await;
    run.note(if away.len() > parity {
        "recovery: more nodes away than the code bears"
    } else {
        "recovery: begun"
    });
    if away.len() > parity {
        note_packs_out_of_reach(run, away.iter().copied().collect()).await;
    }
    let voters = super::catastrophe::until_healthy(run).await.voters;
    let story = async {
        let is_silent = |&&voter: &&NodeId| away.contains(&voter) || is_lost && voter != keeper;
        let mut may_doubt = voters.iter().filter(is_silent).count() > voters.len() / 2;
        sleep(dice.up_to(SECOND)).await;
        away.iter().for_each(|&node| cluster.machine(node).process.lose_power());
        if is_lost {
            run.note("fault: ledger lost");
            others.iter().for_each(|&node| lose_log(cluster, node, !away.contains(&node)));
        }
        for attempt in 0..1 + dice.below(4) {
            interrupted_run(run, attempt == 0 || dice.chance(0.2), keeper, away).await;
            check_listing(run, &forgotten, false).await;
        }
        if dice.chance(0.5) {
            // If this finds no damage, the nodes begin to delete.
            let outcome = cluster.recover(false).await;
            tracing::info!(?outcome, "a recovery has run to its end");
            sleep(dice.up_to(SECOND * 3)).await;
        }
        away.iter().for_each(|&node| cluster.restart(node));
        let stayed = &others[away.len()..];
        let next_away = &stayed[..dice.below(parity + 1).min(stayed.len().saturating_sub(1))];
        if !away.is_empty() && !next_away.is_empty() {
            // It joins the copies of those that have returned, and leaves others behind with a ledger of their own.
            run.note("recovery: a second, with other nodes away");
            let silent = voters.iter().filter(|voter| is_silent(voter) || next_away.contains(voter));
            may_doubt = silent.count() > voters.len() / 2 || are_most_voters(run, next_away).await;
            next_away.iter().for_each(|&node| cluster.machine(node).process.lose_power());
            sleep(dice.up_to(SECOND * 3)).await;
            let outcome = cluster.recover(true).await;
            tracing::info!(?outcome, "a second recovery has run to its end");
            check_listing(run, &forgotten, false).await;
            sleep(dice.up_to(SECOND * 3)).await;
            next_away.iter().for_each(|&node| cluster.restart(node));
        }
        assert!(
            !finish(run).await || may_doubt,
            "a recovery holds everything, though no commit can be missing"
        );
    };
    run.is_recovering.store(true, Ordering::Relaxed);
    if away.len() > parity {
        story.await
    } else {
        with_backups(run, story).await
    }
    run.is_recovering.store(false, Ordering::Relaxed);
    check_listing(run, &forgotten, true).await;
}

/// An earlier recovery's ledger has voters of its own, and at first only one.
async fn are_most_voters(run: &Run, nodes: &[NodeId]) -> bool {
    let admin = run.cluster.reconnected().admin.ledger;
    let Ok(Ok(status)) = tokio::time::timeout(SECOND, admin.ask(GetStatus)).await else { return false };
    status.voters.iter().filter(|voter| nodes.contains(voter)).count() > status.voters.len() / 2
}

/// A recovery waits for what snapshots need, and P1 judges that. What only a crashed backup stored can be sent again.
pub async fn note_packs_out_of_reach(run: &Run, away: BTreeSet<NodeId>) {
    let (ledger, census) =
        (run.cluster.ledger(), Census::take(&run.cluster.admin.env, &run.machines()).await);
    for pack in ledger.packs().iter() {
        if !census.spread(ledger.map(), pack).outlives(&away) {
            let chunks = census.chunks_of(pack).await;
            run.out_of_recovery.lock().extend(chunks.into_iter().flatten());
        }
    }
}

/// Their records stay on the nodes that are about to go away, if those haven't swept yet.
async fn forget_some(run: &Run) -> BTreeSet<SnapshotId> {
    let doomed = run.doom_some();
    run.cluster.forget(doomed.clone()).await.expect("a healed cluster forgets");
    doomed.into_iter().collect()
}

fn lose_log(cluster: &TestCluster, node: NodeId, restarts: bool) {
    let machine = cluster.machine(node);
    machine.process.lose_power();
    let paths = machine.drive.files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.starts_with(LEDGER_FOLDER)).for_each(|path| machine.drive.lose_file(&path));
    if restarts {
        cluster.restart(node);
    }
}

async fn interrupted_run(run: &Run, anew: bool, keeper: NodeId, away: &[NodeId]) {
    let (dice, cluster) = (&run.dice, &run.cluster);
    let (process, outcome) = cluster.start_recovery(anew);
    let mut outcome = Box::pin(outcome);
    let moment = async {
        match dice.pick(STEPS).filter(|_| dice.chance(0.7)) {
            Some(step) => {
                let mut stop = cluster.world.stop_at(step);
                stop.reached().await.crash();
            }
            None => sleep(dice.up_to(SECOND * if anew { 2 } else { 7 })).await,
        }
    };
    tokio::select! {
        biased;
        () = moment => run.note("fault: recovery killed"),
        outcome = &mut outcome => tracing::info!(?outcome, "a recovery has ended before it was killed"),
    }
    process.crash();
    // A keeper that doesn't vote has the ledger only in its memory.
    let is_struck = |id| id != keeper && !away.contains(&id) && dice.chance(0.2);
    for machine in run.machines().into_iter().filter(|machine| is_struck(machine.id)) {
        machine.process.lose_power();
        cluster.restart(machine.id);
    }
}

/// Does what the command's messages ask for, until it exits 0. Says whether there was a hold `lost-ledger` to release.
pub async fn finish(run: &Run) -> bool {
    let (mut anew, mut was_held) = (true, false);
    for _ in 0..MAX_UNDISTURBED_RUNS {
        let outcome = run.cluster.recover(anew).await;
        if outcome.is_ok() && run.cluster.ledger().holds().0.contains_key(LOST_LEDGER_HOLD) {
            let (admin, release) =
                (run.cluster.reconnected().admin, Command::ReleaseHold(LOST_LEDGER_HOLD.into()));
            admin.ledger.submit(release).await.expect("a recovered ledger releases its hold");
            was_held = true;
        }
        match outcome {
            Ok(damaged) if damaged.is_empty() => return was_held,
            Ok(damaged) => {
                // Those whose backups were never reported complete may have lost chunks to an earlier collection.
                let promised: Vec<_> =
                    run.promised().intersection(&damaged.iter().copied().collect()).copied().collect();
                assert!(
                    promised.is_empty(),
                    "P1: with every node back, a recovery finds {promised:?} damaged"
                );
                run.count("recovery: stray snapshots forgotten");
                // The trash can't be emptied until the recovery has ended.
                let admin = run.cluster.reconnected().admin.ledger;
                admin.submit(Command::Forget(damaged)).await.expect("a recovered ledger forgets");
                anew = false;
            }
            Err(error) => run.bear("a recovery", &error),
        }
    }
    panic!("P6: the recovery doesn't end");
}

/// P7: a listing is refused, or else it is whole.
async fn check_listing(run: &Run, forgotten: &BTreeSet<SnapshotId>, must_answer: bool) {
    let (promised, admin) = (run.promised(), run.cluster.reconnected().admin);
    let listing = admin.ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX));
    let patience = if must_answer { SECOND * 60 } else { SECOND * 2 };
    match tokio::time::timeout(patience, listing).await {
        Ok(Ok(listed)) => {
            let listed: BTreeSet<_> = listed.iter().map(|(snapshot, _)| snapshot.id).collect();
            let missing = &(&promised & &run.promised()) - &listed;
            assert!(missing.is_empty(), "P7: after a recovery, the listing lacks {missing:?}");
            let revived = &listed & forgotten;
            assert!(revived.is_empty(), "a recovery has revived {revived:?}");
            run.count("P7: listings judged in a recovery");
        }
        Ok(Err(error)) => {
            let is_refusal = matches!(error.kind, ErrorKind::Denied | ErrorKind::Unavailable);
            assert!(is_refusal && !must_answer, "a listing failed: {error:?}");
        }
        Err(_) => assert!(!must_answer, "P6: the recovered ledger doesn't answer"),
    }
}
