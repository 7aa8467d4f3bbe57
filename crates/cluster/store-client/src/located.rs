//! Where an object lies.

use cairn_core::{NodeId, ObjectRef};
use cairn_ledger::{ClusterMap, Group};

/// An object, and its group according to one version of the map.
#[derive(Clone, Copy)]
pub struct Located<'a> {
    pub map: &'a ClusterMap,
    pub group: &'a Group,
    pub object: ObjectRef,
}

impl<'a> Located<'a> {
    pub fn new(map: &'a ClusterMap, object: ObjectRef) -> Self {
        Self { map, group: map.group(object.group).expect("groups are never removed"), object }
    }

    /// The slot's holders, less one that is still filling it and so may well lack the shard.
    pub fn likely_holders(&self, slot: u8) -> impl Iterator<Item = NodeId> {
        let slot = &self.group.slots[usize::from(slot)];
        slot.holders().skip(slot.filling.is_some().into())
    }

    pub fn likeliest_holder(&self, slot: u8) -> NodeId {
        self.likely_holders(slot).next().unwrap_or(self.group.slots[usize::from(slot)].node)
    }

    /// Whether a node that may hold the slot is up.
    pub fn is_up(&self, slot: u8) -> bool {
        self.group.slots[usize::from(slot)].holders().any(|node| self.map.is_up(node))
    }
}
