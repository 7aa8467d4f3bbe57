//! Leaves the page cache as the backup found it, so that reading a host's files doesn't push out what its
//! programs use.

use std::{fs::File, num::NonZeroU64, ops::Range, ptr};

use rustix::{
    fs::{Advice, fadvise},
    mm::{MapFlags, ProtFlags, mmap, munmap},
    param::page_size,
};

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

/// Whole pages. It is empty if the kernel won't say: for a file that can't be mapped, or that we may not write.
#[allow(unsafe_code)]
fn uncached(file: &File, range: Range<u64>) -> Vec<Range<u64>> {
    let page = page_size() as u64;
    let start = range.start - range.start % page;
    let len = (range.end - start) as usize;
    let mut states = vec![1u8; len.div_ceil(page as usize)];
    // SAFETY: the mapping is new, is never touched, and ends here. `states` has a byte for each of its pages.
    unsafe {
        if let Ok(address) = mmap(ptr::null_mut(), len, ProtFlags::empty(), MapFlags::SHARED, file, start) {
            libc::mincore(address, len, states.as_mut_ptr());
            let _ = munmap(address, len);
        }
    }
    let mut end = start;
    let runs = states.chunk_by(|a, b| a & 1 == b & 1).map(|run| {
        let start = end;
        end += run.len() as u64 * page;
        (run[0] & 1 == 0).then_some(start..end)
    });
    runs.flatten().collect()
}
