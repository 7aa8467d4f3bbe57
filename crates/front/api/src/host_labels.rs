//! What listings call the host of a snapshot. The name in a record may since have gone to another host.

use std::collections::HashMap;

use cairn_core::{HostId, Result};
use cairn_credentials::{Connection, credential::Credential};
use cairn_env::Access;
use cairn_format::keys::Keyring;
use cairn_ledger::{Host, Snapshot, queries::ListHosts};
use cairn_mirror::Mirror;

/// It is empty for a host, which sees only its own snapshots.
#[derive(Default)]
pub struct HostLabels(HashMap<HostId, Host>);

impl HostLabels {
    pub async fn of_cluster(connection: &Connection) -> Result<Self> {
        if !connection.credential()?.may(Access::Monitors) {
            return Ok(Self::default());
        }
        let hosts = connection.ledger()?.ask(ListHosts).await?;
        Ok(Self(hosts.into_iter().map(|host| (host.id, host)).collect()))
    }

    pub async fn of_mirror(connection: &Connection, mirror: &Mirror) -> Result<Self> {
        let sees_all = connection.credential()?.may(Access::Monitors);
        let Some(known) = mirror.hosts().await.filter(|_| sees_all) else { return Ok(Self::default()) };
        Ok(Self(known.hosts.labelled().into_iter().map(|host| (host.id, host)).collect()))
    }

    pub fn ids(&self) -> impl Iterator<Item = HostId> {
        self.0.keys().copied()
    }

    pub fn of<'a>(&'a self, snapshot: &'a Snapshot) -> &'a str {
        self.0.get(&snapshot.host).map_or(&snapshot.record.host, |host| &host.name)
    }

    pub fn is_revoked(&self, host: HostId) -> bool {
        self.0.get(&host).is_some_and(|host| host.revoked)
    }

    /// Whether the host is outside the group of a support operator's credential.
    pub fn is_beyond(&self, credential: &Credential, host: HostId) -> bool {
        credential.group().is_some_and(|group| self.0.get(&host).is_none_or(|host| host.group() != group))
    }

    /// The old and the new label of each former host that has been taken back since `earlier`.
    pub fn taken_back_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = (&'a str, &'a str)> {
        earlier.0.values().filter_map(|old| {
            let new = self.0.get(&old.id).filter(|new| !new.is_removed && new.name != old.name)?;
            Some((old.name.as_str(), new.name.as_str()))
        })
    }

    /// The keys that `credential` has to a host's notes and jobs' names. If it has none, these open nothing.
    pub fn keyring_of(&self, credential: &Credential, host: HostId) -> Keyring {
        credential.keyring_if_any(self.0.get(&host))
    }
}
