//! Decides whether a ctime can vouch for a file.
//!
//! Timestamps move in ticks. If a file is written, read by the backup and written again within one tick, its
//! ctime stays as the backup recorded it, and the second write would never be saved.

use std::{thread, time::Duration};

use cairn_format::tree::Time;
use rustix::time::{ClockId, clock_gettime};

pub(super) const MILLISECOND: i128 = 1_000_000;
const SECOND: i128 = 1000 * MILLISECOND;
/// In milliseconds. The kernel's longest tick is 10, but a busy virtual machine can miss many.
const MOST_WAITS: usize = 1000;
/// That of Windows, which may be the server of a share.
const LONGEST_TICK: i128 = 16 * MILLISECOND;
/// Linux writes a page back after about 30 s, and after ten minutes in laptop mode.
const LONGEST_DIRTY: i128 = 3600 * SECOND;
/// A ctime that is further ahead than this wasn't set by the clock as it runs now.
const FAR_AHEAD: i128 = 30 * SECOND;

#[derive(Clone, Copy)]
pub struct Clock {
    /// When the pass began, exactly and by the clock that stamps files.
    start: i128,
    start_tick: i128,
}

impl Default for Clock {
    fn default() -> Self {
        Self { start: now(ClockId::Realtime), start_tick: now(ClockId::RealtimeCoarse) }
    }
}

impl Clock {
    /// For tests: every file seems hours old.
    pub fn after_a_jump() -> Self {
        let Self { start, start_tick } = Self::default();
        Self { start: start + 2 * LONGEST_DIRTY, start_tick: start_tick + 2 * LONGEST_DIRTY }
    }

    /// Whether every write from now on will give the file another ctime. For a file written just before the
    /// pass, this waits out the tick.
    pub fn has_left(&self, ctime: Time) -> bool {
        let next_stamp = nanoseconds(ctime) + resolution(ctime);
        let is_over = || next_stamp <= self.start_tick || next_stamp <= now(ClockId::RealtimeCoarse);
        for _ in (0..MOST_WAITS).take_while(|_| next_stamp <= self.start && !is_over()) {
            thread::sleep(Duration::from_millis(1));
        }
        is_over()
    }

    /// Returns once a write would move this `ctime`, which has been seen already. A server's clock can't be read, but runs as fast.
    pub fn wait_out_tick(ctime: Time, is_on_server: bool) {
        if is_on_server || !Self::default().has_left(ctime) {
            thread::sleep(Duration::from_nanos((resolution(ctime) + LONGEST_TICK) as u64));
        }
    }

    /// Whether [`Self::has_left`] was so already when the clock was read.
    pub fn had_left(&self, ctime: Time) -> bool {
        nanoseconds(ctime) + resolution(ctime) <= self.start_tick
    }

    pub fn is_after(&self, ctime: Time) -> bool {
        nanoseconds(ctime) < self.start_tick
    }

    /// Whether pages that were written at `ctime` are likely not to have been written back yet.
    pub fn is_recent(&self, ctime: Time) -> bool {
        nanoseconds(ctime) + LONGEST_DIRTY > self.start
    }

    /// How much of `period`, counted from `ctime`, was left when the clock was read.
    pub fn rest_of(&self, period: Duration, ctime: Time) -> Duration {
        let period = period.as_nanos() as i128;
        Duration::from_nanos((nanoseconds(ctime) + period - self.start).clamp(0, period) as u64)
    }

    /// Whether `ctime` dates from before this clock was set back. A later write would have to hit its very
    /// nanosecond to stay hidden.
    pub fn is_far_behind(&self, ctime: Time) -> bool {
        resolution(ctime) < MILLISECOND && nanoseconds(ctime) > now(ClockId::Realtime) + FAR_AHEAD
    }
}

pub(super) fn nanoseconds(time: Time) -> i128 {
    i128::from(time.seconds) * SECOND + i128::from(time.nanoseconds)
}

fn now(clock: ClockId) -> i128 {
    let time = clock_gettime(clock);
    i128::from(time.tv_sec) * SECOND + i128::from(time.tv_nsec)
}

/// The coarsest step that could have produced `time`: FAT counts in two seconds, exFAT in hundredths, and
/// NTFS in 100 ns.
pub(super) fn resolution(time: Time) -> i128 {
    match i128::from(time.nanoseconds) {
        0 => 2 * SECOND,
        fraction => [10 * MILLISECOND, MILLISECOND, 1000, 100]
            .into_iter()
            .find(|step| fraction % step == 0)
            .unwrap_or(1),
    }
}

#[test]
fn a_ctime_vouches_only_once_its_tick_is_over() {
    let clock = Clock::default();
    let seconds = (clock.start / SECOND) as i64;
    assert!(clock.has_left(Time { seconds, nanoseconds: 1 }) || clock.start % SECOND < 2);
    assert!(clock.has_left(Time { seconds: seconds - 3, nanoseconds: 0 }));
    assert!(!clock.has_left(Time { seconds: seconds + 600, nanoseconds: 1 }));
    assert_eq!(resolution(Time { seconds, nanoseconds: 0 }), 2 * SECOND);
    assert_eq!(resolution(Time { seconds, nanoseconds: 990_000_000 }), 10 * MILLISECOND);
}
