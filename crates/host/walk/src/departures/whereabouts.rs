//! Where the watched folders are, so that what their events don't say can be found out between two looks.

use std::{
    mem::MaybeUninit,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
};

use cairn_source::{
    inspect::Status,
    patterns::{Patterns, Progress},
};
use cairn_sys::{Mounts, open_beneath};
use rustc_hash::FxHashMap;
use rustix::{
    fs::{self, FileType, Mode, OFlags, RawDir},
    io::Errno,
};

use super::Visit;
use crate::moment::{Birth, Moment};

const MOST_PATH_BYTES: usize = 8 << 20;
/// Some 10 MB without their paths.
const MOST_FOLDERS: usize = 114_000;

/// By the numbers of the watches.
#[derive(Default)]
pub struct Whereabouts {
    folders: FxHashMap<i32, Watched>,
    path_bytes: usize,
}

/// Leads back to a folder that isn't kept open.
pub struct Location {
    identity: (u64, u64),
    /// Without symlinks.
    path: Box<[u8]>,
}

pub fn link_to(folder: BorrowedFd) -> String {
    format!("/proc/self/fd/{}", folder.as_raw_fd())
}

impl Location {
    pub fn of(folder: BorrowedFd, identity: (u64, u64)) -> Option<Self> {
        Some(Self { identity, path: fs::readlink(link_to(folder), Vec::new()).ok()?.as_bytes().into() })
    }

    pub fn open(&self) -> Option<OwnedFd> {
        let root = fs::open("/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let way = [b".", self.path.strip_suffix(b"/").unwrap_or(&self.path)].concat();
        let folder = open_beneath(root.as_fd(), &way, OFlags::RDONLY, Mounts::Enter).ok()?;
        Status::of(folder.as_fd()).is_ok_and(|found| found.identity() == self.identity).then_some(folder)
    }
}

struct Watched {
    /// `None` if there was no room.
    location: Option<Location>,
    /// Nothing matches in a folder that was met with two different ones.
    progress: Progress,
}

pub enum Found {
    Nothing,
    /// A file that was made since the pass began, or its last recheck.
    New,
    /// It may be older. The handle will show whether it still has a name.
    File(OwnedFd),
    Unknown,
}

impl Whereabouts {
    /// Some room is kept for the folders that have changed.
    pub fn note(&mut self, watch: i32, visit: &Visit) {
        let Visit { identity, has_changed, progress, .. } = *visit;
        let share = |most: usize| if has_changed { most } else { most / 8 * 7 };
        if self.folders.len() >= share(MOST_FOLDERS) && !self.folders.contains_key(&watch) {
            return;
        }
        let new = || Watched { location: None, progress: progress.clone() };
        let folder = self.folders.entry(watch).or_insert_with(new);
        if folder.progress != *progress {
            folder.progress = Progress::default();
        }
        if self.path_bytes < share(MOST_PATH_BYTES)
            && let Some(location) = Location::of(visit.folder, identity)
        {
            self.path_bytes += location.path.len();
            self.path_bytes -= folder.location.replace(location).map_or(0, |former| former.path.len());
        }
    }

    pub fn forget(&mut self, watch: i32) {
        self.path_bytes -=
            self.folders.remove(&watch).and_then(|it| it.location).map_or(0, |it| it.path.len());
    }

    pub fn excludes_folder(&self, patterns: &Patterns, watch: i32, name: &[u8]) -> bool {
        self.folders.get(&watch).is_some_and(|folder| patterns.rules(&folder.progress, name).exclude(true))
    }

    /// What has this name now. When it returns, the events that gave it the name have been queued.
    pub fn look_up(&self, watch: i32, name: &[u8], new_since: Moment) -> Found {
        let Some(folder) = self.open(watch) else { return Found::Unknown };
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let is_file =
            |file: &OwnedFd| Status::of(file.as_fd()).is_ok_and(|it| it.file_type != FileType::Directory);
        let found = match fs::openat(&folder, name, flags, Mode::empty()) {
            Err(Errno::NOENT) => Found::Nothing,
            Ok(file) if is_file(&file) => match new_since.birth_of(folder.as_fd(), name) {
                Birth::After => Found::New,
                Birth::Before | Birth::Unknown(_) => Found::File(file),
            },
            _ => Found::Unknown,
        };
        // Unlike a lookup, a listing waits for the folder's lock.
        let mut buffer = [MaybeUninit::uninit(); 512];
        if matches!(RawDir::new(&folder, &mut buffer).next(), Some(Ok(_))) { found } else { Found::Unknown }
    }

    fn open(&self, watch: i32) -> Option<OwnedFd> {
        self.folders.get(&watch)?.location.as_ref()?.open()
    }
}
