//! The tree format, as `docs/reference/formats/trees.md` describes it. Nothing here does I/O.
//!
//! A snapshot's root is the [`DirectoryNode`] of `/`. A directory is a search tree of such nodes, with its
//! [`Entry`]s in the leaves. A big file is a tree of [`Extent`]s. Both split where their content says so,
//! which keeps every node small and lets one change rewrite only the nodes above it. An image
//! is a tree of [`Span`]s, with a chain of [`Layer`]s for each section.

mod amendment;
mod directory;
mod entry;
mod extent;
mod layer;
mod levels;
mod overlay;
mod patch;
mod prints;
mod row;
mod sections;
mod sparse_layer;
#[cfg(test)]
mod tests;

pub use amendment::{Amendment, OldLeaf};
use cairn_core::{Result, ensure, envelope};
pub use directory::{Branch, DirectoryBuilder, DirectoryNode};
pub use entry::{Content, Entry, HardLink, Kind, Special, Stamp, Time, Xattr};
pub use extent::{Extent, FileBuilder, SMALL_HOLE_BYTES};
pub use layer::{
    BLOCK_BYTES, Below, BlockChunk, BlockMap, Layer, MAX_DEPTH, SECTION_BLOCKS, SECTION_BYTES, Slot, Sweep,
};
pub use overlay::Overlay;
pub use patch::{
    History, MAX_BASES, Match, Patch, Piece, Region, apply as apply_patch, encode_patch,
    follow as follow_patch,
};
pub use prints::{Print, PrintKey};
pub use sections::{ImageBuilder, Span};
use serde::{Deserialize, Serialize};
pub use sparse_layer::{Placed, SparseLayer, StoredLayer};

use crate::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::HostKeys,
};

/// The newest. A tag has the version that brought it, so that an older build asks for an upgrade and reports no damage.
const VERSION: u8 = 2;

/// The byte after the version, which says what a node lists.
#[derive(Clone, Copy)]
enum Tag {
    Entries = b'E' as isize,
    Branches = b'B' as isize,
    Extents = b'X' as isize,
    /// Extents, of which some are patches.
    Patched = b'P' as isize,
    /// Entries, as their difference from another node's.
    Amended = b'A' as isize,
    /// The sections of an image.
    Sections = b'S' as isize,
    /// Some blocks of one such section.
    Layer = b'L' as isize,
    /// The same, with a [`Sweep`] for each data chunk. This needs level 8.
    SweptLayer = b'W' as isize,
}

impl Tag {
    fn version(self) -> u8 {
        if matches!(self, Self::SweptLayer) { 2 } else { 1 }
    }

    fn marks(self, chunk: &Chunk) -> bool {
        chunk.reference.kind == ChunkKind::Tree && chunk.content.starts_with(&[self.version(), self as u8])
    }

    fn encode<T: Serialize>(self, keys: &HostKeys, children: Vec<ChunkRef>, rows: &[T]) -> Chunk {
        self.encode_body(keys, children, &rows)
    }

    fn encode_body<T: Serialize>(self, keys: &HostKeys, children: Vec<ChunkRef>, body: &T) -> Chunk {
        Chunk::tree(keys, children, envelope::encode(&(self.version(), self as u8, body)).into())
    }

    fn decode<'a, T: Deserialize<'a>>(self, chunk: &'a Chunk) -> Result<Vec<T>> {
        self.decode_body(chunk)
    }

    /// A chunk is verified against its id when it is opened, so a node needs no checksum of its own.
    fn decode_body<'a, T: Deserialize<'a>>(self, chunk: &'a Chunk) -> Result<T> {
        let id = chunk.id();
        // The version comes first, because a later one may have other tags.
        if let (ChunkKind::Tree, Some(&version)) = (chunk.reference.kind, chunk.content.first()) {
            envelope::check_version(format_args!("tree {id}"), version, VERSION)?;
        }
        ensure!(self.marks(chunk), Corrupt, "chunk {id} is not the kind of tree node that its parent names");
        envelope::decode(&chunk.content[2..], "a tree node")
    }
}
