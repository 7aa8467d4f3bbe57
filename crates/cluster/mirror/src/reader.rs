//! Reading snapshots straight from a mirror, in memory that doesn't grow with it.
//!
//! Asking the index costs several requests for each chunk. But chunks that are read together were mostly written together,
//! so after each answer the reader learns the rest of that pack from its header.

use std::{mem, ops::Range, sync::Arc, time::Duration};

use cairn_core::{ChunkId, Error, ErrorKind, GroupId, Level, ObjectId, ObjectRef, Place, Result, error};
use cairn_ledger::Remnant;
use cairn_reader::{ChunkReader, ChunkSource};
use cairn_store_client::{Ranges, Scattered};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::Instant,
};

use crate::{
    Kind, Manifest, Name, PackRow, Site, SnapshotRow, index::Index, site::SHORT_TAIL_BYTES,
    unindexed::Unindexed,
};

/// Twice this many places are remembered: 7 MB, or half of that on one core.
const PLACES_KEPT: usize = 50_000;
/// Of the chunks that aren't known, so many are looked up at first, and four times as many in each later round.
const FIRST_SAMPLE: usize = 4;
const LARGEST_SAMPLE: usize = 512;
const HEADERS_AT_ONCE: usize = 32;
/// A pack that has one small chunk mostly has thousands, and the longest header there is.
const SMALL_CHUNK_BYTES: u32 = 8 << 10;
const LONG_TAIL_BYTES: u32 = 324 << 10;
/// Fetching this much in vain takes less of the link's time than another request would.
const GAP_BYTES: u32 = 32 << 10;
/// No read grows beyond this for the sake of a gap.
const JOINED_BYTES: u32 = 512 << 10;
/// The caller counts only the bytes that it asked for. Reads with gaps may hold this much besides, all together, or half
/// of it on one core.
const SPARE_BYTES: u32 = 6 << 20;
const READS_AT_ONCE: usize = 64;
/// How often chunks that aren't found send the reader to look for a later manifest.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub struct Mirror {
    pub site: Site,
    index: Index,
    unindexed: Unindexed,
    manifest: Mutex<Arc<Manifest>>,
    refreshed: tokio::sync::Mutex<Option<Instant>>,
    /// What the latest headers said, and the ones before them.
    known: Mutex<[Known; 2]>,
    places_kept: usize,
    spare_bytes: Semaphore,
    hosts: OnceCell<Option<Remnant>>,
}

#[derive(Default)]
struct Known {
    places: FxHashMap<ChunkId, Place>,
    packs: FxHashSet<ObjectRef>,
}

impl Mirror {
    pub async fn open(site: Site) -> Result<Arc<Self>> {
        let manifest = site.newest().await?.ok_or_else(|| {
            error!(
                NotFound,
                "there is no mirror at {}; check the address, or see `cairn mirror push`", site.address
            )
        })?;
        let (index, manifest) = (Index::new(site.clone()), Arc::new(manifest).into());
        let divisor = if site.env.cores() == 1 { 2 } else { 1 };
        let spare_bytes = Semaphore::new(SPARE_BYTES as usize / divisor);
        Ok(Arc::new(Self {
            site,
            index,
            unindexed: Unindexed::default(),
            manifest,
            refreshed: None.into(),
            known: Mutex::default(),
            places_kept: PLACES_KEPT / divisor,
            spare_bytes,
            hosts: OnceCell::new(),
        }))
    }

    pub fn manifest(&self) -> Arc<Manifest> {
        self.manifest.lock().clone()
    }

    /// What it knows of the hosts. That is no barrier, so a list that can't be read stops no restore.
    pub async fn hosts(&self) -> Option<&Remnant> {
        let read = async || self.site.latest_remnant(&self.manifest()).await.ok();
        self.hosts.get_or_init(read).await.as_ref()
    }

    pub fn reader(self: &Arc<Self>) -> ChunkReader {
        ChunkReader::of_source(self.site.env.clone(), self.clone())
    }

    /// The snapshots that are wanted, oldest first.
    pub async fn snapshots(&self, is_wanted: impl Fn(&SnapshotRow) -> bool) -> Result<Vec<SnapshotRow>> {
        let (mut parts, mut found) = (self.site.rows(&self.manifest().snapshots), Vec::new());
        while let Some(rows) = parts.try_next().await? {
            found.extend(rows.into_iter().filter(&is_wanted));
        }
        crate::revised::keep_only_latest(&mut found);
        cairn_ledger::sort_by_age(&mut found, |row| &row.record);
        Ok(found)
    }

    /// The copies of each chunk, newest first. Some may be in packs that the mirror no longer has.
    pub async fn look_up(&self, ids: &[ChunkId]) -> Result<Vec<Vec<Place>>> {
        self.search(ids, false).await
    }

    /// The packs that the index may lack are searched only if it lacks a chunk, or if the copies that it gave `have_failed`.
    async fn search(&self, ids: &[ChunkId], have_failed: bool) -> Result<Vec<Vec<Place>>> {
        let mut sorted = ids.to_vec();
        sorted.sort_unstable();
        sorted.dedup();
        let manifest = self.manifest();
        let mut entries = self.index.look_up(&manifest.index, &sorted).await?;
        if have_failed || FxHashSet::from_iter(entries.iter().map(|entry| entry.chunk)).len() < sorted.len() {
            entries.extend(self.unindexed.look_up(&self.site, &manifest, &sorted).await?);
        }
        entries.iter_mut().for_each(|entry| entry.place.pack.group = GroupId(0));
        entries.sort_unstable();
        entries.dedup();
        let places = |id: &ChunkId| {
            let end = entries.partition_point(|entry| entry.chunk <= *id);
            entries[..end]
                .iter()
                .rev()
                .take_while(|entry| entry.chunk == *id)
                .map(|entry| entry.place)
                .collect()
        };
        Ok(ids.iter().map(places).collect())
    }

    async fn locate_by_headers(&self, ids: &[ChunkId]) -> Result<Vec<Vec<Place>>> {
        let (mut places, mut open) = (vec![Vec::new(); ids.len()], Vec::from_iter(0..ids.len()));
        let mut sample_size = FIRST_SAMPLE;
        loop {
            open.retain(|&at| {
                places[at].extend(self.known.lock().iter().find_map(|known| known.places.get(&ids[at])));
                places[at].is_empty()
            });
            if open.is_empty() {
                return Ok(places);
            }
            let (stride, mut count) = (open.len().div_ceil(sample_size), 0..);
            let sample: Vec<_> =
                open.extract_if(.., |_| count.next().is_some_and(|n| n % stride == 0)).collect();
            let found = self.look_up(&sample.iter().map(|&at| ids[at]).collect::<Vec<_>>()).await?;
            let packs: FxHashMap<_, _> = found
                .iter()
                .filter_map(|places| places.first())
                .map(|place| (place.pack, place.len))
                .collect();
            sample.into_iter().zip(found).for_each(|(at, found)| places[at] = found);
            stream::iter(packs)
                .for_each_concurrent(HEADERS_AT_ONCE, |(pack, len)| self.learn(pack, len))
                .await;
            sample_size = LARGEST_SAMPLE.min(sample_size * 4);
        }
    }

    /// Without the header, the index is simply asked more often.
    async fn learn(&self, pack: ObjectRef, chunk_len: u32) {
        if self.known.lock().iter().any(|known| known.packs.contains(&pack)) {
            return;
        }
        let likely_len = if chunk_len < SMALL_CHUNK_BYTES { LONG_TAIL_BYTES } else { SHORT_TAIL_BYTES };
        let listed = self.site.read_pack_header(pack, likely_len).await.unwrap_or_default();
        let [latest, earlier] = &mut *self.known.lock();
        if latest.places.len().max(latest.packs.len()) + listed.len() > self.places_kept {
            *earlier = mem::take(latest);
        }
        latest.packs.insert(pack);
        latest.places.extend(listed.iter().map(|listed| (listed.entry.chunk, listed.entry.place)));
    }

    /// The list of packs, part by part and in the order of their ids. If pushes remove it meanwhile, it goes on in theirs.
    pub fn packs(&self) -> impl Stream<Item = Result<Vec<PackRow>>> + Send + Unpin {
        let open = || {
            let manifest = self.manifest();
            (manifest.number, self.site.rows::<PackRow>(&manifest.packs))
        };
        let step = move |(mut number, mut parts, last): (u32, _, Option<ObjectId>)| async move {
            loop {
                match TryStreamExt::try_next(&mut parts).await {
                    Err(error) if self.was_overtaken(number, &error).await? => (number, parts) = open(),
                    read => {
                        let Some(mut packs): Option<Vec<PackRow>> = read? else { return Ok(None) };
                        packs.retain(|pack| Some(pack.id) > last);
                        let last = packs.last().map(|pack| pack.id).or(last);
                        return Ok(Some((packs, (number, parts, last))));
                    }
                }
            }
        };
        let (number, parts) = open();
        Box::pin(stream::try_unfold((number, parts, None), step))
    }

    /// Whether pushes may have removed what failed to be read of manifest `number`. It has then moved on to the newest.
    pub(crate) async fn was_overtaken(&self, number: u32, failure: &Error) -> Result<bool> {
        Ok(failure.is(ErrorKind::NotFound) && self.has_moved_past(number).await?)
    }

    /// Moves on to the newest manifest, and says whether that is later than `number`.
    pub(crate) async fn has_moved_past(&self, number: u32) -> Result<bool> {
        *self.refreshed.lock().await = None;
        self.refresh().await?;
        Ok(self.manifest().number > number)
    }

    /// Later pushes may have removed objects that our manifest names.
    async fn refresh(&self) -> Result<()> {
        let mut refreshed = self.refreshed.lock().await;
        if refreshed.is_none_or(|last| last.elapsed() >= REFRESH_INTERVAL) {
            if let Some(later) = self.site.newest_from(self.manifest().number + 1).await? {
                *self.manifest.lock() = Arc::new(later);
            }
            *refreshed = Some(Instant::now());
        }
        Ok(())
    }
}

impl ChunkSource for Mirror {
    fn locate<'a>(&'a self, ids: &'a [ChunkId]) -> BoxFuture<'a, Result<Vec<Vec<Place>>>> {
        self.locate_by_headers(ids).boxed()
    }

    fn locate_all<'a>(&'a self, ids: &'a [ChunkId]) -> BoxFuture<'a, Result<Vec<Vec<Place>>>> {
        Box::pin(async move {
            self.refresh().await?;
            self.search(ids, true).await
        })
    }

    fn read<'a>(&'a self, pack: ObjectRef, ranges: &'a Ranges) -> BoxFuture<'a, Result<Scattered>> {
        let mut joined: Vec<Range<u32>> = Vec::new();
        for range in ranges.iter() {
            match joined.last_mut() {
                Some(last)
                    if range.start - last.end <= GAP_BYTES && range.end - last.start <= JOINED_BYTES =>
                {
                    last.end = range.end
                }
                _ => joined.push(range),
            }
        }
        let read = move |stretch: Range<u32>| async move {
            let wanted = ranges.within(stretch.clone());
            // The gaps mustn't stay alive with what was asked for.
            let has_gaps = wanted.len() < stretch.len();
            let _room = self.spare_bytes.acquire_many(if has_gaps { stretch.len() as u32 } else { 0 }).await;
            let bytes = self.site.read_part(Name::Object(Kind::Pack, pack.id), stretch.clone()).await?;
            // Nor must a connection's buffer, of which a short answer is a slice.
            let needs_copying = has_gaps || stretch.len() < JOINED_BYTES as usize;
            let cut = |range: Range<u32>| {
                let part =
                    bytes.slice((range.start - stretch.start) as usize..(range.end - stretch.start) as usize);
                (range.start, if needs_copying { part.to_vec().into() } else { part })
            };
            Result::Ok(wanted.iter().map(cut).collect::<Vec<_>>())
        };
        let parts = stream::iter(joined).map(read).buffer_unordered(READS_AT_ONCE).try_concat();
        parts.map(|parts: Result<Vec<_>>| parts.map(Scattered::from_iter)).boxed()
    }

    fn client_level(&self) -> Level {
        self.manifest().client_level
    }
}
