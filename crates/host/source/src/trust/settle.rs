//! Brings an open file to a state in which every later write moves its ctime.
//!
//! A write sets the ctime when it begins, and through a mapping only the first write to a clean page does. So
//! writes that have begun must end, and dirty pages must be cleaned, before the file is read. Nothing here takes
//! a lease, which can fail another program's `open`, or collects a write error that its owner has yet to see.

use std::{fs::File, os::fd::AsFd};

use rustix::fs::{AtFlags, SeekFrom, StatxFlags, seek, statx};

/// Waits for buffered writes that are under way. ext4, Btrfs and F2FS take the file's lock to answer this, and
/// XFS and ZFS take it for every read. The answer itself doesn't matter.
pub fn wait_for_writes(file: &File) {
    let _ = seek(file, SeekFrom::Data(0));
}

/// Cleans the file's pages, and says whether it could.
///
/// Asking for a file's extents does that also on the file system beneath an overlay, and fails if that is a
/// tmpfs. `fdatasync` would succeed there without cleaning anything, and on an overlay that is mounted `volatile`.
pub fn write_back(file: &File) -> bool {
    cairn_sys::extents::<0>(file.as_fd(), 1, cairn_sys::SYNC_FIRST).is_ok()
}

/// The local file systems record when a file was made. Images such as EROFS, which also list extents, don't.
pub fn has_birth_time(file: &File) -> bool {
    statx(file, c"", AtFlags::EMPTY_PATH, StatxFlags::BTIME)
        .is_ok_and(|found| StatxFlags::from_bits_retain(found.stx_mask).contains(StatxFlags::BTIME))
}
