//! Which event makes room in a full audit record. One expiry can drop an event for each host, so no choice may walk the
//! trails or their events. What is kept here follows from the record, is never stored, and is made when it is first needed.

use std::collections::BTreeMap;

use cairn_core::Level;
use imbl::{OrdMap, OrdSet, Vector};

use super::{Actor, Command, Event, Trail};

/// At how many places a trail is sampled.
const SAMPLED_RUNS: usize = 32;

/// Whoever changes a trail tells this of it.
#[derive(Clone, Debug, Default)]
pub(super) struct Room {
    groups: Option<[Group; 3]>,
    /// Only of the trails that have made room.
    reads: OrdMap<Actor, Reads>,
}

/// Two records are equal whatever has been worked out about them.
impl PartialEq for Room {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// The trails of people, of the cluster, or of hosts.
#[derive(Clone, Debug, Default)]
struct Group {
    bytes: u64,
    by_size: OrdSet<(u64, Actor)>,
}

fn group_of(actor: &Actor) -> usize {
    note_look();
    match actor {
        Actor::Admin | Actor::Operator(_) => 0,
        Actor::Cluster => 1,
        Actor::Host(_) => 2,
    }
}

impl Room {
    /// The trail of `actor` had `before` bytes, and now has `after`.
    pub fn resize(&mut self, actor: &Actor, before: u64, after: u64) {
        let Some(groups) = &mut self.groups else { return };
        let group = &mut groups[group_of(actor)];
        group.by_size.remove(&(before, actor.clone()));
        group.by_size.insert((after, actor.clone()));
        group.bytes = group.bytes - before + after;
    }

    /// The trail of `actor` gets this as its last event.
    pub fn push(&mut self, actor: &Actor, event: &Event) {
        if let Some(reads) = self.reads.get_mut(actor) {
            reads.push(event);
        }
    }

    /// The trail of `actor` had `before` bytes, and now has no event.
    pub fn empty(&mut self, actor: &Actor, before: u64) {
        self.resize(actor, before, 0);
        self.reads.remove(actor);
    }

    /// Hosts are many, and an equal share for everyone would leave a person next to nothing. So from level 4, people, the
    /// cluster and the hosts are compared as three groups first.
    pub fn largest(&mut self, trails: &OrdMap<Actor, Trail>, level: Level) -> Option<Actor> {
        if self.groups.is_none() {
            self.groups = Some(Default::default());
            trails.iter().for_each(|(actor, trail)| self.resize(actor, 0, trail.bytes()));
        }
        let largest = self.groups.iter().flatten().filter_map(|group| {
            Some((if level >= Level::FOURTH { group.bytes } else { 0 }, group.by_size.get_max()?))
        });
        largest.max().map(|(_, (_, actor))| actor.clone())
    }

    /// Takes from the `events` of `actor` the one that makes room.
    pub fn take_one(&mut self, actor: &Actor, events: &mut Vector<Event>, level: Level) -> Option<Event> {
        let reads = self.reads.entry(actor.clone()).or_insert_with(|| Reads::of(events));
        let at = reads.choose(events, level)?;
        let event = events.remove(at);
        reads.remove(at, &event);
        Some(event)
    }
}

/// The person and the action, if a server has named them.
type Reader = Option<(String, String)>;

/// `None` for a deed.
fn reader_of(event: &Event) -> Option<Option<(&str, &str)>> {
    note_look();
    match &event.command {
        Command::NoteAccess { person, action, .. } => Some(Some((person, action))),
        Command::Open { .. } => Some(None),
        _ => None,
    }
}

fn owned(reader: Option<(&str, &str)>) -> Reader {
    reader.map(|(person, action)| (person.into(), action.into()))
}

/// Where the reads lie in one trail. Each event has a number, and those rise along the trail.
#[derive(Clone, Debug, Default)]
struct Reads {
    numbers: Vector<u64>,
    all: OrdSet<u64>,
    by_reader: OrdSet<(Reader, u64)>,
}

impl Reads {
    fn of(events: &Vector<Event>) -> Self {
        let mut reads = Self::default();
        events.iter().for_each(|event| reads.push(event));
        reads
    }

    fn push(&mut self, event: &Event) {
        let number = self.numbers.back().map_or(0, |last| last + 1);
        self.numbers.push_back(number);
        if let Some(reader) = reader_of(event) {
            self.all.insert(number);
            self.by_reader.insert((owned(reader), number));
        }
    }

    fn remove(&mut self, at: usize, event: &Event) {
        let number = self.numbers.remove(at);
        if let Some(reader) = reader_of(event) {
            self.all.remove(&number);
            self.by_reader.remove(&(owned(reader), number));
        }
    }

    /// A server reads under one credential for many people, who mustn't push out what its holder has done. So from level 5
    /// the reads make room while they are the greater number. From level 6, whoever has read most in one way does.
    fn choose(&self, events: &Vector<Event>, level: Level) -> Option<usize> {
        let is_turn_of_reads = reader_of(events.front()?).is_some() || 2 * self.all.len() > events.len();
        if level < Level::FIFTH || !is_turn_of_reads {
            return Some(0);
        }
        let number = match busiest_reader(events).filter(|_| level >= Level::SIXTH) {
            Some(busiest) => &self.by_reader.get_next(&(busiest, 0))?.1,
            None => self.all.get_min()?,
        };
        self.numbers.binary_search(number).ok()
    }
}

/// By a sample, which costs the same however long the trail is.
fn busiest_reader(events: &Vector<Event>) -> Option<Reader> {
    let mut counts = BTreeMap::<_, usize>::new();
    let runs = (0..events.len()).step_by(events.len().div_ceil(SAMPLED_RUNS));
    // Neighbours count too, since a person's events alternate with those of the pins.
    let sample = runs.flat_map(|at| at..at + 4).filter_map(|at| events.get(at));
    sample.filter_map(reader_of).for_each(|reader| *counts.entry(reader).or_default() += 1);
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(reader, _)| owned(reader))
}

#[cfg(test)]
thread_local! {
    /// How often this thread has looked at a trail or an event.
    pub(super) static LOOKS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

fn note_look() {
    #[cfg(test)]
    LOOKS.set(LOOKS.get() + 1);
}
