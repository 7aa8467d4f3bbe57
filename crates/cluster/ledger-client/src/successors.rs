//! A host's own guard against a ledger that has been replaced.

use std::time::Duration;

use cairn_core::{Result, error};
use cairn_ledger::{ClusterMap, Node, successors::WhichPredecessors};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout, timeout_at};

use crate::LedgerClient;

/// How long the question stays open that a backup asks as it begins.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long [many](are_many_down) nodes have to answer before a backup commits.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

impl LedgerClient {
    /// Begins to ask whether the ledger has been replaced, while the caller goes on.
    pub(crate) fn begin_to_look_for_successor(&self) {
        let map = self.known_map().unwrap_or_default();
        *self.began_to_look.lock() = are_many_down(&map).then(Instant::now);
        if down_nodes(&map).next().is_some() {
            let client = self.clone();
            self.env().spawn(async move { timeout(PATIENCE, client.look_for_successor()).await }).detach();
        }
    }

    /// Fails in place of `commit` if a node has told of a successor, or does so meanwhile.
    pub(crate) async fn unless_replaced<T>(&self, commit: impl Future<Output = Result<T>>) -> Result<T> {
        if self.known_map().is_some_and(|map| are_many_down(&map)) {
            let began = self.began_to_look.lock().unwrap_or_else(Instant::now);
            let _ = timeout_at(began + LEAST_PATIENCE, self.look_for_successor()).await;
        }
        let node = tokio::select! {
            biased;
            Some(node) = self.look_for_successor() => node,
            outcome = commit => return outcome,
        };
        // The next command begins there.
        self.note_answer(Some(node.endpoint()));
        Err(error!(
            Denied,
            "the nodes that took this backup have a ledger that `cairn recover` has replaced, as node {} knows, so it \
             was not saved; run it again, and have the admin see `cairn recover --help`",
            node.spec.name
        ))
    }

    /// To the old ledger, the nodes that have moved to a successor are down. So those are the ones to ask.
    async fn look_for_successor(&self) -> Option<Node> {
        if let Some(node) = self.knows_successor.get() {
            return Some(node.clone());
        }
        let map = self.known_map().unwrap_or_default();
        let ask = async |node: &Node| {
            let replaced = self.env().call(&node.endpoint(), &WhichPredecessors).await.ok()?;
            replaced.contains(&map.ledger).then(|| node.clone())
        };
        let mut answers = FuturesUnordered::from_iter(down_nodes(&map).map(ask));
        while let Some(answer) = answers.next().await {
            if let Some(node) = answer {
                return Some(self.knows_successor.get_or_init(|| node).clone());
            }
        }
        None
    }
}

fn down_nodes(map: &ClusterMap) -> impl Iterator<Item = &Node> {
    map.members().chain(map.gone()).filter(|node| !node.up)
}

/// A quarter or more. Fewer could have a successor only if the admin had declared three quarters of the nodes gone while they ran.
fn are_many_down(map: &ClusterMap) -> bool {
    down_nodes(map).count() * 4 >= map.members().count()
}
