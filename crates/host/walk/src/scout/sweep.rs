//! Has the kernel cache a round's folders, and then their inodes, in one sweep over the disk each.

use std::{
    mem::MaybeUninit,
    ops::Range,
    os::fd::{AsFd, OwnedFd},
};

use cairn_source::{device, inspect::Status};
use cairn_sys::xfs;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{RawDir, SeekFrom};

use super::{
    Scout, in_order,
    layout::{self, Layout},
    unlisted::Unlisted,
};
use crate::names::Hint;

/// XFS reads this many inodes at once, and ext4 more.
const INODES_PER_READ: u64 = 32;
/// Some 8 MB. Any further inodes are read when their names are examined.
const MOST_INODE_READS: usize = 100_000;
/// From this offset on, a folder on XFS has its index of names.
const XFS_INDEX_OFFSET: u64 = 32 << 30;

/// Where the blocks of a round's folders lie.
#[derive(Default)]
struct Blocks {
    /// Those that can be read by way of the device.
    stretches: Vec<Range<u64>>,
    /// On XFS, those after a folder's first: the address, the folder's number, and the offset in it.
    later: Vec<(u64, usize, u64)>,
}

impl<'a> Scout<'_, 'a> {
    pub(super) fn sweep(&self, mut folders: Vec<&mut Unlisted<'a>>, old: &Layout, new: &mut Layout) {
        let Some(device) = folders.first().map(|any| any.folder.status.device) else { return };
        // A folder that wasn't met before is opened among those whose inodes lie beside its own.
        folders.sort_by_cached_key(|each| {
            let inode = each.folder.status.stamp.inode;
            (old.address_of(inode), inode)
        });
        let Blocks { stretches, mut later } = self.locate(&mut folders, new);
        self.read_ahead.fetch(device, stretches, || self.stages.report.is_stopped());
        later.sort_unstable();
        in_order(self.waiting_threads, later.into_iter(), |(_, number, offset)| {
            self.open(folders[number]).into_iter().for_each(|open| read_xfs_block(open, offset));
        });

        folders.sort_by_key(|each| each.address);
        let names = Mutex::new(FxHashMap::<u64, (usize, Box<[u8]>, Hint)>::default());
        in_order(self.waiting_threads, folders.iter_mut().enumerate(), |(number, each)| {
            let Some(listing) = self.list(each) else { return };
            let mut names = names.lock();
            for (name, hint) in (0..listing.0.len()).map(|at| listing.0.get(at)) {
                if names.len() < MOST_INODE_READS {
                    names.entry(hint.inode / INODES_PER_READ).or_insert_with(|| (number, name.into(), hint));
                }
            }
            // A million names would take 40 MB, so a small folder is listed again, from the kernel's cache.
            each.listing = each.is_large().then_some(listing);
        });

        // The order of the inodes' numbers is that of their places.
        let mut names = Vec::from_iter(names.into_inner().into_values());
        names.sort_unstable_by_key(|(.., hint)| hint.inode);
        self.read_ahead.before_examining(device, names.iter().map(|(.., hint)| hint.inode));
        let mut chunks = Vec::from_iter(names.iter().map(|(.., hint)| hint.inode / xfs::INODES_PER_CHUNK));
        chunks.dedup();
        if self.read_xfs_inodes(folders[0], &chunks) {
            layout::note(&mut new.chunks, chunks);
        }
        in_order(self.waiting_threads, names.into_iter(), |(number, name, hint)| {
            folders[number].at(|site| self.see(site, &name, hint));
        });
    }

    /// Folders share their chunks of inodes with files, so reading halves would have a later sweep come back to most.
    /// Returns whether it could.
    pub(super) fn read_xfs_inodes(&self, any: &Unlisted, chunks: &[u64]) -> bool {
        let Some(open) = self.open(any) else { return false };
        let read = |chunk: &u64| {
            !self.stages.report.is_stopped() && xfs::read_inode_chunk(open.as_fd(), *chunk).is_ok()
        };
        let can = chunks.first().is_some_and(read);
        if can {
            in_order(self.waiting_threads, chunks.iter(), |chunk| _ = read(chunk));
        }
        can
    }

    /// Opens the folders in turn. On XFS that also has the disk read each one's first block.
    fn locate(&self, folders: &mut [&mut Unlisted], layout: &mut Layout) -> Blocks {
        let found = Mutex::new((Blocks::default(), layout));
        in_order(self.busy_threads, folders.iter_mut().enumerate(), |(number, each)| {
            let (Some(open), inode) = (self.open(each), each.folder.status.stamp.inode) else { return };
            each.address = inode;
            if let Ok(extents) = device::extents::<64>(open.as_fd(), u64::MAX, 0) {
                let mut extents = extents.peekable();
                each.address = extents.peek().map_or(0, |first| first.start);
                found.lock().0.stretches.extend(extents);
            } else if let Ok(mut extents) = xfs::folder_extents::<64>(open.as_fd())
                && let Some(first) = extents.next()
            {
                let (blocks, layout) = &mut *found.lock();
                layout.note_address(inode, first.address);
                for (at, extent) in extents.enumerate() {
                    // XFS doesn't say where the index lies, but makes it together with the second block.
                    blocks.later.extend((at == 0).then_some((extent.address, number, XFS_INDEX_OFFSET)));
                    blocks.later.push((extent.address, number, extent.offset));
                }
            }
        });
        found.into_inner().0
    }
}

/// Makes a call that needs the block at `offset` of the folder. Its answer is of no interest.
fn read_xfs_block(folder: OwnedFd, offset: u64) {
    if offset >= XFS_INDEX_OFFSET {
        Status::at(folder.as_fd(), b"\x01", false).ok();
    } else if rustix::fs::seek(&folder, SeekFrom::Start(offset / 8)).is_ok() {
        RawDir::new(&folder, &mut [MaybeUninit::uninit(); 512]).next();
    }
}
