//! A spot check that is made after its snapshot's commit, so that no other guest's snapshot waits for it.
//!
//! That snapshot's record says that the check is still due. Only a note in the cache says that it has been made since, and
//! a backup that finds no such note makes its check at once. So a lost cache or a stopped job never skips one.

use std::{collections::BTreeMap, fs, path::PathBuf};

use cairn_core::{Timestamp, envelope::Envelope};
use cairn_source::trust::SpotCheck;
use serde::{Deserialize, Serialize};

use super::blocks::Blocks;

const FORMAT: Envelope = Envelope { name: "note of a late spot check", magic: *b"CRLC", version: 1 };

/// Blocks of one disk, by the offset of their section.
pub type Unchecked = BTreeMap<u64, Blocks>;

#[derive(Serialize, Deserialize)]
struct Note {
    /// The time of the snapshot that has left the check.
    snapshot: Timestamp,
    /// The position that the check reaches. `None` is the snapshot's time.
    until: Option<Timestamp>,
    /// By the disks' names. It is empty once the check is made.
    disks: BTreeMap<String, Unchecked>,
}

/// What one pass knows of its parent's late check, and what it leaves of its own.
#[derive(Default)]
pub struct LateCheck {
    path: PathBuf,
    of_parent: Option<Note>,
    may_put_off: bool,
    /// It is written if the backup ends well.
    next: Option<Note>,
}

impl LateCheck {
    /// `recorded` is the position that the `parent` had when it was committed, if that was behind its time.
    pub fn open(path: PathBuf, parent: Timestamp, recorded: Option<Timestamp>) -> (Self, Option<Timestamp>) {
        let note = fs::read(&path).ok().and_then(|bytes| FORMAT.decode::<Note>(&bytes).ok());
        let of_parent = note.filter(|note| note.snapshot == parent);
        let reached = of_parent.as_ref().filter(|note| note.disks.is_empty()).map(|note| note.until);
        let may_put_off = reached.is_some() || recorded.is_none();
        (Self { path, of_parent, may_put_off, next: None }, reached.unwrap_or(recorded))
    }

    pub(super) fn may_put_off(&self) -> bool {
        self.may_put_off
    }

    /// What the parent has left to check.
    pub(super) fn due(&self) -> BTreeMap<String, Unchecked> {
        self.of_parent.as_ref().map(|note| note.disks.clone()).unwrap_or_default()
    }

    /// Leaves these blocks for later, and holds `check` where it began.
    pub(super) fn put_off(&mut self, check: &SpotCheck, disks: BTreeMap<String, Unchecked>) {
        self.next = Some(Note { snapshot: Timestamp(0), until: check.position_if_behind(), disks });
        check.hold();
    }

    /// All that was [due](Self::due) has been found unchanged.
    pub(super) fn note_made(&mut self) {
        self.next = self.of_parent.take().map(|note| Note { disks: BTreeMap::new(), ..note });
    }

    /// Follows the end of a backup, whose snapshot bears this `time` if it made one.
    pub fn close(&mut self, time: Timestamp) {
        let Some(mut note) = self.next.take() else { return };
        note.snapshot = if note.disks.is_empty() { note.snapshot } else { time };
        // A note that is torn fails its checksum, and so counts as none.
        if let Err(error) = fs::write(&self.path, FORMAT.encode(&note)) {
            tracing::debug!(%error, "the next backup will make this spot check");
        }
    }
}
