//! Listing a mirror's snapshots in a cluster that is filled from it, from level 5.

use std::collections::BTreeMap;

use cairn_core::{HostId, Numbered, ObjectRef, Position, Timestamp};
use cairn_format::snapshot::SnapshotRecord;

/// A row of a mirror, and where the fill has stored its record.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct MirroredSnapshot {
    pub record: SnapshotRecord,
    pub object: ObjectRef,
    pub bytes: u64,
    pub host: HostId,
    /// When a push first found that the old cluster had forgotten it.
    pub forgotten: Option<Timestamp>,
}

/// What doesn't count against quotas, because a fill may have copied it only for forgotten snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct FillAllowance {
    /// When the fill last put a snapshot in the trash.
    pub filled_at: Position,
    pub bytes: BTreeMap<HostId, u64>,
}
