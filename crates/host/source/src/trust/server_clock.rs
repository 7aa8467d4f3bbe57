//! Decides whether a file server's clock has left the tick of a ctime, however far that clock is from ours.
//!
//! It can't be read without writing there. But it has reached every ctime that was seen, and has run on since.
//! That fails if it was set back, so no later backup relies on this alone: see [`super::first_sight`].

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use cairn_format::tree::Time;
use parking_lot::Mutex;

use super::clock::{MILLISECOND, nanoseconds, resolution};
use crate::inspect::Status;

/// The clock that stamps files moves in steps of up to 10 ms on Linux, and 16 ms on Windows.
const LONGEST_STEP: i128 = 20 * MILLISECOND;
/// A pass waits for this long, and for a tenth of its time. A file that would take more gets no stamp.
const FREE_WAITING: Duration = Duration::from_secs(10);

/// A longer wait isn't worth it for the first [`CHEAP_BYTES`] of a pass. Those files are just read again next time.
const SHORT_WAIT: Duration = Duration::from_millis(100);
const CHEAP_BYTES: u64 = 16 << 20;
/// What opening a file on a server costs, in bytes read.
const OPENING_BYTES: u64 = 256 << 10;

#[derive(Default)]
struct Spent {
    waiting: Duration,
    unstamped_bytes: u64,
}

pub struct ServerClocks {
    start: Instant,
    /// For each device, the least that its clock can have shown at `start`.
    least: Mutex<BTreeMap<u64, i128>>,
    spent: Mutex<Spent>,
}

impl Default for ServerClocks {
    fn default() -> Self {
        Self { start: Instant::now(), least: Mutex::default(), spent: Mutex::default() }
    }
}

impl ServerClocks {
    fn elapsed(&self) -> i128 {
        self.start.elapsed().as_nanos() as i128
    }

    pub fn note(&self, status: &Status) {
        let shown = nanoseconds(status.stamp.ctime) - self.elapsed();
        self.least
            .lock()
            .entry(status.device)
            .and_modify(|least| *least = shown.max(*least))
            .or_insert(shown);
    }

    /// How much of the ctime's tick may be left.
    pub fn rest_of_tick(&self, status: &Status) -> Duration {
        let (ctime, least) = (status.stamp.ctime, self.least.lock().get(&status.device).copied());
        let passed = least.map_or(0, |least| (least + self.elapsed() - nanoseconds(ctime)).max(0));
        Duration::from_nanos((resolution(ctime) + LONGEST_STEP - passed).max(0) as u64)
    }

    /// Returns once the clock has left the tick of a ctime that was seen before this pass began.
    pub fn wait_a_tick_from_start(&self, ctime: Time) {
        thread::sleep(
            Duration::from_nanos((resolution(ctime) + LONGEST_STEP - self.elapsed()).max(0) as u64),
        );
    }

    pub fn has_left(&self, status: &Status) -> bool {
        self.rest_of_tick(status).is_zero()
    }

    /// Whether every write from now on will give the file another ctime. Only the newest that was seen has to wait.
    pub fn wait_out(&self, status: &Status) -> bool {
        let rest = self.rest_of_tick(status);
        if rest.is_zero() {
            return true;
        }
        let mut spent = self.spent.lock();
        let unstamped_bytes = spent.unstamped_bytes.saturating_add(status.size).saturating_add(OPENING_BYTES);
        if rest > SHORT_WAIT && unstamped_bytes <= CHEAP_BYTES
            || spent.waiting + rest > FREE_WAITING + self.start.elapsed() / 10
        {
            spent.unstamped_bytes = unstamped_bytes;
            return false;
        }
        spent.waiting += rest;
        drop(spent);
        thread::sleep(rest);
        true
    }
}
