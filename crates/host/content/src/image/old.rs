//! The parent's version of a disk. It reads a list of sections, or a section's layers, only on demand.

use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    tree::{BLOCK_BYTES, Extent, ImageBuilder, Layer, SECTION_BYTES, Span, SparseLayer, StoredLayer},
};
use rustc_hash::FxHashSet;

use crate::store::ParentSnapshot;

/// Each node that can't be fetched may take seconds, so after this many the rest of the parent counts as unreadable.
const MOST_MISSES: u32 = 16;
const SECTIONS_SAMPLED: usize = 256;

pub struct OldImage<'a> {
    parent: &'a ParentSnapshot<'a>,
    /// The next is last.
    ahead: Vec<Span>,
    /// Where that begins.
    offset: u64,
    /// The lists that have been passed. The new tree needn't store them again.
    pub lists: FxHashSet<ChunkId>,
    misses: u32,
}

/// The layers of one section that have been read, from the top down.
pub struct Chain {
    len: u64,
    nodes: Vec<Chunk>,
    /// The next node, and the depth that it must have.
    next: Option<(ChunkRef, Option<u8>)>,
}

pub struct Unreadable;

impl<'a> OldImage<'a> {
    pub fn new(parent: &'a ParentSnapshot<'a>, image: Option<Extent>) -> Self {
        let ahead = Vec::from_iter(image.map(Span::from));
        Self { parent, ahead, offset: 0, lists: FxHashSet::default(), misses: 0 }
    }

    /// The next section, or a whole list of at most `room_bytes`. `None` past the end, and from the first list that can't be read.
    pub fn next_span(&mut self, room_bytes: u64) -> Option<Span> {
        loop {
            let span = self.ahead.pop()?;
            let Extent { len, chunk } = span.extent;
            let fitting = ImageBuilder::largest_span(self.offset, room_bytes.min(len));
            if len <= fitting {
                self.offset += len;
                return Some(span);
            } else if chunk.is_none() {
                self.ahead.extend([len - fitting, fitting].map(|len| Span::from(Extent { len, chunk })));
            } else if let Ok(parts) = self.parts(span.extent) {
                self.lists.extend(chunk.map(|list| list.id));
                self.ahead.extend(parts.into_iter().rev());
            } else {
                self.ahead.clear();
            }
        }
    }

    pub fn next_section(&mut self) -> Option<Span> {
        self.next_span(SECTION_BYTES)
    }

    /// It passes over the sections before that one.
    pub fn section_at(&mut self, start: u64) -> Option<Span> {
        while self.offset < start {
            self.next_span(start - self.offset)?;
        }
        (self.offset == start).then(|| self.next_section())?
    }

    pub fn parts(&mut self, list: Extent) -> Result<Vec<Span>, Unreadable> {
        list.chunk.and_then(|node| Span::parts(&self.node(node)?, list.len).ok()).ok_or(Unreadable)
    }

    /// About how many of its bytes aren't zeros, by a sample of its sections. One that can't be read counts as full.
    pub fn estimate_data(mut self) -> u64 {
        let sections = std::iter::from_fn(|| self.next_section()).map(|span| span.extent);
        let used = Vec::from_iter(sections.filter(|section| section.chunk.is_some()));
        let weigh = |alike: &[Extent]| {
            let bytes = Chain::of(alike[0]).flattened(&mut self).map_or(alike[0].len, |layer| {
                (layer.map.slots.iter().filter_map(|slot| slot.chunk()).count() * BLOCK_BYTES) as u64
            });
            bytes.min(alike[0].len) * alike.len() as u64
        };
        used.chunks(used.len().div_ceil(SECTIONS_SAMPLED).max(1)).map(weigh).sum()
    }

    fn node(&mut self, reference: ChunkRef) -> Option<Chunk> {
        let node = (self.misses < MOST_MISSES).then(|| self.parent.old_node(reference))?;
        self.misses += u32::from(node.is_none());
        node
    }
}

impl Chain {
    pub fn of(section: Extent) -> Self {
        Self { len: section.len, nodes: Vec::new(), next: section.chunk.map(|top| (top, None)) }
    }

    /// The top layer has the number 0, and they are first asked for in order. `None` is below the bottom.
    pub fn layer(
        &mut self,
        old: &mut OldImage,
        number: usize,
    ) -> Result<Option<(ChunkRef, StoredLayer<'_>)>, Unreadable> {
        let next = self.next.filter(|_| number == self.nodes.len());
        self.nodes.extend(next.map(|(node, _)| old.node(node).ok_or(Unreadable)).transpose()?);
        let Some(node) = self.nodes.get(number) else { return Ok(None) };
        let layer =
            StoredLayer::decode(node, self.len, next.and_then(|(_, depth)| depth)).map_err(|_| Unreadable)?;
        if next.is_some() {
            self.next = layer.below.map(|below| (below.node, Some(below.depth)));
        }
        Ok(Some((node.reference, layer)))
    }

    /// In the layers that have been read. A chunk counts once for each that lists it.
    pub fn listed_chunks(&self) -> usize {
        self.nodes.iter().flat_map(|node| &node.children).filter(|it| it.kind == ChunkKind::Data).count()
    }

    /// All layers as one.
    pub fn flattened(&mut self, old: &mut OldImage) -> Result<Layer, Unreadable> {
        let (mut all, mut number) = (SparseLayer::empty(self.len), 0);
        while let Some((_, lower)) = self.layer(old, number)? {
            (all, number) = (all.over(&lower), number + 1);
        }
        Ok(all.into())
    }
}
