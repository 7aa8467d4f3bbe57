//! The customer's home, in which every path is reached without following a symlink.

use std::{
    collections::BTreeMap,
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

use cairn_core::{Context, Result};
use cairn_snapshot::read::SnapshotPath;
use cairn_sys::{Mounts, open_beneath};
use parking_lot::Mutex;
use rustix::fs::{self, Mode, OFlags};

use crate::text::local;

pub struct Home {
    pub path: SnapshotPath,
    handle: OwnedFd,
    /// The true modes of the folders that were closed to their owner, and are open just so that an undo can look into them.
    pub unlocked: Mutex<BTreeMap<SnapshotPath, u16>>,
}

impl Home {
    pub fn open(path: &SnapshotPath) -> Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let handle = fs::open(local(path), flags, Mode::empty()).map_err(io::Error::from).context(|| path)?;
        Ok(Self { path: path.clone(), handle, unlocked: Mutex::default() })
    }

    /// A handle on the home, or on a folder in it.
    pub fn folder(&self, path: &SnapshotPath) -> rustix::io::Result<OwnedFd> {
        let below = path.relative().get(self.path.relative().len()..).filter(|_| self.path.contains(path));
        let route = [b".", below.ok_or(rustix::io::Errno::XDEV)?].concat();
        open_beneath(self.handle.as_fd(), &route, OFlags::PATH, Mounts::Enter)
    }

    /// The folder that holds a path, and its name there.
    pub fn place_of<'a>(&self, path: &'a SnapshotPath) -> rustix::io::Result<(OwnedFd, &'a [u8])> {
        Ok(if *path == self.path {
            (self.folder(path)?, b".")
        } else {
            (self.folder(&path.parent())?, name_of(path))
        })
    }

    pub fn handle(&self, path: &SnapshotPath) -> rustix::io::Result<OwnedFd> {
        self.place_of(path).and_then(|(folder, name)| handle_at(folder.as_fd(), name))
    }
}

pub fn handle_at(folder: BorrowedFd, name: &[u8]) -> rustix::io::Result<OwnedFd> {
    fs::openat(folder, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())
}

pub fn name_of(path: &SnapshotPath) -> &[u8] {
    path.components().last().unwrap_or_default()
}
