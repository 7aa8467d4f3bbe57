//! A node's own copy of the ledger.

use std::{ops::Deref, sync::Arc};

use cairn_core::{Error, NodeId, Position, Result, error};
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

use crate::{
    Ledger, NodeState,
    asking::Asking,
    digests::Digests,
    node_report::NodeReport,
    single_lock::SingleLock,
    slowness::Meters,
    views::Views,
    waits::{Purpose, Waits},
};

/// A node has failed once it has been down for this share of a lease. A shorter absence may be a mere stall, and
/// the work that waits for it may have taken hours.
const FAILURE_DIVISOR: u32 = 4;

/// The ledger as far as this node has applied it. It holds only committed steps, but may lag.
#[derive(Clone)]
pub struct Replica(Arc<Shared>);

struct Shared {
    node: NodeId,
    ledger: SingleLock<Ledger>,
    position: watch::Sender<Position>,
    leading: watch::Sender<bool>,
    /// How many wait in [`Replica::hurry_until`].
    hurried: watch::Sender<usize>,
    report: Mutex<NodeReport>,
    digests: Digests,
    /// Each round of collection that this node is running holds a clone.
    rounds: Arc<()>,
    claimed_bytes: Mutex<u64>,
    hurried_at: Mutex<Option<tokio::time::Instant>>,
    views: Views,
    waits: Waits,
    meters: Meters,
    asking: Asking,
}

impl Replica {
    pub fn new(node: NodeId) -> Self {
        let (position, leading, hurried) = Default::default();
        Self(Arc::new(Shared {
            node,
            ledger: SingleLock::default(),
            position,
            leading,
            hurried,
            report: Mutex::default(),
            digests: Digests::default(),
            rounds: Arc::default(),
            claimed_bytes: Mutex::default(),
            hurried_at: Mutex::default(),
            views: Views::default(),
            waits: Waits::default(),
            meters: Meters::default(),
            asking: Asking::default(),
        }))
    }

    /// The node that this replica is on.
    pub fn node(&self) -> NodeId {
        self.0.node
    }

    pub fn asking(&self) -> &Asking {
        &self.0.asking
    }

    pub fn meters(&self) -> &Meters {
        &self.0.meters
    }

    /// Hold the guard briefly, and never take a second one meanwhile: commits wait for it.
    pub fn read(&self) -> impl Deref<Target = Ledger> {
        self.0.ledger.read()
    }

    /// The state as it is now, for whatever reads more than a few entries. No commit waits for it.
    pub fn copy(&self) -> Ledger {
        self.read().clone()
    }

    /// Waits until the ledger satisfies `condition`.
    pub async fn until(&self, mut condition: impl FnMut(&Ledger) -> bool) {
        let mut changes = self.0.position.subscribe();
        while !condition(&self.read()) {
            changes.changed().await.expect("this replica holds the sender");
        }
    }

    /// The same, for what is known to be committed. In a large cluster, news otherwise comes only four times a second.
    pub async fn hurry_until(&self, mut condition: impl FnMut(&Ledger) -> bool) {
        struct Hurry<'a>(&'a watch::Sender<usize>);
        impl Drop for Hurry<'_> {
            fn drop(&mut self) {
                self.0.send_modify(|count| *count -= 1);
            }
        }
        if !condition(&self.read()) {
            self.0.hurried.send_modify(|count| *count += 1);
            let _hurry = Hurry(&self.0.hurried);
            self.until(condition).await;
        }
    }

    /// For the ledger service.
    pub async fn until_hurried(&self) {
        self.0.hurried.subscribe().wait_for(|&count| count > 0).await.expect("this replica holds the sender");
    }

    pub async fn reach(&self, position: Position) {
        self.hurry_until(|ledger| ledger.position() >= position).await;
    }

    /// The one way for a job to wait for a node. It fails as `Unavailable` when that node fails or leaves, and
    /// `cairn status` names it meanwhile. A call alone isn't enough: the network waits for as long as the peer
    /// answers, and so it does with a hung disk, or after its removal.
    pub async fn wait_on<T>(
        &self,
        node: NodeId,
        purpose: Purpose,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _waiting = self.waits().begin(node, purpose);
        tokio::select! {
            biased;
            outcome = work => outcome,
            error = self.until_failed(node) => Err(error),
        }
    }

    /// Waits until the node has left the cluster or stays down, and says which.
    pub async fn until_failed(&self, node: NodeId) -> Error {
        let has_left = |ledger: &Ledger| {
            ledger
                .map()
                .node(node)
                .is_some_and(|node| matches!(node.state, NodeState::Removed | NodeState::Gone))
        };
        let is_up = |ledger: &Ledger| ledger.map().node(node).is_some_and(|node| node.up);
        loop {
            self.until(|ledger| has_left(ledger) || !is_up(ledger)).await;
            let patience = self.read().settings().lease / FAILURE_DIVISOR;
            if timeout(patience, self.until(|ledger| has_left(ledger) || is_up(ledger))).await.is_err() {
                return error!(Unavailable, "node {} is down", self.name_of(node));
            }
            if has_left(&self.read()) {
                return error!(Unavailable, "node {} has left the cluster", self.name_of(node));
            }
        }
    }

    pub fn views(&self) -> &Views {
        &self.0.views
    }

    pub fn waits(&self) -> &Waits {
        &self.0.waits
    }

    /// The node's name, or its number if this replica has yet to hear of it.
    pub fn name_of(&self, node: NodeId) -> String {
        self.read().map().node(node).map_or_else(|| node.to_string(), |node| node.spec.name.clone())
    }

    /// Waits until most voters have confirmed the state that this replica has now, or a later one. It fails if they
    /// have another. Call it between deciding to delete something and deleting it (rule 22).
    pub async fn confirm(&self) -> Result<()> {
        let position = self.read().position();
        self.0.digests.confirm(position).await
    }

    /// Whether the last comparison found that this replica differs from the others.
    pub fn differs(&self) -> bool {
        self.0.digests.verdict.borrow().differs
    }

    /// For the ledger service.
    pub fn digests(&self) -> &Digests {
        &self.0.digests
    }

    /// Whether this node believes that it leads. That picks who runs a job; no job's safety depends on it.
    pub fn is_leader(&self) -> bool {
        *self.0.leading.borrow()
    }

    pub async fn until_leader_is(&self, this_node: bool) {
        let mut changes = self.0.leading.subscribe();
        changes.wait_for(|&leading| leading == this_node).await.expect("this replica holds the sender");
    }

    /// Runs a job of the leader's. `None` if this node doesn't lead from its start to its end: the outcome is then the
    /// next leader's to tell.
    pub async fn as_leader<T>(&self, job: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.until_leader_is(false) => None,
            outcome = job => self.is_leader().then_some(outcome),
        }
    }

    /// Runs work that reads the catalog. It fails as `Unavailable` in place of going on once this node has only the placement.
    pub async fn with_catalog<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        std::future::poll_fn(|context| {
            if !self.read().has_catalog() {
                return Err(error!(Unavailable, "node {} no longer votes", self.node())).into();
            }
            work.as_mut().poll(context)
        })
        .await
    }

    /// Has the status say that a collection runs, until the result is dropped. The ledger itself shows a round only
    /// while packs are condemned.
    pub fn note_collecting(&self) -> impl Send + use<> {
        self.0.rounds.clone()
    }

    pub fn is_collecting(&self) -> bool {
        Arc::strong_count(&self.0.rounds) > 1
    }

    /// While this node leads and a loss [is harmful](Ledger::harmful_loss), backups leave room to copy this many bytes out of
    /// lost packs.
    pub fn claim_room(&self, bytes: u64) {
        *self.0.claimed_bytes.lock() = bytes;
    }

    pub fn claimed_bytes(&self) -> u64 {
        *self.0.claimed_bytes.lock()
    }

    /// A backup that could send faster is waiting for this node's disks.
    pub fn note_hurried_backup(&self) {
        *self.0.hurried_at.lock() = Some(tokio::time::Instant::now());
    }

    pub fn last_hurried_backup(&self) -> Option<tokio::time::Instant> {
        *self.0.hurried_at.lock()
    }

    /// Changes what this node next tells the leader about itself.
    pub fn report<T>(&self, change: impl FnOnce(&mut NodeReport) -> T) -> T {
        change(&mut self.0.report.lock())
    }

    /// For the ledger service: applies committed steps, and wakes those who wait.
    pub fn advance<T>(&self, apply: impl FnOnce(&mut Ledger) -> T) -> T {
        let mut ledger = self.0.ledger.write();
        let result = apply(&mut ledger);
        let position = ledger.position();
        drop(ledger);
        self.0.position.send_replace(position);
        result
    }

    /// For the ledger service.
    pub fn set_leader(&self, leading: bool) {
        self.0.leading.send_if_modified(|was| std::mem::replace(was, leading) != leading);
    }
}
