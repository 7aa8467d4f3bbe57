//! The notes of snapshots.
//!
//! A snapshot is noted in a file, durably, before it is made. Its maker keeps that file locked. So a note that is
//! unlocked tells of a snapshot that a crash has left, and nothing is ever removed that Cairn didn't make.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use cairn_core::{Context, Error, ErrorKind, Result};
use cairn_source::filter::{SNAPSHOT_ID_BYTES, SNAPSHOT_PREFIX};
use cairn_sys::Lockable;
use serde::{Deserialize, Serialize};

use crate::{
    btrfs::{self, Shelf},
    lvm, zfs,
};

/// A backup that was stopped takes a moment to close its files.
const REMOVAL_TRIES: u32 = 10;
const REMOVAL_PAUSE: Duration = Duration::from_millis(500);

/// What a snapshot is made of.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Volume {
    /// The folder at the top of a subvolume.
    Btrfs(String),
    Lvm(lvm::Volume),
    /// A dataset.
    Zfs(String),
}

/// The content of a note. The snapshot may not exist.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    of: Volume,
    pub name: String,
    /// Where its files show.
    pub folder: String,
    /// The id of its Btrfs.
    #[serde(default)]
    file_system: Option<[u8; 16]>,
}

pub struct Note {
    pub snapshot: Snapshot,
    /// Only its maker has this.
    pub shelf: Option<Shelf>,
    path: PathBuf,
    _lock: Lockable,
}

impl Note {
    pub fn write(
        state_folder: &Path,
        of: Volume,
        home: &Path,
        file_system: Option<[u8; 16]>,
    ) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(state_folder)?;
        let state_folder = state_folder.canonicalize()?;
        let mut draft = tempfile::Builder::new()
            .prefix(SNAPSHOT_PREFIX)
            .rand_bytes(SNAPSHOT_ID_BYTES)
            .tempfile_in(&state_folder)?;
        let name = draft.path().file_name().unwrap_or_default().to_string_lossy().into_owned();
        let is_btrfs = matches!(of, Volume::Btrfs(_));
        let folder = if is_btrfs { home } else { &state_folder }.join(&name);
        let path = state_folder.join(format!("{name}.json"));
        let snapshot = Snapshot { of, name, folder: folder.to_string_lossy().into(), file_system };
        let _lock = Lockable::from(draft.reopen()?);
        _lock.try_lock()?;
        draft.write_all(&serde_json::to_vec(&snapshot)?)?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        if !is_btrfs {
            fs::create_dir(folder)?;
        }
        state_folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(Self { snapshot, shelf: None, path, _lock })
    }

    /// `None` while its maker runs.
    fn abandoned(path: &Path) -> Option<Result<Self>> {
        let file = Lockable::from(File::open(path).ok()?);
        file.try_lock().ok()?;
        let snapshot = serde_json::from_reader(&*file)
            .map_err(io::Error::from)
            .context(|| format!("can't read {path:?}"));
        Some(snapshot.map(|snapshot| Self { snapshot, shelf: None, path: path.into(), _lock: file }))
    }

    /// Removes as much of the snapshot as there is, and then the note.
    pub fn remove(&self) -> Result<()> {
        // Open files don't keep a subvolume from being removed.
        let tries = if matches!(self.snapshot.of, Volume::Btrfs(_)) { 1 } else { REMOVAL_TRIES };
        let removed = (1..tries).fold(self.remove_snapshot(), |last, _| match last {
            Err(cause) if cause.is(ErrorKind::Io) => {
                thread::sleep(REMOVAL_PAUSE);
                self.remove_snapshot()
            }
            last => last,
        });
        removed.context(|| format!("the snapshot that {:?} describes is still there", self.path))?;
        // Neither an empty folder nor a note that stays does any harm.
        if self.shelf.is_none() {
            let _ = fs::remove_dir(&self.snapshot.folder);
        }
        let _ = fs::remove_file(&self.path);
        Ok(())
    }

    fn remove_snapshot(&self) -> Result<()> {
        let Snapshot { of, name, folder, file_system } = &self.snapshot;
        match (of, &self.shelf) {
            (Volume::Btrfs(_), Some(shelf)) => Ok(shelf.remove()?),
            (Volume::Btrfs(_), None) => Ok(btrfs::remove_lost(name, *file_system)?),
            (Volume::Lvm(volume), _) => volume.remove_snapshot(name, folder),
            (Volume::Zfs(dataset), _) => zfs::remove(dataset, name, folder),
        }
    }
}

/// Removes the snapshots of runs that were killed, or cut off by a power failure. Says why each that stays is there.
#[must_use]
pub fn remove_leftovers(state_folder: &Path) -> Vec<Error> {
    let paths = fs::read_dir(state_folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_note = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(SNAPSHOT_PREFIX) && name.ends_with(".json")
    };
    let notes = paths.filter(is_note).filter_map(|path| Note::abandoned(&path));
    notes.filter_map(|note| note.and_then(|note| note.remove()).err()).collect()
}
