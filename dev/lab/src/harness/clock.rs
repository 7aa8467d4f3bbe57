//! A clock for a cluster's nodes that can be moved on, through libfaketime. A snapshot bears the ledger's time, so this is
//! what brings the spot checks round.

use std::{fs, path::Path, time::Duration};

use anyhow::{Result, ensure};
use tempfile::TempDir;

const LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";

pub struct Clock {
    folder: TempDir,
    hours: u64,
    is_cached: bool,
}

impl Clock {
    /// Reading one that `is_cached` costs its programs little, but each move then takes a second.
    pub fn new(is_cached: bool) -> Result<Self> {
        let said = super::Process::run(std::process::Command::new("true").env("LD_PRELOAD", LIBRARY))?.stderr;
        ensure!(said.is_empty(), "install libfaketime: {said}");
        let clock = Self { folder: tempfile::tempdir()?, hours: 0, is_cached };
        clock.write().map(|()| clock)
    }

    /// For the programs that are to go by it.
    pub fn variables(&self) -> Vec<(String, String)> {
        let caching = if self.is_cached { "FAKETIME_CACHE_DURATION" } else { "FAKETIME_NO_CACHE" };
        let file = self.file().display().to_string();
        let pairs = [
            ("LD_PRELOAD", LIBRARY),
            ("DONT_FAKE_MONOTONIC", "1"),
            (caching, "1"),
            ("FAKETIME_TIMESTAMP_FILE", &file),
        ];
        pairs.map(|(name, value)| (name.into(), value.into())).into()
    }

    pub fn advance(&mut self, hours: u64) -> Result<()> {
        self.hours += hours;
        self.write()?;
        // The library counts its cache's age in whole seconds.
        std::thread::sleep(if self.is_cached { Duration::from_millis(2100) } else { Duration::ZERO });
        Ok(())
    }

    pub fn hours(&self) -> u64 {
        self.hours
    }

    fn file(&self) -> std::path::PathBuf {
        self.folder.path().join("time")
    }

    fn write(&self) -> Result<()> {
        let draft = Path::new(&self.file()).with_extension("draft");
        fs::write(&draft, format!("+{}h\n", self.hours))?;
        Ok(fs::rename(draft, self.file())?)
    }
}
