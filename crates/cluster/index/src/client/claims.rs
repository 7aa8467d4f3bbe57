//! Keeping a writer's claims in force, at both servers of a range once that matters.
//!
//! A stampede overloads a range's first server, so some hosts turn to the second. If that knew of no claims, it
//! would hand every chunk out again. So a writer that sees a sign of a stampede also claims its chunks there, and
//! gives up those that it is refused. The second server then decides between any two writers that reach it. A
//! writer that sees no such sign sends it nothing.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use cairn_core::{ChunkId, Epoch, IdRange, Position, WriterId};
use cairn_ledger::{ClusterMap, Node};
use futures::future::{join, join_all, maybe_done};
use tokio::time::{Instant, timeout};

use super::{IndexClient, Lookups};
use crate::{
    Answer,
    messages::{Lookup, Question},
    server::LONGEST_CLAIM,
};

/// A server this slow may be overloaded. Other hosts leave it after 1.5 s, and the claims must get there first.
pub(super) const SLOW: Duration = Duration::from_millis(500);
/// How long a writer goes on asking both servers after a sign. In a stampede, signs come several times a second.
/// One slow answer shouldn't double the requests for long.
const WARY_FOR: Duration = Duration::from_secs(2);
/// How long a writer that holds a claim at the first server yields to another at the second. That one may never
/// have got its answer, and be waiting in turn. This is well before all the other waiters lose patience.
const YIELD_FOR: Duration = Duration::from_secs(6);
/// A writer that knows of no rival pauses this long between polls for each server beyond the first two. So a large
/// cluster isn't polled much more than a small one.
const QUIET_PER_SERVER: Duration = Duration::from_millis(200);
/// Well within the time after which a server lets a silent writer's claims lapse.
const LONGEST_QUIET: Duration = Duration::from_millis(1500);
/// 512 KiB of ids, for a gibibyte of content. Older claims have most likely been honoured.
const MAX_UNSHARED: usize = 16_384;

/// What each writer of this process has claimed.
#[derive(Default)]
pub(super) struct Stakes(BTreeMap<WriterId, Stake>);

#[derive(Default)]
struct Stake {
    last_claim: Option<Instant>,
    last_sign: Option<Instant>,
    last_poll: Option<Instant>,
    /// Claims that the second servers haven't heard of, oldest first.
    unshared: VecDeque<ChunkId>,
    /// When the second server first refused each claim that the first had granted.
    refused: BTreeMap<ChunkId, Instant>,
}

impl Stake {
    fn has_claims(&self) -> bool {
        self.last_claim.is_some_and(|at| at.elapsed() < LONGEST_CLAIM)
    }

    fn is_wary(&self) -> bool {
        self.last_sign.is_some_and(|at| at.elapsed() < WARY_FOR)
    }

    fn may_have_shared(&self) -> bool {
        self.last_sign.is_some_and(|at| at.elapsed() < WARY_FOR + LONGEST_CLAIM)
    }

    fn keep_unshared(&mut self, ids: impl IntoIterator<Item = ChunkId>) {
        self.unshared.extend(ids);
        self.unshared.drain(..self.unshared.len().saturating_sub(MAX_UNSHARED));
    }
}

impl Stakes {
    fn of(&mut self, writer: WriterId) -> &mut Stake {
        if !self.0.contains_key(&writer) {
            self.0.retain(|_, stake| stake.has_claims() || stake.is_wary());
        }
        self.0.entry(writer).or_default()
    }
}

/// While both servers are up, every map lists them in the same order. So all writers have the same one decide.
pub(super) fn second_server(map: &ClusterMap, range: IdRange) -> Vec<&Node> {
    map.index_servers(range).into_iter().skip(1).filter(|node| node.up && node.slow.is_none()).collect()
}

/// It asks only about claims, so the server need not catch up with the ledger first.
fn claiming(writer: WriterId, keys: Vec<[u8; 16]>) -> Lookup {
    let question = Question { keys, position: Position(0), is_last_resort: false };
    Lookup { question, writer, epoch: Epoch(0), claim: true }
}

impl IndexClient {
    /// Call it when a heartbeat says that another writer waits. It repeats the writer's claims at the second servers.
    pub async fn note_contended(&self, writer: WriterId) {
        self.stakes.lock().of(writer).last_sign = Some(Instant::now());
        self.share(writer, &[]).await;
    }

    /// [`Lookups::contended`] for a writer that has nothing to look up. It also keeps its claims in force.
    pub async fn is_contended(&self, writer: WriterId) -> bool {
        let Some(map) = self.ledger.known_map() else { return false };
        let may_have_shared = self.stakes.lock().of(writer).may_have_shared();
        let servers = IdRange::ALL.split(map.range_bits).flat_map(|range| {
            let second = if may_have_shared { second_server(&map, range) } else { Vec::new() };
            map.index_servers(range).into_iter().take(1).chain(second)
        });
        let servers: BTreeSet<_> = servers.map(Node::endpoint).collect();
        let quiet = (QUIET_PER_SERVER * servers.len().saturating_sub(2) as u32).min(LONGEST_QUIET);
        {
            let mut stakes = self.stakes.lock();
            let last_poll = &mut stakes.of(writer).last_poll;
            if !may_have_shared && last_poll.is_some_and(|at| at.elapsed() < quiet) {
                return false;
            }
            *last_poll = Some(Instant::now());
        }
        let request = claiming(writer, Vec::new());
        let calls = join_all(servers.iter().map(|server| self.env.call(server, &request)));
        let mut calls = std::pin::pin!(maybe_done(calls));
        let _ = timeout(SLOW, calls.as_mut()).await;
        let is_calm = calls.as_mut().output_mut().is_some_and(|replies| {
            replies.iter().all(|reply| reply.as_ref().is_ok_and(|reply| !reply.contended))
        });
        if !is_calm {
            self.stakes.lock().of(writer).last_sign = Some(Instant::now());
        }
        let ((), second) = join(calls.as_mut(), self.share(writer, &[])).await;
        let replies = calls.take_output().expect("the calls have ended");
        second.contended || replies.into_iter().flatten().any(|reply| reply.contended)
    }

    /// Notes the claims that a lookup won. In a stampede, it turns those that another writer holds at the second
    /// server into [`Answer::Claimed`].
    pub(super) async fn confirm(
        &self,
        writer: WriterId,
        ids: &[ChunkId],
        lookups: &mut Lookups,
        took: Duration,
    ) {
        let (indexes, won): (Vec<usize>, Vec<ChunkId>) = (0..ids.len())
            .filter(|&at| lookups.answers[at] == Answer::Absent)
            .map(|at| (at, ids[at]))
            .unzip();
        {
            let mut stakes = self.stakes.lock();
            let stake = stakes.of(writer);
            if !won.is_empty() {
                stake.last_claim = Some(Instant::now());
            }
            if lookups.contended || took > SLOW || lookups.answers.contains(&Answer::Claimed) {
                stake.last_sign = Some(Instant::now());
            }
        }
        let second = self.share(writer, &won).await;
        lookups.contended |= second.contended;
        // "Present" isn't passed on, since this server wasn't held to rule 9. The first will say so soon.
        let refused = indexes.into_iter().zip(second.answers).filter(|(_, answer)| *answer != Answer::Absent);
        let (mut stakes, mut overruled) = (self.stakes.lock(), 0);
        let since = &mut stakes.of(writer).refused;
        since.retain(|_, at| at.elapsed() < LONGEST_CLAIM);
        for (at, _) in refused {
            if since.entry(ids[at]).or_insert_with(Instant::now).elapsed() < YIELD_FOR {
                lookups.answers[at] = Answer::Claimed;
            } else {
                overruled += 1;
            }
        }
        if overruled > 0 {
            tracing::info!(chunks = overruled, "no longer yielding to a claim at a range's second server");
        }
    }

    /// Has a wary writer claim `won` at the second servers, with all its earlier claims. The answers are for `won`,
    /// and are absent where there is none.
    async fn share(&self, writer: WriterId, won: &[ChunkId]) -> Lookups {
        let mut lookups = Lookups { answers: vec![Answer::Absent; won.len()], contended: false };
        let ids: Vec<ChunkId> = {
            let mut stakes = self.stakes.lock();
            let stake = stakes.of(writer);
            if !stake.is_wary() {
                stake.keep_unshared(won.iter().copied());
                return lookups;
            }
            won.iter().copied().chain(stake.unshared.drain(..)).collect()
        };
        let asked = self
            .routing
            .ask(second_server, Position(0), &ids, |question| claiming(writer, question.keys))
            .await;
        if let Some(map) = self.ledger.known_map() {
            let has_second = |id: &&ChunkId| !second_server(&map, IdRange::of(id, map.range_bits)).is_empty();
            let unheard = ids.iter().zip(&asked.answers).filter(|(_, answer)| answer.is_none());
            self.stakes
                .lock()
                .of(writer)
                .keep_unshared(unheard.map(|(id, _)| id).filter(has_second).copied());
        }
        for (answer, second) in lookups.answers.iter_mut().zip(asked.answers) {
            *answer = second.unwrap_or(Answer::Absent);
        }
        Lookups { contended: asked.contended, ..lookups }
    }
}
