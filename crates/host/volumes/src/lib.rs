//! Makes the snapshots of LVM, Btrfs and ZFS that a job reads, by a [`plan`] and with [`btrfs`] or the others' [`tools`].
//!
//! A snapshot is noted in a file, durably, before it is made. Its maker keeps that file locked. So a note that is
//! unlocked tells of a snapshot that a crash has left, and nothing is ever removed that Cairn didn't make.

#![forbid(unsafe_code)]

mod btrfs;
mod plan;
mod tools;

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::{
        fd::{AsFd, OwnedFd},
        unix::fs::DirBuilderExt,
    },
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use cairn_core::{Context, Result};
use cairn_source::{
    filter::{SNAPSHOT_ID_BYTES, SNAPSHOT_PREFIX},
    stand_ins::{Held, StandIns},
    trust::Clock,
};
use cairn_sys::{Lockable, btrfs::file_system_id};
use rustix::fs::{FlockOperation, flock};

pub use self::plan::Plan;
use self::{
    btrfs::Shelf,
    plan::{Part, Within},
    tools::{Snapshot, Volume},
};

/// A backup that was stopped takes a moment to close its files.
const REMOVAL_TRIES: u32 = 10;
const REMOVAL_PAUSE: Duration = Duration::from_millis(500);

/// The snapshots of one job.
pub struct Snapshots {
    state_folder: PathBuf,
    notes: Vec<Note>,
    tops: HashMap<(Volume, PathBuf), Arc<OwnedFd>>,
}

struct Note {
    snapshot: Snapshot,
    /// Only its maker has this.
    shelf: Option<Shelf>,
    path: PathBuf,
    _lock: Lockable,
}

impl Snapshots {
    /// The notes lie in `state_folder`, and snapshots are mounted there.
    pub fn new(state_folder: &Path) -> Self {
        Self { state_folder: state_folder.into(), notes: Vec::new(), tops: HashMap::new() }
    }

    /// Makes the plan's snapshots. Call [`Self::remove`] even if it fails, and drop the stand-ins before that.
    pub fn make(&mut self, Plan { named, inner }: Plan, size_bytes: Option<u64>) -> Result<StandIns> {
        let (mut stand_ins, before) = (StandIns::default(), Clock::default());
        let mut in_snapshot = |stand_ins: &mut StandIns, real: &Path, within: &Within| -> Result<Held> {
            let folder = Held::beneath(self.top_of(within, size_bytes)?, &within.rest);
            let folder = folder.context(|| format!("the snapshot of {real:?} lacks it"))?;
            stand_ins.count_as_origin(&folder.path(), real, before).map(|()| folder)
        };
        // Whether each part is read from a snapshot. Inside one that is read live, the walk finds the mounts by itself.
        let mut is_frozen = BTreeMap::new();
        for (path, Part { real, within, .. }) in &named {
            let folder =
                in_snapshot(&mut stand_ins, real, within.as_ref().expect("a named path has a volume"))?;
            stand_ins.add_own(path, folder, path != real)?;
            is_frozen.insert(path.clone(), true);
        }
        for (path, Part { real, within, mount }) in inner {
            let frozen = match within.map(|within| in_snapshot(&mut stand_ins, &real, &within)).transpose() {
                // One user's subvolume mustn't cost the others their backup.
                Err(cause) if mount.is_none() => {
                    plan::warn_of_live(&real, &cause);
                    None
                }
                frozen => frozen?,
            };
            let lies_in_snapshot =
                path.ancestors().skip(1).find_map(|above| is_frozen.get(above)) == Some(&true);
            is_frozen.entry(path.clone()).or_insert(frozen.is_some());
            let live = || {
                let (folder, name) = real.parent().zip(real.file_name()).expect("it lies below a named path");
                btrfs::open_real(folder).map(|folder| Held::named(folder, name))
            };
            match frozen.map(Ok).or_else(|| lies_in_snapshot.then(live)) {
                Some(Ok(folder)) => stand_ins.add_inner(path, folder, mount),
                Some(Err(cause)) if mount.is_some() => {
                    return Err(cause).context(|| format!("can't find {real:?}"));
                }
                // The walk names a subvolume that has nothing in its place.
                Some(Err(_)) | None => {}
            }
        }
        Ok(stand_ins)
    }

    /// The top of the volume's snapshot, which is made at the first call.
    fn top_of(
        &mut self,
        Within { volume, top, home, .. }: &Within,
        size_bytes: Option<u64>,
    ) -> Result<Arc<OwnedFd>> {
        let key = (volume.clone(), top.clone());
        if let Some(made) = self.tops.get(&key) {
            return Ok(made.clone());
        }
        let cannot = || format!("can't make a snapshot of {top:?}");
        let is_btrfs = matches!(volume, Volume::Btrfs(_));
        let shelf_home = is_btrfs.then(|| btrfs::open_real(home)).transpose().context(cannot)?;
        let id = shelf_home.as_ref().map(|home| file_system_id(home.as_fd()).map_err(io::Error::from));
        let note = Note::write(&self.state_folder, volume.clone(), home, id.transpose().context(cannot)?);
        let note = self
            .notes
            .push_mut(note.context(|| format!("can't note a snapshot in {:?}", self.state_folder))?);
        let made = match shelf_home {
            Some(home) => Shelf::make(home, &note.snapshot.name)
                .and_then(|shelf| note.shelf.insert(shelf).put_snapshot_of(top))
                .context(cannot)?,
            None => {
                note.snapshot.make(size_bytes, &tools::run)?;
                btrfs::open_real(note.snapshot.folder.as_ref())?
            }
        };
        Ok(self.tops.entry(key).or_insert(made.into()).clone())
    }

    /// What can't be removed stays noted, for [`remove_leftovers`].
    pub fn remove(self) -> Result<()> {
        drop(self.tops);
        Vec::from_iter(self.notes.iter().rev().map(Note::remove)).into_iter().collect()
    }
}

impl Note {
    fn write(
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
        let folder = match &of {
            Volume::Btrfs(_) => home.join(&name),
            _ => state_folder.join(&name),
        };
        let path = state_folder.join(format!("{name}.json"));
        let snapshot = Snapshot { of, name, folder: folder.to_string_lossy().into(), file_system };
        flock(draft.as_file(), FlockOperation::LockExclusive)?;
        draft.write_all(&serde_json::to_vec(&snapshot)?)?;
        draft.as_file().sync_all()?;
        let _lock = draft.persist(&path)?.into();
        state_folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(Self { snapshot, shelf: None, path, _lock })
    }

    /// `None` while its maker runs.
    fn abandoned(path: &Path) -> Option<Result<Self>> {
        let file = Lockable::from(File::open(path).ok()?);
        flock(&*file, FlockOperation::NonBlockingLockExclusive).ok()?;
        let snapshot = serde_json::from_reader(&*file)
            .map_err(io::Error::from)
            .context(|| format!("can't read {path:?}"));
        Some(snapshot.map(|snapshot| Self { snapshot, shelf: None, path: path.into(), _lock: file }))
    }

    fn remove(&self) -> Result<()> {
        let remove = || match &self.shelf {
            Some(shelf) => Ok(shelf.remove()?),
            None => self.snapshot.remove(&tools::run),
        };
        // Open files don't keep a subvolume from being removed.
        let tries = if matches!(self.snapshot.of, Volume::Btrfs(_)) { 1 } else { REMOVAL_TRIES };
        let removed = (1..tries).fold(remove(), |last, _| {
            last.or_else(|_| {
                thread::sleep(REMOVAL_PAUSE);
                remove()
            })
        });
        removed.context(|| format!("the snapshot that {:?} describes is still there", self.path))?;
        // A note that stays does no harm.
        let _ = fs::remove_file(&self.path);
        Ok(())
    }
}

/// Removes the snapshots of runs that were killed, or cut off by a power failure.
pub fn remove_leftovers(state_folder: &Path) -> Result<()> {
    let paths = fs::read_dir(state_folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_note = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(SNAPSHOT_PREFIX) && name.ends_with(".json")
    };
    let notes = paths.filter(is_note).filter_map(|path| Note::abandoned(&path));
    Vec::from_iter(notes.map(|note| note?.remove())).into_iter().collect()
}
