//! Months of nights, drawn from a seed, and checked against the rule itself:
//!
//! - Each job keeps what its own rules pick of its snapshots, and what is on hold. One that has stopped ends when its
//!   rules say, and no sooner.
//! - The last snapshot that had something stays, and its job is flagged, until that is back or the loss is accepted.
//! - Nothing else is flagged, and a job that has lost nothing keeps only what the policy picks, and a few peaks.
//!
//! The checker knows jobs and their data by number, and never looks at a path or a series.

use std::{collections::BTreeSet, time::Duration};

use cairn_ledger::Scope;
use fastrand::Rng;

use super::*;

const WILD_NIGHTS: u64 = 90;
/// Longer than any period but a year, so that a hold which ended with time would show. The last accepts all losses.
const CALM_NIGHTS: u64 = 70;
const PLACES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    NoHolds,
    LossesAreNotPassedOn,
    MountsAreNotParts,
    TagsAreIgnored,
    PassingMountsCount,
    OwnRulesAreIgnored,
    ZoneIsIgnored,
    NamedHoldsAreIgnored,
    NothingEnds,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shape {
    /// Names `/`. Its other places are mounts.
    WholeHost,
    /// `--job homes /home/*`
    Wildcard,
    /// One of a loop under one `--job`, each with its own command.
    Dump(u32),
    /// One of a loop that mounts each guest at one place, under its tag and a dated label.
    Guest(u32),
    /// Logs that rotate, and a folder with the last few dated dumps. It never loses anything.
    Churn,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Full,
    Shrunk,
    Hung,
    Gone,
}

struct Played {
    shape: Shape,
    rules: Rules,
    source: Option<SourceId>,
    states: [State; PLACES],
    /// Its listed snapshots, with their times.
    snapshots: Vec<(SnapshotId, Timestamp)>,
    /// The bytes of each place in the last one.
    last: [u64; PLACES],
    owed: Vec<Owed>,
    was_ever_incomplete: bool,
}

/// A snapshot that was the last to have `bytes` in a place.
struct Owed {
    snapshot: SnapshotId,
    place: usize,
    bytes: u64,
}

fn date(time: Timestamp, format: &str) -> String {
    date_in("UTC", time, format)
}

fn date_in(zone: &str, time: Timestamp, format: &str) -> String {
    jiff::Timestamp::from_millisecond(time.0 as i64)
        .unwrap()
        .in_tz(zone)
        .unwrap()
        .strftime(format)
        .to_string()
}

impl Played {
    fn new(shape: Shape, rules: Rules) -> Self {
        let (source, snapshots, last, owed, was_ever_incomplete) = Default::default();
        Self {
            shape,
            rules,
            source,
            states: [State::Full; PLACES],
            snapshots,
            last,
            owed,
            was_ever_incomplete,
        }
    }

    /// Also returns the bytes in each place.
    fn tonight(&self, host: &Host, rng: &mut Rng) -> (Job, Found, [u64; PLACES]) {
        let (mut found, mut bytes, today) = (Found::default(), [0; PLACES], date(host.now, "%F"));
        let mut fill = |place: usize, folder: &str, names: Vec<String>| {
            let sizes = match self.states[place] {
                // Each place would hide the loss of the one before it, if they were added up.
                State::Full => names.iter().map(|_| rng.u64(1000..2000) << (8 * place)).collect(),
                State::Shrunk => vec![20],
                State::Hung | State::Gone => Vec::new(),
            };
            bytes[place] = sizes.iter().sum();
            found.files.extend(names.iter().map(|name| Path::new(folder).join(name)).zip(sizes));
        };
        let three = || vec!["a".into(), "b/c".into(), "b/d".into()];
        let job = match self.shape {
            Shape::WholeHost => {
                for (place, folder) in ["/", "/srv", "/mnt/share", "/var/mail"].into_iter().enumerate() {
                    fill(place, folder, three());
                    if self.states[place] != State::Gone {
                        found.mounts.push((folder.into(), false));
                    }
                }
                found.flawed_files = self.states.contains(&State::Hung).into();
                if self.states[1] == State::Gone {
                    found.files.insert("/srv/stray".into(), 1);
                    bytes[1] = 1;
                }
                if rng.bool() {
                    found.mounts.push(("/jail/usr".into(), true));
                    found.files.insert("/jail/usr/big".into(), 1 << 40);
                }
                job("/")
            }
            Shape::Wildcard => {
                let homes = (0..PLACES).map(|place| (place, format!("/home/customer{place}")));
                let here = Vec::from_iter(homes.filter(|(place, _)| self.states[*place] != State::Gone));
                here.iter().for_each(|(place, home)| fill(*place, home, three()));
                named(Job {
                    paths: here.into_iter().map(|(_, home)| home.into()).collect(),
                    ..Job::default()
                })
            }
            Shape::Dump(number) => {
                fill(0, "/", vec!["stdin".into()]);
                named(dump("/stdin", &format!("dump db{number}")))
            }
            Shape::Guest(number) => {
                fill(0, "/snap", three());
                Job { tags: vec![format!("vm{number}")], labels: vec![today], ..job("/snap") }
            }
            Shape::Churn => {
                let day = |ago| date(Timestamp(host.now.0 - ago * DAY_MS), "%Y%m%d");
                fill(0, "/log", (0..4).map(|ago| format!("syslog-{}", day(ago))).collect());
                fill(1, "/dumps", (0..6).map(day).collect());
                job("/dumps /log")
            }
        };
        (job, found, bytes)
    }

    fn have_mishaps(&mut self, rng: &mut Rng) {
        for (place, state) in self.states.iter_mut().enumerate() {
            let possible: &[State] = match (self.shape, place) {
                (Shape::Churn, _) | (Shape::Dump(_) | Shape::Guest(_), 1..) => &[State::Full],
                (_, 0) => &[State::Full, State::Shrunk],
                (Shape::WholeHost, _) => &[State::Full, State::Shrunk, State::Hung, State::Gone],
                _ => &[State::Full, State::Shrunk, State::Gone],
            };
            if rng.u32(..12) == 0 {
                *state = possible[rng.usize(..possible.len())];
            }
        }
    }

    fn note(&mut self, id: SnapshotId, now: Timestamp, bytes: [u64; PLACES]) {
        if let Some(&(snapshot, _)) = self.snapshots.last() {
            self.owed.extend((0..PLACES).map(|place| Owed { snapshot, place, bytes: self.last[place] }));
        }
        self.owed.retain(|owed| bytes[owed.place] * 4 < owed.bytes);
        self.was_ever_incomplete |= !self.owed.is_empty() || self.states.contains(&State::Hung);
        self.snapshots.push((id, now));
        self.last = bytes;
    }

    fn check(&mut self, host: &Host, on_hold: &BTreeSet<SnapshotId>) -> Result<(), &'static str> {
        let policy = &self.rules;
        let Some(&(newest, reached)) = self.snapshots.last() else { return Ok(()) };
        let mut picked = BTreeSet::new();
        let rules = [
            (policy.keep_last, "%s"),
            (policy.keep_hourly, "%F %H"),
            (policy.keep_yearly, "%Y"),
            (policy.keep_daily, "%F"),
            (policy.keep_weekly, "%G %V"),
            (policy.keep_monthly, "%Y %m"),
        ];
        let date = |time, format| date_in(policy.time_zone.as_deref().unwrap_or("UTC"), time, format);
        for (count, period) in rules {
            let periods = self.snapshots.chunk_by(|a, b| date(a.1, period) == date(b.1, period));
            picked.extend(periods.rev().take(count as usize).map(|period| period[period.len() - 1].0));
        }
        let is_within = |time| !policy.keep_within.is_zero() && reached.since(time) <= policy.keep_within;
        picked.extend(self.snapshots.iter().filter(|&&(_, time)| is_within(time)).map(|&(id, _)| id));
        let has_ended = !policy.end_after.is_zero() && host.now.since(reached) >= policy.end_after;
        picked.retain(|_| !has_ended);
        picked.extend(self.snapshots.iter().map(|&(id, _)| id).filter(|id| on_hold.contains(id)));
        // Sizes waver, so each place has a few peaks.
        let peaks =
            host.get(newest).filter(|_| !has_ended).map(|it| it.public().comparison.unwrap().declines);
        let peaks = peaks.unwrap_or_default();
        picked.extend(self.snapshots.iter().filter(|(_, time)| peaks.contains(time)).map(|&(id, _)| id));
        let is_listed = |id| host.get(id).is_some();
        self.snapshots.retain(|&(id, _)| is_listed(id));
        let need = |holds: bool, otherwise| holds.then_some(()).ok_or(otherwise);
        need(picked.iter().all(|&id| is_listed(id)), "a snapshot that the policy picks has expired")?;
        need(
            self.was_ever_incomplete && !has_ended || self.snapshots.len() == picked.len(),
            "a snapshot has outlived the policy",
        )?;
        need(self.was_ever_incomplete || peaks.len() <= 3 * PLACES, "too many peaks are kept")?;
        if has_ended {
            return Ok(());
        }
        need(self.owed.iter().all(|owed| is_listed(owed.snapshot)), "the last copy has expired")?;
        let holds = host.get(newest).unwrap().public().comparison.unwrap().holds;
        need(holds.iter().any(|hold| is_listed(hold.snapshot)) != self.owed.is_empty(), "the flag is wrong")
    }
}

/// Rules of the kinds that a single job may be given, and an end for it.
fn own_rules(rng: &mut Rng) -> Rules {
    let days = |count: u64| Duration::from_millis(count * DAY_MS);
    // At 02:00 UTC it is still yesterday in Lima.
    let mut rules =
        Rules { time_zone: Some("America/Lima".into()), end_after: days(rng.u64(2..20)), ..Rules::default() };
    match rng.u32(..4) {
        0 => rules.keep_hourly = rng.u32(1..5),
        1 => rules.keep_yearly = rng.u32(1..3),
        2 => rules.keep_within = days(rng.u64(1..40)),
        _ => rules.keep_weekly = rng.u32(1..5),
    }
    rules
}

/// The four lowest bits of the seed say which rules the fleet has. With the next, jobs have rules and holds of their own.
fn play(seed: u64, bug: Option<Bug>) -> Result<(), String> {
    let (mut rng, mut host) = (Rng::with_seed(seed), Host::at(Level::NEWEST));
    let mut rule = |bit: u64, most: u32| if seed >> bit & 1 == 1 { rng.u32(1..=most) } else { 0 };
    let (keep_last, keep_daily, keep_weekly, keep_monthly) = (rule(0, 3), rule(1, 7), rule(2, 5), rule(3, 2));
    let fleet = Rules { keep_last, keep_daily, keep_weekly, keep_monthly, ..Rules::default() };
    let (has_own_rules, mut on_hold) = (seed >> 4 & 1 == 1, BTreeSet::new());
    // A year then turns in the wild nights.
    host.now.0 -= u64::from(has_own_rules) * 42 * DAY_MS;
    let new_job = |rng: &mut Rng, shape| {
        Played::new(shape, if has_own_rules && rng.u32(..4) > 0 { own_rules(rng) } else { fleet.clone() })
    };
    match bug {
        Some(Bug::NoHolds) => {
            host.tamper = Box::new(|public, _| public.comparison = Some(Default::default()))
        }
        Some(Bug::LossesAreNotPassedOn) => {
            host.tamper = Box::new(|_, private| private.contents.losses.clear())
        }
        _ => {}
    }
    let shapes = [
        Shape::WholeHost,
        Shape::Wildcard,
        Shape::Dump(1),
        Shape::Dump(2),
        Shape::Guest(101),
        Shape::Guest(102),
        Shape::Churn,
    ];
    let (mut jobs, mut retired, mut machine) = (shapes.map(|shape| new_job(&mut rng, shape)), Vec::new(), 0);
    for night in 0..WILD_NIGHTS + CALM_NIGHTS {
        let is_wild = night < WILD_NIGHTS;
        // The machine is rebuilt, under a new identity or its old one, and is nearly blank.
        if is_wild && rng.u32(..60) == 0 {
            if rng.bool() {
                retired.extend(std::mem::replace(&mut jobs, shapes.map(|shape| new_job(&mut rng, shape))));
                machine += 1;
            }
            for played in &mut jobs[..2] {
                played.states = [State::Shrunk, State::Gone, State::Gone, State::Gone];
            }
        }
        for played in &mut jobs {
            if is_wild {
                played.have_mishaps(&mut rng);
            } else if let Some(hung) = played.states.iter_mut().find(|state| **state == State::Hung) {
                *hung = State::Gone;
            }
            let (mut job, mut found, bytes) = played.tonight(&host, &mut rng);
            job.machine = machine.to_string();
            match bug {
                Some(Bug::MountsAreNotParts) => found.mounts.retain(|&(_, is_passing)| is_passing),
                Some(Bug::PassingMountsCount) => found.mounts.retain(|&(_, is_passing)| !is_passing),
                Some(Bug::TagsAreIgnored) => job.labels = std::mem::take(&mut job.tags),
                _ => {}
            }
            let accepts = is_wild && rng.u32(..40) == 0 || night + 1 == WILD_NIGHTS + CALM_NIGHTS;
            job.accepted.extend(accepts.then(|| "/".into()));
            let saved = host.back_up(&job, &found);
            played.source = Some(saved.source);
            played.note(saved.id, host.now, bytes);
            // Such a job loses nothing, so a named hold can't prolong its flag.
            if has_own_rules && played.shape == Shape::Churn && rng.u32(..10) == 0 {
                on_hold.insert(saved.id);
            }
            played.owed.retain(|_| !accepts);
        }
        let mut retention = Retention::of(fleet.clone());
        for Played { rules, source, snapshots, .. } in jobs.iter().chain(&retired) {
            let Some((source, &(_, last))) = source.zip(snapshots.last()) else { continue };
            let time_zone = rules.time_zone.clone().filter(|_| bug != Some(Bug::ZoneIsIgnored));
            if bug != Some(Bug::OwnRulesAreIgnored) {
                retention.own.insert(Scope::Job(HostId(1), source), Rules { time_zone, ..rules.clone() });
            }
            // The ledger's word alone mustn't end a series, so here it comes early.
            if !rules.end_after.is_zero() && last < host.now && bug != Some(Bug::NothingEnds) {
                retention.silent.insert((HostId(1), source));
            }
        }
        if bug != Some(Bug::NamedHoldsAreIgnored) {
            retention.holds.0.entry("case".into()).or_default().snapshots.extend(on_hold.iter().copied());
        }
        host.expire(&retention);
        for played in jobs.iter_mut().chain(&mut retired) {
            let shape = played.shape;
            played
                .check(&host, &on_hold)
                .map_err(|fault| format!("seed {seed}, night {night}, {shape:?}: {fault}"))?;
        }
        host.now.0 += DAY_MS;
    }
    Ok(())
}

/// `CAIRN_SEEDS` plays more than one for each set of rules.
#[test]
fn months_of_mishaps_lose_no_last_copy_and_hold_nothing_else() {
    let seeds = std::env::var("CAIRN_SEEDS").map_or(32, |count| count.parse().expect("a number"));
    for seed in (0..seeds).filter(|seed| seed % 16 != 0) {
        play(seed, None).unwrap();
    }
}

#[test]
fn each_planted_bug_is_caught() {
    use Bug::*;
    for bug in [NoHolds, LossesAreNotPassedOn, MountsAreNotParts, TagsAreIgnored, PassingMountsCount] {
        println!("{bug:?}: {}", play(3, Some(bug)).expect_err("the bug went unseen"));
    }
    for bug in [OwnRulesAreIgnored, ZoneIsIgnored, NamedHoldsAreIgnored, NothingEnds] {
        let fault = (17..32).find_map(|seed| play(seed, Some(bug)).err());
        println!("{bug:?}: {}", fault.expect("the bug went unseen"));
    }
}
