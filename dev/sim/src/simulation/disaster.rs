//! Damage beyond what the code bears (rule 18). Data may then be lost, but never silently or for longer than
//! it takes to back it up again.

use cairn_ledger::Wholeness;
use tokio::time::sleep_until;

use super::{Run, audit::survey, census::Store};

/// Removes or rots a share of the store's files on any number of nodes. The ledger's files are spared.
/// Sometimes the stores then return as they were, so that packs that were lost are found.
pub async fn strike(run: &Run) {
    let dice = &run.dice;
    run.ruin();
    run.note("fault: damage beyond the code");
    let (share, rots) = ([0.3, 0.7, 1.0][dice.below(3)], dice.chance(0.5));
    run.judge.set_harm_hidden(rots);
    let mut struck = Vec::new();
    for machine in run.cluster.machines().into_iter().filter(|_| dice.chance(0.8)) {
        if !rots {
            machine.process.crash();
        }
        for store in Store::all_of(&machine) {
            let before = store.drive.image();
            for (path, size) in store.files().into_iter().filter(|_| dice.chance(share)) {
                if rots { run.rot(&store.drive, &path, size) } else { store.drive.lose_file(&path) }
            }
            struck.push((machine.id, store, before));
        }
    }
    if dice.chance(0.4) {
        sleep_until(run.fault_end()).await;
        run.note("fault: lost stores return");
        // They return without what was stored meanwhile.
        run.judge.note_harm();
        for (id, Store { drive, folder, .. }, before) in struck {
            run.cluster.machine(id).process.crash();
            drive.roll_back(
                &folder.map_or(before.clone(), |folder| drive.image().with_folder_of(&before, folder)),
            );
        }
    }
}

/// The ledger must come to know every loss, and backing the same data up again must heal it.
pub async fn audit(run: &Run) {
    let cluster = &run.cluster;
    let knows_every_loss = async || {
        let Ok(states) = survey(cluster, true).await else { return false };
        let ledger = cluster.ledger();
        let is_unknown = |id| ledger.packs().is_live(id) && !ledger.packs().lost().contains(&id);
        states.iter().all(|(id, state)| state.is_complete() || !is_unknown(*id))
            && ledger.snapshots().assessed_loss() == ledger.snapshots().last_loss()
    };
    cluster.until("every pack is either mended or marked lost", knows_every_loss).await;

    let (backups, ledger) = (run.backups.lock().clone(), cluster.ledger());
    for (index, saved) in backups.iter().enumerate() {
        let Some(snapshot) = saved.snapshot.and_then(|id| ledger.snapshots().get(id)) else { continue };
        if ledger.snapshots().wholeness(&snapshot) == Wholeness::Whole {
            // A late command may still forget a snapshot that was meant to go.
            let restored = run.restore(index).await.unwrap_or(Ok(()));
            restored.expect("P1: a snapshot that is said to be whole restores");
        } else {
            run.count("snapshots damaged and healed");
            let again = run.back_up(saved.host, saved.tree.clone().into()).await.expect("nothing kills it");
            again.expect("a damaged cluster takes backups");
            run.restore(index).await.unwrap_or(Ok(())).expect("a new backup heals a snapshot");
        }
    }
    // These were committed by backups that never heard of it, so there is no telling what they held.
    let is_known = |id| run.backups.lock().iter().any(|saved| saved.snapshot == Some(id));
    let unknown = ledger.snapshots().iter().map(|snapshot| snapshot.id).filter(|&id| !is_known(id));
    cluster.forget(unknown.collect()).await.expect("a healed cluster forgets");
    let is_healed = async || cluster.ledger().snapshots().damaged().is_empty();
    cluster.until("no snapshot is said to be damaged", is_healed).await;
}
