//! Fetches a cold ext4's folders and inodes in large requests, just before the walk asks for them.
//!
//! ext4 reads each 4 KiB block with a request of its own, although it keeps such blocks close together. It
//! caches them as pages of the block device, so reading a stretch of the device warms them all. This is only
//! advice to the kernel: the walk still asks about every name, and a wrong guess here costs nothing but a read.

use std::{
    collections::hash_map::Entry,
    fs::File,
    num::NonZeroU64,
    ops::Range,
    os::{
        fd::BorrowedFd,
        unix::fs::{FileExt, MetadataExt},
    },
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{Advice, fadvise};

use cairn_source::{device, page_cache, prefetch};

/// Disks that limit their operations count a request of this size as one, and the kernel reads as many inodes ahead.
const WINDOW_BYTES: u64 = 128 << 10;
/// A window with this many folders most likely holds others too, which are wanted later.
const CROWDED_STRETCHES: usize = 4;
/// About 4 MiB of notes, for 16 GiB of windows.
const MOST_WINDOWS: usize = 1 << 17;
/// Asking whether the disk is being read costs a system call, so it is done only once in this many folders.
const FOLDERS_PER_CHECK: u32 = 16;
/// That many folders take at least this many sectors from a cold disk.
const COLD_SECTORS: i64 = 8 * FOLDERS_PER_CHECK as i64;

#[derive(Default)]
pub struct ReadAhead {
    folders: AtomicU32,
    is_cold: AtomicBool,
    /// `None` for another file system, or a device that only root may open.
    devices: Mutex<FxHashMap<u64, Option<Arc<Ext4>>>>,
}

impl ReadAhead {
    pub fn before_listing(&self, folder: BorrowedFd, device: u64) {
        if !self.is_cold.load(Relaxed)
            && self.folders.fetch_add(1, Relaxed) % FOLDERS_PER_CHECK == FOLDERS_PER_CHECK - 1
        {
            self.is_cold.fetch_or(cairn_sys::sectors_read() >= COLD_SECTORS, Relaxed);
        }
        let Some(ext4) = self.ext4(device) else { return };
        for extent in device::extents::<64>(folder, u64::MAX, 0).into_iter().flatten() {
            // A block that is cached would use up its window's turn.
            let blocks = extent.step_by(ext4.block_bytes as usize);
            let missing = blocks.filter(|&offset| !page_cache::is_cached(&ext4.device, offset));
            // A lone block isn't worth a window, which would make a scattered tree 32 times as much to read.
            missing.for_each(|offset| ext4.want(offset, 2));
        }
    }

    /// Has a cold disk read these stretches in order, and what lies between those of one window.
    pub fn fetch(&self, device: u64, mut stretches: Vec<Range<u64>>, is_stopped: impl Fn() -> bool) {
        self.is_cold.store(true, Relaxed);
        let Some(ext4) = self.ext4(device) else { return };
        stretches.sort_unstable_by_key(|stretch| stretch.start);
        let windows = stretches.chunk_by(|a, b| a.start / WINDOW_BYTES == b.start / WINDOW_BYTES);
        for window in windows.take_while(|_| !is_stopped()) {
            let (start, end) = (window[0].start, window[window.len() - 1].end);
            let whole = start - start % WINDOW_BYTES..end.next_multiple_of(WINDOW_BYTES);
            prefetch::request(
                &ext4.device,
                if window.len() < CROWDED_STRETCHES { start..end } else { whole },
            );
        }
    }

    pub fn before_examining(&self, device: u64, inodes: impl Iterator<Item = u64>) {
        let Some(ext4) = self.ext4(device) else { return };
        inodes.filter_map(|inode| ext4.place_of(inode)).for_each(|offset| ext4.want(offset, 1));
    }

    fn ext4(&self, device: u64) -> Option<Arc<Ext4>> {
        let find =
            || self.devices.lock().entry(device).or_insert_with(|| Ext4::open(device).map(Arc::new)).clone();
        self.is_cold.load(Relaxed).then(find)?
    }
}

struct Ext4 {
    device: File,
    block_bytes: u64,
    inode_bytes: u64,
    inodes_per_group: u64,
    /// Where the groups' descriptors begin, and the size of each.
    descriptors: (u64, u64),
    /// Where each group's inodes begin, for the groups that were met.
    tables: Mutex<FxHashMap<u64, u64>>,
    /// How many blocks of each window were wanted.
    windows: Mutex<FxHashMap<u64, u8>>,
}

impl Ext4 {
    /// The offsets are those of "The Super Block" in the kernel's documentation of ext4.
    fn open(number: u64) -> Option<Self> {
        let name = device::name(number)
            .filter(|name| std::fs::exists(format!("/sys/fs/ext4/{name}")).unwrap_or(false))?;
        let device = File::open(format!("/dev/{name}")).ok()?;
        let field = |offset: u64, len| read_number(&device, 1024 + offset, len);
        if device.metadata().ok()?.rdev() != number || field(0x38, 2)? != 0xef53 {
            return None;
        }
        let block_bytes = 1024 << field(0x18, 4)?.min(6);
        let is_64_bit = field(0x60, 4)? & 0x80 != 0;
        let descriptors = ((field(0x14, 4)? + 1) * block_bytes, if is_64_bit { field(0xfe, 2)? } else { 32 });
        let (inode_bytes, inodes_per_group) = (field(0x58, 2)?, field(0x28, 4)?.max(1));
        let (tables, windows) = Default::default();
        Some(Self { device, block_bytes, inode_bytes, inodes_per_group, descriptors, tables, windows })
    }

    /// The offsets are those of "Block Group Descriptors".
    fn place_of(&self, inode: u64) -> Option<u64> {
        let index = u64::from(u32::try_from(inode).ok()?.checked_sub(1)?);
        let group = index / self.inodes_per_group;
        let table = match self.tables.lock().entry(group) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => {
                let (start, len) = self.descriptors;
                let field = |offset| read_number(&self.device, start + group * len + offset, 4);
                let block = field(0x08)? | if len > 32 { field(0x28)? << 32 } else { 0 };
                *unknown.insert(block.checked_mul(self.block_bytes)?)
            }
        };
        table.checked_add(index % self.inodes_per_group * self.inode_bytes)
    }

    /// Fetches the window around `offset` when it is wanted for the `nth` time, unless that block is cached.
    fn want(&self, offset: u64, nth: u8) {
        let start = offset - offset % WINDOW_BYTES;
        let mut windows = self.windows.lock();
        if windows.len() == MOST_WINDOWS {
            windows.clear();
        }
        let times = windows.entry(start).or_default();
        *times = times.saturating_add(1);
        let is_due = *times == nth;
        drop(windows);
        if is_due && !page_cache::is_cached(&self.device, offset) {
            // It is only advice.
            let _ = fadvise(&self.device, start, NonZeroU64::new(WINDOW_BYTES), Advice::WillNeed);
        }
    }
}

fn read_number(device: &File, offset: u64, len: usize) -> Option<u64> {
    let mut bytes = [0; 8];
    device.read_exact_at(&mut bytes[..len], offset).ok().map(|()| u64::from_le_bytes(bytes))
}
