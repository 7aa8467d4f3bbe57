//! Evidence that a restart was clean. A unit leaves a note at shutdown, and takes it away early in the next boot.
//! So a boot that finds a note follows a clean shutdown, and one that follows a crash finds none.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    os::fd::AsFd,
    path::Path,
};

use cairn_core::envelope::Envelope;

use super::volume;
use crate::mounts::Table;

/// It must outlast a restart.
pub const NOTE: &str = "/var/lib/cairn-mounts/shutdown";
/// Any user's backup may read it.
pub const LIVES: &str = "/run/cairn-mounts/lives";
const FORMAT: Envelope = Envelope { name: "note of mounts", magic: *b"CRNL", version: 1 };

/// For each mount that followed a clean shutdown, the first mount of that unbroken run.
#[derive(Default)]
pub struct Lives(BTreeMap<u64, u64>);

impl Lives {
    pub fn read(path: &Path) -> Self {
        Self(read(path))
    }

    pub fn of(&self, mount: u64) -> u64 {
        self.0.get(&mount).copied().unwrap_or(mount)
    }
}

/// Call this only once the programs that write have stopped. A file system that has failed doesn't sync.
pub fn note_shutdown(table: &Table, note: &Path, lives: &Path) -> io::Result<()> {
    let lives = Lives::read(lives);
    let synced = mounted(table).filter(|(root, ..)| rustix::fs::syncfs(root).is_ok());
    write(note, synced.map(|(_, name, mount)| (name, lives.of(mount))).collect())
}

pub fn note_boot(table: &Table, note: &Path, lives: &Path) -> io::Result<()> {
    let ended = read(note);
    write(note, BTreeMap::new())?;
    let mut known = read(lives);
    known.extend(mounted(table).filter_map(|(_, name, mount)| Some((mount, *ended.get(&name)?))));
    write(lives, known)
}

/// Each local file system's root, a name for it that outlasts a restart, and its mount. One that is read-only is
/// left out, because an error may have made it so.
fn mounted(table: &Table) -> impl Iterator<Item = (File, u64, u64)> {
    table.visible().filter(|row| row.is_writable_disk()).filter_map(|row| {
        let root = File::open(&row.point).ok()?;
        let (id, born) = (rustix::fs::fstatvfs(&root).ok()?.f_fsid, root.metadata().ok()?.created().ok());
        let mount = volume::mount_of(root.as_fd())?;
        Some((root, volume::hash((&row.source, id, born)), mount))
    })
}

fn read(path: &Path) -> BTreeMap<u64, u64> {
    fs::read(path).ok().and_then(|bytes| FORMAT.decode(&bytes).ok()).unwrap_or_default()
}

/// A torn write fails its checksum, and so claims nothing.
fn write(path: &Path, pairs: BTreeMap<u64, u64>) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(&FORMAT.encode(&pairs))?;
    file.sync_all()
}
