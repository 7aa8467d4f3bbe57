//! From level 6, the objects that a recovery must not believe. A node that was away keeps them long after the others have deleted
//! theirs, and nothing in them shows that they don't count.

use cairn_core::{Level, Numbered, ObjectId, WriterId};
use imbl::OrdSet;

use super::Ledger;

/// Of each kind. Both are rare, and the oldest make room.
const MAX_OBJECTS: usize = 1 << 14;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Disowned {
    /// For each erasure that was broken off, the first id from which on it committed no record.
    #[serde(with = "super::cautious")]
    revisions: OrdSet<ObjectId>,
    /// The packs that were rejected, also those that have been retired since.
    #[serde(with = "super::cautious")]
    packs: OrdSet<ObjectId>,
}

super::rows::rows!(Disowned { placement { 1 revisions: Rows, 2 packs: Rows } });

fn add(known: &mut OrdSet<ObjectId>, more: impl IntoIterator<Item = ObjectId>) {
    known.extend(more);
    while known.len() > MAX_OBJECTS {
        known.remove_min();
    }
}

impl Disowned {
    pub(super) fn has_record(&self, record: ObjectId) -> bool {
        self.revisions.get_prev(&record).is_some_and(|first| first.writer() == record.writer())
    }

    pub(super) fn has_pack(&self, pack: ObjectId) -> bool {
        self.packs.contains(&pack)
    }

    pub(super) fn include(&mut self, other: &Self) {
        add(&mut self.revisions, other.revisions.iter().copied());
        add(&mut self.packs, other.packs.iter().copied());
    }
}

impl Ledger {
    /// For an erasure that can commit no more. It has committed its records in the order of their ids.
    pub(super) fn disown_uncommitted_revisions(&mut self, erasure: WriterId) {
        if self.level() >= Level::SIXTH {
            let last = self.records().last_of(erasure);
            let first = last.map_or(ObjectId::new(erasure, 0), |last| ObjectId(last.0 + 1));
            add(&mut self.disowned.revisions, (first.writer() == erasure).then_some(first));
        }
    }

    pub(super) fn disown_packs(&mut self, rejected: &[ObjectId]) {
        if self.level() >= Level::SIXTH {
            add(&mut self.disowned.packs, rejected.iter().copied().filter(|&pack| self.packs.is_live(pack)));
        }
    }
}
