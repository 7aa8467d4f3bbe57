//! Keeps a backup and a migration apart. See `journal/guests-that-move.md`.
//!
//! A QEMU that has handed its guest over still has the images open, with stale tables. An export makes it take them back, and
//! it then writes over what the guest's new QEMU has written.

use std::{fs::File, process::Command};

use cairn_core::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::{
    monitor::{Monitor, node_names, query, wait_until},
    running::Machine,
    scratch::Scratch,
    tools,
};

/// QEMU names this node when it refuses a migration.
const BAR: &str = "cairn-backup-has-frozen-it";
/// The two ends of the job that stands in for that node, and has its name.
const ENDS: [&str; 2] = ["cairn-bar-source", "cairn-bar-target"];

/// Fails unless this QEMU has the guest, and isn't handing it over. Only a hold or a [`bar`] keeps that so.
pub fn ensure_settled(monitor: &dyn Monitor) -> Result<()> {
    let (migration, run_state) = states(monitor)?;
    ensure!(
        is_settled(&migration, &run_state),
        Io,
        "the guest is migrating, or has migrated from this QEMU; back it up where it runs. If its memory was only written to a file, resume it first"
    );
    Ok(())
}

/// Whether QEMU has sent the guest's memory away, to another QEMU or to a file, and may not have run the guest since.
pub fn may_have_closed_images(monitor: &dyn Monitor) -> Result<bool> {
    states(monitor).map(|(migration, run_state)| may_have_left(&migration, &run_state))
}

/// In this order, a migration that ends between the two questions is seen by the second.
fn states(monitor: &dyn Monitor) -> Result<(Value, String)> {
    let migration = query(monitor, "query-migrate")?;
    let run: Value = query(monitor, "query-status")?;
    Ok((migration, run["status"].as_str().unwrap_or_default().into()))
}

fn may_have_left(migration: &Value, run_state: &str) -> bool {
    // The migration that has brought the guest here is completed too, but QEMU has figures only for one outwards.
    let has_sent = migration["status"] == "completed"
        && ["total-time", "ram"].iter().any(|it| migration.get(it).is_some());
    // A reset leads from `postmigrate` to `prelaunch`, and so it does from `paused`.
    run_state == "postmigrate" || run_state == "prelaunch" && has_sent
}

fn is_settled(migration: &Value, run_state: &str) -> bool {
    ["none", "completed", "failed", "cancelled"].contains(&migration["status"].as_str().unwrap_or("none"))
        && !["inmigrate", "finish-migrate", "colo"].contains(&run_state)
        && !may_have_left(migration, run_state)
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
        let node = json!({"driver": "vpc", "node-name": BAR, "read-only": true});
        machine.add_small_node(File::open(path)?, node).or_else(|_| bar_by_job(machine))?;
        ensure_settled(machine)
    };
    raise().context(|| "can't keep it from migrating while it is frozen")
}

/// For a QEMU that opens no such image, as under `-only-migratable`. A migration can then begin. But like the hold, any job
/// that may write fails it before the guest is handed over.
fn bar_by_job(monitor: &dyn Monitor) -> Result<()> {
    ensure_settled(monitor)?;
    for name in ENDS {
        monitor.call("blockdev-add", json!({"driver": "null-co", "node-name": name}))?;
    }
    // QEMU comes to the job only from a node above it.
    monitor.call("blockdev-add", json!({"driver": "raw", "node-name": BAR, "file": ENDS[0]}))?;
    monitor
        .call("blockdev-backup", json!({"job-id": BAR, "device": ENDS[0], "target": ENDS[1], "sync": "none"}))
        .map(drop)
}

/// Removes whatever there is of a [`bar`].
pub fn lift_bar(monitor: &dyn Monitor) -> Result<()> {
    wait_until("QEMU to let the guest migrate again", || {
        let mut left = node_names(monitor)?;
        left.retain(|name| name == BAR || ENDS.contains(&&**name));
        if left.iter().any(|name| name != BAR) {
            let _ = monitor.call("job-cancel", json!({"id": BAR}));
        }
        // QEMU refuses this until the job has ended.
        left.retain(|name| monitor.call("blockdev-del", json!({"node-name": name})).is_err());
        Ok(left.is_empty())
    })
}

#[test]
fn only_a_qemu_that_has_its_guest_and_keeps_it_is_settled() {
    let outwards = |status| json!({"status": status, "total-time": 1});
    for (migration, run_state) in [("none", "prelaunch"), ("completed", "paused"), ("failed", "running")] {
        assert!(is_settled(&outwards(migration), run_state), "{migration}, {run_state}");
    }
    assert!(is_settled(&json!({"status": "completed"}), "prelaunch"));
    for (migration, run_state) in [
        ("active", "running"),
        ("postcopy-active", "running"),
        ("completed", "prelaunch"),
        ("none", "inmigrate"),
    ] {
        assert!(!is_settled(&outwards(migration), run_state), "{migration}, {run_state}");
    }
}

#[test]
fn a_guest_that_must_stay_migratable_is_kept_from_leaving_too() -> Result<()> {
    use std::os::fd::AsFd;

    use crate::{Address, Guest, direct::Direct, monitor::Line};

    let folder = tempfile::tempdir()?;
    let scratch = Scratch::lock(folder.path(), &Guest::new("g".into(), Address::Libvirt { uri: None }))?;
    let mut qemu = Command::new("qemu-system-x86_64");
    qemu.args("-nodefaults -display none -m 32 -only-migratable -mon m,mode=control".split(' '));
    qemu.args(["-chardev", "socket,id=m,fd=0,server=on,wait=on"]);
    let started = cairn_sys::launcher::spawn(qemu, [Some(scratch.listen("m")?.as_fd()), None, None]);
    let Ok(_qemu) = started.map(tools::Daemon) else {
        eprintln!("skipped: it takes QEMU");
        return Ok(());
    };
    let machine = Direct(Line::to_monitor(&scratch.socket("m"))?);
    bar(&machine, &scratch)?;
    machine.call("migrate", json!({"uri": "exec:cat >/dev/null"}))?;
    for (command, status) in [("query-migrate", "failed"), ("query-status", "running")] {
        wait_until(status, || Ok(query::<Value>(&machine, command)?["status"] == status))?;
    }
    lift_bar(&machine)?;
    assert_eq!((node_names(&machine)?, query::<Value>(&machine, "query-jobs")?), (vec![], json!([])));
    Ok(())
}
