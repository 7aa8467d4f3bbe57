//! Keeps a backup and a migration apart. See `journal/guests-that-move.md`.
//!
//! A QEMU that has handed its guest over still has the images open, with stale tables. An export makes it take them back, and
//! it then writes over what the guest's new QEMU has written.

use std::{fs::File, process::Command};

use cairn_core::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::{
    monitor::{Monitor, query},
    running::Machine,
    scratch::Scratch,
    tools,
};

/// QEMU names this node when it refuses a migration.
const BAR: &str = "cairn-backup-has-frozen-it";

/// Fails unless this QEMU has the guest, and isn't handing it over. Only a hold or a [`bar`] keeps that so.
pub fn ensure_settled(monitor: &dyn Monitor) -> Result<()> {
    // In this order, a migration that ends between the two is seen by the second.
    let migration: Value = query(monitor, "query-migrate")?;
    let run: Value = query(monitor, "query-status")?;
    ensure!(
        is_settled(
            migration["status"].as_str().unwrap_or("none"),
            run["status"].as_str().unwrap_or_default()
        ),
        Io,
        "the guest is migrating, or has migrated from this QEMU; back it up where it runs, once it runs"
    );
    Ok(())
}

fn is_settled(migration: &str, run_state: &str) -> bool {
    match run_state {
        "inmigrate" | "finish-migrate" | "postmigrate" | "colo" => false,
        // A reset leads here from `postmigrate`.
        "prelaunch" if migration == "completed" => false,
        _ => ["none", "completed", "failed", "cancelled"].contains(&migration),
    }
}

/// Makes QEMU refuse to migrate the guest or to save its memory, until [`lift_bar`].
///
/// QEMU has no command for that. But it does refuse while an image of the format `vpc` is open, and opens none during a
/// migration. The guest never sees this empty one.
pub fn bar(machine: &dyn Machine, scratch: &Scratch) -> Result<()> {
    let raise = || {
        let (path, mut create) = (scratch.path().join(BAR), Command::new("qemu-img"));
        create.args(["create", "-q", "-f", "vpc"]).arg(&path).arg("0");
        tools::run(create)?;
        machine.add_small_node(
            File::open(path)?,
            json!({"driver": "vpc", "node-name": BAR, "read-only": true}),
        )?;
        ensure_settled(machine)
    };
    raise().context(|| "can't keep it from migrating while it is frozen")
}

/// QEMU refuses this if there is none.
pub fn lift_bar(monitor: &dyn Monitor) {
    let _ = monitor.call("blockdev-del", json!({"node-name": BAR}));
}

#[test]
fn only_a_qemu_that_has_its_guest_and_keeps_it_is_settled() {
    for (migration, run_state) in [("none", "prelaunch"), ("completed", "paused"), ("failed", "running")] {
        assert!(is_settled(migration, run_state), "{migration}, {run_state}");
    }
    for (migration, run_state) in [
        ("active", "running"),
        ("postcopy-active", "running"),
        ("completed", "prelaunch"),
        ("none", "inmigrate"),
    ] {
        assert!(!is_settled(migration, run_state), "{migration}, {run_state}");
    }
}
