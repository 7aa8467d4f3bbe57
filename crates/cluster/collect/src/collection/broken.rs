//! Collecting beside snapshots that have a tree which can't be read (rule 14).
//!
//! Anything may lie below such a tree, and it may be read again. But each chunk of a snapshot has a copy in a pack that
//! its host may rely on (rule 33). So the round leaves those snapshots out of its marks, and spares all such packs instead.
//! Some of them are lost, so it also marks every chunk that has a copy in a lost pack.

use std::{collections::BTreeMap, sync::Arc};

use cairn_core::{ChunkId, Epoch, Error, HostId, ObjectId, Result, SnapshotId};
use cairn_ledger::{Ledger, View};
use cairn_mark::{ENDLESS, Join, Share, Slice, Step};
use serde::{Deserialize, Serialize};

use super::{job::Collection, lifetimes::Roots, round::Round};

/// What a job's earlier attempts have run into. An attempt that knows of any neither takes nor follows a bookmark.
#[derive(Default)]
pub struct Broken {
    snapshots: BTreeMap<SnapshotId, HostId>,
    /// The same hosts, once each.
    hosts: Vec<HostId>,
    /// What the job ends with, however much it frees.
    error: Option<Error>,
    has_news: bool,
    /// The last loss when the chunks of the lost packs were marked, if the index listed them all.
    marked_loss: Option<Epoch>,
}

impl Broken {
    pub fn note(&mut self, ledger: &Ledger, snapshots: &[SnapshotId], error: &Error) {
        for snapshot in snapshots.iter().filter_map(|&id| ledger.snapshots().get_kept(id)) {
            self.has_news |= self.snapshots.insert(snapshot.id, snapshot.host).is_none();
            self.hosts.push(snapshot.host);
            self.error = Some(error.clone());
        }
        self.hosts.sort();
        self.hosts.dedup();
    }

    /// Whether another attempt would get further than the last.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    pub fn is_empty(&self) -> bool {
        self.snapshots.is_empty()
    }

    pub fn verdict(&self) -> Result<()> {
        self.error.clone().map_or(Ok(()), Err)
    }

    pub fn others(&self, roots: &[(SnapshotId, ChunkId)]) -> Roots {
        roots.iter().copied().filter(|(id, _)| !self.snapshots.contains_key(id)).collect()
    }

    /// `ledger` must have reached `view`.
    pub fn may_need(&self, ledger: &Ledger, view: &View, pack: ObjectId) -> bool {
        !self.is_empty() && (self.marked_loss != Some(view.last_loss) || self.may_rely_on(ledger, pack))
    }

    fn may_rely_on(&self, ledger: &Ledger, pack: ObjectId) -> bool {
        self.hosts.iter().any(|&host| ledger.may_host_rely_on(host, pack))
    }
}

impl Round<'_> {
    /// Comes before the first mark.
    pub async fn mark_lost_chunks(&mut self) -> Result<()> {
        if self.attempt.broken.is_empty() {
            return Ok(());
        }
        let join = self.coordinator.join(&self.view, self.coordinator.stretches(), ENDLESS).await?;
        self.coordinator.perform(&MarkLost(join)).await?;
        self.replica.reach(self.view.position).await;
        let (ledger, broken, packs) = (self.replica.read(), &mut self.attempt.broken, &self.view.packs);
        // Nothing says what an omitted pack held, so any other may have the last copy.
        let is_blind = packs.omitted().any(|pack| broken.may_rely_on(&ledger, pack));
        broken.marked_loss = (!is_blind).then_some(self.view.last_loss);
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub struct MarkLost(Join);

impl Step<Collection> for MarkLost {
    const NAME: &'static str = "mark the chunks of lost packs";
    type Report = ();

    async fn run(self, share: Arc<Share<Collection>>) -> Result<()> {
        let table = share.table();
        let mark = move |share: &Share<Collection>, slice: Slice, _: &mut [_]| {
            let lost = slice.entries().iter().filter(|entry| table.is_lost(entry.place.pack.id));
            share.new_marks.write().add(&Vec::from_iter(lost.map(|entry| entry.chunk.prefix())))
        };
        self.0.for_each_slice(&share, mark).await.map(drop)
    }
}
