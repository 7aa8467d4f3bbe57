//! Sealing new chunks into packs, and uploading those.

use std::{sync::Arc, time::Duration};

use cairn_core::{Result, Spares};
use cairn_format::{
    chunk::{Chunk, ChunkKind, Effort},
    keys::HostKeys,
    pack::{Guarded, PackBuilder, TARGET_BYTES},
    snapshot::Uploaded,
};
use cairn_ledger::ClusterMap;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::Instant,
};

use super::{Life, Nature, Shared, loans::Loans};

/// Below this, a pack's requests and syncs cost more than its bytes.
const MIN_TARGET_BYTES: usize = 256 << 10;
/// On two cores, trees get smaller packs. Theirs fills slowly beside the others, and would add the memory of two packs when it
/// is sent together with one of those.
const SMALL_TREE_PACK_BYTES: usize = 1 << 20;
/// Which of the open packs holds trees.
const TREES: usize = Life::Short as usize + 1;
/// The shards in flight. A node's disk needs several syncs at once to reach its speed.
const UPLOAD_BYTES: usize = 48 << 20;
/// Under a limit packs go one after another, but a pause this short is made up for.
const LIMITED_PATIENCE: Duration = Duration::from_millis(100);
/// Sealing this much takes under a millisecond, which doesn't repay another thread and its compressor.
const INLINE_BYTES: usize = 256 << 10;
/// A large upload fills the store, so with this many cores it compresses harder where that costs no time: while it
/// waits for the nodes, and in small files, whose time goes to the kernel. A small upload is mostly processor time.
const THOROUGH_AFTER_BYTES: u64 = 64 << 20;
const THOROUGH_CORES: usize = 8;
const SMALL_CHUNK_BYTES: usize = 32 << 10;
/// This much of any text shrinks.
const COMPRESSIBLE_BYTES: usize = 512;

pub(super) struct Packer {
    open: Mutex<OpenPacks>,
    spares: Spares,
    batch_spares: Spares,
    target_bytes: usize,
    tree_target_bytes: usize,
    /// A permit for each full pack that may be in memory.
    uploads: Arc<Semaphore>,
    max_uploads: usize,
    pub(super) loans: Loans,
    last_filled: Mutex<Instant>,
    is_limited: bool,
}

/// One for each [`Life`], longest first, and then one for trees.
#[derive(Default)]
struct OpenPacks([PackBuilder; TREES + 1]);

impl Packer {
    pub(super) fn new(cores: usize, map: &ClusterMap, limit_bytes_per_second: Option<u64>) -> Self {
        let code = map.settings.code;
        // Plain copies share one buffer.
        let shards = if code.data == 1 { 1 } else { code.width() };
        let most_uploads = UPLOAD_BYTES * usize::from(code.data) / (TARGET_BYTES * shards);
        // On a slow link a pack takes about a second, so a crash wastes little, and hosts that wait on our
        // claims see progress.
        let (target_bytes, uploads) = match limit_bytes_per_second {
            Some(limit) if limit < TARGET_BYTES as u64 => ((limit as usize).max(MIN_TARGET_BYTES), 1),
            Some(_) => (TARGET_BYTES, 2),
            None => (TARGET_BYTES, cores.min(most_uploads).max(2)),
        };
        let permits = Arc::new(Semaphore::new(uploads));
        Self {
            loans: Loans::new(permits.clone(), target_bytes * shards / usize::from(code.data)),
            open: Mutex::default(),
            spares: Spares::default(),
            batch_spares: Spares::default(),
            target_bytes,
            tree_target_bytes: if cores <= 2 {
                target_bytes.min(SMALL_TREE_PACK_BYTES)
            } else {
                target_bytes
            },
            uploads: permits,
            max_uploads: uploads,
            last_filled: Mutex::new(Instant::now()),
            is_limited: limit_bytes_per_second.is_some(),
        }
    }

    /// How long the nodes may hold back a pack that is about to be sent: half the time in which the backup, at its
    /// present pace, would run out of uploads. A pack that isn't full is being waited for.
    fn patience(&self, pack: &PackBuilder) -> Duration {
        if pack.len() < self.target_bytes {
            return Duration::ZERO;
        } else if self.is_limited {
            return LIMITED_PATIENCE;
        }
        let last = std::mem::replace(&mut *self.last_filled.lock(), Instant::now());
        last.elapsed() * self.uploads.available_permits() as u32 / 2
    }

    /// Whether any data chunk is packed but not yet durable.
    pub(super) fn has_work(&self) -> bool {
        self.open.lock().0[..TREES].iter().any(|pack| !pack.is_empty()) || self.is_uploading()
    }

    pub(super) fn is_uploading(&self) -> bool {
        self.uploads.available_permits() + self.loans.count() < self.max_uploads
    }

    /// Adds chunks to the open packs, and returns those that this fills, and what the chunks came to.
    fn add(
        &self,
        keys: &HostKeys,
        chunks: &[(Chunk, Nature)],
        effort: Effort,
    ) -> Result<(Vec<PackBuilder>, Uploaded)> {
        let bytes: usize = chunks.iter().map(|(chunk, _)| chunk.most_stored_bytes()).sum();
        // Full batches differ a little in size, and any buffer should fit the next.
        let room = if bytes > INLINE_BYTES { bytes.next_multiple_of(512 << 10) } else { bytes };
        let mut sealed = self.batch_spares.take(room);
        let (mut guards, mut last_shrank) = (Vec::with_capacity(chunks.len()), false);
        let mut uploaded = Uploaded::default();
        for (chunk, nature) in chunks {
            let start = sealed.len();
            // Effort is wasted on media, and neighbours tend to be alike.
            chunk.seal_with(if last_shrank { effort } else { Effort::Quick }, &mut sealed)?;
            guards.push(Guarded::verified(keys, &chunk.reference, &sealed[start..])?);
            last_shrank = sealed.len() - start < chunk.content.len();
            *account(&mut uploaded, chunk, *nature, last_shrank) += (sealed.len() - start) as u64;
        }
        // All at once. Mixed with other threads' chunks, each would cost a restore a read of its own.
        let (mut sealed, mut full) = (self.batch_spares.lend(sealed), Vec::new());
        let open = &mut *self.open.lock();
        for ((chunk, nature), guarded) in chunks.iter().zip(guards) {
            let is_tree = chunk.reference.kind == ChunkKind::Tree;
            let pack = &mut open.0[if is_tree { TREES } else { nature.life as usize }];
            let target_bytes = if is_tree { self.tree_target_bytes } else { self.target_bytes };
            if pack.is_empty() {
                // A small pack mustn't keep a full pack's buffer.
                let spares = if target_bytes < self.target_bytes { &Spares::default() } else { &self.spares };
                *pack = PackBuilder::within(spares, target_bytes);
            }
            pack.push_guarded(guarded, &sealed.split_to(guarded.stored_bytes()));
            if pack.len() >= target_bytes {
                full.push(std::mem::take(pack));
            }
        }
        Ok((full, uploaded))
    }
}

fn account<'u>(uploaded: &'u mut Uploaded, chunk: &Chunk, nature: Nature, has_shrunk: bool) -> &'u mut u64 {
    // A patch or a short chunk may fail to shrink, whatever its file is like.
    let is_compressed =
        !has_shrunk && nature.life != Life::Short && chunk.content.len() >= COMPRESSIBLE_BYTES;
    match chunk.reference.kind {
        ChunkKind::Tree => &mut uploaded.metadata,
        ChunkKind::Data if is_compressed => &mut uploaded.compressed_files,
        ChunkKind::Data if nature.is_change => &mut uploaded.changed_files,
        ChunkKind::Data => &mut uploaded.new_files,
    }
}

impl Shared {
    pub(super) async fn pack(self: &Arc<Self>, chunks: Vec<(Chunk, Nature)>) -> Result<()> {
        let bytes: usize = chunks.iter().map(|(chunk, _)| chunk.content.len()).sum();
        let effort = {
            let mut totals = self.totals.lock();
            totals.chunks_new += chunks.len() as u64;
            totals.bytes_new += bytes as u64;
            let has_time = totals.bytes_new > THOROUGH_AFTER_BYTES
                && self.cluster.env.cores() >= THOROUGH_CORES
                && (!self.can_upload() || bytes < chunks.len() * SMALL_CHUNK_BYTES);
            if has_time { Effort::Thorough } else { Effort::Quick }
        };
        if chunks.is_empty() || self.options.dry_run {
            return Ok(());
        }
        // While no upload can start, sealing would only move bytes out of the memory that is accounted for.
        drop(self.upload_turn().await);
        let is_small =
            chunks.iter().map(|(chunk, _)| chunk.most_stored_bytes()).sum::<usize>() <= INLINE_BYTES;
        let shared = self.clone();
        let add = move || shared.packer.add(&shared.keys, &chunks, effort);
        let (full, uploaded) = if is_small { add()? } else { self.cluster.env.compute(add).await? };
        self.totals.lock().uploaded += uploaded;
        for pack in full {
            let turn = self.upload_turn().await;
            self.work.start(self.clone().upload(pack, turn));
        }
        Ok(())
    }

    /// Starts to upload what is packed so far. The receiver hears when that is over.
    pub(super) fn upload_open_pack(self: &Arc<Self>) -> oneshot::Receiver<()> {
        // Taken first, so that a commit can't slip between the emptying of the pack and the start of its task.
        let _unfinished = self.work.begin();
        let [data @ .., trees] = std::mem::take(&mut *self.packer.open.lock()).0;
        let packs = PackBuilder::join_small_before(data, trees);
        let (over, heard) = oneshot::channel();
        let over = Arc::new(over);
        for pack in packs {
            let (shared, over) = (self.clone(), over.clone());
            self.work.start(async move {
                let (_over, turn) = (over, shared.upload_turn().await);
                shared.upload(pack, turn).await
            });
        }
        heard
    }

    /// Whether an upload could start at once. While none can, closing packs early would only make them small.
    pub(super) fn can_upload(&self) -> bool {
        self.packer.uploads.available_permits() > 0
    }

    async fn upload_turn(&self) -> OwnedSemaphorePermit {
        self.packer.uploads.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    async fn upload(self: Arc<Self>, pack: PackBuilder, _turn: OwnedSemaphorePermit) -> Result<()> {
        let patience = self.packer.patience(&pack);
        let (stored, pack, _on_its_way) = self.objects.put_pack_within(pack, patience).await?;
        tracing::debug!(pack = %stored.id, chunks = ?pack.entries(stored).map(|entry| entry.chunk).collect::<Vec<_>>(), "pack stored");
        self.cluster.env.step("backup.pack_stored").await;
        self.reuse.lock().note_written(stored.id);
        self.checkpoints.note_durable(stored, pack.entries(stored));
        Ok(())
    }
}
