//! Taking shards from writers, and the seal that ends that (rule 5).

use std::sync::Arc;

use bytes::Bytes;
use cairn_core::{Error, NodeId, ObjectId, Principal, Result, WriterId, ensure, error};
use cairn_ledger::{Ledger, Role};
use tokio::{sync::oneshot, time::timeout};

use super::{REPLICA_PATIENCE, Store};
use crate::{
    ShardHeader,
    messages::{ListWritten, MAX_BATCH, Put, Seal, Sealed, Stage, Stored},
};

impl Store {
    pub(super) async fn put(
        self: Arc<Self>,
        peer: Principal,
        request: Put,
        mut body: Bytes,
    ) -> Result<(Stored, Bytes)> {
        let Put { header, staged } = request;
        let id = header.object.id;
        let role = self.authorise(peer, &header).await?;
        ensure!(staged as usize + body.len() == header.body_len(), Invalid, "{header} has the wrong length");
        match self.shelf.header(id) {
            // Objects are immutable, so a repeat changes nothing. Repair may have come first, in a wider group.
            Some(held) => ensure!(
                ShardHeader { code: header.code, ..held } == header,
                Denied,
                "object {id} is stored already, as something else"
            ),
            None => {
                let turn = self.lanes.enter(peer, header.body_len()).await;
                let room = self.space.promise(header.stored_bytes(), role == Role::Maintenance)?;
                if staged > 0 {
                    body = self.staging.complete(id, staged, body).await?;
                    self.staging.discard(|other| other == id).await;
                }
                header.verify(&body)?;
                // The caller may hang up, but the sweeper must still hear of the shard.
                let ((reply, kept), store) = (oneshot::channel(), self.clone());
                let keep = async move {
                    let _held = (turn, room);
                    drop(reply.send(store.keep(header, body).await));
                };
                self.env.spawn(keep).detach();
                kept.await.map_err(|_| error!(Unavailable, "the node is stopping"))??;
            }
        }
        // The seal. The shard is listed by now, and the writer is still open. So a salvager, who is answered
        // only after the writer has closed, will see every shard that is acknowledged.
        self.replica.read().open_writer(peer, id.writer())?;
        // Read only now, for the same reason. What an earlier process listed is unknown.
        let needs_confirming =
            self.opened_earlier(id.writer()) || id.writer() <= *self.last_listed_writer.lock();
        Ok((Stored { needs_confirming }, Bytes::new()))
    }

    pub(super) async fn stage(
        self: Arc<Self>,
        peer: Principal,
        request: Stage,
        part: Bytes,
    ) -> Result<((), Bytes)> {
        let Stage { header, offset } = request;
        let role = self.authorise(peer, &header).await?;
        ensure!(offset as usize + part.len() <= header.body_len(), Invalid, "{header} has the wrong length");
        let _turn = self.lanes.enter(peer, part.len()).await;
        let _room = self.space.promise(header.stored_bytes(), role == Role::Maintenance)?;
        self.staging.write(header.object.id, offset, part).await?;
        Ok(((), Bytes::new()))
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
        Ok(Sealed { shards: self.page_of(writer, from)?, is_witness: !self.opened_earlier(writer) })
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
        Ok(self.shelf.list(ids, MAX_BATCH))
    }

    /// Stores a verified shard durably.
    pub(super) async fn keep(&self, header: ShardHeader, body: Bytes) -> Result<()> {
        self.shelf.put(header, body).await?;
        self.env.step("store.shard_synced").await;
        self.note_for_sweep(header).await;
        Ok(())
    }

    /// The role of the writer, if `peer` may store this shard here.
    async fn authorise(&self, peer: Principal, header: &ShardHeader) -> Result<Role> {
        self.admit(peer)?;
        ensure!(header.is_valid(), Invalid, "the shard's header is malformed");
        let mut ruling = None;
        let is_decided = |ledger: &Ledger| {
            ruling = rule(ledger, self.replica.node(), peer, header).transpose();
            ruling.is_some()
        };
        let _ = timeout(REPLICA_PATIENCE, self.replica.until(is_decided)).await;
        ruling.unwrap_or_else(|| Err(self.lagging()))
    }

    fn lagging(&self) -> Error {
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
