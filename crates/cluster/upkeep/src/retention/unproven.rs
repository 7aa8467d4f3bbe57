//! Snapshots that expire nothing, because they are no [proof](Doubt) that anything earlier is outdated. No I/O.

use std::collections::BTreeMap;

use cairn_core::{SnapshotId, Timestamp};
use cairn_format::series::Doubt;
use cairn_ledger::Rules;

use super::{
    holds,
    rules::{self, Dated, Reason},
};

/// The snapshots to keep, out of one series' `history`, oldest first. Whatever would stay without those in doubt stays, and each
/// of them stays until snapshots that aren't in doubt have taken its place.
pub fn keep(
    rules: &Rules,
    history: &[Dated],
    is_confirmed: bool,
    now: Timestamp,
) -> BTreeMap<SnapshotId, Vec<Reason>> {
    let mut kept = holds::keep(rules, history, now);
    let mut spare = |id, reason| {
        kept.entry(id).or_insert_with(|| vec![reason]);
    };
    holds::awaiting_comparison(history).into_iter().for_each(|id| spare(id, Reason::Overlap));
    let mut backups = Vec::from_iter(history.iter().filter(|snapshot| !snapshot.is_import()));
    backups.sort_by_key(|snapshot| snapshot.writer);
    let feeder = |snapshot: &Dated| snapshot.comparison.as_ref()?.feeder;
    if !is_confirmed
        && Doubt::is_mixed(backups.iter().rev().map(|snapshot| (snapshot.doubt, feeder(snapshot))))
    {
        history.iter().for_each(|snapshot| spare(snapshot.id, Reason::Mixed));
    } else if history.iter().any(|snapshot| snapshot.doubt.is_some()) {
        let proofs = Vec::from_iter(history.iter().filter(|snapshot| snapshot.doubt.is_none()).cloned());
        let others = holds::keep(rules, &proofs, now).into_keys();
        others
            .chain(not_outdated(rules, history, now, |it| it.doubt.is_some()))
            .for_each(|id| spare(id, Reason::Unproven));
    }
    // An import from below level 6 doesn't name the fuller ones before it, so only backups take the place of such a one.
    let is_old_import = |it: &Dated| it.is_import() && !it.is_from_level_6;
    if history.iter().any(is_old_import) {
        not_outdated(rules, history, now, is_old_import)
            .into_iter()
            .for_each(|id| spare(id, Reason::Unproven));
    }
    kept
}

/// The snapshots in doubt that some rule would keep, if each were the only such one in its series.
fn not_outdated(
    rules: &Rules,
    history: &[Dated],
    now: Timestamp,
    is_in_doubt: impl Fn(&Dated) -> bool,
) -> Vec<SnapshotId> {
    let Some(zone) = rules::time_zone(rules.time_zone.as_deref()) else { return Vec::new() };
    let is_proof =
        |snapshot: &Dated| snapshot.doubt.is_none() && !snapshot.is_incomplete() && !snapshot.is_import();
    let mut proofs = rules::trustworthy(history, now).into_iter().filter(is_proof).rev().peekable();
    // For each rule, the periods of the proofs that come after the snapshot in hand, newest first.
    let mut later = rules::counts(rules).map(|(reason, count, _)| (reason, count as usize, Vec::new()));
    let (mut newest, mut spared) = (None::<Timestamp>, Vec::new());
    for snapshot in history.iter().rev() {
        if proofs.next_if(|proof| proof.id == snapshot.id).is_some() {
            newest.get_or_insert(snapshot.time);
            for (reason, _, periods) in &mut later {
                let period = reason.period(snapshot, &zone);
                periods.extend((periods.last() != Some(&period)).then_some(period));
            }
        } else if is_in_doubt(snapshot) {
            let has_place = later.iter().any(|(reason, count, periods)| {
                periods.len() < *count && periods.last() != Some(&reason.period(snapshot, &zone))
            });
            let is_within = |newest: Timestamp| {
                !rules.keep_within.is_zero() && newest.since(snapshot.time) <= rules.keep_within
            };
            spared.extend((has_place || newest.is_none_or(is_within)).then_some(snapshot.id));
        }
    }
    spared
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cairn_core::WriterId;
    use cairn_format::series::Comparison;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const HOUR_MS: u64 = 3_600_000;
    const NOW: Timestamp = Timestamp(100_000 * HOUR_MS);

    fn at(hour: u64, doubt: Option<Doubt>, feeder: Option<u64>) -> Dated {
        let (id, writer, time) = (SnapshotId(hour), WriterId(hour), Timestamp(hour * HOUR_MS));
        let comparison = Some(Comparison { feeder, ..Comparison::default() });
        Dated { id, writer, time, doubt, comparison, ..Dated::default() }
    }

    fn kept(rules: &Rules, history: &[Dated], is_confirmed: bool) -> Vec<u64> {
        keep(rules, history, is_confirmed, NOW).keys().map(|id| id.0).collect()
    }

    #[test]
    fn a_job_with_several_feeders_expires_nothing_until_it_is_confirmed() {
        let last = Rules { keep_last: 1, ..Rules::default() };
        let mut history = vec![at(1, None, Some(7)), at(200, None, Some(7))];
        assert_eq!(kept(&last, &history, false), [200]);
        history.push(at(400, None, Some(8)));
        assert_eq!(
            (kept(&last, &history, false), kept(&last, &history, true)),
            (vec![1, 200, 400], vec![400])
        );
        history.push(at(600, Some(Doubt::Mixed), None));
        assert_eq!(kept(&last, &history, false), [1, 200, 400, 600]);
        history.push(at(800, None, None));
        assert_eq!(kept(&last, &history, true), [800]);
    }

    proptest! {
        #[test]
        fn a_snapshot_in_doubt_changes_the_fate_of_no_other(
            rule in 0..5,
            runs in vec((1u64..100, any::<bool>()), 1..40),
        ) {
            let none = Rules::default;
            let rules = match rule {
                0 => Rules { keep_last: 3, ..none() },
                1 => Rules { keep_daily: 4, ..none() },
                2 => Rules { keep_weekly: 2, keep_hourly: 2, ..none() },
                3 => Rules { keep_monthly: 2, ..none() },
                _ => Rules { keep_within: Duration::from_millis(200 * HOUR_MS), ..none() },
            };
            let history = Vec::from_iter(runs.iter().scan(0, |hour, &(pause, is_piped)| {
                *hour += pause;
                Some(at(*hour, is_piped.then_some(Doubt::Pipe), None))
            }));
            let left = kept(&rules, &history, false);
            for snapshot in &history {
                let without_others = history.iter().filter(|it| it.doubt.is_none() || it.id == snapshot.id);
                let stays = holds::keep(&rules, &Vec::from_iter(without_others.cloned()), NOW).contains_key(&snapshot.id);
                prop_assert_eq!(left.contains(&snapshot.id.0), stays, "{:?}", snapshot.id);
            }
        }
    }
}
