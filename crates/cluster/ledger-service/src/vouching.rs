//! Keeps a pack out of the ledger if it went with its nodes' disks after they had acknowledged it (rule 19).
//!
//! A node that restarts or loses a disk learns of uncommitted objects from its peers. If too few of those have a shard
//! either, nobody misses the object, and its writer would go on to commit it.

use std::time::Duration;

use cairn_core::{ObjectRef, Principal, Result, WriterId};
use cairn_ledger::{Batch, Command, Slot};
use futures::future::BoxFuture;

use crate::{LedgerService, requests::REPORT_LIFE};

/// A node that hangs may never answer. After this long it counts as silent.
pub const SURVEY_PATIENCE: Duration = Duration::from_secs(2);

/// Asks the nodes whether any of these packs has lost shards, and too few are left on the nodes that answer. A pack of
/// another length than the one named counts as gone.
pub type IsAnyGone = Box<dyn Fn(Vec<ObjectRef>) -> BoxFuture<'static, bool> + Send + Sync>;

impl LedgerService {
    /// The store lies above this service, so the node lends it the means to ask.
    pub fn survey_with(&self, is_any_gone: IsAnyGone) {
        assert!(self.is_any_gone.set(is_any_gone).is_ok(), "a node starts once");
    }

    /// Closes the writer if `command` would commit a pack that may be gone. The ledger then refuses the command, and a backup
    /// makes its pass again (rule 4).
    pub(crate) async fn fence_if_packs_are_gone(&self, peer: Principal, command: &Command) -> Result<()> {
        let (writer, batch) = match command {
            Command::Checkpoint { writer, batch, .. } => (*writer, batch),
            Command::Finish { record, batch, .. } => (record.id.writer(), batch),
            _ => return Ok(()),
        };
        let packs = self.unvouched(writer, batch);
        if let Some(is_any_gone) = self.is_any_gone.get().filter(|_| !packs.is_empty())
            && is_any_gone(packs).await
            // In the caller's name, since a host may close no writer but its own.
            && self.propose(peer, Command::Close(writer)).await?.is_ok()
        {
            tracing::warn!(%writer, "closed a writer, since a pack that it stored has gone with its nodes' disks");
        }
        Ok(())
    }

    /// The new packs of which too few nodes are known to have kept their disks since the writer opened. Mostly none.
    fn unvouched(&self, writer: WriterId, batch: &Batch) -> Vec<ObjectRef> {
        let (ledger, liveness) = (self.replica.read(), self.liveness.lock());
        if ledger.writer(writer).is_none_or(|writer| writer.closed.is_some()) {
            return Vec::new();
        }
        let last_earlier = |node| liveness.recent_report(node, REPORT_LIFE)?.last_earlier_writer;
        let is_vouched =
            |slot: &&Slot| slot.holders().all(|node| last_earlier(node).is_some_and(|last| last < writer));
        // A host is charged by the lengths that it names, so under a quota the nodes confirm those.
        let has_quota = ledger.writer(writer).is_some_and(|writer| ledger.quota_of(writer.owner).is_some());
        let is_unvouched = |pack: &&ObjectRef| {
            ledger
                .map()
                .group(pack.group)
                .is_some_and(|group| group.slots.iter().filter(is_vouched).count() < group.data_shards.into())
        };
        let new = batch.packs.iter().filter(|pack| !ledger.packs().is_live(pack.id));
        new.filter(|pack| has_quota || is_unvouched(pack)).copied().collect()
    }
}
