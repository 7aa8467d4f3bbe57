//! A model of a host whose backups are all cut off after the same time, with the spot check and the time limit that ship.

use std::{sync::Arc, time::Duration};

use cairn_core::{ErrorCode, SourceId, Timestamp};
use cairn_format::series::Totals;
use cairn_source::trust::{Budget, SpotCheck};
use parking_lot::Mutex;

use crate::time_limit::{Stops, TimeLimit};

const DAY: u64 = 86_400_000;
/// A byte takes a nanosecond to read, and a file as long as this many to open.
const OPENING_BYTES: u64 = 64 << 10;
const STRIPE_BYTES: u64 = 1 << 20;

struct Host {
    sizes: Vec<u64>,
    hours: Duration,
    /// Otherwise it is stopped from outside.
    knows_hours: bool,
    /// What a backup takes without any check.
    walk: Duration,
    stops: Stops,
    speed: Option<f64>,
    position: Timestamp,
    /// How far the last snapshot's check was behind.
    lag: u64,
}

impl Host {
    fn pieces(&self, check: &SpotCheck) -> Vec<(u64, u64)> {
        let of_file =
            |(file, &size)| check.stripes(file, size, STRIPE_BYTES).due().map(move |it| (file, it.start));
        (0..).zip(&self.sizes).flat_map(of_file).collect()
    }

    /// Returns whether it saved a snapshot.
    fn back_up(&mut self, now: Timestamp) -> bool {
        let totals = Totals { files: self.sizes.len() as u64, bytes: self.sizes.iter().sum() };
        let progress = Arc::new(Mutex::new((Duration::ZERO, Totals::default())));
        let seen = progress.clone();
        let budget =
            |time| Budget { time, speed: self.speed, totals, progress: Box::new(move || *seen.lock()) };
        let time = self.stops.budget(self.knows_hours.then_some(self.hours));
        let (check, mut compared) = (SpotCheck::within(time.map(budget), self.position, now), Vec::new());
        for (file, &size) in (0..).zip(&self.sizes) {
            for stripe in check.stripes(file, size, STRIPE_BYTES).due() {
                let opening = if stripe.start == 0 { OPENING_BYTES } else { 0 };
                progress.lock().0 += Duration::from_nanos(opening + stripe.end - stripe.start);
                compared.push((file, stripe.start));
                check.note_checked(&stripe);
            }
            let (time, passed) = &mut *progress.lock();
            *time += self.walk / totals.files as u32;
            (passed.files, passed.bytes) = (passed.files + 1, passed.bytes + size);
            if *time > self.hours {
                self.stops = self.stops.after_stop(self.hours);
                return false;
            }
        }
        let position = check.position_if_behind().unwrap_or(now);
        let passed = self.pieces(&SpotCheck::between(self.position, position));
        let dropped_cycles = now.0 - self.position.0 >= 56 * DAY;
        assert!(dropped_cycles || passed.iter().all(|piece| compared.binary_search(piece).is_ok()));
        assert!(position.0 >= self.position.0 + DAY / 24, "every backup checks the least share");
        self.stops = self.stops.after_commit(progress.lock().0, now.0 - position.0 > self.lag);
        self.lag = now.0 - position.0;
        (self.position, self.speed) = (position, check.speed_after(self.speed, progress.lock().0));
        true
    }
}

#[test]
fn a_job_that_is_stopped_every_night_saves_its_snapshots_and_passes_only_what_it_has_compared() {
    for seed in 0..24 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut sizes = Vec::from_iter((0..2000).map(|_| rng.u64(1..1 << 18)));
        sizes.insert(rng.usize(..2000), rng.u64(..1 << 30));
        let cycle = Duration::from_nanos(sizes.iter().map(|size| size + OPENING_BYTES).sum());
        let (period, knows_hours) = (rng.choice([1, 1, 7]).unwrap(), seed % 2 == 0);
        // The hours allow a run's share several times over, or not even once.
        let keeps_up = seed % 3 > 0;
        let hours = cycle * period / 28 * if keeps_up { 16 } else { 3 } / 4;
        let (walk, mut now) = (hours * rng.u32(..30) / 100, Timestamp(1_800_000_000_000));
        let mut host = Host {
            sizes,
            hours,
            knows_hours,
            walk,
            stops: Stops::default(),
            speed: None,
            position: now,
            lag: 0,
        };
        let mut failed = 0;
        for run in 0..60 {
            now.0 += DAY * (u64::from(period) + if run == 5 { rng.u64(5..40) } else { 0 });
            failed += u32::from(!host.back_up(now));
        }
        // Only a stop can tell of an end that the job isn't given.
        assert!(failed <= if knows_hours { 0 } else { 3 }, "seed {seed}: {failed} backups were stopped");
        let days_behind = (now.0 - host.position.0) / DAY;
        assert_eq!(days_behind <= 1, keeps_up, "seed {seed}: {days_behind} days behind");
    }
}

#[test]
fn one_stop_by_accident_curbs_only_a_few_backups() {
    let [second, minute] = [1, 60].map(Duration::from_secs);
    let stops = Stops::default().after_stop(minute);
    assert_eq!(stops.after_commit(2 * minute, true).budget(None), None);
    let after = |backups| (0..backups).fold(stops, |stops, _| stops.after_commit(second, true)).budget(None);
    assert_eq!([after(3), after(4)], [Some(45 * second), None]);
}

/// Returns the budget of a backup that is then interrupted.
fn interrupt(cache: &tempfile::TempDir, ignores_hours: bool, cause: ErrorCode) -> Option<Duration> {
    let limit = TimeLimit::open(cache.path(), SourceId(1), None, false).ignoring_stops(ignores_hours);
    let budget = limit.budget();
    limit.note_interruption(cause);
    budget
}

#[test]
fn a_run_that_ignores_its_hours_ignores_a_learnt_limit_until_two_such_runs_were_stopped() {
    let cache = tempfile::tempdir().unwrap();
    let is_curbed = |ignores_hours| interrupt(&cache, ignores_hours, ErrorCode::Interrupted).is_some();
    assert_eq!([false, false, true, true, true].map(is_curbed), [false, true, false, false, true]);
}

#[test]
fn the_end_of_its_hours_leaves_a_job_the_least_share_but_no_limit() {
    let cache = tempfile::tempdir().unwrap();
    interrupt(&cache, false, ErrorCode::OutOfTime);
    let next = TimeLimit::open(cache.path(), SourceId(1), None, false);
    assert_eq!((next.budget(), next.speed()), (None, Some(0.0)));
}

#[test]
fn a_job_whose_own_work_takes_most_of_its_hours_keeps_up() {
    let (hours, mut now) = (Duration::from_secs(1), Timestamp(1_800_000_000_000));
    let mut host = Host {
        sizes: vec![1 << 18; 2000],
        hours,
        knows_hours: true,
        walk: hours * 7 / 10,
        stops: Stops::default(),
        speed: None,
        position: now,
        lag: 0,
    };
    for night in 0..30 {
        now.0 += DAY;
        assert!(host.back_up(now) && host.position == now, "night {night}");
    }
}
