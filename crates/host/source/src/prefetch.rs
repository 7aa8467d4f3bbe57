//! Asks a disk for many pages at once, so that it can read them in its own order.

use std::{fs::File, num::NonZeroU64, ops::Range};

use rustix::fs::{Advice, fadvise};

use crate::page_cache::Medium;

/// The kernel cuts each piece of advice to the device's window for reading ahead, which is at least this by default.
const PIECE_BYTES: u64 = 128 << 10;
/// Most disks take this much in one request, which leaves more of their queue for other places to choose from.
const WIDE_BYTES: u64 = 1 << 20;

/// Has the disk read the pages of a small file that aren't cached. They are dropped with this.
pub struct Prefetch {
    file: File,
    uncached: Vec<Range<u64>>,
}

impl Prefetch {
    pub fn new(file: &Medium, size: u64) -> Option<Self> {
        let prefetch = Self {
            uncached: cairn_sys::uncached(file, 0..size, file.has_own_pages),
            file: file.try_clone().ok()?,
        };
        prefetch.uncached.iter().for_each(|range| request(file, range.clone()));
        Some(prefetch)
    }
}

impl Drop for Prefetch {
    fn drop(&mut self) {
        self.uncached.iter().for_each(|range| advise(&self.file, range.clone(), Advice::DontNeed));
    }
}

/// Has the disk read a range into the cache. It waits only for room in the disk's queue.
pub fn request(file: &File, range: Range<u64>) {
    for start in range.clone().step_by(WIDE_BYTES as usize) {
        let end = range.end.min(start + WIDE_BYTES);
        // Each piece of advice asks for all the rest, and the kernel skips the pages that are on their way.
        (start..end).step_by(PIECE_BYTES as usize).for_each(|from| advise(file, from..end, Advice::WillNeed));
    }
}

fn advise(file: &File, range: Range<u64>, advice: Advice) {
    // It is only advice.
    let _ = fadvise(file, range.start, NonZeroU64::new(range.end - range.start), advice);
}
