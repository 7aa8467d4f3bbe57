//! Shards whose names recur (rule 26). The network may deliver one twice, which changes nothing. But a machine that
//! has gone back to an image of its memory gives the same name to other bytes, and must not be told that they are stored.

use cairn_core::{Result, ensure, error};
use cairn_ledger::gone_back;
use cairn_store_client::{ShardHeader, messages::Put};
use cairn_store_disk::disks::Purpose;

use super::Store;

impl Store {
    /// Whether the node holds this very shard, whose body ends in `tail`. It fails if the name is taken by another.
    pub(super) async fn holds_already(&self, put: &Put, tail: &[u8], purpose: Purpose) -> Result<bool> {
        let (header, id) = (put.header, put.header.object.id);
        let contradiction = || gone_back(id.writer());
        let Some((disk, held)) = self.disks.locate(id) else {
            // This node may have lost its shard of a committed object, and repair must then rebuild the true one.
            return if self.replica.read().is_kept(header.kind, id) {
                Err(contradiction())
            } else {
                Ok(false)
            };
        };
        // Repair may have come first, in a wider group.
        if (ShardHeader { code: header.code, ..held.header }) != header {
            return Err(contradiction());
        }
        ensure!(!held.rotten, Unavailable, "{header} is here already, but damaged");
        let whole = vec![(held.header, (0..held.header.payload_len()).into())];
        let payload = disk.read(purpose, whole).await.remove(0);
        let body = held.header.frame(&payload.map_err(|cause| error!(Unavailable, "{cause}"))?);
        let is_same = body.get(put.staged as usize..) == Some(tail) && put.has_staged(&body);
        if is_same { Ok(true) } else { Err(contradiction()) }
    }
}
