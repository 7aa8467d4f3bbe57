//! Reading from a closed pack. A tree lists its children in the clear, so a pack of trees shows the shapes of a host's
//! folders. Nodes therefore serve its shards only to the host that wrote it. Any other caller asks one node for the very
//! chunks that it can name, and a tree's id is known only to those who may read it. See `journal/closed-packs.md`.
//!
//! # Rule 45: Trees lie in closed packs
//!
//! This holds for every tree that is written from level 5 on. Collection rewrites the older packs that hold one.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{ChunkId, Entry, ErrorKind, ObjectRef, Place, Position, Principal, Result, ensure};
use cairn_env::{Router, rpc};
use cairn_store_client::{MAX_OBJECT_BYTES, Objects, Scattered};
use serde::{Deserialize, Serialize};

use crate::Cluster;

/// A second node is asked if nothing has arrived for this long.
const NODE_PATIENCE: Duration = Duration::from_secs(1);

/// Has a node read chunks of one pack, if the index places them there. The reply's bulk holds them back to back.
#[derive(Serialize, Deserialize)]
pub struct ReadByName {
    pack: ObjectRef,
    /// Each with its offset and length.
    chunks: Vec<(ChunkId, u32, u32)>,
    position: Position,
    /// Asks for all that [`Objects::read_variants`] gives for the only chunk.
    wants_variants: bool,
}
rpc!(ReadByName, "store.read_by_name", Readers, Result<()>);

impl ReadByName {
    fn new(entries: &[Entry], position: Position, wants_variants: bool) -> Self {
        let chunks = entries.iter().map(|Entry { chunk, place }| (*chunk, place.offset, place.len)).collect();
        Self { pack: entries[0].place.pack, chunks, position, wants_variants }
    }

    fn places(&self) -> impl Iterator<Item = Place> {
        self.chunks.iter().map(|&(_, offset, len)| Place { pack: self.pack, offset, len })
    }

    fn bytes(&self) -> u64 {
        self.places().map(|place| u64::from(place.len)).sum()
    }

    async fn send(&self, cluster: &Cluster) -> Result<Bytes> {
        let ask = |to| async move {
            let (read, bulk) = cluster.env.call_bulk(&to, self, Bytes::new()).await?;
            let (len, wanted) = (bulk.len() as u64, self.bytes());
            let fits = len == wanted || self.wants_variants && len.is_multiple_of(wanted);
            ensure!(read.is_err() || fits, Unavailable, "a node's answer doesn't fit the request");
            Ok(read.map(|()| bulk))
        };
        cluster.objects.ask_a_holder(self.pack, NODE_PATIENCE, true, "read", ask).await?
    }
}

/// `entries` lie in one pack, and there is at least one.
pub(crate) async fn read(cluster: &Cluster, entries: &[Entry], position: Position) -> Result<Scattered> {
    let request = ReadByName::new(entries, position, false);
    let mut bulk = request.send(cluster).await?;
    Ok(request.places().map(|place| (place.offset, bulk.split_to(place.len as usize))).collect())
}

pub(crate) async fn read_variants(cluster: &Cluster, entry: Entry, position: Position) -> Result<Vec<Bytes>> {
    let bulk = ReadByName::new(&[entry], position, true).send(cluster).await?;
    Ok(bulk.chunks(entry.place.len.max(1) as usize).map(|variant| bulk.slice_ref(variant)).collect())
}

/// A node's side.
pub struct ClosedPacks {
    cluster: Cluster,
    objects: Objects,
}

impl ClosedPacks {
    pub fn serve(cluster: &Cluster, router: &mut Router) {
        let this = Arc::new(Self { objects: cluster.objects.for_a_host(), cluster: cluster.clone() });
        router.on_bulk(&this, Self::answer);
    }

    /// The outer error says that another node may do better, and the inner one that the pack is at fault.
    async fn answer(
        self: Arc<Self>,
        _: Principal,
        request: ReadByName,
        _: Bytes,
    ) -> Result<(Result<()>, Bytes)> {
        let is_bounded = request.bytes() <= MAX_OBJECT_BYTES as u64
            && request.chunks.iter().all(|&(_, offset, len)| len > 0 && offset.checked_add(len).is_some())
            && (request.chunks.len() == 1 || !request.wants_variants);
        ensure!(is_bounded, Invalid, "too much in one read");
        match self.read(&request).await {
            Ok(bulk) => Ok((Ok(()), bulk)),
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Corrupt) => {
                Ok((Err(error), Bytes::new()))
            }
            Err(error) => Err(error),
        }
    }

    async fn read(&self, request: &ReadByName) -> Result<Bytes> {
        let (pack, ids) = (request.pack, Vec::from_iter(request.chunks.iter().map(|&(id, ..)| id)));
        let located = self.cluster.index.locate(request.position, &ids).await?;
        // A host's segments count only for its own packs, so no host can have put such an entry there.
        let are_there = request.places().zip(&located).all(|(place, found)| found.contains(&place));
        ensure!(are_there, NotFound, "the index doesn't place those chunks in pack {}", pack.id);
        let parts = match request.places().next().filter(|_| request.wants_variants) {
            Some(place) => self.objects.read_variants(pack, place.range()).await?,
            None => {
                let ranges = request.places().map(|place| place.range()).collect();
                let read = self.objects.read_ranges(pack, &ranges).await?;
                request.places().map(|place| read.get(place.range())).collect()
            }
        };
        Ok(parts.concat().into())
    }
}
