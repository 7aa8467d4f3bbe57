//! Passing a host's questions on to their servers, over connections that all hosts share.

use std::sync::Arc;

use cairn_core::{NodeId, Principal, Result, ensure};
use cairn_ledger::{Ledger, Node};
use futures::{StreamExt, stream::FuturesUnordered};

use super::IndexServer;
use crate::messages::{MAX_RELAYED, Query, Relay, Relayed};

fn prompt_node(ledger: &Ledger, id: NodeId) -> Option<&Node> {
    ledger.map().node(id).filter(|node| node.up && node.slow.is_none())
}

impl IndexServer {
    pub(super) async fn relay<Q: Query>(
        self: Arc<Self>,
        asker: Principal,
        Relay(queries): Relay<Q>,
    ) -> Result<Vec<Option<Q::Reply>>> {
        ensure!(queries.len() <= MAX_RELAYED, Invalid, "pass on up to {MAX_RELAYED} requests");
        let mut replies: Vec<_> = queries.iter().map(|_| None).collect();
        let (env, calls, mut called) = (&self.segments.env, FuturesUnordered::new(), Vec::new());
        for (at, (server, query)) in queries.into_iter().enumerate() {
            if let Some(endpoint) = prompt_node(&self.replica.read(), server).map(Node::endpoint) {
                calls.push(async move { (at, env.call(&endpoint, &Relayed(asker, query)).await) });
                called.push(server);
            }
        }
        // Once a server is known to be down or slow, the asker sees to the rest itself.
        let failure = self.replica.until(|ledger| called.iter().any(|&id| prompt_node(ledger, id).is_none()));
        let mut calls = std::pin::pin!(calls.take_until(failure));
        while let Some((at, reply)) = calls.next().await {
            replies[at] = reply.ok();
        }
        Ok(replies)
    }
}
