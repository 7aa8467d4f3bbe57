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
    tools::unmount(folder)?;
    tools::unmount_elsewhere(folder);
    let snapshot = format!("{dataset}@{name}");
    let Err(refusal) = run(&["zfs", "destroy", &snapshot]) else { return Ok(()) };
    // It may never have been made, or its dataset may have been renamed or destroyed. Its own name is random.
    let (pool, ending) = (dataset.split('/').next().unwrap_or(dataset), format!("@{name}"));
    let listed = run(&["zfs", "list", "-H", "-o", "name", "-t", "snapshot", "-r", pool])?;
    match Vec::from_iter(listed.lines().filter(|line| line.ends_with(&ending)))[..] {
        [] => Ok(()),
        [moved] if moved != snapshot => run(&["zfs", "destroy", moved]).map(drop),
        // It is busy, or `zfs receive` has made copies, of which none can be told from it.
        _ => Err(refusal),
    }
}
