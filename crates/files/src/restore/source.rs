//! Where a restore gets content from. Tests that explore the schedules of its threads put in their own.

use bytes::Bytes;
use cairn_core::Result;
use cairn_env::Env;
use cairn_format::chunk::{Chunk, ChunkRef};
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};

use crate::{
    read::{Depth, SnapshotPath, Step, Tree, Walk},
    tree::Entry,
};

/// A shorter chunk is copied out of its read, whose gaps may be as long as it is.
const SHORT_CHUNK_BYTES: usize = 16 << 10;

pub type Steps = BoxStream<'static, Result<Step>>;

pub trait Source: Send + Sync + 'static {
    fn env(&self) -> &Env;
    /// The file's entry, and its pieces.
    fn steps_of(&self, file: Entry) -> Steps;
    /// The stored form of each chunk.
    fn fetch(&self, chunks: &[ChunkRef]) -> impl Future<Output = Result<Vec<Result<Bytes>>>> + Send;
    /// Decodes and verifies. It runs on the thread that writes, so that content waits compressed and is written from
    /// the core's cache.
    fn open(&self, chunk: ChunkRef, stored: &[u8]) -> Result<Chunk>;
}

pub fn steps(walk: Walk) -> Steps {
    stream::try_unfold(walk, |mut walk| async { Ok(walk.next().await?.map(|step| (step, walk))) }).boxed()
}

impl Source for Tree {
    fn env(&self) -> &Env {
        &self.env
    }

    fn steps_of(&self, file: Entry) -> Steps {
        steps(Walk::from_entry(self, SnapshotPath::root(), file, Depth::Content))
    }

    async fn fetch(&self, chunks: &[ChunkRef]) -> Result<Vec<Result<Bytes>>> {
        let ids: Vec<_> = chunks.iter().map(|chunk| chunk.id).collect();
        let keep = |_, stored: Bytes| {
            Ok(if stored.len() < SHORT_CHUNK_BYTES { stored.to_vec().into() } else { stored })
        };
        self.reader.read_with(&ids, keep).await
    }

    /// In the rare case of a bad copy, this blocks while the reader tries the others.
    fn open(&self, chunk: ChunkRef, stored: &[u8]) -> Result<Chunk> {
        Chunk::open(&self.keys, &chunk, stored).or_else(|_| {
            let (reader, keys) = (self.reader.clone(), self.keys);
            futures::executor::block_on(self.env.spawn(async move { reader.read_one(&keys, chunk).await }))
        })
    }
}
