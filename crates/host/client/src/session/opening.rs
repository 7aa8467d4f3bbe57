//! Opening a session's writer, once it is the backup's turn (rule 32).

use cairn_core::{ErrorCode, ErrorKind, Result};
use cairn_ledger::{Intent, Role};
use cairn_ledger_client::Lease;
use cairn_reader::Ticket;

use super::Options;
use crate::{Cluster, waits::Wait};

pub(super) async fn open_lease(cluster: &Cluster, options: &Options) -> Result<Lease> {
    cluster.ledger.level_to_write().await?;
    match options.dry_run {
        false => open_in_turn(cluster, options).await,
        true => Lease::open(&cluster.ledger, Role::Reader { snapshot: options.intent.parent }).await,
    }
}

async fn open_in_turn(cluster: &Cluster, options: &Options) -> Result<Lease> {
    let (ledger, mut ticket) = (&cluster.ledger, Ticket::take(cluster)?);
    let (source, intent) = (options.source, Intent { can_wait: true, ..options.intent.clone() });
    loop {
        // A refusal brings the newest map, with the limit that this one may have lacked.
        options.stopwatch.time(Wait::Turn, ticket.wait(cluster, source, intent.parent)).await?;
        match Lease::open_backup(ledger, ticket.nonce, source, intent.clone()).await {
            Err(error) if error.is(ErrorKind::Stale) => {}
            // This machine has gone back to an image of itself.
            Err(error) if error.code == ErrorCode::SpentNonce => ticket.nonce = cluster.env.random(),
            opened => return opened,
        }
    }
}
