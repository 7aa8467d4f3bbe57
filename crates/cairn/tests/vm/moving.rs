//! A backup never writes to an image that its guest has taken elsewhere.

use anyhow::Result;
use cairn_lab::harness::{Process, wait_for};
use serde_json::json;

use crate::{libvirt::Libvirt, rig::Rig};

/// As on storage whose locks don't reach other machines.
const UNLOCKED: [&str; 2] = ["-drive", "file=vda.qcow2,id=vda,if=virtio,file.locking=off"];

#[test]
fn a_qemu_that_awaits_its_guest_or_has_handed_it_over_is_refused() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("vda.qcow2")?;
    let old = rig.boot("old", &[], &UNLOCKED)?;
    rig.back_up("old", &[])?;
    let new = rig.boot("new", &[], &[&UNLOCKED[..], &["-incoming", "unix:moving"]].concat())?;
    let expect_refusal = |verb, name| {
        let ended = Process::run(&mut rig.command(verb, name, &[]))?;
        assert!(ended.code == Some(1) && ended.stderr.contains("has migrated"), "{ended:?}");
        anyhow::Ok(())
    };
    expect_refusal("backup", "new")?;
    old.call("migrate", json!({"uri": "unix:moving"}))?;
    wait_for(
        "the migration",
        || Ok((new.call("query-status", json!({}))?["running"] == true).then_some(())),
    )?;
    ["backup", "drop-bitmaps"].into_iter().try_for_each(|verb| expect_refusal(verb, "old"))?;
    new.io("vda", &["write -P 2 20M 2M"])?;
    old.quit().and(new.quit())?;
    rig.sh("qemu-img check vda.qcow2; qemu-io -r -c 'read -P 2 20M 2M' vda.qcow2").map(drop)
}

#[test]
fn a_stopped_guests_image_that_another_qemu_has_is_not_written_to() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    rig.back_up("g", &[])?;
    let elsewhere = rig.boot("elsewhere", &[], &UNLOCKED)?;
    elsewhere.io("vda", &["write -P 1 20M 1M"])?;
    rig.sh("cp vda.qcow2 before")?;
    rig.back_up("g", &[])?;
    let dropped = Process::run(&mut rig.command("drop-bitmaps", "g", &[]))?;
    rig.sh("cmp before vda.qcow2")?;
    assert!(dropped.code != Some(0) && dropped.stderr.contains("may be using"), "{dropped:?}");
    Ok(())
}

#[test]
fn a_stopped_guests_image_that_takes_no_bitmap_is_saved_rightly_after_it_goes_back() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let (rig, disk) = (&libvirt.rig, &["vda.qcow2"]);
    libvirt.define("g", disk)?;
    rig.save("g", disk)?;
    let _in_use = std::fs::File::open(rig.folder.join(disk[0]))?;
    rig.sh("cp vda.qcow2 earlier; qemu-io -c 'write -P 1 1M 64k' vda.qcow2")?;
    rig.save("g", disk)?;
    rig.sh("cat earlier >vda.qcow2")?;
    rig.save("g", disk).map(drop)
}

#[test]
fn a_paused_guest_that_was_reset_is_saved_wherever_its_memory_has_been() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let (rig, disk) = (&libvirt.rig, &["vda.qcow2"]);
    libvirt.define("g", disk)?;
    for history in
        ["virsh start g; virsh managedsave g; virsh start g", "virsh resume g; virsh dump g $PWD/memory"]
    {
        rig.sh(&format!("{history}; virsh suspend g; virsh reset g"))?;
        wait_for("the reset", || {
            Ok(rig.sh("virsh qemu-monitor-command g query-status | grep prelaunch").ok())
        })?;
        rig.save("g", disk)?;
    }
    Ok(())
}
