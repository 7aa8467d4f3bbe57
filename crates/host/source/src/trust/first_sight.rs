//! Marks the stamp of a file on a trusted share until a second backup has seen it.
//!
//! A server's clock can't be read, and it may have been set back since it stamped any other file. But it had reached this
//! file's ctime when one backup saw that, so it has left that tick when another begins a tick later. A marked stamp matches no
//! file, so the second backup reads the file again. See `journal/bugs/set-back-server-hides-second-write.md`.

use cairn_format::tree::Stamp;

/// The mark moves the ctime this far into the past, which is 35,000 years.
const MARK_SECONDS: i64 = 1 << 40;

pub fn is_marked(stamp: Stamp) -> bool {
    stamp.ctime.seconds < -MARK_SECONDS / 2
}

pub(super) fn marked(mut stamp: Stamp) -> Stamp {
    stamp.ctime.seconds = stamp.ctime.seconds.saturating_sub(MARK_SECONDS);
    stamp
}

/// The stamp that the file had.
pub fn unmarked(mut stamp: Stamp) -> Stamp {
    stamp.ctime.seconds += if is_marked(stamp) { MARK_SECONDS } else { 0 };
    stamp
}
