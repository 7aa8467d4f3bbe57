//! Opening a session's writer, once it is the backup's turn (rule 32).

use cairn_core::{ErrorKind, Level, Result, SourceId};
use cairn_ledger::{
    Intent, Lease, Role,
    admission::{AskTurn, Turn},
};
use tokio::time::{Instant, sleep};

use super::Options;
use crate::Cluster;

pub(super) async fn open_lease(cluster: &Cluster, options: &Options) -> Result<Lease> {
    cluster.ledger.level_to_write().await?;
    match options.dry_run {
        false => open_in_turn(cluster, options.source, options.intent.clone()).await,
        true => Lease::open(&cluster.ledger, Role::Reader { snapshot: options.intent.parent }).await,
    }
}

async fn open_in_turn(cluster: &Cluster, source: SourceId, mut intent: Intent) -> Result<Lease> {
    let (ledger, mut nonce, began) = (&cluster.ledger, cluster.env.random(), Instant::now());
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
            // This machine has gone back to an image of itself.
            Err(error) if error == Lease::spent_nonce() => nonce = cluster.env.random(),
            opened => return opened,
        }
    }
}
