//! Sparing a restore the round trips that come before its first byte. While backups fill the links, those are all that a small one
//! waits for. See `journal/restores-in-the-window.md`.
//!
//! Each level of a tree takes a question to the index and a read, and a node that wasn't called before takes a handshake too.
//! So a restore connects to the nodes at once, and keeps the trees that it has read. A backup writes its trees side by side, and the
//! next level mostly lies in the same pack. So it also fetches the end of each such pack, but never waits for that.
//! Nor does it wait for an index server that is late, if the second one answers.

use std::sync::Arc;

use bytes::Bytes;
use cairn_core::{ChunkId, ObjectId, ObjectRef, Place, Result};
use cairn_format::{chunk::is_tree, pack};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{ChunkReader, Open, Opening, Search, Source};
use crate::Cluster;

/// In a larger cluster, a small restore calls few of the nodes.
const MOST_NODES_TO_CONNECT: usize = 48;
/// What a read of a full pack gets from one node.
const SHARD_BYTES: usize = 1 << 20;
/// All of a pack of trees from a host with two cores, and the header and the last trees of a larger one.
const END_BYTES: u32 = 1280 << 10;
/// The most of such ends that one restore fetches. Each counts for at least the second, which bounds their number.
const ALL_ENDS_BYTES: u32 = 4 << 20;
const LEAST_END_BYTES: u32 = 64 << 10;
/// A restore that has read more of its trees is a large one. It needs the memory more than the round trips.
const MOST_READ_BYTES: usize = 2 << 20;
/// What keeping a tree takes beside its bytes.
const ENTRY_BYTES: usize = 128;

/// Stored trees, which may be damaged like any copy.
#[derive(Default)]
pub(super) struct AtHand {
    trees: FxHashMap<ChunkId, Bytes>,
    read_bytes: usize,
    /// The packs whose ends were asked for, what those count for, and how many of them are on their way.
    ends: Vec<ObjectId>,
    ends_bytes: u32,
    awaited_ends: usize,
}

/// `None` unless the reader serves a restore that is still small.
pub(super) type Shortcuts = Arc<Mutex<Option<AtHand>>>;

impl AtHand {
    /// The packs whose ends are worth fetching for trees at these places. On a slow link, the earlier ones are still on their way.
    fn choose_ends(&mut self, places: impl Iterator<Item = Place>) -> Vec<ObjectRef> {
        let (mut chosen, is_free) = (Vec::new(), self.awaited_ends == 0);
        for Place { pack, offset, .. } in places.take_while(|_| is_free) {
            let with_it = self.ends_bytes + pack.len.clamp(LEAST_END_BYTES, END_BYTES);
            if offset >= start_of_end(pack) && with_it <= ALL_ENDS_BYTES && !self.ends.contains(&pack.id) {
                self.ends_bytes = with_it;
                self.ends.push(pack.id);
                chosen.push(pack);
            }
        }
        self.awaited_ends += chosen.len();
        chosen
    }
}

fn start_of_end(pack: ObjectRef) -> u32 {
    pack.len.saturating_sub(END_BYTES)
}

async fn trees_at_end(cluster: &Cluster, pack: ObjectRef) -> Result<Vec<(ChunkId, Bytes)>> {
    let start = start_of_end(pack);
    let end = cluster.objects.read(pack, start..pack.len).await?;
    let within = pack::decode_header(pack, &end)?.into_iter().filter_map(|pack::Listed { entry, .. }| {
        let stored = end.slice(entry.place.offset.checked_sub(start)? as usize..);
        Some((entry.chunk, stored.slice(..entry.place.len as usize)))
    });
    Ok(within.filter(|(_, stored)| is_tree(stored)).collect())
}

impl ChunkReader {
    /// Has this reader and its clones take the shortcuts.
    pub fn begin_restore(&self) {
        let Source::Cluster(cluster) = &self.shared.source else { return };
        self.shortcuts.lock().get_or_insert_default();
        let Some(map) = cluster.ledger.known_map() else { return };
        if map.storage_nodes().count() <= MOST_NODES_TO_CONNECT {
            for bulk_bytes in [0, SHARD_BYTES] {
                let up = map.storage_nodes().filter(|node| node.up);
                up.for_each(|node| cluster.env.network().prepare(&node.endpoint(), bulk_bytes));
            }
        }
    }

    /// The same reader, with the trees that `earlier` has at hand.
    #[must_use]
    pub fn going_on_from(self, earlier: &Self) -> Self {
        Self { shortcuts: earlier.shortcuts.clone(), ..self }
    }

    pub(super) fn is_in_a_hurry(&self) -> bool {
        self.shortcuts.lock().is_some()
    }

    /// Like [`Self::read_with`], for trees. After [`Self::begin_restore`] it may answer from memory, and then says nothing of
    /// whether the store still has them.
    pub async fn read_trees<T: Send + 'static>(
        &self,
        ids: &[ChunkId],
        open: impl Open<T>,
    ) -> Result<Vec<Result<T>>> {
        let mut searches: Vec<_> = ids.iter().map(|&id| Search::new(id, Vec::new())).collect();
        let (reader, open) = (self.for_one_read(), Arc::new(open));
        self.open_at_hand(&mut searches, &open).await;
        reader.locate(&mut searches, false).await?;
        // An end may have arrived meanwhile.
        self.open_at_hand(&mut searches, &open).await;
        self.fetch_ends(&searches);
        let (shortcuts, ids) = (self.shortcuts.clone(), ids.to_vec());
        let open_and_keep = move |number: usize, stored: Bytes| {
            let opened = open(number, stored.clone())?;
            shortcuts.lock().take_if(|at_hand| {
                at_hand.trees.insert(ids[number], stored.to_vec().into());
                at_hand.read_bytes += stored.len() + ENTRY_BYTES;
                at_hand.read_bytes > MOST_READ_BYTES
            });
            Ok(opened)
        };
        reader.search(searches, open_and_keep, Opening::Compute).await
    }

    /// A tree that doesn't open is left to the search, which tries every copy.
    async fn open_at_hand<T: Send + 'static>(&self, searches: &mut [Search<T>], open: &Arc<impl Open<T>>) {
        let found = self.shortcuts.lock().as_ref().map_or_else(Vec::new, |at_hand| {
            let open = searches.iter().enumerate().filter(|(_, search)| search.is_open());
            open.filter_map(|(number, search)| Some((number, at_hand.trees.get(&search.id)?.clone())))
                .collect()
        });
        if found.is_empty() {
            return;
        }
        let open = open.clone();
        let open_all =
            move || Vec::from_iter(found.into_iter().map(|(number, it)| (number, open(number, it))));
        for (number, outcome) in self.env().compute(open_all).await {
            searches[number].outcome = outcome.ok().map(Ok);
        }
    }

    fn fetch_ends<T>(&self, searches: &[Search<T>]) {
        let Source::Cluster(cluster) = &self.shared.source else { return };
        let places = searches.iter().filter(|it| it.is_open()).filter_map(|it| it.untried.first().copied());
        let chosen = self.shortcuts.lock().as_mut().map(|at_hand| at_hand.choose_ends(places));
        for pack in chosen.into_iter().flatten() {
            let (cluster, shortcuts) = (cluster.clone(), self.shortcuts.clone());
            let fetch = async move {
                // A closed pack of another host's is refused. The search for each tree meets any other failure itself.
                let trees = trees_at_end(&cluster, pack).await.unwrap_or_default();
                if let Some(at_hand) = &mut *shortcuts.lock() {
                    at_hand.awaited_ends = at_hand.awaited_ends.saturating_sub(1);
                    trees.into_iter().for_each(|(id, stored)| _ = at_hand.trees.entry(id).or_insert(stored));
                }
            };
            self.env().spawn(fetch).detach();
        }
    }
}
