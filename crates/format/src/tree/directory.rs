//! The listings of directories.

use crate::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::HostKeys,
};
use cairn_core::{ChunkId, Result, envelope::checksum, error};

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
        self.push_beside(keys, entry, &|_| true, nodes);
    }

    /// For a directory that was saved before. A leaf that isn't `unchanged` is cut into short ones, since names that
    /// changed once tend to change again. The same entries give the same short leaves the next time.
    pub fn push_beside(
        &mut self,
        keys: &HostKeys,
        entry: Entry,
        unchanged: &dyn Fn(&ChunkId) -> bool,
        nodes: &mut Vec<Chunk>,
    ) {
        self.leaf_bytes += entry.weight();
        let ends = LEAF.ends(self.leaf.len() + 1, checksum(&entry.name), 0);
        self.leaf.push(entry);
        if ends || self.leaf_bytes >= LEAF_BYTES {
            self.end_leaf(keys, unchanged, nodes);
        }
    }

    /// Returns the directory's top node.
    pub fn finish(self, keys: &HostKeys, nodes: &mut Vec<Chunk>) -> ChunkRef {
        self.finish_beside(keys, &|_| true, nodes)
    }

    /// See [`Self::push_beside`].
    pub fn finish_beside(
        mut self,
        keys: &HostKeys,
        unchanged: &dyn Fn(&ChunkId) -> bool,
        nodes: &mut Vec<Chunk>,
    ) -> ChunkRef {
        if !self.leaf.is_empty() || self.branches.is_empty() {
            let is_small = self.branches.is_empty() && self.leaf.len() < knob("SMALL");
            self.end_leaf(keys, &|id| is_small || unchanged(id), nodes);
        }
        self.branches.finish(keys, nodes).expect("there is at least one leaf").node
    }

    fn end_leaf(&mut self, keys: &HostKeys, unchanged: &dyn Fn(&ChunkId) -> bool, nodes: &mut Vec<Chunk>) {
        let whole = leaf(keys, &self.leaf);
        let short = Fanout { least: knob("LEAST"), odds: knob("ODDS") as u32, most: knob("MOST") };
        let mut add = |leaf: Chunk, first: Option<&Entry>| {
            let first_name = first.map(|entry| entry.name.clone()).unwrap_or_default();
            let branch = Branch { first_name, node: leaf.reference };
            nodes.push(leaf);
            self.branches.push(keys, branch, nodes);
        };
        let mut rest = &self.leaf[..];
        if rest.is_empty() || unchanged(&whole.id()) {
            add(whole, rest.first());
        } else {
            while !rest.is_empty() {
                let hash = |entry: &Entry| match knob("INODE") {
                    1 => checksum(&entry.stamp.unwrap().inode.to_le_bytes()),
                    _ => checksum(&entry.name),
                };
                let len = (1..=rest.len().saturating_sub(knob("TAIL")))
                    .find(|&len| short.ends(len, hash(&rest[len - 1]), 0))
                    .unwrap_or(rest.len());
                add(leaf(keys, &rest[..len]), rest.first());
                rest = &rest[len..];
            }
        }
        self.leaf.clear();
        self.leaf_bytes = 0;
    }
}

fn knob(name: &str) -> usize {
    let defaults = [("SMALL", 24), ("LEAST", 3), ("ODDS", 4), ("MOST", 16), ("TAIL", 2), ("INODE", 0)];
    let default = defaults.into_iter().find(|(known, _)| *known == name).unwrap().1;
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

fn leaf(keys: &HostKeys, entries: &[Entry]) -> Chunk {
    Tag::Entries.encode(keys, entries.iter().filter_map(Entry::chunk).collect(), &row::encode(entries))
}
