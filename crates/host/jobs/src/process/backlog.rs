//! Ends a command whose output is hardly taken, as while the cluster stalls. It may hold locks that its database's users wait for.

use std::{
    io::{self, PipeReader},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc::{RecvTimeoutError, SyncSender, sync_channel},
    },
    time::Duration,
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A backup whose upload stands still goes on reading slowly, so that the database keeps the connection. It takes less than this.
const PROGRESS_BYTES: usize = 8 << 20;
/// The wait is counted in so many steps, so that a pause of this whole process doesn't count.
const STEPS: u32 = 16;

/// Watches one pipe, until it is dropped.
pub struct Backlog {
    pub limit: Duration,
    /// Since the last report of `progress`.
    read_bytes: usize,
    progress: SyncSender<()>,
    has_given_up: Arc<AtomicBool>,
}

impl Backlog {
    /// Calls `give_up` if output has lain in the pipe for `limit` without progress, and its writer hasn't closed it.
    pub fn watch(
        pipe: &PipeReader,
        limit: Duration,
        give_up: impl FnOnce() + Send + 'static,
    ) -> io::Result<Self> {
        let (pipe, (progress, heard)) = (pipe.try_clone()?, sync_channel(1));
        let has_given_up = Arc::new(AtomicBool::new(false));
        let flag = has_given_up.clone();
        let watch = move || {
            let mut waited = 0;
            while waited <= STEPS {
                match heard.recv_timeout(limit / STEPS) {
                    Err(RecvTimeoutError::Disconnected) => return,
                    Err(RecvTimeoutError::Timeout) if has_waiting_output(&pipe) => waited += 1,
                    _ => waited = 0,
                }
            }
            flag.store(true, SeqCst);
            give_up();
        };
        std::thread::Builder::new().name("backlog".into()).spawn(watch)?;
        Ok(Self { limit, read_bytes: 0, progress, has_given_up })
    }

    /// Call it after each read, which asked for `wanted` bytes. If it returns false, the command may have been cut short.
    pub fn note_read(&mut self, read: usize, wanted: usize) -> bool {
        self.read_bytes += read;
        // A short read has emptied the pipe.
        if read < wanted || self.read_bytes >= PROGRESS_BYTES {
            self.read_bytes = 0;
            let _ = self.progress.try_send(());
        }
        !self.has_given_up.load(SeqCst)
    }
}

fn has_waiting_output(pipe: &PipeReader) -> bool {
    let mut polled = [PollFd::new(pipe, PollFlags::IN)];
    poll(&mut polled, Some(&Timespec::default())).is_ok() && polled[0].revents() == PollFlags::IN
}
