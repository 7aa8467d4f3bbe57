//! What must reach the disk, and what has. One write is under way at a time, and the next takes all that
//! gathered meanwhile.

use cairn_core::NodeId;
use serde::{Deserialize, Serialize};

use super::{Protocol, Role};
use crate::log::{Entry, EntryId, Index, Log, Snapshot, Term};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub term: Term,
    pub vote: Option<NodeId>,
    /// False from an empty or damaged disk until the node has caught up. Only a witness helps another voter
    /// to restart.
    pub is_witness: bool,
}

/// Replaces the standing, and whatever follows `previous` in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub standing: Standing,
    /// A lower bound, which lets a restarted node apply entries before it hears from a leader.
    pub commit: Index,
    pub previous: EntryId,
    pub entries: Vec<Entry>,
}

pub struct Write {
    /// To be saved before the record.
    pub snapshot: Option<Snapshot>,
    /// The record replaces all earlier ones.
    pub is_afresh: bool,
    pub record: Record,
}

/// What a node starts from. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Saved {
    pub standing: Standing,
    pub log: Log,
    pub commit: Index,
}

impl Saved {
    /// The records may begin before the snapshot, or be of a log that the snapshot superseded.
    pub fn replay(snapshot: Snapshot, records: impl IntoIterator<Item = Record>) -> Self {
        let base = snapshot.last;
        let mut saved = Self { log: Log::new(snapshot), ..Self::default() };
        let mut is_attached = false;
        for Record { standing, commit, previous, entries } in records {
            (saved.standing, saved.commit) = (standing, commit);
            if previous.index <= base.index {
                let at_base = (base.index - previous.index).checked_sub(1);
                let term = at_base.map_or(Some(previous.term), |at| entries.get(at as usize).map(|e| e.term));
                is_attached = term == Some(base.term);
                saved.log.truncate(base.index + 1);
            } else if is_attached && saved.log.holds(previous) {
                saved.log.truncate(previous.index + 1);
            } else {
                // The snapshot that this record builds on is gone, or newer than a whole stale log.
                saved.standing.is_witness &= commit <= base.index;
                is_attached = false;
            }
            if is_attached {
                for entry in entries.into_iter().skip(base.index.saturating_sub(previous.index) as usize) {
                    saved.log.push(entry);
                }
            }
        }
        let last = saved.log.last();
        saved.commit = if is_attached { saved.commit.clamp(base.index, last.index) } else { base.index };
        if saved.standing.term < last.term {
            saved.standing = Standing { term: last.term, vote: None, ..saved.standing };
        }
        saved
    }
}

/// The number of a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Barrier(u64);

#[derive(Default)]
pub(super) struct Saving {
    started: u64,
    finished: u64,
    is_writing: bool,
    is_dirty: bool,
    standing_barrier: Barrier,
    is_afresh: bool,
    has_new_snapshot: bool,
    /// The log up to here has been handed to the disk.
    written: Index,
    /// The log up to here is durable.
    pub synced: Index,
}

impl Saving {
    /// What was read at start may have been only in the page cache, so the first write repeats it all.
    pub fn new(has_state: bool) -> Self {
        let mut saving = Self { is_afresh: true, ..Self::default() };
        if has_state {
            saving.standing_changed();
        }
        saving
    }

    pub fn standing_changed(&mut self) {
        self.is_dirty = true;
        self.standing_barrier = self.full_barrier();
    }

    pub fn log_changed(&mut self, first: Index) {
        self.is_dirty = true;
        self.written = self.written.min(first - 1);
        self.synced = self.synced.min(first - 1);
    }

    pub fn snapshot_received(&mut self) {
        self.has_new_snapshot = true;
        self.log_changed(1);
        self.start_afresh();
    }

    pub fn start_afresh(&mut self) {
        (self.is_dirty, self.is_afresh) = (true, true);
    }

    pub fn standing_barrier(&self) -> Barrier {
        self.standing_barrier
    }

    pub fn full_barrier(&self) -> Barrier {
        Barrier(self.started + u64::from(self.is_dirty))
    }

    pub fn is_standing_saved(&self) -> bool {
        self.standing_barrier.0 <= self.finished
    }
}

impl Protocol {
    pub fn is_saved(&self, barrier: Barrier) -> bool {
        barrier.0 <= self.saving.finished
    }

    pub fn has_write(&self) -> bool {
        self.saving.is_dirty && !self.saving.is_writing
    }

    pub fn poll_write(&mut self) -> Option<Write> {
        if !self.has_write() {
            return None;
        }
        let Self { saving, log, .. } = self;
        let is_afresh = std::mem::take(&mut saving.is_afresh);
        let previous = match is_afresh {
            true => log.snapshot().last,
            false => log.id_at(saving.written).expect("whatever shortens the log starts it afresh"),
        };
        let entries = log.entries_from(previous.index + 1).cloned().collect();
        let snapshot = std::mem::take(&mut saving.has_new_snapshot).then(|| log.snapshot().clone());
        (saving.is_dirty, saving.is_writing, saving.written) = (false, true, log.last().index);
        saving.started += 1;
        let record = Record { standing: self.standing, commit: self.commit, previous, entries };
        Some(Write { snapshot, is_afresh, record })
    }

    pub fn handle_written(&mut self) {
        let saving = &mut self.saving;
        (saving.is_writing, saving.finished, saving.synced) = (false, saving.started, saving.written);
        self.advance_commit();
    }

    /// Nothing in a file can be trusted after a failed sync, so the next write repeats everything in new files.
    pub fn handle_write_failure(&mut self) {
        self.saving.is_writing = false;
        self.saving.has_new_snapshot = true;
        self.saving.start_afresh();
        self.handle_hung_write();
    }

    /// A node that can't save neither leads nor follows. The write may still end either way.
    pub fn handle_hung_write(&mut self) {
        if !matches!(self.role, Role::Restarted(_)) {
            self.follow(None);
        }
    }
}
