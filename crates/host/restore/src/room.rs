//! Keeps the drafts that wait for their names within the target's free space, since an old file goes only at the rename.

use std::sync::Arc;

use tokio::sync::watch;

use super::{plan::Batch, rounds::Rounds};

/// What the last block of a file may leave unused.
const BLOCK_BYTES: u64 = 4096;

/// The bytes of the batches that have been started and not yet published.
#[derive(Default)]
pub struct Room(Arc<watch::Sender<u64>>);

/// A batch's share of those.
pub struct Taken(Arc<watch::Sender<u64>>, u64);

impl Room {
    /// Waits until the batch fits beside the others, or is alone. Half of the `free_bytes` are left to other programs.
    pub async fn take(&self, batch: &Batch, free_bytes: u64, rounds: &Rounds) -> Taken {
        let bytes = batch.content_bytes + batch.writes.len() as u64 * BLOCK_BYTES;
        let fits = |taken: &u64| *taken == 0 || taken + bytes <= free_bytes / 2;
        if !fits(&self.0.borrow()) {
            let _hurry = rounds.hurry();
            let _ = self.0.subscribe().wait_for(fits).await;
        }
        self.0.send_modify(|taken| *taken += bytes);
        Taken(self.0.clone(), bytes)
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        self.0.send_modify(|taken| *taken -= self.1);
    }
}
