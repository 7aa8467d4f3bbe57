//! What a restore tells its caller.

use std::sync::atomic::AtomicU64;

use cairn_core::{Error, Result, ensure};
use tokio::sync::watch;

use crate::read::{Difference, SnapshotPath, View};

/// What a restore has done so far. Other threads may watch it.
#[derive(Default)]
pub struct Progress {
    /// Everything but folders.
    pub files: AtomicU64,
    pub bytes: AtomicU64,
    /// Those of `files` that the target had already.
    pub unchanged: AtomicU64,
    /// Files that stay as they are, because of [`Overwrite`](super::Overwrite).
    pub skipped: AtomicU64,
    /// Files and folders.
    pub deleted: AtomicU64,
    is_interrupted: watch::Sender<bool>,
}

impl Progress {
    /// Has the restore finish the files that it is writing, remove its drafts, and fail.
    pub fn interrupt(&self) {
        self.is_interrupted.send_replace(true);
    }

    /// For a pass that counts towards nothing, and is interrupted with this one.
    pub(super) fn aside(&self) -> Self {
        Self { is_interrupted: self.is_interrupted.clone(), ..Self::default() }
    }

    pub(super) async fn until_interrupted(&self) {
        let _ = self.is_interrupted.subscribe().wait_for(|&is_interrupted| is_interrupted).await;
    }

    pub fn ensure_wanted(&self) -> Result<()> {
        ensure!(!*self.is_interrupted.borrow(), Interrupted, "interrupted; the restore is incomplete");
        Ok(())
    }
}

/// Something that wasn't restored, or not in full.
pub struct Problem {
    pub path: SnapshotPath,
    pub error: Error,
}

pub enum Notice {
    Problem(Problem),
    /// What a dry run would change.
    Planned(Difference),
    /// It isn't restored, since in the target it is the same as its origin, which is excluded.
    TwinOfExcluded(View),
    Remark(SnapshotPath, Remark),
}

/// Something that the user should know of a path, and that is no failure.
pub enum Remark {
    /// The restore leaves it, for this reason.
    Left(&'static str),
    /// It was a log of another database, and has this name now.
    SetAside(Vec<u8>),
    /// It was replaced on a file system that can't tell whether a program has the old one open.
    ReplacedUnasked,
    /// The snapshot has it under the inode number of that path, and with other bytes.
    DiffersFrom(SnapshotPath),
}
