//! `cairn job`

mod found;
mod tables;
mod test;
mod window;

use std::time::Duration;

use cairn_core::{Level, Result, SourceId, Timestamp, ensure};
use cairn_ledger::{Command, fleet::ListedJob};
use serde_json::json;

use self::found::{Found, means_fleet};
use crate::{context::Context, exit::Exit, output, units};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// For the admin and operators: whose jobs [default: the whole fleet's]
    #[arg(long, value_name = "NAME", global = true)]
    host: Option<String>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the jobs of a host or of the fleet, and how each last went
    List(Filter),
    /// Show a job's last runs: why any failed, where their time went, and why they read files
    Show {
        /// Its name, or its id from `cairn job list`
        job: String,
    },
    /// Sum up the last night's runs, and name the slowest hosts
    Window {
        /// Count the runs that ended within this time
        #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = units::parse_duration)]
        within: Duration,
        /// How many hosts to name
        #[arg(long, value_name = "N", default_value_t = 10)]
        slowest: usize,
    },
    /// Restore a sample of some jobs' newest snapshots, without writing it, and record the result
    Test(test::Args),
    /// Say that all dumps of a mixed job are one thing, so that they expire each other again
    ///
    /// A job is mixed if release 0.4.0 was fed different dumps under its name, or couldn't tell. If they do differ, give each a
    /// --job of its own instead, and dismiss this one.
    Confirm {
        /// Its name, or its id from `cairn job list`
        job: String,
    },
    /// Stop a job that won't run again from showing in `cairn status`. Its snapshots stay
    Dismiss {
        /// Its name, or its id from `cairn job list`
        job: String,
    },
}

/// A job must pass all that are given.
#[derive(clap::Args)]
struct Filter {
    /// Only jobs whose last run or test restore failed
    #[arg(long)]
    failed: bool,
    /// Only jobs that are failed, incomplete, mixed or late, or whose test restore failed
    #[arg(long)]
    troubled: bool,
    /// Only jobs of this name or id
    #[arg(long, value_name = "NAME")]
    job: Option<String>,
    /// Only jobs whose last run ended within this time
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    within: Option<Duration>,
    /// Only jobs whose last run took longer than this
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    slower_than: Option<Duration>,
}

impl Filter {
    fn admits(&self, job: &Found, now: Timestamp) -> bool {
        let (listed, last) = (&job.listed, job.last_run());
        let took = last.and_then(|run| Some(Duration::from_millis(run.figures.as_ref()?.millis)));
        (!self.failed || listed.trouble.failed.is_some() || listed.has_failed_test())
            && (!self.troubled || listed.needs_a_look())
            && self.job.as_ref().is_none_or(|wanted| job.is_called(wanted))
            && self.within.is_none_or(|within| last.is_some_and(|run| now.since(run.time) <= within))
            && self.slower_than.is_none_or(|least| took > Some(least))
    }
}

pub async fn run(Args { action, host }: Args, context: &Context) -> Result<Exit> {
    let (is_fleet, now) = (means_fleet(context, host.as_deref())?, context.ledger()?.env().wall_clock());
    let is_about_one =
        matches!(action, Action::Show { .. } | Action::Confirm { .. } | Action::Dismiss { .. });
    ensure!(!(is_fleet && is_about_one), Invalid, "say whose jobs with --host");
    let since = Timestamp(match action {
        Action::Window { within, .. } => {
            now.0.saturating_sub(within.as_millis().try_into().unwrap_or(u64::MAX))
        }
        _ => u64::MAX,
    });
    let mut jobs = found::fetch(context, host.clone(), since).await?;
    match action {
        Action::List(filter) => {
            if filter.job.is_some() && !context.credential()?.has_keys() {
                output::note(
                    "note: jobs' names are encrypted, so with this credential --job matches only ids",
                );
            }
            jobs.retain(|job| filter.admits(job, now));
            let values: Vec<_> = jobs.iter().filter(|_| context.json()).map(Found::to_json).collect();
            context
                .print(&values, || if is_fleet { tables::of_fleet(&jobs) } else { tables::of_host(&jobs) })?
        }
        Action::Show { job } => {
            let called = called(jobs, &job)?;
            let (job, others) = called.split_last().expect("at least one is called so");
            if !others.is_empty() {
                output::note(&format!(
                    "note: this is the last to run of {} series of that name; give another's id from `cairn job list`",
                    called.len()
                ));
            }
            context.print(&job.to_json(), || tables::of_runs(job))?
        }
        Action::Window { slowest, .. } => window::print(context, &jobs, since, slowest, is_fleet).await?,
        Action::Test(args) => {
            if let Some(job) = &args.job {
                jobs = called(jobs, job)?;
            }
            return test::run(args, jobs, host, context).await;
        }
        Action::Confirm { job } => {
            let called = called(jobs, &job)?;
            let confirm =
                |job: &Found| Command::ConfirmJob { host: job.listed.host, source: job.listed.source };
            context.ledger_of_level(Level::FIFTH).await?.change(called.iter().map(confirm).collect()).await?;
            context.print(&json!({ "confirmed": job }), || {
                format!("confirmed {job}: its dumps will expire each other")
            })?
        }
        Action::Dismiss { job } => {
            let called = called(jobs, &job)?;
            ensure!(
                called.len() == 1,
                Invalid,
                "{} series are called {job:?}; give an id from `cairn job list`",
                called.len()
            );
            let ListedJob { host, source, .. } = called[0].listed;
            context.ledger()?.submit(Command::DismissJob { host, source }).await?;
            context.print(&json!({ "dismissed": job }), || format!("dismissed {job} until it runs again"))?
        }
    }
    Ok(Exit::Complete)
}

/// The series that share the rules of `job`, the last to run last, and what the ledger knows their name by.
pub async fn series_called(
    context: &Context,
    host: String,
    job: &str,
) -> Result<(Vec<SourceId>, Option<SourceId>)> {
    let jobs = found::fetch(context, Some(host), Timestamp(0)).await?;
    let names = Vec::from_iter(jobs.iter().filter_map(Found::name_id));
    let called = called(jobs, job)?;
    let name = called.last().and_then(Found::name_id);
    let namesakes = names.iter().filter(|&&other| Some(other) == name).count();
    ensure!(
        namesakes <= called.len(),
        Invalid,
        "{job} is one of {namesakes} series of one name, and those share their rules. To change them all, the admin \
         gives that name; to thin out only this one, use `cairn forget --job {job}`"
    );
    Ok((called.iter().map(|job| job.listed.source).collect(), name))
}

/// The series of that name, or the one with that id.
fn called(mut jobs: Vec<Found>, wanted: &str) -> Result<Vec<Found>> {
    jobs.retain(|job| job.is_called(wanted));
    ensure!(!jobs.is_empty(), NoSuchJob, "there is no job {wanted:?}; see `cairn job list`");
    Ok(jobs)
}
