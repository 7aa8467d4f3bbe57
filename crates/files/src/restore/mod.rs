//! Recreating a snapshot's files.
//!
//! ```text
//! walk -> plan batches -> make folders -> read chunks, write files -> link, rename, finish folders
//!         (in order)      (in order)      (many batches at once)      (in order)
//! ```

mod attributes;
mod draft;
mod plan;
mod target;
mod write;

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use cairn_core::{Context, Error, ErrorKind, Result, ensure, error};
use cairn_env::Task;
use tokio::sync::mpsc;

use self::{
    attributes::Restorer,
    plan::{BATCH_BYTES, Batch, Closing, Planner},
    target::Target,
    write::{Site, Worker},
};
use crate::read::{Depth, SnapshotPath, Tree, Walk};

/// The content in flight, on few cores and on many. It sets the speed over a long round trip, and most of the
/// memory used.
const IN_FLIGHT_BYTES: std::ops::RangeInclusive<u64> = 32 << 20..=96 << 20;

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

/// A batch whose files are written.
struct Written {
    problems: Vec<Problem>,
    closings: Vec<Closing>,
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
    let site = Arc::new(Site { target: opened, restorer: Restorer::current(), progress });
    let in_flight_bytes =
        (tree.env.cores() as u64 * 2 * BATCH_BYTES).clamp(*IN_FLIGHT_BYTES.start(), *IN_FLIGHT_BYTES.end());
    let (send, mut batches) = mpsc::channel((in_flight_bytes / BATCH_BYTES) as usize);
    let starting = tree.env.spawn(start_batches(tree.clone(), walk, site.clone(), send));

    let mut outcome = Ok(());
    while let Some(batch) = batches.recv().await {
        // After a failure this only waits for the batches under way, so that each removes its drafts.
        let written = batch.await;
        if outcome.is_ok() {
            outcome =
                close(tree, &site, written).await.map(|problems| problems.into_iter().for_each(&mut report));
        }
        if outcome.is_err() {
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

async fn start_batches(
    tree: Tree,
    mut walk: Walk,
    site: Arc<Site>,
    batches: mpsc::Sender<Task<Result<Written>>>,
) -> Result<()> {
    let start = async |mut batch: Batch| {
        let Ok(room) = batches.reserve().await else { return Ok(false) };
        let (folders, mut problems) = (std::mem::take(&mut batch.folders), Vec::new());
        if !folders.is_empty() {
            problems = work(&tree, &site, |worker| worker.make_folders(folders)).await?;
        }
        room.send(tree.env.spawn(write_batch(tree.clone(), site.clone(), batch, problems)));
        Ok::<_, Error>(true)
    };
    let mut planner = Planner::new();
    while let Some(step) = walk.next().await? {
        if let Some(batch) = planner.push(step)
            && !start(batch).await?
        {
            return Ok(());
        }
    }
    start(planner.finish()).await.map(drop)
}

async fn write_batch(
    tree: Tree,
    site: Arc<Site>,
    batch: Batch,
    mut problems: Vec<Problem>,
) -> Result<Written> {
    let Batch { chunks, writes, closings, .. } = batch;
    let chunks = tree.read(&chunks).await?;
    problems.extend(work(&tree, &site, |worker| worker.write(writes, chunks)).await?);
    Ok(Written { problems, closings })
}

async fn close(tree: &Tree, site: &Arc<Site>, written: Result<Written>) -> Result<Vec<Problem>> {
    let Written { mut problems, closings } = written?;
    if !closings.is_empty() {
        problems.extend(work(tree, site, |worker| worker.close(closings)).await?);
    }
    Ok(problems)
}

fn work(
    tree: &Tree,
    site: &Arc<Site>,
    job: impl FnOnce(&mut Worker) -> Result<()> + Send + 'static,
) -> Task<Result<Vec<Problem>>> {
    let site = site.clone();
    tree.env.blocking(move || Worker::run(&site, |worker| job(worker)))
}
