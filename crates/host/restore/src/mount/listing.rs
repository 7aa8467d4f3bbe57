//! Reading a folder from any position.

use std::collections::VecDeque;

use cairn_core::Result;
use cairn_format::{chunk::ChunkRef, tree::Entry};

use crate::read::{Depth, SnapshotPath, Step, Tree, Walk};

/// An open folder.
pub struct Listing {
    node: ChunkRef,
    walk: Option<Walk>,
    /// The entries that were walked but may be asked for again, and how many came before them.
    recent: VecDeque<Entry>,
    passed: u64,
}

impl Listing {
    pub fn new(node: ChunkRef) -> Self {
        Self { node, walk: None, recent: VecDeque::new(), passed: 0 }
    }

    /// The entry that has `index` others before it. Going back before `first_needed` starts afresh.
    pub async fn get(&mut self, tree: &Tree, index: u64, first_needed: u64) -> Result<Option<&Entry>> {
        if index < self.passed {
            (self.walk, self.recent, self.passed) = (None, VecDeque::new(), 0);
        }
        let walk = self
            .walk
            .get_or_insert_with(|| Walk::inside(tree, SnapshotPath::root(), self.node, Depth::Shallow));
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
