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

/// A decoded node of a file's tree.
pub struct List {
    /// Each with its offset from the start of the first.
    pub parts: Vec<(u64, Region)>,
    places: Mutex<Places>,
}

/// A list's chunks are located together once it is used a second time. Many lists of a large disk are used only once.
enum Places {
    Unused,
    UsedOnce,
    Asked(Instant, Read<Arc<HashMap<ChunkId, Place>>>),
}

/// A hole, a data chunk or a patch, with its offset in the file.
pub struct Piece {
    pub start: u64,
    pub region: Region,
    /// `None` if it is the whole file.
    pub list: Option<Arc<List>>,
}

impl Piece {
    pub fn whole(file: Extent) -> Self {
        Self { start: 0, region: file.into(), list: None }
    }

    pub fn end(&self) -> u64 {
        self.start + self.region.len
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
        let (tree, whole) = (self.tree.clone(), region.clone());
        let read = self.tree.env.spawn(async move {
            let place = |end: &mut u64, part: Region| Some((std::mem::replace(end, *end + part.len), part));
            let parts = whole.parts(&tree.reader.read_one(&tree.keys, node).await?)?;
            let parts = parts.into_iter().scan(0, place).collect();
            Ok(Arc::new(List { parts, places: Places::Unused.into() }))
        });
        let read = read.shared();
        lists.insert(super::key_of(region), read.clone(), 1);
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

    /// The chunks and patches that hold some of `range`, in order. The range isn't empty, and lies within the file.
    pub(super) async fn pieces(&self, file: Extent, range: Range<u64>) -> Result<Vec<Piece>> {
        let mut level = vec![Piece::whole(file)];
        while self.descend(&mut level, range.clone()).await? {}
        level.retain(|piece| piece.region.chunk.is_some());
        Ok(level)
    }

    /// The places of a list's chunks, as far as it pays to know them.
    pub(super) async fn places(&self, list: &List) -> Result<Arc<HashMap<ChunkId, Place>>> {
        let read = match &mut *list.places.lock() {
            places @ Places::Unused => {
                *places = Places::UsedOnce;
                return Ok(Arc::default());
            }
            Places::Asked(at, read) if at.elapsed() < PLACES_LAST && !has_failed(read) => read.clone(),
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
