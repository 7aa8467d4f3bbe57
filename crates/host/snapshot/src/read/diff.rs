//! What changed between two snapshots. Equal tree chunks are never read, so the cost follows the change.

use std::collections::{BTreeMap, HashSet};

use cairn_core::{Context, ErrorKind, Result};
use cairn_format::{
    chunk::ChunkRef,
    tree::{Entry, Kind},
};
use futures::{
    StreamExt, TryStreamExt,
    future::{try_join, try_join_all},
    stream,
};

use super::{Listed, Node, SnapshotPath, Tree, compare::has_same_bytes, read_nodes};

/// How many folders share each round trip.
const FOLDERS_AT_ONCE: usize = 256;
/// How many tree chunks of each tree they read in it.
const NODES_AT_ONCE: usize = FOLDERS_AT_ONCE;
/// How many pairs of files are compared at a time. Each holds two chunks.
const FILES_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Added,
    Removed,
    /// A file's bytes, a symlink's target or a device's numbers.
    Content,
    /// From a file to a folder, say.
    Type,
    /// Only the mode, owner, time or xattrs.
    Attributes,
}

pub struct Difference {
    pub path: SnapshotPath,
    pub change: Change,
}

/// A folder's listing in the old tree and in the new.
type Listings = [Option<ChunkRef>; 2];

/// A name's entry in the old tree and in the new.
type Pair = [Option<Entry>; 2];

/// In the order of paths.
pub async fn diff(old: &Tree, new: &Tree) -> Result<Vec<Difference>> {
    let (mut pairs, mut differences) = (Pairs::new([old, new], [Some(old.root), Some(new.root)]), Vec::new());
    while let Some(lot) = pairs.next_differences().await? {
        differences.extend(lot);
    }
    differences.sort_unstable_by(|a, b| a.path.cmp(&b.path));
    Ok(differences)
}

/// Whether two folders of one tree differ by a change that `counts`.
pub async fn has_change(
    tree: &Tree,
    listings: [ChunkRef; 2],
    counts: impl Fn(Change) -> bool,
) -> Result<bool> {
    let mut pairs = Pairs::new([tree; 2], listings.map(Some));
    while let Some(lot) = pairs.next_differences().await? {
        if lot.iter().any(|difference| counts(difference.change)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `own` lacks a file that `other` has below the folder at `path`.
pub(super) async fn lacks_any(own: &Tree, other: &Tree, path: &SnapshotPath) -> Result<bool> {
    let kinds = [own.kind_at(path).await?, other.kind_at(path).await?];
    let mut pairs = Pairs::new([own, other], kinds.map(|kind| listing_of(&kind?)));
    loop {
        pairs.folders.retain(|folder| folder.is_in_new);
        let Some(lot) = pairs.next().await? else { return Ok(false) };
        if lot.iter().any(|(_, pair)| matches!(pair, [None, Some(its)] if listing_of(&its.kind).is_none())) {
            return Ok(true);
        }
    }
}

fn listing_of(kind: &Kind) -> Option<ChunkRef> {
    if let Kind::Directory(node) = kind { Some(*node) } else { None }
}

/// The old and new entry of each path beneath two folders, but for those in tree chunks that both share.
struct Pairs<'a> {
    trees: [&'a Tree; 2],
    folders: Vec<Merge>,
}

impl<'a> Pairs<'a> {
    fn new(trees: [&'a Tree; 2], listings: Listings) -> Self {
        Self { trees, folders: vec![Merge::new(SnapshotPath::root(), listings)] }
    }

    /// Those of one round trip.
    async fn next(&mut self) -> Result<Option<Vec<(SnapshotPath, Pair)>>> {
        let mut now = self.folders.split_off(self.folders.len().saturating_sub(FOLDERS_AT_ONCE));
        let Some(nodes_each) = NODES_AT_ONCE.checked_div(now.len()) else { return Ok(None) };
        let read = try_join_all(now.iter_mut().map(|folder| folder.advance(self.trees, nodes_each))).await?;
        let (mut pairs, mut below) = (Vec::new(), Vec::new());
        for (folder, entries) in now.iter().zip(read) {
            for (name, pair) in entries {
                let listings = pair.each_ref().map(|entry| listing_of(&entry.as_ref()?.kind));
                below.extend(
                    (listings[0] != listings[1]).then(|| Merge::new(folder.path.join(&name), listings)),
                );
                pairs.push((folder.path.join(&name), pair));
            }
        }
        now.retain(|folder| folder.unread.iter().any(|side| !side.is_empty()));
        self.folders.extend(now.into_iter().chain(below));
        Ok(Some(pairs))
    }

    async fn next_differences(&mut self) -> Result<Option<Vec<Difference>>> {
        let (trees, Some(pairs)) = (self.trees, self.next().await?) else { return Ok(None) };
        let judge = async |(path, pair)| {
            let change = change_between(trees, &pair).await.context(|| format!("can't compare {path}"))?;
            Result::<_>::Ok(change.map(|change| Difference { path, change }))
        };
        let judged: Vec<_> =
            stream::iter(pairs).map(judge).buffer_unordered(FILES_AT_ONCE).try_collect().await?;
        Ok(Some(judged.into_iter().flatten().collect()))
    }
}

/// Reads a folder's two listings side by side, so that neither is ever held whole.
struct Merge {
    path: SnapshotPath,
    is_in_new: bool,
    /// In the order of their names.
    unread: [Vec<ChunkRef>; 2],
    /// The name up to which each listing has been read.
    reached: [Vec<u8>; 2],
    /// The names that the other listing may still turn out to have.
    waiting: BTreeMap<Vec<u8>, Pair>,
}

impl Merge {
    fn new(path: SnapshotPath, listings: Listings) -> Self {
        let (reached, waiting) = Default::default();
        Self {
            path,
            is_in_new: listings[1].is_some(),
            unread: listings.map(Vec::from_iter),
            reached,
            waiting,
        }
    }

    /// The name up to which both have been read. `None` at their end.
    fn settled(&self) -> Option<&Vec<u8>> {
        self.reached
            .iter()
            .zip(&self.unread)
            .filter(|(_, unread)| !unread.is_empty())
            .map(|(name, _)| name)
            .min()
    }

    /// Reads up to `most` nodes of each listing that isn't ahead, and returns the pairs that this settles.
    async fn advance(&mut self, trees: [&Tree; 2], most: usize) -> Result<BTreeMap<Vec<u8>, Pair>> {
        let [old, new] = self.unread.clone().map(HashSet::<ChunkRef>::from_iter);
        self.unread
            .iter_mut()
            .for_each(|side| side.retain(|node| !(old.contains(node) && new.contains(node))));
        let settled = self.settled().cloned();
        let [old, new] = [0, 1].map(|side| {
            let (tree, unread) = (trees[side], &mut self.unread[side]);
            let count =
                if settled.as_ref() == Some(&self.reached[side]) { most.min(unread.len()) } else { 0 };
            let nodes = unread.drain(..count).map(|node| (tree.keys, Node::Listing(node))).collect();
            read_nodes(&tree.reader, nodes, |_| true, |_, listed| listed)
        });
        let cannot = || format!("can't list {}", self.path);
        let (old, new) = try_join(old, new).await.context(cannot)?;
        for (side, answers) in [old, new].into_iter().enumerate() {
            let mut before = Vec::new();
            for listed in answers {
                match listed.context(cannot)? {
                    Some(Listed::Branches(branches)) => before.extend(branches),
                    Some(Listed::Entries(leaf)) => {
                        if let Some(last) = leaf.last().filter(|_| before.is_empty()) {
                            self.reached[side].clone_from(&last.name);
                        }
                        for entry in leaf {
                            let name = entry.name.clone();
                            self.waiting.entry(name).or_default()[side] = Some(entry);
                        }
                    }
                    _ => unreachable!("every node is wanted, and is read as a listing"),
                }
            }
            self.unread[side].splice(..0, before);
        }
        let first_open = self.settled().map(|name| [name, &[0][..]].concat());
        let open = first_open.map(|name| self.waiting.split_off(&name)).unwrap_or_default();
        Ok(std::mem::replace(&mut self.waiting, open))
    }
}

pub async fn change_between(trees: [&Tree; 2], pair: &Pair) -> Result<Option<Change>> {
    let (old, new) = match pair {
        [Some(old), Some(new)] => (old, new),
        [Some(_), None] => return Ok(Some(Change::Removed)),
        [None, new] => return Ok(new.as_ref().map(|_| Change::Added)),
    };
    let attributes = |entry: &Entry| (entry.permissions, entry.uid, entry.gid, entry.mtime);
    Ok(if std::mem::discriminant(&old.kind) != std::mem::discriminant(&new.kind) {
        Some(Change::Type)
    } else if !has_same_content(trees, &old.kind, &new.kind).await? {
        Some(Change::Content)
    } else {
        (attributes(old) != attributes(new) || old.xattrs != new.xattrs).then_some(Change::Attributes)
    })
}

async fn has_same_content(trees: [&Tree; 2], old: &Kind, new: &Kind) -> Result<bool> {
    let (Kind::File(old), Kind::File(new)) = (old, new) else {
        return Ok(matches!(old, Kind::Directory(_)) || old == new);
    };
    match has_same_bytes(trees, [old, new]).await {
        // Where a chunk is lost, all that is known is that the lists differ.
        Err(error) if matches!(error.kind, ErrorKind::Corrupt | ErrorKind::NotFound) => Ok(false),
        compared => compared,
    }
}
