//! Keeps different dumps that are fed to one job from expiring each other. No I/O.
//!
//! A pipe doesn't say what it brings. Unless the host saw the same feeder, a later dump is no proof that an earlier one is outdated.
//! So a snapshot that is kept stands for its whole day: with it stays the last of each other feeder.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::SnapshotId;

use super::rules::{Dated, Reason};

/// Whatever runs daily has run within this, also when summer time ends.
const ROUND: Duration = Duration::from_secs(25 * 3600);

/// Adds to what is `kept` of one series' `history`, oldest first.
pub fn keep_others(history: &[Dated], kept: &mut BTreeMap<SnapshotId, Vec<Reason>>) {
    let (mut next_kept, mut covered) = (None, BTreeSet::new());
    for snapshot in history.iter().rev() {
        let Some(feeder) = snapshot.comparison.as_ref().and_then(|comparison| comparison.feeder) else {
            continue;
        };
        // One that is damaged or incomplete takes no better one's place.
        let state = (feeder, snapshot.is_damaged, snapshot.is_incomplete());
        let is_kept = kept.contains_key(&snapshot.id);
        if is_kept {
            (next_kept, covered) = (Some(snapshot.time), BTreeSet::from([state]));
        } else if next_kept.is_some_and(|time| time.since(snapshot.time) <= ROUND)
            && !covered.contains(&(feeder, false, false))
            && covered.insert(state)
        {
            kept.insert(snapshot.id, vec![Reason::Feeder]);
        }
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::Timestamp;
    use cairn_format::series::Comparison;
    use cairn_ledger::Rules;

    use super::{super::holds::keep, *};

    /// Backs up at each hour with its feeder, and expires after each. Returns the hours of those that are left.
    fn left(rules: Rules, runs: impl IntoIterator<Item = (u64, u64)>) -> Vec<u64> {
        let mut history = Vec::new();
        for (hour, feeder) in runs {
            let comparison = Some(Comparison { feeder: Some(feeder), ..Comparison::default() });
            let time = Timestamp(hour * 3_600_000);
            history.push(Dated { id: SnapshotId(hour), time, comparison, ..Dated::default() });
            let kept = keep(&rules, &history, time);
            history.retain(|snapshot| kept.contains_key(&snapshot.id));
        }
        history.iter().map(|snapshot| snapshot.id.0).collect()
    }

    #[test]
    fn each_period_keeps_the_last_dump_of_each_feeder() {
        let two = |days: u64| (0..days).flat_map(|day| [(day * 24, 1), (day * 24 + 23, 2)]);
        assert_eq!(left(Rules { keep_daily: 2, ..Rules::default() }, two(5)), [72, 95, 96, 119]);
        assert_eq!(left(Rules { keep_monthly: 2, ..Rules::default() }, two(33)), [720, 743, 768, 791]);
    }

    #[test]
    fn one_feeder_costs_nothing_and_unknown_ones_still_expire() {
        let rules = || Rules { keep_daily: 2, ..Rules::default() };
        assert_eq!(left(rules(), (0..96).map(|hour| (hour, 1))), [71, 95]);
        assert_eq!(left(rules(), (0..30).map(|day| (day * 24, day))), [27 * 24, 28 * 24, 29 * 24]);
    }
}
