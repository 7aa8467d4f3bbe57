//! Moving shards between a node's own disks. Repair does this between its passes, since it alone may remove one of two
//! copies of a shard.

use std::{sync::Arc, time::Duration};

use cairn_core::{ObjectId, Result, ensure};
use cairn_store_client::ShardHeader;
use cairn_store_disk::disks::{Cursors, Purpose, Reservation, Shift};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::Store;

const COPIES_AT_ONCE: usize = 8;
/// A lookup asks one disk after another. It must not pass the new disk before the copy and the old one after the removal.
const LOOKUPS_END: Duration = Duration::from_secs(1);

impl Store {
    /// Moves one batch, and says whether there was any to move.
    pub(super) async fn rebalance_disks(self: &Arc<Self>, cursors: &mut Cursors) -> Result<bool> {
        // A recovery lists the disks, and must find every shard.
        let is_calm = self.replica.read().recovery().is_none();
        let Some(shift) = is_calm.then(|| self.disks.next_shift(cursors)).flatten() else { return Ok(false) };
        let copies = stream::iter(shift.shards.clone()).map(|header| self.copy(&shift, header));
        let copied: Vec<_> = copies.buffer_unordered(COPIES_AT_ONCE).collect().await;
        let ids: Vec<_> = copied.into_iter().flatten().collect();
        if ids.is_empty() {
            return Ok(false);
        }
        sleep(LOOKUPS_END).await;
        self.env.step("store.shifted").await;
        let is_copied =
            |header: &ShardHeader| shift.to.find(header.object.id).is_some_and(|(_, is_sound)| is_sound);
        shift.from.remove(&ids, true, is_copied).await
    }

    /// The copy is durable on return.
    async fn copy(self: &Arc<Self>, shift: &Shift, header: ShardHeader) -> Result<ObjectId> {
        let (id, whole) = (header.object.id, (0..header.payload_len()).into());
        ensure!(shift.to.find(id).is_none(), Stale, "{header} is on both disks");
        let payload = shift.from.read(Purpose::Collection, vec![(header, whole)]).await.remove(0)?;
        let reservation = Reservation::on(shift.to.clone(), header.stored_bytes());
        let turn = reservation.disk.wait_for_turn(Purpose::Collection, payload.len()).await?;
        let body = self.env.compute(move || header.frame(&payload)).await;
        self.keep(reservation, turn, header, body).await.map(|()| id)
    }
}
