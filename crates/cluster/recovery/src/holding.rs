//! A recovery that began at level 3 has put the hold `lost-ledger` on hosts, and an adoption enrols hosts that it doesn't know yet.

use cairn_core::{HostId, Result};
use cairn_ledger::{Command, LOST_LEDGER_HOLD, keeping::GetRetention, queries::ListHosts};
use cairn_ledger_client::LedgerClient;

pub(super) async fn hold_recalled_hosts(ledger: &LedgerClient) -> Result<()> {
    let holds = ledger.ask(GetRetention).await?.holds;
    let Some(hold) = holds.0.get(LOST_LEDGER_HOLD).filter(|hold| hold.hosts.contains(&HostId(0))) else {
        return Ok(());
    };
    for host in ledger.ask(ListHosts).await?.into_iter().filter(|host| !hold.hosts.contains(&host.id)) {
        let (name, host, snapshots) = (LOST_LEDGER_HOLD.into(), Some(host.name), Vec::new());
        ledger.submit(Command::AddHold { name, host, snapshots }).await?;
    }
    Ok(())
}
