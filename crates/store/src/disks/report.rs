//! What a node tells the leader about its disks.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_ledger::messages::{DiskReport, DiskState};

use super::{
    Condition, Disks, Entry,
    routing::{stores, working},
};

const REPORT_EVERY: Duration = Duration::from_millis(500);

impl Disks {
    pub(super) async fn keep_reporting(self: Arc<Self>) {
        loop {
            self.report();
            tokio::time::sleep(REPORT_EVERY).await;
        }
    }

    /// Updates the node's report, and says whether it is full.
    pub(crate) fn report(&self) -> bool {
        let _changing = self.changing.lock();
        // Two statements, since `capacity` reads the entries too. A writer that waits between two reads of one
        // thread blocks the second for ever.
        let entries = self.entries.read().clone();
        let (capacity_bytes, allowed_bytes) = self.capacity();
        // Folders on one file system share its free space.
        let rooms: BTreeMap<_, _> = working(stores(&entries))
            .map(|disk| (&disk.mount_point, disk.room(capacity_bytes).at_most(allowed_bytes)))
            .collect();
        let is_full = !rooms.is_empty() && rooms.values().all(|room| room.is_full());
        let free_bytes = rooms.values().map(|room| room.free_bytes).sum::<u64>().min(allowed_bytes);
        let used_bytes = working(entries.iter()).map(|disk| disk.shelf.used_bytes()).sum();
        let disks = entries.iter().filter_map(|entry| {
            let is_store = stores(&entries).any(|store| store.path == entry.path);
            let report = describe(entry, capacity_bytes, allowed_bytes);
            match entry.is_listed {
                true if is_store => Some(report),
                // The home of a node with other disks shows only while there is something to say of it.
                true => (report.used_bytes > 0 || report.problem.is_some())
                    .then_some(DiskReport { free_bytes: 0, ..report }),
                false => entry.disk.is_some().then_some(DiskReport { state: DiskState::Leaving, ..report }),
            }
        });
        let (disks, failure) = (disks.collect(), failure(&entries));
        self.replica.report(|report| {
            (report.used_bytes, report.free_bytes, report.full) = (used_bytes, free_bytes, is_full);
            (report.disks, report.store_failure) = (disks, failure);
        });
        is_full
    }
}

fn describe(entry: &Entry, capacity_bytes: u64, allowed_bytes: u64) -> DiskReport {
    let room =
        working([entry].into_iter()).next().map(|disk| disk.room(capacity_bytes).at_most(allowed_bytes));
    let (state, problem) = match &entry.condition {
        Condition::Working if room.is_some_and(|room| room.is_full()) => (DiskState::Full, None),
        Condition::Working => (DiskState::Up, None),
        Condition::Loading => (DiskState::Loading, None),
        Condition::Leaving => (DiskState::Leaving, None),
        Condition::Failed(error) => (DiskState::Failed, Some(error.message.clone())),
    };
    DiskReport {
        path: entry.path.clone(),
        state,
        used_bytes: entry.disk.as_ref().map_or(0, |disk| disk.shelf.used_bytes()),
        free_bytes: room.map_or(0, |room| room.free_bytes),
        problem,
    }
}

/// A node has failed if its home has, since the ledger and the index lie beside it, or if every disk for shards has.
fn failure(entries: &[Entry]) -> Option<String> {
    let problem = |entry: &Entry| match &entry.condition {
        Condition::Failed(error) => Some(format!("{}: {error}", entry.path)),
        _ => None,
    };
    let of_all = || stores(entries).map(problem).collect::<Option<Vec<_>>>()?.into_iter().next();
    problem(entries.first()?).or_else(of_all)
}
