//! The climb back up from missing chunks to the snapshots that need them. Like the walk down, it costs in
//! proportion to distinct chunks.

use std::{collections::BTreeSet, sync::Arc};

use cairn_core::{Result, SnapshotId};
use cairn_ledger::View;
use serde::{Deserialize, Serialize};

use super::{Crew, ENDLESS, Join, Share, Slice, Step, share::Wave};

impl Crew {
    /// Counts every marked chunk that is only in lost packs, or in none, as a hit.
    pub async fn find_missing(&mut self, view: &View) -> Result<()> {
        let join = Join { view: Arc::new(view.clone()), stretches: self.stretches(), stint: ENDLESS };
        self.perform(&FindMissing(join)).await.map(drop)
    }

    /// The view's snapshots that reach a hit, which every unreadable tree is. The crew must have traced.
    pub async fn blame(&mut self, view: &View) -> Result<Vec<SnapshotId>> {
        while self.perform(&Climb).await?.contains(&true) {}
        let roots = WhichHit(view.roots.iter().map(|(_, root)| root.prefix()).collect());
        let hit: BTreeSet<u64> = self.perform(&roots).await?.into_iter().flatten().collect();
        Ok(view.roots.iter().filter(|(_, root)| hit.contains(&root.prefix())).map(|(id, _)| *id).collect())
    }
}

#[derive(Serialize, Deserialize)]
pub struct FindMissing(Join);

impl Step for FindMissing {
    const METHOD: &'static str = "collect.find_missing";
    type Report = ();

    async fn run(self, share: Arc<Share>) -> Result<()> {
        share.compute(Share::absorb_new_marks).await?;
        let view = self.0.view.clone();
        let find = move |share: &Share, slice: Slice, _: &mut [_]| {
            let sound =
                slice.entries.iter().filter(|entry| !view.packs.lost().contains(&entry.place.pack.id));
            let present: Vec<u64> = sound.map(|entry| entry.chunk.prefix()).collect();
            let mut missing = slice.marks_in(&share.marks.read())?;
            missing.retain(|mark| present.binary_search(mark).is_err());
            share.hits.arrived.lock().add(&missing)
        };
        self.0.for_each_slice(&share, find).await.map(drop)
    }
}

/// One wave. Its report says whether it found parents to go on with.
#[derive(Serialize, Deserialize)]
pub struct Climb;

impl Step for Climb {
    const METHOD: &'static str = "collect.climb";
    type Report = bool;

    async fn run(self, share: Arc<Share>) -> Result<bool> {
        let (mut wave, mut found_parents) = (Wave::take(&share, |share| &share.hits.arrived).await, false);
        while let Some(page) = wave.next_page(&share.cluster.env).await? {
            let routing = share.route(|share, parcels| {
                let mut references = share.references.lock();
                references.sort();
                let found = references.find(&share.hits.unseen(page)?)?;
                for &[_, parent] in &found {
                    parcels[share.roster().owner(parent)].hits.push(parent);
                }
                Ok(!found.is_empty())
            });
            found_parents |= routing.await?;
        }
        Ok(found_parents)
    }
}

#[derive(Serialize, Deserialize)]
pub struct WhichHit(BTreeSet<u64>);

impl Step for WhichHit {
    const METHOD: &'static str = "collect.which_hit";
    type Report = Vec<u64>;

    async fn run(self, share: Arc<Share>) -> Result<Vec<u64>> {
        let find = |share: &Share| {
            let mut hits = share.hits.seen.lock();
            hits.sort();
            hits.find(&Vec::from_iter(self.0))
        };
        share.compute(find).await
    }
}
