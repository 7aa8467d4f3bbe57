//! What makes a node's stop and start cheap for the others, and the admin's way out where rule 20 holds a restarted voter back.

use std::{sync::Arc, time::Duration};

use cairn_core::{Principal, Result};
use cairn_env::rpc;
use cairn_raft::Start;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::LedgerService;

/// A node that is told to stop waits no longer than this for the other voters.
const LEAVING_PATIENCE: Duration = Duration::from_secs(2);

/// Goes to every voter that answers, before [`TrustDisk`] goes to any.
#[derive(Serialize, Deserialize)]
pub struct PrepareForTrust;
rpc!(PrepareForTrust, "recovery.prepare_for_trust", Admin, Start);

/// The admin's word that this process has started from the node's latest disk. A copy that reaches a later process does nothing.
#[derive(Serialize, Deserialize)]
pub struct TrustDisk(pub Start);
rpc!(TrustDisk, "recovery.trust_disk", Admin, ());

impl LedgerService {
    /// Call it just before the process stops. A leader hands over, and a voter sees to it that it can rejoin. To skip it costs only time.
    pub async fn leave(&self) {
        let heirs = {
            let ledger = self.replica.read();
            let fit = ledger.map().active().filter(|node| node.up && node.slow.is_none());
            fit.map(|node| node.id).collect()
        };
        let _ = timeout(LEAVING_PATIENCE, self.raft.leave(heirs)).await;
    }

    pub(crate) async fn prepare_for_trust(
        self: Arc<Self>,
        _: Principal,
        _: PrepareForTrust,
    ) -> Result<Start> {
        Ok(self.raft.prepare_for_trust())
    }

    pub(crate) async fn trust_disk(self: Arc<Self>, _: Principal, TrustDisk(start): TrustDisk) -> Result<()> {
        self.check_has_not_left()?;
        tracing::warn!("the admin says that this node's disk is current");
        self.raft.trust_disk(start);
        Ok(())
    }
}
