//! Choosing shards to move from a node's fullest disk to its emptiest, as after a disk was added.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
};

use cairn_core::ObjectId;
use cairn_store_client::{ShardHeader, messages::MAX_BATCH};

use super::{
    Disks, LoadedDisk,
    routing::{affinity, stores, working},
};

/// Disks whose fills differ by less than this are left to the placement of new shards.
const TOLERANCE: f64 = 0.05;
/// A few seconds' work. Repair waits for a batch to end.
const BATCH_BYTES: f64 = (256 << 20) as f64;

pub struct Shift {
    pub from: Arc<LoadedDisk>,
    pub to: Arc<LoadedDisk>,
    pub shards: Vec<ShardHeader>,
}

/// How far each disk, by its file system, has been gone through.
#[derive(Default)]
pub struct Cursors(BTreeMap<u64, ObjectId>);

impl Disks {
    /// The next batch, if the disks are uneven and the emptiest has room.
    pub fn next_shift(&self, cursors: &mut Cursors) -> Option<Shift> {
        let disks: Vec<_> = working(stores(&self.entries.read())).cloned().collect();
        // Folders on one file system have no fill of their own.
        if disks.iter().map(|disk| disk.file_system).collect::<BTreeSet<_>>().len() < disks.len() {
            return None;
        }
        let (capacity_bytes, allowed_bytes) = self.capacity();
        let used = |disk: &Arc<LoadedDisk>| disk.shard_store.used_bytes() as f64;
        let size =
            |disk: &Arc<LoadedDisk>| (used(disk) + disk.room(capacity_bytes).free_bytes as f64).max(1.0);
        let fill = |disk: &Arc<LoadedDisk>| used(disk) / size(disk);
        let from = disks.iter().max_by(|a, b| fill(a).total_cmp(&fill(b)))?.clone();
        let to = disks.iter().min_by(|a, b| fill(a).total_cmp(&fill(b)))?.clone();
        let mean = disks.iter().map(used).sum::<f64>() / disks.iter().map(size).sum::<f64>();
        // Neither disk goes much past the mean, so no shard comes back.
        let (excess, lack) = (fill(&from) - mean + TOLERANCE / 4.0, mean - fill(&to) + TOLERANCE / 4.0);
        let mut budget = (excess * size(&from)).min(lack * size(&to)).min(BATCH_BYTES) as u64;
        if fill(&from) - fill(&to) <= TOLERANCE
            || !to.room(capacity_bytes).at_most(allowed_bytes).fits(budget, false)
        {
            return None;
        }

        let start = cursors.0.remove(&from.file_system).map_or(Bound::Unbounded, Bound::Excluded);
        let mut shards = from.shard_store.list((start, Bound::Unbounded), MAX_BATCH);
        cursors.0.extend(shards.get(MAX_BATCH - 1).map(|last| (from.file_system, last.object.id)));
        // Taking only a share of each page keeps one host's restore from falling on the new disk alone.
        let share = shards.len().div_ceil(disks.len());
        shards.sort_by_key(|header| Reverse(affinity(to.id, header.object.id)));
        // Salvage and repair count on the list of an unsettled writer's shards, so those stay where they are.
        shards.retain(|header| {
            let left = budget.checked_sub(header.stored_bytes());
            left.filter(|_| self.replica.read().is_settled(header.object.id.writer()))
                .map(|left| budget = left)
                .is_some()
        });
        shards.truncate(share);
        shards.sort_by_key(|header| header.object.id);
        Some(Shift { from, to, shards })
    }
}
