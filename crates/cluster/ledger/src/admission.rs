//! Requests about the backups that run, and those that wait for their turn (rule 32).

use std::time::Duration;

use cairn_core::{SnapshotId, SourceId, WriterId};
use serde::{Deserialize, Serialize};

use crate::{leader_rpc, messages::Pulse};

/// Joins the leader's queue, or stays in it. The queue isn't in the log, so each request says all that a new leader
/// needs to know.
#[derive(Clone, Serialize, Deserialize)]
pub struct AskTurn {
    /// That of the `OpenBackup` which is to follow.
    pub nonce: u64,
    pub source: SourceId,
    pub parent: Option<SnapshotId>,
    pub waited: Duration,
}
leader_rpc!(AskTurn, "ledger.ask_turn", Writers, Turn);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Turn {
    /// A place is kept for a few heartbeats' time.
    Go,
    Wait {
        ahead: u64,
        ask_again_in: Duration,
    },
}

/// A heartbeat that also says how the backup is going.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReportActivity(pub WriterId, pub Activity);
leader_rpc!(ReportActivity, "ledger.activity", Writers, Pulse);

/// The host's own word. It is only shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// The new and changed content that it has found, before deduplication.
    pub bytes: u64,
    /// Parity included.
    pub bytes_sent: u64,
    pub waits_for: WaitsFor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitsFor {
    /// The host's own disks, or the command that makes a dump.
    #[default]
    Source,
    /// Lookups, and the verifying of what other hosts stored.
    Index,
    Upload,
    /// They have claimed chunks that it needs.
    OtherHosts,
    /// Too many are down to read all that it refers to.
    Nodes,
    /// Whether a loss has hit its parent.
    Assessment,
    Turn,
}

/// The running backups, oldest first, and then the waiting ones in their order.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListRunning;
leader_rpc!(ListRunning, "ledger.running", Monitors, Vec<Running>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Running {
    pub host: String,
    /// `None` while it waits for its turn.
    pub writer: Option<WriterId>,
    /// How long it has run, or waited.
    pub age: Duration,
    /// It has no parent, and so reads everything.
    pub is_first: bool,
    pub is_stopping: bool,
    /// `None` until its first heartbeat.
    pub activity: Option<Activity>,
}

/// Stops the running and waiting backups of the host of that name, and says how many have yet to end.
#[derive(Clone, Serialize, Deserialize)]
pub struct StopBackups(pub String);
leader_rpc!(StopBackups, "ledger.stop_backups", Managers, u64);
