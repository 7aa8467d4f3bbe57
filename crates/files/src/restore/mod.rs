//! Recreating a snapshot's files.
//!
//! ```text
//! walk -> plan batches -> make folders -> fetch chunks -> decode, write files -> link, finish folders
//!         (in order)      (in order)      (many at once)  (a batch a thread)     (in order)
//! ```

mod attributes;
mod draft;
mod filling;
mod plan;
mod target;
#[cfg(test)]
mod tests;
mod write;

use std::{
    mem,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use cairn_core::{Context, Error, ErrorKind, Result, ensure, error};
use cairn_env::Task;
use cairn_format::chunk::{Chunk, ChunkRef};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use self::{
    attributes::Restorer,
    plan::{BATCH_BYTES, Batch, Closing, Planner},
    target::Target,
    write::Worker,
};
use crate::read::{Depth, SnapshotPath, Tree, Walk};

/// The content in flight. It sets the speed over a long round trip.
const IN_FLIGHT_BYTES: u64 = 48 << 20;
/// More threads than this only contend for the file system's locks.
const MAX_WRITERS: usize = 16;
/// The batches that are planned and not yet closed. This reaches some 4 GB ahead, to find other long files.
const PLANNED_BYTES: usize = 12 << 20;
/// A shorter chunk is copied out of its read, whose gaps may be as long as it is.
const SHORT_CHUNK_BYTES: usize = 16 << 10;

/// What a restore has done so far. Other threads may watch it.
#[derive(Default)]
pub struct Progress {
    /// Everything but folders.
    pub files: AtomicU64,
    pub bytes: AtomicU64,
    /// Set this to have the restore finish the files that it is writing, remove its drafts, and fail.
    pub is_interrupted: AtomicBool,
}

impl Progress {
    pub fn ensure_wanted(&self) -> Result<()> {
        ensure!(!self.is_interrupted.load(Ordering::Relaxed), Io, "interrupted; the restore is incomplete");
        Ok(())
    }
}

/// Something that wasn't restored, or not in full.
pub struct Problem {
    pub path: SnapshotPath,
    pub error: Error,
}

/// What all the tasks and threads of a restore share.
struct Site {
    tree: Tree,
    target: Target,
    restorer: Restorer,
    progress: Arc<Progress>,
    /// Counts batches. It is closed when the restore has failed, which ends those that haven't begun.
    in_flight: Semaphore,
    writers: Semaphore,
}

/// A batch that has been started.
struct Started {
    writing: Task<Result<Vec<Problem>>>,
    problems: Vec<Problem>,
    closings: Vec<Closing>,
    _planned: OwnedSemaphorePermit,
}

/// Recreates `paths`, or else the whole tree, beneath `target`. It carries on past whatever it passes to
/// `report`, so it has succeeded only if that was never called.
pub async fn restore(
    tree: &Tree,
    paths: &[SnapshotPath],
    target: &Path,
    progress: Arc<Progress>,
    mut report: impl FnMut(Problem),
) -> Result<()> {
    let walk = Walk::selected(tree, paths, Depth::Content).await?;
    let opened =
        Target::open(target, tree.env.random()).context(|| format!("can't restore into {target:?}"))?;
    let site = Arc::new(Site {
        tree: tree.clone(),
        target: opened,
        restorer: Restorer::current(),
        progress,
        in_flight: Semaphore::new((IN_FLIGHT_BYTES / BATCH_BYTES) as usize),
        writers: Semaphore::new((2 * tree.env.cores()).min(MAX_WRITERS)),
    });
    let (send, mut batches) = mpsc::unbounded_channel();
    let starting = tree.env.spawn(site.clone().start_batches(walk, send));

    let mut outcome = Ok(());
    while let Some(Started { writing, problems, closings, _planned }) = batches.recv().await {
        // After a failure this only waits for the batches under way, so that each removes its drafts.
        let written = writing.await;
        let close = async || {
            problems.into_iter().chain(written?).for_each(&mut report);
            if !closings.is_empty() {
                site.work(|worker| worker.close(closings)).await?.into_iter().for_each(&mut report);
            }
            Ok(())
        };
        if outcome.is_ok() {
            outcome = close().await;
        }
        if outcome.is_err() {
            site.in_flight.close();
            batches.close();
        }
    }
    outcome.and(starting.await).map_err(|error| match error.kind {
        ErrorKind::Full => {
            error!(Full, "{target:?} is full ({error}); make room, or choose less with --path")
        }
        _ => error,
    })
}

impl Site {
    async fn start_batches(
        self: Arc<Self>,
        mut walk: Walk,
        batches: mpsc::UnboundedSender<Started>,
    ) -> Result<()> {
        let (mut planner, planned) = (Planner::new(), Arc::new(Semaphore::new(PLANNED_BYTES)));
        let start = async |mut batch: Batch| {
            let room =
                planned.clone().acquire_many_owned(batch.planned_bytes().min(PLANNED_BYTES) as u32).await;
            let (folders, closings) = (mem::take(&mut batch.folders), mem::take(&mut batch.closings));
            let mut problems = Vec::new();
            if !folders.is_empty() {
                problems = self.work(|worker| worker.make_folders(folders)).await?;
            }
            let writing = self.tree.env.spawn(self.clone().write_batch(batch));
            let started =
                Started { writing, problems, closings, _planned: room.expect("it is never closed") };
            let Err(mpsc::error::SendError(unwanted)) = batches.send(started) else {
                return Ok::<_, Error>(true);
            };
            // Aborted, it would let go of its draft on another thread, perhaps after the process has exited.
            let _ = unwanted.writing.await;
            Ok(false)
        };
        while let Some(step) = walk.next().await? {
            if let Some(batch) = planner.push(step)
                && !start(batch).await?
            {
                return Ok(());
            }
        }
        start(planner.finish()).await.map(drop)
    }

    async fn write_batch(self: Arc<Self>, batch: Batch) -> Result<Vec<Problem>> {
        let _room = match batch.last_draft() {
            Some(draft) => {
                let _turn = draft.turnstile.lock().await;
                self.in_flight.acquire().await
            }
            None => self.in_flight.acquire().await,
        }
        .map_err(|_| error!(Io, "the restore has failed"))?;
        let Batch { chunks, writes, .. } = batch;
        let ids: Vec<_> = chunks.iter().map(|chunk| chunk.id).collect();
        let keep = |_, stored: Bytes| {
            Ok(if stored.len() < SHORT_CHUNK_BYTES { stored.to_vec().into() } else { stored })
        };
        let stored = self.tree.reader.read_with(&ids, keep).await?;
        let _turn = self.writers.acquire().await;
        let tree = self.tree.clone();
        let opened = chunks.into_iter().zip(stored).map(move |(chunk, stored)| open(&tree, chunk, &stored?));
        self.work(|worker| worker.write(writes, opened)).await
    }

    fn work(
        self: &Arc<Self>,
        job: impl FnOnce(&mut Worker) -> Result<()> + Send + 'static,
    ) -> Task<Result<Vec<Problem>>> {
        let site = self.clone();
        self.tree.env.blocking(move || Worker::run(&site, |worker| job(worker)))
    }
}

/// Decodes and verifies on the thread that writes, so that content waits compressed and is written from the core's
/// cache. In the rare case of a bad copy, this blocks while the reader tries the others.
fn open(tree: &Tree, chunk: ChunkRef, stored: &[u8]) -> Result<Chunk> {
    Chunk::open(&tree.keys, &chunk, stored).or_else(|_| {
        let (reader, keys) = (tree.reader.clone(), tree.keys);
        futures::executor::block_on(tree.env.spawn(async move { reader.read_one(&keys, chunk).await }))
    })
}
