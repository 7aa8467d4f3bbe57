use std::sync::Arc;

use cairn_env::{Endpoint, Env};
use cairn_index::IndexClient;
use cairn_ledger_client::LedgerClient;
use cairn_store_client::Objects;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::turn::KeptPlace;

/// A handle on each of a cluster's three services. Cheap to clone.
#[derive(Clone)]
pub struct Cluster {
    pub env: Env,
    pub ledger: LedgerClient,
    pub objects: Objects,
    pub index: IndexClient,
    /// How many backups are ahead of this process's. It is sent each time that the backup is told to wait for its turn.
    pub queued_behind: watch::Sender<u64>,
    /// See [`Self::keep_place`].
    pub kept_place: Arc<Mutex<Option<KeptPlace>>>,
}

impl Cluster {
    /// Makes no call yet.
    pub fn connect(env: Env, seeds: Vec<Endpoint>) -> Self {
        Self::over(LedgerClient::new(env, seeds))
    }

    pub fn over(ledger: LedgerClient) -> Self {
        let env = ledger.env().clone();
        Self {
            objects: Objects::new(env.clone(), ledger.clone()),
            index: IndexClient::new(env.clone(), ledger.clone()),
            queued_behind: watch::Sender::default(),
            kept_place: Arc::default(),
            env,
            ledger,
        }
    }
}
