//! The children of the trees that the last round visited, so that the next needn't find and read them again.
//!
//! A tree's id covers its children, so a list that was verified once stays true. Lists are only ever a saving:
//! one that is missing, rotten or cut short is read from its pack.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use cairn_core::ChunkId;
use cairn_env::sorter::{Record, Sorter};
use cairn_format::chunk::ChunkKind;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

use crate::records::TreeId;

/// Makes a line 128 bytes, which holds a small folder.
const LINE_WORDS: usize = 11;
const TREE_ID_WORDS: usize = size_of::<TreeId>() / size_of::<u64>();

/// What marking needs of a tree.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Children {
    /// The prefixes of its data chunks.
    pub marks: Vec<u64>,
    pub trees: Vec<TreeId>,
}

/// A piece of a tree's list: a word with both counts, then the marks, then the subtrees.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, FromBytes, IntoBytes, Immutable,
)]
#[repr(C)]
pub struct Line {
    tree: TreeId,
    number: u64,
    words: [u64; LINE_WORDS],
}

impl Record for Line {
    fn key(&self) -> u64 {
        self.tree.key()
    }
}

impl Children {
    pub fn of(listed: Vec<(ChunkKind, ChunkId)>) -> Self {
        let mut children = Self { marks: Vec::with_capacity(listed.len()), trees: Vec::new() };
        for (kind, child) in listed {
            match kind {
                ChunkKind::Data => children.marks.push(child.prefix()),
                ChunkKind::Tree => children.trees.push(child.0),
            }
        }
        children
    }

    pub fn write(&self, tree: TreeId, lines: &mut Vec<Line>) {
        let mut words = vec![(self.marks.len() as u64) << 32 | self.trees.len() as u64];
        words.extend(&self.marks);
        words.extend(self.trees.iter().flat_map(|&tree| -> [u64; TREE_ID_WORDS] { transmute!(tree) }));
        words.resize(words.len().next_multiple_of(LINE_WORDS), 0);
        lines.extend((0..).zip(words.as_chunks().0).map(|(number, &words)| Line { tree, number, words }));
    }

    /// From one tree's lines, in order. `None` unless all are there.
    fn read(lines: &[Line]) -> Option<Self> {
        let words: Vec<u64> = lines.iter().flat_map(|line| line.words).collect();
        let (&counts, rest) = words.split_first()?;
        let (marks, rest) = rest.split_at_checked((counts >> 32) as usize)?;
        let trees = rest.as_chunks::<TREE_ID_WORDS>().0.get(..counts as u32 as usize)?;
        (0..).zip(lines).all(|(number, line)| line.number == number).then(|| Self {
            marks: marks.to_vec(),
            trees: trees.iter().map(|&tree| transmute!(tree)).collect(),
        })
    }
}

/// A share's lists, for the trees whose ids it owns. Every method may wait for the disk.
#[derive(Default)]
pub struct Memory {
    earlier: Option<Arc<Sorter<Line>>>,
    /// Gets only what this round visits, so the lists of dead trees drop out.
    next: Mutex<Option<Sorter<Line>>>,
    is_complete: AtomicBool,
}

impl Memory {
    pub fn new(earlier: Option<Arc<Sorter<Line>>>, next: Sorter<Line>) -> Self {
        Self { earlier, next: Some(next).into(), is_complete: false.into() }
    }

    /// The children of those of the sorted `trees` that the last round visited, in the same order.
    pub fn recall(&self, trees: &[TreeId]) -> Vec<(TreeId, Children)> {
        let Some(earlier) = &self.earlier else { return Vec::new() };
        let mut lines = earlier.find(&trees.iter().map(Record::key).collect::<Vec<_>>()).unwrap_or_default();
        lines.retain(|line| trees.binary_search(&line.tree).is_ok());
        self.note(&lines);
        let lists = lines.chunk_by(|a, b| a.tree == b.tree);
        lists.filter_map(|list| Some((list[0].tree, Children::read(list)?))).collect()
    }

    /// If the disk refuses them, the round goes on and leaves nothing for the next.
    pub fn note(&self, lines: &[Line]) {
        self.next.lock().take_if(|next| next.add(lines).is_err());
    }

    /// For a run that resumes, and so won't visit every tree.
    pub fn abandon(&self) {
        self.next.lock().take();
    }

    pub fn note_mark_ended(&self) {
        self.is_complete.store(true, Relaxed);
    }

    /// What the next round may recall. Half a mark's lists don't replace those of a whole one.
    pub fn keep_for_next_run(&self) -> Option<Arc<Sorter<Line>>> {
        let is_better = self.earlier.is_none() || self.is_complete.load(Relaxed);
        self.next.lock().take().filter(|_| is_better).map(|mut next| Arc::new(next.take()))
    }
}

#[cfg(test)]
mod tests {
    use cairn_env::OsDisk;
    use proptest::{collection::btree_map, prelude::*, sample::Index};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        /// The ids share a prefix. One line is lost, and with it exactly one list.
        #[test]
        fn a_list_is_recalled_whole_or_not_at_all(
            lists in btree_map(any::<u8>(), any::<(Vec<u64>, Vec<TreeId>)>(), 1..20),
            lost: Index,
        ) {
            let folder = tempfile::tempdir().unwrap();
            let set = |name: &str| Sorter::new(OsDisk::at(folder.path()).unwrap(), name.into(), 10_000);
            let id = |last| std::array::from_fn(|at| if at == 31 { last } else { 7 });
            let mut lists: Vec<(TreeId, _)> =
                lists.into_iter().map(|(last, (marks, trees))| (id(last), Children { marks, trees })).collect();
            let (asked, mut lines) = (lists.iter().skip(1).map(|list| list.0).collect::<Vec<_>>(), Vec::new());
            lists.iter().for_each(|(tree, children)| children.write(*tree, &mut lines));
            let lost = lines.remove(lost.index(lines.len())).tree;
            lists.retain(|(tree, _)| *tree != lost && asked.contains(tree));

            let first = Memory::new(None, set("first"));
            first.note(&lines);
            let second = Memory::new(first.keep_for_next_run(), set("second"));
            assert_eq!(second.recall(&asked), lists);
            second.note_mark_ended();
            assert_eq!(Memory::new(second.keep_for_next_run(), set("third")).recall(&asked), lists);
        }
    }
}
