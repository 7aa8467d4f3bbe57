//! Reading a snapshot at random: one name, or one stretch of a file.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_core::Result;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    tree::{Content, Entry, Extent, Region},
};
use futures::future::try_join_all;

use super::cache::Cache;
use crate::read::{Tree, find};

/// Files are read in aligned blocks of this size, as the kernel's requests are too short to hide round trips.
const BLOCK_BYTES: u64 = 1 << 20;
const CACHED_BLOCKS: usize = 64;
/// The furthest that a file which is read from its start is read ahead.
const BLOCKS_AHEAD: u64 = 8;
/// Some 30 MB, and the listings of about 100,000 files.
const CACHED_NODES: usize = 4096;

pub struct Browser {
    pub tree: Tree,
    nodes: Cache<ChunkRef, Chunk>,
    blocks: Cache<(Option<ChunkRef>, u64, u64), Bytes>,
}

impl Browser {
    pub fn new(tree: Tree) -> Arc<Self> {
        Arc::new(Self { tree, nodes: Cache::new(CACHED_NODES), blocks: Cache::new(CACHED_BLOCKS) })
    }

    pub async fn find(&self, listing: ChunkRef, name: &[u8]) -> Result<Option<Entry>> {
        find(listing, name, |node| self.node(node)).await
    }

    /// Less than `len` bytes only at the file's end.
    pub async fn read(self: &Arc<Self>, content: &Content, offset: u64, len: u32) -> Result<Vec<u8>> {
        let wanted = offset.min(content.size())..offset.saturating_add(len.into()).min(content.size());
        let file = match content {
            Content::Inline(bytes) => return Ok(bytes[wanted.start as usize..wanted.end as usize].to_vec()),
            Content::Extent(file) => *file,
        };
        let numbers = wanted.start / BLOCK_BYTES..wanted.end.div_ceil(BLOCK_BYTES);
        let blocks: Vec<_> = numbers.clone().map(|number| self.block(file, number)).collect();
        // A reader that crosses into a block is most likely going on. One that jumps about seldom does.
        if wanted.start > 0 && (wanted.start.is_multiple_of(BLOCK_BYTES) || blocks.len() > 1) {
            let ahead = numbers.end..file.len.div_ceil(BLOCK_BYTES).min(numbers.end + BLOCKS_AHEAD);
            ahead.for_each(|number| drop(self.block(file, number)));
        }
        let mut bytes = vec![0; (wanted.end - wanted.start) as usize];
        for (number, block) in numbers.zip(try_join_all(blocks).await?) {
            copy_overlap(&block, number * BLOCK_BYTES, &mut bytes, wanted.start);
        }
        Ok(bytes)
    }

    pub fn node(&self, node: ChunkRef) -> impl Future<Output = Result<Chunk>> + use<> {
        self.nodes.get(node, || {
            let tree = self.tree.clone();
            self.tree.env.spawn(async move { tree.reader.read_one(&tree.keys, node).await })
        })
    }

    fn block(self: &Arc<Self>, file: Extent, number: u64) -> impl Future<Output = Result<Bytes>> + use<> {
        let range = number * BLOCK_BYTES..file.len.min((number + 1) * BLOCK_BYTES);
        self.blocks
            .get((file.chunk, file.len, number), || self.tree.env.spawn(self.clone().read_range(file, range)))
    }

    async fn read_range(self: Arc<Self>, file: Extent, range: Range<u64>) -> Result<Bytes> {
        // Each extent comes with its offset in the file.
        let (mut unopened, mut pieces) = (vec![(0, Region::from(file))], Vec::new());
        while let Some((mut offset, extent)) = unopened.pop() {
            match extent.node() {
                None => pieces.extend(extent.chunk.is_some().then_some((offset, extent))),
                Some(node) => {
                    for part in extent.parts(&self.node(node).await?)? {
                        let end = offset + part.len;
                        unopened.extend((offset < range.end && end > range.start).then_some((offset, part)));
                        offset = end;
                    }
                }
            }
        }
        let wanted: Vec<_> = pieces.iter().flat_map(|(_, piece)| piece.chunks()).collect();
        let mut chunks = self.tree.read(&wanted).await?.into_iter();
        let mut bytes = vec![0; (range.end - range.start) as usize];
        for (offset, piece) in &pieces {
            copy_overlap(&piece.bytes(&self.tree.keys, &mut chunks)?, *offset, &mut bytes, range.start);
        }
        Ok(bytes.into())
    }
}

/// Copies what two stretches of a file have in common, given where each starts.
fn copy_overlap(from: &[u8], from_start: u64, to: &mut [u8], to_start: u64) {
    let start = from_start.max(to_start);
    let (from, to) = (&from[(start - from_start) as usize..], &mut to[(start - to_start) as usize..]);
    let len = from.len().min(to.len());
    to[..len].copy_from_slice(&from[..len]);
}
