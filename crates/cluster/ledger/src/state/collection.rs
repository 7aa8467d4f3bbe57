//! The fence of collection: condemn, drain, mark, retire (rules 12-15), and loss (rule 18).

use cairn_core::{Epoch, Level, Numbered, ObjectId, Principal, Result, Timestamp, WriterId, ensure, error};

use super::{Garbage, Ledger, PackSet, View, Writer};

/// The round under way. Its victims are the condemned packs. It ends when its collector's writer does.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Collection {
    pub collector: WriterId,
    /// The epoch that condemning began.
    pub epoch: Epoch,
    marked: Option<Marked>,
}

/// What held at the position of the second mark.
#[derive(Clone, Debug, PartialEq, Numbered)]
struct Marked {
    spared: PackSet,
    last_loss: Epoch,
}

impl Collection {
    /// Whether it is too late to pin this victim.
    pub(super) fn will_retire(&self, victim: &ObjectId) -> bool {
        self.marked.as_ref().is_some_and(|marked| !marked.spared.contains(victim))
    }
}

impl Ledger {
    pub fn collection(&self) -> Option<&Collection> {
        self.collection.as_ref()
    }

    /// When a round last ended, by the cluster's clock.
    pub fn last_collected(&self) -> Option<Timestamp> {
        self.last_collected
    }

    /// The open backups that haven't acknowledged `epoch` (rule 13).
    pub fn undrained(&self, epoch: Epoch) -> impl Iterator<Item = &Writer> {
        self.writers()
            .filter(move |writer| writer.is_backup() && writer.closed.is_none() && writer.epoch < epoch)
    }

    pub(super) fn condemn(
        &mut self,
        by: Principal,
        collector: WriterId,
        mut victims: PackSet,
    ) -> Result<Epoch> {
        self.open_writer(by, collector)?;
        self.check_not_recovering()?;
        // A writer that isn't settled refers to its own packs without pinning them.
        victims.retain(|&pack| self.packs.is_live(pack) && self.is_settled(pack.writer()));
        // With no entries it looks dead, and it may hold the only copy of a chunk.
        self.packs.unindexed().for_each(|pack| _ = victims.remove(&pack));
        if let Some(round) = &self.collection
            && round.collector == collector
            && *self.packs.condemned() == victims
        {
            return Ok(round.epoch);
        }
        self.epoch.0 += 1;
        self.packs.condemn(victims);
        self.collection = Some(Collection { collector, epoch: self.epoch, marked: None });
        Ok(self.epoch)
    }

    fn round_of(&mut self, by: Principal, collector: WriterId, epoch: Epoch) -> Result<&mut Collection> {
        self.open_writer(by, collector)?;
        let round =
            self.collection.as_mut().filter(|round| round.collector == collector && round.epoch == epoch);
        round.ok_or_else(|| error!(Stale, "the collection of epoch {epoch} has ended or been taken over"))
    }

    pub(super) fn mark(&mut self, by: Principal, collector: WriterId, epoch: Epoch) -> Result<View> {
        self.round_of(by, collector, epoch)?;
        ensure!(self.undrained(epoch).next().is_none(), Stale, "a backup hasn't acknowledged epoch {epoch}");
        // Pins and roots are read at one position. A backup that finishes later is in neither list.
        let pins = self.writers().flat_map(|writer| writer.pins.intersection(self.packs.condemned()));
        let pinned: PackSet = pins.copied().collect();
        let view = self.pin(by, collector, false)?;
        // The collector may act on the answer to either of two repeats, so both must hold at retirement.
        let marked = &mut self.round_of(by, collector, epoch)?.marked;
        let marked = marked.get_or_insert(Marked { spared: PackSet::new(), last_loss: view.last_loss });
        marked.spared.extend(pinned);
        Ok(View { spared: marked.spared.clone(), ..view })
    }

    pub(super) fn retire(
        &mut self,
        by: Principal,
        time: Timestamp,
        collector: WriterId,
        epoch: Epoch,
        survivors: Option<PackSet>,
    ) -> Result<PackSet> {
        let marked = self.round_of(by, collector, epoch)?.marked.clone();
        let marked =
            marked.ok_or_else(|| error!(Invalid, "the collection of epoch {epoch} hasn't marked"))?;
        ensure!(
            marked.last_loss == self.snapshots.last_loss(),
            Stale,
            "a pack was lost since the mark, and may have held the only copy outside the victims"
        );
        let charged_before = self.charges.of_hosts_with_allowance();
        let mut retired = &self.packs.condemn(PackSet::new()) - &marked.spared;
        // A victim may have been rejected since it was chosen.
        for pack in self.kept_locks.rejections.clone().keys() {
            if self.is_rejected_under_lock(*pack) {
                retired.remove(pack);
            } else if retired.contains(pack) || !self.packs.is_live(*pack) {
                self.kept_locks.rejections.remove(pack);
            }
        }
        self.give_up_lost(&Vec::from_iter(self.packs.lost().intersection(&retired).copied()));
        if survivors.is_none() && !retired.is_empty() {
            self.snapshots.bounds_of_hosts.clear();
        }
        // Every commit waits for this step, and a night's victims are millions. So each writer is looked up once.
        for packs in Vec::from_iter(retired.iter().copied()).chunk_by(|a, b| a.writer() == b.writer()) {
            self.note_repacked(packs[0].writer());
            self.packs.retire(packs[0].writer(), packs);
            self.garbage.remove(packs[0].writer(), packs);
            self.charges.remove(packs[0].writer(), packs);
        }
        if self.level() >= Level::THIRD {
            self.packs.withdraw(&marked.spared);
        }
        // What is needed of them has been copied, and the copies count from here on.
        if self.level() >= Level::FOURTH {
            for packs in Vec::from_iter(marked.spared).chunk_by(|a, b| a.writer() == b.writer()) {
                self.charges.remove(packs[0].writer(), packs);
            }
        }
        self.snapshots.bounds.note_retired(&self.packs, &retired, survivors);
        let lost = (self.level() >= Level::SIXTH).then(|| self.packs.lost().iter().copied());
        self.charges.note_retirement(lost.into_iter().flatten());
        self.shrink_fill_allowances(charged_before);
        self.collection = None;
        self.last_collected = Some(time);
        (self.last_retirement, self.last_removal) = (self.position, self.position);
        Ok(retired)
    }

    pub fn garbage(&self) -> &Garbage {
        &self.garbage
    }

    pub(super) fn note_garbage(&mut self, packs: &[ObjectId], seen: Timestamp) {
        for &pack in packs.iter().filter(|&&pack| self.packs.is_live(pack)) {
            self.garbage.note(pack, seen);
        }
    }

    pub(super) fn mark_lost(&mut self, packs: &[ObjectId]) {
        let lost: Vec<ObjectId> = packs.iter().copied().filter(|&pack| self.packs.mark_lost(pack)).collect();
        if !lost.is_empty() {
            self.begin_doubts();
            self.snapshots.bounds.note_lost(&self.packs, &lost);
            self.epoch.0 += 1;
            self.snapshots.note_loss(self.epoch);
        }
    }
}
