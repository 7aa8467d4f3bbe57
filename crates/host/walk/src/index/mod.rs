//! The index of names: in which folders of a saved tree an inode has its names. It lies beside the file cache.
//!
//! Its [`rows`] come from the trees alone, and none is ever removed, so the index describes each tree to which it has
//! [advanced](advance). A stale row costs a needless visit. A missing one would lose a change, so the index is used only for a
//! root that it names, and any damage discards it. See `journal/following-changes.md`.

mod advance;
mod namesakes;
mod rows;

use std::{collections::BTreeSet, io, ops::Range, path::PathBuf};

use cairn_content::{
    folder::PathKey,
    limit::Limit,
    store::{cache::FileCache, table::Table},
    totals::Differences,
};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    series::Totals,
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

pub use self::namesakes::{Namesake, Namesakes};
use crate::{following::Memo, pool::Limits};

/// The index remembers this many trees beside the parent's. A commit may fail, and a parent may be forgotten.
const MOST_SAVED: usize = 4;
/// With more folders to visit, the walk visits all. They take some 20 MB.
const MOST_WAYS: Limit<usize> = Limit { usual: 1_800_000, small: 3000 };
const KEYS_AT_ONCE: usize = 1 << 17;
/// The index is made anew once it has twice the rows that it began with, and this many more.
const SLACK_ROWS: Limit<u64> = Limit { usual: 100_000, small: 200 };

/// Gives a node of the new tree or of the last, to any thread.
pub type SharedNodes<'a> = &'a (dyn Fn(ChunkRef) -> Option<Chunk> + Sync);
/// Some folders, and all that are above them.
pub type Ways = FxHashSet<PathKey>;
/// The folders at which a named path or a mount begins, each with whether its volume's changes can be followed.
pub type Tops = FxHashMap<PathKey, bool>;

pub struct Index {
    table: Table,
    path: PathBuf,
    note: Note,
    /// The tree that the next advance starts from. Without one, the table is empty.
    pub tree: Option<Tree>,
    /// What the advances so far have counted below each top.
    pub differences: Differences,
    has_advanced: bool,
}

/// What is known of a tree that the rows describe.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tree {
    pub root: ChunkRef,
    files: u64,
    bytes: u64,
    /// Below these, up to the next top, every folder that has an entry without a stamp is among `unstamped`.
    pub followed: BTreeSet<PathKey>,
    pub unstamped: Vec<PathKey>,
    /// The other tops.
    unfollowed: BTreeSet<PathKey>,
}

#[derive(Default, Serialize, Deserialize)]
struct Note {
    stripe_bytes: u64,
    first_rows: u64,
    /// The oldest comes first.
    saved: Vec<Saved>,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    backup: u64,
    tree: Tree,
    memo: Option<Memo>,
}

impl Tree {
    pub fn has_top(&self, key: PathKey) -> bool {
        self.followed.contains(&key) || self.unfollowed.contains(&key)
    }

    pub fn totals(&self) -> Totals {
        Totals { files: self.files, bytes: self.bytes }
    }
}

impl Index {
    /// It is empty unless it describes the `parent`, which is given with the number of its backup. Also returns what that very
    /// backup has noted.
    pub fn open(
        cache: &FileCache,
        stripe_bytes: u64,
        parent: Option<(ChunkRef, u64)>,
    ) -> (Self, Option<Memo>) {
        let path = Self::path(cache);
        let open = |(root, backup): (ChunkRef, u64)| {
            let (table, mut note) = Table::open::<Note>(path.clone()).ok()?;
            let candidates = note.saved.iter().enumerate().filter(|(_, saved)| saved.tree.root == root);
            let (number, _) = candidates.max_by_key(|(_, saved)| saved.backup == backup)?;
            let own = note.saved.remove(number);
            let (tree, memo) = (own.tree.clone(), own.memo.clone().filter(|_| own.backup == backup));
            note.saved.drain(..note.saved.len().saturating_sub(MOST_SAVED - 1));
            note.saved.push(own);
            let is_usable = note.stripe_bytes == stripe_bytes;
            is_usable.then(|| {
                (
                    Self {
                        table,
                        path: path.clone(),
                        note,
                        tree: Some(tree),
                        differences: Differences::default(),
                        has_advanced: false,
                    },
                    memo,
                )
            })
        };
        parent.and_then(open).unwrap_or_else(|| (Self::empty(path, stripe_bytes), None))
    }

    fn path(cache: &FileCache) -> PathBuf {
        cache.path_beside("names")
    }

    fn empty(path: PathBuf, stripe_bytes: u64) -> Self {
        let note = Note { stripe_bytes, ..Note::default() };
        let (table, differences) = (Table::new(path.clone()), Differences::default());
        Self { table, path, note, tree: None, differences, has_advanced: false }
    }

    /// Forgets everything, also on the disk.
    pub fn discard(&mut self) {
        std::fs::remove_file(&self.path).ok();
        *self = Self::empty(self.path.clone(), self.note.stripe_bytes);
    }

    pub fn save(&mut self, backup: u64, memo: Option<Memo>) -> io::Result<()> {
        let Some(tree) = self.tree.clone() else { return Ok(()) };
        self.note.saved.retain(|saved| saved.backup != backup);
        self.note.saved.push(Saved { backup, tree, memo });
        self.table.save(&self.note)
    }

    /// Drops the stale rows, if there are many or that `is_due`. The index then describes only the tree at `root`.
    pub fn tidy(cache: &FileCache, root: ChunkRef, is_due: bool) -> io::Result<()> {
        let Ok((table, mut note)) = Table::open::<Note>(Self::path(cache)) else { return Ok(()) };
        note.saved.retain(|saved| saved.tree.root == root);
        let has_grown = table.rows() > 2 * note.first_rows + SLACK_ROWS.get();
        if note.saved.is_empty() || !(has_grown || is_due && table.rows() > note.first_rows) {
            return Ok(());
        }
        let (mut index, cache) = (Self::empty(Self::path(cache), note.stripe_bytes), cache.reload()?);
        index.advance(&|node| cache.get(&node), root, &Tops::default(), Limits { busy: 1, waiting: 1 })?;
        index.table.save(&Note { saved: note.saved, ..index.note })
    }

    pub fn prefetch(&self, most_bytes: u64) {
        self.table.prefetch(most_bytes);
    }

    /// Adds the folders that hold a name of any of these inodes.
    pub fn add_ways_to_inodes(&self, inodes: impl Iterator<Item = u64>, ways: &mut Ways) -> io::Result<()> {
        let mut keys = inodes.map(rows::inode_key).peekable();
        while keys.peek().is_some() {
            let ranges = single_keys(keys.by_ref().take(KEYS_AT_ONCE));
            self.add_ways_to(self.folders_within(&ranges, |_| true)?, ways)?;
        }
        Ok(())
    }

    /// Adds the folders with a stripe whose moment, or a patch whose first day, is among these.
    pub fn add_ways_to_due(
        &self,
        moments: &[Range<u64>],
        days: &[Range<u64>],
        ways: &mut Ways,
    ) -> io::Result<()> {
        self.add_ways_to(self.folders_within(&rows::due(moments, days), rows::is_checked)?, ways)
    }

    pub fn add_ways_to(&self, folders: impl IntoIterator<Item = PathKey>, ways: &mut Ways) -> io::Result<()> {
        let mut level = Vec::from_iter(folders);
        while !level.is_empty() {
            level.retain(|&folder| ways.insert(folder));
            ensure_room(ways.len())?;
            let ranges = single_keys(level.into_iter().map(rows::folder_key));
            level = self.folders_within(&ranges, |_| true)?.into_iter().collect();
        }
        Ok(())
    }

    fn folders_within(&self, ranges: &[[u64; 2]], counts: fn([u64; 2]) -> bool) -> io::Result<Ways> {
        let mut folders = Ways::default();
        self.table.each_within(ranges, |row| {
            folders.extend(counts(row).then(|| rows::folder_of(row)));
            folders.len() <= MOST_WAYS.get()
        })?;
        ensure_room(folders.len()).map(|()| folders)
    }
}

fn single_keys(keys: impl Iterator<Item = u64>) -> Vec<[u64; 2]> {
    let mut ranges = Vec::from_iter(keys.map(|key| [key, key]));
    ranges.sort_unstable();
    ranges.dedup();
    ranges
}

fn ensure_room(folders: usize) -> io::Result<()> {
    if folders <= MOST_WAYS.get() { Ok(()) } else { Err(io::ErrorKind::OutOfMemory.into()) }
}

/// Whether the error only says that there are too many folders to visit. Any other means that the index is damaged.
pub fn is_too_many(cause: &io::Error) -> bool {
    cause.kind() == io::ErrorKind::OutOfMemory
}
