//! Finding the pieces of a file at an offset, and where their chunks lie.

use std::{collections::HashMap, ops::Range, sync::Arc, time::Duration};

use cairn_core::{ChunkId, Place, Result};
use cairn_format::tree::{Extent, Region};
use futures::{FutureExt, future::try_join_all};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{RandomReader, Read, has_failed};

/// Collection moves chunks. A stale place costs each read three more round trips, and never a wrong byte.
const PLACES_LAST: Duration = Duration::from_secs(60);

/// Locating so many more chunks in one request costs about as much as another request.
const CHUNKS_WORTH_A_LOOKUP: usize = 64;
/// What a list takes in memory, and what each mention of a chunk in it adds, with its place.
const LIST_BYTES: u64 = 4096;
const CHUNK_BYTES: u64 = 110;

/// A decoded node of a file's tree.
pub struct List {
    /// Each with its offset from the start of the first.
    pub parts: Vec<(u64, Region)>,
    chunk_count: usize,
    places: Mutex<Places>,
}

/// A list's chunks are located together once it has been used often enough. Many lists of a large disk are used only once.
enum Places {
    Unasked { uses: usize },
    Asked(Instant, Read<Arc<HashMap<ChunkId, Place>>>),
}

/// A hole, a data chunk or a patch, with its offset in the file.
pub struct Piece {
    pub start: u64,
    pub region: Region,
    /// `None` if it is the whole file.
    pub list: Option<Arc<List>>,
}

/// Some of the bytes of a chunk or a patch.
pub struct Slice {
    /// Where it goes in the file.
    pub start: u64,
    pub source: Region,
    pub within_source: Range<usize>,
    pub list: Option<Arc<List>>,
}

impl Piece {
    pub fn whole(file: Extent) -> Self {
        Self { start: 0, region: file.into(), list: None }
    }

    /// What it holds of `range`, which it overlaps. An aged section of an image has many slices, and any other piece one.
    pub fn slices(self, range: Range<u64>) -> impl Iterator<Item = Slice> {
        let wanted = range.start.saturating_sub(self.start)..range.end - self.start;
        let runs = self.region.narrowed(wanted.clone()).into_iter();
        runs.filter(|(_, run)| run.chunk.is_some()).map(move |(offset, run)| {
            let (start, end) = (wanted.start.max(offset), wanted.end.min(offset + run.len));
            let (source, skipped) =
                run.within_chunk().map_or((run, 0), |(chunk, skipped)| (chunk.into(), skipped));
            let within_source = (skipped + start - offset) as usize..(skipped + end - offset) as usize;
            Slice { start: self.start + start, source, within_source, list: self.list.clone() }
        })
    }
}

impl List {
    /// Its parts that hold some of `range` of the file, if it begins at `start`.
    pub fn within(self: &Arc<Self>, start: u64, range: Range<u64>) -> impl Iterator<Item = Piece> {
        let first = self.parts.partition_point(|(offset, part)| start + offset + part.len <= range.start);
        self.parts[first..].iter().take_while(move |(offset, _)| start + offset < range.end).map(
            move |(offset, part)| Piece {
                start: start + offset,
                region: part.clone(),
                list: Some(self.clone()),
            },
        )
    }
}

impl RandomReader {
    /// The list of a region's parts, or `None` if it has none. The read begins at once.
    pub(super) fn list(&self, region: &Region) -> Option<Read<Arc<List>>> {
        let (node, mut lists) = (region.node()?, self.lists.lock());
        if let Some(known) = lists.get(super::key_of(region), 0).filter(|read| !has_failed(read)) {
            return Some(known);
        }
        let (tree, whole, cache) = (self.tree.clone(), region.clone(), self.lists.clone());
        let read = self.tree.env.spawn(async move {
            let place = |end: &mut u64, part: Region| Some((std::mem::replace(end, *end + part.len), part));
            let node = tree.reader.read_one(&tree.keys, node).await?;
            let parts = whole.parts(&node)?;
            let chunk_count = parts.iter().map(|part| part.chunks().count()).sum();
            let weight = LIST_BYTES + (node.children.len() + chunk_count) as u64 * CHUNK_BYTES;
            cache.lock().reweigh(&super::key_of(&whole), weight);
            let parts = parts.into_iter().scan(0, place).collect();
            Ok(Arc::new(List { parts, chunk_count, places: Places::Unasked { uses: 0 }.into() }))
        });
        let read = read.shared();
        lists.insert(super::key_of(region), read.clone(), LIST_BYTES);
        Some(read)
    }

    /// Replaces each list in `level` by its parts in `range`. It returns false if there was none.
    pub(super) async fn descend(&self, level: &mut Vec<Piece>, range: Range<u64>) -> Result<bool> {
        let reads = Vec::from_iter(level.iter().filter_map(|piece| self.list(&piece.region)));
        if reads.is_empty() {
            return Ok(false);
        }
        let mut lists = try_join_all(reads).await?.into_iter();
        for piece in std::mem::take(level) {
            match piece.region.node().and_then(|_| lists.next()) {
                Some(list) => level.extend(list.within(piece.start, range.clone())),
                None => level.push(piece),
            }
        }
        Ok(true)
    }

    /// The bytes of `range` in order, without its holes. The range isn't empty, and lies within the file.
    pub(super) async fn slices(&self, file: Extent, range: Range<u64>) -> Result<Vec<Slice>> {
        let mut level = vec![Piece::whole(file)];
        while self.descend(&mut level, range.clone()).await? {}
        Ok(level.into_iter().flat_map(|piece| piece.slices(range.clone())).collect())
    }

    /// The places of a list's chunks, as far as it pays to know them.
    pub(super) async fn places(&self, list: &List) -> Result<Arc<HashMap<ChunkId, Place>>> {
        let read = match &mut *list.places.lock() {
            Places::Unasked { uses } if *uses * CHUNKS_WORTH_A_LOOKUP < list.chunk_count => {
                *uses += 1;
                return Ok(Arc::default());
            }
            Places::Asked(at, read) if at.elapsed() < PLACES_LAST && !has_failed(read) => read.clone(),
            places @ Places::Asked(..) => {
                *places = Places::Unasked { uses: 1 };
                return Ok(Arc::default());
            }
            places => {
                let chunks = list.parts.iter().flat_map(|(_, part)| part.chunks());
                let (reader, ids) = (self.tree.reader.clone(), Vec::from_iter(chunks.map(|chunk| chunk.id)));
                let read = self.tree.env.spawn(async move {
                    let found = reader.best_places(&ids).await?.into_iter().zip(ids);
                    Ok(Arc::new(found.filter_map(|(place, id)| Some((id, place?))).collect()))
                });
                let read = read.shared();
                *places = Places::Asked(Instant::now(), read.clone());
                read
            }
        };
        read.await
    }
}
