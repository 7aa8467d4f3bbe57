//! How fast the stored data grows. It is in the ledger so that it outlasts leaders and restarts.

use std::{collections::VecDeque, time::Duration};

use cairn_core::Timestamp;
use serde::{Deserialize, Serialize};

use super::Ledger;

const DAY: Duration = Duration::from_secs(24 * 3600);
/// Four whole weeks, so that weekly backups and collections even out.
const SAMPLES: usize = 29;

/// What all groups held, once a day, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Growth(VecDeque<(Timestamp, u64)>);

impl Growth {
    /// A clock that has been set back makes a sample due too.
    pub fn is_due(&self, now: Timestamp) -> bool {
        self.0.back().is_none_or(|&(last, _)| last > now || now.since(last) >= DAY)
    }

    pub(super) fn note(&mut self, now: Timestamp, bytes: u64) {
        if self.is_due(now) {
            self.0.retain(|&(time, _)| time < now);
            self.0.push_back((now, bytes));
            self.0.drain(..self.0.len().saturating_sub(SAMPLES));
        }
    }

    /// `None` until there are two samples. It is zero if the store has shrunk.
    pub fn bytes_per_day(&self) -> Option<u64> {
        let (&(began, first), &(ended, last)) = (self.0.front()?, self.0.back()?);
        let days = ended.since(began).div_duration_f64(DAY);
        (self.0.len() > 1).then(|| (last.saturating_sub(first) as f64 / days) as u64)
    }
}

impl Ledger {
    pub fn growth(&self) -> &Growth {
        &self.growth
    }
}

#[test]
fn growth_is_that_of_the_last_four_weeks_and_outlasts_a_clock_that_was_set_back() {
    let (mut growth, hour) = (Growth::default(), |hours: u64| Timestamp(hours * 3_600_000));
    (0..24).for_each(|hours| growth.note(hour(hours), hours));
    assert_eq!(growth.bytes_per_day(), None);
    (1..60).for_each(|day| growth.note(hour(day * 24), 1_000_000 + day * 100));
    assert_eq!(growth.bytes_per_day(), Some(100));
    growth.note(hour(40 * 24), 0);
    assert_eq!(growth.bytes_per_day(), Some(0));
}
