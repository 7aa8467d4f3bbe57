//! Carrying out one job, as a writer of its own. If it dies, the writer is evicted and its outputs are swept.

use std::time::Duration;

use cairn_core::{Entry, IdRange, Result, SegmentRef, ensure};
use cairn_ledger::{Command, Replica, Role};
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;
use tokio::time::timeout;

use super::Job;
use crate::read::{Segments, is_read_whole};

/// A replica that takes longer to show the job's own writer is cut off, so another node should have the job.
const REPLICA_PATIENCE: Duration = Duration::from_secs(5);
/// A sample this large tells a share of dead entries to within about 1.5 points.
const SAMPLE_ENTRIES: u32 = 1024;
/// A segment is rewritten once one entry in this many is dead. That is the most space that they waste.
const DEAD_SHARE: usize = 16;
/// Checking this many entries holds the ledger's lock for under a millisecond.
const ENTRIES_PER_LOCK: usize = 2048;

pub(super) struct Worker<'a> {
    pub segments: &'a Segments,
    pub replica: &'a Replica,
    pub writer: ObjectWriter,
}

impl<'a> Worker<'a> {
    pub async fn run(segments: &'a Segments, replica: &'a Replica, job: Job) -> Result<()> {
        let lease = Lease::open(&segments.ledger, Role::Maintenance).await?;
        segments.env.step("consolidate.opened").await;
        // From here the replica knows every pack of the inputs, so one that isn't live has been retired.
        let reached = timeout(REPLICA_PATIENCE, replica.reach(lease.opened().position)).await;
        ensure!(reached.is_ok(), Unavailable, "this node lags behind the ledger");
        let is_listed = |input| replica.read().segments().get(input).is_some();
        ensure!(
            matches!(job, Job::Reindex(_)) || job.inputs().all(is_listed),
            Stale,
            "another consolidation has replaced some of these segments"
        );
        let worker = Self { segments, replica, writer: ObjectWriter::new(&segments.objects, &lease, None) };
        match job {
            Job::Merge { inputs, range, bits } => worker.merge(inputs, range, bits).await?,
            Job::Purge(inputs) => worker.purge(inputs).await?,
            Job::Rebuild(inputs) => worker.rebuild(inputs).await?,
            Job::Reindex(packs) => worker.reindex(packs).await?,
        }
        lease.close().await
    }

    pub async fn swap(&self, inputs: &[SegmentRef], outputs: Vec<SegmentRef>) -> Result<()> {
        self.segments.env.step("consolidate.written").await;
        let (lease, inputs) = (self.writer.lease(), inputs.iter().map(|input| input.object.id).collect());
        lease.ledger().submit(Command::Swap { writer: lease.writer(), inputs, outputs }).await?;
        self.segments.env.step("consolidate.swapped").await;
        Ok(())
    }

    async fn purge(&self, inputs: Vec<SegmentRef>) -> Result<()> {
        let mut outcome = Ok(());
        for segment in inputs {
            outcome = outcome.and(self.purge_if_due(segment).await);
        }
        outcome
    }

    async fn purge_if_due(&self, segment: SegmentRef) -> Result<()> {
        let mut sample = self.sample(&segment).await?;
        let (sampled, dead) = (sample.len(), remove_dead(self.replica, &mut sample).len());
        if dead > 0 && (dead * DEAD_SHARE >= sampled || sampled == segment.entries as usize) {
            self.merge(vec![segment], segment.range, segment.range.bits).await?;
        }
        Ok(())
    }

    /// Ids are hashes, so any narrow range of them is a fair sample of the packs.
    async fn sample(&self, segment: &SegmentRef) -> Result<Vec<Entry>> {
        if is_read_whole(segment) {
            return self.segments.read_whole(&[*segment]).await.remove(0);
        }
        let narrower = (segment.entries / SAMPLE_ENTRIES).max(1).ilog2() as u8;
        let mut parts = segment.range.split((segment.range.bits + narrower).min(IdRange::MAX_BITS));
        let header = self.segments.read_header(segment).await?;
        self.segments.read_range(segment, &header, parts.next().expect("a range has parts")).await
    }
}

/// Takes out the entries whose packs aren't live, and returns them.
pub(super) fn remove_dead(replica: &Replica, entries: &mut Vec<Entry>) -> Vec<Entry> {
    let mut is_dead = Vec::with_capacity(entries.len());
    for entries in entries.chunks(ENTRIES_PER_LOCK) {
        let ledger = replica.read();
        is_dead.extend(entries.iter().map(|entry| !ledger.packs().is_live(entry.place.pack.id)));
    }
    let mut is_dead = is_dead.into_iter();
    entries.extract_if(.., |_| is_dead.next() == Some(true)).collect()
}
