//! Copying chunks from the cluster's packs into new packs of the mirror, in their old order.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use bytes::Bytes;
use cairn_core::{
    ChunkId, Context, Entry, ErrorKind, GroupId, HostId, ObjectId, ObjectRef, Place, Position, Result,
    ensure, error,
};
use cairn_env::sorter::Record;
use cairn_format::{
    chunk::is_tree,
    pack::{PackBuilder, TARGET_BYTES, decode_header},
};
use cairn_mark::{FlatPlace, Share, Step, Wave};
use cairn_reader::{ChunkReader, ChunkSource};
use cairn_store_client::{Ranges, Scrutiny};
use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream::{self, FuturesUnordered},
};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{job::Pushing, rules::source_of};
use crate::{
    Kind, Mirror, Name, PackRow,
    index::{entry_of, source_for},
    manifest::is_damage,
    name::new_id,
};

/// S3 charges for each request, and the leader holds a row for each pack.
const PACK_BYTES: usize = 16 << 20;
/// A reader fetches a pack's header for the sake of one chunk.
const PACK_CHUNKS: usize = 8192;
/// Keeps a batch of small packs to a few dozen requests.
const BATCH_PACKS: usize = 32;
const READS_AT_ONCE: usize = 2;
const WRITES_AT_ONCE: usize = 4;

/// A copy to send. These sort by pack, then by offset.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, FromBytes, IntoBytes, Immutable,
)]
#[repr(C)]
pub struct Errand {
    place: FlatPlace,
    chunk: [u8; 32],
    /// Where an interrupted push has left a copy that may be the same. No pack has the id 0.
    left_pack: u64,
    left_offset: u32,
    /// Nothing keeps an unmarked chunk from being collected meanwhile.
    is_marked: u16,
    is_in_doubt: u16,
}

impl Errand {
    pub fn new(entry: &Entry, is_marked: bool) -> Self {
        let (place, chunk, is_marked) = (entry.place.into(), entry.chunk.0, is_marked.into());
        Self { place, chunk, left_pack: 0, left_offset: 0, is_marked, is_in_doubt: 0 }
    }

    /// It is then sent only if the mirror turns out not to have these very bytes.
    pub fn unless_same(self, left: Option<Place>) -> Self {
        let (left_pack, left_offset) = left.map_or((0, 0), |place| (place.pack.id.0, place.offset));
        Self { is_in_doubt: 1, left_pack, left_offset, ..self }
    }

    fn left(&self) -> Option<Place> {
        let pack = ObjectRef { id: ObjectId(self.left_pack), group: GroupId(0), len: 0 };
        (self.left_pack != 0).then(|| Place { pack, offset: self.left_offset, len: self.entry().place.len })
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt != 0
    }

    pub fn entry(&self) -> Entry {
        Entry { chunk: ChunkId(self.chunk), place: self.place.into() }
    }

    fn pack(&self) -> ObjectRef {
        Place::from(self.place).pack
    }
}

impl Record for Errand {
    fn key(&self) -> u64 {
        self.pack().id.0
    }
}

#[derive(Serialize, Deserialize)]
pub struct SendChunks(pub Position);

impl Step<Pushing> for SendChunks {
    const NAME: &'static str = "send chunks to the mirror";
    /// The new packs, and how many chunks they hold.
    type Report = (Vec<PackRow>, u64);

    async fn run(self, share: Arc<Share<Pushing>>) -> Result<Self::Report> {
        let (env, reader) = (&share.cluster.env, ChunkReader::new(&share.cluster, self.0));
        let mut wave = Wave::take(&share, |share| &share.job.errands).await?;
        // Trees get packs of their own, so that a walk finds many with one header.
        let mut open: [(PackBuilder, usize); 2] = Default::default();
        let (mut writes, mut written, mut chunks) = (FuturesUnordered::new(), Vec::new(), 0);
        while let Some(errands) = wave.next_page().await? {
            let read = |batch| {
                let (share, reader) = (share.clone(), reader.clone());
                env.spawn(async move { share.pace.run(read_batch(&share, &reader, batch)).await })
            };
            let mut reads = stream::iter(cut(errands)).map(read).buffered(READS_AT_ONCE);
            while let Some(batch) = reads.try_next().await? {
                for (chunk, source, stored) in batch {
                    let (pack, count) = &mut open[usize::from(is_tree(&stored))];
                    pack.push(chunk, &stored, HostId(source));
                    (*count, chunks) = (*count + 1, chunks + 1);
                    if pack.len() >= PACK_BYTES || *count == PACK_CHUNKS {
                        if writes.len() == WRITES_AT_ONCE {
                            written.extend(writes.try_next().await?);
                        }
                        *count = 0;
                        writes.push(env.spawn(write(share.clone(), mem::take(pack))));
                    }
                }
            }
        }
        let last = PackBuilder::join_small(open.map(|(pack, _)| pack));
        writes.extend(last.into_iter().map(|pack| env.spawn(write(share.clone(), pack))));
        written.extend(writes.try_collect::<Vec<_>>().await?);
        Ok((written, chunks))
    }
}

/// Cuts errands into batches of about a pack's worth, between one pack and the next where it can.
fn cut(errands: Vec<Errand>) -> Vec<Vec<Errand>> {
    let (mut bytes, mut packs) = (0, 0);
    let is_same_batch = |last: &Errand, next: &Errand| {
        let is_next_pack = last.pack() != next.pack();
        (bytes, packs) = (bytes + last.entry().place.len as usize, packs + usize::from(is_next_pack));
        let is_full =
            bytes >= 2 * TARGET_BYTES || is_next_pack && (bytes >= TARGET_BYTES / 2 || packs >= BATCH_PACKS);
        if is_full {
            (bytes, packs) = (0, 0);
        }
        !is_full
    };
    errands.chunk_by(is_same_batch).map(<[_]>::to_vec).collect()
}

async fn read_batch(
    share: &Share<Pushing>,
    reader: &ChunkReader,
    batch: Vec<Errand>,
) -> Result<Vec<(ChunkId, u32, Bytes)>> {
    let packs = batch.chunk_by(|a, b| a.pack() == b.pack());
    let reads: Vec<_> = packs.map(|errands| read_pack(share, reader, errands)).collect();
    let read = try_join_all(reads).await?.concat();
    let doubtful = BTreeSet::from_iter(batch.iter().filter(|errand| errand.is_in_doubt()).map(Errand::entry));
    let (doubtful, mut lacking): (Vec<_>, Vec<_>) =
        read.into_iter().partition(|(entry, _)| doubtful.contains(entry));
    lacking.extend(those_that_differ(share, &batch, doubtful).await?);
    let packs = lacking.chunk_by(|(a, _), (b, _)| a.place.pack == b.place.pack);
    let sourced: Vec<_> = packs.map(|chunks| add_sources(share, chunks)).collect();
    Ok(join_all(sourced).await.concat())
}

/// The chunks are of one pack. If a node wrote that, its header says which host uploaded each.
async fn add_sources(share: &Share<Pushing>, chunks: &[(Entry, Bytes)]) -> Vec<(ChunkId, u32, Bytes)> {
    let pack = chunks[0].0.place.pack;
    let is_copy =
        share.replica.read().packs().of_writer(pack.id.writer()).is_some_and(|packs| packs.host.is_none());
    let header = if is_copy {
        share.cluster.objects.read_pack_header(pack).await.unwrap_or_default()
    } else {
        Vec::new()
    };
    // Without the header, only the charges say whose the chunks are.
    let charged = if is_copy && header.is_empty() {
        share.replica.read().charges().hosts_of(pack.id)
    } else {
        Vec::new()
    };
    let origin = |entry: &Entry| {
        if let [host] = charged[..] {
            return source_for(host);
        }
        let at = header.binary_search_by_key(&entry.place.offset, |listed| listed.entry.place.offset).ok()?;
        source_for(header[at].origin)
    };
    let add = |(entry, stored): &(Entry, Bytes)| {
        (entry.chunk, origin(entry).unwrap_or(source_of(entry)), stored.clone())
    };
    chunks.iter().map(add).collect()
}

/// Reads the mirror's copies back. One that can't be read counts as different.
async fn those_that_differ(
    share: &Share<Pushing>,
    batch: &[Errand],
    mut ours: Vec<(Entry, Bytes)>,
) -> Result<Vec<(Entry, Bytes)>> {
    // Before the first commit nothing can be read.
    if ours.is_empty() || share.job.connection().manifest == 1 {
        return Ok(ours);
    }
    let opened = share.job.connection().committed().await;
    let (mirror, reader) = opened
        .map_err(|cause| error!(Unavailable, "can't open the mirror to compare chunks with it: {cause}"))?;
    let left = read_left(mirror, batch).await?;
    ours.retain(|(entry, stored)| left.get(entry) != Some(stored));
    let (ids, bytes): (Vec<_>, Vec<_>) =
        ours.iter().map(|(entry, stored)| (entry.chunk, stored.clone())).unzip();
    let is_same = move |number: usize, theirs: Bytes| {
        ensure!(theirs == bytes[number], NotFound, "the mirror has another copy of a chunk");
        Ok(())
    };
    let found = reader.read_with(&ids, is_same).await?;
    Ok(ours.into_iter().zip(found).filter(|(_, found)| found.is_err()).map(|(chunk, _)| chunk).collect())
}

/// The copies that an interrupted push has left, which no manifest leads to.
async fn read_left(mirror: &Mirror, batch: &[Errand]) -> Result<BTreeMap<Entry, Bytes>> {
    let mut wanted = Vec::from_iter(batch.iter().filter_map(|errand| Some((errand.left()?, errand.entry()))));
    wanted.sort_unstable_by_key(|(place, _)| place.pack.id);
    let mut found = BTreeMap::new();
    for copies in wanted.chunk_by(|(a, _), (b, _)| a.pack == b.pack) {
        let ranges: Ranges = copies.iter().map(|(place, _)| place.range()).collect();
        let bytes = match mirror.read(copies[0].0.pack, &ranges).await {
            Err(error) if is_damage(&error) => continue,
            read => read?,
        };
        found.extend(copies.iter().map(|(place, entry)| (*entry, bytes.get(place.range()))));
    }
    Ok(found)
}

async fn read_pack(
    share: &Share<Pushing>,
    reader: &ChunkReader,
    errands: &[Errand],
) -> Result<Vec<(Entry, Bytes)>> {
    let (pack, entries) = (errands[0].pack(), Vec::from_iter(errands.iter().map(Errand::entry)));
    let ranges: Ranges = entries.iter().map(|entry| entry.place.range()).collect();
    let advice = || format!("can't read pack {} from the cluster; run `cairn check --read-data`", pack.id);
    // The mirror vouches for these bytes without a key (rule 27).
    match share.cluster.objects.read_compared(pack, &ranges, Scrutiny::OneSpare).await {
        Ok(read) => {
            return Ok(entries.iter().map(|entry| (*entry, read.bytes.get(entry.place.range()))).collect());
        }
        Err(error) if error.is(ErrorKind::NotFound) => {}
        Err(error) => return Err(error).context(advice),
    }
    // Collection has moved them since the comparison.
    let (ids, lens): (Vec<_>, Vec<_>) =
        entries.iter().map(|entry| (entry.chunk, entry.place.len as usize)).unzip();
    let is_same = move |number: usize, stored: Bytes| {
        ensure!(stored.len() == lens[number], NotFound, "only another copy of a chunk is left");
        Ok(stored)
    };
    let mut found = Vec::new();
    for (errand, stored) in errands.iter().zip(reader.read_with(&ids, is_same).await?) {
        match stored {
            Err(error) if error.is(ErrorKind::NotFound) && errand.is_marked == 0 => {}
            stored => found.push((errand.entry(), stored.context(advice)?)),
        }
    }
    Ok(found)
}

async fn write(share: Arc<Share<Pushing>>, pack: PackBuilder) -> Result<PackRow> {
    let (connection, env) = (share.job.connection(), &share.cluster.env);
    let (len, pack) = (pack.len() as u32, pack.finish());
    let (id, header) = loop {
        let id = new_id(connection.manifest, env.random());
        let parts = pack.encode(id);
        let header = parts[parts.len() - 1].clone();
        match connection.site.create(Name::Object(Kind::Pack, id), parts).await {
            // A first push writes millions of packs, and two of them may draw the same id.
            Err(error) if error.is(ErrorKind::Stale) => {}
            written => break written.map(|()| (id, header))?,
        }
    };
    drop(pack);
    env.step("mirror.pack_stored").await;
    let routing = share.route(move |share, parcels| {
        for entry in
            decode_header(ObjectRef { id, group: GroupId(0), len }, &header)?.into_iter().map(entry_of)
        {
            parcels[share.roster().owner(entry.chunk.prefix())].job.sent.push(entry);
        }
        Ok(PackRow::new(id, len))
    });
    routing.await
}
