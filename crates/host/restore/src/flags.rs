//! Setting the flags of `chattr`. They are added, and never taken off an existing file.

use std::os::fd::BorrowedFd;

use cairn_format::flags::LOCKING;
use cairn_source::inspect::flags_of;
use rustix::fs::{IFlags, ioctl_setflags};

/// `c`, `m` and `C` count only for what is written after them.
const BEFORE_CONTENT: u32 = 0x4 | 0x400 | 0x80_0000;
/// `i`, `a`, `d` and `A`, which all the usual file systems have.
pub const COMMON: u32 = LOCKING | 0x40 | 0x80;

pub fn add(file: BorrowedFd, flags: u32) -> rustix::io::Result<()> {
    match flags_of(file) {
        present if present & flags == flags => Ok(()),
        present => ioctl_setflags(file, IFlags::from_bits_retain(present | flags)),
    }
}

/// For a new, empty file. The flags for its content exclude each other, so those that it has inherited make way.
pub fn prepare(file: BorrowedFd, flags: u32) {
    if flags & BEFORE_CONTENT != 0 {
        let _ = ioctl_setflags(file, IFlags::from_bits_retain(flags_of(file) & !BEFORE_CONTENT));
        offer(file, flags & BEFORE_CONTENT);
    }
}

/// For the flags that only tune a file system. Each kind knows other ones, and refuses them all for one that it doesn't.
pub fn offer(file: BorrowedFd, flags: u32) {
    (0..u32::BITS).map(|bit| flags & 1 << bit).filter(|&flag| flag != 0).for_each(|flag| _ = add(file, flag));
}
