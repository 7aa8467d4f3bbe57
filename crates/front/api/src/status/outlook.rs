//! How much room is left, and how long moves and repairs will take.

use std::collections::BTreeMap;

use cairn_ledger::{Node, messages::Status};
use cairn_ledger_policy::{
    Assess,
    balance::Plan,
    capacity::{Capacity, Shortfall},
    usage::Usage,
};
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct Outlook {
    /// The room left for backups. This and the next two are `None` while a node is down.
    pub usable_bytes: Option<u64>,
    #[serde(skip)]
    pub percent_full: Option<f64>,
    pub days_until_full: Option<u64>,
    /// The room that is kept from backups for copies of what is left of lost packs.
    pub claimed_bytes: u64,
    pub add: Option<Addition>,
    /// Old data is still following a change of the code.
    pub recoding: bool,
    pub transfers: Vec<Transfer>,
}

/// What to add soon: `bytes`, which is as much as `nodes` or `disks` like the largest.
#[derive(Serialize, ToSchema)]
pub struct Addition {
    pub bytes: u64,
    pub nodes: usize,
    /// `None` if no node has several.
    pub disks: Option<u64>,
    #[serde(skip)]
    pub advice: String,
}

/// Shards that a node has yet to get.
#[derive(Serialize, ToSchema)]
pub struct Transfer {
    pub node: String,
    pub kind: TransferKind,
    pub bytes_left: u64,
    pub seconds_left: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransferKind {
    Move,
    Repair,
}

impl Outlook {
    pub(super) fn of(status: &Status) -> Self {
        let (map, usage) = (&status.map, status.usage());
        let planned = Plan::of(map, &usage, |_| true).bytes_by_taker();
        let planned = |node: &Node| planned.get(&node.id).copied().unwrap_or(0);
        let transfers = map.members().filter_map(|node| Transfer::to(node, status, &usage, planned(node)));
        let capacity = Capacity::of(map, &usage, status.growth);
        let addition = |lack: &Shortfall| Addition {
            bytes: lack.bytes,
            nodes: lack.nodes,
            disks: disks_for(status, lack).map(|(count, _)| count),
            advice: advice(status, lack),
        };
        let percent =
            |it: &Capacity| (it.stored_bytes as f64 / it.total_bytes.max(1) as f64).min(1.0) * 100.0;
        let days_left =
            |it: &Capacity| it.days_left.map(|days| if status.room_bytes(it) == 0 { 0 } else { days });
        Self {
            usable_bytes: capacity.as_ref().map(|capacity| status.room_bytes(capacity)),
            percent_full: capacity.as_ref().map(percent),
            days_until_full: capacity.as_ref().and_then(days_left),
            claimed_bytes: status.claimed_bytes,
            add: capacity.and_then(|capacity| capacity.shortfall).as_ref().map(addition),
            recoding: map.is_recoding,
            transfers: transfers.collect(),
        }
    }
}

fn advice(status: &Status, lack: &Shortfall) -> String {
    if lack.node_bytes == 0 {
        return "the nodes have no usable room; free some on their disks, or add disks".into();
    }
    let more = |count: u64, noun, bytes| {
        format!("{count} more {noun}{} of {}", if count == 1 { "" } else { "s" }, cairn_units::bytes(bytes))
    };
    let disks = disks_for(status, lack)
        .map(|(count, bytes)| format!(", or {} on the fullest nodes", more(count, "disk", bytes)));
    format!("add {}{}", more(lack.nodes as u64, "node", lack.node_bytes), disks.unwrap_or_default())
}

/// How many disks like the largest would do, and its size. `None` if no node has several.
fn disks_for(status: &Status, lack: &Shortfall) -> Option<(u64, u64)> {
    let reports = status.reports.values().filter(|report| report.disks.len() > 1);
    let sizes = reports.flat_map(|report| &report.disks).map(|disk| disk.used_bytes + disk.free_bytes);
    sizes.max().filter(|&size| size > 0).map(|size| (lack.bytes.div_ceil(size), size))
}

impl Transfer {
    fn to(node: &Node, status: &Status, usage: &Usage, planned_bytes: u64) -> Option<Self> {
        let report = status.reports.get(&node.id)?;
        let held: BTreeMap<_, _> = report.group_bytes.iter().copied().collect();
        let (mut bytes_left, mut is_filling) = (planned_bytes, false);
        for group in &status.map.groups {
            let Some(slot) = group.slots.iter().find(|slot| slot.node == node.id) else { continue };
            is_filling |= slot.filling.is_some();
            if slot.filling.is_some() || report.has_gaps() {
                bytes_left +=
                    usage.slot_bytes(group.id).saturating_sub(held.get(&group.id).copied().unwrap_or(0));
            }
        }
        (is_filling || report.has_gaps() || planned_bytes > 0).then(|| Self {
            node: node.spec.name.clone(),
            kind: if report.has_gaps() { TransferKind::Repair } else { TransferKind::Move },
            bytes_left,
            seconds_left: report.repair_rate.and_then(|rate| bytes_left.checked_div(rate)),
        })
    }
}
