//! Which snapshots a loss has hit (rule 18). Until that is published, the backups that rely on what was lost can't commit.
//!
//! # Rule 18: No commit overlooks a loss
//!
//! A pack that is known to be unreadable is marked lost, which raises the epoch. A snapshot's commit names the last
//! loss that it was checked against, and the ledger refuses an older one.
//!
//! The cluster works out which snapshots the loss hit. Only their hosts look everything up again, and their next
//! backups store the lost chunks anew. Copies that stood in for lost packs are distrusted until all of those packs are
//! back.

mod blame;
mod lost;

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use cairn_core::{Result, SnapshotId};
use cairn_ledger::{Command, Ledger, PackSet, Packs, Replica, Role, View};
use cairn_ledger_client::Lease;
use cairn_mark::{Coordinator, Enlistment};
use cairn_reader::Cluster;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

pub(crate) use self::{
    blame::{Assessment, steps},
    lost::LostChunks,
};

/// Looking again for healing takes a whole mark, so it gets at most this share of the time.
const REST_FACTOR: u32 = 20;
const SHORTEST_REST: Duration = Duration::from_secs(1);
/// How many snapshots an error names.
const NAMES_SHOWN: usize = 10;

/// Assesses each loss, and again whenever damage may have healed. It runs on the leader.
pub(crate) async fn keep_assessing(
    cluster: &Cluster,
    replica: &Replica,
    assessing: &Mutex<()>,
    lost_chunks: &LostChunks,
    copied_bytes: &AtomicU64,
) {
    let has_new_loss = |ledger: &Ledger| ledger.snapshots().assessed_loss() < ledger.snapshots().last_loss();
    // Damage heals when a backup or collection stores a missing chunk, or a lost pack is found and in the index again.
    let means_of_healing = |ledger: &Ledger| {
        let snapshots = ledger.snapshots();
        let is_damaged = !snapshots.damaged().is_empty();
        is_damaged.then(|| {
            (
                away(ledger.packs()).len(),
                copied_bytes.load(Relaxed),
                ledger.hosts().iter().map(|host| host.last_success).collect::<Vec<_>>(),
            )
        })
    };
    let (mut assessed_with, mut rested) = (None, Instant::now());
    let (mut enlistment, mut lost_before) = (Enlistment::default(), None);
    loop {
        let may_have_healed = async {
            loop {
                replica.until(|ledger| !ledger.snapshots().damaged().is_empty()).await;
                sleep(SHORTEST_REST).await;
                let ledger = replica.read();
                // An assessment may have taken as long as the outage that hid the packs, so their return ends the rest.
                let have_packs_returned = lost_before
                    .as_ref()
                    .is_some_and(|lost: &PackSet| away(ledger.packs()).len() < lost.len());
                if have_packs_returned
                    || Instant::now() >= rested && means_of_healing(&ledger) != assessed_with
                {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            () = replica.until(has_new_loss) => {}
            () = may_have_healed => {}
        }
        let (began, means) = (Instant::now(), means_of_healing(&replica.read()));
        let turn = assessing.lock().await;
        let assessed = assess(cluster, replica, &mut enlistment, &mut lost_before, lost_chunks).await;
        drop(turn);
        match assessed {
            Ok(()) => {
                (assessed_with, rested) = (means, Instant::now() + began.elapsed() * REST_FACTOR);
                enlistment = Enlistment::default();
            }
            Err(error) => {
                tracing::warn!(%error, "can't work out which snapshots a loss has hit; trying again");
                sleep(SHORTEST_REST).await;
            }
        }
        replica.reach(cluster.ledger.position()).await;
    }
}

/// The packs whose chunks an assessment may count as missing. One that is found doesn't help until its entries are back.
fn away(packs: &Packs) -> PackSet {
    packs.lost().iter().copied().chain(packs.unindexed()).collect()
}

/// `lost_before` has the packs that were [`away`] at the last assessment, if this leader made it.
async fn assess(
    cluster: &Cluster,
    replica: &Replica,
    enlistment: &mut Enlistment,
    lost_before: &mut Option<PackSet>,
    lost_chunks: &LostChunks,
) -> Result<()> {
    let (lease, view, mut coordinator) = begin(cluster, replica, enlistment).await?;
    lost_chunks.list(&mut coordinator, &view).await?;
    coordinator.mark(&view).await?;
    // It goes by the view, which may have a loss that came after this assessment began.
    let is_new_loss = replica.read().snapshots().assessed_loss() < view.last_loss;
    blame::find_missing(&mut coordinator, &view).await?;
    let damaged = blame::blame(&mut coordinator, &view).await?;
    if !damaged.is_empty() {
        tracing::error!(snapshots = damaged.len(), "snapshots lack chunks; `cairn check` names them");
    }
    // This comes before the verdict, so that no backup takes such a snapshot for whole in between.
    let has_survivors = is_new_loss && blame::find_survivors(&mut coordinator, &view).await?;
    drop(coordinator);
    if has_survivors {
        distrust_survivors(cluster, replica, enlistment).await?;
    }
    let are_all_found =
        lost_before.as_ref().is_some_and(|lost| lost.iter().all(|&pack| view.packs.is_sound(pack)));
    let healed = healed_by_others(&replica.read(), &damaged);
    if !are_all_found && !healed.is_empty() {
        cluster.ledger.submit(Command::Distrust(healed)).await?;
    }
    cluster.ledger.submit(Command::Assess { loss: view.last_loss, damaged }).await?;
    *lost_before = Some(away(&view.packs));
    cluster.env.step("collect.assessed").await;
    lease.close().await
}

/// The snapshots that are no longer `damaged`, although their own series has had no backup since. So no host with their
/// files at hand has verified the new copies.
fn healed_by_others(ledger: &Ledger, damaged: &[SnapshotId]) -> Vec<SnapshotId> {
    let (snapshots, damaged) = (ledger.snapshots(), BTreeSet::from_iter(damaged));
    let has_no_backup_since = |id: &SnapshotId| {
        let last =
            snapshots.get_kept(*id).and_then(|kept| snapshots.last_begun(kept.host, kept.record.source));
        last.is_none_or(|last| last.checked_loss < snapshots.last_loss())
    };
    let healed = snapshots.damaged().iter().filter(|id| !damaged.contains(id)).copied();
    healed.filter(has_no_backup_since).collect()
}

/// A node can't tell whether the copy that outlasted a loss is forged, so the hosts that need it must verify it. This
/// takes a mark of its own, since the first one's hits include what is plainly missing.
async fn distrust_survivors(cluster: &Cluster, replica: &Replica, enlistment: &mut Enlistment) -> Result<()> {
    let (lease, view, mut coordinator) = trace(cluster, replica, enlistment).await?;
    blame::find_survivors(&mut coordinator, &view).await?;
    cluster.ledger.submit(Command::Distrust(blame::blame(&mut coordinator, &view).await?)).await?;
    lease.close().await
}

/// The snapshots that have an unreadable tree. The replica knows them all by the end.
pub(crate) async fn find_broken(
    cluster: &Cluster,
    replica: &Replica,
    enlistment: &mut Enlistment,
) -> Result<Vec<SnapshotId>> {
    let (lease, view, mut coordinator) = trace(cluster, replica, enlistment).await?;
    let broken = blame::blame(&mut coordinator, &view).await?;
    replica.reach(view.position).await;
    lease.close().await.map(|()| broken)
}

pub(crate) fn name(ledger: &Ledger, snapshots: &[SnapshotId]) -> String {
    let name = |&id: &SnapshotId| match ledger.snapshots().get_kept(id) {
        Some(snapshot) => format!("snapshot {id} of host {}", snapshot.record.host),
        None => format!("snapshot {id}"),
    };
    let mut names = snapshots.iter().take(NAMES_SHOWN).map(name).collect::<Vec<_>>().join(", ");
    if snapshots.len() > NAMES_SHOWN {
        names += &format!(" and {} more, which `cairn check` lists", snapshots.len() - NAMES_SHOWN);
    }
    names
}

/// Marks from every snapshot, and remembers the references.
async fn trace(
    cluster: &Cluster,
    replica: &Replica,
    enlistment: &mut Enlistment,
) -> Result<(Lease, View, Coordinator<Assessment>)> {
    let (lease, view, mut coordinator) = begin(cluster, replica, enlistment).await?;
    coordinator.mark(&view).await?;
    Ok((lease, view, coordinator))
}

/// Pins every snapshot, so that no collection pulls a tree away, and enlists the workers.
async fn begin(
    cluster: &Cluster,
    replica: &Replica,
    enlistment: &mut Enlistment,
) -> Result<(Lease, View, Coordinator<Assessment>)> {
    let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
    let view = lease.pin(true).await?;
    let coordinator = enlistment.begin(cluster, replica, lease.writer(), &view).await?;
    Ok((lease, view, coordinator))
}
