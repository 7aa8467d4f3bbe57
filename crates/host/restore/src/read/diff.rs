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

/// In the order of paths.
pub async fn diff(old: &Tree, new: &Tree) -> Result<Vec<Difference>> {
    let mut differences = Vec::new();
    let mut folders = vec![(SnapshotPath::root(), [Some(old.root), Some(new.root)])];
    while !folders.is_empty() {
        let now = folders.split_off(folders.len().saturating_sub(FOLDERS_AT_ONCE));
        let read = async |(path, listings): &(SnapshotPath, Listings)| {
            unshared_entries([old, new], *listings).await.context(|| format!("can't list {path}"))
        };
        let mut pairs = Vec::new();
        for ((folder, _), entries) in now.iter().zip(try_join_all(now.iter().map(read)).await?) {
            for (name, pair) in entries {
                let listings = pair.each_ref().map(|entry| match entry {
                    Some(Entry { kind: Kind::Directory(node), .. }) => Some(*node),
                    _ => None,
                });
                if listings[0] != listings[1] {
                    folders.push((folder.join(&name), listings));
                }
                pairs.push((folder.join(&name), pair));
            }
        }
        let judge = async |(path, pair)| {
            let change = compare([old, new], &pair).await.context(|| format!("can't compare {path}"))?;
            Result::<_>::Ok(change.map(|change| Difference { path, change }))
        };
        let mut judged = stream::iter(pairs).map(judge).buffer_unordered(FILES_AT_ONCE);
        while let Some(difference) = judged.try_next().await? {
            differences.extend(difference);
        }
    }
    differences.sort_unstable_by(|a, b| a.path.cmp(&b.path));
    Ok(differences)
}

/// Whether `own` lacks a file that `other` has below the folder at `path`.
pub(super) async fn lacks_any(own: &Tree, other: &Tree, path: &SnapshotPath) -> Result<bool> {
    let listing =
        |kind: Option<&Kind>| if let Some(Kind::Directory(node)) = kind { Some(*node) } else { None };
    let mut folders =
        vec![[own.kind_at(path).await?, other.kind_at(path).await?].map(|it| listing(it.as_ref()))];
    while !folders.is_empty() {
        let now = folders.split_off(folders.len().saturating_sub(FOLDERS_AT_ONCE));
        let read = now.into_iter().filter(|listings| listings[1].is_some());
        let read = try_join_all(read.map(|listings| unshared_entries([own, other], listings))).await?;
        for pair in read.into_iter().flat_map(BTreeMap::into_values) {
            let listings = pair.each_ref().map(|entry| listing(entry.as_ref().map(|entry| &entry.kind)));
            if listings[1].is_some() {
                folders.extend((listings[0] != listings[1]).then_some(listings));
            } else if pair[0].is_none() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The old and new entry of each name, but for those in tree chunks that both listings share.
async fn unshared_entries(
    trees: [&Tree; 2],
    listings: Listings,
) -> Result<BTreeMap<Vec<u8>, [Option<Entry>; 2]>> {
    let mut entries = BTreeMap::<_, [Option<Entry>; 2]>::new();
    let mut nodes = listings.map(Vec::from_iter);
    while nodes.iter().any(|side| !side.is_empty()) {
        let [old_nodes, new_nodes] = nodes.map(HashSet::<ChunkRef>::from_iter);
        let read = |tree: &Tree, own: &HashSet<ChunkRef>, other| {
            let nodes = own.difference(other).map(|&node| (tree.keys, Node::Listing(node))).collect();
            let reader = tree.reader.clone();
            async move { read_nodes(&reader, nodes, |_| true, |_, listed| listed).await }
        };
        let (old, new) =
            try_join(read(trees[0], &old_nodes, &new_nodes), read(trees[1], &new_nodes, &old_nodes)).await?;
        nodes = Default::default();
        for (side, answers) in [old, new].into_iter().enumerate() {
            for listed in answers {
                match listed? {
                    Some(Listed::Branches(branches)) => nodes[side].extend(branches),
                    Some(Listed::Entries(leaf)) => leaf.into_iter().for_each(|entry| {
                        let name = entry.name.clone();
                        entries.entry(name).or_default()[side] = Some(entry);
                    }),
                    _ => unreachable!("every node is wanted, and is read as a listing"),
                }
            }
        }
    }
    Ok(entries)
}

async fn compare(trees: [&Tree; 2], pair: &[Option<Entry>; 2]) -> Result<Option<Change>> {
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
