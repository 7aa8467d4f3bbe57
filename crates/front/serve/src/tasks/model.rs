//! A restore, as it is asked for and as it is shown.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    failure::Reason,
    text::{FilePath, Time},
};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Brings back what is gone, and leaves every file that exists.
    Missing,
    /// Also replaces the files that have changed. Newer ones stay.
    Merge,
    /// Also removes what the snapshot lacks, except what its backup left out.
    Replace,
    /// Puts a copy into a new folder, and changes nothing else.
    Beside,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// Any text that is new for each restore, such as a UUID. A request that repeats it gets the first one's task.
    pub request_id: String,
    /// An id, the start of one, or `latest`.
    pub snapshot: String,
    /// Makes `latest` the newest snapshot from this time or earlier.
    pub at: Option<Time>,
    /// Up to 1,000 files and folders.
    pub paths: Vec<FilePath>,
    pub mode: Mode,
    /// Saves no undo point, so what is overwritten is lost.
    #[serde(default)]
    pub without_undo: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Undo {
    /// As for a restore.
    pub request_id: String,
    /// An undo saves an undo point of its own, unless this is set.
    #[serde(default)]
    pub without_undo: bool,
}

#[derive(Clone, Copy, Default, PartialEq, PartialOrd, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    #[default]
    Queued,
    /// It works out what would change, and saves the undo point. Nothing has been changed yet.
    Preparing,
    Restoring,
    Done,
    /// It ran to its end, but see `problems`.
    Incomplete,
    Failed,
    Cancelled,
}

/// How far a task has come.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    pub state: State,
    pub files: u64,
    pub bytes: u64,
    pub total_bytes: Option<u64>,
    pub deleted: u64,
    /// Whether it came as far as changing files.
    pub has_written: bool,
    /// Whether it replaced a file on a share, where no open file can be seen. The account's programs must then be restarted.
    #[serde(default)]
    pub needs_restart: bool,
    /// How many things weren't restored in full, of which `problems` names the first hundred.
    pub problem_count: u64,
    pub problems: Vec<String>,
    /// The new folder of a restore beside the files. If the customer can't write there, it moves nearer to the files before
    /// the state is `restoring`.
    pub target: Option<FilePath>,
    /// Why it failed.
    pub error: Option<Reason>,
}

impl Progress {
    pub fn has_ended(&self) -> bool {
        self.state >= State::Done
    }

    pub fn add_problem(&mut self, problem: String) {
        self.problem_count += 1;
        self.problems.extend((self.problems.len() < 100).then_some(problem));
    }

    pub fn end(&mut self, outcome: cairn_core::Result<()>) {
        (self.state, self.error) = match outcome {
            Ok(()) if self.problem_count == 0 => (State::Done, None),
            Ok(()) => (State::Incomplete, None),
            Err(error) if error.code == cairn_core::ErrorCode::Interrupted => (State::Cancelled, None),
            Err(error) => (State::Failed, Some(error.into())),
        };
    }
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Task {
    pub id: String,
    pub account: String,
    pub person: String,
    pub created: Time,
    pub snapshot: String,
    pub snapshot_time: Time,
    pub paths: Vec<FilePath>,
    pub mode: Mode,
    /// The task that this one takes back. It has that one's snapshot, paths and mode.
    pub undoes: Option<String>,
    /// The task that has taken all of this one back.
    pub undone_by: Option<String>,
    /// Whether its undo point is still kept.
    pub can_undo: bool,
    /// Whether files that its undo point held have since been erased. The point goes once that erasure is final.
    #[serde(default)]
    pub is_erased: bool,
    /// Someone has asked to cancel it. It may take some seconds to stop, or finish first.
    #[serde(default)]
    pub is_cancelling: bool,
    #[serde(flatten)]
    pub progress: Progress,
}
