//! What one timed step measured, and the table of them all.

use serde::Serialize;

use super::hardware::Work;
use crate::{percentile, spread};

#[derive(Clone, Serialize)]
pub struct Figures {
    pub step: &'static str,
    pub tool: String,
    pub night: u64,
    pub seconds: f64,
    #[serde(flatten)]
    pub disks: Work,
    pub wire_bytes: u64,
    pub client_cpu_seconds: f64,
    pub stored_bytes: u64,
    /// How much the store grew or shrank.
    pub growth_bytes: i64,
}

/// Seconds with their range, and the medians of the rest.
pub fn summarise(all: &[Figures]) {
    let mut rows: Vec<(&str, &str)> = Vec::new();
    for row in all.iter().map(|figures| (figures.step, &*figures.tool)) {
        if !rows.contains(&row) {
            rows.push(row);
        }
    }
    rows.sort_by_key(|&(step, _)| all.iter().position(|figures| figures.step == step));
    println!(
        "| Step | Tool | Seconds | Reads | MB read | Writes | MB written | Wire, MB | Client CPU, s | Growth, MB | Stored, MB |"
    );
    for (step, tool) in rows {
        let runs = || all.iter().filter(|figures| (figures.step, &*figures.tool) == (step, tool));
        let median = |figure: fn(&Figures) -> f64| percentile(runs().map(figure), 0.5);
        println!(
            "| {step} | {tool} | {} | {:.0} | {:.1} | {:.0} | {:.1} | {:.1} | {:.1} | {:.1} | {:.0} |",
            spread(&runs().map(|figures| figures.seconds).collect::<Vec<_>>()),
            median(|run| run.disks.reads as f64),
            median(|run| run.disks.bytes_read as f64 / 1e6),
            median(|run| run.disks.writes as f64),
            median(|run| run.disks.bytes_written as f64 / 1e6),
            median(|run| run.wire_bytes as f64 / 1e6),
            median(|run| run.client_cpu_seconds),
            median(|run| run.growth_bytes as f64 / 1e6),
            median(|run| run.stored_bytes as f64 / 1e6),
        );
    }
}
