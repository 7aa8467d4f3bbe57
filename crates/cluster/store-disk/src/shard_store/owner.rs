//! The one queue of a disk's new shards, and its owner. The owner picks a batch, has the log write and sync it and
//! check the volume's name, and then acknowledges. It has a thread only while a batch is due.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Context, Result, error};
use cairn_store_client::ShardHeader;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::{
    ShardStore,
    failures::from_io,
    log::{Append, JOURNALLED_BATCH_BYTES, SHORT_BATCH_BYTES, SyncDue, count_within},
    volume::is_large,
};

/// The longest that a writer's shard waits for others. A writer asks after a node that lags by 700 ms.
pub const LONGEST_LINGER: Duration = Duration::from_millis(250);
const LEISURELY_LINGER: Duration = Duration::from_secs(2);
/// No shard waits longer than this many times the last batch took. So an SSD, which gains nothing, hardly waits.
const LINGER_BATCHES: u32 = 8;
/// With this much waiting, a spinning disk spends four fifths of the batch's time on its bytes.
pub const AMPLE_BYTES: usize = 24 << 20;
/// Batches grow until they take this long. Writers give up on a disk that ends none for two seconds.
pub(super) const BATCH_TIME: Duration = Duration::from_millis(750);
/// The longest that a shard waits in the journal for its volume's sync to begin.
const JOURNAL_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Queue {
    waiting: Vec<Waiter>,
    has_owner: bool,
    last_ticket: u64,
    /// Of the last batch that the disk itself synced.
    last_batch_bytes: u64,
    last_batch_time: Duration,
    sync_timer: Option<cairn_env::Task<()>>,
}

struct Waiter {
    ticket: u64,
    /// Whether it would still wait for others.
    lingers: bool,
    may_journal: bool,
    header: ShardHeader,
    body: Bytes,
    reply: oneshot::Sender<Result<()>>,
}

fn is_due<'a>(mut waiting: impl Iterator<Item = &'a Waiter>) -> bool {
    let mut bytes = 0;
    waiting.any(|waiter| {
        bytes += waiter.body.len();
        !waiter.lingers || bytes >= AMPLE_BYTES
    })
}

impl Queue {
    fn is_due(&self) -> bool {
        is_due(self.waiting.iter())
    }

    /// `None` dismisses the owner.
    fn next_batch(&mut self, most_bytes: u64, has_journal: bool) -> Option<Vec<Waiter>> {
        self.has_owner = self.is_due();
        let bytes = batch_bytes(self.last_batch_bytes, self.last_batch_time).min(most_bytes);
        // One shard that needs the disk's own sync would make the whole batch wait for that, so it stays while it may.
        let may_stay = has_journal && !is_due(self.waiting.iter().filter(|waiter| !waiter.may_journal));
        let bytes = if may_stay { JOURNALLED_BATCH_BYTES } else { bytes };
        let staying = Vec::from_iter(self.waiting.extract_if(.., |waiter| may_stay && !waiter.may_journal));
        let batch = self.has_owner.then(|| pick(&mut self.waiting, |waiter| &waiter.header, bytes));
        self.waiting.splice(..0, staying);
        batch
    }
}

/// What the disk should write in [`BATCH_TIME`], going by its last batch.
fn batch_bytes(last_bytes: u64, last_time: Duration) -> u64 {
    SHORT_BATCH_BYTES.max((last_bytes as f64 * BATCH_TIME.div_duration_f64(last_time)) as u64)
}

/// Takes the next batch out of `waiting`. Small shards go first, since a backup's last steps wait for them one after
/// another. Otherwise the oldest do.
fn pick<T>(waiting: &mut Vec<T>, header: fn(&T) -> &ShardHeader, bytes: u64) -> Vec<T> {
    waiting.sort_by_key(|shard| is_large(header(shard)));
    let count = count_within(waiting.iter().map(header), bytes);
    waiting.drain(..count).collect()
}

impl ShardStore {
    /// Stores a shard in place of any other of its object. It is durable by the time it is listed as sound.
    pub async fn put(self: &Arc<Self>, header: ShardHeader, body: Bytes) -> Result<()> {
        self.put_within(header, body, Duration::ZERO, false).await
    }

    /// The same, but it may wait up to `patience` for other shards to share its sync.
    ///
    /// If it `may_journal`, it may be durable only on the node's SSD at first. That is for new data. A shard that lets an
    /// older one be deleted never depends on the SSD.
    pub async fn put_within(
        self: &Arc<Self>,
        header: ShardHeader,
        body: Bytes,
        patience: Duration,
        may_journal: bool,
    ) -> Result<()> {
        self.enqueue(header, body, patience.min(LONGEST_LINGER), may_journal).await
    }

    /// Like [`Self::put`], for a shard that no writer waits for.
    pub async fn put_at_leisure(self: &Arc<Self>, header: ShardHeader, body: Bytes) -> Result<()> {
        self.enqueue(header, body, LEISURELY_LINGER, false).await
    }

    async fn enqueue(
        self: &Arc<Self>,
        header: ShardHeader,
        body: Bytes,
        patience: Duration,
        may_journal: bool,
    ) -> Result<()> {
        assert_eq!(body.len(), header.body_len(), "the caller has verified {header}");
        let (reply, synced) = oneshot::channel();
        let (ticket, linger) = self.change_queue(|queue| {
            let linger = patience.min(queue.last_batch_time * LINGER_BATCHES);
            queue.last_ticket += 1;
            let (ticket, lingers) = (queue.last_ticket, !linger.is_zero());
            queue.waiting.push(Waiter { ticket, lingers, may_journal, header, body, reply });
            (ticket, linger)
        });
        if !linger.is_zero() {
            // It is a task of its own, since the caller may stop waiting.
            self.env.spawn(self.clone().end_linger(ticket, linger)).detach();
        }
        let stored = synced.await.unwrap_or_else(|_| Err(error!(Unavailable, "the node is stopping")));
        stored.context(|| format!("storing {header}"))
    }

    async fn end_linger(self: Arc<Self>, ticket: u64, linger: Duration) {
        sleep(linger).await;
        self.change_queue(|queue| {
            queue.waiting.iter_mut().filter(|it| it.ticket == ticket).for_each(|it| it.lingers = false);
        });
    }

    /// Starts an owner if the change makes a batch due.
    fn change_queue<T>(self: &Arc<Self>, change: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queue = self.queue.lock();
        let (outcome, needs_owner) = (change(&mut queue), !queue.has_owner && queue.is_due());
        queue.has_owner |= needs_owner;
        drop(queue);
        if needs_owner {
            let began = Instant::now();
            self.blocking(move |shard_store| shard_store.own_queue(began)).detach();
        }
        outcome
    }

    /// What its journal has taken faster than the disk can follow. The next shard would wait for a sync.
    pub fn overdue_bytes(&self) -> u64 {
        self.log.overdue_bytes()
    }

    /// Whether no shard waits or is being written.
    pub fn is_idle(&self) -> bool {
        let queue = self.queue.lock();
        !queue.has_owner && queue.waiting.is_empty()
    }

    /// Call this when the disk is idle. In the background it closes the open volume's file, so that the disk can be
    /// unmounted, and puts the newest shards in a table.
    pub fn rest(self: &Arc<Self>) {
        self.blocking(|shard_store| drop(shard_store.log.rest().then(|| shard_store.log.tidy(0)))).detach();
    }

    /// Closes the open volume's file, and begins nothing new.
    pub fn close(self: &Arc<Self>) {
        self.blocking(|shard_store| shard_store.log.rest()).detach();
    }

    /// A failure has the disk loaded again, which the timer mustn't hold up.
    fn sync_when(self: &Arc<Self>, due: SyncDue) {
        match due {
            SyncDue::No => return,
            SyncDue::Soon => {}
            SyncDue::Now => {
                self.blocking(|shard_store| drop(shard_store.log.keep_up_with_journal())).detach()
            }
        }
        let shard_store = Arc::downgrade(self);
        let timer = self.env.spawn(async move {
            sleep(JOURNAL_TIME).await;
            shard_store.upgrade().inspect(|shard_store| {
                shard_store.blocking(|shard_store| drop(shard_store.log.sync_journalled())).detach()
            });
        });
        // This drops the timer of records that have been synced since.
        self.queue.lock().sync_timer = Some(timer);
    }

    /// Whatever arrives during one sync shares the next.
    fn own_queue(self: &Arc<Self>, mut began: Instant) {
        while let has_journal = self.log.has_journal()
            && let Some(batch) = { self.queue.lock().next_batch(self.log.most_batch_bytes(), has_journal) }
        {
            let may_journal = has_journal && batch.iter().all(|waiter| waiter.may_journal);
            let split = |Waiter { header, body, reply, .. }| (Append { header, body, from: None }, reply);
            let (appends, replies): (Vec<_>, Vec<_>) = batch.into_iter().map(split).unzip();
            let result = self.log.append_with(&appends, may_journal).and_then(|appended| {
                self.sync_when(appended.sync_due);
                if appended.needs_table {
                    // If this fails, the next sweep tries again and reports it.
                    self.blocking(|shard_store| drop(shard_store.log.tidy(0))).detach();
                }
                self.files.remove(&appended.spare_files)
            });
            let time = std::mem::replace(&mut began, Instant::now()).elapsed();
            if !may_journal {
                let mut queue = self.queue.lock();
                queue.last_batch_bytes = appends.iter().map(|append| append.body.len() as u64).sum();
                queue.last_batch_time = time;
            }
            let result = result.map_err(from_io);
            replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
        }
    }
}

#[test]
fn a_batch_takes_small_shards_first_and_then_the_oldest_that_fit() {
    const MB: u32 = 1_000_000;
    let shard = |len: u32| crate::samples::header(1, 0, len as usize);
    let mut waiting = [30 * MB, 10, 25 * MB, 20, 55 * MB].map(shard).to_vec();
    let mut next =
        || Vec::from_iter(pick(&mut waiting, |it| it, SHORT_BATCH_BYTES).iter().map(|it| it.object.len));
    assert_eq!(
        [next(), next(), next(), next()],
        [vec![10, 20, 30 * MB], vec![25 * MB], vec![55 * MB], vec![]]
    );
}

#[test]
fn only_a_disk_that_keeps_up_gets_longer_batches() {
    let after = |millis| batch_bytes(SHORT_BATCH_BYTES, Duration::from_millis(millis)) / SHORT_BATCH_BYTES;
    assert_eq!([250, 750, 3000].map(after), [3, 1, 1]);
}
