//! Whether a recovery goes on with the ledger that the nodes have, or makes a new one.

use std::time::Duration;

use cairn_core::{Result, ensure, error};
use cairn_ledger::{LedgerClient, messages::GetStatus};
use tokio::time::timeout;

use super::Inquest;

/// Several elections' worth. A ledger that answers within this isn't lost.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);

/// Whether an earlier run has left a working ledger on all the nodes. It refuses a ledger that needs no recovery.
pub async fn can_resume(ledger: &LedgerClient, inquest: &Inquest) -> Result<bool> {
    let Ok(status) = timeout(LEADER_PATIENCE, ledger.ask(GetStatus)).await else { return Ok(false) };
    let status = status?;
    // A run that was stopped while it handed out a ledger may have left the old one its majority.
    if status.summary.halted || inquest.has_successor_of(status.map.ledger) {
        return Ok(false);
    }
    let strays = inquest.strays(status.map.ledger).join(", ");
    if !status.summary.recovering {
        ensure!(!strays.is_empty(), Invalid, "the ledger works, so there is nothing to recover");
        return Err(error!(
            Invalid,
            "the ledger works, but these nodes belong to another: {strays}. To take in what they hold, add --anew; \
             to drop it, stop them and remove their data/"
        ));
    }
    Ok(strays.is_empty())
}
