//! Reads stored directories beside the walk: the parent snapshot's in the first look, and in each later look
//! those that the look before it built.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    vec,
};

use cairn_content::{
    stages::Stages,
    store::cache::{Block, FileCache},
};
use cairn_core::ChunkId;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    tree::{Branch, DirectoryNode, Entry, OldLeaf},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{
    assembly::LatelyRead,
    moment::Moment,
    neighbours::Neighbours,
    outline::{Sketch, sketches_below},
    shelf::{Shelf, Shelved},
};

/// How much of its new nodes a pass keeps in memory, with a file cache and without one. A megabyte lists some
/// 7,000 files.
const KEPT_BYTES: usize = 2 << 20;
const KEPT_BYTES_WITHOUT_CACHE: usize = 64 << 20;
/// More than one run of names can span. Only a folder that has lost most of its names passes more.
const MOST_LEAVES: usize = 64;
/// A leaf that large xattrs have made longer than this isn't kept to be amended.
const MOST_LEAF_BYTES: usize = 128 << 10;

/// Where the nodes of stored directories are found.
pub struct OldTrees<'a> {
    stages: &'a Stages<'a>,
    /// The cluster can't give back a new node until its pack is full.
    new: Mutex<NewNodes>,
    outlines: Mutex<Block>,
    is_first_look: bool,
    has_lost_node: AtomicBool,
    /// For the entries that have been read and not yet taken.
    pub shelf: Arc<Shelf>,
}

#[derive(Default)]
struct NewNodes {
    nodes: FxHashMap<ChunkId, Chunk>,
    bytes: usize,
    has_overflowed: bool,
}

impl<'a> OldTrees<'a> {
    pub fn new(stages: &'a Stages<'a>) -> Self {
        Self {
            stages,
            new: Mutex::default(),
            outlines: Mutex::default(),
            is_first_look: true,
            has_lost_node: false.into(),
            shelf: Shelf::new(stages.parent.cache.map(FileCache::folder)),
        }
    }

    pub fn keep(&self, nodes: &[Chunk]) {
        let room = if self.stages.parent.cache.is_some() { KEPT_BYTES } else { KEPT_BYTES_WITHOUT_CACHE };
        for node in nodes.iter().filter(|_| !self.stages.only_counts()) {
            let mut new = self.new.lock();
            new.has_overflowed |= new.bytes > room;
            if !new.has_overflowed && new.nodes.insert(node.id(), node.clone()).is_none() {
                new.bytes += size_of::<Chunk>() + node.content.len() + size_of_val(&node.children[..]);
            }
        }
    }

    pub fn keep_outline(&self, node: ChunkId, outline: Vec<u8>, is_new: bool) {
        let parent = self.stages.parent;
        if let Some(cache) = parent.cache.filter(|_| is_new || parent.note(node).is_none()) {
            let mut block = self.outlines.lock();
            block.push_note(node, outline.into());
            if block.is_full() {
                cache.append(&mut block);
            }
        }
    }

    /// Call this at the end of each look.
    pub fn save_outlines(&self) {
        self.stages.parent.cache.inspect(|cache| cache.append(&mut self.outlines.lock()));
    }

    pub fn begin_later_look(&mut self) {
        self.is_first_look = false;
        if self.stages.parent.cache.is_some() && self.new.get_mut().has_overflowed {
            self.stages.parent.reload_cache();
            self.new = Mutex::default();
        }
    }

    /// Whether this look is worthless, as it couldn't read what the one before had built.
    pub fn has_lost_node(&self) -> bool {
        self.has_lost_node.load(Relaxed)
    }

    pub fn chunk(&self, reference: ChunkRef) -> Option<Chunk> {
        let new = || self.new.lock().nodes.get(&reference.id).cloned();
        match self.is_first_look {
            true => self.stages.parent.old_node(reference),
            false if self.has_lost_node() => None,
            false => new().or_else(|| self.stages.parent.old_node(reference)),
        }
    }

    fn node(&self, reference: ChunkRef) -> Option<OldNode> {
        let node = self.chunk(reference).and_then(|node| {
            let (entries, base) = match DirectoryNode::decode(&node).ok()? {
                DirectoryNode::Branches(branches) => return Some(OldNode::Branches(branches)),
                DirectoryNode::Entries(entries) => (entries, None),
                DirectoryNode::Amended(leaf) => {
                    let base = self.chunk(leaf.base())?;
                    (leaf.apply(&base).ok()?, Some(base))
                }
            };
            self.stages.report.observer.counters().leaves_read.fetch_add(1, Relaxed);
            let first_name = entries.first().map(|entry| entry.name.clone()).unwrap_or_default();
            let old = OldLeaf { first_name, node, base, now: Moment::now().time() };
            Some(OldNode::Leaf(Box::new(WholeLeaf { entries, old })))
        });
        if node.is_none() && !self.is_first_look {
            self.has_lost_node.store(true, Relaxed);
        }
        node
    }

    /// A base refers to chunks that the walk never looks at, so a parent that may have lost some gives none (rule 18).
    fn may_build_on(&self, leaf: &OldLeaf) -> bool {
        let bytes: usize = leaf.base.iter().chain([&leaf.node]).map(|node| node.content.len()).sum();
        bytes <= MOST_LEAF_BYTES && self.stages.parent.parent.is_none_or(|parent| parent.is_whole)
    }

    /// Its id, if the node needn't be stored again.
    fn reusable(&self, node: ChunkRef) -> Option<ChunkId> {
        if self.is_first_look { self.stages.parent.reusable(vec![node]).next() } else { Some(node.id) }
    }
}

enum OldNode {
    Branches(Vec<Branch>),
    Leaf(Box<WholeLeaf>),
}

/// A plain leaf that the new tree may refer to again, and its entries.
pub struct WholeLeaf {
    pub entries: Vec<Entry>,
    pub old: OldLeaf,
}

/// One stored directory, read once in the order of its names. What can't be read seems absent.
pub struct OldListing {
    /// The nodes still to read, the next one last.
    nodes: Vec<(Branch, Option<Sketch>)>,
    wants_sketches: bool,
    /// The next leaf, while none of its entries has been taken.
    whole: Option<Box<WholeLeaf>>,
    leaf: vec::IntoIter<Shelved>,
    lately_read: LatelyRead,
    passed: Neighbours,
    /// Some node couldn't be read.
    pub has_gap: bool,
}

impl OldListing {
    pub fn new(top: Option<ChunkRef>) -> Self {
        let (whole, leaf, lately_read, passed) = Default::default();
        let nodes = Vec::from_iter(top.map(|node| (Branch { first_name: Vec::new(), node }, None)));
        Self { nodes, wants_sketches: false, whole, leaf, lately_read, passed, has_gap: false }
    }

    pub fn with_sketches(self, wants_sketches: bool) -> Self {
        Self { wants_sketches, ..self }
    }

    fn is_between_leaves(&self) -> bool {
        self.whole.is_none() && self.leaf.len() == 0
    }

    /// `None` if no node is left.
    fn read_node(&mut self, trees: &OldTrees) -> Option<()> {
        let reference = self.nodes.pop()?.0.node;
        match trees.node(reference) {
            Some(OldNode::Leaf(leaf)) => {
                let WholeLeaf { entries, old } = &*leaf;
                match old.base.is_none() && !entries.is_empty() && trees.may_build_on(old) {
                    true => self.whole = Some(leaf),
                    false => self.take_apart(trees, *leaf),
                }
            }
            Some(OldNode::Branches(branches)) => {
                let mut sketches =
                    self.wants_sketches.then(|| sketches_below(trees.stages.parent, reference.id));
                let first = self.nodes.len();
                self.nodes.extend(
                    branches.into_iter().map(|it| (it, sketches.as_mut().and_then(|all| all.next()?))),
                );
                self.nodes[first..].reverse();
                self.lately_read.reusable_branches.extend(trees.reusable(reference));
            }
            None => self.has_gap = true,
        }
        Some(())
    }

    /// The sketch of the next leaf if that hasn't been read, and the name at which the leaf after it begins.
    pub fn peek_sketch(&mut self, trees: &OldTrees) -> Option<(&Sketch, Option<&[u8]>)> {
        while self.is_between_leaves() && self.nodes.last()?.1.is_none() {
            self.read_node(trees)?;
        }
        let ((_, sketch), later) = self.nodes.split_last().filter(|_| self.is_between_leaves())?;
        Some((sketch.as_ref()?, later.last().map(|(next, _)| &next.first_name[..])))
    }

    /// Call it after [`Self::peek_sketch`].
    pub fn take_unread(&mut self) -> Option<(Branch, Sketch)> {
        self.nodes.pop().and_then(|(leaf, sketch)| Some((leaf, sketch?)))
    }

    pub fn has_more(&mut self, trees: &OldTrees) -> bool {
        self.peek_sketch(trees).is_some() || !self.is_between_leaves()
    }

    pub fn peek(&mut self, trees: &OldTrees) -> Option<&[u8]> {
        while self.is_between_leaves() {
            self.read_node(trees)?;
        }
        Some(
            &self
                .whole
                .as_ref()
                .map_or_else(|| &self.leaf.as_slice()[0].bare, |whole| &whole.entries[0])
                .name,
        )
    }

    fn take_apart(&mut self, trees: &OldTrees, WholeLeaf { entries, old }: WholeLeaf) {
        self.leaf =
            Vec::from_iter(entries.into_iter().map(|entry| trees.shelf.keep_entry(entry))).into_iter();
        let LatelyRead { leaves, reusable, .. } = &mut self.lately_read;
        reusable.extend(trees.reusable(old.node.reference));
        leaves.drain(..leaves.len().saturating_sub(MOST_LEAVES));
        leaves.extend(Some(old).filter(|old| trees.may_build_on(old)));
    }

    /// Like [`Self::peek`], and that entry is then the first of `leaf`.
    fn peek_singly(&mut self, trees: &OldTrees) -> Option<&[u8]> {
        self.peek(trees)?;
        self.whole.take().into_iter().for_each(|whole| self.take_apart(trees, *whole));
        self.peek(trees)
    }

    /// The entries of the next leaf if it can be taken whole, and the name at which the leaf after it begins.
    pub fn peek_whole(&mut self, trees: &OldTrees) -> Option<(&[Entry], Option<&[u8]>)> {
        self.peek(trees)?;
        Some((&self.whole.as_ref()?.entries, self.nodes.last().map(|(next, _)| &next.first_name[..])))
    }

    pub fn take_whole(&mut self) -> Option<Box<WholeLeaf>> {
        let whole = self.whole.take()?;
        whole.entries.iter().filter(|_| !self.nodes.is_empty()).for_each(|entry| self.passed.note(entry));
        Some(whole)
    }

    pub fn pop(&mut self, trees: &OldTrees) -> Option<Entry> {
        self.peek_singly(trees)?;
        self.leaf.next().map(Shelved::take)
    }

    /// Skips the entries before `name`, and takes its own.
    pub fn take(&mut self, trees: &OldTrees, name: &[u8]) -> Option<Entry> {
        while self.peek_singly(trees)? < name {
            self.passed.note(&self.leaf.next()?.take());
        }
        (self.peek(trees)? == name).then(|| self.pop(trees))?.inspect(|entry| self.passed.note(entry))
    }

    /// For a name that [`Self::take`] has just missed: a folder or large file nearby whose name is like it.
    pub fn similar(&mut self, name: &[u8]) -> Option<Box<Entry>> {
        self.passed.like(name, self.leaf.as_slice().first().map(|entry| &entry.bare))
    }

    pub fn take_lately_read(&mut self) -> LatelyRead {
        mem::take(&mut self.lately_read)
    }
}
