//! Telling the ledger of the bad packs that the admin's check has found.

use std::collections::BTreeMap;

use cairn_core::{ErrorKind, Level, Result, SnapshotId};
use cairn_ledger::{Command, LedgerClient, PackSet, Packs, keeping::GetRetention, verdict_on};

use crate::Report;

/// The lost packs that have wrong bytes. At level 3 a hold may say so, which only the admin's check asks for.
pub async fn rejected(ledger: &LedgerClient, packs: &Packs, is_admin: bool) -> Result<PackSet> {
    let mut lost = packs.lost().clone();
    let holds = match is_admin && !lost.is_empty() && ledger.map().await?.level == Level::THIRD {
        true => ledger.ask(GetRetention).await?.holds,
        false => Default::default(),
    };
    lost.retain(|&pack| !packs.may_be_found(pack) || holds.0.contains_key(&verdict_on(pack)));
    Ok(lost)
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
    match ledger.submit(Command::Reject(wrong.clone())).await {
        // Below level 4 a lock can't keep a rejected pack, so under one only the nodes may reject.
        Err(error) if error.is(ErrorKind::Denied) => {
            let verdicts = wrong.iter().map(|&pack| Command::AddHold {
                name: verdict_on(pack),
                host: None,
                snapshots: Vec::new(),
            });
            let mut noted = Ok(());
            for verdict in verdicts {
                noted = noted.and(ledger.submit(verdict).await.map(drop));
            }
            ledger.submit(Command::MarkLost(wrong)).await?;
            distrust(ledger, report).await.and(noted)
        }
        outcome => outcome.map(drop),
    }
}

/// Nodes of 0.3.0 will soon find packs whose shards are sound. A backup verifies a copy at its first reuse, so it is enough
/// that no parent vouches for them. That includes parents which this check hasn't read, and the ledger passes over
/// those that can't have used these packs.
async fn distrust(ledger: &LedgerClient, report: &Report) -> Result<()> {
    let mut listed = ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    listed.retain(|(snapshot, _)| !snapshot.record.is_import());
    listed.sort_by_key(|(snapshot, _)| snapshot.record.writer);
    let parents = listed.iter().map(|(snapshot, _)| ((snapshot.host, snapshot.record.source), snapshot.id));
    let damaged = report.damaged_snapshots.iter().map(|snapshot| snapshot.id);
    let doubted = BTreeMap::from_iter(parents).into_values().chain(damaged).collect();
    ledger.submit(Command::Distrust(doubted)).await.map(drop)
}
