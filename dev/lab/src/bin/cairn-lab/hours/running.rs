//! How machines run their commands: all at once, on two cores each, and again after a failure.

use std::thread::{ScopedJoinHandle, scope};

use anyhow::Result;
use cairn_lab::harness::Finished;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const MOST_FAILURES: u64 = 2;

/// Gives each item a thread. It and its processes keep to the two cores that go with the machine's number.
pub fn on_two_cores_each<T: Send, R: Send>(
    items: impl Iterator<Item = (usize, T)>,
    job: impl Fn(T) -> Result<Vec<R>> + Sync,
) -> Result<Vec<R>> {
    let allowed = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    let pinned = &|machine: usize, item| {
        let mut pair = CpuSet::new();
        (0..2).for_each(|core| pair.set(cores[(2 * machine + core) % cores.len()]));
        sched_setaffinity(None, &pair)?;
        job(item)
    };
    scope(|scope| {
        let threads = Vec::from_iter(items.map(|(machine, item)| scope.spawn(move || pinned(machine, item))));
        Ok(threads.into_iter().map(join).collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    })
}

pub fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().expect("a thread panicked")
}

/// Runs a command until it exits 0, and gives up after a few failures. It prints those, and returns their number.
pub fn persist(mut run: impl FnMut() -> Result<Finished>) -> Result<(Finished, u64)> {
    let mut failures = 0;
    loop {
        match run()?.ok() {
            Err(error) if failures < MOST_FAILURES => eprintln!("trying again, since {error}"),
            outcome => return Ok((outcome?, failures)),
        }
        failures += 1;
    }
}
