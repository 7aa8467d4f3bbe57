//! The walk down from the roots, a level of the trees at a time. The worker that owns a tree's id
//! sees to it that the tree is visited once, however many snapshots share it. The keeper of its pack reads it,
//! so that neighbouring trees cost one read and not one for each worker.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{ChunkId, Error, ErrorKind, Place, Position, Result, SnapshotId};
use cairn_env::sorter::Record;
use cairn_format::chunk::{ChunkKind, children_of};
use cairn_ledger::View;
use cairn_reader::{ChunkReader, Cluster};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    batches,
    budget::{Budget, ENDLESS},
    calls,
    coordinator::Coordinator,
    job::{Job, Parcel},
    memory::Children,
    records::{Located, TreeId},
    sets::PAGE_RECORDS,
    share::{Share, Step, Wave},
};

/// Bounds the tree chunks in RAM at once, and so a parcel, which is smaller.
const BATCH_BYTES: u64 = 4 << 20;
/// Bounds the recalled lists in RAM at once, and what is done between two rests.
const LOT_TREES: usize = 4096;

/// The first half of a wave: marks the trees that have arrived. Of the new ones, it routes the children of those
/// that the last round visited, and sends the others to be read.
#[derive(Serialize, Deserialize)]
pub struct Locate(Position, Duration);

/// The second half: reads them, and routes their children.
#[derive(Serialize, Deserialize)]
pub struct Walk(Position, Duration);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Walked {
    pub trees: u64,
    /// The children of those trees. A chunk counts once for each tree that lists it.
    pub references: u64,
    /// Whether this leaves trees to visit.
    pub has_more: bool,
    /// Why the first tree that can't be read can't be.
    pub unreadable: Option<Error>,
}

impl Walked {
    fn add(&mut self, other: Self) {
        self.trees += other.trees;
        self.references += other.references;
        self.has_more |= other.has_more;
        self.unreadable = self.unreadable.take().or(other.unreadable);
    }
}

impl<J: Job> Coordinator<J> {
    /// Marks all that the view's roots reach, and goes on past trees that can't be read.
    pub async fn mark(&mut self, view: &View) -> Result<()> {
        self.add_roots(&view.roots).await?;
        while self.walk(view.position, ENDLESS).await?.has_more {}
        Ok(())
    }

    /// Trees that have been visited already cost nothing.
    pub async fn add_roots(&self, roots: &[(SnapshotId, ChunkId)]) -> Result<()> {
        for roots in roots.chunks(PAGE_RECORDS) {
            let mut parcels = Parcel::<J>::for_each(&self.roster);
            for (_, root) in roots {
                parcels[self.roster.owner(root.prefix())].marking.trees.push(root.0);
            }
            calls::deliver(&self.env, &self.replica, &self.roster, parcels).await?;
        }
        Ok(())
    }

    /// One wave, or as much of it as fits in the budget.
    pub async fn walk(&mut self, position: Position, budget: Duration) -> Result<Walked> {
        let (began, mut wave) = (Instant::now(), Walked::default());
        self.perform(&Locate(position, budget)).await?.into_iter().for_each(|report| wave.add(report));
        let budget = budget.saturating_sub(began.elapsed());
        self.perform(&Walk(position, budget)).await?.into_iter().for_each(|report| wave.add(report));
        if wave.has_more {
            self.env.step("collect.marking").await;
        }
        Ok(wave)
    }
}

impl<J: Job> Step<J> for Locate {
    const NAME: &'static str = "find trees";
    type Report = Walked;

    async fn run(self, share: Arc<Share<J>>) -> Result<Walked> {
        let (budget, mut walked) = (Budget::new(self.1), Walked::default());
        let mut wave = Wave::take(&share, |share| &share.trees.arrived).await?;
        while budget.allows_more()
            && let Some(page) = wave.next_page().await?
        {
            let trees = share.pace.run(share.compute(|share| share.trees.unseen(page))).await?;
            let lots =
                trees.chunks(LOT_TREES).map(|lot| share.pace.run(locate(&share, self.0, lot.to_vec())));
            walked.add(in_lanes(&share, Vec::from_iter(lots).into_iter()).await?);
        }
        walked.has_more |= wave.put_back(Vec::new()).await?;
        Ok(walked)
    }
}

async fn locate<J: Job>(share: &Arc<Share<J>>, position: Position, lot: Vec<TreeId>) -> Result<Walked> {
    let recalling = share.route(|share, parcels| {
        let (mut trees, mut walked) = (lot, Walked::default());
        share.new_marks.write().add(&trees.iter().map(Record::key).collect::<Vec<_>>())?;
        let recalled = share.memory.recall(&trees);
        trees.retain(|tree| recalled.binary_search_by_key(&tree, |(tree, _)| tree).is_err());
        recalled.iter().for_each(|(tree, children)| walked.add(route(share, tree, children, parcels)));
        Ok((trees.into_iter().map(ChunkId).collect::<Vec<_>>(), walked))
    });
    let (trees, walked) = recalling.await?;
    if trees.is_empty() {
        return Ok(walked);
    }
    let places = share.cluster.index.locate(position, &trees).await?;
    assert_eq!(places.len(), trees.len(), "the index answers for every id");
    let routing = share.route(|share, parcels| {
        for (tree, places) in trees.into_iter().zip(places) {
            let (keeper, place) = match places.first() {
                Some(&place) => (share.roster().keeper(place.pack.id), place.into()),
                None => (share.roster().owner(tree.prefix()), Default::default()),
            };
            parcels[keeper].marking.located.push(Located { place, id: tree.0 });
        }
        Ok(walked)
    });
    routing.await
}

impl<J: Job> Step<J> for Walk {
    const NAME: &'static str = "read trees";
    type Report = Walked;

    async fn run(self, share: Arc<Share<J>>) -> Result<Walked> {
        let cluster = Cluster { objects: share.cluster.objects.for_trees(), ..share.cluster.clone() };
        let (reader, mut walked) = (ChunkReader::new(&cluster, self.0), Walked::default());
        let (budget, mut undone) = (Budget::new(self.1), Vec::new());
        let mut wave = Wave::take(&share, |share| &share.located).await?;
        while undone.is_empty()
            && let Some(page) = wave.next_page().await?
        {
            let mut batches = batches::cut(page, BATCH_BYTES, |located| located.place.into()).into_iter();
            let visits =
                budget.ration(&mut batches).map(|batch| share.pace.run(visit(&share, &reader, batch)));
            walked.add(in_lanes(&share, visits).await?);
            undone.extend(batches.flatten());
        }
        walked.has_more |= wave.put_back(undone).await?;
        Ok(walked)
    }
}

async fn in_lanes<J: Job>(
    share: &Share<J>,
    pieces: impl Iterator<Item: Future<Output = Result<Walked>>>,
) -> Result<Walked> {
    let (mut reports, mut walked) = (stream::iter(pieces).buffer_unordered(share.lanes()), Walked::default());
    while let Some(report) = reports.try_next().await? {
        walked.add(report);
    }
    Ok(walked)
}

async fn visit<J: Job>(share: &Arc<Share<J>>, reader: &ChunkReader, batch: Vec<Located>) -> Result<Walked> {
    let batch = batch.into_iter().map(|Located { place, id }| (place.into(), ChunkId(id))).collect();
    let trees = read(share, reader, batch).await?;
    let routing = share.route(|share, parcels| {
        let mut walked = Walked::default();
        for (tree, listed) in trees {
            let owner = share.roster().owner(tree.prefix());
            match listed.map(Children::of) {
                Ok(children) => {
                    children.write(tree.0, &mut parcels[owner].marking.lines);
                    walked.add(route(share, &tree.0, &children, parcels));
                }
                Err(error) if error.is(ErrorKind::Unavailable) => return Err(error),
                Err(error) => {
                    J::note_unreadable(tree.prefix(), &mut parcels[owner].job);
                    walked.add(Walked { trees: 1, unreadable: Some(error), ..Walked::default() });
                }
            }
        }
        Ok(walked)
    });
    routing.await
}

/// Addresses a tree's children to their owners.
fn route<J: Job>(
    share: &Share<J>,
    tree: &TreeId,
    Children { marks, trees }: &Children,
    parcels: &mut [Parcel<J>],
) -> Walked {
    let roster = share.roster();
    marks.iter().for_each(|&mark| parcels[roster.owner(mark)].marking.marks.push(mark));
    trees.iter().for_each(|child| parcels[roster.owner(child.key())].marking.trees.push(*child));
    J::note_visit(tree.key(), marks.iter().copied().chain(trees.iter().map(Record::key)), roster, parcels);
    Walked {
        trees: 1,
        references: (marks.len() + trees.len()) as u64,
        has_more: !trees.is_empty(),
        unreadable: None,
    }
}

type Listed = Result<Vec<(ChunkKind, ChunkId)>>;

/// Reads each tree at the place given, and leaves it to the reader to try the other copies of any that fail.
async fn read<J: Job>(
    share: &Share<J>,
    reader: &ChunkReader,
    mut batch: Vec<(Place, ChunkId)>,
) -> Result<Vec<(ChunkId, Listed)>> {
    let mut failed: Vec<_> =
        batch.extract_if(.., |(place, _)| place.len == 0).map(|(_, tree)| tree).collect();
    let (places, ids): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let stored = reader.read_places(&places).await;
    let open =
        |(id, stored): (ChunkId, Result<Bytes>)| (id, stored.and_then(|stored| children_of(&id, &stored)));
    let mut trees: Vec<_> =
        share.cluster.env.compute(move || ids.into_iter().zip(stored).map(open).collect()).await;
    failed.extend(trees.extract_if(.., |(_, children)| children.is_err()).map(|(tree, _)| tree));
    if !failed.is_empty() {
        trees.extend(failed.iter().copied().zip(reader.read_children(&failed).await?));
    }
    let mut lost: Vec<_> = trees.iter_mut().filter(|(_, listed)| listed.is_err()).collect();
    if !lost.is_empty()
        && let Some(spare) = share.job.spare_reader().await
    {
        let found = spare.read_children(&Vec::from_iter(lost.iter().map(|(tree, _)| *tree))).await?;
        for ((_, listed), found) in lost.iter_mut().zip(found).filter(|(_, found)| found.is_ok()) {
            *listed = found;
        }
    }
    Ok(trees)
}
