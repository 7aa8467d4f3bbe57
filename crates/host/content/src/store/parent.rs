//! Reads the parent snapshot beside the walk. Whatever of it can't be read is taken to be absent, and so is
//! read from the source again.

use std::ops::Range;

use bytes::Bytes;
use cairn_client::passes::Parent;
use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    tree::{Content, Entry, Extent, Kind, Region},
};
use parking_lot::RwLock;

use super::{
    cache::{Block, FileCache},
    destination::Destination,
};
use crate::report::Report;

/// Tree chunks in one request: a few megabytes.
const FETCH_BATCH: usize = 1024;

pub struct ParentSnapshot<'a> {
    /// `None` for a first backup, or one that must read everything.
    pub parent: Option<Parent>,
    pub destination: Option<&'a dyn Destination>,
    pub cache: Option<&'a FileCache>,
    /// See [`Self::reload_cache`].
    pub reloaded: RwLock<Option<FileCache>>,
    pub report: &'a Report<'a>,
}

impl ParentSnapshot<'_> {
    pub fn trusts_parent(&self) -> bool {
        self.parent.is_some_and(|parent| parent.is_whole)
    }

    /// Those of the parent's chunks that needn't be stored again. Offering the others to the session would work too,
    /// but it would download each to verify it.
    pub fn reusable(&self, chunks: Vec<ChunkRef>) -> impl Iterator<Item = ChunkId> {
        let held = if self.trusts_parent() { vec![true; chunks.len()] } else { self.held(&chunks) };
        chunks.into_iter().zip(held).filter_map(|(chunk, is_held)| is_held.then_some(chunk.id))
    }

    /// From now on, the nodes that this pass has made so far can be read like the parent's. The cluster can't give them
    /// back until their packs are full.
    pub fn reload_cache(&self) {
        *self.reloaded.write() = self.cache.and_then(|cache| cache.reload().ok());
    }

    /// The cache's note on a node of the parent or of this pass.
    pub fn note(&self, on: ChunkId) -> Option<Bytes> {
        self.cache?.note(on).or_else(|| self.reloaded.read().as_ref()?.note(on))
    }

    pub fn old_node(&self, reference: ChunkRef) -> Option<Chunk> {
        let reloaded = || self.reloaded.read().as_ref()?.get(&reference);
        self.cache.and_then(|cache| cache.get(&reference)).or_else(reloaded).or_else(|| {
            let destination = self.destination.filter(|_| !self.report.is_stopped())?;
            let node = destination.fetch(&[reference]).pop()?;
            self.cache.inspect(|cache| self.download_below(&node, destination, cache));
            Some(node)
        })
    }

    /// A node that isn't cached suggests that those below it aren't either. Fetching them level by level
    /// takes a few round trips, where the walk would take one for each.
    fn download_below(&self, top: &Chunk, destination: &dyn Destination, cache: &FileCache) {
        let (mut nodes, mut wanted, mut block) = (vec![top.clone()], Vec::new(), Block::default());
        loop {
            for node in &nodes {
                let trees = node.children.iter().filter(|child| child.kind == ChunkKind::Tree);
                wanted.extend(trees.filter(|child| !cache.lists(&child.id)));
                block.push(node);
                if block.is_full() && !cache.insert(&mut block) {
                    return;
                }
            }
            if !cache.insert(&mut block) || wanted.is_empty() || self.report.is_stopped() {
                return;
            }
            nodes = destination.fetch(&wanted.split_off(wanted.len().saturating_sub(FETCH_BATCH)));
        }
    }

    /// Calls `visit` with the offset of each extent of `top` that overlaps `range`, a tree's before those of
    /// its parts. Returns whether every node could be read.
    pub fn visit_extents(&self, top: Extent, range: Range<u64>, mut visit: impl FnMut(u64, &Region)) -> bool {
        let (mut ahead, mut offset, mut complete) = (vec![Region::from(top)], 0, true);
        while let Some(extent) = ahead.pop().filter(|_| offset < range.end) {
            let overlaps = offset + extent.len > range.start;
            match extent.node().filter(|_| overlaps).map(|node| extent.parts(&self.old_node(node)?).ok()) {
                Some(Some(parts)) => {
                    visit(offset, &extent);
                    ahead.extend(parts.into_iter().rev());
                    continue;
                }
                Some(None) => complete = false,
                None if overlaps => visit(offset, &extent),
                None => {}
            }
            offset += extent.len;
        }
        complete
    }

    /// Rule 18: takes the stamp from each file that may have lost a chunk, so that it is read again.
    pub fn doubt_lost_files<'e>(&self, entries: impl Iterator<Item = &'e mut Entry>) {
        if self.trusts_parent() {
            return;
        }
        let mut single_chunks = Vec::new();
        for entry in entries {
            let Kind::File(Content::Extent(extent @ Extent { chunk: Some(chunk), .. })) = entry.kind else {
                continue;
            };
            if chunk.kind == ChunkKind::Data {
                single_chunks.push((chunk, entry));
            } else if !self.holds_all_of(extent) {
                entry.stamp = None;
            }
        }
        let held = self.held(&single_chunks.iter().map(|(chunk, _)| *chunk).collect::<Vec<_>>());
        for ((_, entry), held) in single_chunks.into_iter().zip(held) {
            entry.stamp = entry.stamp.filter(|_| held);
        }
    }

    fn holds_all_of(&self, file: Extent) -> bool {
        let (mut chunks, mut held) = (Vec::new(), true);
        let complete = self.visit_extents(file, 0..file.len, |_, extent| {
            chunks.extend(extent.chunks());
            if chunks.len() >= FETCH_BATCH {
                held = held && !self.held(&chunks).contains(&false);
                chunks.clear();
            }
        });
        complete && held && !self.held(&chunks).contains(&false)
    }

    fn held(&self, chunks: &[ChunkRef]) -> Vec<bool> {
        let answer =
            self.destination.filter(|_| !chunks.is_empty()).map(|destination| destination.holds(chunks));
        answer
            .and_then(|answer| answer.map_err(|error| self.report.fail(error)).ok())
            .unwrap_or_else(|| vec![false; chunks.len()])
    }
}
