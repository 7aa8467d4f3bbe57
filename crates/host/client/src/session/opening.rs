//! Opening a session's writer, once it is the backup's turn (rule 32).

use cairn_core::{ErrorCode, ErrorKind, Result, SourceId};
use cairn_ledger::{Intent, Lease, Role};
use cairn_reader::Ticket;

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
    let (ledger, mut ticket) = (&cluster.ledger, Ticket::take(cluster)?);
    intent.can_wait = true;
    loop {
        // A refusal brings the newest map, with the limit that this one may have lacked.
        ticket.wait(cluster, source, intent.parent).await?;
        match Lease::open_backup(ledger, ticket.nonce, source, intent.clone()).await {
            Err(error) if error.is(ErrorKind::Stale) => {}
            // This machine has gone back to an image of itself.
            Err(error) if error.code == ErrorCode::SpentNonce => ticket.nonce = cluster.env.random(),
            opened => return opened,
        }
    }
}
