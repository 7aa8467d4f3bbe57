//! Where the bytes of an open file come from, and what that leaves in the page cache.

use std::{
    collections::BTreeSet,
    io::{self, Read},
    ops::Range,
    os::fd::AsFd,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use cairn_source::{inspect::Status, page_cache::Medium, spindle::Spindle};
use cairn_sys::file_map;
use parking_lot::Mutex;
use rustix::fs::FileType;

use super::{fetch::Order, reader::Reader, sweep};

/// A smaller file takes a read or two, and the walk has those made in the disk's order.
const LARGE_FILE_BYTES: u64 = 2 << 20;
/// Logs and fragmented files may take one part in this many of the memory, as cached pages, while they are read.
const MEMORY_SHARE: u64 = 8;
/// The most of a fragmented file that one sweep fetches.
const MOST_SWEEP_BYTES: u64 = 256 << 20;

/// How much a pass may have in the page cache at once.
pub struct Allowance {
    left: AtomicU64,
    /// A power of two, so that no section lies in two sweeps. There is room for one to begin before the last is cut.
    sweep_bytes: u64,
}

impl Default for Allowance {
    fn default() -> Self {
        // The page cache counts towards a control group's limit.
        let memory_bytes = cairn_env::limits::Limits::read(0).memory_bytes;
        let machine = rustix::system::sysinfo();
        let bytes = memory_bytes.min(machine.totalram as u64 * u64::from(machine.mem_unit)) / MEMORY_SHARE;
        Self { left: bytes.into(), sweep_bytes: 1 << (bytes / 2).clamp(1, MOST_SWEEP_BYTES).ilog2() }
    }
}

pub struct FileContent<'a> {
    reader: &'a Reader<'a>,
    pub file: Medium,
    /// It is on a disk of this machine, and worth fetching ahead. A share is left to the kernel's own reading ahead.
    pub is_large: bool,
    spindle: Option<&'static Spindle>,
    /// If not, nothing is fetched before it is asked for.
    pub is_read_whole: bool,
    /// The pages that this backup has put in the cache and has yet to drop.
    held: Mutex<Vec<Range<u64>>>,
    /// The parts of the file for which a sweep has been weighed, by where they start.
    weighed: Mutex<BTreeSet<u64>>,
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
        let (held, weighed) = Default::default();
        Self { reader, file, is_large, spindle, is_read_whole: true, held, weighed }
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
        let requested = self.request_at_once(stretches, &missing);
        if !is_large || requested.is_some() {
            let outcome = consume(&mut Span::new(file, stretches));
            file.evict(&missing);
            requested.map(|bytes| reader.allowance.left.fetch_add(bytes, Relaxed));
            return outcome;
        }
        let (whole, must_stay) = (span_of(stretches), file.shows_cache() && will_look_again());
        let prepare = || {
            self.sweep(stretches);
            let unheld = without(&missing, &self.held.lock());
            if must_stay && self.hold(&unheld) { Vec::new() } else { unheld }
        };
        let outcome = match missing.is_empty() {
            true => consume(&mut Span::new(file, stretches)),
            false => reader.fetcher.fetch(&Order { file, spindle, stretches, prepare: &prepare }, consume),
        };
        if !must_stay {
            self.release(whole);
        }
        // Some files are read through the cache even if asked not to be, such as compressed ones on Btrfs.
        let unheld = without(&missing, &self.held.lock());
        file.evict(&unheld);
        outcome
    }

    /// Like [`Self::read`], for a file whose cached pages may be old: a direct write drops them only when all of it has landed.
    pub fn read_from_disk<T>(
        &self,
        stretches: &[Range<u64>],
        consume: impl FnOnce(&mut dyn Read) -> io::Result<T>,
    ) -> io::Result<T> {
        let _turn = self.spindle.map(Spindle::turn);
        let direct = self.file.past_cache();
        consume(&mut self.reader.pace.of(&mut Span::new(direct.as_ref().unwrap_or(&self.file), stretches)))
    }

    /// The pages, from the first of `stretches` to the last, that aren't cached.
    pub fn missing(&self, stretches: &[Range<u64>]) -> Vec<Range<u64>> {
        if stretches.is_empty() { Vec::new() } else { self.file.missing(&span_of(stretches)) }
    }

    /// Has the disk put the scattered changes of a file in the page cache, in the order that suits it. Asked for one at a
    /// time, each would wait for the platter to come round. Returns what that took of the allowance.
    fn request_at_once(&self, stretches: &[Range<u64>], missing: &[Range<u64>]) -> Option<u64> {
        if self.is_read_whole || stretches.len() < 2 || !self.file.shows_cache() {
            return None;
        }
        let wanted = without(missing, &without(missing, stretches));
        let bytes = total(&wanted);
        self.reader.allowance.left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).ok()?;
        wanted.iter().for_each(|stretch| self.file.request(stretch));
        Some(bytes)
    }

    /// How much [`Self::sweep_over`] should be given at a time. `None` if the order of reads doesn't matter.
    pub fn sweep_bytes(&self) -> Option<u64> {
        (self.spindle.is_some() && self.file.shows_cache()).then_some(self.reader.allowance.sweep_bytes)
    }

    /// Has the disk put `pieces` in the page cache, in that order. They make up the sorted `pages`.
    pub fn sweep_over(&self, pages: &[Range<u64>], pieces: impl Iterator<Item = Range<u64>>) {
        let _turn = self.spindle.map(Spindle::turn);
        if self.hold(pages) {
            pieces.for_each(|piece| self.file.request(&piece));
        }
    }

    /// If the file is fragmented here, has the disk put `stretches` in the page cache, and as much around them as may be.
    fn sweep(&self, stretches: &[Range<u64>]) {
        let Some(spindle) = self.spindle.filter(|_| self.file.shows_cache()) else { return };
        let (whole, sweep_bytes) = (span_of(stretches), self.reader.allowance.sweep_bytes);
        let start = whole.start - whole.start % sweep_bytes;
        let is_wide = self.is_read_whole && whole.end <= start + sweep_bytes;
        if is_wide && !self.weighed.lock().insert(start) {
            return;
        }
        let range = if is_wide { start..start + sweep_bytes } else { whole };
        let (_turn, mut extents) = (spindle.turn(), Vec::new());
        let listed = file_map::each_in(self.file.as_fd(), range.clone(), |extent| {
            extents.push(extent);
            true
        });
        if listed.is_err() || extents.len() < 2 {
            return;
        }
        let missing = self.file.missing(&range);
        let wanted = if is_wide { missing.clone() } else { without(&missing, &without(&missing, stretches)) };
        if let Some(pieces) = sweep::plan(&extents, &wanted).filter(|_| self.hold(&missing)) {
            pieces.iter().for_each(|piece| self.file.request(piece));
            // Keep the turn until the disk has nearly done.
            pieces.last().map(|last| self.file.read_at(&mut [0], last.start));
        }
    }

    /// Counts these sorted pages as the backup's own, if there is room.
    fn hold(&self, pages: &[Range<u64>]) -> bool {
        let mut held = self.held.lock();
        let new = without(pages, &held);
        let take = |left: u64| left.checked_sub(total(&new));
        let has_room = self.reader.allowance.left.fetch_update(Relaxed, Relaxed, take).is_ok();
        if has_room {
            held.extend(new);
            held.sort_unstable_by_key(|pages| pages.start);
        }
        has_room
    }

    /// Drops the backup's own pages in `range`.
    pub fn release(&self, range: Range<u64>) {
        let mut held = self.held.lock();
        let kept = without(&held, &[range]);
        let released = without(&held, &kept);
        *held = kept;
        drop(held);
        self.file.evict(&released);
        self.reader.allowance.left.fetch_add(total(&released), Relaxed);
    }
}

impl Drop for FileContent<'_> {
    fn drop(&mut self) {
        if self.is_large {
            self.release(0..u64::MAX);
        }
    }
}

/// From the start of the first one's page to the end of the last one's, since only whole pages can be dropped.
fn span_of(stretches: &[Range<u64>]) -> Range<u64> {
    let page = rustix::param::page_size() as u64;
    let ends = stretches.first().zip(stretches.last());
    ends.map_or(0..0, |(first, last)| first.start - first.start % page..last.end.next_multiple_of(page))
}

/// What is left of `ranges` without `gaps`. Both are sorted.
pub fn without(ranges: &[Range<u64>], gaps: &[Range<u64>]) -> Vec<Range<u64>> {
    let mut left = Vec::new();
    for range in ranges {
        let (mut start, first) = (range.start, gaps.partition_point(|gap| gap.end <= range.start));
        for gap in gaps[first..].iter().take_while(|gap| gap.start < range.end) {
            left.push(start..gap.start);
            start = gap.end;
        }
        left.push(start..range.end);
    }
    left.retain(|range| !range.is_empty());
    left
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
