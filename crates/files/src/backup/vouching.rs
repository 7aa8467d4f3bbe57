//! Decides whether every later write to an open file will show in its ctime. If not, the file is saved without
//! a stamp, and the next backup reads it again.
//!
//! Through a mapping, only the first write to a clean page moves the ctime, and on some file systems none does.

use std::{fs::File, os::fd::AsRawFd};

use parking_lot::RwLock;

use super::{clock::Clock, inspect::Status};

/// Linux's number for it, which `libc` doesn't export.
const F_SETSIG: libc::c_int = 10;

#[derive(Clone, Copy)]
enum FileSystem {
    /// Only this kernel writes to it, and knows who has a file open.
    Local,
    /// A mapping holds the file underneath, so the one that we see seems to have no writer.
    Overlay,
    /// Its pages are never clean, or its files are made up as they are read.
    Memory,
    /// Other machines may write to it, and another clock may stamp its files.
    Other,
}

impl FileSystem {
    /// The numbers are those of `linux/magic.h`, and ZFS's own.
    fn of(file: &File) -> Self {
        match rustix::fs::fstatfs(file).map(|found| found.f_type as u32) {
            // ext2 to ext4, XFS, Btrfs, F2FS, bcachefs and ZFS.
            Ok(0xef53 | 0x5846_5342 | 0x9123_683e | 0xf2f5_2010 | 0xca45_1a4e | 0x2fc1_2fc1) => Self::Local,
            Ok(0x794c_7630) => Self::Overlay,
            // tmpfs, ramfs, hugetlbfs, proc and sysfs.
            Ok(0x0102_1994 | 0x8584_58f6 | 0x9584_58f6 | 0x9fa0 | 0x6265_6572) | Err(_) => Self::Memory,
            Ok(_) => Self::Other,
        }
    }
}

/// The file systems that a pass has met, by device.
#[derive(Default)]
pub struct FileSystems(RwLock<rustc_hash::FxHashMap<u64, FileSystem>>);

impl FileSystems {
    /// Ask before the first read. `status` is the file's.
    pub fn writes_show(&self, clock: &Clock, file: &File, status: &Status) -> bool {
        let known = self.0.read().get(&status.device).copied();
        let file_system =
            known.unwrap_or_else(|| *self.0.write().entry(status.device).or_insert(FileSystem::of(file)));
        match file_system {
            FileSystem::Memory => false,
            _ if !clock.has_left(status.stamp.ctime) => false,
            _ if !clock.may_be_dirty(status.stamp.ctime) => true,
            FileSystem::Local => has_no_writer(file),
            // That cleans its pages.
            FileSystem::Overlay => file.sync_data().is_ok(),
            FileSystem::Other => false,
        }
    }
}

/// A writable shared mapping counts as a writer, also once its descriptor is closed. It says no if it can't tell:
/// only root and the file's owner may ask.
///
/// The kernel refuses a read lease on a file with a writer. One that it grants is given back at once.
#[allow(unsafe_code)]
fn has_no_writer(file: &File) -> bool {
    // SAFETY: the descriptor is open, and each of these commands takes an integer.
    let control = |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) } == 0;
    // A writer that comes while we hold the lease raises a signal. SIGIO would kill us; SIGURG is ignored.
    control(F_SETSIG, libc::SIGURG)
        && control(libc::F_SETLEASE, libc::F_RDLCK)
        && control(libc::F_SETLEASE, libc::F_UNLCK)
}
