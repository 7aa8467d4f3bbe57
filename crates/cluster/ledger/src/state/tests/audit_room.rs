//! A full audit record drops the events that released builds dropped, without their walks.

use std::collections::BTreeMap;

use cairn_core::{Level, Position, Timestamp, numbered};
use cairn_world::Dice;

use crate::{
    Actor, Audit, Command, Event, Role,
    state::{audit::MAX_BYTES, audit_room::LOOKS},
};

fn event(number: usize, command: Command, padding: usize) -> Event {
    let (position, snapshots) = (Position(number as u64), Some(("x".repeat(padding), Vec::new())));
    Event { position, time: Timestamp(1), command, snapshots }
}

fn read_by(person: &str) -> Command {
    let (person, action, snapshot, path) = (person.into(), "browse".into(), None, Default::default());
    Command::NoteAccess { person, action, snapshot, path }
}

/// The rule as the releases of levels 3 to 7 apply it. A replica that chose otherwise would differ from theirs.
#[derive(Default)]
struct Released(BTreeMap<Actor, Vec<(Event, u64)>>);

impl Released {
    fn add(&mut self, actor: &Actor, event: Event, level: Level) {
        let size = numbered::canonical(&event).len() as u64;
        self.0.entry(actor.clone()).or_default().push((event, size));
        let bytes = |trail: &[(Event, u64)]| trail.iter().map(|(_, size)| size).sum::<u64>();
        let group = |actor: &Actor| match actor {
            Actor::Host(_) if level >= Level::FOURTH => 2,
            Actor::Cluster if level >= Level::FOURTH => 1,
            _ => 0,
        };
        loop {
            let mut sums = [0; 3];
            self.0.iter().for_each(|(actor, trail)| sums[group(actor)] += bytes(trail));
            if sums.iter().sum::<u64>() <= MAX_BYTES {
                return;
            }
            let largest = self.0.iter_mut().max_by_key(|(actor, trail)| (sums[group(actor)], bytes(trail)));
            let trail = largest.unwrap().1;
            trail.remove(Self::choose(&Vec::from_iter(trail.iter().map(|(event, _)| &event.command)), level));
        }
    }

    fn choose(trail: &[&Command], level: Level) -> usize {
        let is_read = |it: &&Command| matches!(it, Command::Open { .. } | Command::NoteAccess { .. });
        let reader = |it: &Command| match it {
            Command::NoteAccess { person, action, .. } => Some((person.clone(), action.clone())),
            _ => None,
        };
        let has_more_reads = 2 * trail.iter().copied().filter(is_read).count() > trail.len();
        if level >= Level::SIXTH && (is_read(&trail[0]) || has_more_reads) {
            let mut counts = BTreeMap::<_, usize>::new();
            let sample = (0..trail.len()).step_by(trail.len().div_ceil(32)).flat_map(|at| at..at + 4);
            let sample = sample.filter_map(|at| trail.get(at).copied()).filter(is_read);
            sample.for_each(|it| *counts.entry(reader(it)).or_default() += 1);
            let busiest = counts.into_iter().max_by_key(|&(_, count)| count).map(|(reader, _)| reader);
            let is_due = |it: &&Command| is_read(it) && busiest.as_ref().is_none_or(|who| reader(it) == *who);
            return trail.iter().position(is_due).unwrap();
        }
        if level >= Level::FIFTH && has_more_reads { trail.iter().position(is_read).unwrap() } else { 0 }
    }
}

#[test]
fn a_full_record_drops_what_the_releases_dropped() {
    for (seed, level) in (0..24).zip((3..=Level::NEWEST.0).map(Level).cycle()) {
        let (dice, mut audit, mut released) = (Dice::new(seed), Audit::default(), Released::default());
        let share_of_reads = [0.02, 0.45, 0.55, 0.9][seed as usize / 6];
        for number in 0..2000 {
            let actor = match dice.below(8) {
                0..3 => Actor::Admin,
                3 => Actor::Operator("ann".into()),
                4 | 5 => Actor::Cluster,
                _ => Actor::Host(dice.below(9).to_string()),
            };
            let command = match dice.chance(share_of_reads).then(|| dice.below(4)) {
                Some(0) => Command::Open { nonce: 0, role: Role::Reader { snapshot: None } },
                Some(person) => read_by(&person.to_string()),
                None => Command::Halt,
            };
            // Few sizes make ties.
            let event = event(200 + number, command, 4000 << dice.below(3));
            audit.add(&actor, event.clone(), level);
            released.add(&actor, event, level);
            if dice.chance(0.002) {
                audit = numbered::decode(&numbered::encode(&audit), "a record").unwrap();
            }
        }
        assert!(audit.trails.values().map(|trail| trail.dropped).sum::<u64>() > 1000);
        for (actor, trail) in &released.0 {
            let kept = trail.iter().map(|(event, _)| event);
            assert!(audit.trails[actor].events.iter().eq(kept), "seed {seed}: {actor:?}");
        }
    }
}

#[test]
fn a_record_that_has_taken_in_another_goes_on_as_one_that_was_read_afresh() {
    let (mut own, mut other) = (Audit::default(), Audit::default());
    let fill = |audit: &mut Audit, numbers: std::ops::Range<usize>| {
        for number in numbers {
            let actor = if number % 3 == 0 { Actor::Admin } else { Actor::Host((number % 7).to_string()) };
            let command = if number % 5 < 3 { read_by(&(number % 2).to_string()) } else { Command::Halt };
            audit.add(&actor, event(number, command, 10_000), Level::NEWEST);
        }
    };
    fill(&mut own, 0..900);
    fill(&mut other, 600..1300);
    own.include(&other, Level::NEWEST);
    let mut afresh: Audit = numbered::decode(&numbered::encode(&own), "a record").unwrap();
    [&mut own, &mut afresh].into_iter().for_each(|audit| fill(audit, 1300..1600));
    assert!(own == afresh);
}

#[test]
fn an_event_costs_the_same_however_many_trails_and_events_a_full_record_has() {
    for command in [Command::Halt, read_by("ann")] {
        // The smaller the events, the more of them fit.
        let looks = [(50, 3000), (5000, 100)].map(|(hosts, padding)| {
            let mut audit = Audit::default();
            for host in 0..hosts {
                audit.add(&Actor::Host(host.to_string()), event(0, Command::Halt, 0), Level::NEWEST);
            }
            let add = |audit: &mut Audit, command: &Command| {
                audit.add(&Actor::Cluster, event(1, command.clone(), padding), Level::NEWEST);
                audit.trails[&Actor::Cluster].dropped
            };
            // A third of the trail is deeds, which lie before the first read.
            (0..MAX_BYTES as usize / (padding + 50) / 3).for_each(|_| _ = add(&mut audit, &Command::Halt));
            while add(&mut audit, &command) == 0 {}
            let before = LOOKS.get();
            (0..100).for_each(|_| _ = add(&mut audit, &command));
            (LOOKS.get() - before) / 100
        });
        assert!(looks.iter().all(|looks| (1..200).contains(looks)), "{looks:?}");
    }
}
