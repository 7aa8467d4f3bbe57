//! Keeps two guests with one UUID and one name from expiring each other's snapshots. No I/O.
//!
//! Nothing tells such a clone from a guest that has moved. So the rules also run apart for each place that has saved the
//! guest lately. Both clones then keep their histories, and the place that a guest has left lapses by itself. See
//! `journal/places-of-a-guest.md`.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::Timestamp;

use super::rules::{DAY_MS, Dated};

/// It is longer than the pause between the runs of a monthly job.
const LAPSE: Duration = Duration::from_millis(35 * DAY_MS);

/// The history of each place that has saved the guest lately, out of one series' `history`, oldest first. A series with only
/// one place gives none.
///
/// A snapshot from before places were recorded is part of each. Only later snapshots make a place lapse, so a series
/// that stops loses nothing.
pub fn apart(history: &[Dated], now: Timestamp) -> Vec<Vec<Dated>> {
    let all = BTreeSet::from_iter(history.iter().filter_map(|snapshot| snapshot.place));
    let counts = |snapshot: &&Dated| !snapshot.is_damaged && !snapshot.is_in_future(now);
    let last = history.iter().filter(counts).map(|snapshot| snapshot.time).max().unwrap_or_default();
    let recent = history.iter().filter(|snapshot| all.len() > 1 && last.since(snapshot.time) <= LAPSE);
    let of = |place| history.iter().filter(|it| it.place.is_none_or(|own| own == place)).cloned().collect();
    BTreeSet::from_iter(recent.filter_map(|snapshot| snapshot.place)).into_iter().map(of).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use cairn_core::{GroupId, HostId, ObjectId, ObjectRef, Position, SnapshotId, WriterId};
    use cairn_format::{
        chunk::Chunk,
        keys::{HostKeys, Key},
        series::Place,
        snapshot::{Details, Private, Public, SnapshotRecord},
    };
    use cairn_ledger::{Retention, Rules, Snapshot, Wholeness};
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    use super::*;

    const HOUR_MS: u64 = DAY_MS / 24;

    /// The hour of a backup, and its place.
    type Run = (u64, Option<u64>);

    fn snapshot(&(hour, place): &Run) -> (Snapshot, Wholeness) {
        let keys = HostKeys::derive(&Key([1; 32]), "pool");
        let root = Chunk::tree(&keys, Vec::new(), Default::default()).reference;
        let details = Details { root, paths: vec![], tags: vec![], files: 1, bytes: 1, flawed_files: 0 };
        let place = place.map(|id| Place { id, ..Place::default() });
        let public = Public { place, is_numbered: true, ..Public::default() };
        let record =
            SnapshotRecord::seal(&keys, WriterId(hour), "pool".into(), Timestamp(hour * HOUR_MS), &details)
                .with_additions(&keys, &details, &public, &Private::default());
        let (id, host, committed) = (SnapshotId(hour), HostId(1), Position(hour));
        let (object, checked_loss) =
            (ObjectRef { id: ObjectId(hour), group: GroupId(1), len: 1 }, Default::default());
        (
            Snapshot { id, host, record, object, committed, checked_loss, bytes: 1, former_of: None },
            Wholeness::Whole,
        )
    }

    /// What is left after an expiry at this hour.
    fn expire(
        retention: &Retention,
        listed: &[(Snapshot, Wholeness)],
        hour: u64,
    ) -> Vec<(Snapshot, Wholeness)> {
        let verdicts = super::super::plan(retention, listed.to_vec(), Timestamp(hour * HOUR_MS));
        verdicts
            .into_iter()
            .filter(|it| !it.reasons.is_empty())
            .map(|it| (it.snapshot, it.wholeness))
            .collect()
    }

    fn hours(listed: &[(Snapshot, Wholeness)]) -> BTreeSet<u64> {
        listed.iter().map(|(snapshot, _)| snapshot.id.0).collect()
    }

    fn retention(rule: usize) -> Retention {
        let none = Rules::default;
        let rules = [
            Rules { keep_last: 1, ..none() },
            Rules { keep_last: 3, ..none() },
            Rules { keep_daily: 4, ..none() },
            Rules { keep_weekly: 2, keep_monthly: 3, ..none() },
            Rules { keep_within: Duration::from_millis(200 * HOUR_MS), ..none() },
        ];
        Retention::of(rules[rule].clone())
    }

    #[test]
    fn the_place_that_a_guest_has_left_lapses_only_as_the_guest_is_saved_elsewhere() {
        let left =
            |runs: &[Run]| hours(&expire(&retention(0), &Vec::from_iter(runs.iter().map(snapshot)), 90_000));
        assert_eq!(left(&[(100, Some(1)), (200, Some(1)), (200 + 35 * 24, Some(2))]), [200, 1040].into());
        assert_eq!(left(&[(100, Some(1)), (200, Some(1)), (201 + 35 * 24, Some(2))]), [1041].into());
        assert_eq!(left(&[(100, None), (200, Some(1))]), [200].into());
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 100, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// Expiry runs after each backup, so what it has wrongly forgotten stays lost.
        #[test]
        fn each_place_keeps_what_it_would_keep_alone_until_it_lapses(
            rule in 0usize..5,
            daily_floor in 0u32..3,
            runs in vec((prop_oneof![9 => 24u64..60, 1 => 500u64..1000], 0u64..3), 1..30),
        ) {
            let retention = Retention { daily_floor, ..retention(rule) };
            let (mut hour, mut listed, mut last_seen) = (0, Vec::new(), BTreeMap::new());
            let mut alone = BTreeMap::<u64, Vec<_>>::new();
            for (pause, place) in runs {
                hour += pause;
                last_seen.insert(place, hour);
                last_seen.retain(|_, seen| hour - *seen <= 35 * 24);
                let new = snapshot(&(hour, Some(place)));
                alone.entry(place).or_default().push(new.clone());
                alone.retain(|place, _| last_seen.contains_key(place));
                listed.push(new);

                let before = listed;
                listed = expire(&retention, &before, hour);
                for own in alone.values_mut() {
                    *own = expire(&retention, own, hour);
                    prop_assert!(hours(own).is_subset(&hours(&listed)), "{:?} of {:?}", hours(own), hours(&listed));
                }

                // Nothing stays but what the rules pick from the whole series, or from a place that hasn't lapsed.
                let unplaced = Vec::from_iter(hours(&before).into_iter().map(|hour| snapshot(&(hour, None))));
                let mut allowed = hours(&expire(&retention, &unplaced, hour));
                for place in last_seen.keys() {
                    let own = before.iter().filter(|(it, _)| it.public().place.is_some_and(|it| it.id == *place));
                    allowed.extend(hours(&expire(&retention, &Vec::from_iter(own.cloned()), hour)));
                }
                prop_assert_eq!(hours(&listed), allowed);
            }
        }
    }
}
