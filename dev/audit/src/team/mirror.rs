//! Pushes to S3 under load and faults.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::de::IgnoredAny;

use super::Team;
use crate::{
    check::Claim,
    load::{Actor, wait_until},
    record::{Ending, Snapshot},
    s3::URL,
};

pub const HOST: &str = "mirror";
const RESTORES_A_PUSH: usize = 3;

pub fn run(team: &Team) -> Result<()> {
    let actor = team.enrol(HOST)?;
    for _ in team.rounds() {
        let mirrored = push(team, &actor)?;
        for snapshot in fastrand::choose_multiple(&mirrored, RESTORES_A_PUSH) {
            actor.restore_for(Claim::MirrorRestores, &team.admin, snapshot, &["--mirror", URL])?;
        }
        let check = ["check", "--mirror", URL, "--read-data"];
        let (ending, _) =
            team.places.ask::<IgnoredAny>(&team.admin, &check[..3 + fastrand::usize(..5) / 4])?;
        actor.probe(Claim::MirrorRestores, "its check", Ending::Succeeded, ending)?;
    }
    Ok(())
}

/// Returns what the mirror then lists.
pub fn push(team: &Team, actor: &Actor) -> Result<Vec<Snapshot>> {
    let undeleted_before = team.undeleted.lock().len();
    let before = ids(&team.read::<Vec<Snapshot>>(&["snapshots"])?);
    let (push, mut outcome) = (
        ["mirror", "push", URL, ["--delay=0s", "--delay=10s"][fastrand::usize(..2)], "--yes"],
        Ok(IgnoredAny),
    );
    // S3 refuses a node for as long as its clock is wrong.
    wait_until(|| {
        outcome = team.read(&push);
        Ok(!outcome.as_ref().is_err_and(|error| error.to_string().contains("RequestTimeTooSkewed")))
    })?;
    outcome?;
    let mut throughout = &before & &ids(&team.read::<Vec<Snapshot>>(&["snapshots"])?);
    throughout.retain(|id| !team.undeleted.lock()[undeleted_before..].contains(id));
    let mirrored: Vec<Snapshot> = team.read(&["snapshots", "--mirror", URL])?;
    actor.probe(Claim::PushIsWhole, "what it left out", BTreeSet::new(), &throughout - &ids(&mirrored))?;
    Ok(mirrored)
}

pub fn ids(snapshots: &[Snapshot]) -> BTreeSet<String> {
    snapshots.iter().map(|snapshot| snapshot.id.clone()).collect()
}
