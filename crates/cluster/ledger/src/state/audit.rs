//! The record of who did what, and when. It keeps the commands themselves, so a new command that people give is
//! recorded without more code, and no replica depends on a build's wording.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{
    HostId, Level, Numbered, Position, Principal, Result, SnapshotId, Timestamp, ensure, numbered,
};
use cairn_env::Access;
use cairn_format::snapshot::MAX_NOTE_BYTES;
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use super::{Command, Ledger, Role, audit_room::Room};

/// About 130,000 events. The nightly expiry of 2,000 hosts takes 200 KB.
pub(super) const MAX_BYTES: u64 = 4 << 20;
/// Of the person and the action in a [`Command::NoteAccess`].
const MAX_WORD_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Actor {
    Admin,
    /// The nodes, as when snapshots expire.
    Cluster,
    Host(String),
    Operator(String),
}

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Event {
    /// Orders events whatever the clocks said.
    pub position: Position,
    pub time: Timestamp,
    pub command: Command,
    /// The host whose snapshots it touched, and those snapshots. A command that touches several hosts has an event for each.
    pub snapshots: Option<(String, Vec<SnapshotId>)>,
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Trail {
    /// Oldest first.
    #[serde(with = "super::cautious")]
    pub events: Vector<Event>,
    /// How many older ones have made room.
    pub dropped: u64,
    bytes: u64,
}

impl Trail {
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }
}

/// Whoever has the most makes room, so that nobody can push another's events out with a flood of their own.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Audit {
    #[serde(with = "super::cautious")]
    pub trails: OrdMap<Actor, Trail>,
    bytes: u64,
    #[serde(skip)]
    room: Room,
}

super::rows::rows!(Audit { placement {} catalog { 1 trails: Rows, 2 bytes: OneRow } unstored { room } });

impl Audit {
    /// Whether this is a later record of the same history, and no admin or operator has done anything in `other` since.
    pub fn has_last_deed_of(&self, other: &Self) -> bool {
        other.last_deed().is_some_and(|(actor, deed)| {
            self.trails.get(actor).is_some_and(|trail| trail.events.iter().rev().any(|event| event == deed))
        })
    }

    /// The events after `position`, and as much as [`Audit::has_last_deed_of`] needs of the other.
    pub(super) fn since(&self, position: Position) -> Self {
        let (mut short, deed) = (Self::default(), self.last_deed().map(|(_, deed)| deed));
        for (actor, trail) in &self.trails {
            let wanted =
                trail.events.iter().filter(|&event| event.position > position || Some(event) == deed);
            wanted.for_each(|event| short.add(actor, event.clone(), Level::NEWEST));
        }
        short
    }

    /// Adds the events that only another ledger has recorded.
    pub(super) fn include(&mut self, other: &Self, level: Level) {
        for (actor, theirs) in &other.trails {
            let own = self.trails.remove(actor).unwrap_or_default();
            self.bytes = self.bytes.saturating_sub(own.bytes);
            self.room.empty(actor, own.bytes);
            let known = BTreeSet::from_iter(own.events.iter().map(|event| (event.position, event.time)));
            let news = theirs.events.iter().filter(|event| !known.contains(&(event.position, event.time)));
            let mut events = Vec::from_iter(own.events.iter().chain(news).cloned());
            events.sort_by_key(|event| event.position);
            self.trails.insert(
                actor.clone(),
                Trail { dropped: own.dropped.max(theirs.dropped), ..Trail::default() },
            );
            events.into_iter().for_each(|event| self.add(actor, event, level));
        }
    }

    fn last_deed(&self) -> Option<(&Actor, &Event)> {
        let people =
            self.trails.iter().filter(|(actor, _)| matches!(actor, Actor::Admin | Actor::Operator(_)));
        people
            .filter_map(|(actor, trail)| Some((actor, trail.events.back()?)))
            .max_by_key(|(_, deed)| deed.position)
    }

    pub(super) fn add(&mut self, actor: &Actor, event: Event, level: Level) {
        let size = |event: &Event| numbered::canonical(event).len() as u64;
        let (trail, bytes) = (self.trails.entry(actor.clone()).or_default(), size(&event));
        self.room.push(actor, &event);
        self.room.resize(actor, trail.bytes, trail.bytes + bytes);
        trail.events.push_back(event);
        trail.bytes += bytes;
        self.bytes += bytes;
        while self.bytes > MAX_BYTES
            && let Some(largest) = self.room.largest(&self.trails, level)
        {
            let trail = &mut self.trails[&largest];
            let Some(oldest) = self.room.take_one(&largest, &mut trail.events, level) else { return };
            let (before, freed) = (trail.bytes, size(&oldest));
            (trail.dropped, trail.bytes) = (trail.dropped + 1, before.saturating_sub(freed));
            self.room.resize(&largest, before, trail.bytes);
            self.bytes = self.bytes.saturating_sub(freed);
        }
    }
}

impl Command {
    /// The start of it, for a log. A command may name millions of objects.
    pub fn summary(&self) -> String {
        use std::io::Write;
        let mut text = std::io::Cursor::new([0; 300]);
        let _ = write!(text, "{self:?}");
        String::from_utf8_lossy(&text.get_ref()[..text.position() as usize]).into()
    }
}

impl Ledger {
    #[track_caller]
    pub fn audit(&self) -> &Audit {
        assert!(self.has_catalog(), "this node lacks the catalog");
        &self.audit
    }

    pub fn actor(&self, by: Principal) -> Actor {
        match by {
            Principal::Admin => Actor::Admin,
            Principal::Node(_) | Principal::Stranger => Actor::Cluster,
            Principal::Host { id, .. } => Actor::Host(self.hosts.name_of(id).into()),
            Principal::Operator { id, .. } => Actor::Operator(
                self.operators.get(id).map_or_else(|| format!("#{id}"), |known| known.spec.name.clone()),
            ),
        }
    }

    /// Nobody may put words in the record about a host that they can't read.
    pub(super) fn check_note_of_access(
        &self,
        by: Principal,
        words: [&str; 2],
        snapshot: Option<SnapshotId>,
        path: &[u8],
    ) -> Result<()> {
        let is_short = words.iter().all(|word| word.len() <= MAX_WORD_BYTES) && path.len() <= MAX_NOTE_BYTES;
        ensure!(is_short, Invalid, "the note for the audit record is too long");
        let Some(id) = snapshot else { return Ok(()) };
        let is_seen =
            self.snapshots.get_kept(id).is_some_and(|kept| by.sees_all_hosts() || kept.host == by.host());
        ensure!(is_seen, NoSuchSnapshot, "there is no snapshot {id}; see `cairn snapshots`");
        Ok(())
    }

    /// What to record if the command succeeds. Call it before the command is carried out.
    pub(super) fn events_of(&self, by: Principal, time: Timestamp, command: &Command) -> Vec<Event> {
        if self.level() < Level::THIRD {
            return Vec::new();
        }
        let event = |command, snapshots| Event { position: self.position, time, command, snapshots };
        let (bare, touched) = match command {
            Command::Forget(ids) => (Command::Forget(Vec::new()), self.hosts_of(ids, false)),
            Command::RemoveHost(name) => {
                let own = self.host_labelled(name).into_iter().flat_map(|host| self.snapshots.of_host(host));
                let ids = own.map(|snapshot| snapshot.id).collect();
                return vec![event(command.clone(), Some((name.clone(), ids)))];
            }
            Command::SetRules { scope, .. } if let Some(host) = scope.host() => {
                return vec![event(command.clone(), Some((self.hosts.name_of(host).into(), Vec::new())))];
            }
            Command::Undelete(ids) => {
                let mut touched = self.hosts_of(ids, true);
                touched.extend(ids.iter().filter_map(|&id| Some((self.removed_host_of_listed(id)?, id))));
                (Command::Undelete(Vec::new()), touched)
            }
            Command::Revise(revisions) => {
                let touched = [false, true].map(|in_trash| self.hosts_of(&revisions.ids(), in_trash));
                (Command::Revise(revisions.without_records().into()), touched.concat())
            }
            Command::Discard { grace } => {
                (command.clone(), self.hosts_of(&Vec::from_iter(self.discardable(*grace)), true))
            }
            &Command::Open { role: role @ Role::Reader { snapshot: Some(id) }, .. } => {
                (Command::Open { nonce: 0, role }, self.hosts_of(&[id], false))
            }
            // A search or a check, which may open every snapshot that its sender can see.
            &Command::Open { role: role @ Role::Reader { snapshot: None }, .. }
                if self.level() >= Level::FOURTH && !matches!(by, Principal::Node(_)) =>
            {
                let host = (!by.sees_all_hosts()).then(|| (self.hosts.name_of(by.host()).into(), Vec::new()));
                return vec![event(Command::Open { nonce: 0, role }, host)];
            }
            &Command::ReadOn { snapshot, .. } => {
                let read = Command::Open { nonce: 0, role: Role::Reader { snapshot: Some(snapshot) } };
                (read, Vec::from_iter(self.snapshots.get_kept(snapshot).map(|kept| (kept.host, snapshot))))
            }
            Command::NoteAccess { snapshot, .. } => {
                let of_snapshot = snapshot.and_then(|id| self.snapshots.get_kept(id)).map(|kept| kept.host);
                let host = of_snapshot.or_else(|| (!by.sees_all_hosts()).then(|| by.host()));
                let touched = host.map(|host| (self.hosts.name_of(host).into(), Vec::from_iter(*snapshot)));
                return vec![event(command.clone(), touched)];
            }
            // The nodes issue it too, and that is no person's doing.
            Command::Evacuate(_) if by == Principal::Admin && self.level() >= Level::FIFTH => {
                return vec![event(command.clone(), None)];
            }
            // A recovery must know of it, and the evidence on the nodes fades as the halted ledger moves on.
            Command::Halt if matches!(by, Principal::Node(_)) && self.level() >= Level::SEVENTH => {
                return vec![event(Command::Halt, None)];
            }
            // These are steps of a longer job, and large.
            Command::Adopt { .. }
            | Command::Fill { .. }
            | Command::FillSnapshots { .. }
            | Command::AdvanceFill(_)
            | Command::Inherit(_)
            | Command::Verified { .. } => {
                return Vec::new();
            }
            _ => {
                use Access::{Admin, Enrollers, Managers, ManagersAndHosts, ManagersAndLeader};
                let is_deed = matches!(
                    command.access(),
                    Admin | Enrollers | Managers | ManagersAndHosts | ManagersAndLeader
                );
                return Vec::from_iter(is_deed.then(|| event(command.clone(), None)));
            }
        };
        if touched.is_empty() && matches!(bare, Command::Discard { .. }) && self.actor(by) != Actor::Cluster {
            return vec![event(bare, None)];
        }
        let mut by_host = BTreeMap::<HostId, Vec<SnapshotId>>::new();
        touched.into_iter().for_each(|(host, id)| by_host.entry(host).or_default().push(id));
        let of_host = |(host, ids)| event(bare.clone(), Some((self.hosts.name_of(host).to_owned(), ids)));
        by_host.into_iter().map(of_host).collect()
    }
}

#[test]
fn a_flood_pushes_out_only_its_own_events() {
    let event = |name: String| Event {
        position: Position(1),
        time: Timestamp(1),
        command: Command::RevokeHost(name),
        snapshots: None,
    };
    let (mut audit, flooder) = (Audit::default(), Actor::Host("web".into()));
    audit.add(&Actor::Admin, event("db".into()), Level::NEWEST);
    (0..6000).for_each(|_| audit.add(&flooder, event("x".repeat(1000)), Level::NEWEST));
    assert!(cairn_core::envelope::encode(&audit).len() as u64 <= MAX_BYTES + 100);
    assert_eq!(audit.trails[&Actor::Admin].events.len(), 1);
    assert_eq!(audit.trails[&flooder].dropped + audit.trails[&flooder].events.len() as u64, 6000);

    // Many hosts have a little each, and then a person does much at once.
    let deeds_kept = |level| {
        let (mut audit, long) = (Audit::default(), || event("x".repeat(1000)));
        (0..6000).for_each(|number| audit.add(&Actor::Host(format!("{}", number % 500)), long(), level));
        (0..1000).for_each(|_| audit.add(&Actor::Admin, long(), level));
        audit.trails[&Actor::Admin].events.len()
    };
    assert!(deeds_kept(Level::THIRD) < 10);
    assert_eq!(deeds_kept(Level::FOURTH), 1000);
}

#[test]
fn reads_push_out_no_deeds_of_the_same_credential() {
    let deeds_kept = |level| {
        let (mut audit, host) = (Audit::default(), Some(("x".repeat(10_000), Vec::new())));
        let event =
            |command| Event { position: Position(1), time: Timestamp(1), command, snapshots: host.clone() };
        let deed = event(Command::RevokeHost("db".into()));
        let read = event(Command::Open { nonce: 0, role: Role::Reader { snapshot: None } });
        (0..100).for_each(|_| audit.add(&Actor::Admin, deed.clone(), level));
        (0..1000).for_each(|_| audit.add(&Actor::Admin, read.clone(), level));
        assert!(audit.bytes <= MAX_BYTES);
        audit.trails[&Actor::Admin].events.iter().filter(|event| **event == deed).count()
    };
    assert_eq!([Level::FOURTH, Level::FIFTH].map(deeds_kept), [0, 100]);
}

#[test]
fn a_persons_listings_push_out_no_other_reads_of_the_same_server() {
    let others_kept = |level| {
        let (mut audit, path) = (Audit::default(), bytes::Bytes::from(vec![0; 10_000]));
        let flood = std::iter::repeat_n(("bob", "browse"), 1000);
        for (person, action) in [("ann", "browse"), ("bob", "download")].into_iter().chain(flood) {
            let (person, action, path) = (person.into(), action.into(), path.clone());
            let command = Command::NoteAccess { person, action, snapshot: None, path };
            let event = Event { position: Position(1), time: Timestamp(1), command, snapshots: None };
            audit.add(&Actor::Admin, event, level);
        }
        let is_flood = |it: &Event| matches!(&it.command, Command::NoteAccess { person, action, .. } if person == "bob" && action == "browse");
        audit.trails[&Actor::Admin].events.iter().filter(|it| !is_flood(it)).count()
    };
    assert_eq!([Level::FIFTH, Level::SIXTH].map(others_kept), [0, 2]);
}
