//! What the ledger answers to a command.

use cairn_core::{
    ChunkId, Epoch, HostId, NodeId, Position, Principal, SegmentRef, SnapshotId, Timestamp, WriterId,
};
use serde::{Deserialize, Serialize};

use super::{Group, PackSet, Packs, Snapshot, Wholeness};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Node(NodeId),
    /// Each host's id and credential number, in the order asked.
    Hosts(Vec<(HostId, u32)>),
    Opened(Box<Opened>),
    Granted(Grant),
    View(Box<View>),
    Epoch(Epoch),
    Retired(PackSet),
    Groups(Vec<Group>),
    /// Nothing was opened, since as many backups run as the policy allows.
    NoPlace,
    Operator(Principal),
    /// The hosts in the order asked, as their new credentials must have them.
    Enrolled(Vec<super::Host>),
}

impl Outcome {
    pub(super) fn view(view: View) -> Self {
        Self::View(Box::new(view))
    }
}

/// The groups that a writer may write to.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub wide: Group,
    /// For small objects: one data shard, so every shard is a copy.
    pub copies: Group,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Opened {
    pub writer: WriterId,
    /// The name of the host, or empty.
    pub host: String,
    pub position: Position,
    pub time: Timestamp,
    pub epoch: Epoch,
    pub last_loss: Epoch,
    /// Absent for a reader, and while too few nodes are up.
    pub grant: Option<Grant>,
    /// The snapshot that the writer pins.
    pub parent: Option<Parent>,
    /// Earlier backups of the same host and source that aren't settled. They may have crashed.
    pub predecessors: Vec<WriterId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parent {
    pub snapshot: Snapshot,
    pub wholeness: Wholeness,
    /// Some chunk of it is left only in copies that this host has never verified, and the index can't say which.
    #[serde(default)]
    pub is_distrusted: bool,
}

/// The ledger at one position. Its segments stay readable while the writer that asked stays open.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub position: Position,
    pub epoch: Epoch,
    pub last_loss: Epoch,
    pub segments: Vec<SegmentRef>,
    pub packs: Packs,
    /// The listed and pinned snapshots that the caller may see.
    pub roots: Vec<(SnapshotId, ChunkId)>,
    /// After `Mark`: the victims that are pinned, and so won't be retired this round.
    pub spared: PackSet,
    /// Set if `packs` lacks its live packs, which are too many for one reply. The client [fetches](crate::messages::GetPackPage) them.
    #[serde(default)]
    pub packs_ticket: Option<u64>,
}
