//! Refusing a credential that the admin's key signed, but for another ledger: a drill's, or one whose commits were lost.

use std::time::Duration;

use cairn_core::{Principal, Result, ensure, error};
use tokio::time::timeout;

use crate::LedgerService;

/// Longer than most elections. After it the caller tries again, or tries another node.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(2);

impl LedgerService {
    /// Waits until the replica has all that was committed before this call.
    pub async fn catch_up(&self) {
        self.raft.catch_up().await;
    }

    /// It costs a call to the leader only if this replica doesn't know the credential.
    ///
    /// A node that has yet to catch up lets all pass. It serves nothing but status, and the leader's requests, which wait
    /// until it has caught up and then come here again.
    pub async fn check_enrolled(&self, peer: Principal) -> Result<()> {
        if self.replica.read().has_enrolled(peer) || !*self.caught_up.borrow() {
            return Ok(());
        }
        let unsure =
            |_| error!(Unavailable, "node {} can't ask a leader about this credential", self.settings.node);
        timeout(CATCH_UP_PATIENCE, self.catch_up()).await.map_err(unsure)?;
        let ledger = self.replica.read();
        ledger.admit_at(peer, self.env.wall_clock())?;
        ensure!(
            ledger.has_enrolled(peer),
            Denied,
            "this cluster doesn't know this credential, which was made for a drill, or was lost in a recovery; ask the \
             admin to run `cairn host add` or `cairn operator add` again"
        );
        Ok(())
    }
}
