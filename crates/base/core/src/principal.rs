//! Who is at the other end of a connection.

use serde::{Deserialize, Serialize};

use crate::{HostId, NodeId, Result, ensure};

/// What a peer's certificate proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Principal {
    Admin,
    Node(NodeId),
    /// `credential` counts the host's enrolments. Only the newest is honoured.
    Host {
        id: HostId,
        credential: u32,
    },
    /// A peer without a certificate. It may only ask to join.
    Stranger,
    /// A person or program with a limited credential. No `id` is issued twice.
    Operator {
        id: u32,
        role: OperatorRole,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OperatorRole {
    /// Sees how the cluster and its hosts stand, and changes nothing.
    Monitor,
    /// Reads this host's snapshots.
    Restore(HostId),
    /// Runs the cluster, and reads no backup.
    Manage,
    /// From level 5. As a monitor, and reads the snapshots of the hosts in this group.
    Support(u32),
    /// From level 5. As a monitor, and enrols new hosts into this group.
    Enrol(u32),
}

impl OperatorRole {
    pub fn host_group(self) -> Option<u32> {
        if let Self::Support(group) | Self::Enrol(group) = self { Some(group) } else { None }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Monitor => "monitor",
            Self::Restore(_) => "restore",
            Self::Manage => "manage",
            Self::Support(_) => "support",
            Self::Enrol(_) => "enrol",
        }
    }
}

impl Principal {
    /// Whether this is the admin or a node.
    pub fn is_trusted(self) -> bool {
        matches!(self, Self::Admin | Self::Node(_))
    }

    pub fn operator_role(self) -> Option<OperatorRole> {
        if let Self::Operator { role, .. } = self { Some(role) } else { None }
    }

    /// Whether it may list the snapshots and jobs of every host.
    pub fn sees_all_hosts(self) -> bool {
        use OperatorRole::{Enrol, Manage, Monitor, Support};
        self.is_trusted() || matches!(self.operator_role(), Some(Monitor | Manage | Support(_) | Enrol(_)))
    }

    /// The host that this principal backs up as, or restores for.
    pub fn host(self) -> HostId {
        match self {
            Self::Host { id, .. } | Self::Operator { role: OperatorRole::Restore(id), .. } => id,
            _ => HostId(0),
        }
    }
}

/// Checks the name of a host, node or failure domain. These reach terminals, logs, metrics and file names.
pub fn check_name(name: &str) -> Result<()> {
    let plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
    ensure!(
        name.len() <= 253 && name.starts_with(|c: char| c.is_ascii_alphanumeric()) && name.chars().all(plain),
        Invalid,
        "{name:?} is not a valid name; use up to 253 letters, digits, '-', '_' and '.', starting with a \
         letter or digit"
    );
    Ok(())
}

/// A failure domain is a name, or two with a slash between them, as in `rack1/server2`.
pub fn check_domain(domain: &str) -> Result<()> {
    domain.splitn(2, '/').try_for_each(check_name)
}
