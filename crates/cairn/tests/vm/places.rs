//! A guest that is saved from more than one place, because it has moved or has a clone.

use anyhow::Result;
use cairn_lab::harness::Process;
use serde_json::Value;

use crate::{
    libvirt::member_with,
    rig::{HELD, Rig},
};

const UUID: [&str; 2] = ["-uuid", "11111111-2222-3333-4444-555555555555"];

/// Returns the ids of the snapshots that are left.
fn keep_last(rig: &Rig) -> Result<Vec<Value>> {
    let forget = ["forget", "--host", "hypervisor", "--keep-last", "1"];
    Process::run(&mut rig.cluster.admin().command(&forget))?.ok()?;
    Ok(rig.host.json(&["snapshots"])?.as_array().into_iter().flatten().map(|it| it["id"].clone()).collect())
}

#[test]
fn two_guests_with_one_uuid_and_one_name_keep_a_history_each() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let names = ["first", "second"];
    names.iter().try_for_each(|name| rig.image(&format!("{name}.qcow2")))?;
    // Each is restarted for each backup, so no process tells them apart.
    let save = |name: &str| {
        let qemu = rig.boot(
            name,
            &[],
            &[&UUID[..], &["-drive", &format!("file={name}.qcow2,id=vda,if=virtio")]].concat(),
        )?;
        let ended = Process::run(&mut rig.command("backup", "g", &[&format!("--qmp={name}.qmp")]))?.ok()?;
        qemu.quit()?;
        anyhow::Ok((ended.json()?["snapshot"].clone(), ended.stderr.contains("two places")))
    };
    let latest = || Process::run(&mut rig.host.command(&["ls", "latest", "/g"]));
    let mut last = vec![save("first")?.0];
    for (name, alternates) in [("second", false), ("first", false), ("second", true), ("first", true)] {
        let (snapshot, has_warned) = save(name)?;
        last = vec![last.pop().unwrap(), snapshot];
        assert_eq!((keep_last(&rig)?, has_warned), (last.clone(), alternates));
        let ended = latest()?;
        let names_both = last.iter().all(|id| ended.stderr.contains(id.as_str().unwrap()));
        assert_eq!((ended.code, names_both), (Some(if alternates { 3 } else { 0 }), alternates), "{ended:?}");
    }
    Process::run(&mut rig.cluster.admin().command(&["forget", last[0].as_str().unwrap()]))?.ok()?;
    latest()?.ok().map(drop)
}

#[test]
fn a_guest_that_takes_its_bitmap_along_keeps_one_history() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("vda.qcow2")?;
    for name in ["here", "there", "here", "there"] {
        let qemu = rig.boot(name, &["vda.qcow2"], &UUID)?;
        let report = rig.back_up("g", &[&format!("--qmp={name}.qmp")])?;
        qemu.quit()?;
        assert_eq!(keep_last(&rig)?, [report["snapshot"].clone()]);
    }
    Process::run(&mut rig.host.command(&["ls", "latest", "/g"]))?.ok().map(drop)
}

#[test]
fn latest_is_the_running_guest_though_a_stopped_copys_backup_began_and_ended_later() -> Result<()> {
    let Some(libvirt) = member_with(&["vda.raw"])? else { return Ok(()) };
    let rig = &libvirt.rig;
    rig.back_up("g", &["--machine=old"])?;
    rig.image("moved.raw")?;
    let uuid = rig.sh("virsh domuuid g")?;
    let _moved = rig.boot(
        "moved",
        &[],
        &["-uuid", uuid.trim(), "-drive", "file=moved.raw,format=raw,id=vda,if=virtio"],
    )?;
    let begin = |options: &[&str], step| {
        rig.cluster.hooks().arm(step)?;
        let mut command = rig.host.command(&["vm", "backup", "g", "--json"]);
        let backup = Process::start(command.args(options).current_dir(&rig.folder))?;
        rig.cluster.hooks().reached(step).map(|_| backup)
    };
    let real = begin(&["--machine=new", "--qmp=moved.qmp", "--scratch=other"], HELD)?;
    let stale = begin(&["--machine=old", "--scratch=scratch"], "backup.pass_begins")?;
    rig.cluster.hooks().release(HELD)?;
    let real = real.wait()?.ok()?.json()?;
    rig.cluster.hooks().release("backup.pass_begins")?;
    stale.wait()?.ok()?;
    let restored = rig.host.json(&["vm", "restore", "g", rig.folder.join("out").to_str().unwrap()])?;
    assert_eq!(restored["snapshot"], real["snapshot"]);
    rig.sh("cmp moved.raw out/vda.raw").map(drop)
}

#[test]
fn clones_whose_backups_overlap_each_night_are_noticed() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let boot = |name: &str| {
        rig.image(&format!("{name}.qcow2"))?;
        rig.boot(
            name,
            &[],
            &[&UUID[..], &["-drive", &format!("file={name}.qcow2,id=vda,if=virtio")]].concat(),
        )
    };
    let _guests = [boot("first")?, boot("second")?];
    let command = |name: &str| {
        let mut command = rig.host.command(&["vm", "backup", "g", "--json"]);
        command.args([format!("--qmp={name}.qmp"), format!("--scratch={name}")]);
        command.current_dir(&rig.folder);
        command
    };
    for is_noticed in [false, false, true, true] {
        rig.cluster.hooks().arm(HELD)?;
        let first = Process::start(&mut command("first"))?;
        rig.cluster.hooks().reached(HELD)?;
        let second = Process::run(command("second").env_remove("CAIRN_STEP_HOOKS"))?.ok()?;
        rig.cluster.hooks().release(HELD)?;
        let has_warned = [first.wait()?.ok()?, second].iter().any(|it| it.stderr.contains("two places"));
        let latest = Process::run(&mut rig.host.command(&["ls", "latest", "/g"]))?;
        assert_eq!(
            (has_warned, latest.code),
            (is_noticed, Some(if is_noticed { 3 } else { 0 })),
            "{latest:?}"
        );
    }
    Ok(())
}
