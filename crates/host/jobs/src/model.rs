//! What a job is. It is plain data, whether it comes from a command line or from the file of jobs.

use std::{ffi::OsString, path::PathBuf, time::Duration};

use cairn_core::Timestamp;

use crate::{Hours, Names, Period, Script, StopTime};

/// One run of it saves one snapshot.
#[derive(Clone, Debug)]
pub struct Job {
    /// Only a backup from the command line may lack one.
    pub name: Option<String>,
    pub input: Input,
    pub options: Options,
    /// The commands of each list run one after another, until one fails.
    pub before: Vec<Script>,
    pub after: Vec<Script>,
    pub hours: Option<Hours>,
    /// Without it, the job runs each night.
    pub every: Option<Period>,
    /// Whether its series goes by its paths and options, as if it had no name.
    pub has_unnamed_series: bool,
}

#[derive(Clone, Debug)]
pub enum Input {
    Files(Files),
    /// What a program prints. It has this process's folder and standard input.
    Command {
        words: Vec<OsString>,
        save_as: PathBuf,
    },
    Dump(Dump),
    /// A disk that is saved in this folder of the snapshot.
    Nbd {
        folder: PathBuf,
        export: cairn_content::image::Export,
    },
    /// A virtual machine.
    Guest(cairn_guests::Guest, crate::Holding),
    /// It saves one snapshot of each guest.
    Guests(crate::Guests),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Files {
    pub paths: Vec<PathBuf>,
    /// Files that list more paths.
    pub files_from: Vec<PathBuf>,
    /// Each path, with the folder that is read in its place.
    pub read_from: Vec<(PathBuf, PathBuf)>,
    pub exclude: Vec<String>,
    pub exclude_files: Vec<PathBuf>,
    pub exclude_caches: bool,
    pub exclude_if_present: Vec<String>,
    pub exclude_larger_than: Option<u64>,
    pub one_file_system: bool,
    pub snapshot: Option<Snapshot>,
}

/// The files are read from snapshots of their volumes.
#[derive(Clone, Debug, PartialEq)]
pub struct Snapshot {
    /// The room for changes in a snapshot of LVM that isn't thin.
    pub size_bytes: Option<u64>,
    /// The mounts at and below these paths needn't match the snapshots.
    pub read_live: Vec<PathBuf>,
    pub after: Vec<Script>,
}

#[derive(Clone, Debug)]
pub struct Dump {
    /// What they print is joined into one file.
    pub scripts: Vec<Script>,
    pub names: Names,
    pub items: Vec<String>,
    /// Commands that print more items.
    pub listers: Vec<Script>,
    /// For how long a dump may print nothing.
    pub timeout: Option<Duration>,
    /// For how long its output may wait for the cluster.
    pub stall_timeout: Option<Duration>,
}

/// `cairn backup --help` describes each of these.
#[derive(Clone, Debug, Default)]
pub struct Options {
    pub machine: Option<String>,
    /// The identity that another platform gives the guest which is saved. The series follows it to any machine, and to any
    /// folder. This is no option of the user's.
    pub guest: Option<String>,
    pub stop_at: Option<StopTime>,
    /// When its spot check must have given way to the backups that follow it. This is no option of the user's.
    pub share_ends: Option<jiff::Timestamp>,
    /// Whether its run was asked to take the time that it needs. This is no option of a job's.
    pub ignores_hours: bool,
    /// For a dry run that compares every unchanged file with the last snapshot.
    pub checks_all: bool,
    /// The date of an import.
    pub time: Option<Timestamp>,
    pub accept_loss: Vec<PathBuf>,
    pub allow_empty: bool,
    pub allow_empty_dump: bool,
    pub tags: Vec<String>,
    pub labels: Vec<String>,
    pub dry_run: bool,
    pub force: bool,
    /// Spares reading unchanged files on shares and on volumes that are mounted anew for each backup. It is off because a change
    /// that leaves such timestamps as they were is then missed. Turn it on where every write is known to move them. See
    /// `journal/trusting-timestamps.md`.
    pub trust_timestamps: Vec<PathBuf>,
    /// Lets snapshots of a pipe expire each other. It is off because a dump that was cut short looks whole, and would expire good
    /// ones. Turn it on if the caller checks the writer's status and acts on a failure. See `journal/a-job-is-its-name.md`.
    pub trust_pipe: bool,
    /// Spares a first backup the work of compressing what other hosts have stored. It is off because a faulty or hostile host
    /// could then spoil this one's snapshots. Turn it on only to seed hosts that trust each other. See `journal/reuse-by-digest.md`.
    pub no_verify_reuse: bool,
    /// Stores small files below closed folders once for the fleet. It is off because any host can then test guesses at them.
    /// Turn it on if all hosts trust each other. See `journal/private-files.md`.
    pub share_closed_folders: bool,
    pub verbosity: Verbosity,
    pub checkpoint_interval: Option<Duration>,
    pub limit_upload: Option<u64>,
    pub limit_read: Option<u64>,
    pub base_cache: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Verbosity {
    /// Only warnings and errors.
    Quiet,
    #[default]
    Normal,
    /// Also each file that is read.
    Verbose,
}

impl Job {
    /// A job that runs no commands around its backup, and at any hour.
    pub fn new(name: Option<String>, input: Input, options: Options) -> Self {
        Self {
            name,
            input,
            options,
            before: Vec::new(),
            after: Vec::new(),
            hours: None,
            every: None,
            has_unnamed_series: false,
        }
    }

    /// The lines of its commands in which a failure could hide. Each makes its snapshots incomplete.
    pub fn doubts(&self) -> Vec<String> {
        self.scripts().flat_map(Script::doubts).collect()
    }

    /// Its name, or an empty text.
    pub fn label(&self) -> &str {
        self.name.as_deref().unwrap_or_default()
    }

    /// The absolute paths that it would save now. It reads its lists, and a job of anything but files has none.
    pub fn paths_now(&self) -> cairn_core::Result<Vec<PathBuf>> {
        let Some(files) = self.files() else { return Ok(Vec::new()) };
        let paths = files.paths.iter().cloned().chain(crate::save::read_lists(files)?.0);
        Ok(paths.filter_map(|path| Some(std::path::absolute(path).ok()?.components().collect())).collect())
    }

    pub(crate) fn files(&self) -> Option<&Files> {
        if let Input::Files(files) = &self.input { Some(files) } else { None }
    }

    pub(crate) fn snapshot(&self) -> Option<&Snapshot> {
        self.files()?.snapshot.as_ref()
    }

    /// The commands that prepare for the backup, or clean up after it.
    pub(crate) fn hooks(&self) -> impl Iterator<Item = &Script> {
        self.before.iter().chain(self.snapshot().into_iter().flat_map(|its| &its.after)).chain(&self.after)
    }

    pub(crate) fn scripts(&self) -> impl Iterator<Item = &Script> {
        let dump = if let Input::Dump(dump) = &self.input { Some(dump) } else { None };
        self.hooks().chain(dump.into_iter().flat_map(|dump| dump.listers.iter().chain(&dump.scripts)))
    }
}
