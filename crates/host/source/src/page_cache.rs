//! Leaves the page cache as the backup found it, so that reading a host's files doesn't push out what its
//! programs use. Nor is the cache ever taken for the medium.

use std::{
    fs::File,
    io::{self, IoSliceMut},
    num::NonZeroU64,
    ops::{Deref, Range},
    os::{fd::AsRawFd, unix::fs::FileExt},
    sync::OnceLock,
};

use cairn_sys::uncached;
use rustix::{
    fs::{Advice, CWD, FileType, OFlags, fadvise, fcntl_setfl, ioctl_blksszget},
    io::{Errno, ReadWriteFlags, preadv2},
};

use crate::{
    inspect::{self, Status},
    mounts::calls::timed,
};

/// The most of a file that is looked at in one go. It takes a byte of memory for each page.
const WINDOW_BYTES: u64 = 1 << 30;
/// A window takes a few milliseconds, and a sparse file can have millions.
const MOST_WINDOWS: u64 = 64;
/// From Linux 6.14, on some file systems. The read drops the pages that it had to bring in.
const DONT_CACHE: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);
/// A direct read needs memory that is aligned, though never to more than this.
const LEAST_ALIGNMENT: usize = 4096;

/// A regular file or a block device, open for reading.
pub struct Medium {
    file: File,
    way: Way,
    /// See [`uncached`].
    pub has_own_pages: bool,
    /// The same file, opened for direct reads when the first is due.
    direct: OnceLock<Option<File>>,
}

#[derive(Clone, Copy)]
enum Way {
    /// The reader calls [`Medium::evict`] afterwards.
    Cached,
    /// For a file whose cached pages the kernel may keep secret.
    Uncached,
    /// A file system writes past its device's own cache, so what lies there may be old.
    Direct { alignment: usize },
}

impl Medium {
    pub fn new(file: File, status: &Status) -> io::Result<Self> {
        let user = rustix::process::geteuid();
        let way = if status.file_type == FileType::BlockDevice {
            fcntl_setfl(&file, OFlags::DIRECT)?;
            Way::Direct { alignment: LEAST_ALIGNMENT.max(ioctl_blksszget(&file)? as usize) }
        } else if user.is_root() || user.as_raw() == status.uid() {
            Way::Cached
        } else {
            Way::Uncached
        };
        Ok(Self { file, way, has_own_pages: false, direct: OnceLock::new() })
    }

    /// What the offset, the length and the memory of [`Self::read_direct`] must be multiples of.
    pub fn alignment(&self) -> u64 {
        if let Way::Direct { alignment } = self.way { alignment as u64 } else { LEAST_ALIGNMENT as u64 }
    }

    /// Whether the kernel says which pages are cached, and those may be read.
    pub fn shows_cache(&self) -> bool {
        matches!(self.way, Way::Cached)
    }

    /// The pages of `range` that would have to come from the disk.
    pub fn missing(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        // A longer range is a run of holes.
        let range = range.start..range.end.min(range.start + WINDOW_BYTES);
        if self.shows_cache() { uncached(&self.file, range, self.has_own_pages) } else { vec![range] }
    }

    /// Reads past the page cache, which saves the processor a copy and the making and freeing of each page. A file
    /// system that can't do so reads as usual.
    pub fn read_direct(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let direct = match self.way {
            Way::Direct { .. } => Some(&self.file),
            Way::Cached | Way::Uncached => self.direct.get_or_init(|| self.reopen_direct()).as_ref(),
        };
        match direct.map(|direct| timed(|| direct.read_at(buffer, offset))) {
            Some(Err(cause)) if cause.kind() == io::ErrorKind::InvalidInput => self.read_at(buffer, offset),
            Some(read) => read,
            None => self.read_at(buffer, offset),
        }
    }

    /// The same file, with every read going to the disk. `None` if its file system has no direct reads or writes.
    pub fn past_cache(&self) -> Option<Self> {
        let way = Way::Direct { alignment: self.alignment() as usize };
        Some(Self {
            file: self.reopen_direct()?,
            way,
            has_own_pages: self.has_own_pages,
            direct: OnceLock::new(),
        })
    }

    fn reopen_direct(&self) -> Option<File> {
        let path = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        let direct = inspect::open(CWD, path.as_bytes(), OFlags::DIRECT).ok()?;
        // Btrfs may read through the cache after all, and what it read ahead would pass for the host's own.
        let _ = fadvise(&direct, 0, None, Advice::Random);
        Some(direct.into())
    }

    /// Has the kernel read only what is asked for. Pages that it read ahead would pass for the host's own, and stay.
    pub fn forgo_read_ahead(&self) {
        // It is only advice.
        let _ = fadvise(&self.file, 0, None, Advice::Random);
    }

    /// Has the disk begin to read these pages into the cache, and doesn't wait for it.
    pub fn request(&self, pages: &Range<u64>) {
        crate::prefetch::request(&self.file, pages.clone());
    }

    /// Drops these pages from the cache.
    pub fn evict(&self, pages: &[Range<u64>]) {
        pages.iter().filter(|_| self.shows_cache()).for_each(|range| self.forget(range));
    }

    /// Drops a range from the cache, whoever brought it in. That takes no ownership of the file.
    pub fn forget(&self, range: &Range<u64>) {
        // It is only advice.
        let _ = fadvise(&self.file, range.start, NonZeroU64::new(range.end - range.start), Advice::DontNeed);
    }

    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        timed(|| self.read_its_way(buffer, offset))
    }

    fn read_its_way(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        match self.way {
            Way::Cached => self.file.read_at(buffer, offset),
            Way::Uncached => match preadv2(&self.file, &mut [IoSliceMut::new(buffer)], offset, DONT_CACHE) {
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => self.file.read_at(buffer, offset),
                read => Ok(read?),
            },
            Way::Direct { alignment } => {
                let lead = (offset % alignment as u64) as usize;
                let len = (lead + buffer.len()).next_multiple_of(alignment);
                let mut room = vec![0; len + alignment];
                let start = room.as_ptr().addr().wrapping_neg() % alignment;
                let blocks = &mut room[start..start + len];
                let read =
                    self.file.read_at(blocks, offset - lead as u64)?.saturating_sub(lead).min(buffer.len());
                buffer[..read].copy_from_slice(&blocks[lead..lead + read]);
                Ok(read)
            }
        }
    }
}

impl Deref for Medium {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

/// How many of a file's bytes have been in the cache since any direct write to them began, as far as the kernel says.
pub fn bytes_seen_by_cache(file: &File, size: u64) -> u64 {
    // To a user who may not write the file, the kernel calls every page cached, even one far past the end.
    const FAR_BYTES: u64 = 4 << 20;
    if is_cached(file, size.saturating_add(FAR_BYTES)) {
        return 0;
    }
    cairn_sys::cached_or_evicted_bytes(file, size).filter(|&bytes| bytes > 0).unwrap_or_else(|| {
        let windows = (0..size.min(MOST_WINDOWS * WINDOW_BYTES)).step_by(WINDOW_BYTES as usize);
        let cached = |start: u64| {
            let end = size.min(start + WINDOW_BYTES);
            let missing =
                uncached(file, start..end, false).into_iter().map(|range| range.end.min(end) - range.start);
            end - start - missing.sum::<u64>()
        };
        windows.map(cached).sum()
    })
}

pub fn is_cached(file: &File, offset: u64) -> bool {
    uncached(file, offset..offset.saturating_add(1), false).is_empty()
}
