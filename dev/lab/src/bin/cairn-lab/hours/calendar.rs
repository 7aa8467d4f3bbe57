//! What happens in each simulated hour, and which snapshots are kept.

use super::store::Fault;

pub const DAY: u64 = 24;
const WEEK: u64 = 7 * DAY;
/// The hours between a guest's backups.
pub const GUESTS_EVERY: u64 = 4;

pub struct Calendar {
    last_aging: u64,
    last: u64,
    faults: Vec<Fault>,
}

pub struct Hour {
    /// Hour 0 has the first backups.
    pub number: u64,
    pub is_measured: bool,
    /// Whether its jobs begin at random times, and not together.
    pub is_spread: bool,
    pub has_update: bool,
    pub fault: Option<Fault>,
    pub has_mass_restore: bool,
    /// The hour in which the store's size is compared with the ideal, if any.
    pub weighed_at: Option<u64>,
    /// Whether the mass restore may ask for its snapshots.
    pub may_be_restored: bool,
    /// Whether customers may, during a measured window.
    pub precedes_window: bool,
}

impl Calendar {
    pub fn new(days: u64, windows: u64, faults: &[Fault]) -> Self {
        let windows = windows.max(GUESTS_EVERY * (1 + faults.len() as u64));
        Self { last_aging: days * DAY, last: days * DAY + windows + 1, faults: faults.into() }
    }

    /// Updates and faults fall in the hours of the largest hypervisor.
    pub fn hours(&self) -> impl Iterator<Item = Hour> {
        (0..=self.last).map(|number| {
            let update = (0..=self.faults.len())
                .find(|&turn| number == self.last_aging + GUESTS_EVERY * (turn as u64 + 1));
            Hour {
                number,
                is_measured: number > self.last_aging,
                is_spread: number == self.last_aging + 2,
                has_update: update.is_some(),
                fault: update.and_then(|turn| Some(self.faults[turn.checked_sub(1)?])),
                has_mass_restore: number == self.last,
                weighed_at: Some(self.last),
                may_be_restored: number + DAY >= self.last,
                precedes_window: number + GUESTS_EVERY > self.last_aging,
            }
        })
    }
}

/// A day of everything, 14 days and 8 weeks.
pub fn is_kept(taken: u64, now: u64) -> bool {
    [(1, DAY), (DAY, 14 * DAY), (WEEK, 8 * WEEK)]
        .into_iter()
        .any(|(every, span)| taken.is_multiple_of(every) && now - taken <= span)
}

#[test]
fn thinning_keeps_a_day_of_hours_then_days_then_weeks() {
    let now = 60 * DAY + 5;
    let weeks = (1..=6).map(|week| week * WEEK);
    let expected = weeks.chain((47..=59).map(|day| day * DAY)).chain(now - DAY..=now);
    assert_eq!(Vec::from_iter((0..=now).filter(|&hour| is_kept(hour, now))), Vec::from_iter(expected));
}
