//! What the node knows of the shards that may be only in a journal, because their disk has failed to take them. No I/O.

use std::{collections::BTreeSet, ops::RangeBounds};

use cairn_core::ObjectId;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use super::health::{LOOK_EVERY, LOOKS_TO_GIVE_UP};

#[derive(Default)]
pub struct StrayJournals {
    /// Counts the events that may have left a journal behind.
    changes: watch::Sender<u64>,
    last_rescue: Mutex<Option<Rescue>>,
}

struct Rescue {
    /// As it began.
    changes: u64,
    left: BTreeSet<ObjectId>,
    unread_since: Option<Instant>,
}

impl StrayJournals {
    /// Call it before a disk's shards stop counting.
    pub fn note_change(&self) {
        self.changes.send_modify(|changes| *changes += 1);
    }

    pub fn changes(&self) -> u64 {
        *self.changes.borrow()
    }

    pub async fn until_changed_after(&self, seen: u64) {
        let _ = self.changes.subscribe().wait_for(|&changes| changes > seen).await;
    }

    /// A rescue that began after so many `changes` has `left` these shards in the journals that it could read.
    pub fn note_rescue(&self, changes: u64, left: BTreeSet<ObjectId>, has_read_all: bool) {
        let mut last = self.last_rescue.lock();
        let since = last.as_ref().and_then(|last| last.unread_since).unwrap_or_else(Instant::now);
        *last = Some(Rescue { changes, left, unread_since: (!has_read_all).then_some(since) });
    }

    /// A journal that can't be read gets the patience that a volume gets, and after that counts only for [`Self::are_all_read`].
    pub fn may_hold(&self, ids: impl RangeBounds<ObjectId>) -> bool {
        let changes = self.changes();
        self.last_rescue.lock().as_ref().is_none_or(|last| {
            last.changes != changes
                || last.left.range(ids).next().is_some()
                || last.unread_since.is_some_and(|since| since.elapsed() < LOOK_EVERY * LOOKS_TO_GIVE_UP)
        })
    }

    pub fn are_all_read(&self) -> bool {
        self.last_rescue.lock().as_ref().is_some_and(|last| last.unread_since.is_none())
    }
}
