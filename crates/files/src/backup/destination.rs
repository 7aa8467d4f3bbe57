//! What a pass needs of the store. A pass runs on threads of its own, so these calls block.

use std::time::Duration;

use cairn_client::{ChunkReader, Cluster, Offer, Session};
use cairn_core::{ErrorKind, Result};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// Without the parent's trees a backup only has to read its files again, so it waits little for them.
const PARENT_PATIENCE: Duration = Duration::from_secs(3);

pub trait Destination: Sync {
    /// See [`Session::store`].
    fn store(&self, offers: Vec<Offer>) -> Result<()>;
    /// Takes what a thread has left when it ends.
    fn store_last(&self, offers: Vec<Offer>) -> Result<()> {
        self.store(offers)
    }
    /// See [`Session::holds`].
    fn holds(&self, chunks: &[ChunkRef]) -> Result<Vec<bool>>;
    /// Those of the parent's tree chunks that can be read.
    fn fetch(&self, references: &[ChunkRef]) -> Vec<Chunk>;
}

pub struct Remote {
    pub session: Session,
    keys: HostKeys,
    reader: ChunkReader,
    runtime: Handle,
    last_batch: Mutex<Vec<Offer>>,
}

impl Remote {
    pub fn new(cluster: &Cluster, keys: HostKeys, session: Session) -> Self {
        let reader = ChunkReader::with_patience(cluster, session.lease().opened().position, PARENT_PATIENCE);
        Self { session, keys, reader, runtime: Handle::current(), last_batch: Mutex::default() }
    }

    /// Must follow the pass. A small backup has no other batch, and so the session's disk work finds the
    /// pass's thread free and needs no second one.
    pub async fn store_last_batch(&self) -> Result<()> {
        let offers = std::mem::take(&mut *self.last_batch.lock());
        self.session.store(offers).await
    }
}

impl Destination for Remote {
    fn store(&self, offers: Vec<Offer>) -> Result<()> {
        self.runtime.block_on(self.session.store(offers))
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
        self.runtime.block_on(self.session.holds(chunks))
    }

    fn fetch(&self, references: &[ChunkRef]) -> Vec<Chunk> {
        let reads = self.runtime.block_on(self.reader.read(&self.keys, references)).unwrap_or_default();
        for (reference, read) in references.iter().zip(&reads) {
            // The pass may well build the same node again, and the index doesn't know that it is gone.
            if read.as_ref().is_err_and(|error| !error.is(ErrorKind::Unavailable)) {
                self.session.distrust(reference.id);
            }
        }
        reads.into_iter().flatten().collect()
    }
}
