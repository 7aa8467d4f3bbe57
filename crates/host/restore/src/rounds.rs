//! Decides when the drafts that have been written get their sync.
//!
//! Each sync of a file system costs a spinning disk a journal commit and a tour of its inodes and folders, however
//! little was written. So drafts gather in rounds, and each round has one sync. A round that ends while the disk is busy
//! shares the next sync with those after it, so a slow disk gets long rounds by itself. See `journal/safe-restores.md`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

/// Over a slow link, this bounds how late files get their names, and how much work a stop throws away.
const LONGEST_ROUND: Duration = Duration::from_secs(10);

/// The disk stands idle until a round ends. A spinning one takes a few times as long for this much as for a sync.
const ROUND_BYTES: u64 = 128 << 20;

pub struct Rounds {
    /// How many callers are waiting for the drafts. Every change of it ends a round.
    hurrying: watch::Sender<usize>,
    /// When the round began, the memory that its batches hold, and their content.
    current: Mutex<(Instant, usize, u64)>,
    most_bytes: usize,
}

/// While this lives, no draft waits for its round to end.
pub struct Hurry<'a>(&'a Rounds);

impl Rounds {
    pub fn new(most_bytes: usize) -> Self {
        Self { hurrying: watch::Sender::new(0), current: (Instant::now(), 0, 0).into(), most_bytes }
    }

    /// Counts a batch that has been started.
    pub fn add(&self, memory_bytes: usize, content_bytes: u64) {
        let (began, memory, content) = &mut *self.current.lock();
        (*memory, *content) = (*memory + memory_bytes, *content + content_bytes);
        if *memory >= self.most_bytes || *content >= ROUND_BYTES || began.elapsed() >= LONGEST_ROUND {
            (*began, *memory, *content) = (Instant::now(), 0, 0);
            drop(self.hurry());
        }
    }

    pub fn hurry(&self) -> Hurry<'_> {
        self.hurrying.send_modify(|count| *count += 1);
        Hurry(self)
    }

    /// No more batches will come, so nothing is gained by waiting.
    pub fn finish(&self) {
        self.hurrying.send_modify(|count| *count += 1);
    }

    pub async fn until_round_ends(&self) {
        let mut hurrying = self.hurrying.subscribe();
        if *hurrying.borrow_and_update() == 0 {
            let _ = hurrying.changed().await;
        }
    }
}

impl Drop for Hurry<'_> {
    fn drop(&mut self) {
        self.0.hurrying.send_modify(|count| *count -= 1);
    }
}
