//! Questions about what is kept for whom: rules, holds and each host's usage.

use cairn_core::{HostId, Principal, Result, SnapshotId};
use serde::{Deserialize, Serialize};

use crate::{LOST_LEDGER_HOLD, Ledger, Retention, leader_rpc, queries::Query};

#[derive(Clone, Serialize, Deserialize)]
pub struct GetRetention;
leader_rpc!(GetRetention, "ledger.retention", Monitors, Retention);

impl Query for GetRetention {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Retention> {
        Ok(ledger.retention())
    }
}

/// Asks whether a recovery has listed this snapshot without knowing whether it was in the trash.
#[derive(Clone, Serialize, Deserialize)]
pub struct MayHaveBeenForgotten(pub SnapshotId);
leader_rpc!(MayHaveBeenForgotten, "ledger.may_have_been_forgotten", Members, bool);

impl Query for MayHaveBeenForgotten {
    fn answer(&self, ledger: &Ledger, peer: Principal) -> Result<bool> {
        let is_visible = ledger.snapshots().get(self.0).is_some_and(|snapshot| snapshot.is_visible_to(peer));
        let hold = ledger.holds().0.get(LOST_LEDGER_HOLD);
        Ok(is_visible && hold.is_some_and(|hold| hold.snapshots.contains(&self.0)))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GetUsage;
leader_rpc!(GetUsage, "ledger.usage", Monitors, Vec<HostUsage>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostUsage {
    pub name: String,
    pub stored_bytes: u64,
    pub quota_bytes: Option<u64>,
    pub snapshots: u64,
    /// Those in the trash.
    pub forgotten: u64,
    /// The size of the files in the newest snapshot of each series, as the host reported it.
    pub newest_bytes: u64,
    /// How much of what is stored doesn't count against the quota, since a fill may have copied it for the trash, or as waste.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub excused_bytes: u64,
}

fn is_zero(bytes: &u64) -> bool {
    *bytes == 0
}

impl Query for GetUsage {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Vec<HostUsage>> {
        let (hosts, snapshots) = (ledger.hosts(), ledger.snapshots());
        let mut forgotten = std::collections::BTreeMap::<HostId, u64>::new();
        let undeletable = snapshots.trash_entries().filter(|(_, old)| !old.is_former_version);
        undeletable.for_each(|(_, old)| *forgotten.entry(old.host).or_default() += 1);
        let usage = |(id, name): (HostId, String)| {
            let newest = snapshots.sources(id).filter_map(|source| snapshots.newest(id, source));
            let usage = HostUsage {
                name,
                stored_bytes: ledger.charges().of(id),
                excused_bytes: ledger.charges().fill_allowance_of(id),
                quota_bytes: hosts.get(id).and_then(|host| host.quota),
                snapshots: snapshots.count_of(id) as u64,
                forgotten: forgotten.get(&id).copied().unwrap_or(0),
                newest_bytes: newest.fold(0, |sum, snapshot| sum.saturating_add(snapshot.bytes)),
            };
            let is_enrolled = hosts.get(id).is_some_and(|host| !host.is_removed);
            (is_enrolled || usage.stored_bytes + usage.snapshots + usage.forgotten > 0).then_some(usage)
        };
        let all = hosts.labelled().into_iter().map(|host| (host.id, host.name));
        Ok(all.chain([(HostId(0), crate::Hosts::ADMIN.into())]).filter_map(usage).collect())
    }
}
