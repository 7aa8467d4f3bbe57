//! Calls of `xfs_fs.h`. They fail on any other file system.

use std::os::fd::BorrowedFd;

use rustix::{
    io::{Errno, Result},
    ioctl::{Opcode, Updater, ioctl, opcode},
};

use crate::file_map::Mapping;

/// XFS allocates this many inodes side by side.
pub const INODES_PER_CHUNK: u64 = 64;

/// To another file system a request may mean anything.
fn ensure_xfs(file: BorrowedFd) -> Result<()> {
    if rustix::fs::fstatfs(file)?.f_type as u32 == 0x5846_5342 { Ok(()) } else { Err(Errno::NOTTY) }
}

/// Its UUID. `statfs` gives only the device's number.
pub fn file_system_id(file: BorrowedFd) -> Result<[u8; 16]> {
    /// `struct xfs_fsop_geom_v1`.
    #[derive(Default)]
    #[repr(C)]
    struct Geometry([u32; 8], [u64; 4], [u8; 16], [u32; 7]);
    const XFS_IOC_FSGEOMETRY_V1: Opcode = opcode::read::<Geometry>(b'X', 100);
    ensure_xfs(file)?;
    let mut geometry = Geometry::default();
    // SAFETY: that is the answer's layout.
    unsafe { ioctl(file, Updater::<XFS_IOC_FSGEOMETRY_V1, _>::new(&mut geometry)) }.map(|()| geometry.2)
}

/// The first `N` extents of a folder, which XFS doesn't tell in the usual way. Holes count, and are left out.
pub fn folder_extents<const N: usize>(folder: BorrowedFd) -> Result<impl Iterator<Item = Mapping> + use<N>> {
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
    ensure_xfs(folder)?;
    let mut request = Request(Row { length: -1, room: N as i32 + 1, ..Row::default() }, [Row::default(); N]);
    // SAFETY: that is the request's layout, and the kernel fills in no more rows than there is room for.
    unsafe { ioctl(folder, Updater::<XFS_IOC_GETBMAP, _>::new(&mut request)) }?;
    let Request(head, rows) = request;
    let bytes = |sectors: i64| u64::try_from(sectors).ok()?.checked_mul(512);
    Ok(rows.into_iter().take(head.found as usize).filter_map(move |row| {
        Some(Mapping {
            offset: bytes(row.offset)?,
            address: bytes(row.address)?,
            len: bytes(row.length)?,
            flags: 0,
        })
    }))
}

/// Has the kernel cache this chunk of inodes and the next, where a `stat` would read half of one. `file` is any on their
/// file system. It needs `CAP_SYS_ADMIN`.
pub fn read_inode_chunk(file: BorrowedFd, chunk: u64) -> Result<()> {
    /// `struct xfs_bulk_ireq`.
    #[derive(Default)]
    #[repr(C)]
    struct Head {
        inode: u64,
        flags: u32,
        room: u32,
        unused: [u64; 6],
    }
    /// It has room for one `struct xfs_bulkstat`.
    #[repr(C)]
    struct Request(Head, [u8; 192]);
    const XFS_IOC_BULKSTAT: Opcode = opcode::read::<Head>(b'X', 127);
    const _: () = assert!(size_of::<Head>() == 64);
    ensure_xfs(file)?;
    let mut request =
        Request(Head { inode: chunk.wrapping_mul(INODES_PER_CHUNK), room: 1, ..Head::default() }, [0; 192]);
    // SAFETY: that is the request's layout, and the kernel fills in no more than there is room for.
    unsafe { ioctl(file, Updater::<XFS_IOC_BULKSTAT, _>::new(&mut request)) }
}

/// The first inode of each chunk of a file system, in order, with a bit for each of its inodes that is in use. The kernel
/// loads no inode for this. It needs `CAP_SYS_ADMIN`.
pub struct InodeChunks<'a> {
    file: BorrowedFd<'a>,
    last: u64,
    /// Each is a `struct xfs_inogrp`: the first inode, a count with padding, and the bits.
    ready: std::vec::IntoIter<[u64; 3]>,
}

impl<'a> InodeChunks<'a> {
    pub fn of(file: BorrowedFd<'a>) -> Self {
        Self { file, last: 0, ready: Vec::new().into_iter() }
    }

    fn fetch(&mut self) -> Result<()> {
        /// `struct xfs_fsop_bulkreq`, which every kernel takes.
        #[repr(C)]
        struct Request(*mut u64, i32, *mut [u64; 3], *mut i32);
        const XFS_IOC_FSINUMBERS: Opcode = opcode::read_write::<Request>(b'X', 103);
        const ROOM: usize = 1024;
        ensure_xfs(self.file)?;
        if cfg!(not(target_pointer_width = "64")) {
            return Err(Errno::NOSYS);
        }
        let (mut chunks, mut count) = (vec![[0; 3]; ROOM], 0);
        let mut request = Request(&mut self.last, ROOM as i32, chunks.as_mut_ptr(), &mut count);
        // SAFETY: that is the request's layout, what it points to outlives the call, and the kernel keeps to the room.
        unsafe { ioctl(self.file, Updater::<XFS_IOC_FSINUMBERS, _>::new(&mut request)) }?;
        chunks.truncate(count as usize);
        self.ready = chunks.into_iter();
        Ok(())
    }
}

impl Iterator for InodeChunks<'_> {
    type Item = Result<(u64, u64)>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.ready.len() == 0
            && let Err(cause) = self.fetch()
        {
            return Some(Err(cause));
        }
        self.ready.next().map(|[first, _, in_use]| Ok((first, in_use)))
    }
}
