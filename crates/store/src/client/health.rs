//! What a reader has learned about the nodes.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::NodeId;
use cairn_ledger::ClusterMap;
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long reads go round a node that failed or lagged. Trying it again costs one hedge.
const SUSPICION: Duration = Duration::from_secs(5);
/// Ordinary seeks and scheduling stay below this.
const SHORTEST_HEDGE: Duration = Duration::from_millis(100);
/// Allows for a piece to arrive at 20 MB a second.
const NANOS_PER_BYTE: u64 = 50;

#[derive(Default)]
pub struct Health(Mutex<Known>);

#[derive(Default)]
struct Known {
    suspects: BTreeMap<NodeId, Instant>,
    usual_latency: Duration,
}

impl Health {
    pub fn is_suspect(&self, map: &ClusterMap, node: NodeId) -> bool {
        !map.node(node).is_some_and(|node| node.up)
            || self.0.lock().suspects.get(&node).is_some_and(|since| since.elapsed() < SUSPICION)
    }

    pub fn suspect(&self, node: NodeId) {
        self.0.lock().suspects.insert(node, Instant::now());
    }

    pub fn note_latency(&self, latency: Duration) {
        let usual = &mut self.0.lock().usual_latency;
        *usual = (*usual * 7 + latency) / 8;
    }

    /// How long to wait for a piece before asking others too. It follows the usual latency, so that a busy
    /// cluster isn't given yet more to do.
    pub fn hedge_after(&self, bytes: usize) -> Duration {
        SHORTEST_HEDGE + 4 * self.0.lock().usual_latency + Duration::from_nanos(bytes as u64 * NANOS_PER_BYTE)
    }
}
