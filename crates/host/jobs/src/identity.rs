//! Which series a run belongs to, and what the cluster hears of the run outside its passes.

use std::{
    ffi::OsStr,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::Path,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use cairn_backup::{Source, names_a_descriptor};
use cairn_client::{Cluster, passes};
use cairn_content::report::Counters;
use cairn_core::{Context as _, Error, Result, ensure, error};
use cairn_env::Env;
use cairn_format::{
    keys::{HostKeys, Keyring},
    series::Doubt,
};
use cairn_guests::Saved;
use cairn_ledger::{Figures, Snapshot, fleet::GetSeries};
use cairn_ledger_client::LedgerClient;
use cairn_series::{Command, GuestSeries, Job, Series, this_machine};
use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::FileType,
};

use crate::{Files, Input, Notice, Progress, place, save::Run, unlisted};

/// Tags are kept in the ledger, which every node holds in memory.
const MAX_TAGS: usize = 256;
/// Someone who has mistyped a path shouldn't wait long to hear so.
const PATIENCE: Duration = Duration::from_secs(2);
/// A job that nobody watches must be heard of, also from the far end of a slow link.
pub const PATIENCE_OF_A_JOB: Duration = Duration::from_secs(20);
/// Cron gives every command a pipe, and closes its end within this.
const CRON_CLOSES: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// A run's series, with the paths that it was found for. The queue, the backup and the report of a failure all use this one.
#[derive(Default)]
pub struct KnownSeries(Mutex<Option<(Vec<Vec<u8>>, Series)>>);

impl KnownSeries {
    async fn find(&self, job: &Job, ledger: &LedgerClient, keys: &Keyring) -> Result<Series> {
        let known = self.0.lock().clone().filter(|(paths, _)| *paths == job.paths);
        match known {
            Some((_, series)) => Ok(series),
            None => job.find_series(ledger, keys).await.inspect(|series| self.set(job, series)),
        }
    }

    fn set(&self, job: &Job, series: &Series) {
        *self.0.lock() = Some((job.paths.clone(), series.clone()));
    }
}

/// The job of a backup that is about to read `source`.
pub fn of_source(run: &Run<'_>, env: &Env, keys: &HostKeys, source: &Source) -> Result<Job> {
    let mut job = describe(run, env, keys, source.paths())?;
    let is_descriptor = |path: &Vec<u8>| names_a_descriptor(Path::new(OsStr::from_bytes(path)));
    let has_pipe = || job.paths.iter().any(is_descriptor) || source.has_pipe();
    let is_given_input = |command: &Command| command.words.iter().any(is_descriptor) || may_have_input();
    let is_fed = || if job.is_stream { job.command.as_ref().is_some_and(is_given_input) } else { has_pipe() };
    job.doubt = match job.name {
        None => (job.is_stream || has_pipe()).then_some(Doubt::Unnamed),
        Some(_) => (!run.job.options.trust_pipe && is_fed()).then_some(Doubt::Pipe),
    };
    Ok(job)
}

/// The series that the job's snapshot will belong to.
pub async fn series_of(run: &Run<'_>, job: &Job, ledger: &LedgerClient, keys: &Keyring) -> Result<Series> {
    run.series.find(job, ledger, keys).await
}

/// What the user should know of the series before the backup begins.
pub fn warnings(job: &Job, series: &Series) -> Vec<String> {
    let name = job.name.as_deref().unwrap_or_default();
    let why = series.doubt(job).map(|doubt| match doubt {
        Doubt::Unnamed if job.is_stream && job.command.is_none() => "it has no job name; add --job NAME".into(),
        Doubt::Unnamed if job.is_stream => "its command has no job name; add --job NAME".into(),
        Doubt::Unnamed => "it reads a pipe and has no job name; run the dump with --job NAME --stdin-from-command".into(),
        Doubt::Pipe if job.is_stream => "its command may read a pipe or a file that Cairn can't check; add </dev/null \
            if it reads nothing, or --trust-pipe if that input is always whole"
            .into(),
        Doubt::Pipe => "Cairn can't see whether the writer of its pipe succeeded; run the dump with \
            --stdin-from-command, or add --trust-pipe if it is always whole"
            .into(),
        Doubt::Mixed => format!(
            "the job {name} has held dumps that may differ; give each a --job of its own, or if they are one thing, run \
             `cairn job confirm {name}`"
        ),
    });
    let mut warnings = Vec::from_iter(why.map(|why| format!("this snapshot will expire no other, as {why}")));
    if let Some(other) = series.other_machine(job) {
        warnings.push(format!(
            "this host's last backup of these paths came from the machine {0}, and this is {1}. Each keeps its own \
             series. Give a clone its own credential; if this is the same machine, pass --machine {0}",
            cairn_core::escape(other),
            job.machine,
        ));
    }
    warnings
}

/// A job whose words change with each run begins a series each time, and so never expires anything.
pub fn note_on_new_series(job: &Job, series: &Series) -> Option<String> {
    let is_new = !series.has_snapshots() && series.follows_namesake(job) && !job.is_import;
    (is_new && series.doubt(job).is_none() && series.other_machine(job).is_none()).then(|| match &job.name {
        Some(name) => format!(
            "this begins another series of the job {name}, as its tags, its command or its command's folder are new. \
             Series don't expire each other: use --label for a tag that changes, and a script for a command that does"
        ),
        None => "this begins a new series, as its paths, options or tags differ from the last backup's. Series don't \
            expire each other: if it is the same job, name it with --job"
            .into(),
    })
}

/// Whether a command may get anything from the standard input that it inherits, a terminal apart.
fn may_have_input() -> bool {
    let input = std::io::stdin();
    match rustix::fs::fstat(&input).map(|found| (FileType::from_raw_mode(found.st_mode), found.st_size)) {
        Ok((FileType::CharacterDevice, _) | (FileType::RegularFile, 0)) | Err(_) => false,
        Ok((FileType::Fifo | FileType::Socket, _)) => {
            let is_ready = poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&CRON_CLOSES)) == Ok(1);
            // What is ready and has nothing to read is at its end.
            !is_ready || rustix::io::ioctl_fionread(&input) != Ok(0)
        }
        Ok(_) => true,
    }
}

/// `paths` are absolute and sorted.
fn describe(run: &Run<'_>, env: &Env, keys: &HostKeys, paths: Vec<Vec<u8>>) -> Result<Job> {
    let (given, none) = (&run.job.options, Files::default());
    let files = run.job.files().unwrap_or(&none);
    let tags = given.tags.len() + given.labels.len();
    ensure!(tags <= MAX_TAGS, Invalid, "a snapshot may have {MAX_TAGS} tags at most, not {tags}");
    let word = |option: &str, value: &[u8]| [option.as_bytes(), value].concat();
    let mut options = Vec::new();
    options.extend(files.exclude.iter().map(|pattern| word("exclude ", pattern.as_bytes())));
    // By name, so that the file can be edited.
    options.extend(files.exclude_files.iter().map(|file| word("exclude-file ", file.as_os_str().as_bytes())));
    options.extend(files.exclude_caches.then(|| word("exclude-caches", b"")));
    options.extend(files.exclude_if_present.iter().map(|name| word("exclude-if-present ", name.as_bytes())));
    options.extend(files.exclude_larger_than.map(|bytes| word("exclude-larger-than ", &bytes.to_le_bytes())));
    options.extend(files.one_file_system.then(|| word("one-file-system", b"")));
    let words = if let Input::Command { words, .. } = &run.job.input { Some(words) } else { None };
    let command = words.map(|words| Command {
        words: words.iter().map(|word| word.as_bytes().to_vec()).collect(),
        // A folder that has been deleted has no path.
        folder: std::env::current_dir().unwrap_or_default().into_os_string().into_vec(),
    });
    let list =
        |file: &std::path::PathBuf| std::path::absolute(file).unwrap_or_default().into_os_string().into_vec();
    let accepted = given
        .accept_loss
        .iter()
        .map(|path| std::path::absolute(path).context(|| format!("can't find {path:?}")));
    let skipped_disks = match &run.job.input {
        Input::Guest(guest, holding) => Vec::from_iter(holding.skipped_disks.iter().flat_map(|store| {
            ["", ".raw"].map(|suffix| Ok(format!("/{}/{store}{suffix}", guest.name).into()))
        })),
        _ => Vec::new(),
    };
    let everything = given.allow_empty.then(|| Ok("/".into()));
    Ok(Job {
        name: run.job.name.clone().filter(|_| !run.job.has_unnamed_series),
        machine: given.machine.clone().unwrap_or_else(|| this_machine(keys)),
        paths,
        lists: files.files_from.iter().map(list).collect(),
        tags: given.tags.clone(),
        options,
        is_stream: !matches!(run.job.input, Input::Files(_) | Input::Guest(..) | Input::Guests(_)),
        guest: if let Input::Guest(guest, _) = &run.job.input {
            Some(guest.identity().into())
        } else {
            given.guest.clone()
        },
        // Two hypervisors may have different guests of one name.
        follows_guest: given.guest.is_some()
            || matches!(&run.job.input, Input::Guest(guest, _) if guest.uuid.is_some())
                && run.runner.connection.credential()?.is_of_member(),
        labels: given.labels.clone(),
        command,
        doubt: None,
        accepted: accepted.chain(everything).chain(skipped_disks).collect::<Result<_>>()?,
        time: given.time.unwrap_or_else(|| env.wall_clock()),
        is_import: given.time.is_some(),
        is_forced: given.force,
        prepared: run.prepared,
        schedule: run.job.every.map(|period| period.within(run.job.hours)),
    })
}

/// Waits until the cluster has a place for the job's backup, which then finds it kept in what this returns.
pub async fn wait_for_place(run: &Run<'_>) -> Result<Cluster> {
    place::ask_for_callers();
    let (keys, cluster) = (run.runner.keys()?, run.runner.connection.cluster()?);
    // The job's `before` may be what opens the way to the cluster.
    let map = tokio::time::timeout(PATIENCE_OF_A_JOB, cluster.ledger.refresh_map()).await;
    if map.map_err(|_| error!(NoCluster, "no node answers"))??.settings.policy.max_backups > 0 {
        let (observer, verbosity) = (Arc::new(Counters::default()), run.job.options.verbosity);
        let _following =
            run.runner.listener.follow(Progress { cluster: &cluster, observer, source: None, verbosity });
        let series = run.series.find(&as_given(run, &cluster.env, &keys)?, &cluster.ledger, &keys).await?;
        cluster.keep_place(series.source, place::keep(&run.place_name)).await?;
    }
    Ok(cluster)
}

/// The id that the run's series would begin with. It is the same for all runs of a series, and needs no cluster.
pub fn first_series_id(run: &Run<'_>) -> Result<cairn_core::SourceId> {
    let keys = run.runner.keys()?;
    Ok(as_given(run, run.runner.connection.ledger()?.env(), &keys)?.source(&keys))
}

/// This machine, if the run's series is that of a guest which may move among the host's members.
pub fn member(run: &Run<'_>) -> Result<Option<String>> {
    let keys = run.runner.keys()?;
    let job = as_given(run, run.runner.connection.ledger()?.env(), &keys)?;
    Ok(job.follows_guest.then_some(job.machine))
}

/// The series' newest snapshot, and before it each one that it never saw, as their backups overlapped.
pub async fn recent_of_guest(run: &Run<'_>) -> Result<Vec<Saved>> {
    let (keys, ledger) = (run.runner.keys()?, run.runner.connection.ledger()?);
    let series = as_given(run, ledger.env(), &keys)?.find_series(&ledger, &keys).await?;
    let mut recent = ledger.ask(GetSeries(series.source)).await?;
    let newest = recent.pop();
    let last_seen = newest.as_ref().and_then(|newest| Some(newest.public().comparison?.with));
    let unseen = recent.into_iter().filter(|it| Some(it.record.writer) > last_seen);
    let open = |Snapshot { record, .. }| {
        let private = record.open_all(&keys).ok()?.1?;
        let notes = private.disks.into_iter().map(|disk| (disk.name, disk.note)).collect();
        Some(Saved {
            machine: private.machine,
            began: UNIX_EPOCH + Duration::from_millis(record.time.0),
            notes,
        })
    };
    Ok(unseen.chain(newest).filter_map(open).collect())
}

/// The job as far as it can be told without a look at the disk.
fn as_given(run: &Run<'_>, env: &Env, keys: &HostKeys) -> Result<Job> {
    let paths = run.paths().iter().map(|path| path.as_os_str().as_bytes().to_vec()).collect();
    describe(run, env, keys, paths)
}

/// Tells the cluster of a failure outside a job's passes, as when its disk is gone. A command that has no name and has never
/// worked is more likely a slip of the hand, and isn't recorded.
pub async fn note_failure(run: &Run<'_>, cause: &Error) {
    if let Input::Guests(_) = run.job.input {
        // A member's guests may have been saved only on other members so far.
        let is_member = run.runner.connection.credential().is_ok_and(|it| it.is_of_member());
        if note_failure_of_guests(run, cause).await.is_some_and(|series| series == 0 || is_member) {
            unlisted::note_failure(run, cause).await;
        }
    } else {
        note_own_failure(run, cause).await;
    }
}

/// For a job with a series of its own.
pub async fn note_own_failure(run: &Run<'_>, cause: &Error) {
    let (Ok(keys), Ok(ledger)) = (&run.runner.keys(), &run.runner.connection.ledger()) else { return };
    let note = async {
        let (job, known) = (as_given(run, ledger.env(), keys).ok()?, run.series.0.lock().clone());
        let series = match known {
            Some((_, series)) => series,
            None => job.find_failed_series(ledger, keys).await.ok()?,
        };
        if run.job.name.is_none() && !series.has_snapshots() {
            return Some(());
        }
        let intent = job.intent(keys, &series).ok()?;
        passes::note_failure(ledger, keys, series.source, intent.label, None, cause).await.then_some(())?;
        if run.is_saved {
            let figures =
                Figures { cause: Some(passes::cause_of(cause)), is_sequel: true, ..Figures::default() };
            passes::note_figures(ledger, series.source, None, figures).await;
        }
        Some(())
    };
    if run.job.options.dry_run || run.job.options.time.is_some() {
        return;
    }
    let patience = if run.job.name.is_some() { PATIENCE_OF_A_JOB } else { PATIENCE };
    if tokio::time::timeout(patience, note).await.ok().flatten().is_none() && run.job.name.is_some() {
        run.tell(Notice::FailureUnreported);
    }
}

pub async fn series_of_guests(run: &Run<'_>) -> Result<Vec<GuestSeries>> {
    let (keys, ledger) = (run.runner.keys()?, run.runner.connection.ledger()?);
    as_given(run, ledger.env(), &keys)?.series_of_guests(&ledger, &keys).await
}

/// For a hypervisor that couldn't say which guests it has, or who one of them is. The failure goes to the series that there
/// are, since no later success would clear it from a new one. Returns how many those are, unless the cluster didn't hear.
pub async fn note_failure_of_guests(run: &Run<'_>, cause: &Error) -> Option<usize> {
    let note = async {
        let (keys, ledger) = (run.runner.keys().ok()?, run.runner.connection.ledger().ok()?);
        let (mut all, mut job) =
            (series_of_guests(run).await.ok()?, as_given(run, ledger.env(), &keys).ok()?);
        // It may have moved here from another member.
        if let Input::Guest(guest, _) = &run.job.input
            && GuestSeries::named(&all, &guest.name).is_none()
            && run.job.name.is_some()
        {
            job.follows_guest = run.runner.connection.credential().ok()?.is_of_member();
            all = job.series_of_guests(&ledger, &keys).await.ok()?;
        }
        let failed = match &run.job.input {
            Input::Guest(guest, _) => {
                GuestSeries::named(&all, &guest.name).map_or(&[][..], std::slice::from_ref)
            }
            _ => &all,
        };
        for GuestSeries { source, label, .. } in failed {
            passes::note_failure(&ledger, &keys, *source, label.clone(), None, cause).await.then_some(())?;
        }
        Some(failed.len())
    };
    let patience = if run.job.name.is_some() { PATIENCE_OF_A_JOB } else { PATIENCE };
    if run.job.options.dry_run {
        return None;
    }
    let told = tokio::time::timeout(patience, note).await.ok().flatten();
    if told.is_none() && run.job.name.is_some() {
        run.tell(Notice::FailureUnreported);
    }
    told
}
