//! Fetching the map, once at a time for all who want it.
//!
//! When a node falls silent, each of a host's requests looks for a newer map. If each asked for itself, the hosts would
//! hold up the leader until it is deposed, and then the next one.

use std::sync::Arc;

use cairn_core::Result;
use cairn_env::Task;
use cairn_ledger::ClusterMap;
use futures::{FutureExt, future::WeakShared};
use parking_lot::Mutex;

use crate::LedgerClient;

type Fetch = Task<Result<Arc<ClusterMap>>>;

#[derive(Default)]
pub(crate) struct Fetches {
    /// Held by the fetch that is under way.
    turn: tokio::sync::Mutex<()>,
    /// The one that hasn't begun. It ends when nobody waits for it.
    next: Mutex<Option<WeakShared<Fetch>>>,
}

impl LedgerClient {
    /// A map that the leader had after this call began.
    pub async fn refresh_map(&self) -> Result<Arc<ClusterMap>> {
        let fetch = {
            let mut next = self.fetches.next.lock();
            next.as_ref().and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let fetch = self.env().spawn(self.clone().fetch_in_turn()).shared();
                *next = fetch.downgrade();
                fetch
            })
        };
        fetch.await
    }

    async fn fetch_in_turn(self) -> Result<Arc<ClusterMap>> {
        let _turn = self.fetches.turn.lock().await;
        self.fetches.next.lock().take();
        self.fetch_map().await
    }
}
