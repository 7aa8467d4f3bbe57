//! From doubtful chunks to the snapshots and files that lack them.

use std::{
    future::ready,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use cairn_core::{Error, ErrorKind, ObjectId, Result};
use cairn_env::{Disk, sorter::Sorter};
use cairn_format::{
    chunk::{ChunkKind, ChunkRef},
    tree::Kind,
};
use cairn_ledger::PackSet;
use cairn_snapshot::read::{Node, SnapshotPath, Step, Tree, Walk, read_nodes};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    chunk_set::{BUFFER_BYTES, ChunkSet, Settled},
    context::{Reading, Subject},
    records::{Need, Sets, fingerprint, pages},
    report::{DamagedSnapshot, Report},
};

/// Keeps a report on thousands of snapshots in bounds. A restore names every file.
const LISTED_PATHS: usize = 100;
const SNAPSHOTS_AT_ONCE: usize = 16;

/// The fingerprints of the chunks that couldn't be read.
pub struct Gaps {
    /// These have no good copy.
    pub missing: ChunkSet,
    /// These may have one on nodes that don't answer.
    pub silent: ChunkSet,
    /// Nothing beneath these was looked at.
    pub missing_listings: Sorter<Need>,
}

impl Gaps {
    pub fn new(disk: &Arc<dyn Disk>) -> Self {
        Self {
            missing: ChunkSet::new(disk, "missing"),
            silent: ChunkSet::new(disk, "silent"),
            missing_listings: Sorter::new(disk.clone(), "missing-listings".into(), BUFFER_BYTES),
        }
    }

    pub fn note(&mut self, chunk: u64, error: &Error) -> Result<()> {
        if error.is(ErrorKind::Unavailable) { &mut self.silent } else { &mut self.missing }.add(&[chunk])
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
                gaps.note(fingerprint(&reference), &error)?;
            }
        }
    }
    Ok(())
}

/// The chunks that snapshots need, and whose every copy is in a pack that is lost or rejected. They may still be read,
/// but the cluster no longer keeps them safe, and counts their snapshots as damaged.
pub struct Unkept {
    /// Each chunk, with each of its packs.
    data: Sorter<[u64; 2]>,
    /// The same for trees. No walk stumbles over one that can be read.
    trees: Sorter<[u64; 2]>,
    /// These have been stored again since, and don't count.
    pub saved: ChunkSet,
}

/// What is left of an [`Unkept`].
pub struct AtRisk {
    chunks: ChunkSet,
    trees: ChunkSet,
}

impl Unkept {
    pub fn new(disk: &Arc<dyn Disk>) -> Self {
        let [data, trees] =
            ["unkept-data", "unkept-trees"].map(|name| Sorter::new(disk.clone(), name.into(), BUFFER_BYTES));
        Self { data, trees, saved: ChunkSet::new(disk, "saved") }
    }

    pub fn note(&mut self, chunk: &ChunkRef, mut packs: impl Iterator<Item = ObjectId>) -> Result<()> {
        let set = if chunk.kind == ChunkKind::Tree { &mut self.trees } else { &mut self.data };
        packs.try_for_each(|pack| set.add(&[[fingerprint(chunk), pack.0]]))
    }

    /// Also returns the packs of those chunks.
    pub fn finish(mut self, disk: &Arc<dyn Disk>) -> Result<(AtRisk, PackSet)> {
        let (mut left, mut packs) = (AtRisk::nothing(disk), PackSet::new());
        for (set, are_trees) in [(&mut self.data, false), (&mut self.trees, true)] {
            for page in pages(set) {
                let mut page = page?;
                let saved = self.saved.among(page.iter().map(|&[chunk, _]| chunk))?;
                page.retain(|[chunk, _]| saved.binary_search(chunk).is_err());
                packs.extend(page.iter().map(|&[_, pack]| ObjectId(pack)));
                let chunks = Vec::from_iter(page.iter().map(|&[chunk, _]| chunk));
                left.chunks.add(&chunks)?;
                left.trees.add(if are_trees { &chunks } else { &[] })?;
            }
        }
        Ok((left, packs))
    }
}

impl AtRisk {
    fn nothing(disk: &Arc<dyn Disk>) -> Self {
        Self { chunks: ChunkSet::new(disk, "at-risk"), trees: ChunkSet::new(disk, "trees-at-risk") }
    }
}

/// Names the snapshots that are damaged, and those that weren't seen in full.
pub async fn trace(
    check: &Reading,
    sets: &mut Sets,
    gaps: Gaps,
    at_risk: Option<AtRisk>,
    report: &mut Report,
) -> Result<()> {
    let Gaps { missing, mut silent, mut missing_listings } = gaps;
    report.damaged_snapshots = damaged(check, sets, missing, at_risk).await?;
    report.damaged_snapshots.extend(without_roots(check));
    // A listing that has come back, as with its disk, is no damage. But nobody has looked beneath it.
    for page in pages(&mut missing_listings) {
        let node_of = |need: &Need| Some((check.keys[&need.key_number()], Node::Listing(need.reference()?)));
        let nodes = Vec::from_iter(page?.iter().filter_map(node_of));
        let outcomes = read_nodes(&check.reader, nodes.clone(), |_| true, |_, _| ()).await?;
        let found = nodes.iter().zip(outcomes).filter(|(_, outcome)| outcome.is_ok());
        silent.add(&Vec::from_iter(found.map(|((_, node), _)| fingerprint(&node.reference()))))?;
    }
    report.unchecked_snapshots = unchecked(check, sets, silent).await?;
    Ok(())
}

/// The snapshots above a chunk that was `unseen`, whether or not it can be read by now.
async fn unchecked(check: &Reading, sets: &mut Sets, unseen: ChunkSet) -> Result<Vec<DamagedSnapshot>> {
    let unseen = Arc::new(unseen.with_ancestors(&mut sets.edges, &sets.disk)?);
    let judge = async |subject: &Subject| {
        if !subject.root.map_or(Ok(false), |root| unseen.contains(fingerprint(&root)))? {
            return Ok(None);
        }
        let named = name_paths(check, subject, &unseen).await?;
        Ok(Some(if named.paths.is_empty() { subject.lacking(vec![SnapshotPath::root()]) } else { named }))
    };
    judge_all(check, judge).await
}

async fn judge_all(
    check: &Reading,
    judge: impl AsyncFn(&Subject) -> Result<Option<DamagedSnapshot>>,
) -> Result<Vec<DamagedSnapshot>> {
    let judged = stream::iter(&check.subjects).map(|subject| judge(subject)).buffered(SNAPSHOTS_AT_ONCE);
    judged.try_filter_map(|damaged| ready(Ok(damaged))).try_collect().await
}

/// The snapshots whose files need a chunk that is `lacking` or `at_risk`. The files that can be read are named only
/// in a snapshot that lacks nothing.
async fn damaged(
    check: &Reading,
    sets: &mut Sets,
    lacking: ChunkSet,
    at_risk: Option<AtRisk>,
) -> Result<Vec<DamagedSnapshot>> {
    let AtRisk { chunks, trees } = at_risk.unwrap_or_else(|| AtRisk::nothing(&sets.disk));
    let mut with_ancestors = |set: ChunkSet| set.with_ancestors(&mut sets.edges, &sets.disk);
    let (causes, trees) =
        ([with_ancestors(lacking)?, with_ancestors(chunks)?].map(Arc::new), with_ancestors(trees)?);
    let judge = async |subject: &Subject| {
        let Some(root) = subject.root.as_ref().map(fingerprint) else { return Ok(None) };
        for cause in &causes {
            if cause.contains(root)? {
                let damaged = name_paths(check, subject, cause).await?;
                if !damaged.paths.is_empty() {
                    return Ok(Some(damaged));
                }
            }
        }
        // An amended folder still names the chunks of the files that it has dropped, and no restore reads those.
        Ok(trees.contains(root)?.then(|| subject.lacking(vec![SnapshotPath::root()])))
    };
    judge_all(check, judge).await
}

/// The snapshots whose records don't open.
fn without_roots(check: &Reading) -> impl Iterator<Item = DamagedSnapshot> {
    let rootless = check.subjects.iter().filter(|subject| subject.root.is_none());
    rootless.map(|subject| subject.lacking(vec![SnapshotPath::root()]))
}

impl Subject {
    fn lacking(&self, paths: Vec<SnapshotPath>) -> DamagedSnapshot {
        let (id, host) = (self.snapshot.id, self.snapshot.record.host.clone());
        DamagedSnapshot { id, host, path_count: paths.len() as u64, paths }
    }
}

async fn name_paths(check: &Reading, subject: &Subject, hit: &Arc<Settled>) -> Result<DamagedSnapshot> {
    let Subject { key, root, .. } = subject;
    let mut damaged = subject.lacking(Vec::new());
    let mut note = |path| {
        if damaged.paths.last() != Some(&path) {
            damaged.path_count += 1;
            damaged.paths.extend((damaged.paths.len() < LISTED_PATHS).then_some(path));
        }
    };
    let root = root.expect("only a snapshot with a root is hit");
    let (env, reader) = (check.reader.env().clone(), check.reader.clone());
    let tree = Tree { env, reader, keys: check.keys[key], root };
    let failure = Arc::new(OnceLock::new());
    let (filter, failed) = (hit.clone(), failure.clone());
    let is_hit = move |node: &ChunkRef| {
        filter.contains(fingerprint(node)).map_err(|error| _ = failed.set(error)) == Ok(true)
    };
    let mut walk = Walk::filtered(&tree, is_hit);
    while let Some(step) = walk.next().await? {
        match step {
            Step::LostEntries(_) => note(walk.folder().clone()),
            Step::Entry(entry)
                if matches!(entry.kind, Kind::File(_))
                    && entry.chunk().map_or(Ok(false), |chunk| hit.contains(fingerprint(&chunk)))? =>
            {
                note(walk.folder().join(&entry.name));
            }
            _ => {}
        }
    }
    failure.get().cloned().map_or(Ok(damaged), Err)
}
