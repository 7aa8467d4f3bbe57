//! What clients sent and got back, a JSON line for each command.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    path::Path,
    time::Instant,
};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::harness::Finished;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Seconds since the load began, on a clock that faults don't move.
    pub began: f64,
    pub ended: f64,
    /// `None` if a signal ended the command.
    pub code: Option<i32>,
    /// The end of what a failed command printed.
    pub message: String,
    /// Whether the faults were over and the cluster healthy.
    pub healed: bool,
    pub operation: Operation,
}

/// Chunks are named by the first 16 hex digits of their ids, and trees of files by their manifests' digests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    Backup {
        host: String,
        files: String,
        snapshot: Option<String>,
        killed: bool,
    },
    Restore {
        snapshot: String,
        files: Option<String>,
    },
    Forget {
        snapshot: String,
    },
    List {
        host: String,
        snapshots: BTreeSet<String>,
    },
    Collect {
        packs_retired: u64,
    },
    /// The chunks of a snapshot that is never forgotten.
    Anchor {
        chunks: BTreeSet<String>,
    },
    /// A backup was killed after nodes had acknowledged these. No collection runs until a dump shows them.
    Crash {
        chunks: BTreeSet<String>,
    },
    /// Which of the chunks named above an `index dump` printed.
    Dump {
        chunks: BTreeSet<String>,
    },
    Check,
}

pub(super) struct Recorder {
    file: Mutex<File>,
    start: Instant,
}

impl Recorder {
    pub(super) fn create(path: &Path) -> Result<Self> {
        Ok(Self { file: Mutex::new(File::create(path)?), start: Instant::now() })
    }

    pub(super) fn now(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    pub(super) fn note(
        &self,
        began: f64,
        finished: &Finished,
        healed: bool,
        operation: Operation,
    ) -> Result<()> {
        let lines: Vec<&str> = finished.stderr.lines().filter(|_| finished.code != Some(0)).collect();
        let message = lines[lines.len().saturating_sub(5)..].join("\n");
        let entry = Entry { began, ended: self.now(), code: finished.code, message, healed, operation };
        Ok(self.file.lock().write_all((serde_json::to_string(&entry)? + "\n").as_bytes())?)
    }
}

pub fn read_record(path: &Path) -> Result<Vec<Entry>> {
    fs::read_to_string(path)?.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
}
