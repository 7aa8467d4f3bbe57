//! A node's own copy of the ledger.

use std::sync::Arc;

use cairn_core::{NodeId, Position, Result};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::watch;

use crate::{Ledger, digests::Digests, messages::NodeReport};

/// The ledger as far as this node has applied it. It holds only committed steps, but may lag.
#[derive(Clone)]
pub struct Replica(Arc<Shared>);

struct Shared {
    node: NodeId,
    ledger: RwLock<Ledger>,
    position: watch::Sender<Position>,
    leading: watch::Sender<bool>,
    report: Mutex<NodeReport>,
    digests: Digests,
    /// Each round of collection that this node is running holds a clone.
    rounds: Arc<()>,
}

impl Replica {
    pub fn new(node: NodeId) -> Self {
        let (position, leading) = Default::default();
        Self(Arc::new(Shared {
            node,
            ledger: RwLock::default(),
            position,
            leading,
            report: Mutex::default(),
            digests: Digests::default(),
            rounds: Arc::default(),
        }))
    }

    /// The node that this replica is on.
    pub fn node(&self) -> NodeId {
        self.0.node
    }

    /// Hold the guard briefly, and never take a second one meanwhile: commits wait for it.
    pub fn read(&self) -> RwLockReadGuard<'_, Ledger> {
        self.0.ledger.read()
    }

    /// Waits until the ledger satisfies `condition`.
    pub async fn until(&self, mut condition: impl FnMut(&Ledger) -> bool) {
        let mut changes = self.0.position.subscribe();
        while !condition(&self.read()) {
            changes.changed().await.expect("this replica holds the sender");
        }
    }

    pub async fn reach(&self, position: Position) {
        self.until(|ledger| ledger.position() >= position).await;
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

    pub(crate) fn digests(&self) -> &Digests {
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

    /// Has the status say that a collection runs, until the result is dropped. The ledger itself shows a round only
    /// while packs are condemned.
    pub fn note_collecting(&self) -> impl Send + use<> {
        self.0.rounds.clone()
    }

    pub fn is_collecting(&self) -> bool {
        Arc::strong_count(&self.0.rounds) > 1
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
