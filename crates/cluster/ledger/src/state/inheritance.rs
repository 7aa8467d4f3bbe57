//! What a successor owes to the ledgers before it. Whatever any of them protected stays protected (rule 42).
//!
//! # Rule 42: Protections survive a recovery or a fill
//!
//! If the protections can't be known, every snapshot is held. No number gets a second meaning, and a merge loses no
//! snapshot that either side lists. Every node notes the protections on its disk.
//!
//! A node that hears of a successor leaves Raft for good. Nodes accept only nodes of their own founding, and refuse a
//! credential that the ledger didn't issue. A node serves stored bytes to a host or an operator only within two seconds
//! of hearing from a leader.
//!
//! A placement that is ahead of every catalog proves that commits are missing, and the catalog's trash is then listed
//! again. A recovery doesn't end while a snapshot that a placement knew is missing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{ErrorCode, HostId, Level, Result, SnapshotId, Timestamp, ensure, error};
use cairn_format::snapshot::SnapshotRecord;

use super::{
    Forgotten, Inventory, Keeping, KeptLocks, KnownMirrors, Ledger, Lineage, NamedHold, Policy, Remnant,
    Rules, Scope, Snapshot, Wholeness,
};

/// Stands in for the holds, the lock and the rules that a recovery may have lost, until the admin releases it.
pub const LOST_LEDGER_HOLD: &str = "lost-ledger";

/// Below level 5 this hold, which holds nothing, stands in for [`Lineage::may_lack_snapshots`]. At any level, an adoption notes
/// with it that it has met a record which it can't read.
pub const LOST_SNAPSHOTS_HOLD: &str = "lost-snapshots";

/// How many snapshots an error names.
const MAX_NAMED: usize = 1000;

impl Ledger {
    /// Takes in another copy than the one that this successor was made from. Where the two differ, whichever keeps more,
    /// or lets in fewer, counts. The level must be at least the other's.
    pub fn inherit(&mut self, other: &Remnant, inventory: &Inventory, time: Timestamp) {
        let hosts = self.include_hosts(&other.hosts);
        if self.level() >= Level::FOURTH {
            self.inherit_what_level_4_added(other);
        }
        // The end of a log may close an erasure that went on under another leader.
        if self.level() >= Level::SIXTH && inventory.undone.is_none() {
            self.disowned.include(&other.disowned);
        }
        // Rules are found by the jobs' names.
        for jobs in [&inventory.jobs, &other.hosts.jobs] {
            self.include_jobs(jobs, &hosts);
        }
        self.inherit_rules(other, &hosts);
        self.operators.include(self.age, &other.operators, other.age, &hosts);
        for (name, theirs) in &other.keeping.holds.0 {
            let blank = || NamedHold { since: theirs.since, ..NamedHold::default() };
            let own = self.keeping.holds.0.entry(name.clone()).or_insert_with(blank);
            own.hosts.extend(theirs.hosts.iter().filter_map(|host| hosts.get(host).copied()));
            own.snapshots.extend(theirs.snapshots.iter().copied());
        }
        self.inherit_snapshots(other, inventory, &hosts, time);
        self.inherit_limits(&other.hosts, &inventory.audit, &hosts);
        let level = self.level();
        self.audit.include(&inventory.audit, level);
        self.lock.include_earlier(self.age, &other.lock, other.age);
        if other.lock.period > self.lock.period {
            // It refuses only a period that the other ledger would have refused too.
            let _ = self.set_lock(other.lock.period);
        }
    }

    fn inherit_what_level_4_added(&mut self, other: &Remnant) {
        // Every field is named, so that whoever adds one must decide how it is merged.
        // All of a successor's snapshots wait for its first push, so it needs no list of the undeleted ones.
        let KnownMirrors { by_address: mirrors, last_repacked, undeleted: _ } = &other.known_mirrors;
        let KeptLocks { undeleted: undeleted_locks, rejections } = &other.kept_locks;
        self.drop_first_hand_knowledge();
        self.known_mirrors.last_repacked = self.known_mirrors.last_repacked.max(*last_repacked);
        for (&ledger, &position) in other.inherited.iter().chain([(&other.map.ledger, &other.position)]) {
            let known = self.inherited.entry(ledger).or_default();
            *known = position.max(*known);
        }
        for (url, theirs) in mirrors {
            self.known_mirrors.mirror_mut(url).include(theirs);
        }
        for (&id, &until) in undeleted_locks {
            self.keep_lock_of_listed(id, self.age.after(other.age.until(until)));
        }
        rejections.iter().for_each(|(&pack, &theirs)| self.inherit_rejection(pack, theirs, other.age));
    }

    fn inherit_rules(&mut self, other: &Remnant, hosts: &BTreeMap<HostId, HostId>) {
        let here = |scope| match scope {
            Scope::Fleet => Some(scope),
            Scope::Host(host) => hosts.get(&host).map(|&host| Scope::Host(host)),
            Scope::Job(host, job) => hosts.get(&host).map(|&host| Scope::Job(host, job)),
        };
        let mut theirs = other.keeping.clone();
        theirs.rules =
            theirs.rules.into_iter().filter_map(|(scope, rules)| Some((here(scope)?, rules))).collect();
        let (own, own_policy, their_policy) =
            (self.keeping.clone(), self.settings().policy, other.map.settings.policy);
        let longer = |scope| {
            let name = self.stored_under(scope);
            own.rules_in(scope, name, &own_policy).or_longer(theirs.rules_in(scope, name, &their_policy))
        };
        let merged = own.rules.keys().chain(theirs.rules.keys()).map(|&scope| (scope, longer(scope)));
        let (merged, fleet) = (merged.collect(), longer(Scope::Fleet));
        self.keeping.rules = merged;
        self.keeping.take_longer_floor(&theirs);
        let grace =
            if their_policy.grace() > own_policy.grace() { their_policy.grace } else { own_policy.grace };
        let policy = Policy { grace, ..fleet.put_counts_in(own_policy) };
        self.map.change_settings(|settings| settings.policy = policy);
    }

    fn inherit_snapshots(
        &mut self,
        other: &Remnant,
        inventory: &Inventory,
        hosts: &BTreeMap<HostId, HostId>,
        time: Timestamp,
    ) {
        let mut forgotten = self.tombstones.ids();
        let undeleted = inventory.undeleted_unknown_to(&self.audit);
        let trash = inventory.trash.iter().map(|old| (&old.snapshot, Some(old)));
        for (theirs, old) in inventory.snapshots.iter().map(|listed| (listed, None)).chain(trash) {
            let Some(&host) = hosts.get(&theirs.host) else { continue };
            let (id, snapshot) = (theirs.id, Snapshot { host, ..theirs.inherited() });
            // This side has let it go without knowing that the other lists, holds or locks it. Other nodes may still have its data.
            let is_held = self.holds().on(&snapshot).is_some();
            let is_wanted = is_held || old.is_none_or(|old| other.age < old.locked_until);
            let was_purged = is_wanted && forgotten.remove(&id);
            let is_new = self.snapshots.get_kept(id).is_none() && !forgotten.contains(&id);
            if is_new {
                self.snapshots.inherit_distrust((self.level() >= Level::THIRD).then_some(id));
            }
            let former = snapshot.former_of.map(|_| snapshot.clone());
            if former.is_none() && is_new {
                self.recall_snapshot(&snapshot);
                self.snapshots.list(snapshot);
            } else if former.is_none() {
                self.include_version(time, snapshot.record, snapshot.object, snapshot.bytes);
            }
            let Some(old) = old else {
                // Only a hold or an undelete outweighs this side's forgetting. The rest goes through the trash once more.
                if is_new && was_purged && !is_held && !undeleted.contains(&id) {
                    self.forget(time, &[id]).expect("it isn't held");
                    continue;
                }
                let is_undone = |own: Forgotten| match &inventory.undone {
                    Some(undone) => undone.contains(&own.deed()),
                    // The other ledger has come past the command that forgot it.
                    None => own.unlisted <= other.position,
                };
                if self.snapshots.trash.get(&id).is_some_and(is_undone) {
                    self.undelete(&[id]).expect("it is in the trash");
                }
                continue;
            };
            let locked_until = self.age.after(other.age.until(old.locked_until));
            if is_new && let Some(snapshot) = former.or_else(|| self.snapshots.unlist(id)) {
                self.put_in_trash(Forgotten { snapshot, since: self.age, locked_until, ..old.clone() });
            } else if let Some(own) = self.snapshots.trash.get(&id) {
                let since = if own.unlisted < old.unlisted { self.age } else { own.since };
                self.put_in_trash(Forgotten {
                    since,
                    locked_until: locked_until.max(own.locked_until),
                    ..own
                });
            } else if self.snapshots.get(id).is_some() {
                self.keep_lock_of_listed(id, locked_until);
            }
        }
        self.tombstones.retain(|id| forgotten.contains(id));
    }

    /// For a successor that can't know what its predecessor protected.
    pub fn hold_everything(&mut self, time: Timestamp) {
        let mut hold = self.holds().0.get(LOST_LEDGER_HOLD).cloned().unwrap_or_default();
        hold.since = time;
        hold.snapshots.extend(self.snapshots.kept().map(|snapshot| snapshot.id));
        match self.level() {
            Level::FIRST | Level::SECOND => return self.map.settings.policy.collect_every = None,
            // Here an adoption doesn't add what it finds to the hold.
            Level::THIRD => hold.hosts.extend(self.hosts.iter().map(|host| host.id).chain([HostId(0)])),
            _ => {}
        }
        self.keeping.holds.0.insert(LOST_LEDGER_HOLD.into(), hold);
    }

    /// Adds snapshots that are known only by their ids to that hold. The recovery doesn't end while one of them is missing.
    pub fn await_snapshots(&mut self, ids: impl Iterator<Item = SnapshotId>) {
        let purged = self.tombstones.ids();
        if let Some(hold) = self.keeping.holds.0.get_mut(LOST_LEDGER_HOLD) {
            hold.snapshots.extend(ids.filter(|id| !purged.contains(id)));
        }
    }

    /// For the remnant of a mirror with these `records`. A push sends no trash, so a fill mustn't wait for what the mirror lacks of it.
    pub fn await_no_unsent_trash<'r>(
        &self,
        remnant: &mut Remnant,
        records: impl Iterator<Item = &'r SnapshotRecord>,
    ) {
        let Some(hold) = remnant.keeping.holds.0.get_mut(LOST_LEDGER_HOLD) else { return };
        let sent = BTreeSet::from_iter(records.flat_map(|record| [record.id(), record.former_id()]));
        for old in self.snapshots.forgotten().filter(|old| !sent.contains(&old.snapshot.id)) {
            hold.snapshots.remove(&old.snapshot.id);
        }
    }

    fn check_awaited_are_found(&self) -> Result<()> {
        let (hold, purged) = (self.holds().0.get(LOST_LEDGER_HOLD), self.tombstones.ids());
        let awaited = hold.into_iter().flat_map(|hold| &hold.snapshots);
        let missing = Vec::from_iter(
            awaited.filter(|&id| self.snapshots.get_kept(*id).is_none() && !purged.contains(id)),
        );
        ensure!(
            missing.is_empty(),
            Denied,
            "the old ledger had {} snapshots whose records weren't found: {}{}. Nothing is deleted yet; bring back what is \
             missing, or give them up with `cairn hold release {LOST_LEDGER_HOLD}`, and run this command again",
            missing.len(),
            Vec::from_iter(missing.iter().take(MAX_NAMED).map(ToString::to_string)).join(", "),
            if missing.len() > MAX_NAMED {
                ", and the others that `cairn hold list` shows and `cairn snapshots` lacks"
            } else {
                ""
            }
        );
        Ok(())
    }

    pub(super) fn extend_lost_ledger_hold(&mut self, time: Timestamp) {
        if let Some(hold) = self.keeping.holds.0.get_mut(LOST_LEDGER_HOLD) {
            hold.since = time;
            hold.snapshots.extend(self.snapshots.kept().map(|snapshot| snapshot.id));
        }
    }

    /// The end of a recovery gives up what it hasn't found. Its check knows neither the trash, nor the snapshots that
    /// only absent nodes have heard of.
    pub fn check_recovery_may_end(&self) -> Result<()> {
        if self.recovery.is_none() {
            return Ok(());
        }
        self.check_awaited_are_found()?;
        let is_held = |snapshot: &Snapshot| self.holds().on(snapshot).is_some();
        let mut listed = self.snapshots.iter().filter(|snapshot| self.is_locked() || is_held(snapshot));
        listed.try_for_each(|snapshot| {
            self.check_is_whole(&snapshot, "is locked or held", "wait until it isn't")
        })?;
        // To forget a snapshot during the recovery is to give it up.
        let is_inherited =
            |old: &Forgotten| Lineage::generation_at(old.unlisted) < Lineage::generation_at(self.position);
        for old in self.snapshots.forgotten() {
            if self.age < old.locked_until {
                self.check_is_whole(&old.snapshot, "is locked", "wait out its lock")?;
            } else if is_held(&old.snapshot) {
                self.check_is_whole(&old.snapshot, "is under a hold", "release the hold")?;
            } else if is_inherited(&old)
                && old.snapshot.former_of.is_none()
                && self.age < old.since.after(self.settings().policy.grace())
            {
                self.check_is_whole(
                    &old.snapshot,
                    "can still be undeleted",
                    "give it up by undeleting and forgetting it",
                )?;
            }
        }
        self.check_few_are_absent()
    }

    /// Its code tells this refusal from those that name a loss.
    fn check_few_are_absent(&self) -> Result<()> {
        let absent =
            self.map.members().filter(|node| !node.up && !self.lineage.witnesses.contains(&node.id)).count();
        if absent <= self.settings().code.parity.into() || !self.holds().0.contains_key(LOST_LEDGER_HOLD) {
            return Ok(());
        }
        let refusal = error!(
            Denied,
            "{absent} nodes are away, and may be the only ones to know of some snapshots, so nothing is deleted yet; start \
             them and run `cairn recover --yes` again, or give those snapshots up with `cairn hold release {LOST_LEDGER_HOLD}` first"
        );
        Err(refusal.with_code(ErrorCode::Held))
    }

    fn check_is_whole(&self, snapshot: &Snapshot, protection: &str, way_out: &str) -> Result<()> {
        let (id, wholeness) = (snapshot.id, self.snapshots.wholeness(snapshot));
        // What the last assessment found may have been mended since.
        let is_known =
            wholeness == Wholeness::Whole || self.snapshots.assessed_loss() >= self.snapshots.last_loss();
        ensure!(is_known, Unavailable, "it is still looking for damaged snapshots");
        ensure!(
            wholeness == Wholeness::Whole,
            Denied,
            "snapshot {id} {protection} and lacks data, so nothing is deleted yet; bring back what is missing, or \
             {way_out}, and run this command again"
        );
        Ok(())
    }
}

impl super::Holds {
    /// Whether these have the [`LOST_SNAPSHOTS_HOLD`]. A person's hold of that name holds something.
    pub fn note_lost_snapshots(&self) -> bool {
        self.0.get(LOST_SNAPSHOTS_HOLD).is_some_and(|hold| hold.hosts.is_empty() && hold.snapshots.is_empty())
    }
}

impl Keeping {
    /// The rules that count in `scope`: its own, those under its job's `name`, or else the next wider one's.
    pub(super) fn rules_in(&self, scope: Scope, name: Scope, policy: &Policy) -> Rules {
        let narrow = scope
            .host()
            .and_then(|host| [scope, name, Scope::Host(host)].iter().find_map(|it| self.rules.get(it)));
        let fleet = || self.rules.get(&Scope::Fleet).cloned().unwrap_or_default().with_counts_of(policy);
        narrow.cloned().unwrap_or_else(fleet)
    }
}

impl Rules {
    /// Rules that keep whatever either keeps.
    pub(super) fn or_longer(self, other: Self) -> Self {
        let are_both_ending = !self.end_after.is_zero() && !other.end_after.is_zero();
        let end_after = if are_both_ending { self.end_after.max(other.end_after) } else { Duration::ZERO };
        let time_zone = self.time_zone.clone().or(other.time_zone.clone());
        if !self.has_keep_rule() || !other.has_keep_rule() {
            return Self { end_after, time_zone, ..Self::default() };
        }
        Self {
            keep_last: self.keep_last.max(other.keep_last),
            keep_hourly: self.keep_hourly.max(other.keep_hourly),
            keep_daily: self.keep_daily.max(other.keep_daily),
            keep_weekly: self.keep_weekly.max(other.keep_weekly),
            keep_monthly: self.keep_monthly.max(other.keep_monthly),
            keep_yearly: self.keep_yearly.max(other.keep_yearly),
            keep_within: self.keep_within.max(other.keep_within),
            end_after,
            time_zone,
        }
    }
}
