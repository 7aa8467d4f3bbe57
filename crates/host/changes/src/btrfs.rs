//! Btrfs writes the number of the transaction, its *generation*, into each inode that changes and each node above it.

use std::os::fd::AsFd;

use cairn_sys::btrfs;

use crate::{Inodes, MOST_INODES, Why, volume::Volume};

/// Every change that has ended is in this generation or an earlier one, and every change from now on is in a later one.
pub fn mark(volume: &Volume) -> Result<u64, Why> {
    // A backup that may not search is told so before it has synced anything.
    since(volume, u64::MAX)?;
    // A buffered write reaches its inode's item only when its pages are written.
    volume.sync()?;
    btrfs::commit(volume.folder.as_fd()).map_err(Why::cannot("commit the volume's transaction"))
}

pub fn since(subvolume: &Volume, generation: u64) -> Result<Inodes, Why> {
    let (mut inodes, mut count) = (Inodes::new(), 0);
    btrfs::inodes_changed_after(subvolume.folder.as_fd(), generation, |inode| {
        count += u64::from(inodes.insert(inode));
        count <= MOST_INODES
    })
    .map_err(Why::cannot("search the subvolume"))?;
    (count <= MOST_INODES).then_some(inodes).ok_or(Why::TooManyChanges)
}
