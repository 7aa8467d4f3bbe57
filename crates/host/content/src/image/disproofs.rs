//! The disks whose bitmaps have been found to miss a change, and that no snapshot has read whole since.
//!
//! The whole read that follows a find may be stopped, and the next spot check may take another share. So a find is noted in the
//! cache at once. If the cache is lost, the last record still has the spot check that made the find as due.

use std::{collections::BTreeMap, fs, path::PathBuf};

use cairn_core::envelope::Envelope;
use parking_lot::Mutex;

use super::Reason;

const FORMAT: Envelope = Envelope { name: "note of disproved bitmaps", magic: *b"CRDB", version: 1 };

#[derive(Default)]
pub struct Disproofs {
    /// `None` for a backup that must leave no note.
    path: Option<PathBuf>,
    /// By the disks' names.
    reasons: Mutex<BTreeMap<String, Reason>>,
    /// Those that this pass has found.
    fresh: Mutex<Vec<String>>,
}

impl Disproofs {
    pub fn open(path: PathBuf, is_read_only: bool) -> Self {
        let reasons = fs::read(&path).ok().and_then(|bytes| FORMAT.decode(&bytes).ok()).unwrap_or_default();
        Self { path: (!is_read_only).then_some(path), reasons: Mutex::new(reasons), fresh: Mutex::default() }
    }

    pub(super) fn of(&self, disk: &str) -> Option<Reason> {
        self.reasons.lock().get(disk).copied()
    }

    /// Ignores a reason that says nothing of the bitmap.
    pub(super) fn note(&self, disk: &str, reason: Reason) {
        if matches!(reason, Reason::UnmarkedZeros | Reason::UnmarkedEnd | Reason::ChangeMissed) {
            let mut reasons = self.reasons.lock();
            reasons.insert(disk.into(), reason);
            self.write(&reasons);
            self.fresh.lock().push(disk.into());
        }
    }

    /// The disks weren't held still, so this pass's finds may be false. They are still read whole, but not flagged.
    pub(super) fn doubt_fresh(&self) {
        let mut reasons = self.reasons.lock();
        for disk in self.fresh.lock().drain(..) {
            reasons.insert(disk, Reason::NoBitmap);
            self.write(&reasons);
        }
    }

    /// The new snapshot has either read a noted disk whole, or lacks it.
    pub fn note_commit(&self) {
        if let Some(path) = &self.path {
            fs::remove_file(path).ok();
        }
    }

    fn write(&self, reasons: &BTreeMap<String, Reason>) {
        if let Some(Err(error)) = self.path.as_ref().map(|path| fs::write(path, FORMAT.encode(reasons))) {
            tracing::warn!(%error, "can't note that a bitmap has missed a change; if this backup fails, give the next --force");
        }
    }
}
