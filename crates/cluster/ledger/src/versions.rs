//! What an erasure asks: every record that the ledger keeps for a host. And what that host asks of its erasures.

use cairn_core::{Principal, Result, SnapshotId, Timestamp, WriterId};
use serde::{Deserialize, Serialize};

use crate::{Age, ErasureNotice, Forgotten, Ledger, Snapshot, Wholeness, leader_rpc, queries::Query};

/// Keeps a page well inside one message.
const PAGE_BYTES: usize = 4 << 20;

/// One page of a host's listed and forgotten snapshots, and of their former versions, by id.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListVersions {
    pub host: String,
    pub first: SnapshotId,
}
leader_rpc!(ListVersions, "ledger.versions", Admin, VersionPage);

#[derive(Serialize, Deserialize)]
pub struct VersionPage {
    pub versions: Vec<SnapshotVersion>,
    pub next: Option<SnapshotId>,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotVersion {
    pub snapshot: Snapshot,
    pub in_trash: Option<TimeInTrash>,
    pub hold: Option<String>,
    pub wholeness: Wholeness,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TimeInTrash {
    pub time: Timestamp,
    pub grace_until: Age,
    pub locked_until: Age,
}

impl Query for ListVersions {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<VersionPage> {
        ledger.check_not_halted()?;
        ledger.check_not_adopting()?;
        let (host, snapshots) = (ledger.hosts().id_of_label(&self.host)?, ledger.snapshots());
        let trash = |old: Forgotten| {
            let grace_until = old.since.after(ledger.settings().policy.grace());
            (old.snapshot, Some(TimeInTrash { time: old.time, grace_until, locked_until: old.locked_until }))
        };
        let forgotten = snapshots.trash_entries().filter(|(_, old)| old.host == host).map(|(id, _)| id);
        let mut ids =
            Vec::from_iter(snapshots.ids_of_host(host).chain(forgotten).filter(|&id| id >= self.first));
        ids.sort_unstable();
        let listed = |id| snapshots.get(id).map(|listed| (listed, None));
        let mut rest =
            ids.into_iter().filter_map(|id| listed(id).or_else(|| snapshots.in_trash(id).map(trash)));
        let (mut versions, mut bytes) = (Vec::new(), 0);
        while bytes < PAGE_BYTES
            && let Some((snapshot, in_trash)) = rest.next()
        {
            bytes += size_of::<SnapshotVersion>() + snapshot.record.sealed.len();
            let hold = ledger.holds().on(&snapshot).map(Into::into);
            versions.push(SnapshotVersion {
                wholeness: snapshots.wholeness(&snapshot),
                snapshot,
                in_trash,
                hold,
            });
        }
        Ok(VersionPage { versions, next: rest.next().map(|(snapshot, _)| snapshot.id) })
    }
}

/// The writers of the named host that may yet commit a snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListOpenBackups(pub String);
leader_rpc!(ListOpenBackups, "ledger.open_backups", Admin, Vec<WriterId>);

impl Query for ListOpenBackups {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Vec<WriterId>> {
        let host = ledger.hosts().id_of_label(&self.0)?;
        let is_own = |(owner, source)| owner == host && !ledger.is_erasure(owner, source);
        let open =
            ledger.writers().filter(|writer| writer.closed.is_none() && writer.series().is_some_and(is_own));
        Ok(open.map(|writer| writer.id).collect())
    }
}

/// The asking host's erasures and their undos, oldest first. Each comes with whether it is final: none of its former
/// versions is left.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListErasures;
leader_rpc!(ListErasures, "ledger.erasures", Writers, Vec<(ErasureNotice, bool)>);

impl Query for ListErasures {
    fn answer(&self, ledger: &Ledger, peer: Principal) -> Result<Self::Reply> {
        ledger.check_not_halted()?;
        let told =
            |notice: &ErasureNotice| (notice.clone(), ledger.snapshots().in_trash(notice.former).is_none());
        Ok(ledger.erasure_notices(peer.host()).map(told).collect())
    }
}
