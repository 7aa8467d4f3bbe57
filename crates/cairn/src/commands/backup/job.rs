//! The job that a backup's arguments describe.

use std::{
    ffi::OsStr,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::Path,
    sync::Arc,
    time::Duration,
};

use cairn_backup::{
    Source, names_a_descriptor,
    series::{Job, Turn, callers, this_machine},
};
use cairn_client::{Cluster, passes};
use cairn_core::{Context as _, Error, Result, ensure, error};
use cairn_env::Env;
use cairn_format::keys::HostKeys;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::FileType,
};

use super::{Args, environment, systemd, watcher::Watcher};
use crate::{context::Context, output};

/// Tags are kept in the ledger, which every node holds in memory.
const MAX_TAGS: usize = 256;
/// Someone who has mistyped a path shouldn't wait long to hear so.
const PATIENCE: Duration = Duration::from_secs(2);
/// A job that nobody watches must be heard of, also from the far end of a slow link.
const PATIENCE_OF_A_JOB: Duration = Duration::from_secs(20);
/// Cron gives every command a pipe, and closes its end within this.
const CRON_CLOSES: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// The job of a backup that is about to read `source`. Hold the turn until the backup ends.
pub fn of_source(
    args: &Args,
    context: &Context,
    keys: &HostKeys,
    source: &Source,
) -> Result<(Job, Option<Turn>)> {
    let ledger = context.ledger()?;
    let mut job = describe(args, ledger.env(), keys, source.paths())?;
    if args.is_of_jobs || job.name.is_some() && job.is_import {
        return Ok((job, None));
    }
    let variables = environment::deciding(std::env::vars_os());
    if !reads_a_pipe(&job, source) {
        if job.is_stream && job.name.is_some() {
            job.note_feeder(keys, &[&variables]);
        }
        return Ok((job, None));
    }
    let once = ledger.env().random();
    if job.name.is_none() {
        stand_alone(&mut job, once, "name its job with --job");
        return Ok((job, None));
    }
    let (callers, has_own_series) = (callers(), !goes_by_its_name(args, &job));
    if has_own_series {
        job.origin.extend(&callers);
    }
    if args.dry_run {
        return Ok((job, None));
    }
    let reads_input =
        job.is_stream || job.paths.iter().any(|path| path == b"/dev/stdin" || path.ends_with(b"/fd/0"));
    let is_unseen = callers.is_empty() || reads_input && Turn::input_is_remote();
    let turn = job.take_turn(keys, &context.cache_dir(), is_unseen);
    match &turn {
        Ok(turn) if !is_unseen => {
            let folder = std::env::current_dir().unwrap_or_default();
            let signs = [&callers, &variables, folder.as_os_str().as_bytes(), &turn.number.to_le_bytes()];
            job.note_feeder(keys, &signs);
        }
        _ => job.feeder = Some(once),
    }
    match &turn {
        Ok(Turn { number: number @ 2.., .. }) if has_own_series => {
            job.tags.push(format!("pipe-{number}"));
            output::note(&format!(
                "warning: this job has just been fed another pipe, so this one gets the tag pipe-{number}, and expires \
                 apart; give each pipe a --job or --tag of its own"
            ));
        }
        Err(cause) if has_own_series => {
            stand_alone(&mut job, once, &format!("they are counted in the cache, so mend that ({cause})"));
        }
        _ => {}
    }
    Ok((job, turn.ok()))
}

/// Makes a series of this one run.
fn stand_alone(job: &mut Job, once: u64, advice: &str) {
    job.options.push([&b"once "[..], &once.to_le_bytes()].concat());
    // The options of a named job's files don't tell it from another.
    if job.name.is_some() {
        job.origin.extend(job.options.concat());
    }
    output::note(&format!(
        "warning: all pipes look alike, so this snapshot won't expire by any rule; {advice}"
    ));
}

/// Whether its name settles its series, whoever feeds it. Folders beside a pipe must stay in one, or their losses would go unseen.
pub fn goes_by_its_name(args: &Args, job: &Job) -> bool {
    let has_other_paths = job.paths.len() > 1 && !job.paths.iter().all(|path| is_descriptor(path));
    args.is_of_jobs || job.name.is_some() && (job.is_import || has_other_paths)
}

fn is_descriptor(path: &[u8]) -> bool {
    names_a_descriptor(Path::new(OsStr::from_bytes(path)))
}

fn has_descriptor(job: &Job) -> bool {
    job.paths.iter().any(|path| is_descriptor(path))
}

/// Whether it saves whatever someone else feeds it. Nothing but a name then says what it is a backup of.
fn reads_a_pipe(job: &Job, source: &Source) -> bool {
    if job.is_stream { may_have_input() } else { has_descriptor(job) || source.has_pipe() }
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
fn describe(args: &Args, env: &Env, keys: &HostKeys, paths: Vec<Vec<u8>>) -> Result<Job> {
    let tags = args.tag.len() + args.label.len();
    ensure!(tags <= MAX_TAGS, Invalid, "a snapshot may have {MAX_TAGS} tags at most, not {tags}");
    let word = |option: &str, value: &[u8]| [option.as_bytes(), value].concat();
    let mut options = Vec::new();
    if args.stdin_from_command {
        options.extend(args.paths.iter().map(|word| word.as_bytes().to_vec()));
    }
    options.extend(args.exclude.iter().map(|pattern| word("exclude ", pattern.as_bytes())));
    // By name, so that the file can be edited.
    options.extend(args.exclude_file.iter().map(|file| word("exclude-file ", file.as_os_str().as_bytes())));
    options.extend(args.exclude_caches.then(|| word("exclude-caches", b"")));
    options.extend(args.exclude_if_present.iter().map(|name| word("exclude-if-present ", name.as_bytes())));
    options.extend(args.exclude_larger_than.map(|bytes| word("exclude-larger-than ", &bytes.to_le_bytes())));
    options.extend(args.one_file_system.then(|| word("one-file-system", b"")));
    // The same command gives other output in another folder. One that has been deleted has no path.
    let origin = (args.stdin_from_command && !args.is_of_jobs)
        .then(std::env::current_dir)
        .and_then(Result::ok)
        .unwrap_or_default();
    let mut origin = origin.into_os_string().into_vec();
    if args.stdin_from_command && args.job.is_none() {
        origin.extend(environment::deciding(std::env::vars_os()));
    }
    let list =
        |file: &std::path::PathBuf| std::path::absolute(file).unwrap_or_default().into_os_string().into_vec();
    let accepted = args
        .accept_loss
        .iter()
        .map(|path| std::path::absolute(path).context(|| format!("can't find {path:?}")));
    let everything = args.allow_empty.then(|| Ok("/".into()));
    Ok(Job {
        name: args.job.clone(),
        machine: args.machine.clone().unwrap_or_else(|| this_machine(keys)),
        paths,
        lists: args.lists_read.iter().chain(&args.files_from).map(list).collect(),
        tags: args.tag.clone(),
        options,
        is_stream: args.stdin_from_command,
        labels: args.label.clone(),
        origin,
        feeder: None,
        accepted: accepted.chain(everything).collect::<Result<_>>()?,
        time: args.time.unwrap_or_else(|| env.wall_clock()),
        is_import: args.time.is_some(),
    })
}

/// Waits until the cluster has a place for the job's backup, which then finds it kept in what this returns.
pub async fn wait_for_place(args: &Args, context: &Context) -> Result<Cluster> {
    let (keys, cluster) = (super::keys(context)?, context.cluster()?);
    // The job's `before` may be what opens the way to the cluster.
    let map = tokio::time::timeout(PATIENCE_OF_A_JOB, cluster.ledger.refresh_map()).await;
    if map.map_err(|_| error!(Unavailable, "no node answers"))??.settings.policy.max_backups > 0 {
        let _reporting = systemd::report_progress(&cluster, Arc::new(Watcher::new(false, true)));
        // The paths may be listed only later, and the series decides only the order in the queue.
        let series = as_given(args, &cluster.env, &keys)?.find_failed_series(&cluster.ledger, &keys).await?;
        let _explaining = (!args.quiet).then(|| crate::running::explain_wait(&cluster));
        cluster.keep_place(series.source).await?;
    }
    Ok(cluster)
}

/// The job as far as it can be told without a look at the disk.
fn as_given(args: &Args, env: &Env, keys: &HostKeys) -> Result<Job> {
    let paths = args.paths().iter().map(|path| path.as_os_str().as_bytes().to_vec()).collect();
    let mut job = describe(args, env, keys, paths)?;
    let is_fed = |job: &Job| if job.is_stream { may_have_input() } else { has_descriptor(job) };
    if job.name.is_some() && !goes_by_its_name(args, &job) && is_fed(&job) {
        job.origin.extend(callers());
    }
    Ok(job)
}

/// Tells the cluster of a failure outside a job's passes, as when its disk is gone. A command that has no name and has never
/// worked is more likely a slip of the hand, and isn't recorded.
pub async fn note_failure(args: &Args, context: &Context, cause: &Error) {
    let (Ok(keys), Ok(ledger)) = (&super::keys(context), &context.ledger()) else { return };
    let note = async {
        let mut job = as_given(args, ledger.env(), keys).ok()?;
        let mut series = job.find_failed_series(ledger, keys).await.ok()?;
        // A path that is missing tonight may be a FIFO on other nights.
        if job.name.is_some() && !series.has_snapshots() && !goes_by_its_name(args, &job) {
            let fed = Job { origin: [&job.origin[..], &callers()].concat(), ..job.clone() };
            let of_fed = fed.find_failed_series(ledger, keys).await.ok()?;
            if of_fed.has_snapshots() {
                (job, series) = (fed, of_fed);
            }
        }
        if job.name.is_none() && !series.has_snapshots() {
            return Some(());
        }
        series.carry_on(keys, &job, &context.cache_dir());
        let intent = job.intent(keys, &series).ok()?;
        passes::note_failure(ledger, keys, series.source, intent.label, None, cause).await.then_some(())
    };
    if args.dry_run || args.time.is_some() {
        return;
    }
    let patience = if args.job.is_some() { PATIENCE_OF_A_JOB } else { PATIENCE };
    if tokio::time::timeout(patience, note).await.ok().flatten().is_none() && args.job.is_some() {
        output::note(
            "warning: the cluster couldn't be told of this failure, so `cairn status` won't show it",
        );
    }
}
