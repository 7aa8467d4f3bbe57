//! A pipe doesn't say what it brings, and one job may be fed different things. So a pipe's series also goes by the commands that
//! called the backup, and by how many pipes those have fed to the job in their session, which the host counts in its cache.
//! What can't decide the series, because it may change with each run, goes into the snapshot's *feeder*, which expiry reads.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use cairn_core::envelope::Envelope;
use cairn_env::OsDisk;
use cairn_format::keys::HostKeys;
use serde::{Deserialize, Serialize};

use super::{Job, hash, undated};
use crate::store::cache;

const NOTE: Envelope = Envelope { name: "count of pipes", magic: *b"CRPI", version: 2 };
/// Pipes that follow each other this closely belong to one row, whatever else is known of them.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// A scheduler may run the job every night in one session.
const LONGEST_ROW: Duration = Duration::from_secs(20 * 3600);
/// In `/proc/PID/stat`, counted from the field after the name.
const PARENT_FIELD: usize = 1;
const SESSION_FIELD: usize = 3;
const START_TIME_FIELD: usize = 19;

/// One pipe of a row. The pause before the next begins when this is dropped.
pub struct Turn {
    note: File,
    /// From 1.
    pub number: u32,
}

/// Its id, and when its leader began. Cron and systemd give each run a new one.
type Session = (Option<String>, Option<String>);

/// The pipes that one session has fed to a job.
#[derive(Serialize, Deserialize)]
struct Row {
    session: Session,
    began: SystemTime,
    count: u32,
}

/// The command lines that called this backup, so that two lines of a crontab, or two runs of a script with other arguments, differ.
/// None may be in sight: a shell may have ended, or have given its process to the backup.
pub fn callers() -> Vec<u8> {
    let own = fs::read("/proc/self/cmdline").unwrap_or_default();
    let arguments = &own[own.iter().position(|&byte| byte == 0).unwrap_or(0)..];
    let session = field("self", SESSION_FIELD);
    let parents = std::iter::successors(field("self", PARENT_FIELD), |child| field(child, PARENT_FIELD));
    let line_of = |caller| {
        let line = fs::read(format!("/proc/{caller}/cmdline")).unwrap_or_default();
        // One such as `timeout` only repeats the backup's arguments, of which some may differ within a series.
        [b"\n", line.strip_suffix(arguments).unwrap_or(&line)].concat()
    };
    parents.take_while(|parent| field(parent, SESSION_FIELD) == session).flat_map(line_of).collect()
}

impl Job {
    /// `signs` are all that shows what feeds it.
    pub fn note_feeder(&mut self, keys: &HostKeys, signs: &[&[u8]]) {
        let signs = Vec::from_iter(signs.iter().map(|sign| undated(sign, Some(self.time))));
        self.feeder = Some(hash(keys, "feeder", &signs));
    }

    /// For a job that reads a pipe.
    pub fn take_turn(&self, keys: &HostKeys, cache_dir: &Path, feeder_is_unseen: bool) -> io::Result<Turn> {
        // As for a series, a date in a tag or a path makes no difference.
        let paths = Vec::from_iter(self.paths.iter().map(|path| undated(path, None)));
        let job = hash(keys, "pipes", &(&self.machine, &self.name, self.recipe(keys), paths));
        Turn::next(cache::folder_in(cache_dir), job, feeder_is_unseen)
    }
}

impl Turn {
    /// Whether standard input was handed to this session, as by `ssh`. Whoever feeds it is then out of sight.
    pub fn input_is_remote() -> bool {
        let input = |process: &str| fs::read_link(format!("/proc/{process}/fd/0")).ok();
        field("self", SESSION_FIELD)
            .and_then(|leader| input(&leader))
            .is_some_and(|its| Some(its) == input("self"))
    }

    fn next(folder: PathBuf, job: u64, feeder_is_unseen: bool) -> io::Result<Self> {
        OsDisk::at(&folder)?;
        let path = folder.join(format!("pipes-{job:016x}"));
        let mut note = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        note.lock()?;
        let mut bytes = Vec::new();
        note.read_to_end(&mut bytes)?;
        let follows_closely = note.metadata()?.modified()?.elapsed().is_ok_and(|pause| pause < LONGEST_PAUSE);
        let mut rows: Vec<Row> = NOTE.decode(&bytes).unwrap_or_default();
        let session = if feeder_is_unseen { Session::default() } else { session() };
        let number = count(&mut rows, session, SystemTime::now(), follows_closely);
        note.rewind()?;
        let bytes = NOTE.encode(&rows);
        note.write_all(&bytes)?;
        note.set_len(bytes.len() as u64)?;
        note.unlock()?;
        Ok(Self { note, number })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let _ = self.note.set_modified(SystemTime::now());
    }
}

/// Adds a pipe to its session's row. Those of an unknown session have only the pauses between them to go by.
fn count(rows: &mut Vec<Row>, session: Session, now: SystemTime, follows_closely: bool) -> u32 {
    let own = rows.extract_if(.., |row| is_same(&row.session, &session)).last();
    let lasts = |row: &Row| {
        row.session.0.is_some() && now.duration_since(row.began).unwrap_or_default() < LONGEST_ROW
    };
    rows.retain(lasts);
    let mut row =
        own.filter(|row| follows_closely || lasts(row)).unwrap_or(Row { session, began: now, count: 0 });
    row.count = row.count.saturating_add(1);
    let number = row.count;
    rows.push(row);
    number
}

/// The leader may have gone meanwhile, as when someone logs out.
fn is_same(earlier: &Session, now: &Session) -> bool {
    earlier.0 == now.0 && (earlier.1 == now.1 || now.1.is_none())
}

fn session() -> Session {
    let id = field("self", SESSION_FIELD);
    let began = id.as_ref().and_then(|leader| field(leader, START_TIME_FIELD));
    (id, began)
}

fn field(process: &str, number: usize) -> Option<String> {
    let status = fs::read(format!("/proc/{process}/stat")).ok()?;
    String::from_utf8_lossy(&status).rsplit_once(") ")?.1.split(' ').nth(number).map(str::to_owned)
}

#[test]
fn a_row_lasts_as_long_as_its_session_or_the_night() {
    let mut rows = Vec::new();
    let mut pipe = |id: &str, began: &str, hour: u64, follows_closely| {
        let known = |text: &str| (!text.is_empty()).then(|| text.to_owned());
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(hour * 3600);
        count(&mut rows, (known(id), known(began)), now, follows_closely)
    };
    // Neither a pause, nor another session's pipes, nor the going of its leader ends it.
    let night = [
        pipe("7", "100", 0, false),
        pipe("8", "101", 1, true),
        pipe("7", "100", 5, false),
        pipe("7", "", 6, false),
    ];
    assert_eq!(night, [1, 1, 2, 3]);
    assert_eq!(
        [pipe("7", "100", 21, true), pipe("7", "100", 24, false), pipe("7", "200", 24, true)],
        [4, 1, 1]
    );
    assert_eq!([pipe("", "", 30, false), pipe("", "", 30, true), pipe("", "", 31, false)], [1, 2, 1]);
}
