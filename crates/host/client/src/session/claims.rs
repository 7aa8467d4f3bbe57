//! Chunks put off because another host has claimed them. A claim is never "present": each is looked up again
//! until it is held, or is uploaded after all.

use std::{sync::Arc, time::Duration};

use cairn_core::{Result, error};
use cairn_format::chunk::Chunk;
use cairn_index::LONGEST_CLAIM;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore},
    time::Instant,
};

use super::{
    Nature, Origin, Shared,
    dedup::{Errand, Found, Verdict},
    verify::Met,
    work::Unfinished,
};

/// About 7 MB of bookkeeping, for 4 GB of content. Past this, claims are ignored.
const MAX_PUT_OFF: usize = 65_536;
/// How long to wait while no claim at all is honoured. It outlasts any claim that isn't renewed: a server passes
/// that to one waiter, whereas all of them lose patience together, and would swamp a cluster that is only slow.
const PATIENCE: Duration = LONGEST_CLAIM.saturating_add(Duration::from_secs(5));
const BACKOFF: cairn_env::Backoff =
    cairn_env::Backoff::new(Duration::from_millis(10), Duration::from_millis(400));
/// Lookups for one request, and chunks read again in one go.
const LOOKUP_BATCH: usize = 4096;
const REREAD_BATCH: usize = 32;
/// The next poll doesn't wait for busy disks to verify what the last one found.
const POLLS_VERIFIED_AT_ONCE: usize = 8;

#[derive(Default)]
pub(super) struct Claims {
    queue: Mutex<Queue>,
    arrived: Notify,
    /// Each flush that is under way holds a clone.
    flushes: Arc<()>,
}

#[derive(Default)]
struct Queue {
    arrivals: Vec<PutOff>,
    /// How many the resolver has taken and not yet resolved.
    waiting: usize,
}

impl Claims {
    /// The source has nothing more to offer until the result is dropped.
    pub(super) fn note_flush(&self) -> Arc<()> {
        self.flushes.clone()
    }

    pub(super) fn any_put_off(&self) -> bool {
        self.queue.lock().waiting > 0
    }
}

#[derive(Clone)]
struct PutOff {
    chunk: Met,
    len: usize,
    unfinished: Arc<Unfinished>,
}

impl Shared {
    /// Returns the chunks that there is no room to put off.
    pub(super) fn put_off(&self, chunks: Vec<(Chunk, Origin)>) -> Vec<Chunk> {
        let mut queue = self.claims.queue.lock();
        if chunks.is_empty() || queue.arrivals.len() + queue.waiting + chunks.len() > MAX_PUT_OFF {
            return chunks.into_iter().map(|(chunk, _)| chunk).collect();
        }
        let unfinished = self.work.begin();
        queue.arrivals.extend(chunks.into_iter().map(|(chunk, origin)| PutOff {
            chunk: Met::InSource { reference: chunk.reference, len: chunk.content.len(), origin },
            len: chunk.content.len(),
            unfinished: unfinished.clone(),
        }));
        self.claims.arrived.notify_one();
        Vec::new()
    }

    /// Publishes our chunks early when another host waits for them. The lease's heartbeats bring that news, and keep our
    /// claims in force.
    pub(super) async fn keep_claims(self: Arc<Self>) -> Result<()> {
        // A slow second server mustn't keep us from hearing the next heartbeat.
        let mut sharing = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = sharing.next() => {}
                () = self.lease.until_contended() => {
                    self.publish_soon();
                    if sharing.is_empty() {
                        sharing.push(self.cluster.index.note_contended(self.lease.writer()));
                    }
                }
            }
        }
    }

    fn publish_soon(&self) {
        if self.packer.has_work() || self.checkpoints.has_work() {
            self.checkpoints.hurry();
        }
    }

    pub(super) async fn resolve_claims(self: Arc<Self>) -> Result<()> {
        let (mut waiting, turns) = (Vec::<PutOff>::new(), Arc::new(Semaphore::new(POLLS_VERIFIED_AT_ONCE)));
        let (mut backoff, mut last_progress) = (BACKOFF, Instant::now());
        loop {
            if waiting.is_empty() {
                self.claims.arrived.notified().await;
                (backoff, last_progress) = (BACKOFF, Instant::now());
            }
            // The hosts that we wait for may be waiting for us. While the source goes on, its lookups say so, and closing
            // packs on a guess would only make them small.
            if Arc::strong_count(&self.claims.flushes) > 1 {
                self.checkpoints.hurry();
            }
            backoff.wait().await;
            {
                let mut queue = self.claims.queue.lock();
                waiting.append(&mut queue.arrivals);
                queue.waiting = waiting.len();
            }
            let mut answered = Vec::new();
            while !waiting.is_empty() {
                let batch = Vec::from_iter(waiting.drain(..waiting.len().min(LOOKUP_BATCH)));
                let ids = batch.iter().map(|put_off| put_off.chunk.reference().id).collect();
                answered.push((batch, self.find(ids, Errand::Poll).await?));
            }
            if answered.iter().flat_map(|(_, found)| &found.verdicts).any(|&it| it != Verdict::Claimed) {
                last_progress = Instant::now();
            }
            let patient = last_progress.elapsed() < PATIENCE;
            if !patient {
                tracing::info!("no longer waiting for other hosts' claims");
            }
            for (batch, found) in answered {
                let is_awaited = |&(_, &verdict): &(_, &Verdict)| patient && verdict == Verdict::Claimed;
                let awaited = batch.iter().zip(&found.verdicts).filter(is_awaited);
                let count = waiting.len();
                waiting.extend(awaited.map(|(put_off, _)| put_off.clone()));
                if waiting.len() - count < batch.len() {
                    let turn = turns.clone().acquire_owned().await;
                    let settling = self.clone().settle(batch, found, patient);
                    self.work.start(async move {
                        let _turn = turn;
                        settling.await;
                        Ok(())
                    });
                }
            }
            self.claims.queue.lock().waiting = waiting.len();
        }
    }

    /// Verifies the copies that a poll has found, and uploads the chunks that have neither a good one nor a claim worth awaiting.
    async fn settle(self: Arc<Self>, batch: Vec<PutOff>, found: Found, patient: bool) {
        let chunks = Vec::from_iter(batch.iter().map(|put_off| put_off.chunk.clone()));
        let verdicts = self.verify(&chunks, found).await;
        let is_ours = |verdict| verdict == Verdict::Missing || verdict == Verdict::Claimed && !patient;
        let ours =
            batch.into_iter().zip(verdicts).filter_map(|(chunk, verdict)| is_ours(verdict).then_some(chunk));
        let mut ours = Vec::from_iter(ours).into_iter().peekable();
        while ours.peek().is_some() {
            self.upload_after_all(ours.by_ref().take(REREAD_BATCH).collect()).await;
        }
    }

    async fn upload_after_all(self: &Arc<Self>, chunks: Vec<PutOff>) {
        let memory = self.content.window.take(chunks.iter().map(|chunk| chunk.len).sum()).await;
        let (shared, keys) = (self.clone(), self.keys);
        self.work.start(async move {
            let reread = move |PutOff { chunk, unfinished, .. }| {
                // This task now stands for the chunk.
                drop(unfinished);
                chunk.load(&keys).map(|chunk| (chunk, Nature::default()))
            };
            let chunks = shared
                .cluster
                .env
                .blocking(move || chunks.into_iter().map(reread).collect::<Option<_>>())
                .await;
            let chunks = chunks
                .ok_or_else(|| error!(Stale, "a file changed while another host had claimed its content"))?;
            shared.pack(chunks).await?;
            drop(memory);
            Ok(())
        });
    }
}
