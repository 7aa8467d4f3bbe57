//! Asking the index.
//!
//! # Rule 9: An index server must have reached the client's epoch
//!
//! A client accepts "present" only from an index server that has applied the client's epoch or a later one.

mod claims;
mod hurry;
mod joining;
mod patience;
mod relays;
mod routing;

use std::{sync::Arc, time::Duration};

use cairn_core::{ChunkId, Epoch, ErrorKind, NodeId, Place, Position, Result, WriterId, error};
use cairn_env::Env;
use cairn_ledger::ClusterMap;
use cairn_ledger_client::LedgerClient;
use parking_lot::Mutex;
use tokio::time::Instant;

pub use self::patience::Patience;
use self::{
    claims::{SLOW, Stakes, second_server},
    joining::Departures,
    routing::Routing,
};
use crate::{
    Answer,
    messages::{Answers, Locate, Lookup, MAX_SEARCH, Question, Search},
};

/// The pause before asking the servers again. They have already waited for their ranges to load, so this
/// only has to outlast a change of the map.
const LOCATE_PAUSE: Duration = Duration::from_millis(200);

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
    env: Env,
    ledger: LedgerClient,
    patience: Arc<Patience>,
    stakes: Arc<Mutex<Stakes>>,
    departures: Arc<Mutex<Departures>>,
}

impl IndexClient {
    pub fn new(env: Env, ledger: LedgerClient) -> Self {
        Self {
            routing: Routing::new(ledger.clone()),
            env,
            patience: Arc::new(Patience::new(ledger.clone())),
            ledger,
            stakes: Arc::default(),
            departures: Arc::default(),
        }
    }

    /// Names a node that this host will call in any case. In a wide cluster, the first few lookups go through it.
    pub fn begin_through(&self, node: Option<NodeId>) {
        self.routing.relays.lock().neighbour = node;
    }

    /// Says which chunks lie in packs that are offered as of `epoch` or later (rule 9). With `claim`, the
    /// writer also claims the absent ones. A range that stays out of reach is absent.
    ///
    /// It sees whatever was committed before this client's last command, unless the servers lag by seconds.
    pub async fn lookup(&self, writer: WriterId, epoch: Epoch, ids: &[ChunkId], claim: bool) -> Lookups {
        self.look_up_in_turn((writer, epoch, claim), ids).await
    }

    async fn ask_patiently(&self, writer: WriterId, epoch: Epoch, ids: &[ChunkId], claim: bool) -> Lookups {
        let (position, began) = (self.ledger.position(), Instant::now());
        let mut lookups = Lookups { answers: ids.iter().map(|_| Answer::Absent).collect(), contended: false };
        let (mut open, mut has_waited, mut may_hedge) = (Vec::from_iter(0..ids.len()), false, true);
        loop {
            let unanswered: Vec<ChunkId> = open.iter().map(|&at| ids[at]).collect();
            let request = |question| Lookup { question, writer, epoch, claim };
            let asking = self.routing.ask(ClusterMap::index_servers, position, &unanswered, request);
            let (asked, was_hedged) = tokio::select! {
                biased;
                asked = asking => (asked, false),
                found = self.hedge(writer, epoch, position, &unanswered), if may_hedge => (found, true),
            };
            may_hedge = false;
            lookups.contended |= asked.contended;
            for (at, answer) in std::mem::take(&mut open).into_iter().zip(asked.answers) {
                match answer {
                    Some(answer) => lookups.answers[at] = answer,
                    None => open.push(at),
                }
            }
            if open.is_empty() {
                if has_waited {
                    self.patience.renew();
                }
                return lookups;
            } else if was_hedged {
                continue;
            }
            if !self.patience.wait(began).await {
                tracing::info!(chunks = open.len(), "no index server answers, so these count as absent");
                return lookups;
            }
            self.routing.stop_shunning();
            has_waited = true;
        }
    }

    /// Asks the second servers once the first are late, and ends only if they find some chunk. It takes no other answer
    /// and claims nothing, since two servers that both hand out claims would double a stampede's uploads. The first
    /// servers are then asked only about the rest, for which their filters spare them nearly all reads.
    async fn hedge(
        &self,
        writer: WriterId,
        epoch: Epoch,
        position: Position,
        ids: &[ChunkId],
    ) -> Answers<Answer> {
        tokio::time::sleep(SLOW).await;
        let request = |question| {
            let question = Question { is_last_resort: false, ..question };
            Lookup { question, writer, epoch, claim: false }
        };
        let mut found = self.routing.ask(second_server, position, ids, request).await;
        for answer in &mut found.answers {
            answer.take_if(|answer| !matches!(answer, Answer::Present(_)));
        }
        if found.answers.iter().any(Option::is_some) { found } else { std::future::pending().await }
    }

    /// Every place of each chunk in a live pack, lost packs last, as of `position` or later. Where no server
    /// can answer, it has a node read the segments.
    pub async fn locate(&self, position: Position, ids: &[ChunkId]) -> Result<Vec<Vec<Place>>> {
        let mut places = self.routing.ask(ClusterMap::index_servers, position, ids, Locate).await.answers;
        let unanswered = |places: &[Option<Vec<Place>>]| -> (Vec<usize>, Vec<ChunkId>) {
            (0..ids.len()).filter(|&at| places[at].is_none()).map(|at| (at, ids[at])).unzip()
        };
        if let (indexes, rest) = unanswered(&places)
            && !rest.is_empty()
        {
            tokio::time::sleep(LOCATE_PAUSE).await;
            self.ledger.refresh_map().await?;
            let again = self.routing.ask(ClusterMap::index_servers, position, &rest, Locate).await.answers;
            indexes.into_iter().zip(again).for_each(|(at, found)| places[at] = found);
        }
        if let (indexes, rest) = unanswered(&places)
            && !rest.is_empty()
        {
            for (indexes, ids) in indexes.chunks(MAX_SEARCH).zip(rest.chunks(MAX_SEARCH)) {
                let found = self.search(ids).await?;
                indexes.iter().zip(found).for_each(|(&at, found)| places[at] = Some(found));
            }
        }
        Ok(places.into_iter().flatten().collect())
    }

    /// Asks each node in turn, from a random one on, and those that are down last.
    async fn search(&self, ids: &[ChunkId]) -> Result<Vec<Vec<Place>>> {
        let (map, request) = (self.ledger.map().await?, Search(ids.to_vec()));
        let mut nodes: Vec<_> = map.storage_nodes().collect();
        nodes.sort_by_cached_key(|node| (!node.up, node.slow.is_some(), self.env.random()));
        let mut failure = error!(Unavailable, "no node can search the index");
        for node in nodes {
            let endpoint = node.endpoint();
            let reply = tokio::select! {
                biased;
                reply = self.env.call(&endpoint, &request) => reply,
                () = self.ledger.until_down(node.id) => Err(error!(Unavailable, "node {} is down", node.spec.name)),
            };
            match reply {
                Ok(found) if found.len() == ids.len() => return Ok(found),
                Ok(_) => {}
                // Every node would meet the same damage, and give the same refusal.
                Err(error)
                    if matches!(error.kind, ErrorKind::Corrupt | ErrorKind::NotFound | ErrorKind::Denied) =>
                {
                    return Err(error);
                }
                Err(error) => failure = error!(Unavailable, "no node can search the index: {error}"),
            }
        }
        Err(failure)
    }
}
