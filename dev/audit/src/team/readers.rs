//! The ways to read a snapshot other than a restore.

use std::{collections::BTreeSet, fs, path::PathBuf, thread::sleep};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::{Deserialize, de::IgnoredAny};

use super::Team;
use crate::{
    check::Claim,
    command::{POLL, Running},
    load::{files, random_time},
};

#[derive(Deserialize)]
struct Row {
    path: PathBuf,
}

pub fn browse(team: &Team) -> Result<()> {
    let actor = team.enrol("solo-browser")?;
    let paths = |arguments: &[&str]| -> Result<BTreeSet<PathBuf>> {
        let rows: Vec<Row> = team.places.succeed(&actor.credential, arguments)?;
        Ok(rows.into_iter().map(|row| row.path).collect())
    };
    let mut last = (actor.night(&[])?, files::contents(&actor.source())?);
    for _ in team.rounds() {
        let (snapshot, files) = (actor.night(&[])?, files::contents(&actor.source())?);
        let any = fastrand::choice(files.keys()).context("it has no file")?;
        let name = any.file_name().unwrap_or_default().to_string_lossy();
        let changed = files.keys().chain(last.1.keys()).filter(|&path| files.get(path) != last.1.get(path));
        for (arguments, due) in [
            (&["ls", &snapshot.id, "-r"][..], Vec::from_iter(files.keys())),
            (&["find", &name], vec![any]),
            (&["diff", &last.0.id, &snapshot.id], changed.collect()),
        ] {
            let named = paths(arguments)?;
            let lacking = Vec::from_iter(due.into_iter().filter(|&path| !named.contains(path)));
            actor.probe(Claim::BrowsingIsWhole, &format!("what {arguments:?} lacks"), vec![], lacking)?;
        }
        team.forget(&actor, &std::mem::replace(&mut last, (snapshot, files)).0)?;
    }
    Ok(())
}

/// Reads a mounted snapshot slowly after it was forgotten, so that collection goes on beneath it.
pub fn mount(team: &Team) -> Result<()> {
    let actor = team.enrol("solo-mount")?;
    let folder = actor.work.join("mounted");
    fs::create_dir_all(&folder)?;
    for _ in team.rounds() {
        let snapshot = actor.night(&[])?;
        let mut command = team.places.command(&actor.credential, &actor.cache());
        let mut mount = Running::start(command.args(["mount", &snapshot.id]).arg(&folder))?;
        while fs::read_dir(&folder)?.next().is_none() {
            ensure!(!mount.process.wait_for(POLL)?, "mount: {}", mount.log()?);
        }
        let read = || -> Result<()> {
            team.forget(&actor, &snapshot)?;
            for (path, content) in files::contents(&actor.source())?.into_iter().step_by(3) {
                sleep(random_time(0..3000));
                let read = fs::read(folder.join(path.strip_prefix("/")?));
                let is_same = read.map(|read| read == content).map_err(|error| error.to_string());
                actor.probe(
                    Claim::MountStaysReadable,
                    &format!("{path:?} of {}", snapshot.id),
                    Ok(true),
                    is_same,
                )?;
            }
            Ok(())
        };
        let outcome = read();
        mount.stop_with(Signal::TERM)?;
        mount.finish::<IgnoredAny>().and(outcome)?;
    }
    Ok(())
}
