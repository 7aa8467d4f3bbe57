//! What a pass needs of the store. A pass runs on threads of its own, so these calls block.

use std::time::Duration;

use cairn_client::{ChunkReader, Cluster, Offer, Session};
use cairn_core::Result;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
};
use tokio::runtime::Handle;

/// Without the parent's trees a backup only has to read its files again, so it waits little for them.
const PARENT_PATIENCE: Duration = Duration::from_secs(3);

pub trait Destination: Sync {
    /// See [`Session::store`].
    fn store(&self, offers: Vec<Offer>) -> Result<()>;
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
}

impl Remote {
    pub fn new(cluster: &Cluster, keys: HostKeys, session: Session) -> Self {
        let reader = ChunkReader::with_patience(cluster, session.lease().opened().position, PARENT_PATIENCE);
        Self { session, keys, reader, runtime: Handle::current() }
    }
}

impl Destination for Remote {
    fn store(&self, offers: Vec<Offer>) -> Result<()> {
        self.runtime.block_on(self.session.store(offers))
    }

    fn holds(&self, chunks: &[ChunkRef]) -> Result<Vec<bool>> {
        self.runtime.block_on(self.session.holds(chunks))
    }

    fn fetch(&self, references: &[ChunkRef]) -> Vec<Chunk> {
        let chunks = self.runtime.block_on(self.reader.read(&self.keys, references));
        chunks.into_iter().flatten().flatten().collect()
    }
}
