//! Keeps all reading of the source to the rate that the user allows.

use std::{
    io::{self, Read},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::report::Report;

/// How often a wait looks whether the backup was stopped.
const PAUSE: Duration = Duration::from_millis(100);
/// Time in which nothing was read is made up for only this far.
const MOST_CREDIT: Duration = Duration::from_millis(200);

/// When all that has been read so far will be paid for. Backups that share one share their limit, however many of them read.
#[derive(Clone)]
pub struct Tab(Arc<Mutex<Instant>>);

impl Default for Tab {
    fn default() -> Self {
        Self(Mutex::new(Instant::now()).into())
    }
}

impl Tab {
    /// Returns when this much more will be paid for.
    fn charge(&self, time: Duration) -> Instant {
        let mut paid_at = self.0.lock();
        *paid_at =
            Instant::now().checked_sub(MOST_CREDIT).map_or(*paid_at, |early| early.max(*paid_at)) + time;
        *paid_at
    }
}

pub struct Pace<'a> {
    bytes_per_second: Option<u64>,
    own: Tab,
    shared: OnceLock<Tab>,
    free_bytes: AtomicU64,
    report: &'a Report<'a>,
}

impl<'a> Pace<'a> {
    pub fn new(bytes_per_second: Option<u64>, report: &'a Report<'a>) -> Self {
        Self { bytes_per_second, own: Tab::default(), shared: OnceLock::new(), free_bytes: 0.into(), report }
    }

    /// Puts all further reading on `tab`. Only the first call counts.
    pub fn share(&self, tab: Tab) {
        self.shared.get_or_init(|| tab);
    }

    pub fn is_limited(&self) -> bool {
        self.bytes_per_second.is_some()
    }

    pub fn of<R: Read>(&self, source: R) -> Paced<'_, R> {
        Paced { source, pace: self }
    }

    /// Doesn't count so many of the next bytes.
    pub fn waive(&self, bytes: u64) {
        self.free_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn pay(&self, bytes: usize) {
        let Some(rate) = self.bytes_per_second else { return };
        let spend = |free: u64| Some(free.saturating_sub(bytes as u64));
        let bytes =
            (bytes as u64).saturating_sub(self.free_bytes.fetch_update(Relaxed, Relaxed, spend).unwrap_or(0));
        let tab = self.shared.get().unwrap_or(&self.own);
        let due = tab.charge(Duration::from_secs_f64(bytes as f64 / rate as f64));
        let _waiting = self.report.observer.counters().gauges.for_limit.join();
        while let Some(wait) =
            due.checked_duration_since(Instant::now()).filter(|_| !self.report.is_stopped())
        {
            thread::sleep(wait.min(PAUSE));
        }
    }
}

pub struct Paced<'p, R> {
    source: R,
    pace: &'p Pace<'p>,
}

impl<R: Read> Read for Paced<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.source.read(buffer).inspect(|&read| self.pace.pay(read))
    }
}

#[test]
fn waived_bytes_put_off_no_reading() {
    let counters = crate::report::Counters::default();
    let report = Report::new(&counters);
    let pace = Pace::new(Some(1000), &report);
    pace.waive(1000);
    let before = Instant::now();
    pace.pay(1000);
    assert!(*pace.own.0.lock() <= before.max(Instant::now() - MOST_CREDIT));
    assert_eq!(pace.free_bytes.load(Relaxed), 0);
}
