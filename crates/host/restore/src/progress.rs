//! What a restore tells its caller.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use cairn_core::{Error, Result, ensure, error};
use cairn_snapshot::read::{Difference, SnapshotPath, View};
use tokio::sync::watch;

const INTERRUPTED: &str = "interrupted; the restore is incomplete";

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
    /// Whether it has files aside that it has yet to put back or discard.
    pub(super) must_tidy: watch::Sender<bool>,
    /// All is restored, and the old files are going, so an interrupt comes too late.
    pub(super) is_whole: AtomicBool,
}

impl Progress {
    /// Has the restore finish the files that it is writing, remove its drafts, put back what it has set aside, and fail.
    pub fn interrupt(&self) {
        self.is_interrupted.send_replace(true);
    }

    /// For a pass that counts towards nothing, and is interrupted with this one.
    pub(super) fn uncounted(&self) -> Self {
        Self { is_interrupted: self.is_interrupted.clone(), ..Self::default() }
    }

    /// For a pass that begins anew.
    pub(super) fn reset(&self) {
        [&self.files, &self.bytes, &self.unchanged, &self.skipped, &self.deleted]
            .iter()
            .for_each(|it| it.store(0, Relaxed));
    }

    /// An interrupted restore is worth waiting for until then, however many files it has to put back.
    pub async fn until_tidy(&self) {
        let _ = self.must_tidy.subscribe().wait_for(|&must_tidy| !must_tidy).await;
        if self.is_whole.load(Relaxed) {
            std::future::pending().await
        }
    }

    pub(super) async fn until_interrupted(&self) {
        let _ = self.is_interrupted.subscribe().wait_for(|&is_interrupted| is_interrupted).await;
    }

    /// For work that only reads, and may wait long for the cluster.
    pub(super) async fn unless_interrupted<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            done = work => done,
            () = self.until_interrupted() => Err(error!(Interrupted, "{INTERRUPTED}")),
        }
    }

    pub fn ensure_wanted(&self) -> Result<()> {
        ensure!(!*self.is_interrupted.borrow() || self.is_whole.load(Relaxed), Interrupted, "{INTERRUPTED}");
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
    /// So many files that a killed restore had replaced or deleted are back, in this folder and below.
    PutBack(u64),
    /// It is a closed folder that a backup has saved, and is restored under this name.
    Renamed(Vec<u8>),
    /// It was replaced or deleted on a file system that can't tell whether a program has the old one open.
    ReplacedUnasked,
    /// The snapshot has it under the inode number of that path, and with other bytes.
    DiffersFrom(SnapshotPath),
}
