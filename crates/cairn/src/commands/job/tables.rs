//! Jobs and their runs as text.

use std::time::Duration;

use cairn_api::jobs::{Job, Millis, Run, RunResult, SlowHost, Test, Window};
use cairn_format::series::Totals;
use cairn_ledger::WhyRead;

use crate::{
    fleet::describe,
    output::{self, escape},
    units,
};

/// How many of the silent hosts the text names. The JSON has them all.
const SILENT_NAMED: usize = 20;

fn result(run: &Run) -> &'static str {
    match run.result {
        RunResult::Complete => "complete",
        RunResult::Incomplete => "incomplete",
        RunResult::Failed => "failed",
    }
}

fn took(Millis(millis): Millis) -> String {
    match millis {
        0..10_000 => format!("{:.1}s", millis as f64 / 1000.0),
        _ => units::period(Duration::from_millis(millis)),
    }
}

/// How long it took, the size of its files, and what it uploaded.
fn amounts(run: Option<&Run>) -> [String; 3] {
    let known = run
        .map(|run| [run.took.map(took), run.bytes.map(units::bytes), run.bytes_uploaded.map(units::bytes)]);
    known.unwrap_or_default().map(|amount| amount.unwrap_or("-".into()))
}

/// The last run's time, the last test and what is wrong.
fn standing(job: &Job) -> [String; 3] {
    let (trouble, last) = (&job.trouble, job.runs.last());
    let run_note = match last.and_then(|run| run.reason.as_ref()) {
        Some(reason) => format!("{}: {reason}", describe(trouble)),
        None => describe(trouble),
    };
    let test_note = job.test.as_ref().and_then(|test| test.reason.as_ref());
    let notes =
        [Some(run_note).filter(|note| !note.is_empty()), test_note.map(|why| format!("test restore: {why}"))];
    let test = job.test.as_ref().map_or("-".into(), |test| {
        let result = if test.reason.is_some() { "failed" } else { "passed" };
        format!("{result} {}", units::local_time(test.time).split(' ').next().unwrap_or_default())
    });
    [
        last.map_or("-".into(), |run| units::local_time(run.time)),
        test,
        if job.dismissed {
            "dismissed".into()
        } else {
            Vec::from_iter(notes.into_iter().flatten()).join("; ")
        },
    ]
}

pub fn of_host(jobs: &[Job]) -> String {
    let row = |job: &Job| {
        let ([took, size, uploaded], [time, test, note]) = (amounts(job.runs.last()), standing(job));
        let name = job.name.as_deref().unwrap_or("-");
        [name, &job.id, &job.machine, &job.paths, &time, &took, &size, &uploaded, &test, &note].map(escape)
    };
    let headings = ["JOB", "ID", "MACHINE", "PATHS", "LAST RUN", "TOOK", "SIZE", "UPLOADED", "TEST", "NOTE"];
    output::table(headings, jobs.iter().map(row))
}

pub fn of_fleet(jobs: &[Job]) -> String {
    let row = |job: &Job| {
        let ([took, size, uploaded], [time, test, note]) = (amounts(job.runs.last()), standing(job));
        let result = job.runs.last().map_or("-", result);
        [&job.host, &job.job, &time, result, &took, &size, &uploaded, &test, &note].map(escape)
    };
    let headings = ["HOST", "JOB", "LAST RUN", "RESULT", "TOOK", "SIZE", "UPLOADED", "TEST", "NOTE"];
    output::table(headings, jobs.iter().map(row))
}

pub fn of_runs(job: &Job) -> String {
    let runs = &job.runs;
    let outcome = |run: &Run| {
        let [took, size, uploaded] = amounts(Some(run));
        let snapshot = run.snapshot.map_or("-".into(), |id| id.to_string());
        let reason = escape(run.reason.as_deref().unwrap_or_default().lines().next().unwrap_or_default());
        [units::local_time(run.time), result(run).into(), snapshot, took, size, uploaded, reason]
    };
    let profile = |run: &Run| {
        let WhyRead { new, changed, in_doubt, forced } = run.opened?;
        let [disk, processor, limit, nodes, turn] = run.spent?.parts().map(|(_, millis)| took(millis));
        let opened =
            [(new, "new"), (changed, "changed"), (in_doubt, "with timestamps in doubt"), (forced, "forced")];
        let why = opened.into_iter().filter(|(totals, _)| totals.files > 0);
        let why =
            why.map(|(Totals { files, bytes }, why)| format!("{files} {why} ({})", units::bytes(bytes)));
        let (time, read) = (units::local_time(run.time), units::bytes(run.bytes_read?));
        Some([time, disk, processor, limit, nodes, turn, read, Vec::from_iter(why).join(", ")])
    };
    let headings = ["ENDED", "RESULT", "SNAPSHOT", "TOOK", "SIZE", "UPLOADED", "REASON"];
    let mut parts = vec![output::table(headings, runs.iter().map(outcome))];
    let profiles: Vec<_> = runs.iter().filter_map(profile).collect();
    if !profiles.is_empty() {
        parts.push(output::table(
            ["ENDED", "DISK", "PROCESSOR", "LIMIT", "NODES", "TURN", "READ", "FILES OPENED"],
            profiles,
        ));
    }
    let changes = |run: &Run| {
        Vec::from_iter(run.changes.iter().map(|line| [units::local_time(run.time), escape(line)]))
    };
    let changes = Vec::from_iter(runs.iter().flat_map(changes));
    if !changes.is_empty() {
        parts.push(output::table(["ENDED", "CHANGES FOUND BY"], changes));
    }
    // A failed command's last lines. They are indented, so that they can't pass for ours.
    for (run, reason) in runs.iter().filter_map(|run| Some((run, run.reason.as_ref()?))) {
        let lines: String = reason.lines().skip(1).map(|line| format!("  | {}\n", escape(line))).collect();
        parts.extend(
            (!lines.is_empty()).then(|| format!("more on {}:\n{lines}", units::local_time(run.time))),
        );
    }
    parts.extend(
        job.test
            .as_ref()
            .map(|test| format!("test restore at {}: {}", units::local_time(test.time), test_result(test))),
    );
    parts.join("\n")
}

pub fn test_result(test: &Test) -> String {
    let Test { files, bytes, .. } = *test;
    match &test.reason {
        Some(why) => format!("snapshot {} failed: {}", test.snapshot, escape(why)),
        None => format!("snapshot {} passed, with {files} files and {}", test.snapshot, units::bytes(bytes)),
    }
}

pub fn of_window(window: &Window) -> String {
    let Window {
        hosts, runs, complete, incomplete, failed, bytes_uploaded, tests, tests_failed, since, ..
    } = *window;
    let silent = &window.silent_hosts;
    let mut lines = vec![match window.began.zip(window.ended) {
        None => format!("no run has ended since {}", units::local_time(since)),
        Some((began, ended)) => format!(
            "Window:    {} to {} ({})\n\
                 Runs:      {runs} on {hosts} hosts: {complete} complete, {incomplete} incomplete, {failed} failed\n\
                 Uploaded:  {}\n\
                 Time:      {}",
            units::local_time(began),
            units::local_time(ended),
            units::period(ended.since(began)),
            units::bytes(bytes_uploaded),
            Vec::from_iter(window.spent.parts().map(|(part, millis)| format!("{part} {}", took(millis))))
                .join(", "),
        ),
    }];
    lines.push(format!("Tests:     {} passed, {tests_failed} failed", tests - tests_failed));
    if !silent.is_empty() {
        let named = Vec::from_iter(silent.iter().take(SILENT_NAMED).map(escape)).join(", ");
        let more = if silent.len() > SILENT_NAMED { ", and more" } else { "" };
        lines.push(format!("No run:    {} hosts: {named}{more}", silent.len()));
    }
    let row = |slow: &SlowHost| {
        let (uploaded, mostly) = (units::bytes(slow.bytes_uploaded), slow.mostly.unwrap_or("-"));
        [escape(&slow.host), slow.runs.to_string(), took(slow.took), uploaded, mostly.into()]
    };
    if !window.slowest.is_empty() {
        let table =
            output::table(["SLOWEST", "RUNS", "TOOK", "UPLOADED", "MOSTLY"], window.slowest.iter().map(row));
        lines.push(format!("\n{table}"));
    }
    lines.join("\n")
}
