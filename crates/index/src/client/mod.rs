//! Asking the index.

mod claims;
mod direct;
mod routing;

use std::{sync::Arc, time::Duration};

use cairn_core::{ChunkId, Epoch, Place, Position, Result, WriterId};
use cairn_env::{Env, Outage};
use cairn_ledger::{ClusterMap, LedgerClient};
use cairn_store::Objects;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::{claims::Stakes, routing::Routing};
use crate::{
    Answer,
    messages::{Locate, Lookup},
    read::Segments,
};

/// The pause before asking the servers again. They have already waited for their ranges to load, so this
/// only has to outlast a change of the map.
const LOCATE_PAUSE: Duration = Duration::from_millis(200);

/// How long lookups wait for servers that are silent. Overloaded ones look dead for a few seconds, and if 300
/// hosts then uploaded everything, they would stay overloaded.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(10);

pub struct Lookups {
    /// One for each id, in the order asked.
    pub answers: Vec<Answer>,
    /// Another writer is waiting for a chunk that this one has claimed: upload and checkpoint soon.
    pub contended: bool,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct IndexClient {
    routing: Routing,
    segments: Segments,
    outage: Arc<Mutex<Outage>>,
    stakes: Arc<Mutex<Stakes>>,
}

impl IndexClient {
    pub fn new(env: Env, ledger: LedgerClient) -> Self {
        let segments = Segments::new(&ledger, &Objects::new(env, ledger.clone()));
        Self {
            routing: Routing::new(ledger),
            segments,
            outage: Arc::new(Outage::new(LOOKUP_PATIENCE).into()),
            stakes: Arc::default(),
        }
    }

    /// Says which chunks lie in packs that are offered as of `epoch` or later (rule 9). With `claim`, the
    /// writer also claims the absent ones. A range that stays out of reach is absent.
    ///
    /// It sees whatever was committed before this client's last command, unless the servers lag by seconds.
    pub async fn lookup(&self, writer: WriterId, epoch: Epoch, ids: &[ChunkId], claim: bool) -> Lookups {
        let began = Instant::now();
        let mut lookups = self.ask_patiently(writer, epoch, ids, claim).await;
        if claim {
            self.confirm(writer, ids, &mut lookups, began.elapsed()).await;
        }
        lookups
    }

    async fn ask_patiently(&self, writer: WriterId, epoch: Epoch, ids: &[ChunkId], claim: bool) -> Lookups {
        let position = self.segments.ledger.position();
        let mut lookups = Lookups { answers: ids.iter().map(|_| Answer::Absent).collect(), contended: false };
        let (mut open, mut has_waited) = ((0..ids.len()).collect::<Vec<_>>(), false);
        loop {
            let unanswered: Vec<ChunkId> = open.iter().map(|&at| ids[at]).collect();
            let asked = self
                .routing
                .ask(ClusterMap::index_servers, position, &unanswered, |question| Lookup {
                    question,
                    writer,
                    epoch,
                    claim,
                })
                .await;
            lookups.contended |= asked.contended;
            for (at, answer) in std::mem::take(&mut open).into_iter().zip(asked.answers) {
                match answer {
                    Some(answer) => lookups.answers[at] = answer,
                    None => open.push(at),
                }
            }
            if open.is_empty() {
                if has_waited {
                    self.outage.lock().end();
                }
                return lookups;
            }
            let Some(pause) = self.outage.lock().pause(Instant::now()) else {
                tracing::info!(chunks = open.len(), "no index server answers, so these count as absent");
                return lookups;
            };
            tokio::time::sleep(pause).await;
            self.routing.stop_shunning();
            has_waited = true;
        }
    }

    /// Every place of each chunk in a live pack, lost packs last, as of `position` or later. Where no server
    /// can answer, it reads the segments itself.
    pub async fn locate(&self, position: Position, ids: &[ChunkId]) -> Result<Vec<Vec<Place>>> {
        let mut places = self.routing.ask(ClusterMap::index_servers, position, ids, Locate).await.answers;
        let unanswered = |places: &[Option<Vec<Place>>]| -> (Vec<usize>, Vec<ChunkId>) {
            (0..ids.len()).filter(|&at| places[at].is_none()).map(|at| (at, ids[at])).unzip()
        };
        if let (indexes, rest) = unanswered(&places)
            && !rest.is_empty()
        {
            tokio::time::sleep(LOCATE_PAUSE).await;
            self.segments.ledger.refresh_map().await?;
            let again = self.routing.ask(ClusterMap::index_servers, position, &rest, Locate).await.answers;
            indexes.into_iter().zip(again).for_each(|(at, found)| places[at] = found);
        }
        if let (indexes, rest) = unanswered(&places)
            && !rest.is_empty()
        {
            let found = direct::locate(&self.segments, &rest).await?;
            indexes.into_iter().zip(found).for_each(|(at, found)| places[at] = Some(found));
        }
        Ok(places.into_iter().flatten().collect())
    }
}
