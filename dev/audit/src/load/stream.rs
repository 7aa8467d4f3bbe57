//! A backup that stays open for as long as the audit holds back the end of its input.

use std::{
    fs::File,
    io::Write,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::{
    fs::{CWD, Mode, OFlags, mkfifoat},
    process::Signal,
};

use super::actor::{Actor, Backup};
use crate::command::POLL;

/// A backup that takes nothing for this long is killed. It may be in an outage, or spoilt by a rewind.
const PATIENCE: Duration = Duration::from_secs(20);

/// A backup of what is fed to it.
pub struct Stream {
    pub backup: Backup,
    pub pipe: File,
}

impl Stream {
    /// `dump` is what it will have been fed in the end.
    pub fn start(actor: &Actor, dump: &[u8], cache: &Path) -> Result<Self> {
        let path = actor.work.join("pipe");
        let _ = std::fs::remove_file(&path);
        mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR)?;
        // Opened for both, it needn't wait for a reader.
        let pipe = rustix::fs::open(&path, OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self { backup: actor.start_stream(&path, dump, cache)?, pipe: pipe.into() })
    }

    /// Kills a backup that doesn't take it all.
    pub fn feed(&mut self, mut bytes: &[u8]) -> Result<()> {
        let (running, mut last_taken) = (&mut self.backup.running, Instant::now());
        while !bytes.is_empty() && !running.process.has_ended()? {
            match self.pipe.write(bytes) {
                Ok(taken) => (bytes, last_taken) = (&bytes[taken..], Instant::now()),
                Err(_) if last_taken.elapsed() > PATIENCE => return running.stop_with(Signal::KILL),
                Err(_) => sleep(POLL / 20),
            }
        }
        Ok(())
    }

    /// Returns its snapshot's id, if it saved one.
    pub fn finish(self, actor: &Actor) -> Result<Option<String>> {
        let Self { mut backup, pipe } = self;
        drop(pipe);
        if !backup.running.process.wait_for(PATIENCE)? {
            backup.running.stop_with(Signal::KILL)?;
        }
        actor.finish_backup(backup)
    }
}
