//! What a window measured.

use std::time::Duration;

use cairn_lab::fleet::Host;
use serde::Serialize;

use super::night::Fault;
use crate::{percentile, spread, tools::Backup};

#[derive(Default, Serialize)]
pub struct Figures {
    pub tool: String,
    pub night: u64,
    pub fault: Option<Fault>,
    pub start_unix_seconds: f64,
    pub window_seconds: f64,
    pub expiry_seconds: Option<f64>,
    /// The median and the 99th percentile, for the smaller half of the hosts, the next 45%, and the largest 5%.
    pub backup_seconds: [[f64; 2]; 3],
    pub client_cpu_seconds: f64,
    pub server_cpu_seconds: f64,
    pub stored_bytes: u64,
    /// These three are sums of what Cairn's backups report.
    pub bytes_new: u64,
    pub bytes_sent: u64,
    pub retries: u64,
}

impl Figures {
    pub fn of(window: Duration, hosts: &[Host], backups: &[Backup]) -> Self {
        let mut by_size: Vec<_> = hosts.iter().zip(backups).collect();
        by_size.sort_by_key(|(host, _)| host.files);
        let class = |(from, to): (usize, usize)| {
            let members = &by_size[by_size.len() * from / 100..by_size.len() * to / 100];
            let seconds = || members.iter().map(|(_, backup)| backup.process.elapsed.as_secs_f64());
            [0.5, 0.99].map(|share| (percentile(seconds(), share) * 1e3).round() / 1e3)
        };
        let reports: Vec<_> = backups.iter().filter_map(|backup| backup.process.json().ok()).collect();
        let sum = |field: &str| reports.iter().filter_map(|report| report[field].as_u64()).sum();
        Self {
            window_seconds: window.as_secs_f64(),
            backup_seconds: [(0, 50), (50, 95), (95, 100)].map(class),
            client_cpu_seconds: backups
                .iter()
                .map(|backup| backup.process.cpu)
                .sum::<Duration>()
                .as_secs_f64(),
            bytes_new: sum("bytes_new"),
            bytes_sent: sum("bytes_sent"),
            retries: sum("retries"),
            ..Self::default()
        }
    }
}

/// Prints the median and range of the undisturbed timed nights.
pub fn summarise(label: &str, nights: &[Figures]) {
    let column = |figure: fn(&Figures) -> f64| {
        spread(&nights.iter().filter(|night| night.fault.is_none()).map(figure).collect::<Vec<_>>())
    };
    println!(
        "{label}: client cpu {} s, server cpu {} s, expiry {} s, stored {} MB, window {} s",
        column(|night| night.client_cpu_seconds),
        column(|night| night.server_cpu_seconds),
        column(|night| night.expiry_seconds.unwrap_or(0.0)),
        nights.last().map_or(0, |night| night.stored_bytes / 1_000_000),
        column(|night| night.window_seconds),
    );
}
