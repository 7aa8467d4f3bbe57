//! Snapshots of ZFS.

use cairn_core::Result;

use crate::tools::{self, run};

pub fn make(dataset: &str, name: &str, folder: &str) -> Result<()> {
    let snapshot = format!("{dataset}@{name}");
    run(&["zfs", "snapshot", &snapshot])?;
    tools::mount("zfs", "ro", &snapshot, folder)
}

/// Removes as much of it as there is.
pub fn remove(dataset: &str, name: &str, folder: &str) -> Result<()> {
    let snapshot = format!("{dataset}@{name}");
    tools::unmount(folder)?;
    let listed = run(&["zfs", "list", "-H", "-o", "name", "-t", "snapshot", "-d", "1", dataset])?;
    if listed.lines().any(|line| line == snapshot) {
        run(&["zfs", "destroy", &snapshot])?;
    }
    Ok(())
}
