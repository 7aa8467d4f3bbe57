//! A file system's own evidence that it was unmounted cleanly after a note of shutdown, and not used since.
//!
//! The note is written while the disks are still mounted. So the power may fail after it, and another system may
//! mount the disk and crash before this one starts again. XFS, Btrfs and F2FS don't show both, so no note covers them.

use std::{
    fs::{self, File},
    os::{
        fd::AsFd,
        unix::fs::{FileExt, MetadataExt},
    },
};

use serde::{Deserialize, Serialize};

use super::FileSystem;
use crate::device;

/// Where `struct ext4_super_block` has `s_mnt_count` and `s_lastcheck`.
const MOUNTS_AT: u64 = 1024 + 0x34;
const CHECKED_AT: u64 = 1024 + 0x40;

/// How things stood at shutdown.
#[derive(Serialize, Deserialize)]
pub enum Before {
    /// A full `fsck` starts the count of mounts again, and so does away with the evidence.
    Ext4 { mounts: u16, checked: u32, written_kib: u64 },
}

impl Before {
    /// Ask after the last sync.
    pub fn of(root: &File) -> Option<Self> {
        let name = device::name(root.metadata().ok()?.dev())?;
        match FileSystem::of(root.as_fd()) {
            FileSystem::Local("ext4") => {
                let Ext4 { mounts, checked, earlier_kib, session_kib } = Ext4::of(&name)?;
                // A disk that keeps no statistics would pass the test below after any crash.
                (session_kib > 0).then_some(Self::Ext4 {
                    mounts,
                    checked,
                    written_kib: earlier_kib + session_kib,
                })
            }
            _ => None,
        }
    }

    /// `root` is the same file system in its next mount.
    pub fn was_followed_by_clean_unmount(&self, root: &File) -> bool {
        let check = || {
            let name = device::name(root.metadata().ok()?.dev())?;
            Some(match *self {
                // An unmount adds the mount's writes to the superblock's total. A crash loses up to an hour of them.
                Self::Ext4 { mounts, checked, written_kib } => {
                    let now = Ext4::of(&name)?;
                    (now.mounts, now.checked) == (mounts.wrapping_add(1), checked)
                        && now.earlier_kib >= written_kib
                }
            })
        };
        check() == Some(true)
    }
}

struct Ext4 {
    mounts: u16,
    checked: u32,
    /// What the superblock said had ever been written, before this mount replayed any journal.
    earlier_kib: u64,
    session_kib: u64,
}

impl Ext4 {
    fn of(name: &str) -> Option<Self> {
        let (device, mut mounts, mut checked) = (File::open(format!("/dev/{name}")).ok()?, [0; 2], [0; 4]);
        device
            .read_exact_at(&mut mounts, MOUNTS_AT)
            .and(device.read_exact_at(&mut checked, CHECKED_AT))
            .ok()?;
        let kib = |which: &str| -> Option<u64> {
            fs::read_to_string(format!("/sys/fs/ext4/{name}/{which}_write_kbytes")).ok()?.trim().parse().ok()
        };
        // Both figures grow with each write, so they must be of one moment.
        let (session_kib, lifetime_kib) = (0..1000).find_map(|_| {
            let (session, lifetime) = (kib("session")?, kib("lifetime")?);
            (kib("session")? == session).then_some((session, lifetime))
        })?;
        Some(Self {
            mounts: u16::from_le_bytes(mounts),
            checked: u32::from_le_bytes(checked),
            earlier_kib: lifetime_kib.checked_sub(session_kib)?,
            session_kib,
        })
    }
}
