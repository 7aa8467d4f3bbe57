//! Hosts that an `enrol` operator adds, a `support` operator restores, and the admin removes. And a host whose key is replaced.

use std::fs;

use anyhow::Result;
use serde::de::IgnoredAny;

use super::Team;
use crate::{check::Claim, load::Actor, record::Event};

pub fn run(team: &Team) -> Result<()> {
    let [enroller, support] = ["enrol", "support"].map(|role| team.credential(role));
    for (role, file) in [("enrol", &enroller), ("support", &support)] {
        team.order(&[
            "operator",
            "add",
            role,
            "--role",
            role,
            "--group=2",
            "--out",
            &file.to_string_lossy(),
        ])?;
    }
    let outsider = team.enrol("solo-outsider")?;
    let (foreign, unused) = (outsider.night(&[])?, outsider.work.join("unused").display().to_string());
    for round in team.rounds() {
        let host = format!("solo-member{round}");
        let credential = team.credential(&host);
        let add = ["host", "add", &host, "--out", &credential.to_string_lossy()];
        team.places.succeed::<IgnoredAny>(&enroller, &add)?;
        let member = Actor::new(&team.places, &credential, None)?;
        let snapshot = member.night(&[])?;
        member.restore_for(Claim::SupportRestores, &support, &snapshot, &[])?;
        for (operator, attempt) in [
            (&support, &["restore", &foreign.id, &unused][..]),
            (&support, &["forget", &snapshot.id]),
            (&support, &["host", "add", "stranger", "--out", &unused]),
            (&enroller, &["host", "add", &outsider.host, "--out", &unused]),
            (&enroller, &["restore", &snapshot.id, &unused]),
            (&enroller, &["forget", &snapshot.id]),
        ] {
            member.expect_refusal(Claim::RolesAreConfined, operator, attempt)?;
        }
        member.recorder.note(Event::Forgetting(vec![snapshot.id]))?;
        team.order(&["host", "remove", &host, "--yes"])?;
        member.expect_refusal(Claim::RemovedHostIsRefused, &credential, &["snapshots"])?;
    }
    Ok(())
}

/// The credential that the last rotation has replaced.
pub const REPLACED: &str = "replaced";

/// A host gets a new key after each backup. Only its last two snapshots stay.
pub fn rotation(team: &Team) -> Result<()> {
    let (mut actor, replaced) = (team.enrol("solo-rotation")?, team.credential(REPLACED));
    let mut before = actor.night(&[])?;
    for _ in team.rounds() {
        fs::rename(&actor.credential, &replaced)?;
        team.order(&["host", "rotate", &actor.host, "--out", &actor.credential.to_string_lossy()])?;
        actor = Actor::new(&team.places, &actor.credential, None)?;
        actor.expect_refusal(Claim::RevokedIsRefused, &replaced, &["snapshots"])?;
        let after = actor.night(&[])?;
        for snapshot in [&before, &after] {
            actor.restore_for(Claim::RotatedKeyRestores, &actor.credential, snapshot, &[])?;
        }
        team.forget(&actor, &std::mem::replace(&mut before, after))?;
    }
    Ok(())
}
