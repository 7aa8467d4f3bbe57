//! Compares the times of files with the start of a pass or of a look.

use std::{os::fd::BorrowedFd, thread, time::Duration};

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
}

impl Moment {
    pub fn now() -> Self {
        let [tick, exact] = [ClockId::RealtimeCoarse, ClockId::Realtime]
            .map(clock_gettime)
            .map(|now| Time { seconds: now.tv_sec, nanoseconds: now.tv_nsec as u32 });
        Self { exact, tick }
    }

    pub fn at(time: Time) -> Self {
        Self { exact: time, tick: time }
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
