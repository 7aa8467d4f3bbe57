//! Takes the snapshots of a running guest's images at one moment.

use std::fs;

use cairn_core::{Context, Result};
use serde_json::{Value, json};

use super::Snapshots;
use crate::{Order, agent, migration, monitor::query, running::Machine, scratch::Scratch};

/// This file in the scratch folder says that Cairn may have paused the guest.
const PAUSED: &str = "paused";

/// Returns whether the guest's file systems were frozen, or why its agent failed to do that.
pub fn take(
    machine: &dyn Machine,
    snapshots: &mut Snapshots,
    order: &Order,
    scratch: &Scratch,
) -> Result<Result<bool>> {
    if order.is_dry_run {
        return snapshots.take().map(|()| Ok(false));
    }
    let frozen = if order.freezes { agent::freeze(machine, scratch) } else { Ok(false) };
    let taken = take_together(machine, snapshots, frozen == Ok(true), scratch);
    let (resumed, thawed) = (resume(machine, scratch), agent::thaw(machine, scratch));
    taken.and(resumed).and_then(|()| migration::lift_bar(machine))?;
    Ok(frozen.and_then(|frozen| thawed.map(|()| frozen)))
}

/// One snapshot is of one moment by itself. Several are, if the guest has seen no write end while they were made.
fn take_together(
    machine: &dyn Machine,
    snapshots: &mut Snapshots,
    is_frozen: bool,
    scratch: &Scratch,
) -> Result<()> {
    if snapshots.count() == 1 {
        return snapshots.take();
    }
    let is_running = || query::<Value>(machine, "query-status").map(|status| status["running"] == true);
    // A frozen guest may still write to its swap or to a raw partition, and someone may resume a paused one.
    if (is_frozen || !is_running()?) && is_still(machine, snapshots)? {
        return Ok(());
    }
    // Nothing could resume a guest that has moved on.
    if !migration::is_barred(machine)? {
        migration::bar(machine, scratch)?;
    }
    if is_running()? {
        fs::write(scratch.path().join(PAUSED), "")
            .context(|| format!("can't write to {:?}", scratch.path()))?;
        machine.call("stop", json!({}))?;
    }
    cairn_core::ensure!(
        is_still(machine, snapshots)?,
        Io,
        "the guest was resumed while its disks' snapshots were made"
    );
    Ok(())
}

/// Takes the snapshots, and returns whether the guest's count of writes has stayed the same.
fn is_still(machine: &dyn Machine, snapshots: &mut Snapshots) -> Result<bool> {
    let writes = || -> Result<Vec<_>> {
        let drives: Vec<Value> = query(machine, "query-blockstats")?;
        Ok(drives
            .iter()
            .map(|it| ["wr_operations", "unmap_operations"].map(|count| it["stats"][count].as_u64()))
            .collect())
    };
    let before = writes()?;
    snapshots.take()?;
    Ok(writes()? == before)
}

/// Undoes Cairn's own pause, and no other program's.
pub fn resume(machine: &dyn Machine, scratch: &Scratch) -> Result<()> {
    let note = scratch.path().join(PAUSED);
    if note.exists() {
        if query::<Value>(machine, "query-status")?["status"] == "paused" {
            machine.call("cont", json!({})).context(|| "can't resume the guest")?;
        }
        fs::remove_file(note)?;
    }
    Ok(())
}
