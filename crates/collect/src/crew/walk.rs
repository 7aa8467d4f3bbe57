//! The walk down from the roots, a level of the trees at a time. A tree is read only by the member that owns
//! its id, and only once, however many snapshots share it.

use std::sync::Arc;

use cairn_client::ChunkReader;
use cairn_core::{ChunkId, Error, ErrorKind, Place, Position, Result};
use cairn_format::chunk::{ChunkKind, children_of};
use cairn_ledger::View;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{Crew, Share, Step, share::Wave};
use crate::batches::by_bytes;

/// Bounds the tree chunks in RAM at once, and so a parcel, which is smaller.
const BATCH_BYTES: u64 = 4 << 20;

/// One wave: visits the trees that have arrived, and routes their children.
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

impl Step for Walk {
    const METHOD: &'static str = "collect.walk";
    type Report = Walked;

    async fn run(self, share: Arc<Share>) -> Result<Walked> {
        let (Self(position), mut walked) = (self, Walked::default());
        let mut wave = Wave::take(&share, |share| &share.trees.arrived).await;
        while let Some(page) = wave.next_page(&share.cluster.env).await? {
            let trees = share.compute(|share| share.trees.unseen(page)).await?;
            let trees: Vec<_> = trees.into_iter().map(ChunkId).collect();
            if trees.is_empty() {
                continue;
            }
            let places = share.cluster.index.locate(position, &trees).await?;
            let mut located: Vec<_> =
                places.iter().map(|places| places.first().copied()).zip(trees).collect();
            located.sort_unstable();
            let batches =
                by_bytes(located, BATCH_BYTES, |(place, _)| place.map_or(0, |place| place.len.into()));
            let visits = batches.into_iter().map(|batch| visit(share.clone(), position, batch));
            let mut visits = stream::iter(visits).buffered(share.lanes() + 1);
            while let Some(report) = visits.try_next().await? {
                walked.add(report);
            }
        }
        Ok(walked)
    }
}

type Children = Result<Vec<(ChunkKind, ChunkId)>>;

async fn visit(
    share: Arc<Share>,
    position: Position,
    batch: Vec<(Option<Place>, ChunkId)>,
) -> Result<Walked> {
    let trees = read(&share, position, batch).await?;
    let routing = share.route(|share, parcels| {
        let (roster, mut walked) = (share.roster(), Walked::default());
        for (tree, children) in trees {
            walked.trees += 1;
            let own = &mut parcels[roster.owner(tree.prefix())];
            own.marks.push(tree.prefix());
            let children = match children {
                Ok(children) => children,
                Err(error) if error.is(ErrorKind::Unavailable) => return Err(error),
                Err(error) => {
                    own.hits.push(tree.prefix());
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
async fn read(
    share: &Arc<Share>,
    position: Position,
    batch: Vec<(Option<Place>, ChunkId)>,
) -> Result<Vec<(ChunkId, Children)>> {
    let reader = ChunkReader::new(&share.cluster, position);
    let stored = reader.read_places(&batch.iter().filter_map(|(place, _)| *place).collect::<Vec<_>>()).await;
    let (mut trees, failed) = share
        .compute(|_| {
            let (mut stored, mut trees, mut failed) = (stored.into_iter(), Vec::new(), Vec::new());
            for (place, tree) in batch {
                match place.and_then(|_| children_of(&tree, &stored.next()?.ok()?).ok()) {
                    Some(children) => trees.push((tree, Ok(children))),
                    None => failed.push(tree),
                }
            }
            (trees, failed)
        })
        .await;
    if !failed.is_empty() {
        trees.extend(failed.iter().copied().zip(reader.read_children(&failed).await?));
    }
    Ok(trees)
}
