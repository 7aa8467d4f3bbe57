//! Which writers have live packs in each group. The ledger lists packs by writer, so asking it takes a pass over all of them.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{GroupId, WriterId};
use roaring::RoaringTreemap;

use super::{Ledger, LivePacks};

/// It answers for the ledger that it last followed.
#[derive(Default)]
pub struct GroupUse {
    packs: LivePacks,
    writers: BTreeMap<GroupId, RoaringTreemap>,
}

impl GroupUse {
    /// It looks only at the writers whose packs have changed, and returns how many those are.
    pub fn follow(&mut self, ledger: &Ledger) -> usize {
        let (now, mut changed) = (ledger.packs().live(), 0);
        for (writer, old, new) in self.packs.changes_to(&now) {
            for group in old.iter().flat_map(|packs| packs.groups()) {
                self.writers.entry(group).or_default().remove(writer.0);
            }
            for group in new.iter().flat_map(|packs| packs.groups()) {
                self.writers.entry(group).or_default().insert(writer.0);
            }
            changed += 1;
        }
        self.packs = now;
        changed
    }

    /// The writers that have a live pack in any of these groups, with repeats.
    pub fn writers_in(&self, groups: &BTreeSet<GroupId>) -> impl Iterator<Item = WriterId> {
        groups.iter().filter_map(|group| self.writers.get(group)).flatten().map(WriterId)
    }
}

impl Ledger {
    /// Whether any of these groups has a live pack or a listed segment. `used` must have followed this ledger.
    pub fn has_data_in(&self, groups: &BTreeSet<GroupId>, used: &GroupUse) -> bool {
        used.writers_in(groups).next().is_some() || self.has_segments_in(groups)
    }

    pub fn has_segments_in(&self, groups: &BTreeSet<GroupId>) -> bool {
        self.segments.iter().any(|segment| groups.contains(&segment.object.group))
    }
}
