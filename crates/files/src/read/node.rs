//! A tree chunk as its parent names it, and what it turns out to list.

use cairn_core::Result;
use cairn_format::chunk::{Chunk, ChunkRef};

use crate::tree::{Content, DirectoryNode, Entry, Extent, Kind, Region};

#[derive(Clone, Copy)]
pub enum Node {
    Listing(ChunkRef),
    /// The parts of so many bytes of a file.
    Extents(ChunkRef, u64),
}

pub enum Listed {
    Entries(Vec<Entry>),
    Branches(Vec<ChunkRef>),
    Extents(Vec<Region>),
}

impl Node {
    /// `None` for a hole or a data chunk.
    pub fn of_region(region: &Region) -> Option<Self> {
        Some(Self::Extents(region.node()?, region.len))
    }

    pub fn reference(self) -> ChunkRef {
        let (Self::Listing(reference) | Self::Extents(reference, _)) = self;
        reference
    }

    pub fn decode(self, chunk: &Chunk) -> Result<Listed> {
        Ok(match self {
            Self::Extents(reference, len) => {
                Listed::Extents(Extent { len, chunk: Some(reference) }.parts(chunk)?)
            }
            Self::Listing(_) => match DirectoryNode::decode(chunk)? {
                DirectoryNode::Entries(entries) => Listed::Entries(entries),
                DirectoryNode::Branches(branches) => {
                    Listed::Branches(branches.iter().map(|b| b.node).collect())
                }
            },
        })
    }
}

impl Listed {
    /// The tree chunks directly below.
    pub fn nodes(&self) -> Vec<Node> {
        let below = |entry: &Entry| match &entry.kind {
            Kind::Directory(listing) => Some(Node::Listing(*listing)),
            Kind::File(Content::Extent(extent)) => Node::of_region(&(*extent).into()),
            _ => None,
        };
        match self {
            Self::Entries(entries) => entries.iter().filter_map(below).collect(),
            Self::Branches(branches) => branches.iter().copied().map(Node::Listing).collect(),
            Self::Extents(extents) => extents.iter().filter_map(Node::of_region).collect(),
        }
    }
}
