//! Spares the last snapshot that had what a series has since lost. No I/O.
//!
//! Nodes have no keys, so the host compares each snapshot with the one before it, and names in the clear the snapshots
//! to hold. A hold ends when a later snapshot no longer asks for it, and never with time.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{SnapshotId, Timestamp};
use cairn_format::series::{MOST_EARLIER_IMPORTS, STEEP_FALL, bypassed};
use cairn_ledger::Rules;

use super::rules::{self, Dated, Reason};

/// The snapshots to keep, out of one series' `history`, oldest first.
///
/// A host chooses its imports' dates, so they can only add to what stays: its backups are also judged without them.
pub fn keep(rules: &Rules, history: &[Dated], now: Timestamp) -> BTreeMap<SnapshotId, Vec<Reason>> {
    let mut kept = keep_among(rules, history, now);
    if history.iter().any(Dated::is_import) {
        let backups = Vec::from_iter(history.iter().filter(|snapshot| !snapshot.is_import()).cloned());
        kept.extend(keep_among(rules, &backups, now));
    }
    spare_fuller_imports(history, &mut kept);
    kept
}

/// Imports record no losses. Each that stays keeps the last one of over twice its size, and those that have a part which it lacks.
fn spare_fuller_imports(history: &[Dated], kept: &mut BTreeMap<SnapshotId, Vec<Reason>>) {
    // These are of the later imports that stay. One that stays only for another's sake brings in no further parts, unless it
    // stands for what that other had no room to name.
    let (mut picked, mut sizes) = (BTreeSet::new(), BTreeSet::<u64>::new());
    let (mut named, mut stand_ins) = (BTreeSet::<SnapshotId>::new(), BTreeSet::<SnapshotId>::new());
    let mut seeks_intact = false;
    for import in history.iter().rev().filter(|snapshot| snapshot.is_import()) {
        let is_far_smaller = |bytes: &u64| bytes.saturating_mul(2) < import.bytes;
        let is_substitute = seeks_intact && !import.is_damaged;
        let is_picked = is_substitute || kept.contains_key(&import.id) || stand_ins.contains(&import.id);
        let has_part = named.contains(&import.id) || import.spared().iter().any(|id| picked.contains(id));
        if has_part || sizes.first().is_some_and(is_far_smaller) || is_substitute {
            kept.entry(import.id).or_insert_with(|| vec![Reason::Fullest]);
        }
        // The damage may be in the very part that it stays for.
        seeks_intact = import.is_damaged && (seeks_intact || has_part);
        if kept.contains_key(&import.id) {
            sizes.retain(|bytes| import.is_damaged || !is_far_smaller(bytes));
            sizes.insert(import.bytes);
        }
        if is_picked {
            picked.insert(import.id);
            named.extend(import.spared());
            stand_ins
                .extend(import.spared().iter().filter(|_| import.spared().len() >= MOST_EARLIER_IMPORTS));
        }
    }
}

fn keep_among(policy: &Rules, history: &[Dated], now: Timestamp) -> BTreeMap<SnapshotId, Vec<Reason>> {
    let places: BTreeMap<_, _> = history.iter().enumerate().map(|(at, snapshot)| (snapshot.id, at)).collect();
    let holds_of = |snapshot: &Dated| -> Vec<usize> {
        snapshot.holds().iter().filter_map(|hold| places.get(&hold.snapshot).copied()).collect()
    };
    let mut kept = rules::keep(policy, history, now);

    // A snapshot that is damaged may say that a loss is mended, and yet not have the files.
    let compared = history.iter().rev().filter(|snapshot| snapshot.comparison.is_some());
    let damaged = compared.clone().take_while(|snapshot| snapshot.is_damaged).count();
    let compared = compared.take(damaged + 1);
    let spared = compared.clone().filter(|snapshot| !snapshot.is_import()).flat_map(Dated::spared);
    let mut held = Vec::from_iter(spared.filter_map(|id| places.get(id).copied()));
    for hold in compared.flat_map(Dated::holds) {
        let Some(&at) = places.get(&hold.snapshot) else { continue };
        // A run that was still under way when the loss was found may have a later state of what was lost.
        let was_unseen = |other: &usize| {
            let other = &history[*other];
            let is_sibling = other.comparison.as_ref().is_some_and(|it| it.with == history[at].writer);
            is_sibling && other.time < hold.since && !holds_of(other).contains(&at)
        };
        held.extend((at + 1..history.len()).filter(was_unseen).chain([at]));
        // What was lost may have been torn by then.
        held.extend(history[at].spared().iter().filter_map(|id| places.get(id).copied()));
    }
    // A record from below level 6 doesn't say where its flawed files were last sound. Any since the last flawless one may be that.
    for last in held.clone().into_iter().chain(history.len().checked_sub(1)) {
        let flawed = (0..=last).rev().take_while(|&at| history[at].is_flawed || history[at].is_damaged);
        let old = Vec::from_iter(flawed.filter(|&at| history[at].is_flawed && !history[at].is_from_level_6));
        let flawless = old.last().and_then(|&first| first.checked_sub(1));
        for at in old.into_iter().chain(flawless) {
            kept.entry(history[at].id).or_insert_with(|| vec![Reason::Sound]);
        }
    }
    // Of two runs that overlap, the second never saw the first, so only their sizes tell of a loss. Both stay until the
    // size is back, since the second is the evidence.
    for (at, [first, second]) in history.array_windows().enumerate() {
        let is_unseen = second.comparison.as_ref().is_some_and(|comparison| comparison.with < first.writer)
            && !first.is_import()
            && !second.is_import();
        let lacks_it = |later: &Dated| later.bytes.saturating_mul(STEEP_FALL) < first.bytes;
        if is_unseen
            && lacks_it(second)
            && history[at + 2..].iter().all(|later| later.is_damaged || lacks_it(later))
        {
            held.extend([at, at + 1]);
        }
    }
    for at in held {
        let whole = history[..=at].iter().rfind(|snapshot| !snapshot.is_damaged);
        for snapshot in whole.into_iter().chain([&history[at]]) {
            let reasons = kept.entry(snapshot.id).or_default();
            reasons.extend((!reasons.contains(&Reason::Held)).then_some(Reason::Held));
        }
    }
    let newest = history.iter().rev().find_map(|snapshot| snapshot.comparison.as_ref());
    for &peak in newest.iter().flat_map(|comparison| &comparison.declines) {
        if let Some(fullest) = history.iter().find(|snapshot| snapshot.time >= peak && !snapshot.is_damaged) {
            kept.entry(fullest.id).or_insert_with(|| vec![Reason::Peak]);
        }
    }
    kept
}

/// The backups that were bypassed and that no later run has been compared with yet, and those that tell the host so.
pub fn awaiting_comparison(history: &[Dated]) -> Vec<SnapshotId> {
    let backups = Vec::from_iter(history.iter().filter(|snapshot| !snapshot.is_import()));
    let Some(Dated { is_from_level_6: true, comparison: Some(newest), .. }) = backups.last() else {
        return Vec::new();
    };
    let link = |it: &&Dated| (it.writer, it.comparison.as_ref().map(|comparison| comparison.with));
    let mut pairs = bypassed(&Vec::from_iter(backups.iter().map(link)));
    pairs.retain(|&[at, _]| !newest.also_with.contains(&backups[at].writer));
    pairs.into_iter().flatten().map(|at| backups[at].id).collect()
}

#[cfg(test)]
mod tests {
    use cairn_core::WriterId;
    use cairn_format::series::{Comparison, Hold};

    use super::{rules::DAY_MS, *};

    /// Night `number` was compared with night `with`, and holds these nights.
    fn night(number: u64, with: u64, held: &[u64]) -> Dated {
        let hold = |&held: &u64| Hold { snapshot: SnapshotId(held), since: Timestamp((held + 1) * DAY_MS) };
        let comparison = Some(Comparison {
            with: WriterId(with),
            holds: held.iter().map(hold).collect(),
            ..Comparison::default()
        });
        let (id, writer, time) = (SnapshotId(number), WriterId(number), Timestamp(number * DAY_MS));
        Dated { id, writer, time, bytes: 1000, comparison, is_from_level_6: true, ..Dated::default() }
    }

    fn kept(history: &[Dated]) -> Vec<u64> {
        let policy = Rules { keep_last: 1, ..Rules::default() };
        keep(&policy, history, Timestamp(100 * DAY_MS)).keys().map(|id| id.0).collect()
    }

    #[test]
    fn neither_time_nor_damage_nor_a_wrong_clock_ends_a_hold() {
        let start = [night(1, 0, &[]), night(2, 1, &[1]), night(3, 2, &[1]), night(4, 3, &[1, 3])];
        let with = |last: Dated| kept(&[&start[..], &[last]].concat());
        assert_eq!(with(night(5, 4, &[])), [5]);
        assert_eq!(with(night(50, 4, &[1, 3])), [1, 3, 50]);
        assert_eq!(with(night(500, 4, &[1, 3])), [1, 3, 4, 500]);
        assert_eq!(with(Dated { is_damaged: true, ..night(5, 4, &[]) }), [1, 3, 4, 5]);
        let mut history = start.clone();
        history[2].is_damaged = true;
        assert_eq!(kept(&history), [1, 2, 3, 4]);
    }

    #[test]
    fn an_import_neither_takes_a_backups_place_nor_ends_a_hold() {
        let comparison = Some(Comparison { is_import: true, ..Comparison::default() });
        let import = |number| Dated { comparison: comparison.clone(), ..night(number, 0, &[]) };
        assert_eq!(kept(&[import(1), import(2), night(3, 0, &[])]), [3]);
        assert_eq!(kept(&[night(1, 0, &[]), night(2, 1, &[1]), import(3)]), [1, 2, 3]);
    }

    #[test]
    fn a_damaged_import_that_stays_for_a_part_keeps_the_last_intact_one() {
        let import = |number, is_damaged, spared: &[u64]| {
            let spared = spared.iter().map(|&id| SnapshotId(id)).collect();
            let comparison = Some(Comparison { is_import: true, spared, ..Comparison::default() });
            Dated { comparison, is_damaged, ..night(number, 0, &[]) }
        };
        let with = |is_damaged| {
            kept(&[
                import(1, false, &[]),
                import(2, false, &[]),
                import(3, is_damaged, &[]),
                import(4, false, &[3]),
            ])
        };
        assert_eq!((with(false), with(true)), (vec![3, 4], vec![2, 3, 4]));
        let gap =
            [import(1, false, &[]), import(2, false, &[1]), import(3, true, &[]), import(4, false, &[3])];
        assert_eq!(kept(&gap), [1, 2, 3, 4]);
    }

    #[test]
    fn a_run_that_overran_stays_if_the_next_is_far_smaller() {
        let history = |with| [night(1, 0, &[]), night(2, 1, &[]), Dated { bytes: 9, ..night(3, with, &[]) }];
        assert_eq!((kept(&history(1)), kept(&history(2))), (vec![2, 3], vec![3]));
        let then = |bytes| kept(&[&history(1)[..], &[Dated { bytes, ..night(90, 3, &[]) }]].concat());
        assert_eq!((then(9), then(1000)), (vec![2, 3, 90], vec![90]));
    }

    #[test]
    fn a_run_that_overran_is_held_with_the_parent_of_the_one_that_found_a_loss() {
        let holds = vec![Hold { snapshot: SnapshotId(1), since: Timestamp(3 * DAY_MS) }];
        let finder = |number, with| {
            let comparison =
                Comparison { with: WriterId(with), holds: holds.clone(), ..Comparison::default() };
            Dated { comparison: Some(comparison), ..night(number, with, &[]) }
        };
        // It has a loss of its own, so no rule keeps it as the last without one.
        let overran = night(2, 1, &[0]);
        assert_eq!(
            kept(&[night(0, 0, &[]), night(1, 0, &[]), overran, finder(3, 1), finder(4, 3)]),
            [1, 2, 4]
        );
    }

    #[test]
    fn a_flawed_snapshot_of_under_half_the_size_takes_no_flawed_ones_place() {
        let flawed = |number, bytes| Dated { is_flawed: true, bytes, ..night(number, number - 1, &[]) };
        assert_eq!(kept(&[flawed(1, 1000), flawed(2, 1000), flawed(3, 300), flawed(4, 300)]), [2, 4]);
    }
}
