//! Giving up on a node that stays down. Its slots go to other nodes, which then repair them.

use std::{collections::BTreeMap, sync::Arc};

use cairn_core::NodeId;
use cairn_ledger::Command;
use tokio::time::sleep;

use super::Store;

/// How often in [`super::Options::evacuate_after`] to look at the nodes.
const LOOKS: u32 = 10;

impl Store {
    /// Every node keeps count, so that a change of leader doesn't start the wait again.
    pub(super) async fn evacuate(self: Arc<Self>) {
        let mut times_down: BTreeMap<NodeId, u32> = BTreeMap::new();
        loop {
            sleep(self.options.evacuate_after / LOOKS).await;
            times_down = {
                let ledger = self.replica.read();
                let has_slot =
                    |node| ledger.map().groups.iter().any(|group| group.nodes().any(|n| n == node));
                let down = ledger.map().members().filter(|node| !node.up && has_slot(node.id));
                down.map(|node| (node.id, times_down.get(&node.id).map_or(0, |times| times + 1))).collect()
            };
            // Slots that have nowhere to go are tried again, in case a node has been added.
            for (&node, _) in
                times_down.iter().filter(|(_, times)| **times >= LOOKS && self.replica.is_leader())
            {
                match self.ledger.submit(Command::Evacuate(node)).await {
                    Ok(_) => {
                        tracing::warn!(%node, "a node stays down, so its shards are rebuilt on any that are free")
                    }
                    Err(error) => {
                        tracing::warn!(%error, %node, "can't move the slots of a node that stays down")
                    }
                }
            }
        }
    }
}
