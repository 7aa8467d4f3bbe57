//! Reads the parent snapshot beside the walk. Whatever of it can't be read is taken to be absent, and so is
//! read from the source again.

use std::ops::Range;

use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    tree::{Content, Entry, Extent, Kind, Region},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    cache::{Block, FileCache},
    destination::Destination,
    pass::Pass,
};

/// Tree chunks in one request: a few megabytes.
const FETCH_BATCH: usize = 1024;

/// What the parent holds of a changed file, in and around one section.
#[derive(Default)]
pub struct OldContent {
    /// The chunks that the new snapshot may refer to without storing them.
    pub reusable: FxHashSet<ChunkId>,
    /// The data chunks and patches with their offsets, in order.
    regions: Vec<(u64, Region)>,
    /// The numbers of the regions that can be kept as they are, by the id of their content.
    sound: FxHashMap<ChunkId, usize>,
}

impl OldContent {
    pub fn at(&self, offset: u64) -> Option<&Region> {
        let number = self.regions.binary_search_by_key(&offset, |(offset, _)| *offset).ok()?;
        Some(&self.regions[number].1)
    }

    /// A region with this content that the new snapshot may refer to, and its offset, which is `offset` if it can be.
    pub fn find(&self, content: &ChunkId, offset: u64) -> Option<(u64, &Region)> {
        let (elsewhere, region) = &self.regions[*self.sound.get(content)?];
        let here = self.at(offset).filter(|here| here.content_id() == Some(*content));
        Some((here.map_or(*elsewhere, |_| offset), region))
    }

    pub fn overlapping(&self, range: &Range<u64>) -> impl Iterator<Item = &(u64, Region)> {
        let first = self.regions.partition_point(|(offset, region)| offset + region.len <= range.start);
        self.regions[first..].iter().take_while(|(offset, _)| *offset < range.end)
    }
}

impl Pass<'_> {
    fn trusts_parent(&self) -> bool {
        self.parent.is_some_and(|parent| parent.is_whole)
    }

    /// Those of the parent's chunks that needn't be stored again. Offering the others to the session would work too,
    /// but it would download each to verify it.
    pub fn reusable(&self, chunks: Vec<ChunkRef>) -> impl Iterator<Item = ChunkId> {
        let held = if self.trusts_parent() { vec![true; chunks.len()] } else { self.held(&chunks) };
        chunks.into_iter().zip(held).filter_map(|(chunk, is_held)| is_held.then_some(chunk.id))
    }

    pub fn old_node(&self, reference: ChunkRef) -> Option<Chunk> {
        self.cache.and_then(|cache| cache.get(&reference)).or_else(|| {
            let destination = self.destination.filter(|_| !self.is_stopped())?;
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
            if !cache.insert(&mut block) || wanted.is_empty() || self.is_stopped() {
                return;
            }
            nodes = destination.fetch(&wanted.split_off(wanted.len().saturating_sub(FETCH_BATCH)));
        }
    }

    /// Calls `visit` with the offset of each extent of `top` that overlaps `range`, a tree's before those of
    /// its parts. Returns whether every node could be read.
    fn visit_extents(&self, top: Extent, range: Range<u64>, mut visit: impl FnMut(u64, &Region)) -> bool {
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

    pub fn old_content(&self, old: Option<Extent>, section: &Range<u64>) -> OldContent {
        let mut content = OldContent::default();
        let Some(old) = old else { return content };
        let mut chunks = Vec::new();
        // An insertion or deletion moves chunks in from the neighbouring sections.
        let margin = self.chunker.section_bytes() / 16;
        self.visit_extents(
            old,
            section.start.saturating_sub(margin)..section.end + margin,
            |offset, extent| {
                let Some(chunk) = extent.chunk else { return };
                chunks.extend(extent.chunks());
                content.regions.extend((chunk.kind == ChunkKind::Data).then(|| (offset, extent.clone())));
            },
        );
        content.reusable.extend(self.reusable(chunks));
        for (number, (_, region)) in content.regions.iter().enumerate() {
            if !self.has_expired(region) && region.chunks().all(|chunk| content.reusable.contains(&chunk.id))
            {
                content.sound.extend(region.content_id().map(|id| (id, number)));
            }
        }
        content
    }

    fn has_expired(&self, region: &Region) -> bool {
        region.patch.as_ref().is_some_and(|patch| self.days.has_expired(patch))
    }

    /// Takes the stamp from a file that keeps a base for too long, so that it is read again.
    fn doubt_old_patches(&self, entry: &mut Entry) {
        let is_due = entry.stamp.is_some_and(|stamp| self.days.is_search_due(stamp.inode));
        if let Some(file) = entry.kind.extent().filter(|file| is_due && self.may_have_patches(file)) {
            self.visit_extents(file, 0..file.len, |_, region| {
                entry.stamp = entry.stamp.filter(|_| !self.has_expired(region))
            });
        }
    }

    /// Rule 18: takes the stamp from each file that may have lost a chunk, so that it is read again.
    pub fn doubt_lost_files<'e>(&self, entries: impl Iterator<Item = &'e mut Entry>) {
        let mut single_chunks = Vec::new();
        for entry in entries {
            self.doubt_old_patches(entry);
            if self.trusts_parent() {
                continue;
            }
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
            .and_then(|answer| answer.map_err(|error| self.fail(error)).ok())
            .unwrap_or_else(|| vec![false; chunks.len()])
    }
}
