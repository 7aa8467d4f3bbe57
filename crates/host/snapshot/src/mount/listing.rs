//! Reading a folder from any position.

use std::collections::VecDeque;

use cairn_core::Result;
use cairn_format::{chunk::ChunkRef, tree::Entry};

use crate::{
    random::{Node, RandomReader},
    read::{Depth, SnapshotPath, Step, Walk},
};

/// An open folder.
pub struct Listing {
    node: ChunkRef,
    /// All its entries, if they are few.
    leaf: Option<Vec<Entry>>,
    walk: Option<Walk>,
    /// The entries that were walked but may be asked for again, and how many came before them.
    recent: VecDeque<Entry>,
    passed: u64,
}

impl Listing {
    pub fn new(node: ChunkRef) -> Self {
        Self { node, leaf: None, walk: None, recent: VecDeque::new(), passed: 0 }
    }

    /// The entry that has `index` others before it. Going back before `first_needed` starts afresh.
    pub async fn get(
        &mut self,
        reader: &RandomReader,
        index: u64,
        first_needed: u64,
    ) -> Result<Option<&Entry>> {
        if index < self.passed {
            (self.walk, self.recent, self.passed) = (None, VecDeque::new(), 0);
        }
        // Most folders have one leaf, which may have been read ahead.
        if self.walk.is_none()
            && self.leaf.is_none()
            && let Node::Leaf(entries) = reader.node(self.node).await?
        {
            self.leaf = Some(entries);
        }
        if let Some(entries) = &self.leaf {
            return Ok(entries.get(index as usize));
        }
        let begin = || Walk::inside(&reader.tree, SnapshotPath::root(), self.node, Depth::Shallow);
        let walk = self.walk.get_or_insert_with(begin);
        loop {
            while self.passed < first_needed && self.recent.pop_front().is_some() {
                self.passed += 1;
            }
            if index < self.passed + self.recent.len() as u64 {
                return Ok(self.recent.get((index - self.passed) as usize));
            }
            match walk.next().await {
                Ok(Some(Step::Entry(entry))) => self.recent.push_back(entry),
                Ok(None) => return Ok(None),
                Ok(Some(Step::LostEntries(error))) | Err(error) => {
                    // The walk has moved on, and asking again mustn't seem to succeed.
                    self.passed = u64::MAX;
                    return Err(error);
                }
                Ok(Some(_)) => {}
            }
        }
    }
}
