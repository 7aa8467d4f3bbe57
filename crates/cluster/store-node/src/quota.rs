//! The ledger charges a host for what it commits. This keeps one from filling the disks with what it never commits.
//!
//! A node sees only its own groups' uploads, so all tell one node of a host's. If that one is silent, each still has its own count.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{HostId, ObjectId, ObjectKind, Principal, Result, WriterId};
use cairn_env::Endpoint;
use cairn_ledger::{Ledger, NodeState};
use cairn_store_client::messages::CountUpload;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Store;

/// A node that hangs holds up no upload for longer.
const COUNT_PATIENCE: Duration = Duration::from_millis(500);

impl Store {
    pub(super) async fn check_quota(&self, upload: CountUpload) -> Result<()> {
        let counter = counter_of(&self.replica.read(), upload.by);
        if let Some(counter) = counter.filter(|counter| counter.node != Some(self.replica.node()))
            && let Ok(Ok(verdict)) = timeout(COUNT_PATIENCE, self.env.call(&counter, &upload)).await
        {
            verdict?;
        }
        self.uncommitted.admit(&self.replica.read(), &upload)
    }

    pub(super) async fn count_upload(
        self: Arc<Self>,
        peer: Principal,
        upload: CountUpload,
    ) -> Result<Result<()>> {
        self.admit(peer)?;
        // Before that, the quota and the charges here may be older than the backup. The caller then goes by its own count.
        let writer = upload.header.object.id.writer();
        timeout(COUNT_PATIENCE, self.replica.hurry_until(|ledger| ledger.has_issued(writer)))
            .await
            .map_err(|_| self.lagging())?;
        Ok(self.uncommitted.admit(&self.replica.read(), &upload))
    }
}

/// The node that counts for a host with a quota. Hosts are spread over the nodes, and the next sound one stands in.
fn counter_of(ledger: &Ledger, host: Principal) -> Option<Endpoint> {
    ledger.quota_of(host)?;
    let nodes = Vec::from_iter(ledger.map().storage_nodes());
    let (before, from) = nodes.split_at((host.host().0 as usize).checked_rem(nodes.len())?);
    let mut sound = from
        .iter()
        .chain(before)
        .filter(|node| node.up && node.slow.is_none() && node.state != NodeState::Invited);
    sound.next().map(|node| node.endpoint())
}

/// For each host that has a quota, the objects of which this node has been sent a shard, or been told, lately.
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
    fn admit(&self, ledger: &Ledger, upload: &CountUpload) -> Result<()> {
        let &CountUpload { by: peer, ref header, abandoned_bytes } = upload;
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
