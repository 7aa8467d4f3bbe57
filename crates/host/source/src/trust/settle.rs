//! Decides when every write to an open file that has moved its ctime has also ended.
//!
//! A write sets the ctime when it begins, and through a mapping only the first write to a clean page does. Buffered
//! writes can be waited for, and dirty pages can be cleaned. A direct write and a page fault can't be seen or waited
//! for, except with a lease, which can fail another program's `open`. So a file must have rested for the
//! [`SettleTime`] before it gets a stamp. See `journal/settle-time.md`.

use std::{
    env,
    fs::File,
    os::fd::AsFd,
    time::{Duration, Instant},
};

use cairn_core::{Result, error};
use cairn_format::tree::Time;
use rustix::fs::{SeekFrom, seek};

use super::Clock;
use crate::{inspect::Status, page_cache};

/// Direct writes come in multiples of this.
const SECTOR_BYTES: u64 = 512;

/// The longest that a write may take from setting a file's ctime to changing its bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SettleTime(pub Duration);

impl Default for SettleTime {
    /// It outlasts a swamped disk's queue, and the three minutes for which Linux retries a disk that doesn't answer.
    /// An hourly backup reads a twelfth of the changed files again for it.
    fn default() -> Self {
        Self(Duration::from_secs(300))
    }
}

impl SettleTime {
    /// Storage that can stall for longer needs more. Zero spares a second reading of files that were just made, and is
    /// safe only if nothing writes to them during the backup, as in a benchmark.
    pub fn from_environment() -> Result<Self> {
        const VARIABLE: &str = "CAIRN_SETTLE_SECONDS";
        let Some(text) = env::var_os(VARIABLE).filter(|text| !text.is_empty()) else {
            return Ok(Self::default());
        };
        let seconds: u32 = text.to_str().and_then(|text| text.parse().ok()).ok_or_else(|| {
            error!(Invalid, "{VARIABLE} is {text:?}; set it to a whole number of seconds, or unset it")
        })?;
        Ok(Self(Duration::from_secs(seconds.into())))
    }

    /// Whether the write that set `ctime` had ended when `clock` was read.
    pub(super) fn had_passed(self, ctime: Time, clock: &Clock) -> bool {
        clock.rest_of(self.0, ctime).is_zero()
    }

    /// Until when a direct write that has set this file's ctime is expected to land. It first throws its pages out of
    /// the cache, so a file that is cached isn't checked.
    pub(super) fn direct_write_deadline(self, file: &File, status: &Status, now: &Clock) -> Option<Instant> {
        let Status { size, allocated_bytes, stamp, .. } = *status;
        let rest = now.rest_of(self.0, stamp.ctime);
        // Some of the allocated blocks may hold the file's map of extents.
        let is_cached =
            || page_cache::bytes_seen_by_cache(file, size) >= size.min(allocated_bytes / 512 * 511);
        (size >= SECTOR_BYTES && !rest.is_zero() && !is_cached()).then(|| Instant::now() + rest)
    }
}

/// Waits for buffered writes that are under way, cleans the file's pages, and says whether it could. It collects no
/// write error that the file's owner has yet to see.
///
/// Asking for a file's extents does that also on the file system beneath an overlay, and fails if that is a
/// tmpfs. `fdatasync` would succeed there without cleaning anything, and on an overlay that is mounted `volatile`.
pub fn write_back(file: &File) -> bool {
    // ext4, Btrfs and F2FS take the file's lock to answer this, and XFS takes it to list the extents.
    let _ = seek(file, SeekFrom::Data(0));
    cairn_sys::extents::<0>(file.as_fd(), 1, cairn_sys::SYNC_FIRST).is_ok()
}

/// The local file systems record when a file was made. Images such as EROFS, which also list extents, don't.
pub fn has_birth_time(file: &File) -> bool {
    file.metadata().is_ok_and(|found| found.created().is_ok())
}
