//! The erasures whose former versions are still in the trash, and taking one back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_client::Cluster;
use cairn_core::{Result, SnapshotId, Timestamp, ensure, error, escape};
use cairn_format::keys::Key;
use cairn_ledger::{Wholeness, team::GetLock};
use cairn_snapshot::read::SnapshotPath;

use crate::{
    Eraser, Progress, Report,
    history::History,
    output::Output,
    pause_before_retry,
    versions::{self, Version},
};

/// An erasure whose data the cluster still keeps.
#[derive(Default)]
pub struct Pending {
    pub paths: Vec<SnapshotPath>,
    pub snapshots: u64,
    /// These three are of the snapshot whose data stays longest.
    pub time: Timestamp,
    pub grace_left: Duration,
    pub locked_for: Duration,
    pub holds: BTreeSet<String>,
}

/// Oldest first.
pub async fn pending(cluster: &Cluster, admin: &Key, host: &str) -> Result<Vec<Pending>> {
    let ledger = &cluster.ledger;
    let ((versions, _), (_, now)) = (versions::list(ledger, admin, host).await?, ledger.ask(GetLock).await?);
    let (history, mut by_paths) = (History::traced(cluster, &versions).await?, BTreeMap::<_, Pending>::new());
    let current = versions.iter().filter(|version| !version.is_former());
    for (paths, former) in current.flat_map(|version| history.erasures_of(version)) {
        let Some((former, in_trash)) = former.and_then(|former| Some((former, former.kept.in_trash?))) else {
            continue;
        };
        let pending = by_paths.entry(paths).or_default();
        pending.paths = paths.iter().filter_map(|path| SnapshotPath::parse(path).ok()).collect();
        pending.snapshots += 1;
        pending.time = pending.time.max(in_trash.time);
        pending.grace_left = pending.grace_left.max(now.until(in_trash.grace_until));
        pending.locked_for = pending.locked_for.max(now.until(in_trash.locked_until));
        pending.holds.extend(former.kept.hold.clone());
    }
    let mut all = Vec::from_iter(by_paths.into_values());
    all.sort_by_key(|pending| pending.time);
    Ok(all)
}

/// Gives each damaged snapshot the latest of its former versions that is whole.
///
/// A recovery can't tell whether a revision that it finds on a disk was ever committed. If it wasn't, its chunks may have been
/// collected, and the record that it displaced is the only way to the snapshot's files.
pub async fn mend(cluster: Cluster, admin: Key, host: String, dry_run: bool) -> Result<Report> {
    let (eraser, mut progress) = (Eraser { cluster, admin, host, paths: Vec::new() }, Progress::default());
    let (versions, _) = versions::list(&eraser.cluster.ledger, &admin, &eraser.host).await?;
    let mut goals = BTreeMap::new();
    for damaged in versions.iter().filter(|it| !it.is_former() && it.kept.wholeness == Wholeness::Damaged) {
        let formers = versions.iter().filter(|it| it.kept.snapshot.former_of == Some(damaged.id()));
        let whole = formers.filter(|it| it.kept.wholeness == Wholeness::Whole);
        goals.extend(whole.max_by_key(|it| it.record().revised_by()).map(|goal| (damaged.id(), goal)));
    }
    ensure!(
        !goals.is_empty(),
        NoSuchSnapshot,
        "no damaged snapshot of that host has an earlier version that is known to be whole; see `cairn status`"
    );
    eraser.go_back(&History::recorded(&versions), goals, dry_run, &mut progress).await?;
    Ok(progress.report)
}

impl Eraser {
    /// Takes back the erasure of exactly these paths. [`Report::doubts`] has the snapshots for which it is too late.
    pub async fn undo(&self, dry_run: bool) -> Result<Report> {
        let (mut progress, mut attempts) = (Progress::default(), 0);
        while let Err(cause) = self.try_to_undo(dry_run, &mut progress).await {
            pause_before_retry(cause, &mut attempts).await?;
        }
        ensure!(
            !progress.report.changed.is_empty(),
            NoSuchPath,
            "no erasure of exactly these paths can be undone; `cairn erase --host {} --list` shows those that can",
            escape(&self.host)
        );
        Ok(progress.report)
    }

    async fn try_to_undo(&self, dry_run: bool, progress: &mut Progress) -> Result<()> {
        let (versions, _) = versions::list(&self.cluster.ledger, &self.admin, &self.host).await?;
        let history = History::traced(&self.cluster, &versions).await?;
        let (wanted, mut goals) = (self.stored_paths(), BTreeMap::new());
        for version in versions.iter().filter(|version| !version.is_former()) {
            let erasures = history.erasures_of(version);
            let (own, earlier) =
                erasures.split_at(erasures.iter().take_while(|(paths, _)| *paths == wanted).count());
            // The version before it also has what the later erasure took out.
            ensure!(
                !earlier.iter().any(|(paths, former)| *paths == wanted && former.is_some())
                    || !own.is_empty(),
                Invalid,
                "{} was erased later from the same snapshots; undo that first, and erase it again afterwards",
                Vec::from_iter(erasures[0].0.iter().map(escape)).join(" and ")
            );
            if let Some(goal) = own.iter().rev().find_map(|(_, former)| *former) {
                goals.insert(version.id(), goal);
            }
            if own.last().is_some_and(|(_, former)| former.is_none()) {
                progress.report.doubts.insert(version.id(), error!(NotFound, "its grace period is over"));
            } else if own.is_empty()
                && !earlier.is_empty()
                && version.private.erasure.as_ref().is_some_and(|it| it.paths == wanted)
            {
                let reason =
                    error!(NotFound, "it can be undone only together with an earlier erasure; see --list");
                progress.report.doubts.insert(version.id(), reason);
            }
        }
        self.go_back(&history, goals, dry_run, progress).await
    }

    /// `goals` has the former version that each snapshot is to be like again.
    async fn go_back(
        &self,
        history: &History<'_>,
        goals: BTreeMap<SnapshotId, &Version>,
        dry_run: bool,
        progress: &mut Progress,
    ) -> Result<()> {
        for same_key in versions::by_key(goals.keys().map(|id| history.by_id[id])) {
            let mut output = Output::new(self, same_key[0].keys, dry_run, true);
            let adding = async {
                for version in same_key {
                    let goal = goals[&version.id()];
                    output.add(version, goal.id(), goal.content.clone(), progress).await?;
                }
                Ok(())
            };
            let outcome = adding.await;
            output.end(outcome, progress).await?;
        }
        Ok(())
    }
}
