//! Finds the parent's entries for an inode. The index only says where to look, and each answer is read from the parent (rule 7).

use std::{iter, ops::Range};

use cairn_content::{
    folder::{PathHash, PathKey},
    store::ParentSnapshot,
    totals::entries_or_branches,
};
use cairn_format::{
    chunk::ChunkRef,
    tree::{Entry, Kind},
};
use rustc_hash::FxHashMap;

use super::{Index, rows};
use crate::outline::{Sketch, sketches_below};

/// A file can have any number of names, and a question must stay cheap.
const MOST_CANDIDATES: usize = 16;
/// They take some 10 MB.
const MOST_KEYS: usize = 400_000;

/// An entry of the parent.
pub struct Namesake {
    pub entry: Entry,
    /// The names on its path, from its own up.
    pub path: Vec<Vec<u8>>,
}

/// The parent's folders that have been searched lately, so that a large one is read once for all its renamed files.
#[derive(Default)]
pub struct Namesakes {
    folders: Vec<Searched>,
    numbers: FxHashMap<PathKey, usize>,
    /// For each folder in turn, and in order: the keys of its names, each with the number of its leaf.
    keys: Vec<(u64, usize)>,
    leaves: Vec<ChunkRef>,
}

struct Searched {
    path: PathHash,
    name: Vec<u8>,
    above: Option<usize>,
    keys: Range<usize>,
}

impl Index {
    /// The folders in which this inode may have a name, on any file system.
    pub fn candidates(&self, inode: u64) -> Vec<PathKey> {
        self.folders_at(rows::inode_key(inode))
    }

    fn folders_at(&self, key: u64) -> Vec<PathKey> {
        let mut folders = Vec::new();
        let visit = |row| {
            folders.push(rows::folder_of(row));
            folders.len() < MOST_CANDIDATES
        };
        // A rename that goes unrecognised costs only time.
        self.table.each_within(&[[key, key]], visit).ok();
        folders.sort_unstable();
        folders.dedup();
        folders
    }
}

impl Namesakes {
    /// The index must be at the parent's tree.
    pub fn find(
        &mut self,
        index: &Index,
        parent: &ParentSnapshot,
        folder: PathKey,
        inode: u64,
    ) -> Option<Namesake> {
        if self.keys.len() + self.folders.len() > MOST_KEYS && !self.numbers.contains_key(&folder) {
            *self = Self::default();
        }
        let number = self.reach(index, parent, folder)?;
        let is_it = |entry: &Entry| entry.stamp.is_some_and(|stamp| stamp.inode == inode);
        let entry = self.entry(parent, number, rows::inode_key(inode), is_it)?;
        let above =
            iter::successors(Some(&self.folders[number]), |folder| Some(&self.folders[folder.above?]));
        let names = above.filter(|folder| folder.above.is_some()).map(|folder| folder.name.clone());
        Some(Namesake { path: iter::once(entry.name.clone()).chain(names).collect(), entry })
    }

    fn reach(&mut self, index: &Index, parent: &ParentSnapshot, mut folder: PathKey) -> Option<usize> {
        if self.folders.is_empty() {
            self.search(parent, PathHash::root(), (Vec::new(), None), index.tree.as_ref()?.root)?;
        }
        let mut way = Vec::new();
        while !self.numbers.contains_key(&folder) {
            way.push(folder);
            folder = index.folders_at(rows::folder_key(folder)).pop().filter(|_| way.len() < MOST_KEYS)?;
        }
        way.into_iter().rev().try_fold(self.numbers[&folder], |above, next| {
            let path = self.folders[above].path;
            let entry =
                self.entry(parent, above, rows::folder_key(next), |it| path.of(&it.name).key() == next)?;
            let Kind::Directory(top) = entry.kind else { return None };
            self.search(parent, path.of(&entry.name), (entry.name, Some(above)), top)
        })
    }

    fn entry(
        &self,
        parent: &ParentSnapshot,
        folder: usize,
        key: u64,
        is_it: impl Fn(&Entry) -> bool,
    ) -> Option<Entry> {
        let keys = &self.keys[self.folders[folder].keys.clone()];
        let from = keys[keys.partition_point(|it| it.0 < key)..].iter();
        from.take_while(|it| it.0 == key).take(MOST_CANDIDATES).find_map(|&(_, leaf)| {
            entries_or_branches(&|node| parent.old_node(node), self.leaves[leaf])?
                .0
                .into_iter()
                .find(|entry| is_it(entry))
        })
    }

    fn search(
        &mut self,
        parent: &ParentSnapshot,
        path: PathHash,
        (name, above): (Vec<u8>, Option<usize>),
        top: ChunkRef,
    ) -> Option<usize> {
        let (first, mut ahead) = (self.keys.len(), vec![(top, None)]);
        while let Some((node, sketch)) = ahead.pop() {
            if let Some(Sketch { files, .. }) = sketch {
                self.keys.extend(files.iter().map(|file| (rows::inode_key(file.inode), self.leaves.len())));
                self.leaves.push(node);
                continue;
            }
            let (entries, branches) = entries_or_branches(&|node| parent.old_node(node), node)?;
            if !branches.is_empty() {
                ahead.extend(branches.into_iter().zip(sketches_below(parent, node.id)));
            }
            for entry in entries {
                let is_folder = matches!(entry.kind, Kind::Directory(_));
                let by_path = is_folder.then(|| rows::folder_key(path.of(&entry.name).key()));
                let by_inode = entry.stamp.map(|stamp| rows::inode_key(stamp.inode));
                self.keys.extend(by_path.into_iter().chain(by_inode).map(|key| (key, self.leaves.len())));
            }
            self.leaves.push(node);
        }
        self.keys[first..].sort_unstable();
        self.numbers.insert(path.key(), self.folders.len());
        self.folders.push(Searched { path, name, above, keys: first..self.keys.len() });
        Some(self.folders.len() - 1)
    }
}
