//! The climb back up from missing chunks to the snapshots that need them. Like the walk down, it costs in
//! proportion to distinct chunks.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cairn_core::{Entry, Result, SnapshotId};
use cairn_env::sorter::Sorter;
use cairn_ledger::View;
use cairn_mark::{
    Coordinator, ENDLESS, Job, Join, Methods, Parcel, Roster, Saved, Scratch, Search, Share, Slice, Step,
    Steps, Wave, methods,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The prefixes of a chunk and of a tree that refers to it.
type Reference = [u64; 2];

/// A mark that reads every tree, and remembers who refers to what.
pub struct Assessment {
    references: Mutex<Sorter<Reference>>,
    /// Chunks that are missing, and the trees above them.
    hits: Search<u64>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Records {
    references: Vec<Reference>,
    hits: Vec<u64>,
}

impl Job for Assessment {
    const METHODS: Methods = methods!("assessment");
    const RECALLS_TREES: bool = false;
    type Records = Records;

    fn new(scratch: &Scratch) -> Self {
        Self { references: scratch.set("references").into(), hits: scratch.search("hits") }
    }

    fn take_in(&self, records: Records) -> Result<()> {
        self.references.lock().add(&records.references)?;
        self.hits.arrived.lock().add(&records.hits)
    }

    fn for_each_set(&self, mut act: impl FnMut(&mut dyn Saved) -> Result<()>) -> Result<()> {
        let Self { references, hits } = self;
        act(&mut *references.lock())?;
        act(&mut *hits.arrived.lock())?;
        act(&mut *hits.seen.lock())
    }

    fn note_visit(
        tree: u64,
        children: impl Iterator<Item = u64>,
        roster: &Roster,
        parcels: &mut [Parcel<Self>],
    ) {
        children.for_each(|child| parcels[roster.owner(child)].job.references.push([child, tree]));
    }

    fn note_unreadable(tree: u64, records: &mut Records) {
        records.hits.push(tree);
    }
}

pub fn steps() -> Steps<Assessment> {
    Steps::default()
        .with::<FindMissing>()
        .with::<FindSurvivors>()
        .with::<Climb>()
        .with::<WhichHit>()
        .with::<super::lost::ListLost>()
}

/// Counts every marked chunk that is only in lost packs, or in none, as a hit.
pub async fn find_missing(coordinator: &mut Coordinator<Assessment>, view: &View) -> Result<()> {
    let join = coordinator.join(&Arc::new(view.clone()), coordinator.stretches(), ENDLESS).await?;
    coordinator.perform(&FindMissing(join)).await.map(drop)
}

/// Counts every marked chunk that has a copy in a lost pack and one elsewhere as a hit. Says whether there was any.
pub async fn find_survivors(coordinator: &mut Coordinator<Assessment>, view: &View) -> Result<bool> {
    let join = coordinator.join(&Arc::new(view.clone()), coordinator.stretches(), ENDLESS).await?;
    Ok(coordinator.perform(&FindSurvivors(join)).await?.contains(&true))
}

/// The view's snapshots that reach a hit, which every unreadable tree is.
pub async fn blame(coordinator: &mut Coordinator<Assessment>, view: &View) -> Result<Vec<SnapshotId>> {
    while coordinator.perform(&Climb).await?.contains(&true) {}
    let roots = WhichHit(view.roots.iter().map(|(_, root)| root.prefix()).collect());
    let hit: BTreeSet<u64> = coordinator.perform(&roots).await?.into_iter().flatten().collect();
    Ok(view.roots.iter().filter(|(_, root)| hit.contains(&root.prefix())).map(|(id, _)| *id).collect())
}

#[derive(Serialize, Deserialize)]
pub struct FindMissing(Join);

impl Step<Assessment> for FindMissing {
    const NAME: &'static str = "find missing chunks";
    type Report = ();

    async fn run(self, share: Arc<Share<Assessment>>) -> Result<()> {
        share.compute(Share::absorb_new_marks).await?;
        let table = share.table();
        let find = move |share: &Share<Assessment>, slice: Slice, _: &mut [_]| {
            let sound = slice.entries().iter().filter(|entry| !table.is_lost(entry.place.pack.id));
            let present: Vec<u64> = sound.map(|entry| entry.chunk.prefix()).collect();
            let mut missing = slice.marks(share)?.merged();
            missing.retain(|mark| present.binary_search(mark).is_err());
            share.job.hits.arrived.lock().add(&missing)
        };
        self.0.for_each_slice(&share, find).await.map(drop)
    }
}

#[derive(Serialize, Deserialize)]
pub struct FindSurvivors(Join);

impl Step<Assessment> for FindSurvivors {
    const NAME: &'static str = "find surviving copies";
    type Report = bool;

    async fn run(self, share: Arc<Share<Assessment>>) -> Result<bool> {
        share.compute(Share::absorb_new_marks).await?;
        let (table, any) = (share.table(), Arc::new(AtomicBool::new(false)));
        let found = any.clone();
        let find = move |share: &Share<Assessment>, slice: Slice, _: &mut [_]| {
            let is_lost = |entry: &Entry| table.is_lost(entry.place.pack.id);
            let marks = slice.marks(share)?.merged();
            let survivors = slice.chunks(&marks).filter(|(copies, is_marked)| {
                *is_marked && copies.iter().any(is_lost) && !copies.iter().all(is_lost)
            });
            let survivors: Vec<u64> = survivors.map(|(copies, _)| copies[0].chunk.prefix()).collect();
            found.fetch_or(!survivors.is_empty(), Relaxed);
            share.job.hits.arrived.lock().add(&survivors)
        };
        self.0.for_each_slice(&share, find).await.map(|_| any.load(Relaxed))
    }
}

/// One wave. Its report says whether it found parents to go on with.
#[derive(Serialize, Deserialize)]
pub struct Climb;

impl Step<Assessment> for Climb {
    const NAME: &'static str = "trace missing chunks";
    type Report = bool;

    async fn run(self, share: Arc<Share<Assessment>>) -> Result<bool> {
        let (mut wave, mut found_parents) =
            (Wave::take(&share, |share| &share.job.hits.arrived).await?, false);
        while let Some(page) = wave.next_page().await? {
            let routing = share.route(|share, parcels| {
                let mut references = share.job.references.lock();
                references.sort();
                let found = references.find(&share.job.hits.unseen(page)?)?;
                for &[_, parent] in &found {
                    parcels[share.roster().owner(parent)].job.hits.push(parent);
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

impl Step<Assessment> for WhichHit {
    const NAME: &'static str = "name damaged snapshots";
    type Report = Vec<u64>;

    async fn run(self, share: Arc<Share<Assessment>>) -> Result<Vec<u64>> {
        let find = |share: &Share<Assessment>| {
            let mut hits = share.job.hits.seen.lock();
            hits.sort();
            hits.find(&Vec::from_iter(self.0))
        };
        share.compute(find).await
    }
}
