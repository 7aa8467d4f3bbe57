//! A backup of new content that crashes after some of its packs were acknowledged.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::process::Signal;
use serde::Deserialize;
use tempfile::TempDir;

use super::{
    actor::{Actor, Backup},
    files, random_time,
};
use crate::{
    command::Running,
    manifest::{ChunkPrefix, parse_prefix},
    record::Event,
};

/// In an outage no pack may be stored at all. The backup is then crashed all the same.
const PACK_PATIENCE: Duration = Duration::from_secs(20);
/// A large backup may store a pack every 10 ms.
const LOG_POLL: Duration = Duration::from_millis(2);
/// The smallest large backup has six packs.
const MOST_PACKS_AWAITED: usize = 6;
/// Makes a backup log each pack that it has stored.
pub const LOGGING: [&str; 4] = ["--log-level", "debug", "--log-format", "json"];

pub struct Crash {
    source: TempDir,
    /// The chunks that the client knew to be stored.
    pub stored: Vec<ChunkPrefix>,
    backup: Backup,
}

#[derive(Deserialize)]
struct LogLine {
    message: String,
    chunks: String,
}

impl Crash {
    /// Leaves a small, slow backup dead or frozen.
    pub fn of_small(actor: &Actor) -> Result<Self> {
        let source = actor.scratch()?;
        files::make_unique(source.path(), 150)?;
        let mut backup = start(actor, &source, &["--limit-upload", "1MB"])?;
        await_packs(&mut backup.running, 1)?;
        backup.running.process.wait_for(random_time(0..2000))?;
        Self::cause(actor, source, backup, "backup")
    }

    /// Leaves a large backup dead or frozen at full speed, with several packs on their way.
    pub fn of_large(actor: &Actor) -> Result<Self> {
        let source = actor.scratch()?;
        files::make_large(&source.path().join("large"))?;
        let mut backup = start(actor, &source, &[])?;
        await_some_packs(&mut backup.running)?;
        Self::cause(actor, source, backup, "large backup")
    }

    fn cause(actor: &Actor, source: TempDir, mut backup: Backup, kind: &str) -> Result<Self> {
        let running = &mut backup.running;
        if !running.process.has_ended()? {
            let (signal, fault) =
                if fastrand::bool() { (Signal::KILL, "killed") } else { (Signal::STOP, "frozen") };
            running.stop_with(signal)?;
            actor.recorder.note(Event::Fault(format!("{kind} {fault}")))?;
        }
        Ok(Self { source, stored: stored_chunks(&running.log()?)?, backup })
    }

    /// Ends the backup for good once the wait for its chunks is over, and hands over its files.
    pub fn bury(mut self, actor: &Actor) -> Result<TempDir> {
        self.backup.running.stop_with(Signal::KILL)?;
        // One that finished before its crash says nothing about salvage.
        if actor.finish_backup(self.backup)?.is_none() {
            actor.recorder.note(Event::AwaitedSalvage { stored: self.stored })?;
        }
        Ok(self.source)
    }
}

fn start(actor: &Actor, source: &TempDir, options: &[&str]) -> Result<Backup> {
    // With the longest interval, only salvage can bring the chunks into the index.
    let interval = ["--checkpoint-interval", if fastrand::bool() { "300ms" } else { "10m" }];
    actor.start_backup(source.path(), None, &[options, &interval, &LOGGING].concat())
}

/// Returns in the middle of a large backup that has `LOGGING`.
pub fn await_some_packs(running: &mut Running) -> Result<()> {
    await_packs(running, fastrand::usize(1..=MOST_PACKS_AWAITED))
}

fn await_packs(running: &mut Running, count: usize) -> Result<()> {
    let started = Instant::now();
    while stored_packs(&running.log()?).len() < count
        && started.elapsed() < PACK_PATIENCE
        && !running.process.has_ended()?
    {
        sleep(LOG_POLL);
    }
    Ok(())
}

fn stored_packs(log: &str) -> Vec<LogLine> {
    let lines = log.lines().filter_map(|line| serde_json::from_str::<LogLine>(line).ok());
    lines.filter(|line| line.message == "pack stored").collect()
}

fn stored_chunks(log: &str) -> Result<Vec<ChunkPrefix>> {
    let packs = stored_packs(log);
    packs.iter().flat_map(|pack| pack.chunks.trim_matches(['[', ']']).split(", ")).map(parse_prefix).collect()
}
