//! Decides when the drafts that have been written get their sync.
//!
//! Each sync of a file system costs a spinning disk a journal commit and a tour of its inodes and folders, however
//! little was written. So drafts gather in rounds, and each round has one sync. See `journal/safe-restores.md`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

/// Over a slow link, this bounds how late files get their names, and how much work a stop throws away.
const LONGEST_ROUND: Duration = Duration::from_secs(10);

pub struct Rounds {
    /// How many callers are waiting for the drafts. Every change of it ends a round.
    hurrying: watch::Sender<usize>,
    /// When the round began, and the memory that its batches hold.
    current: Mutex<(Instant, usize)>,
    most_bytes: usize,
}

/// While this lives, no draft waits for its round to end.
pub struct Hurry<'a>(&'a Rounds);

impl Rounds {
    pub fn new(most_bytes: usize) -> Self {
        Self { hurrying: watch::Sender::new(0), current: (Instant::now(), 0).into(), most_bytes }
    }

    /// Counts a batch that has been started.
    pub fn add(&self, memory_bytes: usize) {
        let (began, bytes) = &mut *self.current.lock();
        *bytes += memory_bytes;
        if *bytes >= self.most_bytes || began.elapsed() >= LONGEST_ROUND {
            (*began, *bytes) = (Instant::now(), 0);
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
