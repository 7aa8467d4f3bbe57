//! Tells one volume, and one mount of it, from another.
//!
//! Clones share inode numbers, and a crash can keep an overwrite but lose its ctime: `fdatasync` doesn't save that.
//! Nothing tells afterwards which files those are, so a stamp counts only on the [`Volume`] where it was taken.
//! Only a [`seal`] carries a volume's life from one mount to the next.

use std::{
    fs,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::fs::MetadataExt,
    },
};

use cairn_core::envelope;
use cairn_format::surroundings::Volume;
use rustix::fs::{AtFlags, OFlags, StatVfsMountFlags, StatxFlags, fstat, fstatvfs, statx};

use super::FileSystem;
use crate::{
    device, inspect,
    mounts::{Row, Table},
    seal,
};

/// From Linux 6.8. Unlike the plain mount id, it is never used again.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

pub fn hash(value: impl serde::Serialize) -> u64 {
    let hash = blake3::hash(&envelope::encode(&value));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// `None` if its timestamps aren't trusted, or it can't be told from others.
pub fn of(file: BorrowedFd) -> Option<Volume> {
    // Each subvolume of Btrfs, and each dataset of ZFS, has an id of its own.
    let volume = |mount: u64| {
        let id = hash((fstatvfs(file).ok()?.f_fsid, mount));
        Some(Volume { mount: id, life: seal::life_of(id).unwrap_or(id) })
    };
    match FileSystem::of(file) {
        FileSystem::Local(_) => mount_of(file).or_else(|| one_mount(file)).and_then(volume),
        FileSystem::Zfs => volume(0).filter(|_| !is_replica(file)),
        FileSystem::Overlay => {
            let (layers, mount) = (layers(file), one_mount(file));
            let life =
                layers.as_ref().map(|all| hash(Vec::from_iter(all.iter().map(|(of, at)| (of.life, at)))));
            Some(Volume { mount: mount.or(layers.map(hash))?, life: life.or(mount)? })
        }
        FileSystem::Memory | FileSystem::Generated | FileSystem::Unknown => None,
    }
}

/// Whether it is a read-only dataset, whose content comes from `zfs receive`. A snapshot may have a file's new ctime with its
/// old bytes, if those were written through a mapping, and the next one then has other bytes under the same stamp.
fn is_replica(file: BorrowedFd) -> bool {
    let is_it = |row: &Row| row.options().next() == Some("ro") && !row.source.contains(&b'@');
    fstatvfs(file).is_ok_and(|found| found.f_flag.contains(StatVfsMountFlags::RDONLY))
        && fstat(file).is_ok_and(|found| {
            Table::read().rows().iter().any(|row| row.device == found.st_dev && is_it(row))
        })
}

/// No other mount has the same, not even the same one in another namespace.
pub fn one_mount(file: BorrowedFd) -> Option<u64> {
    Some(hash((boot()?, mount_id(file, UNIQUE_MOUNT_ID)?)))
}

/// A local file system has a folder in sysfs from its first mount to its last unmount. Unlike a mount id, that
/// folder's inode is the same in every mount namespace.
pub fn mount_of(file: BorrowedFd) -> Option<u64> {
    let FileSystem::Local(kind) = FileSystem::of(file) else { return None };
    let name = if kind == "btrfs" { btrfs_uuid(file)? } else { device::name(fstat(file).ok()?.st_dev)? };
    Some(hash((boot()?, fs::metadata(format!("/sys/fs/{kind}/{name}")).ok()?.ino())))
}

/// The low half of the id that `btrfs_statfs` gives is the UUID's first word, xor its third.
pub fn btrfs_uuid(file: BorrowedFd) -> Option<String> {
    let wanted = fstatvfs(file).ok()?.f_fsid as u32;
    let fold =
        |name: &str| u128::from_str_radix(&name.replace('-', ""), 16).map(|id| (id >> 96 ^ id >> 32) as u32);
    let names =
        fs::read_dir("/sys/fs/btrfs").ok()?.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    let mut found: Vec<_> = names.filter(|name| fold(name) == Ok(wanted)).collect();
    found.pop().filter(|_| found.is_empty())
}

/// The volume and inode of each layer of an overlay. From inside a container they are out of reach.
fn layers(file: BorrowedFd) -> Option<Vec<(Volume, u64)>> {
    let layer = |path: &Vec<u8>| {
        let top = inspect::open(rustix::fs::CWD, path, OFlags::PATH).ok()?;
        let is_local = path.starts_with(b"/") && matches!(FileSystem::of(top.as_fd()), FileSystem::Local(_));
        Some((is_local.then(|| of(top.as_fd()))??, fstat(&top).ok()?.st_ino))
    };
    Table::read().row(mount_id(file, StatxFlags::MNT_ID)?)?.layers().iter().map(layer).collect()
}

fn mount_id(file: BorrowedFd, which: StatxFlags) -> Option<u64> {
    let found = statx(file, c"", AtFlags::EMPTY_PATH, which).ok()?;
    (found.stx_mask & which.bits() != 0).then_some(found.stx_mnt_id)
}

pub fn boot() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}
