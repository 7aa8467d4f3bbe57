//! Turns the fields of an inode into its print.

use std::ops::RangeInclusive;

use rustix::time::{ClockId, clock_gettime};

pub const SECOND: i64 = 1_000_000_000;
/// A ctime that is further ahead of a scan's start wasn't set by the clock as it runs now. A later change would have to
/// hit its very nanosecond to stay hidden.
const FAR_AHEAD: i64 = 3600 * SECOND;

/// In nanoseconds.
pub fn clock(which: ClockId) -> i64 {
    let time = clock_gettime(which);
    time.tv_sec.saturating_mul(SECOND).saturating_add(time.tv_nsec)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row {
    pub inode: u64,
    pub print: u64,
}

impl Row {
    /// This print equals none, not even itself. Its inode counts as changed in this scan and in the next.
    pub const UNKNOWN: u64 = 0;
}

pub struct Printer {
    key: u64,
    /// Another change within the same tick would leave such a ctime as it is.
    fresh: RangeInclusive<i64>,
}

impl Printer {
    /// The secret `key` keeps a file's owner from choosing an mtime that gives the old print. `tick` is from before the state
    /// that is scanned.
    pub fn new(key: u64, tick: i64) -> Self {
        Self { key, fresh: tick..=clock(ClockId::Realtime).max(tick).saturating_add(FAR_AHEAD) }
    }

    /// `ctime` is in nanoseconds, and is among the `words` too.
    #[inline]
    pub fn print<const N: usize>(&self, ctime: i64, words: [u64; N]) -> u64 {
        if self.fresh.contains(&ctime) {
            return Row::UNKNOWN;
        }
        // Each step is SplitMix64's one-to-one mixer, so a change of a single word always shows.
        words.into_iter().fold(self.key, |hash, word| {
            let hash = hash ^ word;
            let hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            hash ^ hash >> 31
        })
    }
}

#[test]
fn a_ctime_has_a_print_only_once_its_tick_is_over() {
    let tick = clock(ClockId::RealtimeCoarse);
    let is_known = |ctime| Printer::new(7, tick).print(ctime, [ctime as u64]) != Row::UNKNOWN;
    assert_eq!(
        [tick - 1, tick, tick + SECOND, tick + 2 * FAR_AHEAD].map(is_known),
        [true, false, false, true]
    );
}
