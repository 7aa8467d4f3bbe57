//! Telling the ledger: checkpoints, new epochs, and the snapshot.
//!
//! # Rule 3: Checkpoints have their own timer
//!
//! They run even while the source is stalled.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Entry, ErrorKind, ObjectKind, ObjectRef, Result, SnapshotId};
use cairn_format::snapshot::{Details, Private, Public, SnapshotRecord};
use cairn_ledger::{Batch, Command, Figures};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{Options, Shared, reach::EarlyDoubts};
use crate::waits::Wait;

/// A checkpoint comes early once this many entries wait, about 2 MB of them.
const MAX_UNPUBLISHED_ENTRIES: usize = 32_768;
/// The least time between checkpoints that other hosts are waiting for.
const HURRIED_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Checkpoints {
    unpublished: Mutex<Unpublished>,
    /// Held from taking a batch until it is committed, so that the snapshot can't overtake a checkpoint.
    pub(super) turn: tokio::sync::Mutex<()>,
    hurry: Notify,
}

/// Durable packs that no committed segment lists yet.
#[derive(Default)]
struct Unpublished {
    packs: Vec<ObjectRef>,
    entries: Vec<Entry>,
}

impl Checkpoints {
    pub(super) fn note_durable(&self, pack: ObjectRef, entries: impl Iterator<Item = Entry>) {
        let mut unpublished = self.unpublished.lock();
        unpublished.packs.push(pack);
        unpublished.entries.extend(entries);
        if unpublished.entries.len() >= MAX_UNPUBLISHED_ENTRIES {
            self.hurry();
        }
    }

    pub(super) fn has_work(&self) -> bool {
        !self.unpublished.lock().packs.is_empty()
    }

    /// Asks for a checkpoint soon.
    pub(super) fn hurry(&self) {
        self.hurry.notify_one();
    }
}

impl Shared {
    /// Rule 3.
    pub(super) async fn checkpoint_on_timer(self: Arc<Self>) -> Result<()> {
        let interval = self.options.checkpoint_interval.min(Options::MAX_CHECKPOINT_INTERVAL);
        let mut last = Instant::now();
        loop {
            let hurried = timeout(interval.saturating_sub(last.elapsed()), self.checkpoints.hurry.notified())
                .await
                .is_ok();
            if hurried {
                sleep(HURRIED_INTERVAL.min(interval).saturating_sub(last.elapsed())).await;
            }
            last = Instant::now();
            self.checkpoint(interval.min(Duration::from_secs(1))).await?;
            if hurried && !self.can_upload() {
                // What the others wait for may still be on its way.
                self.checkpoints.hurry();
            }
        }
    }

    /// Publishes every durable pack, after waiting up to `patience` for the open one to become so.
    pub(super) async fn checkpoint(self: &Arc<Self>, patience: Duration) -> Result<()> {
        if self.can_upload() {
            let _ = timeout(patience, self.upload_open_pack()).await;
        }
        let _turn = self.checkpoints.turn.lock().await;
        self.publish().await
    }

    /// Commits every durable pack. The caller must have the turn.
    pub(super) async fn publish(&self) -> Result<()> {
        let published = async {
            let (batch, entries) = self.write_delta().await?;
            if !batch.packs.is_empty() {
                self.lease
                    .commit(Command::Checkpoint { writer: self.lease.writer(), batch, acknowledge: None })
                    .await?;
                self.cluster.env.step("backup.checkpointed").await;
            }
            self.remember(&entries, None).await;
            Ok(())
        };
        // The batch is gone if this fails, so the failure must be known before the commit gets its turn.
        published.await.inspect_err(|error: &cairn_core::Error| self.work.fail(error.clone()))
    }

    async fn write_delta(&self) -> Result<(Batch, Vec<Entry>)> {
        let Unpublished { packs, entries } = std::mem::take(&mut *self.checkpoints.unpublished.lock());
        let mut segments = Vec::new();
        for part in entries.chunks(4 * MAX_UNPUBLISHED_ENTRIES) {
            segments.push(cairn_index::write_delta(&self.objects, part.to_vec()).await?);
            self.cluster.env.step("backup.segment_stored").await;
        }
        Ok((Batch { packs, segments }, entries))
    }

    /// Only committed packs enter the cache, so it never offers one that might yet be garbage.
    async fn remember(&self, committed: &[Entry], snapshot: Option<SnapshotId>) {
        let epoch = self.reuse.lock().epoch();
        let copies = committed.iter().map(|entry| (entry.chunk, entry.place.pack.id));
        self.cache.note(epoch, copies.clone());
        self.give_receipts(copies.filter(|_| snapshot.is_none()));
        self.cache.save(snapshot).await;
    }

    /// Rule 10. It waits for no upload, so a slow backup doesn't hold up collection. It also ends the session
    /// when the lease is lost.
    pub(super) async fn follow_epochs(self: Arc<Self>) -> Result<()> {
        loop {
            let current = self.reuse.lock().epoch();
            let epoch = self.lease.epoch_after(current).await?;
            let acknowledge = Some(self.reuse.lock().move_to(epoch));
            // No round waits for a dry run, so the packs that it has found may be gone.
            if self.options.dry_run {
                continue;
            }
            let writer = self.lease.writer();
            self.lease.commit(Command::Checkpoint { writer, batch: Batch::default(), acknowledge }).await?;
        }
    }

    /// Every chunk must be durable by now.
    pub(super) async fn finish(
        &self,
        details: &Details,
        public: &Public,
        private: &Private,
        figures: impl Fn() -> Option<Figures>,
    ) -> Result<SnapshotId> {
        let (stopwatch, committing) = (&self.options.stopwatch, self.begin(Wait::Commit));
        let _turn = stopwatch.time(Wait::Checkpoints, self.checkpoints.turn.lock()).await;
        let opened = self.lease.opened();
        let snapshot = SnapshotRecord::seal_in(
            &self.keys,
            self.options.source,
            opened.writer,
            opened.host.clone(),
            self.options.intent.date.unwrap_or(opened.time),
            details,
        )
        .with_additions(&self.keys, details, public, private);
        snapshot.check_readable(&self.keys, 0)?;
        let encoded = Bytes::from(snapshot.encode());
        let put_record =
            self.objects.put(ObjectKind::SnapshotRecord, encoded.len(), |_| vec![encoded.clone()]);
        let storing = futures::future::try_join(self.write_delta(), put_record);
        let storing = stopwatch.time(Wait::Record, storing);
        let both = futures::future::try_join(storing, EarlyDoubts::ask(&self.cluster.ledger));
        let (((batch, entries), record), early) = self.work.unless_failed(both).await?;
        self.cluster.env.step("backup.record_stored").await;
        let (mut checked_loss, mut refused_at, mut held_reliance) =
            (opened.last_loss, None, Some(self.reliance()));
        let mut is_calm = early.if_fresh().is_some_and(|doubts| doubts.groups.is_empty());
        loop {
            if !std::mem::take(&mut is_calm) {
                self.work.unless_failed(self.await_readable(&batch.packs)).await?;
            }
            // Only the ledger's answer counts from here: a heartbeat can't tell a finished writer from an
            // evicted one.
            let (batch, snapshot, reliance) = (batch.clone(), snapshot.clone(), held_reliance.clone());
            // Both are from level 3.
            let figures = reliance.as_ref().and_then(|_| figures());
            match self
                .lease
                .commit(Command::Finish {
                    batch,
                    snapshot,
                    record,
                    checked_loss,
                    bytes: details.bytes,
                    reliance,
                    figures,
                })
                .await
            {
                // A second refusal without a further loss has another cause.
                Err(error) if error.is(ErrorKind::Stale) => {
                    let clearance = self.work.unless_failed(self.check_losses()).await?;
                    checked_loss = clearance.loss;
                    if let Some(reliance) = &mut held_reliance {
                        reliance.trusts_parent =
                            clearance.rests_on_verdict && self.trusted_parent().is_some();
                    }
                    if refused_at.replace(checked_loss) == Some(checked_loss) {
                        return Err(error);
                    }
                }
                Err(error) => return Err(error),
                Ok(()) => break,
            };
        }
        self.lease.note_ended();
        self.cluster.env.step("backup.finished").await;
        drop(committing);
        stopwatch.time(Wait::Cache, self.remember(&entries, Some(snapshot.id()))).await;
        Ok(snapshot.id())
    }
}
