//! Packs with wrong bytes, and what a lock keeps of them (rule 35).
//!
//! The ledger can't check the admin's verdict. If it is false, the pack may have the only true copy of a chunk, and
//! collection would let any other copy take its place. So a lock keeps such a pack as it would a forgotten snapshot.
//!
//! Level 3 has no place for such a rejection, and its commands can't change. There the verdict is an empty hold that is named after the
//! pack. Nodes then leave the pack lost and keep it, and the rise to level 4 makes a rejection of it.

use cairn_core::{Level, Numbered, ObjectId, Principal};

use super::{Age, Ledger};

const VERDICT: &str = "wrong-bytes-in-pack-";

/// The admin's rejection of a pack under a lock.
#[derive(Clone, Copy, Debug, PartialEq, Numbered)]
pub(super) struct Rejection {
    since: Age,
    locked_until: Age,
}

/// The name of the hold that stands for the rejection of a pack below level 4.
pub fn verdict_on(pack: ObjectId) -> String {
    format!("{VERDICT}{pack}")
}

impl Ledger {
    /// Whether the pack must stay lost although it can be read. No command may go by this, since 0.3.0 doesn't.
    pub fn awaits_rejection(&self, pack: ObjectId) -> bool {
        self.level() < Level::FOURTH
            && self.packs.may_be_found(pack)
            && self.holds().0.contains_key(&verdict_on(pack))
    }

    /// Whether the pack is lost, and won't be found even if it can be read.
    pub fn stays_lost(&self, pack: ObjectId) -> bool {
        self.packs.lost().contains(&pack) && !self.packs.may_be_found(pack) || self.awaits_rejection(pack)
    }

    /// For the first state of a successor that was made from copies of an older level.
    pub fn rise_to_floor(&mut self) {
        if self.map.client_level < Level::FLOOR {
            self.raise_level(Level::FLOOR, Level::FLOOR);
        }
    }

    pub(super) fn raise_level(&mut self, level: Level, client_level: Level) {
        let wrong =
            Vec::from_iter(self.packs.lost().iter().copied().filter(|&pack| self.awaits_rejection(pack)));
        let was_below_sixth = self.level() < Level::SIXTH;
        self.map.raise_level(level, client_level);
        if was_below_sixth && self.level() >= Level::SIXTH {
            // From now on the nodes' notes have the longer locks and the rejections, so the earlier ones must be among them.
            self.snapshots.trash.clone().values().for_each(|old| self.put_in_trash(old));
            let rejected = self.packs.lost().iter().copied().filter(|&pack| !self.packs.may_be_found(pack));
            self.disown_packs(&Vec::from_iter(rejected));
        }
        if self.level() >= Level::FOURTH {
            for &pack in &wrong {
                let hold = &self.holds().0[&verdict_on(pack)];
                if hold.hosts.is_empty() && hold.snapshots.is_empty() {
                    self.release_hold(&verdict_on(pack));
                }
            }
            self.reject(Principal::Admin, wrong);
        }
    }

    pub(super) fn reject(&mut self, by: Principal, mut packs: Vec<ObjectId>) {
        self.mark_lost(&packs);
        if by == Principal::Admin && self.level() >= Level::FOURTH && self.is_locked() {
            // A repeat prolongs nothing. A pack that the index has omitted must be found again to be read at all.
            packs.retain(|&pack| self.packs.may_be_found(pack) && !self.packs.is_omitted(pack));
            let of_listed = self.age.after(self.lock.in_force(self.age)).max(self.last_unlocking);
            let locked_until = self.kept_locks.undeleted.values().copied().fold(of_listed, Age::max);
            let rejection = Rejection { since: self.age, locked_until };
            self.kept_locks.rejections.extend(packs.iter().map(|&pack| (pack, rejection)));
        }
        self.packs.reject(&packs);
        self.disown_packs(&packs);
    }

    /// Takes in what a lock keeps in another ledger, whose age is `other_age`.
    pub(super) fn inherit_rejection(&mut self, pack: ObjectId, theirs: Rejection, other_age: Age) {
        let since = Age(self.age.0.saturating_sub(other_age.0.saturating_sub(theirs.since.0)));
        let locked_until = self.age.after(other_age.until(theirs.locked_until));
        let own = self.kept_locks.rejections.entry(pack).or_insert(Rejection { since, locked_until });
        *own = Rejection { since: since.max(own.since), locked_until: locked_until.max(own.locked_until) };
    }

    /// Whether the pack is called wrong, and a lock still keeps it.
    pub fn is_kept_by_lock(&self, pack: ObjectId) -> bool {
        self.is_rejected_under_lock(pack) || self.awaits_rejection(pack) && self.is_locked()
    }

    /// A longer lock also covers what was rejected before it.
    pub(super) fn is_rejected_under_lock(&self, pack: ObjectId) -> bool {
        self.kept_locks.rejections.get(&pack).is_some_and(|rejection| {
            self.age < rejection.locked_until.max(rejection.since.after(self.lock.in_force(self.age)))
        })
    }

    /// Whether the pack is lost, and its shards must stay wherever they are.
    pub fn spares_shards_of(&self, pack: ObjectId) -> bool {
        self.packs.may_be_found(pack) || self.is_rejected_under_lock(pack)
    }
}
