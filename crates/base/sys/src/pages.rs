//! A file's pages in the page cache.

use std::{fs::File, ops::Range, os::fd::AsRawFd, ptr};

use rustix::{
    mm::{MapFlags, ProtFlags, mmap, munmap},
    param::page_size,
};

/// Whole pages. It is empty if the kernel won't say: for a file that can't be mapped, or that we may not write.
///
/// A file system that lies on another, such as an overlay, has none of its own pages cached. Saying that the file
/// `has_own_pages` only saves time. Asking the file for that could wait for a server.
pub fn uncached(file: &File, range: Range<u64>, has_own_pages: bool) -> Vec<Range<u64>> {
    let page = page_size() as u64;
    let start = range.start - range.start % page;
    let len = (range.end - start) as usize;
    let pages = (len as u64).div_ceil(page);
    // Most files are cached whole or not at all, which takes no mapping to find out.
    match count_pages(file, start, len as u64).filter(|_| len > 0) {
        Some((cached, _)) if cached == pages => return Vec::new(),
        Some((0, _)) if has_own_pages => return Vec::from_iter(Some(start..start + pages * page)),
        _ => {}
    }
    let mut states = vec![1u8; pages as usize];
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

/// How many of a file's bytes are cached, or were until memory ran short. The kernel leaves a note in place of each page
/// that it evicts, and removes both pages and notes before a direct write.
///
/// `None` before Linux 6.5. Later kernels refuse whoever may not write the file. An overlay's files always give 0.
pub fn cached_or_evicted_bytes(file: &File, size: u64) -> Option<u64> {
    count_pages(file, 0, size).map(|(cached, evicted)| (cached + evicted) * page_size() as u64)
}

/// Those that are cached, and those that were evicted.
fn count_pages(file: &File, start: u64, len: u64) -> Option<(u64, u64)> {
    const SYS_CACHESTAT: libc::c_long = 451;
    let (range, mut pages) = ([start, len], [0u64; 5]);
    // SAFETY: those arrays have the layouts of `cachestat_range` and `cachestat`, and only the second is written.
    let outcome =
        unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), range.as_ptr(), pages.as_mut_ptr(), 0) };
    let [cached, _dirty, _being_written, evicted, _] = pages;
    (outcome == 0).then_some((cached, evicted))
}

/// For file systems that can't list extents. It passes over pages that are being written already, so it suits
/// only files that have long been idle. Waiting as well would collect the file's write errors.
pub fn start_write_back(file: &File) -> bool {
    start_write_back_of(file, 0..0)
}

/// The same for one stretch. An empty one reaches to the end of the file.
pub fn start_write_back_of(file: &File, Range { start, end }: Range<u64>) -> bool {
    // SAFETY: the descriptor is open, and the other arguments are integers.
    unsafe {
        libc::sync_file_range(file.as_raw_fd(), start as _, (end - start) as _, libc::SYNC_FILE_RANGE_WRITE)
            == 0
    }
}

/// Sets the first byte of a file through a shared mapping. No other program may be able to truncate the file.
pub fn write_through_mapping(file: std::os::fd::BorrowedFd, byte: u8) -> std::io::Result<()> {
    use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
    // SAFETY: the kernel chooses the address, and nothing else refers to the mapping, which ends here.
    unsafe {
        let start =
            mmap(std::ptr::null_mut(), 1, ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED, file, 0)?;
        // The kernel makes the store, so that a fault that fails is an error and no signal.
        let stored = std::io::pipe().and_then(|(mut from, mut to)| {
            std::io::Write::write_all(&mut to, &[byte])?;
            std::io::Read::read_exact(&mut from, std::slice::from_raw_parts_mut(start.cast(), 1))
        });
        munmap(start, 1).map_err(std::io::Error::from).and(stored)
    }
}
