//! One limit on how long a session waits for a cluster that is down.
//!
//! Lookups, uploads and commits each have a patience of their own, and a chunk meets them one after another. The heartbeats
//! see the outage from its start, so they decide for all.

use std::{sync::Arc, time::Duration};

use cairn_core::Result;

use super::Shared;

/// How often a session that needed nothing of the cluster is looked at again.
const POLL: Duration = Duration::from_secs(1);

impl Shared {
    /// A session that only waits for its source goes on, since the cluster may be back before it is needed.
    pub(super) async fn give_up_in_long_outage(self: Arc<Self>) -> Result<()> {
        loop {
            let cause = self.lease.until_outage_is_too_long().await;
            if !self.work.is_idle() || self.checkpoints.turn.try_lock().is_err() {
                return Err(cause);
            }
            tokio::time::sleep(POLL).await;
        }
    }
}
