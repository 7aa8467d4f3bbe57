//! The content of files.

use crate::{
    chunk::{Chunk, ChunkKind, ChunkRef, MAX_CONTENT_BYTES},
    keys::HostKeys,
};
use cairn_core::{Result, error};

use super::{
    Tag,
    levels::{Fanout, Levels, Link},
};

/// Consecutive bytes of a file: a hole (no chunk), a data chunk, or a tree chunk that lists shorter extents.
/// Offsets are the sums of the lengths before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// Never zero.
    pub len: u64,
    pub chunk: Option<ChunkRef>,
}

impl Extent {
    pub(super) fn checked(len: u64, chunk: Option<ChunkRef>) -> Option<Self> {
        let is_data = chunk.is_some_and(|chunk| chunk.kind == ChunkKind::Data);
        let most = if is_data { MAX_CONTENT_BYTES as u64 } else { i64::MAX as u64 };
        (1..=most).contains(&len).then_some(Self { len, chunk })
    }

    /// The tree chunk to pass to [`Extent::parts`], unless this is a hole or a data chunk.
    pub fn node(&self) -> Option<ChunkRef> {
        self.chunk.filter(|chunk| chunk.kind == ChunkKind::Tree)
    }

    /// Decodes this extent's tree chunk into two or more extents, whose lengths add up to this one's.
    pub fn parts(&self, node: &Chunk) -> Result<Vec<Self>> {
        let mut children = node.children.iter().copied();
        let part = |(len, is_hole): (u64, bool)| {
            Self::checked(len, if is_hole { None } else { Some(children.next()?) })
        };
        let parts: Option<Vec<Self>> = Tag::Extents.decode(node)?.into_iter().map(part).collect();
        let total = |parts: &[Self]| parts.iter().try_fold(0u64, |sum, part| sum.checked_add(part.len));
        parts
            .filter(|parts| parts.len() >= 2 && total(parts) == Some(self.len) && children.next().is_none())
            .ok_or_else(|| {
                error!(Corrupt, "tree {} is not a list of {} bytes of a file", node.id(), self.len)
            })
    }
}

impl Link for Extent {
    const FANOUT: Fanout = Fanout { least: 16, odds: 32, most: 256 };

    fn split_hash(&self) -> u32 {
        self.chunk.map_or(self.len, |chunk| chunk.id.prefix()) as u32
    }

    fn join(keys: &HostKeys, parts: Vec<Self>) -> (Chunk, Self) {
        let rows: Vec<_> = parts.iter().map(|part| (part.len, part.chunk.is_none())).collect();
        let node = Tag::Extents.encode(keys, parts.iter().filter_map(|part| part.chunk).collect(), &rows);
        let whole = Self { len: parts.iter().map(|part| part.len).sum(), chunk: Some(node.reference) };
        (node, whole)
    }
}

/// Joins extents, in file order, into one. Finished nodes are appended to `nodes`, for the caller to store.
#[derive(Default)]
pub struct FileBuilder(Levels<Extent>);

impl FileBuilder {
    pub fn push(&mut self, keys: &HostKeys, extent: Extent, nodes: &mut Vec<Chunk>) {
        assert!(extent.len > 0);
        self.0.push(keys, extent, nodes);
    }

    /// `None` if nothing was pushed.
    pub fn finish(self, keys: &HostKeys, nodes: &mut Vec<Chunk>) -> Option<Extent> {
        self.0.finish(keys, nodes)
    }
}
