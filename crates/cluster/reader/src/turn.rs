//! Waiting for a backup's turn, where the cluster limits how many run at once (rule 32).

use cairn_core::{ErrorCode, Result, SnapshotId, SourceId};
use cairn_env::Task;
use cairn_ledger::{
    admission::{AskTurn, Turn},
    stopped,
};
use futures::FutureExt;
use tokio::time::{Instant, sleep};

use crate::Cluster;

/// A place that the leader has granted. It stays granted while the host goes on asking for it.
pub struct KeptPlace {
    ticket: Ticket,
    /// It fails if the admin stops the backup.
    asking: Task<Result<()>>,
}

/// A backup's number in the queue.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub nonce: u64,
    began: Instant,
}

impl Ticket {
    fn new(cluster: &Cluster) -> Self {
        Self { nonce: cluster.env.random(), began: Instant::now() }
    }

    /// The ticket of the place that [`Cluster::keep_place`] kept, or else a new one.
    pub fn take(cluster: &Cluster) -> Result<Self> {
        match cluster.kept_place.lock().take() {
            Some(KeptPlace { ticket, asking }) => asking.now_or_never().unwrap_or(Ok(())).map(|()| ticket),
            None => Ok(Self::new(cluster)),
        }
    }

    fn request(self, source: SourceId, parent: Option<SnapshotId>) -> AskTurn {
        AskTurn { nonce: self.nonce, source, parent, waited: self.began.elapsed() }
    }

    pub async fn wait(self, cluster: &Cluster, source: SourceId, parent: Option<SnapshotId>) -> Result<()> {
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
    /// Waits for a backup's turn, and keeps the place for the next session that is opened with this handle, until
    /// `is_kept` says no. A new leader knows of no such place, and may have that session wait again.
    pub async fn keep_place(
        &self,
        source: SourceId,
        is_kept: impl Fn() -> bool + Send + 'static,
    ) -> Result<()> {
        let (ticket, ledger) = (Ticket::new(self), self.ledger.clone());
        ticket.wait(self, source, None).await?;
        let pause = ledger.map().await?.settings.heartbeat_interval();
        let asking = self.env.spawn(async move {
            while is_kept() {
                sleep(pause).await;
                if ledger
                    .ask(ticket.request(source, None))
                    .await
                    .is_err_and(|error| error.code == ErrorCode::Stopped)
                {
                    return Err(stopped());
                }
            }
            Ok(())
        });
        *self.kept_place.lock() = Some(KeptPlace { ticket, asking });
        Ok(())
    }
}
