//! Long reads that go round the page cache.
//!
//! One disk operation can fill only so many separate pieces of memory, often 128. The page cache's pieces are 4 KiB, so
//! a read through it takes an operation for each 512 KiB. A direct read into huge pages takes under half as many, and
//! doesn't push out of the cache what is worth keeping there.

use std::{
    fs::File,
    hash::{DefaultHasher, Hash, Hasher},
    io,
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, OpenOptionsExt},
    },
    path::Path,
    ptr, slice,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::UNIX_EPOCH,
};

use bytes::Bytes;

/// `O_DIRECT` needs the address, offset and length to be multiples of the device's sector size.
const SECTOR_BYTES: u64 = 4096;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The largest page size, which `mmap` needs an offset to be a multiple of.
const MAX_PAGE_BYTES: u64 = 64 << 10;

/// Buffers are used again, as the kernel may have to compact memory for each new huge page. One holds a full pack, and
/// takes only as much memory as it has been filled with.
static SPARES: Mutex<Vec<Mapping>> = Mutex::new(Vec::new());
const SPARE_BYTES: usize = 12 << 20;
const MAX_SPARES: usize = 8;

/// Hashes of the latest stretches that were read directly.
static RECENT: [AtomicU64; 4096] = [const { AtomicU64::new(0) }; 4096];

/// Fails as `InvalidInput` on a file system without `O_DIRECT`.
pub fn read(path: &Path, range: Range<u64>) -> io::Result<Bytes> {
    let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path)?;
    let first = range.start / SECTOR_BYTES * SECTOR_BYTES;
    let (needed, len) =
        ((range.end - first) as usize, (range.end.next_multiple_of(SECTOR_BYTES) - first) as usize);
    let mut memory = Memory::new(len)?;
    let (sectors, mut filled) = (memory.bytes_mut(), 0);
    while filled < needed {
        match file.read_at(&mut sectors[filled..], first + filled as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => filled += count,
        }
    }
    Ok(Bytes::from_owner(memory).slice((range.start - first) as usize..needed))
}

/// Whether the page cache lacks most of the range, and nobody has asked for it in this minute. What many hosts want at once
/// does belong in the cache.
pub fn is_cold(file: &File, path: &Path, range: &Range<u64>) -> bool {
    let mut hasher = DefaultHasher::new();
    let minute = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / 60;
    (path, range.start >> 20, minute).hash(&mut hasher);
    let hash = hasher.finish();
    is_mostly_cached(file, range).is_ok_and(|is_cached| !is_cached)
        && RECENT[hash as usize % RECENT.len()].swap(hash, Relaxed) != hash
}

#[allow(unsafe_code)]
fn is_mostly_cached(file: &File, range: &Range<u64>) -> io::Result<bool> {
    let first = range.start / MAX_PAGE_BYTES * MAX_PAGE_BYTES;
    let mapping = Mapping::new((range.end - first) as usize, libc::PROT_NONE, Some((file, first)))?;
    // SAFETY: it takes an integer.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let mut pages = vec![0u8; mapping.len.div_ceil(page_bytes)];
    // SAFETY: the range is mapped, and `pages` has a byte for each of its pages.
    if unsafe { libc::mincore(mapping.start.cast(), mapping.len, pages.as_mut_ptr()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(2 * pages.iter().filter(|&&page| page & 1 == 1).count() > pages.len())
}

/// A private mapping, which is removed when this is dropped.
struct Mapping {
    start: *mut u8,
    len: usize,
}

// SAFETY: nothing else points into the mapping.
#[allow(unsafe_code)]
unsafe impl Send for Mapping {}

#[allow(unsafe_code)]
impl Mapping {
    /// Maps a file from an offset on, or else zeros.
    fn new(len: usize, access: i32, file: Option<(&File, u64)>) -> io::Result<Self> {
        let (kind, fd, offset) =
            file.map_or((libc::MAP_ANONYMOUS, -1, 0), |(file, offset)| (0, file.as_raw_fd(), offset));
        let offset = offset.try_into().map_err(io::Error::other)?;
        // SAFETY: the kernel chooses an address that nothing uses.
        match unsafe { libc::mmap(ptr::null_mut(), len, access, libc::MAP_PRIVATE | kind, fd, offset) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(Self { start: start.cast(), len }),
        }
    }
}

#[allow(unsafe_code)]
impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is ours, and every slice of it has borrowed from `self`.
        unsafe { libc::munmap(self.start.cast(), self.len) };
    }
}

/// A buffer that begins a huge page. It may hold bytes of earlier reads.
struct Memory {
    /// `None` once it is being dropped.
    mapping: Option<Mapping>,
    within: Range<usize>,
}

#[allow(unsafe_code)]
impl Memory {
    fn new(len: usize) -> io::Result<Self> {
        let is_long = len > HUGE_PAGE_BYTES / 4;
        let mapped = (len + HUGE_PAGE_BYTES).max(if is_long { SPARE_BYTES } else { 0 });
        let spare = (mapped == SPARE_BYTES).then(|| SPARES.lock().ok()?.pop()).flatten();
        let mapping =
            spare.map_or_else(|| Mapping::new(mapped, libc::PROT_READ | libc::PROT_WRITE, None), Ok)?;
        if is_long {
            // SAFETY: the range is ours, and this advice changes no byte. Small pages will do if it is refused.
            unsafe { libc::madvise(mapping.start.cast(), mapping.len, libc::MADV_HUGEPAGE) };
        }
        let padding = mapping.start.addr().wrapping_neg() % HUGE_PAGE_BYTES;
        Ok(Self { mapping: Some(mapping), within: padding..padding + len })
    }

    fn mapping(&self) -> &Mapping {
        self.mapping.as_ref().expect("it hasn't been dropped")
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: the mapping is writable, starts as zeros, and is borrowed for as long as the slice is.
        let all = unsafe { slice::from_raw_parts_mut(self.mapping().start, self.mapping().len) };
        &mut all[self.within.clone()]
    }
}

#[allow(unsafe_code)]
impl AsRef<[u8]> for Memory {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: as in `bytes_mut`.
        let all = unsafe { slice::from_raw_parts(self.mapping().start, self.mapping().len) };
        &all[self.within.clone()]
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        if let Ok(mut spares) = SPARES.lock()
            && spares.len() < MAX_SPARES
        {
            spares.extend(self.mapping.take_if(|mapping| mapping.len == SPARE_BYTES));
        }
    }
}

#[test]
fn a_range_is_cold_only_if_it_is_uncached_and_only_the_first_time() -> io::Result<()> {
    let folder = tempfile::tempdir()?;
    let (path, bytes) =
        (folder.path().join("file"), (0..3_000_000).map(|at| (at % 251) as u8).collect::<Vec<_>>());
    std::fs::write(&path, &bytes)?;
    let (file, range) = (File::open(&path)?, 70_001..3_000_000);
    assert!(!is_cold(&file, &path, &range));
    file.sync_all()?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    // A file system in memory has nothing but its cache.
    if !is_mostly_cached(&file, &range)? {
        assert!(is_cold(&file, &path, &range));
        // A new minute may begin before one of these.
        assert!(!is_cold(&file, &path, &range) || !is_cold(&file, &path, &range));
        assert!(read(&path, range)? == bytes[70_001..]);
        // These get the buffer that has just been used.
        assert!(read(&path, 5..1_000_000)? == bytes[5..1_000_000]);
        assert!(read(&path, 2_000_000..3_000_001).is_err());
    }
    Ok(())
}
