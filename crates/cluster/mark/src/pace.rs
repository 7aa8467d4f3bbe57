//! Giving way to backups. While many run, a worker does one piece of work at a time and rests after each.
//!
//! A rest is a multiple of how long the piece took, waits included. So it lengthens by itself when cores, disks
//! or the network are contended, and a round still ends on a cluster that is never quiet.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use cairn_env::Env;
use cairn_ledger::{Ledger, Replica, messages::NodeReport};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout, timeout_at},
};

/// Beside backups, a worker works a tenth of the time.
const REST_FACTOR: u32 = 9;
/// A piece that took longer than a ninth of this was waiting for a silent node, and burdened nobody.
const LONGEST_REST: Duration = Duration::from_secs(30);
/// A shorter lull is only the gap between one backup and the next.
const SHORTEST_LULL: Duration = Duration::from_millis(100);
/// A node with less than this share of its space free is nearly full.
const NEARLY_FULL_DIVISOR: u64 = 10;

pub fn is_nearly_full(report: &NodeReport) -> bool {
    report.full
        || report.free_bytes < report.used_bytes.saturating_add(report.free_bytes) / NEARLY_FULL_DIVISOR
}

pub struct Pace {
    env: Env,
    replica: Replica,
    /// With more open backups than this, the cluster is busy.
    tolerated_backups: AtomicUsize,
    /// While it is busy, whoever rests or works holds this lock.
    rest_until: Mutex<Instant>,
}

impl Pace {
    pub(crate) fn new(env: Env, replica: Replica) -> Self {
        Self { env, replica, tolerated_backups: usize::MAX.into(), rest_until: Instant::now().into() }
    }

    pub(crate) fn tolerate(&self, backups: usize) {
        self.tolerated_backups.store(backups, Relaxed);
    }

    /// Does one piece of work in its turn. The piece mustn't wait for another, here or on another worker.
    pub async fn run<T>(&self, piece: impl Future<Output = T>) -> T {
        let mut rest_until = self.rest_until.lock().await;
        if Instant::now() < *rest_until && timeout_at(*rest_until, self.lull()).await.is_ok() {
            *rest_until = Instant::now();
        }
        if !self.is_busy(&self.replica.read()) {
            drop(rest_until);
            return piece.await;
        }
        self.env.step("collect.paced").await;
        let began = Instant::now();
        let output = piece.await;
        *rest_until = Instant::now() + (began.elapsed() * REST_FACTOR).min(LONGEST_REST);
        output
    }

    async fn lull(&self) {
        loop {
            self.replica.until(|ledger| !self.is_busy(ledger)).await;
            if timeout(SHORTEST_LULL, self.replica.until(|ledger| self.is_busy(ledger))).await.is_err() {
                return;
            }
        }
    }

    /// Once a node is full, it is the backups that need collection to hurry.
    fn is_busy(&self, ledger: &Ledger) -> bool {
        let mut backups = ledger.writers().filter(|writer| writer.is_backup() && writer.closed.is_none());
        backups.nth(self.tolerated_backups.load(Relaxed)).is_some()
            && !ledger.map().members().any(|node| node.up && node.full)
    }
}
