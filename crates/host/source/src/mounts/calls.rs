//! Knows which file each thread is asking a server about, and since when. A server may answer all but one request.

use std::{
    cell::RefCell,
    io,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashSet;

thread_local!(static CURRENT: RefCell<Weak<Attention>> = const { RefCell::new(Weak::new()) });

#[derive(Default)]
pub struct Calls {
    subjects: Mutex<Vec<Weak<Attention>>>,
    /// These aren't asked about again.
    hung: RwLock<FxHashSet<PathBuf>>,
    /// It spares the walk's threads that lock, which they would share for each name.
    has_any_hung: AtomicBool,
}

struct Attention {
    path: Box<dyn Fn() -> PathBuf + Send + Sync>,
    waits_since: Mutex<Option<Instant>>,
}

/// While it lives, the thread's [`timed`] calls are about one file.
pub struct Subject(
    #[expect(dead_code, reason = "it is held to keep the weak references alive")] Arc<Attention>,
);

impl Calls {
    pub fn attend(&self, path: impl Fn() -> PathBuf + Send + Sync + 'static) -> Subject {
        let attention = Arc::new(Attention { path: Box::new(path), waits_since: Mutex::default() });
        CURRENT.set(Arc::downgrade(&attention));
        let mut subjects = self.subjects.lock();
        subjects.retain(|subject| subject.strong_count() > 0);
        subjects.push(Arc::downgrade(&attention));
        Subject(attention)
    }

    pub fn ensure_not_hung(&self, path: impl Fn() -> PathBuf) -> io::Result<()> {
        if !self.has_any_hung.load(Relaxed) || !self.hung.read().contains(&path()) {
            return Ok(());
        }
        Err(io::Error::new(
            io::ErrorKind::TimedOut,
            "its server doesn't answer for it; mend that, or exclude it",
        ))
    }

    /// The files that have kept a thread waiting for `limit`. If there are any, the pass must be given up.
    pub(super) fn take_hung(&self, limit: Duration) -> Vec<PathBuf> {
        let subjects: Vec<_> = self.subjects.lock().iter().filter_map(Weak::upgrade).collect();
        let is_hung =
            |it: &&Arc<Attention>| it.waits_since.lock().is_some_and(|since| since.elapsed() >= limit);
        let paths: Vec<_> = subjects.iter().filter(is_hung).map(|subject| (subject.path)()).collect();
        self.hung.write().extend(paths.iter().cloned());
        self.has_any_hung.fetch_or(!paths.is_empty(), Relaxed);
        paths
    }

    /// For when a pass is given up, and its threads are left behind.
    pub(super) fn forget_threads(&self) {
        self.subjects.lock().clear();
    }
}

/// Makes a system call that a server may hold up.
pub fn timed<T>(call: impl FnOnce() -> T) -> T {
    let Some(attention) = CURRENT.with_borrow(Weak::upgrade) else { return call() };
    *attention.waits_since.lock() = Some(Instant::now());
    let answer = call();
    *attention.waits_since.lock() = None;
    answer
}
