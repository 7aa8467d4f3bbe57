//! `cairn backup`.

mod child;
mod job;
mod leash;
mod path_list;
mod stop;
mod systemd;
mod watcher;

use std::{
    collections::BTreeSet,
    ffi::OsString,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_backup::{
    Counters, Filter, Observer, Patterns, Request, Source, StandIns, Streams, Summary, series::job_name,
};
use cairn_client::Options;
use cairn_core::{Error, ErrorCode, Result, ensure};
use cairn_format::{keys::HostKeys, snapshot::Uploaded};
use serde::Serialize;

use self::watcher::{NamedFlaw, Watcher};
pub use self::{
    child::Child,
    job::{note_failure, wait_for_place},
    leash::Leash,
    stop::{StopTime, signal_or_time, signalled, time_of_day},
    systemd::report_step,
};
use crate::{context::Context, exit::Exit, output, units};

/// Tags are kept in the ledger, which every node holds in memory.
const MAX_TAG_BYTES: usize = 100;

#[derive(clap::Args)]
pub struct Args {
    /// Files and folders to back up; with --stdin-from-command, the command and its arguments
    #[arg(required_unless_present = "files_from", value_name = "PATH")]
    paths: Vec<OsString>,
    /// Also back up the paths in a file, one a line or each ended by a zero byte; `-` is standard input
    #[arg(long, value_name = "FILE")]
    files_from: Vec<PathBuf>,
    /// Read FOLDER in place of PATH, and save it under PATH. FOLDER may be a volume's snapshot, or an old backup
    #[arg(long, value_name = "PATH=FOLDER", value_parser = parse_stand_in)]
    read_from: Vec<(PathBuf, PathBuf)>,
    /// Leave out what matches, such as '*.tmp', 'node_modules' or '/var/tmp/*'
    #[arg(long, short, value_name = "PATTERN")]
    exclude: Vec<String>,
    /// Read exclude patterns from a file, one a line
    #[arg(long, value_name = "FILE")]
    exclude_file: Vec<PathBuf>,
    /// Leave out the content of folders that hold a CACHEDIR.TAG
    #[arg(long)]
    exclude_caches: bool,
    /// Leave out all else in folders that hold a file of this name
    #[arg(long, value_name = "NAME", value_parser = parse_marker)]
    exclude_if_present: Vec<String>,
    /// Leave out files that are larger, such as 500MB or 2GiB
    #[arg(long, value_name = "BYTES", value_parser = units::parse_bytes)]
    exclude_larger_than: Option<u64>,
    /// Stop at this local time, such as 06:30, if it is still running. The next backup carries on from there
    #[arg(long, value_name = "TIME")]
    pub stop_at: Option<StopTime>,
    /// Date an imported snapshot, as 2026-03-01T02:00:00Z or in local time. The admin must have allowed the host to
    #[arg(long, value_name = "DATE", value_parser = units::parse_past_date, conflicts_with = "trust_timestamps")]
    time: Option<cairn_core::Timestamp>,
    /// Don't cross into other file systems
    #[arg(long, short = 'x')]
    one_file_system: bool,
    /// Name the series that the snapshot belongs to [default: one for these paths, options and tags]
    #[arg(long, value_name = "NAME", value_parser = units::parse_name)]
    job: Option<String>,
    /// Which of the host's machines this is. Set it where the host name changes, as in a container
    #[arg(long, value_name = "NAME", env = "CAIRN_MACHINE", value_parser = units::parse_name)]
    machine: Option<String>,
    /// Accept that the data at or below PATH has shrunk or gone, so that the snapshot which had it can expire
    #[arg(long, value_name = "PATH")]
    accept_loss: Vec<PathBuf>,
    /// Accept every such loss
    #[arg(long)]
    allow_empty: bool,
    /// Tag the snapshot; repeat it, or separate tags with commas. Other tags make another series
    #[arg(long, value_delimiter = ',', value_parser = parse_tag)]
    tag: Vec<String>,
    /// A tag that may differ within a series, such as a version
    #[arg(long, value_name = "TAG", value_delimiter = ',', value_parser = parse_tag)]
    label: Vec<String>,
    /// Say what would be uploaded, and save nothing
    #[arg(long, short = 'n')]
    dry_run: bool,
    /// Read every file, whatever its timestamps say
    #[arg(long, short)]
    force: bool,
    /// Skip files whose timestamps are unchanged on the file system that holds PATH, such as an NFS mount
    #[arg(long, value_name = "PATH", conflicts_with = "force")]
    trust_timestamps: Vec<PathBuf>,
    /// Rely on what other hosts stored without checking it first
    #[arg(long)]
    no_verify_reuse: bool,
    /// Share small files between hosts even if a folder above them is closed. Any host can then test guesses at them
    #[arg(long, env = "CAIRN_SHARE_CLOSED_FOLDERS", value_parser = clap::builder::BoolishValueParser::new())]
    share_closed_folders: bool,
    /// Name each new or changed file on standard error
    #[arg(long, short)]
    verbose: bool,
    /// Print only warnings and errors
    #[arg(long, short, conflicts_with = "verbose")]
    quiet: bool,
    /// Run a command, given after `--`, and save its output. If it fails, no snapshot is saved
    #[arg(long, conflicts_with_all = [
        "exclude", "exclude_file", "exclude_caches", "exclude_if_present", "exclude_larger_than", "files_from",
        "one_file_system", "read_from",
    ])]
    stdin_from_command: bool,
    /// Take a pipe's data to be whole, so that it expires earlier snapshots. Cairn can't see whether its writer failed
    #[arg(long, requires = "job")]
    trust_pipe: bool,
    /// What to call the command's output in the snapshot [default: stdin]
    #[arg(long, value_name = "NAME", requires = "stdin_from_command")]
    stdin_filename: Option<PathBuf>,
    /// How often uploads are published for other hosts to reuse; at most 10m [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    checkpoint_interval: Option<Duration>,
    /// Send no more than this each second, parity included
    #[arg(long, value_name = "BYTES_A_SECOND", value_parser = parse_limit)]
    limit_upload: Option<u64>,
    /// Read no more than this each second, to leave the disk to the host's own programs
    #[arg(long, value_name = "BYTES_A_SECOND", value_parser = parse_limit)]
    limit_read: Option<u64>,
    /// Room in the cache for the signatures by which large files are patched; 0 makes no patches [default: a tenth of the free space]
    #[arg(long, value_name = "BYTES", env = "CAIRN_BASE_CACHE", value_parser = units::parse_bytes)]
    base_cache: Option<u64>,
    #[arg(skip)]
    series: job::KnownSeries,
    /// Those of `files_from` whose paths have been added.
    #[arg(skip)]
    lists_read: Vec<PathBuf>,
    /// Those of their paths that are saved as symlinks if they are such.
    #[arg(skip)]
    exact: BTreeSet<PathBuf>,
    /// Whether it comes from the file of jobs, whose commands always run in `/`. Only such a job has the fields below.
    #[arg(skip)]
    pub is_of_jobs: bool,
    /// They take the place of the command.
    #[arg(skip)]
    pub dumps: Option<Streams>,
    #[arg(skip)]
    pub stand_ins: StandIns,
    /// It keeps the backup's place.
    #[arg(skip)]
    pub cluster: Option<cairn_client::Cluster>,
}

fn parse_tag(text: &str) -> Result<String, String> {
    let tag = text.trim();
    let is_valid = (1..=MAX_TAG_BYTES).contains(&tag.len()) && !tag.contains(char::is_control);
    is_valid
        .then(|| tag.into())
        .ok_or_else(|| format!("a tag has 1 to {MAX_TAG_BYTES} bytes of printable text"))
}

fn parse_stand_in(text: &str) -> Result<(PathBuf, PathBuf), String> {
    let both = text.split_once('=').filter(|(path, folder)| !path.is_empty() && !folder.is_empty());
    both.map(|(path, folder)| (path.into(), folder.into()))
        .ok_or_else(|| "write the path to save, and the folder to read, such as /home=/mnt/snapshot".into())
}

fn parse_marker(text: &str) -> Result<String, String> {
    let is_name = !["", ".", ".."].contains(&text) && !text.contains('/');
    is_name.then(|| text.into()).ok_or_else(|| "write a file's name, such as .nobackup".into())
}

fn parse_interval(text: &str) -> Result<Duration, String> {
    Some(units::parse_duration_up_to(Options::MAX_CHECKPOINT_INTERVAL, text)?)
        .filter(|interval| !interval.is_zero())
        .ok_or_else(|| "it must be above zero".into())
}

fn parse_limit(text: &str) -> Result<u64, String> {
    Some(units::parse_bytes(text)?)
        .filter(|&bytes| bytes > 0)
        .ok_or_else(|| "for no limit, leave the option out".into())
}

#[derive(Serialize)]
pub struct Report {
    snapshot: Option<String>,
    job: String,
    files: u64,
    bytes_total: u64,
    bytes_read: u64,
    chunks_new: u64,
    bytes_new: u64,
    bytes_sent: u64,
    bytes_received: u64,
    uploaded: Uploaded,
    retries: u64,
    flawed_files: u64,
    flaws: Vec<NamedFlaw>,
    left_out: Vec<String>,
    emptied: Vec<String>,
}

pub async fn run(mut args: Args, context: &Context) -> Result<Exit> {
    let end = args.stop_at.map(|time| time.after(&jiff::Zoned::now()));
    let (report, exit) = save(&mut args, context, signal_or_time(signalled(), end)).await?;
    context.print(&report, || if args.quiet { String::new() } else { report.to_text() }).map(|()| exit)
}

/// It fails unless the credential may back up.
pub fn keys(context: &Context) -> Result<HostKeys> {
    let credential = context.credential()?;
    credential.require(cairn_env::Access::Writers)?;
    ensure!(
        credential.admin().is_err(),
        Denied,
        "the admin's credential can't back up; make a host's with `cairn host add NAME --out FILE`"
    );
    credential.keys_of(credential.name())
}

/// `stop` gives the reason, if the backup must end early.
pub async fn save(
    args: &mut Args,
    context: &Context,
    stop: impl Future<Output = Error>,
) -> Result<(Report, Exit)> {
    let (keys, ledger, mut stop) = (keys(context)?, context.ledger()?, std::pin::pin!(stop));
    let (source, cluster) = (args.source(), args.cluster.take());
    let args = &*args;
    let source = match source {
        Ok(source) => Arc::new(source),
        Err(cause) => {
            note_failure(args, context, &cause).await;
            return Err(cause);
        }
    };
    let job = job::of_source(args, ledger.env(), &keys, &source)?;
    let series = tokio::select! {
        found = job::series_of(args, &job, &ledger, &keys) => found?,
        cause = &mut stop => {
            // Whoever pressed Ctrl-C shouldn't wait again for a cluster that doesn't answer.
            if cause.code == ErrorCode::OutOfTime {
                note_failure(args, context, &cause).await;
            }
            return Err(cause);
        }
    };
    job::warnings(&job, &series).iter().for_each(|warning| output::note(&format!("warning: {warning}")));
    if let Some(note) = job::note_on_new_series(&job, &series).filter(|_| !args.quiet) {
        output::note(&format!("note: {note}"));
    }
    let trusted_devices = trusted_devices(&source, &args.trust_timestamps);
    let request = Request {
        keys,
        source,
        job,
        series,
        cache_dir: context.cache_dir(),
        checkpoint_interval: args.checkpoint_interval.unwrap_or(Options::DEFAULT_CHECKPOINT_INTERVAL),
        base_cache_bytes: args.base_cache,
        limit_bytes_per_second: args.limit_upload,
        read_bytes_per_second: args.limit_read,
        dry_run: args.dry_run,
        reread: args.force,
        trusted_devices,
        shares_closed_folders: args.share_closed_folders,
        verify_reuse: !args.no_verify_reuse,
    };
    let watcher = Arc::new(Watcher::new(args.verbose, args.quiet));
    let interrupted = async { watcher.interrupt(stop.await) };
    let cluster = cluster.map_or_else(|| context.cluster(), Ok)?;
    let display = watcher.show_progress(&cluster.env, &request.source);
    let _reporting = systemd::report_progress(&cluster, watcher.clone());
    let _explaining = (!args.quiet).then(|| crate::running::explain_wait(&cluster));
    let summary = cairn_backup::backup(&cluster, &request, watcher.clone(), interrupted).await;
    drop(display);

    let mut report = Report::new(&summary?, &request, &watcher, cluster.env.bytes_received());
    let emptied = watcher.take_losses();
    for emptied in &emptied {
        output::note(&format!("warning: {emptied}; snapshot {} has what it had", emptied.hold.snapshot));
        report.emptied.push(cairn_core::exact_text(&emptied.path));
    }
    if !emptied.is_empty() {
        output::note(
            "warning: this snapshot counts as incomplete; if that is as it should be, back up with --accept-loss PATH",
        );
    }
    if report.flawed_files == 0 {
        // A folder that is truly empty has been saved in full. An unmounted one still has its files somewhere.
        let is_unmounted = emptied.iter().any(|emptied| emptied.unmounted.is_some());
        return Ok((report, if is_unmounted { Exit::Incomplete } else { Exit::Complete }));
    }
    output::note(&format!(
        "warning: files that were unreadable or changed while read: {}",
        report.flawed_files
    ));
    Ok((report, Exit::Incomplete))
}

/// A share that is gone or hung mustn't keep the host's other files from being saved.
fn trusted_devices(source: &Source, paths: &[PathBuf]) -> Vec<u64> {
    let device = |path: &PathBuf| {
        let warn = |cause: &_| {
            output::note(&format!(
                "warning: --trust-timestamps {} is passed over: {cause}",
                output::path(path)
            ))
        };
        source.device_of(path).inspect_err(warn).ok()
    };
    paths.iter().filter_map(device).collect()
}

impl Args {
    /// Returns work for any thread, which reads the paths that `--files-from` lists, and the filter.
    pub fn reading_of_lists(&self) -> impl FnOnce() -> Result<(Vec<OsString>, Filter)> + use<> {
        let (lists, exclude, exclude_files) =
            (self.files_from.clone(), self.exclude.clone(), self.exclude_file.clone());
        let filter = Filter {
            patterns: None,
            exact: self.exact.clone(),
            skip_caches: self.exclude_caches,
            markers: self.exclude_if_present.iter().map(|name| name.as_bytes().into()).collect(),
            most_file_bytes: self.exclude_larger_than,
            one_file_system: self.one_file_system,
        };
        move || {
            let (mut listed, mut exact) = (Vec::new(), filter.exact);
            for file in &lists {
                let (entries, are_exact) = path_list::read(file)?;
                // `find /data/` prints `/data/`, and means what that leads to.
                let names =
                    entries.iter().filter(|entry| are_exact && !entry.as_encoded_bytes().ends_with(b"/"));
                exact.extend(names.filter_map(|entry| std::path::absolute(entry).ok()));
                listed.extend(entries);
            }
            Ok((listed, Filter { patterns: Patterns::new(&exclude, &exclude_files)?, exact, ..filter }))
        }
    }

    /// Adds the listed paths to the others, in place of their lists.
    pub fn take_listed(&mut self, listed: Vec<OsString>, filter: &Filter) -> Result<()> {
        self.exact.clone_from(&filter.exact);
        self.lists_read.append(&mut self.files_from);
        self.paths.extend(listed);
        ensure!(
            !self.paths.is_empty(),
            Invalid,
            "there is nothing to back up, as --files-from lists no path"
        );
        Ok(())
    }

    /// The snapshot's paths, as far as they can be told without a look at the disk.
    pub fn paths(&self) -> Vec<PathBuf> {
        let stream = [Path::new("/").join(self.stream_name()).into_os_string()];
        let paths = if self.stdin_from_command { &stream[..] } else { &self.paths };
        let absolute = |path| Some(std::path::absolute(path).ok()?.components().collect());
        paths.iter().filter_map(absolute).collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn stream_name(&self) -> PathBuf {
        self.stdin_filename.clone().unwrap_or_else(|| "stdin".into())
    }

    fn source(&mut self) -> Result<Source> {
        if self.stdin_from_command {
            let mut command = std::process::Command::new(&self.paths[0]);
            command.args(&self.paths[1..]);
            let named = || Streams::One(Box::new(Child::new(&format!("{:?}", self.paths[0]), command)));
            return Source::streams(&self.stream_name(), self.dumps.take().unwrap_or_else(named));
        }
        let (listed, filter) = self.reading_of_lists()()?;
        self.take_listed(listed, &filter)?;
        let mut stand_ins = std::mem::take(&mut self.stand_ins);
        self.read_from.iter().try_for_each(|(path, folder)| stand_ins.add(path, folder))?;
        stand_ins.date = self.time;
        Source::files_from(stand_ins, &Vec::from_iter(self.paths.iter().map(PathBuf::from)), filter)
    }
}

impl Report {
    fn new(
        Summary { snapshot, totals }: &Summary,
        request: &Request,
        watcher: &Watcher,
        bytes_received: u64,
    ) -> Self {
        let Counters { files, bytes, bytes_read, flawed_files, .. } = watcher.counters();
        Self {
            snapshot: snapshot.map(|id| id.to_string()),
            job: job_name(request.job.name.as_deref(), request.series.source),
            emptied: Vec::new(),
            files: files.load(Relaxed),
            bytes_total: bytes.load(Relaxed),
            bytes_read: bytes_read.load(Relaxed),
            chunks_new: totals.chunks_new,
            bytes_new: totals.bytes_new,
            bytes_sent: totals.bytes_sent,
            bytes_received,
            uploaded: totals.uploaded,
            retries: totals.retries,
            flawed_files: flawed_files.load(Relaxed),
            flaws: watcher.take_flaws(),
            left_out: watcher.take_left_out(),
        }
    }

    pub fn to_text(&self) -> String {
        let [total, read, new, sent] =
            [self.bytes_total, self.bytes_read, self.bytes_new, self.bytes_sent].map(units::bytes);
        let source = format!("{} files, {total}; read {read}, {new} of it new", self.files);
        match &self.snapshot {
            Some(id) => format!("snapshot {id} saved: {source}; sent {sent}"),
            None => format!("dry run, nothing saved: {source}"),
        }
    }
}
