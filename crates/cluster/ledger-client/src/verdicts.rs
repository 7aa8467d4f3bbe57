//! Hearing of a verdict while a request is under way.

use std::{future::pending, time::Duration};

use cairn_core::NodeId;
use tokio::time::{sleep, timeout};

use crate::LedgerClient;
use cairn_ledger::{ClusterMap, messages::AwaitVerdict};

/// Most requests are answered within this time, and then cost the leader nothing.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const PAUSE: Duration = Duration::from_millis(50);
/// A process asks the leader this often while its requests are late.
const LISTEN_FOR: Duration = Duration::from_secs(5);
/// A node that is marked down may still serve, and then answers within this time.
const DOWN_PATIENCE: Duration = Duration::from_secs(6);

impl LedgerClient {
    /// Waits until a call to this node isn't worth waiting for. A node whose disk hangs keeps its connections alive.
    pub async fn until_down(&self, node: NodeId) {
        sleep(DOWN_PATIENCE).await;
        while self.known_map().is_none_or(|map| map.node(node).is_some_and(|node| node.up)) {
            sleep(FIRST_PAUSE).await;
        }
    }

    /// Waits until one of `nodes` is found slow or down, and returns it. What `map` shows already doesn't count, since the
    /// caller chose such nodes for want of others. On a full network, the leader misses a silent node long before the transport does.
    pub async fn until_verdict(&self, map: &ClusterMap, nodes: impl IntoIterator<Item = NodeId>) -> NodeId {
        let watched = Vec::from_iter(nodes.into_iter().filter(|&node| map.is_up(node)));
        if watched.is_empty() {
            return pending().await;
        }
        sleep(FIRST_PAUSE).await;
        loop {
            if let Some(newest) = self.known_map() {
                let has_verdict = |node| !newest.is_up(node) || newest.is_slow(node) && !map.is_slow(node);
                if let Some(node) = watched.iter().copied().find(|&node| has_verdict(node)) {
                    return node;
                }
                self.listen(&newest);
            }
            sleep(PAUSE).await;
        }
    }

    /// Has the map fetched as soon as a node is found slow. A lease's heartbeats do so too, but up to a second later.
    fn listen(&self, map: &ClusterMap) {
        let (Ok(turn), Some(leader)) = (self.listening.clone().try_lock_owned(), self.known_leader()) else {
            return;
        };
        let (ledger, request) = (self.clone(), AwaitVerdict(map.slow_nodes().collect()));
        let listening = async move {
            let _turn = turn;
            match ledger.env().call(&leader, &request).await {
                Ok(()) => drop(ledger.refresh_map().await),
                // It is gone, or of a release that has no verdicts.
                Err(_) => pending().await,
            }
        };
        self.env().spawn(timeout(LISTEN_FOR, listening)).detach();
    }
}
