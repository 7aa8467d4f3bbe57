//! Chooses the unchanged data that a backup reads anyway, since nothing else shows a write to the raw disk.
//!
//! Each piece has a fixed moment in a cycle of the calendar. A job's *position* is the moment up to which its pieces have been
//! compared, and a backup checks those from there to its own time. With a [`Budget`], it takes only as much as the
//! last one's speed lets fit, and falls back to the least share if it is late all the same. Every piece before the final end of
//! its share has then been compared, in whatever order the backup met them. Nothing here does I/O. See `journal/spot-checks.md`.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::Timestamp;
use cairn_format::series::Totals;

const HOUR_MILLISECONDS: u64 = 3_600_000;
/// Every piece is due once in this time, however often the job runs.
const CYCLE_MILLISECONDS: u64 = 28 * 24 * HOUR_MILLISECONDS;
/// A backup checks this much of the cycle whatever its budget, if that much is due.
const LEAST_SHARE_MILLISECONDS: u64 = HOUR_MILLISECONDS;
/// Larger files get longer stripes, which bounds the time that choosing takes.
const MOST_STRIPES: u64 = 4096;
/// Files whose inodes are neighbours mostly lie together on the disk, so this many are checked by the same backup.
pub(super) const INODES_CHECKED_TOGETHER: u64 = 64;
/// What opening a file costs, in bytes read.
const OPENING_BYTES: u64 = 64 << 10;
/// A backup plans for this part of its budget, so that a slower night needn't fall back.
const PLANNED_PART: f64 = 0.85;
/// For a night's share and a little more it plans for this part, so that a job with little time to spare still keeps up.
const PLANNED_PART_TO_KEEP_UP: f64 = 1.05;
const KEEPING_UP_MILLISECONDS: u64 = 30 * HOUR_MILLISECONDS;
/// The parts of its budget after which a backup is late, if it has done none of its work, or nearly all. Falling back wastes
/// what it has checked, so near its end it may use some of the time that the budget has kept free.
const LATE_AT_START: f64 = 0.7;
const LATE_AT_END: f64 = 1.15;

/// The milliseconds of the cycle that a backup has checked for each second that it took, all its other work included.
pub type Speed = f64;

/// How long a backup may take before its spot check must give way.
pub struct Budget {
    pub time: Duration,
    pub speed: Option<Speed>,
    /// What the backup is expected to go through.
    pub totals: Totals,
    /// Tells how long the backup has run, and what it has gone through.
    pub progress: Box<dyn Fn() -> (Duration, Totals) + Send + Sync>,
}

/// What one pass checks. The default checks nothing.
#[derive(Clone, Default)]
pub struct SpotCheck(Arc<Share>);

#[derive(Default)]
struct Share {
    /// These four are in milliseconds.
    since: u64,
    due: u64,
    planned: u64,
    width: AtomicU64,
    is_held: AtomicBool,
    /// In bytes, with the cost of opening each file.
    checked: AtomicU64,
    budget: Option<Budget>,
}

/// The pieces of one file or disk.
#[derive(Clone, Copy)]
pub struct Stripes<'a> {
    share: &'a Share,
    seed: u64,
    size: u64,
    stripe_bytes: u64,
}

impl SpotCheck {
    /// Checks all that has come due, however long that takes.
    pub fn between(position: Timestamp, now: Timestamp) -> Self {
        Self::within(None, position, now)
    }

    pub fn within(budget: Option<Budget>, position: Timestamp, now: Timestamp) -> Self {
        // A position in the future comes from a wrong clock, and would stop all checks until then.
        let behind = now.0.checked_sub(position.0).unwrap_or(LEAST_SHARE_MILLISECONDS.min(now.0));
        // Pieces keep their moments when whole cycles are dropped.
        let due = behind - (behind / CYCLE_MILLISECONDS).saturating_sub(1) * CYCLE_MILLISECONDS;
        let fitting = |budget: &Budget| match budget.speed {
            Some(speed) => {
                let within = |part: f64| (speed * budget.time.as_secs_f64() * part) as u64;
                within(PLANNED_PART).max(within(PLANNED_PART_TO_KEEP_UP).min(KEEPING_UP_MILLISECONDS))
            }
            None if budget.time.is_zero() => 0,
            None => u64::MAX,
        };
        let planned = budget
            .as_ref()
            .map_or(u64::MAX, fitting)
            .clamp(LEAST_SHARE_MILLISECONDS, CYCLE_MILLISECONDS)
            .min(due);
        let width = planned.into();
        Self(Arc::new(Share { since: now.0 - due, due, planned, width, budget, ..Share::default() }))
    }

    /// `subject` must be the same in every backup.
    pub fn stripes(&self, subject: u64, size: u64, least_bytes: u64) -> Stripes<'_> {
        let stripe_bytes = stripe_bytes(size, least_bytes);
        Stripes { share: &self.0, seed: scatter(subject), size, stripe_bytes }
    }

    /// The [moments](moment_of) that are due, in order.
    pub fn moments(&self) -> [Range<u64>; 2] {
        let start = self.0.since % CYCLE_MILLISECONDS;
        let end = start + self.0.width.load(Relaxed);
        [0..end.saturating_sub(CYCLE_MILLISECONDS).min(start), start..end.min(CYCLE_MILLISECONDS)]
    }

    /// Follows each piece that was read. It falls back to the least share if the backup is late.
    pub fn note_checked(&self, piece: &Range<u64>) {
        let Share { planned, width, budget: Some(budget), checked, .. } = &*self.0 else { return };
        let weight = |Totals { files, bytes }| files.saturating_mul(OPENING_BYTES).saturating_add(bytes);
        let read = weight(Totals { files: (piece.start == 0).into(), bytes: piece.end - piece.start });
        let (checked, (now, passed)) = (checked.fetch_add(read, Relaxed) + read, (budget.progress)());
        let part = |some: u64, all: u64| some as f64 / all.max(1) as f64;
        // A large file counts as passed only at its end, but the checked pieces are a sample of the whole.
        let done = (part(checked, weight(budget.totals)) * part(CYCLE_MILLISECONDS, *planned))
            .max(part(weight(passed), weight(budget.totals)))
            .max(part(passed.files, budget.totals.files));
        if now >= budget.time.mul_f64(LATE_AT_START + (LATE_AT_END - LATE_AT_START) * done.min(1.0)) {
            width.fetch_min(LEAST_SHARE_MILLISECONDS, Relaxed);
        }
    }

    /// What the next backup may count on, once this one has ended well after running for `time`.
    pub fn speed_after(&self, earlier: Option<Speed>, time: Duration) -> Option<Speed> {
        let Share { due, planned, ref width, .. } = *self.0;
        let speed = planned as f64 / time.as_secs_f64().max(0.001);
        if self.0.budget.as_ref().is_some_and(|budget| budget.time.is_zero()) {
            // It has left all the time to other backups, which says nothing of its speed.
            earlier
        } else if width.load(Relaxed) < planned {
            Some(speed / 4.0)
        } else if planned < due.min(CYCLE_MILLISECONDS) {
            Some(speed)
        } else {
            // With little to check, a backup seems slower than it is.
            (planned >= LEAST_SHARE_MILLISECONDS).then(|| speed.max(earlier.unwrap_or(0.0))).or(earlier)
        }
    }

    /// Whether the budget is used up.
    pub fn is_out_of_time(&self) -> bool {
        self.0.budget.as_ref().is_some_and(|budget| (budget.progress)().0 >= budget.time)
    }

    /// Keeps the position where it is, since a piece that was due couldn't be compared.
    pub fn hold(&self) {
        self.0.is_held.store(true, Relaxed);
    }

    /// The new position, once the pass has ended well. `None` if all that was due has been checked.
    pub fn position_if_behind(&self) -> Option<Timestamp> {
        let Share { since, due, width, is_held, .. } = &*self.0;
        let checked = if is_held.load(Relaxed) { 0 } else { width.load(Relaxed) };
        (checked < CYCLE_MILLISECONDS.min(*due)).then_some(Timestamp(since + checked))
    }
}

impl Stripes<'_> {
    /// Each is judged only when it is asked for, as the share may shrink meanwhile.
    pub fn due(self) -> impl Iterator<Item = Range<u64>> {
        let starts = (0..self.size.div_ceil(self.stripe_bytes)).map(move |stripe| stripe * self.stripe_bytes);
        starts
            .filter(move |&start| self.is_due_at(start))
            .map(move |start| start..self.size.min(start.saturating_add(self.stripe_bytes)))
    }

    /// Whether the stripe with this byte is due.
    pub fn is_due_at(self, offset: u64) -> bool {
        self.time_until(offset) % CYCLE_MILLISECONDS < self.share.width.load(Relaxed)
    }

    /// Two cycles have eight weeks, and its turns begin the weeks 0 and 4. This says whether the start of one is due.
    /// A job that runs as seldom as once in a cycle has them all.
    pub fn is_due_in_week(self, week: u8, offset: u64) -> bool {
        let (width, cycles) = (self.share.width.load(Relaxed), 2 * CYCLE_MILLISECONDS);
        let until = self.time_until(offset) % cycles + u64::from(week) * CYCLE_MILLISECONDS / 4;
        width >= CYCLE_MILLISECONDS || until % cycles < width
    }

    /// From the position to one of the stripe's turns, far in the future.
    fn time_until(self, offset: u64) -> u64 {
        turn(self.seed, offset / self.stripe_bytes).wrapping_sub(self.share.since)
    }
}

fn stripe_bytes(size: u64, least_bytes: u64) -> u64 {
    size.div_ceil(MOST_STRIPES).max(least_bytes)
}

pub fn stripes_in(size: u64, least_bytes: u64) -> u64 {
    size.div_ceil(stripe_bytes(size, least_bytes))
}

/// The millisecond of each cycle at which this stripe of a file comes due. It fits in 32 bits.
pub fn moment_of(inode: u64, stripe: u64) -> u64 {
    turn(scatter(inode / INODES_CHECKED_TOGETHER), stripe) % CYCLE_MILLISECONDS
}

/// With its top bit set, the time lies after any date.
fn turn(seed: u64, stripe: u64) -> u64 {
    scatter(seed ^ stripe) | 1 << 63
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
            let due = check.stripes(7, 4096, 1).due().inspect(|it| checks[it.start as usize] += 1).count();
            assert!((due as u64) < 30 + 5000 * gap / CYCLE_MILLISECONDS, "{due} stripes after {gap} ms");
            assert_eq!(check.position_if_behind(), None);
            now += gap;
        }
        assert!(!checks.contains(&0), "with gaps of up to {most_hours} hours");
    }
}

#[test]
fn a_position_in_the_future_leaves_the_least_share() {
    let check = SpotCheck::between(Timestamp(u64::MAX), Timestamp(1_800_000_000_000));
    assert!((1..20).contains(&check.stripes(7, u64::MAX, 1).due().count()));
    assert_eq!(check.position_if_behind(), None);
}

#[test]
fn the_moments_that_are_due_are_those_of_the_stripes_that_are() {
    for round in 0..200 {
        let since = 1_800_000_000_000 + scatter(round) % CYCLE_MILLISECONDS;
        let width = scatter(!round) % (CYCLE_MILLISECONDS * 5 / 4);
        let check = SpotCheck::between(Timestamp(since), Timestamp(since + width));
        let is_due =
            |&stripe: &u64| check.moments().iter().any(|due| due.contains(&moment_of(round, stripe)));
        let due = check.stripes(round / INODES_CHECKED_TOGETHER, 100, 1).due().map(|stripe| stripe.start);
        assert!(due.eq((0..stripes_in(100, 1)).filter(is_due)));
    }
}
