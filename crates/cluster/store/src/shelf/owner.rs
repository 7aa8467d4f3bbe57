//! The one queue of a disk's new shards, and its owner. The owner picks a batch, has the log write and sync it and
//! check the volume's name, and then acknowledges. It has a thread only while shards wait.

use std::sync::Arc;

use bytes::Bytes;
use cairn_core::{Context, Result, error};
use tokio::sync::oneshot;

use super::{
    Shelf, from_io,
    log::{Append, BATCH_BYTES, count_within},
    volume::is_large,
};
use crate::ShardHeader;

#[derive(Default)]
pub struct Queue {
    waiting: Vec<Waiter>,
    has_owner: bool,
}

struct Waiter {
    header: ShardHeader,
    body: Bytes,
    reply: oneshot::Sender<Result<()>>,
}

impl Queue {
    /// Says whether an owner must be started.
    fn push(&mut self, waiter: Waiter) -> bool {
        self.waiting.push(waiter);
        !std::mem::replace(&mut self.has_owner, true)
    }

    /// `None` dismisses the owner.
    fn next_batch(&mut self) -> Option<Vec<Waiter>> {
        let batch = pick(&mut self.waiting, |waiter| &waiter.header);
        self.has_owner = !batch.is_empty();
        self.has_owner.then_some(batch)
    }
}

/// Takes the next batch out of `waiting`. Small shards go first, since a backup's last steps wait for them one after
/// another. Otherwise the oldest do.
fn pick<T>(waiting: &mut Vec<T>, header: fn(&T) -> &ShardHeader) -> Vec<T> {
    waiting.sort_by_key(|shard| is_large(header(shard)));
    let count = count_within(waiting.iter().map(header), BATCH_BYTES);
    waiting.drain(..count).collect()
}

impl Shelf {
    /// Stores a shard in place of any other of its object. It is durable by the time it is listed as sound.
    pub async fn put(self: &Arc<Self>, header: ShardHeader, body: Bytes) -> Result<()> {
        assert_eq!(body.len(), header.body_len(), "the caller has verified {header}");
        let (reply, synced) = oneshot::channel();
        let needs_owner = self.queue.lock().push(Waiter { header, body, reply });
        if needs_owner {
            self.blocking(Self::own_queue).detach();
        }
        let stored = synced.await.unwrap_or_else(|_| Err(error!(Unavailable, "the node is stopping")));
        stored.context(|| format!("storing {header}"))
    }

    /// Whether no shard waits or is being written.
    pub fn is_idle(&self) -> bool {
        !self.queue.lock().has_owner
    }

    /// Call this when the disk is idle. In the background it closes the open volume's file, so that the disk can be
    /// unmounted, and puts the newest shards in a table. A scan takes a shard with one rotten block for a torn write, and
    /// drops its sound blocks too.
    pub fn rest(self: &Arc<Self>) {
        self.blocking(|shelf| drop(shelf.log.rest().then(|| shelf.log.tidy()))).detach();
    }

    /// Closes the open volume's file, and begins nothing new.
    pub fn close(self: &Arc<Self>) {
        self.blocking(|shelf| shelf.log.rest()).detach();
    }

    /// Whatever arrives during one sync shares the next.
    fn own_queue(self: &Arc<Self>) {
        while let Some(batch) = { self.queue.lock().next_batch() } {
            let split = |Waiter { header, body, reply }| (Append { header, body, from: None }, reply);
            let (appends, replies): (Vec<_>, Vec<_>) = batch.into_iter().map(split).unzip();
            let result = self.log.append(&appends).and_then(|appended| {
                if appended.needs_table {
                    // If this fails, the next sweep tries again and reports it.
                    self.blocking(|shelf| drop(shelf.log.tidy())).detach();
                }
                self.files.remove(&appended.spare_files)
            });
            let result = result.map_err(from_io);
            replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
        }
    }
}

#[test]
fn a_batch_takes_small_shards_first_and_then_the_oldest_that_fit() {
    const MB: u32 = 1_000_000;
    let shard = |len: u32| crate::shard::tests::header(1, 0, len as usize);
    let mut waiting = [30 * MB, 10, 25 * MB, 20, 55 * MB].map(shard).to_vec();
    let mut next = || Vec::from_iter(pick(&mut waiting, |it| it).iter().map(|it| it.object.len));
    assert_eq!(
        [next(), next(), next(), next()],
        [vec![10, 20, 30 * MB], vec![25 * MB], vec![55 * MB], vec![]]
    );
}
