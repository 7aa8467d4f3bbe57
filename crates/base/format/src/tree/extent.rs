//! The content of files.

use std::sync::Arc;

use cairn_core::{ChunkId, Result, error};
use serde::{Deserialize, Serialize};

use super::{
    History, MAX_BASES, Patch, Region, Span, Tag,
    levels::{Fanout, Levels, Link},
    overlay,
};
use crate::{
    chunk::{Chunk, ChunkKind, ChunkRef, MAX_CONTENT_BYTES},
    keys::HostKeys,
};

/// Consecutive bytes of a file: a hole (no chunk), a data chunk, or a tree chunk that lists shorter extents.
/// Offsets are the sums of the lengths before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// Never zero.
    pub len: u64,
    pub chunk: Option<ChunkRef>,
}

/// After a hole that is shorter than this, a file's later small holes may be saved as zeros inside its chunks.
pub const SMALL_HOLE_BYTES: u64 = 64 << 10;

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

    /// Decodes this extent's tree chunk into regions whose lengths add up to this one's: two or more, one patch,
    /// or what a layer of an image gives.
    pub fn parts(&self, node: &Chunk) -> Result<Vec<Region>> {
        if super::Layer::is(node) {
            return overlay::parts(&(*self).into(), node);
        } else if Tag::Sections.marks(node) {
            return Ok(Span::parts(node, self.len)?.into_iter().map(|span| span.extent.into()).collect());
        }
        let rows: Vec<(u64, Row)> = if Tag::Patched.marks(node) {
            Tag::Patched.decode(node)?
        } else {
            let row = |(len, is_hole)| (len, if is_hole { Row::Hole } else { Row::Chunk });
            Tag::Extents.decode(node)?.into_iter().map(row).collect()
        };
        let mut children = node.children.iter().copied();
        let parts: Option<Vec<_>> =
            rows.into_iter().map(|(len, row)| row.region(len, &mut children)).collect();
        let total = |parts: &[Region]| parts.iter().try_fold(0u64, |sum, part| sum.checked_add(part.len));
        let is_list = |parts: &[Region]| parts.len() >= 2 || parts.iter().any(|part| part.patch.is_some());
        parts
            .filter(|parts| is_list(parts) && total(parts) == Some(self.len) && children.next().is_none())
            .ok_or_else(|| {
                error!(Corrupt, "tree {} is not a list of {} bytes of a file", node.id(), self.len)
            })
    }
}

impl Region {
    /// The regions of a node that lists any patch. Every other kind of node gives none.
    pub fn beside_patches(node: &Chunk) -> Result<Vec<Self>> {
        if !Tag::Patched.marks(node) {
            return Ok(Vec::new());
        }
        let rows: Vec<(u64, Row)> = Tag::Patched.decode(node)?;
        let len = rows.iter().map(|(len, _)| *len).fold(0, u64::saturating_add);
        Extent { len, chunk: Some(node.reference) }.parts(node)
    }
}

/// What follows a length in a node with patches.
#[derive(Serialize, Deserialize)]
enum Row {
    /// Takes the node's next child.
    Chunk,
    Hole,
    /// Takes the patch, and then its bases.
    Patch {
        content: [u8; 32],
        bases: u8,
        history: History,
    },
}

impl Row {
    fn of(region: &Region) -> Self {
        match (&region.patch, region.chunk) {
            (Some(patch), _) => Self::Patch {
                content: patch.content.0,
                bases: patch.bases.len() as u8,
                history: patch.history,
            },
            (None, Some(_)) => Self::Chunk,
            (None, None) => Self::Hole,
        }
    }

    fn region(self, len: u64, children: &mut impl Iterator<Item = ChunkRef>) -> Option<Region> {
        let chunk = if matches!(self, Self::Hole) { None } else { Some(children.next()?) };
        let plain = Region::from(Extent::checked(len, chunk)?);
        let Self::Patch { content, bases, history } = self else { return Some(plain) };
        let count = Some(usize::from(bases)).filter(|count| (1..=MAX_BASES).contains(count))?;
        let bases = (0..count).map(|_| children.next()).collect::<Option<_>>()?;
        let patch = Some(Arc::new(Patch { content: ChunkId(content), bases, history }));
        Some(Region { patch, ..plain })
            .filter(|region| region.chunks().all(|chunk| chunk.kind == ChunkKind::Data))
    }
}

impl Link for Region {
    const FANOUT: Fanout = Fanout { least: 16, odds: 32, most: 256 };

    fn split_hash(&self) -> u32 {
        self.content_id().map_or(self.len, |id| id.prefix()) as u32
    }

    fn join(keys: &HostKeys, parts: Vec<Self>) -> (Chunk, Self) {
        let children = parts.iter().flat_map(Self::chunks).collect();
        let node = if parts.iter().any(|part| part.patch.is_some()) {
            let rows: Vec<_> = parts.iter().map(|part| (part.len, Row::of(part))).collect();
            Tag::Patched.encode(keys, children, &rows)
        } else {
            let rows: Vec<_> = parts.iter().map(|part| (part.len, part.chunk.is_none())).collect();
            Tag::Extents.encode(keys, children, &rows)
        };
        let whole = Extent { len: parts.iter().map(|part| part.len).sum(), chunk: Some(node.reference) };
        (node, whole.into())
    }
}

/// A link in the tree of a section that keeps changing. Its hash is that of a base, which stays when the region changes, so
/// that a change rewrites one short node at each level.
struct Changing(Region, u32);

impl Link for Changing {
    const FANOUT: Fanout = Fanout { least: 4, odds: 4, most: 32 };

    fn split_hash(&self) -> u32 {
        self.1
    }

    fn join(keys: &HostKeys, links: Vec<Self>) -> (Chunk, Self) {
        let hash = links.last().map_or(0, Self::split_hash);
        let (node, whole) = Region::join(keys, links.into_iter().map(|link| link.0).collect());
        (node, Self(whole, hash))
    }
}

/// Joins regions, in file order, into one extent. Finished nodes are appended to `nodes`, for the caller to store.
#[derive(Default)]
pub struct FileBuilder(Levels<Region>);

impl FileBuilder {
    /// Joins all the regions of one section. Long nodes take the least room, but one costs more than the patch for which it
    /// is written again. So a section with a few patches, which is likely to get more, has short ones.
    pub fn join_section(keys: &HostKeys, regions: Vec<Region>, nodes: &mut Vec<Chunk>) -> Option<Extent> {
        const LEAST_PATCHES: usize = 3;
        if regions.iter().filter(|region| region.patch.is_some()).count() < LEAST_PATCHES {
            let mut builder = Self::default();
            regions.into_iter().for_each(|region| builder.push(keys, region, nodes));
            return builder.finish(keys, nodes);
        }
        let mut levels = Levels::default();
        for region in regions {
            let hash =
                region.patch.as_ref().map_or(region.split_hash(), |patch| patch.bases[0].id.prefix() as u32);
            levels.push(keys, Changing(region, hash), nodes);
        }
        levels.finish(keys, nodes)?.0.extent()
    }

    pub fn push(&mut self, keys: &HostKeys, region: impl Into<Region>, nodes: &mut Vec<Chunk>) {
        let region = region.into();
        assert!(region.len > 0 && region.overlay.is_none());
        self.0.push(keys, region, nodes);
    }

    /// `None` if nothing was pushed.
    pub fn finish(self, keys: &HostKeys, nodes: &mut Vec<Chunk>) -> Option<Extent> {
        let whole = self.0.finish(keys, nodes)?;
        // Only a node has room to name a patch's bases.
        whole.extent().or_else(|| {
            let (node, above) = Region::join(keys, vec![whole]);
            nodes.push(node);
            above.extent()
        })
    }
}
