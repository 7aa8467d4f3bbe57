//! Replacing the records of snapshots, from level 5, so that a path can be erased from them.
//!
//! A snapshot keeps its id, its place and its holds. The record that it had goes to the trash as a *former version*, under
//! an id of its own. There it waits out the grace period, the lock and the snapshot's holds like anything that was forgotten
//! (rule 35), but it is never listed again. To undo an erasure is to replace the record once more.
//!
//! # Rule 54: Only the admin's revision replaces a snapshot's record
//!
//! The version that the revision was made from must still be a root. Wherever two records of one snapshot meet, the
//! later revision counts. So no code may assume that a snapshot's id fixes its tree.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cairn_core::{
    Epoch, HostId, Level, Numbered, ObjectRef, Principal, Result, SnapshotId, SourceId, Timestamp, WriterId,
    ensure, error,
};
use cairn_format::snapshot::{MAX_NOTE_BYTES, SnapshotRecord};

use super::{Forgotten, Ledger, Role, Snapshot, Writer};

/// The admin's backup writers of this series write revisions. They are backups, so that collection waits for them, but no job.
pub const ERASURE_SOURCE: SourceId = SourceId(u64::from_be_bytes(*b"\0erasure"));

/// The oldest notices make room beyond this. It is enough for thousands.
const NOTICES_BYTES: usize = 1 << 20;
/// About what a notice takes beside its paths.
const NOTICE_BYTES: usize = 64;

/// New records for snapshots of one host.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Revisions {
    /// It has committed all the packs that the records need.
    pub writer: WriterId,
    pub snapshots: Vec<RevisedSnapshot>,
    /// The last loss that the new chunks were checked against (rule 18).
    pub checked_loss: Epoch,
    /// The writers of the packs that hold those chunks (rule 33).
    pub relied_on: BTreeSet<WriterId>,
    /// Whether this settles the writer.
    pub is_last: bool,
    /// This and the encrypted `paths` are only for the audit record.
    pub is_undo: bool,
    pub paths: Bytes,
    /// All the paths, encrypted for their host, which then removes its own copies. From level 7.
    #[n(8)]
    pub paths_for_host: Bytes,
}

/// What a host is told of an erasure of its paths, or of the undo of one.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct ErasureNotice {
    pub host: HostId,
    pub time: Timestamp,
    pub is_undo: bool,
    /// See [`Revisions::paths_for_host`].
    pub paths: Bytes,
    /// One of the versions that it replaced. From level 8, the erasure is final once this has left the trash.
    pub former: SnapshotId,
}

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct RevisedSnapshot {
    pub record: SnapshotRecord,
    pub object: ObjectRef,
    pub bytes: u64,
    /// The digest of the record that the snapshot must have now.
    pub replaces: SnapshotId,
    /// Whose chunks it refers to without having looked them up: the snapshot's own, or those of a former version.
    pub made_from: SnapshotId,
}

impl Revisions {
    pub(super) fn ids(&self) -> Vec<SnapshotId> {
        self.snapshots.iter().map(|new| new.record.id()).collect()
    }

    /// What the audit record keeps of it.
    pub(super) fn without_records(&self) -> Self {
        Self { is_undo: self.is_undo, paths: self.paths.clone(), ..Self::default() }
    }
}

impl Ledger {
    pub(crate) fn is_erasure(&self, host: HostId, source: SourceId) -> bool {
        self.level() >= Level::FIFTH && (host, source) == (Principal::Admin.host(), ERASURE_SOURCE)
    }

    /// A snapshot that is listed or in the trash. One that is merely pinned may be half collected.
    fn listed_or_forgotten(&self, id: SnapshotId) -> Option<Snapshot> {
        self.snapshots.get(id).or_else(|| self.snapshots.trash.get(&id).map(|old| old.snapshot))
    }

    pub(super) fn revise(&mut self, by: Principal, time: Timestamp, revisions: Revisions) -> Result<()> {
        let Revisions { writer, snapshots, checked_loss, relied_on, is_last, is_undo, paths, paths_for_host } =
            revisions;
        let is_made = |new: &RevisedSnapshot| {
            self.snapshots.get_kept(new.record.id()).is_some_and(|kept| kept.record == new.record)
        };
        if snapshots.iter().all(is_made) {
            return Ok(());
        }
        let open = self.open_writer(by, writer)?;
        self.check_may_revise()?;
        let ids = BTreeSet::from_iter(snapshots.iter().map(|new| new.record.id()));
        ensure!(
            open.role == Role::Backup { source: ERASURE_SOURCE }
                && ids.len() == snapshots.len()
                && paths.len() <= MAX_NOTE_BYTES,
            Invalid,
            "the revisions of writer {writer} are malformed"
        );
        // An assessment that is under way would give its verdict on one version to the other.
        ensure!(
            [checked_loss, self.snapshots.assessed_loss()] == [self.snapshots.last_loss(); 2],
            Stale,
            "a pack was lost, and the cluster must first find out which snapshots that has hit"
        );
        snapshots.iter().try_for_each(|new| self.check_revision(open, new))?;
        let replaced = ids.first().and_then(|&id| self.listed_or_forgotten(id));
        if let Some(old) = replaced.filter(|_| !paths_for_host.is_empty()) {
            let (host, former) = (old.host, old.record.former_id());
            self.keep_notice(writer, ErasureNotice { host, time, is_undo, paths: paths_for_host, former });
        }
        for RevisedSnapshot { record, object, bytes, made_from, .. } in snapshots {
            let id = record.id();
            self.include_version(time, record, object, bytes);
            self.copy_damage(made_from, id);
            self.copy_bound(made_from, id, &relied_on);
            // The mirror lacks it, as it may lack an undeleted one.
            self.note_undeleted(id);
        }
        self.note_revision();
        let hosts = ids.iter().filter_map(|&id| Some(self.snapshots.get_kept(id)?.host));
        BTreeSet::from_iter(hosts).into_iter().for_each(|host| self.widen_bound_of_host(host, &relied_on));
        if is_last {
            self.settle_writer(writer);
        }
        Ok(())
    }

    fn keep_notice(&mut self, writer: WriterId, notice: ErasureNotice) {
        let size = |notice: &ErasureNotice| NOTICE_BYTES + notice.paths.len();
        self.erasure_notices.remove(&writer);
        let mut bytes = self.erasure_notices.values().map(size).sum::<usize>() + size(&notice);
        while bytes > NOTICES_BYTES
            && let (Some(oldest), rest) = self.erasure_notices.without_min()
        {
            (self.erasure_notices, bytes) = (rest, bytes - size(&oldest));
        }
        self.erasure_notices.insert(writer, notice);
    }

    /// A notice whose version is among the `discarded` gets another, if its host still has one that was replaced no later. A
    /// version that an earlier erasure replaced has the paths too.
    pub(super) fn point_notices_at_what_is_left(&mut self, discarded: &[SnapshotId]) {
        let discarded = BTreeSet::from_iter(discarded);
        let notices = self.erasure_notices.iter().filter(|(_, notice)| discarded.contains(&notice.former));
        let notices = Vec::from_iter(notices.map(|(&writer, notice)| (writer, notice.clone())));
        let hosts = BTreeSet::from_iter(notices.iter().map(|(_, notice)| notice.host));
        if hosts.is_empty() {
            return;
        }
        let formers =
            self.snapshots.trash_entries().filter(|(_, it)| it.is_former_version && hosts.contains(&it.host));
        let mut oldest = BTreeMap::new();
        for old in formers.filter_map(|(id, _)| self.snapshots.in_trash(id)) {
            let found = (old.time, old.snapshot.id);
            let known = oldest.entry(old.snapshot.host).or_insert(found);
            *known = found.min(*known);
        }
        for (writer, notice) in notices {
            if let Some(&(_, former)) = oldest.get(&notice.host).filter(|(time, _)| *time <= notice.time) {
                self.erasure_notices.insert(writer, ErasureNotice { former, ..notice });
            }
        }
    }

    /// Oldest first.
    pub fn erasure_notices(&self, host: HostId) -> impl Iterator<Item = &ErasureNotice> {
        self.erasure_notices.values().filter(move |notice| notice.host == host)
    }

    /// A revision deletes nothing, and a recovery may need one before its check can pass.
    fn check_may_revise(&self) -> Result<()> {
        self.check_not_adopting()?;
        self.check_fill_is_checked()?;
        ensure!(
            self.map.client_level >= Level::FIFTH,
            LevelTooLow,
            "this needs format level 5 on the hosts too, and they are at {}; see `cairn level`",
            self.map.client_level
        );
        Ok(())
    }

    fn check_revision(&self, writer: &Writer, new: &RevisedSnapshot) -> Result<()> {
        let (record, id) = (&new.record, new.record.id());
        writer.check_object(&new.object)?;
        let has_source = self.listed_or_forgotten(new.made_from).is_some_and(|from| from.lasting_id() == id);
        let old =
            self.listed_or_forgotten(id).filter(|old| has_source && old.record.digest() == new.replaces);
        let old = &old.ok_or_else(|| error!(Stale, "snapshot {id} has changed or gone meanwhile"))?.record;
        ensure!(old.revised_by() < Some(writer.id), Stale, "a later erasure has changed snapshot {id}");
        ensure!(
            record.revised_by() == Some(writer.id)
                && (record.writer, &record.host, record.source) == (old.writer, &old.host, old.source)
                && (record.time, record.is_import()) == (old.time, old.is_import()),
            Invalid,
            "a revision must keep the host, the series and the time of snapshot {id}"
        );
        Ok(())
    }

    /// Takes in another record of a snapshot that is listed or in the trash, and says whether it was one. The later of the two
    /// counts. So the order in which a recovery, a merge or a fill meets them doesn't matter.
    pub(super) fn include_version(
        &mut self,
        time: Timestamp,
        record: SnapshotRecord,
        object: ObjectRef,
        bytes: u64,
    ) -> bool {
        let (id, revised_by) = (record.id(), record.revised_by());
        let is_other_version = |own: &Snapshot| {
            self.level() >= Level::FIFTH
                && own.record.writer == record.writer
                && own.record.revised_by() != revised_by
        };
        let Some(own) = self.listed_or_forgotten(id).filter(is_other_version) else { return false };
        let other = Snapshot { record, object, bytes, ..own.clone() };
        if revised_by < own.record.revised_by() {
            self.keep_as_former(time, other);
            return true;
        }
        self.snapshots.records.remove(own.object, id);
        match self.snapshots.trash.get(&id) {
            Some(forgotten) => {
                self.snapshots.trash.insert(id, Forgotten { snapshot: other, ..forgotten });
                self.snapshots.records.insert(object, id);
            }
            None => {
                self.snapshots.unlist(id);
                self.snapshots.list(other);
            }
        }
        let former = self.keep_as_former(time, own);
        // Running backups and restores refer to the chunks of the version that they opened (rule 7).
        for writer in Vec::from_iter(self.writers.with_parent(id)) {
            self.writers.change(writer, |writer| writer.parent = Some(former));
        }
        true
    }

    /// Puts a version that no longer counts in the trash, unless it is there or has left it. Returns its id there.
    fn keep_as_former(&mut self, time: Timestamp, version: Snapshot) -> SnapshotId {
        let (id, former) = (version.id, version.record.former_id());
        if self.snapshots.get_kept(former).is_none() && !self.tombstones.has(former) {
            let earlier_lock = (self.snapshots.trash.get(&id).map(|old| old.locked_until)).or(self
                .kept_locks
                .undeleted
                .get(&id)
                .copied());
            self.trash_former(Forgotten {
                snapshot: Snapshot { id: former, former_of: Some(id), ..version },
                time,
                since: self.age,
                unlisted: self.position,
                locked_until: self
                    .age
                    .after(self.lock.in_force(self.age))
                    .max(earlier_lock.unwrap_or_default()),
            });
            self.copy_damage(id, former);
            self.copy_bound(id, former, &BTreeSet::new());
        }
        former
    }

    /// A former version has its snapshot's place in the series, so it must not pass through the list on its way here.
    pub(super) fn trash_former(&mut self, former: Forgotten) {
        self.snapshots.records.insert(former.snapshot.object, former.snapshot.id);
        self.put_in_trash(former);
    }

    fn copy_damage(&mut self, from: SnapshotId, to: SnapshotId) {
        if self.snapshots.damaged.contains(&from) {
            self.snapshots.damaged.insert(to);
        } else {
            self.snapshots.damaged.remove(&to);
        }
        if self.snapshots.is_distrusted(from) {
            self.snapshots.inherit_distrust([to]);
        }
    }
}
