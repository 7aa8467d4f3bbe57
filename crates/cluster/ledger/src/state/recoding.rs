//! What a change to a narrower code needs besides collection: nothing else rewrites a record, or a pack that is in grace.

use cairn_core::{HostId, ObjectId, ObjectRef, Principal, Result, SnapshotId, SourceId, WriterId};

use super::{Ledger, PackSet};

impl Ledger {
    /// The series of which this writer's packs are a failed attempt, unless a later one has made a snapshot.
    pub fn unfinished_series_of(&self, writer: WriterId) -> Option<(HostId, SourceId)> {
        let (host, source) = self.packs.of_writer(writer)?.attempted?;
        let mut records = self.snapshots.series(host, source).map(|snapshot| snapshot.record);
        records.all(|record| record.writer < writer || record.is_import()).then_some((host, source))
    }

    /// The originals are withdrawn, so the next round takes them, as carefully as any victim.
    pub(super) fn hand_on_grace(
        &mut self,
        by: Principal,
        copier: WriterId,
        originals: &[ObjectId],
    ) -> Result<()> {
        self.open_writer(by, copier)?;
        let Some(writer) = originals.first().map(|pack| pack.writer()) else { return Ok(()) };
        let salvaged = self.packs.of_writer(writer).and_then(|packs| packs.salvaged);
        let Some(salvaged) = salvaged.filter(|_| self.is_settled(writer)) else { return Ok(()) };
        self.packs.note_salvage(copier, salvaged, self.unfinished_series_of(writer));
        let is_due = |&pack: &ObjectId| {
            pack.writer() == writer && self.packs.is_live(pack) && !self.packs.is_withdrawn(pack)
        };
        let due: PackSet = originals.iter().copied().filter(is_due).collect();
        if !due.is_empty() {
            self.epoch.0 += 1;
            self.packs.withdraw(&due);
        }
        Ok(())
    }

    pub(super) fn move_record(
        &mut self,
        by: Principal,
        snapshot: SnapshotId,
        object: ObjectRef,
    ) -> Result<()> {
        self.open_writer(by, object.id.writer())?.check_object(&object)?;
        self.note_later_record(snapshot, object);
        Ok(())
    }

    /// Of two copies of a record the later one counts, so a late repeat can't bring back a name that was let go.
    pub(super) fn note_later_record(&mut self, snapshot: SnapshotId, object: ObjectRef) {
        if self.snapshots.get_kept(snapshot).is_some_and(|kept| kept.object.id < object.id) {
            self.snapshots.replace_record(snapshot, object);
            self.last_removal = self.position;
        }
    }
}
