//! Asks the kernel where things lie on a block device.

use std::{ops::Range, os::fd::BorrowedFd};

use rustix::{
    io::Result,
    ioctl::{Opcode, Updater, ioctl, opcode},
};

use crate::file_map::Mapping;

/// Has [`extents`] write the file's dirty pages back first.
pub const SYNC_FIRST: u32 = 1;

/// The bytes of its device that hold the first `N` extents of a file's first `length` bytes.
pub fn extents<const N: usize>(
    file: BorrowedFd,
    length: u64,
    flags: u32,
) -> Result<impl Iterator<Item = Range<u64>>> {
    Ok(fiemap::<N>(file, 0, length, flags)?
        .map(|found| found.address..found.address.saturating_add(found.len)))
}

pub fn fiemap<const N: usize>(
    file: BorrowedFd,
    start: u64,
    length: u64,
    flags: u32,
) -> Result<impl Iterator<Item = Mapping>> {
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
    /// A `struct fiemap_extent` begins with its offset, its address and its length. Its flags come after two more words.
    #[derive(Clone, Copy, Default)]
    #[repr(C)]
    struct Found([u64; 5], [u32; 4]);
    #[repr(C)]
    struct Request<const N: usize>(Head, [Found; N]);
    const FS_IOC_FIEMAP: Opcode = opcode::read_write::<Head>(b'f', 11);
    let mut request =
        Request(Head { start, length, flags, found: 0, room: N as u32, reserved: 0 }, [Found::default(); N]);
    // SAFETY: that is the request's layout, and the kernel fills in no more extents than there is room for.
    unsafe { ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut request)) }?;
    let Request(head, extents) = request;
    let mapping = |Found([offset, address, len, ..], [flags, ..])| Mapping { offset, address, len, flags };
    Ok(extents.into_iter().take(head.found as usize).map(mapping))
}
