//! Expiry of snapshots by policy. Each job's series is judged apart.

mod holds;
mod rules;

use cairn_core::{Result, SnapshotId, Timestamp, ensure};
use cairn_format::snapshot::Public;
use cairn_ledger::{Command, LedgerClient, Policy, Snapshot, Wholeness};

pub use self::rules::Reason;
use self::{holds::keep, rules::Dated};
use crate::clock::agreed_time;

/// Keeps one ledger command small.
const FORGET_BATCH: usize = 10_000;

/// A snapshot, and the rules that keep it. With none, it expires.
pub struct Verdict {
    pub snapshot: Snapshot,
    pub wholeness: Wholeness,
    pub reasons: Vec<Reason>,
}

pub fn has_rules(policy: &Policy) -> bool {
    [policy.keep_last, policy.keep_daily, policy.keep_weekly, policy.keep_monthly] != [0; 4]
}

/// Judges the snapshots of one host, or of all, and changes nothing. They come by host, series and age.
pub async fn judge(ledger: &LedgerClient, policy: &Policy, host: Option<String>) -> Result<Vec<Verdict>> {
    ensure!(
        has_rules(policy),
        Invalid,
        "this policy would keep no snapshot; give a rule such as --keep-daily 7"
    );
    let snapshots = ledger.snapshots(host, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    Ok(plan(policy, snapshots, agreed_time(ledger).await?))
}

/// The same without I/O. `now` is the time that most nodes agree on.
pub fn plan(policy: &Policy, mut snapshots: Vec<(Snapshot, Wholeness)>, now: Timestamp) -> Vec<Verdict> {
    let history_of = |snapshot: &Snapshot| (snapshot.host, snapshot.record.source);
    // A snapshot's time is that of its writer's opening, so writers' numbers put the times in order.
    snapshots.sort_by_key(|(snapshot, _)| (history_of(snapshot), snapshot.record.writer));
    let mut verdicts = Vec::with_capacity(snapshots.len());
    for history in snapshots.chunk_by(|(a, _), (b, _)| history_of(a) == history_of(b)) {
        let dated = history.iter().map(|(snapshot, wholeness)| {
            let Public { is_flawed, emptied_paths, comparison, .. } = snapshot.public();
            // A record of level 1 doesn't say what it lacks, but its size shows.
            let emptied_paths =
                emptied_paths.max(u32::from(snapshot.record.version() == 1 && snapshot.bytes == 0));
            let (id, time, is_damaged) =
                (snapshot.id, snapshot.record.time, *wholeness == Wholeness::Damaged);
            let (writer, bytes) = (snapshot.record.writer, snapshot.bytes);
            Dated { id, writer, time, is_damaged, is_flawed, emptied_paths, bytes, comparison }
        });
        let mut kept = keep(policy, &dated.collect::<Vec<_>>(), now);
        // Until a loss is assessed, any of the newer snapshots may turn out to be damaged.
        let is_in_doubt = history.iter().any(|(_, wholeness)| *wholeness == Wholeness::Unassessed);
        for (snapshot, wholeness) in history.iter().cloned() {
            let reasons = kept
                .remove(&snapshot.id)
                .unwrap_or_else(|| Vec::from_iter(is_in_doubt.then_some(Reason::Loss)));
            verdicts.push(Verdict { snapshot, wholeness, reasons });
        }
    }
    verdicts
}

/// Forgets the snapshots that no rule keeps, and says how many those were.
pub async fn expire(ledger: &LedgerClient, verdicts: &[Verdict]) -> Result<usize> {
    let expired = verdicts.iter().filter(|verdict| verdict.reasons.is_empty());
    let expired: Vec<_> = expired.map(|verdict| verdict.snapshot.id).collect();
    for batch in expired.chunks(FORGET_BATCH) {
        ledger.submit(Command::Forget(batch.to_vec())).await?;
    }
    Ok(expired.len())
}
