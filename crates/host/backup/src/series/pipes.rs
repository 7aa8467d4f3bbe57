//! A script that feeds several pipes in a row to one job, as a loop over databases does, most likely saves different things.
//! Nothing else tells them apart, so the host counts them in its cache, and each after the first is a series of its own.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::envelope::Envelope;
use cairn_env::OsDisk;
use cairn_format::keys::HostKeys;

use super::{Job, hash, undated};
use crate::store::cache;

const NOTE: Envelope = Envelope { name: "count of pipes", magic: *b"CRPI", version: 1 };
/// After a longer pause, the job is being run again.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// In `/proc/PID/stat`, counted from the field after the name.
const SESSION_FIELD: usize = 3;
const START_TIME_FIELD: usize = 19;

/// One pipe of a row. The pause before the next begins when this is dropped.
pub struct Turn {
    note: File,
    /// From 1.
    pub number: u32,
}

impl Job {
    /// For a job that reads a pipe. It adds a tag to any but the first of a row. Without a cache, each counts as the first.
    pub fn take_turn(&mut self, keys: &HostKeys, cache_dir: &Path) -> Option<Turn> {
        // As for a series, a date in a tag or a path makes no difference.
        let paths = Vec::from_iter(self.paths.iter().map(|path| undated(path, None)));
        let job = hash(keys, "pipes", &(&self.machine, &self.name, self.recipe(keys), paths));
        let turn = Turn::next(cache::folder_in(cache_dir), job);
        let turn = turn.inspect_err(|error| tracing::debug!(%error, "the pipe isn't counted")).ok()?;
        self.tags.extend((turn.number > 1).then(|| format!("pipe-{}", turn.number)));
        Some(turn)
    }
}

impl Turn {
    fn next(folder: PathBuf, job: u64) -> io::Result<Self> {
        OsDisk::at(&folder)?;
        let path = folder.join(format!("pipes-{job:016x}"));
        let mut note = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        note.lock()?;
        let (mut bytes, session) = (Vec::new(), session());
        note.read_to_end(&mut bytes)?;
        let goes_on = note.metadata()?.modified()?.elapsed().is_ok_and(|pause| pause < LONGEST_PAUSE);
        let last =
            NOTE.decode::<(Session, u32)>(&bytes).ok().filter(|(of, _)| goes_on && is_same(of, &session));
        let number = last.map_or(1, |(_, number)| number.saturating_add(1));
        note.rewind().and(note.set_len(0))?;
        note.write_all(&NOTE.encode(&(session, number)))?;
        note.unlock()?;
        Ok(Self { note, number })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let _ = self.note.set_modified(std::time::SystemTime::now());
    }
}

/// Its id, and when its leader began. Cron and systemd give each run a new one.
type Session = (Option<String>, Option<String>);

/// The leader may have gone meanwhile, as when someone logs out.
fn is_same(earlier: &Session, now: &Session) -> bool {
    earlier.0 == now.0 && (earlier.1 == now.1 || now.1.is_none())
}

fn session() -> Session {
    let field = |process: &str, number: usize| {
        let status = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
        status.rsplit_once(") ")?.1.split(' ').nth(number).map(str::to_owned)
    };
    let id = field("self", SESSION_FIELD);
    let began = id.as_ref().and_then(|leader| field(leader, START_TIME_FIELD));
    (id, began)
}

#[test]
fn a_session_outlasts_its_leader_but_not_the_reuse_of_its_id() {
    let session = |began: Option<&str>| (Some("7".to_owned()), began.map(str::to_owned));
    assert!(is_same(&session(Some("100")), &session(None)));
    assert!(!is_same(&session(Some("100")), &session(Some("200"))));
}
