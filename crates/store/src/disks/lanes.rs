//! Separate queues for one disk, so that small requests wait neither for huge ones nor for maintenance.

use std::sync::Arc;

use cairn_core::Principal;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Up to this size, the seek or the sync is most of a request's cost.
const SMALL_BYTES: usize = 256 << 10;
/// How many requests of each lane may use the disk at once. That also bounds their buffers and threads.
const SMALL_AT_ONCE: usize = 64;
const LARGE_AT_ONCE: usize = 64;
const MAINTENANCE_AT_ONCE: usize = 4;

/// The right to use the disk, until it is dropped.
pub type Turn = OwnedSemaphorePermit;

pub struct Lanes {
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
    maintenance: Arc<Semaphore>,
}

impl Default for Lanes {
    fn default() -> Self {
        let [small, large, maintenance] = [SMALL_AT_ONCE, LARGE_AT_ONCE, MAINTENANCE_AT_ONCE]
            .map(|permits| Arc::new(Semaphore::new(permits)));
        Self { small, large, maintenance }
    }
}

impl Lanes {
    /// Waits for a turn at the disk.
    pub async fn enter(&self, peer: Principal, bytes: usize) -> Turn {
        match peer {
            _ if bytes <= SMALL_BYTES => turn(&self.small).await,
            Principal::Node(_) => self.enter_maintenance().await,
            _ => turn(&self.large).await,
        }
    }

    pub async fn enter_maintenance(&self) -> Turn {
        turn(&self.maintenance).await
    }
}

async fn turn(lane: &Arc<Semaphore>) -> Turn {
    lane.clone().acquire_owned().await.expect("a lane is never closed")
}
