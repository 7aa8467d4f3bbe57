//! From doubtful chunks to the snapshots and files that lack them.

use std::{collections::HashSet, sync::Arc};

use bytes::Bytes;
use cairn_core::Result;
use cairn_format::tree::Kind;
use cairn_restore::read::{SnapshotPath, Step, Tree, Walk};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    Check, DamagedSnapshot, Subject,
    records::{Need, Sets, fingerprint, pages},
};

/// Keeps a report on thousands of snapshots in bounds. A restore names every file.
const LISTED_PATHS: usize = 100;
const SNAPSHOTS_AT_ONCE: usize = 16;

/// Reads each doubtful chunk as a restore would. Returns the fingerprints of those with no good copy.
pub async fn confirm(check: &Check<'_>, sets: &mut Sets) -> Result<Vec<u64>> {
    let mut missing = Vec::new();
    for page in pages(&mut sets.doubts) {
        let doubts = page?;
        let (needs, keys) = (doubts.clone(), check.keys.clone());
        let verify = move |number: usize, stored: Bytes| needs[number].verify(&keys, &stored);
        let outcomes =
            check.reader.read_with(&doubts.iter().map(Need::id).collect::<Vec<_>>(), verify).await?;
        let failed = doubts.iter().zip(outcomes).filter(|(_, outcome)| outcome.is_err());
        missing
            .extend(failed.filter_map(|(need, _)| need.reference()).map(|reference| fingerprint(&reference)));
    }
    Ok(missing)
}

pub async fn trace(check: &Check<'_>, sets: &mut Sets, mut level: Vec<u64>) -> Result<Vec<DamagedSnapshot>> {
    // The missing chunks, and every tree chunk above one.
    let mut hit = HashSet::new();
    while !level.is_empty() {
        level.retain(|&chunk| hit.insert(chunk));
        level.sort_unstable();
        sets.edges.sort();
        level = sets.edges.find(&level)?.iter().map(|edge| edge.parent).collect();
    }
    let hit = Arc::new(hit);
    let is_hit = |subject: &&Subject| subject.root.is_none_or(|root| hit.contains(&fingerprint(&root)));
    let damaged = stream::iter(check.subjects.iter().filter(is_hit));
    damaged.map(|subject| name_paths(check, subject, &hit)).buffered(SNAPSHOTS_AT_ONCE).try_collect().await
}

async fn name_paths(
    check: &Check<'_>,
    subject: &Subject,
    hit: &Arc<HashSet<u64>>,
) -> Result<DamagedSnapshot> {
    let Subject { snapshot, root } = subject;
    let mut damaged = DamagedSnapshot {
        id: snapshot.id,
        host: snapshot.record.host.clone(),
        paths: Vec::new(),
        path_count: 0,
    };
    let mut note = |path| {
        if damaged.paths.last() != Some(&path) {
            damaged.path_count += 1;
            damaged.paths.extend((damaged.paths.len() < LISTED_PATHS).then_some(path));
        }
    };
    let &Some(root) = root else {
        note(SnapshotPath::root());
        return Ok(damaged);
    };
    let (env, reader) = (check.cluster.env.clone(), check.reader.clone());
    let (tree, filter) = (Tree { env, reader, keys: check.keys[&snapshot.host], root }, hit.clone());
    let mut walk = Walk::filtered(&tree, move |node| filter.contains(&fingerprint(node)));
    while let Some(step) = walk.next().await? {
        match step {
            Step::LostEntries(_) => note(walk.folder().clone()),
            Step::Entry(entry)
                if matches!(entry.kind, Kind::File(_))
                    && entry.chunk().is_some_and(|chunk| hit.contains(&fingerprint(&chunk))) =>
            {
                note(walk.folder().join(&entry.name));
            }
            _ => {}
        }
    }
    // What is at risk is a tree in a rejected pack. It could be read, so the walk has met no gap.
    if damaged.paths.is_empty() {
        (damaged.paths, damaged.path_count) = (vec![SnapshotPath::root()], 1);
    }
    Ok(damaged)
}
