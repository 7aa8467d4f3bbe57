//! What the two ends of a moving slot ask each other (rule 23).

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{NodeId, ObjectId};
use cairn_store_client::messages::{Held, MAX_BATCH, Survey};

use super::duties::{Duties, Duty};
use crate::Store;

impl Store {
    /// How many of these objects, which can't be rebuilt, may still have a shard on a node that had their slot.
    ///
    /// That node deletes its shards once this one is filled. An object may only seem lost because disks are away, so a
    /// shard is given up only on the word of a node that has all its disks, or of the admin who has given the node up.
    pub(super) async fn count_left_behind(
        &self,
        duties: &Duties,
        lacking: impl Iterator<Item = Duty>,
    ) -> u64 {
        let mut left = BTreeSet::new();
        for (giver, objects) in self.by_other_holder(duties, lacking.filter(|&duty| duties.is_moving(duty))) {
            for page in objects.chunks(MAX_BATCH) {
                let answer = self.ask_holder(giver, page, true).await;
                let may_have = |at: usize| answer.as_ref().is_none_or(|held| held[at].is_some());
                left.extend(page.iter().enumerate().filter(|(at, _)| may_have(*at)).map(|(_, id)| *id));
            }
        }
        left.len() as u64
    }

    /// How many shards of the slots that are moving away from this node are sound neither here nor on their new nodes.
    /// Such a slot counts only while there are none.
    pub(super) async fn count_unhanded(&self, duties: &Duties) -> u64 {
        let is_lacking = |&duty: &Duty| !self.holds(duties, duty) && !duties.packs.lost().contains(&duty.id);
        let mut unhanded: BTreeMap<_, _> = duties.given().filter(is_lacking).map(|it| (it.id, it)).collect();
        for (holder, objects) in self.by_other_holder(duties, unhanded.values().copied()) {
            for page in objects.chunks(MAX_BATCH) {
                let held = self.ask_holder(holder, page, false).await.into_iter().flatten().flatten();
                for sound in held.filter(|held| !held.rotten) {
                    unhanded.remove(&sound.header.object.id);
                }
            }
        }
        unhanded.values().filter(|duty| !self.replica.read().is_garbage(duty.kind, duty.id)).count() as u64
    }

    /// The objects, under each other node that holds their slot and isn't given up.
    fn by_other_holder(
        &self,
        duties: &Duties,
        objects: impl Iterator<Item = Duty>,
    ) -> BTreeMap<NodeId, Vec<ObjectId>> {
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for duty in objects {
            let (group, slot) = duties.slot(duty);
            for holder in group.slots[usize::from(slot)].holders() {
                by_holder.entry(holder).or_default().push(duty.id);
            }
        }
        let ledger = self.replica.read();
        by_holder.retain(|&holder, _| holder != self.replica.node() && !ledger.map().is_gone(holder));
        by_holder
    }

    /// `None` if it doesn't say.
    async fn ask_holder(&self, id: NodeId, page: &[ObjectId], is_final: bool) -> Option<Vec<Option<Held>>> {
        let node = self.replica.read().map().node(id).filter(|node| node.up)?.clone();
        let survey = Survey { objects: page.to_vec(), verify: false, is_final };
        let held = self.objects.survey_node(&node, &survey).await;
        held.inspect_err(|error| tracing::debug!(%error, node = %id, "can't ask about a moving slot")).ok()
    }
}
