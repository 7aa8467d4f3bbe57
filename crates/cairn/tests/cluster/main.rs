//! Tests that run the `cairn` binary against clusters of real processes.

mod admin_guides;
mod admission;
mod backup;
mod changes;
mod client_cache;
mod client_crashes;
mod client_limits;
mod client_memory;
mod collection;
mod confinement;
mod consolidation;
mod costs;
mod credentials;
mod delegation;
mod dev;
mod disks;
mod erasing;
mod fleet;
mod holes;
mod host_guides;
mod hosts;
mod images;
mod jobs;
mod keeping;
mod library;
mod lost_settings;
mod manual;
mod membership;
mod migrating;
mod mirror;
mod mistakes;
mod old_copies;
mod operations;
mod reading;
mod readme;
mod recovery;
mod restarts;
mod resuming;
mod roles;
mod series;
mod serve;
mod sites;
mod sources;
mod storage;
mod teams;
mod upgrade;
mod watching;

use anyhow::Result;
use cairn_lab::harness::{ClusterSpec, LocalCluster};

fn start(spec: ClusterSpec) -> Result<LocalCluster> {
    LocalCluster::start(env!("CARGO_BIN_EXE_cairn"), spec)
}

fn text(path: &std::path::Path) -> &str {
    path.to_str().expect("the scratch folder has a plain name")
}
