use cairn_env::{Endpoint, Env};
use cairn_index::IndexClient;
use cairn_ledger::LedgerClient;
use cairn_store::Objects;

/// A handle on each of a cluster's three services. Cheap to clone.
#[derive(Clone)]
pub struct Cluster {
    pub env: Env,
    pub ledger: LedgerClient,
    pub objects: Objects,
    pub index: IndexClient,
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
            env,
            ledger,
        }
    }
}
