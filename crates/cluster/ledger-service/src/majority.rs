//! The leader's part in rule 43: it confirms a backup or a person's change only once most of the members have acknowledged it.
//!
//! The waits here bound only how long a caller waits for "no". Safety rests on the acknowledgements alone.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{Error, NodeId, Position, Principal, Result, ensure, error};
use cairn_env::Endpoint;
use cairn_ledger::{Command, Electorate, Ledger, successors::IsCurrent};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    LedgerService, REPORT_INTERVAL,
    acknowledging::{Acknowledge, HOLD},
    requests::REPORT_LIFE,
};

/// Up to this many nodes, each follows every commit at once, and the leader asks for acknowledgements whenever a backup waits.
pub(crate) const SMALL_CLUSTER_NODES: usize = 32;
/// In a larger cluster, rounds of questions are this far apart for each node and each request that waits. So a lone backup waits for
/// no timer, and a crowd, which keeps the nodes busy anyway, costs no question.
const SPACING_PER_NODE: Duration = Duration::from_millis(1);
const RECOUNT_PAUSE: Duration = Duration::from_millis(10);
/// How long a request waits while too few nodes are up. Its sender then asks again.
pub(crate) const PATIENCE_WITH_THE_DOWN: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(30);
/// An error names no more nodes than this.
const MOST_NAMES: usize = 12;

#[derive(Default)]
pub(crate) struct Majority {
    /// How far each node has acknowledged this ledger. It is as true in a later term.
    acknowledged: Mutex<BTreeMap<NodeId, Position>>,
    /// What most of them had at the last count. Whoever holds this lock counts for all who wait.
    confirmed: tokio::sync::Mutex<Position>,
    last_round: Mutex<Option<Instant>>,
    /// Each request that waits to be confirmed holds a clone.
    waiting: Arc<()>,
    changing_electorate: tokio::sync::Mutex<()>,
    /// The last version of the map in which most of them were up. It spares each commit a pass over all nodes.
    sound_map: Mutex<Option<u64>>,
}

impl Majority {
    pub fn hear(&self, node: NodeId, position: Position) {
        let mut all = self.acknowledged.lock();
        let known = all.entry(node).or_default();
        *known = position.max(*known);
    }

    fn has_most_up(&self, ledger: &Ledger) -> bool {
        let (map, mut sound) = (ledger.map(), self.sound_map.lock());
        if *sound != Some(map.version) {
            let is_up = |node| map.node(node).is_some_and(|node| node.up);
            *sound = ledger.electorate().is_most(is_up).then_some(map.version);
        }
        sound.is_some()
    }

    /// Says whether the leader may ask so many nodes now. Otherwise it goes by the reports that every node sends anyway.
    fn begin_round(&self, nodes: usize) -> bool {
        let waiting = Arc::strong_count(&self.waiting) - 1;
        let (spacing, mut last) = (SPACING_PER_NODE * (nodes * waiting) as u32, self.last_round.lock());
        let is_due = nodes <= SMALL_CLUSTER_NODES
            || spacing < REPORT_INTERVAL && last.is_none_or(|last| last.elapsed() >= spacing);
        if is_due {
            *last = Some(Instant::now());
        }
        is_due
    }

    fn reached(&self, electorate: &Electorate) -> Position {
        let all = self.acknowledged.lock();
        electorate.reached_by_most(|node| all.get(&node).copied().unwrap_or_default())
    }
}

impl LedgerService {
    /// Call it before a command that will need [`Self::until_confirmed`], so that a minority doesn't even apply it.
    pub(crate) async fn check_most_are_up(&self) -> Result<()> {
        let began = Instant::now();
        // A halted ledger has a better reason to refuse.
        while !self.replica.read().is_halted()
            && let Some(error) = self.lack_of_members()
        {
            if began.elapsed() > PATIENCE_WITH_THE_DOWN {
                return Err(error);
            }
            sleep(HOLD).await;
        }
        Ok(())
    }

    /// Waits until most of the members have acknowledged all that this leader has applied.
    pub(crate) async fn until_confirmed(&self) -> Result<()> {
        let (wanted, began) = (self.replica.read().position(), Instant::now());
        let _waiting = self.majority.waiting.clone();
        loop {
            let mut confirmed = self.majority.confirmed.lock().await;
            if *confirmed >= wanted {
                return Ok(());
            }
            ensure!(self.status().leading.is_some(), Unavailable, "the ledger's leader has changed");
            if began.elapsed() > PATIENCE_WITH_THE_DOWN {
                self.lack_of_members().map_or(Ok(()), Err)?;
                ensure!(
                    began.elapsed() < PATIENCE,
                    Unavailable,
                    "most of its nodes lag behind the ledger; see their logs"
                );
            }
            *confirmed = self.count_once(wanted).await.max(*confirmed);
        }
    }

    /// A new leader has yet to hear the nodes' reports.
    pub(crate) async fn is_current(self: Arc<Self>, _: Principal, _: IsCurrent) -> Result<bool> {
        let began = Instant::now();
        while !self.electorate().1.is_most(|node| self.follows(node)) {
            ensure!(self.status().leading.is_some(), Unavailable, "the ledger's leader has changed");
            if began.elapsed() > PATIENCE_WITH_THE_DOWN {
                return Ok(false);
            }
            sleep(HOLD / 5).await;
        }
        Ok(true)
    }

    /// Makes the electorate change by one node at a time, each step known to most of the nodes before the next. A recovery that
    /// has sealed most of the last electorate that it knows has then sealed enough of any that this ledger can still reach.
    pub(crate) async fn turn_to_change_electorate(&self) -> Result<tokio::sync::MutexGuard<'_, ()>> {
        let turn = self.majority.changing_electorate.lock().await;
        self.check_most_are_up().await?;
        // The last step may still be on its way, if its caller has gone. This empty command commits after it.
        let empty = Command::MarkFound(Vec::new());
        let _ = Box::pin(self.propose(Principal::Node(self.settings.node), empty)).await?;
        self.until_confirmed().await?;
        Ok(turn)
    }

    /// One round, which serves every commit up to now. Returns what most of the members have acknowledged after it.
    async fn count_once(&self, wanted: Position) -> Position {
        let (latest, electorate) = self.electorate();
        self.majority.hear(self.settings.node, self.acknowledged());
        if self.majority.reached(&electorate) < wanted && self.majority.begin_round(electorate.nodes.len()) {
            let _ = timeout(HOLD, self.ask_until_most_reach(latest, &electorate)).await;
        }
        let reached = self.majority.reached(&electorate);
        if reached < wanted {
            sleep(RECOUNT_PAUSE).await;
        }
        // A later position may have another electorate.
        reached.min(latest)
    }

    async fn ask_until_most_reach(&self, position: Position, electorate: &Electorate) {
        let request = Acknowledge { ledger: electorate.ledger, position };
        let ask = async |node: NodeId, address: Arc<str>| {
            let answer = match node == self.settings.node {
                true => Ok(self.acknowledged_after_wait(position).await),
                false => self.env.call(&Endpoint { address, node: Some(node) }, &request).await,
            };
            self.majority.hear(node, answer.unwrap_or_default());
        };
        let asked = electorate.nodes.iter().filter(|(node, _)| self.may_acknowledge(**node));
        let mut answers =
            FuturesUnordered::from_iter(asked.map(|(&node, spec)| ask(node, spec.address.clone())));
        while answers.next().await.is_some() && self.majority.reached(electorate) < position {}
    }

    /// A node whose disks for shards have failed is marked down, and yet follows the ledger.
    fn may_acknowledge(&self, node: NodeId) -> bool {
        let is_up = self.replica.read().map().node(node).is_some_and(|node| node.up);
        is_up || self.liveness.lock().report(node, REPORT_LIFE).is_some()
    }

    fn lack_of_members(&self) -> Option<Error> {
        if self.majority.has_most_up(&self.replica.read()) {
            return None;
        }
        let (_, electorate) = self.electorate();
        let may_acknowledge = |node| self.may_acknowledge(node);
        if electorate.is_most(may_acknowledge) {
            return None;
        }
        let mut silent = electorate.names_of_others(may_acknowledge);
        let (count, all) = (silent.len(), electorate.nodes.len());
        if count > MOST_NAMES {
            silent.splice(MOST_NAMES.., ["..."]);
        }
        Some(error!(
            TooFewNodes,
            "{count} of its {all} nodes are down ({}), and it confirms nothing without most of them. Start them, or if \
             they are switched off and stay so, have the admin run `cairn recover --gone NAME,...`",
            silent.join(", ")
        ))
    }
}
