//! Where a restore gets content from. Tests that explore the schedules of its threads put in their own.

use std::sync::Arc;

use bytes::Bytes;
use cairn_core::Result;
use cairn_env::{Disk, Env};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
    tree::Entry,
};
use cairn_snapshot::read::{Depth, SnapshotPath, Step, Tree, Walk};
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};

use super::{plan::Batch, regroup::regroup};

pub type Steps = BoxStream<'static, Result<Step>>;

pub type Batches = BoxStream<'static, Result<Batch>>;
/// Batches, each with the stored form of its chunks.
pub type Fetched = BoxStream<'static, Result<(Batch, Vec<Result<Bytes>>)>>;

pub trait Source: Send + Sync + 'static {
    fn env(&self) -> &Env;
    fn keys(&self) -> &HostKeys;
    /// The file's entry, and its pieces.
    fn steps_of(&self, file: Entry) -> Steps;
    /// It keeps the order of the batches, but may move writes and closings to further ones that it adds.
    fn fetch(&self, batches: Batches) -> Fetched;
    /// Decodes and verifies. It runs on the thread that writes, so that content waits compressed and is written from
    /// the core's cache.
    fn open(&self, chunk: ChunkRef, stored: &[u8]) -> Result<Chunk>;
    /// Blocks. It serves the rare chunk that wasn't fetched with its batch.
    fn read_late(&self, chunk: ChunkRef) -> Result<Chunk>;
}

pub fn steps(walk: Walk) -> Steps {
    stream::try_unfold(walk, |mut walk| async { Ok(walk.next().await?.map(|step| (step, walk))) }).boxed()
}

pub struct Store {
    pub tree: Tree,
    pub scratch: Arc<dyn Disk>,
}

impl Source for Store {
    fn env(&self) -> &Env {
        &self.tree.env
    }

    fn keys(&self) -> &HostKeys {
        &self.tree.keys
    }

    fn steps_of(&self, file: Entry) -> Steps {
        steps(Walk::from_entry(&self.tree, SnapshotPath::root(), file, Depth::Content))
    }

    fn fetch(&self, batches: Batches) -> Fetched {
        let Tree { reader, env, .. } = &self.tree;
        // What is held back comes out of the window, which files in the order of their packs have less use for.
        let most_held_bytes = reader.window_bytes() as usize * 3 / 8;
        reader.read_located_ahead(regroup(
            env.clone(),
            reader.locate_ahead(batches),
            self.scratch.clone(),
            most_held_bytes,
        ))
    }

    fn open(&self, chunk: ChunkRef, stored: &[u8]) -> Result<Chunk> {
        self.tree.open(chunk, stored)
    }

    fn read_late(&self, chunk: ChunkRef) -> Result<Chunk> {
        self.tree.read_late(chunk)
    }
}
