//! An image of the first node from before the others joined can't be told from a cluster of one, and so leads alone. The call of a
//! node that it has never heard of proves it old. If the others have all that anyone may rely on in its ledger, it gives way to them,
//! before its log or its term can contradict theirs. Otherwise that contradiction halts the ledger.

use std::{sync::Arc, time::Duration};

use cairn_core::{LedgerId, Position, Principal, Result, envelope::Envelope, error};
use cairn_env::{Disk, Rpc, rpc};
use cairn_ledger::{Deed, Ledger};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::LedgerService;

/// Where the history that this node gave up had ended. Its milestone may still be of that.
const GIVEN_UP_FILE: &str = "given-up";
const GIVEN_UP: Envelope = Envelope { name: "note of a history given up", magic: *b"CRLG", version: 1 };
const SHOW_INTERVAL: Duration = Duration::from_secs(1);
/// The others may be unable to show any deeds.
const PATIENCE: Duration = Duration::from_secs(15);

/// What the ledger did while it had one voter.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShowDeeds {
    ledger: LedgerId,
    deeds: Vec<Deed>,
}
rpc!(ShowDeeds, "ledger.show_deeds", Nodes, ());

/// A damaged note is passed over, which at worst halts the ledger.
pub(crate) fn read_given_up(disk: &dyn Disk) -> Result<Option<(LedgerId, Position)>> {
    Ok(crate::unreadable::read_note(disk, GIVEN_UP_FILE)?.and_then(|note| GIVEN_UP.decode(&note).ok()))
}

impl LedgerService {
    /// Call it before anything else that `peer` asks.
    pub fn give_way_if_outgrown(self: &Arc<Self>, peer: Principal, method: &str) -> Result<()> {
        if !self.is_outgrown_by(peer) {
            return Ok(());
        }
        if !self.give_way_if(Ledger::is_blank) {
            let has_deeds = self.replica.read().lone_deeds().next().is_some();
            let end = *self.awaits_deeds.lock().get_or_insert(Instant::now() + PATIENCE);
            if !has_deeds || method == ShowDeeds::METHOD || Instant::now() >= end {
                return Ok(());
            }
        }
        Err(error!(Unavailable, "node {} has a disk from before the cluster grew", self.settings.node))
    }

    pub(crate) async fn compare_deeds(self: Arc<Self>, peer: Principal, theirs: ShowDeeds) -> Result<()> {
        let is_covered = move |own: &Ledger| {
            own.id() == theirs.ledger
                && own.lone_deeds().next_back().is_some_and(|last| theirs.deeds.contains(&last))
        };
        if self.is_outgrown_by(peer) && !self.give_way_if(is_covered) {
            *self.awaits_deeds.lock() = Some(Instant::now());
        }
        Ok(())
    }

    /// To the nodes that were there first, for as long as one of them may be leading alone.
    pub(crate) async fn keep_showing_deeds(self: Arc<Self>) {
        loop {
            let status = self.status();
            let (nodes, request) = {
                let ledger = self.replica.read();
                let first = ledger.map().members().take(2).filter(|node| {
                    node.id != self.settings.node
                        && ledger.has_several_voters()
                        && ledger.lone_deeds().next().is_some()
                        && (status.leader.is_none() || status.leading.is_some() && !node.up)
                });
                let request = ShowDeeds { ledger: ledger.id(), deeds: ledger.lone_deeds().collect() };
                (Vec::from_iter(first.map(|node| node.endpoint())), request)
            };
            for node in nodes {
                let _ = timeout(SHOW_INTERVAL, self.env.call(&node, &request)).await;
            }
            sleep(SHOW_INTERVAL).await;
        }
    }

    fn is_outgrown_by(&self, peer: Principal) -> bool {
        let Principal::Node(caller) = peer else { return false };
        let is_stranger = {
            let ledger = self.replica.read();
            ledger.map().node(caller).is_none() && !ledger.has_several_voters()
        };
        is_stranger && *self.caught_up.borrow() && self.status().voters.is_only(self.settings.node)
    }

    /// Drops this node's ledger and starts again, if nothing is lost with it. Says whether that is so.
    fn give_way_if(self: &Arc<Self>, is_needless: impl Fn(&Ledger) -> bool) -> bool {
        if !is_needless(&self.replica.read()) {
            return false;
        }
        if !self.raft.withdraw() {
            return true;
        }
        let ledger = self.replica.read().clone();
        let tail = self.raft.log_after(ledger.position().0);
        // A command may have been on its way. The next start then judges again.
        let is_settled = is_needless(&ledger) && tail.iter().all(|(_, command)| command.is_none());
        let note = GIVEN_UP.encode(&(ledger.id(), Position(ledger.position().0 + tail.len() as u64)));
        let service = self.clone();
        let give_way = move || {
            if is_settled {
                tracing::warn!(
                    "this node's disk is from before the cluster grew, so it fetches the ledger anew"
                );
                let noted = service.disk.lock().replace(GIVEN_UP_FILE, &note).map_err(Into::into);
                if let Err(error) = noted.and_then(|()| service.raft.discard_log()) {
                    return tracing::error!(%error, "stop this node, and remove its data/ledger/ and its milestone");
                }
            }
            service.has_successor.send_replace(true);
        };
        let env = self.env.clone();
        self.env.spawn(async move { env.blocking(give_way).await }).detach();
        true
    }
}
