//! One go through the node's duties: it counts what is missing, mends that, and counts again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{GroupId, Result};
use cairn_ledger::Command;
use cairn_store_client::{Pace, messages::MAX_BATCH};
use cairn_store_disk::disks::Basis;
use tokio::{sync::Notify, time::Instant};

use super::{
    duties::{Duties, Duty},
    round::{Outcome, Rounds},
    unsettled::Unsettled,
};
use crate::Store;

/// A large node counts for a minute. Once it has found this many shards missing, it mends beside the count.
const LARGE_REPAIR: u64 = MAX_BATCH as u64;

pub struct Pass<'a> {
    pub store: &'a Arc<Store>,
    pub basis: Basis,
    pub pace: &'a Pace,
    pub duties: Duties,
    /// The groups whose slots were already moving here when this life began.
    pub earlier_moves: &'a BTreeSet<GroupId>,
}

struct Count {
    /// How many shards may yet be rebuilt.
    pending: u64,
    /// How many of the shards that it is giving away the node may have lost, and their new nodes don't have yet.
    unhanded: u64,
    /// Whether all that the node lacks is of moving slots, and still on the nodes that had them.
    is_only_filling: bool,
}

impl Pass<'_> {
    /// Whether nothing is left to try again. It sets `scan` to the time that one look at all duties takes.
    pub async fn run(self, unsettled: &mut Unsettled, scan: &mut Duration) -> Result<bool> {
        let (store, duties, mut stuck_groups) = (self.store, &self.duties, BTreeSet::new());
        let (rounds, may_mend) = (Rounds::new(store, self.basis, self.pace, duties), Notify::new());
        let counting = async {
            let count = self.count(&may_mend, scan).await;
            if count.pending == 0 {
                return Err(count);
            }
            self.report(&count, unsettled);
            rounds.count_down_from(count.pending);
            store.env.step("store.counted_missing").await;
            may_mend.notify_one();
            Ok(count)
        };
        let mending = async {
            may_mend.notified().await;
            // Without a disk to write to, it would only read the others' shards again and again.
            Ok(if store.disks.can_store() { rounds.run().await } else { Ok(Outcome::default()) })
        };
        let (mut count, Outcome { gone, dealt_with }) =
            match futures::future::try_join(counting, mending).await {
                Ok((count, outcome)) => (count, outcome?),
                Err(nothing_pending) => (nothing_pending, Outcome::default()),
            };
        dealt_with.into_iter().for_each(|id| unsettled.forget(id));
        if count.pending > 0 {
            // Rounds may meet an object twice or never, as nodes come and go, so only a recount is exact.
            let is_lacking = |duty: Duty| {
                !store.holds(duties, duty) && !store.replica.read().is_garbage(duty.kind, duty.id)
            };
            let is_owed = |duty: Duty| {
                let is_owed = !gone.contains_key(&duty.id) && is_lacking(duty);
                stuck_groups.extend((is_owed && duties.is_moving(duty)).then_some(duty.group));
                is_owed
            };
            let gone = gone.values().copied().filter(|&duty| is_lacking(duty));
            count.pending = store.count_left_behind(duties, gone).await + duties.count(is_owed).await;
        }
        store.replica.report(|report| report.stuck_groups = stuck_groups.into_iter().collect());
        self.report(&count, unsettled);
        if count.pending == 0 && duties.is_filling() {
            store
                .ledger
                .submit(Command::Filled { node: store.replica.node(), as_of: duties.position })
                .await?;
            store.env.step("store.filled").await;
        }
        Ok(count.pending + count.unhanded == 0
            && unsettled.is_searched()
            && gone.is_empty()
            && !duties.packs.lost().iter().any(|&id| duties.packs.may_be_found(id)))
    }

    async fn count(&self, may_mend: &Notify, scan: &mut Duration) -> Count {
        self.store.env.step("store.counting").await;
        let (store, duties, began) = (self.store, &self.duties, Instant::now());
        let (mut found, mut has_gap) = (0, false);
        // No backup relies on a lost pack, so its shards don't count.
        let is_gap = |duty: Duty| {
            !duties.is_moving(duty) && !duties.packs.lost().contains(&duty.id) && !store.holds(duties, duty)
        };
        let needs_mending = |duty| {
            if !store.needs_mending(duties, duty) {
                return false;
            }
            (found, has_gap) = (found + 1, has_gap || is_gap(duty));
            if found == LARGE_REPAIR {
                may_mend.notify_one();
            }
            true
        };
        let pending = duties.count(needs_mending).await;
        *scan = began.elapsed();
        let unhanded = store.count_unhanded(duties).await;
        let is_only_filling = pending > 0 && unhanded == 0 && !has_gap && self.givers_have_the_rest().await;
        Count { pending, unhanded, is_only_filling }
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

    fn report(&self, count: &Count, unsettled: &Unsettled) {
        let missing = count.pending + count.unhanded;
        let missing = (missing > 0 || unsettled.is_searched()).then_some(missing);
        self.store.disks.report_missing(
            self.basis,
            missing,
            Some(count.is_only_filling && count.pending > 0),
        );
    }
}
