//! The listings of directories.

use crate::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::HostKeys,
};
use cairn_core::{Result, envelope::checksum, error};

use super::{
    Entry, Tag,
    levels::{Fanout, Levels, Link},
    row,
};

/// A changed file rewrites its whole leaf, at about 90 bytes an entry.
const LEAF: Fanout = Fanout { least: 12, odds: 16, most: 128 };
/// Ends a leaf of heavy entries long before it outgrows a chunk.
const LEAF_BYTES: usize = 64 << 10;

/// One tree chunk of a directory. Names rise strictly, bytewise, within a node. Only a reader of several
/// nodes can see whether they also do from one node to the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DirectoryNode {
    Entries(Vec<Entry>),
    Branches(Vec<Branch>),
}

/// The part of a directory from `first_name` up to the next branch's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Branch {
    pub first_name: Vec<u8>,
    pub node: ChunkRef,
}

impl DirectoryNode {
    pub fn decode(chunk: &Chunk) -> Result<Self> {
        let node = if Tag::Branches.marks(chunk) {
            let names: Vec<&[u8]> = Tag::Branches.decode(chunk)?;
            let valid = names.len() >= 2
                && names.len() == chunk.children.len()
                && names.is_sorted_by(|a, b| a < b)
                && names.iter().all(|name| row::is_safe_name(name))
                && chunk.children.iter().all(|child| child.kind == ChunkKind::Tree);
            let branch = |(name, &node): (&[u8], _)| Branch { first_name: name.to_vec(), node };
            valid.then(|| Self::Branches(names.into_iter().zip(&chunk.children).map(branch).collect()))
        } else {
            row::decode(Tag::Entries.decode(chunk)?, &chunk.children).map(Self::Entries)
        };
        node.ok_or_else(|| error!(Corrupt, "tree {} lists an unsafe name or a malformed entry", chunk.id()))
    }
}

impl Branch {
    /// The only branch that can hold `name`.
    pub fn holding<'a>(branches: &'a [Self], name: &[u8]) -> Option<&'a Self> {
        branches[..branches.partition_point(|branch| branch.first_name.as_slice() <= name)].last()
    }
}

impl Link for Branch {
    const FANOUT: Fanout = Fanout { least: 12, odds: 20, most: 128 };

    fn split_hash(&self) -> u32 {
        checksum(&self.first_name)
    }

    fn join(keys: &HostKeys, mut branches: Vec<Self>) -> (Chunk, Self) {
        let names: Vec<&[u8]> = branches.iter().map(|branch| &branch.first_name[..]).collect();
        let node = Tag::Branches.encode(keys, branches.iter().map(|branch| branch.node).collect(), &names);
        let above = Self { first_name: branches.swap_remove(0).first_name, node: node.reference };
        (node, above)
    }
}

/// Builds a directory from its entries, in the order of their names. Finished nodes are appended to `nodes`,
/// for the caller to store.
#[derive(Default)]
pub struct DirectoryBuilder {
    leaf: Vec<Entry>,
    leaf_bytes: usize,
    branches: Levels<Branch>,
}

impl DirectoryBuilder {
    /// The most that the xattrs of one entry may take, so that its leaf fits in a chunk.
    pub const MAX_XATTR_BYTES: usize = 2 << 20;

    pub fn push(&mut self, keys: &HostKeys, entry: Entry, nodes: &mut Vec<Chunk>) {
        self.leaf_bytes += entry.weight();
        let ends = LEAF.ends(self.leaf.len() + 1, checksum(&entry.name), 0);
        self.leaf.push(entry);
        if ends || self.leaf_bytes >= LEAF_BYTES {
            self.end_leaf(keys, nodes);
        }
    }

    /// Returns the directory's top node.
    pub fn finish(mut self, keys: &HostKeys, nodes: &mut Vec<Chunk>) -> ChunkRef {
        if !self.leaf.is_empty() || self.branches.is_empty() {
            self.end_leaf(keys, nodes);
        }
        self.branches.finish(keys, nodes).expect("there is at least one leaf").node
    }

    fn end_leaf(&mut self, keys: &HostKeys, nodes: &mut Vec<Chunk>) {
        let children = self.leaf.iter().filter_map(Entry::chunk).collect();
        let leaf = Tag::Entries.encode(keys, children, &row::encode(&self.leaf));
        let first_name = self.leaf.drain(..).next().map(|entry| entry.name).unwrap_or_default();
        let branch = Branch { first_name, node: leaf.reference };
        nodes.push(leaf);
        self.leaf_bytes = 0;
        self.branches.push(keys, branch, nodes);
    }
}
