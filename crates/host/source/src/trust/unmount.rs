//! A file system's own evidence that it was unmounted cleanly after a note of shutdown, and not used since.
//!
//! The note is written while the disks are still mounted. So the power may fail after it, and another system may
//! mount the disk and crash before this one starts again. Btrfs and F2FS show neither, so no note covers them.

use std::{
    fs::{self, File},
    io::{ErrorKind, Read},
    os::{
        fd::AsFd,
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
};

use serde::{Deserialize, Serialize};

use super::{FileSystem, volume};
use crate::device;

/// Where `struct ext4_super_block` has `s_mnt_count` and `s_lastcheck`.
const MOUNTS_AT: u64 = 1024 + 0x34;
const CHECKED_AT: u64 = 1024 + 0x40;

/// How things stood at shutdown.
#[derive(Serialize, Deserialize)]
pub enum Before {
    /// A full `fsck` starts the count of mounts again, and so does away with the evidence.
    Ext4 { mounts: u16, checked: u32, written_kib: u64 },
    /// Only a mount replays its log, and the kernel says whether it had to. This is the kernel's last message.
    Xfs { boot: String, message: u64 },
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
            FileSystem::Local("xfs") => {
                Some(Self::Xfs { boot: volume::boot()?, message: kernel_log()?.pop()?.0 })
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
                Self::Xfs { ref boot, message } => {
                    let first = if *boot == volume::boot()? { message.saturating_add(1) } else { 0 };
                    shows_only_clean_mounts(&kernel_log()?, first, &name)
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

/// A boot may mount a disk twice, so every message from number `first` on counts, and none may have been dropped.
fn shows_only_clean_mounts(log: &[(u64, String)], first: u64, device: &str) -> bool {
    let says = |words: &str| {
        let start = format!("XFS ({device}): {words}");
        log.iter().any(|(number, text)| *number >= first && text.starts_with(&start))
    };
    log.first().is_some_and(|(oldest, _)| *oldest <= first)
        && says("Ending clean mount")
        && !says("Starting recovery")
}

/// The messages that the kernel still has, with their numbers.
fn kernel_log() -> Option<Vec<(u64, String)>> {
    let mut device = File::options().read(true).custom_flags(libc::O_NONBLOCK).open("/dev/kmsg").ok()?;
    let (mut log, mut record) = (Vec::new(), vec![0; 8192]);
    loop {
        let len = match device.read(&mut record) {
            Err(cause) if cause.kind() == ErrorKind::WouldBlock => return Some(log),
            // A full log has dropped the message that was next. The kernel goes on from its oldest, and no gap may show.
            Err(cause) if cause.kind() == ErrorKind::BrokenPipe => {
                log.clear();
                continue;
            }
            read => read.ok()?,
        };
        let record = String::from_utf8_lossy(&record[..len]);
        let (head, text) = record.split_once(';')?;
        log.push((head.split(',').nth(1)?.parse().ok()?, text.into()));
    }
}

#[test]
fn a_log_must_be_whole_and_show_no_recovery() {
    let log =
        ["XFS (sda): Starting recovery", "XFS (sdb): Ending clean mount", "XFS (sda): Ending clean mount"];
    let log = Vec::from_iter((0..).zip(log.map(String::from)));
    assert!(shows_only_clean_mounts(&log, 0, "sdb") && shows_only_clean_mounts(&log, 1, "sda"));
    assert!(!shows_only_clean_mounts(&log, 0, "sda") && !shows_only_clean_mounts(&log, 0, "sdc"));
    assert!(!shows_only_clean_mounts(&log[1..], 0, "sda"));
}
