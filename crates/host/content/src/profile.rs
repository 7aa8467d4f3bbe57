//! Where a backup's time goes, and why it reads files. The ledger keeps both with the run.
//!
//! The stages overlap, so their own times wouldn't add up to the run's. Each short interval is shared out instead: the
//! processor gets what it used of one core, and the rest goes to what the backup was waiting for just then.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use cairn_format::{series::Totals, tree::Entry};
use cairn_ledger::{Spent, WhyRead};
use cairn_source::inspect::Status;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

const INTERVAL: Duration = Duration::from_millis(50);

/// What the stages tell the [`Stopwatch`].
#[derive(Default)]
pub struct Gauges {
    pub for_limit: Waiters,
    pub for_nodes: Waiters,
    /// Has one for as long as a pass reads the source.
    pub for_source: Waiters,
    pub read: Mutex<WhyRead>,
}

#[derive(Default)]
pub struct Waiters(AtomicU32);

pub struct Waiting<'a>(&'a Waiters);

impl Waiters {
    pub fn join(&self) -> Waiting<'_> {
        self.0.fetch_add(1, Relaxed);
        Waiting(self)
    }

    fn any(&self) -> bool {
        self.0.load(Relaxed) > 0
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

impl Gauges {
    /// `old` is what the parent has under the file's name.
    pub fn note_opened(&self, status: &Status, old: Option<&Entry>) {
        let mut read = self.read.lock();
        let Totals { files, bytes } = match old {
            None => &mut read.new,
            Some(old) if status.resembles(old) => &mut read.in_doubt,
            Some(_) => &mut read.changed,
        };
        (*files, *bytes) = (*files + 1, bytes.saturating_add(status.size));
    }
}

pub struct Stopwatch<'a> {
    gauges: &'a Gauges,
    pub began: Instant,
    /// The clock and the processor's time at the last look, and the microseconds spent until then.
    state: Mutex<((Instant, Duration), Spent)>,
}

fn now() -> (Instant, Duration) {
    (Instant::now(), clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default())
}

impl<'a> Stopwatch<'a> {
    pub fn start(gauges: &'a Gauges) -> Self {
        Self { gauges, began: Instant::now(), state: Mutex::new((now(), Spent::default())) }
    }

    pub async fn run(&self, is_queued: impl Fn() -> bool) -> Infallible {
        loop {
            tokio::time::sleep(INTERVAL).await;
            self.look(is_queued());
        }
    }

    fn look(&self, is_queued: bool) -> Spent {
        let (last, spent) = &mut *self.state.lock();
        let (time, used) = std::mem::replace(last, now());
        let passed = last.0 - time;
        let busy = last.1.saturating_sub(used).min(passed);
        spent.processor += busy.as_micros() as u64;
        *match self.gauges {
            _ if is_queued => &mut spent.turn,
            gauges if gauges.for_limit.any() => &mut spent.limit,
            gauges if gauges.for_source.any() && !gauges.for_nodes.any() => &mut spent.disk,
            _ => &mut spent.nodes,
        } += (passed - busy).as_micros() as u64;
        *spent
    }

    /// `paced` is the least time that the limit on uploads allows for what was sent.
    pub fn spent(&self, paced: Duration) -> Spent {
        let Spent { disk, processor, limit, nodes, turn } = self.look(false);
        // A paced upload looks like a slow node. It was the limit, if that explains most of the wait.
        let paced = if paced.as_micros() * 5 >= u128::from(nodes) * 4 { nodes } else { 0 };
        let [disk, processor, limit, nodes, turn] =
            [disk, processor, limit + paced, nodes - paced, turn].map(|micros| micros / 1000);
        Spent { disk, processor, limit, nodes, turn }
    }
}
