//! The memory of what waits for the nodes.
//!
//! A backup can go no faster than the bytes that it has in flight, divided by the time that the nodes take to answer. A session's
//! own memory is enough while they are prompt. When they aren't, it borrows from the process's spare memory, which all its
//! sessions share. `journal/waiting-for-nodes.md` has the figures.

use std::sync::Arc;

use cairn_env::Env;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

pub(super) struct Window {
    own: Pool,
    spare: Pool,
    loans: watch::Sender<Loans>,
}

/// A permit for each byte.
struct Pool {
    free: Arc<Semaphore>,
    bytes: usize,
}

#[derive(Default)]
struct Loans {
    bytes: usize,
    most_bytes: usize,
}

/// A part of a window, until it is dropped.
pub(super) struct Room {
    _memory: Option<OwnedSemaphorePermit>,
    _loan: Option<Loan>,
}

struct Loan(watch::Sender<Loans>, usize);

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.send_modify(|loans| loans.bytes -= self.1);
    }
}

impl Pool {
    /// More than the pool has takes all of it.
    async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let taking = self.free.clone().acquire_many_owned(bytes.min(self.bytes) as u32);
        taking.await.expect("a pool is never closed")
    }
}

impl Loans {
    fn allow(&self, bytes: usize) -> bool {
        self.bytes + bytes <= self.most_bytes
    }
}

impl Window {
    pub fn new(env: &Env, own_bytes: usize) -> Self {
        let (free, bytes) = env.spare_memory();
        let own = Pool { free: Arc::new(Semaphore::new(own_bytes)), bytes: own_bytes };
        Self { own, spare: Pool { free, bytes }, loans: watch::Sender::default() }
    }

    /// Lets this much be in flight, as far as the spare memory goes. The window never has less than its own.
    pub fn resize(&self, bytes: usize) {
        let most_bytes = bytes.saturating_sub(self.own.bytes).min(self.spare.bytes);
        self.loans
            .send_if_modified(|loans| std::mem::replace(&mut loans.most_bytes, most_bytes) < most_bytes);
    }

    pub async fn take(&self, bytes: usize) -> Room {
        self.take_or_borrow_after(bytes, async {}).await
    }

    /// It borrows only once `leave` has ended. Nobody depends on a loan, since the window's own memory serves each waiter in turn.
    pub async fn take_or_borrow_after(&self, bytes: usize, leave: impl Future<Output = ()>) -> Room {
        tokio::select! {
            biased;
            memory = self.own.take(bytes) => Room { _memory: Some(memory), _loan: None },
            room = self.borrow(bytes, leave) => room,
        }
    }

    async fn borrow(&self, bytes: usize, leave: impl Future<Output = ()>) -> Room {
        let lend = |loans: &mut Loans| loans.allow(bytes).then(|| loans.bytes += bytes).is_some();
        let mut changes = self.loans.subscribe();
        while !self.loans.send_if_modified(lend) {
            changes.changed().await.expect("this window holds the sender");
        }
        let loan = Loan(self.loans.clone(), bytes);
        leave.await;
        Room { _memory: Some(self.spare.take(bytes).await), _loan: Some(loan) }
    }

    /// For a caller that has freed as much memory elsewhere.
    pub fn overdraw(&self, bytes: usize) -> Room {
        self.loans.send_modify(|loans| loans.bytes += bytes);
        Room { _memory: None, _loan: Some(Loan(self.loans.clone(), bytes)) }
    }

    /// About how much could be taken at once.
    pub fn free_bytes(&self) -> usize {
        let loans = self.loans.borrow();
        let lendable = loans.most_bytes.saturating_sub(loans.bytes).min(self.spare.free.available_permits());
        self.own_free_bytes() + lendable
    }

    pub fn own_free_bytes(&self) -> usize {
        self.own.free.available_permits()
    }

    pub fn used_bytes(&self) -> usize {
        self.own.bytes - self.own_free_bytes() + self.loans.borrow().bytes
    }
}
