//! The walk down from the roots, a level of the trees at a time. The member that owns a tree's id
//! sees to it that the tree is visited once, however many snapshots share it. The keeper of its pack reads it,
//! so that neighbouring trees cost one read and not one for each member.

use std::sync::Arc;

use cairn_client::ChunkReader;
use cairn_core::{ChunkId, Error, ErrorKind, Place, Position, Result};
use cairn_format::chunk::{ChunkKind, children_of};
use cairn_ledger::View;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{
    Crew, Share, Step,
    records::{Located, TreeId},
    share::Wave,
};
use crate::batches;

/// Bounds the tree chunks in RAM at once, and so a parcel, which is smaller.
const BATCH_BYTES: u64 = 4 << 20;

/// The first half of a wave: marks the trees that have arrived, and sends the new ones to be read.
#[derive(Serialize, Deserialize)]
pub struct Locate(Position);

/// The second half: reads them, and routes their children.
#[derive(Serialize, Deserialize)]
pub struct Walk(Position);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Walked {
    pub trees: u64,
    /// The children of those trees. A chunk counts once for each tree that lists it.
    pub references: u64,
    subtrees: u64,
    /// Why the first tree that can't be read can't be.
    pub unreadable: Option<Error>,
}

impl Walked {
    fn add(&mut self, other: Self) {
        self.trees += other.trees;
        self.references += other.references;
        self.subtrees += other.subtrees;
        self.unreadable = self.unreadable.take().or(other.unreadable);
    }
}

impl Crew {
    /// Marks all that the view's roots reach. Trees that an earlier call visited cost nothing.
    pub async fn mark(&mut self, view: &View, mut on_wave: impl FnMut(&Walked)) -> Result<Walked> {
        let mut parcels = self.roster.parcels();
        for (_, root) in &view.roots {
            parcels[self.roster.owner(root.prefix())].trees.push(root.0);
        }
        self.roster.deliver(&self.env, parcels).await?;
        let mut total = Walked::default();
        loop {
            let mut wave = Walked::default();
            self.perform(&Locate(view.position)).await?;
            self.perform(&Walk(view.position)).await?.into_iter().for_each(|report| wave.add(report));
            on_wave(&wave);
            let is_last = wave.subtrees == 0;
            total.add(wave);
            if is_last {
                return Ok(total);
            }
            self.env.step("collect.marking").await;
        }
    }
}

impl Step for Locate {
    const METHOD: &'static str = "collect.locate";
    type Report = ();

    async fn run(self, share: Arc<Share>) -> Result<()> {
        let mut wave = Wave::take(&share, |share| &share.trees.arrived).await;
        while let Some(page) = wave.next_page(&share.cluster.env).await? {
            share.pace.run(locate(&share, self.0, page)).await?;
        }
        Ok(())
    }
}

async fn locate(share: &Arc<Share>, position: Position, page: Vec<TreeId>) -> Result<()> {
    let trees = share.compute(|share| share.trees.unseen(page)).await?;
    let trees: Vec<_> = trees.into_iter().map(ChunkId).collect();
    if trees.is_empty() {
        return Ok(());
    }
    let places = share.cluster.index.locate(position, &trees).await?;
    assert_eq!(places.len(), trees.len(), "the index answers for every id");
    let routing = share.route(|share, parcels| {
        share.new_marks.write().add(&trees.iter().map(ChunkId::prefix).collect::<Vec<_>>())?;
        for (tree, places) in trees.into_iter().zip(places) {
            let (keeper, place) = match places.first() {
                Some(&place) => (share.roster().keeper(place.pack.id), place.into()),
                None => (share.roster().owner(tree.prefix()), Default::default()),
            };
            parcels[keeper].located.push(Located { place, tree: tree.0 });
        }
        Ok(())
    });
    routing.await
}

impl Step for Walk {
    const METHOD: &'static str = "collect.walk";
    type Report = Walked;

    async fn run(self, share: Arc<Share>) -> Result<Walked> {
        let (reader, mut walked) = (ChunkReader::new(&share.cluster, self.0), Walked::default());
        let mut wave = Wave::take(&share, |share| &share.located).await;
        while let Some(page) = wave.next_page(&share.cluster.env).await? {
            let located = page.into_iter().map(|Located { place, tree }| (Place::from(place), ChunkId(tree)));
            let batches = batches::cut(located.collect(), BATCH_BYTES, |(place, _)| *place);
            let visits = batches.into_iter().map(|batch| share.pace.run(visit(&share, &reader, batch)));
            let mut visits = stream::iter(visits.collect::<Vec<_>>()).buffered(share.lanes());
            while let Some(report) = visits.try_next().await? {
                walked.add(report);
            }
        }
        Ok(walked)
    }
}

type Children = Result<Vec<(ChunkKind, ChunkId)>>;

async fn visit(share: &Arc<Share>, reader: &ChunkReader, batch: Vec<(Place, ChunkId)>) -> Result<Walked> {
    let trees = read(reader, batch).await?;
    let routing = share.route(|share, parcels| {
        let (roster, mut walked) = (share.roster(), Walked::default());
        for (tree, children) in trees {
            walked.trees += 1;
            let children = match children {
                Ok(children) => children,
                Err(error) if error.is(ErrorKind::Unavailable) => return Err(error),
                Err(error) => {
                    parcels[roster.owner(tree.prefix())].hits.push(tree.prefix());
                    walked.unreadable.get_or_insert(error);
                    continue;
                }
            };
            walked.references += children.len() as u64;
            for (kind, child) in children {
                let parcel = &mut parcels[roster.owner(child.prefix())];
                match kind {
                    ChunkKind::Data => parcel.marks.push(child.prefix()),
                    ChunkKind::Tree => {
                        parcel.trees.push(child.0);
                        walked.subtrees += 1;
                    }
                }
                if share.trace {
                    parcel.references.push([child.prefix(), tree.prefix()]);
                }
            }
        }
        Ok(walked)
    });
    routing.await
}

/// Reads each tree at the place given, and leaves it to the reader to try the other copies of any that fail.
async fn read(reader: &ChunkReader, mut batch: Vec<(Place, ChunkId)>) -> Result<Vec<(ChunkId, Children)>> {
    let mut failed: Vec<_> =
        batch.extract_if(.., |(place, _)| place.len == 0).map(|(_, tree)| tree).collect();
    let (places, ids): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let named = ids.clone();
    let read =
        reader.read_places_with(&places, move |number, stored| children_of(&named[number], &stored)).await;
    let mut trees: Vec<_> = ids.into_iter().zip(read).collect();
    failed.extend(trees.extract_if(.., |(_, children)| children.is_err()).map(|(tree, _)| tree));
    if !failed.is_empty() {
        trees.extend(failed.iter().copied().zip(reader.read_children(&failed).await?));
    }
    Ok(trees)
}
