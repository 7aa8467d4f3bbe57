//! Guests whose disks are images of Ceph.

use anyhow::{Context, Result};
use cairn_lab::harness::{Process, Signal, wait_for};
use serde_json::{Value, json};

use super::{
    ceph_rig::{Ceph, OnCeph, snapshots},
    nights::{self, Platform},
};
use crate::rig::{HELD, KIB, MIB, Rig, bytes_read, kill_keeper};

/// Checks that the snapshot has each disk as its image is now. Returns how much was read, and why the first was read whole.
fn compare(rig: &Rig, report: &Value, folder: &str, disks: &[(&str, &str)]) -> Result<(u64, Value)> {
    rig.restore(report)?;
    for (disk, image) in disks {
        rig.sh(&format!("rbd export vms/{image} - | cmp - restored/{folder}/{disk}.raw"))?;
    }
    Ok((bytes_read(report), report["disks"][0]["read_whole"].clone()))
}

#[test]
fn a_guests_disks_restore_whatever_befalls_its_backups() -> Result<()> {
    OnCeph::start()?.map_or(Ok(()), nights::run)
}

#[test]
fn a_guest_costs_what_changed_whether_it_runs_or_not_until_it_leaves_the_job() -> Result<()> {
    let Some(mut guest) = OnCeph::start()? else { return Ok(()) };
    let save = |guest: &OnCeph| {
        let ran = Process::run(&mut guest.job("")?)?.ok()?.json()?;
        let disks = [("vda", "vda"), ("vdb", "vdb")];
        compare(guest.rig(), &ran[0]["guests"][0]["backup"], "g", &disks).map(|(read, _)| read)
    };
    guest.io(0, &["write -P 1 0 8M".into()])?;
    assert_eq!(save(&guest)?, 8 * MIB);
    guest.io(1, &["write -P 2 0 4k".into()])?;
    guest.rig().sh("virsh destroy --graceful g")?;
    assert_eq!([save(&guest)?, save(&guest)?], [4 * KIB, 0]);

    // The guest has no agent, so it is paused while the snapshots are made.
    let rig = guest.rig();
    rig.sh(r#"virsh start g; mkdir bin
        printf '#!/bin/sh\n[ "$2" != create ] || virsh domstate g >>states\nexec %s "$@"' $(command -v rbd) >bin/rbd; chmod +x bin/rbd"#)?;
    let path = format!("{}:{}", rig.folder.join("bin").display(), std::env::var("PATH")?);
    Process::run(rig.command("backup", "g", &["--job=guests"]).env("PATH", path))?.ok()?;
    assert_eq!(rig.sh("xargs <states")?, "paused paused\n");

    // Both processes are killed, and the guest is left as if Cairn had just paused it.
    rig.cluster.hooks().arm(HELD)?;
    let backup = Process::start(&mut rig.command("backup", "g", &["--job=guests"]))?;
    rig.cluster.hooks().reached(HELD)?;
    assert_eq!((guest.counts()?, rig.sh("virsh domstate g")?.trim()), (vec![2, 2], "running"));
    kill_keeper(&backup)?;
    drop(backup);
    rig.cluster.hooks().release(HELD)?;
    rig.sh("virsh qemu-monitor-command g stop; cd scratch/cairn-*; touch paused")?;
    Process::run(guest.job("")?.arg("--clean"))?.ok()?;
    assert_eq!((guest.counts()?, rig.sh("virsh domstate g")?.trim()), (vec![1, 1], "running"));

    // The restored definition keeps the monitors and the user, so the guest starts from its new image.
    Process::run(
        rig.host.command(&["vm", "restore", "g", "back", "--to=vda=rbd:vms/new"]).current_dir(&rig.folder),
    )?
    .ok()?;
    rig.sh("virsh destroy --graceful g; chmod a+rw back/*; virsh define back/definition.xml; virsh start g
        virsh domblklist g | grep vms/new; virsh destroy --graceful g")?;
    let mixed = guest.back_up()?;
    assert_eq!(compare(rig, &mixed, "g", &[("vda", "new"), ("vdb", "vdb")])?.1, "no_bitmap");
    assert_eq!((guest.counts()?, snapshots(rig, "new")?.len()), (vec![0, 0], 1));

    let own = snapshots(rig, "new")?.concat();
    let alike = format!("{}00000000", &own[..own.len() - 8]);
    rig.sh(&format!("rbd snap create vms/new@{alike}"))?;
    assert_eq!(guest.back_up().map(|report| bytes_read(&report))?, 0);
    Process::run(&mut guest.job("skip = ['g']")?)?;
    assert_eq!(snapshots(rig, "new")?, [alike]);
    Ok(())
}

#[test]
fn an_image_by_itself_is_saved_rightly_whatever_was_done_to_it() -> Result<()> {
    let Some(mut rig) = Rig::start()? else { return Ok(()) };
    let Some(_ceph) = Ceph::start(&mut rig)? else { return Ok(()) };
    let (rig, from) = (&rig, ["--from=d=rbd:vms/it"]);
    let io = |commands: &str| format!("qemu-io -f raw -d unmap {commands} rbd:vms/it\n");
    let save = |script: &str| {
        rig.sh(script)?;
        compare(rig, &rig.back_up("g", &from)?, "g", &[("d", "it")]).context(script.to_owned())
    };
    let made = "head -c 12M /dev/urandom >seed; truncate -s 32M seed; rbd import seed vms/base
        rbd snap create vms/base@s; rbd snap protect vms/base@s; rbd clone vms/base@s vms/it\n";
    let (whole, changes) = (json!("no_bitmap"), Value::Null);
    assert_eq!(save(&[made, &io("-c 'write 20M 4k'")].concat())?.1, "no_parent");
    let scattered = io("-c 'write 1M 4k' -c 'write 20M 8k'");
    assert_eq!(save(&format!("rbd snap create vms/it@mine; {scattered}"))?, (12 * KIB, changes.clone()));
    assert_eq!(save("rbd snap rollback vms/it@mine")?.1, changes);
    assert_eq!(save(&io("-c 'discard 4M 4M'"))?.1, changes);
    // No object changes, and less of the parent shows through.
    assert_eq!(save("rbd resize --allow-shrink --size 8M vms/it; rbd resize --size 32M vms/it")?.1, whole);
    assert_eq!(save("rbd resize --size 36M vms/it")?.1, "resized");
    let own = || snapshots(rig, "it")?.pop().context("no snapshot");
    let (name, write) = (own()?, io("-c 'write -P 9 2M 4k'"));
    assert_eq!(save(&format!("rbd snap rm vms/it@{name}; {write} rbd snap create vms/it@{name}"))?.1, whole);
    assert_eq!(snapshots(rig, "it")?.len(), 2);

    let begin = |command: &mut std::process::Command, step| {
        rig.cluster.hooks().arm(step)?;
        Process::start(command).and_then(|process| rig.cluster.hooks().reached(step).map(|_| process))
    };
    let backup = begin(&mut rig.command("backup", "g", &from), HELD)?;
    rig.sh(&format!("rbd snap rm vms/it@{}", own()?))?;
    rig.expect_failure(backup, "")?;

    // A restore that is killed leaves only a draft, which the next one removes.
    let (restore, written) =
        (|| rig.host.command(&["vm", "restore", "g", "--to=d=rbd:vms/new"]), "restore.disk_written");
    let killed = begin(&mut restore(), written)?;
    killed.signal(Signal::KILL);
    wait_for("its end", || Ok(killed.has_ended()?.then_some(())))?;
    assert!(rig.sh("rbd ls vms")?.starts_with("base\nit\nnew.cairn-draft-"));
    Process::run(&mut restore())?.ok()?;
    assert!(Process::run(&mut restore())?.stderr.contains("exists"));
    let used = rig.sh("rbd export vms/new - | cmp - restored/g/d.raw; rbd diff vms/new --format json | jq '[.[].length] | add'")?;
    assert_eq!((rig.sh("rbd ls vms")?.as_str(), used.trim().parse::<u64>()?), ("base\nit\nnew\n", 4 * MIB));

    let job = |pattern: &str| {
        let scratch = rig.folder.join("scratch");
        std::fs::write(
            rig.folder.join("jobs"),
            format!("[[job]]\nname = 'pool'\nguests = '{pattern}'\nscratch = {scratch:?}"),
        )?;
        Process::run(
            rig.host.command(&["run", "--jobs=jobs", "--state-dir=state"]).current_dir(&rig.folder),
        )?
        .ok()?;
        ["it", "new"]
            .map(|image| snapshots(rig, image).map(|all| all.len()))
            .into_iter()
            .collect::<Result<Vec<_>>>()
    };
    assert_eq!([job("rbd:vms/*")?, job("rbd:vms/n*")?], [[3, 1], [2, 1]]);
    let own = snapshots(rig, "new")?;
    rig.sh("rbd rename vms/new vms/old; rbd create vms/new --size 4M")?;
    // The image that has left is told from its successor by its id.
    job("rbd:vms/b*")?;
    assert_eq!((own.len(), snapshots(rig, "old")?.len()), (1, 0));
    assert_eq!(Process::run(&mut rig.command("drop-bitmaps", "g", &from))?.ok()?.json()?["removed"], 1);
    assert_eq!(snapshots(rig, "it")?, ["mine"]);

    // Without the lock, a stalled writer can change a snapshot, and no writer shows.
    rig.sh("rbd create vms/bare --size 4M --image-feature layering")?;
    let bare = ["--from=a=rbd:vms/bare", "--from=b=rbd:vms/new"];
    let again = rig
        .back_up("two", &bare)
        .and_then(|_| Process::run(&mut rig.command("backup", "two", &bare)))?
        .ok()?;
    assert!(
        again.stderr.contains("exclusive-lock") && again.json()?["disks"][0]["read_whole"] == whole,
        "{again:?}"
    );
    let mut writer = std::process::Command::new("qemu-io");
    writer
        .args(["-f", "raw", "-c", "sleep 1000000", "rbd:vms/bare"])
        .envs(rig.host.variables.iter().cloned());
    let _writer = Process::start(&mut writer)?;
    wait_for("the writer", || Ok(rig.sh("rbd status vms/bare | grep watcher=").ok()))?;
    assert!(Process::run(&mut rig.command("backup", "two", &bare))?.stderr.contains("may be writing"));
    Ok(())
}
