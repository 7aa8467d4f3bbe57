//! The shards that wait for each disk, so that a writer can tell a busy node from a stuck one.
//!
//! When hosts send faster than the disks write, nearly the whole backlog gathers at whichever disk is slowest, if only
//! by a little. Its node then answers seconds after its peers, though nothing is wrong with it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use cairn_core::{ObjectId, Principal, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Store;
use crate::{
    disks::LoadedDisk,
    messages::{AskProgress, Progress},
};

#[derive(Default)]
pub struct Queues(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    last_ticket: u64,
    /// By ticket, and so oldest first.
    shards: BTreeMap<u64, Queued>,
    /// When each disk last stored a shard.
    last_stored: Vec<(Weak<LoadedDisk>, Instant)>,
}

struct Queued {
    object: ObjectId,
    disk: Arc<LoadedDisk>,
    since: Instant,
    stored_meanwhile: u32,
}

/// A shard's place in a queue, until this is dropped.
pub struct Ticket<'a>(&'a Queues, u64);

impl Queues {
    pub fn join(&self, disk: &Arc<LoadedDisk>, object: ObjectId) -> Ticket<'_> {
        let (waiting, now) = (&mut *self.0.lock(), Instant::now());
        waiting.last_ticket += 1;
        let queued = Queued { object, disk: disk.clone(), since: now, stored_meanwhile: 0 };
        waiting.shards.insert(waiting.last_ticket, queued);
        Ticket(self, waiting.last_ticket)
    }
}

impl Ticket<'_> {
    pub fn note_stored(self) {
        let Waiting { shards, last_stored, .. } = &mut *self.0.0.lock();
        let disk = Arc::downgrade(&shards[&self.1].disk);
        for queued in shards.values_mut().filter(|queued| Arc::as_ptr(&queued.disk) == disk.as_ptr()) {
            queued.stored_meanwhile += 1;
        }
        last_stored.retain(|(other, _)| other.strong_count() > 0 && !other.ptr_eq(&disk));
        last_stored.push((disk, Instant::now()));
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.0.0.lock().shards.remove(&self.1);
    }
}

impl Store {
    pub(super) async fn progress(
        self: Arc<Self>,
        peer: Principal,
        AskProgress(object): AskProgress,
    ) -> Result<Option<Progress>> {
        self.admit(peer)?;
        let Waiting { shards, last_stored, .. } = &*self.queues.0.lock();
        let queued = shards.values().find(|queued| queued.object == object).or(shards.values().next());
        Ok(queued.map(|queued| Progress {
            waited: queued.since.elapsed(),
            stored_meanwhile: queued.stored_meanwhile,
            idle: last_stored
                .iter()
                .find(|(disk, _)| disk.as_ptr() == Arc::as_ptr(&queued.disk))
                .map(|(_, at)| at.elapsed()),
        }))
    }
}
