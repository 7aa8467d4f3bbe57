//! A stack of jobs, and threads that are started only as the work repays them.
//!
//! Most nightly backups take a few milliseconds, and hundreds may share a machine, so they stay on one thread.

use std::{
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use super::threads::{self, Condvar, Mutex, Scope};

/// A thread costs about 0.2 ms in stack, buffers and page faults.
const WORK_PER_THREAD: Duration = Duration::from_millis(2);
/// Estimates assume a warm page cache. A slow source shows only on the clock.
const WAIT_PER_THREAD: Duration = Duration::from_millis(200);
/// Threads that only wait need no core. Each is started after this many waits for a disk or a server.
const WAITS_PER_THREAD: u32 = 4;

/// How many threads may compute, and how many there may be if they wait for the source.
#[derive(Clone, Copy)]
pub struct Limits {
    pub busy: u32,
    pub waiting: u32,
}

pub struct Pool<J> {
    state: Mutex<State<J>>,
    wake: Condvar,
    limits: Limits,
    waits: AtomicU32,
    started: Instant,
    work_nanoseconds: AtomicU64,
}

struct State<J> {
    /// Last in, first out: the walk goes deep before wide, which bounds what is unfinished.
    jobs: Vec<J>,
    threads: u32,
    idle: u32,
}

/// One thread's handle on the pool.
pub struct Hand<'a, J> {
    pool: &'a Pool<J>,
    start_thread: &'a dyn Fn(),
}

impl<J: Send> Pool<J> {
    /// Runs `worker` on this thread and on any that are started, and returns when all have.
    pub fn run(first: J, limits: Limits, worker: impl Fn(Hand<J>) + Sync) {
        let pool = Self {
            state: Mutex::new(State { jobs: vec![first], threads: 1, idle: 0 }),
            wake: Condvar::new(),
            limits,
            waits: AtomicU32::new(0),
            started: Instant::now(),
            work_nanoseconds: AtomicU64::new(0),
        };
        threads::scope(|scope| pool.work(scope, &worker));
    }

    fn work<'s>(&'s self, scope: &'s Scope<'s, '_>, worker: &'s (impl Fn(Hand<J>) + Sync)) {
        let start_thread = || {
            if !threads::spawn(scope, move || self.work(scope, worker)) {
                self.state.lock().threads -= 1;
            }
        };
        worker(Hand { pool: self, start_thread: &start_thread });
    }
}

impl<J> Pool<J> {
    fn wants_more_than(&self, threads: u32) -> bool {
        let is_busy = || {
            Duration::from_nanos(self.work_nanoseconds.load(Relaxed)) >= WORK_PER_THREAD * threads
                || self.started.elapsed() >= WAIT_PER_THREAD * threads
        };
        threads < self.limits.busy && is_busy()
            || threads < self.limits.waiting && self.waits.load(Relaxed) / WAITS_PER_THREAD >= threads
    }
}

impl<J> Hand<'_, J> {
    /// Notes that this thread has waited for a source that could serve more threads at once.
    pub fn note_wait(&self) {
        self.pool.waits.fetch_add(1, Relaxed);
    }

    /// Notes about how long the work that this thread is starting will take.
    pub fn expect(&self, nanoseconds: u64) {
        self.pool.work_nanoseconds.fetch_add(nanoseconds, Relaxed);
    }

    pub fn push(&self, job: J) {
        let pool = self.pool;
        let mut state = pool.state.lock();
        state.jobs.push(job);
        if state.idle > 0 {
            drop(state);
            pool.wake.notify_one();
        } else if pool.wants_more_than(state.threads) {
            state.threads += 1;
            drop(state);
            (self.start_thread)();
        }
    }

    /// `None` once no job is left and no thread could push one.
    pub fn pop(&self) -> Option<J> {
        let mut state = self.pool.state.lock();
        state.idle += 1;
        loop {
            if let Some(job) = state.jobs.pop() {
                state.idle -= 1;
                return Some(job);
            }
            if state.idle == state.threads {
                self.pool.wake.notify_all();
                return None;
            }
            state = threads::wait(&self.pool.wake, state);
        }
    }
}
