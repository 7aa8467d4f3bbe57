//! The writes that are under way on one disk. Its room, its choice for the next shard, and what writers are told of its
//! progress are all read from here.
//!
//! When hosts send faster than the disks write, nearly the whole backlog gathers at whichever disk is slowest, if only
//! by a little. Its node then answers seconds after its peers, though nothing is wrong with it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::ObjectId;
use cairn_store_client::messages::Progress;
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub struct Backlog(Arc<Mutex<Writes>>);

#[derive(Default)]
struct Writes {
    /// By number, and so oldest first.
    waiting: BTreeMap<u64, Write>,
    last_number: u64,
    bytes: u64,
    stored: u32,
    last_stored: Option<Instant>,
}

struct Write {
    /// `None` if no writer waits for it, as for a repair.
    awaited: Option<ObjectId>,
    since: Instant,
    stored_before: u32,
}

/// Room for one write, and its place in the backlog, until this is dropped.
pub struct Promise {
    all: Arc<Mutex<Writes>>,
    number: u64,
    bytes: u64,
}

impl Backlog {
    pub fn add(&self, bytes: u64, awaited: Option<ObjectId>) -> Promise {
        let all = &mut *self.0.lock();
        (all.bytes, all.last_number) = (all.bytes + bytes, all.last_number + 1);
        all.waiting
            .insert(all.last_number, Write { awaited, since: Instant::now(), stored_before: all.stored });
        Promise { all: self.0.clone(), number: all.last_number, bytes }
    }

    pub fn note_stored(&self) {
        let all = &mut *self.0.lock();
        (all.stored, all.last_stored) = (all.stored.wrapping_add(1), Some(Instant::now()));
    }

    pub fn bytes(&self) -> u64 {
        self.0.lock().bytes
    }

    /// Of the writes that a writer waits for. The others may be waiting for company.
    pub fn longest_wait(&self) -> Duration {
        self.progress(|_| true).map(|progress| progress.waited).unwrap_or_default()
    }

    /// That of the oldest write of a writer's object that `matches`.
    pub fn progress(&self, matches: impl Fn(ObjectId) -> bool) -> Option<Progress> {
        let all = self.0.lock();
        all.waiting.values().find(|write| write.awaited.is_some_and(&matches)).map(|write| Progress {
            waited: write.since.elapsed(),
            stored_meanwhile: all.stored.wrapping_sub(write.stored_before),
            idle: all.last_stored.map(|at| at.elapsed()),
        })
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        let mut all = self.all.lock();
        all.bytes -= self.bytes;
        all.waiting.remove(&self.number);
    }
}
