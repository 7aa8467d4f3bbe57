//! Asks the kernel where things lie on a block device.

use std::{ops::Range, os::fd::BorrowedFd};

use rustix::{
    io::Result,
    ioctl::{Opcode, Updater, ioctl, opcode},
};

/// Has [`extents`] write the file's dirty pages back first.
pub const SYNC_FIRST: u32 = 1;

/// The bytes of its device that hold the first `N` extents of a file's first `length` bytes.
pub fn extents<const N: usize>(
    file: BorrowedFd,
    length: u64,
    flags: u32,
) -> Result<impl Iterator<Item = Range<u64>>> {
    /// `struct fiemap`.
    #[repr(C)]
    struct Head {
        start: u64,
        length: u64,
        flags: u32,
        found: u32,
        room: u32,
        reserved: u32,
    }
    /// A `struct fiemap_extent` is seven words, of which the second is its place and the third its length.
    #[repr(C)]
    struct Request<const N: usize>(Head, [[u64; 7]; N]);
    const FS_IOC_FIEMAP: Opcode = opcode::read_write::<Head>(b'f', 11);
    let mut request =
        Request(Head { start: 0, length, flags, found: 0, room: N as u32, reserved: 0 }, [[0; 7]; N]);
    // SAFETY: that is the request's layout, and the kernel fills in no more extents than there is room for.
    unsafe { ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut request)) }?;
    let Request(head, extents) = request;
    Ok(extents.into_iter().take(head.found as usize).map(|[_, at, len, ..]| at..at.saturating_add(len)))
}
