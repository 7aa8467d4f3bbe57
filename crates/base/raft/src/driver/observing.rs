//! Following the commits without voting. An observer asks a voter for what comes next, again and again, and
//! keeps no log. No commit waits for it. If the state is large, it is sent [only a part](super::parts).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{LedgerId, NodeId, Principal, Result, error};
use cairn_env::{Endpoint, rpc};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{
    Machine, Raft, Status,
    applying::Committed,
    parts::{Follower, Offered, Wanted},
};
use crate::{
    log::{Entry, Index},
    transfer::{Assembly, Cursor, PIECE_BYTES, Piece},
    voters::Voters,
};

/// How long a voter holds a request when it has no news. An observer whose voter is frozen notices after twice
/// this, and asks another.
pub(super) const HOLD: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// In so many attempts in a row, an observer passes over the nodes that are slow, down or silent.
const CHOOSY_ATTEMPTS: u32 = 8;
/// The leader has the news first, but serves only this many observers. The other voters share the rest.
const LEADERS_OBSERVERS: usize = 3;
/// A voter delays each answer by this much for each of its observers. Entries then gather, and it answers at
/// most 5,000 times a second, whatever the size of the cluster.
const DELAY_PER_OBSERVER: Duration = Duration::from_micros(200);
/// A node whose own log has grown within this time may be about to vote, so it keeps the whole state.
const SEAT_PATIENCE: Duration = Duration::from_secs(10);
/// A voter gets no more entries until it has saved the last, so its observers turn to another after this.
const WRITE_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct Observe {
    ledger: Option<LedgerId>,
    cursor: Cursor,
    /// The caller has just turned to this node, and wants an answer even if there is no news.
    is_first: bool,
    #[serde(default)]
    part: Option<Wanted>,
}
rpc!(Observe, "raft.observe", Nodes, Observed);

#[derive(Serialize, Deserialize)]
pub struct Observed {
    ledger: LedgerId,
    leader: Option<Endpoint>,
    voters: Arc<Voters>,
    /// False if the sender is itself an observer, has no leader, can't save its log, or leads and has observers enough.
    may_stay: bool,
    piece: Option<Piece>,
    /// In place of a piece.
    #[serde(default)]
    part: Option<Offered>,
}

impl Observed {
    fn has_all_news(&self) -> bool {
        match (&self.piece, &self.part) {
            (_, Some(offered)) => offered.has_all_news(),
            (Some(Piece::Entries { entries, .. }), _) => {
                entries.iter().map(Entry::weight_bytes).sum::<usize>() < PIECE_BYTES
            }
            (piece, _) => piece.is_none(),
        }
    }
}

#[derive(Default)]
pub(super) struct Observer {
    source: Option<Endpoint>,
    /// Since the last good answer.
    attempts: u32,
    timeouts: u32,
    /// The nodes that have failed to answer since then. They may be frozen, and the next wait would be twice as long.
    silent: BTreeSet<Arc<str>>,
    assembly: Assembly,
    /// When it last asked, if the answer had all the news.
    up_to_date_at: Option<Instant>,
    /// When a leader last added a commit to this node's own log.
    pub own_log_grew: Option<Instant>,
}

impl<M: Machine> Raft<M> {
    /// Gives a node that is observing somewhere to turn, in case all the nodes that it knows of are gone.
    pub async fn hear_of_leader(self: &Arc<Self>, ledger: LedgerId, leader: Endpoint) -> Result<()> {
        self.meet(ledger).await?;
        self.drive(|state| state.hearsay.0 = state.is_observing().then_some(leader));
        Ok(())
    }

    /// An observer is as late as its source, and so is every request that waits for it to catch up.
    pub fn avoid_observing(&self, slow_nodes: Vec<Endpoint>) {
        self.state.lock().slow_nodes = slow_nodes;
    }

    /// Waits for steps after `applied` from another node. A voter that has a leader waits for ever.
    pub(super) async fn observe(
        self: &Arc<Self>,
        observer: &mut Observer,
        follower: &mut Follower<M>,
        applied: Index,
    ) -> Committed<M> {
        loop {
            if !self.state.lock().is_observing() {
                self.drive(|state| state.hearsay.0 = None);
                *observer = Observer::default();
                self.status.until(|status| status.is_observing).await;
            } else if let Some(news) = self.ask_for_news(observer, follower, applied).await {
                match news {
                    (_, Some(offered)) => {
                        if let Some(committed) = follower.take_in(self, offered, applied).await {
                            return committed;
                        }
                    }
                    _ if self.state.lock().has_only_part => {}
                    (Some(Piece::Entries { previous, entries, .. }), _)
                        if previous.index == applied && !entries.is_empty() =>
                    {
                        return Committed::Entries { previous, entries };
                    }
                    (Some(Piece::Page(page)), _) if page.part.last.index > applied => {
                        if let Some(snapshot) = observer.assembly.add(page) {
                            return Committed::Snapshot { snapshot, entries: Vec::new() };
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    fn wanted_part(&self, observer: &Observer, follower: &mut Follower<M>, applied: Index) -> Option<Wanted> {
        let (has_only_part, must_fetch) = {
            let mut state = self.state.lock();
            (state.has_only_part, std::mem::take(&mut state.must_fetch_part))
        };
        if must_fetch {
            follower.clear();
        }
        let witnessed = [applied].into_iter().chain(self.settings.seen.map(|(_, seen)| seen.index));
        let may_vote_soon = observer.own_log_grew.is_some_and(|grew| grew.elapsed() < SEAT_PATIENCE);
        (has_only_part || !may_vote_soon).then(|| follower.wanted(has_only_part, witnessed.collect()))
    }

    async fn ask_for_news(
        self: &Arc<Self>,
        observer: &mut Observer,
        follower: &mut Follower<M>,
        applied: Index,
    ) -> Option<(Option<Piece>, Option<Offered>)> {
        if let Some(asked) = observer.up_to_date_at.take() {
            let mut awaited = self.awaited.subscribe();
            tokio::select! {
                biased;
                () = self.machine.until_news_are_wanted() => {}
                () = awaited.wait_for(|&awaited| awaited > applied).map(drop) => {}
                () = sleep_until(asked + HOLD) => {}
            }
        }
        let slow_nodes = self.state.lock().slow_nodes.clone();
        let is_slow = |source: &Endpoint| slow_nodes.iter().any(|slow| slow.address == source.address);
        if observer.source.as_ref().is_some_and(is_slow)
            && let Some(other) = self.choose_source(observer).filter(|other| !is_slow(other))
        {
            observer.source = Some(other);
        }
        let is_first = observer.source.is_none();
        if is_first && observer.attempts > 1 {
            sleep(RETRY_PAUSE * observer.attempts.min(10)).await;
        }
        observer.attempts += 1;
        let source = observer.source.take().or_else(|| self.choose_source(observer))?;
        let ledger = self.state.lock().ledger;
        let part = self.wanted_part(observer, follower, applied);
        let request = Observe { ledger, cursor: observer.assembly.cursor(applied + 1), is_first, part };
        // On an overloaded machine every answer is late, so patience grows until one arrives.
        let patience = HOLD * (2 << observer.timeouts.min(5));
        let asked = Instant::now();
        let leader = self.status.now().leader;
        let answer = tokio::select! {
            biased;
            answer = timeout(patience, self.env.call(&source, &request)) => answer,
            // A new leader has called this node, whose source may have fallen silent with the last.
            _ = self.status.until(|status| status.leader.is_some() && status.leader != leader) => {
                observer.attempts = 0;
                return None;
            }
        };
        observer.timeouts = if answer.is_err() { observer.timeouts + 1 } else { 0 };
        observer.silent.extend(answer.is_err().then(|| source.address.clone()));
        let Ok(Ok(observed)) = answer else {
            self.drive(|state| state.hearsay.0.take_if(|leader| leader.address == source.address));
            return None;
        };
        self.meet(observed.ledger).await.ok()?;
        if observed.may_stay {
            (observer.source, observer.attempts) = (Some(source), 0);
            observer.silent.clear();
            observer.up_to_date_at = observed.has_all_news().then_some(asked);
        }
        self.drive(|state| {
            state.hearsay.0 = observed.leader;
            if !observed.voters.current.is_empty() {
                state.hearsay.1 = observed.voters;
            }
        });
        Some((observed.piece, observed.part))
    }

    /// The leader every few attempts, and otherwise any voter or seed.
    fn choose_source(&self, observer: &Observer) -> Option<Endpoint> {
        let (attempt, state) = (observer.attempts, self.state.lock());
        let voters = state.hearsay.1.nodes().chain(state.protocol.log().voters().nodes());
        let mut sources: Vec<_> = voters.filter_map(|node| state.endpoint(node)).collect();
        // Most seeds don't vote, so they are asked only to find a leader.
        if sources.is_empty() || attempt > 2 && state.hearsay.0.is_none() {
            sources.extend(self.settings.seeds.iter().cloned());
        }
        sources.retain(|source| {
            source.node != Some(self.settings.node) && source.address != self.settings.address
        });
        let is_likely = |source: &Endpoint| {
            !observer.silent.contains(&source.address)
                && state.slow_nodes.iter().all(|slow| slow.address != source.address)
        };
        // The others may have stopped voting, and what this node knows may be out of date.
        if attempt <= CHOOSY_ATTEMPTS && sources.iter().any(is_likely) {
            sources.retain(is_likely);
        }
        let any = || sources.get(self.env.random().checked_rem(sources.len() as u64)? as usize).cloned();
        state.hearsay.0.clone().filter(|_| attempt % 2 == 1).or_else(any)
    }

    pub(super) async fn serve_observer(
        self: Arc<Self>,
        peer: Principal,
        request: Observe,
    ) -> Result<Observed> {
        let Principal::Node(observer) = peer else {
            return Err(error!(Denied, "only nodes observe the log"));
        };
        let ledger = self.state.lock().ledger;
        let ledger = ledger.ok_or_else(|| error!(Unavailable, "this node has no ledger yet"))?;
        self.meet(request.ledger.unwrap_or(ledger)).await?;
        let crowd = self.enrol(observer);
        if let Some(crowd) = crowd.filter(|_| !request.is_first) {
            let delay = DELAY_PER_OBSERVER * crowd as u32;
            let (mut reached, next) = match self.part_for(observer, &request) {
                Some(wanted) => (self.applied.subscribe(), wanted.next()),
                None => (self.commit.subscribe(), request.cursor.next),
            };
            let began = Instant::now();
            let _ = timeout(HOLD, reached.wait_for(|&reached| reached >= next)).await;
            // Timers count whole milliseconds, so a few observers cause no delay.
            if delay.saturating_sub(began.elapsed()) > Duration::from_millis(1) {
                sleep_until(began + delay.min(HOLD)).await;
            }
        }
        let part = match self.part_for(observer, &request) {
            Some(wanted) => Some(self.offer(wanted).await),
            None => None,
        };
        let state = self.state.lock();
        let Status { leader, voters, .. } = self.status.now();
        let commit = state.protocol.commit();
        let has_news = part.is_none() && commit >= request.cursor.next;
        let piece = has_news.then(|| Piece::of(state.protocol.log(), request.cursor, commit, commit));
        let may_stay = crowd.is_some() && !state.is_observing() && state.has_working_disk(WRITE_PATIENCE);
        Ok(Observed { ledger, leader, voters, may_stay, piece, part })
    }

    /// `None` if the observer is to be sent entries.
    fn part_for<'a>(&self, observer: NodeId, request: &'a Observe) -> Option<&'a Wanted> {
        let wanted = request.part.as_ref()?;
        let has_feed = self.feed.lock().is_some();
        let state = self.state.lock();
        if wanted.has_only_part && !has_feed && !state.is_observing() {
            self.feed_wanted.notify_one();
        }
        // Until the machine has the snapshot, nobody knows whether that is too large.
        let is_restoring = *self.applied.borrow() < state.protocol.log().snapshot().last.index;
        let may_be_large = has_feed || state.has_only_part || is_restoring;
        (wanted.has_only_part || may_be_large && !state.protocol.log().voters().contains(observer))
            .then_some(wanted)
    }

    /// Returns how many observers this node has, or `None` if it won't have this one.
    fn enrol(&self, observer: NodeId) -> Option<usize> {
        let mut state = self.state.lock();
        if !state.observers.contains_key(&observer) {
            state.observers.retain(|_, seen| seen.elapsed() < HOLD * 4);
        }
        state.observers.insert(observer, Instant::now());
        let can_delegate =
            state.leading.is_some() && !state.protocol.log().voters().is_only(self.settings.node);
        if state.is_observing()
            || self.is_loading(&state)
            || can_delegate && state.observers.len() > LEADERS_OBSERVERS
        {
            state.observers.remove(&observer);
            return None;
        }
        Some(state.observers.len())
    }
}
