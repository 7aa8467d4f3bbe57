//! Asks XFS where a folder's blocks lie, which it doesn't tell by way of [`extents`](crate::extents).

use std::os::fd::BorrowedFd;

use rustix::{
    io::Result,
    ioctl::{Opcode, Updater, ioctl, opcode},
};

const SECTOR_BYTES: u64 = 512;

/// The offset and the address of each of the first `N` stretches of a folder, in bytes. Holes count, and are left out.
pub fn folder_extents<const N: usize>(
    folder: BorrowedFd,
) -> Result<impl Iterator<Item = (u64, u64)> + use<N>> {
    /// `struct getbmap`, in sectors. The first of a request is its head.
    #[derive(Clone, Copy, Default)]
    #[repr(C)]
    struct Row {
        offset: i64,
        address: i64,
        length: i64,
        room: i32,
        found: i32,
    }
    #[repr(C)]
    struct Request<const N: usize>(Row, [Row; N]);
    const XFS_IOC_GETBMAP: Opcode = opcode::read_write::<Row>(b'X', 38);
    // To another file system the request may mean anything.
    if rustix::fs::fstatfs(folder)?.f_type as u32 != 0x5846_5342 {
        return Err(rustix::io::Errno::NOTTY);
    }
    let mut request = Request(Row { length: -1, room: N as i32 + 1, ..Row::default() }, [Row::default(); N]);
    // SAFETY: that is the request's layout, and the kernel fills in no more rows than there is room for.
    unsafe { ioctl(folder, Updater::<XFS_IOC_GETBMAP, _>::new(&mut request)) }?;
    let Request(head, rows) = request;
    let bytes = |sectors: i64| u64::try_from(sectors).ok()?.checked_mul(SECTOR_BYTES);
    Ok(rows
        .into_iter()
        .take(head.found as usize)
        .filter_map(move |row| Some((bytes(row.offset)?, bytes(row.address)?))))
}
