//! How the hosts' recurring backups have gone.
//!
//! Each operation takes the name of a host. `None` is a host's own jobs, or for the admin and operators the whole fleet's.

mod found;
mod periods;
mod reply;
mod test;
mod window;

use std::time::Duration;

use cairn_core::{Result, SourceId, Timestamp, ensure};
use cairn_ledger::{Command, fleet::ListedJob};
use serde::Serialize;

use self::found::Found;
pub use self::{
    found::means_fleet,
    periods::{Period, Periods, periods},
    reply::{Job, Millis, Run, RunResult, Spent, Test, TestResult},
    test::{TestRequest, Tested, test},
    window::{SlowHost, Window, WindowRequest, window},
};
use crate::{Call, Topic};

/// A nightly backup, with two hours of slack.
pub const OLD_AFTER: Duration = Duration::from_secs(26 * 3600);
/// No run is this new, so a fleet's jobs come with only their last.
const LAST_RUN_ONLY: Timestamp = Timestamp(u64::MAX);

/// A job must pass all that are given.
#[derive(Clone, Default)]
pub struct Filter {
    /// Its last run or test restore failed.
    pub failed: bool,
    /// It is failed, incomplete, mixed or late, or its test restore failed.
    pub troubled: bool,
    /// A name or an id.
    pub job: Option<String>,
    /// Its last run ended within this time.
    pub within: Option<Duration>,
    /// Its last run took longer than this.
    pub slower_than: Option<Duration>,
}

#[derive(Serialize)]
pub struct Confirmed {
    pub confirmed: String,
}

#[derive(Serialize)]
pub struct Dismissed {
    pub dismissed: String,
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

/// By host, and then by the time of their last runs.
pub async fn list(call: &Call, host: Option<String>, filter: &Filter) -> Result<Vec<Job>> {
    let (now, jobs) = (call.ledger()?.env().wall_clock(), found::fetch(call, host, LAST_RUN_ONLY).await?);
    if filter.job.is_some() && !call.credential()?.reads_notes() {
        call.note(
            Topic::NamesEncrypted,
            "jobs' names are encrypted, so with this credential --job matches only ids",
        );
    }
    Ok(jobs.iter().filter(|job| filter.admits(job, now)).map(Job::of).collect())
}

/// `job` is a name or an id.
pub async fn show(call: &Call, host: Option<String>, job: &str) -> Result<Job> {
    let called = of_one_host(call, host, job).await?;
    let (job, others) = called.split_last().expect("at least one is called so");
    if !others.is_empty() {
        call.note(
            Topic::OtherSeries,
            format!(
                "this is the last to run of {} series of that name; give another's id from `cairn job list`",
                called.len()
            ),
        );
    }
    Ok(Job::of(job))
}

/// Says that all dumps of a mixed job are one thing, so that they expire each other again.
pub async fn confirm(call: &Call, host: Option<String>, job: String) -> Result<Confirmed> {
    let called = of_one_host(call, host, &job).await?;
    let ledger = call.ledger()?;
    for Found { listed, .. } in &called {
        ledger.submit(Command::ConfirmJob { host: listed.host, source: listed.source }).await?;
    }
    Ok(Confirmed { confirmed: job })
}

/// Stops a job that won't run again from showing in the status. Its snapshots stay.
pub async fn dismiss(call: &Call, host: Option<String>, job: String) -> Result<Dismissed> {
    let called = of_one_host(call, host, &job).await?;
    ensure!(
        called.len() == 1,
        Invalid,
        "{} series are called {job:?}; give an id from `cairn job list`",
        called.len()
    );
    let ListedJob { host, source, .. } = called[0].listed;
    call.ledger()?.submit(Command::DismissJob { host, source }).await?;
    Ok(Dismissed { dismissed: job })
}

async fn of_one_host(call: &Call, host: Option<String>, job: &str) -> Result<Vec<Found>> {
    ensure!(!means_fleet(call, host.as_deref())?, Invalid, "say whose jobs with --host");
    called(found::fetch(call, host, LAST_RUN_ONLY).await?, job)
}

/// The series that share the rules of `job`, the last to run last, and what the ledger knows their name by.
pub(crate) async fn series_called(
    call: &Call,
    host: String,
    job: &str,
) -> Result<(Vec<SourceId>, Option<SourceId>)> {
    let jobs = found::fetch(call, Some(host), Timestamp(0)).await?;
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
    // From level 8 the ledger finds by itself all the series whose name it knows.
    let knows_names = call.ledger()?.map().await?.level >= cairn_core::Level::EIGHTH;
    let last = called.last().map(|job| job.listed.source);
    let needs_own_command = |job: &&Found| {
        !knows_names || job.listed.job.name != name || name.is_none() || Some(job.listed.source) == last
    };
    Ok((called.iter().filter(needs_own_command).map(|job| job.listed.source).collect(), name))
}

/// The series of that name, or the one with that id.
fn called(mut jobs: Vec<Found>, wanted: &str) -> Result<Vec<Found>> {
    jobs.retain(|job| job.is_called(wanted));
    ensure!(!jobs.is_empty(), NoSuchJob, "there is no job {wanted:?}; see `cairn job list`");
    Ok(jobs)
}

/// The series that `cairn job list` shows under this name, of one host or of all.
pub(crate) async fn series_listed_as(
    call: &Call,
    host: Option<String>,
    name: &str,
) -> Result<std::collections::BTreeSet<(cairn_core::HostId, cairn_core::SourceId)>> {
    let jobs = found::fetch(call, host, LAST_RUN_ONLY).await?;
    Ok(jobs
        .iter()
        .filter(|job| job.is_called(name))
        .map(|job| (job.listed.host, job.listed.source))
        .collect())
}
