//! How much memory requests and replies may hold on a server. A request is read, and a large reply is made, only once
//! it has its share. So a busy server slows its callers and refuses nobody.
//!
//! Each kind of peer, each direction and each lane has a pool of its own. A shard's handler may wait for Raft, and so
//! Raft must never wait for the memory that shards hold. Connections whose bytes trickle have pools of their own too,
//! since they hold memory for longest. Each connection has one place in a pool's queue, so they take turns.
//! A request that has stopped arriving is parked in one more pool, and keeps only what it has filled.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::Principal;
use cairn_env::Payload;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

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

/// A frame trickles if it takes longer than this to cross the link.
pub(crate) const PROMPT_FRAME: Duration = Duration::from_secs(1);
/// Room for 256 shards of 1 MiB, which keeps a disk busy, and for four of the largest requests.
const POOL_BYTES: usize = 4 * Payload::MAX_BYTES;
/// Room for 512 of the largest small replies.
const SMALL_REPLIES_BYTES: usize = 32 << 20;
/// What waits for slow links need not keep the disks busy.
const TRICKLING_REPLIES_BYTES: usize = 2 * Payload::MAX_BYTES;
/// One connection's share of a pool. A larger frame takes all of it, and so runs alone.
const CONNECTION_BYTES: usize = 32 << 20;
const CONNECTION_REPLY_BYTES: usize = 16 << 20;
/// What a request's task and bookkeeping cost. It also caps a connection at 8,192 calls.
const OVERHEAD_BYTES: usize = 4 << 10;
/// A stranger only ever sends a token.
const STRANGER_REQUEST_BYTES: usize = 1 << 10;
const STRANGER_POOL_BYTES: usize = 1 << 20;

#[derive(Clone)]
struct Pool {
    free: Arc<Semaphore>,
    bytes: usize,
}

impl Pool {
    fn new(bytes: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(bytes)), bytes }
    }

    async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let taking = self.free.clone().acquire_many_owned(bytes.min(self.bytes) as u32);
        taking.await.expect("a pool is never closed")
    }
}

/// The pools of one kind of peer, in one direction.
#[derive(Clone)]
struct Pools {
    small: Pool,
    prompt: Pool,
    trickling: Pool,
    parked: Pool,
}

impl Pools {
    fn new(bytes: [usize; 3]) -> Self {
        let [small, prompt, trickling] = bytes.map(Pool::new);
        Self { small, parked: Pool::new(prompt.bytes), prompt, trickling }
    }
}

/// For each kind of peer, the pools of requests and those of replies.
pub(crate) struct ServerBudget {
    trusted: [Pools; 2],
    hosts: [Pools; 2],
    strangers: [Pools; 2],
}

impl ServerBudget {
    pub fn new() -> Self {
        let members =
            || [[POOL_BYTES; 3], [SMALL_REPLIES_BYTES, POOL_BYTES, TRICKLING_REPLIES_BYTES]].map(Pools::new);
        Self {
            trusted: members(),
            hosts: members(),
            strangers: [[STRANGER_POOL_BYTES; 3]; 2].map(Pools::new),
        }
    }

    pub fn for_peer(&self, peer: Principal) -> ConnectionBudget {
        let (pools, largest_request_bytes, share_bytes) = match peer {
            Principal::Admin | Principal::Node(_) => (&self.trusted, Payload::MAX_BYTES, CONNECTION_BYTES),
            Principal::Host { .. } | Principal::Operator { .. } => {
                (&self.hosts, Payload::MAX_BYTES, CONNECTION_BYTES)
            }
            Principal::Stranger => (&self.strangers, STRANGER_REQUEST_BYTES, OVERHEAD_BYTES),
        };
        let [requests, replies] = pools.clone();
        ConnectionBudget {
            requests: Flow::new(requests, share_bytes),
            replies: Arc::new(Flow::new(replies, CONNECTION_REPLY_BYTES)),
            largest_request_bytes,
        }
    }
}

pub(crate) struct ConnectionBudget {
    pub requests: Flow,
    pub replies: Arc<Flow>,
    pub largest_request_bytes: usize,
}

/// One direction of one connection.
pub(crate) struct Flow {
    pub opened: std::time::Instant,
    pools: Pools,
    share: Pool,
    /// Its last large frame trickled.
    trickles: AtomicBool,
    /// For each lane, held while waiting for a pool.
    turns: [Mutex<()>; 2],
}

/// Memory set aside for one frame, until this is dropped.
pub(crate) struct Reservation {
    _share: OwnedSemaphorePermit,
    pool: OwnedSemaphorePermit,
    lane: Lane,
    is_prompt: bool,
}

impl Reservation {
    /// Whether it is in the pool that trickling frames must leave.
    pub fn is_prompt(&self) -> bool {
        self.is_prompt
    }
}

impl Flow {
    fn new(pools: Pools, share_bytes: usize) -> Self {
        Self {
            opened: std::time::Instant::now(),
            pools,
            share: Pool::new(share_bytes),
            trickles: false.into(),
            turns: Default::default(),
        }
    }

    /// Waits for room.
    pub async fn reserve(&self, lane: Lane, bytes: usize) -> Reservation {
        let cost = bytes + OVERHEAD_BYTES;
        let _share = self.share.take(cost).await;
        let _turn = self.turns[lane as usize].lock().await;
        let (pool, is_prompt) = match lane {
            Lane::Control => (&self.pools.small, false),
            Lane::Bulk if self.trickles.load(Relaxed) => (&self.pools.trickling, false),
            Lane::Bulk => (&self.pools.prompt, true),
        };
        Reservation { _share, pool: pool.take(cost).await, lane, is_prompt }
    }

    /// Moves a frame that has turned out to trickle among the others that do. While it waits for room there, it
    /// keeps only what it has filled.
    pub async fn demote(&self, reservation: &mut Reservation, filled_bytes: usize) {
        let cost = reservation.pool.num_permits();
        drop(reservation.pool.split(cost.saturating_sub(filled_bytes)));
        (reservation.pool, reservation.is_prompt) = (self.pools.trickling.take(cost).await, false);
    }

    /// Gives a frame's room to others, and returns how much that was. `None` if too much is parked already.
    pub fn park(&self, reservation: &mut Reservation, filled_bytes: usize) -> Option<usize> {
        let parked = self.pools.parked.free.clone().try_acquire_many_owned(filled_bytes as u32).ok()?;
        Some(std::mem::replace(&mut reservation.pool, parked).num_permits())
    }

    /// Waits for the room that a parked frame gave back.
    pub async fn unpark(&self, reservation: &mut Reservation, cost: usize) {
        let pool = if reservation.lane == Lane::Bulk { &self.pools.trickling } else { &self.pools.small };
        (reservation.pool, reservation.is_prompt) = (pool.take(cost).await, false);
    }

    /// Notes how long a frame took to cross the link, which decides the pool of the next.
    pub fn note_crossed(&self, reservation: &Reservation, took: Duration) {
        if reservation.lane == Lane::Bulk {
            self.trickles.store(took > PROMPT_FRAME, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::HostId;
    use futures::FutureExt;

    use super::*;

    const SHARD_BYTES: usize = (8 << 20) - OVERHEAD_BYTES;

    #[test]
    fn trickling_frames_fill_only_their_own_pool_in_either_direction() {
        let server = ServerBudget::new();
        let connect = || server.for_peer(Principal::Host { id: HostId(1), credential: 1 });
        let reserve = |flow: &Flow| flow.reserve(Lane::Bulk, SHARD_BYTES).now_or_never();
        let (mut requests, mut replies, mut demoted) = (Vec::new(), Vec::new(), 0);
        for slow in (0..300).map(|_| connect()) {
            let mut request = reserve(&slow.requests).expect("the frames before it have made way");
            demoted += slow.requests.demote(&mut request, 64 << 10).now_or_never().into_iter().count();
            requests.push(request);
            slow.replies.note_crossed(&reserve(&slow.replies).unwrap(), 2 * PROMPT_FRAME);
            replies.extend(reserve(&slow.replies));
        }
        assert_eq!((demoted, replies.len()), (32, 16));
        let fast = connect();
        assert!(reserve(&fast.requests).is_some() && reserve(&fast.replies).is_some());
    }
}
