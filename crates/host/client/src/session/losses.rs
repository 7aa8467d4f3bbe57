//! Rules 18 and 33: a backup commits only once it knows that no loss has hit what it refers to.

use std::time::Duration;

use cairn_core::{Epoch, Level, Result, ensure};
use cairn_ledger::{Reliance, Wholeness, admission::WaitsFor, queries::GetLosses};
use tokio::time::{Instant, sleep};

use super::Shared;

/// For how many leases a commit waits to hear whether a loss hit its parent. An assessment marks the whole store, which
/// takes minutes. Files are then looked up one by one instead, whereas a stream has nothing to fall back on.
const LEASES_OF_PATIENCE: u32 = 10;
const LEASES_OF_PATIENCE_FOR_A_STREAM: u32 = 120;
/// Between these, asking for the verdict adds a tenth to the wait at most.
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

impl Shared {
    /// Every chunk must be durable by now.
    pub(super) async fn reliance(&self) -> Result<Option<Reliance>> {
        let is_understood = self.cluster.ledger.map().await?.level >= Level::THIRD;
        Ok(is_understood.then(|| Reliance {
            trusts_parent: self.trusted_parent().is_some(),
            writers: self.reuse.lock().relied_on().iter().map(|pack| pack.writer()).collect(),
        }))
    }

    /// The last loss, if it touches nothing that this backup refers to.
    pub(super) async fn check_losses(&self) -> Result<Epoch> {
        let (ledger, parent) = (&self.cluster.ledger, self.trusted_parent().map(|parent| parent.snapshot.id));
        let leases =
            if self.options.can_be_read_again { LEASES_OF_PATIENCE } else { LEASES_OF_PATIENCE_FOR_A_STREAM };
        let (patience, began) = (ledger.map().await?.settings.lease.saturating_mul(leases), Instant::now());
        loop {
            let losses = ledger.ask(GetLosses { parent }).await?;
            let is_spared = self.reuse.lock().relied_on().is_disjoint(&losses.packs);
            if !is_spared || losses.parent != Wholeness::Unassessed || began.elapsed() >= patience {
                let is_whole = is_spared && losses.parent == Wholeness::Whole;
                ensure!(is_whole, Stale, "a pack that this backup may refer to was lost");
                return Ok(losses.last_loss);
            }
            *self.gauges.commit_waits_for.lock() = Some(WaitsFor::Assessment);
            sleep((began.elapsed() / 10).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
        }
    }
}
