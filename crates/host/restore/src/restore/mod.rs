//! Recreating a snapshot's files.
//!
//! ```text
//! walk -> plan batches -> enter folders, regroup, fetch -> write drafts -> sync -> rename -> link, close folders
//!         (far ahead)     (in order)     (by pack)         (a batch a thread)                (in order)
//! ```

mod attributes;
mod detour;
mod draft;
mod durable;
mod filling;
mod folder;
mod names;
mod place;
mod plan;
mod pool;
mod regroup;
mod rounds;
mod source;
mod target;
#[cfg(test)]
mod tests;
mod write;

use std::{
    path::Path,
    sync::{Arc, atomic::AtomicU64},
};

use cairn_core::{Context, Error, ErrorKind, Result, ensure, error};
use tokio::sync::watch;

use self::{durable::Kernel, pool::Pool, target::Target};
use crate::read::{Depth, Scope, SnapshotPath, Tree, View, Walk};

pub struct Request<'a> {
    /// The paths that the backup was given.
    pub backed_up: &'a [SnapshotPath],
    /// None means the whole snapshot.
    pub chosen: &'a [SnapshotPath],
    /// Mount points that are made, and left empty.
    pub views: &'a [View],
    pub target: &'a Path,
    /// Without syncs, a power cut may leave short files under their real names.
    pub syncs: bool,
}

/// What a restore has done so far. Other threads may watch it.
#[derive(Default)]
pub struct Progress {
    /// Everything but folders.
    pub files: AtomicU64,
    pub bytes: AtomicU64,
    is_interrupted: watch::Sender<bool>,
}

impl Progress {
    /// Has the restore finish the files that it is writing, remove its drafts, and fail.
    pub fn interrupt(&self) {
        self.is_interrupted.send_replace(true);
    }

    async fn until_interrupted(&self) {
        let _ = self.is_interrupted.subscribe().wait_for(|&is_interrupted| is_interrupted).await;
    }

    pub fn ensure_wanted(&self) -> Result<()> {
        ensure!(!*self.is_interrupted.borrow(), Io, "interrupted; the restore is incomplete");
        Ok(())
    }
}

/// Something that wasn't restored, or not in full.
pub struct Problem {
    pub path: SnapshotPath,
    pub error: Error,
}

/// It carries on past whatever it passes to `report`, so it has succeeded only if that was never called.
pub async fn restore(
    tree: &Tree,
    Request { backed_up, chosen, views, target, syncs }: Request<'_>,
    progress: Arc<Progress>,
    report: impl FnMut(Problem),
) -> Result<()> {
    let walk = Walk::selected(tree, chosen, Depth::Content).await?;
    let steps = source::steps(walk.without_contents_of(views.iter().map(|view| view.path.clone())));
    let pool = Target::open(target, tree.env.random(), syncs.then(|| Arc::new(Kernel) as _))
        .and_then(|opened| Pool::new(tree.clone(), opened, progress))
        .context(|| format!("can't restore into {target:?}"))?;
    pool.run(steps, Scope::new(backed_up, chosen), report).await.map_err(|error| match error.kind {
        ErrorKind::Full => {
            error!(
                Full,
                "a disk beneath {target:?} is full ({error}); make room on it, or choose less with --path"
            )
        }
        _ => error,
    })
}
