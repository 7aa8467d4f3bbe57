//! Visits the tree chunks of all snapshots, each once however many snapshots share it.

use std::collections::HashSet;

use cairn_core::{HostId, Result};
use cairn_format::chunk::{Chunk, ChunkRef};
use futures::{StreamExt, stream::FuturesUnordered};

use super::{
    Check,
    records::{Edge, Need, Sets, fingerprint},
};
use crate::tree::{Content, DirectoryNode, Extent, Kind};

const BATCH_NODES: usize = 1024;
const BATCHES_AT_ONCE: usize = 8;
/// How many visits are remembered: 35 MB, and enough for a host with ten million files. Forgetting costs time.
const REMEMBERED_NODES: usize = 1_800_000;

#[derive(Clone, Copy)]
struct Node {
    host: HostId,
    reference: ChunkRef,
    /// Set if this lists a file's extents and no folder.
    file_bytes: Option<u64>,
}

impl Node {
    /// Decodes the chunk as a restore would. Returns the children that are trees, and then all children.
    fn expand(self, chunk: Chunk) -> Result<(Vec<Self>, Vec<ChunkRef>)> {
        let listing = |reference| Self { reference, file_bytes: None, ..self };
        let extents =
            |extent: Extent| Some(Self { reference: extent.node()?, file_bytes: Some(extent.len), ..self });
        let below = match self.file_bytes {
            Some(len) => Extent { len, chunk: Some(self.reference) }
                .parts(&chunk)?
                .into_iter()
                .filter_map(extents)
                .collect(),
            None => match DirectoryNode::decode(&chunk)? {
                DirectoryNode::Branches(branches) => {
                    branches.iter().map(|branch| listing(branch.node)).collect()
                }
                DirectoryNode::Entries(entries) => entries
                    .into_iter()
                    .filter_map(|entry| match entry.kind {
                        Kind::Directory(node) => Some(listing(node)),
                        Kind::File(Content::Extent(extent)) => extents(extent),
                        _ => None,
                    })
                    .collect(),
            },
        };
        Ok((below, chunk.children))
    }
}

/// Fills `needs` and `edges`. Returns the fingerprints of the tree chunks that can't be read.
pub async fn visit(check: &Check<'_>, sets: &mut Sets) -> Result<Vec<u64>> {
    let mut stack = Vec::new();
    for subject in &check.subjects {
        if let Some(reference) = subject.root {
            sets.needs.add(&[Need::new(&reference, subject.snapshot.host)])?;
            stack.push(Node { host: subject.snapshot.host, reference, file_bytes: None });
        }
    }
    let (mut visited, mut unreadable, mut reads) = (HashSet::new(), Vec::new(), FuturesUnordered::new());
    loop {
        while reads.len() < BATCHES_AT_ONCE && !stack.is_empty() {
            if visited.len() > REMEMBERED_NODES {
                visited.clear();
            }
            let is_new = |node: &Node| {
                let id_end = node.reference.id.0.last_chunk::<4>().copied().unwrap_or_default();
                visited.insert((fingerprint(&node.reference), id_end, node.host))
            };
            let batch: Vec<_> = std::iter::from_fn(|| stack.pop()).filter(is_new).take(BATCH_NODES).collect();
            let (reader, keys, nodes) = (check.reader.clone(), check.keys.clone(), batch.clone());
            reads.push(check.cluster.env.spawn(async move {
                let ids: Vec<_> = batch.iter().map(|node| node.reference.id).collect();
                let expand = move |number: usize, stored: bytes::Bytes| {
                    let node: Node = nodes[number];
                    node.expand(Chunk::open(&keys[&node.host], &node.reference, &stored)?)
                };
                (reader.read_with(&ids, expand).await, batch)
            }));
        }
        let Some((expanded, batch)) = reads.next().await else { return Ok(unreadable) };
        for (node, expanded) in batch.iter().zip(expanded?).rev() {
            let parent = fingerprint(&node.reference);
            let Ok((below, children)) = expanded else {
                unreadable.push(parent);
                continue;
            };
            stack.extend(below);
            for child in &children {
                sets.needs.add(&[Need::new(child, node.host)])?;
                sets.edges.add(&[Edge { child: fingerprint(child), parent }])?;
            }
        }
    }
}
