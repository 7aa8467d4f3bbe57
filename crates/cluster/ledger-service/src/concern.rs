//! Whose expiry a change can affect. Each host's snapshots are judged apart, so a change for one host leaves the verdicts on the
//! others as they were (rule 41).

use std::collections::BTreeSet;

use cairn_core::{HostId, SnapshotId};
use cairn_ledger::{Command, Ledger};

/// The hosts for which `command` changes what is kept. `None` stands for all, and is the answer in any doubt.
pub(crate) fn hosts_of(ledger: &Ledger, command: &Command) -> Option<BTreeSet<HostId>> {
    let owner = |&id: &SnapshotId| Some(ledger.snapshots().get_kept(id)?.host);
    match command {
        Command::SetRules { scope, .. } => Some([scope.host()?].into()),
        Command::Forget(ids) | Command::Undelete(ids) => ids.iter().map(owner).collect(),
        Command::AddHold { host, snapshots, .. } => {
            let named = host.iter().map(|label| ledger.hosts().id_of_label(label).ok());
            named.chain(snapshots.iter().map(owner)).collect()
        }
        Command::ReleaseHold(name) => {
            let hold = ledger.holds().0.get(name)?;
            hold.hosts.iter().copied().map(Some).chain(hold.snapshots.iter().map(owner)).collect()
        }
        _ => None,
    }
}

/// What the sender of a change has gone by.
pub(crate) enum Basis {
    Nothing,
    /// What is kept of these hosts, and the settings of the whole fleet.
    Hosts(BTreeSet<HostId>),
    Everything,
}

impl Basis {
    /// For commands that rest on reading, each with its [`hosts_of`]. Only an expiry is known to go by its own hosts alone.
    pub(crate) fn of(commands: &[(Command, Option<BTreeSet<HostId>>)]) -> Self {
        let mut all = BTreeSet::new();
        for command in commands {
            let (Command::Forget(_), Some(hosts)) = command else { return Self::Everything };
            all.extend(hosts);
        }
        Self::Hosts(all)
    }
}
