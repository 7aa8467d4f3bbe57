//! Following a symlink that the target has above the paths asked for, such as `/home` or `/lib`.
//!
//! The target stands for `/`, so no link leads out of it. The result is a path without symlinks, which is opened
//! like any other: whatever changes later can make that fail, but can't redirect it.

use std::{
    ffi::OsStr,
    io,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::Path,
};

use cairn_core::escape;
use cairn_snapshot::read::SnapshotPath;
use rustix::{
    fs::{self, AtFlags, FileType, Mode, OFlags},
    io::Errno,
};

use cairn_snapshot::approach::{MAX_LINKS, is_guarded, is_ours, real_path};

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

/// Whether the files go to the paths that they were saved from.
pub fn is_in_place(target: BorrowedFd, prefix: &SnapshotPath) -> bool {
    let prefix = Path::new("/").join(OsStr::from_bytes(prefix.relative()));
    real_path(target)
        .is_some_and(|real| real == prefix || prefix.canonicalize().is_ok_and(|prefix| real == prefix))
}

/// From the target, to a path at or beneath the prefix.
pub fn route(prefix: &SnapshotPath, path: &SnapshotPath) -> Vec<u8> {
    let names = path.components().skip(prefix.components().count());
    Vec::from_iter([&b"."[..]].into_iter().chain(names)).join(&b'/')
}

/// Whether the target has the path `named`, and that no longer leads to `real`, as it did in the snapshot.
pub fn leads_elsewhere(
    target: &Path,
    prefix: &SnapshotPath,
    named: &SnapshotPath,
    real: &SnapshotPath,
) -> bool {
    let Ok(target) = fs::open(target, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) else { return false };
    let route = |path| route(prefix, path);
    let find = |route: &[u8], flags| fs::statat(&target, route, flags).ok().map(|it| (it.st_dev, it.st_ino));
    if is_in_place(target.as_fd(), prefix) {
        let end = |path| find(&route(path), AtFlags::empty());
        return find(&route(named), AtFlags::SYMLINK_NOFOLLOW).is_some() && end(named) != end(real);
    }
    // In a copy, a link may well lead nowhere.
    let end = |path| find(&resolve(target.as_fd(), &route(path)).ok()?, AtFlags::empty());
    end(named).is_some_and(|found| Some(found) != end(real))
}
