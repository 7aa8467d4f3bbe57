//! `cairn run`: the jobs of a [`file`], one after another. One that fails doesn't keep the others from running.

mod dumps;
mod file;
mod hours;
mod runner;
mod shell;
mod tries;
mod turn;

use std::{
    io::{self, IsTerminal, Write},
    path::PathBuf,
    time::Duration,
};

use cairn_core::{Context as _, Error, Result, ensure, error};
use futures::FutureExt;
use jiff::{Timestamp, Zoned, tz::TimeZone};

use self::{
    file::Job,
    runner::{Ending, Outcome, Runner},
    tries::Tries,
};
use super::backup::{self, StopTime};
use crate::{context::Context, exit::Exit, logging, output};

/// How long a run that was told to stop goes on telling the cluster of the jobs that it leaves undone.
const LAST_WORDS: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// The jobs to run [default: all, in the file's order]
    #[arg(value_name = "JOB")]
    names: Vec<String>,
    /// The file of jobs
    #[arg(long, value_name = "FILE", default_value = "/etc/cairn/jobs.toml")]
    jobs: PathBuf,
    /// Look for mistakes in the file, and run nothing
    #[arg(long)]
    check: bool,
    /// Pay no heed to the jobs' `hours` and `stop_at`
    #[arg(long)]
    now: bool,
    /// Only remove the snapshots of volumes that a killed run has left. Every run begins with that
    #[arg(long, conflicts_with_all = ["names", "check"])]
    clean: bool,
    /// Note there which jobs are saved, and pass over those when run again
    #[arg(long, value_name = "FILE")]
    tries: Option<PathBuf>,
    /// Where snapshots of volumes are noted and mounted
    #[arg(long, value_name = "DIR", env = "CAIRN_STATE_DIR", default_value = "/var/lib/cairn-jobs")]
    state_dir: PathBuf,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let are_removed = args.check || remove_leftovers(&args);
    if args.clean {
        return Ok(if are_removed { Exit::Complete } else { Exit::Failed });
    }
    let jobs = match chosen_jobs(&args) {
        Ok(jobs) => jobs,
        Err(mistake) => {
            logging::report_failure(&mistake);
            return Ok(Exit::WrongUsage);
        }
    };
    if args.check {
        let names = Vec::from_iter(jobs.iter().map(|job| &*job.name));
        return context
            .print(&names, || format!("no mistake found in: {}", names.join(", ")))
            .map(|()| Exit::Complete);
    }
    // Without a credential no command should stop a service.
    backup::keys(context)?;
    run_all(jobs, &args, context).await
}

async fn run_all(mut jobs: Vec<Job>, args: &Args, context: &Context) -> Result<Exit> {
    let (path, mut outcomes, mut printed) = (args.tries.as_deref(), Vec::new(), Ok(()));
    let mut tries = Tries::read(path);
    jobs.sort_by_key(|job| tries.unfinished.contains(&job.name));
    let signal = backup::signalled().boxed_local().shared();
    let is_signalled = || signal.clone().now_or_never().is_some();
    let last_words = signal.clone().then(|_| tokio::time::sleep(LAST_WORDS)).boxed_local().shared();
    // Whoever sits at a terminal sees what wasn't run, and may only have come at the wrong hour.
    let skip = async |job: Job, result, cause: Error| {
        if !io::stdin().is_terminal() {
            tokio::select! {
                biased;
                () = last_words.clone() => {}
                () = backup::note_failure(&job.backup, context, &cause) => {}
            }
        }
        Outcome { job: job.name, result, reason: Some(cause.message), backup: None }
    };
    let mut may_mend = false;
    for job in jobs {
        let name = job.name.clone();
        backup::report_step();
        let end = if args.now { Some(Timestamp::MAX) } else { end_of(&job, tries.began()) };
        let outcome = match (tries.saved.get(&name), end) {
            (Some(None), _) => {
                output::note(&format!("{name}: an earlier try saved it"));
                continue;
            }
            // A late `after` might clear away what has come since the snapshot.
            (Some(Some(failure)), _) => {
                let reason = Some(format!("an earlier try saved it, but then {failure}"));
                Outcome { job: name.clone(), result: Ending::Failed, reason, backup: None }
            }
            (None, _) if is_signalled() => {
                may_mend = true;
                skip(job, Ending::Failed, error!(Io, "not run, as the run was stopped before its turn")).await
            }
            (None, None) => {
                let cause = error!(Io, "not run, as this is outside its hours; --now runs it anyway");
                skip(job, Ending::OutOfTime, cause).await
            }
            (None, Some(end)) => {
                tries.unfinished.insert(name.clone());
                tries.write(path);
                let stop = backup::signal_or_time(signal.clone(), Some(end)).boxed_local().shared();
                let runner = Runner { state_dir: &args.state_dir, context, stop, leash: Default::default() };
                let outcome = runner.run(job).await;
                may_mend |= outcome.result == Ending::Failed;
                if !is_signalled() {
                    tries.unfinished.remove(&name);
                }
                tries.saved.extend(outcome.backup.as_ref().map(|_| (name.clone(), outcome.reason.clone())));
                tries.write(path);
                outcome
            }
        };
        // Neither a full log nor a closed pipe keeps the other jobs from running.
        if let Some(report) = outcome.backup.as_ref().filter(|_| !context.json()) {
            printed = printed.and(writeln!(io::stdout(), "{name}: {}", report.to_text()));
        }
        if let Some(reason) = &outcome.reason {
            output::note_as(
                "ERROR",
                &format!("error: {name}: {}", output::escape(reason.lines().next().unwrap_or_default())),
            );
        }
        outcomes.push(outcome);
    }
    tries.end(path);
    let printed =
        printed.context(|| "can't write to standard output").and(context.print(&outcomes, String::new));
    match outcomes.iter().map(|outcome| outcome.result).max().unwrap_or(Ending::Saved) {
        Ending::Saved => printed.map(|()| Exit::Complete),
        Ending::Incomplete => printed.map(|()| Exit::Incomplete),
        Ending::Failed if may_mend && (path.is_none() || !tries.are_over()) => Ok(Exit::Failed),
        Ending::Failed | Ending::OutOfTime => Ok(Exit::OutOfTime),
    }
}

fn remove_leftovers(args: &Args) -> bool {
    let warn = |cause: &Error| output::note(&format!("warning: {}", output::escape(&cause.message)));
    cairn_volumes::remove_leftovers(&args.state_dir).inspect_err(warn).is_ok()
}

fn chosen_jobs(args: &Args) -> Result<Vec<Job>> {
    let mut jobs = file::read(&args.jobs)?;
    let known = Vec::from_iter(jobs.iter().map(|job| &*job.name));
    for name in &args.names {
        ensure!(
            known.contains(&&**name),
            Invalid,
            "{:?} has no job {name:?}, only {}",
            args.jobs,
            known.join(", ")
        );
    }
    jobs.retain(|job| args.names.is_empty() || args.names.contains(&job.name));
    Ok(jobs)
}

/// When the job must stop, or `None` if it may not start. `stop_at` counts from when the run `began`, so that a job whose
/// turn comes late doesn't get another day.
fn end_of(job: &Job, began: Timestamp) -> Option<Timestamp> {
    let now = Zoned::now();
    let ends = [
        job.backup.stop_at.map(|time| time.after(&began.to_zoned(TimeZone::system()))),
        job.hours.map(|hours| StopTime::Daily(hours.end).after(&now)),
    ];
    let end = ends.into_iter().flatten().min().unwrap_or(Timestamp::MAX);
    (end > now.timestamp() && job.hours.is_none_or(|hours| hours.contain(now.time()))).then_some(end)
}
