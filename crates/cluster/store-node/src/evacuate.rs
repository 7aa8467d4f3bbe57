//! Giving up on a node that stays down, or whose disks have failed. Its slots go to other nodes, which then repair them.

use std::{collections::BTreeMap, sync::Arc};

use cairn_core::NodeId;
use cairn_ledger::Command;
use tokio::time::sleep;

use super::Store;

/// How often in [`super::Options::evacuate_after`] to look at the nodes.
const LOOKS: u32 = 10;
/// A node whose disks have failed isn't merely rebooting, so it is given up this many times as soon.
const FAILED_HASTE: u32 = 60;

impl Store {
    /// The node asks for this itself, since the ledger doesn't know a failed node from one that is down.
    pub(super) async fn evacuate_if_failed(self: Arc<Self>) {
        let (node, mut looks) = (self.replica.node(), 0);
        let pause = self.options.evacuate_after / LOOKS / FAILED_HASTE;
        let has_failed = || self.disks.has_failed_outright();
        // After a reboot its disks may just be slow to appear, so it gets as long as a node that is down.
        while has_failed() {
            sleep(pause).await;
        }
        loop {
            sleep(pause).await;
            looks = if has_failed() { looks + 1 } else { 0 };
            // It asks again, ever more rarely, in case a node that can take its slots has been added.
            if looks % LOOKS == 0
                && (looks / LOOKS).is_power_of_two()
                && let Err(error) = self.ledger.submit(Command::Evacuate(node)).await
            {
                tracing::warn!(%error, "can't hand over the slots of this failed node");
            }
        }
    }

    /// Every node keeps count, so that a change of leader doesn't start the wait again. The ledger's count also outlasts restarts,
    /// but lacks the nodes that went down below level 6 or before a recovery.
    pub(super) async fn evacuate(self: Arc<Self>) {
        let mut times_down: BTreeMap<NodeId, u32> = BTreeMap::new();
        loop {
            sleep(self.options.evacuate_after / LOOKS).await;
            times_down = {
                let ledger = self.replica.read();
                let has_slot =
                    |node| ledger.map().groups.iter().any(|group| group.nodes().any(|n| n == node));
                // A site's shards would fill the others, and all cross the link again on its return. That is for the admin to decide.
                let away = ledger.map().sites_away();
                let down = ledger
                    .map()
                    .members()
                    .filter(|node| !node.up && !away.contains(node.spec.rack()) && has_slot(node.id));
                down.map(|node| (node.id, times_down.get(&node.id).map_or(0, |times| times + 1))).collect()
            };
            let (time_down, patience) =
                (|node| self.replica.read().time_down(node), self.options.evacuate_after);
            if self.replica.is_leader()
                && times_down.keys().filter_map(|&node| time_down(node)).any(|time| time < patience)
            {
                // Only commits advance the ledger's age, and this one does nothing else.
                let _ = self.ledger.submit(Command::MarkFound(Vec::new())).await;
            }
            // Slots that have nowhere to go are tried again, in case a node has been added.
            for (&node, _) in times_down.iter().filter(|&(&node, &times)| {
                (times >= LOOKS || time_down(node) >= Some(patience))
                    && self.replica.is_leader()
                    && !self.replica.read().map().is_up(node)
            }) {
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
