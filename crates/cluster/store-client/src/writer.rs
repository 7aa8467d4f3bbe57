//! Writing objects.
//!
//! # Rule 2: No object's name recurs
//!
//! Every object contains its writer's number, and each attempt to write takes a new sequence number. So a retry can't
//! recreate a name that is queued for deletion.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{Context, Error, ErrorKind, NodeId, ObjectId, ObjectKind, ObjectRef, Result, ensure, error};
use cairn_env::{Backoff, Env};
use cairn_format::pack::{Pack, PackBuilder, TEST_MEMORY};
use cairn_ledger::{ClusterMap, Group};
use cairn_ledger_client::Lease;
use tokio::{
    sync::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard, Semaphore},
    time::{Instant, sleep},
};

use super::{
    Objects,
    laggards::{Failures, Watch},
    objects::endpoint,
    route::Route,
    spread::Upload,
};
use crate::{
    MAX_OBJECT_BYTES, ShardHeader,
    messages::{Digest, Held, Put, Stage, Survey},
    pace::Pace,
    shard,
};

/// Up to this size an object is stored as copies: fewer requests and syncs, for little space.
pub const SMALL_OBJECT_BYTES: usize = 64 << 10;
/// Encoding this much takes about as long as handing the work to another thread.
const INLINE_BYTES: usize = 256 << 10;
/// How long to keep trying: enough for all of a cluster's machines to reboot.
const PATIENCE: Duration = Duration::from_secs(300);
/// How many attempts may blame a passing outage before the writer settles for fewer nodes.
const HOPEFUL_ATTEMPTS: u32 = 6;
/// Some ten seconds after the first, when an election or a restart would be over.
const WARNING_ATTEMPT: u32 = 14;
/// How often a writer that waits for room asks again.
const ROOM_POLL: Duration = Duration::from_millis(500);
/// A limited upload sends this much time's worth at once.
const PACED_STEP: Duration = Duration::from_millis(100);
/// Smaller steps would be mostly overhead.
const SMALLEST_STEP_BYTES: usize = 1 << 10;

/// Writes the objects of one writer, which must have no other `ObjectWriter`. Cheap to clone.
#[derive(Clone)]
pub struct ObjectWriter(Arc<Shared>);

/// Until it is dropped, [`ObjectWriter::pause_packs`] waits.
pub type OnItsWay<'a> = Option<RwLockReadGuard<'a, ()>>;

/// The fields of [`Put`] that only help a node to store an object cheaply.
#[derive(Clone, Copy, Default)]
struct Advice {
    trees_from: Option<u32>,
    patience: Duration,
}

/// What is known of an object besides its bytes.
struct Contents {
    kind: ObjectKind,
    advice: Advice,
    /// For a pack, what its shards are checked against.
    pack: Option<Arc<Pack>>,
    is_closed: bool,
}

struct Shared {
    env: Env,
    lease: Lease,
    route: Mutex<Route>,
    pace: Option<Pace>,
    /// Under a limit, packs go one after another, so that a crash leaves one unfinished and not all.
    pack_turn: Mutex<()>,
    /// Each attempt to store a pack holds it for reading.
    packs_gate: RwLock<()>,
    /// An object takes twice its memory while it is encoded, and a lost node has all that are in flight encoded again.
    encoders: Semaphore,
    next_sequence: AtomicU32,
    bytes_sent: AtomicU64,
    retries: AtomicU64,
    abandoned_bytes: AtomicU64,
    has_warned: AtomicBool,
}

impl ObjectWriter {
    /// The limit counts all bytes sent, parity included.
    pub fn new(objects: &Objects, lease: &Lease, limit_bytes_per_second: Option<u64>) -> Self {
        Self(Arc::new(Shared {
            env: objects.env.clone(),
            lease: lease.clone(),
            route: Mutex::new(Route::new(lease)),
            pace: limit_bytes_per_second.map(Pace::new),
            pack_turn: Mutex::new(()),
            packs_gate: RwLock::default(),
            encoders: Semaphore::new(objects.env.cores().max(2)),
            next_sequence: 0.into(),
            bytes_sent: 0.into(),
            retries: 0.into(),
            abandoned_bytes: 0.into(),
            has_warned: false.into(),
        }))
    }

    /// Leaves these nodes out of the groups of all later objects.
    pub async fn keep_off(&self, nodes: Vec<cairn_core::NodeId>) {
        self.0.route.lock().await.barred = nodes;
    }

    /// Connects to the nodes that the writer's first object of about `len` bytes would go to.
    pub fn prepare(&self, len: usize) {
        let lease = &self.0.lease;
        let (Some(grant), Some(map)) = (&lease.opened().grant, lease.ledger().known_map()) else { return };
        let group = if len <= SMALL_OBJECT_BYTES { &grant.copies } else { &grant.wide };
        for to in group.nodes().filter_map(|node| endpoint(&map, node).ok()) {
            self.0.env.network().prepare(&to, len / usize::from(group.data_shards));
        }
    }

    pub fn lease(&self) -> &Lease {
        &self.0.lease
    }

    pub fn bytes_sent(&self) -> u64 {
        self.0.bytes_sent.load(Relaxed)
    }

    /// How often an object had to be written again.
    pub fn retries(&self) -> u64 {
        self.0.retries.load(Relaxed)
    }

    /// Stores an object of `len` bytes, which `content` gives for the id of each attempt (rule 2). On return
    /// every node of the object's group has synced its shard.
    pub async fn put(
        &self,
        kind: ObjectKind,
        len: usize,
        content: impl FnMut(ObjectId) -> Vec<Bytes>,
    ) -> Result<ObjectRef> {
        let contents = Contents { kind, advice: Advice::default(), pack: None, is_closed: false };
        self.put_after(contents, len, Vec::new(), content).await.map(|(stored, _)| stored)
    }

    /// Stores a pack, and returns what is left of it to list its entries.
    pub async fn put_pack(&self, pack: PackBuilder) -> Result<(ObjectRef, Pack)> {
        self.put_pack_within(pack, Duration::ZERO).await.map(|(stored, pack, _)| (stored, pack))
    }

    /// Waits for the packs that are on their way, but not for those that wait for room. None is sent until the result is
    /// dropped.
    pub async fn pause_packs(&self) -> RwLockWriteGuard<'_, ()> {
        self.0.packs_gate.write().await
    }

    /// Like [`Self::put_pack`], for a caller that loses nothing if it takes `patience` longer. Nodes then need fewer syncs.
    pub async fn put_pack_within(
        &self,
        pack: PackBuilder,
        patience: Duration,
    ) -> Result<(ObjectRef, Pack, OnItsWay<'_>)> {
        let (len, mut pack) = (pack.len(), pack.finish());
        pack.add_checksum();
        let (advice, body) = (Advice { trees_from: pack.trees_from(), patience }, pack.take_body());
        let (pack, is_closed) = (Arc::new(pack), advice.trees_from == Some(0));
        let contents = Contents { kind: ObjectKind::Pack, advice, pack: Some(pack.clone()), is_closed };
        let (stored, on_its_way) = self.put_after(contents, len, body, |id| pack.encode(id)).await?;
        Ok((stored, Arc::unwrap_or_clone(pack), on_its_way))
    }

    /// Like [`Self::put`], for an object that begins with `start` whatever its id. That is freed as soon as the
    /// shards are made, which nearly halves the memory of an upload.
    async fn put_after(
        &self,
        contents: Contents,
        len: usize,
        mut start: Vec<Bytes>,
        mut rest: impl FnMut(ObjectId) -> Vec<Bytes>,
    ) -> Result<(ObjectRef, OnItsWay<'_>)> {
        ensure!(
            len <= MAX_OBJECT_BYTES,
            Invalid,
            "an object of {len} bytes is over the limit of {MAX_OBJECT_BYTES}"
        );
        let (this, kind) = (&*self.0, contents.kind);
        let _turn = match this.pace {
            Some(_) if kind == ObjectKind::Pack => Some(this.pack_turn.lock().await),
            _ => None,
        };
        let (mut attempt, mut first_failure) = (0, None);
        let mut backoff = Backoff::new(Duration::from_millis(64), Duration::from_millis(1024));
        loop {
            let on_its_way = if kind == ObjectKind::Pack { Some(this.packs_gate.read().await) } else { None };
            this.lease.epoch()?;
            let outcome = this.attempt(&contents, len, &mut start, &mut rest, attempt).await;
            let on_its_way = on_its_way.filter(|_| outcome.is_ok());
            let error = match outcome {
                Err(error) if error.is(ErrorKind::Unavailable) => error,
                // Making room may take hours. The leader ends this wait if the moves stop getting anywhere.
                Err(error) if error.is(ErrorKind::Stale) => {
                    first_failure = None;
                    if !this.has_warned.swap(true, Relaxed) {
                        tracing::warn!(%error, "waiting for room");
                    }
                    sleep(ROOM_POLL).await;
                    continue;
                }
                outcome => return outcome.map(|stored| (stored, on_its_way)),
            };
            attempt += 1;
            // The count spares a process that was frozen between two attempts.
            let is_hopeless =
                first_failure.get_or_insert_with(Instant::now).elapsed() > PATIENCE && attempt > 2;
            ensure!(!is_hopeless, Unavailable, "can't write to the store: {error}");
            if attempt == WARNING_ATTEMPT && !this.has_warned.swap(true, Relaxed) {
                tracing::warn!(%error, "the store takes no writes; trying for {} minutes", PATIENCE.as_secs() / 60);
            }
            tracing::debug!(%error, "writing an object again");
            if attempt > 1 {
                backoff.wait().await;
            }
        }
    }
}

/// Makes the shards, and checks the very buffers that are sent. They have their checksums by then, so the nodes see any later change.
fn encode_checked(header: ShardHeader, parts: Vec<Bytes>, pack: Option<&Pack>) -> Result<Vec<Bytes>> {
    let bodies = shard::encode_twice(header, &parts)
        .ok_or_else(|| error!(Corrupt, "a shard changed while its parity was made; {TEST_MEMORY}"))?;
    drop(parts);
    let (id, pieces) = (header.object.id, shard::pieces(header.code, &bodies));
    pack.map_or(Ok(()), |pack| pack.check(id, pieces, shard::sum_of_pieces(header, &bodies)))?;
    Ok(bodies)
}

impl Shared {
    /// Fails as `Unavailable` if another attempt may succeed, and as `Stale` while room is being made.
    async fn attempt(
        &self,
        &Contents { kind, advice, ref pack, is_closed }: &Contents,
        len: usize,
        start: &mut Vec<Bytes>,
        rest: &mut impl FnMut(ObjectId) -> Vec<Bytes>,
        attempt: u32,
    ) -> Result<ObjectRef> {
        let mut route = self.route.lock().await;
        // Nothing rewrites a record, and only a group of copies can be narrowed without that.
        let (group, upload) = match len <= SMALL_OBJECT_BYTES || kind == ObjectKind::SnapshotRecord {
            true => (route.copies(&self.lease, kind).await?, None),
            false => route.wide(&self.lease).await?,
        };
        drop(route);
        let map = self.lease.ledger().map().await?;
        let (writer, sequence) = (self.lease.writer(), self.next_sequence.fetch_add(1, Relaxed));
        ensure!(
            sequence <= ObjectId::MAX_SEQUENCE,
            Fenced,
            "writer {writer} has used all its sequence numbers"
        );
        let object = ObjectRef { id: ObjectId::new(writer, sequence), group: group.id, len: len as u32 };
        let header = ShardHeader { ledger: map.ledger, object, kind, code: group.code(), slot: 0, is_closed };
        let start_len = start.iter().map(Bytes::len).sum();
        let parts = [std::mem::take(start), rest(object.id)].concat();
        assert_eq!(
            parts.iter().map(Bytes::len).sum::<usize>(),
            len,
            "an object's length is known beforehand"
        );
        let pack = pack.clone();
        let encode = move || encode_checked(header, parts, pack.as_deref());
        let bodies = if len <= INLINE_BYTES {
            encode()?
        } else {
            // It waits for no core: queued behind sealing, whole packs would pile up in memory.
            let _encoder = self.encoders.acquire().await;
            self.env.blocking(encode).await?
        };

        let failures = self.send(&map, &group, (header, advice), &bodies, attempt).await;
        let Some((node, cause)) = failures.first().cloned() else {
            upload.into_iter().for_each(Upload::note_stored);
            return Ok(object);
        };
        let is_final =
            |cause: &Error| matches!(cause.kind, ErrorKind::Fenced | ErrorKind::Denied | ErrorKind::Invalid);
        if let Some((_, cause)) = failures.iter().find(|(_, cause)| is_final(cause)) {
            return Err(cause.clone());
        }
        self.retries.fetch_add(1, Relaxed);
        self.abandoned_bytes.fetch_add(len as u64, Relaxed);
        let decoded = shard::decode(header, &bodies, start_len);
        *start = vec![decoded.context(|| format!("a shard changed before it was stored; {TEST_MEMORY}"))?];
        // When many nodes go silent at once, the fault is likelier our own link or a restart, and it would be
        // a pity to store with little redundancy for that.
        let silent = failures.iter().filter(|(_, cause)| cause.is(ErrorKind::Unavailable)).count();
        if silent <= usize::from(map.settings.code.parity) || attempt >= HOPEFUL_ATTEMPTS {
            let mut route = self.route.lock().await;
            failures.into_iter().for_each(|(node, cause)| route.shun(node, cause));
        }
        Err(error!(Unavailable, "node {node}: {cause}"))
    }

    /// Sends all shards: in one step, or under a limit in many small ones.
    async fn send(
        &self,
        map: &ClusterMap,
        group: &Group,
        (header, Advice { trees_from, patience }): (ShardHeader, Advice),
        bodies: &[Bytes],
        attempt: u32,
    ) -> Failures {
        let (len, width) = (header.body_len(), bodies.len());
        let step = self
            .pace
            .as_ref()
            .map_or(len, |pace| (pace.bytes_in(PACED_STEP) / width).max(SMALLEST_STEP_BYTES));
        // Going round a slow node is worth space, but not redundancy.
        let has_spare_node =
            map.storage_nodes().filter(|node| node.up).count() > usize::from(map.settings.code.parity) + 1;
        let leniency = (has_spare_node && attempt < 2).then_some(1 + 3 * attempt);
        let watch = Watch { ledger: self.lease.ledger(), map, object: header.object.id, leniency };
        let (mut offset, needs_confirming) = (0, &AtomicBool::new(false));
        loop {
            let end = len.min(offset + step);
            if let Some(pace) = &self.pace {
                pace.admit((end - offset) * width).await;
            }
            self.bytes_sent.fetch_add(((end - offset) * width) as u64, Relaxed);
            let calls = (0..).zip(group.nodes()).map(|(slot, node)| async move {
                let (header, bulk) =
                    (ShardHeader { slot, ..header }, bodies[usize::from(slot)].slice(offset..end));
                let (to, abandoned_bytes) = (endpoint(map, node)?, self.abandoned_bytes.load(Relaxed));
                if end == len {
                    let staged_digest =
                        (offset > 0).then(|| Digest::of(&bodies[usize::from(slot)][..offset]));
                    let put = Put {
                        header,
                        staged: offset as u32,
                        trees_from,
                        staged_digest,
                        patience,
                        abandoned_bytes,
                    };
                    let (stored, _) = self.env.call_bulk(&to, &put, bulk).await?;
                    needs_confirming.fetch_or(stored.needs_confirming, Relaxed);
                } else {
                    self.env
                        .call_bulk(&to, &Stage { header, offset: offset as u32, abandoned_bytes }, bulk)
                        .await?;
                }
                Ok(())
            });
            let failures = watch.await_all(group.nodes().zip(calls).collect()).await;
            if failures.is_empty() && needs_confirming.load(Relaxed) {
                let calls = group.nodes().map(|node| (node, self.confirm(map, node, header.object.id)));
                return watch.await_all(calls.collect()).await;
            }
            if end == len || !failures.is_empty() {
                return failures;
            }
            offset = end;
        }
    }

    /// Every node has had its shard by now. So one that loses it after this answer will find the object on the others.
    async fn confirm(&self, map: &ClusterMap, node: NodeId, id: ObjectId) -> Result<()> {
        let held = self
            .env
            .call(&endpoint(map, node)?, &Survey { objects: vec![id], verify: false, is_final: false })
            .await?;
        ensure!(
            matches!(held[..], [Some(Held { rotten: false, .. })]),
            Unavailable,
            "it has lost a shard that it had just stored"
        );
        Ok(())
    }
}

#[test]
fn a_bit_that_flips_in_any_shard_is_seen_by_the_writer_even_under_a_sound_checksum() {
    use cairn_core::{ChunkId, HostId};

    let mut builder = PackBuilder::default();
    let content = shard::tests::content(70_001);
    content.chunks(9_000).for_each(|chunk| builder.push(ChunkId([7; 32]), chunk, HostId(0)));
    let (len, pack) = (builder.len(), builder.finish());
    for (data, parity) in [(1, 0), (2, 0), (4, 2)] {
        let header = shard::tests::header(data, parity, len);
        assert!(encode_checked(header, pack.encode(header.object.id), Some(&pack)).is_ok());
        // A flip before the encoding gives shards that agree with each other.
        for at in (0..len).step_by(997).chain(len - 40..len) {
            let mut object = pack.encode(header.object.id).concat();
            object[at] ^= 4;
            let encoded = encode_checked(header, vec![object.into()], Some(&pack));
            assert!(encoded.is_err(), "{data}+{parity}, byte {at}");
        }
    }
    let header = shard::tests::header(4, 2, len);
    let last_row = (header.payload_len() as usize - 1) / shard::BLOCK_BYTES;
    for (slot, row) in (0..6).flat_map(|slot| [(slot, 0), (slot, last_row)]) {
        shard::tests::FLIP.set(Some((slot, row)));
        let encoded = encode_checked(header, pack.encode(header.object.id), Some(&pack));
        shard::tests::FLIP.set(None);
        assert!(encoded.is_err(), "slot {slot}, row {row}");
    }
}
