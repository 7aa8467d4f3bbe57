//! Chunks that only older snapshots need. They die as those expire, so they are copied into packs of their own.
//! Mixed with the others, they would begin to spoil a new pack on the next night.
//!
//! The first mark finds them at no extra walk, by starting with the newest snapshot of each series. The result is
//! advice: no bookmark keeps it, and nothing is freed on its word.

use std::sync::Arc;

use cairn_core::{ChunkId, Result, SnapshotId};
use cairn_ledger::{Snapshots, View};
use cairn_mark::{PAGE_RECORDS, Share, Step};
use serde::{Deserialize, Serialize};

use super::job::Collection;

pub fn newest_roots(snapshots: &Snapshots, view: &View) -> Vec<(SnapshotId, ChunkId)> {
    let is_newest = |id| {
        let snapshot = snapshots.get(id)?;
        let mut series = snapshots.series(snapshot.host, snapshot.record.source);
        Some(series.rfind(|snapshot| snapshot.committed <= view.position)?.id == id)
    };
    view.roots.iter().copied().filter(|&(id, _)| is_newest(id) == Some(true)).collect()
}

/// Comes after the newest snapshots have been marked.
#[derive(Serialize, Deserialize)]
pub struct NoteCurrent;

impl Step<Collection> for NoteCurrent {
    const NAME: &'static str = "note what is current";
    type Report = ();

    async fn run(self, share: Arc<Share<Collection>>) -> Result<()> {
        share.compute(Share::absorb_new_marks).await
    }
}

/// Comes after the others have.
#[derive(Serialize, Deserialize)]
pub struct NoteFading;

impl Step<Collection> for NoteFading {
    const NAME: &'static str = "note what is fading";
    type Report = ();

    async fn run(self, share: Arc<Share<Collection>>) -> Result<()> {
        let note = |share: &Share<Collection>| {
            share.new_marks.write().sort();
            let mut next_key = Some(0);
            while let Some(key) = next_key {
                let mut page;
                (page, next_key) = share.new_marks.read().page(key, PAGE_RECORDS)?;
                let current = share.marks.read().find(&page)?;
                page.retain(|mark| current.binary_search(mark).is_err());
                share.job.fading.write().add(&page)?;
            }
            share.job.fading.write().sort();
            Ok(())
        };
        share.compute(note).await
    }
}
