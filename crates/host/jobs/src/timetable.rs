//! When the jobs that have a period are due.
//!
//! Time is cut into periods, which begin at another moment on each machine, and a job runs once in each. A timer asks every
//! [`TICK`]. See `journal/schedules.md`.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use cairn_credentials::settings_file;
use cairn_format::keys::HostKeys;
use cairn_ledger::JobSchedule;
use cairn_series::this_machine;
use cairn_sys::Lockable;
use jiff::{Timestamp, Zoned, civil, tz::TimeZone};
use serde::{Deserialize, Serialize};

use crate::{Hours, Job, Listener, Notice, StopTime, turn};

/// The seconds between two starts of `cairn-periodic.timer`.
const TICK: i64 = 300;
const DAY: i64 = 86_400;
const LONGEST_PERIOD: Duration = Duration::from_secs(14 * 86_400);
/// A job that has failed is tried again after a quarter of its period, or after this many ticks.
const MOST_TICKS_TO_RETRY: i64 = 6;
/// The number is the version of its format.
const FILE_NAME: &str = "timetable-1.json";

/// How often a job runs.
#[derive(Clone, Copy, Debug)]
pub struct Period {
    ticks: i64,
}

impl FromStr for Period {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let period = cairn_units::parse_duration_up_to(LONGEST_PERIOD, text).unwrap_or_default();
        let ticks = period.as_secs() as i64 / TICK;
        (ticks > 0 && period == Duration::from_secs((ticks * TICK) as u64))
            .then_some(Self { ticks })
            .ok_or_else(|| "write a multiple of 5 minutes, up to 14 days, such as 15min, 1h or 7d".into())
    }
}

impl Period {
    /// What the cluster is told, so that it can flag a job that has stopped.
    pub(crate) fn within(self, hours: Option<Hours>) -> JobSchedule {
        let pause = hours.map_or(0, |hours| seconds_between(hours.end, hours.start));
        JobSchedule { period_seconds: (self.ticks * TICK) as u32, pause_seconds: pause as u32 }
    }
}

fn seconds_between(earlier: civil::Time, later: civil::Time) -> i64 {
    earlier.duration_until(later).as_secs().rem_euclid(DAY)
}

/// Those of a job that runs once a day at most. Most machines' periods would begin outside them.
fn hours_for_one_run(job: &Job) -> Option<Hours> {
    job.hours.filter(|_| job.every.is_some_and(|every| every.ticks * TICK >= DAY))
}

pub struct Timetable {
    state_dir: PathBuf,
    /// By how many ticks this machine's periods are shifted, which spreads a fleet evenly over any period.
    shift: i64,
    keys: HostKeys,
    /// By [`Self::key`].
    last_runs: BTreeMap<String, LastRun>,
}

#[derive(Serialize, Deserialize)]
struct LastRun {
    began_second: i64,
    is_saved: bool,
    /// By any try in its period.
    #[serde(default)]
    saved_guests: Vec<String>,
    /// It began before this machine's turn, and the machine hasn't been on at a turn since.
    #[serde(default)]
    misses_turns: bool,
}

/// While it lasts, other runs leave the job out. It has no lock if none could be made, which is no reason not to back up.
pub(crate) struct Claim {
    _lock: Option<Lockable>,
}

fn read_last_runs(state_dir: &Path) -> BTreeMap<String, LastRun> {
    let mut files = spare_file(state_dir).into_iter().chain([state_dir.join(FILE_NAME)]);
    files.find_map(|path| serde_json::from_slice(&fs::read(path).ok()?).ok()).unwrap_or_default()
}

/// It lies in memory, and exists only while the state's own file can't be written.
fn spare_file(state_dir: &Path) -> Option<PathBuf> {
    let is_root = rustix::process::geteuid().is_root();
    let folder = match std::env::var_os("XDG_RUNTIME_DIR") {
        _ if is_root => "/run".into(),
        Some(folder) => folder.into(),
        None => private_folder_in(Path::new("/dev/shm"))?,
    };
    let state =
        std::path::absolute(state_dir).ok()?.to_string_lossy().replace('%', "%25").replace('/', "%2F");
    Some(folder.join(format!("cairn-{state}-{FILE_NAME}")))
}

/// For a user without a session, as under cron. `None` if someone else has taken the name.
fn private_folder_in(shared: &Path) -> Option<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let folder = shared.join(format!("cairn-{user}"));
    let _ = DirBuilder::new().mode(0o700).create(&folder);
    let found = folder.symlink_metadata().ok()?;
    (found.is_dir() && found.uid() == user && found.mode() & 0o077 == 0).then_some(folder)
}

impl Timetable {
    /// If its file is missing or damaged, every job is due.
    pub fn read(state_dir: &Path, keys: &HostKeys) -> Self {
        let shift = i64::from(keys.source(&[this_machine(keys).into_bytes()]).0 as u32);
        Self { state_dir: state_dir.into(), shift, keys: *keys, last_runs: read_last_runs(state_dir) }
    }

    /// Jobs of one name are different ones if they have different credentials, machines or tags.
    fn key(&self, job: &Job) -> String {
        let words = job.options.machine.iter().chain(&job.options.tags).map(|word| word.clone().into_bytes());
        format!("{}.{}", job.label(), self.keys.source(&Vec::from_iter(words)))
    }

    /// Release 0.5.0 noted a run under the name alone.
    fn last_run(&self, job: &Job) -> Option<&LastRun> {
        self.last_runs.get(&self.key(job)).or_else(|| self.last_runs.get(job.label()))
    }

    /// The jobs to run now. Those whose last run saved nothing go last, as they may hang again.
    pub(crate) fn due(&mut self, mut jobs: Vec<Job>, now: &Zoned, listener: &dyn Listener) -> Vec<Job> {
        if jobs.iter().filter(|job| self.see_turn(job, now)).count() > 0 {
            self.write(listener);
        }
        jobs.retain(|job| self.is_due(job, now));
        jobs.sort_by_key(|job| self.failed_at(job).is_some());
        jobs
    }

    /// The second at which the job's last run began, if that saved nothing.
    pub(crate) fn failed_at(&self, job: &Job) -> Option<i64> {
        self.last_run(job).filter(|last| !last.is_saved).map(|last| last.began_second)
    }

    /// Call when the job's turn comes. `None` if another run has it or has done it, or its hours have ended meanwhile.
    pub(crate) fn claim(&mut self, job: &Job, now: &Zoned) -> Option<Claim> {
        let _lock = turn::try_for(&self.key(job), &self.state_dir.join("due")).transpose()?.ok();
        self.last_runs = read_last_runs(&self.state_dir);
        self.is_due(job, now).then_some(Claim { _lock })
    }

    /// The jobs that were due at some tick of a run from `start` until `now`, and whose hours have ended without any run in them.
    pub(crate) fn missed(&mut self, mut jobs: Vec<Job>, start: &Zoned, now: &Zoned) -> Vec<Job> {
        self.last_runs = read_last_runs(&self.state_dir);
        jobs.retain(|job| self.has_missed(job, start, now.timestamp()));
        jobs
    }

    fn has_missed(&self, job: &Job, start: &Zoned, now: Timestamp) -> bool {
        let Some(hours) = job.hours else { return false };
        let is_lost = |tick: Zoned| {
            let opened = tick.timestamp().as_second() - seconds_between(hours.start, tick.time());
            StopTime::Daily(hours.end).after(&tick) <= now
                && self.is_due(job, &tick)
                && self.last_run(job).is_none_or(|last| last.began_second < opened)
        };
        let ticks = start.timestamp().series(jiff::Span::new().seconds(TICK)).take_while(|tick| *tick <= now);
        ticks.map(|tick| tick.to_zoned(start.time_zone().clone())).any(is_lost)
    }

    /// Whether it is within the job's hours, and this machine's turn has come. Their second half is left for the run itself.
    fn has_had_turn(&self, job: &Job, now: &Zoned) -> bool {
        hours_for_one_run(job).is_none_or(|hours @ Hours { start, end }| {
            let turn = self.shift % (seconds_between(start, end) / TICK / 2).max(1);
            hours.contain(now.time()) && seconds_between(start, now.time()) / TICK >= turn
        })
    }

    /// Returns whether it is news that the machine is on at its turn.
    fn see_turn(&mut self, job: &Job, now: &Zoned) -> bool {
        let (key, has_had_turn) = (self.key(job), self.has_had_turn(job, now));
        has_had_turn
            && self.last_runs.get_mut(&key).is_some_and(|last| std::mem::take(&mut last.misses_turns))
    }

    fn is_due(&self, job: &Job, now: &Zoned) -> bool {
        let Some(Period { ticks }) = job.every else { return false };
        let is_owed = |last: &LastRun| {
            let seconds @ [then, this] = [last.began_second, now.timestamp().as_second()];
            let periods = seconds.map(|second| self.period_at(job, second, now.time_zone()));
            // Any other period counts, so that a clock which was once ahead can't keep the job from running.
            periods[0] != periods[1]
                || !last.is_saved
                    && (this / TICK - then / TICK).abs() >= (ticks / 4).clamp(1, MOST_TICKS_TO_RETRY)
        };
        // The machine may be off at its turn each day, so a run that was owed yesterday doesn't wait for it. Nor do the next.
        let is_overdue = |last: &LastRun| {
            let period = |second| self.period_at(job, second, now.time_zone());
            period(last.began_second) < period(now.timestamp().as_second() - DAY)
        };
        let last = self.last_run(job);
        job.hours.is_none_or(|hours| hours.contain(now.time()))
            && (self.has_had_turn(job, now) || last.is_none_or(|last| last.misses_turns || is_overdue(last)))
            && last.is_none_or(is_owed)
    }

    /// The number of the job's period. One day's [`hours_for_one_run`] lie in one period, also when the clocks change.
    fn period_at(&self, job: &Job, mut second: i64, zone: &TimeZone) -> Option<i64> {
        if let Some(hours) = hours_for_one_run(job) {
            second += i64::from(zone.to_offset(Timestamp::from_second(second).ok()?).seconds());
            second -= (second - seconds_between(civil::Time::MIN, hours.start)).rem_euclid(DAY);
        }
        Some((second / TICK + self.shift).div_euclid(job.every?.ticks))
    }

    pub(crate) fn saved_guests(&mut self, job: &Job) -> Option<&mut Vec<String>> {
        self.last_runs.get_mut(&self.key(job)).map(|last| &mut last.saved_guests)
    }

    /// Call before a run too, since it may be killed.
    pub(crate) fn note(&mut self, job: &Job, began_second: i64, is_saved: bool, listener: &dyn Listener) {
        let last = self.last_runs.remove(&self.key(job));
        let period = |second| self.period_at(job, second, &TimeZone::system());
        let earlier_try = last.filter(|last| period(last.began_second) == period(began_second));
        let saved_guests = earlier_try.map(|last| last.saved_guests).unwrap_or_default();
        let began = Timestamp::from_second(began_second).unwrap_or_default().to_zoned(TimeZone::system());
        let misses_turns = !self.has_had_turn(job, &began);
        // Another run may have noted other jobs meanwhile.
        self.last_runs = read_last_runs(&self.state_dir);
        self.last_runs.insert(self.key(job), LastRun { began_second, is_saved, saved_guests, misses_turns });
        self.last_runs.retain(|_, last| last.began_second.abs_diff(began_second) <= LONGEST_PERIOD.as_secs());
        self.write(listener);
    }

    fn write(&self, listener: &dyn Listener) {
        let text = serde_json::to_string(&self.last_runs).expect("it is plain data");
        // If the folder can't be made, the write says why.
        let _ = DirBuilder::new().recursive(true).mode(0o700).create(&self.state_dir);
        let path = self.state_dir.join(FILE_NAME);
        // A full disk has no room for a new file, and a run that isn't noted would be repeated at every tick.
        let written = settings_file::write_private(&path, &text).or_else(|cause| {
            listener.hear(Notice::Trouble(cause));
            let old = fs::File::options().write(true).open(&path)?;
            old.write_all_at(text.as_bytes(), 0)?;
            old.set_len(text.len() as u64)
        });
        // Btrfs and ZFS need room even to overwrite one.
        match (spare_file(&self.state_dir), written) {
            (Some(spare), Ok(())) => _ = fs::remove_file(spare),
            (Some(spare), Err(_)) => _ = settings_file::write_private(&spare, &text),
            (None, _) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use cairn_format::keys::Key;

    use super::*;
    use crate::{Files, Input, Options};

    /// The minutes at which a job starts, if the timer asks at each of `minutes`.
    fn starts(every: &str, hours: &str, is_saved: bool, minutes: impl IntoIterator<Item = i64>) -> Vec<i64> {
        starts_on(2, every, hours, is_saved, minutes)
    }

    fn starts_on(
        shift: i64,
        every: &str,
        hours: &str,
        is_saved: bool,
        minutes: impl IntoIterator<Item = i64>,
    ) -> Vec<i64> {
        let mut job = Job::new(Some("a".into()), Input::Files(Files::default()), Options::default());
        (job.every, job.hours) = (every.parse().ok(), hours.parse().ok());
        let mut timetable = Timetable {
            shift,
            ..Timetable::read(Path::new("/nonexistent"), &HostKeys::new(Key([0; 32]), Key([0; 32])))
        };
        let runs = |minute: &i64| {
            let began_second = minute * 60;
            let now = Timestamp::from_second(began_second).unwrap().to_zoned(TimeZone::UTC);
            timetable.see_turn(&job, &now);
            let (is_due, misses_turns) = (timetable.is_due(&job, &now), !timetable.has_had_turn(&job, &now));
            let run = LastRun { began_second, is_saved, saved_guests: Vec::new(), misses_turns };
            timetable.last_runs.extend(is_due.then_some((timetable.key(&job), run)));
            is_due
        };
        minutes.into_iter().filter(runs).collect()
    }

    #[test]
    fn a_job_runs_once_in_each_period_within_its_hours_and_sooner_after_a_failure() {
        let until = |end| (0..end).step_by(5);
        assert_eq!(starts("1h", "", true, until(180)), [0, 50, 110, 170]);
        assert_eq!(starts("1h", "01:30-03:00", true, until(1440)), [90, 110, 170]);
        assert_eq!(starts("1h", "", false, until(70)), [0, 15, 30, 45, 50, 65]);
        assert_eq!(starts("5m", "", true, until(15)), [0, 5, 10]);
        assert_eq!(starts("", "", true, until(1440)), [0; 0]);
        assert_eq!(starts("1h", "", true, [9000, 0, 5, 50]), [9000, 0, 50], "the clock was set back");
    }

    #[test]
    fn a_job_has_missed_its_hours_only_if_they_ended_during_the_run_and_had_no_run_of_it() {
        let at = |minute: i64| Timestamp::from_second((1440 + minute) * 60).unwrap().to_zoned(TimeZone::UTC);
        let has_missed = |every: &str, last_minute: i64, [start, end]: [i64; 2]| {
            let mut job = Job::new(Some("a".into()), Input::Files(Files::default()), Options::default());
            (job.every, job.hours) = (every.parse().ok(), "02:00-04:00".parse().ok());
            let keys = HostKeys::new(Key([0; 32]), Key([0; 32]));
            let mut timetable = Timetable { shift: 2, ..Timetable::read(Path::new("/nonexistent"), &keys) };
            let began_second = at(last_minute).timestamp().as_second();
            let run = LastRun { began_second, is_saved: true, saved_guests: Vec::new(), misses_turns: false };
            timetable.last_runs.insert(timetable.key(&job), run);
            timetable.has_missed(&job, &at(start), at(end).timestamp())
        };
        let yesterday = 130 - 1440;
        assert!(has_missed("1d", yesterday, [130, 250]));
        assert!(has_missed("1d", yesterday, [60, 250]), "it fell due during the run");
        assert!(!has_missed("1d", yesterday, [130, 200]), "the next tick runs it");
        assert!(!has_missed("1d", yesterday, [245, 250]), "an earlier run has reported it");
        assert!(!has_missed("1d", 130, [130, 250]));
        assert!(!has_missed("1h", 170, [230, 250]), "it has run in these hours");
    }

    #[test]
    fn a_fleets_daily_or_weekly_job_is_spread_over_the_first_half_of_its_hours() {
        for days in [1, 7] {
            let mut hosts = BTreeMap::<i64, u32>::new();
            for shift in 0..288 {
                let minutes = (720..30 * 1440).step_by(5);
                let starts = starts_on(shift, &format!("{days}d"), "22:00-06:00", true, minutes);
                assert!(starts[1..].windows(2).all(|two| two[1] - two[0] == days * 1440), "{starts:?}");
                *hosts.entry((starts[1] - 22 * 60) % 1440).or_default() += 1;
            }
            assert_eq!(hosts, BTreeMap::from_iter((0..240).step_by(5).map(|minute| (minute, 6))));
        }
    }

    #[test]
    fn a_machine_that_is_always_off_at_its_turn_makes_up_its_runs() {
        for (days, shift) in [1, 7].into_iter().flat_map(|days| (0..288).map(move |shift| (days, shift))) {
            let evenings =
                (0..30).flat_map(|day| (18 * 60..19 * 60).step_by(5).map(move |at| day * 1440 + at));
            let mut starts = starts_on(shift, &format!("{days}d"), "18:00-08:00", true, evenings);
            assert_eq!(starts.first(), Some(&(18 * 60)), "{shift}");
            starts.push(30 * 1440);
            assert!(starts.windows(2).all(|two| two[1] - two[0] < days * 1440 + 60), "{starts:?}");
        }
    }

    #[test]
    fn a_fleet_is_spread_over_the_whole_period() {
        let mut hosts = [0; 12];
        for number in 0..=255 {
            let keys = HostKeys::new(Key([number; 32]), Key([number; 32]));
            hosts[Timetable::read(Path::new("/nonexistent"), &keys).shift as usize % 12] += 1;
        }
        assert!(hosts.iter().all(|count| (1..64).contains(count)), "{hosts:?}");
    }
}
