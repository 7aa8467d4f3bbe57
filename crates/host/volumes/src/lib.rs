//! Makes the snapshots that a job reads. A [`plan`] finds the volumes, [`notes`] records each snapshot, and [`lvm`],
//! [`btrfs`] and [`zfs`] make and remove them. Meanwhile [`mapper`] watches the room for those of LVM, and [`room`] for the others.
//!
//! # Rule 49: A volume's snapshot never endangers its origin
//!
//! A volume is found by its device number. Its snapshot is read-only, and is never offered in its origin's place. A
//! writable snapshot is never removed. A snapshot that endangers the host's writes is given up. A snapshot counts only
//! if it shows what is mounted. A named path that wasn't read from a sound snapshot is a flaw. So is a mount
//! below it that was read live and has changed since the snapshots, unless the job accepts that.

#![forbid(unsafe_code)]

mod btrfs;
mod lvm;
mod mapper;
mod notes;
mod plan;
mod room;
mod tools;
mod watcher;
mod zfs;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io,
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
    sync::Arc,
};

use cairn_changes::Sources;
use cairn_core::{Context, Error, Result, envelope, error};
use cairn_source::{
    live::{LiveMounts, await_next_step},
    stand_ins::{Held, StandIns},
    trust::Clock,
    watch::{self, Mark},
};
use cairn_sys::btrfs::file_system_id;
use futures::channel::oneshot;

use self::{
    btrfs::Shelf,
    mapper::{Device, Health, Watch},
    notes::{Note, Volume},
    plan::{Part, Within},
    watcher::Watcher,
};
pub use self::{notes::remove_leftovers, plan::Plan};

/// The snapshots of one job.
pub struct Snapshots {
    state_folder: PathBuf,
    /// The snapshot of each volume or subvolume, or why it has none.
    made: HashMap<(Volume, PathBuf), Result<Made>>,
    notes: Vec<Note>,
    watcher: Option<Watcher>,
    alarm: Option<oneshot::Receiver<Error>>,
    sources: Option<Sources>,
}

struct Made {
    /// Only for LVM.
    watch: Option<Watch>,
    /// From before it was made, if its origin's writes are recorded.
    mark: Option<Mark>,
    /// Likewise, in the sources of changed inodes.
    marks: Vec<u8>,
    top: Arc<OwnedFd>,
    /// Where its files are saved.
    paths: Vec<PathBuf>,
}

impl Snapshots {
    /// The notes lie in `state_folder`, and snapshots are mounted there.
    pub fn new(state_folder: &Path) -> Self {
        Self {
            state_folder: state_folder.into(),
            made: HashMap::new(),
            notes: Vec::new(),
            watcher: None,
            alarm: None,
            sources: None,
        }
    }

    /// Lets a backup of the snapshots visit only what has changed.
    pub fn marked_in(mut self, sources: Option<Sources>) -> Self {
        self.sources = sources;
        self
    }

    /// Makes the plan's snapshots. Call [`Self::remove`] even if it fails, and drop the stand-ins before that.
    ///
    /// What can't have a snapshot is read live. That is a flaw of the backup if it was named, or if its snapshot is only
    /// in doubt. This fails if there is neither a snapshot nor such a doubt.
    pub fn make(&mut self, Plan { named, inner }: Plan, size_bytes: Option<u64>) -> Result<StandIns> {
        let with_data = inner.values().filter(|part| part.holds_data);
        let before_snapshots = with_data.map(|part| part.may_be_coarse).max().map(await_next_step);
        let (mut stand_ins, before) = (StandIns::default(), Clock::default());
        let mut is_any_in_doubt = false;
        let mut in_snapshot = |stand_ins: &mut StandIns, path: &Path, real: &Path, within: Within| {
            if let Some(doubt) = within.doubt {
                is_any_in_doubt = true;
                return Err(doubt);
            }
            let made = self.snapshot_of(&within, size_bytes)?;
            let folder = Held::beneath(made.top.clone(), &within.rest);
            let folder = folder.context(|| format!("the snapshot of {real:?} lacks it"))?;
            stand_ins.count_as_origin(&folder.path(), real, before, (made.mark, made.marks.clone()))?;
            made.paths.push(path.into());
            Result::<Held>::Ok(folder)
        };
        // Whether each part is read from a snapshot. Inside one that is read live, the walk finds the mounts by itself.
        let mut is_frozen = BTreeMap::<PathBuf, bool>::new();
        let lies_in_snapshot = |is_frozen: &BTreeMap<PathBuf, bool>, path: &Path| {
            path.ancestors().skip(1).find_map(|above| is_frozen.get(above)) == Some(&true)
        };
        let (mut wrongly_live, named_paths) = (Vec::new(), BTreeSet::from_iter(named.keys().cloned()));
        for (path, (real, within)) in named {
            let frozen = within.and_then(|within| in_snapshot(&mut stand_ins, &path, &real, within));
            is_frozen.insert(path.clone(), frozen.is_ok());
            match frozen {
                Ok(folder) => stand_ins.add_own(&path, folder, path != real)?,
                Err(cause) => {
                    if path.ancestors().any(|above| is_frozen.get(above) == Some(&true)) {
                        stand_ins.add_own(&path, live(&real)?, path != real)?;
                    }
                    wrongly_live.push((path, cause));
                }
            }
        }
        let mut must_hold_still = BTreeMap::from_iter(named_paths.iter().map(|path| (path.clone(), false)));
        for (path, Part { real, within, mount, holds_data, .. }) in inner {
            let frozen = within.and_then(|within| {
                let doubt = within.doubt.clone().filter(|_| !named_paths.contains(&path));
                wrongly_live.extend(doubt.map(|doubt| (path.clone(), doubt)));
                let frozen = in_snapshot(&mut stand_ins, &path, &real, within);
                frozen.inspect_err(|cause| plan::warn_of_live(&real, cause)).ok()
            });
            let is_flaw_already = wrongly_live.last().is_some_and(|(flawed, _)| *flawed == path);
            must_hold_still.entry(path.clone()).or_insert(holds_data && frozen.is_none() && !is_flaw_already);
            let needs_stand_in = lies_in_snapshot(&is_frozen, &path);
            is_frozen.entry(path.clone()).or_insert(frozen.is_some());
            match frozen.map(Ok).or_else(|| needs_stand_in.then(|| live(&real))) {
                Some(Ok(folder)) => stand_ins.add_inner(path, folder, mount),
                Some(Err(cause)) if mount.is_some() => return Err(cause),
                // The walk names a subvolume that has nothing in its place.
                Some(Err(_)) | None => {}
            }
        }
        let is_in_vain = !is_any_in_doubt && !is_frozen.values().any(|&is| is);
        if let Some((path, cause)) = wrongly_live.first().filter(|_| is_in_vain) {
            return Err(cause.clone()).context(|| format!("can't make a snapshot of {path:?}"));
        }
        let watched = self.made.values().flatten();
        let watched = watched.filter_map(|made| {
            made.watch.as_ref().map(|watch| (watch.device, watch.health.clone(), made.paths.clone()))
        });
        let watched = Vec::from_iter(watched);
        let broken = stand_ins.broken.clone();
        let since = before_snapshots.filter(|_| must_hold_still.values().any(|&must| must));
        let live = since.map(|since| Arc::new(LiveMounts::new(since, must_hold_still)));
        stand_ins.live.clone_from(&live);
        stand_ins.doubts = Some(Arc::new(move || {
            let changed = live.iter().flat_map(|live| live.changed()).map(changed_since_snapshots);
            doubts(&wrongly_live, &watched, &mut broken.lock()).into_iter().chain(changed).collect()
        }));
        self.watch_room(&named_paths)?;
        Ok(stand_ins)
    }

    /// Only the volumes of named paths are watched, so that no user's full dataset stops the backup of all homes.
    fn watch_room(&mut self, named: &BTreeSet<PathBuf>) -> Result<()> {
        let unwatched = self.made.values().flatten().filter(|made| made.watch.is_none());
        let with_path = |made: &Made| {
            Some((made.paths.iter().find(|path| named.contains(*path))?.clone(), made.top.clone()))
        };
        let snapshots = Vec::from_iter(unwatched.filter_map(with_path));
        if !snapshots.is_empty() {
            let (raise, alarm) = oneshot::channel();
            (self.watcher, self.alarm) = (Some(room::watch(snapshots, raise)?), Some(alarm));
        }
        Ok(())
    }

    /// Gives the reason, if the backup must stop so that the snapshots can be removed. Call it once, after [`Self::make`].
    pub fn shortage(&mut self) -> impl Future<Output = Error> + use<> {
        let alarm = self.alarm.take();
        async move {
            match futures::future::OptionFuture::from(alarm).await {
                Some(Ok(cause)) => cause,
                _ => std::future::pending().await,
            }
        }
    }

    /// The volume's snapshot, which is tried only at the first call.
    fn snapshot_of(&mut self, within: &Within, size_bytes: Option<u64>) -> Result<&mut Made> {
        let key = (within.volume.clone(), within.top.clone());
        if !self.made.contains_key(&key) {
            let made = self.note_and_make(within, size_bytes);
            self.made.insert(key.clone(), made);
        }
        self.made.get_mut(&key).expect("it was just put there").as_mut().map_err(|cause| cause.clone())
    }

    fn note_and_make(&mut self, within: &Within, size_bytes: Option<u64>) -> Result<Made> {
        let Within { volume, top, home, live, .. } = within;
        let shelf_home = matches!(volume, Volume::Btrfs(_)).then(|| btrfs::open_real(home)).transpose()?;
        let id = shelf_home.as_ref().map(|home| file_system_id(home.as_fd()).map_err(io::Error::from));
        let mut note = Note::write(&self.state_folder, volume.clone(), home, id.transpose()?)
            .context(|| format!("can't note a snapshot in {:?}", self.state_folder))?;
        let make = || -> Result<Made> {
            let (name, folder) = (&note.snapshot.name, &note.snapshot.folder);
            let mut mark = None;
            let before =
                |sources: &Sources| Some(sources.before_snapshot(btrfs::open_real(live).ok()?.as_fd()));
            let marks =
                self.sources.as_ref().and_then(before).map(|it| envelope::encode(&it)).unwrap_or_default();
            let top = match volume {
                Volume::Btrfs(_) => {
                    let shelf = Shelf::make(shelf_home.expect("it was opened above"), name)?;
                    note.shelf.insert(shelf).put_snapshot_of(top)?
                }
                Volume::Lvm(volume) => {
                    mark = watch::mark(&watch::socket(), volume.device);
                    volume.make_snapshot(name, folder, size_bytes)?;
                    btrfs::open_real(folder.as_ref())?
                }
                Volume::Zfs(dataset) => {
                    zfs::make(dataset, name, folder)?;
                    btrfs::open_real(folder.as_ref())?
                }
            };
            let watch = || Watch::begin(Device::of(rustix::fs::fstat(&top).map_err(io::Error::from)?.st_dev));
            let watch = matches!(volume, Volume::Lvm(_)).then(watch).transpose()?;
            Ok(Made { watch, mark, marks, top: top.into(), paths: Vec::new() })
        };
        let made = make();
        // Nothing watches what a failure has left, so that goes at once.
        if made.is_ok() || note.remove().is_err() {
            self.notes.push(note);
        }
        made
    }

    /// What can't be removed stays noted, for [`remove_leftovers`]. Says why each of those is there.
    #[must_use]
    pub fn remove(self) -> Vec<Error> {
        let is_short_of_room = self.watcher.is_some_and(|mut watcher| watcher.end());
        drop(self.made);
        let failures = self.notes.iter().rev().filter_map(|note| note.remove().err()).collect();
        if is_short_of_room {
            self.notes.iter().filter_map(|note| note.shelf.as_ref()).for_each(Shelf::start_freeing);
        }
        failures
    }
}

/// This machine's own folder or file, for a place in a snapshot that shows only what lies beneath it.
fn live(real: &Path) -> Result<Held> {
    let (folder, name) = real.parent().zip(real.file_name()).unwrap_or((real, ".".as_ref()));
    btrfs::open_real(folder)
        .map(|folder| Held::named(folder, name))
        .context(|| format!("can't find {real:?}"))
}

fn changed_since_snapshots((mount, path): (PathBuf, PathBuf)) -> (PathBuf, Error) {
    let cause = error!(
        Io,
        "it can't have a snapshot, and {path:?} has changed since the others were made, so their files may not match; \
         move it to LVM, Btrfs or ZFS, or add it to the job's `read_live` if they needn't"
    );
    (mount, cause)
}

/// The paths that weren't read from a sound snapshot. The errors of reads would not do: they name no cause, and a file
/// system may take a folder whose blocks it can't read for an empty one.
fn doubts(
    wrongly_live: &[(PathBuf, Error)],
    watched: &[(Device, Health, Vec<PathBuf>)],
    broken: &mut BTreeSet<u64>,
) -> Vec<(PathBuf, Error)> {
    let live = |(path, cause): &(PathBuf, Error)| {
        (path.clone(), error!(Io, "it was read live, as it can't have a snapshot: {cause}"))
    };
    let mut doubts = Vec::from_iter(wrongly_live.iter().map(live));
    for (device, health, paths) in watched {
        if let Err(cause) = health.check() {
            broken.insert(rustix::fs::makedev(device.major, device.minor));
            doubts.extend(paths.iter().map(|path| (path.clone(), cause.clone())));
        }
    }
    doubts
}
