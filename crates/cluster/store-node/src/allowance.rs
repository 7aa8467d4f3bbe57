//! Bounds on the memory that rebuilding shards takes.

use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::unconstrained,
};

/// The shards that a node reads at once for rebuilds, for each of its disks. Its peers do the same, so each disk's queue is full
/// enough to shorten its seeks.
const SOURCES_MEBIBYTES_PER_DISK: u32 = 64;
const SOURCES_MEBIBYTES: (u32, u32) = (96, 768);

/// A bound on the shards in memory. Each counts as a mebibyte at least, since a seek costs as much.
pub struct Allowance {
    mebibytes: u32,
    left: Semaphore,
}

impl Allowance {
    pub fn new(mebibytes: u32) -> Self {
        Self { mebibytes, left: Semaphore::new(mebibytes as usize) }
    }

    /// Callers are served in order. One that needs more than the whole runs alone.
    pub async fn take(&self, shards: u32, payload_len: u32) -> SemaphorePermit<'_> {
        let mebibytes = shards * (payload_len.saturating_add(1 << 19) >> 20).max(1);
        // A task that has used up its turn would otherwise not get in line until later, and in any order.
        unconstrained(self.left.acquire_many(mebibytes.min(self.mebibytes)))
            .await
            .expect("it is never closed")
    }
}

/// The room for the shards that rebuilds read. Urgent ones have their own, since the others give way to backups.
pub struct Sources(pub [Allowance; 2]);

impl Sources {
    pub fn new(disks: usize) -> Self {
        let (least, most) = SOURCES_MEBIBYTES;
        let mebibytes = (disks as u32 * SOURCES_MEBIBYTES_PER_DISK).clamp(least, most);
        Self(std::array::from_fn(|_| Allowance::new(mebibytes)))
    }
}
