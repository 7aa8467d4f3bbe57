//! Hosts whose memory fails after they have computed parity, and before they compute checksums.

use std::sync::Arc;

use bytes::Bytes;
use cairn_core::{ObjectKind, Principal, Result};
use cairn_env::{Handler, Payload, Rpc, wire};
use cairn_store_client::messages::Put;
use futures::future::BoxFuture;
use parking_lot::Mutex;

/// The slot whose shards are wrong in the packs that hosts write now, if any.
pub(crate) type WrongSlot = Arc<Mutex<Option<u8>>>;

/// Stands before a node, and spoils the shards on their way in.
pub(crate) struct Miscoding {
    pub node: Arc<dyn Handler>,
    pub slot: WrongSlot,
}

impl Handler for Miscoding {
    fn handle(
        &self,
        peer: Principal,
        method: &str,
        mut request: Payload,
    ) -> BoxFuture<'static, Result<Payload>> {
        if let Some(slot) = *self.slot.lock()
            && matches!(peer, Principal::Host { .. })
            && method == Put::METHOD
            && let Ok(Put { header, staged: 0, .. }) = wire::decode(&request.head, method)
            && (header.kind, header.slot) == (ObjectKind::Pack, slot)
            // A small pack of trees has no parity.
            && !(header.is_closed && header.code.data == 1)
        {
            let payload = header.unframe(request.bulk.to_vec(), &(0..header.payload_len()));
            let wrong: Bytes =
                payload.expect("hosts send sound checksums").iter().map(|byte| byte ^ 1).collect();
            request.bulk = header.frame(&wrong);
        }
        self.node.handle(peer, method, request)
    }
}
