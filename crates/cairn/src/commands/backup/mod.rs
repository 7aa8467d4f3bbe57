//! `cairn backup`.

mod console;
mod systemd;

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::Result;
use cairn_jobs::{Files, Input, Job, Options, StopTime, Verbosity, values};

pub use self::{
    console::{Console, signalled, summary},
    systemd::report_as_main_process,
};
use crate::{context::Context, exit::Exit, units};

#[derive(clap::Args)]
pub struct Args {
    /// Files and folders to back up; with --stdin-from-command, the command and its arguments
    #[arg(required_unless_present = "files_from", value_name = "PATH")]
    paths: Vec<OsString>,
    /// Also back up the paths in a file, one a line or each ended by a zero byte; `-` is standard input
    #[arg(long, value_name = "FILE")]
    files_from: Vec<PathBuf>,
    /// Read FOLDER in place of PATH, and save it under PATH. FOLDER may be a volume's snapshot, or an old backup
    #[arg(long, value_name = "PATH=FOLDER", value_parser = values::stand_in)]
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
    #[arg(long, value_name = "NAME", value_parser = values::marker)]
    exclude_if_present: Vec<String>,
    /// Leave out files that are larger, such as 500MB or 2GiB
    #[arg(long, value_name = "BYTES", value_parser = units::parse_bytes)]
    exclude_larger_than: Option<u64>,
    /// Stop at this local time, such as 06:30, if it is still running. The next backup carries on from there
    #[arg(long, value_name = "TIME")]
    stop_at: Option<StopTime>,
    /// Date an imported snapshot, as 2026-03-01T02:00:00Z or in local time. The admin must have allowed the host to
    #[arg(long, value_name = "DATE", value_parser = units::parse_past_date, conflicts_with = "trust_timestamps")]
    time: Option<cairn_core::Timestamp>,
    /// Don't cross into other file systems
    #[arg(long, short = 'x')]
    one_file_system: bool,
    /// Name the series that the snapshot belongs to [default: one for these paths, options and tags]
    #[arg(long, value_name = "NAME", value_parser = units::parse_name)]
    job: Option<String>,
    /// Accept that the data at or below PATH has shrunk or gone, so that the snapshot which had it can expire
    #[arg(long, value_name = "PATH")]
    accept_loss: Vec<PathBuf>,
    /// Accept every such loss
    #[arg(long)]
    allow_empty: bool,
    /// Tag the snapshot; repeat it, or separate tags with commas. Other tags make another series
    #[arg(long, value_delimiter = ',', value_parser = values::tag)]
    tag: Vec<String>,
    /// A tag that may differ within a series, such as a version
    #[arg(long, value_name = "TAG", value_delimiter = ',', value_parser = values::tag)]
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
    /// Name each new or changed file on standard error
    #[arg(long, short)]
    verbose: bool,
    /// Print only warnings and errors
    #[arg(long, short, conflicts_with = "verbose")]
    quiet: bool,
    /// Run a command, given after `--`, and save its output. If it fails or prints nothing, no snapshot is saved
    #[arg(long, conflicts_with_all = [
        "exclude", "exclude_file", "exclude_caches", "exclude_if_present", "exclude_larger_than", "files_from",
        "one_file_system", "read_from",
    ])]
    stdin_from_command: bool,
    /// Save a command's output even if it is empty
    #[arg(long)]
    allow_empty_dump: bool,
    /// Take a pipe's data to be whole, so that it expires earlier snapshots. Cairn can't see whether its writer failed
    #[arg(long, requires = "job")]
    trust_pipe: bool,
    /// What to call the command's output in the snapshot [default: stdin]
    #[arg(long, value_name = "NAME", requires = "stdin_from_command")]
    stdin_filename: Option<PathBuf>,
    /// How often uploads are published for other hosts to reuse; at most 10m [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = values::interval)]
    checkpoint_interval: Option<Duration>,
    /// Send no more than this each second, parity included
    #[arg(long, value_name = "BYTES_A_SECOND", value_parser = values::limit)]
    limit_upload: Option<u64>,
    /// Read no more than this each second, to leave the disk to the host's own programs
    #[arg(long, value_name = "BYTES_A_SECOND", value_parser = values::limit)]
    limit_read: Option<u64>,
    #[command(flatten)]
    host: HostOptions,
}

// These describe the host rather than a job, so `cairn run` has them too.
#[derive(clap::Args)]
#[group(skip)]
pub struct HostOptions {
    /// Which of the host's machines this is. Set it where the host name changes, as in a container
    #[arg(long, value_name = "NAME", env = "CAIRN_MACHINE", value_parser = units::parse_name)]
    machine: Option<String>,
    /// Share small files between hosts even if a folder above them is closed. Any host can then test guesses at them
    #[arg(long, env = "CAIRN_SHARE_CLOSED_FOLDERS", value_parser = clap::builder::BoolishValueParser::new())]
    share_closed_folders: bool,
    /// Room in the cache for the signatures by which large files are patched; 0 makes no patches [default: a tenth of the free space]
    #[arg(long, value_name = "BYTES", env = "CAIRN_BASE_CACHE", value_parser = units::parse_bytes)]
    base_cache: Option<u64>,
}

impl HostOptions {
    /// A job's own options come first.
    pub fn fill_in(&self, options: &mut Options) {
        options.machine = options.machine.take().or_else(|| self.machine.clone());
        options.share_closed_folders |= self.share_closed_folders;
        options.base_cache = options.base_cache.or(self.base_cache);
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let (is_quiet, job) = (args.quiet, args.into_job());
    let end = job.options.stop_at.map(|time| time.after(&jiff::Zoned::now()));
    let report =
        Console::new(context).runner(context).back_up(&job, cairn_jobs::stop_at(signalled(), end)).await?;
    context.print(&report, || if is_quiet { String::new() } else { summary(&report) })?;
    Ok(if report.is_complete { Exit::Complete } else { Exit::Incomplete })
}

impl Args {
    /// Whether a FUSE server could hold this backup up for ever, or later backups wait for a lock that it was handed. Any
    /// other backup stays one process, which costs less and can be paused or reniced by its id.
    pub fn needs_supervisor(&self) -> bool {
        let folders = self.read_from.iter().map(|(_, folder)| folder.as_path());
        // A list may name anything.
        let listed = self.files_from.first().map(|_| Path::new("/"));
        let paths = self.paths.iter().map(Path::new).chain(folders).chain(listed);
        !self.stdin_from_command
            && (cairn_source::mounts::may_reach_fuse(paths) || !cairn_sys::inherited_locks().is_empty())
    }

    fn into_job(self) -> Job {
        let input = match self.stdin_from_command {
            true => {
                Input::Command { words: self.paths, save_as: self.stdin_filename.unwrap_or("stdin".into()) }
            }
            false => Input::Files(Files {
                paths: self.paths.into_iter().map(PathBuf::from).collect(),
                files_from: self.files_from,
                read_from: self.read_from,
                exclude: self.exclude,
                exclude_files: self.exclude_file,
                exclude_caches: self.exclude_caches,
                exclude_if_present: self.exclude_if_present,
                exclude_larger_than: self.exclude_larger_than,
                one_file_system: self.one_file_system,
                snapshot: None,
            }),
        };
        let mut options = Options {
            stop_at: self.stop_at,
            time: self.time,
            accept_loss: self.accept_loss,
            allow_empty: self.allow_empty,
            allow_empty_dump: self.allow_empty_dump,
            tags: self.tag,
            labels: self.label,
            dry_run: self.dry_run,
            force: self.force,
            trust_timestamps: self.trust_timestamps,
            trust_pipe: self.trust_pipe,
            no_verify_reuse: self.no_verify_reuse,
            verbosity: match (self.quiet, self.verbose) {
                (true, _) => Verbosity::Quiet,
                (_, true) => Verbosity::Verbose,
                _ => Verbosity::Normal,
            },
            checkpoint_interval: self.checkpoint_interval,
            limit_upload: self.limit_upload,
            limit_read: self.limit_read,
            ..Options::default()
        };
        self.host.fill_in(&mut options);
        Job::new(self.job, input, options)
    }
}

#[test]
fn the_file_of_jobs_knows_every_option() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let command = <Args as clap::Args>::augment_args(clap::Command::new("backup"));
    for option in command.get_arguments().filter_map(clap::Arg::get_long).chain(["nonsense"]) {
        std::fs::write(&file, format!("[[job]]\nname = 'a'\npaths = ['/']\noptions = ['--{option}']"))
            .unwrap();
        let is_unknown =
            cairn_jobs::file::read(file.path()).is_err_and(|it| it.message.contains("unknown option"));
        assert_eq!(is_unknown, option == "nonsense", "{option}");
    }
}
