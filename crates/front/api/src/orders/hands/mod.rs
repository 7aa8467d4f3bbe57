//! Carries out this host's orders, within what its own file of jobs allows.

mod accepting;

use std::{
    ffi::OsStr,
    io::ErrorKind,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, Result, SnapshotId, WriterId, ensure, error, escape, escape_path};
use cairn_env::{Disk, OsDisk};
use cairn_format::{series::Totals, snapshot::Private};
use cairn_jobs::{Ending, Files, Input, Job, Options, Outcome, Restoring, Runner, may_be_half_restored};
use cairn_ledger::{Lapse, OrderKind, Stage};
use cairn_orders::{Ended, Errand, Hands, Progress, Stop, Taker};
use cairn_series::Acceptance;
use cairn_snapshot::{read::Pinned, read::SnapshotPath};
use futures::FutureExt;
use serde::Serialize;

use super::{
    has_orders,
    reach::{Reach, guard_unsaved},
};
use crate::{
    Call, Topic,
    jobs::test_snapshot,
    json::as_text,
    restore::{self, Guard, Overwrite, Restored, Watcher},
    snapshot_choice::Which,
};

/// The package keeps the host's settings here.
const SETTINGS: &str = "/etc/cairn";
/// A reason names as many as fit, and the host's log has them all.
const PROBLEMS_NAMED: usize = 8;

/// What the host's own file says.
pub struct Settings {
    pub file: PathBuf,
    /// The jobs, and the kinds of order that the host takes. If the file can't be read, every order is refused for that.
    pub allowed: Result<(Vec<Job>, Vec<OrderKind>)>,
    pub state_dir: PathBuf,
}

#[derive(Serialize)]
pub struct Taken {
    pub order: String,
    pub kind: &'static str,
    /// `done`, `failed` or `refused`.
    pub result: &'static str,
    #[serde(serialize_with = "as_text")]
    pub saved: Option<SnapshotId>,
    pub reason: Option<String>,
    /// It isn't done, and not because it was cancelled before the host began.
    #[serde(skip)]
    pub is_trouble: bool,
}

/// Takes each order that waits for this host. `heard` is told of each ending.
pub async fn take(
    call: &Call,
    runner: &Runner<'_>,
    settings: &Settings,
    interruption: impl Future<Output = cairn_core::Error> + Send + 'static,
    mut heard: impl FnMut(Taken),
) -> Result<()> {
    let (keys, host) = (runner.keys()?, call.credential()?.principal()?.host());
    if !has_orders(call).await? {
        return Ok(());
    }
    let folder = || format!("can't keep a record of orders in {}", escape_path(&settings.state_dir));
    let Some(_lock) = cairn_jobs::lock_alone("orders", &settings.state_dir).context(folder)? else {
        call.note(Topic::LeftAlone, "another process is taking this host's orders");
        return Ok(());
    };
    let disk =
        OsDisk::at(settings.state_dir.clone()).and_then(|disk| disk.folder("orders")).context(folder)?;
    let ended = |Ended { order, kind, note }| {
        let result = match note.stage {
            Stage::Done => "done",
            Stage::Refused => "refused",
            _ => "failed",
        };
        let reason = keys.open_note(&note.reason);
        let is_withdrawn =
            note.stage == Stage::Refused && reason == Some(Lapse::Cancelled.error(order).message);
        let is_trouble = note.stage != Stage::Done && !is_withdrawn;
        heard(Taken {
            is_trouble,
            order: format!("{order:08x}"),
            kind: kind.name(),
            result,
            saved: note.saved,
            reason,
        });
    };
    let taker = Taker { ledger: call.ledger()?, host, keys: keys.clone(), disk };
    taker.take_all(&Host { call, runner, settings }, interruption.boxed().shared(), ended).await
}

struct Host<'a> {
    call: &'a Call,
    runner: &'a Runner<'a>,
    settings: &'a Settings,
}

pub(super) fn as_path(bytes: &[u8]) -> PathBuf {
    OsStr::from_bytes(bytes).into()
}

/// What two lists of folders have in common.
fn common(some: &[PathBuf], others: &[PathBuf]) -> Vec<PathBuf> {
    let [some_set, others_set] =
        [some, others].map(|all| std::collections::BTreeSet::from_iter(all.iter().map(PathBuf::as_path)));
    let within =
        |(paths, above): (&std::collections::BTreeSet<&Path>, &std::collections::BTreeSet<&Path>)| {
            Vec::from_iter(
                paths
                    .iter()
                    .filter(|path| path.ancestors().any(|it| above.contains(it)))
                    .map(|&it| it.to_owned()),
            )
        };
    let mut both = [(&some_set, &others_set), (&others_set, &some_set)].map(within).concat();
    both.sort();
    both.dedup_by(|later, earlier| later.starts_with(earlier));
    both
}

/// A pattern that matches just this path.
fn pattern_of(path: &Path) -> Result<String> {
    let text = path
        .to_str()
        .ok_or_else(|| error!(Invalid, "can't protect {}, as it isn't UTF-8", escape_path(path)))?;
    let is_plain = |sign: char| sign.is_alphanumeric() || "/._-".contains(sign);
    Ok(text.chars().flat_map(|sign| (!is_plain(sign)).then_some('\\').into_iter().chain([sign])).collect())
}

fn lack_of(outcome: &Outcome, job: &Job) -> String {
    let lack = || format!("the snapshot is incomplete; see `cairn job show {}`", job.label());
    outcome.reason.clone().unwrap_or_else(lack)
}

fn paths_of(errand: &Errand) -> Result<Vec<PathBuf>> {
    let parse =
        |text: &String| Ok(as_path(&[b"/", SnapshotPath::parse(text.as_bytes())?.relative()].concat()));
    errand.subject.paths.iter().map(parse).collect()
}

impl Hands for Host<'_> {
    fn check(&self, errand: &Errand) -> Result<()> {
        let job = self.job(errand)?;
        if errand.terms.kind == OrderKind::Restore {
            let (own, name) = (self.files_of(job).and(job.paths_now())?, job.label());
            for path in paths_of(errand)? {
                let is_inside = own.iter().any(|own| path.starts_with(own));
                ensure!(is_inside, Denied, "{} lies outside the paths of job {name}", escape_path(&path));
            }
        }
        Ok(())
    }

    fn waits(&self, errand: &Errand, hosts_ahead: u64) {
        let id = errand.terms.id;
        self.call.inform(
            Topic::LeftAlone,
            format!("order {id:08x} waits for its turn, behind {hosts_ahead} hosts"),
        );
    }

    async fn carry_out(&self, errand: &Errand, progress: &Progress, stop: Stop) -> Result<()> {
        let job = self.job(errand)?;
        match errand.terms.kind {
            OrderKind::Restore => Box::pin(self.restore(job, errand, progress, stop)).await,
            OrderKind::Run => self.run_to_the_end(job, None, progress, stop).await.map(drop),
            OrderKind::Test => {
                let (id, ..) = self.snapshot(errand.snapshot, errand).await?;
                let restored = until(&stop, Box::pin(test_snapshot(self.call, id))).await?;
                progress.follow(move || restored);
                Ok(())
            }
            OrderKind::AcceptLoss => Box::pin(self.accept(job, errand, progress, stop)).await,
        }
    }
}

impl Host<'_> {
    fn job(&self, errand: &Errand) -> Result<&Job> {
        let (jobs, kinds) = self.settings.allowed.as_ref().map_err(Clone::clone)?;
        let (file, kind, name) = (escape_path(&self.settings.file), errand.terms.kind, &errand.subject.job);
        ensure!(kinds.contains(&kind), Denied, "{file} doesn't have {:?} in its `orders`", kind.name());
        jobs.iter()
            .find(|job| job.label() == name)
            .ok_or_else(|| error!(NoSuchJob, "{file} has no job {name:?}"))
    }

    fn files_of<'j>(&self, job: &'j Job) -> Result<&'j Files> {
        match &job.input {
            Input::Files(files) if files.read_from.is_empty() => Ok(files),
            _ => Err(error!(
                Denied,
                "job {} doesn't save files from their own places, so no order restores it",
                job.label()
            )),
        }
    }

    /// A snapshot with its paths. It must be one of the order's job.
    async fn snapshot(
        &self,
        id: Option<SnapshotId>,
        errand: &Errand,
    ) -> Result<(SnapshotId, Vec<PathBuf>, Private)> {
        let id = id.ok_or_else(|| error!(Denied, "the order names no snapshot"))?;
        let found = self.call.ledger()?.snapshots(None, id..=id).await?.pop();
        let (snapshot, _) =
            found.ok_or_else(|| error!(NoSuchSnapshot, "its snapshot {id} has been forgotten"))?;
        snapshot.check_answers(&(id..=id), None)?;
        let (details, private) =
            snapshot.record.open_all(&self.call.credential()?.keys_for(&snapshot.record)?)?;
        let private = private.filter(|it| it.job.as_ref() == Some(&errand.subject.job));
        let private = private
            .ok_or_else(|| error!(Denied, "snapshot {id} is not one of job {}", errand.subject.job))?;
        Ok((id, details.paths.iter().map(|path| as_path(path)).collect(), private))
    }

    async fn open(&self, id: SnapshotId) -> Result<Pinned> {
        let credential = self.call.credential()?;
        Pinned::open(&self.call.cluster()?, id, |record| credential.keys_for(record)).await
    }

    /// It pays no heed to the job's hours. It fails unless it has made a snapshot, which may be incomplete.
    async fn run(
        &self,
        job: &Job,
        adjust: impl FnOnce(&mut Options),
        stop: Stop,
    ) -> Result<(SnapshotId, Outcome)> {
        let mut job = job.clone();
        (job.options.stop_at, job.options.ignores_hours) = (None, true);
        adjust(&mut job.options);
        let outcome = Box::pin(self.runner.run(&job, &self.settings.state_dir, stop)).await;
        self.runner.listener.job_ended(&outcome);
        let saved = outcome
            .backup
            .as_ref()
            .and_then(|report| u64::from_str_radix(report.snapshot.as_ref()?, 16).ok());
        // A job of several guests has no snapshot of its own.
        ensure!(saved.is_some() || outcome.result == Ending::Saved, Io, "{}", lack_of(&outcome, &job));
        Ok((SnapshotId(saved.unwrap_or_default()), outcome))
    }

    async fn run_to_the_end(
        &self,
        job: &Job,
        acceptance: Option<Acceptance>,
        progress: &Progress,
        stop: Stop,
    ) -> Result<Option<SnapshotId>> {
        let (saved, outcome) = self.run(job, |options| options.acceptance = acceptance, stop).await?;
        outcome.backup.iter().for_each(|_| progress.note_saved(saved));
        ensure!(outcome.result == Ending::Saved, Io, "{}", lack_of(&outcome, job));
        Ok(outcome.backup.map(|_| saved))
    }

    /// Returns what keeps the restore from the files that the job has left out.
    async fn save_first(
        &self,
        job: &Job,
        errand: &Errand,
        paths: &[PathBuf],
        progress: &Progress,
        stop: Stop,
    ) -> Result<Guard> {
        if job
            .paths_now()?
            .iter()
            .all(|path| path.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound))
        {
            return Ok(Arc::new(|_| Ok(())));
        }
        let (id, outcome) = self.run(job, |options| options.precedes_restore = true, stop).await?;
        progress.note_saved(cairn_jobs::note_saved_first(
            &self.settings.state_dir,
            job.label(),
            errand.terms.id,
            id,
        )?);
        outcome
            .backup
            .and_then(|report| report.unsaved_within(paths))
            .map_or(Ok(()), |lack| Err(error!(Io, "{lack}")))?;
        let (_, named, saved) = self.snapshot(Some(id), errand).await?;
        guard_unsaved(named, saved.surroundings.unwrap_or_default())
    }

    /// Cairn's own files stay as they are, or an old snapshot could allow more orders, and bring back those that have ended.
    fn protected(&self, jobs: &[Job]) -> Result<Vec<String>> {
        let mut own = self.call.key_files();
        own.extend([
            SETTINGS.into(),
            self.settings.file.clone(),
            self.settings.state_dir.clone(),
            self.call.cache_dir(),
        ]);
        for files in jobs.iter().filter_map(|job| self.files_of(job).ok()) {
            own.extend(files.exclude_files.iter().chain(&files.files_from).cloned());
        }
        let spellings = own.iter().flat_map(|path| [std::path::absolute(path), path.canonicalize()]);
        spellings.flatten().map(|path| pattern_of(&path)).collect()
    }

    async fn restore(&self, job: &Job, errand: &Errand, progress: &Progress, stop: Stop) -> Result<()> {
        let ((id, saved_paths, private), files, own) =
            (self.snapshot(errand.snapshot, errand).await?, self.files_of(job)?, job.paths_now()?);
        let (wanted, terms) = (paths_of(errand)?, &errand.terms);
        let paths = common(&common(if wanted.is_empty() { &own } else { &wanted }, &own), &saved_paths);
        ensure!(
            !private.is_stream && !paths.is_empty(),
            NoSuchPath,
            "snapshot {id} has none of those paths of the job"
        );
        let pinned = self.open(id).await?;
        let reach = Reach::of(&pinned, paths, &own, !wanted.is_empty()).await;
        pinned.release().await;
        let Reach { paths, refuses_links } = reach?;
        let (jobs, _) = self.settings.allowed.as_ref().map_err(Clone::clone)?;
        let is_touched = |job: &&Job| job.paths_now().map_or(true, |its| !common(&its, &paths).is_empty());
        let touched = jobs.iter().filter(is_touched).map(|job| job.label().to_owned()).collect();
        let restoring =
            until(&stop, Restoring::begin(&self.settings.state_dir, touched, &*self.runner.listener)).await?;
        let mut guard = None;
        if !terms.skips_saving {
            let save = self.save_first(job, errand, &paths, progress, stop.clone());
            guard = Some(save.await.context(|| "nothing was restored, since what is there can't be saved first, and the order lacks --no-save")?);
        }
        // A guarded restore never replaces a file that is open.
        let guard = guard.filter(|_| !terms.overwrites_open_files);
        let request = restore::Request {
            which: Which { snapshot: id.to_string(), ..Which::default() },
            target: "/".into(),
            paths: paths
                .iter()
                .map(|path| SnapshotPath::parse(path.as_os_str().as_bytes()))
                .collect::<Result<_>>()?,
            adds_logs: true,
            strip_prefix: None,
            // What the job leaves out hasn't been saved first.
            excludes: [files.exclude.clone(), self.protected(jobs)?].concat(),
            exclude_files: files.exclude_files.clone(),
            overwrite: if terms.overwrites_open_files { Overwrite::Always } else { Overwrite::IfChanged },
            ownership: Default::default(),
            delete: terms.deletes,
            despite_damage: false,
            guard,
            refuses_links,
            dry_run: false,
            no_sync: false,
        };
        let listed = until(&stop, self.call.ledger()?.own_snapshots(None)).await?;
        let newest = listed.iter().map(|(it, _)| it.record.writer).max().unwrap_or_default();
        let watcher = Following { progress, stop, restoring: &restoring, paths: &paths, newest };
        let Restored { failed, problems, .. } =
            Box::pin(restore::restore(self.call, &request, watcher)).await?;
        if let Some(first) = problems.first() {
            let names =
                Vec::from_iter(problems.iter().take(PROBLEMS_NAMED).map(|problem| problem.path.to_string()));
            return Err(error!(
                Io,
                "{failed} not restored: {}. The first: {}",
                names.join(", "),
                escape(&first.error.message)
            ));
        }
        self.call.ledger()?.env().step("order.restored").await;
        ensure!(
            !may_be_half_restored(&private.contents.flaws),
            Io,
            "snapshot {id} is restored, but may itself be half restored; order an earlier one, or accept the loss"
        );
        restoring.note_success(&paths)?;
        let mut lost = private.contents.losses.iter().map(|loss| as_path(&loss.path));
        lost.find(|lost| paths.iter().any(|path| lost.starts_with(path))).map_or(Ok(()), |lost| {
            let lost = escape_path(&lost);
            Err(error!(Io, "snapshot {id} is restored, but had itself lost {lost}; order that with --before-loss and --path"))
        })
    }
}

struct Following<'a> {
    progress: &'a Progress,
    stop: Stop,
    restoring: &'a Restoring,
    paths: &'a [PathBuf],
    newest: WriterId,
}

impl Watcher for Following<'_> {
    fn begin(&mut self, restored: Arc<restore::Progress>, _: Option<u64>) -> Result<()> {
        self.progress.follow(move || Totals {
            files: restored.files.load(Relaxed),
            bytes: restored.bytes.load(Relaxed),
        });
        Ok(())
    }

    fn until_cancelled(&mut self) -> Result<impl Future<Output = ()> + Send> {
        self.stop.clone().now_or_never().map_or(Ok(()), Err)?;
        self.restoring.note_start(self.paths, self.newest)?;
        Ok(self.stop.clone().map(drop))
    }
}

async fn until<T>(stop: &Stop, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        done = work => done,
        cause = stop.clone() => Err(cause),
    }
}
