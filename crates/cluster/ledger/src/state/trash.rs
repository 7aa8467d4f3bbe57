//! Forgotten snapshots that can still be brought back, and the lock that keeps them so (rule 35).
//!
//! They stay roots of collection until `Discard` lets them go, so nothing else needs to know of the lock. Every time
//! here is an [`Age`], which no setting of a clock can hasten.
//!
//! # Rule 35: A forgotten snapshot waits in the trash
//!
//! A collection discards it only after its grace period and its lock have passed. Only the leaders' monotonic clocks
//! advance the age. A leader commits the age hourly while either period runs, and when one ends. A shorter lock waits
//! out the old one.
//!
//! A pack that the admin rejects under a lock is not retired until that lock has passed, since the verdict may be
//! false.
//!
//! After a loss, a host's older snapshots stay in the trash, damaged or not, while it has a damaged one that is listed or
//! whose own time in the trash isn't over, or while that is unknown. Only a collection with no grace at all discards them.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{HostId, Level, Numbered, Position, Result, SnapshotId, Timestamp, ensure};
use imbl::OrdMap;

use serde::{Deserialize, Serialize};

use super::{
    Age, Ledger, Snapshot,
    packed::{self, Packed},
    rows,
    table::Table,
};

/// A mistyped lock can't be taken back.
const LONGEST_LOCK: Duration = Duration::from_secs(10 * 366 * 86_400);

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Forgotten {
    pub snapshot: Snapshot,
    /// Only for people to read.
    pub time: Timestamp,
    pub since: Age,
    pub(super) unlisted: Position,
    pub locked_until: Age,
}

/// Tells one forgetting of a snapshot from any other, also in a log that went another way.
pub(super) type Forgetting = (SnapshotId, Position, Timestamp);

impl Forgotten {
    pub(super) fn deed(&self) -> Forgetting {
        (self.snapshot.id, self.unlisted, self.time)
    }
}

/// What a pass over the whole trash asks of each snapshot. It heads the snapshot's row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TrashEntry {
    pub host: HostId,
    pub since: Age,
    pub locked_until: Age,
    /// See [`Snapshot::former_of`].
    pub is_former_version: bool,
}

impl Packed for Forgotten {
    fn pack(&self, out: &mut Vec<u8>) {
        let Self { ref snapshot, since, locked_until, .. } = *self;
        let is_former_version = snapshot.former_of.is_some();
        packed::put(out, &TrashEntry { host: snapshot.host, since, locked_until, is_former_version });
        out.extend(rows::encode(self));
    }

    fn unpack(mut bytes: &[u8]) -> Self {
        packed::take::<TrashEntry>(&mut bytes);
        packed::whole(bytes)
    }
}

pub(super) type Trash = Table<SnapshotId, Forgotten>;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Lock {
    /// What was last asked for.
    pub period: Duration,
    /// A longer period that was in force, and when it will have been waited out.
    earlier: Option<(Duration, Age)>,
}

/// What the lock keeps besides the trash. Below level 4 this is empty.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct KeptLocks {
    /// Until when each undeleted snapshot was locked. Forgetting it again mustn't cut that short. From level 6 it also has the locks in
    /// the trash that outlast the present period, since a recovery without a ledger lists the trash again.
    #[serde(with = "super::cautious")]
    pub(super) undeleted: OrdMap<SnapshotId, Age>,
    /// The packs that the admin rejected under a lock, until they are retired.
    #[serde(with = "super::cautious")]
    pub(super) rejections: OrdMap<cairn_core::ObjectId, super::rejection::Rejection>,
}

super::rows::rows!(KeptLocks { placement { 1 undeleted: Rows, 2 rejections: Rows } });

impl Lock {
    /// The period that a snapshot gets if it is forgotten at `now`.
    pub fn in_force(&self, now: Age) -> Duration {
        self.earlier.filter(|&(_, end)| now < end).map_or(self.period, |(period, _)| period.max(self.period))
    }

    /// How long a longer, earlier period stays in force.
    pub fn wait(&self, now: Age) -> Duration {
        self.earlier
            .filter(|&(period, _)| period > self.period)
            .map_or(Duration::ZERO, |(_, end)| now.until(end))
    }

    /// Takes in another ledger's earlier period, for as long as that would still have been in force.
    pub(super) fn include_earlier(&mut self, now: Age, other: &Self, other_now: Age) {
        let wait = other.wait(other_now);
        if !wait.is_zero() {
            let period = self.in_force(now).max(other.in_force(other_now));
            self.earlier = Some((period, now.after(wait.max(self.wait(now)))));
        }
    }

    fn set(&mut self, period: Duration, now: Age) {
        if period < self.period {
            let end = self.earlier.map_or(now, |(_, end)| end).max(now.after(self.period));
            self.earlier = Some((self.in_force(now), end));
        }
        self.period = period;
    }
}

impl Ledger {
    pub fn age(&self) -> Age {
        self.age
    }

    pub fn lock(&self) -> &Lock {
        &self.lock
    }

    /// Whether a lock is in force, or some forgotten snapshot is still under an earlier one.
    pub fn is_locked(&self) -> bool {
        !self.lock.in_force(self.age).is_zero() || self.age < self.last_unlocking
    }

    /// The forgotten snapshots that a collection with this grace period would let go.
    pub fn discardable(&self, grace: Duration) -> impl Iterator<Item = SnapshotId> {
        let is_due =
            move |(_, old): &(_, TrashEntry)| self.age >= old.since.after(grace).max(old.locked_until);
        let due = self.snapshots.trash_entries().filter(is_due);
        let due = due.filter_map(|(id, _)| self.snapshots.in_trash(id)).map(|old| old.snapshot);
        let (heeds_losses, may_stand_in) =
            (self.level() >= Level::SEVENTH && !grace.is_zero(), self.stand_ins(grace));
        let is_kept = move |snapshot: &Snapshot| {
            self.holds().on(snapshot).is_some() || heeds_losses && may_stand_in(snapshot)
        };
        due.filter(move |snapshot| !is_kept(snapshot)).map(|snapshot| snapshot.id)
    }

    /// Tells the forgotten snapshots that may have the last copies of their hosts' files. Those that were made after the loss
    /// are none, so damage that nobody deals with can't make the trash grow for ever.
    fn stand_ins(&self, grace: Duration) -> impl Fn(&Snapshot) -> bool {
        let snapshots = &self.snapshots;
        let is_unassessed =
            !self.packs.lost().is_empty() && snapshots.assessed_loss() < snapshots.last_loss();
        let is_out_of_reach = self.has_data_out_of_reach();
        let damaged = snapshots.damaged().iter().filter_map(|&id| snapshots.get(id));
        let keeps_damaged = self.level() >= Level::EIGHTH;
        // One that stays only as a stand-in doesn't count, or it would keep itself for ever.
        let is_undue = |old: &Forgotten| {
            self.age < old.since.after(grace).max(old.locked_until)
                || self.holds().on(&old.snapshot).is_some()
        };
        let forgotten =
            snapshots.damaged().iter().filter(|_| keeps_damaged).filter_map(|&id| snapshots.in_trash(id));
        let forgotten = forgotten.filter(|old| old.snapshot.former_of.is_none() && is_undue(old));
        let hosts_hit = BTreeSet::from_iter(
            damaged.chain(forgotten.map(|old| old.snapshot)).map(|snapshot| snapshot.host),
        );
        move |snapshot| {
            let is_hit = is_unassessed || hosts_hit.contains(&snapshot.host);
            // What an erasure has replaced can't be brought back, and is promised to go.
            snapshot.former_of.is_none()
                && (keeps_damaged || !snapshots.damaged().contains(&snapshot.id))
                && (is_out_of_reach || is_hit && snapshot.checked_loss < snapshots.last_loss())
        }
    }

    /// When the next lock or grace period ends, of those that hadn't at the last commit.
    pub fn next_deadline(&self) -> Option<Age> {
        let grace = self.settings().policy.grace();
        let of_trash =
            self.snapshots.trash_entries().flat_map(|(_, old)| [old.since.after(grace), old.locked_until]);
        of_trash.chain(self.lock.earlier.map(|(_, end)| end)).filter(|&end| end > self.age).min()
    }

    /// The only way for a command to take a snapshot off the list.
    pub(super) fn forget(&mut self, time: Timestamp, ids: &[SnapshotId]) -> Result<()> {
        if self.level() < Level::THIRD {
            self.drop_snapshots(ids);
            return Ok(());
        }
        self.check_not_held(ids)?;
        let (since, locked_until) = (self.age, self.age.after(self.lock.in_force(self.age)));
        for &id in ids {
            if let Some(snapshot) = self.snapshots.unlist(id) {
                let locked_until =
                    locked_until.max(self.kept_locks.undeleted.remove(&id).unwrap_or_default());
                self.put_in_trash(Forgotten { snapshot, time, since, unlisted: self.position, locked_until });
            }
        }
        Ok(())
    }

    pub(super) fn put_in_trash(&mut self, forgotten: Forgotten) {
        self.last_unlocking = self.last_unlocking.max(forgotten.locked_until);
        if self.level() >= Level::SIXTH && forgotten.locked_until > self.age.after(self.lock.period) {
            self.keep_lock_of_listed(forgotten.snapshot.lasting_id(), forgotten.locked_until);
        }
        self.snapshots.trash.insert(forgotten.snapshot.id, forgotten);
    }

    pub(super) fn undelete(&mut self, ids: &[SnapshotId]) -> Result<()> {
        for id in ids {
            ensure!(
                self.snapshots.trash.get(id).is_some_and(|old| old.snapshot.former_of.is_none())
                    || self.snapshots.get(*id).is_some(),
                NoSuchSnapshot,
                "snapshot {id} can't be brought back; `cairn undelete --list` shows those that can"
            );
        }
        for id in ids {
            if let Some(forgotten) = self.snapshots.trash.remove(id) {
                self.keep_lock_of_listed(*id, forgotten.locked_until);
                self.note_undeleted(*id);
                self.take_back_removal(forgotten.snapshot.host);
                self.snapshots.list(forgotten.snapshot);
            } else if let Some(host) = self.removed_host_of_listed(*id) {
                self.take_back_removal(host);
            }
        }
        Ok(())
    }

    /// A fill or a recovery lists a removed host's snapshots again. To undelete one takes the removal back.
    pub(super) fn removed_host_of_listed(&self, id: SnapshotId) -> Option<HostId> {
        let host = self.hosts.get(self.snapshots.get(id)?.host)?;
        let least_level = if self.hosts.has_its_name(host) { Level::FOURTH } else { Level::FIFTH };
        (self.level() >= least_level && host.is_removed).then_some(host.id)
    }

    pub(super) fn keep_lock_of_listed(&mut self, id: SnapshotId, locked_until: Age) {
        if self.level() >= Level::FOURTH && self.age < locked_until {
            let kept = self.kept_locks.undeleted.entry(id).or_default();
            *kept = locked_until.max(*kept);
        }
    }

    pub(super) fn discard(&mut self, grace: Duration) {
        let due: Vec<_> = self.discardable(grace).collect();
        self.drop_snapshots(&due);
        if self.level() >= Level::EIGHTH {
            self.point_notices_at_what_is_left(&due);
        }
        if self.level() >= Level::SIXTH {
            for (id, _) in self.kept_locks.undeleted.clone().iter().filter(|(_, until)| **until <= self.age) {
                self.kept_locks.undeleted.remove(id);
            }
        }
    }

    /// A longer lock also covers what was forgotten before it.
    pub(super) fn set_lock(&mut self, period: Duration) -> Result<()> {
        ensure!(period <= LONGEST_LOCK, Invalid, "a lock can't be taken back, so it may be 10 years at most");
        self.lock.set(period, self.age);
        for old in self.snapshots.trash.clone().values() {
            self.put_in_trash(Forgotten {
                locked_until: old.locked_until.max(old.since.after(period)),
                ..old
            });
        }
        Ok(())
    }

    /// The hosts of those of these snapshots that are listed, or else of those that are in the trash.
    pub(super) fn hosts_of(&self, ids: &[SnapshotId], in_trash: bool) -> Vec<(HostId, SnapshotId)> {
        let find = |&id| match in_trash {
            true => self.snapshots.trash.get(&id).map(|old| old.snapshot),
            false => self.snapshots.get(id),
        };
        ids.iter().filter_map(find).map(|snapshot| (snapshot.host, snapshot.id)).collect()
    }
}
