//! The program's allocator. Large buffers come from one arena whose pages stay mapped, and the rest from the C library.
//!
//! The C library either gives each large buffer back to the kernel, so that the next one costs a page fault for every 4 KiB,
//! or keeps the most that each thread ever held. The arena hands out the lowest free address to any thread, so it stays near
//! the most that the whole process holds at once. Code therefore needs no pools: it allocates a `Vec` and drops it.
//!
//! Capacity that is never filled still counts as memory here, since the buffers take turns at the same pages.
//! `journal/arena.md` has the figures.
#![allow(unsafe_code)]

mod units;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    io,
    ops::{Range, RangeInclusive},
    ptr,
    sync::{Mutex, MutexGuard, OnceLock, PoisonError},
};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use crate::units::{UNITS_A_PAGE, Units};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const UNIT_BYTES: usize = HUGE_PAGE_BYTES / UNITS_A_PAGE;
/// The C library reuses smaller buffers well. Larger ones are tables that live long, and would crowd out the rest.
const SIZES: RangeInclusive<usize> = 96 << 10..=16 << 20;
/// The arena begins with this much of ordinary pages, so that a small command never waits for a huge one to be cleared.
const ORDINARY_BYTES: usize = 16 << 20;
/// The most that [`Arena::open`] takes.
pub const MOST_BYTES: usize = 1 << 30;

/// Until it is opened, and whenever it is full, the C library serves every request.
#[derive(Default)]
pub struct Arena(OnceLock<Open>);

struct Open {
    addresses: Range<usize>,
    units: Mutex<Units>,
}

impl Arena {
    pub const fn new() -> Self {
        Self(OnceLock::new())
    }

    /// Reserves `bytes` of address space. Only the first call has an effect.
    pub fn open(&self, bytes: usize) -> io::Result<()> {
        let pages = bytes.min(MOST_BYTES) / HUGE_PAGE_BYTES;
        let (bytes, access) = (pages * HUGE_PAGE_BYTES, ProtFlags::READ | ProtFlags::WRITE);
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the kernel chooses the address, so the mapping replaces nothing.
        let mapped = unsafe { mmap_anonymous(ptr::null_mut(), bytes + HUGE_PAGE_BYTES, access, flags) }?;
        let start = mapped.expose_provenance().next_multiple_of(HUGE_PAGE_BYTES);
        let open = Open { addresses: start..start + bytes, units: Mutex::new(Units::new(pages)) };
        // A kernel without huge pages refuses this, and the arena works all the same.
        // SAFETY: this advice changes no content.
        let _ = unsafe { open.advise(ORDINARY_BYTES.min(bytes)..bytes, Advice::LinuxHugepage) };
        let _ = self.0.set(open);
        Ok(())
    }

    /// Gives the kernel back the pages that no buffer has used since the last call.
    pub fn trim(&self) {
        let Some(open) = self.0.get() else { return };
        open.units().trim(|page| {
            let bytes = page * HUGE_PAGE_BYTES..(page + 1) * HUGE_PAGE_BYTES;
            // SAFETY: no buffer lies in the page, and none can be put there while the lock is held.
            unsafe { open.advise(bytes, Advice::LinuxDontNeed) }.is_ok()
        });
    }

    /// The buffer, and how many of its first bytes may be other than zero.
    fn take(&self, layout: Layout) -> Option<(*mut u8, usize)> {
        let open = self.0.get().filter(|_| SIZES.contains(&layout.size()) && layout.align() <= UNIT_BYTES)?;
        let (first, dirty) = open.units().take(layout.size().div_ceil(UNIT_BYTES))?;
        let buffer = ptr::with_exposed_provenance_mut(open.addresses.start + first * UNIT_BYTES);
        Some((buffer, layout.size().min(dirty * UNIT_BYTES)))
    }

    /// The units of a buffer, if it lies in the arena.
    fn find(&self, buffer: *mut u8, bytes: usize) -> Option<(&Open, Range<usize>)> {
        let open = self.0.get().filter(|open| open.addresses.contains(&buffer.addr()))?;
        let first = (buffer.addr() - open.addresses.start) / UNIT_BYTES;
        Some((open, first..first + bytes.div_ceil(UNIT_BYTES)))
    }
}

impl Open {
    fn units(&self) -> MutexGuard<'_, Units> {
        self.units.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// # Safety
    ///
    /// The advice must not change the content of any buffer in `bytes`, which count from the arena's start.
    unsafe fn advise(&self, bytes: Range<usize>, advice: Advice) -> rustix::io::Result<()> {
        let start = ptr::with_exposed_provenance_mut(self.addresses.start + bytes.start);
        // SAFETY: the caller vouches for it.
        unsafe { madvise(start, bytes.len(), advice) }
    }
}

// SAFETY: `Units` gives each unit to one buffer at a time, and a unit's address is a multiple of any alignment that `take`
// accepts. Every other buffer is the system allocator's from start to end.
unsafe impl GlobalAlloc for Arena {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.take(layout).map_or_else(|| unsafe { System.alloc(layout) }, |(buffer, _)| buffer)
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some((buffer, dirty)) = self.take(layout) else { return unsafe { System.alloc_zeroed(layout) } };
        unsafe { buffer.write_bytes(0, dirty) };
        buffer
    }

    unsafe fn dealloc(&self, buffer: *mut u8, layout: Layout) {
        match self.find(buffer, layout.size()) {
            Some((open, units)) => open.units().give_back(units),
            None => unsafe { System.dealloc(buffer, layout) },
        }
    }

    unsafe fn realloc(&self, buffer: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let resize = |(open, units): (&Open, _)| open.units().resize(units, bytes.div_ceil(UNIT_BYTES));
        let stays = match self.find(buffer, layout.size()) {
            None if !SIZES.contains(&bytes) || self.0.get().is_none() => {
                return unsafe { System.realloc(buffer, layout, bytes) };
            }
            found => SIZES.contains(&bytes) && found.is_some_and(resize),
        };
        if stays {
            return buffer;
        }
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(buffer, layout.size().min(bytes));
                self.dealloc(buffer, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests;
