//! What a writer says of its work, in its commands.

use std::collections::BTreeSet;

use cairn_core::{Epoch, Numbered, ObjectId, ObjectRef, SegmentRef, SnapshotId, SourceId, WriterId};
use cairn_format::snapshot::SnapshotRecord;
use serde::{Deserialize, Serialize};

use super::PackSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Pins the host's newest snapshot of this source as its parent.
    Backup { source: SourceId },
    /// Writes nothing. A restore names the snapshot to pin.
    Reader { snapshot: Option<SnapshotId> },
    /// Writes only copies of what is stored already, so it needs neither salvage nor draining.
    Maintenance,
}

/// Durable packs, and the durable segments that list all their chunks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Batch {
    pub packs: Vec<ObjectRef>,
    pub segments: Vec<SegmentRef>,
}

/// Rule 10: from now on the writer reuses only packs offered as of `epoch`.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Acknowledgement {
    pub epoch: Epoch,
    /// The packs that it has reused, and not pinned before.
    pub pins: PackSet,
}

/// What a backup says of its snapshot as it commits.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Reliance {
    /// It took chunks from its parent without looking them up, or searching it for those that are lost.
    pub trusts_parent: bool,
    /// The writers of the packs that it wrote or reused.
    pub writers: BTreeSet<WriterId>,
}

/// Objects of earlier ledgers, in a range of ids.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Adoption {
    /// The packs are the earlier ledgers'. The segments that list them are the adopting writer's.
    pub batch: Batch,
    /// Each record, where it lies, and the size of its files.
    pub snapshots: Vec<(SnapshotRecord, ObjectRef, u64)>,
    pub first: ObjectId,
    /// Where the next adoption starts, unless this is the last.
    pub next: Option<ObjectId>,
}
