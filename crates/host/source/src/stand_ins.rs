//! Folders that are read in place of others, and saved under the others' paths: a snapshot of a volume, or an old backup
//! that another program has mounted.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsStr,
    fs::File,
    io,
    mem::MaybeUninit,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use cairn_core::{Context, Result, Timestamp, ensure};

use parking_lot::Mutex;
use rustix::{
    fs::{CWD, OFlags, RawDir},
    io::Errno,
};

use crate::{
    inspect,
    mounts::{Mount, Mounts},
    trust::Clock,
    watch::Mark,
};

#[derive(Clone, Default)]
pub struct StandIns {
    /// By the absolute path that each is saved under.
    by_path: BTreeMap<PathBuf, StandIn>,
    pub(crate) inner: Vec<(PathBuf, StandIn)>,
    /// The snapshots that Cairn made, by their devices.
    pub(crate) origins: BTreeMap<u64, Origin>,
    /// For an import: the date of the old backup that they show.
    pub date: Option<Timestamp>,
    /// Asked once all is read. Each path that it gives is a flaw of the backup, as its snapshot was missing or broke.
    pub doubts: Option<Arc<Doubts>>,
    /// The devices of the snapshots that `doubts` has found broken. What was read there gets no stamp that counts.
    pub broken: Arc<Mutex<BTreeSet<u64>>>,
    /// Set if a mount that is read live must match the snapshots. `doubts` then asks it.
    pub live: Option<Arc<crate::live::LiveMounts>>,
}

pub type Doubts = dyn Fn() -> Vec<(PathBuf, cairn_core::Error)> + Send + Sync;

#[derive(Clone)]
pub struct StandIn {
    pub folder: PathBuf,
    /// Whether it shows what this machine has at the path, with a stand-in for each mount that is saved below.
    is_own: bool,
    /// Whether it is this machine's own mount, and no snapshot of it.
    is_live: bool,
    /// Whether other folders than those above the path decide who can reach its files.
    pub is_detour: bool,
    /// What is mounted at its path on this machine. A snapshot shows only the folder beneath.
    pub mount: Option<Mount>,
    _open: Option<Arc<OwnedFd>>,
}

/// A name that is reached from an open folder, so that no rename, symlink or unmounting can put another in its place.
pub struct Held {
    open: Arc<OwnedFd>,
    rest: PathBuf,
    is_live: bool,
}

impl Held {
    /// The walk doesn't follow `name` if it becomes a symlink.
    pub fn named(folder: OwnedFd, name: &OsStr) -> Self {
        Self { open: folder.into(), rest: name.into(), is_live: true }
    }

    /// Nothing below `top` can change. It fails if the way leads through a symlink.
    pub fn beneath(top: Arc<OwnedFd>, rest: &Path) -> io::Result<Self> {
        let start = Self { open: top, rest: PathBuf::new(), is_live: false };
        for way in rest.ancestors().filter(|way| *way != "") {
            if start.path().join(way).symlink_metadata()?.is_symlink() {
                return Err(Errno::LOOP.into());
            }
        }
        Ok(Self { rest: rest.into(), ..start })
    }

    pub fn path(&self) -> PathBuf {
        let rest = if self.rest == Path::new("") { ".".as_ref() } else { self.rest.as_path() };
        Path::new(&format!("/proc/self/fd/{}", self.open.as_raw_fd())).join(rest)
    }
}

#[derive(Clone)]
pub struct Origin {
    /// While this is open, the volume stays in the mount that it had when the snapshot was made.
    pub folder: Arc<File>,
    pub(crate) device: u64,
    /// From just before the snapshot.
    pub(crate) clock: Clock,
    /// Likewise, in the record of the volume's writes.
    pub(crate) mark: Option<Mark>,
    /// Likewise, in the sources of changed inodes. They are encoded, and empty if there are none.
    pub marks: Vec<u8>,
}

impl StandIn {
    fn own(folder: Held, is_detour: bool) -> Self {
        Self {
            folder: folder.path(),
            is_own: true,
            is_live: folder.is_live,
            is_detour,
            mount: None,
            _open: Some(folder.open),
        }
    }

    /// For a folder on the way here that is missing. Where this machine's own won't do, it looks like this one.
    pub(crate) fn for_way(&self, above: &Path) -> Self {
        Self { folder: if self.is_own { above.join(".") } else { self.folder.clone() }, ..self.clone() }
    }
}

impl StandIns {
    /// Nothing is known of `folder`.
    pub fn add(&mut self, path: &Path, folder: &Path) -> Result<()> {
        // The final dot has a symlink followed, and anything but a folder refused.
        let folder = absolute(folder)?.join(".");
        self.insert(
            path,
            StandIn { folder, is_own: false, is_live: false, is_detour: true, mount: None, _open: None },
        )
    }

    /// `folder` is a snapshot of what the named `path` leads to. It may be a regular file.
    pub fn add_own(&mut self, path: &Path, folder: Held, has_symlink: bool) -> Result<()> {
        self.insert(path, StandIn::own(folder, has_symlink))
    }

    /// `folder` is the mount or subvolume that lies at `path` below a named folder, or a snapshot of it. Unlike the
    /// others, it is read only if the backup's options let the walk get there.
    pub fn add_inner(&mut self, path: PathBuf, folder: Held, mount: Option<Mount>) {
        self.inner.push((path, StandIn { mount, ..StandIn::own(folder, false) }));
    }

    fn insert(&mut self, path: &Path, stand_in: StandIn) -> Result<()> {
        let path: PathBuf = absolute(path)?.components().collect();
        let has_dots = path.components().any(|part| part == Component::ParentDir);
        ensure!(!has_dots, Invalid, "write {path:?} without `..`");
        let earlier = self.by_path.insert(path.clone(), stand_in);
        ensure!(earlier.is_none(), Invalid, "{path:?} can be read from only one folder");
        Ok(())
    }

    /// The folder `snapshot` lies in a snapshot of the volume that holds `origin`, made after `clock` and the marks (rules 28 and 30).
    pub fn count_as_origin(
        &mut self,
        snapshot: &Path,
        origin: &Path,
        clock: Clock,
        (mark, marks): (Option<Mark>, Vec<u8>),
    ) -> Result<()> {
        let device = snapshot.metadata().context(|| format!("the snapshot of {origin:?} lacks it"))?.dev();
        // A user may have put a pipe or a link to a device there by now.
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY;
        let folder =
            inspect::open(CWD, origin.as_os_str().as_encoded_bytes(), flags).map_err(io::Error::from);
        let folder = File::from(folder.context(|| format!("can't open {origin:?}"))?);
        let own = folder.metadata().context(|| format!("can't look at {origin:?}"))?.dev();
        self.origins.insert(device, Origin { folder: folder.into(), device: own, clock, mark, marks });
        Ok(())
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&PathBuf, &StandIn)> {
        self.by_path.iter()
    }

    /// Each path that is read from a folder of the user's choice, with that folder.
    pub fn foreign(&self) -> impl Iterator<Item = (&PathBuf, &PathBuf)> {
        self.iter().filter(|(_, stand_in)| !stand_in.is_own).map(|(path, stand_in)| (path, &stand_in.folder))
    }

    /// The paths whose snapshots have been removed. Such a folder stays open, and seems to have lost its names one by one.
    /// No server is asked: one that has lost a snapshot fails the reads, and a silent one would hang this.
    pub fn removed<'a>(&'a self, mounts: &'a Mounts) -> impl Iterator<Item = &'a Path> {
        let is_removed = |StandIn { folder, is_live, is_own, .. }: &StandIn| {
            let answers =
                || !mounts.is_on_a_server(folder) && mounts.ensure_all_answer([folder].into_iter()).is_ok();
            let list = || {
                let open = inspect::open(CWD, folder.as_os_str().as_encoded_bytes(), OFlags::DIRECTORY)?;
                let mut buffer = [MaybeUninit::uninit(); 1024];
                RawDir::new(&open, &mut buffer).next().transpose().map(drop)
            };
            !is_live && (*is_own || answers()) && list() == Err(Errno::NOENT)
        };
        let all = self.by_path.iter().chain(self.inner.iter().map(|(path, stand_in)| (path, stand_in)));
        all.filter(move |(_, stand_in)| is_removed(stand_in)).map(|(path, _)| &**path)
    }

    /// The innermost that holds `path`, and the rest of the way from there.
    fn holding<'p>(&self, path: &'p Path) -> Option<(&StandIn, &'p Path)> {
        path.ancestors().find_map(|above| Some((self.by_path.get(above)?, path.strip_prefix(above).ok()?)))
    }

    /// Whether this machine's mounts say nothing of what is saved under `path`.
    pub fn is_foreign(&self, path: &Path) -> bool {
        self.holding(path).is_some_and(|(stand_in, _)| !stand_in.is_own)
    }

    /// Where the files that are saved under `path` lie.
    pub fn locate(&self, path: &Path) -> PathBuf {
        let below =
            |(at, rest): (&StandIn, &Path)| if rest == "" { at.folder.clone() } else { at.folder.join(rest) };
        self.holding(path).map_or_else(|| path.into(), below)
    }

    /// The first symlink on the way to `path` inside a stand-in. It leads to this machine's live files, which must not
    /// be saved in its place.
    pub(crate) fn symlink_above<'p>(&self, path: &'p Path) -> Option<&'p Path> {
        let ways = path.ancestors().take(self.holding(path)?.1.iter().count());
        ways.filter(|way| self.locate(way).is_symlink()).last()
    }
}

fn absolute(path: &Path) -> Result<PathBuf> {
    std::path::absolute(path).context(|| format!("can't find {path:?}"))
}
