//! Reads ahead across small files, which a backup has stored side by side. Without this, copying a tree from a mount
//! would wait for the index and a disk once for each file. See `journal/ways-of-reading.md`.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use cairn_core::Result;
use cairn_format::{
    chunk::ChunkRef,
    tree::{Branch, DirectoryNode, Entry, Extent, Kind, Region},
};

use super::{LEAST_WEIGHT, RandomReader, key_of, lists::Slice};

/// A longer file has a read-ahead of its own.
const SMALL_FILE_BYTES: u64 = 1 << 20;
/// Each small file that is read allows so many times its size to be read ahead, and so bounds what can be wasted.
const CREDIT_FACTOR: u64 = 3;
const MOST_CREDIT_BYTES: u64 = 8 << 20;

pub enum Node {
    Leaf(Vec<Entry>),
    Branches(Vec<Branch>),
}

impl RandomReader {
    /// A node of a folder's listing, through the cache.
    pub async fn node(&self, node: ChunkRef) -> Result<Node> {
        Ok(match DirectoryNode::decode(&self.listing(node).await?)? {
            DirectoryNode::Entries(entries) => Node::Leaf(entries),
            DirectoryNode::Amended(leaf) => Node::Leaf(leaf.apply(&self.listing(leaf.base()).await?)?),
            DirectoryNode::Branches(branches) => Node::Branches(branches),
        })
    }

    /// The start of `file` is about to be read. If nobody has fetched it, those after it in its `folder` are fetched too.
    /// A failure is left for the read that needs those bytes.
    pub fn note_opening(self: &Arc<Self>, folder: ChunkRef, file: &Entry) {
        let Some(extent) = small_content(file) else { return };
        let earn =
            |credit| Some(MOST_CREDIT_BYTES.min(credit + CREDIT_FACTOR * extent.len.max(LEAST_WEIGHT)));
        let is_first = self.credit_bytes.fetch_update(Relaxed, Relaxed, earn) == Ok(0);
        if !is_first && !self.is_cached(extent) {
            self.read_leaf_ahead(folder, Some(file.name.clone()));
        }
    }

    fn is_cached(&self, file: Extent) -> bool {
        let key = key_of(&file.into());
        self.contents.lock().peek(&key).is_some() || self.lists.lock().peek(&key).is_some()
    }

    fn spend(&self, bytes: u64) -> bool {
        self.credit_bytes
            .fetch_update(Relaxed, Relaxed, |credit| credit.checked_sub(bytes.max(LEAST_WEIGHT)))
            .is_ok()
    }

    /// Fetches what one leaf of a listing has `after` a name, or else its first leaf, and goes on into its folders.
    fn read_leaf_ahead(self: &Arc<Self>, mut node: ChunkRef, after: Option<Vec<u8>>) {
        let Ok(turn) = self.ahead_tasks.clone().try_acquire_owned() else { return };
        let (reader, after) = (self.clone(), after.unwrap_or_default());
        let task = async move {
            let _turn = turn;
            while let Ok(found) = reader.node(node).await {
                match found {
                    Node::Branches(branches) => {
                        node = Branch::holding(&branches, &after).unwrap_or(&branches[0]).node
                    }
                    Node::Leaf(entries) => {
                        return reader.fetch_entries(entries.iter().filter(|it| it.name > after));
                    }
                }
            }
        };
        self.tree.env.spawn(task).detach();
    }

    fn fetch_entries<'a>(self: &Arc<Self>, entries: impl Iterator<Item = &'a Entry>) {
        let mut slices = Vec::new();
        for entry in entries {
            if let Kind::Directory(listing) = entry.kind {
                let is_new = self.listings.lock().peek(&listing).is_none();
                if is_new && self.spend(0) {
                    self.read_leaf_ahead(listing, None);
                }
            } else if let Some(file) = small_content(entry).filter(|&file| !self.is_cached(file)) {
                let source = Region::from(file);
                if !self.spend(file.len) {
                    break;
                } else if source.node().is_some() {
                    self.read_ahead(file, 0..file.len);
                } else {
                    slices.push(Slice { start: 0, source, within_source: 0..0, list: None });
                }
            }
        }
        self.start_reads(slices, false);
    }
}

fn small_content(file: &Entry) -> Option<Extent> {
    file.kind.extent().filter(|extent| extent.chunk.is_some() && extent.len <= SMALL_FILE_BYTES)
}
