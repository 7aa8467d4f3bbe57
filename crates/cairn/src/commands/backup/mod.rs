//! `cairn backup`.

mod console;
mod nbd;
mod options;
mod systemd;

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
};

use cairn_core::Result;
use cairn_jobs::{Files, Input, Job, Options, Verbosity, values};

pub use self::{
    console::{Console, signalled, summary},
    options::{CommonOptions, HostOptions},
    systemd::report_as_main_process,
};
use crate::{context::Context, exit::Exit, units};

/// The options that only files and folders can have.
const FILE_OPTIONS: [&str; 8] = [
    "exclude",
    "exclude_file",
    "exclude_caches",
    "exclude_if_present",
    "exclude_larger_than",
    "files_from",
    "one_file_system",
    "read_from",
];

#[derive(clap::Args)]
pub struct Args {
    /// Files and folders to back up; with --stdin-from-command, the command and its arguments
    #[arg(required_unless_present_any = ["files_from", "nbd"], value_name = "PATH")]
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
    /// Date an imported snapshot, as 2026-03-01T02:00:00Z or in local time. The admin must have allowed the host to
    #[arg(long, value_name = "DATE", value_parser = units::parse_past_date, conflicts_with = "trust_timestamps")]
    time: Option<cairn_core::Timestamp>,
    /// Don't cross into other file systems
    #[arg(long, short = 'x')]
    one_file_system: bool,
    /// Skip files whose timestamps are unchanged on the file system that holds PATH, such as an NFS mount
    #[arg(long, value_name = "PATH", conflicts_with = "force")]
    trust_timestamps: Vec<PathBuf>,
    /// Run a command, given after `--`, and save its output. If it fails or prints nothing, no snapshot is saved
    #[arg(long, conflicts_with_all = FILE_OPTIONS)]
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
    #[command(flatten)]
    image: nbd::NbdOptions,
    #[command(flatten)]
    common: CommonOptions,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    back_up(args.into_job()?, context).await
}

/// Runs a job from the command line, and prints its report.
pub async fn back_up(job: Job, context: &Context) -> Result<Exit> {
    let is_quiet = job.options.verbosity == Verbosity::Quiet;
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
            && self.image.nbd.is_none()
            && (cairn_source::mounts::may_reach_fuse(paths) || !cairn_sys::inherited_locks().is_empty())
    }

    fn into_job(self) -> Result<Job> {
        let input = match self.image.into_input(&self.paths)? {
            Some(image) => image,
            None if self.stdin_from_command => {
                Input::Command { words: self.paths, save_as: self.stdin_filename.unwrap_or("stdin".into()) }
            }
            None => Input::Files(Files {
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
        let options = Options {
            time: self.time,
            allow_empty_dump: self.allow_empty_dump,
            trust_timestamps: self.trust_timestamps,
            trust_pipe: self.trust_pipe,
            ..Options::default()
        };
        Ok(self.common.into_job(input, options))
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
