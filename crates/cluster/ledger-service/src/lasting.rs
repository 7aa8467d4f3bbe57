//! The leader's side of [`cairn_ledger::lasting`].

use std::{sync::Arc, time::Duration};

use cairn_core::{NodeId, Principal, Result};
use cairn_ledger::lasting::IsLasting;
use tokio::time::{Instant, sleep};

use crate::LedgerService;

/// The ledger bears as many old disks as the code has parity, up to this many. Five voters can't bear more.
const MOST_OLD_DISKS: u8 = 2;
/// How long to wait for voters that are marked down. One that has just restarted is marked up within this time.
const PATIENCE_WITH_THE_DOWN: Duration = Duration::from_secs(2);
/// How long to wait for voters that are up. Neither wait bears on safety: its end only makes the answer "no".
const PATIENCE: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

impl LedgerService {
    pub(crate) async fn is_lasting(self: Arc<Self>, _: Principal, _: IsLasting) -> Result<bool> {
        self.raft.confirm().await?;
        self.until_lasting().await
    }

    /// Waits until enough voters have synced all that this leader has applied, and says whether they did.
    pub(crate) async fn until_lasting(&self) -> Result<bool> {
        let (position, parity) = {
            let ledger = self.replica.read();
            (ledger.position(), ledger.settings().code.parity)
        };
        let (old_disks, began) = (parity.min(MOST_OLD_DISKS).into(), Instant::now());
        loop {
            let (holders, voters) = (self.raft.holders_of(position.0)?, self.status().voters);
            if voters.outlasts(old_disks, |node| holders.contains(&node)) {
                return Ok(true);
            }
            let is_up = |node: NodeId| self.replica.read().map().node(node).is_some_and(|node| node.up);
            let has_hope = voters.outlasts(old_disks, |node| holders.contains(&node) || is_up(node));
            if began.elapsed() > if has_hope { PATIENCE } else { PATIENCE_WITH_THE_DOWN } {
                return Ok(false);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
