//! From doubtful chunks to the snapshots and files that lack them.

use std::{collections::HashSet, future::ready, sync::Arc};

use bytes::Bytes;
use cairn_core::{Error, ErrorKind, ObjectId, Result};
use cairn_format::{
    chunk::{ChunkKind, ChunkRef},
    tree::Kind,
};
use cairn_ledger::PackSet;
use cairn_restore::read::{SnapshotPath, Step, Tree, Walk};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    context::{Reading, Subject},
    records::{Need, Sets, fingerprint, pages},
    report::DamagedSnapshot,
};

/// Keeps a report on thousands of snapshots in bounds. A restore names every file.
const LISTED_PATHS: usize = 100;
const SNAPSHOTS_AT_ONCE: usize = 16;

/// The fingerprints of the chunks that couldn't be read.
#[derive(Default)]
pub struct Gaps {
    /// These have no good copy.
    pub missing: Vec<u64>,
    /// These may have one on nodes that don't answer.
    pub silent: Vec<u64>,
}

impl Gaps {
    pub fn note(&mut self, chunk: u64, error: &Error) {
        if error.is(ErrorKind::Unavailable) { &mut self.silent } else { &mut self.missing }.push(chunk);
    }
}

/// Reads each doubtful chunk as a restore would.
pub async fn confirm(check: &Reading, sets: &mut Sets, gaps: &mut Gaps) -> Result<()> {
    for page in pages(&mut sets.doubts) {
        let doubts = page?;
        let (needs, keys) = (doubts.clone(), check.keys.clone());
        let verify = move |number: usize, stored: Bytes| needs[number].verify(&keys, &stored);
        let outcomes =
            check.reader.read_with(&doubts.iter().map(Need::id).collect::<Vec<_>>(), verify).await?;
        for (need, outcome) in doubts.iter().zip(outcomes) {
            if let (Some(reference), Err(error)) = (need.reference(), outcome) {
                gaps.note(fingerprint(&reference), &error);
            }
        }
    }
    Ok(())
}

/// The chunks that snapshots need, and whose every copy is in a pack that is lost or rejected. They may still be read,
/// but the cluster no longer keeps them safe, and counts their snapshots as damaged.
#[derive(Default)]
pub struct Unkept {
    /// Each chunk, with each of its packs.
    chunks: Vec<(u64, ObjectId)>,
    /// Those of `chunks` that are trees. No walk stumbles over one that can be read.
    trees: Vec<u64>,
}

impl Unkept {
    pub fn note(&mut self, chunk: &ChunkRef, packs: impl Iterator<Item = ObjectId>) {
        self.chunks.extend(packs.map(|pack| (fingerprint(chunk), pack)));
        self.trees.extend((chunk.kind == ChunkKind::Tree).then(|| fingerprint(chunk)));
    }

    pub fn remove(&mut self, saved: &HashSet<u64>) {
        self.chunks.retain(|(chunk, _)| !saved.contains(chunk));
        self.trees.retain(|tree| !saved.contains(tree));
    }

    pub fn packs(&self) -> PackSet {
        self.chunks.iter().map(|&(_, pack)| pack).collect()
    }
}

/// The snapshots whose files need one of the `lacking` or `unkept` chunks. The files that can be read are named only
/// in a snapshot that lacks nothing.
pub async fn trace(
    check: &Reading,
    sets: &mut Sets,
    lacking: Vec<u64>,
    unkept: &Unkept,
) -> Result<Vec<DamagedSnapshot>> {
    let at_risk = unkept.chunks.iter().map(|&(chunk, _)| chunk).collect();
    let (hit, at_risk) = (with_ancestors(sets, lacking)?, with_ancestors(sets, at_risk)?);
    let (causes, trees) = ([hit, at_risk].map(Arc::new), with_ancestors(sets, unkept.trees.clone())?);
    let reaches = |subject: &Subject, set: &HashSet<u64>| {
        subject.root.is_some_and(|root| set.contains(&fingerprint(&root)))
    };
    let is_hit = |subject: &&Subject| causes.iter().any(|cause| reaches(subject, cause));
    let judge = async |subject: &Subject| {
        for cause in causes.iter().filter(|cause| reaches(subject, cause)) {
            let damaged = name_paths(check, subject, cause).await?;
            if !damaged.paths.is_empty() {
                return Ok(Some(damaged));
            }
        }
        // An amended folder still names the chunks of the files that it has dropped, and no restore reads those.
        Ok(reaches(subject, &trees).then(|| subject.lacking(vec![SnapshotPath::root()])))
    };
    let judged = stream::iter(check.subjects.iter().filter(is_hit)).map(judge).buffered(SNAPSHOTS_AT_ONCE);
    judged.try_filter_map(|damaged| ready(Ok(damaged))).try_collect().await
}

/// The snapshots whose records don't open.
pub fn without_roots(check: &Reading) -> impl Iterator<Item = DamagedSnapshot> {
    let rootless = check.subjects.iter().filter(|subject| subject.root.is_none());
    rootless.map(|subject| subject.lacking(vec![SnapshotPath::root()]))
}

impl Subject {
    fn lacking(&self, paths: Vec<SnapshotPath>) -> DamagedSnapshot {
        let (id, host) = (self.snapshot.id, self.snapshot.record.host.clone());
        DamagedSnapshot { id, host, path_count: paths.len() as u64, paths }
    }
}

/// These chunks, and every tree chunk above one.
fn with_ancestors(sets: &mut Sets, mut level: Vec<u64>) -> Result<HashSet<u64>> {
    let mut all = HashSet::new();
    while !level.is_empty() {
        level.retain(|&chunk| all.insert(chunk));
        level.sort_unstable();
        sets.edges.sort();
        level = sets.edges.find(&level)?.iter().map(|edge| edge.parent).collect();
    }
    Ok(all)
}

async fn name_paths(check: &Reading, subject: &Subject, hit: &Arc<HashSet<u64>>) -> Result<DamagedSnapshot> {
    let Subject { snapshot, root } = subject;
    let mut damaged = subject.lacking(Vec::new());
    let mut note = |path| {
        if damaged.paths.last() != Some(&path) {
            damaged.path_count += 1;
            damaged.paths.extend((damaged.paths.len() < LISTED_PATHS).then_some(path));
        }
    };
    let root = root.expect("only a snapshot with a root is hit");
    let (env, reader) = (check.reader.env().clone(), check.reader.clone());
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
    Ok(damaged)
}
