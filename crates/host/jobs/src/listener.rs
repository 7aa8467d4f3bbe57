//! What a runner tells its caller while it works.

use std::{fmt, path::PathBuf, sync::Arc};

use cairn_backup::Source;
use cairn_client::Cluster;
use cairn_content::report::{LeftOut, Observer, Shortage};
use cairn_core::{Error, escape, escape_path};
use cairn_format::series::Loss;

use crate::{Archive, Outcome, Verbosity};

/// It is called from any of a backup's threads.
pub trait Listener: Send + Sync + 'static {
    fn hear(&self, notice: Notice);
    /// A job of a [`Night`](crate::Night) has its turn.
    fn job_begins(&self, _job: &str) {}
    fn job_ended(&self, _outcome: &Outcome) {}
    /// A backup begins to wait for its place, or to read. What this returns is dropped when that is over.
    fn follow(&self, _progress: Progress) -> Box<dyn Send> {
        Box::new(())
    }
}

/// What shows how far a backup has come.
pub struct Progress<'a> {
    pub cluster: &'a Cluster,
    pub observer: Arc<dyn Observer>,
    /// `None` while it only waits for its place.
    pub source: Option<&'a Arc<Source>>,
    pub verbosity: Verbosity,
}

/// Each displays as one line that is safe to show, apart from [`Notice::CommandSaid`], which is as the command wrote it.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A line that one of the job's commands has written to its standard error.
    CommandSaid(String),
    /// A new or changed file is about to be read. Only a verbose job says so.
    Reading(PathBuf),
    WaitsForOtherRun {
        job: String,
    },
    WaitsForRestore {
        job: String,
    },
    SavedByEarlierTry {
        job: String,
    },
    /// Why the snapshot begins a series. A quiet job doesn't say so.
    NewSeries(String),
    /// Why the snapshot won't expire others as its user may expect.
    OddSeries(String),
    /// A line of the job's commands in which a failure could hide.
    Doubt {
        job: String,
        line: String,
    },
    Flaw {
        path: PathBuf,
        problem: String,
    },
    FlawedFiles(u64),
    LeftOut {
        path: PathBuf,
        reason: LeftOut,
    },
    Loss(Loss),
    /// It follows the last [`Notice::Loss`].
    HasLosses,
    ShortOfCache(Shortage),
    /// A quiet job doesn't name them.
    CostlyArchives(Vec<Archive>),
    TimestampsUntrusted {
        path: PathBuf,
        cause: String,
    },
    /// The job's lock can't be made in this folder.
    Unlocked {
        job: String,
        folder: PathBuf,
    },
    FailureUnreported,
    /// Something failed that the job can do without.
    Trouble(Error),
    /// A failure beside the one that the job's outcome names.
    FurtherFailure(Error),
}

impl Notice {
    /// Whether its user should look into it.
    pub fn is_warning(&self) -> bool {
        !matches!(
            self,
            Self::CommandSaid(_)
                | Self::Reading(_)
                | Self::WaitsForOtherRun { .. }
                | Self::SavedByEarlierTry { .. }
                | Self::NewSeries(_)
                | Self::CostlyArchives(_)
        )
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CommandSaid(text) | Self::NewSeries(text) | Self::OddSeries(text) => f.write_str(text),
            Self::Reading(path) => f.write_str(&escape_path(path)),
            Self::WaitsForRestore { job } => write!(f, "{job}: waiting for the restore of its files to end"),
            Self::WaitsForOtherRun { job } => write!(f, "{job}: waiting for another run of this job to end"),
            Self::SavedByEarlierTry { job } => write!(f, "{job}: an earlier try saved it"),
            Self::Doubt { job, line } => write!(
                f,
                "{job}: {}. Its snapshots count as incomplete until you mend that, or set `plain_bash = true`",
                escape(line)
            ),
            Self::Flaw { path, problem } => write!(f, "{}: {}", escape_path(path), escape(problem)),
            Self::FlawedFiles(count) => write!(f, "files that were unreadable or changed while read: {count}"),
            Self::LeftOut { path, reason } => write!(f, "{} is left out from now on: {reason}", escape_path(path)),
            Self::Loss(loss) if loss.expired_peak.is_some() => {
                write!(f, "{loss}; snapshot {} is the first one since", loss.hold.snapshot)
            }
            Self::Loss(loss) => write!(f, "{loss}; snapshot {} has what it had", loss.hold.snapshot),
            Self::HasLosses => f.write_str(
                "this snapshot counts as incomplete; if that is as it should be, back up or run the job with --accept-loss PATH",
            ),
            Self::ShortOfCache(Shortage { room_bytes, wanted_bytes, block_bytes, is_full }) => write!(
                f,
                "the cache has only {} for the signatures of large files, so {}; \
                 to send less, give it {} with --base-cache, and a --cache-dir with that room",
                cairn_units::bytes(*room_bytes),
                match is_full {
                    true => "some get no patches".to_owned(),
                    false => format!("each change costs {block_bytes} bytes or more"),
                },
                cairn_units::bytes(*wanted_bytes),
            ),
            Self::CostlyArchives(archives) => {
                let name = |archive: &Archive| format!("{} ({})", escape(&archive.path), cairn_units::bytes(archive.bytes));
                write!(
                    f,
                    "each version of a compressed archive is stored whole; have these written uncompressed, or exclude them: {}",
                    Vec::from_iter(archives.iter().map(name)).join(", ")
                )
            }
            Self::TimestampsUntrusted { path, cause } => {
                write!(f, "--trust-timestamps {} is passed over: {cause}", escape_path(path))
            }
            Self::Unlocked { job, folder } => {
                write!(f, "{job}: can't write to {folder:?}, so another run of it isn't noticed")
            }
            Self::FailureUnreported => {
                f.write_str("the cluster couldn't be told of this failure, so `cairn status` won't show it")
            }
            Self::Trouble(cause) | Self::FurtherFailure(cause) => f.write_str(&escape(&cause.message)),
        }
    }
}
