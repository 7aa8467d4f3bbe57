//! What the ledger wants one node to hold.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{GroupId, NodeId, ObjectId, ObjectKind, Position};
use cairn_ledger::{Group, Ledger, Packs, Slot};
use cairn_store_client::ShardHeader;

/// Some milliseconds of work, after which a scan lets other tasks run.
pub const SCANNED_AT_ONCE: usize = 8192;

/// An object that the ledger keeps, or may come to keep, in one of the node's groups.
#[derive(Clone, Copy)]
pub struct Duty {
    pub kind: ObjectKind,
    pub id: ObjectId,
    pub group: GroupId,
}

impl From<ShardHeader> for Duty {
    fn from(header: ShardHeader) -> Self {
        Self { kind: header.kind, id: header.object.id, group: header.object.group }
    }
}

/// A copy as of one position, since a pass can take days and the replica must move on.
pub struct Duties {
    pub position: Position,
    pub packs: Packs,
    /// The node's groups, each with its slot.
    groups: BTreeMap<GroupId, (Group, u8)>,
    /// The groups in which a slot is moving away from the node.
    given: BTreeMap<GroupId, (Group, u8)>,
    /// The node's groups, by how many of their slots the map counts on beyond those that a read takes.
    by_spares: BTreeMap<usize, BTreeSet<GroupId>>,
    listings: Vec<Duty>,
    /// What the node lacks of the objects that weren't committed at that position.
    pub uncommitted: BTreeMap<ObjectId, Duty>,
}

impl Duties {
    pub fn of(ledger: &Ledger, node: NodeId) -> Self {
        let slot = |group: &Group| {
            let slot = group.nodes().position(|member| member == node)?;
            Some((group.id, (group.clone(), slot as u8)))
        };
        let given = |group: &Group| {
            let is_leaving = |slot: &Slot| slot.filling.is_some() && slot.previous.contains(&node);
            Some((group.id, (group.clone(), group.slots.iter().position(is_leaving)? as u8)))
        };
        let (map, mut by_spares) = (ledger.map(), BTreeMap::<_, BTreeSet<_>>::new());
        for group in map.groups.iter().filter(|group| group.nodes().any(|member| member == node)) {
            let is_held = |slot: &&Slot| match slot.filling {
                Some(_) => slot.previous.iter().any(|&giver| map.is_up(giver)),
                None => map.is_up(slot.node),
            };
            let spares = group.slots.iter().filter(is_held).count().saturating_sub(group.data_shards.into());
            by_spares.entry(spares).or_default().insert(group.id);
        }
        Self {
            by_spares,
            given: ledger.map().groups.iter().filter_map(given).collect(),
            position: ledger.position(),
            packs: ledger.packs().clone(),
            groups: ledger.map().groups.iter().filter_map(slot).collect(),
            listings: ledger.kept_listings().map(|(kind, id, group)| Duty { kind, id, group }).collect(),
            uncommitted: BTreeMap::new(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Duty> {
        self.worst_first().flatten()
    }

    /// The objects of the groups that have lost most by the map, then those of the next worst, and so on.
    pub fn worst_first(&self) -> impl Iterator<Item = impl Iterator<Item = Duty>> {
        self.by_spares.values().map(|groups| self.objects_in(move |group| groups.contains(&group)))
    }

    /// The objects of the slots that are moving away. The node doesn't rebuild them, but is counted on to have them.
    pub fn given(&self) -> impl Iterator<Item = Duty> {
        self.objects_in(|group| self.given.contains_key(&group))
    }

    fn objects_in(&self, is_wanted: impl Fn(GroupId) -> bool + Copy) -> impl Iterator<Item = Duty> {
        let packs = self.packs.in_groups(is_wanted);
        let others = self.listings.iter().chain(self.uncommitted.values()).copied();
        let others = others.filter(move |duty| is_wanted(duty.group));
        others.chain(packs.map(|(id, group)| Duty { kind: ObjectKind::Pack, id, group }))
    }

    pub async fn count(&self, mut counts: impl FnMut(Duty) -> bool) -> u64 {
        let mut count = 0;
        for (index, duty) in self.iter().enumerate() {
            count += u64::from(counts(duty));
            if index % SCANNED_AT_ONCE == 0 {
                tokio::task::yield_now().await;
            }
        }
        count
    }

    /// Adds those of `objects` that lie in the node's groups or in slots that it is giving away, and that are no duty yet.
    pub fn add_uncommitted(&mut self, objects: impl Iterator<Item = Duty>) {
        let is_new = |duty: &Duty| {
            (self.groups.contains_key(&duty.group) || self.given.contains_key(&duty.group))
                && !self.packs.is_live(duty.id)
        };
        self.uncommitted.extend(objects.filter(is_new).map(|duty| (duty.id, duty)));
        for listing in &self.listings {
            self.uncommitted.remove(&listing.id);
        }
    }

    pub fn slot(&self, duty: Duty) -> (&Group, u8) {
        let (group, slot) = self.groups.get(&duty.group).unwrap_or_else(|| &self.given[&duty.group]);
        (group, *slot)
    }

    /// Whether the object's slot has moved here, and isn't filled yet.
    pub fn is_moving(&self, duty: Duty) -> bool {
        let (group, slot) = self.slot(duty);
        group.slots[usize::from(slot)].filling.is_some()
    }

    pub fn is_filling(&self) -> bool {
        self.groups.values().any(|(group, slot)| group.slots[usize::from(*slot)].filling.is_some())
    }
}
