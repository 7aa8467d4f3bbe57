//! Visits the tree chunks of all snapshots, each once however many snapshots share it.

use std::collections::HashSet;

use cairn_core::{ErrorKind, Result};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    tree::{Amendment, Region},
};
use cairn_snapshot::read::{Listed, Node, read_nodes};
use futures::{StreamExt, stream::FuturesUnordered};

use super::{
    context::{KeyNumber, Reading},
    damage::Gaps,
    patches::Patches,
    records::{Edge, Need, Sets, fingerprint},
};

const BATCH_NODES: usize = 1024;
const BATCHES_AT_ONCE: usize = 8;
/// How many visits are remembered: 35 MB, and enough for a host with ten million files. Forgetting costs time.
const REMEMBERED_NODES: usize = 1_800_000;

/// Fills `needs` and `edges`. Notes the tree chunks that can't be read.
pub async fn visit(check: &Reading, sets: &mut Sets, gaps: &mut Gaps) -> Result<()> {
    let mut stack = Vec::new();
    for subject in &check.subjects {
        if let Some(reference) = subject.root {
            sets.needs.add(&[Need::new(&reference, subject.key)])?;
            stack.push((subject.key, Node::Listing(reference)));
        }
    }
    let (mut visited, mut reads) = (HashSet::new(), FuturesUnordered::new());
    let mut patches = Patches::default();
    loop {
        while reads.len() < BATCHES_AT_ONCE && !stack.is_empty() {
            if visited.len() > REMEMBERED_NODES {
                visited.clear();
            }
            let is_new = |(key_number, node): &(KeyNumber, Node)| {
                let reference = node.reference();
                visited.insert((
                    fingerprint(&reference),
                    reference.id.0.last_chunk::<4>().copied().unwrap_or_default(),
                    *key_number,
                ))
            };
            let batch: Vec<_> = std::iter::from_fn(|| stack.pop()).filter(is_new).take(BATCH_NODES).collect();
            let nodes =
                batch.iter().map(|(key_number, node)| (check.keys[key_number], node.clone())).collect();
            let reader = check.reader.clone();
            reads.push(
                check
                    .reader
                    .env()
                    .spawn(async move { (read_nodes(&reader, nodes, |_| true, expand).await, batch) }),
            );
        }
        let Some((expanded, batch)) = reads.next().await else { return patches.verify(check, gaps).await };
        for (&(key_number, ref node), expanded) in batch.iter().zip(expanded?).rev() {
            let parent = fingerprint(&node.reference());
            let (below, children, patched) = match expanded {
                Ok(expanded) => expanded.expect("every node is wanted"),
                Err(error) => {
                    gaps.note(parent, &error)?;
                    if let Node::Listing(listing) = node
                        && !error.is(ErrorKind::Unavailable)
                    {
                        gaps.missing_listings.add(&[Need::new(listing, key_number)])?;
                    }
                    continue;
                }
            };
            stack.extend(below.into_iter().map(|node| (key_number, node)));
            patches.add(check, key_number, patched);
            for child in &children {
                sets.needs.add(&[Need::new(child, key_number)])?;
                sets.edges.add(&[Edge { child: fingerprint(child), parent }])?;
            }
        }
        if patches.has_enough() {
            patches.verify(check, gaps).await?;
        }
    }
}

/// The nodes to visit next, all children, and the regions that are patches.
/// A base is visited like any leaf, as collection keeps all that it lists.
fn expand(chunk: &Chunk, listed: Listed) -> (Vec<Node>, Vec<ChunkRef>, Vec<Region>) {
    let mut below = listed.nodes();
    below.extend(Amendment::of(chunk).map(|leaf| Node::Listing(leaf.base())));
    let regions = if let Listed::Extents(regions) = listed { regions } else { Vec::new() };
    (below, chunk.children.clone(), regions.into_iter().filter(|region| region.patch.is_some()).collect())
}
