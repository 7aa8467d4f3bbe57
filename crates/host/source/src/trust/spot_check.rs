//! Chooses the unchanged data that a backup reads anyway, since nothing else shows a write to the raw disk.
//!
//! Each piece has a fixed moment in a cycle of the calendar, and a backup checks the pieces whose moments have come
//! since its parent began. So nothing is stored, and a backup that fails or is left out skips no piece.
//! Nothing here does I/O. See `journal/spot-checks.md`.

use std::ops::Range;

use cairn_core::Timestamp;

const HOUR_MILLISECONDS: u64 = 3_600_000;
/// Every piece is due once in this time, however often the job runs.
const CYCLE_MILLISECONDS: u64 = 28 * 24 * HOUR_MILLISECONDS;
/// Larger files get longer stripes, which bounds the time that choosing takes.
const MOST_STRIPES: u64 = 4096;

/// What one backup checks. The default checks nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpotCheck {
    /// These are in milliseconds.
    since: u64,
    gap: u64,
}

impl SpotCheck {
    /// `parent` is when the last backup began. If the clock has been set back since, nothing is due.
    pub fn between(parent: Timestamp, now: Timestamp) -> Self {
        Self { since: parent.0, gap: now.0.saturating_sub(parent.0) }
    }

    /// The stripes that are due, of something with `size` bytes. `subject` must be the same in every backup.
    pub fn stripes(self, subject: u64, size: u64, least_bytes: u64) -> impl Iterator<Item = Range<u64>> {
        let stripe_bytes = size.div_ceil(MOST_STRIPES).max(least_bytes);
        (0..size.div_ceil(stripe_bytes))
            .filter(move |&stripe| self.is_due(scatter(scatter(subject) ^ stripe)))
            .map(move |stripe| stripe * stripe_bytes..size.min((stripe + 1).saturating_mul(stripe_bytes)))
    }

    fn is_due(&self, moment: u64) -> bool {
        // With its top bit set, the moment lies after any date.
        self.gap > 0 && (moment | 1 << 63).wrapping_sub(self.since) % CYCLE_MILLISECONDS < self.gap
    }
}

/// One step of SplitMix64. If a release changed it, a piece could wait for two cycles.
fn scatter(number: u64) -> u64 {
    let number = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}

#[test]
fn every_stripe_is_checked_within_28_days_and_each_backup_checks_only_its_share() {
    for most_hours in [1, 5, 24, 40, 7 * 24, 60 * 24] {
        let start = 1_800_000_000_000;
        let (mut now, mut checks) = (start, [0; 4096]);
        while now < start + 28 * 24 * HOUR_MILLISECONDS {
            let gap = 1 + scatter(now) % (most_hours * HOUR_MILLISECONDS);
            let check = SpotCheck::between(Timestamp(now), Timestamp(now + gap));
            let due = check.stripes(7, 4096, 1).inspect(|stripe| checks[stripe.start as usize] += 1).count();
            assert!((due as u64) < 30 + 5000 * gap / CYCLE_MILLISECONDS, "{due} stripes after {gap} ms");
            now += gap;
        }
        assert!(!checks.contains(&0), "with gaps of up to {most_hours} hours");
    }
    let after_a_step_back = SpotCheck::between(Timestamp(u64::MAX), Timestamp(9));
    assert_eq!(after_a_step_back.stripes(7, u64::MAX, 1).count(), 0);
}
