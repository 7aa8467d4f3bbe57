//! When a round takes its next bookmark. No I/O.

use std::time::Duration;

/// Between bookmarks while nothing fails. Most rounds are over before the first.
const LONGEST_BUDGET: Duration = Duration::from_secs(300);
/// The work between two bookmarks takes at least this many times as long as one of them.
const WORK_FACTOR: u32 = 3;

/// How long to work before the next bookmark. `calm` is the time since the round was last interrupted, and
/// `saving` is how long the last bookmark took.
///
/// Budgets start at nothing after a fault, and grow. So however often faults come, each undoes only about a third
/// of what was done since the one before.
pub fn budget(calm: Option<Duration>, saving: Duration) -> Duration {
    calm.map_or(LONGEST_BUDGET, |calm| (calm / 2).min(LONGEST_BUDGET)).max(saving * WORK_FACTOR)
}

#[test]
fn budgets_are_long_unless_a_fault_was_recent_and_bookmarks_never_crowd_out_the_work() {
    let seconds = |calm: Option<u64>, saving| {
        budget(calm.map(Duration::from_secs), Duration::from_secs(saving)).as_secs()
    };
    assert_eq!([None, Some(0), Some(20), Some(9000)].map(|calm| seconds(calm, 0)), [300, 0, 10, 300]);
    assert_eq!([None, Some(0)].map(|calm| seconds(calm, 200)), [600, 600]);
}
