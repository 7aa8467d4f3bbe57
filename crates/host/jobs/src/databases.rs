//! The jobs that save each database server of a kind, and its log. Each server has a series of its own, which a tag names.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::{Error, Level, Result, Timestamp, ensure, error, escape_path};
use cairn_databases::{
    Base, Found, Kind, Server, Settings, State, Store,
    keeping::{Bases, Keeping},
    layout, log,
};
use cairn_volumes::{Plan, Snapshots};
use futures::FutureExt;
use serde::Serialize;

use crate::{
    Dump, Ending, Files, Input, Job, Names, Notice, Options, Outcome, Report, Runner, identity,
    runner::{Stop, unless_stopped},
    save::{self, Run},
    turn, unlisted,
};

/// How often a run that waits for the cluster looks at what its slot holds.
const CAP_PAUSE: Duration = Duration::from_secs(5);
/// How often the log is saved while its job waits for a base.
const LOG_PAUSE: Duration = Duration::from_secs(60);
/// A base that keeps failing isn't tried each minute.
const BASE_PAUSE: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Debug)]
pub struct Databases {
    pub kind: Kind,
    /// The sockets of the only servers to save. With none, it saves all that it finds.
    pub servers: Vec<PathBuf>,
    pub skipped: Vec<PathBuf>,
    /// Whether it uses a snapshot of the server's volume where it can. Turning it off gains dumps that any later version loads, and
    /// costs a read of everything in each run. See `journal/databases.md`.
    pub uses_volume: bool,
    pub settings: Settings,
    pub log: Option<LogOf>,
}

/// The job that saves the servers' logs.
#[derive(Clone, Debug)]
pub struct LogOf {
    pub job: String,
    pub window: Duration,
    pub most_unsaved_bytes: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct ServerOutcome {
    pub server: String,
    #[serde(flatten)]
    pub outcome: Outcome,
}

/// One job's work on one server.
struct Visit<'a> {
    runner: &'a Runner<'a>,
    /// The job for the bases, and what it says.
    bases: &'a Job,
    databases: &'a Databases,
    state_dir: &'a Path,
    stop: &'a Stop,
}

/// `job` for one server. It saves the output of commands, as far as its series can tell.
fn job_for(job: &Job, kind: Kind, socket: &Path, folder: &str) -> Job {
    let (scripts, items, listers, timeout, stall_timeout) = Default::default();
    let input = Input::Dump(Dump {
        scripts,
        names: Names::One(folder.into()),
        items,
        listers,
        timeout,
        stall_timeout,
    });
    let mut own = Job { input, ..job.clone() };
    own.options.tags.push(kind.tag(socket));
    own
}

impl Runner<'_> {
    /// `job` saves either the bases or the logs.
    pub(crate) async fn run_databases(&self, job: &Job, state_dir: &Path, stop: &Stop) -> Outcome {
        let (mut bases, is_log) = (job.clone(), matches!(job.input, Input::DatabaseLog(..)));
        if let Input::DatabaseLog(named, _) = &job.input {
            bases = (**named).clone();
            bases.options.machine = bases.options.machine.or(job.options.machine.clone());
        }
        let Input::Databases(databases) = &bases.input else { unreachable!("the file of jobs pairs them") };
        let (visit, run) =
            (Visit { runner: self, bases: &bases, databases, state_dir, stop }, Run::new(self, job));
        let found = match visit.find().await {
            Ok(found) => found,
            Err(cause) => {
                unlisted::note_failure(&run, &cause).await;
                return Outcome::of(job.label().into(), Err(cause));
            }
        };
        let save = async |(socket, server): &Found| {
            let own = job_for(job, databases.kind, socket, if is_log { log::FOLDER } else { layout::FOLDER });
            let saved = match server {
                Ok(server) if is_log => Box::pin(visit.save_log_and_base(&own, server)).await,
                Ok(server) => visit.save_base(server).await,
                Err(cause) => Err(Run::new(self, &own).note(cause.clone()).await),
            };
            visit.conclude(job, socket, saved)
        };
        // No log may wait for another server, and bases would compete for the disks.
        let mut servers = Vec::new();
        for together in found.chunks(if is_log { found.len() } else { 1 }) {
            servers.extend(futures::future::join_all(together.iter().map(&save)).await);
        }
        let unsaved = servers.iter().filter(|it| it.outcome.backup.is_none()).count();
        if unsaved < servers.len() && !is_log {
            unless_stopped(unlisted::dismiss_failure(&run).map(Ok), stop).await.ok();
        }
        let worst = servers.iter().map(|it| it.outcome.result).max().unwrap_or(Ending::Saved);
        let is_cut_short = stop.peek().is_some() || unsaved == servers.len();
        Outcome {
            job: job.label().into(),
            result: if is_cut_short { worst } else { worst.min(Ending::Incomplete) },
            reason: (unsaved > 0)
                .then(|| format!("servers that weren't saved: {unsaved} of {}", servers.len())),
            backup: None,
            guests: Vec::new(),
            servers,
        }
    }
}

impl Visit<'_> {
    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        unless_stopped(self.runner.connection.ledger()?.env().blocking(work), self.stop).await
    }

    fn state(&self, server: &Server) -> Result<State> {
        State::open(self.state_dir, server.kind, &server.socket)
    }

    fn trouble(&self, cause: Error) {
        self.runner.listener.hear(Notice::Trouble(cause));
    }

    fn conclude(&self, job: &Job, socket: &Path, saved: Result<Report>) -> ServerOutcome {
        let outcome = Outcome::of(format!("{} at {}", job.label(), escape_path(socket)), saved);
        self.runner.listener.job_ended(&outcome);
        ServerOutcome {
            server: socket.display().to_string(),
            outcome: Outcome { job: job.label().into(), ..outcome },
        }
    }

    /// A server that this job has saved before is missed until it is skipped. There is at least one.
    async fn find(&self) -> Result<Vec<Found>> {
        let (Databases { kind, servers, skipped, .. }, state_dir) =
            (self.databases.clone(), self.state_dir.to_owned());
        let job = self.bases.label().to_owned();
        self.blocking(move || {
            let mut found = cairn_databases::find(kind, &servers)?;
            for state in
                State::all(&state_dir)?.into_iter().filter(|state| state.kind == kind && servers.is_empty())
            {
                if state.bases(&job)?.is_some() && !found.iter().any(|(socket, _)| *socket == state.socket) {
                    let cause = error!(
                        NotRunning,
                        "this server isn't running; start it, or name it in the job's `skip`"
                    );
                    found.push((state.socket, Err(cause)));
                }
            }
            let is_skipped = |socket: &PathBuf| {
                skipped.iter().any(|it| it == socket || it.canonicalize().is_ok_and(|it| it == *socket))
            };
            found.retain(|(socket, _)| !is_skipped(socket));
            ensure!(!found.is_empty(), NotRunning, "no {kind} server is running on this machine");
            Ok(found)
        })
        .await
    }

    async fn save_base(&self, server: &Server) -> Result<Report> {
        let mut job = job_for(self.bases, server.kind, &server.socket, layout::FOLDER);
        let mut has_begun = false;
        match Box::pin(self.try_base(&mut job, server, &mut has_begun)).await {
            Err(cause) if !has_begun => Err(Run::new(self.runner, &job).note(cause).await),
            saved => saved,
        }
    }

    /// Once it `has_begun` its backup, the cluster hears of a failure by itself.
    async fn try_base(&self, job: &mut Job, server: &Server, has_begun: &mut bool) -> Result<Report> {
        let (state, name, connection) =
            (self.state(server)?, self.bases.label().to_owned(), self.runner.connection);
        let turn = format!("{name}.{}", identity::first_series_id(&Run::new(self.runner, job))?);
        let turn = turn::wait(&turn, [self.state_dir.into(), connection.cache_dir()], &*self.runner.listener);
        let _turn = unless_stopped(turn.map(Ok), self.stop).await?;
        if !job.options.dry_run {
            self.tidy(server, &state).await;
        }
        let (store, machine) = (Store::new(connection)?, identity::machine_of(&Run::new(self.runner, job))?);
        let (own, settings, log) = (
            (server.clone(), state.clone(), store.clone(), name.clone()),
            self.databases.settings.clone(),
            self.databases.log.clone(),
        );
        let (mut base, keeping) = self
            .blocking(move || {
                let (server, state, store, name) = own;
                let mut listed = store.list(None)?;
                listed.retain(|saved| saved.socket == server.socket && saved.machine == machine);
                let log = log.map(|log| {
                    (log.window, listed.iter().rfind(|it| it.is_log && it.job == log.job).map(|it| it.id))
                });
                listed.retain(|saved| saved.job == name);
                let base = Base::open(&server, &settings)?;
                let keeping = Keeping::plan((&store, &state), &listed, &base.databases(), log)?;
                Ok((base, keeping))
            })
            .await?;
        job.options.accept_loss.extend(keeping.accepted.iter().cloned());
        let began = cairn_databases::now();
        let (volume, mut base) = match self.databases.uses_volume {
            true => self.blocking(move || Ok((plan_volume(&mut base)?, base))).await?,
            false => (None, base),
        };
        let mut saved = None;
        if let Some(volume) = volume {
            match Box::pin(self.save_volume(job, base, volume, &keeping)).await {
                Ok(ended) => saved = Some(ended),
                Err(cause) if self.stop.peek().is_some() => return Err(cause),
                Err(cause) => self.trouble(error!(
                    Io,
                    "{name}: this run reads the whole server, without a snapshot of its volume: {cause}"
                )),
            }
            let (server, settings) = (server.clone(), self.databases.settings.clone());
            base = match saved {
                Some(ended) => return self.note_base(&state, (&keeping, began), ended, has_begun),
                None => self.blocking(move || Base::open(&server, &settings)).await?,
            };
        }
        let mut run = Run::new(self.runner, job);
        (run.spared, run.prepared) = (keeping.spared.clone(), Some(began));
        let newest = unless_stopped(identity::newest_of(&run), self.stop).await?;
        let source = self.blocking(move || base.into_source(&store, newest)).await?;
        let ended = Box::pin(run.save(source, self.stop.clone())).await;
        self.note_base(&state, (&keeping, began), ended, has_begun)
    }

    fn note_base(
        &self,
        state: &State,
        (keeping, began): (&Keeping, Timestamp),
        ended: Result<Report>,
        has_begun: &mut bool,
    ) -> Result<Report> {
        *has_begun = true;
        if ended.as_ref().is_ok_and(|report| report.snapshot.is_some()) {
            keeping.note(state, self.bases.label(), began).unwrap_or_else(|cause| self.trouble(cause));
        }
        ended
    }

    /// Settles killed restores, and keeps this job's slot from filling the disk if its log's job doesn't.
    async fn tidy(&self, server: &Server, state: &State) {
        let (server, state, job) = (server.clone(), state.clone(), self.bases.label().to_owned());
        let most_bytes = self.databases.log.as_ref().map(|log| log.most_unsaved_bytes);
        let tidied =
            self.blocking(move || log::free_slot(&server, &job, most_bytes).and(state.tidy(&server))).await;
        tidied.unwrap_or_else(|cause| self.trouble(cause));
    }

    /// The outer error means that no sound snapshot could be made, and that the server can still be saved without one.
    async fn save_volume(
        &self,
        job: &Job,
        mut base: Base,
        Volume { mut files, plan }: Volume,
        keeping: &Keeping,
    ) -> Result<Result<Report>> {
        let (data, findings) = (files.paths[0].clone(), base.findings());
        files.paths.push(layout::FOLDER.into());
        let job = Job { input: Input::Files(files.clone()), ..job.clone() };
        let mut run = Run::new(self.runner, &job);
        // No snapshot should fill up while the job waits for other hosts.
        run.place_name = format!("cairn-place-{:016x}", self.runner.connection.ledger()?.env().random());
        run.place = unless_stopped(identity::wait_for_place(&run), self.stop).await.ok();
        (run.spared, run.prepared) = (keeping.spared.clone(), Some(cairn_databases::now()));
        let sources = cairn_backup::sources_of_changes(&self.runner.connection.cache_dir()).ok();
        let mut snapshots = Snapshots::new(self.state_dir).marked_in(sources);
        let saved = async {
            let mut base = self.blocking(move || base.freeze().map(|()| base)).await?;
            let stand_ins = snapshots.make(plan, None)?;
            let (beside, _base) = self.blocking(move || Ok((base.thaw(&data)?, base))).await?;
            files.read_from.push((layout::FOLDER.into(), beside));
            let source =
                run.source_of_files(&files, save::read_lists(&files)?.1, stand_ins)?.holding(findings);
            let either = futures::future::select(self.stop.clone(), snapshots.shortage().boxed());
            Ok(Box::pin(run.save(source, either.map(|first| first.factor_first().0))).await)
        };
        let saved = saved.await;
        let failures = snapshots.remove();
        let is_clear = failures.is_empty();
        failures.into_iter().for_each(|cause| self.trouble(cause));
        saved.map(|ended| {
            ended.map(|report: Report| Report { is_complete: is_clear && report.is_complete, ..report })
        })
    }

    /// The log is of use only with a base that was made while it ran, so this makes one after a gap, and at first.
    async fn save_log_and_base(&self, job: &Job, server: &Server) -> Result<Report> {
        let (report, needs_base) = Box::pin(self.save_log(job, server)).await?;
        let (state, now) = (self.state(server)?, cairn_databases::now());
        let noted = state.bases(self.bases.label())?.unwrap_or_default();
        let has_just_failed = noted.last_tried > noted.newest_began
            && noted.last_tried <= now
            && now.since(noted.last_tried) < BASE_PAUSE;
        if !needs_base || has_just_failed || job.options.dry_run {
            return Ok(Report { is_complete: report.is_complete && !needs_base, ..report });
        }
        state.note_bases(self.bases.label(), Bases { last_tried: now, ..noted })?;
        let (done, mut is_done) = tokio::sync::oneshot::channel::<()>();
        let base = self.save_base(server).inspect(|_| drop(done));
        let meanwhile = async {
            while tokio::time::timeout(LOG_PAUSE, &mut is_done).await.is_err() {
                Box::pin(self.save_log(job, server)).await.map_or_else(|cause| self.trouble(cause), drop);
            }
        };
        let base = self.conclude(self.bases, &server.socket, tokio::join!(base, meanwhile).0);
        Ok(Report { is_complete: report.is_complete && base.outcome.result == Ending::Saved, ..report })
    }

    /// Also says whether the log needs a base.
    async fn save_log(&self, job: &Job, server: &Server) -> Result<(Report, bool)> {
        let (bases, connection) = (self.bases.label(), self.runner.connection);
        let most_bytes = self.databases.log.as_ref().map(|log| log.most_unsaved_bytes);
        let cap = async || {
            let (server, bases) = (server.clone(), bases.to_owned());
            self.blocking(move || log::free_slot(&server, &bases, most_bytes)).await
        };
        let capping = async {
            loop {
                tokio::time::sleep(CAP_PAUSE).await;
                cap().await.ok();
            }
        };
        // A window that moves on makes the log smaller.
        let job = Job { options: Options { allow_empty: true, ..job.options.clone() }, ..job.clone() };
        let mut run = Run::new(self.runner, &job);
        let prepare = async {
            cap().await?;
            let turn = format!("{}.{}", job.label(), identity::first_series_id(&run)?);
            let turn =
                turn::wait(&turn, [self.state_dir.into(), connection.cache_dir()], &*self.runner.listener)
                    .await;
            let level = connection.ledger()?.level_to_write().await?;
            ensure!(
                level >= Level::EIGHTH,
                LevelTooLow,
                "a database's log needs format level 8; see `cairn level`"
            );
            let (state, own) = (self.state(server)?, server.clone());
            let log = log::Log::new(server, bases, state.bases(bases)?.unwrap_or_default());
            let (store, newest, shared) =
                (Store::new(connection)?, identity::newest_of(&run).await?, log.clone());
            self.blocking(move || state.settle(&own)).await.unwrap_or_else(|cause| self.trouble(cause));
            let (source, spared) = self.blocking(move || shared.source(&store, newest)).await?;
            Ok((turn, log, source, spared))
        };
        let mut capping = std::pin::pin!(capping);
        let prepared = tokio::select! {
            prepared = unless_stopped(prepare, self.stop) => prepared,
            () = &mut capping => unreachable!("it never ends"),
        };
        let (_turn, log, source, spared) = match prepared {
            Ok(prepared) => prepared,
            Err(cause) => return Err(run.note(cause).await),
        };
        (run.is_log, run.spared) = (true, spared);
        let report = tokio::select! {
            saved = Box::pin(run.save(source, self.stop.clone())) => saved?,
            () = &mut capping => unreachable!("it never ends"),
        };
        let needs_base = log.needs_base();
        if report.snapshot.is_some() {
            self.blocking(move || log.release()).await.unwrap_or_else(|cause| self.trouble(cause));
        }
        Ok((report, needs_base))
    }
}

/// A server's data folder, and the snapshot that would hold it.
struct Volume {
    files: Files,
    plan: Plan,
}

/// `None` unless one snapshot holds all of the server's data.
fn plan_volume(base: &mut Base) -> Result<Option<Volume>> {
    let Some((data, exclude)) = base.folder()? else { return Ok(None) };
    let files = Files { paths: vec![data], exclude, ..Files::default() };
    let plan = Plan::draw(&files.paths, &save::read_lists(&files)?.1)?;
    Ok(plan.is_one_sound_volume().then_some(Volume { files, plan }))
}
