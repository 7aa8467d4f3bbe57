//! The project that a file's space is charged to, on XFS and ext4.

use std::os::fd::BorrowedFd;

use rustix::{
    io::Result,
    ioctl::{Opcode, Updater, ioctl, opcode},
};

/// Zero stands for none. It fails on a file system that has no projects.
pub fn project_of(file: BorrowedFd) -> Result<u32> {
    /// `struct fsxattr`.
    #[derive(Default)]
    #[repr(C)]
    struct Attributes {
        before: [u32; 3],
        project: u32,
        after: [u32; 3],
    }
    const FS_IOC_FSGETXATTR: Opcode = opcode::read::<Attributes>(b'X', 31);
    let mut found = Attributes::default();
    // SAFETY: that is the answer's layout.
    unsafe { ioctl(file, Updater::<FS_IOC_FSGETXATTR, _>::new(&mut found)) }.map(|()| found.project)
}
