//! Keeps one restore from setting files aside where another is at work.
//!
//! The other may find such a file as it should be, and leave it, and putting back would then undo what it has reported. So a
//! restore claims a folder before it lists it, and looks for others' claims after it has made a closed folder. Of two that
//! meet, either the one sees the closed folder or the other sees the claim. Claims are read locks, which hold up no program.

use std::{
    collections::HashMap,
    fs::File,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

use cairn_sys::{Lockable, is_byte_marked};
use parking_lot::RwLock;
use rustix::fs::{self, Mode, OFlags};

/// Each takes a descriptor. A restore that needs more claims its whole target.
const MOST_CLAIMS: usize = 32;

/// The value is the byte that is locked.
#[derive(Clone, Copy)]
pub enum Reach {
    Folder = 0x6361_6900,
    Tree,
}

/// The folders that this restore has claimed, by device and inode.
#[derive(Default)]
pub struct Claims(RwLock<HashMap<(u64, u64), Lockable>>);

impl Claims {
    /// A folder that we can't read or lock has no file that we could set aside, and so goes without.
    pub fn add(&self, target: BorrowedFd, folder: BorrowedFd, reach: Reach) {
        let mut held = self.0.write();
        let (folder, reach) = if held.len() < MOST_CLAIMS { (folder, reach) } else { (target, Reach::Tree) };
        if let Some((identity, opened)) = open(folder, ".", OFlags::RDONLY) {
            let _ = held.entry(identity).or_insert_with(|| File::from(opened).into()).mark_byte(reach as u32);
        }
    }

    /// Whether another restore has claimed this folder, or a tree that has it.
    pub fn is_anothers(&self, folder: BorrowedFd) -> bool {
        let held = self.0.read();
        let is_claimed = |(identity, opened): &((u64, u64), OwnedFd), reach: Reach| {
            // Our own claim is invisible only through the descriptor that holds it.
            let asking = held.get(identity).map_or(opened.as_fd(), |own| own.as_fd());
            is_byte_marked(asking, reach as u32).unwrap_or(false)
        };
        let mut upwards = upwards(folder).peekable();
        upwards.peek().is_some_and(|own| is_claimed(own, Reach::Folder))
            || upwards.any(|folder| is_claimed(&folder, Reach::Tree))
    }
}

/// The folder and all above it, each with its device and inode.
pub fn upwards(folder: BorrowedFd) -> impl Iterator<Item = ((u64, u64), OwnedFd)> {
    std::iter::successors(open(folder, ".", OFlags::RDONLY), |(identity, below)| {
        let above = |access| open(below.as_fd(), "..", access);
        above(OFlags::RDONLY).or_else(|| above(OFlags::PATH)).filter(|above| above.0 != *identity)
    })
}

fn open(folder: BorrowedFd, name: &str, access: OFlags) -> Option<((u64, u64), OwnedFd)> {
    let opened =
        fs::openat(folder, name, access | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    fs::fstat(&opened).ok().map(|found| ((found.st_dev, found.st_ino), opened))
}
