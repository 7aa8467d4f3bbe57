//! Telling the ledger of the bad packs that the admin's check has found.

use cairn_core::Result;
use cairn_ledger::{Command, PackSet, Packs};
use cairn_ledger_client::LedgerClient;

use crate::Report;

/// The lost packs that have wrong bytes.
pub fn rejected(packs: &Packs) -> PackSet {
    packs.lost().iter().copied().filter(|&pack| !packs.may_be_found(pack)).collect()
}

/// Those in `wrong` have wrong bytes, and are rejected for ever. The others are found again if they can be read.
pub async fn record(ledger: &LedgerClient, report: &Report, wrong: &PackSet) -> Result<()> {
    let (wrong, gone): (Vec<_>, Vec<_>) =
        report.bad_packs.iter().map(|bad| bad.pack).partition(|pack| wrong.contains(pack));
    if !gone.is_empty() {
        ledger.submit(Command::MarkLost(gone)).await?;
    }
    if wrong.is_empty() {
        return Ok(());
    }
    ledger.submit(Command::Reject(wrong)).await.map(drop)
}
