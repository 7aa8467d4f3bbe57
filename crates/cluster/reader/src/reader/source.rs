//! Where a reader finds chunks.

use std::sync::Arc;

use cairn_core::{ChunkId, Level, ObjectRef, Place, Result};
use cairn_store_client::{Ranges, Scattered};
use futures::future::BoxFuture;

use crate::Cluster;

/// A store of packs other than a cluster, such as a mirror. It does its own retrying.
pub trait ChunkSource: Send + Sync {
    /// A likely copy of each chunk, or several.
    fn locate<'a>(&'a self, ids: &'a [ChunkId]) -> BoxFuture<'a, Result<Vec<Vec<Place>>>>;

    fn read<'a>(&'a self, pack: ObjectRef, ranges: &'a Ranges) -> BoxFuture<'a, Result<Scattered>>;

    /// Every copy that there is now, best first. It is asked once the likely ones have failed.
    fn locate_all<'a>(&'a self, ids: &'a [ChunkId]) -> BoxFuture<'a, Result<Vec<Vec<Place>>>>;

    /// The level that hosts were allowed to write.
    fn client_level(&self) -> Level;
}

pub(super) enum Source {
    Cluster(Box<Cluster>),
    Other(Arc<dyn ChunkSource>),
}
