//! The ledger's state and log entries as 0.2.0 stores them, in postcard. Never change this file: the order of fields
//! and variants is the format. The types that level 2 left as they were come from [`super::level1`].

use std::collections::BTreeMap;

use bytes::Bytes;
use cairn_core::{
    Epoch, GroupId, HostId, LedgerId, Level, NodeId, ObjectId, Position, SnapshotId, SourceId, Timestamp,
    WriterId,
};
use serde::{Deserialize, Serialize};

use super::level1::{
    Acknowledgement, Adoption, Batch, Code, Collection, Group, Lineage, NodeSpec, ObjectRef, PackSet, Packs,
    Policy, Principal, Recovery, Role, SegmentRef, Segments, Settings, SnapshotRecord, Snapshots, Writer,
};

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
    tombstones: Vec<SnapshotId>,
    growth: Vec<(Timestamp, u64)>,
}

#[derive(Serialize, Deserialize)]
pub struct Proposal {
    by: Principal,
    time: Timestamp,
    command: Command,
    decision: Option<Decision>,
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
    MoveSlots(Vec<SlotMove>),
    RaiseLevel { level: Level, client_level: Level },
    OpenBackup { nonce: u64, source: SourceId, intent: Intent },
    NoteFailure { source: SourceId, writer: Option<WriterId>, label: Bytes, reason: Bytes },
    DismissJob { host: HostId, source: SourceId },
    GiveUp(NodeId),
    Release { writer: WriterId, map_version: u64 },
    NoteBuild { host: HostId, build: Build },
    SetCode(Code),
    Recoded(Code),
    Dissolve(Vec<GroupId>),
    NoteStored(u64),
}

#[derive(Serialize, Deserialize)]
struct Decision {
    groups: Vec<Layout>,
    moves: Vec<SlotMove>,
    index_servers: Option<Vec<Vec<NodeId>>>,
}

#[derive(Serialize, Deserialize)]
struct Layout {
    data_shards: u8,
    nodes: Vec<NodeId>,
    first: GroupId,
}

#[derive(Serialize, Deserialize)]
struct SlotMove {
    group: GroupId,
    slot: u8,
    from: Option<NodeId>,
    to: NodeId,
}

#[derive(Serialize, Deserialize)]
struct Intent {
    parent: Option<SnapshotId>,
    label: Bytes,
    record_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Build {
    version: String,
    level: Level,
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
    level: Level,
    client_level: Level,
    is_recoding: bool,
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
enum NodeState {
    Active,
    Draining,
    Removed,
    Invited,
    Gone,
}

#[derive(Serialize, Deserialize)]
struct Hosts {
    hosts: BTreeMap<HostId, Host>,
    floor: u32,
    by_name: BTreeMap<String, HostId>,
    jobs: BTreeMap<HostId, BTreeMap<SourceId, Job>>,
}

#[derive(Serialize, Deserialize)]
struct Host {
    id: HostId,
    name: String,
    credential: u32,
    revoked: bool,
    last_success: Option<Timestamp>,
    last_failure: Option<Timestamp>,
    build: Option<Build>,
}

#[derive(Serialize, Deserialize)]
struct Job {
    label: Bytes,
    runs: Vec<Run>,
    is_dismissed: bool,
    first_success: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
struct Run {
    writer: Option<WriterId>,
    time: Timestamp,
    ending: Ending,
    reason: Bytes,
}

#[derive(Serialize, Deserialize)]
enum Ending {
    Complete(SnapshotId),
    Incomplete(SnapshotId),
    Failed,
}
