//! One thread's new chunks, gathered into batches for the store.

use std::mem;

use cairn_client::Offer;
use cairn_core::ChunkId;
use cairn_format::chunk::Chunk;

use super::{cache::Block, pass::Pass};

/// A batch is one lookup, and then one piece of work for a core.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_CHUNKS: usize = 2048;

/// What is left goes out when this is dropped.
pub struct Outbox<'a> {
    pass: &'a Pass<'a>,
    offers: Vec<Offer>,
    offered_bytes: usize,
    block: Block,
}

impl<'a> Outbox<'a> {
    pub fn new(pass: &'a Pass<'a>) -> Self {
        Self { pass, offers: Vec::new(), offered_bytes: 0, block: Block::default() }
    }

    pub fn push(&mut self, offer: Offer) {
        self.offered_bytes += offer.chunk.content.len() + size_of_val(&offer.chunk.children[..]);
        self.offers.push(offer);
        if self.offered_bytes >= BATCH_BYTES || self.offers.len() >= BATCH_CHUNKS {
            self.send();
        }
    }

    /// Stores and caches the tree chunks that the parent doesn't have already.
    pub fn push_nodes(&mut self, nodes: Vec<Chunk>, is_reusable: impl Fn(&ChunkId) -> bool) {
        for node in nodes.into_iter().filter(|node| !is_reusable(&node.id())) {
            if let Some(cache) = self.pass.cache {
                self.block.push(&node);
                if self.block.is_full() {
                    cache.append(&mut self.block);
                }
            }
            self.push(node.into());
        }
    }

    fn send(&mut self) {
        let offers = mem::take(&mut self.offers);
        self.offered_bytes = 0;
        if let Some(destination) =
            self.pass.destination.filter(|_| !offers.is_empty() && !self.pass.is_stopped())
            && let Err(error) = destination.store(offers)
        {
            self.pass.fail(error);
        }
    }
}

impl Drop for Outbox<'_> {
    fn drop(&mut self) {
        self.send();
        self.pass.cache.inspect(|cache| cache.append(&mut self.block));
    }
}
