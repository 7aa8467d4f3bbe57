//! How fast a round must go beside backups to end in time. No I/O.
//!
//! Marking rests for the first quarter of the round's time, and no longer. Copying gives way only as far as it can still pay
//! what the round owes within the first three quarters. The last quarter is slack for fences, sweeps and faults.

use std::time::Duration;

const LONGEST_ROUND: Duration = Duration::from_secs(8 * 3600);
/// A round that owes little still copies this fast for each disk, which takes about 2% of a spinning disk's time.
const LEAST_BYTES_PER_SECOND: u64 = 256 << 10;

#[derive(Clone, Copy)]
pub struct Deadline {
    allowed: Duration,
    worked: Duration,
}

impl Deadline {
    /// A round should also end before the next is due, which is `every` so often.
    pub fn new(every: Option<Duration>, worked: Duration) -> Self {
        Self { allowed: every.map_or(LONGEST_ROUND, |every| every.min(LONGEST_ROUND)), worked }
    }

    pub fn allows_rests(self) -> bool {
        self.worked < self.allowed / 4
    }

    /// The rate for the whole cluster. There is no limit once the time is up.
    pub fn bytes_per_second(self, debt_bytes: u64, disks: usize) -> Option<u64> {
        let left = (self.allowed / 4 * 3).saturating_sub(self.worked);
        Some(debt_bytes.checked_div(left.as_secs())?.max(disks as u64 * LEAST_BYTES_PER_SECOND))
    }
}

#[test]
fn a_round_rests_only_at_first_and_copies_fast_enough_to_pay_its_debt_in_time() {
    const TERABYTE: u64 = 1_000_000_000_000;
    let hours = |count: u64| Duration::from_secs(count * 3600);
    let after = |count| Deadline::new(Some(hours(24)), hours(count));
    assert_eq!([1, 2].map(|count| after(count).allows_rests()), [true, false]);
    assert!(!Deadline::new(Some(hours(4)), hours(1)).allows_rests());
    let rate = |count, terabytes| after(count).bytes_per_second(terabytes * TERABYTE, 480);
    assert_eq!(rate(2, 144), Some(TERABYTE / 100));
    assert_eq!(rate(2, 1), Some(480 * LEAST_BYTES_PER_SECOND));
    assert_eq!(rate(6, 1), None);
}
