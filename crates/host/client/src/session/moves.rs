//! Rule 23: a backup lets go of the nodes that have left its groups, whether or not its source yields anything.

use std::sync::Arc;

use cairn_core::{ErrorKind, Result};
use cairn_ledger::{Command, queries::HoldsUpMoves};
use tokio::time::sleep;

use super::Shared;

impl Shared {
    pub(super) async fn follow_moves(self: Arc<Self>) -> Result<()> {
        let (ledger, mut seen_version) = (&self.cluster.ledger, 0);
        loop {
            // The lease's heartbeats keep the map current.
            sleep(ledger.map().await?.settings.heartbeat_interval()).await;
            let map = ledger.map().await?;
            if map.version == seen_version || !map.has_moves() {
                continue;
            }
            // A failure ends the session, since a release that is still on its way must find no new upload.
            self.release_moved_groups().await?;
            seen_version = map.version;
        }
    }

    async fn release_moved_groups(&self) -> Result<()> {
        let (ledger, writer) = (&self.cluster.ledger, self.lease.writer());
        if ledger.ask(HoldsUpMoves(writer)).await?.is_none() {
            return Ok(());
        }
        // With both held, every object that this writer counts on is committed, and so repair knows of it.
        let _no_uploads = self.objects.pause_packs().await;
        let _turn = self.checkpoints.turn.lock().await;
        self.publish().await?;
        while ledger.ask(HoldsUpMoves(writer)).await?.is_some() {
            match self.lease.commit(Command::Release { writer, map_version: Command::ANY_MAP_VERSION }).await
            {
                Err(error) if !error.is(ErrorKind::Stale) => return Err(error),
                _ => self.cluster.env.step("backup.released").await,
            }
        }
        Ok(())
    }
}
