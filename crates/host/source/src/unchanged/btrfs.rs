//! Lists a file's extent items. Btrfs writes each change to a new extent, so bytes that lie as they did are the same.

use std::{fs::File, os::fd::AsFd};

use cairn_sys::btrfs::items;
use rustix::fs::{IFlags, ioctl_getflags};

use super::list::{List, Place};

/// The kinds of item, and the fields and values below, are those of `linux/btrfs_tree.h`.
const INODE_ITEM: u32 = 1;
const EXTENT_ITEM: u32 = 108;
const INODE_FLAGS_AT: usize = 64;
/// `NODATASUM` and `NODATACOW`. A file without checksums can lend an extent to one that is overwritten in place.
const MAY_BE_OVERWRITTEN: u64 = 0b11;
const EXTENT_TYPE_AT: usize = 20;
const REGULAR: u8 = 1;
/// The generation, the address, the offset within the extent, and the length.
const EXTENT_FIELDS_AT: [usize; 4] = [0, 21, 37, 45];

/// From Linux 6.1, syncing by FIEMAP also waits until the items of what it wrote are in the tree.
pub fn is_kernel_recent() -> bool {
    crate::device::is_linux_at_least(6, 1)
}

/// The file must have been synced. Items newer than the `committed` generation are left out, since the same
/// generation and address may yet be given to other bytes.
pub fn list(file: &File, inode: u64, committed: u64) -> Option<List> {
    let mut flags = None;
    items(file.as_fd(), inode, INODE_ITEM, |_, item| {
        flags = word(item, INODE_FLAGS_AT);
        false
    })
    .ok()?;
    if flags? & MAY_BE_OVERWRITTEN != 0 || ioctl_getflags(file).ok()?.contains(IFlags::NOCOW) {
        return None;
    }
    let mut list = List::default();
    let add = |start, item: &[u8]| {
        place(start, item).filter(|place| place.extent.1 <= committed).is_none_or(|place| list.push(place))
    };
    items(file.as_fd(), inode, EXTENT_ITEM, add).ok()?;
    Some(list)
}

/// `None` for a hole, for space that is only allocated, and for bytes that lie in the item itself.
fn place(start: u64, item: &[u8]) -> Option<Place> {
    let [generation, address, within, len] = EXTENT_FIELDS_AT.map(|at| word(item, at));
    let place = Place { start, len: len?, extent: (address?, generation?), within: within? };
    (item[EXTENT_TYPE_AT] == REGULAR && address != Some(0)).then_some(place)
}

fn word(item: &[u8], at: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*item.get(at..)?.first_chunk()?))
}
