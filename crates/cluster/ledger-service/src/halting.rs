//! Noticing that the ledger has gone back in time. Whatever any node has applied was committed, so one node's
//! memory is proof.

use std::{sync::Arc, time::Duration};

use cairn_core::{Build, Position, Principal, Result};
use cairn_ledger::{
    Command, Confirmed, Milestone, Seen,
    messages::{Routed, Submit, Submitted, ToLeader},
};
use tokio::time::sleep;

use crate::LedgerService;

const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl LedgerService {
    pub fn milestone(&self) -> Milestone {
        let entry = self.raft.last_applied();
        let mut milestone = self.replica.read().milestone();
        milestone.entry = Some((entry.term, entry.index));
        milestone
    }

    /// The one that this node had when it started.
    pub fn earlier_milestone(&self) -> Option<Milestone> {
        self.settings.seen.clone()
    }

    /// Call it once the replica has caught up.
    pub(crate) async fn halt_if_short_of_milestone(&self) {
        let is_short =
            self.settings.seen.as_ref().is_some_and(|seen| self.replica.read().falls_short_of(seen));
        if is_short || self.status().is_contradicted {
            self.halt("it has not come as far as this node saw before it was started").await;
        }
    }

    pub(crate) async fn halt_once_contradicted(self: Arc<Self>) {
        self.raft.status().until(|status| status.is_contradicted).await;
        self.halt("it contradicts commits that this node has").await;
    }

    /// On the leader, for a position that another node has applied.
    pub(crate) async fn halt_if_behind(&self, position: Position) -> Result<()> {
        let is_behind = || {
            let ledger = self.replica.read();
            ledger.position() < position && !ledger.is_halted()
        };
        // A follower is often a moment ahead of its leader's replica.
        if is_behind() {
            self.raft.confirm().await?;
            if is_behind() {
                log_halt("another node has seen more of it than its leader");
                self.propose(Principal::Node(self.settings.node), Command::Halt).await??;
            }
        }
        Ok(())
    }

    /// On the leader. A host's word can't halt the ledger, since any host could then stop all the others.
    pub(crate) async fn refuse_if_behind(&self, seen: &Seen, confirmed: &Confirmed) -> Result<()> {
        let check = || {
            let ledger = self.replica.read();
            seen.check(&ledger).and_then(|()| confirmed.check(&ledger))
        };
        if check().is_err() {
            // The host may have heard from a later leader.
            self.raft.confirm().await?;
            return check();
        }
        Ok(())
    }

    async fn halt(&self, proof: &str) {
        log_halt(proof);
        while !self.try_to_halt().await {
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn try_to_halt(&self) -> bool {
        match self.leader() {
            // Its own requests would wait for it to catch up, which waits for this.
            Some(leader) if leader.node == Some(self.settings.node) => {
                matches!(self.propose(Principal::Node(self.settings.node), Command::Halt).await, Ok(Ok(_)))
            }
            Some(leader) => {
                // Under a lock the leader asks this process whether it sent the command.
                let _asked = self.replica.asking().begin(&Command::Halt);
                let ledger = Some(self.replica.read().id());
                let request = ToLeader::new(
                    ledger,
                    Submit {
                        held_pieces: None,
                        omits_lists: false,
                        command: Command::Halt,
                        map_version: u64::MAX,
                        build: Build::this(),
                        link: None,
                    },
                );
                let answer = self.env.call(&leader, &request).await;
                matches!(answer, Ok(Routed::Served(Submitted { outcome: Ok(_), .. })))
            }
            None => false,
        }
    }
}

fn log_halt(proof: &str) {
    tracing::error!("the ledger has gone back in time: {proof}; run `cairn recover`");
}
