//! Decides whether every later write to an open file will show in its ctime. If not, the file is saved without
//! a stamp, and the next backup reads it again.
//!
//! Through a mapping, only the first write to a clean page moves the ctime, and on some file systems none does.

use std::{fs::File, os::fd::AsRawFd};

use parking_lot::RwLock;
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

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
            FileSystem::Overlay => write_back_beneath(file),
            // That costs nothing if it is clean, and only seeming old proves nothing: clocks jump.
            _ if !clock.is_recent(status.stamp.ctime) => write_back(file),
            FileSystem::Local => has_no_writer(file),
            FileSystem::Other => false,
        }
    }
}

/// Cleans the file's pages, so that the next write to any of them moves the ctime. It says whether it could.
#[allow(unsafe_code)]
fn write_back(file: &File) -> bool {
    // Without all three the kernel may pass over pages.
    let flags =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the descriptor is open, and the other arguments are integers.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) == 0 }
}

/// The same for a file of an overlay, which has no pages of its own.
///
/// Asking for a file's extents does that on the file system beneath an overlay, and fails if that is a tmpfs.
/// `fdatasync` would succeed without cleaning anything there, and on an overlay that is mounted `volatile`.
#[allow(unsafe_code)]
fn write_back_beneath(file: &File) -> bool {
    /// `struct fiemap`, with room for no extent.
    #[repr(C)]
    struct Request {
        start: u64,
        length: u64,
        flags: u32,
        counts: [u32; 3],
    }
    const FS_IOC_FIEMAP: Opcode = opcode::read_write::<Request>(b'f', 11);
    const FIEMAP_FLAG_SYNC: u32 = 1;
    let mut request = Request { start: 0, length: 1, flags: FIEMAP_FLAG_SYNC, counts: [0; 3] };
    // SAFETY: that is the request's layout, and with no room for extents the kernel writes nothing after it.
    unsafe { ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut request)) }.is_ok()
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
