//! The list of the chunks in lost packs. It takes one pass over the index, where a verdict takes a mark of the whole
//! store. With it, each host can clear its own parent (rule 33).

use std::sync::Arc;

use cairn_core::{Epoch, Result};
use cairn_ledger::{Ledger, View, queries::GetLostChunks};
use cairn_mark::{Coordinator, ENDLESS, Join, Share, Slice, Step};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Assessment;

/// Every host fetches the list, which this keeps to about 2 MB. A larger loss, of some 16 GB, hits most hosts anyway.
const MOST_CHUNKS: usize = 1 << 18;

/// The leader's latest list, with the loss that it is of.
#[derive(Default)]
pub struct LostChunks(Mutex<Option<(Epoch, Vec<u64>)>>);

impl LostChunks {
    pub fn answer(&self, ledger: &Ledger, request: &GetLostChunks) -> Option<Vec<u64>> {
        let latest = self.0.lock();
        let (loss, chunks) = latest.as_ref()?;
        (*loss == request.loss && ledger.has_seen_commit_of(request.parent)).then(|| chunks.clone())
    }

    pub(super) async fn list(&self, coordinator: &mut Coordinator<Assessment>, view: &View) -> Result<()> {
        let is_listed = self.0.lock().as_ref().is_some_and(|(loss, _)| *loss == view.last_loss);
        // The index doesn't know what an omitted pack held.
        if is_listed || view.packs.omitted().next().is_some() {
            return Ok(());
        }
        let mut chunks = Vec::new();
        if !view.packs.lost().is_empty() {
            let join = coordinator.join(&Arc::new(view.clone()), coordinator.stretches(), ENDLESS).await?;
            chunks = coordinator.perform(&ListLost(join)).await?.concat();
            chunks.sort_unstable();
        }
        *self.0.lock() = (chunks.len() <= MOST_CHUNKS).then_some((view.last_loss, chunks));
        Ok(())
    }
}

/// A report of over [`MOST_CHUNKS`] may be incomplete.
#[derive(Serialize, Deserialize)]
pub struct ListLost(Join);

impl Step<Assessment> for ListLost {
    const NAME: &'static str = "list lost chunks";
    type Report = Vec<u64>;

    async fn run(self, share: Arc<Share<Assessment>>) -> Result<Vec<u64>> {
        share.cluster.env.step("collect.listing_lost").await;
        let (table, all) = (share.table(), Arc::new(Mutex::new(Vec::new())));
        let found = all.clone();
        let find = move |_: &Share<Assessment>, slice: Slice, _: &mut [_]| {
            let lost = slice.entries().iter().filter(|entry| table.is_lost(entry.place.pack.id));
            let lost = Vec::from_iter(lost.map(|entry| entry.chunk.prefix()));
            let mut found = found.lock();
            found.extend(lost);
            found.truncate(MOST_CHUNKS + 1);
            Ok(())
        };
        self.0.for_each_slice(&share, find).await.map(|_| std::mem::take(&mut *all.lock()))
    }
}
