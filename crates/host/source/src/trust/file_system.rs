//! The kinds of file system, by what is known of their timestamps, sizes and holes.

use std::os::fd::BorrowedFd;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FileSystem {
    /// Only this kernel writes to it. It may overwrite a file's bytes before it saves the new ctime, and it
    /// has a folder for each mount under `/sys/fs/NAME`.
    Local(&'static str),
    /// It commits bytes and timestamps together, but has missed the data of fresh files when asked for holes.
    Zfs,
    /// Each file lies on some other file system, which has to be judged through that file.
    Overlay,
    /// A page that is mapped for writing never becomes clean, so writes to it move no timestamp.
    Memory,
    /// The kernel makes its files up as they are read, so their sizes and timestamps mean nothing.
    Generated,
    /// Timestamps come from a server, a program or whoever built the image.
    #[default]
    Unknown,
}

impl FileSystem {
    /// F2FS says that a file has no more data if it can't read that file's map.
    pub(super) fn takes_errors_for_holes(self) -> bool {
        self == Self::Local("f2fs")
    }

    /// The numbers are those of `linux/magic.h`, and ZFS's own.
    pub fn of(file: BorrowedFd) -> Self {
        match crate::inspect::magic_number(file) {
            Some(0xef53) => Self::Local("ext4"),
            Some(0x5846_5342) => Self::Local("xfs"),
            Some(0xf2f5_2010) => Self::Local("f2fs"),
            Some(0x9123_683e) => Self::Local("btrfs"),
            Some(0x2fc1_2fc1) => Self::Zfs,
            Some(0x794c_7630) => Self::Overlay,
            // tmpfs, ramfs and hugetlbfs.
            Some(0x0102_1994 | 0x8584_58f6 | 0x9584_58f6) => Self::Memory,
            // proc, sysfs, cgroup, cgroup2, debugfs, tracefs, securityfs and configfs.
            Some(0x9fa0 | 0x6265_6572 | 0x0027_e0eb | 0x6367_7270)
            | Some(0x6462_6720 | 0x7472_6163 | 0x7363_6673 | 0x6265_6570) => Self::Generated,
            _ => Self::Unknown,
        }
    }
}
