//! Evidence that a restart was clean. A unit leaves a note at shutdown, and takes it away early in the next boot.
//! So a boot that finds a note follows a clean shutdown, and one that follows a crash finds none.
//! Each file system must also show that nothing came between the two.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    os::fd::AsFd,
    path::Path,
};

use cairn_core::envelope::Envelope;
use serde::{Serialize, de::DeserializeOwned};

use super::{unmount::Before, volume};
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
    let ended = synced.filter_map(|(root, name, mount)| Some((name, (lives.of(mount), Before::of(&root)?))));
    write(note, ended.collect())
}

pub fn note_boot(table: &Table, note: &Path, lives: &Path) -> io::Result<()> {
    let ended = read::<(u64, Before)>(note);
    write::<()>(note, BTreeMap::new())?;
    let mut known = read(lives);
    known.extend(mounted(table).filter_map(|(root, name, mount)| {
        let (life, before) = ended.get(&name)?;
        before.was_followed_by_clean_unmount(&root).then_some((mount, *life))
    }));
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

fn read<T: DeserializeOwned>(path: &Path) -> BTreeMap<u64, T> {
    fs::read(path).ok().and_then(|bytes| FORMAT.decode(&bytes).ok()).unwrap_or_default()
}

/// A torn write fails its checksum, and so claims nothing.
fn write<T: Serialize>(path: &Path, pairs: BTreeMap<u64, T>) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(&FORMAT.encode(&pairs))?;
    file.sync_all()
}
