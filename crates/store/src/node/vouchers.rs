//! Which hosts have read a stored chunk and found it right. Once enough have, others needn't read it.

use std::{collections::BTreeMap, mem::take, sync::Arc};

use cairn_core::{HostId, ObjectId, Principal, Result};
use parking_lot::Mutex;

use super::Store;
use crate::messages::Vouch;

/// This many hostile hosts could spoil another's backup.
const ENOUGH_HOSTS: usize = 3;
const GENERATION_CHUNKS: usize = 500_000;

/// By chunk id, pack, offset and length. The young generation is first.
type Generations = [BTreeMap<([u8; 16], ObjectId, u32, u32), Vec<HostId>>; 2];

#[derive(Default)]
pub struct Vouchers(Mutex<Generations>);

impl Store {
    pub(super) async fn vouch(self: Arc<Self>, peer: Principal, request: Vouch) -> Result<Vec<bool>> {
        self.admit(peer)?;
        let [young, old] = &mut *self.vouchers.0.lock();
        let answer = |(id, offset, len)| {
            if young.len() >= GENERATION_CHUNKS {
                *old = take(young);
            }
            let key = (id, request.pack, offset, len);
            let hosts = young.entry(key).or_insert_with(|| old.remove(&key).unwrap_or_default());
            if let Principal::Host { id, .. } = peer
                && request.has_read
                && hosts.len() < ENOUGH_HOSTS
                && !hosts.contains(&id)
            {
                hosts.push(id);
            }
            hosts.len() >= ENOUGH_HOSTS
        };
        Ok(request.chunks.iter().copied().map(answer).collect())
    }
}
