//! Reading a snapshot at random: one name, or one stretch of a file. The mount and the NBD export share it.
//!
//! A read that jumps fetches only its own chunks, and reads in order are read ahead. See `journal/random-reads.md`.

mod cache;
mod holes;
mod hops;
mod lists;
mod neighbours;
mod streams;

use std::{
    collections::HashMap,
    ops::Range,
    sync::{Arc, atomic::AtomicU64},
};

use bytes::Bytes;
use cairn_core::{ChunkId, Result, error};
use cairn_env::Task;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    tree::{Content, Entry, Extent, Region},
};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, try_join_all},
};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use self::{
    cache::Cache,
    hops::Runs,
    lists::{List, Slice},
    streams::{ALL_AHEAD_BYTES, Streams},
};
pub use self::{
    holes::{estimated_blocks, needs_counting},
    neighbours::Node,
};
use crate::read::{Tree, find};

/// What is read ahead takes half of it at most, so none of that is dropped before its turn.
const CACHED_BYTES: u64 = 2 * ALL_AHEAD_BYTES;
/// What a tiny piece counts for in that cache, which bounds their number.
const LEAST_WEIGHT: u64 = 4096;
/// Some 30 MB, and the listings of about 100,000 files.
const CACHED_LISTINGS: u64 = 4096;
/// The lists of about 18 GB of a new image, or 4 GB of an aged one.
const CACHED_LIST_BYTES: u64 = 64 << 20;
/// One task reads this much ahead. So many tasks may look for their pieces at once.
const AHEAD_STEP_BYTES: u64 = 1 << 20;
const AHEAD_TASKS: usize = 128;

type Read<T> = Shared<Task<Result<T>>>;
type PieceRead = Shared<BoxFuture<'static, Result<Bytes>>>;
/// Equal for pieces with equal bytes, in whatever file.
type PieceKey = (Option<ChunkRef>, Option<ChunkId>, u64);
type Lists = Cache<PieceKey, Read<Arc<List>>>;

pub struct RandomReader {
    pub tree: Tree,
    listings: Mutex<Cache<ChunkRef, Read<Chunk>>>,
    lists: Arc<Mutex<Lists>>,
    contents: Mutex<Cache<PieceKey, PieceRead>>,
    streams: Mutex<Streams<Extent>>,
    runs: Runs,
    ahead_tasks: Arc<Semaphore>,
    /// How much of other small files may be read ahead.
    credit_bytes: AtomicU64,
}

/// A read that has failed is started again.
fn has_failed<T: Clone>(read: &Shared<impl Future<Output = Result<T>>>) -> bool {
    // One that nobody has awaited shows its outcome only when it is polled.
    matches!(read.clone().now_or_never(), Some(Err(_)))
}

fn key_of(region: &Region) -> PieceKey {
    (region.chunk, region.content_id(), region.len)
}

impl RandomReader {
    pub fn new(tree: Tree) -> Arc<Self> {
        Arc::new(Self {
            tree: Tree { reader: tree.reader.patient_with_each_read(), ..tree },
            listings: Cache::new(CACHED_LISTINGS).into(),
            lists: Arc::new(Cache::new(CACHED_LIST_BYTES).into()),
            contents: Cache::new(CACHED_BYTES).into(),
            streams: Mutex::default(),
            runs: Runs::default(),
            ahead_tasks: Semaphore::new(AHEAD_TASKS).into(),
            credit_bytes: 0.into(),
        })
    }

    pub async fn find(&self, listing: ChunkRef, name: &[u8]) -> Result<Option<Entry>> {
        find(listing, name, |node| self.listing(node)).await
    }

    fn listing(&self, node: ChunkRef) -> Read<Chunk> {
        let mut listings = self.listings.lock();
        listings.get(node, 0).filter(|read| !has_failed(read)).unwrap_or_else(|| {
            let tree = self.tree.clone();
            let read =
                self.tree.env.spawn(async move { tree.reader.read_one(&tree.keys, node).await }).shared();
            listings.insert(node, read.clone(), 1);
            read
        })
    }

    /// Less than `len` bytes only at the file's end.
    pub async fn read(self: &Arc<Self>, content: &Content, offset: u64, len: u32) -> Result<Bytes> {
        let wanted = offset.min(content.size())..offset.saturating_add(len.into()).min(content.size());
        let file = match content {
            _ if wanted.is_empty() => return Ok(Bytes::new()),
            Content::Inline(bytes) => {
                return Ok(Bytes::copy_from_slice(&bytes[wanted.start as usize..wanted.end as usize]));
            }
            Content::Extent(file) => *file,
        };
        let ahead = self.streams.lock().note(file, wanted.clone());
        let slices = self.slices(file, wanted.clone()).await?;
        let spans = Vec::from_iter(slices.iter().map(|slice| (slice.start, slice.within_source.clone())));
        let reads = self.start_reads(slices, true);
        self.read_ahead(file, ahead.start..ahead.end.min(file.len));
        self.follow_hops(file, wanted.clone()).await;

        let len = (wanted.end - wanted.start) as usize;
        let mut bytes = Vec::new();
        for ((start, within_source), read) in spans.into_iter().zip(reads) {
            let part = read.await?.slice(within_source);
            if part.len() == len {
                return Ok(part);
            }
            bytes.reserve_exact(len - bytes.len());
            bytes.resize((start - wanted.start) as usize, 0);
            bytes.extend_from_slice(&part);
        }
        bytes.resize(len, 0);
        Ok(bytes.into())
    }

    /// A failure is left for the read that needs those bytes.
    fn read_ahead(self: &Arc<Self>, file: Extent, range: Range<u64>) {
        for start in range.clone().step_by(AHEAD_STEP_BYTES as usize) {
            let Ok(turn) = self.ahead_tasks.clone().try_acquire_owned() else { return };
            let (reader, step) = (self.clone(), start..range.end.min(start + AHEAD_STEP_BYTES));
            let task = async move {
                reader.start_reads(reader.slices(file, step).await.unwrap_or_default(), false);
                drop(turn);
            };
            self.tree.env.spawn(task).detach();
        }
    }

    /// The read of each slice's source. Those that aren't cached are fetched together. Whoever reads from us keeps what it has
    /// read, so slices that `are_used` count as no longer needed.
    fn start_reads(self: &Arc<Self>, slices: Vec<Slice>, are_used: bool) -> Vec<PieceRead> {
        let (mut missing, mut replies, mut reads) = (Vec::new(), Vec::new(), Vec::new());
        // The fetch is cancelled once the last of its reads is dropped.
        let fetching = Arc::new(Mutex::new(None));
        let mut contents = self.contents.lock();
        for slice in slices {
            let (key, used) =
                (key_of(&slice.source), if are_used { slice.within_source.len() as u64 } else { 0 });
            if contents.peek(&key).is_none_or(has_failed) {
                let ((reply, bytes), fetching) = (oneshot::channel(), fetching.clone());
                let read = bytes.map(move |bytes| {
                    drop(fetching);
                    bytes.unwrap_or_else(|_| Err(error!(Unavailable, "this process is stopping")))
                });
                contents.insert(key, read.boxed().shared(), slice.source.len.max(LEAST_WEIGHT));
                contents.get(key, LEAST_WEIGHT.saturating_sub(slice.source.len));
                missing.push(slice);
                replies.push(reply);
            }
            reads.push(contents.get(key, used).expect("it is cached now"));
        }
        drop(contents);
        if !missing.is_empty() {
            let reader = self.clone();
            *fetching.lock() = Some(self.tree.env.spawn(async move {
                let chunks = reader.fetch(&missing).await;
                for (Slice { source: region, .. }, reply) in missing.into_iter().zip(replies) {
                    let _ = reply.send(chunks.as_ref().map_err(Clone::clone).and_then(|chunks| {
                        region.bytes(&reader.tree.keys, &mut region.chunks().map(|it| chunks[&it].clone()))
                    }));
                }
            }));
        }
        reads
    }

    /// Each of the slices' chunks, once. Neighbouring patches share bases.
    async fn fetch(&self, slices: &[Slice]) -> Result<HashMap<ChunkRef, Result<Chunk>>> {
        let list_of = |slice: &Slice| slice.list.as_ref().map(|list| Arc::as_ptr(list).addr());
        let runs = Vec::from_iter(slices.chunk_by(|one, other| list_of(one) == list_of(other)));
        let lists = runs.iter().filter_map(|run| run[0].list.as_deref());
        let known = try_join_all(Vec::from_iter(lists.map(|list| self.places(list)))).await?;
        let mut chunks = Vec::from_iter(slices.iter().flat_map(|slice| slice.source.chunks()));
        chunks.sort_unstable_by_key(|chunk| chunk.id);
        chunks.dedup();
        let place_of = |chunk: &ChunkRef| known.iter().find_map(|places| places.get(&chunk.id).copied());
        let places = Vec::from_iter(chunks.iter().map(place_of));
        let read = self.tree.reader.read_at(&self.tree.keys, &chunks, places).await?;
        Ok(chunks.into_iter().zip(read).collect())
    }
}
