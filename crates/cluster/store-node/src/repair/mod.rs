//! Rebuilding the shards that this node should hold and doesn't (rule 19), and telling the ledger which packs
//! are beyond that (rule 18).
//!
//! # Rule 19: A node counts only once it has its shards
//!
//! Repair rebuilds and verifies a node's shards before the node counts. If too few of a new pack's nodes have kept
//! their disks since its writer opened, the leader asks them before it commits the pack, and closes the writer if the
//! pack is gone.

mod duties;
mod handover;
mod pass;
mod rebalance;
mod rebuild;
mod round;
mod sharing;
mod unsettled;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{GroupId, ObjectId, Position, Result, WriterId};
use cairn_env::Backoff;
use cairn_ledger::{Group, Ledger, PackSet};
use cairn_store_client::{Pace, Redundancy, ShardHeader, messages::MAX_BATCH};
use cairn_store_disk::disks::Cursors;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::{
    duties::{Duties, Duty},
    pass::Pass,
    unsettled::Unsettled,
};
use super::Store;

const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// The pauses between passes while work is left undone.
const RETRY: Backoff = Backoff::new(SHORTEST_PAUSE, LONGEST_PAUSE);
/// A big node takes seconds to scan its duties. It rests this many times as long between passes.
const REST_PER_SCAN: u32 = 10;
/// How often an idle node compares the fills of its disks.
const REBALANCE_PAUSE: Duration = Duration::from_secs(30);

/// What makes another pass worth while when it changes.
#[derive(PartialEq)]
struct Prompt {
    filling: Vec<(GroupId, Position)>,
    /// These may yet commit objects that went with more disks than their code bears, and must be marked lost.
    earlier_writers: Vec<WriterId>,
    lost_packs: usize,
}

impl Store {
    /// Runs for one `life` of the disks.
    pub(super) async fn repair(self: Arc<Self>, life: u64) {
        let pace = Pace::new(self.options.repair_bytes_per_second);
        let mut retry = RETRY;
        let mut unsettled = Unsettled::at_start(&self.replica.read(), self.replica.node());
        // Until a recovery has adopted everything, this node would count too few duties, and call its slots filled.
        self.replica.until(|ledger| ledger.check_not_adopting().is_ok()).await;
        let filling = self.filling(&self.replica.read());
        let earlier_moves: BTreeSet<GroupId> = filling.into_iter().map(|(group, _)| group).collect();
        // A disk that returns may bring any number of spare copies.
        let mut spares = self.disks.search_for_spares(..);
        let (mut cursors, mut even_at) = (Cursors::default(), Instant::now());
        loop {
            let basis = self.disks.basis(life);
            let (prompt, mut duties, writers) = {
                let ledger = self.replica.copy();
                unsettled.follow(&ledger);
                let writers = Vec::from_iter(ledger.writers().map(|writer| writer.id));
                (self.prompt(&ledger), Duties::of(&ledger, self.replica.node()), writers)
            };
            unsettled.search(&self).await;
            let rotten = self.disks.unsound();
            duties.add_uncommitted(unsettled.lacking().chain(rotten.iter().copied().map(Duty::from)));
            duties.add_uncommitted(self.disks.stranded(&writers).into_iter().map(Duty::from));
            let pass = Pass { store: &self, basis, pace: &pace, duties, earlier_moves: &earlier_moves };
            let mut scan = Duration::ZERO;
            // A pass can take days. It mustn't go on copying a slot that has since been given to another node.
            let has_moved_on = |ledger: &Ledger| {
                let is_here = |group: &Group| group.nodes().any(|node| node == self.replica.node());
                prompt.filling.iter().any(|&(id, _)| !ledger.map().group(id).is_some_and(is_here))
            };
            let outcome = tokio::select! {
                biased;
                outcome = pass.run(&mut unsettled, &mut scan) => outcome,
                () = self.replica.until(has_moved_on) => Ok(false),
            };
            let rest = (scan * REST_PER_SCAN).clamp(SHORTEST_PAUSE, LONGEST_PAUSE * REST_PER_SCAN);
            let tidied = self.disks.remove_spare_copies(&mut spares).await;
            let tidied = tidied.and(self.remove_replaced_copies(&rotten).await);
            let may_search = tidied.is_ok();
            let outcome =
                outcome.and_then(|is_done| tidied.map(|()| is_done && self.disks.unsound().is_empty()));
            let is_done =
                outcome.inspect_err(|error| tracing::warn!(%error, "can't repair")).unwrap_or(false);
            // A slot that moves here may be one that has just been lost.
            let has_new_slot = |ledger: &Ledger| {
                self.filling(ledger).iter().any(|slot| prompt.filling.binary_search(slot).is_err())
            };
            sleep(SHORTEST_PAUSE).await;
            let _ = timeout(rest - SHORTEST_PAUSE, self.replica.until(has_new_slot)).await;
            let retry_at = Instant::now() + retry.next_pause();
            let may_even = is_done && self.replica.report(|report| report.disks.len() > 1);
            retry = loop {
                tokio::select! {
                    biased;
                    () = self.disks.gaps.until_noted_after(basis) => break RETRY,
                    () = self.replica.until(|ledger| self.prompt(ledger) != prompt) => break RETRY,
                    () = sleep_until(retry_at), if !is_done || !prompt.earlier_writers.is_empty() => break retry,
                    () = std::future::ready(()), if may_search && !spares.is_over() => {
                        if self.disks.remove_spare_copies(&mut spares).await.is_err() {
                            // The next pass tries again, and reports the failure.
                            break RETRY;
                        }
                        continue;
                    }
                    () = sleep_until(even_at), if may_even => {}
                }
                let moved = self.rebalance_disks(&mut cursors).await;
                if moved.is_err() {
                    spares = self.disks.search_for_spares(..);
                }
                even_at =
                    Instant::now() + if moved.unwrap_or(false) { Duration::ZERO } else { REBALANCE_PAUSE };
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
        let news = |ledger: &Ledger| (ledger.last_loss(), ledger.packs().lost().len());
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

    /// The slots that are moving here, in the order of their groups.
    fn filling(&self, ledger: &Ledger) -> Vec<(GroupId, Position)> {
        let node = self.replica.node();
        let filling =
            |group: &Group| Some((group.id, group.slots.iter().find(|slot| slot.node == node)?.filling?));
        ledger.map().groups.iter().filter_map(filling).collect()
    }

    fn prompt(&self, ledger: &Ledger) -> Prompt {
        let writers = ledger.writers().map(|writer| writer.id);
        Prompt {
            filling: self.filling(ledger),
            earlier_writers: writers.take_while(|&id| self.disks.opened_earlier(id)).collect(),
            lost_packs: ledger.packs().lost().len(),
        }
    }
}
