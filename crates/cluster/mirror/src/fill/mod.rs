//! Copying a mirror into a cluster that was made for it. The admin's process drives it, and the ledger remembers how far it has come.
//!
//! The protections and the list of snapshots go first. Backups then work, while all [`nodes`] copy packs in the order of a [`plan`].

mod copier;
mod nodes;
mod plan;
mod spreading;
mod task;

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use cairn_core::{Level, ObjectId, ObjectKind, Result, SnapshotId, ensure};
use cairn_ledger::{
    Adoption, Batch, Command, FillStage, FillStep, MirroredSnapshot, Recovery, Remnant, Scope,
    keeping::GetRetention,
    queries::{GetMirroring, GetRecovery, ListHosts},
    team::{GetLock, ListOperators},
};
use cairn_reader::Cluster;
use cairn_store_client::ObjectWriter;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use self::copier::{Copier, Pass, bytes_of, copy_packs, open_writer};
pub use self::{nodes::Filler, task::as_task};
use crate::{Access, Manifest, Mirror, PackRow, Site, SnapshotRow};

/// Up to 2 GB, and a million entries. A stop wastes no more than that.
const PACKS_A_STEP: usize = 128;
const RECORDS_AT_ONCE: usize = 64;

/// The figures are of one call alone.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Filled {
    pub bytes: u64,
    pub snapshots: u64,
    /// None of their chunks is taken, since without a key nobody can tell the good ones.
    pub damaged_packs: u64,
    /// The packs that have yet to be copied.
    pub packs_left: u64,
    /// And the jobs whose newest snapshot isn't known to be whole yet.
    pub jobs_left: u64,
}

impl Filled {
    fn count(&mut self, (batch, damaged): (Batch, Vec<ObjectId>)) -> Batch {
        self.bytes += bytes_of(&batch);
        self.damaged_packs += damaged.len() as u64;
        batch
    }
}

/// Does the work again from a later manifest, if pushes have removed the catalogue that it was reading.
async fn beside_pushes<T>(mirror: &Mirror, mut work: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    loop {
        let number = mirror.manifest().number;
        match work().await {
            Err(error) if mirror.was_overtaken(number, &error).await? => {}
            outcome => return outcome,
        }
    }
}

/// Finishes the fill, if one is under way. Without `lent` keys to S3, the nodes use their own.
pub async fn fill(
    cluster: &Cluster,
    mirror: &Arc<Mirror>,
    lent: Option<Access>,
    mut show: impl FnMut(Filled),
) -> Result<Filled> {
    let mut filled = Filled::default();
    beside_pushes(mirror, async || go_on(cluster, mirror, lent.as_ref(), &mut filled, &mut show).await)
        .await?;
    Ok(filled)
}

async fn go_on(
    cluster: &Cluster,
    mirror: &Arc<Mirror>,
    lent: Option<&Access>,
    filled: &mut Filled,
    mut show: impl FnMut(Filled),
) -> Result<()> {
    let (ledger, site, manifest) = (&cluster.ledger, &mirror.site, mirror.manifest());
    let (recovery, (mirroring, _)) = (ledger.ask(GetRecovery).await?, ledger.ask(GetMirroring).await?);
    // It may have pushed there while it waited for its check to pass.
    let is_own = manifest.ledger == ledger.map().await?.ledger;
    ensure!(
        recovery
            .as_ref()
            .is_some_and(|(lineage, _)| is_own || lineage.predecessors.contains(&manifest.ledger)),
        Invalid,
        "this cluster doesn't wait to be filled from that mirror; make one that does with `cairn init --mirror`"
    );
    ensure!(
        manifest.client_level <= Level::NEWEST,
        Newer,
        "a later release wrote this mirror; upgrade Cairn"
    );
    let Some((lineage, recovery)) = recovery else { return Ok(()) };
    // A release before 0.5.0 copied the packs in order, and may have left some that the ledger doesn't know as copied.
    let has_unlisted_copies = match recovery {
        Recovery::Adopting { next } if mirroring.awaits_fill => next != ObjectId(0),
        _ if mirroring.fill == Some(FillStage::Copying) => false,
        _ => return Ok(()),
    };
    let pass = if has_unlisted_copies { Pass::TopUp } else { Pass::First };
    // The old cluster may have revoked, locked and pushed since `cairn init --mirror` read its hosts and settings.
    inherit(cluster, site, &manifest).await?;
    check_has_keys(cluster, site, &manifest).await?;
    filled.snapshots += list_snapshots(cluster, site, &manifest).await?;
    advance(cluster, FillStep::Begin).await?;
    spreading::copy_all(cluster, mirror, (lent, pass), &lineage, filled, &mut show).await?;
    // The old cluster may still be pushing, as in a drill. The fill catches up once, since it might otherwise never end.
    if mirror.has_moved_past(manifest.number).await? {
        inherit(cluster, site, &mirror.manifest()).await?;
        filled.snapshots += list_snapshots(cluster, site, &mirror.manifest()).await?;
        spreading::copy_all(cluster, mirror, (lent, pass), &lineage, filled, &mut show).await?;
    }
    cluster.env.step("mirror.all_copied").await;
    advance(cluster, FillStep::Copied).await
}

/// Takes in what the mirror has and the cluster lacks, once [`fill`] has ended and until a check has passed.
///
/// It asks the cluster's index, so it doesn't matter why chunks were left out: a pack was away, or known as damaged, or the
/// fill began in another mirror or at an earlier push.
pub async fn top_up(cluster: &Cluster, mirror: &Mirror, mut show: impl FnMut(Filled)) -> Result<Filled> {
    let mut filled = Filled::default();
    beside_pushes(mirror, async || take_the_rest(cluster, mirror, &mut filled, &mut show).await).await?;
    Ok(filled)
}

async fn take_the_rest(
    cluster: &Cluster,
    mirror: &Mirror,
    filled: &mut Filled,
    mut show: impl FnMut(Filled),
) -> Result<()> {
    let (site, manifest) = (&mirror.site, mirror.manifest());
    inherit(cluster, site, &manifest).await?;
    let copier = Copier::new(cluster, mirror, Pass::TopUp).await?;
    let mut parts = site.rows::<PackRow>(&manifest.packs);
    filled.damaged_packs = 0;
    while let Some(packs) = parts.try_next().await? {
        for packs in packs.chunks(PACKS_A_STEP) {
            let output = open_writer(cluster).await?;
            let batch = filled.count(copy_packs(&copier, &output, packs).await?);
            let is_news = !batch.packs.is_empty();
            let adoption = Adoption { batch, snapshots: Vec::new(), first: ObjectId(0), next: None };
            end_step(&output, Command::Fill { writer: output.lease().writer(), adoption }).await?;
            if is_news {
                show(*filled);
            }
        }
    }
    filled.snapshots = list_snapshots(cluster, site, &manifest).await?;
    Ok(())
}

/// Copies the records of the snapshots that the cluster doesn't list. Returns how many more it lists afterwards, or at
/// the start of a fill, how many the mirror has.
async fn list_snapshots(cluster: &Cluster, site: &Site, manifest: &Manifest) -> Result<u64> {
    let listed = async || {
        let all = cluster.ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        Result::<_>::Ok(BTreeSet::from_iter(all.into_iter().map(|(snapshot, _)| snapshot.record.digest())))
    };
    // Until then the ledger refuses to pass off a part of the list as the whole.
    let has_list = !cluster.ledger.ask(GetMirroring).await?.0.awaits_fill;
    let before = if has_list { listed().await? } else { BTreeSet::new() };
    // The cluster may have pushed there itself, and knows best what has become of its own snapshots.
    let is_own = manifest.ledger == cluster.ledger.map().await?.ledger;
    let lineage = cluster.ledger.ask(GetRecovery).await?.filter(|_| is_own).map(|(lineage, _)| lineage);
    let (mut parts, mut offered) = (site.rows::<SnapshotRow>(&manifest.snapshots), BTreeSet::new());
    let mut trash = Vec::new();
    while let Some(mut rows) = parts.try_next().await? {
        // The ledger passes over those that it has forgotten.
        rows.retain(|row| !before.contains(&row.record.digest()));
        rows.retain(|row| lineage.as_ref().is_none_or(|lineage| lineage.has_inherited(row.record.writer)));
        offered.extend(rows.iter().map(|row| row.record.digest()));
        trash.push(Vec::from_iter(rows.extract_if(.., |row| row.forgotten.is_some())));
        copy_records(cluster, rows).await?;
    }
    // The ledger recalls a job's run only if the first version that it gets of an erased snapshot is the listed one.
    for rows in trash.into_iter().filter(|rows| !rows.is_empty()) {
        copy_records(cluster, rows).await?;
    }
    Ok(if has_list { listed().await?.intersection(&offered).count() } else { offered.len() } as u64)
}

async fn advance(cluster: &Cluster, step: FillStep) -> Result<()> {
    cluster.ledger.submit(Command::AdvanceFill(step)).await?;
    cluster.env.step("mirror.fill_advanced").await;
    Ok(())
}

/// Tells the ledger that the fill's check has come to a verdict, good or bad. `Command::EndRecovery` may then follow.
pub async fn note_checked(cluster: &Cluster) -> Result<()> {
    let is_due = cluster.ledger.ask(GetMirroring).await?.0.fill == Some(FillStage::AwaitingCheck);
    if is_due { advance(cluster, FillStep::Checked).await } else { Ok(()) }
}

/// Takes over what the mirror protects by now. Call it last, since the old cluster may have revoked or locked during the fill.
pub async fn inherit_protections(cluster: &Cluster, mirror: &Mirror) -> Result<()> {
    beside_pushes(mirror, async || inherit(cluster, &mirror.site, &mirror.manifest()).await).await
}

/// The last that the mirror has heard from the cluster's predecessors.
pub(crate) async fn legacy(cluster: &Cluster, site: &Site, manifest: &Manifest) -> Result<Remnant> {
    site.latest_remnant_for(Some(cluster.ledger.map().await?.ledger), manifest).await
}

/// The `cairn init` of 0.4.0 drops the hosts' own keys, and the cluster would then refuse their backups.
async fn check_has_keys(cluster: &Cluster, site: &Site, manifest: &Manifest) -> Result<()> {
    let (hosts, old) = (cluster.ledger.ask(ListHosts).await?, legacy(cluster, site, manifest).await?.hosts);
    ensure!(
        !hosts.iter().any(|host| old.get(host.id).is_some_and(|original| host.has_lost_keys_of(original))),
        Invalid,
        "an older release of Cairn made this cluster, and left out the keys of the mirror's hosts; make it again in \
         new folders, with this release's `cairn init --mirror`"
    );
    Ok(())
}

async fn inherit(cluster: &Cluster, site: &Site, manifest: &Manifest) -> Result<()> {
    cluster.ledger.submit(Command::Inherit(legacy(cluster, site, manifest).await?.into())).await.map(drop)
}

pub(crate) async fn protections_lacked(
    cluster: &Cluster,
    site: &Site,
    manifest: &Manifest,
    remnant: &Remnant,
) -> Result<BTreeSet<String>> {
    let ledger = &cluster.ledger;
    let (mut parts, mut series) = (site.rows::<SnapshotRow>(&manifest.snapshots), BTreeSet::new());
    while let Some(rows) = parts.try_next().await? {
        series.extend(rows.iter().map(|row| Scope::Job(row.host, row.record.source)));
    }
    let (hosts, (operators, _)) = (ledger.ask(ListHosts).await?, ledger.ask(ListOperators).await?);
    let ((lock, _), retention) = (ledger.ask(GetLock).await?, ledger.ask(GetRetention).await?);
    Ok(remnant.protections_beyond(&hosts, &operators, &lock, &retention, &series))
}

async fn copy_records(cluster: &Cluster, rows: Vec<SnapshotRow>) -> Result<()> {
    let output = open_writer(cluster).await?;
    let store = async |SnapshotRow { record, host, bytes, forgotten }| {
        let stored = Bytes::from(record.encode());
        let object = output.put(ObjectKind::SnapshotRecord, stored.len(), |_| vec![stored.clone()]).await?;
        Result::<_>::Ok(MirroredSnapshot { record, object, bytes, host, forgotten })
    };
    let snapshots: Vec<_> = stream::iter(rows).map(store).buffered(RECORDS_AT_ONCE).try_collect().await?;
    end_step(&output, Command::FillSnapshots { writer: output.lease().writer(), snapshots }).await
}

async fn end_step(output: &ObjectWriter, command: Command) -> Result<()> {
    let lease = output.lease();
    lease.ledger().submit(command).await?;
    lease.ledger().env().step("mirror.filled").await;
    lease.close().await
}
