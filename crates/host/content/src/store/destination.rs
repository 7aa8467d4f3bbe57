//! What a pass needs of the store. A pass runs on threads of its own, so these calls block.

use std::sync::Arc;

use cairn_client::{Offer, passes::Attempt};
use cairn_core::{ObjectId, Result};
use cairn_format::chunk::{Chunk, ChunkRef};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::report::Observer;

pub trait Destination: Sync {
    /// See [`cairn_client::Session::store`].
    fn store(&self, offers: Vec<Offer>) -> Result<()>;
    /// Takes what a thread has left when it ends.
    fn store_last(&self, offers: Vec<Offer>) -> Result<()> {
        self.store(offers)
    }
    /// See [`cairn_client::Session::holds`].
    fn holds(&self, chunks: &[ChunkRef]) -> Result<Vec<bool>>;
    /// See [`cairn_client::Session::locate`].
    fn locate(&self, chunks: &[ChunkRef]) -> Result<Vec<Option<ObjectId>>>;
    /// Those of the parent's tree chunks that can be read.
    fn fetch(&self, references: &[ChunkRef]) -> Vec<Chunk>;
}

pub struct Remote {
    attempt: Arc<Attempt>,
    observer: Arc<dyn Observer>,
    runtime: Handle,
    last_batch: Mutex<Vec<Offer>>,
}

impl Remote {
    pub fn new(attempt: Arc<Attempt>, observer: Arc<dyn Observer>) -> Self {
        Self { attempt, observer, runtime: Handle::current(), last_batch: Mutex::default() }
    }

    fn wait_for<T>(&self, work: impl Future<Output = T>) -> T {
        let _waiting = self.observer.counters().gauges.for_nodes.join();
        self.runtime.block_on(work)
    }

    /// Must follow the pass. A small backup has no other batch, and so the session's disk work finds the
    /// pass's thread free and needs no second one.
    pub async fn store_last_batch(&self) -> Result<()> {
        let offers = std::mem::take(&mut *self.last_batch.lock());
        self.attempt.session.store(offers).await
    }
}

impl Destination for Remote {
    fn store(&self, offers: Vec<Offer>) -> Result<()> {
        self.wait_for(self.attempt.session.store(offers))
    }

    fn store_last(&self, offers: Vec<Offer>) -> Result<()> {
        let mut last_batch = self.last_batch.lock();
        if !last_batch.is_empty() {
            drop(last_batch);
            return self.store(offers);
        }
        *last_batch = offers;
        Ok(())
    }

    fn holds(&self, chunks: &[ChunkRef]) -> Result<Vec<bool>> {
        self.wait_for(self.attempt.session.holds(chunks))
    }

    fn locate(&self, chunks: &[ChunkRef]) -> Result<Vec<Option<ObjectId>>> {
        self.wait_for(self.attempt.session.locate(chunks))
    }

    fn fetch(&self, references: &[ChunkRef]) -> Vec<Chunk> {
        self.wait_for(self.attempt.fetch(references))
    }
}
