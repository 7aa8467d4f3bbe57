//! How much room the nodes have for a batch's copies. No I/O.

use cairn_core::Code;
use cairn_ledger::{
    ClusterMap,
    messages::{NodeReport, Status},
};
use cairn_ledger_policy::{
    Assess,
    groups::{self, Placer},
};
use cairn_mark::is_nearly_full;

use super::victims::{Candidate, Condition};

/// A batch's copies may take this share of the free space. Backups go on meanwhile, and need the rest.
const ROOM_DIVISOR: u64 = 4;
/// Nor do they take more than this share of the room that backups have left, since a stalled round keeps its copies.
const BACKUPS_ROOM_DIVISOR: u64 = 3;
/// Until the disks are this full, waste costs nothing, and copying does.
const ROOMY_PERCENT: u64 = 70;

/// How much more the nodes can hold before they are no longer roomy. It is negative once they are past that.
pub fn spare_bytes(status: &Status) -> i64 {
    let reports = || status.reports.values().filter(|report| report.failure().is_none());
    if reports().any(is_nearly_full) {
        return i64::MIN;
    }
    let spare = |report: &NodeReport| {
        let roomy_bytes = report.used_bytes.saturating_add(report.free_bytes) / 100 * ROOMY_PERCENT;
        i128::from(roomy_bytes) - i128::from(report.used_bytes)
    };
    reports().map(spare).sum::<i128>().clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// Rewriting worn packs frees nothing, so a batch of their copies mustn't make a node full for backups.
pub fn suffices_for_wear(status: &Status) -> bool {
    status.reports.values().filter(|report| report.failure().is_none()).all(has_room_for_two_batches)
}

fn has_room_for_two_batches(report: &NodeReport) -> bool {
    let filled_bytes = report.used_bytes.saturating_add(report.free_bytes / ROOM_DIVISOR * 2);
    report.usable_bytes.is_none_or(|usable_bytes| filled_bytes <= usable_bytes)
}

/// Of the code that can be written without any node's reserve, or with what the nodes lend to a change of the code.
pub fn data_shards(status: &Status) -> u8 {
    let (map, usage) = (&map_as_reported(status), &status.usage());
    let placer = Placer { map, usage, avoid: &[], use_reserve: usage.lends_reserves(map) };
    placer.grant(0).map_or(0, |layouts| layouts[0].data_shards)
}

/// Has a change of the code stop short of the nodes' reserves, without which nothing could be collected again.
pub fn spare_what_would_grow(victims: &mut Vec<Candidate>, status: &Status, target: Code) {
    if !has_room_for(&map_as_reported(status), target) {
        victims.retain(|victim| !would_grow(victim, target));
    }
}

fn has_room_for(map: &ClusterMap, target: Code) -> bool {
    map.nodes.iter().filter(|node| node.takes_writes()).count() >= target.width()
}

fn would_grow(victim: &Candidate, target: Code) -> bool {
    let on_disk = |bytes: u64, code: Code| bytes * code.width() as u64 / u64::from(code.data);
    victim.condition == Condition::TooWide
        && on_disk(victim.live_bytes, target) > on_disk(victim.pack.len.into(), victim.code)
}

/// How many bytes of chunks the next batch may copy. A node that gets none of them doesn't limit it.
pub fn bytes(status: &Status, target: Code, victims: &[Candidate]) -> u64 {
    let map = map_as_reported(status);
    let is_full = |node| map.node(node).is_some_and(|node| node.full);
    let layouts = groups::grant(&map, 0, &[], true).unwrap_or_default();
    let may_have_borrowed = map.is_recoding && !has_room_for(&map, target);
    let uses_reserve =
        may_have_borrowed || layouts.iter().flat_map(|layout| &layout.nodes).any(|&node| is_full(node));
    let takers = status
        .reports
        .iter()
        .filter(|(node, report)| report.failure().is_none() && (uses_reserve || !is_full(**node)));
    let room = Vec::from_iter(takers.map(|(&node, report)| room_on(report, is_full(node))));
    // All of a batch may go to one group, and what grows is not given back afterwards.
    let slot_bytes = match victims.iter().any(|victim| would_grow(victim, target)) {
        true => room.into_iter().min().unwrap_or(0),
        false => placeable_bytes(room, target.width()) / target.width() as u64,
    };
    slot_bytes * u64::from(target.data)
}

fn room_on(report: &NodeReport, is_full: bool) -> u64 {
    let most = report.free_bytes / ROOM_DIVISOR;
    let for_backups = report.usable_bytes.map(|usable_bytes| usable_bytes.saturating_sub(report.used_bytes));
    // Where backups are refused already, the largest batches end that soonest.
    for_backups.filter(|_| !is_full).map_or(most, |bytes| (bytes / BACKUPS_ROOM_DIVISOR).min(most))
}

/// How many bytes of shards fit on nodes with this much `room`, if each pack needs `width` different nodes. The roomiest
/// nodes may be able to take a shard of every pack, and it is then the others together that set the limit.
fn placeable_bytes(mut room: Vec<u64>, width: usize) -> u64 {
    room.sort();
    let width = width.min(room.len());
    let slot_bytes = (0..width).map(|roomiest| {
        let others = room[..room.len() - roomiest].iter().copied().fold(0, u64::saturating_add);
        others / (width - roomiest) as u64
    });
    slot_bytes.min().unwrap_or(0) * width as u64
}

/// A small batch can end before the ledger has heard that it filled a node.
fn map_as_reported(status: &Status) -> ClusterMap {
    let mut map = status.map.clone();
    for node in &mut map.nodes {
        node.full |= status.reports.get(&node.id).is_some_and(|report| report.full);
    }
    map
}

#[test]
fn a_node_with_little_room_limits_a_batch_only_if_every_pack_needs_it() {
    assert_eq!(placeable_bytes(vec![100, 1, 100], 3), 3);
    assert_eq!(placeable_bytes(vec![100, 2, 100, 100], 3), 300);
    assert_eq!(placeable_bytes(vec![900, 10, 10, 10, 10], 3), 60);
    assert_eq!([vec![], vec![5, 9]].map(|room| placeable_bytes(room, 3)), [0, 10]);
}

#[test]
fn a_node_whose_free_space_is_mostly_its_reserve_has_no_room_for_wear() {
    let has_room = |(used_bytes, usable_bytes)| {
        let (free_bytes, usable_bytes) = (1000 - used_bytes, Some(usable_bytes));
        has_room_for_two_batches(&NodeReport {
            used_bytes,
            free_bytes,
            usable_bytes,
            ..NodeReport::default()
        })
    };
    assert_eq!([(400, 750), (700, 750), (890, 998)].map(has_room), [true, false, true]);
}

#[test]
fn a_batch_leaves_backups_some_of_their_last_room() {
    let report =
        NodeReport { used_bytes: 745, free_bytes: 255, usable_bytes: Some(750), ..NodeReport::default() };
    assert_eq!([room_on(&report, false), room_on(&report, true)], [1, 63]);
}
