//! Pushes to S3 under load and faults, and in the end fills a new cluster from there.

use std::{collections::BTreeSet, path::Path};

use anyhow::Result;
use serde::de::IgnoredAny;

use super::Team;
use crate::{
    check::Claim,
    load::{Actor, wait_until},
    local::cluster::{Cluster, Setup, Shape},
    record::{Ending, Snapshot},
    s3::URL,
};

const HOST: &str = "mirror";
const RESTORES_A_PUSH: usize = 3;

pub(super) fn run(team: &Team) -> Result<()> {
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
fn push(team: &Team, actor: &Actor) -> Result<Vec<Snapshot>> {
    let before = ids(&team.read::<Vec<Snapshot>>(&["snapshots"])?);
    let (push, mut outcome) =
        (["mirror", "push", URL, ["--delay=0s", "--delay=10s"][fastrand::usize(..2)]], Ok(IgnoredAny));
    // S3 refuses a node for as long as its clock is wrong.
    wait_until(|| {
        outcome = team.read(&push);
        Ok(!outcome.as_ref().is_err_and(|error| error.to_string().contains("RequestTimeTooSkewed")))
    })?;
    outcome?;
    let throughout = &before & &ids(&team.read::<Vec<Snapshot>>(&["snapshots"])?);
    let mirrored: Vec<Snapshot> = team.read(&["snapshots", "--mirror", URL])?;
    actor.probe(Claim::PushIsWhole, "what it left out", BTreeSet::new(), &throughout - &ids(&mirrored))?;
    Ok(mirrored)
}

/// The load must have ended. The new cluster is made in `dir`.
pub fn fill(team: &Team, dir: &Path) -> Result<()> {
    let actor = Actor::new(&team.places, &team.credential(HOST), None)?;
    push(team, &actor)?;
    let init_options = vec![format!("--mirror={URL}"), format!("--config={}", team.admin.display())];
    let (shape, setup) = (Shape { nodes: 6, racks: 3, disks: 0 }, Setup { init_options, ..Setup::default() });
    let cluster = Cluster::create_with(&team.places.cairn, dir, shape, "60s", setup)?;
    cluster.succeed::<IgnoredAny>(&["mirror", "fill", URL])?;
    let (old, new): (Vec<Snapshot>, Vec<Snapshot>) =
        (team.read(&["snapshots"])?, cluster.succeed(&["snapshots"])?);
    actor.probe(
        Claim::FillRestores,
        "what only one cluster lists",
        BTreeSet::new(),
        &ids(&old) ^ &ids(&new),
    )?;
    new.iter()
        .try_for_each(|snapshot| actor.restore_for(Claim::FillRestores, &cluster.admin(), snapshot, &[]))
}

fn ids(snapshots: &[Snapshot]) -> BTreeSet<String> {
    snapshots.iter().map(|snapshot| snapshot.id.clone()).collect()
}
