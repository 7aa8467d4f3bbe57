//! Divides a run's time, so that no spot check takes what a later job or guest needs for its snapshot.
//!
//! The cache has a note of what each one's last runs took. See `journal/spot-checks.md`.

use std::{
    fs::{self, DirBuilder},
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Job, Runner, guests::queue::Standing};

const DAY: i64 = 86_400;
/// These include a nightly job's heaviest night of the week.
const RUNS_KEPT: usize = 8;
/// A run may take this much longer than the longest that is known.
const MARGIN: f64 = 1.125;
/// An end from outside may have been an accident, so it is believed only for so many seconds.
const LIMIT_LASTS: i64 = 28 * DAY;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Lap {
    seconds: f64,
    ended_second: i64,
}

impl Lap {
    fn between(began: Timestamp, ended: Timestamp) -> Self {
        Self { seconds: ended.duration_since(began).as_secs_f64().max(0.0), ended_second: ended.as_second() }
    }
}

/// What is known of the time that a job or a guest takes, and of its turns.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    /// The oldest comes first.
    laps: Vec<Lap>,
    /// The first lap may have been a first backup, so the second replaces it.
    has_second_lap: bool,
    is_cut_off: bool,
    /// How long the whole run had lasted when something other than its hours cut this off.
    limit: Option<Lap>,
    /// When the last run began in which other jobs used up this one's hours.
    #[serde(default)]
    overtaken_second: Option<i64>,
    /// Only a guest has one.
    #[serde(default)]
    pub standing: Standing,
}

impl Record {
    /// The seconds to keep free for it. One that is new, or was cut off, may need any time.
    pub fn need(&self, now: Timestamp) -> f64 {
        let Some(last) = self.laps.last().filter(|_| !self.is_cut_off) else { return f64::INFINITY };
        let pauses =
            self.laps.windows(2).map(|pair| pair[1].ended_second.saturating_sub(pair[0].ended_second));
        // Missed nights leave it more to save, just when the spot checks before it have the most to catch up on.
        let turns =
            now.as_second().saturating_sub(last.ended_second) as f64 / pauses.fold(DAY, i64::max) as f64;
        self.laps.iter().map(|lap| lap.seconds).fold(last.seconds * turns, f64::max) * MARGIN
    }

    /// When it must have ended, in a run that `began` then. Its hours last until `end`.
    pub fn end(&self, began: Timestamp, end: Timestamp) -> Timestamp {
        let limit = self.limit.filter(|it| began.as_second().saturating_sub(it.ended_second) < LIMIT_LASTS);
        let learnt = |it: Lap| began.checked_add(SignedDuration::try_from_secs_f64(it.seconds).ok()?).ok();
        limit.and_then(learnt).map_or(end, |learnt| learnt.min(end))
    }

    pub fn after_end(mut self, began: Timestamp, now: Timestamp) -> Self {
        if !self.has_second_lap {
            self.has_second_lap = self.laps.pop().is_some();
        }
        self.laps.push(Lap::between(began, now));
        self.laps.drain(..self.laps.len().saturating_sub(RUNS_KEPT));
        Self { is_cut_off: false, ..self }
    }

    /// A run that fails says nothing of what the next must save, so it is a missed night. One that has failed for four weeks
    /// counts all the same, or a job that is broken for good would keep ever more time from the others' checks.
    pub fn after_failure(self, began: Timestamp, now: Timestamp) -> Self {
        let is_recent = |lap: &Lap| now.as_second().saturating_sub(lap.ended_second) < LIMIT_LASTS;
        if self.laps.last().is_some_and(is_recent) { self } else { self.after_end(began, now) }
    }

    pub fn cut_off(self) -> Self {
        Self { is_cut_off: true, ..self }
    }

    pub fn with(self, standing: Standing) -> Self {
        Self { standing, ..self }
    }

    pub fn overtaken(self, run_began: Timestamp) -> Self {
        Self { overtaken_second: Some(run_began.as_second()), ..self.cut_off() }
    }

    /// A job with a higher one goes first. It lapses, so that one bad night doesn't change the file's order for good.
    pub fn precedence(&self, now: Timestamp) -> Option<i64> {
        self.overtaken_second.filter(|&second| now.as_second().saturating_sub(second) < LIMIT_LASTS)
    }

    pub fn stopped_from_outside(self, run_began: Timestamp, now: Timestamp) -> Self {
        Self { limit: Some(Lap::between(run_began, now)), ..self.cut_off() }
    }

    /// Drops a limit that the run has outlasted.
    pub fn still_running(self, run_began: Timestamp, now: Timestamp) -> Self {
        Self { limit: self.limit.filter(|it| it.seconds >= Lap::between(run_began, now).seconds), ..self }
    }
}

/// The file with a [`Record`]. Without one that can be read, the spot checks before its job only give way further.
pub struct Note {
    path: Option<PathBuf>,
    is_dry_run: bool,
}

impl Note {
    pub fn of(runner: &Runner<'_>, job: &Job, guest: Option<&str>) -> Self {
        // Several hosts' credentials may share the folder.
        let path = runner.keys().ok().map(|keys| {
            let hash =
                keys.naming.derive("durations of a job", format!("{}\0{guest:?}", job.label()).as_bytes());
            let name = String::from_iter(hash.0[..8].iter().map(|byte| format!("{byte:02x}")));
            runner.connection.cache_dir().join("durations").join(name)
        });
        Self { path, is_dry_run: job.options.dry_run }
    }

    pub fn read(&self) -> Record {
        self.path
            .as_ref()
            .and_then(|path| serde_json::from_slice(&fs::read(path).ok()?).ok())
            .unwrap_or_default()
    }

    pub fn write(&self, record: &Record) {
        let Some(path) = self.path.as_ref().filter(|_| !self.is_dry_run) else { return };
        let _ = DirBuilder::new().recursive(true).mode(0o700).create(path.with_file_name(""));
        let _ = fs::write(path, serde_json::to_vec(record).expect("it is plain data"));
    }
}

/// When a backup that may run until `end` should have ended, so that the `later` ones fit too. Those run one after another,
/// and each has its need in seconds and its own end. `None` if nothing limits it.
pub fn end_of_share(end: Timestamp, later: impl IntoIterator<Item = (f64, Timestamp)>) -> Option<Timestamp> {
    let (mut share_ends, mut needed) = (end, 0.0);
    for (need, end) in later {
        needed += need;
        if end < Timestamp::MAX {
            let start =
                SignedDuration::try_from_secs_f64(needed).ok().and_then(|it| end.checked_sub(it).ok());
            share_ends = share_ends.min(start.unwrap_or(Timestamp::UNIX_EPOCH));
        }
    }
    (share_ends < Timestamp::MAX).then_some(share_ends)
}

/// The most that backups with these needs take in all, if each begins as soon as one of the `lanes` is free.
pub fn side_by_side(needs: &[f64], lanes: usize) -> f64 {
    let (all, longest) = (needs.iter().sum::<f64>(), needs.iter().copied().fold(0.0, f64::max));
    (all + longest * (lanes - 1) as f64) / lanes as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3600;

    fn at(day: i64, hour: i64) -> Timestamp {
        Timestamp::from_second((20_000 + day) * DAY + hour * HOUR).unwrap()
    }

    /// Of a job that has taken so many hours on each night up to night 0.
    fn record(hours: &[i64]) -> Record {
        let nights = (1 - hours.len() as i64..).zip(hours);
        nights.fold(Record::default(), |record, (day, &hours)| record.after_end(at(day, 0), at(day, hours)))
    }

    /// The minutes that the first job gets on this night, if all have nine hours.
    fn share(day: i64, later: &[Record]) -> i64 {
        let (began, end) = (at(day, 0), at(day, 9));
        let later = later.iter().map(|it| (it.need(began), it.end(began, end)));
        end_of_share(end, later).unwrap().duration_since(began).as_mins().max(0)
    }

    #[test]
    fn a_job_gets_the_time_that_the_later_ones_dont_need() {
        assert_eq!(share(1, &[]), 540);
        assert_eq!(share(1, &[record(&[0, 0]), record(&[0])]), 540);
        assert_eq!(share(1, &[record(&[4, 4]), record(&[2, 2])]), 135);
        assert_eq!(share(1, &[record(&[7, 7])]), 67);
    }

    #[test]
    fn a_heavy_night_counts_for_a_week_unless_it_was_the_first() {
        assert_eq!(share(1, &[record(&[0, 4, 0, 0, 0, 0, 0, 0, 0])]), 270);
        assert_eq!(share(1, &[record(&[0, 4, 0, 0, 0, 0, 0, 0, 0, 0])]), 540);
        assert_eq!(share(1, &[record(&[8, 0])]), 540);
    }

    #[test]
    fn a_later_job_that_is_new_or_was_cut_off_or_has_missed_many_nights_leaves_nothing() {
        assert_eq!(share(1, &[Record::default()]), 0);
        assert_eq!(share(1, &[record(&[1, 1]).cut_off()]), 0);
        assert_eq!(share(20, &[record(&[1, 1])]), 0);
    }

    #[test]
    fn nights_on_which_a_later_job_failed_count_as_missed() {
        let failed =
            |nights| (1..=nights).fold(record(&[1, 1]), |it, day| it.after_failure(at(day, 0), at(day, 0)));
        assert_eq!(share(11, &[failed(10)]), 0);
        assert!(share(41, &[failed(40).after_end(at(40, 0), at(40, 1))]) > 400);
    }

    #[test]
    #[should_panic(expected = "the first job gets no time")]
    fn a_job_checks_more_than_the_least_share_though_no_cache_lasts() {
        assert!((1..28).any(|day| share(day, &[Record::default()]) > 0), "the first job gets no time");
    }

    #[test]
    fn only_a_later_job_with_an_end_limits_one_without() {
        let (never, hour) = (Timestamp::MAX, HOUR as f64);
        assert_eq!(end_of_share(never, [(f64::INFINITY, never)]), None);
        assert_eq!(end_of_share(never, [(hour, never), (hour, at(0, 5)), (hour, at(0, 9))]), Some(at(0, 3)));
    }

    #[test]
    fn an_end_from_outside_holds_until_it_is_outlasted_or_old() {
        let stopped = record(&[0, 4]).stopped_from_outside(at(1, 0), at(1, 6));
        assert_eq!(share(2, std::slice::from_ref(&stopped)), 0);
        let after =
            |hours| stopped.clone().after_end(at(2, 1), at(2, 5)).still_running(at(2, 0), at(2, hours));
        assert_eq!([share(3, &[after(5)]), share(3, &[after(7)])], [90, 270]);
        assert_eq!(after(5).end(at(30, 0), Timestamp::MAX), Timestamp::MAX);
    }

    #[test]
    fn guests_side_by_side_need_at_least_the_longest_ones_time() {
        assert_eq!([&[][..], &[6.0], &[2.0, 2.0, 6.0]].map(|needs| side_by_side(needs, 2)), [0.0, 6.0, 8.0]);
    }
}
