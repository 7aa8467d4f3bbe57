//! A backup of new content that crashes after some of its packs were acknowledged.

use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;
use serde::Deserialize;
use tempfile::TempDir;

use super::{
    actor::{Actor, Backup},
    files, random_time,
};
use crate::{
    command::POLL,
    manifest::{ChunkPrefix, parse_prefix},
    record::Event,
};

/// In an outage no pack may be stored at all. The backup is then crashed all the same.
const FIRST_PACK_PATIENCE: Duration = Duration::from_secs(20);

pub struct Crash {
    pub source: TempDir,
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
    /// Leaves the backup dead or frozen.
    pub fn cause(actor: &Actor) -> Result<Self> {
        let source = actor.scratch()?;
        files::make_unique(source.path(), 150)?;
        // With the longest interval, only salvage can bring the chunks into the index.
        let interval = if fastrand::bool() { "300ms" } else { "10m" };
        let options = ["--checkpoint-interval", interval, "--limit-upload", "1MB"];
        let logging = ["--log-level", "debug", "--log-format", "json"];
        let mut backup = actor.start_backup(source.path(), None, &[options, logging].concat())?;
        let (running, started) = (&mut backup.running, Instant::now());
        while stored_chunks(&running.log()?)?.is_empty()
            && started.elapsed() < FIRST_PACK_PATIENCE
            && !running.process.wait_for(POLL)?
        {}
        if !running.process.wait_for(random_time(0..2000))? {
            let (signal, fault) = if fastrand::bool() {
                (Signal::KILL, "backup killed")
            } else {
                (Signal::STOP, "backup frozen")
            };
            running.stop_with(signal)?;
            actor.recorder.note(Event::Fault(fault.into()))?;
        }
        Ok(Self { source, stored: stored_chunks(&running.log()?)?, backup })
    }

    /// Ends the backup for good, and hands over its files.
    pub fn bury(mut self, actor: &Actor) -> Result<TempDir> {
        self.backup.running.stop_with(Signal::KILL)?;
        actor.finish_backup(self.backup)?;
        Ok(self.source)
    }
}

fn stored_chunks(log: &str) -> Result<Vec<ChunkPrefix>> {
    let lines = log.lines().filter_map(|line| serde_json::from_str::<LogLine>(line).ok());
    let packs: Vec<_> = lines.filter(|line| line.message == "pack stored").collect();
    packs.iter().flat_map(|pack| pack.chunks.trim_matches(['[', ']']).split(", ")).map(parse_prefix).collect()
}
