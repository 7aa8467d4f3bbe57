//! Reading a mirror's index, a part of a segment at a time.
//!
//! An entry's place has no use for a group. That field holds the entry's *source*: the low bits of the writer whose pack
//! in the cluster the chunk was copied from, or else [`source_for`] its host. So does the origin in a pack's header.

use std::sync::Arc;

use cairn_core::{ChunkId, Entry, GroupId, HostId, IdRange, ObjectId, Result, SegmentRef};
use cairn_format::pack::Listed;
use cairn_index::portable::{self, Directory};
use futures::{StreamExt, TryStreamExt, future::try_join, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

use crate::{
    Kind, Name, Site,
    manifest::{is_damage, overlapping},
};

/// Up to this size a segment is fetched whole, and kept.
const SMALL_SEGMENT_BYTES: u32 = 32 << 10;
/// That takes 24 MB at the very most.
const SEGMENTS_KEPT: usize = 512;
/// Looking for one id fetches about so many entries.
const LOOKUP_ENTRIES: u64 = 512;
/// Bounds what a lookup of many ids decodes at once.
const STRETCH_ENTRIES: u32 = 1 << 13;
const READS_AT_ONCE: usize = 64;

enum Opened {
    Whole(Vec<Entry>),
    Directory(Directory),
}

pub(crate) struct Index {
    site: Site,
    opened: Mutex<FxHashMap<ObjectId, Arc<OnceCell<Opened>>>>,
}

pub(crate) fn entry_of(Listed { mut entry, origin }: Listed) -> Entry {
    entry.place.pack.group = GroupId(origin.0);
    entry
}

/// The source of a host's chunk that a node had repacked. No writer's low bits have the top one set, nor has a host's id.
pub(crate) fn source_for(host: HostId) -> Option<u32> {
    host_in(!host.0).map(|_| !host.0)
}

pub(crate) fn host_in(source: u32) -> Option<HostId> {
    (source.leading_ones() > 0).then_some(HostId(!source))
}

impl Index {
    pub fn new(site: Site) -> Self {
        Self { site, opened: Mutex::default() }
    }

    pub async fn read_whole(&self, segment: SegmentRef) -> Result<Vec<Entry>> {
        let body = self.site.read(Name::Object(Kind::Segment, segment.object.id), segment.object.len).await?;
        self.site.env.compute(move || portable::decode(&segment, &body)).await
    }

    /// The entries in `range`, which must overlap the segment's.
    pub async fn read(&self, segment: SegmentRef, range: IdRange) -> Result<Vec<Entry>> {
        let (name, is_small) =
            (Name::Object(Kind::Segment, segment.object.id), segment.object.len <= SMALL_SEGMENT_BYTES);
        if range.covers(segment.range) && !is_small {
            return self.read_whole(segment).await;
        }
        let cell = {
            let mut opened = self.opened.lock();
            if opened.len() >= SEGMENTS_KEPT {
                opened.clear();
            }
            opened.entry(segment.object.id).or_default().clone()
        };
        let open = || async {
            if is_small {
                return self.read_whole(segment).await.map(Opened::Whole);
            }
            let bytes = self.site.read_part(name, Directory::place(&segment)?).await?;
            Directory::decode(&segment, &bytes).map(Opened::Directory)
        };
        match cell.get_or_try_init(open).await? {
            Opened::Whole(all) => {
                Ok(all.iter().filter(|entry| range.contains(&entry.chunk)).copied().collect())
            }
            Opened::Directory(directory) => {
                let [heads, tails] = directory.parts(range).map(|part| self.site.read_part(name, part));
                let (heads, tails) = try_join(heads, tails).await?;
                directory.entries(range, [&heads, &tails])
            }
        }
    }

    /// The entries of the sorted `ids`, in no order. A damaged segment gives none, and costs only its own chunks.
    pub async fn look_up(&self, layers: &[Vec<SegmentRef>], ids: &[ChunkId]) -> Result<Vec<Entry>> {
        let mut reads = Vec::new();
        for layer in layers {
            let mut rest = ids;
            while let Some(first) = rest.first() {
                let segments = overlapping(layer, IdRange::of(first, IdRange::MAX_BITS));
                let range = range_to_read(segments.first(), rest);
                let (these, later) = rest.split_at(rest.partition_point(|id| range.contains(id)));
                reads.extend(segments.iter().map(|&segment| self.find(segment, range, these)));
                rest = later;
            }
        }
        stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_concat().await
    }

    async fn find(&self, segment: SegmentRef, range: IdRange, ids: &[ChunkId]) -> Result<Vec<Entry>> {
        match self.read(segment, range).await {
            Ok(all) => Ok(all.into_iter().filter(|entry| ids.binary_search(&entry.chunk).is_ok()).collect()),
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, "the mirror's index is damaged");
                Ok(Vec::new())
            }
            Err(error) => Err(error),
        }
    }
}

/// The range around the first of the sorted `ids`: a long stretch if that takes fewer bytes than a read for each id in it.
fn range_to_read(segment: Option<&SegmentRef>, ids: &[ChunkId]) -> IdRange {
    let narrowest = IdRange::of(&ids[0], IdRange::MAX_BITS);
    let Some(segment) = segment else { return narrowest };
    let halvings = segment.entries.div_ceil(STRETCH_ENTRIES).next_power_of_two().ilog2() as u8;
    let stretch = narrowest.widened(segment.range.bits + halvings);
    let wanted = ids.partition_point(|id| stretch.contains(id)) as u64;
    if wanted * LOOKUP_ENTRIES >= u64::from(segment.entries >> halvings) { stretch } else { narrowest }
}
