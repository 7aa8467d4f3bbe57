//! How much memory requests may hold on a server. A request is read only once it has its share, so a busy
//! server slows its callers through TCP and refuses nobody.
//!
//! Each kind of peer and each lane has a pool of its own. A shard's handler may wait for Raft, and so Raft
//! must never wait for the memory that shards hold.

use std::sync::Arc;

use cairn_core::Principal;
use cairn_env::Payload;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Which kind of connection a call takes, so that small calls never queue behind shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Lane {
    Control,
    Bulk,
}

impl Lane {
    /// Anything smaller delays other calls by less than a second handshake would.
    const BULK_FROM_BYTES: usize = 64 << 10;

    pub fn of(bulk_bytes: usize) -> Self {
        if bulk_bytes >= Self::BULK_FROM_BYTES { Self::Bulk } else { Self::Control }
    }
}

/// Room for 256 shards of 1 MiB, which keeps a disk busy, and for four of the largest requests.
const POOL_BYTES: usize = 4 * Payload::MAX_BYTES;
/// One connection's share of a pool. A larger request takes all of it, and so runs alone.
const CONNECTION_BYTES: usize = 32 << 20;
/// What a request's task and bookkeeping cost. It also caps a connection at 8,192 calls.
const OVERHEAD_BYTES: usize = 4 << 10;
/// A stranger only ever sends a token.
const STRANGER_REQUEST_BYTES: usize = 1 << 10;
const STRANGER_POOL_BYTES: usize = 1 << 20;

/// A pool for each lane.
type Pools = [Arc<Semaphore>; 2];

pub(crate) struct ServerBudget {
    trusted: Pools,
    hosts: Pools,
    strangers: Pools,
}

impl ServerBudget {
    pub fn new() -> Self {
        let pools = |bytes| [(); 2].map(|()| Arc::new(Semaphore::new(bytes)));
        Self { trusted: pools(POOL_BYTES), hosts: pools(POOL_BYTES), strangers: pools(STRANGER_POOL_BYTES) }
    }

    pub fn for_peer(&self, peer: Principal) -> ConnectionBudget {
        let (pools, request_bytes, share_bytes) = match peer {
            Principal::Admin | Principal::Node(_) => (&self.trusted, Payload::MAX_BYTES, CONNECTION_BYTES),
            Principal::Host { .. } => (&self.hosts, Payload::MAX_BYTES, CONNECTION_BYTES),
            Principal::Stranger => (&self.strangers, STRANGER_REQUEST_BYTES, OVERHEAD_BYTES),
        };
        let share = Arc::new(Semaphore::new(share_bytes));
        ConnectionBudget { pools: pools.clone(), share, share_bytes, request_bytes }
    }
}

pub(crate) struct ConnectionBudget {
    pools: Pools,
    share: Arc<Semaphore>,
    share_bytes: usize,
    request_bytes: usize,
}

/// Memory set aside for one request, until this is dropped.
pub(crate) struct Reservation {
    _share: OwnedSemaphorePermit,
    _pool: OwnedSemaphorePermit,
}

impl ConnectionBudget {
    /// Waits for room. `None` if this peer may not send so much.
    pub async fn reserve(&self, lane: Lane, bytes: usize) -> Option<Reservation> {
        if bytes > self.request_bytes {
            return None;
        }
        let cost = bytes + OVERHEAD_BYTES;
        Some(Reservation {
            _share: self.share.clone().acquire_many_owned(cost.min(self.share_bytes) as u32).await.ok()?,
            _pool: self.pools[lane as usize].clone().acquire_many_owned(cost as u32).await.ok()?,
        })
    }
}
