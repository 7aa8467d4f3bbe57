//! Keeping a ledger that has been replaced from confirming anything. The seals on most of its members do that. A host's
//! own guard covers the earlier levels, and nodes that run although the admin has declared them gone.

use std::collections::BTreeSet;

use cairn_core::{LedgerId, NodeId};
use cairn_env::rpc;
use serde::{Deserialize, Serialize};

use crate::Electorate;

/// Asks any node which ledgers it knows to have been replaced.
#[derive(Serialize, Deserialize)]
pub struct WhichPredecessors;
rpc!(WhichPredecessors, "ledger.predecessors", Members, BTreeSet<LedgerId>);

/// Asks whether most of the members still follow this ledger. Otherwise they may have a successor, with snapshots that this lacks.
#[derive(Clone, Serialize, Deserialize)]
pub struct IsCurrent;
crate::leader_rpc!(IsCurrent, "ledger.is_current", Members, bool);

/// Asks for the names of the silent members that may have confirmed snapshots which this ledger lacks, since others have
/// restarted without them. Mostly there are none.
#[derive(Clone, Serialize, Deserialize)]
pub struct WhoMayKnowMore;
crate::leader_rpc!(WhoMayKnowMore, "ledger.who_may_know_more", Members, Vec<String>);

/// Gives up what only this silent member may know. That holds until nodes restart without it again.
#[derive(Clone, Serialize, Deserialize)]
pub struct GiveUpOn(pub NodeId);
crate::leader_rpc!(GiveUpOn, "ledger.give_up_on", Admin, ());

/// Refuses to delete while the list of snapshots may lack some that need the data. `silent` is [`WhoMayKnowMore`]'s answer.
/// The node may only be restarting, so a round tries again for a while.
pub fn check_list_is_whole(silent: &[String]) -> cairn_core::Result<()> {
    cairn_core::ensure!(silent.is_empty(), Stale, "collection waits, since {}", describe_doubt(silent));
    Ok(())
}

/// With the step that ends it.
pub fn describe_doubt(silent: &[String]) -> String {
    format!(
        "nodes have restarted without hearing from {}, so if their disks were put back to older copies, newer snapshots may be \
         missing; start each node that is down, or run `cairn node give-up NAME` if no disk was put back or the node is gone for good",
        silent.join(", ")
    )
}

/// What a node tells a recovery of its part in a ledger.
#[derive(Serialize, Deserialize)]
pub struct Membership {
    /// `None` if its disk is empty, and it has met no other node.
    pub ledger: Option<LedgerId>,
    pub is_sealed: bool,
    /// The latest that it knows.
    pub electorate: Option<Electorate>,
    /// A node of 0.5.0 doesn't say.
    #[serde(default)]
    pub memory: Option<Memory>,
}

/// Whether a node still has all that it has vouched for in its ledger.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Memory {
    /// Unless it has never voted, or its disk has been emptied or damaged since.
    pub log: Option<WholeLog>,
    /// Its process has caught up with a leader, so its replica has every commit that the node ever acknowledged.
    pub has_caught_up: bool,
    /// Its replica has the halt, after which nothing was confirmed.
    pub has_halt: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct WholeLog {
    /// The term and index of its last entry.
    pub end: (u64, u64),
    /// The voters there, and those that are giving way to them.
    pub voters: [BTreeSet<NodeId>; 2],
}

/// Has a node promise, durably, to take no more part in its ledger until it is given a successor (rule 43). It refuses if that
/// is no longer this one.
#[derive(Serialize, Deserialize)]
pub struct Seal {
    pub ledger: Option<LedgerId>,
    /// A node that would refuse this build's successor refuses its seal too.
    pub sender_level: cairn_core::Level,
}
rpc!(Seal, "recovery.seal_at_level", Admin, ());
