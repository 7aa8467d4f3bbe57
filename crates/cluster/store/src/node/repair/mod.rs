//! Rebuilding the shards that this node should hold and doesn't (rule 19), and telling the ledger which packs
//! are beyond that (rule 18).

mod duties;
mod evening;
mod handover;
mod rebuild;
mod round;
mod sharing;
mod unsettled;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cairn_core::{GroupId, ObjectId, Position, Result, WriterId};
use cairn_ledger::{Command, Group, Ledger, PackSet};
use tokio::time::{Instant, sleep, sleep_until};

use self::{
    duties::{Duties, Duty},
    round::Rounds,
    unsettled::Unsettled,
};
use super::Store;
use crate::{
    Redundancy, ShardHeader,
    disks::{Basis, Cursors},
    messages::MAX_BATCH,
    pace::Pace,
};

/// While work is left undone, the pause between passes doubles from the first of these to the second.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// A big node takes seconds to scan its duties. It rests this many times as long between passes.
const REST_PER_SCAN: u32 = 10;
/// How often an idle node compares the fills of its disks.
const EVENING_PAUSE: Duration = Duration::from_secs(30);

/// What makes another pass worth while when it changes.
#[derive(PartialEq)]
struct Prompt {
    filling: Vec<(GroupId, Position)>,
    /// These may yet commit objects that went with more disks than their code bears, and must be marked lost.
    earlier_writers: Vec<WriterId>,
    lost_packs: usize,
}

/// One go through the node's duties.
struct Pass<'a> {
    store: &'a Arc<Store>,
    basis: Basis,
    pace: &'a Pace,
    duties: Duties,
    /// The groups whose slots were already moving here when this life began.
    earlier_moves: &'a BTreeSet<GroupId>,
    unsettled: &'a mut Unsettled,
    /// How many shards may yet be rebuilt.
    pending: u64,
    /// How many of the shards that it is giving away the node may have lost, and their new nodes don't have yet.
    unhanded: u64,
    /// The objects that can't be rebuilt, unless a lost disk returns.
    gone: BTreeMap<ObjectId, Duty>,
}

impl Store {
    /// Runs for one `life` of the disks.
    pub(super) async fn repair(self: Arc<Self>, life: u64) {
        let pace = Pace::new(self.options.repair_bytes_per_second);
        let mut pause = SHORTEST_PAUSE;
        let mut unsettled = Unsettled::at_start(&self.replica.read(), self.replica.node());
        // Until a recovery has adopted everything, this node would count too few duties, and call its slots filled.
        self.replica.until(|ledger| ledger.check_not_adopting().is_ok()).await;
        let filling = self.prompt(&self.replica.read()).filling;
        let earlier_moves: BTreeSet<GroupId> = filling.into_iter().map(|(group, _)| group).collect();
        // A disk that returns may bring any number of spare copies.
        let mut spares = self.disks.search_for_spares(..);
        let (mut cursors, mut even_at) = (Cursors::default(), Instant::now());
        loop {
            let basis = self.disks.basis(life);
            let (prompt, mut duties, writers) = {
                let ledger = self.replica.read();
                unsettled.follow(&ledger);
                let writers = Vec::from_iter(ledger.writers().map(|writer| writer.id));
                (self.prompt(&ledger), Duties::of(&ledger, self.replica.node()), writers)
            };
            unsettled.search(&self).await;
            let began = Instant::now();
            let rotten = self.disks.unsound();
            duties.add_uncommitted(unsettled.lacking().chain(rotten.iter().copied().map(Duty::from)));
            duties.add_uncommitted(self.disks.stranded(&writers).into_iter().map(Duty::from));
            let pending = duties.count(|duty| self.needs_mending(&duties, duty)).await;
            let rest = (began.elapsed() * REST_PER_SCAN).clamp(SHORTEST_PAUSE, LONGEST_PAUSE * REST_PER_SCAN);
            let unhanded = self.count_unhanded(&duties).await;
            let pass = Pass {
                store: &self,
                basis,
                pace: &pace,
                duties,
                earlier_moves: &earlier_moves,
                unsettled: &mut unsettled,
                pending,
                unhanded,
                gone: BTreeMap::new(),
            };
            // A pass can take days. It mustn't go on copying a slot that has since been given to another node.
            let has_moved_on = |ledger: &Ledger| {
                let is_here = |group: &Group| group.nodes().any(|node| node == self.replica.node());
                prompt.filling.iter().any(|&(id, _)| !ledger.map().group(id).is_some_and(is_here))
            };
            let outcome = tokio::select! {
                biased;
                outcome = pass.run() => outcome,
                () = self.replica.until(has_moved_on) => Ok(false),
            };
            let tidied = self.disks.remove_spare_copies(&mut spares).await;
            let tidied = tidied.and(self.remove_replaced_copies(&rotten).await);
            let may_search = tidied.is_ok();
            let outcome =
                outcome.and_then(|is_done| tidied.map(|()| is_done && self.disks.unsound().is_empty()));
            let is_done =
                outcome.inspect_err(|error| tracing::warn!(%error, "can't repair")).unwrap_or(false);
            sleep(rest).await;
            let retry_at = Instant::now() + pause;
            let may_even = is_done && self.replica.report(|report| report.disks.len() > 1);
            pause = loop {
                tokio::select! {
                    biased;
                    () = self.disks.gaps.until_noted_after(basis) => break SHORTEST_PAUSE,
                    () = self.replica.until(|ledger| self.prompt(ledger) != prompt) => break SHORTEST_PAUSE,
                    () = sleep_until(retry_at), if !is_done || !prompt.earlier_writers.is_empty() => break (pause * 2).min(LONGEST_PAUSE),
                    () = std::future::ready(()), if may_search && !spares.is_over() => {
                        if self.disks.remove_spare_copies(&mut spares).await.is_err() {
                            // The next pass tries again, and reports the failure.
                            break SHORTEST_PAUSE;
                        }
                        continue;
                    }
                    () = sleep_until(even_at), if may_even => {}
                }
                let moved = self.even_out_disks(&mut cursors).await;
                if moved.is_err() {
                    spares = self.disks.search_for_spares(..);
                }
                even_at =
                    Instant::now() + if moved.unwrap_or(false) { Duration::ZERO } else { EVENING_PAUSE };
            };
        }
    }

    /// A shard that was rebuilt on another disk leaves its rotten copy behind.
    async fn remove_replaced_copies(&self, rebuilt: &[ShardHeader]) -> Result<()> {
        for id in rebuilt.iter().map(|header| header.object.id) {
            self.disks.remove_spare_copies(&mut self.disks.search_for_spares(id..=id)).await?;
        }
        Ok(())
    }

    /// A lost pack's shards don't count as missing. Once it is found, those that this node lacks do.
    pub(super) async fn watch_for_found_packs(self: Arc<Self>) {
        let news = |ledger: &Ledger| (ledger.snapshots().last_loss(), ledger.packs().lost().len());
        let mut lost = PackSet::new();
        loop {
            let (seen, found) = {
                let ledger = self.replica.read();
                let was_lost = std::mem::replace(&mut lost, ledger.packs().lost().clone());
                let is_duty = |&&pack: &&ObjectId| {
                    let group = ledger.packs().group_of(pack).and_then(|id| ledger.map().group(id));
                    group.is_some_and(|group| group.slot_of(self.replica.node()).is_some())
                };
                (news(&ledger), Vec::from_iter(was_lost.difference(&lost).filter(is_duty).copied()))
            };
            if found.into_iter().any(|pack| self.disks.sound(pack).is_none()) {
                self.disks.gaps.note();
            }
            self.replica.until(|ledger| news(ledger) != seen).await;
        }
    }

    async fn are_complete(&self, mut objects: impl Iterator<Item = Duty>) -> bool {
        while let page =
            objects.by_ref().take(MAX_BATCH).map(|duty| (duty.id, duty.group)).collect::<Vec<_>>()
            && !page.is_empty()
        {
            let states = self.objects.survey(&page, false).await;
            if !states.is_ok_and(|states| states.iter().all(Redundancy::is_complete)) {
                return false;
            }
        }
        true
    }

    fn prompt(&self, ledger: &Ledger) -> Prompt {
        let node = self.replica.node();
        let filling =
            |group: &Group| Some((group.id, group.slots.iter().find(|slot| slot.node == node)?.filling?));
        let writers = ledger.writers().map(|writer| writer.id);
        Prompt {
            filling: ledger.map().groups.iter().filter_map(filling).collect(),
            earlier_writers: writers.take_while(|&id| self.disks.opened_earlier(id)).collect(),
            lost_packs: ledger.packs().lost().len(),
        }
    }
}

impl Pass<'_> {
    /// Whether nothing is left to try again.
    async fn run(mut self) -> Result<bool> {
        let (store, mut is_only_filling, mut stuck_groups) = (self.store, false, BTreeSet::new());
        if self.pending > 0 {
            // No backup relies on a lost pack, so its shards don't count.
            let duties = &self.duties;
            let is_gap = |duty: Duty| {
                !duties.is_moving(duty)
                    && !store.holds(duties, duty)
                    && !duties.packs.lost().contains(&duty.id)
            };
            is_only_filling =
                self.unhanded == 0 && duties.count(is_gap).await == 0 && self.givers_have_the_rest().await;
            self.report(is_only_filling);
            store.env.step("store.counted_missing").await;
            // Without a disk to write to, it would only read the others' shards again and again.
            if store.disks.can_store() {
                let outcome = Rounds::new(store, self.basis, self.pace, duties, self.pending).run().await?;
                outcome.dealt_with.into_iter().for_each(|id| self.unsettled.forget(id));
                self.gone = outcome.gone;
            }
            // Rounds may meet an object twice or never, as nodes come and go, so only a recount is exact.
            let is_lacking = |duty: Duty| {
                !store.holds(duties, duty) && !store.replica.read().is_garbage(duty.kind, duty.id)
            };
            let is_owed = |duty: Duty| {
                let is_owed = !self.gone.contains_key(&duty.id) && is_lacking(duty);
                stuck_groups.extend((is_owed && duties.is_moving(duty)).then_some(duty.group));
                is_owed
            };
            let gone = self.gone.values().copied().filter(|&duty| is_lacking(duty));
            self.pending = store.count_left_behind(duties, gone).await + duties.count(is_owed).await;
        }
        store.replica.report(|report| report.stuck_groups = stuck_groups.into_iter().collect());
        self.report(is_only_filling && self.pending > 0);
        if self.pending == 0 && self.duties.is_filling() {
            store
                .ledger
                .submit(Command::Filled { node: store.replica.node(), as_of: self.duties.position })
                .await?;
            store.env.step("store.filled").await;
        }
        let lost = self.duties.packs.lost();
        Ok(self.pending + self.unhanded == 0
            && self.unsettled.is_searched()
            && self.gone.is_empty()
            && !lost.iter().any(|&id| self.duties.packs.may_be_found(id)))
    }

    /// Whether all that this node lacks of its moving slots is still on the nodes that had them. What was written since
    /// a move began came only here, and may have gone with a disk.
    async fn givers_have_the_rest(&self) -> bool {
        let (store, duties) = (self.store, &self.duties);
        let is_in_doubt = |duty: &Duty| {
            self.earlier_moves.contains(&duty.group)
                && !store.holds(duties, *duty)
                && !duties.packs.lost().contains(&duty.id)
        };
        store.are_complete(duties.iter().filter(is_in_doubt)).await
    }

    fn report(&self, is_only_filling: bool) {
        let missing = self.pending + self.unhanded;
        let missing = (missing > 0 || self.unsettled.is_searched()).then_some(missing);
        self.store.disks.report_missing(self.basis, missing, Some(is_only_filling));
    }
}
