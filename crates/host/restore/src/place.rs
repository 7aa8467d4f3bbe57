//! A folder of the snapshot, and what the restore has found out about it in the target.

use std::{
    iter,
    sync::{Arc, OnceLock, atomic::AtomicBool},
};

use cairn_snapshot::read::{Role, SnapshotPath};
use parking_lot::Mutex;

use super::{durable::FileSystem, names::Names};

/// A name with its folder's device and inode, which are the same by whatever path a restore comes.
pub type NameInFolder = ((u64, u64), Vec<u8>);

/// It holds one name and not a whole path, so that memory grows no faster than a tree's depth.
pub struct Place {
    pub parent: Option<Arc<Place>>,
    pub name: Box<[u8]>,
    pub depth: usize,
    pub role: Role,
    /// Set before anything is written there. If it stays unset, the folder was named as a failure, and all that lies
    /// beneath it is passed over.
    pub entered: OnceLock<Entered>,
}

pub struct Entered {
    pub is_new: bool,
    /// It has `chattr`'s `i` or `a`, so a draft couldn't be removed from it.
    pub is_locked: bool,
    /// It is read-only, and is to be opened to its owner before its first change.
    pub is_shut: Mutex<bool>,
    /// Its device and inode.
    pub identity: (u64, u64),
    /// Where it is beneath the target, if the target has a symlink or a read-only view under its name.
    pub detour: Option<Vec<u8>>,
    /// It lies at or behind a symlink that the backup isn't known to have followed, so the restore only adds to it.
    pub is_behind_link: bool,
    pub file_system: Arc<FileSystem>,
    pub names: Mutex<Names>,
    /// Whether the restore has added a name to it, or removed one.
    pub is_changed: AtomicBool,
    /// Whether the restore has met a part of an SQLite database here.
    pub has_databases: AtomicBool,
}

impl Place {
    /// The target itself, which stands for that folder of the snapshot.
    pub fn root_at(path: &SnapshotPath) -> Arc<Self> {
        let (name, entered) = (path.relative().into(), OnceLock::new());
        Arc::new(Self { parent: None, name, depth: 0, role: Role::Above, entered })
    }

    #[cfg(test)]
    pub fn root() -> Arc<Self> {
        Self::root_at(&SnapshotPath::root())
    }

    pub fn child(self: &Arc<Self>, name: &[u8], role: Role) -> Arc<Self> {
        let (parent, depth) = (Some(self.clone()), self.depth + 1);
        Arc::new(Self { parent, name: name.into(), depth, role, entered: OnceLock::new() })
    }

    /// Such a folder stays as it is, if the target has it already.
    pub fn is_above(&self) -> bool {
        matches!(self.role, Role::Above | Role::LeftOut)
    }

    pub fn is_entered(&self) -> bool {
        self.entered.get().is_some()
    }

    /// Whether the target had it before the restore.
    pub fn is_old(&self) -> bool {
        self.entered.get().is_some_and(|entered| !entered.is_new)
    }

    pub fn is_behind_link(&self) -> bool {
        self.entered.get().is_some_and(|entered| entered.is_behind_link)
    }

    /// This folder, its parent, and so on up to the root.
    pub fn upwards(&self) -> impl Iterator<Item = &Self> {
        iter::successors(Some(self), |place| place.parent.as_deref())
    }

    pub fn path(&self) -> SnapshotPath {
        let mut path = SnapshotPath::root();
        let named = Vec::from_iter(self.upwards().filter(|place| !place.name.is_empty()));
        named.iter().rev().for_each(|place| path.push(&place.name));
        path
    }

    /// The path without symlinks that leads here from the folder above at `depth`. If a detour lies between them,
    /// the path starts at the target, and the flag is set.
    pub fn route_from(&self, depth: usize) -> (Vec<u8>, bool) {
        let (mut names, mut is_detour) = (Vec::new(), false);
        for place in self.upwards().take(self.depth - depth) {
            let detour = place.entered.get().and_then(|entered| entered.detour.as_deref());
            names.push(detour.unwrap_or(&place.name));
            is_detour = detour.is_some();
            if is_detour {
                break;
            }
        }
        names.reverse();
        (names.join(&b'/'), is_detour)
    }

    /// The depth of the lowest folder that holds both.
    pub fn shared_depth(&self, other: &Self) -> usize {
        let depth = self.depth.min(other.depth);
        let pairs = self.upwards().skip(self.depth - depth).zip(other.upwards().skip(other.depth - depth));
        pairs
            .filter(|(ours, theirs)| std::ptr::eq(*ours, *theirs))
            .map(|(ours, _)| ours.depth)
            .next()
            .unwrap_or(0)
    }
}

/// Without this, dropping the last of a long chain would recurse once for each level.
impl Drop for Place {
    fn drop(&mut self) {
        let mut above = self.parent.take();
        while let Some(mut place) = above.and_then(Arc::into_inner) {
            above = place.parent.take();
        }
    }
}
