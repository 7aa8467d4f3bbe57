//! Committing new records for snapshots that exist already, as an erasure does. The order is a backup's (rule 1).

use bytes::Bytes;
use cairn_core::{ObjectKind, Result, SnapshotId};
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{Command, RevisedSnapshot, Revisions};
use futures::{StreamExt, TryStreamExt, stream};

use super::Session;

const RECORDS_AT_ONCE: usize = 64;

/// A [`RevisedSnapshot`] whose record isn't stored yet.
pub struct Draft {
    pub record: SnapshotRecord,
    pub bytes: u64,
    pub replaces: SnapshotId,
    pub made_from: SnapshotId,
}

impl Session {
    /// `terms` has what only the caller knows: the words for the audit record, and whether this ends the session.
    pub async fn commit_revisions(&self, drafts: Vec<Draft>, terms: Revisions) -> Result<()> {
        let shared = &self.0;
        shared.flush().await?;
        let _turn = shared.checkpoints.turn.lock().await;
        shared.work.unless_failed(shared.publish()).await?;
        let store = |Draft { record, bytes, replaces, made_from }| async move {
            let encoded = Bytes::from(record.encode());
            let stored =
                shared.objects.put(ObjectKind::SnapshotRecord, encoded.len(), |_| vec![encoded.clone()]);
            Ok(RevisedSnapshot { object: stored.await?, record, bytes, replaces, made_from })
        };
        let storing = stream::iter(drafts).map(store).buffered(RECORDS_AT_ONCE).try_collect();
        let snapshots = shared.work.unless_failed(storing).await?;
        shared.cluster.env.step("erase.records_stored").await;
        shared.work.unless_failed(shared.await_readable(&[])).await?;
        let checked_loss = shared.work.unless_failed(shared.check_losses()).await?.loss;
        let relied_on = shared.reuse.lock().relied_on().iter().map(|pack| pack.writer()).collect();
        let (writer, is_last) = (shared.lease.writer(), terms.is_last);
        let revisions = Revisions { writer, snapshots, checked_loss, relied_on, ..terms };
        shared.cluster.ledger.submit(Command::Revise(revisions.into())).await?;
        if is_last {
            shared.lease.note_ended();
        }
        shared.cluster.env.step("erase.committed").await;
        Ok(())
    }
}
