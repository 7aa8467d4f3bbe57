//! Reaching the folder that the user named, without following a symlink that another user can have planted.
//!
//! The path is opened one name at a time, and each step starts from the descriptor of the last. A name that is swapped
//! for a symlink meanwhile can therefore make the restore fail, but can't redirect it.

use std::{
    io,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::{Path, PathBuf},
};

use cairn_core::escape;
use rustix::{
    fs::{self, CWD, FileType, Mode, OFlags, PROC_SUPER_MAGIC, Stat},
    io::Errno,
    process::geteuid,
};

const HANDLE: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);
const FOLDER: OFlags = HANDLE.union(OFlags::DIRECTORY);

/// What to do about folders of the path that don't exist.
#[derive(Clone, Copy, PartialEq)]
pub enum Missing {
    Make,
    /// Fail with `ENOENT`.
    Fail,
}

pub struct Reached {
    /// A handle, which can't be read.
    pub folder: OwnedFd,
    pub is_new: bool,
}

pub fn reach(path: &Path, missing: Missing) -> io::Result<Reached> {
    let mut links_left = MAX_LINKS;
    follow(CWD, path.as_os_str().as_bytes(), missing, &mut links_left)
}

fn follow(from: BorrowedFd, path: &[u8], missing: Missing, links_left: &mut usize) -> io::Result<Reached> {
    if path.is_empty() {
        return Err(Errno::NOENT.into());
    }
    let start = if path.starts_with(b"/") { "/" } else { "." };
    let mut at = Reached { folder: fs::openat(from, start, FOLDER, Mode::empty())?, is_new: false };
    for name in path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b".")) {
        // `O_DIRECTORY` also has an automounter mount the folder.
        let open = || fs::openat(&at.folder, name, FOLDER | OFlags::NOFOLLOW, Mode::empty());
        let (mut opened, mut is_new) = (open(), false);
        if missing == Missing::Make && matches!(opened, Err(Errno::NOENT)) {
            is_new = match fs::mkdirat(&at.folder, name, Mode::RWXU | Mode::RWXG | Mode::RWXO) {
                Err(Errno::EXIST) => false,
                made => made.map(|()| true)?,
            };
            opened = open();
        }
        let folder = match opened {
            Err(Errno::NOTDIR) => follow_link(at.folder.as_fd(), name, links_left)?,
            opened => opened?,
        };
        at = Reached { folder, is_new };
    }
    Ok(at)
}

fn follow_link(folder: BorrowedFd, name: &[u8], links_left: &mut usize) -> io::Result<OwnedFd> {
    let link = fs::openat(folder, name, HANDLE | OFlags::NOFOLLOW, Mode::empty())?;
    let stat = fs::fstat(&link)?;
    if !FileType::from_raw_mode(stat.st_mode).is_symlink() {
        return Err(Errno::NOTDIR.into());
    }
    let shown = || real_path(link.as_fd()).map_or(escape(name), |path| escape(path.as_os_str().as_bytes()));
    // Only the kernel makes links in /proc, and one such as /proc/PID/root doesn't lead where its text says.
    if fs::fstatfs(folder)?.f_type == PROC_SUPER_MAGIC {
        return Ok(fs::openat(folder, name, FOLDER, Mode::empty())?);
    }
    if !is_ours(&stat) || !is_guarded_from_above(folder)? {
        return Err(io::Error::other(format!(
            "{} is a symlink that another user can have put there; if it leads to the right folder, name that folder",
            shown()
        )));
    }
    *links_left = links_left.checked_sub(1).ok_or(Errno::LOOP)?;
    let text = fs::readlinkat(&link, "", Vec::new())?;
    match follow(folder, text.as_bytes(), Missing::Fail, links_left) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Err(io::Error::other(format!("{} is a symlink that leads nowhere", shown())))
        }
        reached => Ok(reached?.folder),
    }
}

/// Whether no other user can change this folder or any above it.
fn is_guarded_from_above(folder: BorrowedFd) -> io::Result<bool> {
    if !geteuid().is_root() {
        return Ok(true);
    }
    let mut folder = folder.try_clone_to_owned()?;
    loop {
        let stat = fs::fstat(&folder)?;
        if !is_guarded(&stat) {
            return Ok(false);
        }
        folder = fs::openat(&folder, "..", FOLDER, Mode::empty())?;
        let above = fs::fstat(&folder)?;
        if (above.st_dev, above.st_ino) == (stat.st_dev, stat.st_ino) {
            return Ok(true);
        }
    }
}

/// The kernel's limit too.
pub const MAX_LINKS: usize = 40;

pub fn real_path(folder: BorrowedFd) -> Option<PathBuf> {
    std::fs::read_link(path_of(folder)).ok()
}

pub fn is_ours(stat: &Stat) -> bool {
    stat.st_uid == 0 || stat.st_uid == geteuid().as_raw()
}

/// A user who restores has no rights to lend but their own, so only a link's owner matters then.
pub fn is_guarded(folder: &Stat) -> bool {
    let mode = Mode::from_raw_mode(folder.st_mode);
    !geteuid().is_root()
        || is_ours(folder) && (!mode.intersects(Mode::WGRP | Mode::WOTH) || mode.contains(Mode::SVTX))
}

/// A path to exactly what a handle refers to, for the calls that refuse a handle.
pub fn path_of(handle: BorrowedFd) -> String {
    format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&handle))
}
