//! One customer after another is erased, while the keeper collects without a grace period. The command is killed and run
//! again. A neighbour's table is a patch on the customer's, so it must be stored anew before that goes.

use std::{collections::VecDeque, fs, path::Path};

use anyhow::{Result, ensure};
use serde::de::IgnoredAny;

use super::Team;
use crate::{
    check::Claim,
    command::Running,
    load::{Actor, files, random_time},
    record::{Ending, Event, Snapshot},
};

/// Erased snapshots stay until there are more than this, so that collections pass over them.
const KEPT: usize = 6;

pub fn run(team: &Team) -> Result<()> {
    let (actor, mut erased) = (team.enrol("solo-erasure")?, VecDeque::new());
    for round in team.rounds() {
        let home = actor.source().join(format!("customer{round}"));
        let snapshots = save_twice(&actor, &home)?;
        fs::remove_dir_all(actor.source())?;

        let erase = ["erase", "--host", &actor.host, "--path", &home.to_string_lossy(), "--yes"];
        let cache = actor.scratch()?;
        let first = Running::start(team.places.command(&team.admin, cache.path()).args(erase))?;
        let (ending, _) = first.finish_within::<IgnoredAny>(random_time(0..1500) / fastrand::u32(1..8))?;
        ensure!(matches!(ending, Ending::Succeeded | Ending::Flawed | Ending::Killed), "erase: {ending:?}");
        for snapshot in snapshots.iter().filter(|_| ending == Ending::Killed) {
            actor.restore_for(Claim::ErasureIsAtomic, &actor.credential, snapshot, &[])?;
        }
        team.order(&erase)?;

        erased.extend(snapshots);
        for snapshot in &erased {
            actor.restore_for(Claim::ErasedIsGone, &actor.credential, snapshot, &[])?;
        }
        erased.drain(..erased.len().saturating_sub(KEPT)).try_for_each(|old| team.forget(&actor, &old))?;
    }
    Ok(())
}

/// In between, a table moves from `home` to the neighbour, who edits it.
fn save_twice(actor: &Actor, home: &Path) -> Result<[Snapshot; 2]> {
    let (homes, neighbour) = (actor.source(), actor.source().join("neighbour"));
    let save = || {
        let snapshot = actor.save_and_restore(&homes, &["--job=homes"])?;
        let digest = actor.keys.manifest_without(&homes, Some(home))?.digest;
        actor.recorder.note(Event::Erasing { snapshot: snapshot.id.clone(), digest }).map(|()| snapshot)
    };
    [home, &neighbour].into_iter().try_for_each(|folder| files::make_unique(folder, 8))?;
    fs::write(home.join("table"), files::pages(&mut fastrand::Rng::new(), 150))?;
    let first = save()?;
    fs::rename(home.join("table"), neighbour.join("table"))?;
    files::scatter(&neighbour.join("table"))?;
    Ok([first, save()?])
}
