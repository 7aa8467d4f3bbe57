//! Compares the times of files with the start of a pass or of a look.

use std::{
    os::fd::BorrowedFd,
    thread,
    time::{Duration, Instant},
};

use cairn_format::tree::Time;
use cairn_source::{inspect, trust::FileSystem};
use rustix::time::{ClockId, clock_gettime};

/// A ctime this far ahead comes from another clock, or from before ours was set back.
const FUTURE_SECONDS: i64 = 5;

#[derive(Clone, Copy)]
pub struct Moment {
    exact: Time,
    /// By the clock that stamps files, which lags by up to a tick.
    tick: Time,
    /// By a clock that nobody sets.
    steady: Option<Instant>,
}

impl Moment {
    pub fn now() -> Self {
        let [tick, exact] = [ClockId::RealtimeCoarse, ClockId::Realtime]
            .map(clock_gettime)
            .map(|now| Time { seconds: now.tv_sec, nanoseconds: now.tv_nsec as u32 });
        Self { exact, tick, steady: Some(Instant::now()) }
    }

    pub fn at(time: Time) -> Self {
        Self { exact: time, tick: time, steady: None }
    }

    pub fn time(self) -> Time {
        self.exact
    }

    /// Returns once the clock that stamps files has passed this moment, or has been set back. That clock stands still for as
    /// long as a virtual machine gets no timer interrupt.
    pub fn wait_for_next_tick(self) {
        while let now = Self::now()
            && (now.tick..=now.exact).contains(&self.exact)
        {
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// If the clock has been set back since this moment: a time before it, by the clock as it runs now.
    pub fn after_step_back(self) -> Option<Time> {
        // In this order, a delay between the two readings only makes the wall clock seem ahead.
        let (passed, now) = (self.steady?.elapsed(), Self::now());
        let millis = |time: Time| i128::from(time.seconds) * 1000 + i128::from(time.nanoseconds / 1_000_000);
        let is_behind = millis(now.exact) - millis(self.exact) + 1 < passed.as_millis() as i128;
        is_behind.then(|| Time { seconds: now.tick.seconds - passed.as_secs() as i64 - 1, nanoseconds: 0 })
    }

    /// Widens [`Self::may_precede`]. What counts as born after this moment stays the same.
    pub fn count_changes_from(&mut self, time: Time) {
        self.tick = self.tick.min(time);
    }

    #[cfg(test)]
    pub fn before_step_back(mut self, seconds: i64) -> Self {
        [&mut self.exact, &mut self.tick].into_iter().for_each(|time| time.seconds += seconds);
        self
    }

    /// Whether a change after this moment could have left `ctime`. FAT rounds it down by up to two seconds.
    pub fn may_precede(self, ctime: Time) -> bool {
        ctime >= self.tick || ctime.nanoseconds == 0 && ctime.seconds >= self.tick.seconds - 2
    }

    pub fn is_far_before(self, ctime: Time) -> bool {
        ctime.seconds > self.exact.seconds + FUTURE_SECONDS
    }

    /// When `name` was created, compared with this moment.
    pub fn birth_of(self, directory: BorrowedFd, name: &[u8]) -> Birth {
        let Ok((born, written)) = inspect::birth_and_mtime(directory, name) else { return Birth::Before };
        let is_after = |time| time > self.exact && !Self::now().is_far_before(time);
        // Renaming a file of an overlay's lower layer copies it, with a new time of birth.
        let is_overlay = || FileSystem::of(directory) == FileSystem::Overlay;
        match born {
            Some(born) if !is_after(born) => Birth::Before,
            Some(_) if !is_overlay() => Birth::After,
            _ if is_after(written) => Birth::Unknown(born.unwrap_or_default()),
            _ => Birth::Before,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Birth {
    /// Also if there is no sign of anything else.
    Before,
    After,
    /// It has been written since, and may be new. The time tells it from an earlier file with the same inode.
    Unknown(Time),
}

#[test]
fn no_earlier_change_disturbs_a_look_that_has_waited_for_the_tick() {
    for _ in 0..10 {
        let change = Moment::now();
        change.wait_for_next_tick();
        assert!(Moment::now().tick > change.exact);
    }
}
