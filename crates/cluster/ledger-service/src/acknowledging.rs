//! Each node's part in rule 43: it tells the leader how far it has applied the ledger, until a recovery seals it.
//!
//! Only voters keep the log, so a recovery may meet no node that knows the latest members. Each node therefore notes the
//! electorate on its disk, and acknowledges no position before that note is current.

use std::{sync::Arc, time::Duration};

use cairn_core::{LedgerId, Position, Principal, Result, ensure, envelope::Envelope, numbered};
use cairn_env::{Disk, rpc};
use cairn_ledger::{
    Electorate,
    successors::{Membership, Memory, WholeLog},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::LedgerService;

const NOTE_FILE: &str = "members";
const NOTE: Envelope = Envelope { name: "note of the members", magic: *b"CRLM", version: 1 };
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);
/// How long a node holds the leader's question while it lacks the position.
pub(crate) const HOLD: Duration = Duration::from_millis(250);

/// Answered with the position that the node acknowledges, once that has reached this one or [`HOLD`] has passed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Acknowledge {
    pub ledger: LedgerId,
    pub position: Position,
}
rpc!(Acknowledge, "ledger.acknowledge", Nodes, Position);

#[derive(Default)]
pub(crate) struct Acknowledging {
    /// The replica has come this far, and the note has its electorate.
    position: watch::Sender<Position>,
    noted: Mutex<Option<Arc<Electorate>>>,
    /// Of the map with this version.
    current: Mutex<Option<(u64, Arc<Electorate>)>>,
}

impl Acknowledging {
    /// A note that can't be read is passed over. The other nodes have theirs, and this one writes it again.
    pub fn load(disk: &dyn Disk) -> Self {
        let note = disk
            .read(NOTE_FILE)
            .ok()
            .flatten()
            .and_then(|note| numbered::decode(NOTE.open(&note).ok()?, NOTE.name).ok());
        Self { noted: Mutex::new(note.map(Arc::new)), ..Self::default() }
    }

    pub fn noted_members(&self) -> cairn_raft::Members {
        let noted = self.noted.lock();
        noted.iter().flat_map(|it| &it.nodes).map(|(&node, spec)| (node, spec.address.clone())).collect()
    }
}

impl LedgerService {
    /// The replica's position, and its electorate there.
    pub(crate) fn electorate(&self) -> (Position, Arc<Electorate>) {
        let ledger = self.replica.read();
        let (version, mut current) = (ledger.map().version, self.acknowledging.current.lock());
        current.take_if(|(known, _)| *known != version);
        (ledger.position(), current.get_or_insert_with(|| (version, ledger.electorate().into())).1.clone())
    }

    /// Read it before anything else that a recovery is told, which is final only if the node was sealed by then.
    pub fn membership(&self) -> Membership {
        let (is_sealed, ledger) = (self.is_sealed(), self.raft.ledger());
        let own = Some(self.last_known().electorate()).filter(|own| !own.nodes.is_empty());
        let noted = self.acknowledging.noted.lock().as_deref().cloned();
        let electorate = own.into_iter().chain(noted).max_by_key(|electorate| electorate.position);
        let log = self.raft.whole_log().map(|(end, voters)| WholeLog {
            end: (end.term, end.index),
            voters: [&voters.current, &voters.outgoing].map(|side| side.keys().copied().collect()),
        });
        let has_caught_up = *self.caught_up.borrow();
        let memory = Memory { log, has_caught_up, has_halt: self.replica.read().is_halted() };
        Membership { ledger, is_sealed, electorate, memory: Some(memory) }
    }

    pub(crate) fn acknowledged(&self) -> Position {
        // In this order, so that a node which is sealed in between shows the recovery at least this position.
        let position = *self.acknowledging.position.borrow();
        if self.has_left_ledger() { Position(0) } else { position }
    }

    pub(crate) async fn acknowledge(self: Arc<Self>, _: Principal, request: Acknowledge) -> Result<Position> {
        let node = self.settings.node;
        ensure!(self.raft.ledger() == Some(request.ledger), Denied, "node {node} belongs to another ledger");
        Ok(self.acknowledged_after_wait(request.position).await)
    }

    pub(crate) async fn acknowledged_after_wait(&self, wanted: Position) -> Position {
        let mut position = self.acknowledging.position.subscribe();
        let reaching = async {
            self.replica.reach(wanted).await;
            position.wait_for(|&position| position >= wanted).await.map(drop)
        };
        let _ = timeout(HOLD, reaching).await;
        self.acknowledged()
    }

    pub(crate) async fn keep_acknowledging(self: Arc<Self>) {
        // Until then the replica may be behind the note.
        self.raft.catch_up().await;
        loop {
            let (position, electorate) = self.electorate();
            if let Err(error) = self.note_electorate(electorate).await {
                tracing::warn!(%error, "can't write `{NOTE_FILE}` in the ledger's folder, so this node confirms nothing");
                sleep(PAUSE_AFTER_FAILURE).await;
                continue;
            }
            self.acknowledging.position.send_replace(position);
            self.replica.until(|ledger| ledger.position() > position).await;
        }
    }

    async fn note_electorate(self: &Arc<Self>, electorate: Arc<Electorate>) -> Result<()> {
        let is_noted = self.acknowledging.noted.lock().as_ref().is_some_and(|noted| {
            Arc::ptr_eq(noted, &electorate)
                || (noted.ledger, &noted.nodes, noted.counting)
                    == (electorate.ledger, &electorate.nodes, electorate.counting)
        });
        if !is_noted {
            let (service, note) = (self.clone(), NOTE.wrap(&numbered::encode(&*electorate)));
            self.env.blocking(move || service.disk.lock().replace(NOTE_FILE, &note)).await?;
        }
        *self.acknowledging.noted.lock() = Some(electorate);
        Ok(())
    }
}
