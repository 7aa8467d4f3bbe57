//! A running guest whose definition for its next start differs is saved without a false alarm, and comes back.

use anyhow::Result;
use cairn_lab::harness::Process;

use crate::{libvirt::Libvirt, restoring::restore, rig::HELD};

fn attach(libvirt: &Libvirt, image: &str, target: &str, more: &str) -> Result<()> {
    libvirt.rig.image(image)?;
    let attach = format!("virsh attach-disk g $PWD/{image} {target} --subdriver qcow2 --config {more}");
    libvirt.rig.sh(&format!("chmod a+rw {image}; {attach}")).map(drop)
}

#[test]
fn a_disk_that_replaces_another_is_skipped_like_it_and_is_no_loss_once_it_has() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2", "vdb.qcow2"])?;
    rig.sh("virsh start g; virsh detach-disk g vda --config; virsh detach-disk g vdb --config")?;
    attach(&libvirt, "new-a.qcow2", "vda", "")?;
    attach(&libvirt, "new-b.qcow2", "vdb", "")?;
    let back_up = || Process::run(&mut rig.command("backup", "g", &["--skip-disk=vdb"]))?.ok();
    rig.restore(&back_up()?.json()?)?;
    assert_eq!(rig.sh("ls restored/g | grep raw | LC_ALL=C sort")?, "vda-next.raw\nvda.raw\n");
    rig.sh("virsh destroy g; virsh start g")?;
    let said = back_up()?.stderr;
    assert!(!said.contains("vda-next"), "{said}");
    Ok(())
}

#[test]
fn a_disk_that_was_to_replace_another_is_a_loss_if_it_goes_unused() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    rig.sh("virsh start g; virsh dumpxml --inactive g >before.xml; virsh detach-disk g vda --config")?;
    attach(&libvirt, "new.qcow2", "vda", "")?;
    rig.back_up("g", &[])?;
    rig.sh("virsh define before.xml; rm new.qcow2")?;
    let said = Process::run(&mut rig.command("backup", "g", &[]))?.stderr;
    assert!(said.contains("vda-next.raw"), "{said}");
    Ok(())
}

#[test]
fn a_stopped_guest_is_saved_without_an_optional_disk_that_is_absent() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    libvirt.define("g", &["vda.qcow2", "vdb.qcow2"])?;
    libvirt.edit("s|vdb.qcow2'|& startupPolicy='optional'|")?;
    libvirt.rig.sh("mv vdb.qcow2 away")?;
    libvirt.rig.save("g", &["vda.qcow2"])?;
    libvirt.rig.sh("mv away vdb.qcow2")?;
    libvirt.rig.save("g", &["vda.qcow2", "vdb.qcow2"])?;
    libvirt.rig.sh("rm vdb.qcow2")?;
    let said = Process::run(&mut libvirt.rig.command("backup", "g", &[]))?.stderr;
    assert!(said.contains("vdb.raw"), "a disk that has gone is a loss: {said}");
    Ok(())
}

#[test]
fn a_new_disk_that_is_written_during_the_backup_is_a_flaw_and_is_then_read_again() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    rig.sh("virsh start g")?;
    attach(&libvirt, "vdb.qcow2", "vdb", "")?;
    let backup = rig.back_up_until("g", HELD)?;
    rig.sh("qemu-io -c 'write -P 9 32M 64k' vdb.qcow2")?;
    rig.cluster.hooks().release(HELD)?;
    let ended = backup.wait()?;
    assert!(ended.code == Some(3) && ended.stderr.contains("/g/vdb.raw"), "{ended:?}");
    rig.expect_saved(&ended.json()?, "g", &["vda.qcow2"])?;
    rig.save("g", &["vda.qcow2", "vdb.qcow2"]).map(drop)
}

#[test]
fn an_optional_disk_that_is_absent_is_no_flaw() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    libvirt.define("g", &["vda.qcow2", "vdb.qcow2"])?;
    libvirt.edit("s|vdb.qcow2'|& startupPolicy='optional'|")?;
    libvirt.rig.sh("mv vdb.qcow2 away; virsh start g")?;
    libvirt.rig.save("g", &["vda.qcow2"])?;
    libvirt.rig.sh("mv away vdb.qcow2")?;
    libvirt.rig.save("g", &["vda.qcow2", "vdb.qcow2"]).map(drop)
}

#[test]
fn a_new_drive_keeps_its_address_in_the_restored_definition() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    libvirt.edit("s|</devices>|<controller type='scsi' model='virtio-scsi'/>&|")?;
    attach(&libvirt, "sdc.qcow2", "sdc", "--targetbus scsi --address scsi:0.0.1")?;
    rig.sh("virsh start g")?;
    attach(&libvirt, "sdb.qcow2", "sdb", "--targetbus scsi --address scsi:0.0.2")?;
    rig.back_up("g", &[])?;
    rig.sh("virsh destroy g; virsh undefine g")?;
    restore(rig, "out")?.ok()?;
    rig.sh("virsh define out/definition.xml; virsh domblklist g | grep out/sdb").map(drop)
}

#[test]
fn the_kernel_of_an_installer_is_neither_saved_nor_booted_again() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    // QEMU checks a kernel's header.
    let mut kernel = vec![0; 100_000];
    kernel[0x202..0x208].copy_from_slice(b"HdrS\x0c\x02");
    (kernel[0x1f1], kernel[0x211]) = (4, 1);
    std::fs::write(rig.folder.join("installer"), kernel)?;
    rig.sh("chmod a+rw installer; virsh dumpxml g >installed.xml")?;
    libvirt.edit("s|</os>|<kernel>$PWD/installer</kernel><cmdline>installer</cmdline>&|")?;
    rig.sh("virsh start --paused g; virsh define installed.xml; rm installer")?;
    rig.back_up("g", &[])?;
    restore(rig, "out")?.ok()?;
    assert!(!rig.sh("cat out/definition.xml")?.contains("installer"));

    rig.sh("echo next >linux; sed -i \"s|</os>|<kernel>$PWD/linux</kernel>&|\" installed.xml; virsh define installed.xml")?;
    rig.back_up("g", &[])?;
    restore(rig, "next")?.ok()?;
    rig.sh("cmp linux next/kernel; grep '/next/kernel</kernel>' next/definition.xml").map(drop)
}
