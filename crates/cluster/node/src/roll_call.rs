//! Finding out which nodes run, without a leader: for `cairn status`, and for a node that may be a clone.

use std::{future::ready, sync::Arc, time::Duration};

use cairn_env::{Endpoint, Env, Router, rpc};
use cairn_ledger::{ClusterMap, Node, Replica};
use cairn_ledger_client::LedgerClient;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

/// A node that takes longer to say that it runs is as good as down.
const PATIENCE: Duration = Duration::from_secs(3);

/// Answered with a number that the node's process drew at its start.
#[derive(Serialize, Deserialize)]
struct WhoRuns;
rpc!(WhoRuns, "node.who_runs", Members, u64);

/// Answered with the map of the node's replica, however far behind that is.
#[derive(Serialize, Deserialize)]
struct GetOwnMap;
rpc!(GetOwnMap, "node.own_map", Members, ClusterMap);

pub struct RollCall {
    process: u64,
    replica: Replica,
}

impl RollCall {
    pub(crate) fn serve(env: &Env, replica: Replica, router: &mut Router) -> Arc<Self> {
        let this = Arc::new(Self { process: env.random(), replica });
        router.on(&this, |this, _, WhoRuns| ready(Ok(this.process)));
        router.on(&this, |this, _, GetOwnMap| ready(Ok(this.replica.read().map().clone())));
        this
    }

    /// Whether another process answers there. One process may have several addresses.
    pub(crate) async fn finds_other_at(&self, env: &Env, endpoint: &Endpoint) -> bool {
        ask(env, endpoint).await.is_some_and(|process| process != self.process)
    }

    /// The members that don't answer, by the newest map that any node can give. `None` if none gives one.
    pub async fn silent_members(ledger: &LedgerClient) -> Option<Vec<Node>> {
        let env = ledger.env();
        let map_of = async |seed| timeout(PATIENCE, env.call(&seed, &GetOwnMap)).await.ok()?.ok();
        let maps = join_all(ledger.seeds().into_iter().map(map_of)).await;
        // A node that has restarted, and has heard from no leader since, may have an empty one.
        let map = maps
            .into_iter()
            .flatten()
            .filter(|map| map.members().next().is_some())
            .max_by_key(|map| map.version)?;
        let answers = join_all(map.members().map(async |node| ask(env, &node.endpoint()).await)).await;
        Some(
            map.members()
                .zip(answers)
                .filter(|(_, answer)| answer.is_none())
                .map(|(node, _)| node.clone())
                .collect(),
        )
    }
}

/// `None` if no node answers.
async fn ask(env: &Env, endpoint: &Endpoint) -> Option<u64> {
    timeout(PATIENCE, env.call(endpoint, &WhoRuns)).await.ok()?.ok()
}
