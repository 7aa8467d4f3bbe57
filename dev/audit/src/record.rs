//! What each actor sent and got back, as one JSON event a line. Events carry no times, since clocks may be wrong:
//! the check relies only on the order within one record.

use std::{
    fmt::Debug,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    check::Claim,
    manifest::{ChunkPrefix, Manifest},
};

/// Whether this host's own actor forgets its snapshots. The keeper then leaves them alone until the end.
pub fn is_solo(host: &str) -> bool {
    host.starts_with("solo-")
}

/// How a command ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Succeeded,
    /// With exit code 3: a snapshot was saved, and what it lacks was named.
    Flawed,
    /// With exit code 1 and this message, which ends with the error's code in brackets.
    Failed(String),
    /// By a signal that the audit sent.
    Killed,
    /// In a way that no fault excuses: another exit code, no message, a crash or a hang.
    Broke(String),
}

impl Ending {
    pub fn has_code(&self, code: &str) -> bool {
        matches!(self, Self::Failed(message) if message.ends_with(&format!("[{code}]")))
    }

    /// Has no numbers, so that like failures are counted together.
    pub fn summary(&self) -> String {
        match self {
            Self::Succeeded => "succeeded".into(),
            Self::Killed => "killed".into(),
            Self::Flawed => "named a flaw".into(),
            Self::Broke(_) => "broke".into(),
            Self::Failed(message) => {
                let words =
                    message.split(' ').map(|word| if word.contains(char::is_numeric) { "N" } else { word });
                format!("failed: {}", words.take(20).collect::<Vec<_>>().join(" "))
            }
        }
    }
}

/// A row of `cairn snapshots`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: String,
    pub host: String,
    pub paths: Vec<PathBuf>,
    pub tags: Vec<String>,
    pub damaged: bool,
    #[serde(default)]
    pub incomplete: bool,
}

/// How the audit has made a backup fall short on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lack {
    /// One of the paths that it names doesn't exist.
    MissingPath,
    /// Its folder has lost all its files.
    Emptied,
}

/// How many of each kind `status` says can be lost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Margin {
    pub disks: usize,
    pub nodes: usize,
    pub domains: usize,
}

/// What a complete backup printed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    pub snapshot: String,
    pub bytes_read: u64,
    pub bytes_new: u64,
    pub retries: u64,
    #[serde(default)]
    pub disks: Vec<SavedDisk>,
    #[serde(default)]
    pub volumes: Vec<SavedVolume>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedVolume {
    /// How the backup found what had changed.
    pub source: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedDisk {
    /// Why its bitmap wasn't used.
    pub read_whole: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub healthy: bool,
    pub epoch: u64,
    pub collecting: bool,
    pub lost_packs: u64,
    pub unsettled_writers: u64,
    pub segments: u64,
    pub code: String,
    pub bears: Option<Margin>,
    #[serde(default)]
    pub layout_bears_domain: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// The actor started, or started again. Its next dump is given in full.
    Started,
    /// A backup with this unique tag is about to start. A `cold` one has no cache and no parent.
    Sending {
        tag: String,
        host: String,
        manifest: Manifest,
        cold: bool,
    },
    /// The backup with this tag is meant to be incomplete.
    Lacking {
        tag: String,
        lack: Lack,
    },
    /// A file of this length has changed by a few bytes in each of its chunks, and the next backup follows.
    Scattered {
        bytes: u64,
    },
    /// The backups that follow are all of one new database.
    NewDatabase,
    /// A backup of this many changed bytes was stopped, and the next one follows.
    Resuming {
        bytes: u64,
    },
    /// The next backup is of a guest's disk, in which this many bytes aren't zero.
    Exported {
        data_bytes: u64,
    },
    /// The disk was shrunk and grown back, which can drop marks. The next snapshot may rightly name that as a flaw.
    Regrown,
    /// The next backup is of a guest that runs. It tests this claim, if it goes by the disk's bitmap.
    Running(Claim),
    /// The guest wrote during this backup, after which its disk had this digest. Only a backup that began again may have it.
    Overwritten {
        tag: String,
        digest: String,
    },
    /// An erasure is about to start, after which this snapshot must restore to this digest.
    Erasing {
        snapshot: String,
        digest: String,
    },
    /// The running backup has gone back to an earlier state of its memory.
    Rewound,
    BackedUp {
        tag: String,
        ending: Ending,
        saved: Option<Saved>,
    },
    /// `digest` is that of the restored tree, and `failed_files` is how many the command named as not restored.
    Restored {
        snapshot: String,
        ending: Ending,
        digest: Option<String>,
        failed_files: u64,
    },
    /// A restore by another role, or from another place, which only this claim is about.
    RestoredFor {
        claim: Claim,
        snapshot: String,
        ending: Ending,
        digest: Option<String>,
    },
    /// An actor that works alone knew what the documents say must come back.
    Probed {
        claim: Claim,
        what: String,
        expected: String,
        got: String,
    },
    /// `host` is absent for the admin.
    Listed {
        host: Option<String>,
        snapshots: Vec<Snapshot>,
    },
    Status(Status),
    /// A listing, a status or the keeper's `forget` didn't do its work.
    Unanswered {
        command: String,
        ending: Ending,
    },
    Forgetting(Vec<String>),
    Forgot(Vec<String>),
    Undeleting(String),
    /// `forget --keep-last` was run on a job that had these snapshots, the oldest first.
    Expired {
        keep_last: usize,
        series: Vec<String>,
    },
    /// A host tried to forget a snapshot.
    Overstepped(Ending),
    Collecting,
    Collected {
        ending: Ending,
        packs_retired: u64,
        had_grace: bool,
    },
    /// This forgotten snapshot shared no pack with any other, and its content never recurs.
    Discarded(String),
    /// No collection runs from here until the next `Collecting`.
    Quiet,
    /// `cairn index dump`, as its difference from the one before.
    Dumped {
        added: Vec<ChunkPrefix>,
        removed: Vec<ChunkPrefix>,
    },
    /// A crashed backup had been told that these chunks were stored, and the wait for them is over.
    AwaitedSalvage {
        stored: Vec<ChunkPrefix>,
    },
    /// The load has ended, and the cluster has had its time to become healthy.
    Closing,
    Checked(Ending),
    /// The nodes have had their time to mend what a check found. These packs were short of sound shards in the last.
    AwaitedMending {
        degraded_at_first: u64,
        degraded: u64,
    },
    /// Every snapshot was forgotten and collected before the last dump.
    Emptied,
    Fault(String),
}

pub struct Recorder(Mutex<File>);

impl Recorder {
    pub fn open(folder: &Path, actor: &str) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let path = folder.join(format!("{actor}.jsonl"));
        let recorder = Self(Mutex::new(File::options().create(true).append(true).open(path)?));
        recorder.note(Event::Started)?;
        Ok(recorder)
    }

    pub fn probe<T: Debug>(&self, claim: Claim, what: &str, expected: T, got: T) -> Result<()> {
        let [expected, got] = [expected, got].map(|value| format!("{value:?}"));
        self.note(Event::Probed { claim, what: what.into(), expected, got })
    }

    pub fn note(&self, event: Event) -> Result<()> {
        // The newline comes first, so that an event never joins a line that a kill cut short.
        let line = format!("\n{}", serde_json::to_string(&event)?);
        Ok(self.0.lock().write_all(line.as_bytes())?)
    }
}

pub type Record = Vec<Event>;

pub fn read_all(folders: &[PathBuf]) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for folder in folders {
        for entry in fs::read_dir(folder).with_context(|| format!("can't list {folder:?}"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "jsonl") {
                records.push(read(&path).with_context(|| format!("can't read {path:?}"))?);
            }
        }
    }
    Ok(records)
}

fn read(path: &Path) -> Result<Record> {
    let text = fs::read_to_string(path)?;
    let is_cut_short = |event: &serde_json::Result<Event>| event.as_ref().is_err_and(|error| error.is_eof());
    Ok(text
        .lines()
        .map(serde_json::from_str)
        .filter(|event| !is_cut_short(event))
        .collect::<Result<_, _>>()?)
}
