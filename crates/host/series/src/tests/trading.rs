//! No snapshot takes the place of one that has a part which it has lost. The checker knows only which parts each night had.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::*;

const PARTS: [&str; 3] = ["/home", "/old", "/spool"];
const ALL: u8 = 0b111;

struct Night {
    id: SnapshotId,
    day: u64,
    /// A bit for each part that it has.
    has: u8,
    /// And for each that someone has said is meant to be gone.
    accepted: u8,
}

struct History {
    host: Host,
    retention: Retention,
    nights: Vec<Night>,
}

impl History {
    fn under(rules: Rules) -> Self {
        Self { host: Host::at(Level::NEWEST), retention: Retention::of(rules), nights: Vec::new() }
    }

    /// Backs up so many hours after the last time, and expires twice, since one expiry mustn't change what the next goes by.
    fn run(&mut self, hours: u64, has: u8, accepted: u8) {
        let among = |bits: u8| PARTS.iter().enumerate().filter(move |(bit, _)| bits >> bit & 1 == 1);
        self.host.now.0 += hours * DAY_MS / 24;
        let files = among(has).map(|(_, part)| (Path::new(part).join("file"), 1000)).collect();
        let job =
            Job { accepted: among(accepted).map(|(_, part)| part.into()).collect(), ..job(&PARTS.join(" ")) };
        let id = self.host.back_up(&job, &Found { files, ..Found::default() }).id;
        self.nights.push(Night { id, day: self.host.now.0 / DAY_MS, has, accepted });
        (0..2).for_each(|_| self.host.expire(&self.retention));
    }

    fn left(&self) -> Vec<usize> {
        (0..self.nights.len()).filter(|&at| self.host.get(self.nights[at].id).is_some()).collect()
    }

    /// The nights that would stay if only those counted that have these `parts`.
    fn owed(&self, parts: u8) -> BTreeSet<usize> {
        let Rules { keep_daily, keep_weekly, .. } = self.retention.fleet;
        let counts = |(_, night): &(usize, &Night)| (night.has | night.accepted) & parts == parts;
        let (nights, mut owed) =
            (Vec::from_iter(self.nights.iter().enumerate().filter(counts)), BTreeSet::new());
        for (count, days) in [(keep_daily, 1), (keep_weekly, 7)] {
            let periods = nights.chunk_by(|(_, a), (_, b)| (a.day + 3) / days == (b.day + 3) / days);
            owed.extend(periods.rev().take(count as usize).map(|period| period[period.len() - 1].0));
        }
        owed
    }
}

/// The nights that are left of a week, which begins on Monday, once the next week has passed with `later`.
fn left_of_week(week: [u8; 7], later: u8) -> Vec<usize> {
    let mut history = History::under(Rules { keep_daily: 2, keep_weekly: 9, ..Rules::default() });
    for (night, has) in week.into_iter().chain([later; 7]).enumerate() {
        history.run(if night == 0 { 0 } else { 24 }, has, 0);
    }
    history.left().into_iter().filter(|&night| night < 7).collect()
}

#[test]
fn an_old_loss_lets_no_empty_night_take_a_full_ones_place() {
    assert_eq!(left_of_week([ALL, 0b101, 0b101, 0b101, 0b101, 0b101, 0b100], 0b101), [0, 5, 6]);
}

#[test]
fn two_nights_with_different_losses_leave_the_whole_one() {
    assert_eq!(left_of_week([ALL, ALL, ALL, ALL, ALL, 0b011, 0b110], ALL), [4, 5, 6]);
}

#[test]
fn the_floor_keeps_a_days_first_snapshot_that_has_only_the_old_losses() {
    let mut history = History::under(Rules { keep_daily: 1, ..Rules::default() });
    history.retention.daily_floor = 7;
    for (hours, has) in [(0, ALL), (24, 0b101), (24, 0b100), (1, 0b101), (1, 0b101), (1, 0b101)] {
        history.run(hours, has, 0);
    }
    assert_eq!(history.left(), [0, 1, 2, 3, 5]);
}

#[test]
fn parts_that_are_lost_by_turns_keep_a_bounded_number_of_snapshots() {
    let mut history = History::under(Rules { keep_daily: 2, keep_weekly: 6, ..Rules::default() });
    history.run(0, ALL, 0);
    for night in 0..120 {
        history.run(24, [0b011, 0b110][night % 2], 0);
        assert!(history.left().len() <= 30, "{:?}", history.left());
    }
    let left = BTreeSet::from_iter(history.left());
    assert!(history.owed(0b001).is_subset(&left) && history.owed(0b100).is_subset(&left), "{left:?}");
}

/// `CAIRN_SEEDS` plays more.
#[test]
fn in_random_histories_each_set_of_parts_keeps_what_the_rules_pick() {
    for seed in 0..std::env::var("CAIRN_SEEDS").map_or(40, |count| count.parse().expect("a number")) {
        let mut rng = Rng::with_seed(seed);
        let (keep_daily, keep_weekly) = (rng.u32(1..5), rng.u32(0..5));
        let mut history = History::under(Rules { keep_daily, keep_weekly, ..Rules::default() });
        // How rarely each part comes or goes. Some jobs accept every loss of the spool.
        let (rarities, accepted) =
            ([(); 3].map(|()| [4, 10, 60][rng.usize(..3)]), [0, 0, 0b100][rng.usize(..3)]);
        let (mut has, places) = (ALL, (keep_daily + keep_weekly) as usize);
        for night in 0..80 {
            history.run([6, 24, 24][rng.usize(..3)], has, accepted);
            let left = BTreeSet::from_iter(history.left());
            for parts in 0..=ALL {
                let owed = history.owed(parts);
                assert!(owed.is_subset(&left), "seed {seed}, night {night}, {parts:03b}: {owed:?}, {left:?}");
            }
            assert!(left.len() <= 16 + 8 * places, "seed {seed}, night {night}: {left:?}");
            (0..3).for_each(|bit| has ^= u8::from(rng.u32(..rarities[bit]) == 0) << bit);
        }
        // Once all is accepted and the periods have passed, nothing more stays than the rules pick.
        (0..places).for_each(|_| history.run(7 * 24, has, ALL));
        assert_eq!(BTreeSet::from_iter(history.left()), history.owed(0), "seed {seed}");
    }
}

#[test]
fn an_unverified_snapshot_takes_no_intact_ones_place_also_once_others_follow_it() {
    let mut history = History::under(Rules { keep_daily: 2, keep_weekly: 9, ..Rules::default() });
    for night in 0..14 {
        history.run(if night == 0 { 0 } else { 24 }, ALL, 0);
        history.retention.unverified.extend((night == 6).then(|| history.nights[6].id));
    }
    assert_eq!(history.left(), [5, 6, 12, 13]);
}
