//! Open directories. Everything is reached from its parent's descriptor, so no path is ever too long, and
//! swapping a directory for a symlink in mid-walk leads nowhere.

use std::{
    collections::VecDeque,
    ffi::OsStr,
    iter,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::ffi::{OsStrExt, OsStringExt},
    },
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, Weak},
};

use cairn_format::tree::Entry;
use cairn_format::tree::Xattr;
use cairn_source::trust::Ground;
use cairn_sys::{Mounts, open_beneath};
use parking_lot::Mutex;
use rustix::{
    fs::OFlags,
    io::{Errno, Result},
};

use cairn_source::inspect::{self, Status};

/// Directories nearer to `/` than this keep their descriptors until they are finished.
const SHALLOW_DEPTH: usize = 16;
/// How many deeper ones stay open. The others are opened again when the walk comes back to them.
const DEEP_OPEN: usize = 32;

/// Stands for a whole path, and takes no longer to make for a deep one.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, serde::Serialize)]
pub struct PathHash([u8; 16]);

/// 62 bits of a [`PathHash`]. Two paths may have the same.
pub type PathKey = u64;

impl PathHash {
    pub fn root() -> Self {
        Self::default().of(b"/")
    }

    /// Those of `/`, of each folder on the way to an absolute path, and of that path.
    pub fn along(path: &Path) -> impl Iterator<Item = Self> {
        path.iter().scan(Self::default(), |hash, name| {
            *hash = hash.of(name.as_bytes());
            Some(*hash)
        })
    }

    pub fn key(self) -> PathKey {
        u64::from_le_bytes(*self.0.first_chunk().expect("it has 16 bytes")) >> 2
    }

    /// That of a name, or of a relative path, below this one.
    pub fn of(self, path: &[u8]) -> Self {
        path.split(|&byte| byte == b'/').fold(self, |above, name| {
            let hash = blake3::Hasher::new().update(&above.0).update(name).finalize();
            Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
        })
    }
}

pub struct Folder {
    parent: Option<Arc<Folder>>,
    name: Vec<u8>,
    /// See [`cairn_source::stand_ins`]. Its name doesn't lead there, so it stays open.
    stand_in: Option<Box<Path>>,
    depth: usize,
    /// The length of its path, with a slash at the end.
    pub path_bytes: usize,
    pub path_hash: PathHash,
    flags: OFlags,
    pub status: Status,
    pub is_mount_root: bool,
    /// See [`Folder::view`]. It is set as soon as the folder is open.
    pub view: OnceLock<u64>,
    /// The top of the server's Btrfs subvolume that it lies in, if any. Each has its own inode numbers, but a share shows
    /// them all on one device.
    pub served_subvolume: OnceLock<PathHash>,
    /// Whether a folder in it may have been swapped for one with the same stamp, so that this look must list them all.
    pub doubts_stamps: OnceLock<bool>,
    /// Whether everyone on this host may reach what is in it. It is set once its ACL has been read.
    pub public: OnceLock<bool>,
    /// Whether that may have been so for the parent snapshot.
    pub public_before: OnceLock<bool>,
    /// Whether it is compared with the parent's listing of another folder, such as yesterday's.
    pub has_others_listing: OnceLock<bool>,
    /// Whether it is compared with the stored listing that has its own path, and so is each folder above it.
    pub is_in_place: OnceLock<bool>,
    /// Whether the walk keeps those of its stored entries that nothing has touched.
    pub is_guided: OnceLock<bool>,
    /// It is set as soon as the folder is open.
    pub ground: OnceLock<Ground>,
    /// The number of its watch.
    pub watch: OnceLock<i32>,
    /// The same, if an event there leads a sweep to this path.
    pub located_watch: OnceLock<i32>,
    descriptor: Mutex<Option<Arc<OwnedFd>>>,
    /// See [`Folder::close_when_idle`].
    while_in_use: OnceLock<Mutex<Weak<OwnedFd>>>,
    /// The open deep folders of this walk, the oldest first.
    deep: Arc<Mutex<VecDeque<Weak<Folder>>>>,
}

impl Folder {
    /// Opens `name` in `parent`, or else `/`. The folder's status is taken after `list` has run, so that it
    /// shows whether the folder changed meanwhile.
    pub fn open<T>(
        parent: Option<&Arc<Self>>,
        name: &[u8],
        stand_in: Option<&Path>,
        flags: OFlags,
        list: impl FnOnce(BorrowedFd) -> Result<T>,
    ) -> Result<(Arc<Self>, T)> {
        let flags = flags | OFlags::DIRECTORY;
        let location = stand_in.map_or(name, |folder| folder.as_os_str().as_bytes());
        let descriptor = match parent {
            Some(parent) => inspect::open(parent.descriptor()?.as_fd(), location, flags)?,
            None => inspect::open(rustix::fs::CWD, location, flags)?,
        };
        let listed = list(descriptor.as_fd())?;
        let folder = Self::new(parent, name, stand_in, flags, Status::of_folder(descriptor.as_fd())?);
        folder.keep(Arc::new(descriptor));
        Ok((folder, listed))
    }

    fn new(
        parent: Option<&Arc<Self>>,
        name: &[u8],
        stand_in: Option<&Path>,
        flags: OFlags,
        (status, is_mount_root): (Status, bool),
    ) -> Arc<Self> {
        Arc::new(Self {
            parent: parent.cloned(),
            name: name.to_vec(),
            stand_in: stand_in.map(Into::into),
            depth: parent.map_or(0, |parent| parent.depth + 1),
            path_bytes: parent.map_or(1, |parent| parent.path_bytes + name.len() + 1),
            path_hash: parent.map(|parent| parent.path_hash).unwrap_or_default().of(name),
            flags,
            status,
            is_mount_root,
            view: OnceLock::new(),
            served_subvolume: OnceLock::new(),
            doubts_stamps: OnceLock::new(),
            public: OnceLock::new(),
            public_before: OnceLock::new(),
            has_others_listing: OnceLock::new(),
            is_in_place: OnceLock::new(),
            is_guided: OnceLock::new(),
            ground: OnceLock::new(),
            watch: OnceLock::new(),
            located_watch: OnceLock::new(),
            descriptor: Mutex::default(),
            while_in_use: OnceLock::new(),
            deep: parent.map(|parent| parent.deep.clone()).unwrap_or_default(),
        })
    }

    /// Fails with `ESTALE` if the directory had to be opened again, and its path no longer leads to it.
    pub fn descriptor(self: &Arc<Self>) -> Result<Arc<OwnedFd>> {
        if let Some(in_use) = self.while_in_use.get() {
            let mut in_use = in_use.lock();
            if let Some(descriptor) = in_use.upgrade() {
                return Ok(descriptor);
            }
            let (start, path) = self.way();
            let (descriptor, _) = start.open_below(&path, self.status.stamp.inode)?;
            *in_use = Arc::downgrade(&descriptor);
            return Ok(descriptor);
        }
        let mut closed = Vec::new();
        let mut folder = self;
        let mut descriptor = loop {
            if let Some(descriptor) = folder.descriptor.lock().clone() {
                break descriptor;
            }
            closed.push(folder);
            folder = folder.parent.as_ref().expect("the root stays open");
        };
        for folder in closed.into_iter().rev() {
            descriptor = folder.reopen(descriptor.as_fd(), &folder.name)?;
        }
        Ok(descriptor)
    }

    /// From now on it is open only while someone holds its descriptor, so that any number of folders can be kept. Its
    /// name must be no symlink and no mount point.
    pub fn close_when_idle(&self) {
        let descriptor = self.descriptor.lock().take();
        self.while_in_use
            .get_or_init(|| Mutex::new(descriptor.as_ref().map(Arc::downgrade).unwrap_or_default()));
    }

    /// The nearest folder that stays open, and the path from there.
    pub fn way(self: &Arc<Self>) -> (&Arc<Self>, Vec<u8>) {
        let idle = self.chain().take_while(|folder| folder.while_in_use.get().is_some());
        let mut names: Vec<_> = idle.map(Self::name).collect();
        names.reverse();
        (self.ancestor(names.len()).expect("the root stays open"), names.join(&b'/'))
    }

    /// Opens the end of a [`Self::way`], as a folder that serves only to read its files.
    pub fn follow_way(self: &Arc<Self>, path: &[u8], inode: u64, is_public: bool) -> Result<Arc<Self>> {
        if path.is_empty() {
            return Ok(self.clone());
        }
        let (descriptor, status) = self.open_below(path, inode)?;
        let folder = Self::new(Some(self), path, None, OFlags::PATH, (status, false));
        *folder.descriptor.lock() = Some(descriptor);
        folder.public.get_or_init(|| is_public);
        folder.ground.get_or_init(|| self.ground());
        Ok(folder)
    }

    fn open_below(self: &Arc<Self>, path: &[u8], inode: u64) -> Result<(Arc<OwnedFd>, Status)> {
        let descriptor = open_beneath(self.descriptor()?.as_fd(), path, OFlags::PATH, Mounts::Refuse)?;
        let status = Status::of(descriptor.as_fd())?;
        if status.identity() == (self.status.device, inode) {
            Ok((descriptor.into(), status))
        } else {
            Err(Errno::STALE)
        }
    }

    pub fn xattrs(self: &Arc<Self>) -> Result<Vec<Xattr>> {
        let (descriptor, full_path) =
            (self.descriptor()?, || self.location_of(b".").into_os_string().into_vec());
        match self.flags.contains(OFlags::PATH) {
            true => inspect::xattrs_at(descriptor.as_fd(), b".", full_path),
            false => inspect::xattrs_and_flags_of(descriptor.as_fd()),
        }
    }

    fn reopen(self: &Arc<Self>, from: BorrowedFd, name: &[u8]) -> Result<Arc<OwnedFd>> {
        let descriptor = Arc::new(inspect::open(from, name, self.flags)?);
        if Status::of(descriptor.as_fd())?.identity() != self.status.identity() {
            return Err(Errno::STALE);
        }
        self.keep(descriptor.clone());
        Ok(descriptor)
    }

    fn keep(self: &Arc<Self>, descriptor: Arc<OwnedFd>) {
        *self.descriptor.lock() = Some(descriptor);
        if self.depth >= SHALLOW_DEPTH && self.stand_in.is_none() {
            let mut deep = self.deep.lock();
            deep.retain(|folder| folder.strong_count() > 0);
            deep.push_back(Arc::downgrade(self));
            let oldest = if deep.len() > DEEP_OPEN { deep.pop_front() } else { None };
            // If ours is the last reference to it, dropping it comes back here.
            drop(deep);
            if let Some(oldest) = oldest.and_then(|folder| folder.upgrade()) {
                *oldest.descriptor.lock() = None;
            }
        }
    }

    pub fn is_public(&self) -> bool {
        self.parent.is_none() || self.public.get() == Some(&true)
    }

    pub fn was_public(&self) -> bool {
        self.public_before.get() != Some(&false)
    }

    pub fn ground(&self) -> Ground {
        self.ground.get().copied().unwrap_or_default()
    }

    /// A bind mount or a named symlink can show a folder a second time. Each showing has a number of its own.
    pub fn view(&self) -> u64 {
        self.view.get().copied().unwrap_or_default()
    }

    /// Keeps a file of this folder from being restored as another name of its clone in another [subvolume](Self::served_subvolume).
    pub fn tell_from_clones(&self, mut entry: Entry) -> Entry {
        if let (Some(link), Some(PathHash(top))) = (&mut entry.hard_link, self.served_subvolume.get()) {
            link.device ^= u64::from_le_bytes(*top.first_chunk().expect("it has 16 bytes"));
        }
        entry
    }

    pub fn name(&self) -> &[u8] {
        &self.name
    }

    /// This folder and those above it, up to `/`.
    pub fn chain(&self) -> impl Iterator<Item = &Self> {
        iter::successors(Some(self), |folder| folder.parent.as_deref())
    }

    /// The folder that is `steps` above this one.
    pub fn ancestor(self: &Arc<Self>, steps: usize) -> Option<&Arc<Self>> {
        iter::successors(Some(self), |folder| folder.parent.as_ref()).nth(steps)
    }

    /// For messages. It may be too long to open.
    pub fn path(&self) -> PathBuf {
        let chain: Vec<_> = self.chain().collect();
        chain.iter().rev().map(|folder| OsStr::from_bytes(&folder.name)).collect()
    }

    pub fn path_of(&self, name: &[u8]) -> PathBuf {
        self.path().join(OsStr::from_bytes(name))
    }

    /// Where `name` really lies. In a stand-in, its path would lead to this machine's live file.
    pub fn location_of(&self, name: &[u8]) -> PathBuf {
        let mut names = vec![OsStr::from_bytes(name)];
        for folder in self.chain() {
            names.push(folder.stand_in.as_deref().map_or(OsStr::from_bytes(&folder.name), Path::as_os_str));
        }
        // A stand-in's path is absolute, and so replaces all that comes before it.
        names.iter().rev().collect()
    }

    /// Opens the parent again by way of `..`. From above, a deep tree would cost the square of its depth.
    fn leave(&mut self) -> Option<Arc<Self>> {
        let parent = self.parent.take()?;
        let is_closed = parent.descriptor.lock().is_none();
        if let Some(descriptor) = self.descriptor.get_mut().take().filter(|_| is_closed) {
            // If this folder was moved, the way from above may still work.
            let _ = parent.reopen(descriptor.as_fd(), b"..");
        }
        Some(parent)
    }
}

impl Drop for Folder {
    /// Dropping a deep chain by recursion would overflow the stack.
    fn drop(&mut self) {
        let mut next = self.leave();
        while let Some(mut parent) = next.and_then(Arc::into_inner) {
            next = parent.leave();
        }
    }
}

#[test]
fn a_name_in_a_stand_in_is_located_there() {
    let open = |above, name: &[u8], stand_in: Option<&str>| {
        Folder::open(above, name, stand_in.map(Path::new), OFlags::PATH, |_| Ok(())).unwrap().0
    };
    let root = open(None, b"/", None);
    let home = open(Some(&root), b"home", Some("/usr/."));
    let bin = open(Some(&home), b"bin", None);
    assert_eq!([bin.path_of(b"x"), bin.location_of(b"x")], ["/home/bin/x", "/usr/bin/x"].map(Path::new));
}
