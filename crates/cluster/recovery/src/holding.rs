//! At level 3 the hold `lost-ledger` is on hosts, and an adoption enrols hosts that it doesn't know yet.

use cairn_core::{HostId, Level, Result};
use cairn_ledger::{Command, LOST_LEDGER_HOLD, LedgerClient, keeping::GetRetention, queries::ListHosts};

/// It takes commands that every node of that level applies alike.
pub(super) async fn hold_recalled_hosts(ledger: &LedgerClient) -> Result<()> {
    if ledger.map().await?.level < Level::THIRD {
        return Ok(());
    }
    let holds = ledger.ask(GetRetention).await?.holds;
    // The level may have risen since the hold was made.
    let Some(hold) = holds.0.get(LOST_LEDGER_HOLD).filter(|hold| hold.hosts.contains(&HostId(0))) else {
        return Ok(());
    };
    for host in ledger.ask(ListHosts).await?.into_iter().filter(|host| !hold.hosts.contains(&host.id)) {
        let (name, host, snapshots) = (LOST_LEDGER_HOLD.into(), Some(host.name), Vec::new());
        ledger.submit(Command::AddHold { name, host, snapshots }).await?;
    }
    Ok(())
}
