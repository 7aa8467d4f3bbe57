//! Finds what a new name was in the parent snapshot: the same inode elsewhere, or else a neighbour whose name
//! differs only in its numbers, such as yesterday's dump.
//!
//! A file's forerunner only offers its chunks. The file is still read, because a rename moves the ctime and so
//! hides any write. Renaming a folder touches nothing inside it, so those names are compared by stamp as usual.

use std::{os::fd::AsFd, sync::Arc};

use cairn_content::{folder::Folder, similar_names::undated};
use cairn_format::{
    chunk::ChunkRef,
    tree::{Entry, Extent, Kind, Time},
};
use cairn_sys::{Mounts, open_beneath};
use rustix::{fs::OFlags, io::Errno};

use super::{following::Following, found::Found, index::Namesake};
use cairn_source::inspect::{self, Status};

pub fn listing_of(entry: &Entry) -> Option<ChunkRef> {
    if let Kind::Directory(listing) = entry.kind { Some(listing) } else { None }
}

pub struct Forerunners<'w, 'a> {
    pub following: &'w Following<'a>,
    /// A later look compares with the look before it, in which names haven't moved far.
    pub is_first_look: bool,
}

impl Forerunners<'_, '_> {
    /// The parent's content that a file most likely resembles.
    pub fn old_extent(&self, found: &Found) -> Option<Extent> {
        let size = found.status.size;
        let renamed = if size > 0 { self.renamed(found) } else { Vec::new() };
        let similar = || found.similar.as_deref().filter(|old| (size / 2..size * 2).contains(&old.size()));
        // A folder's credential opens the bases of its patches, so those must not come from another folder's file.
        let is_own = found.folder.has_others_listing.get() != Some(&true);
        let listed = found.old.iter().chain(similar()).filter(|_| is_own);
        let mut entries = renamed.iter().map(|old| &old.entry).chain(listed);
        entries.find_map(|old| old.kind.extent().filter(|_| is_owners(old, &found.status)))
    }

    /// The parent's listing that a folder should be compared with, and whether that was another folder's.
    pub fn old_listing(&self, found: &Found) -> (Option<ChunkRef>, bool) {
        let Found { folder: above, status, standing, .. } = found;
        let by_name = found
            .old
            .as_ref()
            .filter(|old| !self.is_first_look || is_owners(old, status))
            .and_then(listing_of);
        let is_below_other = above.has_others_listing.get() == Some(&true);
        if status.device != above.status.device || !standing.is_wanted {
            return (by_name, is_below_other);
        }
        let moved = self.renamed(found).into_iter().find_map(|old| {
            listing_of(&old.entry)
                .filter(|_| is_owners(&old.entry, status) && shares_mount(above, &old.path) == Some(true))
        });
        let is_others = moved.is_none() && (by_name.is_none() || is_below_other);
        let listing = moved.or(by_name).or_else(|| {
            let similar = found.similar.as_deref().filter(|_| self.is_first_look)?;
            let is_gone = || {
                above
                    .descriptor()
                    .and_then(|open| Status::at(open.as_fd(), &similar.name, false))
                    .is_err_and(|cause| cause == Errno::NOENT)
            };
            // Two numbered accounts may well have one owner, such as root or the web server.
            let is_successor = || undated(&similar.name) == undated(&found.name) || is_gone();
            listing_of(similar).filter(|_| {
                is_owners(similar, status) && stays_in_mount(above, &similar.name) && is_successor()
            })
        });
        (listing, is_others && listing.is_some())
    }

    /// The parent's entries for this very file or folder, unless it has kept its name.
    fn renamed(&self, Found { folder, name, status, old, .. }: &Found) -> Vec<Namesake> {
        let inode = status.stamp.inode;
        let has_stayed = old.as_ref().is_some_and(|old| old.stamp.is_none_or(|stamp| stamp.inode == inode));
        if has_stayed || !self.is_first_look {
            return Vec::new();
        }
        let born = || inspect::birth_and_mtime(folder.descriptor().ok()?.as_fd(), name).ok()?.0;
        let (mut namesakes, born) = self.following.namesakes(inode, born);
        namesakes.retain(|old| is_same_file(&old.entry, status, born));
        namesakes
    }
}

/// Whoever may read what is stored as a change can read what it changes, so that must not be another owner's.
fn is_owners(old: &Entry, status: &Status) -> bool {
    old.uid == status.uid()
}

/// The number of a removed inode is soon used again. A wrong answer costs only time.
fn is_same_file(old: &Entry, status: &Status, born: Option<Time>) -> bool {
    let stamp = old.stamp.map(cairn_source::trust::first_sight::unmarked);
    old.mtime == status.mtime() || born.zip(stamp).is_some_and(|(born, stamp)| born <= stamp.ctime)
}

/// Whether the path with these names, the last one first, lies in the same mount as `folder`. A stamp doesn't name
/// its device, and two disks that are filled side by side can give different files equal stamps.
fn shares_mount(folder: &Arc<Folder>, names: &[Vec<u8>]) -> Option<bool> {
    let mut path: Vec<&[u8]> = names.iter().rev().map(Vec::as_slice).collect();
    let mut chain: Vec<&Folder> = folder.chain().collect();
    chain.reverse();
    // The first of the chain is `/`, which has no name in the path.
    let common = chain[1..].iter().zip(&path).take_while(|(folder, name)| folder.name() == **name).count();
    let is_one_device = chain[common..].iter().all(|each| each.status.device == folder.status.device);
    let rest = path.split_off(common).join(&b'/');
    let meeting = folder.ancestor(chain.len() - 1 - common)?;
    Some(is_one_device && stays_in_mount(meeting, &rest))
}

/// Whether as much of `path` as still exists lies in the mount of `from`, and on its device, which a Btrfs subvolume
/// doesn't. No other mount is touched.
fn stays_in_mount(from: &Arc<Folder>, mut path: &[u8]) -> bool {
    let Ok(start) = from.descriptor() else { return false };
    while !path.is_empty() {
        match open_beneath(start.as_fd(), path, OFlags::PATH, Mounts::Refuse) {
            Ok(end) => return Status::of(end.as_fd()).is_ok_and(|end| end.device == from.status.device),
            Err(Errno::NOENT | Errno::NOTDIR) => {
                path = &path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0)]
            }
            Err(_) => return false,
        }
    }
    true
}
