//! Tells what is mounted on a folder from anything else that may be mounted there another day.

use std::{
    fs,
    os::fd::{AsFd, BorrowedFd},
};

use rustix::fs::{OFlags, fstat, fstatvfs};

use super::{Row, Table, calls::timed, id_of};
use crate::{
    inspect,
    trust::volume::{hash, one_mount},
};

impl Table {
    /// The mount that `folder` lies in. One that is newer than the table is looked up anew.
    fn with_row_of<T>(&self, folder: BorrowedFd, then: impl FnOnce(&Row) -> Option<T>) -> Option<T> {
        let id = id_of(folder)?;
        match self.row(id) {
            Some(row) => then(row),
            None => then(Self::read().row(id)?),
        }
    }

    /// A hash of the file system or subvolume that `folder` lies on, and of the folder of it that is mounted. It outlasts
    /// a restart if the file system has a name of its own, and otherwise only this mount. `None` if it can't be told.
    pub fn identity_of(&self, folder: BorrowedFd) -> Option<u64> {
        self.with_row_of(folder, |row| {
            let name = lasting_name(row, folder).or_else(|| one_mount(folder))?;
            Some(hash((&row.kind, name, row.root.as_os_str().as_encoded_bytes())))
        })
    }
}

/// A device's name or number won't do, since the next disk gets the same.
fn lasting_name(row: &Row, folder: BorrowedFd) -> Option<u64> {
    let source = &row.source;
    match row.kind.as_str() {
        // These derive the id from their UUID, and Btrfs and ZFS have one for each subvolume. Most others give the device.
        "ext2" | "ext3" | "ext4" | "btrfs" | "zfs" | "tmpfs" => {
            timed(|| fstatvfs(folder)).ok().map(|found| found.f_fsid).filter(|&id| id != 0)
        }
        "xfs" => {
            let open = inspect::open(folder, b".", OFlags::RDONLY | OFlags::DIRECTORY).ok()?;
            cairn_sys::xfs::file_system_id(open.as_fd()).ok().map(hash)
        }
        _ if source.starts_with(b"/dev/") => uuid_by_udev(folder),
        // A server and its share. Any other source is a word that all mounts of one program may have.
        _ if row.has_server() && (source.contains(&b':') || source.starts_with(b"//")) => Some(hash(source)),
        _ => None,
    }
}

fn uuid_by_udev(folder: BorrowedFd) -> Option<u64> {
    use std::os::unix::fs::MetadataExt;

    let device = timed(|| fstat(folder)).ok()?.st_dev;
    let is_its = |link: &fs::DirEntry| fs::metadata(link.path()).is_ok_and(|found| found.rdev() == device);
    let link = fs::read_dir("/dev/disk/by-uuid").ok()?.flatten().find(is_its)?;
    Some(hash(link.file_name().as_encoded_bytes()))
}
