//! Which snapshots a retention policy keeps, and why. No I/O.
//!
//! A rule such as "7 daily" keeps the newest snapshot of each of the last seven days *that have one*, so a
//! host that stops backing up loses nothing. "Newest" means the ledger's order, never a clock's.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use cairn_core::{SnapshotId, Timestamp, WriterId};
use cairn_format::series::{Comparison, Doubt, Hold};
use cairn_ledger::Rules;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use super::selections::Selections;

/// Clocks that differ by less than this are taken to agree.
const CLOCK_SLACK: Duration = Duration::from_secs(3600);
/// Backups that are further apart count as daily.
const SLOWEST_PACE: Duration = Duration::from_millis(DAY_MS);
/// No snapshot is spared for less, or whoever tries a rule out would see it do nothing.
const SHORTEST_RESPITE: Duration = Duration::from_secs(600);
const HOUR_MS: i64 = 3_600_000;
pub const DAY_MS: u64 = 86_400_000;

/// One snapshot of a series.
#[derive(Clone, Debug, Default)]
pub struct Dated {
    pub id: SnapshotId,
    pub writer: WriterId,
    pub time: Timestamp,
    pub is_damaged: bool,
    /// Some files were unreadable, or changed while they were read.
    pub is_flawed: bool,
    /// How many of its paths have lost most or all of their files.
    pub emptied_paths: u32,
    pub bytes: u64,
    /// `None` below level 3.
    pub comparison: Option<Comparison>,
    /// Earlier records weren't compared with bypassed runs, and name no [spared](Self::spared) snapshots.
    pub is_from_level_6: bool,
    /// Why it expires nothing.
    pub doubt: Option<Doubt>,
    /// The id of its guest's [place](cairn_format::series::Place).
    pub place: Option<u64>,
}

impl Dated {
    pub fn is_import(&self) -> bool {
        self.comparison.as_ref().is_some_and(|comparison| comparison.is_import)
    }

    pub fn holds(&self) -> &[Hold] {
        self.comparison.as_ref().map_or(&[], |comparison| &comparison.holds)
    }

    pub fn spared(&self) -> &[SnapshotId] {
        self.comparison.as_ref().map_or(&[], |comparison| &comparison.spared)
    }

    pub fn is_incomplete(&self) -> bool {
        self.is_flawed || self.emptied_paths > 0
    }

    pub fn is_in_future(&self, now: Timestamp) -> bool {
        self.time.since(now) >= CLOCK_SLACK
    }

    /// Whether this later snapshot may take the place of `earlier`.
    fn replaces(&self, earlier: &Self) -> bool {
        !self.is_incomplete()
            || self.emptied_paths <= earlier.emptied_paths && self.bytes >= earlier.bytes / 2
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reason {
    Last,
    Daily,
    Weekly,
    Monthly,
    /// A pack was lost, and it isn't known yet whether the snapshots that the rules keep are whole.
    Loss,
    /// Every later snapshot is incomplete, and lacks much that this one has.
    Fullest,
    /// It is the last that had something which the series has since lost.
    Held,
    Hourly,
    Yearly,
    Within,
    /// Someone has put a hold on it.
    OnHold,
    /// Its series has no rule that picks snapshots, or one whose time zone this build doesn't know.
    NoRule,
    /// A running backup is compared with it.
    Parent,
    /// Only a burst of later snapshots has pushed it out of the last ones.
    Pace,
    /// Its job has held dumps that may differ.
    Mixed,
    /// Only snapshots that expire nothing have taken its place.
    Unproven,
    /// It is the first of one of the last days.
    Floor,
    /// It is the fullest that is left of something that has declined since.
    Peak,
    /// Its run overlapped another, and no later one has been compared with both.
    Overlap,
    /// The rules pick it among the snapshots from its guest's place.
    Place,
    /// It may have the last sound copy of a file that is flawed in all later ones.
    Sound,
}

impl Reason {
    /// Snapshots that share a period compete for one place. Weeks start on Monday.
    pub(super) fn period(self, snapshot: &Dated, zone: &TimeZone) -> i64 {
        let time =
            i64::try_from(snapshot.time.0).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
        let time = time.unwrap_or(jiff::Timestamp::MAX);
        let offset = zone.to_offset(time);
        let (date, offset_ms) = (offset.to_datetime(time), i64::from(offset.seconds()) * 1000);
        let day = (time.as_millisecond() + offset_ms).div_euclid(DAY_MS as i64);
        match self {
            // The hour that comes twice in autumn is two periods.
            Self::Hourly => (time.as_millisecond() + offset_ms.rem_euclid(HOUR_MS)) / HOUR_MS,
            Self::Daily => day,
            // Day 0 was a Thursday.
            Self::Weekly => (day + 3) / 7,
            Self::Monthly => i64::from(date.year()) * 12 + i64::from(date.month()),
            Self::Yearly => date.year().into(),
            _ => snapshot.id.0 as i64,
        }
    }
}

/// The rules that count periods: each with its count, and the most hours that one of its periods has.
pub fn counts(rules: &Rules) -> [(Reason, u32, u64); 6] {
    [
        (Reason::Last, rules.keep_last, 0),
        (Reason::Hourly, rules.keep_hourly, 1),
        (Reason::Daily, rules.keep_daily, 24),
        (Reason::Weekly, rules.keep_weekly, 7 * 24),
        (Reason::Monthly, rules.keep_monthly, 31 * 24),
        (Reason::Yearly, rules.keep_yearly, 366 * 24),
    ]
}

/// `None` if there is no such zone.
pub fn time_zone(name: Option<&str>) -> Option<TimeZone> {
    name.map_or(Some(TimeZone::UTC), |name| TimeZone::get(name).ok().filter(|zone| !zone.is_unknown()))
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Last => "last",
            Self::Hourly => "hourly",
            Self::Yearly => "yearly",
            Self::Within => "within",
            Self::OnHold => "on hold",
            Self::NoRule => "no rule applies",
            Self::Parent => "a running backup follows it",
            Self::Pace => "the later ones came faster than the job used to run",
            Self::Mixed => "its job has held dumps that may differ",
            Self::Unproven => "the later ones expire nothing",
            Self::Floor => "first of its day",
            Self::Peak => "it has the most of something that is shrinking",
            Self::Overlap => "its run overlapped another, and none has followed",
            Self::Place => "the later ones are from another place, and may be a clone's",
            Self::Sound => "it may have the last sound copy of a flawed file",
            Self::Daily => "daily",
            Self::Weekly => "weekly",
            Self::Monthly => "monthly",
            Self::Loss => "a loss is being assessed",
            Self::Fullest => "the later ones lack more",
            Self::Held => "it has data that the later ones have lost",
        })
    }
}

/// The snapshots to keep, out of one series' `history`, oldest first, holds apart. `now` is the time that most
/// nodes agree on.
///
/// A snapshot that is damaged, dated by a wrong clock, emptied or flawed must not take a better one's place, and yet
/// should expire in its turn. So the rules run again without each of those kinds, and keep what any run keeps.
pub fn keep(rules: &Rules, history: &[Dated], now: Timestamp) -> BTreeMap<SnapshotId, Vec<Reason>> {
    let Some(zone) = time_zone(rules.time_zone.as_deref()).filter(|_| rules.has_keep_rule()) else {
        return history.iter().map(|snapshot| (snapshot.id, vec![Reason::NoRule])).collect();
    };
    let mut kept = BTreeMap::<_, Vec<_>>::new();
    let good = trustworthy(history, now);
    // A wrong date makes a snapshot no less complete, so the other kinds are also left out whatever the dates.
    let whole = those(history, |snapshot| !snapshot.is_damaged);
    let mut runs = Vec::new();
    for sound in [history, &good, &whole] {
        // While a loss lasts no snapshot is complete, and only the unflawed have sound copies of what was written since.
        for run in [Vec::from_iter(sound), sound.iter().filter(|snapshot| !snapshot.is_flawed).collect()] {
            let is_same = |other: &Vec<&Dated>| other.iter().map(|it| it.id).eq(run.iter().map(|it| it.id));
            if !runs.iter().any(is_same) {
                runs.push(run);
            }
        }
    }
    for (reason, id) in BTreeSet::from_iter(runs.iter().flat_map(|run| picked(rules, &zone, run))) {
        kept.entry(id).or_default().push(reason);
    }
    let rank = |reason: &Reason| counts(rules).iter().take_while(|(other, ..)| other != reason).count();
    kept.values_mut().for_each(|reasons| reasons.sort_by_key(rank));
    // From level 3 the snapshot from before a loss is held by name instead, but a host can't follow every flaw.
    for sound in [&good, &whole] {
        let is_flawed = sound.last().is_some_and(|newest| newest.is_flawed);
        for snapshot in
            fullest(sound).into_iter().filter(|snapshot| is_flawed || snapshot.comparison.is_none())
        {
            kept.entry(snapshot.id).or_insert_with(|| vec![Reason::Fullest]);
        }
    }
    // A date that was once in the future makes the right ones after it look wrong.
    let past = [history, &whole].map(|snapshots| those(snapshots, |snapshot| !snapshot.is_in_future(now)));
    for snapshot in past.iter().chain([&good]).flat_map(|sound| overtaken(sound, rules.keep_last, now)) {
        kept.entry(snapshot.id).or_insert_with(|| vec![Reason::Pace]);
    }
    kept
}

/// What each rule picks from `history`.
fn picked(rules: &Rules, zone: &TimeZone, history: &[&Dated]) -> Vec<(Reason, SnapshotId)> {
    let (selections, mut picked) = (Selections::of(history), Vec::new());
    for (reason, count, _) in counts(rules).into_iter().filter(|&(_, count, _)| count > 0) {
        let periods = Vec::from_iter(history.iter().map(|snapshot| reason.period(snapshot, zone)));
        let newest = selections.pick(|places| {
            let by_period = places.chunk_by(|&a, &b| periods[a] == periods[b]);
            by_period.filter_map(<[_]>::last).rev().take(count as usize).copied().collect()
        });
        picked.extend(newest.into_iter().map(|at| (reason, history[at].id)));
    }
    if !rules.keep_within.is_zero() {
        let recent = selections.pick(|places| {
            let Some(&newest) = places.last() else { return Vec::new() };
            let is_within = |&at: &usize| history[newest].time.since(history[at].time) <= rules.keep_within;
            places.iter().copied().rev().take_while(is_within).collect()
        });
        picked.extend(recent.into_iter().map(|at| (Reason::Within, history[at].id)));
    }
    picked
}

fn those(snapshots: &[Dated], is_wanted: impl Fn(&Dated) -> bool) -> Vec<Dated> {
    snapshots.iter().filter(|snapshot| is_wanted(snapshot)).cloned().collect()
}

/// The snapshots that would still be among the last `count`, if their series had gone on at the pace at which it made them. So
/// a host that was broken into, or a script gone wild, wears them out no faster than time does. Their dates are the cluster's,
/// and nothing that comes later changes how far apart they are.
fn overtaken(history: &[Dated], count: u32, now: Timestamp) -> Vec<&Dated> {
    let mut spared = Vec::new();
    for (at, pair @ [earlier, later]) in history.array_windows().enumerate() {
        // Between others, snapshots have expired.
        if later.comparison.as_ref().is_none_or(|comparison| comparison.with != earlier.writer) {
            continue;
        }
        let pace = later.time.since(earlier.time).min(SLOWEST_PACE);
        let respite = pace * count.saturating_sub(1);
        // The earlier of the two is all that shows the later one's pace, so it stays with one that has been pushed out. Until
        // then it goes a little sooner, or a job that runs early would have one snapshot too many.
        let is_pushed_out = history.len() - at - 1 > count as usize;
        let margin = if is_pushed_out { Duration::ZERO } else { (respite / 4).min(pace) };
        if respite >= SHORTEST_RESPITE && now.since(later.time) + margin < respite {
            spared.extend(pair);
        }
    }
    spared
}

/// The snapshots that no later one replaces. A job that is always a little incomplete has no complete snapshot to fall
/// back on, and this keeps the one from before it lost more. Each has fewer emptied paths than those after it, or is
/// twice as large, so there are few.
fn fullest(history: &[Dated]) -> Vec<&Dated> {
    let mut found: Vec<&Dated> = Vec::new();
    for snapshot in history.iter().rev() {
        if !found.iter().any(|later| later.replaces(snapshot)) {
            found.push(snapshot);
        }
        if !snapshot.is_incomplete() {
            break;
        }
    }
    found
}

/// Leaves out the snapshots that are damaged, dated in the future, or dated before their predecessors.
pub fn trustworthy(history: &[Dated], now: Timestamp) -> Vec<Dated> {
    let mut latest = Timestamp(0);
    let is_good = |snapshot: &&Dated| {
        let is_plausible = !snapshot.is_in_future(now) && latest.since(snapshot.time) < CLOCK_SLACK;
        if is_plausible {
            latest = latest.max(snapshot.time);
        }
        is_plausible && !snapshot.is_damaged
    };
    history.iter().filter(is_good).cloned().collect()
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    /// Monday, 1 January 2024.
    const FIRST_DAY: u64 = 19_723;
    const POLICY: Rules = Rules {
        keep_last: 2,
        keep_hourly: 0,
        keep_daily: 3,
        keep_weekly: 3,
        keep_monthly: 3,
        keep_yearly: 0,
        keep_within: Duration::ZERO,
        end_after: Duration::ZERO,
        time_zone: None,
    };

    /// The first rules, and each of the later ones alone, so that no other can make up for it.
    fn any_rules() -> impl Strategy<Value = Rules> {
        let none = Rules::default;
        prop::sample::select(vec![
            POLICY,
            Rules { keep_hourly: 9, ..none() },
            Rules { keep_yearly: 2, time_zone: Some("America/Lima".into()), ..none() },
            Rules { keep_within: Duration::from_millis(20 * DAY_MS), ..none() },
        ])
    }

    #[test]
    fn periods_are_those_of_the_time_zone() {
        // Every half hour around the end of summer time in Berlin, at 01:00 UTC on 27 October 2024.
        let at = |half: u64| Timestamp((FIRST_DAY + 299) * DAY_MS + half * 1_800_000);
        let history = Vec::from_iter((40..54).map(|half| Dated { time: at(half), ..night(half, 0) }));
        let kept = |zone: &str, rules: Rules| {
            let kept = keep(&Rules { time_zone: Some(zone.into()), ..rules }, &history, at(54));
            Vec::from_iter(kept.keys().map(|id| id.0))
        };
        let (daily, hourly) =
            (Rules { keep_daily: 2, ..Rules::default() }, Rules { keep_hourly: 4, ..Rules::default() });
        assert_eq!(
            (kept("UTC", daily.clone()), kept("Europe/Berlin", daily.clone())),
            (vec![47, 53], vec![43, 53])
        );
        assert_eq!(kept("Europe/Berlin", hourly.clone()), [47, 49, 51, 53]);
        assert_eq!(kept("Asia/Kolkata", hourly), [48, 50, 52, 53]);
        assert_eq!(kept("Mars/Olympus", daily).len(), history.len());
    }

    fn night(id: u64, day: u64) -> Dated {
        let time = Timestamp(day * DAY_MS + 7_200_000);
        Dated { id: SnapshotId(id), time, bytes: 1000, ..Dated::default() }
    }

    fn nights(count: u64) -> Vec<Dated> {
        (0..count).map(|day| night(day, FIRST_DAY + day)).collect()
    }

    #[test]
    fn each_rule_keeps_the_newest_of_its_periods_however_long_ago() {
        use Reason::*;
        let kept = keep(&POLICY, &nights(74), Timestamp(u64::MAX));
        let expected = [
            (30, vec![Monthly]),
            (59, vec![Monthly]),
            (62, vec![Weekly]),
            (69, vec![Weekly]),
            (71, vec![Daily]),
            (72, vec![Last, Daily]),
            (73, vec![Last, Daily, Weekly, Monthly]),
        ];
        assert_eq!(kept, expected.map(|(id, reasons)| (SnapshotId(id), reasons)).into());
    }

    /// Backs up at each of these minutes, and expires after each. Returns the minutes of those that are left at `end`.
    fn last(keep_last: u32, minutes: impl IntoIterator<Item = u64>, end: u64) -> Vec<u64> {
        let (rules, mut history) = (Rules { keep_last, ..Rules::default() }, Vec::<Dated>::new());
        let expire = |history: &mut Vec<Dated>, minute: u64| {
            let kept = keep(&rules, history, Timestamp(minute * 60_000));
            history.retain(|snapshot| kept.contains_key(&snapshot.id));
        };
        for minute in minutes {
            let with = history.last().map(|last| last.writer).unwrap_or_default();
            let comparison = Some(Comparison { with, ..Comparison::default() });
            let (id, writer, time) = (SnapshotId(minute), WriterId(minute + 1), Timestamp(minute * 60_000));
            history.push(Dated { id, writer, time, comparison, ..Dated::default() });
            expire(&mut history, minute);
        }
        expire(&mut history, end);
        history.iter().map(|snapshot| snapshot.id.0).collect()
    }

    #[test]
    fn a_burst_pushes_no_snapshot_out_much_sooner_than_its_series_would_have() {
        const DAY: u64 = 1440;
        let attack = || (0..10).map(|night| night * DAY).chain((1..100).map(|minute| 9 * DAY + minute));
        assert!(last(5, attack(), 10 * DAY).starts_with(&[6 * DAY, 7 * DAY, 8 * DAY, 9 * DAY]));
        let goes_on = || attack().chain((1..95).map(|hour| 9 * DAY + 100 + hour * 60));
        assert!(last(5, goes_on(), 13 * DAY - 1).contains(&(9 * DAY)));
        assert_eq!(last(5, attack(), 13 * DAY).len(), 5);
    }

    #[test]
    fn one_date_ahead_lets_no_burst_through() {
        const DAY: u64 = 1440;
        let nights = [0, 1, 2, 3, 4, 5, 11, 6, 7, 8, 9].map(|night| night * DAY);
        let kept =
            last(5, nights.into_iter().chain((1..100).map(|minute| 11 * DAY + minute)), 11 * DAY + 100);
        assert!(kept.contains(&(8 * DAY)) && kept.contains(&(9 * DAY)), "{kept:?}");
    }

    #[test]
    fn neither_reruns_nor_a_small_count_nor_a_short_pace_let_a_burst_through() {
        const DAY: u64 = 1440;
        for rerun in [5, 30, 240] {
            let nights = (0..7).flat_map(|night| [night * DAY, night * DAY + rerun]);
            let kept = last(7, nights.chain((300..320).map(|minute| 6 * DAY + minute)), 7 * DAY);
            assert!((3..7).all(|night| kept.contains(&(night * DAY))), "{rerun}: {kept:?}");
        }
        let nights = (0..7).map(|night| night * DAY).chain((60..70).map(|minute| 6 * DAY + minute));
        assert!(last(2, nights, 7 * DAY - 1).contains(&(6 * DAY)));
        let often = (0..=200).map(|run| run * 5).chain(1001..1200);
        assert!(last(100, often, 1400).contains(&1000));
    }

    #[test]
    fn a_series_that_keeps_its_pace_keeps_just_the_last() {
        let shaky = |pace: u64| move |run: u64| run * pace + run * 7919 % (pace / 8 + 1);
        let weekdays = Vec::from_iter((0..40).filter(|day| day % 7 < 5).map(|day| day * 1440));
        let paces = [1, 60, 1440, 7 * 1440].map(|pace| Vec::from_iter((0..40).map(shaky(pace))));
        for minutes in paces.iter().chain([&weekdays]) {
            for runs in (5..minutes.len()).map(|count| &minutes[..count]) {
                assert_eq!(last(5, runs.iter().copied(), runs[runs.len() - 1]), runs[runs.len() - 5..]);
            }
        }
    }

    #[test]
    fn a_damaged_snapshot_expires_in_its_turn() {
        let mut history = nights(74);
        (history[10].is_damaged, history[73].is_damaged) = (true, true);
        let kept = keep(&POLICY, &history, history[73].time);
        assert!(!kept.contains_key(&SnapshotId(10)) && kept.contains_key(&SnapshotId(73)));
    }

    #[test]
    fn a_job_that_is_never_complete_keeps_the_snapshot_from_before_each_loss() {
        let mut history = nights(400);
        for (day, snapshot) in history.iter_mut().enumerate() {
            snapshot.is_flawed = true;
            snapshot.emptied_paths = [10, 20].iter().filter(|&&since| day > since).count() as u32;
            snapshot.bytes = if day > 40 { 400 } else { 1000 };
        }
        let policy = Rules { keep_last: 1, ..Rules::default() };
        let kept = keep(&policy, &history, history[399].time);
        assert!(kept.keys().map(|id| id.0).eq([10, 20, 40, 399]), "{kept:?}");
    }

    #[test]
    fn flawed_snapshots_push_out_no_unflawed_one_while_a_loss_lasts() {
        let mut history = nights(10);
        history[2..].iter_mut().for_each(|snapshot| snapshot.emptied_paths = 1);
        history[6..].iter_mut().for_each(|snapshot| snapshot.is_flawed = true);
        let kept = keep(&Rules { keep_daily: 2, ..Rules::default() }, &history, history[9].time);
        assert!(kept.keys().map(|id| id.0).eq([0, 1, 4, 5, 8, 9]), "{kept:?}");
    }

    proptest! {
        #[test]
        fn no_incomplete_snapshot_pushes_a_complete_one_out(
            rules in any_rules(),
            intruders in vec((1usize..74, 0u32..3, 0u64..3000), 0..200),
        ) {
            let mut history = nights(74);
            let now = history[73].time;
            let before = keep(&rules, &history, now);
            for (id, (from_end, emptied_paths, bytes)) in (1000..).zip(intruders) {
                let (at, is_flawed) = (history.len() + 1 - from_end, emptied_paths == 0);
                history.insert(at, Dated { id: SnapshotId(id), is_flawed, emptied_paths, bytes, ..history[at - 1].clone() });
            }
            let after = keep(&rules, &history, now);
            assert!(before.keys().all(|id| after.contains_key(id)));
        }

        #[test]
        fn no_damaged_or_misdated_snapshot_pushes_a_good_one_out(
            rules in any_rules(),
            intruders in vec((1usize..74, prop_oneof![0..FIRST_DAY, FIRST_DAY + 75..u64::MAX / DAY_MS], any::<bool>()), 0..200),
        ) {
            let mut history = nights(74);
            let now = history[73].time;
            let before = keep(&rules, &history, now);
            for (id, (from_end, day, is_damaged)) in (1000..).zip(intruders) {
                let at = history.len() + 1 - from_end;
                let intruder = if is_damaged { Dated { id: SnapshotId(id), is_damaged, ..history[at - 1].clone() } } else { night(id, day) };
                history.insert(at, intruder);
            }
            let after = keep(&rules, &history, now);
            assert!(before.keys().all(|id| after.contains_key(id)));
        }
    }

    #[test]
    fn a_wrong_date_lets_no_worse_snapshot_take_a_complete_ones_place() {
        let now = Timestamp(FIRST_DAY * DAY_MS);
        let sound =
            Dated { time: now, bytes: 100, comparison: Some(Comparison::default()), ..Dated::default() };
        for worse in [
            Dated { is_flawed: true, ..sound.clone() },
            Dated { emptied_paths: 1, ..sound.clone() },
            Dated { is_damaged: true, ..sound.clone() },
        ] {
            let misdated = Dated { time: Timestamp(now.0 + 3 * DAY_MS), ..sound.clone() };
            let history = [misdated, Dated { id: SnapshotId(1), ..worse }];
            let kept = keep(&Rules { keep_last: 1, ..Rules::default() }, &history, now);
            assert_eq!(kept.len(), 2, "{history:?}");
        }
    }
}
