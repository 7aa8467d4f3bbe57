//! Which snapshots hold the files that a pattern matches, and when those changed.
//!
//! Each distinct tree chunk is read once, and leaves only its matches and the ways to more. Each snapshot is then
//! compared with the one before it, where the two differ. So the cost follows the distinct trees, not the snapshots.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use cairn_client::ChunkReader;
use cairn_core::{Error, Result};
use cairn_format::{
    chunk::ChunkRef,
    keys::HostKeys,
    tree::{Entry, Kind},
};
use cairn_source::patterns::{Patterns, Progress};

use super::{Listed, Node, SnapshotPath, Tree, compare::has_same_bytes, read_nodes};

/// How many tree chunks share each round trip.
const NODES_AT_ONCE: usize = 16_384;

/// What one path was, in an unbroken run of a series' snapshots.
pub struct Version {
    pub path: SnapshotPath,
    /// As the first of them has it.
    pub entry: Entry,
    /// Places in the series.
    pub snapshots: std::ops::Range<usize>,
    /// The next snapshot has nothing at this path.
    pub is_gone: bool,
}

#[derive(Default)]
pub struct History {
    /// By path, and then by age.
    pub versions: Vec<Version>,
    /// The folders that couldn't be searched, each with the first of a run of snapshots that this concerns.
    pub unreadable: Vec<(usize, SnapshotPath, Error)>,
}

/// What a search keeps of a tree chunk.
#[derive(Default)]
struct Seen {
    matches: Vec<Entry>,
    /// Places in the list of all chunks seen: more parts of this folder, and its folders by name.
    parts: Vec<usize>,
    folders: Vec<(Vec<u8>, usize)>,
    failure: Option<Error>,
}

/// Each of `series` has the keys and the root of each of its snapshots, oldest first.
pub async fn search(
    reader: &ChunkReader,
    patterns: &Arc<Patterns>,
    series: &[Vec<(HostKeys, ChunkRef)>],
) -> Result<Vec<History>> {
    // A chunk counts again if it is met where other parts of the pattern are left to match.
    let (mut places, mut queue) = (HashMap::new(), Vec::new());
    let mut place_of = |queue: &mut Vec<_>, keys: HostKeys, node: ChunkRef, progress: Progress| {
        *places.entry((node, progress.clone())).or_insert_with(|| {
            queue.push((keys, node, progress));
            queue.len() - 1
        })
    };
    let mut roots = Vec::new();
    for nodes in series {
        roots.push(Vec::from_iter(
            nodes.iter().map(|&(keys, root)| place_of(&mut queue, keys, root, patterns.start())),
        ));
    }
    let mut all: Vec<Seen> = Vec::new();
    while all.len() < queue.len() {
        let batch = queue[all.len()..].iter().take(NODES_AT_ONCE);
        let nodes = batch.map(|&(keys, node, _)| (keys, Node::Listing(node))).collect();
        for listed in read_nodes(reader, nodes, |_| true, |_, listed| listed).await? {
            let ((keys, _, progress), mut seen) = (queue[all.len()].clone(), Seen::default());
            match listed {
                Ok(Some(Listed::Entries(entries))) => {
                    for entry in entries {
                        if let Kind::Directory(node) = entry.kind
                            && let inside = patterns.enter(&progress, &entry.name)
                            && !inside.is_over()
                        {
                            seen.folders.push((entry.name.clone(), place_of(&mut queue, keys, node, inside)));
                        }
                        let is_folder = matches!(entry.kind, Kind::Directory(_));
                        if patterns.rules(&progress, &entry.name).exclude(is_folder) {
                            seen.matches.push(entry);
                        }
                    }
                }
                Ok(Some(Listed::Branches(nodes))) => {
                    seen.parts.extend(
                        nodes.into_iter().map(|node| place_of(&mut queue, keys, node, progress.clone())),
                    );
                }
                Ok(_) => unreachable!("every node is wanted, and is read as a listing"),
                Err(error) => seen.failure = Some(error),
            }
            all.push(seen);
        }
    }
    prune(&mut all);
    let mut histories = Vec::new();
    for (roots, nodes) in roots.iter().zip(series) {
        let mut history = history(&all, roots);
        let tree_at = |place: usize| {
            let (keys, root) = nodes[place];
            Tree { env: reader.env().clone(), reader: reader.clone(), keys, root }
        };
        history.versions = join_equal(tree_at, history.versions).await;
        histories.push(history);
    }
    Ok(histories)
}

/// One version may be stored in several ways, such as with and without patches, or under two keys.
async fn join_equal(tree_at: impl Fn(usize) -> Tree, versions: Vec<Version>) -> Vec<Version> {
    let mut joined: Vec<Version> = Vec::new();
    for next in versions {
        if let Some(last) = joined.last_mut()
            && (&last.path, last.snapshots.end, last.entry.mtime)
                == (&next.path, next.snapshots.start, next.entry.mtime)
            && let (Kind::File(old), Kind::File(new)) = (&last.entry.kind, &next.entry.kind)
            && has_same_bytes([&tree_at(last.snapshots.start), &tree_at(next.snapshots.start)], [old, new])
                .await
                == Ok(true)
        {
            (last.snapshots.end, last.is_gone) = (next.snapshots.end, next.is_gone);
        } else {
            joined.push(next);
        }
    }
    joined
}

/// Drops the ways that lead to nothing. A tree may name one folder many times over, so a walk of those needn't end.
fn prune(all: &mut [Seen]) {
    let mut parents = vec![Vec::new(); all.len()];
    for (place, seen) in all.iter().enumerate() {
        let below = seen.parts.iter().chain(seen.folders.iter().map(|(_, folder)| folder));
        below.for_each(|&child| parents[child].push(place));
    }
    let mut leads = vec![false; all.len()];
    let mut todo =
        Vec::from_iter((0..all.len()).filter(|&at| !all[at].matches.is_empty() || all[at].failure.is_some()));
    while let Some(place) = todo.pop() {
        leads[place] = true;
        todo.append(&mut parents[place]);
    }
    for seen in all {
        seen.parts.retain(|&part| leads[part]);
        seen.folders.retain(|&(_, folder)| leads[folder]);
    }
}

fn history(all: &[Seen], roots: &[usize]) -> History {
    let (mut history, mut current) = (History::default(), HashMap::<SnapshotPath, usize>::new());
    for (at, &root) in roots.iter().enumerate() {
        let mut folders = vec![(SnapshotPath::root(), [at.checked_sub(1).map(|at| roots[at]), Some(root)])];
        while let Some((folder, tops)) = folders.pop() {
            let mut matches = BTreeMap::<&[u8], [Option<&Entry>; 2]>::new();
            let mut inner = BTreeMap::<&[u8], [Option<usize>; 2]>::new();
            let mut sides = tops.map(BTreeSet::from_iter);
            while sides[0] != sides[1] {
                let mut next = [BTreeSet::new(), BTreeSet::new()];
                for side in 0..2 {
                    for seen in sides[side].difference(&sides[1 - side]).map(|&place| &all[place]) {
                        next[side].extend(&seen.parts);
                        seen.matches
                            .iter()
                            .for_each(|it| matches.entry(&it.name).or_default()[side] = Some(it));
                        seen.folders
                            .iter()
                            .for_each(|(name, it)| inner.entry(name).or_default()[side] = Some(*it));
                        let failure = seen.failure.clone().filter(|_| side == 1);
                        history.unreadable.extend(failure.map(|error| (at, folder.clone(), error)));
                    }
                }
                sides = next;
            }
            folders.extend(inner.into_iter().map(|(name, tops)| (folder.join(name), tops)));
            for (name, [old, new]) in matches {
                if old.zip(new).is_some_and(|(old, new)| is_same(old, new)) {
                    continue;
                }
                let path = folder.join(name);
                if let Some(ended) = current.remove(&path).map(|place| &mut history.versions[place]) {
                    (ended.snapshots.end, ended.is_gone) = (at, new.is_none());
                }
                if let Some(entry) = new.cloned() {
                    current.insert(path.clone(), history.versions.len());
                    history.versions.push(Version {
                        path,
                        entry,
                        snapshots: at..roots.len(),
                        is_gone: false,
                    });
                }
            }
        }
    }
    history.versions.sort_by(|a, b| a.path.cmp(&b.path));
    history
}

/// A folder has one version for as long as it exists.
fn is_same(old: &Entry, new: &Entry) -> bool {
    matches!((&old.kind, &new.kind), (Kind::Directory(_), Kind::Directory(_)))
        || (&old.kind, old.mtime) == (&new.kind, new.mtime)
}
