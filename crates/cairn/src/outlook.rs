//! The part of `cairn status` that says how much room is left, and how long moves and repairs will take.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::Level;
use cairn_ledger::{
    Node,
    messages::Status,
    policy::{
        balance::Plan,
        capacity::{Capacity, Shortfall},
        usage::Usage,
    },
};
use serde::Serialize;
use serde_json::{Value, json};

use crate::{output, units};

/// The text names this many nodes. `--json` names them all.
const TRANSFERS_SHOWN: usize = 10;

pub struct Outlook<'a> {
    status: &'a Status,
    capacity: Option<Capacity>,
    transfers: Vec<Transfer<'a>>,
}

/// Shards that a node has yet to get.
#[derive(Serialize)]
struct Transfer<'a> {
    node: &'a str,
    kind: &'static str,
    bytes_left: u64,
    seconds_left: Option<u64>,
}

impl<'a> Outlook<'a> {
    pub fn of(status: &'a Status) -> Self {
        let (map, usage) = (&status.map, status.usage());
        let planned = (map.level > Level::FIRST).then(|| Plan::of(map, &usage, |_| true).bytes_by_taker());
        let planned =
            |node: &Node| planned.as_ref().and_then(|bytes| bytes.get(&node.id)).copied().unwrap_or(0);
        let transfers = map.members().filter_map(|node| Transfer::to(node, status, &usage, planned(node)));
        Self { status, capacity: Capacity::of(map, &usage, status.growth), transfers: transfers.collect() }
    }

    /// Adds its fields to the status.
    pub fn extend_json(&self, value: &mut Value) {
        let capacity = self.capacity.as_ref();
        value["usable_bytes"] = json!(capacity.map(|capacity| self.usable_bytes(capacity)));
        value["days_until_full"] = json!(capacity.and_then(|capacity| capacity.days_left));
        value["add"] = json!(capacity.and_then(|capacity| capacity.shortfall.as_ref()).map(|lack| {
            json!({ "bytes": lack.bytes, "nodes": lack.nodes, "disks": self.disks_for(lack).map(|(count, _)| count) })
        }));
        value["recoding"] = json!(self.status.map.is_recoding);
        value["transfers"] = json!(self.transfers);
    }

    /// Labels and their texts.
    pub fn lines(&self) -> Vec<(&'static str, String)> {
        let mut lines = Vec::new();
        if let Some(capacity) = &self.capacity {
            let percent =
                (capacity.stored_bytes as f64 / capacity.total_bytes.max(1) as f64).min(1.0) * 100.0;
            let days =
                capacity.days_left.map(|days| format!("; full in about {days} days")).unwrap_or_default();
            let room = units::bytes(self.usable_bytes(capacity));
            lines.push(("", format!("{percent:.0}% full, with room for {room} more of backups{days}")));
            lines.extend(capacity.shortfall.as_ref().map(|lack| ("LOW SPACE", self.advice(lack))));
        }
        if self.status.map.is_recoding {
            lines.push(("Recoding", "data under an earlier code is being rewritten".into()));
        }
        for transfer in self.transfers.iter().take(TRANSFERS_SHOWN) {
            let (name, bytes) = (output::escape(transfer.node), units::bytes(transfer.bytes_left));
            let time = transfer.seconds_left.map(|seconds| format!(", about {} left", rounded(seconds)));
            let label = if transfer.kind == "repair" { "Repairing" } else { "Moving" };
            lines.push((label, format!("{bytes} to {name}{}", time.unwrap_or_default())));
        }
        if self.transfers.len() > TRANSFERS_SHOWN {
            lines.push(("", format!("and {} more; see `--json`", self.transfers.len() - TRANSFERS_SHOWN)));
        }
        lines
    }

    /// What is left for packs, once parity is taken off.
    fn usable_bytes(&self, capacity: &Capacity) -> u64 {
        let map = &self.status.map;
        let (code, active) = (map.settings.code, map.members().filter(|node| map.is_active(node.id)).count());
        let width = code.width().min(active).max(1) as u64;
        let data = width.saturating_sub(code.parity.into()).max(1);
        capacity.total_bytes.saturating_sub(capacity.stored_bytes) / width * data
    }

    fn advice(&self, lack: &Shortfall) -> String {
        let more = |count: u64, noun, bytes| {
            format!("{count} more {noun}{} of {}", if count == 1 { "" } else { "s" }, units::bytes(bytes))
        };
        let disks = self
            .disks_for(lack)
            .map(|(count, bytes)| format!(", or {} on the fullest nodes", more(count, "disk", bytes)));
        format!("add {}{}", more(lack.nodes as u64, "node", lack.node_bytes), disks.unwrap_or_default())
    }

    /// How many disks like the largest would do, and its size. `None` if no node has several.
    fn disks_for(&self, lack: &Shortfall) -> Option<(u64, u64)> {
        let reports = self.status.reports.values().filter(|report| report.disks.len() > 1);
        let sizes = reports.flat_map(|report| &report.disks).map(|disk| disk.used_bytes + disk.free_bytes);
        sizes.max().filter(|&size| size > 0).map(|size| (lack.bytes.div_ceil(size), size))
    }
}

impl<'a> Transfer<'a> {
    fn to(node: &'a Node, status: &Status, usage: &Usage, planned_bytes: u64) -> Option<Self> {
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
            node: &node.spec.name,
            kind: if report.has_gaps() { "repair" } else { "move" },
            bytes_left,
            seconds_left: report.repair_rate.and_then(|rate| bytes_left.checked_div(rate)),
        })
    }
}

/// To the second below two minutes, to the minute below two hours, and else to the hour.
fn rounded(seconds: u64) -> humantime::FormattedDuration {
    let unit = [3600, 60].into_iter().find(|unit| seconds >= 2 * unit).unwrap_or(1);
    humantime::format_duration(Duration::from_secs(seconds.max(1) / unit * unit))
}
