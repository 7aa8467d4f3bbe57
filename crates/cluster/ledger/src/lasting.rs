//! A change that protects data counts as made only once it would outlast the old disks that the cluster promises to bear
//! (rule 20). A bare majority of the voters commits it, and two old disks and one absence could then undo it unnoticed.

use serde::{Deserialize, Serialize};

use crate::{Command, leader_rpc};

/// What to tell a person if `LedgerClient::has_fragile_change`.
pub const FRAGILE_CHANGE: &str = "the change is in force, but too few nodes have confirmed it, so it would be lost if some of \
     them came back with old disks. Start the nodes that are down, or finish their upgrade; it is safe once `cairn status` says \
     healthy";

/// Asks whether all that has been committed would outlast the promised old disks. The leader waits for that while it can hope for it.
#[derive(Clone, Serialize, Deserialize)]
pub struct IsLasting;
leader_rpc!(IsLasting, "ledger.is_lasting", Managers, bool);

impl Command {
    /// Whether it replaces a host's key, and so shuts the host's earlier credentials out.
    pub fn rotates(&self) -> bool {
        matches!(self, Self::EnrolHosts(hosts) if hosts.iter().any(|host| host.rotate))
    }

    /// Whether it does nothing but shut a credential out.
    pub fn revokes(&self) -> bool {
        matches!(self, Self::RevokeHost(_) | Self::RevokeHostMember { .. } | Self::RevokeOperator(_))
    }
}
