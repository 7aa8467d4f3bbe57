//! Moving a node from a lost ledger to its successor, and stopping a ledger that wasn't lost after all.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use cairn_core::{Context, LedgerId, Level, NodeId, Position, Principal, Result, ensure, envelope::Envelope};
use cairn_env::{Disk, Endpoint, rpc};
use cairn_ledger::{
    Inventory, Ledger, Proposal, Remnant,
    messages::Succeed,
    successors::{Seal, WhichPredecessors},
};
use serde::{Deserialize, Serialize};

use crate::LedgerService;

/// The first state of the ledger that this node is to join when it next starts.
const SUCCESSOR_FILE: &str = "successor";
/// The ids of this node's ledger, and of one that has replaced it without this node.
const REPLACED_FILE: &str = "replaced";
const REPLACED: Envelope = Envelope { name: "note of a replaced ledger", magic: *b"CRLR", version: 1 };

/// Empty. While it is there, this node takes part in no ledger.
const SEALED_FILE: &str = "sealed";

/// The leader's call to a member that is down. That node may know no live address, or still serve a ledger that
/// has been succeeded.
#[derive(Serialize, Deserialize)]
pub(crate) struct Greet {
    ledger: LedgerId,
    leader: Endpoint,
    predecessors: BTreeSet<LedgerId>,
}
rpc!(Greet, "ledger.greet", Nodes, ());

/// The pieces of a successor's first state that have come so far.
#[derive(Default)]
pub(crate) struct Arriving {
    ledger: LedgerId,
    state: Vec<u8>,
}

impl Arriving {
    /// Returns the state once it is whole. A repeated piece changes nothing.
    fn add(&mut self, Succeed { ledger, offset, piece, is_last, .. }: Succeed) -> Result<Option<Bytes>> {
        if ledger != self.ledger {
            *self = Self { ledger, state: Vec::new() };
        }
        let len = self.state.len() as u64;
        ensure!(offset <= len, Unavailable, "this node lacks an earlier piece of the new ledger");
        if offset == len {
            self.state.extend_from_slice(&piece);
        }
        Ok(is_last.then(|| std::mem::take(&mut self.state).into()))
    }
}

/// Call it before Raft opens the folder. A crash at any point leaves it to be done again.
pub(crate) fn take_up_successor(disk: Arc<dyn Disk>, node: NodeId) -> Result<()> {
    if let Some(state) = crate::unreadable::read_note(&*disk, SUCCESSOR_FILE)? {
        crate::found(disk.clone(), &Ledger::decode(&state)?, node)?;
        if is_sealed(&*disk)? {
            disk.remove(SEALED_FILE)?;
            disk.sync_dir()?;
        }
        disk.remove(SUCCESSOR_FILE)?;
        disk.sync_dir()?;
    }
    Ok(())
}

pub(crate) fn is_sealed(disk: &dyn Disk) -> Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == SEALED_FILE))
}

/// A damaged note is passed over, since the new leader's greetings go on.
pub(crate) fn read_replacement(disk: &dyn Disk) -> Result<Option<(LedgerId, LedgerId)>> {
    Ok(crate::unreadable::read_note(disk, REPLACED_FILE)?.and_then(|note| REPLACED.decode(&note).ok()))
}

impl LedgerService {
    /// The latest state that this node has seen. Only a recovery may use it, since it may come from an old disk (P6).
    pub fn last_known(&self) -> Ledger {
        self.raft.saved_part().map_or_else(|| self.replica.copy(), |placement| placement.0)
    }

    /// What the ledger would be with the end of this node's log, which may have been committed without its knowing.
    pub fn remnant_with_tail(&self) -> Option<(Remnant, Inventory)> {
        let ledger = self.replica.read().clone();
        let tail = self.raft.log_after(ledger.position().0);
        if tail.is_empty() || !ledger.is_initialised() || !ledger.has_catalog() {
            return None;
        }
        Some(ledger.remnant_after(tail.into_iter().map_while(|(index, command)| {
            Some((Position(index), command.map(|command| Proposal::decode(&command)).transpose().ok()?))
        })))
    }

    /// Leaves Raft, so that the old voters neither commit anything more nor take in an emptied node. Says whether that is news.
    pub(crate) fn withdraw(&self, (replaced, successor): (LedgerId, LedgerId)) -> bool {
        let is_news = self.raft.ledger() == Some(replaced) && self.successor.set(successor).is_ok();
        if is_news {
            self.raft.withdraw();
            tracing::error!(ledger = %replaced, "this node's ledger has been replaced; see `cairn recover --help`");
        }
        is_news
    }

    pub(crate) async fn seal(
        self: Arc<Self>,
        _: Principal,
        Seal { ledger, sender_level }: Seal,
    ) -> Result<()> {
        self.check_may_recover(sender_level)?;
        let service = self.clone();
        let seal = move || {
            let disk = service.disk.lock();
            // A request may arrive late, and mustn't stop the ledger that its recovery went on to make.
            ensure!(service.raft.ledger() == ledger, Stale, "this node has joined another ledger meanwhile");
            disk.replace(SEALED_FILE, &[]).context(|| "noting that a recovery has begun")?;
            service.leave_for_recovery();
            Ok(())
        };
        self.env.blocking(seal).await
    }

    pub(crate) fn leave_for_recovery(&self) {
        self.raft.withdraw();
        if !self.is_sealed.swap(true, Ordering::SeqCst) {
            tracing::warn!(
                "this node waits for `cairn recover` to give it a new ledger; run that again if it was stopped"
            );
        }
    }

    /// Once this is true, the node acknowledges nothing beyond what its replica has, even after a restart.
    pub(crate) fn is_sealed(&self) -> bool {
        self.is_sealed.load(Ordering::SeqCst)
    }

    pub(crate) fn has_left_ledger(&self) -> bool {
        self.is_sealed() || self.successor.get().is_some() || *self.has_successor.borrow()
    }

    pub(crate) fn check_has_not_left(&self) -> Result<()> {
        let node = self.settings.node;
        ensure!(
            !self.is_sealed(),
            Unavailable,
            "node {node} waits for `cairn recover`, which the admin must run to its end"
        );
        ensure!(
            !self.has_left_ledger(),
            Unavailable,
            "node {node} belongs to a ledger that has been replaced"
        );
        Ok(())
    }

    pub(crate) async fn which_predecessors(
        self: Arc<Self>,
        _: Principal,
        _: WhichPredecessors,
    ) -> Result<BTreeSet<LedgerId>> {
        let mut replaced = self.replica.read().lineage().predecessors.clone();
        replaced.extend(self.successor.get().and(self.raft.ledger()));
        Ok(replaced)
    }

    /// Waits until `cairn recover` has given this node a new ledger. The node must then be started again.
    pub async fn succeeded(&self) {
        self.has_successor.subscribe().wait_for(|&has| has).await.expect("this service holds the sender");
    }

    fn check_may_recover(&self, sender_level: Level) -> Result<()> {
        // A node that has lost its ledger can't tell of which level its shards are.
        let ledger = self.replica.read();
        let level = if ledger.is_initialised() { ledger.level() } else { Level::NEWEST };
        crate::guards::check_knows_level(sender_level, level.max(Level::FLOOR))
    }

    pub(crate) async fn succeed(self: Arc<Self>, _: Principal, request: Succeed) -> Result<()> {
        self.check_may_recover(request.sender_level)?;
        let Some(state) = self.arriving.lock().add(request)? else { return Ok(()) };
        let successor = Ledger::decode(&state)?;
        let (id, position) = {
            let ledger = self.replica.read();
            (ledger.id(), ledger.position())
        };
        if successor.id() == id {
            return Ok(());
        }
        ensure!(position < successor.position(), Stale, "another `cairn recover` has made a newer ledger");
        let service = self.clone();
        self.env.blocking(move || service.save_successor(&state)).await
    }

    fn save_successor(&self, state: &Bytes) -> Result<()> {
        self.disk.lock().replace(SUCCESSOR_FILE, state).context(|| "saving the new ledger")?;
        self.has_successor.send_replace(true);
        Ok(())
    }

    pub(crate) fn greeting(&self) -> Greet {
        let leader = Endpoint { address: self.settings.address.clone(), node: Some(self.settings.node) };
        let ledger = self.replica.read();
        Greet { ledger: ledger.id(), leader, predecessors: ledger.lineage().predecessors.clone() }
    }

    pub(crate) async fn greet(self: Arc<Self>, _: Principal, greeting: Greet) -> Result<()> {
        if let Some(ours) = self.raft.ledger().filter(|ours| greeting.predecessors.contains(ours))
            && self.withdraw((ours, greeting.ledger))
        {
            let (service, note) = (self.clone(), REPLACED.encode(&(ours, greeting.ledger)));
            self.env.blocking(move || service.disk.lock().replace(REPLACED_FILE, &note)).await?;
        }
        self.raft.hear_of_leader(greeting.ledger, greeting.leader).await
    }
}
