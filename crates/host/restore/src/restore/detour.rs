//! Following a symlink that the target has above the paths asked for, such as `/home` or `/lib`.
//!
//! The target stands for `/`, so no link leads out of it. The result is a path without symlinks, which is opened
//! like any other: whatever changes later can make that fail, but can't redirect it.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

use cairn_core::escape;
use rustix::{
    fs::{self, FileType, Mode, OFlags, Stat},
    io::Errno,
    process::geteuid,
};

/// The kernel's limit too.
const MAX_LINKS: usize = 40;

/// A folder that the path has passed through.
struct Passed {
    name: Vec<u8>,
    fd: OwnedFd,
    /// Whether no other user can have put it here, or moved one of root's symlinks into it.
    is_guarded: bool,
}

/// Resolves `path` beneath `root`. It refuses each symlink that another user can have planted.
pub fn resolve(root: BorrowedFd, path: &[u8]) -> io::Result<Vec<u8>> {
    let backwards = |path: &[u8]| path.rsplit(|&byte| byte == b'/').map(<[u8]>::to_vec).collect::<Vec<_>>();
    let (mut passed, mut ahead, mut links) = (Vec::<Passed>::new(), backwards(path), 0);
    let top = (root, is_guarded(&fs::fstat(root)?));
    let joined =
        |passed: &[Passed]| passed.iter().map(|folder| &folder.name[..]).collect::<Vec<_>>().join(&b'/');
    while let Some(name) = ahead.pop() {
        if matches!(&name[..], b"" | b"." | b"..") {
            passed.pop_if(|_| name == b"..");
            continue;
        }
        let (folder, in_guarded) = passed.last().map_or(top, |last| (last.fd.as_fd(), last.is_guarded));
        let shown =
            || escape(passed.iter().map(|p| &p.name[..]).chain([&name[..]]).collect::<Vec<_>>().join(&b'/'));
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let fd = fs::openat(folder, &name[..], flags, Mode::empty()).map_err(|errno| {
            io::Error::other(format!(
                "a symlink leads to {} in the target, which can't be opened: {errno}",
                shown()
            ))
        })?;
        let stat = fs::fstat(&fd)?;
        match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => {
                passed.push(Passed { name, fd, is_guarded: in_guarded && is_guarded(&stat) })
            }
            FileType::Symlink if !in_guarded || !is_ours(&stat) => {
                return Err(io::Error::other(format!(
                    "{} in the target is a symlink that another user can have put there",
                    shown()
                )));
            }
            FileType::Symlink if links == MAX_LINKS => return Err(Errno::LOOP.into()),
            FileType::Symlink => {
                let link = fs::readlinkat(&fd, "", Vec::new())?.into_bytes();
                if link.starts_with(b"/") {
                    passed.clear();
                }
                ahead.extend(backwards(&link));
                links += 1;
            }
            _ => return Err(io::Error::other(format!("{} in the target isn't a folder", shown()))),
        }
    }
    Ok(if passed.is_empty() { b".".to_vec() } else { joined(&passed) })
}

fn is_ours(stat: &Stat) -> bool {
    stat.st_uid == 0 || stat.st_uid == geteuid().as_raw()
}

/// A user who restores has no rights to lend but their own, so only a link's owner matters then.
fn is_guarded(folder: &Stat) -> bool {
    let mode = Mode::from_raw_mode(folder.st_mode);
    !geteuid().is_root()
        || is_ours(folder) && (!mode.intersects(Mode::WGRP | Mode::WOTH) || mode.contains(Mode::SVTX))
}
