//! How much room the nodes have for a batch's copies. No I/O.

use cairn_core::Code;
use cairn_ledger::{ClusterMap, messages::Status, policy::groups};

use super::victims::{Candidate, Condition};

/// A batch's copies may take this share of the free space. Backups go on meanwhile, and need the rest.
const ROOM_DIVISOR: u64 = 4;
/// Space comes back at least this often, however much is free.
const MAX_BATCH_BYTES: u64 = 1 << 40;

/// Of the code that can be written without any node's reserve.
pub fn data_shards(status: &Status) -> u8 {
    groups::grant(&map_as_reported(status), 0, &[], false).map_or(0, |layouts| layouts[0].data_shards)
}

/// Has a change of the code stop short of the nodes' reserves, without which nothing could be collected again.
pub fn spare_what_would_grow(victims: &mut Vec<Candidate>, status: &Status, target: Code) {
    let map = map_as_reported(status);
    if map.nodes.iter().filter(|node| node.takes_writes()).count() < target.width() {
        let on_disk = |bytes: u64, code: Code| bytes * code.width() as u64 / u64::from(code.data);
        victims.retain(|victim| {
            victim.condition != Condition::TooWide
                || on_disk(victim.live_bytes, target) <= on_disk(victim.pack.len.into(), victim.code)
        });
    }
}

/// How many bytes of chunks the next batch may copy. A node that gets none of them doesn't limit it.
pub fn bytes(status: &Status, target: Code) -> u64 {
    let map = map_as_reported(status);
    let is_full = |node| map.node(node).is_some_and(|node| node.full);
    let layouts = groups::grant(&map, 0, &[], true).unwrap_or_default();
    let uses_reserve = layouts.iter().flat_map(|layout| &layout.nodes).any(|&node| is_full(node));
    let takers = status
        .reports
        .iter()
        .filter(|(node, report)| report.failure().is_none() && (uses_reserve || !is_full(**node)));
    let free: Vec<u64> = takers.map(|(_, report)| report.free_bytes).collect();
    let least_free = free.iter().copied().min().unwrap_or(0);
    let shard_bytes = (least_free / ROOM_DIVISOR).saturating_mul(free.len() as u64) / target.width() as u64;
    shard_bytes.saturating_mul(target.data.into()).min(MAX_BATCH_BYTES)
}

/// A small batch can end before the ledger has heard that it filled a node.
fn map_as_reported(status: &Status) -> ClusterMap {
    let mut map = status.map.clone();
    for node in &mut map.nodes {
        node.full |= status.reports.get(&node.id).is_some_and(|report| report.full);
    }
    map
}
