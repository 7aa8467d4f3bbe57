//! Expiry of snapshots by policy. Each job's series is judged apart.
//!
//! # Rule 46: A series is only what its user named
//!
//! A snapshot whose series is in doubt changes no other snapshot's fate. Expiry keeps the first snapshot of each of the
//! last days, whatever the rules say.

mod crowding;
mod floor;
mod holds;
mod places;
mod rules;
mod selections;
mod unproven;

use cairn_core::{Result, SnapshotId, Timestamp, ensure};
use cairn_format::snapshot::Public;
use cairn_ledger::{
    Command, Replica, Retention, Scope, Snapshot, Wholeness, keeping::GetRetention, queries::GetPosition,
    sort_by_age,
};
use cairn_ledger_client::LedgerClient;

use self::rules::Dated;
pub use self::rules::{Reason, counts, time_zone};
use crate::clock::agreed_time;

/// Keeps one ledger command small.
const FORGET_BATCH: usize = 10_000;

/// A snapshot, and the rules that keep it. With none, it expires.
pub struct Verdict {
    pub snapshot: Snapshot,
    pub wholeness: Wholeness,
    pub reasons: Vec<Reason>,
}

/// The cluster's rules and holds.
pub async fn stored(ledger: &LedgerClient) -> Result<Retention> {
    ledger.ask(GetRetention).await
}

/// Judges the snapshots of one host, or of all, and changes nothing. They come by host, series and age.
pub async fn judge(
    ledger: &LedgerClient,
    retention: &Retention,
    host: Option<String>,
) -> Result<Vec<Verdict>> {
    let snapshots = ledger.snapshots(host, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    Ok(plan(retention, snapshots, agreed_time(ledger).await?))
}

/// The verdicts on only those snapshots that expire, for the leader's schedule. It reads the node's own replica a series
/// at a time, so it needs little memory however many snapshots stay.
pub async fn expired(ledger: &LedgerClient, replica: &Replica, retention: Retention) -> Result<Vec<Verdict>> {
    replica.reach(ledger.ask(GetPosition).await?).await;
    let (state, now) = (replica.copy(), agreed_time(ledger).await?);
    ensure!(state.has_catalog(), Unavailable, "this node no longer votes");
    state.check_not_halted()?;
    state.check_not_adopting()?;
    // Until a recovery has ended, what seems damaged may only be away.
    if state.mirroring().fill.is_some() || state.recovery().is_some() {
        return Ok(Vec::new());
    }
    let judge_all = move || {
        let snapshots = state.snapshots();
        let is_crowded =
            |host| crowding::is_crowded(state.bytes_of_records(host), retention.room_for_records(host));
        let all = Vec::from_iter(snapshots.all_series());
        let hosts = all.chunk_by(|one, next| one.0 == next.0);
        let together = hosts.flat_map(|own| own.chunks(if is_crowded(own[0].0) { own.len() } else { 1 }));
        let verdicts = together.flat_map(|series| {
            let series = series.iter().flat_map(|&(host, source)| snapshots.series(host, source));
            let series = series.map(|it| (it.clone(), snapshots.wholeness_as_listed(&it)));
            plan(&retention, series.collect(), now)
        });
        verdicts.filter(|verdict| verdict.reasons.is_empty()).collect()
    };
    Ok(ledger.env().compute(judge_all).await)
}

/// Judges some snapshots once more as if they were all, and keeps what either judgement keeps.
pub async fn judge_alone(
    ledger: &LedgerClient,
    retention: &Retention,
    verdicts: &mut [Verdict],
) -> Result<()> {
    let snapshots = verdicts.iter().map(|verdict| (verdict.snapshot.clone(), verdict.wholeness)).collect();
    let alone = plan(retention, snapshots, agreed_time(ledger).await?).into_iter();
    let mut reasons = std::collections::BTreeMap::from_iter(alone.map(|it| (it.snapshot.id, it.reasons)));
    for verdict in verdicts.iter_mut().filter(|verdict| verdict.reasons.is_empty()) {
        verdict.reasons = reasons.remove(&verdict.snapshot.id).unwrap_or_default();
    }
    Ok(())
}

/// A judgement without I/O. `now` is the time that most nodes agree on.
pub fn plan(
    retention: &Retention,
    mut snapshots: Vec<(Snapshot, Wholeness)>,
    now: Timestamp,
) -> Vec<Verdict> {
    snapshots.sort_by_key(|(snapshot, _)| history_of(snapshot));
    let of_host = |own: &[(Snapshot, Wholeness)]| {
        crowding::with_peaks_that_fit(retention, own, now, |most| plan_with_peaks(retention, own, now, most))
    };
    snapshots.chunk_by(|(a, _), (b, _)| a.host == b.host).flat_map(of_host).collect()
}

fn history_of(snapshot: &Snapshot) -> (cairn_core::HostId, cairn_core::SourceId) {
    (snapshot.host, snapshot.record.source)
}

/// `snapshots` come by series, each of which keeps `most_peaks` at most.
fn plan_with_peaks(
    retention: &Retention,
    snapshots: &[(Snapshot, Wholeness)],
    now: Timestamp,
    most_peaks: usize,
) -> Vec<Verdict> {
    let mut verdicts = Vec::with_capacity(snapshots.len());
    for history in snapshots.chunk_by(|(a, _), (b, _)| history_of(a) == history_of(b)) {
        let mut history = history.to_vec();
        sort_by_age(&mut history, |(snapshot, _)| &snapshot.record);
        let dated = history.iter().map(|(snapshot, wholeness)| {
            let Public {
                is_flawed, emptied_paths, mut comparison, expires_nothing: doubt, job, place, ..
            } = snapshot.public();
            comparison.iter_mut().for_each(|it| it.declines.truncate(most_peaks));
            // A record of level 1 doesn't say what it lacks, but its size shows.
            let emptied_paths =
                emptied_paths.max(u32::from(snapshot.record.version() == 1 && snapshot.bytes == 0));
            let (id, time, is_damaged) =
                (snapshot.id, snapshot.record.time, *wholeness == Wholeness::Damaged);
            let (writer, bytes, is_from_level_6) = (snapshot.record.writer, snapshot.bytes, job.is_some());
            Dated {
                id,
                writer,
                time,
                is_damaged,
                is_flawed,
                emptied_paths,
                bytes,
                comparison,
                is_from_level_6,
                doubt,
                place: place.map(|place| place.id),
            }
        });
        let dated = Vec::from_iter(dated);
        let (host, source) = history_of(&history[0].0);
        let rules = retention.rules_for(Scope::Job(host, source));
        // The dates must agree, since the series may have run again after the ledger was asked.
        let has_ended = retention.silent.contains(&(host, source))
            && history.last().is_some_and(|(newest, _)| now.since(newest.record.time) >= rules.end_after);
        let is_confirmed = retention.confirmed.contains(&(host, source));
        let is_unverified = |snapshot: &Dated| retention.unverified.contains(&snapshot.id);
        let at_worst = dated.iter().any(is_unverified).then(|| {
            let at_worst =
                |it: &Dated| Dated { is_damaged: it.is_damaged || is_unverified(it), ..it.clone() };
            Vec::from_iter(dated.iter().map(at_worst))
        });
        let mut kept = std::collections::BTreeMap::new();
        let whole = Vec::from_iter([dated].into_iter().chain(at_worst));
        let apart = Vec::from_iter(whole.iter().flat_map(|dated| places::apart(dated, now)));
        let apart = apart.into_iter().map(|dated| (dated, Some(Reason::Place)));
        for (dated, sole_reason) in whole.into_iter().map(|dated| (dated, None)).chain(apart) {
            let by_rules = (!has_ended).then(|| unproven::keep(rules, &dated, is_confirmed, now));
            let firsts = floor::keep(retention.daily_floor, rules, &dated, now).into_iter();
            for (id, reasons) in
                by_rules.into_iter().flatten().chain(firsts.map(|id| (id, vec![Reason::Floor])))
            {
                kept.entry(id).or_insert(sole_reason.map_or(reasons, |reason| vec![reason]));
            }
        }
        // Until a loss is assessed, any of the newer snapshots may turn out to be damaged.
        let is_in_doubt = history.iter().any(|(_, wholeness)| *wholeness == Wholeness::Unassessed);
        for (snapshot, wholeness) in history {
            let mut reasons = kept
                .remove(&snapshot.id)
                .unwrap_or_else(|| Vec::from_iter(is_in_doubt.then_some(Reason::Loss)));
            reasons.extend(retention.holds.on(&snapshot).map(|_| Reason::OnHold));
            let is_parent = reasons.is_empty() && retention.parents.contains(&snapshot.id);
            reasons.extend(is_parent.then_some(Reason::Parent));
            verdicts.push(Verdict { snapshot, wholeness, reasons });
        }
    }
    verdicts
}

/// The commands that forget the snapshots which no rule keeps.
pub fn forgetting(verdicts: &[Verdict]) -> Vec<Command> {
    let expired = verdicts.iter().filter(|verdict| verdict.reasons.is_empty());
    let expired: Vec<_> = expired.map(|verdict| verdict.snapshot.id).collect();
    expired.chunks(FORGET_BATCH).map(|batch| Command::Forget(batch.to_vec())).collect()
}

/// Forgets the snapshots that `judge` finds no reason to keep. It reads the rules and the list, and runs again if
/// anyone changes those meanwhile.
pub async fn expire<F>(ledger: &LedgerClient, judge: impl Fn() -> F) -> Result<Vec<Verdict>>
where
    F: Future<Output = Result<Vec<Verdict>>>,
{
    let last = std::sync::Mutex::new(Vec::<Verdict>::new());
    let plan = || async {
        let mut verdicts = judge().await?;
        let commands = forgetting(&verdicts);
        // A leader may have forgotten them, and died before it answered.
        let listed =
            std::collections::BTreeSet::from_iter(verdicts.iter().map(|verdict| verdict.snapshot.id));
        let mut last = last.lock().expect("a panic aborts");
        verdicts.extend(
            last.drain(..).filter(|old| old.reasons.is_empty() && !listed.contains(&old.snapshot.id)),
        );
        *last = verdicts;
        Ok((commands, ()))
    };
    ledger.decide(plan).await?;
    Ok(last.into_inner().expect("a panic aborts"))
}
