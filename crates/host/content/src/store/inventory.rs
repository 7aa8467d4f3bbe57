//! Finds the chunks that the parent snapshot holds under any name, such as those of a copy or of a dump whose rows have moved.
//!
//! It is a table of the parent's nodes in the file cache. Each record is half a hash and the number of a node, so it only says
//! where to look. Every answer is then read from that node (rule 7). Making it takes as long as the parent is large, so that
//! waits until the pass has asked about enough chunks to repay it. Until then the cluster's index answers.

use std::sync::{
    OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use cairn_core::{ChunkId, Result};
use cairn_env::sorter::Sorter;
use cairn_format::chunk::{Chunk, ChunkKind, ChunkRef};
use rustc_hash::FxHashSet;

use super::{cache::FileCache, parent::ParentSnapshot};
use crate::limit::Limit;

/// Room for a million chunks. The records of a larger parent go to a scratch file beside the cache.
const TABLE_BYTES: Limit<usize> = Limit { usual: 8 << 20, small: 8 << 10 };
/// A chunk can be listed any number of times, and a question must stay cheap.
const MOST_CANDIDATES: usize = 64;
/// Offering one chunk to the cluster takes about as long as entering this many nodes.
const NODES_PER_CHUNK: u64 = 16;
/// These take a few hundredths of a second.
const FREE_NODES: u64 = 8000;

pub struct Inventory<'a> {
    parent: &'a ParentSnapshot<'a>,
    /// They are made when they are first needed.
    tables: OnceLock<Option<Tables>>,
    asked_chunks: AtomicU64,
}

struct Tables {
    table: Sorter<u64>,
    /// The number of each node, and the prefix of its id.
    visits: Sorter<[u64; 2]>,
}

fn hash_of_id(id: &ChunkId) -> u32 {
    (id.prefix() >> 32) as u32
}

impl Tables {
    /// Nodes that can't be read are left out, with all below them.
    fn take(parent: &ParentSnapshot, cache: &FileCache, root: ChunkRef) -> Result<Self> {
        let (mut table, mut visits) =
            (cache.scratch("table", TABLE_BYTES.get()), cache.scratch("nodes", TABLE_BYTES.get() / 4));
        let mut numbers = 0..u32::MAX;
        let (mut ahead, mut hashes, mut may_fetch) = (vec![root], Vec::new(), true);
        while let Some(reference) = ahead.pop().filter(|_| !parent.report.is_stopped()) {
            let node = cache.get(&reference).or_else(|| {
                // One fetch brings all that is below. If the cluster or the cache fails at it, more would only wait.
                let node = may_fetch.then(|| parent.old_node(reference))?;
                may_fetch = node.is_some() && cache.lists(&reference.id);
                node
            });
            let (Some(node), Some(number)) = (node, numbers.next()) else { continue };
            visits.add(&[[number.into(), reference.id.prefix()]])?;
            hashes.push(hash_of_id(&reference.id));
            for child in node.children.iter().rev() {
                match child.kind {
                    ChunkKind::Data => hashes.push(hash_of_id(&child.id)),
                    ChunkKind::Tree => ahead.push(*child),
                }
            }
            table.add(&Vec::from_iter(
                hashes.drain(..).map(|hash| u64::from(hash) << 32 | u64::from(number)),
            ))?;
        }
        table.sort();
        visits.sort();
        Ok(Self { table, visits })
    }

    fn candidates(&self, hash: u32) -> impl Iterator<Item = u32> {
        let (records, _) = self.table.page(u64::from(hash) << 32, MOST_CANDIDATES).unwrap_or_default();
        let records = records.into_iter().take_while(move |record| (record >> 32) as u32 == hash);
        records.take(MOST_CANDIDATES).map(|record| record as u32)
    }

    fn node(&self, cache: &FileCache, number: u32) -> Option<Chunk> {
        cache.get_without_key(self.visits.find(&[number.into()]).ok()?.pop()?[1])
    }
}

impl<'a> Inventory<'a> {
    pub fn of(parent: &'a ParentSnapshot<'a>) -> Self {
        Self { parent, tables: OnceLock::new(), asked_chunks: 0.into() }
    }

    /// Says that questions about this many chunks will follow.
    pub fn expect(&self, chunks: u64) {
        self.asked_chunks.fetch_add(chunks, Relaxed);
    }

    fn pays(&self) -> bool {
        let repaid = FREE_NODES + self.asked_chunks.load(Relaxed) * NODES_PER_CHUNK;
        self.is_made() || self.parent.cache.is_some_and(|cache| cache.nodes() <= repaid)
    }

    pub fn is_made(&self) -> bool {
        self.tables.get().is_some()
    }

    fn tables(&self) -> Option<(&Tables, &FileCache)> {
        let (cache, parent) = (self.parent.cache?, self.parent.parent?);
        let take = || {
            let taken = Tables::take(self.parent, cache, parent.root);
            taken.inspect_err(|error| tracing::debug!(%error, "moved files will be looked up")).ok()
        };
        Some((self.tables.get_or_init(take).as_ref()?, cache))
    }

    /// Whether the parent has this chunk anywhere. It may have lost it since: see [`ParentSnapshot::reusable`].
    fn parent_lists(&self, chunk: &ChunkRef) -> bool {
        // A tree counts only if it could be read. This also spares a backup without new data the inventory.
        if chunk.kind == ChunkKind::Tree && !self.parent.cache.is_some_and(|cache| cache.lists(&chunk.id)) {
            return false;
        }
        let Some((tables, cache)) = self.tables() else { return false };
        let mut nodes =
            tables.candidates(hash_of_id(&chunk.id)).filter_map(|number| tables.node(cache, number));
        nodes.any(|node| match chunk.kind {
            ChunkKind::Data => node.children.contains(chunk),
            ChunkKind::Tree => node.id() == chunk.id,
        })
    }

    /// Those of `chunks` that the new snapshot may refer to without asking the index or reading the store.
    pub fn inherited(&self, chunks: impl Iterator<Item = ChunkRef>) -> FxHashSet<ChunkId> {
        let mut chunks = Vec::from_iter(chunks);
        let data = chunks.iter().filter(|chunk| chunk.kind == ChunkKind::Data);
        self.expect(data.count() as u64);
        if !self.pays() {
            return FxHashSet::default();
        }
        chunks.retain(|chunk| self.parent_lists(chunk));
        self.parent.reusable(chunks).collect()
    }
}
