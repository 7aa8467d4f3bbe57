//! A file of jobs, and runs of one job that overlap.

use std::{fs, thread::sleep};

use anyhow::Result;
use serde::Deserialize;

use super::Team;
use crate::{
    check::Claim,
    command::Running,
    load::{STREAM_NAME, each_at_once, files, host, random_time},
    manifest::Manifest,
    record::{Ending, Event, Saved},
};

#[derive(Deserialize)]
struct Run {
    job: String,
    result: String,
    reason: Option<String>,
    backup: Option<Saved>,
}

pub fn file(team: &Team) -> Result<()> {
    let actor = team.enrol("jobs")?;
    let [table, results, jobs, state] =
        ["table", "results", "jobs.toml", "state"].map(|name| actor.work.join(name));
    fs::write(&table, files::pages(&mut fastrand::Rng::new(), 500))?;
    for round in team.rounds() {
        files::change(&actor.source(), 60, 30)?;
        files::scatter(&table)?;
        fs::write(&results, "")?;
        let files_tag = actor.announce(actor.keys.manifest(&actor.source())?, false)?;
        let dump_tag = actor.announce(Manifest::of_stream(&fs::read(&table)?), false)?;
        let (source, breaks) = (toml::Value::try_from(actor.source())?, round % 3 == 0);
        // A dump that fails half way must leave no snapshot. One that it left wouldn't restore to what was announced.
        let middle = if breaks { "false | cat" } else { ["true", "sleep 2"][fastrand::usize(..2)] };
        let text = format!(
            r#"
            [[job]]
            name = "dump"
            dump = 'head -c 1500000 "$TABLE"; {middle}; tail -c +1500001 "$TABLE"'
            save_as = "/{STREAM_NAME}"
            after = 'echo "$CAIRN_RESULT" >>"$RESULTS"'
            options = ["--label={dump_tag}"]

            [[job]]
            name = "files"
            paths = [{source}]
            after = 'echo "$CAIRN_RESULT" >>"$RESULTS"'
            options = ["--label={files_tag}", "--allow-empty"]
            "#
        );
        fs::write(&jobs, text)?;
        let mut command = team.places.command(&actor.credential, &actor.cache());
        command.args(["run", "--jobs"]).arg(&jobs).arg("--state-dir").arg(&state);
        command.env("TABLE", &table).env("RESULTS", &results);
        let (ending, runs) = Running::start(&mut command)?.finish::<Vec<Run>>()?;
        let mut said = String::new();
        for Run { job, result, reason, backup } in runs.unwrap_or_default() {
            let tag = if job == "dump" { &dump_tag } else { &files_tag }.clone();
            said += &format!("{result}\n");
            if result == "saved" {
                actor.recorder.note(Event::BackedUp { tag, ending: Ending::Succeeded, saved: backup })?;
            } else if !(breaks && job == "dump") {
                actor.note_unanswered("run", Ending::Failed(reason.unwrap_or(result)))?;
            }
        }
        let expected = if breaks { "failed\nsaved\n" } else { "saved\nsaved\n" };
        let has_failed = (ending != Ending::Succeeded).then_some(matches!(ending, Ending::Failed(_)));
        actor.probe(
            Claim::JobsTellTheTruth,
            &format!("whether `run` failed, its results, and those that `after` got, at {ending:?}"),
            (breaks.then_some(true), expected, expected),
            (has_failed, &said, &fs::read_to_string(&results)?),
        )?;
    }
    Ok(())
}

/// The two share a cache, and either may be killed or frozen.
pub fn twins(team: &Team) -> Result<()> {
    let actor = team.enrol("twins")?;
    // Each has a record of its own, since the check goes by the order within one.
    let twin = actor.with_record("twins-other")?;
    for _ in team.rounds() {
        files::change(&actor.source(), 100, 50)?;
        each_at_once([&actor, &twin], |actor| {
            sleep(random_time(0..300));
            host::back_up(actor, &actor.source(), Some(&actor.cache()))
        })?;
    }
    Ok(())
}
