//! The tree above an image's sections. Its shape depends only on the image's size, so a change rewrites one short path.

use std::mem;

use cairn_core::{Result, error};

use super::{Extent, SECTION_BYTES, Tag};
use crate::{
    chunk::{Chunk, ChunkKind},
    keys::HostKeys,
};

/// A lone write pays for one node at each level, so nodes are short.
const FANOUT: usize = 8;

/// One section or several. The extent's chunk is a tree: a section's top layer, or a list of shorter spans.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub extent: Extent,
    /// For a section with data, a hash of which blocks its source said were zeros. Otherwise it is zero.
    pub zeros_hash: u64,
}

impl Span {
    pub fn is_list(node: &Chunk) -> bool {
        Tag::Sections.marks(node)
    }

    /// Decodes a list of spans that has `len` bytes in all.
    pub fn parts(node: &Chunk, len: u64) -> Result<Vec<Self>> {
        let rows: Vec<(u64, Option<u64>)> = Tag::Sections.decode(node)?;
        let mut children = node.children.iter().copied();
        let parts = Option::<Vec<_>>::from_iter(rows.into_iter().map(|(len, zeros_hash)| {
            let chunk = match zeros_hash {
                Some(_) => Some(children.next().filter(|child| child.kind == ChunkKind::Tree)?),
                None => None,
            };
            Some(Self { extent: Extent::checked(len, chunk)?, zeros_hash: zeros_hash.unwrap_or(0) })
        }));
        let total =
            |parts: &[Self]| parts.iter().try_fold(0u64, |sum, part| sum.checked_add(part.extent.len));
        parts
            .filter(|parts| parts.len() >= 2 && total(parts) == Some(len) && children.next().is_none())
            .ok_or_else(|| error!(Corrupt, "tree {} is not a list of {len} bytes of an image", node.id()))
    }

    /// The reverse of [`Span::parts`].
    pub fn join(keys: &HostKeys, parts: Vec<Self>, nodes: &mut Vec<Chunk>) -> Self {
        let children = Vec::from_iter(parts.iter().filter_map(|part| part.extent.chunk));
        let row = |part: &Self| (part.extent.len, part.extent.chunk.map(|_| part.zeros_hash));
        let rows = Vec::from_iter(parts.iter().map(row));
        let node = (!children.is_empty()).then(|| Tag::Sections.encode(keys, children, &rows));
        let chunk = node.as_ref().map(|node| node.reference);
        nodes.extend(node);
        Extent { len: rows.iter().map(|(len, _)| len).sum(), chunk }.into()
    }
}

impl From<Extent> for Span {
    fn from(extent: Extent) -> Self {
        Self { extent, zeros_hash: 0 }
    }
}

/// Joins an image's sections, in order. Finished nodes are appended to `nodes`, for the caller to store.
#[derive(Default)]
pub struct ImageBuilder(Vec<Vec<Span>>);

impl ImageBuilder {
    /// The most bytes from `offset` on, and within `room_bytes`, that one full list covers. It is one section at least.
    pub fn largest_span(offset: u64, room_bytes: u64) -> u64 {
        let lens = std::iter::successors(Some(SECTION_BYTES), |len| len.checked_mul(FANOUT as u64));
        lens.take_while(|&len| len <= room_bytes && offset.is_multiple_of(len))
            .last()
            .unwrap_or(SECTION_BYTES)
    }

    /// Takes a section, or a span whose length [`Self::largest_span`] gives at this offset.
    pub fn push(&mut self, keys: &HostKeys, mut span: Span, nodes: &mut Vec<Chunk>) {
        for level in span.extent.len.div_ceil(SECTION_BYTES).ilog(FANOUT as u64) as usize.. {
            self.0.resize(self.0.len().max(level + 1), Vec::new());
            assert!(self.0[..level].iter().all(Vec::is_empty), "a list begins at a multiple of its length");
            self.0[level].push(span);
            if self.0[level].len() < FANOUT {
                return;
            }
            span = Span::join(keys, mem::take(&mut self.0[level]), nodes);
        }
    }

    /// `None` if nothing was pushed.
    pub fn finish(self, keys: &HostKeys, nodes: &mut Vec<Chunk>) -> Option<Extent> {
        let top = self.0.into_iter().fold(None, |below, mut level| {
            level.extend(below);
            if level.len() <= 1 { level.pop() } else { Some(Span::join(keys, level, nodes)) }
        });
        top.map(|top| top.extent)
    }
}
