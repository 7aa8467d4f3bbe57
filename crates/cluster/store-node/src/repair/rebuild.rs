//! Rebuilding one shard.

use std::sync::Arc;

use bytes::Bytes;
use cairn_core::{ErrorKind, ObjectKind, Result, ensure, error};
use cairn_store_client::{Pace, Redundancy, ShardHeader};
use cairn_store_disk::disks::{LoadedDisk, Purpose};

use super::duties::{Duties, Duty};
use crate::Store;

pub enum Mending {
    /// The object is readable and this node has its shard, or it has become garbage.
    Done,
    /// Too few shards are left.
    Gone,
    /// Silent nodes or this node's own disk are in the way.
    Later,
}

impl Store {
    pub(super) fn holds(&self, duties: &Duties, duty: Duty) -> bool {
        let (group, slot) = duties.slot(duty);
        self.disks.sound(duty.id).is_some_and(|header| header.belongs(group, slot))
    }

    /// A lost pack counts too, since it may have come back.
    pub(super) fn needs_mending(&self, duties: &Duties, duty: Duty) -> bool {
        !self.holds(duties, duty) || duties.packs.may_be_found(duty.id)
    }

    pub(super) async fn mend(
        self: &Arc<Self>,
        duties: &Duties,
        duty: Duty,
        state: Redundancy,
        pace: &Pace,
    ) -> Mending {
        let stored = match self.rebuild(duties, duty, state, pace).await {
            Ok(Some((header, payload))) => self.store_rebuilt(header, payload, state.is_in_peril()).await,
            Ok(None) => Ok(()),
            Err(_) if self.replica.read().is_garbage(duty.kind, duty.id) => Ok(()),
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Corrupt) => {
                // A pack whose shards contradict each other seems readable, so it is rejected, or it would be found again.
                if let Some(sibling) =
                    state.header.filter(|_| duty.kind == ObjectKind::Pack && state.is_readable())
                    && self.compare_shards(sibling.object, false).await.is_err()
                {
                    return Mending::Later;
                }
                // If this fails, the slot stays unfilled: see `count_left_behind`.
                if let Err(error) = self.take_over_shard(duties, duty, state, pace).await {
                    tracing::debug!(%error, object = %duty.id, "can't copy a shard of a lost object");
                }
                return Mending::Gone;
            }
            Err(error) => Err(error),
        };
        let Err(error) = stored else { return Mending::Done };
        tracing::debug!(%error, object = %duty.id, "can't rebuild a shard yet");
        Mending::Later
    }

    /// This node's shard, made only from blocks that passed their writer's checksums and agree with each other. `None` for a lost pack
    /// that has turned out to be readable, if the node has its shard already.
    async fn rebuild(
        &self,
        duties: &Duties,
        duty: Duty,
        state: Redundancy,
        pace: &Pace,
    ) -> Result<Option<(ShardHeader, Bytes)>> {
        let ((group, slot), id) = (duties.slot(duty), duty.id);
        let own = |sibling| ShardHeader { slot, code: group.code(), ..sibling };
        if duty.kind == ObjectKind::SnapshotRecord && group.data_shards == 1 && state.sound == 0 {
            let ledger = self.replica.copy();
            let kept = match ledger.records().snapshot_of(id) {
                Some(snapshot) if ledger.has_catalog() => ledger.snapshots().get_kept(snapshot),
                Some(snapshot) => self.ledger.ask(cairn_ledger::queries::GetKeptSnapshot(snapshot)).await?,
                None => None,
            };
            if let Some(snapshot) = kept.filter(|snapshot| snapshot.object.id == id)
                && let record = snapshot.record.encode()
                && record.len() == snapshot.object.len as usize
            {
                let header = ShardHeader {
                    ledger: ledger.id(),
                    object: snapshot.object,
                    kind: duty.kind,
                    code: group.code(),
                    slot,
                    is_closed: false,
                };
                return Ok(Some((header, record.into())));
            }
        }
        ensure!(!state.is_gone(), NotFound, "too few shards of object {id} are left");
        let sibling =
            state.header.ok_or_else(|| error!(Unavailable, "no node that holds object {id} is up"))?;
        // Without room, every pass would read `k` shards only to throw the result away.
        if state.is_readable()
            && !duties.packs.may_be_found(id)
            && self.disk_with_rotten(own(sibling)).is_none()
        {
            drop(self.disks.place(&own(sibling), true)?);
        }
        pace.admit(sibling.body_len()).await;
        if duties.packs.may_be_found(id) {
            self.objects.read(sibling.object, 0..sibling.object.len).await?;
        }
        if self.holds(duties, duty) {
            return Ok(None);
        }
        Ok(Some((own(sibling), self.obtain(own(sibling), state).await?)))
    }

    /// The node that had the slot deletes its shards once this one is filled. Those of a lost object must move
    /// too, or the return of a lost disk might no longer make up the number.
    async fn take_over_shard(
        self: &Arc<Self>,
        duties: &Duties,
        duty: Duty,
        state: Redundancy,
        pace: &Pace,
    ) -> Result<()> {
        let is_wanted = duties.is_moving(duty) && !self.holds(duties, duty);
        let Some(sibling) = state.header.filter(|_| is_wanted) else { return Ok(()) };
        let (group, slot) = duties.slot(duty);
        let header = ShardHeader { slot, code: group.code(), ..sibling };
        let payload = self.obtain(header, state).await?;
        pace.admit(payload.len()).await;
        self.store_rebuilt(header, payload, state.is_in_peril()).await
    }

    pub(crate) async fn store_rebuilt(
        self: &Arc<Self>,
        header: ShardHeader,
        payload: Bytes,
        is_urgent: bool,
    ) -> Result<()> {
        let (purpose, len) = (Purpose::of_repair(is_urgent), payload.len());
        let frame = || self.env.compute(move || header.frame(&payload));
        match (self.disks.place(&header, true), self.disk_with_rotten(header)) {
            (Err(error), Some(disk)) if error.is(ErrorKind::Full) => {
                let turn = disk.wait_for_turn(purpose, len).await?;
                self.env.step("store.overwriting").await;
                let written = disk.overwrite(turn, header, frame().await).await;
                self.digests.forget(header.object.id);
                written
            }
            (reservation, _) => {
                let reservation = reservation?;
                let turn = reservation.disk.wait_for_turn(purpose, len).await?;
                self.keep(reservation, turn, header, frame().await).await
            }
        }
    }

    /// The disk in service on which this very shard is rotten.
    fn disk_with_rotten(&self, header: ShardHeader) -> Option<Arc<LoadedDisk>> {
        let (disk, held) = self.disks.locate(header.object.id)?;
        (held.rotten && held.header == header && disk.is_in_service()).then_some(disk)
    }
}
