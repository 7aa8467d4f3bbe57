//! Brings an open file to a state in which every later write moves its ctime.
//!
//! A write sets the ctime when it begins, and through a mapping only the first write to a clean page does. So
//! writes that have begun must end, and dirty pages must be cleaned, before the file is read. Nothing here takes
//! a lease, which can fail another program's `open`, or collects a write error that its owner has yet to see.

use std::{
    ffi::OsStr,
    fs::{self, DirEntry, File},
    os::{
        fd::AsFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::Path,
    sync::OnceLock,
};

use rustix::{
    fs::{OFlags, SeekFrom, seek},
    process::geteuid,
};

use super::Clock;
use crate::{
    device,
    inspect::{self, Status},
    page_cache,
};

/// Direct writes come in multiples of this.
pub const SECTOR_BYTES: u64 = 512;
/// `PROC_PID_INIT_INO`: from this namespace every process can be seen.
const FIRST_PID_NAMESPACE: u64 = 0xefff_fffc;

/// Waits for buffered writes that are under way, cleans the file's pages, and says whether it could.
///
/// Asking for a file's extents does that also on the file system beneath an overlay, and fails if that is a
/// tmpfs. `fdatasync` would succeed there without cleaning anything, and on an overlay that is mounted `volatile`.
pub fn write_back(file: &File) -> bool {
    // ext4, Btrfs and F2FS take the file's lock to answer this, and XFS takes it for every read.
    let _ = seek(file, SeekFrom::Data(0));
    cairn_sys::extents::<0>(file.as_fd(), 1, cairn_sys::SYNC_FIRST).is_ok()
}

/// The local file systems record when a file was made. Images such as EROFS, which also list extents, don't.
pub fn has_birth_time(file: &File) -> bool {
    file.metadata().is_ok_and(|found| found.created().is_ok())
}

/// A write with `O_DIRECT` can't be waited for, and may be queued for long. It has thrown its pages out of the cache
/// first, though, and its writer has the file open. This holds such open files, once it has had to look, and when.
#[derive(Default)]
pub struct DirectWriters(OnceLock<(Clock, Identities)>);

type Identities = Vec<(u64, u64)>;

/// Whether a direct write may land after a file was opened, and so move no ctime.
#[derive(Clone, Copy, PartialEq)]
pub enum DirectWrite {
    None,
    /// No process is seen to make one, and any other writer's has been waited out.
    Unlikely,
    Possible,
}

impl DirectWriters {
    pub fn judge(&self, file: &File, status: &Status, clock: &Clock) -> DirectWrite {
        let Status { size, allocated_bytes, stamp, .. } = *status;
        let is_cached =
            || page_cache::bytes_seen_by_cache(file, size) >= size.min(allocated_bytes / 512 * 511);
        if size < SECTOR_BYTES || !clock.is_recent(stamp.ctime) {
            return DirectWrite::None;
        }
        let (looked, open) = self.0.get_or_init(|| (Clock::default(), open_directly()));
        // Any reader brings the old pages back while such a write waits.
        if open.contains(&status.identity()) {
            return DirectWrite::Possible;
        }
        if is_cached() {
            return DirectWrite::None;
        }
        if !looked.is_after(stamp.ctime) || !sees_all_processes() {
            return DirectWrite::Possible;
        }
        // The kernel itself writes to disk images, as for an iSCSI target, and no process shows that.
        match size.is_multiple_of(SECTOR_BYTES) && clock.is_fresh(stamp.ctime) {
            true if device::stays_busy_writing(status.device) => DirectWrite::Possible,
            true => DirectWrite::Unlikely,
            false => DirectWrite::None,
        }
    }
}

/// Only root does, outside a container.
fn sees_all_processes() -> bool {
    geteuid().is_root() && fs::metadata("/proc/self/ns/pid").is_ok_and(|own| own.ino() == FIRST_PID_NAMESPACE)
}

/// The device and inode of each file that is seen to be open for direct writes, by a process or by a loop device.
fn open_directly() -> Identities {
    let identity = |process: &Path, link: DirEntry| {
        // Most are sockets, pipes and the like, whose links aren't paths. One that is too long to read is a path.
        fs::read_link(link.path()).map_or(true, |target| target.is_absolute()).then_some(())?;
        // The link's mode tells whether the file is open for writing.
        link.metadata().ok().filter(|link| link.mode() & 0o200 != 0)?;
        let about = fs::read_to_string(process.join("fdinfo").join(link.file_name())).ok()?;
        let flags =
            u32::from_str_radix(about.lines().find_map(|line| line.strip_prefix("flags:"))?.trim(), 8)
                .ok()?;
        (flags & OFlags::DIRECT.bits() != 0).then(|| inspect::remembered_identity(&link.path()))?
    };
    let mut open = Vec::new();
    for process in fs::read_dir("/proc").into_iter().flatten().flatten().map(|process| process.path()) {
        let links = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
        open.extend(links.filter_map(|link| identity(&process, link)));
    }
    let image = |disk: DirEntry| {
        let about = |name| Some(fs::read(disk.path().join(name)).ok()?.strip_suffix(b"\n")?.to_vec());
        let path = about("loop/backing_file").filter(|_| about("loop/dio").is_some_and(|dio| dio == b"1"))?;
        inspect::remembered_identity(Path::new(OsStr::from_bytes(&path)))
    };
    open.extend(fs::read_dir("/sys/block").into_iter().flatten().flatten().filter_map(image));
    open
}
