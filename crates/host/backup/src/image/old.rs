//! The parent's version of a disk. It reads the lists of sections, and a section's layers only on demand.

use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    tree::{BLOCK_BYTES, Extent, Layer, SECTION_BYTES, Span},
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
    /// The lists that have been passed. The new tree needn't store them again.
    pub lists: FxHashSet<ChunkId>,
    misses: u32,
}

/// The layers of one section that have been read, from the top down.
pub struct Chain {
    len: u64,
    layers: Vec<(ChunkRef, Layer)>,
    /// The next node, and the depth that it must have.
    next: Option<(ChunkRef, Option<u8>)>,
}

pub struct Unreadable;

impl<'a> OldImage<'a> {
    pub fn new(parent: &'a ParentSnapshot<'a>, image: Option<Extent>) -> Self {
        Self { parent, ahead: Vec::from_iter(image.map(Span::from)), lists: FxHashSet::default(), misses: 0 }
    }

    /// `None` past the end, and from the first list that can't be read.
    pub fn next_section(&mut self) -> Option<Span> {
        loop {
            let span = self.ahead.pop()?;
            match span.extent {
                Extent { len: ..=SECTION_BYTES, .. } => return Some(span),
                Extent { len, chunk: None } => {
                    self.ahead.extend(
                        [len - SECTION_BYTES, SECTION_BYTES]
                            .map(|len| Span::from(Extent { len, chunk: None })),
                    );
                }
                Extent { len, chunk: Some(list) } => {
                    match self.node(list).and_then(|node| Span::parts(&node, len).ok()) {
                        Some(parts) => {
                            self.lists.insert(list.id);
                            self.ahead.extend(parts.into_iter().rev());
                        }
                        None => self.ahead.clear(),
                    }
                }
            }
        }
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
        Self { len: section.len, layers: Vec::new(), next: section.chunk.map(|top| (top, None)) }
    }

    /// The top layer has the number 0. `None` is below the bottom.
    pub fn layer(
        &mut self,
        old: &mut OldImage,
        number: usize,
    ) -> Result<Option<&(ChunkRef, Layer)>, Unreadable> {
        while let Some((reference, depth)) = self.next.filter(|_| self.layers.len() <= number) {
            let layer = old
                .node(reference)
                .and_then(|node| Layer::decode(&node, self.len, depth).ok())
                .ok_or(Unreadable)?;
            self.next = layer.below.map(|below| (below.node, Some(below.depth)));
            self.layers.push((reference, layer));
        }
        Ok(self.layers.get(number))
    }

    /// All layers as one.
    pub fn flattened(&mut self, old: &mut OldImage) -> Result<Layer, Unreadable> {
        self.layer(old, usize::MAX)?;
        Ok(self.layers.iter().fold(Layer::empty(self.len), |upper, (_, lower)| upper.over(lower)))
    }
}
