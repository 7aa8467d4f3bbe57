//! Leaves the page cache as the backup found it, so that reading a host's files doesn't push out what its
//! programs use.

use std::{fs::File, num::NonZeroU64, ops::Range};

use cairn_sys::uncached;
use rustix::fs::{Advice, fadvise};

/// The most of a file that is looked at in one go. It takes a byte of memory for each page.
const WINDOW_BYTES: u64 = 1 << 30;

/// When this is dropped, so are those pages of a range that weren't cached when it was made.
pub struct Visit<'f> {
    file: &'f File,
    uncached: Vec<Range<u64>>,
}

impl<'f> Visit<'f> {
    pub fn new(file: &'f File, range: &Range<u64>) -> Self {
        // A longer range is a run of holes.
        Self { file, uncached: uncached(file, range.start..range.end.min(range.start + WINDOW_BYTES)) }
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        for range in &self.uncached {
            // It is only advice.
            let _ =
                fadvise(self.file, range.start, NonZeroU64::new(range.end - range.start), Advice::DontNeed);
        }
    }
}

/// How many of a file's first bytes are cached. It looks at one window only, so a long file seems uncached.
pub fn cached_bytes(file: &File, size: u64) -> u64 {
    let end = size.min(WINDOW_BYTES);
    end - uncached(file, 0..end).iter().map(|range| range.end.min(end) - range.start).sum::<u64>()
}

pub fn is_cached(file: &File, offset: u64) -> bool {
    uncached(file, offset..offset.saturating_add(1)).is_empty()
}
