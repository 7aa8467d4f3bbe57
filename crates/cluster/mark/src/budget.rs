//! Long steps stop part way, so that the coordinator can take a bookmark, and are then performed again.

use std::{
    iter,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
    vec,
};

use tokio::time::Instant;

/// For a run that takes no bookmarks.
pub const ENDLESS: Duration = Duration::MAX;

/// One worker's time for one step.
pub struct Budget {
    began: Instant,
    length: Duration,
    has_worked: AtomicBool,
}

impl Budget {
    pub fn new(length: Duration) -> Self {
        Self { began: Instant::now(), length, has_worked: false.into() }
    }

    /// Whether to begin another piece of work. The first is always allowed, so every step gets somewhere.
    pub fn allows_more(&self) -> bool {
        !self.has_worked.swap(true, Relaxed) || self.began.elapsed() < self.length
    }

    /// Takes pieces for as long as more are allowed. The others stay in `pieces`.
    pub fn ration<T>(&self, pieces: &mut vec::IntoIter<T>) -> impl Iterator<Item = T> {
        iter::from_fn(move || if pieces.len() > 0 && self.allows_more() { pieces.next() } else { None })
    }
}
