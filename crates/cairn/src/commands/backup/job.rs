//! The job that a backup's arguments describe.

use std::{
    ffi::OsStr,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::Path,
    time::Duration,
};

use cairn_backup::{
    Source, names_a_descriptor,
    series::{Job, Turn, this_machine},
};
use cairn_client::passes;
use cairn_core::{Context as _, Error, Result, ensure};
use cairn_env::Env;
use cairn_format::keys::HostKeys;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::FileType,
};

use super::{Args, environment};
use crate::{context::Context, output};

/// Tags are kept in the ledger, which every node holds in memory.
const MAX_TAGS: usize = 256;
/// Someone who has mistyped a path shouldn't wait long to hear so.
const PATIENCE: Duration = Duration::from_secs(2);
/// A job that nobody watches must be heard of, also from the far end of a slow link.
const PATIENCE_OF_A_JOB: Duration = Duration::from_secs(20);
/// Cron gives every command a pipe, and closes its end within this.
const CRON_CLOSES: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// The job of a backup that is about to read `source`.
pub fn of_source(args: &Args, env: &Env, keys: &HostKeys, source: &Source) -> Result<Job> {
    let mut job = describe(args, env, keys, source.paths())?;
    if job.name.is_none() && reads_a_pipe(&job, source) {
        job.options.push([&b"once "[..], &env.random().to_le_bytes()].concat());
        output::note(
            "warning: all pipes look alike, so this snapshot won't expire by any rule; name its job with --job",
        );
    }
    Ok(job)
}

/// Keeps apart the pipes that one script feeds to a named job that saves nothing else. Hold the result until the backup ends.
pub fn count_pipe(
    job: &mut Job,
    args: &Args,
    keys: &HostKeys,
    source: &Source,
    context: &Context,
) -> Option<Turn> {
    let is_told_apart =
        job.name.is_none() || job.paths.len() > 1 || job.is_stream || job.is_import || args.is_of_jobs;
    if is_told_apart || args.dry_run || !reads_a_pipe(job, source) {
        return None;
    }
    let turn = job.take_turn(keys, &context.cache_dir())?;
    if turn.number > 1 {
        output::note(&format!(
            "warning: this job has just been fed another pipe, so this one gets the tag pipe-{}, and expires apart; give \
             each pipe a --job or --tag of its own",
            turn.number
        ));
    }
    Some(turn)
}

/// Whether it saves whatever someone else feeds it. Nothing but a name then says what it is a backup of.
fn reads_a_pipe(job: &Job, source: &Source) -> bool {
    let is_descriptor = |path: &Vec<u8>| names_a_descriptor(Path::new(OsStr::from_bytes(path)));
    if job.is_stream { may_have_input() } else { job.paths.iter().any(is_descriptor) || source.has_pipe() }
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
        accepted: accepted.chain(everything).collect::<Result<_>>()?,
        time: args.time.unwrap_or_else(|| env.wall_clock()),
        is_import: args.time.is_some(),
    })
}

/// Tells the cluster of a failure outside a job's passes, as when its disk is gone. A command that has no name and has never
/// worked is more likely a slip of the hand, and isn't recorded.
pub async fn note_failure(args: &Args, context: &Context, cause: &Error) {
    let (Ok(keys), Ok(ledger)) = (&super::keys(context), &context.ledger()) else { return };
    let paths = args.paths();
    let note = async {
        let job = describe(
            args,
            ledger.env(),
            keys,
            paths.iter().map(|path| path.as_os_str().as_bytes().to_vec()).collect(),
        )
        .ok()?;
        let mut series = job.find_failed_series(ledger, keys).await.ok()?;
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
