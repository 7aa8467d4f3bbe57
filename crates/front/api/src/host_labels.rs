//! What listings call the host of a snapshot. The name in a record may since have gone to another host.

use std::collections::HashMap;

use cairn_core::{HostId, Result};
use cairn_credentials::Connection;
use cairn_env::Access;
use cairn_ledger::{Snapshot, queries::ListHosts};
use cairn_mirror::Mirror;

/// It is empty for a host, which sees only its own snapshots.
#[derive(Default)]
pub struct HostLabels(HashMap<HostId, String>);

impl HostLabels {
    pub async fn of_cluster(connection: &Connection) -> Result<Self> {
        if !connection.credential()?.may(Access::Monitors) {
            return Ok(Self::default());
        }
        let hosts = connection.ledger()?.ask(ListHosts).await?;
        Ok(Self(hosts.into_iter().map(|host| (host.id, host.name)).collect()))
    }

    pub async fn of_mirror(connection: &Connection, mirror: &Mirror) -> Result<Self> {
        let sees_all = connection.credential()?.may(Access::Monitors);
        let Some(known) = mirror.hosts().await.filter(|_| sees_all) else { return Ok(Self::default()) };
        Ok(Self(known.hosts.iter().map(|host| (host.id, known.hosts.label_of(host.id))).collect()))
    }

    pub fn of<'a>(&'a self, snapshot: &'a Snapshot) -> &'a str {
        self.0.get(&snapshot.host).unwrap_or(&snapshot.record.host)
    }
}
