//! What a node tells the leader about its disks.

use std::{collections::BTreeMap, ops::Bound, sync::Arc, time::Duration};

use cairn_core::GroupId;
use cairn_ledger::messages::{DiskReport, DiskState};
use cairn_store_client::messages::MAX_BATCH;
use tokio::time::{Instant, sleep};

use super::{
    Condition, Disks, Entry, Wear,
    routing::{stores, working},
};

const REPORT_EVERY: Duration = Duration::from_millis(500);
/// A big node takes many seconds to list its shards, and its groups take hours to grow. It rests this many times as long.
const REST_PER_COUNT: u32 = 50;

impl Disks {
    pub(super) async fn keep_reporting(self: Arc<Self>) {
        let _tallying = self.env.spawn(self.clone().keep_tallying());
        loop {
            self.report();
            sleep(REPORT_EVERY).await;
        }
    }

    /// Counts what the node holds of each group, which the leader needs for placement.
    async fn keep_tallying(self: Arc<Self>) {
        let mut counted = None;
        loop {
            let (began, now) =
                (Instant::now(), (self.life(), self.replica.report(|report| report.used_bytes)));
            if counted.replace(now) != Some(now) {
                let bytes = self.bytes_by_group().await;
                self.replica.report(|report| report.group_bytes = bytes.into_iter().collect());
            }
            sleep(REPORT_EVERY.max(began.elapsed() * REST_PER_COUNT)).await;
        }
    }

    /// What a failed disk held doesn't count, since it has yet to be rebuilt.
    async fn bytes_by_group(&self) -> BTreeMap<GroupId, u64> {
        let (mut bytes, disks) =
            (BTreeMap::new(), Vec::from_iter(working(self.entries.read().iter()).cloned()));
        for disk in disks {
            let mut start = Bound::Unbounded;
            while let page = disk.shard_store.list((start, Bound::Unbounded), MAX_BATCH)
                && let Some(last) = page.last()
            {
                page.iter().for_each(|header| {
                    *bytes.entry(header.object.group).or_default() += header.stored_bytes()
                });
                start = Bound::Excluded(last.object.id);
                if page.len() == MAX_BATCH {
                    tokio::task::yield_now().await;
                }
            }
        }
        bytes
    }

    /// Updates the node's report, and says whether it is full.
    pub fn report(&self) -> bool {
        let _changing = self.changing.lock();
        // Two statements, since `capacity` reads the entries too. A writer that waits between two reads of one
        // thread blocks the second for ever.
        let entries = self.entries.read().clone();
        let (capacity_bytes, allowed_bytes) = self.capacity();
        // Folders on one file system share its free space.
        let rooms: BTreeMap<_, _> = working(stores(&entries))
            .map(|disk| (disk.file_system, disk.room(capacity_bytes).at_most(allowed_bytes)))
            .collect();
        let is_full = !rooms.is_empty() && rooms.values().all(|room| room.is_full());
        let free_bytes = rooms.values().map(|room| room.free_bytes).sum::<u64>().min(allowed_bytes);
        let used_bytes: u64 = working(entries.iter()).map(|disk| disk.shard_store.used_bytes()).sum();
        let (all_free_bytes, reserves) =
            (rooms.values().map(|room| room.free_bytes), rooms.values().map(|room| room.reserve_bytes));
        let usable_bytes = (used_bytes + all_free_bytes.sum::<u64>())
            .saturating_sub(reserves.clone().sum())
            .min(capacity_bytes.saturating_sub(reserves.max().unwrap_or(0)));
        // A disk that has only stalled mustn't make the leader move slots away for want of room.
        let is_loading =
            entries.iter().any(|entry| matches!(entry.condition, Condition::Loading | Condition::Stalled));
        let slow = self.replica.meters().slow_disks();
        let disks = entries.iter().filter_map(|entry| {
            let is_store = stores(&entries).any(|store| store.path == entry.path);
            let report = describe(entry, capacity_bytes, allowed_bytes, &slow);
            match entry.is_listed {
                true if is_store => Some(report),
                // The home of a node with other disks shows only while there is something to say of it.
                true => (report.used_bytes > 0 || report.problem.is_some() || report.io_errors > 0)
                    .then_some(DiskReport { free_bytes: 0, ..report }),
                false => (entry.disk.is_some() || !self.can_do_without(None))
                    .then_some(DiskReport { state: DiskState::Leaving, ..report }),
            }
        });
        let (disks, failure) = (disks.collect(), failure(&entries, |_| true));
        self.replica.report(|report| {
            (report.used_bytes, report.free_bytes, report.full) = (used_bytes, free_bytes, is_full);
            (report.disks, report.store_failure) = (disks, failure);
            report.usable_bytes = (!is_loading).then_some(usable_bytes);
        });
        is_full
    }

    /// Whether the node has failed, other than by a hang. That is waited out, as a node that is down is.
    pub fn has_failed_outright(&self) -> bool {
        failure(&self.entries.read(), |condition| matches!(condition, Condition::Failed(_))).is_some()
    }
}

fn describe(entry: &Entry, capacity_bytes: u64, allowed_bytes: u64, slow: &[u64]) -> DiskReport {
    let room =
        working([entry].into_iter()).next().map(|disk| disk.room(capacity_bytes).at_most(allowed_bytes));
    let state = match &entry.condition {
        Condition::Working if room.is_some_and(|room| room.is_full()) => DiskState::Full,
        Condition::Working => DiskState::Up,
        Condition::Loading => DiskState::Loading,
        Condition::Leaving => DiskState::Leaving,
        Condition::Stalled | Condition::Hung | Condition::Failed(_) => DiskState::Failed,
    };
    let Wear { rotten_shards, io_errors } = entry.earlier_wear.with_that_of(entry.disk.as_ref());
    DiskReport {
        path: entry.path.clone(),
        state,
        used_bytes: entry.disk.as_ref().map_or(0, |disk| disk.shard_store.used_bytes()),
        free_bytes: room.map_or(0, |room| room.free_bytes),
        problem: entry.condition.problem(),
        rotten_shards,
        io_errors,
        slow: entry.disk.as_ref().and_then(|disk| disk.id).is_some_and(|id| slow.contains(&id)),
    }
}

/// A node has failed if its home has, since the ledger and the index lie beside it, or if every disk for shards has.
fn failure(entries: &[Entry], counts: fn(&Condition) -> bool) -> Option<String> {
    let problem = |entry: &Entry| {
        entry
            .condition
            .problem()
            .filter(|_| counts(&entry.condition))
            .map(|it| format!("{}: {it}", entry.path))
    };
    let of_all = || stores(entries).map(problem).collect::<Option<Vec<_>>>()?.into_iter().next();
    problem(entries.first()?).or_else(of_all)
}
