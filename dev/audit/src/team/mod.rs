//! The further actors of a full run, one for each feature beyond plain backups. Each works alone on hosts of its own, so it
//! knows what the documents say must come back, and notes that beside what did.

mod customers;
mod erasure;
pub mod fill;
mod guards;
mod guided;
mod hypervisor;
mod jobs;
mod mirror;
mod pool;
mod readers;
mod roles;

use std::{
    path::PathBuf,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::{
    load::{Actor, Places, each_at_once, files, random_time},
    record::{Ending, Event, Recorder, Snapshot},
};

type Part = fn(&Team) -> Result<()>;

const PARTS: [(&str, Part); 16] = [
    ("guided", guided::run),
    ("customers", customers::run),
    ("holds", guards::holds),
    ("quota", guards::quota),
    ("expiry", guards::expiry),
    ("erasure", erasure::run),
    ("hypervisor", hypervisor::plain),
    ("iothread", hypervisor::with_io_thread),
    ("pool", pool::run),
    ("jobs", jobs::file),
    ("twins", jobs::twins),
    ("mirror", mirror::run),
    ("browser", readers::browse),
    ("mount", readers::mount),
    ("roles", roles::run),
    ("rotation", roles::rotation),
];

pub struct Team {
    pub places: Places,
    pub admin: PathBuf,
    pub duration: Duration,
    /// Each snapshot that was about to be brought back, in order. Two listings may have it, though it was gone in between.
    pub undeleted: Mutex<Vec<String>>,
}

impl Team {
    pub fn run(&self) -> Result<()> {
        each_at_once(PARTS, |(name, part)| self.noting_failure(name, part(self))).map(drop)
    }

    /// An actor that can't go on breaks a claim, and the others' records are still judged.
    pub fn noting_failure(&self, part: &str, outcome: Result<()>) -> Result<()> {
        let Err(error) = outcome else { return Ok(()) };
        let (command, ending) = (format!("the actor `{part}`"), Ending::Failed(format!("{error:#}")));
        Recorder::open(&self.places.records, &format!("{part}-failed"))?
            .note(Event::Unanswered { command, ending })
    }

    /// Counts until the time is up, with a rest before each number.
    fn rounds(&self) -> impl Iterator<Item = usize> {
        self.rounds_from(0)
    }

    /// For an actor whose claim only some rounds test. On a busy machine the time alone would allow too few.
    fn many_rounds(&self) -> impl Iterator<Item = usize> {
        self.rounds_from(12)
    }

    fn rounds_from(&self, least: usize) -> impl Iterator<Item = usize> {
        let end = Instant::now() + self.duration;
        (0..)
            .take_while(move |&round| round < least || Instant::now() < end)
            .inspect(|_| sleep(random_time(0..3000)))
    }

    fn credential(&self, name: &str) -> PathBuf {
        self.admin.with_file_name(format!("{name}.toml"))
    }

    fn enrol(&self, host: &str) -> Result<Actor> {
        let credential = self.credential(host);
        self.order(&["host", "add", host, "--out", &credential.to_string_lossy()])?;
        Actor::new(&self.places, &credential, None)
    }

    /// Asks as the admin.
    fn read<T: DeserializeOwned>(&self, arguments: &[&str]) -> Result<T> {
        self.places.succeed(&self.admin, arguments)
    }

    /// Makes a change as the admin. It exits with 3 if too few voters are up to make it last, and is then held to the same.
    fn order(&self, arguments: &[&str]) -> Result<()> {
        match self.places.ask::<IgnoredAny>(&self.admin, arguments)?.0 {
            Ending::Succeeded | Ending::Flawed => Ok(()),
            ending => bail!("{arguments:?}: {ending:?}"),
        }
    }

    fn forget(&self, actor: &Actor, snapshot: &Snapshot) -> Result<()> {
        actor.recorder.note(Event::Forgetting(vec![snapshot.id.clone()]))?;
        self.order(&["forget", &snapshot.id])?;
        actor.recorder.note(Event::Forgot(vec![snapshot.id.clone()]))
    }
}

impl Actor {
    fn source(&self) -> PathBuf {
        self.work.join("source")
    }

    /// Changes the host's files, saves them and restores them. The keeper must leave this host's snapshots alone.
    fn night(&self, options: &[&str]) -> Result<Snapshot> {
        files::change(&self.source(), 30, 30)?;
        self.save_and_restore(&self.source(), options)
    }

    fn save_and_restore(&self, source: &std::path::Path, options: &[&str]) -> Result<Snapshot> {
        let options = [options, &["--allow-empty"]].concat();
        let backup = self.start_backup(source, Some(&self.cache()), &options)?;
        let id = self.finish_backup(backup)?.context("its backup failed")?;
        self.list_and_restore(&id)
    }

    fn list_and_restore(&self, id: &str) -> Result<Snapshot> {
        let snapshot =
            self.list()?.into_iter().find(|row| row.id == id).context("its snapshot isn't listed")?;
        self.restore(&snapshot).map(|_| snapshot)
    }
}
