//! How many backups may run, and which have been stopped (rule 32). The leader keeps the queue of those that wait.
//!
//! # Rule 32: Backups wait for their turn
//!
//! The ledger opens no backup beyond the policy's limit, unless its host is too old to wait. The leader's queue is
//! outside the log. The stalest series goes first, and first backups get only half of the places while others wait. A
//! backup that was stopped never begins another pass.

use cairn_core::{Error, WriterId, error};

use super::{Ledger, Writer};

/// A host that was paused must still hear why its writer is closed, or it would begin again. So a stop is
/// remembered after its writer has settled, until this many later ones.
const STOPS_REMEMBERED: usize = 4096;

/// Unlike a fence, this makes no host try again.
pub fn stopped() -> Error {
    error!(
        Stopped,
        "the admin stopped this backup with `cairn host stop`; the next one reuses what was uploaded"
    )
}

impl Ledger {
    pub fn running_backups(&self) -> impl Iterator<Item = &Writer> {
        self.writers().filter(|writer| writer.is_running_backup())
    }

    /// The same in figures, which take no pass over them.
    pub fn running(&self) -> super::RunningBackups {
        self.writers.running
    }

    /// How many more backups may begin now.
    pub fn free_places(&self) -> usize {
        match self.settings().policy.max_backups {
            0 => usize::MAX,
            places => (places as usize).saturating_sub(self.running().count),
        }
    }

    pub fn is_stopped(&self, writer: WriterId) -> bool {
        self.stopped.contains(&writer)
    }

    pub(super) fn stop(&mut self, writers: &[WriterId]) {
        for &id in writers {
            if self.writer(id).is_some_and(Writer::is_backup) {
                self.stopped.insert(id);
            }
        }
        let settled: Vec<_> = self.stopped.iter().copied().filter(|&id| self.is_settled(id)).collect();
        settled.iter().rev().skip(STOPS_REMEMBERED).for_each(|id| _ = self.stopped.remove(id));
    }
}
