//! Which rules of expiry each series has, and the holds that keep snapshots whatever those say. `cairn-upkeep` applies
//! the rules. The ledger itself refuses to let go of what is on hold.
//!
//! # Rule 39: A snapshot on hold is neither forgotten nor discarded
//!
//! When a backup finds that its source has lost data, the last snapshot from before that is held without a time limit.
//! A series ends only once both the ledger's age and the nodes' clocks say that it has stopped.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{
    HostId, Level, Numbered, Result, SnapshotId, SourceId, Timestamp, check_name, ensure, error,
};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::{Job, Ledger, Policy, Remnant, Snapshot};

/// Every check of a snapshot looks at each hold.
pub(super) const MAX_HOLDS: usize = 256;
const MAX_ZONE_BYTES: usize = 64;
/// Long enough for a break-in on a Friday to be noticed.
const DEFAULT_DAILY_FLOOR: u32 = 7;

/// A snapshot stays if any rule keeps it. Zero turns a rule off, and with none, every snapshot stays.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Rules {
    pub keep_last: u32,
    pub keep_hourly: u32,
    pub keep_daily: u32,
    pub keep_weekly: u32,
    pub keep_monthly: u32,
    pub keep_yearly: u32,
    /// Counted back from the series' newest snapshot.
    pub keep_within: Duration,
    /// A series that hasn't run for this long loses all its snapshots.
    pub end_after: Duration,
    /// Where days begin, as an IANA name. `None` is UTC.
    pub time_zone: Option<String>,
}

impl Rules {
    pub fn has_keep_rule(&self) -> bool {
        *self != Self { end_after: self.end_after, time_zone: self.time_zone.clone(), ..Self::default() }
    }

    pub fn can_expire(&self) -> bool {
        self.has_keep_rule() || !self.end_after.is_zero()
    }

    /// The four rules of earlier releases stay in the [`Policy`], where those releases read and set them.
    pub fn with_counts_of(self, policy: &Policy) -> Self {
        let Policy { keep_last, keep_daily, keep_weekly, keep_monthly, .. } = *policy;
        Self { keep_last, keep_daily, keep_weekly, keep_monthly, ..self }
    }

    pub fn put_counts_in(&self, policy: Policy) -> Policy {
        let Self { keep_last, keep_daily, keep_weekly, keep_monthly, .. } = *self;
        Policy { keep_last, keep_daily, keep_weekly, keep_monthly, ..policy }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    Fleet,
    Host(HostId),
    Job(HostId, SourceId),
}

impl Scope {
    pub fn host(self) -> Option<HostId> {
        let (Self::Host(host) | Self::Job(host, _)) = self else { return None };
        Some(host)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct NamedHold {
    pub since: Timestamp,
    /// All their snapshots, also those in the trash and those to come.
    #[serde(with = "super::cautious")]
    pub hosts: OrdSet<HostId>,
    #[serde(with = "super::cautious")]
    pub snapshots: OrdSet<SnapshotId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holds(#[serde(with = "super::cautious")] pub OrdMap<String, NamedHold>);

super::rows::rows!(Holds { placement { 1 0: Rows } });

impl Holds {
    /// The name of a hold on this snapshot.
    pub fn on(&self, snapshot: &Snapshot) -> Option<&str> {
        let covers = |hold: &NamedHold| {
            hold.hosts.contains(&snapshot.host) || hold.snapshots.contains(&snapshot.lasting_id())
        };
        self.0.iter().find(|(_, hold)| covers(hold)).map(|(name, _)| name.as_str())
    }

    pub fn check(&self, snapshot: &Snapshot) -> Result<()> {
        let (Some(name), id) = (self.on(snapshot), snapshot.id) else { return Ok(()) };
        Err(error!(
            Held,
            "snapshot {id} is under the hold {name}; the admin can end that with `cairn hold release`"
        ))
    }
}

/// All that expiry goes by, besides the snapshots and the date.
#[derive(Clone, Debug, Default, Numbered)]
pub struct Retention {
    pub fleet: Rules,
    /// The hosts and series that have rules of their own.
    pub own: BTreeMap<Scope, Rules>,
    pub holds: Holds,
    /// The series that haven't tried a backup for their `end_after`, by the ledger's age, which no clock can hasten.
    pub silent: BTreeSet<(HostId, SourceId)>,
    /// The snapshots that running backups compare themselves with, and may ask to hold.
    #[serde(default)]
    pub parents: BTreeSet<SnapshotId>,
    /// The first snapshot of each of this many days stays, whatever the rules.
    #[n(6)]
    pub daily_floor: u32,
    /// The series whose users have said that all their dumps are one thing.
    #[n(7)]
    pub confirmed: BTreeSet<(HostId, SourceId)>,
    /// These may yet turn out to be damaged.
    #[n(8)]
    pub unverified: BTreeSet<SnapshotId>,
    /// The hosts whose members give their records more room than usual.
    #[n(9)]
    pub larger_rooms: BTreeMap<HostId, u64>,
    /// How often snapshots expire, if that has a schedule.
    #[n(10)]
    pub expires_every: Option<Duration>,
}

impl Retention {
    /// The same rules for every series.
    pub fn of(fleet: Rules) -> Self {
        Self { fleet, ..Self::default() }
    }

    /// What the host's records may take before its backups are refused.
    pub fn room_for_records(&self, host: HostId) -> u64 {
        self.larger_rooms.get(&host).copied().unwrap_or(super::limits::MAX_HOST_BYTES)
    }

    /// The narrowest rules count, and those alone.
    pub fn rules_for(&self, scope: Scope) -> &Rules {
        let of_host = || self.own.get(&Scope::Host(scope.host()?));
        self.own.get(&scope).or_else(of_host).unwrap_or(&self.fleet)
    }

    pub fn can_expire(&self) -> bool {
        self.own.values().chain([&self.fleet]).any(Rules::can_expire)
    }
}

/// What the ledger stores of [`Retention`].
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Keeping {
    /// A job that has a name is listed under the hash of that, so that its later series get its rules too.
    #[serde(with = "super::cautious")]
    pub(super) rules: OrdMap<Scope, Rules>,
    pub(super) holds: Holds,
    /// For how many days expiry keeps each day's first snapshot, whatever the rules. `None` stands for the default.
    #[n(3)]
    pub(super) daily_floor: Option<u32>,
}

super::rows::rows!(Keeping { placement { 1 rules: Rows, 2 holds: Rows, 3 daily_floor: OneRow } });

impl Keeping {
    pub(super) fn daily_floor(&self) -> u32 {
        self.daily_floor.unwrap_or(DEFAULT_DAILY_FLOOR)
    }

    /// For a merge of ledgers.
    pub(super) fn take_longer_floor(&mut self, other: &Self) {
        if other.daily_floor() > self.daily_floor() {
            self.daily_floor = other.daily_floor;
        }
    }
}

impl Ledger {
    pub fn holds(&self) -> &Holds {
        &self.keeping.holds
    }

    /// The time zone of the fleet's rules.
    pub fn time_zone(&self) -> Option<&str> {
        self.keeping.rules.get(&Scope::Fleet)?.time_zone.as_deref()
    }

    pub fn retention(&self) -> Retention {
        let stored = &self.keeping.rules;
        let fleet = stored.get(&Scope::Fleet).cloned().unwrap_or_default();
        let mut retention = Retention::of(fleet.with_counts_of(&self.settings().policy));
        (retention.holds, retention.daily_floor) = (self.holds().clone(), self.keeping.daily_floor());
        retention.expires_every = self.settings().policy.collect_every;
        retention.unverified = self.snapshots.unverified().map(|snapshot| snapshot.id).collect();
        let open = || self.writers().filter(|writer| writer.closed.is_none());
        let running = BTreeSet::from_iter(open().filter_map(|writer| writer.series()));
        let listed = |parent| self.snapshots.get(self.snapshots.get_kept(parent)?.lasting_id());
        let parents = open().filter_map(|writer| Some((writer.series()?, listed(writer.parent?)?)));
        let own = parents.filter(|((_, source), parent)| parent.record.source == *source);
        retention.parents = own.map(|(_, parent)| parent.id).collect();
        for host in self.hosts.iter().map(|host| host.id).chain([HostId(0)]) {
            let room = self.room_for_records(host);
            retention.larger_rooms.extend((room > super::limits::MAX_HOST_BYTES).then_some((host, room)));
            // A run that fails before it knows its paths may be noted under another series than its own. It has been tried,
            // also if its failure is dismissed.
            let is_stray = |&(source, job): &(SourceId, &Job)| {
                job.failure().is_some() && self.snapshots.newest(host, source).is_none()
            };
            let last_stray =
                self.hosts.jobs.of_host(host).filter(is_stray).map(|(_, job)| job.last_tried).max();
            let all = self.known_series(host, |source| running.contains(&(host, source)));
            let confirmed = self.hosts.jobs.of_host(host).filter(|(_, job)| job.is_confirmed);
            retention.confirmed.extend(confirmed.map(|(source, _)| (host, source)));
            retention.own.extend(stored.get(&Scope::Host(host)).map(|own| (Scope::Host(host), own.clone())));
            // Its runs can't be noted, and to revoke a host is the way to keep its backups.
            let is_shut_out = self.hosts.get(host).is_some_and(|host| host.revoked);
            for series in &all {
                let scope = Scope::Job(host, series.source);
                let own = self.rules_of(host, series, retention.rules_for(Scope::Host(host)));
                retention.own.extend(own.map(|own| (scope, own)));
                let end_after = retention.rules_for(scope).end_after;
                if !end_after.is_zero()
                    && !is_shut_out
                    && last_stray.is_none_or(|tried| self.age >= tried.after(end_after))
                    && series.has_stopped(&all, end_after, self.age)
                {
                    retention.silent.insert((host, series.source));
                }
            }
        }
        retention
    }

    /// For a successor that gets no jobs: lists each job's rules under its series too, and adds the names that lead to them.
    pub fn add_rules_by_series(&self, remnant: &mut Remnant) {
        let own = self.retention().own;
        remnant.hosts.jobs = self.hosts.jobs.names(|host, source| {
            own.contains_key(&Scope::Job(host, source)) && self.snapshots.newest(host, source).is_some()
        });
        remnant.keeping.rules.extend(own);
    }

    pub(super) fn stored_under(&self, scope: Scope) -> Scope {
        let Scope::Job(host, source) = scope else { return scope };
        Scope::Job(host, self.hosts.jobs.get(host, source).and_then(|job| job.name).unwrap_or(source))
    }

    /// Rules that were set before the series' name was known now cover its later series too.
    pub(super) fn move_rules_to_name(&mut self, host: HostId, source: SourceId) {
        let scope = Scope::Job(host, source);
        let (name, may_move) = (self.stored_under(scope), self.level() >= Level::FOURTH);
        let rules = &mut self.keeping.rules;
        if may_move
            && rules.get(&scope).is_some_and(|own| rules.get(&name).is_none_or(|shared| shared == own))
            && let Some(own) = rules.remove(&scope)
        {
            rules.insert(name, own);
        }
    }

    /// For a series whose job is about to be dropped, and with it the name.
    pub(super) fn keep_rules_without_name(&mut self, host: HostId, source: SourceId) {
        let scope = Scope::Job(host, source);
        if self.level() >= Level::FOURTH
            && let Some(rules) = self.keeping.rules.get(&self.stored_under(scope)).cloned()
            && self.snapshots.kept().any(|kept| (kept.host, kept.record.source) == (host, source))
        {
            self.keeping.rules.entry(scope).or_insert(rules);
        }
    }

    pub(super) fn set_rules(&mut self, scope: Scope, rules: Option<Rules>) -> Result<()> {
        let zone = rules.as_ref().and_then(|rules| rules.time_zone.as_deref());
        ensure!(zone.is_none_or(|zone| zone.len() <= MAX_ZONE_BYTES), Invalid, "that is no time zone");
        let is_known = match scope {
            Scope::Fleet => true,
            Scope::Host(host) => self.hosts.knows(host),
            // It may be the hash of a name that no backup has given yet.
            Scope::Job(host, _) if self.level() >= Level::FOURTH => self.hosts.knows(host),
            Scope::Job(host, source) => self.sources(host).contains(&source),
        };
        ensure!(is_known, NoSuchJob, "there is no such host or job; see `cairn job list`");
        if scope == Scope::Fleet {
            let rules = rules.clone().unwrap_or_default();
            self.map.change_settings(|settings| settings.policy = rules.put_counts_in(settings.policy));
        }
        let key = self.stored_under(scope);
        self.keeping.rules.remove(&scope);
        self.keeping.rules.remove(&key);
        if let Scope::Job(host, name) = key
            && self.level() >= Level::EIGHTH
        {
            // A fill copies a job's rules to each of its series. One command replaces those too, however many guests it has.
            let namesakes = self.hosts.jobs.of_host(host).filter(|(_, job)| job.name == Some(name));
            namesakes.for_each(|(source, _)| _ = self.keeping.rules.remove(&Scope::Job(host, source)));
        }
        self.keeping.rules.extend(rules.map(|rules| (key, rules)));
        Ok(())
    }

    pub(super) fn drop_rules_of(&mut self, host: HostId) {
        let others = self.keeping.rules.clone().into_iter().filter(|(scope, _)| scope.host() != Some(host));
        self.keeping.rules = others.collect();
    }

    pub(super) fn add_hold(
        &mut self,
        time: Timestamp,
        name: String,
        host: Option<String>,
        snapshots: Vec<SnapshotId>,
    ) -> Result<()> {
        check_name(&name)?;
        let host = host.map(|host| self.host_labelled(&host)).transpose()?;
        for &id in &snapshots {
            let is_listed = self.snapshots.get(id).is_some();
            ensure!(
                is_listed,
                NoSuchSnapshot,
                "there is no snapshot {id}; if it was forgotten, undelete it first"
            );
        }
        let holds = &mut self.keeping.holds.0;
        ensure!(
            holds.len() < MAX_HOLDS || holds.contains_key(&name),
            Invalid,
            "there are {MAX_HOLDS} holds already; add to one of them, or release one"
        );
        let hold = holds.entry(name).or_insert_with(|| NamedHold { since: time, ..NamedHold::default() });
        hold.hosts.extend(host);
        hold.snapshots.extend(snapshots);
        Ok(())
    }

    pub(super) fn release_hold(&mut self, name: &str) {
        self.keeping.holds.0.remove(name);
    }

    pub(super) fn check_not_held(&self, ids: &[SnapshotId]) -> Result<()> {
        ids.iter()
            .filter_map(|&id| self.snapshots.get(id))
            .try_for_each(|snapshot| self.holds().check(&snapshot))
    }
}
