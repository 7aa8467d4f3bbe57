//! Where the bytes of an open file come from, and what that leaves in the page cache.

use std::{
    io::{self, Read},
    ops::Range,
    os::fd::AsFd,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use cairn_source::{inspect::Status, page_cache::Medium, spindle::Spindle};
use parking_lot::Mutex;
use rustix::fs::FileType;

use super::{fetch::Order, reader::Reader};

/// A smaller file takes a read or two, and the walk has those made in the disk's order.
const LARGE_FILE_BYTES: u64 = 2 << 20;
/// Logs may take one part in this many of the machine's memory, as cached pages, while they are read.
const MEMORY_SHARE: u64 = 16;

/// How many more bytes may be left in the page cache for a second look.
pub struct Allowance(AtomicU64);

impl Default for Allowance {
    fn default() -> Self {
        let memory = rustix::system::sysinfo();
        Self((memory.totalram as u64 * u64::from(memory.mem_unit) / MEMORY_SHARE).into())
    }
}

pub struct FileContent<'a> {
    reader: &'a Reader<'a>,
    pub file: Medium,
    /// It is on a disk of this machine, and worth fetching ahead. A share is left to the kernel's own reading ahead.
    pub is_large: bool,
    spindle: Option<&'static Spindle>,
    /// The pages that were left in the cache for a second look. They go when the file is closed.
    held: Mutex<Vec<Range<u64>>>,
}

impl<'a> FileContent<'a> {
    pub fn new(reader: &'a Reader<'a>, file: Medium, status: &Status, size: u64, is_local: bool) -> Self {
        let is_large = is_local && size > LARGE_FILE_BYTES;
        let is_device = status.file_type == FileType::BlockDevice;
        let device = if is_device { status.represented_device } else { status.device };
        let spindle = is_large.then(|| Spindle::under(file.as_fd(), device)).flatten();
        if is_large {
            file.forgo_read_ahead();
        }
        Self { reader, file, is_large, spindle, held: Mutex::default() }
    }

    /// Gives `consume` the bytes of the sorted `stretches` one after another, as far as the file goes. If it
    /// `will_look_again`, they stay in the page cache until the file is closed, if there is room.
    pub fn read<T>(
        &self,
        stretches: &[Range<u64>],
        will_look_again: impl FnOnce() -> bool,
        consume: impl FnOnce(&mut dyn Read) -> io::Result<T>,
    ) -> io::Result<T> {
        let Self { reader, ref file, is_large, spindle, .. } = *self;
        let consume = |bytes: &mut dyn Read| consume(&mut reader.pace.of(bytes));
        let missing = self.missing(stretches);
        if !is_large || missing.is_empty() {
            let outcome = consume(&mut Span::new(file, stretches));
            file.evict(&missing);
            return outcome;
        }
        let is_held = file.shows_cache() && will_look_again() && self.hold(&missing);
        let direct = if is_held { &[] } else { &missing[..] };
        let outcome = reader.fetcher.fetch(&Order { file, spindle, stretches, direct }, consume);
        // Some files are read through the cache even if asked not to be, such as compressed ones on Btrfs.
        file.evict(direct);
        outcome
    }

    /// The pages, from the first of `stretches` to the last, that aren't cached.
    pub fn missing(&self, stretches: &[Range<u64>]) -> Vec<Range<u64>> {
        let ends = stretches.first().zip(stretches.last());
        ends.map(|(first, last)| self.file.missing(&(first.start..last.end))).unwrap_or_default()
    }

    fn hold(&self, pages: &[Range<u64>]) -> bool {
        let bytes = total(pages);
        let has_room =
            self.reader.allowance.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).is_ok();
        if has_room {
            self.held.lock().extend_from_slice(pages);
        }
        has_room
    }
}

impl Drop for FileContent<'_> {
    fn drop(&mut self) {
        let held = self.held.get_mut();
        self.file.evict(held);
        self.reader.allowance.0.fetch_add(total(held), Relaxed);
    }
}

fn total(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

/// Reads stretches of a file without moving its position, which threads share.
pub struct Span<'f> {
    file: &'f Medium,
    current: Range<u64>,
    later: &'f [Range<u64>],
}

impl<'f> Span<'f> {
    fn new(file: &'f Medium, stretches: &'f [Range<u64>]) -> Self {
        Self { file, current: 0..0, later: stretches }
    }

    pub fn of(file: &'f Medium, range: Range<u64>) -> Self {
        Self { file, current: range, later: &[] }
    }
}

impl Read for Span<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.current.is_empty() {
            let Some(next) = self.later.split_off_first() else { return Ok(0) };
            self.current = next.clone();
        }
        let len = (self.current.end - self.current.start).min(buffer.len() as u64) as usize;
        let read = self.file.read_at(&mut buffer[..len], self.current.start)?;
        self.current.start += read as u64;
        Ok(read)
    }
}
