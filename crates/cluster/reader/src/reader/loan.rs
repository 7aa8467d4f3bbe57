//! Memory that a long read borrows while the nodes are slow to answer.
//!
//! A read goes no faster than the bytes that it has asked for, divided by the time that the nodes take. Its own window has room for
//! one or two packs on two cores, and a disk that is syncing backups keeps each waiting. See `journal/restores-in-the-window.md`.

use std::{ops::Range, sync::Arc, time::Duration};

use cairn_env::Env;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// An idle spinning disk answers sooner. Later answers mean a slow link, on which more reads would only delay the first.
const WORTH_A_LOAN: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(4);
/// A byte that is on its way takes up to this many, by the peaks that were measured.
const COST_PER_BYTE: usize = 2;

/// What a read has taken from the process's spare memory. It keeps that until it ends.
pub struct Loan {
    spare: Arc<Semaphore>,
    taken: Claim,
    /// A permit for each byte that it may have on its way for that, and hasn't.
    pub free: Arc<Semaphore>,
}

impl Loan {
    pub fn new(env: &Env) -> Self {
        // A host with one core may have little more memory than a read's own.
        let spare = if env.cores() > 1 { env.spare_memory().0 } else { Semaphore::new(0).into() };
        Self { taken: Claim::on(spare.clone()), spare, free: Semaphore::new(0).into() }
    }

    /// Notes a visit that the read has had to wait for. It returns by how much the loan has grown.
    pub fn note_awaited(&mut self, bytes: usize, took: Duration) -> usize {
        let more = (2 * bytes).min(self.spare.available_permits() / COST_PER_BYTE);
        if !WORTH_A_LOAN.contains(&took) || !self.taken.resize(self.taken.bytes() + more * COST_PER_BYTE) {
            return 0;
        }
        self.free.add_permits(more);
        more
    }
}

/// A part of a pool that has a permit for each byte.
pub struct Claim(OwnedSemaphorePermit);

impl Claim {
    /// It is empty at first.
    pub fn on(pool: Arc<Semaphore>) -> Self {
        Self(pool.try_acquire_many_owned(0).expect("a pool is never closed"))
    }

    fn bytes(&self) -> usize {
        self.0.num_permits()
    }

    /// It stays as it is, and returns false, if the pool has too little.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let Some(more) = bytes.checked_sub(self.bytes()) else {
            return self.0.split(self.bytes() - bytes).is_some();
        };
        let more = self.0.semaphore().clone().try_acquire_many_owned(more.try_into().unwrap_or(u32::MAX));
        more.map(|more| self.0.merge(more)).is_ok()
    }
}
