//! What a check has found.

use cairn_core::{Error, ErrorKind, ObjectId, SnapshotId};
use cairn_snapshot::read::SnapshotPath;

#[derive(Default)]
pub struct Report {
    pub snapshots: u64,
    /// The distinct chunks of those snapshots.
    pub chunks: u64,
    pub packs: u64,
    pub bytes_read: u64,
    /// Readable, but short of shards until repair has run or a node is back.
    pub degraded_packs: u64,
    /// The snapshots whose records had a rotten copy on a node. The ledger has each record too, and the nodes mend them.
    pub rotten_records: u64,
    /// The packs that the cluster had marked as lost or rejected before this check, needed or not.
    pub lost_packs: u64,
    /// Why the index couldn't be read to its end.
    pub index_error: Option<Error>,
    pub bad_packs: Vec<BadPack>,
    pub damaged_snapshots: Vec<DamagedSnapshot>,
    /// The packs that couldn't be checked, because their nodes don't answer. They may well be sound.
    pub unchecked_packs: u64,
    /// The snapshots that can't be read in full until those nodes are back.
    pub unchecked_snapshots: Vec<DamagedSnapshot>,
    /// Where the share that was checked begins and ends, from 0 to 1.
    pub share: Option<[f64; 2]>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.has_seen_all() && !self.has_damage()
    }

    /// Whether silent nodes have kept nothing from it.
    pub(crate) fn has_seen_all(&self) -> bool {
        self.index_error.as_ref().is_none_or(|error| !error.is(ErrorKind::Unavailable))
            && self.unchecked_packs == 0
            && self.unchecked_snapshots.is_empty()
    }

    /// Whether something is wrong that the return of silent nodes wouldn't mend.
    pub fn has_damage(&self) -> bool {
        self.index_error.as_ref().is_some_and(|error| !error.is(ErrorKind::Unavailable))
            || !self.bad_packs.is_empty()
            || !self.damaged_snapshots.is_empty()
    }
}

pub struct BadPack {
    pub pack: ObjectId,
    pub error: Error,
    /// The hosts that published wrong bytes or wrong entries in it. Only the admin learns their names.
    pub culprits: Vec<String>,
    pub is_marked_lost: bool,
}

pub struct DamagedSnapshot {
    pub id: SnapshotId,
    pub host: String,
    /// The first of the files that lack bytes, and of the folders that lack entries.
    pub paths: Vec<SnapshotPath>,
    pub path_count: u64,
}
