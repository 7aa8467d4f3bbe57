//! Taking each id to a server of its range, and to the next one if that fails.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{ChunkId, IdRange, NodeId, Position, Result, error};
use cairn_env::Rpc;
use cairn_ledger::{ClusterMap, Node};
use cairn_ledger_client::LedgerClient;
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::relays::Relays;
use crate::{
    messages::{Answers, MAX_BATCH, MAX_RELAYED, Query, Question, Relay},
    segment::{Key, key_of},
};

/// More than the servers that a host calls directly, so that a batch takes one round trip.
const REQUESTS_AT_ONCE: usize = 128;
/// A server is passed over for this many times as long as it took to fail. A dead one fails at once, and so is
/// used as soon as it is back; a frozen one costs a fraction of the time.
const SHUN_FACTOR: u32 = 4;
const LONGEST_SHUN: Duration = Duration::from_secs(10);
/// A lookup doesn't wait out an election to learn of a newer map.
const MAP_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Routing {
    ledger: LedgerClient,
    shunned_until: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
    pub(super) relays: Arc<Mutex<Relays>>,
}

/// The servers to ask about a range, in order.
pub(super) type Choice = fn(&ClusterMap, IdRange) -> Vec<&Node>;

/// An id's key, and its index among those asked.
type Asked = (Key, usize);

impl Routing {
    pub fn new(ledger: LedgerClient) -> Self {
        let relays = Arc::new(Relays::new(ledger.env().random()).into());
        Self { ledger, shunned_until: Arc::default(), relays }
    }

    pub fn stop_shunning(&self) {
        self.shunned_until.lock().clear();
    }

    /// Answers in the order of `ids`, with `None` where no server gave one.
    pub async fn ask<T, R>(
        &self,
        choice: Choice,
        position: Position,
        ids: &[ChunkId],
        request: impl Fn(Question) -> R,
    ) -> Answers<T>
    where
        R: Query<Reply = Answers<T>>,
    {
        let answers = ids.iter().map(|_| None).collect();
        let mut gathered = Answers { answers, map_version: 0, contended: false };
        let Ok(mut map) = self.ledger.map().await else { return gathered };
        let mut open: Vec<Asked> = ids.iter().map(key_of).zip(0..).collect();
        open.sort_unstable();
        let mut tried = BTreeMap::new();
        while !open.is_empty() {
            if gathered.map_version > map.version
                && let Ok(Ok(newer)) = timeout(MAP_PATIENCE, self.ledger.refresh_map()).await
            {
                (map, tried) = (newer, BTreeMap::new());
            }
            let routes = self.route(choice, &map, ids, &open, &mut tried);
            if routes.is_empty() {
                break;
            }
            let (mut batches, mut queries) = (Vec::new(), Vec::new());
            for (&(node, is_last_resort), asked) in &routes {
                for asked in asked.chunks(MAX_BATCH) {
                    let keys = asked.iter().map(|(key, _)| key.to_be_bytes()).collect();
                    queries.push((node, request(Question { keys, position, is_last_resort })));
                    batches.push(asked);
                }
            }
            for (asked, reply) in batches.into_iter().zip(self.send(&map, &queries).await) {
                let Some(reply) = reply else { continue };
                gathered.map_version = gathered.map_version.max(reply.map_version);
                gathered.contended |= reply.contended;
                asked.iter().zip(reply.answers).for_each(|(&(_, at), answer)| gathered.answers[at] = answer);
            }
            open.retain(|&(_, at)| gathered.answers[at].is_none());
        }
        gathered
    }

    /// Gives each range's ids to the first of its servers that wasn't tried, and says whether that is the last.
    fn route(
        &self,
        choice: Choice,
        map: &ClusterMap,
        ids: &[ChunkId],
        open: &[Asked],
        tried: &mut BTreeMap<IdRange, Vec<NodeId>>,
    ) -> BTreeMap<(NodeId, bool), Vec<Asked>> {
        let mut shunned = self.shunned_until.lock();
        shunned.retain(|_, until| *until > Instant::now());
        let range_of = |&(_, at): &Asked| IdRange::of(&ids[at], map.range_bits);
        let mut routes: BTreeMap<_, Vec<Asked>> = BTreeMap::new();
        for asked in open.chunk_by(|a, b| range_of(a) == range_of(b)) {
            let range = range_of(&asked[0]);
            let tried = tried.entry(range).or_default();
            let mut servers = choice(map, range);
            servers.retain(|node| !tried.contains(&node.id) && !shunned.contains_key(&node.id));
            if let Some((first, others)) = servers.split_first() {
                tried.push(first.id);
                routes
                    .entry((first.id, !others.iter().any(|node| node.up && node.slow.is_none())))
                    .or_default()
                    .extend(asked);
            }
        }
        routes
    }

    /// Each server's reply, in order. What a relay leaves unanswered is asked directly, since the relay may be at fault.
    async fn send<Q: Query>(&self, map: &ClusterMap, queries: &[(NodeId, Q)]) -> Vec<Option<Q::Reply>> {
        let mut replies: Vec<_> = queries.iter().map(|_| None).collect();
        let is_shunned = |node| self.shunned_until.lock().contains_key(&node);
        let relay = self.relays.lock().choose(map, queries.iter().map(|(node, _)| *node), is_shunned);
        if let Some(relay) = relay {
            let mut calls = Vec::new();
            for (queries, replies) in queries.chunks(MAX_RELAYED).zip(replies.chunks_mut(MAX_RELAYED)) {
                calls.push(async move {
                    let relayed = self.call(map, relay, &Relay(queries.to_vec())).await.unwrap_or_default();
                    replies.iter_mut().zip(relayed).for_each(|(reply, relayed)| *reply = relayed);
                });
            }
            join_all(calls).await;
        }
        let mut calls = Vec::new();
        for ((node, query), reply) in queries.iter().zip(&mut replies).filter(|(_, reply)| reply.is_none()) {
            let node = map.node(*node).expect("the map named this server");
            calls.push(async move { *reply = self.call(map, node, query).await.ok() });
        }
        stream::iter(calls).buffer_unordered(REQUESTS_AT_ONCE).collect::<()>().await;
        replies
    }

    async fn call<R: Rpc>(&self, map: &ClusterMap, node: &Node, request: &R) -> Result<R::Reply> {
        let (began, endpoint) = (Instant::now(), node.endpoint());
        let reply = tokio::select! {
            biased;
            reply = self.ledger.env().call(&endpoint, request) => reply,
            _ = self.ledger.until_verdict(map, [node.id]) => return Err(error!(Unavailable, "it has been found slow or down")),
            () = self.ledger.until_down(node.id) => Err(error!(Unavailable, "it is down")),
        };
        reply.inspect_err(|error| {
            tracing::debug!(%error, node = %node.id, "an index server didn't answer");
            let until = Instant::now() + (began.elapsed() * SHUN_FACTOR).min(LONGEST_SHUN);
            self.shunned_until.lock().insert(node.id, until);
        })
    }
}
