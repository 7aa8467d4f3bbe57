//! Opening a session's writer, once it is the backup's turn (rule 32).

use cairn_core::{ErrorKind, Level, Result, SnapshotId, SourceId};
use cairn_ledger::{
    Intent, Lease, LedgerClient, Role,
    admission::{AskTurn, Turn},
};
use tokio::time::{Instant, sleep};

use super::Options;
use crate::Cluster;

pub(super) async fn open_lease(cluster: &Cluster, options: &Options) -> Result<Lease> {
    let (ledger, source) = (&cluster.ledger, options.source);
    match (options.intent.clone(), options.dry_run) {
        (Some(intent), false) => open_in_turn(cluster, source, intent).await,
        (Some(intent), true) => Lease::open(ledger, Role::Reader { snapshot: intent.parent }).await,
        (None, false) => Lease::open(ledger, Role::Backup { source }).await,
        (None, true) => {
            Lease::open(ledger, Role::Reader { snapshot: newest_snapshot(ledger, source).await? }).await
        }
    }
}

async fn open_in_turn(cluster: &Cluster, source: SourceId, mut intent: Intent) -> Result<Lease> {
    let (ledger, nonce, began) = (&cluster.ledger, cluster.env.random(), Instant::now());
    loop {
        // A refusal brings the newest map, with the limit that this one may have lacked.
        let map = ledger.map().await?;
        intent.can_wait = map.level >= Level::THIRD;
        let turn = match map.settings.policy.max_backups {
            0 => Turn::Go,
            _ => {
                ledger.ask(AskTurn { nonce, source, parent: intent.parent, waited: began.elapsed() }).await?
            }
        };
        if let Turn::Wait { ahead, ask_again_in } = turn {
            cluster.queued_behind.send_replace(ahead);
            sleep(ask_again_in).await;
            continue;
        }
        match Lease::open_backup(ledger, nonce, source, intent.clone()).await {
            Err(error) if error.is(ErrorKind::Stale) && intent.can_wait => {}
            opened => return opened,
        }
    }
}

async fn newest_snapshot(ledger: &LedgerClient, source: SourceId) -> Result<Option<SnapshotId>> {
    let snapshots = ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    Ok(snapshots
        .iter()
        .rfind(|(snapshot, _)| snapshot.record.source == source)
        .map(|(snapshot, _)| snapshot.id))
}
