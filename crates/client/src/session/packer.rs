//! Sealing new chunks into packs, and uploading those.

use std::sync::Arc;

use cairn_core::{HostId, ObjectKind, Result};
use cairn_format::{
    chunk::{Chunk, ChunkKind},
    pack::{PackBuilder, TARGET_BYTES},
};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::Shared;

/// Below this, a pack's requests and syncs cost more than its bytes.
const MIN_TARGET_BYTES: usize = 256 << 10;

pub(super) struct Packer {
    open: Mutex<OpenPacks>,
    target_bytes: usize,
    /// A permit for each full pack that may be in memory.
    uploads: Arc<Semaphore>,
    max_uploads: usize,
}

/// Trees are kept together, so that walking a snapshot takes few reads.
#[derive(Default)]
struct OpenPacks {
    data: PackBuilder,
    trees: PackBuilder,
}

impl Packer {
    pub(super) fn new(cores: usize, limit_bytes_per_second: Option<u64>) -> Self {
        // On a slow link a pack takes about a second, so a crash wastes little, and hosts that wait on our
        // claims see progress.
        let (target_bytes, uploads) = match limit_bytes_per_second {
            Some(limit) if limit < TARGET_BYTES as u64 => ((limit as usize).max(MIN_TARGET_BYTES), 1),
            Some(_) => (TARGET_BYTES, 2),
            None => (TARGET_BYTES, cores.clamp(2, 6)),
        };
        Self {
            open: Mutex::default(),
            target_bytes,
            uploads: Arc::new(Semaphore::new(uploads)),
            max_uploads: uploads,
        }
    }

    /// Whether any data chunk is packed but not yet durable.
    pub(super) fn has_work(&self) -> bool {
        !self.open.lock().data.is_empty() || self.uploads.available_permits() < self.max_uploads
    }

    /// Adds chunks to the open packs, and returns those that this fills.
    fn add(&self, chunks: &[Chunk]) -> Result<Vec<PackBuilder>> {
        let (mut sealed, mut ends) = (Vec::new(), Vec::with_capacity(chunks.len()));
        for chunk in chunks {
            chunk.seal_into(&mut sealed)?;
            ends.push(sealed.len());
        }
        let (mut open, mut full, mut start) = (self.open.lock(), Vec::new(), 0);
        for (chunk, end) in chunks.iter().zip(ends) {
            let pack = if chunk.reference.kind == ChunkKind::Tree { &mut open.trees } else { &mut open.data };
            pack.push(chunk.id(), &sealed[start..end], HostId(0));
            start = end;
            if pack.len() >= self.target_bytes {
                full.push(std::mem::take(pack));
            }
        }
        Ok(full)
    }
}

impl Shared {
    pub(super) async fn pack(self: &Arc<Self>, chunks: Vec<Chunk>) -> Result<()> {
        {
            let mut totals = self.totals.lock();
            totals.chunks_new += chunks.len() as u64;
            totals.bytes_new += chunks.iter().map(|chunk| chunk.content.len() as u64).sum::<u64>();
        }
        if chunks.is_empty() || self.options.dry_run {
            return Ok(());
        }
        let shared = self.clone();
        for pack in self.cluster.env.compute(move || shared.packer.add(&chunks)).await? {
            let turn = self.upload_turn().await;
            self.work.start(self.clone().upload(pack, turn));
        }
        Ok(())
    }

    /// Starts to upload what is packed so far, as one pack. The receiver hears when that is over.
    pub(super) fn upload_open_pack(self: &Arc<Self>) -> oneshot::Receiver<()> {
        // Taken first, so that a commit can't slip between the emptying of the pack and the start of its task.
        let _unfinished = self.work.begin();
        let OpenPacks { data: mut pack, trees } = std::mem::take(&mut *self.packer.open.lock());
        pack.append(trees);
        let (over, heard) = oneshot::channel();
        if !pack.is_empty() {
            let shared = self.clone();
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
        let (len, pack) = (pack.len(), pack.finish());
        let stored = self.objects.put(ObjectKind::Pack, len, |id| pack.encode(id)).await?;
        tracing::debug!(pack = %stored.id, chunks = ?pack.entries(stored).map(|entry| entry.chunk).collect::<Vec<_>>(), "pack stored");
        self.cluster.env.step("backup.pack_stored").await;
        self.reuse.lock().note_written(stored.id);
        self.checkpoints.note_durable(stored, pack.entries(stored));
        Ok(())
    }
}
