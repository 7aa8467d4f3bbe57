//! All that the [`pool`](super::pool) and the [`assembly`](super::assembly) use of threads and locks, with
//! their one limit. The test of their schedules compiles them a second time, against stand-ins for these.

pub use std::thread::{Scope, scope};

use parking_lot::MutexGuard;
pub use parking_lot::{Condvar, Mutex};

/// How far the runs of a directory may get ahead of one that is slow. It bounds what waits in memory.
pub const MOST_RUNS_AHEAD: u64 = 128;

/// Returns whether the system had a thread to give.
pub fn spawn<'s>(scope: &'s Scope<'s, '_>, work: impl FnOnce() + Send + 's) -> bool {
    std::thread::Builder::new().spawn_scoped(scope, work).is_ok()
}

pub fn wait<'m, T>(condition: &Condvar, mut guard: MutexGuard<'m, T>) -> MutexGuard<'m, T> {
    condition.wait(&mut guard);
    guard
}
