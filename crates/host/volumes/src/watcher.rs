//! A thread that keeps an eye on a snapshot's room, whatever the job is waiting for.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use cairn_core::{Context, Result};

/// How much of a pool or file system may be in use while Cairn has a snapshot there.
pub const LIMIT_PERCENT: u64 = 95;
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Dropping it ends the thread, and waits for that.
pub struct Watcher(Option<(mpsc::Sender<()>, JoinHandle<bool>)>);

impl Watcher {
    /// Calls `look` until it says that it is done.
    pub fn start(mut look: impl FnMut() -> bool + Send + 'static) -> Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let watch = move || {
            while stopped.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
                if look() {
                    return true;
                }
            }
            false
        };
        let thread =
            thread::Builder::new().spawn(watch).context(|| "can't watch the room for its snapshot")?;
        Ok(Self(Some((stop, thread))))
    }

    /// Returns whether `look` had said that it is done.
    pub fn end(&mut self) -> bool {
        self.0.take().is_some_and(|(stop, thread)| {
            drop(stop);
            thread.join().unwrap_or_default()
        })
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.end();
    }
}
