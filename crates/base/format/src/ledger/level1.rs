//! The ledger's state and log entries as the first release stores them, in postcard. Never change this file: the
//! order of fields and variants is the format. The types of the same names in `cairn-ledger` say what they mean.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{
    ChunkId, Epoch, GroupId, HostId, LedgerId, NodeId, ObjectId, Position, SnapshotId, SourceId, Timestamp,
    WriterId,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

pub(super) type PackSet = BTreeSet<ObjectId>;

#[derive(Serialize, Deserialize)]
pub struct Ledger {
    position: Position,
    epoch: Epoch,
    map: ClusterMap,
    hosts: Hosts,
    last_writer: WriterId,
    writers: BTreeMap<WriterId, Writer>,
    packs: Packs,
    segments: Segments,
    snapshots: Snapshots,
    collection: Option<Collection>,
    last_collected: Option<Timestamp>,
    last_retirement: Position,
    last_removal: Position,
    lineage: Lineage,
    recovery: Option<Recovery>,
}

#[derive(Serialize, Deserialize)]
pub struct Proposal {
    by: Principal,
    time: Timestamp,
    command: Command,
}

#[derive(Serialize, Deserialize)]
enum Command {
    Init { id: LedgerId, settings: Settings, nodes: Vec<NodeSpec> },
    SetPolicy(Policy),
    AddNode(NodeSpec),
    SetNodeHealth { node: NodeId, up: bool, full: bool },
    Drain(NodeId),
    Evacuate(NodeId),
    Filled { node: NodeId, as_of: Position },
    SplitRanges { bits: u8 },
    AddHosts(Vec<String>),
    RevokeHost(String),
    Open { nonce: u64, role: Role },
    Grant { writer: WriterId, avoid: Vec<NodeId> },
    Checkpoint { writer: WriterId, batch: Batch, acknowledge: Option<Acknowledgement> },
    Finish { batch: Batch, snapshot: SnapshotRecord, record: ObjectRef, checked_loss: Epoch, bytes: u64 },
    Close(WriterId),
    Settle { salvager: WriterId, writer: WriterId, batch: Batch },
    Pin { writer: WriterId, snapshots: bool },
    Swap { writer: WriterId, inputs: Vec<ObjectId>, outputs: Vec<SegmentRef> },
    Forget(Vec<SnapshotId>),
    Condemn { collector: WriterId, victims: PackSet },
    Mark { collector: WriterId, epoch: Epoch },
    Retire { collector: WriterId, epoch: Epoch },
    MarkLost(Vec<ObjectId>),
    MarkFound(Vec<ObjectId>),
    Assess { loss: Epoch, damaged: Vec<SnapshotId> },
    InviteNode(NodeSpec),
    Reject(Vec<ObjectId>),
    Remove(NodeId),
    Omit(Vec<ObjectId>),
    Reindexed { packs: Vec<ObjectId>, as_of: Position },
    Adopt { writer: WriterId, adoption: Adoption },
    EndRecovery,
    Halt,
    Spread { writer: WriterId, avoid: Vec<NodeId> },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Principal {
    Admin,
    Node(NodeId),
    Host { id: HostId, credential: u32 },
    Stranger,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Role {
    Backup { source: SourceId },
    Reader { snapshot: Option<SnapshotId> },
    Maintenance,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Batch {
    packs: Vec<ObjectRef>,
    segments: Vec<SegmentRef>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Acknowledgement {
    epoch: Epoch,
    pins: PackSet,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Adoption {
    batch: Batch,
    snapshots: Vec<(SnapshotRecord, ObjectRef, u64)>,
    first: ObjectId,
    next: Option<ObjectId>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ObjectRef {
    id: ObjectId,
    group: GroupId,
    len: u32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SegmentRef {
    object: ObjectRef,
    hash: [u8; 32],
    range: IdRange,
    entries: u32,
    level: u8,
}

#[derive(Serialize, Deserialize)]
struct IdRange {
    bits: u8,
    index: u32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotRecord {
    writer: WriterId,
    host: String,
    source: SourceId,
    time: Timestamp,
    root: ChunkId,
    sealed: Bytes,
}

#[derive(Serialize, Deserialize)]
struct ClusterMap {
    ledger: LedgerId,
    version: u64,
    settings: Settings,
    nodes: Vec<Node>,
    groups: Vec<Group>,
    range_bits: u8,
    range_servers: Vec<Vec<NodeId>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Settings {
    code: Code,
    lease: Duration,
    chunk_bytes: u32,
    policy: Policy,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Code {
    data: u8,
    parity: u8,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Policy {
    keep_last: u32,
    keep_daily: u32,
    keep_weekly: u32,
    keep_monthly: u32,
    collect_every: Option<Duration>,
    grace: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
struct Node {
    id: NodeId,
    spec: NodeSpec,
    state: NodeState,
    up: bool,
    full: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct NodeSpec {
    name: String,
    address: String,
    domain: String,
}

#[derive(Serialize, Deserialize)]
enum NodeState {
    Active,
    Draining,
    Removed,
    Invited,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Group {
    id: GroupId,
    data_shards: u8,
    slots: Vec<Slot>,
}

#[derive(Serialize, Deserialize)]
struct Slot {
    node: NodeId,
    filling: Option<Position>,
    previous: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct Hosts {
    hosts: BTreeMap<HostId, Host>,
    floor: u32,
    by_name: BTreeMap<String, HostId>,
}

#[derive(Serialize, Deserialize)]
struct Host {
    id: HostId,
    name: String,
    credential: u32,
    revoked: bool,
    last_success: Option<Timestamp>,
    last_failure: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Writer {
    id: WriterId,
    owner: Principal,
    role: Role,
    opened: Position,
    opened_time: Timestamp,
    closed: Option<Position>,
    groups: Vec<Group>,
    epoch: Epoch,
    pins: PackSet,
    parent: Option<SnapshotId>,
    segments_pinned: Vec<Position>,
    snapshots_pinned: Vec<Position>,
    nonce: u64,
    committed: RoaringBitmap,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Packs {
    live: BTreeMap<WriterId, WriterPacks>,
    condemned: PackSet,
    lost: PackSet,
    rejected: PackSet,
    omitted: BTreeMap<ObjectId, Position>,
}

#[derive(Serialize, Deserialize)]
struct WriterPacks {
    host: Option<HostId>,
    salvaged: Option<Timestamp>,
    sequences: Vec<(GroupId, RoaringBitmap)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Segments {
    listed: BTreeMap<ObjectId, Listing>,
    by_position: BTreeSet<(Position, ObjectId)>,
    pinned: BTreeMap<ObjectId, (SegmentRef, Range<Position>)>,
    last_swap: Position,
    rewritten_entries: u64,
}

#[derive(Serialize, Deserialize)]
struct Listing {
    segment: SegmentRef,
    committed: Position,
    newest: Position,
    first_writer: WriterId,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Snapshots {
    listed: BTreeMap<SnapshotId, Snapshot>,
    by_source: BTreeMap<(HostId, SourceId, Position), SnapshotId>,
    pinned: BTreeMap<SnapshotId, (Snapshot, Position)>,
    records: BTreeSet<ObjectId>,
    last_loss: Epoch,
    assessed_loss: Epoch,
    damaged: BTreeSet<SnapshotId>,
}

#[derive(Serialize, Deserialize)]
struct Snapshot {
    id: SnapshotId,
    host: HostId,
    record: SnapshotRecord,
    object: ObjectRef,
    committed: Position,
    checked_loss: Epoch,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Collection {
    collector: WriterId,
    epoch: Epoch,
    marked: Option<Marked>,
}

#[derive(Serialize, Deserialize)]
struct Marked {
    spared: PackSet,
    last_loss: Epoch,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Lineage {
    generation: u8,
    predecessors: BTreeSet<LedgerId>,
    witnesses: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Recovery {
    Adopting { next: ObjectId },
    AwaitingCheck,
    Needed,
}
