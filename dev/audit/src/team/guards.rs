//! Holds, the trash, quotas and the policy's expiry, while the keeper collects without a grace period.

use std::{
    fs,
    thread::sleep,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use serde_json::Value;

use super::Team;
use crate::{
    check::Claim,
    load::{files, random_time},
    record::Event,
};

pub fn holds(team: &Team) -> Result<()> {
    let actor = team.enrol("solo-holds")?;
    let host = actor.host.as_str();
    for round in team.rounds() {
        let snapshot = actor.night(&[])?;
        let id = snapshot.id.as_str();
        team.order(&["hold", "add", "one", id])?;
        for attempt in [&["forget", id][..], &["host", "remove", host, "--yes"]] {
            actor.expect_refusal(Claim::HoldsBind, &team.admin, attempt)?;
        }
        team.order(&["hold", "release", "one"])?;
        team.forget(&actor, &snapshot)?;

        // The keeper may empty the trash first. What is still there once the hold stands must stay.
        team.order(&["hold", "add", "all", "--host", host])?;
        let is_held = team.read::<Vec<Value>>(&["undelete", "--list"])?.iter().any(|row| row["id"] == id);
        if is_held {
            sleep(random_time(0..8000));
            actor.recorder.note(Event::Undeleting(id.into()))?;
            team.undeleted.lock().push(id.into());
            let came_back = team.order(&["undelete", id]).is_ok() && actor.restore(&snapshot)?;
            actor.probe(Claim::HeldTrashComesBack, id, true, came_back)?;
        }
        team.order(&["hold", "release", "all"])?;
        if is_held {
            team.forget(&actor, &snapshot)?;
        }
        let events: Vec<Value> = team.read(&["audit", "--host", host])?;
        let count = |action: &str| {
            events.iter().filter(|event| event["action"] == action && event.to_string().contains(id)).count()
        };
        let expected = [1 + usize::from(is_held), usize::from(is_held)];
        let what = format!("round {round}: how often {id} was forgotten, and brought back");
        actor.probe(Claim::ChangesAreRecorded, &what, expected, ["forget", "undelete"].map(count))?;
    }
    Ok(())
}

pub fn quota(team: &Team) -> Result<()> {
    const FILE_BYTES: usize = 1_500_000;
    let actor = team.enrol("quota")?;
    let source = actor.source();
    fs::create_dir_all(&source)?;
    for round in team.rounds() {
        fs::write(source.join("file"), files::noise(FILE_BYTES))?;
        if round % 2 == 0 {
            team.order(&["host", "set", &actor.host, "--quota", &(FILE_BYTES / 3).to_string()])?;
            actor.expect_refusal(
                Claim::QuotasBind,
                &actor.credential,
                &["backup", &source.to_string_lossy()],
            )?;
        } else {
            let usage: Vec<Value> = team.read(&["host", "usage"])?;
            let used = usage
                .iter()
                .find(|row| row["name"] == *actor.host)
                .and_then(|row| row["stored_bytes"].as_u64());
            let quota = used.context("the host has no usage")? + 8 * FILE_BYTES as u64;
            team.order(&["host", "set", &actor.host, "--quota", &quota.to_string()])?;
            actor.finish_backup(actor.start_backup(&source, Some(&actor.cache()), &[])?)?;
        }
    }
    Ok(())
}

/// Imports of any date come last, and must push out no backup.
pub fn expiry(team: &Team) -> Result<()> {
    const KEPT: usize = 2;
    /// The nodes' clocks may be three days behind, and they refuse a date in their future.
    const LEAST_AGE: Duration = Duration::from_secs(4 * 24 * 3600);
    let ago = |age| humantime::format_rfc3339_millis(SystemTime::now() - age).to_string();
    let actor = team.enrol("solo-expiry")?;
    team.order(&["host", "set", &actor.host, "--imports", "allow"])?;
    for _ in team.rounds() {
        let backups = (0..KEPT + 2).map(|_| actor.night(&["--job=files"])).collect::<Result<Vec<_>>>()?;
        actor.night(&["--job=files", "--time", &ago(LEAST_AGE + random_time(0..10_000_000_000))])?;
        // Only an import that is dated after the backups competes with them. A leader whose clock is behind refuses it.
        let options = ["--job=files", "--allow-empty", "--time", &ago(Duration::ZERO)];
        let newest = actor.start_backup(&actor.source(), Some(&actor.cache()), &options)?;
        let newest = actor.finish_backup(newest)?;
        let all = actor.list()?;
        if let Some(import) = all.iter().find(|row| Some(&row.id) == newest.as_ref()) {
            actor.restore(import)?;
        }
        actor.recorder.note(Event::Forgetting(all.iter().map(|row| row.id.clone()).collect()))?;
        team.order(&["policy", "set", "--host", &actor.host, "--keep-last", &KEPT.to_string()])?;
        team.order(&["forget", "--policy", "--host", &actor.host])?;
        team.order(&["policy", "clear", "--host", &actor.host])?;
        let left = actor.list()?;
        let kept =
            backups.iter().rev().take(KEPT).filter(|backup| left.iter().any(|row| row.id == backup.id));
        let what = "how many of the last backups stay, and whether anything expired";
        let (expected, found) = ((KEPT, true), (kept.count(), left.len() < all.len()));
        // A round without that import can break the claim, but doesn't count as a test of it.
        if newest.is_some() || found != expected {
            actor.probe(Claim::PolicyKeepsBackups, what, expected, found)?;
        }
        left.iter().try_for_each(|snapshot| team.forget(&actor, snapshot))?;
    }
    Ok(())
}
