//! Listing a mirror's snapshots in a cluster that is filled from it, from level 5. Each stays its host's, and one that was
//! forgotten goes to the trash.

use std::collections::BTreeSet;

use cairn_core::{
    Epoch, HostId, Level, Numbered, ObjectRef, Position, Principal, Result, Timestamp, WriterId, ensure,
};
use cairn_format::snapshot::SnapshotRecord;

use super::{Forgotten, Ledger, Recovery, Scope, Snapshot};

/// A row of a mirror, and where the fill has stored its record.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct MirroredSnapshot {
    pub record: SnapshotRecord,
    pub object: ObjectRef,
    pub bytes: u64,
    pub host: HostId,
    /// When a push first found that the old cluster had forgotten it.
    pub forgotten: Option<Timestamp>,
}

impl Forgotten {
    /// Whether a fill put it straight into the trash, so that no ledger of this cluster has listed it.
    fn is_from_mirror(&self) -> bool {
        self.unlisted == self.snapshot.committed
    }
}

impl Ledger {
    /// What was left out may follow until the check passes.
    pub(super) fn fill_snapshots(
        &mut self,
        by: Principal,
        time: Timestamp,
        writer: WriterId,
        rows: Vec<MirroredSnapshot>,
    ) -> Result<()> {
        let writer = self.open_writer(by, writer)?;
        rows.iter().try_for_each(|row| writer.check_object(&row.object))?;
        let is_top_up = self.recovery == Some(Recovery::AwaitingCheck);
        if !self.mirroring.awaits_fill && !is_top_up {
            return Ok(());
        }
        ensure!(
            rows.iter().all(|row| self.lineage.has_inherited(row.record.writer)),
            Invalid,
            "the mirror has snapshots of a later cluster than this one was made for; make it again"
        );
        let is_copying = self.is_copying_mirror();
        let (purged, mut has_news) = (self.tombstones.ids(), false);
        for row in rows {
            let id = row.record.id();
            if self.include_version(time, row.record.clone(), row.object, row.bytes) {
                self.snapshots.copying.unfilled.extend(is_copying.then_some(id));
                has_news = true;
            }
            if row.forgotten.is_none()
                && self.snapshots.trash.get(&id).is_some_and(|old| old.is_from_mirror())
            {
                // The old cluster has brought it back, and has pushed again since.
                self.undelete(&[id])?;
                has_news = true;
            } else if self.snapshots.get_kept(id).is_none() && !purged.contains(&id) {
                self.keep_mirrored(row);
                self.snapshots.copying.unfilled.extend(is_copying.then_some(id));
                has_news = true;
            }
        }
        if is_copying {
            return Ok(());
        }
        // A pack of the mirror may be mostly waste, so this holds for a host with nothing in the trash too.
        self.hosts.iter().for_each(|host| self.charges.allow_all_of(host.id));
        if is_top_up && has_news {
            // That has the damage assessed again.
            self.epoch.0 += 1;
            self.snapshots.note_loss(self.epoch);
        }
        Ok(())
    }

    fn keep_mirrored(
        &mut self,
        MirroredSnapshot { record, object, bytes, host, forgotten }: MirroredSnapshot,
    ) {
        // A recovery without a ledger may have given the host another id since the row was written.
        let named = Some(self.hosts.owner_of(host, &record))
            .filter(|&id| self.hosts.knows(id) && self.hosts.name_in_records_of(id) == record.host);
        let Some(host) = named.or_else(|| self.recall_host(&record)) else { return };
        let committed = Position(record.writer.0);
        let snapshot = Snapshot { host, committed, ..Snapshot::new(record, object, Epoch(0), bytes) };
        let id = snapshot.id;
        if forgotten.is_none() {
            self.hosts.note_success(host, &snapshot.record);
            self.recall_snapshot(&snapshot);
        }
        // A removal after the last push has dropped the host's own rules, and the fleet's never applied to this snapshot.
        let is_removed = self.hosts.get(host).is_some_and(|host| host.is_removed);
        if is_removed && forgotten.is_none() && self.level() >= Level::SIXTH {
            self.keeping.rules.entry(Scope::Host(host)).or_default();
        }
        self.snapshots.list(snapshot);
        if let Some(time) = forgotten
            && let Some(snapshot) = self.snapshots.unlist(id)
        {
            // The grace period and the lock begin anew, since only this ledger's own count of time can be trusted.
            let (since, mut locked_until) = (self.age, self.age.after(self.lock.in_force(self.age)));
            if self.level() >= Level::SIXTH {
                locked_until = locked_until.max(self.kept_locks.undeleted.remove(&id).unwrap_or_default());
            }
            self.put_in_trash(Forgotten { snapshot, time, since, unlisted: committed, locked_until });
        }
    }

    /// Call it when packs have been retired, with what hosts were charged before. An allowance shrinks by what was freed. It
    /// ends once the host's trash from the fill has gone, and the host is within its quota.
    pub(super) fn shrink_fill_allowances(&mut self, charged_before: Vec<(HostId, u64)>) {
        let trash = self.snapshots.forgotten().filter(|old| old.is_from_mirror());
        let with_trash = BTreeSet::from_iter(trash.map(|old| old.snapshot.host));
        for (host, before) in charged_before {
            let (now, quota) = (self.charges.of(host), self.hosts.get(host).and_then(|host| host.quota));
            let left = self.charges.fill_allowance_of(host).saturating_sub(before.saturating_sub(now));
            if left > 0 && (with_trash.contains(&host) || quota.is_some_and(|quota| now >= quota)) {
                self.charges.fill_allowances.insert(host, left);
            } else {
                self.charges.fill_allowances.remove(&host);
            }
        }
    }
}
