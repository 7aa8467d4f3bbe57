//! Finds a stored name that differs from a new one only in its numbers, such as yesterday's dump.

use std::collections::VecDeque;

use cairn_content::similar_names::without_digits;
use cairn_format::{
    chunk::ChunkKind,
    tree::{Entry, Kind},
};

/// A smaller file is found by the ids of its chunks.
const LARGE_BYTES: u64 = 256 << 10;
/// Enough for one night's dumps, if their names begin with the date.
const NEIGHBOURS: usize = 32;

/// The last folders and large files that the walk has passed in a stored directory, without their xattrs.
#[derive(Default)]
pub struct Neighbours(VecDeque<Entry>);

impl Neighbours {
    pub fn note(&mut self, entry: &Entry) {
        if may_be_replaced(entry) {
            self.0.drain(..self.0.len().saturating_sub(NEIGHBOURS - 1));
            self.0.push_back(Entry { xattrs: Vec::new(), ..entry.clone() });
        }
    }

    /// `next` is the stored entry that follows `name`.
    pub fn like(&self, name: &[u8], next: Option<&Entry>) -> Option<Box<Entry>> {
        let mut entries = self.0.iter().rev().chain(next.filter(|next| may_be_replaced(next)));
        let found = entries.find(|entry| without_digits(&entry.name).eq(without_digits(name)))?;
        Some(Box::new(Entry { xattrs: Vec::new(), ..found.clone() }))
    }
}

pub fn may_be_replaced(entry: &Entry) -> bool {
    let is_large = entry.size() > LARGE_BYTES && entry.chunk().is_some_and(|top| top.kind == ChunkKind::Tree);
    is_large || matches!(entry.kind, Kind::Directory(_))
}
