//! When a pack must be rewritten for the sake of erasure, however little space that frees. No I/O.

use std::time::Duration;

use cairn_core::Timestamp;
use serde::{Deserialize, Serialize};

const DAY: Duration = Duration::from_secs(24 * 3600);
/// No chunk stays for longer than this after its last snapshot has gone. `docs/security.md` promises it.
const ERASE_WITHIN: Duration = DAY.saturating_mul(30);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Erasure {
    now: Timestamp,
    /// How long after it was first seen garbage is due.
    wait: Duration,
}

impl Erasure {
    /// Garbage may be one `interval` old when a round first sees it, may fall due just after another, and may be pinned
    /// in a third. Half a day more lets the last round end. Rounds that aren't scheduled are taken to be daily.
    pub fn new(now: Timestamp, interval: Option<Duration>, is_purge: bool) -> Self {
        let slack = interval.unwrap_or(DAY).max(DAY).saturating_mul(3).saturating_add(DAY / 2);
        Self { now, wait: if is_purge { Duration::ZERO } else { ERASE_WITHIN.saturating_sub(slack) } }
    }

    /// For a pack with garbage, which an earlier round may have `seen`. A date far ahead came from wrong clocks, so
    /// the garbage may be of any age.
    pub fn is_due(&self, seen: Option<Timestamp>) -> bool {
        let seen = seen.unwrap_or(self.now);
        self.now.since(seen) >= self.wait || seen.since(self.now) > DAY
    }
}

#[test]
fn garbage_goes_within_thirty_days_at_any_interval_and_no_sooner_than_that_needs() {
    let day = |number: u32| Timestamp((DAY * number).as_millis() as u64);
    for interval in 1..=29 {
        // The snapshot goes just after the round of day 0, so the next is the first to see its chunks as garbage.
        let is_due = |now| Erasure::new(day(now), Some(DAY * interval), false).is_due(Some(day(interval)));
        let erased = (1..).map(|round| round * interval).find(|&now| is_due(now)).unwrap();
        assert!(
            (erased + interval < 30 || erased == interval) && erased + 2 * interval >= 29,
            "on day {erased}, with a round every {interval}"
        );
    }
    assert!(Erasure::new(day(0), None, true).is_due(None));
    assert!(Erasure::new(day(0), None, false).is_due(Some(day(365))));
}
