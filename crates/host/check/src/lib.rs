//! Checking that snapshots are whole and that the index tells the truth.
//!
//! ```text
//! trees   visit each tree chunk once, and note each chunk that it names
//! patches meanwhile, if data is to be read, apply each patch and check what it gives
//! packs   sort those chunks' copies and the index's entries by pack, and examine each pack once
//! damage  read each chunk that has a doubtful copy, and trace the failures up to snapshots and files
//! rescue  if the admin reads data, store the sound chunks of rejected packs again
//! ```
//!
//! A large store is checked in [`steps`], and the nodes then clear most packs.
//!
//! The sets that grow with the store spill to disk. Collection may retire any pack meanwhile, so a finding
//! counts only if the ledger still lists its pack afterwards, and a chunk is missing only if a read fails.

mod chunk_set;
mod context;
mod damage;
mod mirror;
mod packs;
mod patches;
mod records;
mod report;
mod rescue;
mod scope;
mod steps;
#[cfg(test)]
mod tests;
mod trees;
mod verdicts;

use std::time::Duration;

use cairn_client::{ChunkReader, Cluster};
use cairn_core::{ErrorKind, HostId, Level, Result, SnapshotId, ensure, error};
use cairn_ledger::{Command, Hosts, PackSet, Role, Snapshot, queries::ListHosts};
use cairn_ledger_client::Lease;

pub use self::{
    context::Options,
    mirror::{BadObject, check_mirror},
    report::{BadPack, DamagedSnapshot, Report},
    steps::{Plan, check_in_steps},
};
use self::{
    context::{Check, Reading},
    damage::{Gaps, Unkept},
    records::Sets,
    scope::Scope,
};

/// How long silent nodes get while the ledger answers. An outage of the ledger itself is waited out as by any command.
const PATIENCE: Duration = Duration::from_secs(30);
/// How often a check starts, if it is evicted each time.
const ATTEMPTS: usize = 3;
/// Each costs its nodes a seek, and they answer only once they have read all.
const RECORDS_AT_ONCE: usize = 256;

/// Checks the snapshots that the credential may see. It blocks on the scratch disk, so give it a thread.
pub async fn check(cluster: &Cluster, options: Options<'_>) -> Result<Report> {
    check_scope(cluster, &options, &Scope::whole(options.is_admin, cluster.env.random())).await
}

async fn check_scope(cluster: &Cluster, options: &Options<'_>, scope: &Scope) -> Result<Report> {
    let mut attempts = 0;
    loop {
        attempts += 1;
        let lease = Lease::open(&cluster.ledger, Role::Reader { snapshot: None }).await?;
        let report = attempt(cluster, options, scope, &lease).await;
        lease.close().await?;
        if attempts == ATTEMPTS || !report.as_ref().is_err_and(|error| error.is(ErrorKind::Fenced)) {
            return report;
        }
    }
}

async fn attempt(cluster: &Cluster, options: &Options<'_>, scope: &Scope, lease: &Lease) -> Result<Report> {
    let check = Check::begin(cluster, options, scope, lease).await?;
    let mut sets = Sets::new(&options.scratch);
    let mut report = Report { snapshots: check.subjects.len() as u64, ..Report::default() };
    let mut gaps = Gaps::new(&options.scratch);
    trees::visit(&check, &mut sets, &mut gaps).await?;
    let mut unkept = Unkept::new(&options.scratch);
    let (mut faults, suspects) = packs::examine(&check, &mut sets, &mut unkept, &mut report).await?;
    damage::confirm(&check, &mut sets, &mut gaps).await?;
    packs::convict(suspects, &mut gaps, &mut faults)?;
    if options.is_admin && options.read_share > 0.0 {
        let wrong = faults.iter().filter(|fault| fault.is_wrong).map(|fault| fault.pack).collect();
        rescue::rescue(&check, &mut sets, &wrong, &mut unkept.saved).await?;
    }
    report.rotten_records = check.count_rotten_records().await?;
    report.lost_packs = check.view.packs.lost().len() as u64;
    let (at_risk, unkept_packs) = unkept.finish(&options.scratch)?;
    damage::trace(&check, &mut sets, gaps, Some(at_risk), &mut report).await?;
    if faults.is_empty() && report.is_clean() {
        check.note_verified(&report).await?;
        return Ok(report);
    }

    // This fails if the lease ran out, and so proves that what was pinned was never collected.
    let now = lease.pin(false).await?;
    // Fetched after the bytes were read, so it is at least the level that they were written at.
    let level = cluster.ledger.refresh_map().await?.client_level;
    ensure!(
        level <= Level::NEWEST,
        Newer,
        "hosts write format level {level}, so this build can't tell their data from damage; upgrade Cairn"
    );
    let hosts = if options.is_admin { cluster.ledger.ask(ListHosts).await? } else { Vec::new() };
    let name_of = |id| match hosts.iter().find(|host| host.id == id) {
        Some(host) => Some(host.name.clone()),
        // Any other id is that of a host that a recovery could not identify.
        None => (options.is_admin && id == HostId(0)).then(|| Hosts::ADMIN.to_owned()),
    };
    let mut wrong_packs = PackSet::new();
    for fault in faults.into_iter().filter(|fault| now.packs.is_live(fault.pack)) {
        if fault.error.is(ErrorKind::Unavailable) {
            report.unchecked_packs += 1;
            continue;
        }
        wrong_packs.extend(fault.is_wrong.then_some(fault.pack));
        let uploader = now.packs.of_writer(fault.pack.writer()).and_then(|packs| packs.host);
        let mut culprits: Vec<_> =
            fault.origins.iter().filter_map(|&origin| name_of(uploader.or(origin)?)).collect();
        culprits.dedup();
        let error = fault.error.judged_at(level);
        report.bad_packs.push(BadPack {
            pack: fault.pack,
            error,
            culprits,
            is_marked_lost: options.is_admin,
        });
    }
    // What was found is reported whatever the ledger says.
    if options.is_admin
        && let Err(error) = verdicts::record(&cluster.ledger, &report, &wrong_packs).await
    {
        tracing::warn!(%error, "can't mark the bad packs as lost; check again");
        report.bad_packs.iter_mut().for_each(|bad| bad.is_marked_lost = false);
    }
    report.bad_packs.extend(unkept_packs.into_iter().map(|pack| {
        let error = if !check.rejected.contains(&pack) {
            error!(NotFound, "it is lost unless its disks return, though some of its files may still restore")
        } else {
            error!(
                Corrupt,
                "it was rejected; the admin's `cairn check --read-data` saves what is sound in it"
            )
        };
        BadPack { pack, error, culprits: Vec::new(), is_marked_lost: true }
    }));
    check.note_verified(&report).await?;
    Ok(report)
}

impl<'a> Check<'a> {
    /// Has the nodes read their copies of the snapshots' records, which are all that a recovery without a ledger can go by.
    async fn count_rotten_records(&self) -> Result<u64> {
        let share = self.options.read_share;
        let is_drawn =
            || share >= 1.0 || share > 0.0 && (self.cluster.env.random() as f64) < share * u64::MAX as f64;
        let records = self.subjects.iter().map(|subject| subject.snapshot.object).filter(|_| is_drawn());
        let mut rotten = 0;
        for records in Vec::from_iter(records).chunks(RECORDS_AT_ONCE) {
            let copies = self.cluster.objects.count_shards(records, true).await?;
            rotten += copies.iter().filter(|copies| copies.rotten > copies.leaving).count() as u64;
        }
        Ok(rotten)
    }

    /// Tells the ledger which snapshots have been read in full, so that it stops doubting the copies that outlasted a loss.
    async fn note_verified(&self, report: &Report) -> Result<()> {
        let has_read_all = self.options.is_admin
            && self.options.read_share >= 1.0
            && report.index_error.is_none()
            && report.unchecked_packs == 0;
        let ledger = &self.cluster.ledger;
        if !has_read_all || self.view.last_loss.0 == 0 {
            return Ok(());
        }
        let flawed = report.damaged_snapshots.iter().chain(&report.unchecked_snapshots);
        let flawed: std::collections::BTreeSet<_> = flawed.map(|snapshot| snapshot.id).collect();
        let all = self.subjects.iter().map(|subject| subject.snapshot.id);
        let snapshots = all.filter(|id| !flawed.contains(id)).collect();
        ledger.submit(Command::Verified { loss: self.view.last_loss, snapshots }).await.map(drop)
    }

    async fn begin(
        cluster: &'a Cluster,
        options: &'a Options<'a>,
        scope: &'a Scope,
        lease: &Lease,
    ) -> Result<Self> {
        let view = lease.pin(true).await?;
        let is_due = |snapshot: &Snapshot| snapshot.committed <= view.position && scope.has(snapshot);
        let all = cairn_ledger::queries::ListSnapshots {
            host: None,
            ids: SnapshotId(0)..=SnapshotId(u64::MAX),
            only: None,
        };
        let due = Vec::from_iter(
            cluster.ledger.snapshots_where(all, is_due).await?.into_iter().map(|(snapshot, _)| snapshot),
        );
        // The view's index lacks the listings that an erasure has written since.
        let roots = std::collections::HashMap::<_, _>::from_iter(view.roots.iter().copied());
        ensure!(
            due.iter().all(|it| roots.get(&it.id).is_none_or(|root| *root == it.record.root)
                || it.record.revision().is_none()),
            Fenced,
            "an erasure has changed snapshots just as the check began; run it again"
        );
        let reader = ChunkReader::with_patience(cluster, view.position, PATIENCE);
        let rejected = verdicts::rejected(&view.packs);
        Ok(Self { cluster, options, scope, view, rejected, reading: Reading::of(due, options, reader)? })
    }
}
