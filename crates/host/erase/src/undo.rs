//! The erasures whose former versions are still in the trash, and taking one back.
//!
//! An undo only adds: what it makes has all that the present version has, and is no more damaged.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_client::{ChunkReader, Cluster};
use cairn_core::{Result, SnapshotId, Timestamp, ensure, error, escape};
use cairn_format::keys::Key;
use cairn_ledger::{Command, Wholeness, queries::GetPosition, team::GetLock};
use cairn_snapshot::read::SnapshotPath;

use crate::{
    Eraser, Progress, Report,
    difference::Difference,
    history::History,
    output::Output,
    pause_before_retry,
    versions::{self, Version},
};

/// It keeps the former versions that an undo couldn't bring back, so that the admin can restore what is left of them.
pub const REFUSED_UNDO_HOLD: &str = "refused-undo";
/// Keeps a command small.
const HELD_AT_ONCE: usize = 10_000;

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
    /// Takes back the erasure of exactly these paths. [`Report::doubts`] has the snapshots that stay as they are.
    pub async fn undo(&self, dry_run: bool) -> Result<Report> {
        let (mut progress, mut attempts) = (Progress::default(), 0);
        let is_known = loop {
            match self.try_to_undo(dry_run, &mut progress).await {
                Err(cause) => pause_before_retry(cause, &mut attempts).await?,
                Ok(is_known) => break is_known,
            }
        };
        ensure!(
            is_known || !progress.report.changed.is_empty(),
            NoSuchPath,
            "no erasure of exactly these paths can be undone; `cairn erase --host {} --list` shows those that can",
            escape(&self.host)
        );
        Ok(progress.report)
    }

    /// Says whether there is a version to go back to, or one which shows that the erasure has been undone already.
    async fn try_to_undo(&self, dry_run: bool, progress: &mut Progress) -> Result<bool> {
        let (versions, _) = versions::list(&self.cluster.ledger, &self.admin, &self.host).await?;
        let history = History::traced(&self.cluster, &versions).await?;
        let (wanted, mut goals) = (self.stored_paths(), BTreeMap::new());
        let has_erased = |it: &Version| it.private.erasure.as_ref().is_some_and(|it| it.paths == wanted);
        let mut is_undone = versions.iter().any(|it| it.is_former() && has_erased(it));
        progress.report.doubts.clear();
        for version in versions.iter().filter(|version| !version.is_former()) {
            let erasures = history.erasures_of(version);
            // A chain that ends at a purged version may hide the erasure.
            is_undone &= erasures.iter().all(|(paths, former)| *paths != wanted && former.is_some());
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
            } else if own.is_empty() && !earlier.is_empty() && has_erased(version) {
                let reason =
                    error!(NotFound, "it can be undone only together with an earlier erasure; see --list");
                progress.report.doubts.insert(version.id(), reason);
            }
        }
        let is_known = !goals.is_empty() || is_undone;
        self.refuse_harmful(&history, &mut goals, dry_run, &mut progress.report).await?;
        self.go_back(&history, goals, dry_run, progress).await.map(|()| is_known)
    }

    /// Takes out the goals that would cost their snapshots something, and holds those.
    async fn refuse_harmful(
        &self,
        history: &History<'_>,
        goals: &mut BTreeMap<SnapshotId, &Version>,
        dry_run: bool,
        report: &mut Report,
    ) -> Result<()> {
        let (ledger, mut snapshots) = (&self.cluster.ledger, Vec::new());
        let reader = ChunkReader::for_a_command(&self.cluster, ledger.ask(GetPosition).await?);
        for (id, goal) in goals.clone() {
            let present = history.by_id[&id];
            if only_adds(&reader, present, goal).await? {
                continue;
            }
            let keeping = match present.kept.in_trash {
                None => format!("The hold {REFUSED_UNDO_HOLD} keeps that until you release it"),
                Some(_) => "To keep that, undelete the snapshot and run this again".into(),
            };
            let reason = error!(
                Corrupt,
                "the version before the erasure is damaged, so the snapshot would lose by it; `cairn restore {} FOLDER --host {}` \
                 gives what is left of that version. {keeping}",
                goal.id(),
                self.host
            );
            report.doubts.insert(id, reason);
            goals.remove(&id);
            snapshots.extend(present.kept.in_trash.is_none().then_some(id));
        }
        for snapshots in snapshots.chunks(HELD_AT_ONCE).filter(|_| !dry_run).map(<[_]>::to_vec) {
            ledger.submit(Command::AddHold { name: REFUSED_UNDO_HOLD.into(), host: None, snapshots }).await?;
        }
        Ok(())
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

/// A loss that comes after this has looked makes the leader refuse the revision, and the undo then looks again.
async fn only_adds(reader: &ChunkReader, present: &Version, goal: &Version) -> Result<bool> {
    let wholeness = [present, goal].map(|version| version.kept.wholeness);
    ensure!(
        !wholeness.contains(&Wholeness::Unassessed),
        Stale,
        "a pack was lost, and the cluster must first find out which snapshots that has hit"
    );
    let Difference { loses, changes_files, .. } = Difference::of(reader, present, goal).await?;
    Ok(match wholeness {
        [_, Wholeness::Whole] => !loses,
        // The files that they share are in the same chunks, so each is as readable as before.
        [Wholeness::Damaged, _] => !loses && !changes_files,
        _ => false,
    })
}
