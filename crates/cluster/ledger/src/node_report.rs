//! What a node tells the leader of itself.

use cairn_core::{GroupId, Level, NodeId, Position, WriterId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub position: Position,
    /// Whether it has caught up with the ledger and, if it is a voter, may vote (rule 20).
    pub caught_up: bool,
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// Only its reserve is left.
    pub full: bool,
    /// How many shards it should hold and doesn't. `None` until it has looked.
    pub missing_shards: Option<u64>,
    /// All the missing shards are of slots that are moving here.
    pub is_only_filling: bool,
    /// Whether it has loaded its ranges of the index.
    pub index_loaded: bool,
    pub support: Support,
    /// Its replica differs from most voters', so it deletes nothing.
    pub differs: bool,
    pub disks: Vec<DiskReport>,
    /// Why it can store no shard: its own folder has failed, or every one of its disks.
    pub store_failure: Option<String>,
    /// Why it has been unable to write the ledger's log for some seconds.
    pub log_failure: Option<String>,
    /// The release that it runs.
    pub version: String,
    /// It has counted the committed objects that it lacks. `missing_shards` also waits for those of open writers.
    #[serde(default)]
    pub has_counted: bool,
    /// What it can hold, apart from its reserve. `None` while it is loading a disk.
    pub usable_bytes: Option<u64>,
    /// What it holds of each group.
    pub group_bytes: Vec<(GroupId, u64)>,
    /// How fast it has lately been getting the shards that it lacks, in bytes a second.
    pub repair_rate: Option<u64>,
    /// It has restarted, or gained or lost a disk, since this writer opened. So it may lack shards that it acknowledged to
    /// writers up to this one. `None` until it knows.
    #[serde(default)]
    pub last_earlier_writer: Option<WriterId>,
    #[serde(default)]
    pub readings: crate::slowness::Readings,
    /// The groups whose slots are moving to it, and of which its last pass of repair couldn't get every shard.
    #[serde(default)]
    pub stuck_groups: Vec<GroupId>,
    /// How far it has applied the ledger and noted its members, unless it has left that ledger (rule 43).
    #[serde(default)]
    pub acknowledged: Position,
    /// The members that no leader has heard from since this node started. If its disk is old, they may have what it has forgotten.
    #[serde(default)]
    pub unmet: Vec<NodeId>,
    /// The newest member when this node started. A later one can have witnessed nothing that this node may have forgotten.
    #[serde(default)]
    pub last_member_at_start: Option<NodeId>,
}

/// One of a node's folders for shards. The ledger itself knows nothing of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskReport {
    pub path: String,
    pub state: DiskState,
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// Why it has failed.
    pub problem: Option<String>,
    /// How many of its shards have failed a checksum or a read, since the node started.
    #[serde(default)]
    pub rotten_shards: u64,
    /// How many writes and syncs have failed since then, and reads while it was loaded.
    #[serde(default)]
    pub io_errors: u64,
    /// It writes far more slowly than the node's other disks.
    #[serde(default)]
    pub slow: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    Loading,
    Up,
    /// Only its reserve is left.
    Full,
    Failed,
    /// It is no longer in the node's settings, and is read until its shards have been rebuilt.
    Leaving,
}

impl NodeReport {
    /// Why the node can't do its work. The leader then counts it as down, though it answers.
    pub fn failure(&self) -> Option<&str> {
        self.store_failure.as_deref().or(self.log_failure.as_deref())
    }

    /// Whether it is known to lack shards that the map says it has.
    pub fn has_gaps(&self) -> bool {
        self.missing_shards.is_some_and(|missing| missing > 0) && !self.is_only_filling
    }
}

/// What a node tells the leader about levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Support {
    /// The highest level that its build supports.
    pub newest: Level,
    /// The admin wants the cluster to stay at this level. It means nothing once the cluster is above it.
    pub held: Option<Level>,
}

impl Support {
    /// A hold from below the floor can't keep the store there. It still keeps the way back to the release before.
    pub fn holds(&self, level: Level) -> bool {
        self.held.is_some_and(|held| held.max(Level::FLOOR) >= level)
    }
}

/// A leader that can't read a node's reports takes it for down, and backups stop in the middle of an upgrade.
#[test]
fn a_report_grows_only_at_its_end() {
    use cairn_env::wire;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Released {
        position: Position,
        caught_up: bool,
        used_bytes: u64,
        free_bytes: u64,
        full: bool,
        missing_shards: Option<u64>,
        is_only_filling: bool,
        index_loaded: bool,
        support: Support,
        differs: bool,
        disks: Vec<DiskReport>,
        store_failure: Option<String>,
        log_failure: Option<String>,
        version: String,
        has_counted: bool,
        usable_bytes: Option<u64>,
        group_bytes: Vec<(GroupId, u64)>,
        repair_rate: Option<u64>,
    }
    let (usable_bytes, group_bytes, repair_rate) = (Some(1 << 40), vec![(GroupId(2), 3)], Some(4));
    let shared = NodeReport { usable_bytes, group_bytes, repair_rate, ..NodeReport::default() };
    let new = NodeReport { last_earlier_writer: Some(WriterId(5)), ..shared.clone() };
    let old: Released = wire::decode(&wire::encode(&new), "a report").unwrap();
    assert_eq!((old.usable_bytes, old.repair_rate), (usable_bytes, repair_rate));
    assert_eq!(wire::decode(&wire::encode(&old), "a report"), Ok(shared));
}
