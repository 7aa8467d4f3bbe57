//! Giving way to backups. While many run, a worker does one piece of marking at a time and rests after each, and if
//! they wait for the disks, it copies only as fast as its coordinator asks.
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
    time::{Instant, sleep_until, timeout, timeout_at},
};

/// Beside backups, a worker works a tenth of the time.
const REST_FACTOR: u32 = 9;
/// A piece that took longer than a ninth of this was waiting for a silent node, and burdened nobody.
const LONGEST_REST: Duration = Duration::from_secs(30);
/// A shorter lull is only the gap between one backup and the next.
const SHORTEST_LULL: Duration = Duration::from_millis(100);
/// A backup that waits for the disks sends a node another shard within this time.
const HURRY_LASTS: Duration = Duration::from_secs(2);
/// Copying that has got ahead of its rate may pause for this long, which covers a window of backups.
const MOST_CREDIT: Duration = Duration::from_secs(600);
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
    /// When the next copy would begin if all had kept to their rate.
    next_copy: parking_lot::Mutex<Instant>,
}

impl Pace {
    pub(crate) fn new(env: Env, replica: Replica) -> Self {
        let now = Instant::now();
        Self {
            env,
            replica,
            tolerated_backups: usize::MAX.into(),
            rest_until: now.into(),
            next_copy: now.into(),
        }
    }

    pub(crate) fn tolerate(&self, backups: usize) {
        self.tolerated_backups.store(backups, Relaxed);
    }

    /// Does one piece of work in its turn. The piece mustn't wait for another, here or on another worker.
    pub async fn run<T>(&self, piece: impl Future<Output = T>) -> T {
        let mut rest_until = self.rest_until.lock().await;
        let tolerated = self.tolerated_backups.load(Relaxed);
        if Instant::now() < *rest_until && timeout_at(*rest_until, self.lull(tolerated)).await.is_ok() {
            *rest_until = Instant::now();
        }
        if !is_busy(&self.replica.read(), tolerated) {
            drop(rest_until);
            return piece.await;
        }
        self.env.step("collect.paced").await;
        let began = Instant::now();
        let output = piece.await;
        *rest_until = Instant::now() + (began.elapsed() * REST_FACTOR).min(LONGEST_REST);
        output
    }

    /// Waits for the turn of a copy that is allotted this much `time`, but only while more than `tolerated` backups are open
    /// and some wait for this node's disks. Any number of copies may be under way, so a slow disk doesn't lower the rate.
    pub async fn admit(&self, time: Duration, tolerated: usize) {
        let turn = {
            let (mut next_copy, now) = (self.next_copy.lock(), Instant::now());
            let turn = (*next_copy).clamp(now, now + MOST_CREDIT);
            *next_copy = turn + time;
            turn
        };
        while let Some(calm) = self.replica.last_hurried_backup().map(|at| at + HURRY_LASTS)
            && Instant::now() < calm.min(turn)
            && { is_busy(&self.replica.read(), tolerated) }
        {
            self.env.step("collect.limited").await;
            sleep_until(calm.min(turn)).await;
        }
    }

    async fn lull(&self, tolerated: usize) {
        loop {
            self.replica.until(|ledger| !is_busy(ledger, tolerated)).await;
            if timeout(SHORTEST_LULL, self.replica.until(|ledger| is_busy(ledger, tolerated))).await.is_err()
            {
                return;
            }
        }
    }
}

/// Once a node is full, it is the backups that need collection to hurry.
fn is_busy(ledger: &Ledger, tolerated: usize) -> bool {
    let mut backups = ledger.writers().filter(|writer| writer.is_backup() && writer.closed.is_none());
    backups.nth(tolerated).is_some() && !ledger.map().members().any(|node| node.up && node.full)
}
