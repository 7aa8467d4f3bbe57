//! How much room a node has, and who may use the last of it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::{Result, ensure};
use cairn_env::{Disk, Env};
use cairn_ledger::Replica;
use parking_lot::Mutex;

use crate::Shelf;

/// How often to ask the file system. In between, the shelf's own growth is allowed for.
const MEASURE_EVERY: Duration = Duration::from_millis(500);

pub struct Space {
    env: Env,
    disk: Arc<dyn Disk>,
    shelf: Arc<Shelf>,
    capacity_bytes: u64,
    /// What the file system last said, and what the shelf held then.
    measured: Mutex<(cairn_env::Space, u64)>,
    promised_bytes: Arc<AtomicU64>,
}

/// Room for a write under way.
pub struct Promise(Arc<AtomicU64>, u64);

impl Drop for Promise {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

/// What backups must leave, so that collection can copy chunks forward before it frees anything.
fn reserve_bytes(total_bytes: u64) -> u64 {
    (total_bytes / 4).min((256 << 20) + total_bytes / 500)
}

impl Space {
    pub async fn open(
        env: &Env,
        disk: Arc<dyn Disk>,
        shelf: Arc<Shelf>,
        capacity_bytes: Option<u64>,
    ) -> Result<Self> {
        let space = Self {
            env: env.clone(),
            disk,
            shelf,
            capacity_bytes: capacity_bytes.unwrap_or(u64::MAX),
            measured: Mutex::default(),
            promised_bytes: Arc::default(),
        };
        space.measure().await?;
        Ok(space)
    }

    /// Sets room aside for a write. Only maintenance may dig into the reserve.
    pub fn promise(&self, bytes: u64, is_maintenance: bool) -> Result<Promise> {
        let promised = self.promised_bytes.fetch_add(bytes, Relaxed);
        let promise = Promise(self.promised_bytes.clone(), bytes);
        let (free, reserve) = self.free_and_reserve();
        let free = free.saturating_sub(promised);
        // A backup's write may straddle the line, so that a node that refuses backups also reports as full.
        let fits = if is_maintenance { bytes <= free } else { reserve < free && bytes <= free - reserve / 2 };
        ensure!(fits, Full, "its disk is full");
        Ok(promise)
    }

    /// Updates the node's report, and says whether it is full.
    pub fn report(&self, replica: &Replica) -> bool {
        let ((free, reserve), used) = (self.free_and_reserve(), self.shelf.used_bytes());
        let is_full = free <= reserve;
        replica.report(|report| (report.used_bytes, report.free_bytes, report.full) = (used, free, is_full));
        is_full
    }

    pub async fn keep_reporting(&self, replica: &Replica) {
        loop {
            self.report(replica);
            tokio::time::sleep(MEASURE_EVERY).await;
            if let Err(error) = self.measure().await {
                tracing::warn!(%error, "can't measure the free space");
            }
        }
    }

    pub async fn measure(&self) -> Result<()> {
        let (disk, shelf) = (self.disk.clone(), self.shelf.clone());
        let measured =
            self.env.blocking(move || disk.space().map(|space| (space, shelf.used_bytes()))).await?;
        *self.measured.lock() = measured;
        Ok(())
    }

    fn free_and_reserve(&self) -> (u64, u64) {
        let ((disk, used_then), used) = (*self.measured.lock(), self.shelf.used_bytes());
        // The ledger and the index share the disk, and must be able to record that space was freed.
        let left_for_others = reserve_bytes(disk.total_bytes) / 4;
        let free = disk.free_bytes.saturating_sub(used.saturating_sub(used_then) + left_for_others);
        (
            free.min(self.capacity_bytes.saturating_sub(used)),
            reserve_bytes(disk.total_bytes.min(self.capacity_bytes)),
        )
    }
}
