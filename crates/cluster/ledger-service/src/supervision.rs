//! What the leader does unasked: it evicts silent writers, marks nodes up and down, and moves voters.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{NodeId, Principal, WriterId};
use cairn_env::Endpoint;
use cairn_ledger::{
    Age, ClusterMap, Command, Ledger, NodeState,
    level::Patience,
    messages::{NodeReport, WhoLeads},
};
use cairn_ledger_policy as policy;
use cairn_raft::Members;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout};

use crate::{LedgerService, admitting, liveness::Liveness, voters};

const ROUND: Duration = Duration::from_millis(50);
/// A leader that hears from no quorum for this long may have missed heartbeats that were sent in time.
const QUORUM_PATIENCE: Duration = Duration::from_millis(500);
/// A node that is silent for this long is called. It is down if that fails, or takes as long again.
pub(crate) const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(650);
/// A node that answers calls but doesn't report, because it can't catch up, is down after this.
pub(crate) const LONGEST_SILENCE: Duration = Duration::from_secs(5);
/// A node that doesn't refuse the call must also have been silent for this many times as long as is usual. That is no
/// longer while reports arrive in time, and TCP doubles its wait after each loss when they don't.
const SILENCE_FACTOR: u32 = 4;
/// A node that knows its leader reports sooner than this.
const UNGREETED_SILENCE: Duration = Duration::from_millis(400);
const GREETING_PAUSE: Duration = Duration::from_secs(1);
/// A removed node has most often been switched off for good.
const REMOVED_GREETING_PAUSE: Duration = Duration::from_secs(5);
const ROUNDS_PER_SEATING: u64 = 4;
/// Every 30 seconds. See [`policy::slots::upkeep`].
const ROUNDS_PER_DISTURBANCE: u64 = 150 * ROUNDS_PER_SEATING;
/// The most of a lock or a grace period that a change of leader adds.
const LONGEST_UNCOMMITTED_AGE: Duration = Duration::from_secs(3600);

/// A new leader counts on from the last commit, and a quiet cluster makes none.
fn is_age_due(ledger: &Ledger, now: Age) -> bool {
    ledger.next_deadline().is_some_and(|end| now >= end.min(ledger.age().after(LONGEST_UNCOMMITTED_AGE)))
}

/// What a chore is about. Each has at most one under way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Writer(WriterId),
    Node(NodeId),
    /// This may wait for most of the members, and mustn't keep the node from being marked down meanwhile.
    Membership(NodeId),
    Greeting(NodeId),
    Slots,
    Counting,
    Level,
    Age,
}

enum Chore {
    Evict(WriterId),
    Examine(Endpoint, Command),
    Greet(Endpoint, Duration),
    /// Records the command only if the node answers a call.
    Confirm(Endpoint, Command),
    Record(Command),
}

/// What it takes on each node to store this many more bytes, parity included.
fn share_of_each_node(map: &ClusterMap, bytes: u64) -> u64 {
    let (code, nodes) = (map.settings.code, map.storage_nodes().count().max(1));
    bytes.saturating_mul(code.width() as u64) / u64::from(code.data) / nodes as u64
}

impl LedgerService {
    pub(crate) async fn keep_supervising(self: Arc<Self>) {
        loop {
            let term = self.status().leading;
            let settings = self.replica.read().settings().clone();
            let mut liveness = Liveness::after(&self.overdue.lock(), &settings);
            // That looks at every job, and only a leader that limits the backups has use for it.
            if term.is_some() && settings.policy.max_backups > 0 {
                liveness.queue = admitting::first_queue(&self.replica.copy(), self.env.wall_clock());
            }
            *self.liveness.lock() = liveness;
            let is_witness = self.settings.is_witness;
            self.replica.set_leader(term.is_some() && !is_witness);
            // This starts the term's clock.
            self.age();
            tokio::select! {
                biased;
                _ = self.raft.status().until(|status| status.leading != term) => {}
                () = self.supervise(), if term.is_some() => {}
                () = self.keep_making_way(), if term.is_some() && is_witness => {}
                () = self.keep_judging(), if term.is_some() => {}
                () = self.keep_balancing(), if term.is_some() => {}
                () = self.keep_sharing_overdue(), if term.is_some() => {}
            }
        }
    }

    async fn supervise(&self) {
        self.env.step("ledger.elected").await;
        let mut busy = BTreeSet::new();
        let mut chores: FuturesUnordered<BoxFuture<Subject>> = FuturesUnordered::new();
        for round in 0u64.. {
            let mut pause = std::pin::pin!(sleep(ROUND));
            loop {
                tokio::select! {
                    biased;
                    () = &mut pause => break,
                    Some(subject) = chores.next() => drop(busy.remove(&subject)),
                }
            }
            // A round counts for the same however late it ends, so overload lengthens every lease.
            self.liveness.lock().advance(ROUND);
            let is_seating = round % ROUNDS_PER_SEATING == 0;
            if is_seating {
                self.seat_voters();
            }
            for (subject, chore) in self.plan_chores(is_seating, round % ROUNDS_PER_DISTURBANCE == 0) {
                if busy.insert(subject) {
                    chores.push(self.carry_out(chore).map(move |()| subject).boxed());
                }
            }
        }
    }

    /// `is_just_seated` says that no older wish for voters is left, which might yet seat a drained node. Only a rare
    /// round may disturb writers, or go through the trash.
    fn plan_chores(&self, is_just_seated: bool, is_rare_round: bool) -> Vec<(Subject, Chore)> {
        let (voters, usage, age) = (self.status().voters, self.usage.lock().clone(), self.age());
        let is_age_due = is_rare_round && is_age_due(&self.replica.copy(), age);
        let (_, electorate) = self.electorate();
        let ledger = self.replica.read();
        let raise =
            (is_just_seated && !ledger.is_halted()).then(|| self.next_level(&ledger, Patience::Everyone));
        let is_age_due = is_age_due && !ledger.is_halted();
        let mut liveness = self.liveness.lock();
        // A leader that no node's report reaches can't hear the writers either, though its own calls may find a quorum.
        let mut others = ledger.map().members().filter(|node| node.id != self.settings.node);
        if voters.nodes().any(|voter| voter != self.settings.node)
            && others.all(|node| liveness.silence(node.id) > SUSPICIOUS_SILENCE)
        {
            liveness.forgive_writers(ledger.settings());
        }
        let expired = liveness.expired(&ledger).into_iter();
        let mut chores: Vec<_> = expired.map(|id| (Subject::Writer(id), Chore::Evict(id))).collect();
        chores.extend(raise.flatten().map(|command| (Subject::Level, Chore::Record(command))));
        // Every entry carries the age, and this one nothing else.
        chores.extend(is_age_due.then(|| (Subject::Age, Chore::Record(Command::MarkFound(Vec::new())))));
        // A removed node is switched off. A restarted voter may need every other one (rule 20), and a backup most members (rule 43).
        let is_needed =
            |node| voters.contains(node) || !electorate.can_spare(node, |it| ledger.map().is_up(it));
        let claimed_bytes = ledger
            .harmful_loss()
            .map_or(0, |_| share_of_each_node(ledger.map(), self.replica.claimed_bytes()));
        // Failed disks show no room, but a backup must be told that their node is down, and not that the store is full.
        let lacks_room = |report: &NodeReport| {
            let room_bytes = report.usable_bytes.map(|usable| usable.saturating_sub(report.used_bytes));
            report.failure().is_none() && room_bytes.is_some_and(|room| room < claimed_bytes)
        };
        for node in ledger.map().members().chain(ledger.map().gone()) {
            let health = |up, full| Command::SetNodeHealth { node: node.id, up, full };
            // Jobs hold back while any node is full, and nothing is written to a witness.
            let is_full = |report: &NodeReport| (report.full || lacks_room(report)) && !node.spec.is_witness;
            let chore = match liveness.report(node.id, SUSPICIOUS_SILENCE / 2) {
                _ if is_just_seated && ledger.is_drained(node.id) && !is_needed(node.id) => {
                    chores.push((Subject::Membership(node.id), Chore::Record(Command::Remove(node.id))));
                    continue;
                }
                Some(report) if (node.up, node.full) != (report.failure().is_none(), is_full(report)) => {
                    let command = health(report.failure().is_none(), is_full(report));
                    // A report can outlive its sender. Marking that up would count its shards again, and undo its giving up.
                    match node.up {
                        true => Chore::Record(command),
                        false => Chore::Confirm(node.endpoint(), command),
                    }
                }
                Some(_) if node.up && ledger.is_declared_gone(node.id) && !ledger.is_halted() => {
                    let count_again = Chore::Confirm(node.endpoint(), Command::CountAgain(node.id));
                    chores.push((Subject::Membership(node.id), count_again));
                    continue;
                }
                None if node.up && liveness.silence(node.id) > SUSPICIOUS_SILENCE => {
                    Chore::Examine(node.endpoint(), health(false, node.full))
                }
                // It may be following a voter that has fallen silent, and would take seconds to hear of this leader.
                None if !node.up || liveness.silence(node.id) > UNGREETED_SILENCE => {
                    chores.push((Subject::Greeting(node.id), Chore::Greet(node.endpoint(), GREETING_PAUSE)));
                    continue;
                }
                _ => continue,
            };
            chores.push((Subject::Node(node.id), chore));
        }
        // A node that missed the recovery may return with a majority of the old ledger, however long after its drain.
        let lineage = ledger.lineage();
        let removed = ledger.map().nodes.iter().filter(|node| node.state == NodeState::Removed);
        for node in
            removed.filter(|node| !lineage.predecessors.is_empty() && !lineage.witnesses.contains(&node.id))
        {
            chores.push((Subject::Greeting(node.id), Chore::Greet(node.endpoint(), REMOVED_GREETING_PAUSE)));
        }
        if is_just_seated && !ledger.is_halted() {
            let counting = electorate.next_counting(|node| ledger.map().is_up(node));
            chores
                .extend(counting.map(|next| (Subject::Counting, Chore::Record(Command::SetCounting(next)))));
            let moves = policy::slots::upkeep(&ledger, &usage, is_rare_round);
            chores.extend(
                (!moves.is_empty()).then(|| (Subject::Slots, Chore::Record(Command::MoveSlots(moves)))),
            );
        }
        chores
    }

    /// A chore that fails is planned again in the next round.
    async fn carry_out(&self, chore: Chore) {
        let command = match chore {
            Chore::Record(command) => command,
            Chore::Greet(endpoint, pause) => {
                let _ = self.env.call(&endpoint, &self.greeting()).await;
                return sleep(pause).await;
            }
            Chore::Confirm(endpoint, command) => {
                let answer = timeout(LONGEST_SILENCE, self.env.call(&endpoint, &WhoLeads)).await;
                if !matches!(answer, Ok(Ok(_))) {
                    return;
                }
                command
            }
            Chore::Evict(writer) => {
                if !self.is_in_touch().await {
                    return;
                }
                tracing::info!(%writer, "evicting a silent writer");
                Command::Close(writer)
            }
            Chore::Examine(endpoint, mark_down) => {
                let answer = timeout(SUSPICIOUS_SILENCE, self.env.call(&endpoint, &WhoLeads)).await;
                let Some(node) = endpoint.node else { return };
                let limit = match answer {
                    Ok(Ok(_)) => LONGEST_SILENCE,
                    Ok(Err(_)) => SUSPICIOUS_SILENCE,
                    Err(_) => {
                        (self.liveness.lock().usual_silence(node) * SILENCE_FACTOR).min(LONGEST_SILENCE)
                    }
                };
                let is_silent = || self.liveness.lock().silence(node) > limit.max(SUSPICIOUS_SILENCE);
                if !(is_silent() && self.is_in_touch().await && is_silent()) {
                    return;
                }
                tracing::warn!(address = %endpoint.address, "a node is down");
                mark_down
            }
        };
        let _ = self.propose(Principal::Node(self.settings.node), command).await;
    }

    /// Whether a quorum answers promptly. If not, the silence was most likely this leader's own isolation.
    async fn is_in_touch(&self) -> bool {
        let is_in_touch = matches!(timeout(QUORUM_PATIENCE, self.raft.ping_quorum()).await, Ok(Ok(())));
        if !is_in_touch {
            let ledger = self.replica.read();
            self.liveness.lock().forgive(ledger.settings());
        }
        is_in_touch
    }

    /// Every node keeps this record, since seating a new voter takes an election, and so may change the leader.
    pub(crate) fn note_down_voters(&self) {
        let voters = self.status().voters;
        let ledger = self.replica.read();
        let down = voters.nodes().filter(|&node| ledger.map().node(node).is_some_and(|node| !node.up));
        let mut since = self.voters_down_since.lock();
        *since = down.map(|node| (node, since.get(&node).copied().unwrap_or_else(Instant::now))).collect();
    }

    /// Whom the nodes of `map` should have as voters, given those that they have.
    pub(crate) fn wanted_voters(&self, map: &ClusterMap, seated: &Members) -> Members {
        let voters = seated.keys().copied().collect();
        let mut absent = self.voters_down_since.lock().clone();
        absent.retain(|_, since| since.elapsed() > self.settings.voter_patience);
        let absent = absent.into_keys().collect();
        voters::choose(map, &voters::Seats { voters, leader: Some(self.settings.node), absent })
    }

    fn seat_voters(&self) {
        let voters = self.status().voters;
        let wanted = {
            let ledger = self.replica.read();
            let (wanted, liveness) =
                (self.wanted_voters(ledger.map(), &voters.current), self.liveness.lock());
            // A new leader's map still calls its dead predecessor up. Among three voters, that one would be needed (rule 20).
            let is_unheard =
                |&node: &NodeId| ledger.map().is_up(node) && liveness.last_report(node).is_none();
            if wanted.keys().any(is_unheard) { Members::new() } else { wanted }
        };
        self.raft.want_voters(wanted);
    }
}
