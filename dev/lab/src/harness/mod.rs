//! Real clusters of real processes on this machine. Read [`LocalCluster`] and [`Client`] first.

mod client;
mod clock;
mod cluster;
mod hooks;
mod metrics;
mod process;
mod qemu;
mod watcher;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

pub use self::{
    client::Client,
    clock::Clock,
    cluster::{ClusterSpec, LocalCluster, cpu_of},
    hooks::Hooks,
    metrics::{scrape, scrape_with},
    process::{Finished, Process, Signal, signal},
    qemu::Qemu,
    watcher::Watcher,
};

/// Long enough for two busy cores. It only ever ends a wait that has gone wrong.
const PATIENCE: Duration = Duration::from_secs(180);

/// Polls until `look` finds something.
pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let began = Instant::now();
    loop {
        if let Some(found) = look()? {
            return Ok(found);
        }
        ensure!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(
            (began.elapsed() / 10).clamp(Duration::from_millis(5), Duration::from_millis(500)),
        );
    }
}
