//! The ledger charges a host for what it commits. This keeps one from filling the disks with what it never commits.

use std::collections::BTreeMap;

use cairn_core::{HostId, ObjectId, ObjectKind, Principal, Result, WriterId};
use cairn_ledger::Ledger;
use parking_lot::Mutex;

use crate::ShardHeader;

/// For each host that has a quota, the objects of which this node has been sent a shard lately.
#[derive(Default)]
pub struct Uncommitted(Mutex<BTreeMap<HostId, Sent>>);

#[derive(Default)]
struct Sent {
    objects: BTreeMap<ObjectId, (ObjectKind, u32)>,
    bytes: u64,
    /// How much each writer says that it has given up. That will never be committed, but stays until the writer settles.
    abandoned: BTreeMap<WriterId, u64>,
    /// The list is pruned once it has this many, so that pruning costs little for each object.
    prune_at: usize,
}

impl Uncommitted {
    pub fn admit(
        &self,
        ledger: &Ledger,
        peer: Principal,
        header: &ShardHeader,
        abandoned_bytes: u64,
    ) -> Result<()> {
        let (id, len) = (header.object.id, header.object.len);
        let Some(quota) = ledger.quota_of(peer).filter(|_| !ledger.is_kept(header.kind, id)) else {
            return Ok(());
        };
        let mut all = self.0.lock();
        let Sent { objects, bytes, abandoned, prune_at } = all.entry(peer.host()).or_default();
        let said = abandoned.entry(id.writer()).or_default();
        *said = abandoned_bytes.max(*said);
        abandoned.retain(|&writer, _| !ledger.is_settled(writer));
        // The host may be lying, so this at most doubles what it can leave here.
        let excused = abandoned.values().copied().fold(0, u64::saturating_add).min(quota);
        let check = |bytes: u64| ledger.check_quota(peer, bytes.saturating_sub(excused));
        let more = u64::from(len.saturating_sub(objects.get(&id).map_or(0, |&(_, known)| known)));
        if objects.len() >= *prune_at || check(*bytes + more).is_err() {
            objects.retain(|&id, (kind, _)| !ledger.is_settled(id.writer()) && !ledger.is_kept(*kind, id));
            *bytes = objects.values().map(|&(_, len)| u64::from(len)).sum();
            *prune_at = 2 * objects.len() + 16;
        }
        if more > 0 {
            check(*bytes + more)?;
            objects.insert(id, (header.kind, len));
            *bytes += more;
        }
        Ok(())
    }
}
