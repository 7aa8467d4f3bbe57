//! Opening a session's writer, once it is the backup's turn (rule 32).

use std::time::Duration;

use cairn_core::{ErrorKind, Level, Result, SnapshotId, SourceId};
use cairn_env::Task;
use cairn_ledger::{
    Intent, Lease, Role,
    admission::{AskTurn, Turn},
    stopped,
};
use futures::FutureExt;
use tokio::time::{Instant, sleep};

use super::Options;
use crate::Cluster;

/// Enough to stop a service. Whatever takes longer may itself be waiting for a place, or for nothing that will come.
const LONGEST_KEPT: Duration = Duration::from_secs(45);

pub(super) async fn open_lease(cluster: &Cluster, options: &Options) -> Result<Lease> {
    cluster.ledger.level_to_write().await?;
    match options.dry_run {
        false => open_in_turn(cluster, options.source, options.intent.clone()).await,
        true => Lease::open(&cluster.ledger, Role::Reader { snapshot: options.intent.parent }).await,
    }
}

/// A place that the leader has granted. It stays granted while the host goes on asking for it.
pub struct KeptPlace {
    ticket: Ticket,
    /// It fails if the admin stops the backup.
    asking: Task<Result<()>>,
}

#[derive(Clone, Copy)]
struct Ticket {
    nonce: u64,
    began: Instant,
}

impl Ticket {
    fn new(cluster: &Cluster) -> Self {
        Self { nonce: cluster.env.random(), began: Instant::now() }
    }

    fn request(self, source: SourceId, parent: Option<SnapshotId>) -> AskTurn {
        AskTurn { nonce: self.nonce, source, parent, waited: self.began.elapsed() }
    }

    async fn wait(self, cluster: &Cluster, source: SourceId, parent: Option<SnapshotId>) -> Result<()> {
        while cluster.ledger.map().await?.settings.policy.max_backups > 0
            && let Turn::Wait { ahead, ask_again_in } =
                cluster.ledger.ask(self.request(source, parent)).await?
        {
            cluster.queued_behind.send_replace(ahead);
            sleep(ask_again_in).await;
        }
        Ok(())
    }
}

impl Cluster {
    /// Waits for a backup's turn, and keeps the place for the next session that is opened with this handle. A new leader
    /// knows of no such place, and may have that session wait again. So may one that comes too late.
    pub async fn keep_place(&self, source: SourceId) -> Result<()> {
        let (ticket, ledger) = (Ticket::new(self), self.ledger.clone());
        ticket.wait(self, source, None).await?;
        let pause = ledger.map().await?.settings.heartbeat_interval();
        let asking = self.env.spawn(async move {
            let end = Instant::now() + LONGEST_KEPT;
            while Instant::now() + pause < end {
                sleep(pause).await;
                if ledger.ask(ticket.request(source, None)).await == Err(stopped()) {
                    return Err(stopped());
                }
            }
            Ok(())
        });
        *self.kept_place.lock() = Some(KeptPlace { ticket, asking });
        Ok(())
    }
}

async fn open_in_turn(cluster: &Cluster, source: SourceId, mut intent: Intent) -> Result<Lease> {
    let (ledger, kept) = (&cluster.ledger, cluster.kept_place.lock().take());
    let mut ticket = match kept {
        Some(KeptPlace { ticket, asking }) => asking.now_or_never().unwrap_or(Ok(())).map(|()| ticket)?,
        None => Ticket::new(cluster),
    };
    loop {
        // A refusal brings the newest map, with the limit that this one may have lacked.
        ticket.wait(cluster, source, intent.parent).await?;
        intent.can_wait = ledger.map().await?.level >= Level::THIRD;
        match Lease::open_backup(ledger, ticket.nonce, source, intent.clone()).await {
            Err(error) if error.is(ErrorKind::Stale) && intent.can_wait => {}
            // This machine has gone back to an image of itself.
            Err(error) if error == Lease::spent_nonce() => ticket.nonce = cluster.env.random(),
            opened => return opened,
        }
    }
}
