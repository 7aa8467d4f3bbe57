//! The listings of directories.

use std::{collections::VecDeque, mem};

use cairn_core::{ChunkId, Result, envelope::checksum, error};

use super::{
    Amendment, Entry, OldLeaf, Tag,
    levels::{Fanout, Levels, Link},
    row,
};
use crate::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::HostKeys,
};

/// A leaf takes about 100 bytes an entry.
const LEAF: Fanout = Fanout { least: 12, odds: 16, most: 128 };
/// Ends a leaf of heavy entries long before it outgrows a chunk.
const LEAF_BYTES: usize = 64 << 10;
/// Old leaves would pile up in a builder that is given none of their names.
const MOST_LEAVES_AHEAD: usize = 128;

/// One tree chunk of a directory. Names rise strictly, bytewise, within a node. Only a reader of several
/// nodes can see whether they also do from one node to the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DirectoryNode {
    Entries(Vec<Entry>),
    Branches(Vec<Branch>),
    /// A leaf whose entries take one more chunk to read.
    Amended(Amendment),
}

/// The part of a directory from `first_name` up to the next branch's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Branch {
    pub first_name: Vec<u8>,
    pub node: ChunkRef,
}

impl DirectoryNode {
    pub fn has_branches(chunk: &Chunk) -> bool {
        Tag::Branches.marks(chunk)
    }

    pub fn decode(chunk: &Chunk) -> Result<Self> {
        let node = if Self::has_branches(chunk) {
            let names: Vec<&[u8]> = Tag::Branches.decode(chunk)?;
            let valid = names.len() >= 2
                && names.len() == chunk.children.len()
                && names.is_sorted_by(|a, b| a < b)
                && names.iter().all(|name| row::is_safe_name(name))
                && chunk.children.iter().all(|child| child.kind == ChunkKind::Tree);
            let branch = |(name, &node): (&[u8], _)| Branch { first_name: name.to_vec(), node };
            valid.then(|| Self::Branches(names.into_iter().zip(&chunk.children).map(branch).collect()))
        } else if Tag::Amended.marks(chunk) {
            Amendment::of(chunk).map(Self::Amended)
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
    /// The old leaf whose names `leaf` is taking, and those after it.
    old: Option<OldLeaf>,
    ahead: VecDeque<OldLeaf>,
    /// If this is set, it gets the id and the entries of each leaf that is ended or kept.
    pub leaves: Option<Vec<(ChunkId, Vec<Entry>)>>,
}

impl DirectoryBuilder {
    /// The most that the xattrs of one entry may take, so that its leaf fits in a chunk.
    pub const MAX_XATTR_BYTES: usize = 2 << 20;

    /// Gives a leaf of the directory as it was last saved, before the names that it would hold. New leaves then end
    /// where the old ones did, and may be amendments of them. Leaves come in order, and any may be left out.
    pub fn follow(&mut self, old: OldLeaf) {
        self.ahead.drain(..self.ahead.len().saturating_sub(MOST_LEAVES_AHEAD));
        self.ahead.push_back(old);
    }

    pub fn push(&mut self, keys: &HostKeys, entry: Entry, nodes: &mut Vec<Chunk>) {
        let is_first = self.leaf.is_empty() && self.branches.is_empty();
        let reached = self.ahead.iter().take_while(|old| old.first_name <= entry.name).count();
        // Names before the first old leaf's belong to it too.
        let reached = if is_first { reached.max(1).min(self.ahead.len()) } else { reached };
        let old = self.ahead.drain(..reached).next_back();
        if let Some(old) = old {
            self.leave_old(keys, false, nodes);
            self.old = Some(old);
        }
        if self.leaf.len() >= LEAF.most || self.leaf_bytes >= LEAF_BYTES {
            self.cut_afresh(keys, nodes);
        }
        self.add(keys, entry, nodes);
        // The next entry may be long in coming, and many folders may be open.
        if self.leaf_bytes >= 2 * LEAF_BYTES {
            self.cut_afresh(keys, nodes);
        }
    }

    /// Like following a plain leaf and pushing all its `entries`, but it isn't encoded again. No later name may belong to it.
    pub fn keep(&mut self, keys: &HostKeys, old: OldLeaf, entries: Vec<Entry>, nodes: &mut Vec<Chunk>) {
        self.ahead.clear();
        self.leave_old(keys, false, nodes);
        if self.leaf.is_empty() {
            self.old = None;
            if let Some(leaves) = &mut self.leaves {
                leaves.push((old.node.id(), entries));
            }
            self.branches.push(keys, Branch { first_name: old.first_name, node: old.node.reference }, nodes);
        } else {
            self.old = Some(old);
            entries.into_iter().for_each(|entry| self.push(keys, entry, nodes));
        }
    }

    /// Like [`Self::keep`], for any leaf that hasn't been read. So the entries before it can't join it, however few they are.
    pub fn keep_unread(&mut self, keys: &HostKeys, leaf: Branch, nodes: &mut Vec<Chunk>) {
        self.end_last_leaf(keys, nodes);
        self.branches.push(keys, leaf, nodes);
    }

    /// Afterwards every entry so far is in a leaf.
    pub fn end_last_leaf(&mut self, keys: &HostKeys, nodes: &mut Vec<Chunk>) {
        self.ahead.clear();
        self.leave_old(keys, true, nodes);
        self.old = None;
    }

    /// Returns the directory's top node.
    pub fn finish(mut self, keys: &HostKeys, nodes: &mut Vec<Chunk>) -> ChunkRef {
        self.end_last_leaf(keys, nodes);
        if self.branches.is_empty() {
            self.end_leaf(keys, self.plain_leaf(keys), nodes);
        }
        self.branches.finish(keys, nodes).expect("there is at least one leaf").node
    }

    fn add(&mut self, keys: &HostKeys, entry: Entry, nodes: &mut Vec<Chunk>) {
        self.leaf_bytes += entry.weight();
        let ends = self.old.is_none()
            && (LEAF.ends(self.leaf.len() + 1, checksum(&entry.name), 0) || self.leaf_bytes >= LEAF_BYTES);
        self.leaf.push(entry);
        if ends {
            self.end_leaf(keys, self.plain_leaf(keys), nodes);
        }
    }

    /// Gives up the old leaf, and cuts the entries where their names say.
    fn cut_afresh(&mut self, keys: &HostKeys, nodes: &mut Vec<Chunk>) {
        (self.old, self.leaf_bytes) = (None, 0);
        mem::take(&mut self.leaf).into_iter().for_each(|entry| self.add(keys, entry, nodes));
    }

    /// Ends the leaf where the old one ended, unless it has shrunk to a few entries, which join the next.
    fn leave_old(&mut self, keys: &HostKeys, is_last: bool, nodes: &mut Vec<Chunk>) {
        if self.leaf.is_empty() {
            return;
        }
        let (plain, old) = (self.plain_leaf(keys), self.old.take());
        let amended = old.as_ref().and_then(|old| old.amend(keys, &self.leaf, &plain));
        let has_changed = old.is_some_and(|old| old.node.id() != plain.id());
        match amended {
            Some(amended) => self.end_leaf(keys, amended, nodes),
            None if has_changed && self.leaf.len() > LEAF.most / 2 => {
                self.cut_afresh(keys, nodes);
                self.leave_old(keys, is_last, nodes);
            }
            None if has_changed && !is_last && self.leaf.len() < LEAF.least / 2 => {}
            None => self.end_leaf(keys, plain, nodes),
        }
    }

    fn plain_leaf(&self, keys: &HostKeys) -> Chunk {
        Tag::Entries.encode(
            keys,
            self.leaf.iter().filter_map(Entry::chunk).collect(),
            &row::encode(&self.leaf),
        )
    }

    fn end_leaf(&mut self, keys: &HostKeys, leaf: Chunk, nodes: &mut Vec<Chunk>) {
        let first_name = self.leaf.first().map(|entry| entry.name.clone()).unwrap_or_default();
        match &mut self.leaves {
            Some(leaves) => leaves.push((leaf.id(), mem::take(&mut self.leaf))),
            None => self.leaf.clear(),
        }
        let branch = Branch { first_name, node: leaf.reference };
        nodes.push(leaf);
        self.leaf_bytes = 0;
        self.branches.push(keys, branch, nodes);
    }
}
