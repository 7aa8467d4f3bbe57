//! Lets a guided look pass over the leaves of a large folder without reading them.
//!
//! No source of changes tells which name of a folder is new, or which leaf has a changed inode. So the file cache has an *outline*
//! of each node above leaves, with a [`Sketch`] of each leaf. That depends on the node alone, so it may be missing but is never
//! stale. See `journal/outlines.md`.

use cairn_content::store::ParentSnapshot;
use cairn_core::{ChunkId, envelope};
use cairn_format::{
    chunk::{Chunk, ChunkKind},
    tree::{Entry, Kind},
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::neighbours::may_be_replaced;

/// Raise this when sketches are made otherwise.
const VERSION: u8 = 1;

/// All that a guide needs to know of a leaf whose entries have stamps, and are no folders.
#[derive(Serialize, Deserialize)]
pub struct Sketch {
    names: [u8; 16],
    pub files: Vec<Sketched>,
}

/// An entry that is no folder.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sketched {
    pub inode: u64,
    /// Of what a spot check would read.
    pub size: u64,
    pub may_have_patches: bool,
}

impl Sketched {
    pub fn of(entry: &Entry, inode: u64) -> Self {
        let size = if let Kind::File(content) = &entry.kind { content.size() } else { 0 };
        Self { inode, size, may_have_patches: entry.chunk().is_some_and(|top| top.kind == ChunkKind::Tree) }
    }
}

impl Sketch {
    fn of(entries: &[Entry]) -> Option<Self> {
        // A new dump is compared with its neighbours, which the walk must have read.
        if 2 * entries.iter().filter(|entry| may_be_replaced(entry)).count() >= entries.len() {
            return None;
        }
        let sketch = |entry: &Entry| match entry.kind {
            Kind::Directory(_) => None,
            _ => Some(Sketched::of(entry, entry.stamp?.inode)),
        };
        let files = entries.iter().map(sketch).collect::<Option<_>>()?;
        Some(Self { names: hash_of(entries.iter().map(|entry| &entry.name[..])), files })
    }

    pub fn has_names<'n>(&self, names: impl Iterator<Item = &'n [u8]>) -> bool {
        hash_of(names) == self.names
    }
}

fn hash_of<'n>(names: impl Iterator<Item = &'n [u8]>) -> [u8; 16] {
    let mut all = Vec::with_capacity(2048);
    for name in names {
        all.extend_from_slice(name);
        all.push(b'/');
    }
    *blake3::hash(&all).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// The sketches of a node's children, in order and without end.
pub fn sketches_below(
    parent: &ParentSnapshot,
    node: ChunkId,
) -> impl Iterator<Item = Option<Sketch>> + use<> {
    let decode = |note: &[u8]| envelope::decode::<Vec<_>>(note.strip_prefix(&[VERSION])?, "an outline").ok();
    let outline = parent.note(node).and_then(|note| decode(&note));
    outline.into_iter().flatten().chain(std::iter::repeat_with(|| None))
}

/// The sketches of one folder's leaves, until the nodes above them are built.
#[derive(Default)]
pub struct Outliner(FxHashMap<ChunkId, Sketch>);

impl Outliner {
    pub fn add(&mut self, leaf: ChunkId, sketch: Sketch) {
        self.0.insert(leaf, sketch);
    }

    pub fn sketch(&mut self, leaf: ChunkId, entries: &[Entry]) {
        self.0.extend(Sketch::of(entries).map(|sketch| (leaf, sketch)));
    }

    /// `None` if none of the node's children has a sketch.
    pub fn outline(&mut self, node: &Chunk) -> Option<Vec<u8>> {
        let sketches = Vec::from_iter(node.children.iter().map(|child| self.0.remove(&child.id)));
        sketches.iter().any(Option::is_some).then(|| envelope::encode(&(VERSION, sketches)))
    }
}
