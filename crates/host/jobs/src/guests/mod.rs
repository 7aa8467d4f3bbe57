//! The backup of a virtual machine, and the job that makes one for each guest of a hypervisor.

mod disks;
mod hypervisor;
mod lanes;
mod listing;
pub(crate) mod queue;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use cairn_backup::Source;
use cairn_core::{Error, ErrorCode, Result};
use cairn_guests::{Guest, Hypervisor, Order};
use futures::FutureExt;
use serde::Serialize;
use tokio::time::timeout;

use self::disks::{Duty, GuestsDisks};
use crate::{Input, Job, Outcome, Report, Runner, identity, save::Run};

/// For a question to the cluster once the guest is saved.
const PATIENCE: Duration = Duration::from_secs(60);

/// How a guest is held during its backup.
#[derive(Clone, Debug)]
pub struct Holding {
    pub scratch: Option<PathBuf>,
    pub skipped_disks: Vec<String>,
    pub freezes: bool,
}

impl Holding {
    fn scratch_folder(&self, cache_dir: &std::path::Path) -> Result<PathBuf> {
        Ok(std::path::absolute(
            self.scratch.clone().unwrap_or_else(|| cairn_guests::default_scratch(cache_dir)),
        )?)
    }
}

/// Every guest of a hypervisor.
#[derive(Clone, Debug)]
pub struct Guests {
    pub hypervisor: Hypervisor,
    /// Each is `GUEST`, or `GUEST/DISK`.
    pub skipped: Vec<String>,
    pub holding: Holding,
    /// Those that an earlier try has saved.
    pub saved: Vec<String>,
}

impl Job {
    pub(crate) fn without_guests(&self, saved: &[String]) -> Self {
        let mut rest = self.clone();
        if let Input::Guests(guests) = &mut rest.input {
            guests.saved = saved.into();
        }
        rest
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct GuestOutcome {
    pub guest: String,
    /// The seconds from the start of the job to the commit of the guest's snapshot.
    pub committed_after: Option<f64>,
    #[serde(flatten)]
    pub outcome: Outcome,
}

impl Runner<'_> {
    /// `job` gives the name and the options. A clone has the UUID of another guest, and is told from that by its name.
    pub(crate) async fn back_up_guest(
        &self,
        job: &Job,
        (guest, is_clone): (Guest, bool),
        (holding, duty): (&Holding, &Arc<Duty>),
        stop: impl Future<Output = Error>,
    ) -> Result<Report> {
        let (env, stop) = (self.connection.ledger()?.env().clone(), stop.shared());
        let of = |guest: &Guest| Job { input: Input::Guest(guest.clone(), holding.clone()), ..job.clone() };
        let unidentified = of(&guest);
        let found = tokio::select! {
            biased;
            cause = stop.clone() => Err(cause),
            found = async { env.blocking(move || guest.identified()).await } => found,
        };
        let guest = match found {
            Ok(guest) if is_clone => as_clone(guest),
            Ok(guest) => guest,
            // Whoever has stopped the job shouldn't wait while the cluster is told of each guest. The job tells it once.
            Err(cause) if [ErrorCode::Interrupted, ErrorCode::OutOfTime].contains(&cause.code) => {
                return Err(cause);
            }
            Err(cause) => {
                let run = Run::new(self, &unidentified);
                let has_no_series = identity::note_failure_of_guests(&run, &cause).await == Some(0);
                // A job of all guests tells of such a guest when it ends.
                if has_no_series && job.name.is_some() && !matches!(job.input, Input::Guests(_)) {
                    run.tell(crate::Notice::FailureUnreported);
                }
                return Err(cause);
            }
        };
        let job = of(&guest);
        let report = self.save_guest(&job, guest.clone(), (holding, duty), stop.clone()).await?;
        let run = Run::new(self, &job);
        let is_overtaken = tokio::select! {
            biased;
            _ = stop.clone() => false,
            found = timeout(PATIENCE, is_overtaken(&run)) => matches!(found, Ok(Ok(true))),
        };
        if is_overtaken { self.save_guest(&job, guest, (holding, duty), stop).await } else { Ok(report) }
    }

    async fn save_guest(
        &self,
        job: &Job,
        guest: Guest,
        (holding, duty): (&Holding, &Arc<Duty>),
        stop: impl Future<Output = Error>,
    ) -> Result<Report> {
        let (env, cache_dir) = (self.connection.ledger()?.env().clone(), self.connection.cache_dir());
        let (mut run, mut stop) = (Run::new(self, job), std::pin::pin!(stop));
        let (series, member) = (identity::first_series_id(&run)?.0, identity::member(&run)?);
        let recent = match member {
            None => Vec::new(),
            Some(_) => tokio::select! {
                recent = identity::recent_of_guest(&run) => recent?,
                cause = &mut stop => return Err(cause),
            },
        };
        let order = Order {
            guest,
            scratch: holding.scratch_folder(&cache_dir)?,
            series,
            member,
            notes: BTreeMap::new(),
            recent,
            skipped_disks: holding.skipped_disks.clone(),
            freezes: holding.freezes,
            is_dry_run: job.options.dry_run,
        };
        let (listener, (keeper, was_frozen)) = (self.listener.clone(), Default::default());
        let disks = Arc::new(GuestsDisks {
            order,
            cache_dir,
            env: env.clone(),
            listener,
            duty: duty.clone(),
            keeper,
            was_frozen,
        });
        let saved = run.save(Source::images(&run.paths()[0], disks.clone())?, stop).await;
        *duty.committed.lock() = saved.is_ok().then(Instant::now);
        env.blocking(move || {
            // The keeper knows better than the reader why an export has failed.
            let (is_clear, report) = (disks.end(saved.is_ok())?, saved?);
            Ok(Report {
                frozen: Some(*disks.was_frozen.lock()),
                is_complete: is_clear && report.is_complete,
                ..report
            })
        })
        .await
    }
}

/// Whether another member has saved a stopped copy of the guest since the run began. That may have been left behind when
/// the guest moved here. Below format level 7 its record doesn't say that it was stopped, so it would be `latest`.
async fn is_overtaken(run: &Run<'_>) -> Result<bool> {
    let Some(here) = identity::member(run)?.filter(|_| !run.job.options.dry_run) else { return Ok(false) };
    let newest = identity::recent_of_guest(run).await?.pop();
    Ok(run.job.options.time.is_none()
        && newest.is_some_and(|it| it.machine != here && it.is_of_stopped_guest()))
}

fn as_clone(guest: Guest) -> Guest {
    Guest { uuid: guest.uuid.as_ref().map(|uuid| format!("{uuid} {}", guest.name)), ..guest }
}
