//! Taking shards from writers, and the seal that ends that (rule 5).

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Error, NodeId, ObjectId, Principal, Result, WriterId, ensure, error};
use cairn_ledger::{Ledger, Role, slowness::Part};
use cairn_store_client::{
    ShardHeader,
    messages::{
        AskProgress, CountUpload, ListWritten, MAX_BATCH, Progress, Put, Seal, Sealed, Stage, Stored,
    },
};
use cairn_store_disk::{
    disks::{Purpose, Reservation, Turn, is_in_a_hurry},
    shard_store::LONGEST_LINGER,
};
use tokio::{sync::oneshot, time::timeout};

use super::{REPLICA_PATIENCE, Store};

/// A shard costs its disk about this much more than its bytes.
const SHARD_OVERHEAD_BYTES: usize = 64 << 10;

impl Store {
    pub(super) async fn put(
        self: Arc<Self>,
        peer: Principal,
        request: Put,
        mut body: Bytes,
    ) -> Result<(Stored, Bytes)> {
        let Put { header, staged, trees_from, patience, abandoned_bytes, .. } = request;
        let id = header.object.id;
        let role = self.authorise(peer, &header, abandoned_bytes).await?;
        ensure!(staged as usize + body.len() == header.body_len(), Invalid, "{header} has the wrong length");
        let arrival = self.arrivals.enter(id).await;
        if !self.holds_already(&request, &body, purpose(role)).await? {
            let reservation = self.disks.place_for_writer(&header, role == Role::Maintenance, patience)?;
            let disk = reservation.disk.id.unwrap_or(0);
            let store = async {
                let turn = reservation.disk.wait_for_turn(purpose(role), header.body_len()).await?;
                if staged > 0 {
                    body = self.staging.complete(id, staged, std::mem::take(&mut body)).await?;
                    self.staging.discard(|other| other == id).await;
                    ensure!(
                        request.has_staged(&body),
                        Corrupt,
                        "the first parts of {header} aren't those sent"
                    );
                }
                header.verify(&body)?;
                self.keep_holding(arrival, reservation, turn, header, body.clone()).await
            };
            let is_hurried = purpose(role) == Purpose::Backup && is_in_a_hurry(&header, patience);
            let note = || is_hurried.then(|| self.replica.note_hurried_backup());
            note();
            self.meter(disk, &header, patience, store).await?;
            note();
            self.copies.note_stored(header, body, trees_from).await;
        }
        // The seal. The shard is listed by now, and the writer is still open. So a salvager, who is answered
        // only after the writer has closed, will see every shard that is acknowledged.
        self.replica.read().open_writer(peer, id.writer())?;
        // Read only now, for the same reason. What an earlier life listed is unknown.
        let needs_confirming =
            self.disks.opened_earlier(id.writer()) || id.writer() <= *self.last_listed_writer.lock();
        Ok((Stored { needs_confirming }, Bytes::new()))
    }

    /// Counts a write as its disk's work. The time for which it may wait for others says nothing against the disk.
    async fn meter(
        &self,
        disk: u64,
        header: &ShardHeader,
        patience: Duration,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let mut write = pin!(write);
        let early = match patience.min(LONGEST_LINGER) {
            Duration::ZERO => None,
            linger => timeout(linger, &mut write).await.ok(),
        };
        let busy = self.replica.meters().begin(Part::Disks, disk);
        match early {
            Some(written) => written?,
            None => write.await?,
        }
        busy.finish((header.body_len() + SHARD_OVERHEAD_BYTES) as u64);
        Ok(())
    }

    pub(super) async fn stage(
        self: Arc<Self>,
        peer: Principal,
        request: Stage,
        part: Bytes,
    ) -> Result<((), Bytes)> {
        let Stage { header, offset, abandoned_bytes } = request;
        let role = self.authorise(peer, &header, abandoned_bytes).await?;
        ensure!(offset as usize + part.len() <= header.body_len(), Invalid, "{header} has the wrong length");
        // The upload may take minutes, so it is refused now if no disk could take it.
        let on_disk = self.disks.place_for_writer(&header, role == Role::Maintenance, Duration::ZERO)?;
        // The SSD spares a spinning disk the small writes, while it has room.
        let reservation = self.disks.place_at_home(&header, role == Role::Maintenance).unwrap_or(on_disk);
        let _turn = reservation.disk.wait_for_turn(purpose(role), part.len()).await?;
        self.staging.write(&reservation.disk, header.object.id, offset, part).await?;
        reservation.disk.backlog.note_stored();
        Ok(((), Bytes::new()))
    }

    pub(super) async fn progress(
        self: Arc<Self>,
        peer: Principal,
        AskProgress(object): AskProgress,
    ) -> Result<Option<Progress>> {
        self.admit(peer)?;
        Ok(self.disks.progress(object))
    }

    pub(super) async fn seal(self: Arc<Self>, peer: Principal, request: Seal) -> Result<Sealed> {
        let Seal { ledger, writer, closed, from } = request;
        self.admit(peer)?;
        ensure!(self.replica.read().id() == ledger, Unavailable, "this node follows another ledger");
        timeout(REPLICA_PATIENCE, self.replica.reach(closed)).await.map_err(|_| self.lagging())?;
        // Once it is settled, sweeping may have removed shards that were acknowledged.
        let awaits_salvage =
            |ledger: &Ledger| ledger.writer(writer).is_some_and(|writer| writer.closed.is_some());
        ensure!(awaits_salvage(&self.replica.read()), Stale, "writer {writer} doesn't await salvage");
        let shards = self.page_of(writer, from)?;
        Ok(Sealed { shards, is_witness: !self.disks.opened_earlier(writer) })
    }

    pub(super) async fn list_written(
        self: Arc<Self>,
        peer: Principal,
        ListWritten { writer, from }: ListWritten,
    ) -> Result<Vec<ShardHeader>> {
        self.admit(peer)?;
        ensure!(writer <= ObjectId(u64::MAX).writer(), Invalid, "{writer} is not a writer's number");
        {
            let mut last = self.last_listed_writer.lock();
            *last = writer.max(*last);
        }
        self.page_of(writer, from)
    }

    fn page_of(&self, writer: WriterId, from: u32) -> Result<Vec<ShardHeader>> {
        ensure!(from <= ObjectId::MAX_SEQUENCE, Invalid, "{from} is not a sequence number");
        let ids = ObjectId::new(writer, from)..=ObjectId::new(writer, ObjectId::MAX_SEQUENCE);
        self.disks.proving_absence(ids.clone(), || self.disks.list(ids, MAX_BATCH))
    }

    /// Stores a verified shard durably.
    pub(super) async fn keep(
        self: &Arc<Self>,
        reservation: Reservation,
        turn: Turn,
        header: ShardHeader,
        body: Bytes,
    ) -> Result<()> {
        self.keep_holding((), reservation, turn, header, body).await
    }

    /// Drops `guard` only once the write has ended.
    async fn keep_holding(
        self: &Arc<Self>,
        guard: impl Send + 'static,
        reservation: Reservation,
        turn: Turn,
        header: ShardHeader,
        body: Bytes,
    ) -> Result<()> {
        // The caller may hang up, but the sweeper must still hear of the shard.
        let ((reply, kept), store) = (oneshot::channel(), self.clone());
        let keep = async move {
            let stored = store.disks.put(reservation, turn, header, body).await;
            drop(guard);
            store.digests.forget(header.object.id);
            if stored.is_ok() {
                store.env.step("store.shard_synced").await;
            }
            // Even a write that failed may have left a file.
            store.note_for_sweep(header).await;
            stored
        };
        self.env.spawn(async { drop(reply.send(keep.await)) }).detach();
        kept.await.map_err(|_| error!(Unavailable, "the node is stopping"))?
    }

    /// The role of the writer, if `peer` may store this shard here.
    async fn authorise(&self, peer: Principal, header: &ShardHeader, abandoned_bytes: u64) -> Result<Role> {
        self.admit(peer)?;
        ensure!(header.is_valid(), Invalid, "the shard's header is malformed");
        let mut ruling = None;
        let is_decided = |ledger: &Ledger| {
            ruling = rule(ledger, self.replica.node(), peer, header).transpose();
            ruling.is_some()
        };
        let _ = timeout(REPLICA_PATIENCE, self.replica.hurry_until(is_decided)).await;
        let role = ruling.unwrap_or_else(|| Err(self.lagging()))?;
        self.check_quota(CountUpload { by: peer, header: *header, abandoned_bytes }).await.map(|()| role)
    }

    pub(super) fn lagging(&self) -> Error {
        error!(Unavailable, "node {} hasn't heard of this writer, its groups or its end", self.replica.node())
    }
}

/// `None` if the ledger doesn't show the writer or its grant, which may just be news to this replica.
fn rule(ledger: &Ledger, node: NodeId, peer: Principal, header: &ShardHeader) -> Result<Option<Role>> {
    let id = header.object.id.writer();
    ensure!(
        header.ledger == ledger.id(),
        Denied,
        "writer {id} belongs to another ledger; run the backup again"
    );
    if !ledger.has_issued(id) {
        return Ok(None);
    }
    let writer = ledger.open_writer(peer, id)?;
    let is_granted = writer.groups.iter().any(|group| {
        (group.id, group.code()) == (header.object.group, header.code)
            && group.slots[usize::from(header.slot)].node == node
    });
    Ok(is_granted.then_some(writer.role))
}

fn purpose(role: Role) -> Purpose {
    if role == Role::Maintenance { Purpose::Collection } else { Purpose::Backup }
}
