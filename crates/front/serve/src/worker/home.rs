//! The customer's home, in which every path is reached without following a symlink.

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
};

use cairn_core::{Context, Result};
use cairn_restore::read::SnapshotPath;
use cairn_sys::{Mounts, open_beneath};
use rustix::fs::{self, Mode, OFlags};

use crate::text::local;

pub struct Home {
    pub path: SnapshotPath,
    handle: OwnedFd,
}

impl Home {
    pub fn open(path: &SnapshotPath) -> Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let handle = fs::open(local(path), flags, Mode::empty()).map_err(io::Error::from).context(|| path)?;
        Ok(Self { path: path.clone(), handle })
    }

    /// A handle on the home, or on a folder in it.
    pub fn folder(&self, path: &SnapshotPath) -> rustix::io::Result<OwnedFd> {
        let below = path.relative().get(self.path.relative().len()..).filter(|_| self.path.contains(path));
        let route = [b".", below.ok_or(rustix::io::Errno::XDEV)?].concat();
        open_beneath(self.handle.as_fd(), &route, OFlags::PATH, Mounts::Enter)
    }
}

pub fn name_of(path: &SnapshotPath) -> &[u8] {
    path.components().last().unwrap_or_default()
}
