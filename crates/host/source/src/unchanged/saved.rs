//! The lists on disk. Each is named by, and holds, a hash of the file and of the version that it describes, so it can be
//! missing but never stale. It needs no fsync: whatever a crash tears fails its checksum.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::envelope::Envelope;
use serde::{Deserialize, Serialize};

use super::list::{self, List};
use crate::watch::Mark;

const FORMAT: Envelope = Envelope { name: "list of extents", magic: *b"CRXT", version: 3 };
/// A file that has been still for this long is read whole when it next changes.
const ABANDONED_AFTER: Duration = Duration::from_secs(35 * 24 * 3600);

pub type Key = [u8; 32];

#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub key: Key,
    /// The list before this one. It is needed until a snapshot with this version is the parent.
    pub replaces: Option<Key>,
    /// From before the version was read. Btrfs needs none.
    pub mark: Option<Mark>,
    /// How many versions in a row have relied on a list.
    pub turn: u32,
    /// The file's ctime, and how many backups in a row have found it.
    pub ctime: (i64, u32),
    pub turns_at_ctime: u64,
    pub list: List,
}

fn path(folder: &Path, key: &Key) -> PathBuf {
    folder.join(&blake3::Hash::from_bytes(*key).to_hex()[..32])
}

impl Saved {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        FORMAT.decode(bytes).ok()
    }

    pub fn load(folder: &Path, key: &Key) -> Option<Self> {
        let (file, mut bytes) = (File::open(path(folder, key)).ok()?, Vec::new());
        bytes.reserve(file.metadata().ok()?.len().min(list::MOST_BYTES as u64) as usize);
        file.take(list::MOST_BYTES as u64 + 1024).read_to_end(&mut bytes).ok()?;
        Self::decode(&bytes).filter(|saved| saved.key == *key)
    }

    pub fn store(&self, folder: &Path) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let path = path(folder, &self.key);
        File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(path)?
            .write_all(&FORMAT.encode(self))
    }
}

pub fn remove(folder: &Path, key: &Key) {
    let _ = fs::remove_file(path(folder, key));
}

/// Removes the lists of files that have gone, and those of backups that failed.
pub fn remove_abandoned(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let modified = entry.metadata().and_then(|found| found.modified());
        if modified.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > ABANDONED_AFTER)) {
            let _ = fs::remove_file(entry.path());
        }
    }
}
