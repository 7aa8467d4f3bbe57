//! Says which stored entries of one volume a look keeps without a call.
//!
//! # Rule 56: An entry is kept unvisited only where a visit would keep it
//!
//! The entry has a stamp, its inode isn't among the volume's changes (rule 55), and its name still leads to that inode: the
//! folder is unchanged, or its listing says so, or where that can't, a call does. A [sketch](super::outline) may stand for the
//! entries of a leaf, and in a [round](super::rounds) the stamp may be one that only this pass remembers. A folder's entry is kept only if nothing below it needs a visit. The index of
//! names must describe the stored tree under these very paths, so a folder that has moved is walked whole. So is one that was
//! just closed to other users, or whose volume, options or privileges aren't the parent's, as after an unmount, and one whose mounts this
//! process can't list. A folder's stored names count only for the very inode that was opened. Whatever the parent left out or
//! named, each mount point, and all that a check is due for, is visited by every backup.

use std::sync::Arc;

use cairn_changes::Inodes;
use cairn_content::{
    folder::{Folder, PathKey},
    stages::Stages,
};
use cairn_format::tree::{Entry, Kind, Stamp};
use cairn_source::inspect::Status;
use rustix::fs::FileType;

use super::{index::Ways, names::Hint, outline::Sketched, sight::Site};

pub struct Guide {
    pub changed: Inodes,
    pub ways_to_changed: Ways,
    pub common: Arc<Common>,
    /// A listing gives a subvolume's id in place of its inode, and a removed inode may have had that number.
    pub has_subvolumes: bool,
}

/// What a look visits on every volume, whether it has changed or not.
#[derive(Default)]
pub struct Common {
    /// Names that are visited, and listed if they are folders.
    pub pinned: Ways,
    pub ways: Ways,
    /// Whether the files that a check is due for are visited.
    pub has_checks: bool,
}

/// A guide, in one folder.
#[derive(Clone)]
pub struct Guided {
    pub guide: Arc<Guide>,
    /// The folder has the names that are stored, and hasn't been listed.
    pub is_unlisted: bool,
    pub is_pinned: bool,
}

impl Guide {
    pub fn in_folder(self: Arc<Self>, folder: &Folder, is_unlisted: bool) -> Guided {
        Guided { is_pinned: self.is_pinned(folder.path_hash.key()), is_unlisted, guide: self }
    }

    pub fn is_pinned(&self, key: PathKey) -> bool {
        self.common.pinned.contains(&key)
    }

    fn leads_into(&self, key: PathKey) -> bool {
        self.ways_to_changed.contains(&key) || self.common.ways.contains(&key) || self.is_pinned(key)
    }

    /// Whether a folder with its stored stamp must be listed all the same.
    pub fn must_list(&self, key: PathKey, inode: u64) -> bool {
        self.changed.contains(inode) || self.is_pinned(key)
    }

    /// Whether the file is unchanged, and no check of it is due.
    pub fn spares(&self, stages: &Stages, Sketched { inode, size, may_have_patches }: Sketched) -> bool {
        let is_due = || {
            stages.reader.is_due(inode, size) || may_have_patches && stages.cutter.days.is_search_due(inode)
        };
        !(self.changed.contains(inode) || self.common.has_checks && is_due())
    }

    /// Whether the listing alone shows that a name has this inode.
    pub fn is_inode(&self, hint: Hint, inode: u64) -> bool {
        hint.inode == inode
            && !(self.has_subvolumes && matches!(hint.file_type, FileType::Directory | FileType::Unknown))
    }

    /// A guess from a listing alone at whether the walk will visit this name.
    pub fn may_visit(&self, stages: &Stages, folder: &Folder, name: &[u8], hint: Hint) -> bool {
        self.changed.contains(hint.inode)
            || match hint.file_type {
                FileType::Directory | FileType::Unknown => self.leads_into(folder.path_hash.of(name).key()),
                _ => stages.reader.is_due(hint.inode, 1),
            }
    }
}

impl Site<'_, '_> {
    /// Whether the name keeps its stored entry, with all that is below it. That was saved under this `stamp`.
    pub fn keeps(&self, stages: &Stages, old: &Entry, stamp: Option<Stamp>, hint: Hint) -> bool {
        let (Some(Guided { guide, is_unlisted, is_pinned }), Some(Stamp { inode, .. })) =
            (self.guided, stamp)
        else {
            return false;
        };
        let key = || self.folder.path_hash.of(&old.name).key();
        let is_no_subvolume = || {
            Status::at(self.directory, &old.name, false)
                .is_ok_and(|found| found.identity() == (self.folder.status.device, inode))
        };
        (*is_unlisted || hint.inode == inode)
            && !self.standing.child(&old.name).is_asked_for()
            && match &old.kind {
                Kind::Directory(_) => !guide.changed.contains(inode) && !guide.leads_into(key()),
                _ => {
                    guide.spares(stages, Sketched::of(old, inode)) && !(*is_pinned && guide.is_pinned(key()))
                }
            }
            && (*is_unlisted || guide.is_inode(hint, inode) || is_no_subvolume())
    }

    /// In a first look, the stored entry stands for the listing that wasn't made.
    pub fn hint_for(&self, old: &Entry, listed: Hint) -> Hint {
        let stamp = old.stamp.filter(|_| self.is_unlisted() && !self.was_saved);
        stamp.map_or(listed, |stamp| Hint { inode: stamp.inode, ..listed })
    }

    pub fn is_unlisted(&self) -> bool {
        self.guided.is_some_and(|guided| guided.is_unlisted)
    }
}
