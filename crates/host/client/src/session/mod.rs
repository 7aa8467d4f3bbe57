//! One backup writer, from opening to its snapshot.
//!
//! A chunk flows through [`dedup`] (is it stored already?), perhaps [`claims`] (is another host storing it?)
//! and [`packer`] (seal, pack, upload). [`checkpoint`] publishes what is durable, and [`reuse`] keeps the
//! books that make collection safe meanwhile. [`reach`] keeps it from relying on packs whose nodes are away,
//! and [`moves`] from holding up a drain. A [`window`] bounds the content in memory, and another the uploads.
//!
//! # Rule 1: The order of writes
//!
//! A pack is verified from the buffers that are sent. Then the pack becomes durable, its segment becomes durable, the
//! segment is committed, and the snapshot is committed. Only then is success reported.
//!
//! # Rule 6: A tree chunk doesn't vouch for its children
//!
//! The index may have a tree chunk and lack the chunks below it. So a backup skips a subtree only if its parent
//! snapshot has that subtree.

mod activity;
mod cache;
mod checkpoint;
mod claims;
mod dedup;
mod downloads;
mod losses;
mod moves;
mod opening;
mod outage;
mod packer;
mod reach;
mod reuse;
mod revising;
mod sites;
mod verify;
mod window;
mod work;

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{ChunkId, ObjectId, ObjectRef, Result, SnapshotId, SourceId, error};
use cairn_env::Disk;
use cairn_format::{
    chunk::{Chunk, ChunkRef, Effort},
    keys::HostKeys,
    snapshot::{Details, Private, Public, Uploaded},
};
use cairn_ledger::{
    Figures, Intent, Parent, Wholeness,
    messages::{GetDoubts, Supersede},
};
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

pub use self::revising::Draft;
use self::{
    activity::Gauges,
    cache::CachedIndex,
    checkpoint::Checkpoints,
    claims::Claims,
    dedup::Content,
    downloads::Downloads,
    opening::open_lease,
    packer::Packer,
    reach::{EarlyDoubts, Reach},
    reuse::Reuse,
    work::Work,
};
use crate::{
    ChunkReader, Cluster, Stopwatch,
    waits::{Wait, Waiting},
};

#[derive(Clone)]
pub struct Options {
    pub source: SourceId,
    /// If it names no parent, that is the newest snapshot of the source.
    pub intent: Intent,
    pub checkpoint_interval: Duration,
    /// Counts parity too.
    pub limit_bytes_per_second: Option<u64>,
    /// A folder for the cached index.
    pub cache: Option<Arc<dyn Disk>>,
    /// Whether to put off chunks that another host is uploading. That needs a second read of the source, so
    /// turn it off when making a pass again.
    pub honour_claims: bool,
    /// Whether to verify another writer's copy of a data chunk before relying on it. Trees always are.
    pub verify_reuse: bool,
    /// Counts what would be uploaded, and writes nothing.
    pub dry_run: bool,
    /// Is told of each copy that the session has committed or verified, by its pack. It must not block.
    pub receipts: Option<Receipts>,
    /// A stream can't be, so another pass is no cure for it.
    pub can_be_read_again: bool,
    /// A loss hits few hosts, so a pass may bet that it spared the parent. The commit then finds that out, and
    /// fails as `Stale` if the bet is lost (rule 33).
    pub trusts_unassessed_parent: bool,
    /// Spares that search its downloads. It may block.
    pub cached_trees: Option<CachedTrees>,
    /// All passes of a backup share it.
    pub stopwatch: Stopwatch,
}

pub type CachedTrees = Arc<dyn Fn(&ChunkRef) -> Option<Chunk> + Send + Sync>;

pub type Receipts = Arc<dyn Fn(&[(ChunkId, ObjectId)]) + Send + Sync>;

impl Options {
    pub const DEFAULT_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
    /// Promise P3.
    pub const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(600);

    pub fn new(source: SourceId) -> Self {
        Self {
            source,
            intent: Intent::default(),
            checkpoint_interval: Self::DEFAULT_CHECKPOINT_INTERVAL,
            limit_bytes_per_second: None,
            cache: None,
            honour_claims: true,
            verify_reuse: false,
            dry_run: false,
            receipts: None,
            can_be_read_again: true,
            trusts_unassessed_parent: false,
            cached_trees: None,
            stopwatch: Stopwatch::default(),
        }
    }
}

/// A chunk that the snapshot will refer to.
pub struct Offer {
    pub chunk: Chunk,
    /// Lets a data chunk be dropped from memory while another host uploads it.
    pub origin: Option<Origin>,
    /// It means nothing for a tree chunk.
    pub nature: Nature,
}

/// What the source knows of a data chunk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Nature {
    pub life: Life,
    /// Whether the parent has another version of its file. Only the report depends on this.
    pub is_change: bool,
    /// How hard to compress it, if not as usual. It is meant for private chunks, since another host would have to download
    /// a shared one to verify it.
    pub effort: Option<Effort>,
}

/// A guess at when snapshots will stop needing a chunk. Each kind has packs of its own, so that packs tend to die
/// whole and collection needn't copy. A wrong guess costs only that copying.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Life {
    /// Small files, and anything unknown.
    #[default]
    Long,
    /// Part of a large file, which is replaced or deleted with its neighbours.
    WithFile,
    /// The next backup is likely to replace it, as it does a patch.
    Short,
}

impl From<Chunk> for Offer {
    fn from(chunk: Chunk) -> Self {
        Self { chunk, origin: None, nature: Nature::default() }
    }
}

#[derive(Clone)]
pub struct Origin {
    pub source: Arc<dyn Reread>,
    pub offset: u64,
}

/// Something that can be read again. Tens of thousands may be alive at once, so it shouldn't hold a file open.
pub trait Reread: Send + Sync {
    /// May block. The session checks that the bytes are still the same.
    fn reread(&self, offset: u64, len: usize) -> Option<Bytes>;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub chunks_new: u64,
    /// Before compression.
    pub bytes_new: u64,
    /// To the nodes, parity included.
    pub bytes_sent: u64,
    pub uploaded: Uploaded,
    /// Writes that had to be made again.
    pub retries: u64,
}

impl std::ops::AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.chunks_new += other.chunks_new;
        self.bytes_new += other.bytes_new;
        self.bytes_sent += other.bytes_sent;
        self.uploaded += other.uploaded;
        self.retries += other.retries;
    }
}

/// `Fenced` or `Stale` from any method means: [`Session::abandon`] this one, open another, and make the pass
/// again. What was uploaded won't be sent twice.
pub struct Session(Arc<Shared>);

struct Shared {
    cluster: Cluster,
    keys: HostKeys,
    options: Options,
    lease: Lease,
    /// Whole if this session trusts it, which may differ from what the ledger said.
    parent: Option<Parent>,
    reach: Reach,
    objects: ObjectWriter,
    reader: ChunkReader,
    /// For the nodes that verify other writers' copies.
    patience: cairn_index::Patience,
    work: Work,
    content: Content,
    reuse: Mutex<Reuse>,
    /// The packs whose parity a node has vouched for (rule 27).
    agreeing: Mutex<BTreeSet<ObjectRef>>,
    distrusted: Mutex<FxHashSet<ChunkId>>,
    cache: CachedIndex,
    claims: Claims,
    downloads: Downloads,
    packer: Packer,
    checkpoints: Checkpoints,
    totals: Mutex<Totals>,
    gauges: Gauges,
}

impl Session {
    pub async fn open(cluster: &Cluster, keys: HostKeys, options: Options) -> Result<Self> {
        let (ledger, _opening) = (&cluster.ledger, options.stopwatch.begin(Wait::Opening));
        let (lease, early) =
            futures::future::try_join(open_lease(cluster, &options), EarlyDoubts::ask(ledger)).await?;
        // It may have waited hours for its turn since.
        let mut doubts = match early.if_fresh() {
            Some(doubts) => doubts,
            None => ledger.ask(GetDoubts(Vec::new())).await?,
        };
        if !options.dry_run {
            sites::report_reach(cluster).await?;
        }
        let opened = lease.opened();
        // The snapshot's record goes to this node in any case.
        cluster.index.begin_through(opened.grant.as_ref().and_then(|grant| grant.copies.nodes().next()));
        let mut parent = opened.parent.clone();
        if let Some(parent) = &mut parent {
            doubts = reach::await_counts(ledger, doubts).await?;
            if reach::is_in_doubt(ledger, parent, &doubts).await? {
                parent.wholeness = Wholeness::Unassessed;
            } else if parent.wholeness == Wholeness::Unassessed && options.trusts_unassessed_parent {
                parent.wholeness = Wholeness::Whole;
            }
        }
        // The job's earlier run may only have paused. If that is a stream too, an eviction would be the end of it.
        if !opened.predecessors.is_empty() && options.can_be_read_again {
            // Waiting for the salvage of a crashed run is cheaper than sending its packs again.
            ledger.learn_position(ledger.ask(Supersede(opened.predecessors.clone())).await?);
        }
        let map = ledger.map().await?;
        let expected_bytes = opened.parent.as_ref().map_or(0, |it| it.snapshot.public().uploaded.sum());
        let shared = Arc::new(Shared {
            objects: ObjectWriter::new(&cluster.objects, &lease, options.limit_bytes_per_second),
            reader: ChunkReader::with_patience(cluster, opened.position, Duration::ZERO),
            patience: cairn_index::Patience::new(cluster.ledger.clone()),
            work: Work::new(cluster.env.clone()),
            content: Content::new(&cluster.env),
            reuse: Mutex::new(Reuse::new(opened.epoch)),
            cache: CachedIndex::new(
                cluster.env.clone(),
                options.cache.clone(),
                map.ledger,
                opened.parent.as_ref(),
            ),
            parent,
            reach: Reach::new(doubts.groups),
            agreeing: Mutex::default(),
            distrusted: Mutex::default(),
            claims: Claims::default(),
            downloads: Downloads::default(),
            packer: Packer::new(&cluster.env, &map, options.limit_bytes_per_second, expected_bytes),
            checkpoints: Checkpoints::default(),
            totals: Mutex::default(),
            gauges: Gauges::default(),
            cluster: cluster.clone(),
            keys,
            options,
            lease,
        });
        if !shared.options.dry_run {
            // The record goes to these nodes, and their handshakes can pass while the source is read.
            shared.objects.prepare(0);
        }
        shared.report_activity();
        shared.work.watch(shared.clone().follow_epochs());
        shared.work.watch(shared.clone().follow_doubts());
        shared.work.watch(shared.clone().follow_moves());
        shared.work.watch(shared.clone().checkpoint_on_timer());
        shared.work.watch(shared.clone().resolve_claims());
        shared.work.watch(shared.clone().keep_claims());
        shared.work.watch(shared.clone().give_up_in_long_outage());
        Ok(Self(shared))
    }

    /// The snapshot that this writer pins. If it is whole, the new snapshot may refer to any of its chunks
    /// and subtrees without more ado. If not, each must pass [`Session::holds`].
    pub fn parent(&self) -> Option<&Parent> {
        self.0.parent.as_ref()
    }

    pub(crate) fn stopwatch(&self) -> &Stopwatch {
        &self.0.options.stopwatch
    }

    pub fn lease(&self) -> &Lease {
        &self.0.lease
    }

    /// Sees to it that these chunks are stored by the time of the commit. It returns once there is room for
    /// them in memory. Batches of a megabyte or two make the best use of round trips and cores.
    pub async fn store(&self, offers: Vec<Offer>) -> Result<()> {
        let bytes = offers.iter().map(|offer| offer.chunk.content.len() as u64).sum();
        self.0.gauges.offered_bytes.fetch_add(bytes, Relaxed);
        let _waiting = self.0.begin(Wait::Source);
        self.0.work.unless_failed(self.0.accept(offers)).await
    }

    /// Which of these chunks of the parent the snapshot may refer to without storing them. It reads none of them,
    /// just as a whole parent's aren't read. A tree chunk being held says nothing about its children (rule 6).
    pub async fn holds(&self, chunks: &[ChunkRef]) -> Result<Vec<bool>> {
        let packs = self.locate(chunks).await?;
        let remembered = self.0.cache.get(&Vec::from_iter(chunks.iter().map(|chunk| chunk.id))).await;
        // The parent can't vouch for a copy that another writer has stored since. Nor for an earlier one, while its own may be
        // lost or out of reach and nobody has looked for such survivors. Those count only if this host has verified them.
        let is_vouched_for = |writer| {
            writer == self.0.lease.writer()
                || self.parent().is_none_or(|Parent { snapshot, wholeness, .. }| match wholeness {
                    Wholeness::Unassessed => writer == snapshot.record.writer,
                    Wholeness::Whole | Wholeness::Damaged => writer <= snapshot.record.writer,
                })
        };
        let held = packs.into_iter().zip(remembered);
        Ok(held
            .map(|(pack, hit)| {
                pack.is_some_and(|pack| {
                    is_vouched_for(pack.writer()) || hit.is_some_and(|hit| hit.pack == pack)
                })
            })
            .collect())
    }

    /// For each chunk, an offered pack with a copy, which stays until the commit. The copy isn't verified, so the caller
    /// must have its own reason to trust it.
    pub async fn locate(&self, chunks: &[ChunkRef]) -> Result<Vec<Option<ObjectId>>> {
        let _waiting = self.0.begin(Wait::Source);
        self.0.work.unless_failed(self.0.locate(chunks)).await
    }

    /// Says that the stored copies of a chunk were found unreadable. If it is offered, it is uploaded.
    pub fn distrust(&self, id: ChunkId) {
        self.0.distrusted.lock().insert(id);
    }

    /// Waits until every chunk given so far is durable.
    pub async fn flush(&self) -> Result<()> {
        self.0.flush().await
    }

    /// Commits the snapshot, once everything that it refers to is durable (rule 1).
    pub async fn commit(&self, details: &Details) -> Result<SnapshotId> {
        self.commit_with(details, Default::default(), || None).await
    }

    /// The same, with what the record says of the job. The session adds what it has uploaded.
    /// `figures` is asked last of all, so that they cover the wait for the uploads.
    pub async fn commit_with(
        &self,
        details: &Details,
        (mut public, private): (Public, Private),
        figures: impl Fn() -> Option<Figures>,
    ) -> Result<SnapshotId> {
        self.0.flush().await?;
        public.uploaded += self.totals().uploaded;
        self.0.finish(details, &public, &private, figures).await
    }

    /// Ends the writer without a snapshot. What it has packed is kept for the next run.
    pub async fn abandon(&self) -> Result<()> {
        // Chunks that are still being looked up get a moment to reach a pack.
        let _ = tokio::time::timeout(Duration::from_secs(2), self.0.work.finished()).await;
        // If this fails, salvage does the same later.
        let _ = self.0.work.unless_failed(self.0.checkpoint(Duration::from_secs(5))).await;
        self.0.work.fail(error!(Fenced, "the backup was abandoned"));
        self.0.lease.close().await
    }

    pub fn totals(&self) -> Totals {
        Totals {
            bytes_sent: self.0.objects.bytes_sent(),
            retries: self.0.objects.retries(),
            ..*self.0.totals.lock()
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.0.work.fail(error!(Fenced, "the backup has ended"));
    }
}

impl Shared {
    fn begin(&self, wait: Wait) -> Waiting {
        self.options.stopwatch.begin(wait)
    }

    /// The parent, if the snapshot may refer to its chunks without looking them up.
    fn trusted_parent(&self) -> Option<&Parent> {
        self.parent.as_ref().filter(|parent| parent.wholeness == Wholeness::Whole)
    }

    fn give_receipts(&self, copies: impl Iterator<Item = (ChunkId, ObjectId)>) {
        if let Some(receipts) = &self.options.receipts {
            receipts(&Vec::from_iter(copies));
        }
    }

    async fn flush(self: &Arc<Self>) -> Result<()> {
        let (_waiting, _flushing) = (self.begin(Wait::Source), self.claims.note_flush());
        self.work.packed().await?;
        self.upload_last_packs();
        self.work.finished().await
    }
}
