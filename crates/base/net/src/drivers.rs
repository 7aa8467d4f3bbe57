//! The threads that drive a caller's connections.
//!
//! A backup runs on one thread, since most are over in milliseconds. That thread can encrypt and send only about a
//! gigabyte a second, so a backup that turns out large gets a few more for its bulk lane.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use cairn_env::OsRuntime;
use tokio::{
    runtime::{Builder, Handle, Runtime, RuntimeFlavor},
    task::AbortHandle,
};

use crate::budget::Lane;

/// By then new threads and handshakes cost under a hundredth of the work done.
const HEAVY_BYTES: usize = 32 << 20;
/// Reading, hashing and compressing cost about four times what sending does.
const CORES_A_THREAD: usize = 4;
const MOST_THREADS: usize = 4;

pub(crate) struct Drivers {
    own: Handle,
    traffic_bytes: AtomicUsize,
    more: OnceLock<Option<Runtime>>,
}

impl Drivers {
    pub fn current() -> Self {
        Self { own: Handle::current(), traffic_bytes: 0.into(), more: OnceLock::new() }
    }

    pub fn note_traffic(&self, bytes: usize) {
        if self.own.runtime_flavor() == RuntimeFlavor::CurrentThread
            && self.traffic_bytes.fetch_add(bytes, Relaxed) >= HEAVY_BYTES
        {
            let threads = (OsRuntime::count_cores() / CORES_A_THREAD).min(MOST_THREADS);
            let start = || Builder::new_multi_thread().worker_threads(threads).enable_all().build().ok();
            // A runtime panics if the system refuses its first thread, and we can do without it.
            let may_start = || thread::Builder::new().spawn(|| ()).is_ok_and(|probe| probe.join().is_ok());
            self.more.get_or_init(|| (threads > 0 && may_start()).then(start).flatten());
        }
    }

    pub fn has_more_threads(&self) -> bool {
        matches!(self.more.get(), Some(Some(_)))
    }

    pub fn spawn(&self, lane: Lane, drive: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        match (lane, self.more.get()) {
            (Lane::Bulk, Some(Some(more))) => more.spawn(drive),
            _ => self.own.spawn(drive),
        }
        .abort_handle()
    }
}

impl Drop for Drivers {
    fn drop(&mut self) {
        // This may run inside a task, where waiting for threads would panic.
        if let Some(more) = self.more.take().flatten() {
            more.shutdown_background();
        }
    }
}
