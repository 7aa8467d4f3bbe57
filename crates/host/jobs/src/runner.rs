//! Runs one job. However it ends, its commands have ended, `after` has run and the cluster has been told.

use std::{path::Path, sync::Arc};

use cairn_backup::{Source, StandIns};
use cairn_core::{Error, ErrorCode, Result, ensure, error};
use cairn_credentials::Connection;
use cairn_format::keys::Keyring;
use cairn_volumes::{Plan, Snapshots};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use serde::Serialize;

use crate::{
    Attendance, Input, Job, Listener, Notice, Report, Script, dumps, identity, place,
    process::{Child, Leash},
    save::{self, Run},
    turn,
};

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Saved,
    Incomplete,
    OutOfTime,
    Failed,
}

#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    pub job: String,
    pub result: Ending,
    pub reason: Option<String>,
    pub backup: Option<Report>,
    /// A job of guests has these in place of a backup of its own.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub guests: Vec<crate::GuestOutcome>,
}

impl Outcome {
    pub(crate) fn of(job: String, saved: Result<Report>) -> Self {
        let result = match &saved {
            Ok(report) if report.is_complete => Ending::Saved,
            Ok(_) => Ending::Incomplete,
            Err(cause) if cause.code == ErrorCode::OutOfTime => Ending::OutOfTime,
            Err(_) => Ending::Failed,
        };
        let reason = saved.as_ref().err().map(|cause| cause.message.clone());
        Self { job, result, reason, backup: saved.ok(), guests: Vec::new() }
    }

    /// Whether the job has made all its snapshots.
    pub(crate) fn is_saved(&self) -> bool {
        self.backup.is_some() || self.result <= Ending::Incomplete
    }
}

/// Gives the reason, once the job must stop.
pub(crate) type Stop = Shared<BoxFuture<'static, Error>>;

pub struct Runner<'a> {
    pub connection: &'a Connection,
    pub listener: Arc<dyn Listener>,
    pub attendance: Attendance,
}

impl Runner<'_> {
    /// It fails unless the credential may back up.
    pub fn keys(&self) -> Result<Keyring> {
        let credential = self.connection.credential()?;
        credential.require(cairn_env::Access::Writers)?;
        ensure!(
            credential.admin().is_err(),
            Denied,
            "the admin's credential can't back up; make a host's with `cairn host add NAME --out FILE`"
        );
        credential.keyring()
    }

    /// Makes the backup of a job that has no scripts and no snapshots of volumes. `stop` gives the reason, if it must end early.
    pub async fn back_up(&self, job: &Job, stop: impl Future<Output = Error>) -> Result<Report> {
        let is_plain = job.scripts().next().is_none()
            && job.snapshot().is_none()
            && !matches!(job.input, Input::Guests(_));
        ensure!(
            is_plain,
            Invalid,
            "a job with commands, guests or snapshots of volumes must be run as a whole"
        );
        self.keys()?;
        if let Input::Guest(guest, holding) = &job.input {
            return self.back_up_guest(job, (guest.clone(), false), (holding, &Arc::default()), stop).await;
        }
        let mut run = Run::new(self, job);
        match run.plain_source() {
            Ok(source) => run.save(source, stop).await,
            Err(cause) => Err(run.note(cause).await),
        }
    }

    /// Runs any job, with its commands. Its lock and the notes of its volumes' snapshots lie in `state_dir`.
    pub async fn run(
        &self,
        job: &Job,
        state_dir: &Path,
        stop: impl Future<Output = Error> + Send + 'static,
    ) -> Outcome {
        let (mut run, stop) = (Run::new(self, job), stop.boxed().shared());
        match &job.input {
            Input::Guests(guests) => return self.run_guests(job, guests, &stop).await,
            Input::Guest(..) => return Outcome::of(job.label().into(), self.back_up(job, stop).await),
            _ => {}
        }
        let turn = async {
            // `before` must not stop a service that `after` could never start again.
            job.scripts()
                .try_for_each(Script::check_syntax)
                .map_err(|problem| error!(Invalid, "not run, as {problem}"))?;
            let folders = [state_dir.into(), self.connection.cache_dir()];
            let has_hooks = job.hooks().next().is_some();
            let turn = if has_hooks { turn::wait(job.label(), folders, &*self.listener).await } else { None };
            // No service should be down, and no volume's snapshot fill up, while the job waits for other hosts.
            if !job.before.is_empty() || job.snapshot().is_some() {
                run.place_name = format!("cairn-place-{:016x}", self.connection.ledger()?.env().random());
                run.place = match identity::wait_for_place(&run).await {
                    Err(cause) if cause.code == ErrorCode::Stopped => return Err(cause),
                    // `before` may be what opens the way to the cluster.
                    kept => kept.ok(),
                };
            }
            Ok(turn)
        };
        let (saved, failures) = match unless_stopped(turn, &stop).await {
            Ok(_turn) => run.save_and_undo(state_dir, &stop).await,
            Err(cause) => (Err(run.note(cause).await), Vec::new()),
        };
        let mut causes = saved.as_ref().err().into_iter().chain(&failures);
        let reason = causes.next().map(|cause| cause.message.clone());
        causes.for_each(|cause| run.tell(Notice::FurtherFailure(cause.clone())));
        let outcome = Outcome::of(job.label().into(), saved);
        Outcome {
            result: if failures.is_empty() { outcome.result } else { Ending::Failed },
            reason,
            ..outcome
        }
    }

    pub(crate) fn leash(&self) -> Leash {
        Leash::new(self.attendance, self.listener.clone())
    }
}

impl Run<'_> {
    /// Also returns what failed after the backup.
    async fn save_and_undo(&mut self, state_dir: &Path, stop: &Stop) -> (Result<Report>, Vec<Error>) {
        let doubts = self.job.doubts();
        self.doubt = doubts.first().map(|line| format!("may lack something, since {line}"));
        doubts.into_iter().for_each(|line| self.tell(Notice::Doubt { job: self.job.label().into(), line }));
        // A bad setting fails the backup itself.
        let sources = cairn_backup::sources_of_changes(&self.runner.connection.cache_dir()).ok();
        let mut snapshots = Snapshots::new(state_dir).marked_in(sources);
        let (saved, unnoted) = match self.prepare(&mut snapshots, stop).await {
            Ok(source) => {
                let either = futures::future::select(stop.clone(), snapshots.shortage().boxed());
                (self.save(source, either.map(|first| first.factor_first().0)).await, None)
            }
            Err(cause) => (Err(cause.clone()), Some(cause)),
        };
        self.leash.end_command().await;
        (self.place, self.is_saved) = (None, saved.is_ok());
        let mut failures = snapshots.remove();
        let result =
            saved.as_ref().map_or("failed", |report| if report.is_complete { "saved" } else { "incomplete" });
        failures.extend(self.undo(&self.job.after, result).await.err());
        // A service that `before` has stopped mustn't wait for a cluster that doesn't answer.
        for cause in unnoted.iter().chain(&failures) {
            identity::note_failure(self, cause).await;
        }
        (saved, failures)
    }

    /// Tells the cluster of a failure that the backup itself didn't meet.
    pub(crate) async fn note(&self, cause: Error) -> Error {
        identity::note_failure(self, &cause).await;
        cause
    }

    /// For what a silent share or a command may keep waiting.
    async fn on_a_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
        stop: &Stop,
    ) -> Result<T> {
        unless_stopped(self.runner.connection.ledger()?.env().blocking(work), stop).await
    }

    /// Runs `before`, makes the volumes' snapshots and lists the dumps.
    async fn prepare(&mut self, snapshots: &mut Snapshots, stop: &Stop) -> Result<Source> {
        self.prepared = jiff::Timestamp::now().as_millisecond().try_into().ok().map(cairn_core::Timestamp);
        let job = self.job;
        let ready = async {
            for script in &job.before {
                let child = Child::of_script(script, job.label(), &self.leash);
                unless_stopped(child.with_variable(place::VARIABLE, &self.place_name).run(), stop).await?;
            }
            let Some(files) = job.files() else { return Ok(None) };
            let owned = files.clone();
            let (listed, mut filter) = self.on_a_thread(move || save::read_lists(&owned), stop).await?;
            self.take_listed(files, listed)?;
            let mut stand_ins = StandIns::default();
            if let Some(snapshot) = &files.snapshot {
                let (paths, plan) =
                    (self.paths(), move |paths: Vec<_>| Ok((Plan::draw(&paths, &filter)?, filter)));
                let (plan, returned) = self.on_a_thread(move || plan(paths), stop).await?;
                let plan = plan.accepting_live(&snapshot.read_live);
                (stand_ins, filter) = (snapshots.make(plan, snapshot.size_bytes)?, returned);
            }
            Ok(Some((files, filter, stand_ins)))
        };
        let ready: Result<_> = ready.await;
        if ready.is_err() {
            self.leash.end_command().await;
        }
        let scripts = job.snapshot().map_or(&[][..], |snapshot| &snapshot.after);
        let resumed = self.undo(scripts, if ready.is_ok() { "made" } else { "failed" }).await;
        match (ready.and_then(|ready| resumed.map(|()| ready))?, &job.input) {
            (Some((files, filter, stand_ins)), _) => self.source_of_files(files, filter, stand_ins),
            (None, Input::Dump(dump)) => {
                let items = self.on_a_thread(dumps::listing(job, dump, &self.leash), stop).await?;
                Source::streams(dump.names.path().as_ref(), dumps::streams(job, dump, items, &self.leash)?)
            }
            (None, _) => self.plain_source(),
        }
    }

    /// Runs the commands that undo `before`. They run whatever has failed, and no signal stops them.
    async fn undo(&self, scripts: &[Script], result: &str) -> Result<()> {
        for script in scripts {
            Child::until_remains_have_ended().await;
            let child = Child::of_script(script, self.job.label(), &self.runner.leash());
            child.with_variable("CAIRN_RESULT", result).run().await?;
        }
        Ok(())
    }
}

/// Ends once a run that was told to stop has had its time to tell the cluster of what it leaves undone.
pub(crate) async fn last_words(stop: Stop) {
    stop.await;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
}

pub(crate) async fn unless_stopped<T>(work: impl Future<Output = Result<T>>, stop: &Stop) -> Result<T> {
    tokio::select! {
        done = work => done,
        cause = stop.clone() => Err(cause),
    }
}

/// A server runs each job as a task of its own.
#[test]
fn a_run_can_move_between_threads() {
    fn can_move(_: impl Send) {}
    let _ = |runner: &Runner, job: &Job| can_move(runner.run(job, Path::new("/"), std::future::pending()));
}
