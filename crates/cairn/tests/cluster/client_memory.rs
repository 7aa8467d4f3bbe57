//! Nothing on a client grows with the store.

use std::fs;

use anyhow::{Context, Result};
use cairn_lab::harness::{ClusterSpec, LocalCluster};

use crate::client_crashes::source;

/// The most memory that a new host has used by the end of a small backup.
fn peak_bytes(cluster: &LocalCluster, seed: u64) -> Result<u64> {
    let path = cluster.path(&format!("small{seed}"));
    cairn_lab::fleet::write(&path.join("file"), &cairn_lab::fleet::noise(seed, 10_000))?;
    cluster.hooks().arm("backup.finished")?;
    let backup = cluster.host(&format!("host{seed}"))?.start_backup(&path, &[])?;
    cluster.hooks().reached("backup.finished")?;
    let status = fs::read_to_string(format!("/proc/{}/status", backup.pid()))?;
    cluster.hooks().release("backup.finished")?;
    backup.wait()?.ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? * 1024)
}

/// restic 1988.
#[test]
fn a_small_host_needs_no_more_memory_when_others_have_grown_the_index() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1).chunk_size(128))?;
    let alone = peak_bytes(&cluster, 1)?;
    cluster.host("large")?.backup(&source(&cluster, 7, 64)?)?;
    let entries = cluster.admin().json(&["status"])?["index_entries"].as_u64().unwrap();
    assert!(entries > 400_000, "{entries}");
    // Half of what the ids alone would take.
    let among_others = peak_bytes(&cluster, 2)?;
    assert!(among_others < alone + 16 * entries, "{alone} bytes became {among_others}");
    Ok(())
}
