//! Nodes of unequal size. The small ones fill, so the planner moves their slots in the middle of the storm.

use cairn_core::NodeId;
use cairn_ledger::messages::Status;
use cairn_ledger_policy::{Assess, balance::Plan};
use cairn_world::Dice;

use super::{Run, Scenario};

const MIB: u64 = 1 << 20;
/// A run stores a few MiB, so it fills these or comes near.
const SMALL: [u64; 3] = [MIB / 2, MIB, 4 * MIB];
const LARGE: [u64; 3] = [48 * MIB, 128 * MIB, 1024 * MIB];

impl Scenario {
    /// Full redundancy must be able to return, so only the nodes that neither the code nor a rack needs are small.
    pub(super) fn is_small(&self, node: NodeId) -> bool {
        let spare = self.code.width() + 1..=self.nodes;
        self.sizes.is_some() && self.racks == u32::MAX && spare.contains(&(node.0 as usize))
    }

    pub(super) fn capacity_bytes(&self, node: NodeId) -> Option<u64> {
        let dice = Dice::new(self.sizes?.wrapping_add(node.0.into()));
        dice.pick(if self.is_small(node) { SMALL } else { LARGE })
    }
}

impl Run {
    /// The nodes that are giving or taking a slot just now.
    pub(super) fn movers(&self) -> Vec<NodeId> {
        let (ledger, destroyed) = (self.cluster.ledger(), self.destroyed.lock());
        let slots = ledger.map().groups.iter().flat_map(|group| &group.slots);
        let holders = slots.filter(|slot| slot.filling.is_some()).flat_map(|slot| slot.holders());
        holders.filter(|node| !destroyed.contains(node)).collect()
    }

    pub(super) fn count_if_moving(&self, node: NodeId, event: &'static str) {
        if self.movers().contains(&node) {
            self.count(event);
        }
    }

    /// No slot is moving, and the planner would move none.
    pub(super) async fn until_planner_rests(&self) {
        let is_at_rest = |status: Status| {
            status.is_healthy() && Plan::of(&status.map, &status.usage(), |_| true).next_batch().is_empty()
        };
        self.cluster
            .until("the planner is at rest", async || self.status().await.is_some_and(is_at_rest))
            .await;
    }
}
