//! Works out how long a backup may take before its spot check gives way.
//!
//! A job's hours say so if it has any. But a job may also be ended from outside, by `timeout` or a nightly shutdown. So each
//! backup notes in the cache how long it has run, and one that never ended sets a limit for those that follow.
//! See `journal/spot-checks.md`.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use cairn_core::{
    ErrorCode, SourceId, Timestamp,
    envelope::{self, Envelope},
};
use cairn_source::trust::{Speed, SpotCheck};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const FORMAT: Envelope = Envelope { name: "note of stopped backups", magic: *b"CRST", version: 1 };
const MOST_HALVINGS: u32 = 5;
/// No note is longer, and the length of its padding takes one byte.
const NOTE_BYTES: usize = 127;
/// Once so many backups that ignored the limit have been stopped too, they probably run under `timeout`, and must keep to it.
const MOST_IGNORED_STOPS: u32 = 2;

/// What a job has learnt from its backups that were stopped.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Stops {
    /// The longest that any of them ran, for as long as that is believed.
    limit: Option<Duration>,
    count: u32,
    /// How many were stopped although they knew the limit. Each halves the budget.
    halvings: u32,
    /// How many backups in a row have lost ground for this limit.
    curbed_backups: u32,
}

impl Stops {
    /// `hours` is the time that the job has left by its own settings. A quarter is kept for the uploads and the commit.
    pub fn budget(self, hours: Option<Duration>) -> Option<Duration> {
        let learnt = self.limit.map(|limit| limit / (1 << self.halvings.min(MOST_HALVINGS)));
        hours.into_iter().chain(learnt).min().map(|time| time / 4 * 3)
    }

    pub fn after_stop(self, ran: Duration) -> Self {
        let halvings = self.limit.map_or(0, |_| self.halvings + 1);
        Self { limit: self.limit.max(Some(ran)), count: self.count + 1, halvings, curbed_backups: 0 }
    }

    /// A stop may have been an accident. So its limit is dropped once a backup has outlasted it, or once four
    /// backups in a row have lost ground for it, which is 16 after a second stop and 64 after more.
    pub fn after_commit(self, ran: Duration, has_lost_ground: bool) -> Self {
        let curbed_backups = if has_lost_ground { self.curbed_backups + 1 } else { 0 };
        match self.limit {
            None => self,
            Some(limit) if ran > limit => Self::default(),
            Some(_) if curbed_backups < 4u32.pow(self.count.min(3)) => Self { curbed_backups, ..self },
            // The count stays, so that another stop is believed for longer.
            Some(_) => Self { limit: None, curbed_backups: 0, ..self },
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    stops: Stops,
    speed: Option<Speed>,
    /// How long the backup that wrote this had run, unless it ended by itself.
    ran: Option<Duration>,
    /// A snapshot's time and its spot check's position, which a record below level 7 has no place for.
    behind: Option<(Timestamp, Timestamp)>,
    /// How many backups that were to ignore the limit have been stopped, since one last ended without a limit.
    ignored_stops: u32,
}

/// The time that one backup has.
pub struct TimeLimit {
    /// `None` for a backup that must leave no note.
    path: Option<PathBuf>,
    began: Instant,
    hours: Option<Duration>,
    ignores_stops: bool,
    note: Note,
    has_checks: Mutex<bool>,
}

impl TimeLimit {
    pub fn open(cache_folder: &Path, source: SourceId, hours: Option<Duration>, is_dry_run: bool) -> Self {
        // Under this name it is erased with the file cache, and swept away like that once it is abandoned.
        let path = cache_folder.join(format!("trees-{source}.stops"));
        let (mut note, _padding): (Note, Vec<u8>) =
            fs::read(&path).ok().and_then(|it| FORMAT.decode(&it).ok()).unwrap_or_default();
        if let Some(ran) = note.ran.take() {
            note.stops = note.stops.after_stop(ran);
        }
        let path = (!is_dry_run).then_some(path);
        Self { path, began: Instant::now(), hours, ignores_stops: false, note, has_checks: false.into() }
    }

    pub fn ignoring_stops(self, ignores_stops: bool) -> Self {
        Self { ignores_stops, ..self }
    }

    fn stops(&self) -> Stops {
        let is_free = self.ignores_stops && self.note.ignored_stops < MOST_IGNORED_STOPS;
        if is_free { Stops::default() } else { self.note.stops }
    }

    /// What is left for a pass that begins now, and has a spot check to make.
    pub fn budget(&self) -> Option<Duration> {
        *self.has_checks.lock() = true;
        self.stops().budget(self.hours).map(|time| time.saturating_sub(self.began.elapsed()))
    }

    pub fn speed(&self) -> Option<Speed> {
        self.note.speed
    }

    /// The position of the spot check that made the snapshot of this time, if it was behind.
    pub fn position_of(&self, snapshot: Timestamp) -> Option<Timestamp> {
        self.note.behind.filter(|(time, _)| *time == snapshot).map(|(_, position)| position)
    }

    /// Keeps the note current, for the case that the backup is killed.
    pub async fn follow(&self) -> std::convert::Infallible {
        loop {
            tokio::time::sleep(Duration::from_secs(1).max(self.began.elapsed() / 16)).await;
            self.note_stop();
        }
    }

    /// A backup without a spot check, such as a job's first, says nothing of how much of one fits.
    fn note_stop(&self) {
        if *self.has_checks.lock() {
            let ignored_stops = self.note.ignored_stops + u32::from(self.ignores_stops);
            self.write(Note { ran: Some(self.began.elapsed()), ignored_stops, ..self.note });
        }
    }

    /// The end of the job's hours teaches no limit, which would outlive a change to them. The next backup takes the least share.
    pub fn note_interruption(&self, cause: ErrorCode) {
        if cause != ErrorCode::OutOfTime {
            self.note_stop();
        } else if *self.has_checks.lock() {
            self.write(Note { speed: Some(0.0), ..self.note });
        }
    }

    pub fn note_failure(&self) {
        self.write(self.note);
    }

    pub fn note_commit(&self, check: &SpotCheck, snapshot: Timestamp) {
        let (ran, behind) = (self.began.elapsed(), check.position_if_behind().map(|it| (snapshot, it)));
        let lag =
            |behind: Option<(Timestamp, Timestamp)>| behind.map(|(time, position)| time.since(position));
        let stops = self.note.stops.after_commit(ran, lag(behind) > lag(self.note.behind));
        let is_unlimited = self.ignores_stops && self.stops().limit.is_none();
        let ignored_stops = if is_unlimited { 0 } else { self.note.ignored_stops };
        let speed = check.speed_after(self.note.speed, ran);
        self.write(Note { stops, speed, ran: None, behind, ignored_stops });
    }

    fn write(&self, note: Note) {
        let Some(path) = &self.path else { return };
        if note == Note::default() {
            fs::remove_file(path).ok();
            return;
        }
        // It is overwritten at a fixed length. A rename would have ext4 write it out at once, and a spinning disk seek each time.
        let padding = vec![0u8; NOTE_BYTES - envelope::encode(&note).len()];
        let file = File::options().write(true).create(true).truncate(false).open(path);
        if let Err(error) = file.and_then(|mut file| file.write_all(&FORMAT.encode(&(note, padding)))) {
            tracing::debug!(%error, "the next backup won't know how long this one ran");
        }
    }
}
