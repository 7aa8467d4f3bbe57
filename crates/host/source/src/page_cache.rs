//! Leaves the page cache as the backup found it, so that reading a host's files doesn't push out what its
//! programs use. Nor is the cache ever taken for the medium.

use std::{
    fs::File,
    io::{self, IoSliceMut},
    num::NonZeroU64,
    ops::{Deref, Range},
    os::unix::fs::FileExt,
};

use cairn_sys::uncached;
use rustix::{
    fs::{Advice, FileType, OFlags, fadvise, fcntl_setfl, ioctl_blksszget},
    io::{Errno, ReadWriteFlags, preadv2},
};

use crate::inspect::Status;

/// The most of a file that is looked at in one go. It takes a byte of memory for each page.
const WINDOW_BYTES: u64 = 1 << 30;
/// From Linux 6.14, on some file systems. The read drops the pages that it had to bring in.
const DONT_CACHE: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);
/// A direct read needs memory that is aligned, though never to more than this.
const LEAST_ALIGNMENT: usize = 4096;

/// A regular file or a block device, open for reading.
pub struct Medium {
    file: File,
    way: Way,
}

#[derive(Clone, Copy)]
enum Way {
    /// A [`Visit`] cleans up afterwards.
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
        Ok(Self { file, way })
    }

    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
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

/// How many of a file's first bytes are known to be cached. It looks at one window only, so a long file seems uncached.
pub fn cached_bytes(file: &File, size: u64) -> u64 {
    // To a user who may not write the file, the kernel calls every page cached, even one far past the end.
    const FAR_BYTES: u64 = 4 << 20;
    let end = size.min(WINDOW_BYTES);
    if is_cached(file, size.saturating_add(FAR_BYTES)) {
        return 0;
    }
    end - uncached(file, 0..end).iter().map(|range| range.end.min(end) - range.start).sum::<u64>()
}

pub fn is_cached(file: &File, offset: u64) -> bool {
    uncached(file, offset..offset.saturating_add(1)).is_empty()
}
