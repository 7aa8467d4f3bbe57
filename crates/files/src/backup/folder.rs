//! Open directories. Everything is reached from its parent's descriptor, so no path is ever too long, and
//! swapping a directory for a symlink in mid-walk leads nowhere.

use std::{
    collections::VecDeque,
    ffi::OsStr,
    iter,
    os::{
        fd::{AsFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::PathBuf,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use rustix::{
    fs::OFlags,
    io::{Errno, Result},
};

use super::inspect::{self, Status};

/// Directories nearer to `/` than this keep their descriptors until they are finished.
const SHALLOW_DEPTH: usize = 16;
/// How many deeper ones stay open. The others are opened again when the walk comes back to them.
const DEEP_OPEN: usize = 32;

pub struct Folder {
    parent: Option<Arc<Folder>>,
    name: Vec<u8>,
    depth: usize,
    flags: OFlags,
    pub status: Status,
    descriptor: Mutex<Option<Arc<OwnedFd>>>,
    /// The open deep folders of this walk, the oldest first.
    deep: Arc<Mutex<VecDeque<Weak<Folder>>>>,
}

impl Folder {
    pub fn root(flags: OFlags) -> Result<Arc<Self>> {
        Self::open_in(None, b"/".to_vec(), flags)
    }

    pub fn open(self: &Arc<Self>, name: &[u8], flags: OFlags) -> Result<Arc<Self>> {
        Self::open_in(Some(self), name.to_vec(), flags)
    }

    fn open_in(parent: Option<&Arc<Self>>, name: Vec<u8>, flags: OFlags) -> Result<Arc<Self>> {
        let flags = flags | OFlags::DIRECTORY;
        let descriptor = match parent {
            Some(parent) => inspect::open(parent.descriptor()?.as_fd(), &name, flags)?,
            None => inspect::open(rustix::fs::CWD, &name, flags)?,
        };
        let folder = Arc::new(Self {
            parent: parent.cloned(),
            name,
            depth: parent.map_or(0, |parent| parent.depth + 1),
            flags,
            status: Status::of(descriptor.as_fd())?,
            descriptor: Mutex::default(),
            deep: parent.map(|parent| parent.deep.clone()).unwrap_or_default(),
        });
        folder.keep(Arc::new(descriptor));
        Ok(folder)
    }

    /// Fails with `ESTALE` if the directory had to be opened again, and its path no longer leads to it.
    pub fn descriptor(self: &Arc<Self>) -> Result<Arc<OwnedFd>> {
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
            descriptor = Arc::new(inspect::open(descriptor.as_fd(), &folder.name, folder.flags)?);
            if Status::of(descriptor.as_fd())?.identity() != folder.status.identity() {
                return Err(Errno::STALE);
            }
            folder.keep(descriptor.clone());
        }
        Ok(descriptor)
    }

    fn keep(self: &Arc<Self>, descriptor: Arc<OwnedFd>) {
        *self.descriptor.lock() = Some(descriptor);
        if self.depth >= SHALLOW_DEPTH {
            let mut deep = self.deep.lock();
            deep.retain(|folder| folder.strong_count() > 0);
            deep.push_back(Arc::downgrade(self));
            if deep.len() > DEEP_OPEN
                && let Some(oldest) = deep.pop_front().and_then(|folder| folder.upgrade())
            {
                *oldest.descriptor.lock() = None;
            }
        }
    }

    /// For patterns and messages. It may be too long to open.
    pub fn path(&self) -> PathBuf {
        let chain: Vec<_> = iter::successors(Some(self), |folder| folder.parent.as_deref()).collect();
        chain.iter().rev().map(|folder| OsStr::from_bytes(&folder.name)).collect()
    }

    pub fn path_of(&self, name: &[u8]) -> PathBuf {
        self.path().join(OsStr::from_bytes(name))
    }
}

impl Drop for Folder {
    /// Dropping a deep chain by recursion would overflow the stack.
    fn drop(&mut self) {
        let mut next = self.parent.take();
        while let Some(mut parent) = next.and_then(Arc::into_inner) {
            next = parent.parent.take();
        }
    }
}
