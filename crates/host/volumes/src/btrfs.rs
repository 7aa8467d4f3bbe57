//! Snapshots of Btrfs. Any user may make subvolumes, and rename them or the folders above them, so nothing here follows a
//! symlink or reads a tool's text.
//!
//! A snapshot lies in a folder that only root may enter, at the top of the mount. Both have the snapshot's name.

use std::{
    ffi::OsStr,
    io,
    os::{
        fd::{AsFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::{Path, PathBuf},
};

use cairn_source::mounts::{Row, Table};
use cairn_sys::{Mounts, btrfs, open_beneath};
use rustix::{
    fs::{AtFlags, IFlags, Mode, OFlags, fstat, ioctl_getflags, ioctl_setflags, mkdirat, unlinkat},
    io::Errno,
    process::geteuid,
};

/// Opens the folder at an absolute path that has no symlink.
pub fn open_real(path: &Path) -> io::Result<OwnedFd> {
    let below = path.strip_prefix("/").ok().filter(|below| *below != "").unwrap_or(".".as_ref());
    let root = std::fs::File::open("/")?;
    Ok(open_beneath(root.as_fd(), below.as_os_str().as_bytes(), OFlags::RDONLY, Mounts::Enter)?)
}

/// From the top of the file system.
fn all_subvolumes(mount: &OwnedFd) -> io::Result<Vec<PathBuf>> {
    Ok(btrfs::subvolumes(mount.as_fd())?.iter().map(|path| OsStr::from_bytes(path).into()).collect())
}

/// Where a path that counts from the top of the file system shows in a mount.
fn shown_in(row: &Row, path: &Path) -> Option<PathBuf> {
    Some(row.point.join(path.strip_prefix(&row.root).ok().filter(|rest| *rest != "")?))
}

/// The subvolumes that lie in a mount of Btrfs. A mount may hide some.
pub fn subvolumes(row: &Row) -> io::Result<Vec<PathBuf>> {
    Ok(all_subvolumes(&open_real(&row.point)?)?.iter().filter_map(|path| shown_in(row, path)).collect())
}

/// A snapshot has its origin's `chattr +i` or `+a`, with which it can't be removed.
fn destroy(folder: &OwnedFd, name: &str) -> rustix::io::Result<()> {
    let top = open_beneath(folder.as_fd(), name.as_bytes(), OFlags::RDONLY, Mounts::Enter)?;
    let (flags, locks) = (ioctl_getflags(&top)?, IFlags::IMMUTABLE | IFlags::APPEND);
    if flags.intersects(locks) {
        btrfs::make_writable(top.as_fd())?;
        ioctl_setflags(&top, flags - locks)?;
    }
    btrfs::destroy(folder.as_fd(), name.as_bytes())
}

/// The folder for one snapshot.
pub struct Shelf {
    home: OwnedFd,
    folder: OwnedFd,
    name: String,
}

impl Shelf {
    pub fn make(home: OwnedFd, name: &str) -> io::Result<Self> {
        mkdirat(&home, name, Mode::RWXU)?;
        let folder = open_beneath(home.as_fd(), name.as_bytes(), OFlags::RDONLY, Mounts::Refuse)?;
        let found = fstat(&folder)?;
        if found.st_uid != geteuid().as_raw() || found.st_mode & 0o077 != 0 {
            return Err(io::Error::other("another user has replaced the folder for its snapshot"));
        }
        Ok(Self { home, folder, name: name.into() })
    }

    /// Returns the top of the new snapshot.
    pub fn put_snapshot_of(&self, top: &Path) -> io::Result<OwnedFd> {
        let name = self.name.as_bytes();
        btrfs::snapshot(open_real(top)?.as_fd(), self.folder.as_fd(), name)?;
        Ok(open_beneath(self.folder.as_fd(), name, OFlags::RDONLY, Mounts::Enter)?)
    }

    /// Has the room of the removed snapshot freed at once.
    pub fn start_freeing(&self) {
        let _ = btrfs::start_freeing(self.folder.as_fd());
    }

    pub fn remove(&self) -> io::Result<()> {
        match destroy(&self.folder, &self.name) {
            Ok(()) | Err(Errno::NOENT) => {}
            Err(errno) => return Err(errno.into()),
        }
        // If it has been renamed, an empty folder stays.
        let _ = unlinkat(&self.home, &self.name, AtFlags::REMOVEDIR);
        Ok(())
    }
}

/// Removes the snapshot that a crash has left, wherever it lies by now. It fails unless its file system shows that it
/// is gone. Without the id of that, any that is mounted will do.
pub fn remove_lost(name: &str, file_system: Option<[u8; 16]>) -> io::Result<()> {
    let table = Table::read();

    let is_ours = |(_, mount): &(_, OwnedFd)| {
        file_system.is_none_or(|id| btrfs::file_system_id(mount.as_fd()) == Ok(id))
    };
    let mounts = Vec::from_iter(
        table
            .visible()
            .filter(|row| row.kind == "btrfs")
            .filter_map(|row| Some((row, open_real(&row.point).ok()?)))
            .filter(is_ours),
    );
    let namesakes = |mount| -> io::Result<Vec<_>> {
        Ok(all_subvolumes(mount)?.into_iter().filter(|path| path.ends_with(name)).collect())
    };
    for (row, mount) in &mounts {
        for path in namesakes(mount)?.iter().filter_map(|path| shown_in(row, path)) {
            // Another mount of the file system may still lead there.
            let _ = open_real(path.parent().unwrap_or(&path)).and_then(|folder| Ok(destroy(&folder, name)?));
        }
    }
    if mounts.is_empty() {
        return Err(io::Error::other(
            "its file system isn't mounted; mount it, or remove the note if that is gone for good",
        ));
    }
    for (_, mount) in &mounts {
        if let Some(path) = namesakes(mount)?.pop() {
            return Err(io::Error::other(format!(
                "remove the subvolume {path:?} with `btrfs subvolume delete`"
            )));
        }
    }
    Ok(())
}
