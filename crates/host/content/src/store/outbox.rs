//! One thread's new chunks, gathered into batches for the store.

use std::{
    mem,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use bytes::Bytes;
use cairn_client::{Nature, Offer, Origin};
use cairn_core::{ChunkId, Result};
use cairn_format::chunk::{Chunk, ChunkRef, Effort};

use super::{
    cache::{Block, FileCache},
    destination::Destination,
    inventory::Inventory,
};
use crate::report::Report;

/// A batch is one lookup, and then one piece of work for a core.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_CHUNKS: usize = 2048;
/// After a kill, the next backup can carry on only from what has its tree nodes in the cache.
const CACHING_INTERVAL: Duration = Duration::from_secs(2);

/// What the outboxes of one pass share.
pub struct Outboxes<'a> {
    /// Without one, every chunk is dropped.
    pub destination: Option<&'a dyn Destination>,
    pub cache: Option<&'a FileCache>,
    pub inventory: &'a Inventory<'a>,
    pub report: &'a Report<'a>,
    pub max_chunk_bytes: usize,
    /// Of all their batches so far. It may wrap.
    pub offered_bytes: &'a AtomicUsize,
}

impl Outboxes<'_> {
    pub fn open(&self) -> Outbox<'_> {
        self.open_smaller(1)
    }

    /// Its batches, and so its memory, are the usual ones divided by `divisor`.
    pub fn open_smaller(&self, divisor: usize) -> Outbox<'_> {
        let (offers, content, lengths, block) = Default::default();
        Outbox {
            shared: self,
            divisor,
            offers,
            offered_bytes: 0,
            content,
            lengths,
            unique: Vec::new(),
            block,
            cached_at: Instant::now(),
        }
    }
}

/// What is left goes out when this is dropped.
pub struct Outbox<'a> {
    shared: &'a Outboxes<'a>,
    divisor: usize,
    offers: Vec<Offer>,
    offered_bytes: usize,
    /// The content of the data chunks in `offers`, with the number and length of each.
    content: Vec<u8>,
    lengths: Vec<(usize, usize)>,
    /// The numbers of the offers that the parent can hardly have, in order.
    unique: Vec<usize>,
    block: Block,
    cached_at: Instant,
}

impl<'a> Outbox<'a> {
    /// Where another thread gets an outbox of its own.
    pub fn shared(&self) -> &'a Outboxes<'a> {
        self.shared
    }

    pub fn push_data(&mut self, reference: ChunkRef, content: &[u8], origin: Option<Origin>, nature: Nature) {
        self.gather([content]);
        self.push_gathered(reference, content.len(), origin, nature);
    }

    /// Puts a chunk together from `parts`, and has `name` name it. If it `is_unique`, the parent isn't searched for it.
    pub fn push_parts<'p>(
        &mut self,
        parts: impl IntoIterator<Item = &'p [u8]>,
        name: impl FnOnce(&[u8]) -> ChunkRef,
        is_unique: bool,
        nature: Nature,
    ) -> ChunkRef {
        let content = self.gather(parts);
        let (reference, len) = (name(content), content.len());
        self.unique.extend(is_unique.then_some(self.offers.len()));
        self.push_gathered(reference, len, None, nature);
        reference
    }

    fn gather<'p>(&mut self, parts: impl IntoIterator<Item = &'p [u8]>) -> &[u8] {
        if self.content.capacity() == 0 {
            self.content = Vec::with_capacity((BATCH_BYTES + self.shared.max_chunk_bytes / 2) / self.divisor);
        }
        let start = self.content.len();
        parts.into_iter().for_each(|part| self.content.extend_from_slice(part));
        &self.content[start..]
    }

    fn push_gathered(&mut self, reference: ChunkRef, len: usize, origin: Option<Origin>, nature: Nature) {
        self.lengths.push((self.offers.len(), len));
        let chunk = Chunk { reference, children: Vec::new(), content: Bytes::new() };
        self.push(Offer { chunk, origin, nature }, len);
    }

    fn push(&mut self, offer: Offer, bytes: usize) {
        self.offered_bytes += bytes;
        self.offers.push(offer);
        if self.offered_bytes >= BATCH_BYTES / self.divisor
            || self.offers.len() >= BATCH_CHUNKS / self.divisor
        {
            self.send(Destination::store);
        }
    }

    /// Stores and caches the tree chunks that the parent doesn't have already.
    pub fn push_nodes(&mut self, nodes: Vec<Chunk>, is_reusable: impl Fn(&ChunkId) -> bool) {
        nodes.into_iter().filter(|node| !is_reusable(&node.id())).for_each(|node| self.push_node(node, None));
    }

    pub fn push_node(&mut self, node: Chunk, effort: Option<Effort>) {
        if let Some(cache) = self.shared.cache {
            self.block.push(&node);
            if self.block.is_full() || self.cached_at.elapsed() >= CACHING_INTERVAL {
                self.cached_at = Instant::now();
                cache.append(&mut self.block);
            }
        }
        let bytes = node.content.len() + size_of_val(&node.children[..]);
        self.push(Offer { nature: Nature { effort, ..Nature::default() }, ..node.into() }, bytes);
    }

    fn send(&mut self, store: fn(&(dyn Destination + 'a), Vec<Offer>) -> Result<()>) {
        let mut offers = mem::take(&mut self.offers);
        let buffer_bytes = self.content.capacity();
        let mut content = Bytes::from(mem::take(&mut self.content));
        for (number, len) in self.lengths.drain(..) {
            offers[number].chunk.content = content.split_to(len);
        }
        self.shared.offered_bytes.fetch_add(mem::take(&mut self.offered_bytes), Relaxed);
        let unique = mem::take(&mut self.unique);
        let others = (0..offers.len()).filter(|number| unique.binary_search(number).is_err());
        let inherited = self.shared.inventory.inherited(others.map(|number| offers[number].chunk.reference));
        offers.retain(|offer| !inherited.contains(&offer.chunk.id()));
        // The session counts only the chunks' own bytes, so a few mustn't keep the whole buffer in memory.
        if offers.iter().map(|offer| offer.chunk.content.len()).sum::<usize>() < buffer_bytes / 4 * 3 {
            offers
                .iter_mut()
                .for_each(|offer| offer.chunk.content = Bytes::copy_from_slice(&offer.chunk.content));
        }
        if let Some(destination) =
            self.shared.destination.filter(|_| !offers.is_empty() && !self.shared.report.is_stopped())
            && let Err(error) = store(destination, offers)
        {
            self.shared.report.fail(error);
        }
    }
}

impl Drop for Outbox<'_> {
    fn drop(&mut self) {
        self.send(Destination::store_last);
        self.shared.cache.inspect(|cache| cache.append(&mut self.block));
    }
}
