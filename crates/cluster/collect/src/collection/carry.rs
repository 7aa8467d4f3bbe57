//! Emptying victims: marked chunks are copied forward, unless an equal copy is read elsewhere.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{Entry, ErrorKind, HostId, NodeId, ObjectId, ObjectRef, Place, Position, Result};
use cairn_env::Task;
use cairn_format::{
    chunk::is_tree,
    pack::{Pack, PackBuilder, ROW_BYTES, TARGET_BYTES, decode_header},
};
use cairn_ledger::{Batch, Command, PackSet, Role};
use cairn_ledger_client::Lease;
use cairn_mark::{Budget, LAYERS, Share, Step, Wave};
use cairn_reader::ChunkReader;
use cairn_store_client::{ObjectWriter, Ranges, Scattered, Scrutiny};
use futures::{StreamExt, future::join_all, stream};
use serde::{Deserialize, Serialize};

use super::{copies::Fate, job::Collection, moves::Move, remnants, wear};

/// How many batches of about a pack's worth are being read at once, at least. See [`Carry::at_once`].
const READ_AHEAD: usize = 3;
/// How many packs are being written at once, so that the disks needn't wait for each other's syncs, and how many bytes.
const WRITES_AT_ONCE: usize = 3;
const WRITING_BYTES: usize = 48 << 20;
/// Those counts grow with a worker's disks up to this many, which bounds its memory.
const MOST_DISKS: usize = 24;
/// They suffice for this many. A pack's shards lie on about ten disks, so each disk then has several reads to sort.
const DISKS_SERVED: usize = 4;
/// A pack may wait this long on the nodes, so that many workers' shards share a sync.
const WRITE_PATIENCE: Duration = Duration::from_millis(250);
/// Keeps a batch of small victims to a few dozen requests.
const BATCH_PACKS: usize = 32;
/// Copies are committed once there are this many chunks or packs. A crash wastes no more work than that.
const CHECKPOINT_ENTRIES: usize = 1 << 17;
const CHECKPOINT_PACKS: usize = 128;

#[derive(Serialize, Deserialize)]
pub struct Carry {
    pub position: Position,
    pub budget: Duration,
    /// The nodes that are to get none of the copies.
    pub barred: Vec<NodeId>,
    /// It copies nothing, and only reports [`Carried::readable_bytes`].
    pub only_measures: bool,
    /// How many of the cluster's disks fall to each worker.
    pub disks: usize,
    /// How fast each worker must copy. It goes faster while no backups wait for the disks.
    pub bytes_per_second: Option<u64>,
}

impl Carry {
    fn at_once(&self, least: usize) -> usize {
        least * self.disks.clamp(DISKS_SERVED, MOST_DISKS) / DISKS_SERVED
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Carried {
    pub copied_bytes: u64,
    /// The packs, new and old, that hold the copies that make the victims needless.
    pub relied_on: PackSet,
    /// Victims that hold a marked chunk that can't be read.
    pub stuck: PackSet,
    /// Whether the budget ended before the moves did.
    pub has_more: bool,
    /// How much room the copies out of each pack would take.
    pub readable_bytes: BTreeMap<ObjectId, u64>,
}

impl Step<Collection> for Carry {
    const NAME: &'static str = "copy live chunks";
    type Report = Carried;

    async fn run(self, share: Arc<Share<Collection>>) -> Result<Carried> {
        // The replica says which host wrote each victim.
        share.replica.reach(self.position).await;
        let reader = ChunkReader::new(&share.cluster, self.position);
        let mut carrier = Carrier::new(share.clone(), &self);
        let mut wave = Wave::take(&share, |share| &share.job.moves).await?;
        let (budget, mut undone) = (Budget::new(self.budget), Vec::new());
        while undone.is_empty()
            && let Some(moves) = wave.next_page().await?
        {
            let mut batches = cut(moves).into_iter();
            let reads = budget.ration(&mut batches).map(|batch| {
                let (share, reader) = (share.clone(), reader.clone());
                let bytes: f64 = batch.iter().map(|step| f64::from(step.entry().place.len)).sum();
                let time =
                    self.bytes_per_second.map(|rate| Duration::from_secs_f64(bytes / rate.max(1) as f64));
                share.cluster.env.clone().spawn(async move {
                    if let Some(time) = time {
                        share.pace.admit(time, share.roster().size()).await;
                    }
                    fetch(&share, &reader, batch).await
                })
            });
            let mut reads = stream::iter(reads).buffered(self.at_once(READ_AHEAD));
            while let Some(batch) = reads.next().await {
                for fetched in batch {
                    if self.only_measures {
                        let bytes =
                            fetched.own.map_or(0, |stored| stored.len() as u64 + u64::from(ROW_BYTES));
                        *carrier.report.readable_bytes.entry(fetched.entry.place.pack.id).or_default() +=
                            bytes;
                    } else {
                        carrier.settle(fetched).await?;
                    }
                }
            }
            drop(reads);
            undone.extend(batches.flatten());
        }
        carrier.report.has_more = wave.put_back(undone).await?;
        carrier.finish().await
    }
}

/// Cuts moves into batches between one victim and the next, so that each victim is read in one go. Only a pack that
/// is far longer than a host's is split.
fn cut(moves: Vec<Move>) -> Vec<Vec<Move>> {
    let (mut batches, mut bytes, mut packs) = (Vec::<Vec<Move>>::new(), 0, 0);
    for step in moves {
        let place = step.entry().place;
        let is_next_pack = batches
            .last()
            .and_then(|batch| batch.last())
            .is_none_or(|last| last.entry().place.pack != place.pack);
        let is_full = bytes >= TARGET_BYTES / 2 || packs >= BATCH_PACKS;
        if batches.is_empty() || (is_next_pack && is_full) || bytes >= 2 * TARGET_BYTES {
            batches.push(Vec::new());
            (bytes, packs) = (0, 0);
        }
        (bytes, packs) = (bytes + place.len as usize, packs + usize::from(is_next_pack));
        batches.last_mut().expect("one has been begun").push(step);
    }
    batches
}

/// A move, with the bytes that could be read.
struct Fetched {
    entry: Entry,
    origin: HostId,
    own: Option<Bytes>,
    other: Option<(Place, Bytes)>,
    is_lost: bool,
    layer: usize,
}

async fn fetch(share: &Share<Collection>, reader: &ChunkReader, moves: Vec<Move>) -> Vec<Fetched> {
    // A lost pack is read apart from the others, and only for what they lack.
    let sources = |step: &Move| match step.fate() {
        Fate::Keep => (Some(step.entry().place), None),
        Fate::DuplicateOf(other) => (Some(step.entry().place), Some(other)),
        Fate::ReplacedBy(other) => (None, Some(other)),
        Fate::Irreplaceable => (None, None),
    };
    let victims: Vec<_> = moves.chunk_by(|a, b| a.entry().place.pack == b.entry().place.pack).collect();
    let host_of = |pack: ObjectRef| {
        share.replica.read().packs().of_writer(pack.id.writer()).and_then(|packs| packs.host)
    };
    let packs = victims.iter().map(|moves| moves[0].entry().place.pack);
    let hosts: Vec<_> = packs.map(|pack| (pack, host_of(pack))).collect();
    // A header that is needed comes in the same read as its chunks.
    let tails = hosts.iter().filter(|(_, host)| host.is_none()).map(|&(pack, _)| likely_header(pack));
    let (mut places, mut fetched) = (Vec::from_iter(tails), Vec::with_capacity(moves.len()));
    let (tail_count, mut comparisons) = (places.len(), Vec::new());
    for (same_pack, &(pack, host)) in victims.iter().zip(&hosts) {
        let sources = same_pack.iter().map(sources);
        places.extend(
            sources.clone().flat_map(|(own, other)| [own.filter(|_| host.is_none()), other]).flatten(),
        );
        let owns = sources.filter_map(|(own, _)| own.filter(|_| host.is_some()));
        comparisons.push(read_compared(share, pack, owns.map(|place| place.range()).collect()));
    }
    let (bytes, compared) = tokio::join!(reader.read_places(&places), join_all(comparisons));
    let mut bytes = bytes.into_iter().map(Result::ok);
    let mut tails = Vec::from_iter(bytes.by_ref().take(tail_count)).into_iter();
    for ((same_pack, (pack, host)), compared) in victims.into_iter().zip(hosts).zip(compared) {
        let listed =
            if host.is_none() { origins(share, pack, tails.next().flatten()).await } else { BTreeMap::new() };
        let origin = |place: Place| host.or_else(|| listed.get(&place.offset).copied());
        let last_copies = same_pack.iter().filter(|step| step.fate() == Fate::Irreplaceable);
        let last_copies = last_copies.map(|step| step.entry().place).collect();
        let mut remains = remnants::read(share, pack, last_copies).await.into_iter();
        for step in same_pack {
            let ((own, other), entry) = (sources(step), step.entry());
            let (is_lost, mut origin) = (own.is_none(), origin(entry.place));
            let read = |own: Place| match host {
                Some(_) => Some(compared.as_ref()?.get(own.range())),
                None => bytes.next()?,
            };
            let mut own = own.and_then(read).filter(|_| origin.is_some());
            if step.fate() == Fate::Irreplaceable {
                own = remains.next().flatten();
                origin.get_or_insert_with(|| remnants::origin(share, pack));
            }
            let other = other.and_then(|place| Some((place, bytes.next()??)));
            fetched.push(Fetched {
                entry,
                origin: origin.unwrap_or_default(),
                own,
                other,
                is_lost,
                layer: step.layer(),
            });
        }
    }
    fetched
}

/// Reads from a pack that a host wrote. If one of its data shards is wrong, the right bytes are only in its parity, and
/// a copy would bury the fault under new parity. Such a pack is rejected, and stays for a reader who has the key.
async fn read_compared(share: &Share<Collection>, pack: ObjectRef, ranges: Ranges) -> Option<Scattered> {
    if ranges.is_empty() {
        return None;
    }
    let objects = &share.cluster.objects;
    let compared = objects.read_compared(pack, &ranges, Scrutiny::OneSpare).await;
    if compared.as_ref().is_err_and(|error| error.is(ErrorKind::Corrupt)) {
        // Should this fail, the next round meets the pack again.
        let _ = objects.verify_parity(pack, true).await;
    }
    compared.ok().map(|compared| compared.bytes)
}

/// The end of a pack, which holds its header unless its chunks are tiny.
fn likely_header(pack: ObjectRef) -> Place {
    let len = pack.len.min((16 << 10) + pack.len / 64);
    Place { pack, offset: pack.len - len, len }
}

/// Which host first uploaded the chunk at each offset of a pack that a node wrote, so that a forgery can be traced
/// after it has moved.
async fn origins(share: &Share<Collection>, pack: ObjectRef, tail: Option<Bytes>) -> BTreeMap<u32, HostId> {
    let header = match tail.and_then(|tail| decode_header(pack, &tail).ok()) {
        Some(header) => header,
        None => share.cluster.objects.read_pack_header(pack).await.unwrap_or_default(),
    };
    header.iter().map(|listed| (listed.entry.place.offset, listed.origin)).collect()
}

type Write = Task<Result<(ObjectRef, Pack)>>;

struct Carrier {
    share: Arc<Share<Collection>>,
    barred: Vec<NodeId>,
    /// Opened for the first pack. Most rescues have none.
    writer: Option<ObjectWriter>,
    /// One for each layer of marks, so that what dies together lies together.
    data: [PackBuilder; LAYERS],
    /// Kept apart, as a backup keeps them, so that walking a snapshot takes few reads. The first has the current ones.
    trees: [PackBuilder; 2],
    /// The length of a full pack of current data.
    large_pack_bytes: usize,
    /// Oldest first, with their lengths.
    writes: VecDeque<(Write, usize)>,
    most_writes: usize,
    most_writing_bytes: usize,
    uncommitted: Batch,
    /// Whose bytes those packs hold.
    charges: Vec<(ObjectId, HostId, u32)>,
    entries: Vec<Entry>,
    report: Carried,
}

impl Carrier {
    fn new(share: Arc<Share<Collection>>, carry: &Carry) -> Self {
        let (data, trees, writes, uncommitted, charges, entries, report) = Default::default();
        let large_pack_bytes = wear::pack_bytes(share.replica.read().settings().code);
        Self {
            share,
            barred: carry.barred.clone(),
            most_writes: carry.at_once(WRITES_AT_ONCE),
            most_writing_bytes: carry.at_once(WRITING_BYTES),
            writer: None,
            data,
            trees,
            large_pack_bytes,
            writes,
            uncommitted,
            charges,
            entries,
            report,
        }
    }

    async fn settle(&mut self, Fetched { entry, origin, own, other, is_lost, layer }: Fetched) -> Result<()> {
        match (own, other) {
            (own, Some((survivor, bytes))) if is_lost || own.as_ref() == Some(&bytes) => {
                self.rely_on(survivor.pack.id)
            }
            (Some(stored), _) => {
                let (pack, full_bytes) = match layer {
                    _ if is_tree(&stored) => (&mut self.trees[layer.min(1)], TARGET_BYTES),
                    0 => (&mut self.data[0], self.large_pack_bytes),
                    _ => (&mut self.data[layer], TARGET_BYTES),
                };
                pack.push(entry.chunk, &stored, origin);
                if pack.len() >= full_bytes {
                    let full = std::mem::take(pack);
                    self.write(full).await?;
                }
            }
            (None, _) => drop(self.report.stuck.insert(entry.place.pack.id)),
        }
        Ok(())
    }

    fn rely_on(&mut self, pack: ObjectId) {
        self.report.relied_on.insert(pack);
    }

    async fn write(&mut self, pack: PackBuilder) -> Result<()> {
        let cluster = &self.share.cluster;
        let writer = match &self.writer {
            Some(writer) => writer,
            None => {
                let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
                let writer = ObjectWriter::new(&cluster.objects, &lease, None);
                writer.keep_off(self.barred.clone()).await;
                self.writer.insert(writer)
            }
        };
        let (writer, len) = (writer.clone(), pack.len());
        // The last packs aren't full, and the step waits for them.
        let patience = if len >= TARGET_BYTES { WRITE_PATIENCE } else { Duration::ZERO };
        self.writes.push_back((
            cluster.env.spawn(async move {
                writer.put_pack_within(pack, patience).await.map(|(stored, pack, _)| (stored, pack))
            }),
            len,
        ));
        while self.writes.len() >= self.most_writes
            || self.writes.iter().map(|(_, len)| len).sum::<usize>() > self.most_writing_bytes
        {
            self.await_write().await?;
        }
        Ok(())
    }

    async fn await_write(&mut self) -> Result<()> {
        let Some((write, _)) = self.writes.pop_front() else { return Ok(()) };
        let (stored, pack) = write.await?;
        self.share.cluster.env.step("collect.copy_stored").await;
        self.report.copied_bytes += u64::from(stored.len);
        self.rely_on(stored.id);
        self.uncommitted.packs.push(stored);
        self.charges.extend(pack.bytes_by_origin().into_iter().map(|(host, bytes)| (stored.id, host, bytes)));
        self.entries.extend(pack.entries(stored));
        if self.entries.len() >= CHECKPOINT_ENTRIES || self.uncommitted.packs.len() >= CHECKPOINT_PACKS {
            self.commit().await?;
        }
        Ok(())
    }

    async fn commit(&mut self) -> Result<()> {
        let Some(writer) = self.writer.as_ref().filter(|_| !self.entries.is_empty()) else { return Ok(()) };
        let mut batch = std::mem::take(&mut self.uncommitted);
        batch.segments.push(cairn_index::write_delta(writer, std::mem::take(&mut self.entries)).await?);
        self.share.cluster.ledger.submit(Command::Charge(std::mem::take(&mut self.charges))).await?;
        let checkpoint = Command::Checkpoint { writer: writer.lease().writer(), batch, acknowledge: None };
        self.share.cluster.ledger.submit(checkpoint).await.map(drop)
    }

    async fn finish(mut self) -> Result<Carried> {
        let data = std::mem::take(&mut self.data);
        let mut trees = PackBuilder::join_small(std::mem::take(&mut self.trees)).into_iter();
        for pack in
            PackBuilder::join_small_before(data, trees.next().unwrap_or_default()).into_iter().chain(trees)
        {
            self.write(pack).await?;
        }
        while !self.writes.is_empty() {
            self.await_write().await?;
        }
        self.commit().await?;
        if let Some(writer) = &self.writer {
            writer.lease().close().await?;
        }
        Ok(self.report)
    }
}
