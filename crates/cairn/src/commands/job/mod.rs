//! `cairn job`

mod tables;

use std::time::Duration;

use cairn_api::jobs::{self, TestRequest, TestResult, Tested, WindowRequest};
use cairn_core::{Result, ensure};

use crate::{context::Context, exit::Exit, output::escape, units};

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
    Test(TestArgs),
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

#[derive(clap::Args)]
#[group(skip)]
struct TestArgs {
    /// Only this job, by its name or id
    job: Option<String>,
    /// How many jobs to test, of those that were tested longest ago
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    jobs: u32,
    /// How many files of each
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    files: u32,
    /// The most to read of those files
    #[arg(long, value_name = "BYTES", default_value = "256MiB", value_parser = units::parse_bytes)]
    size: u64,
}

pub async fn run(Args { action, host }: Args, context: &Context) -> Result<Exit> {
    match action {
        Action::List(Filter { failed, troubled, job, within, slower_than }) => {
            let is_fleet = jobs::means_fleet(context, host.as_deref())?;
            let jobs =
                jobs::list(context, host, &jobs::Filter { failed, troubled, job, within, slower_than })
                    .await?;
            context
                .print(&jobs, || if is_fleet { tables::of_fleet(&jobs) } else { tables::of_host(&jobs) })?
        }
        Action::Show { job } => {
            let job = jobs::show(context, host, &job).await?;
            context.print(&job, || tables::of_runs(&job))?
        }
        Action::Window { within, slowest } => {
            let window = jobs::window(context, host, WindowRequest { within, slowest }).await?;
            context.print(&window, || tables::of_window(&window))?
        }
        Action::Test(TestArgs { job, jobs, files, size }) => {
            let tests = jobs::test(context, host, &TestRequest { job, jobs, files, size }).await?;
            let line = |Tested { host, job, test }: &Tested| {
                format!("{} {}: {}\n", escape(host), escape(job), tables::test_result(test))
            };
            context.print(&tests, || tests.iter().map(line).collect())?;
            let failed = tests.iter().filter(|tested| tested.test.result == TestResult::Failed).count();
            ensure!(
                failed == 0,
                Corrupt,
                "test restores that failed: {failed}; see `cairn status` and `cairn check`"
            );
        }
        Action::Confirm { job } => {
            let reply = jobs::confirm(context, host, job).await?;
            context.print(&reply, || {
                format!("confirmed {}: its dumps will expire each other", reply.confirmed)
            })?
        }
        Action::Dismiss { job } => {
            let reply = jobs::dismiss(context, host, job).await?;
            context.print(&reply, || format!("dismissed {} until it runs again", reply.dismissed))?
        }
    }
    Ok(Exit::Complete)
}
