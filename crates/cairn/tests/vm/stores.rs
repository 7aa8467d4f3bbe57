//! Each of a guest's stores is saved as the guest sees it, skipped by its name, or a flaw.

use anyhow::Result;
use cairn_lab::harness::Process;

use crate::{libvirt::Libvirt, rig::Rig};

pub fn expect_flaw_unless_skipped(rig: &Rig, store: &str) -> Result<()> {
    let ended = Process::run(&mut rig.command("backup", "g", &[]))?;
    assert!(ended.code == Some(3) && ended.json()?["flaws"].to_string().contains(store), "{ended:?}");
    rig.expect_saved(&ended.json()?, "g", &["vda.qcow2"])?;
    rig.back_up("g", &["--skip-disk", store]).map(drop)
}

#[test]
fn a_store_without_a_drive_is_a_flaw() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("vda.qcow2")?;
    let options = "-m 32,slots=1,maxmem=1G -object memory-backend-file,id=file,share=on,mem-path=fast,size=4M \
        -device virtio-pmem-pci,memdev=file,id=fast";
    let _qemu = rig.boot("g", &["vda.qcow2"], &Vec::from_iter(options.split(' ')))?;
    expect_flaw_unless_skipped(&rig, "fast")
}

#[test]
fn a_drive_that_libvirt_doesnt_know_is_a_flaw_whether_the_guest_runs_or_not() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    libvirt.define("g", &["vda.qcow2"])?;
    let words = ["-drive", "driver=null-co,if=none,id=fast", "-device", "nvme,drive=fast,serial=1,addr=0x10"];
    let words = words.map(|word| format!("<arg value='{word}'/>")).concat();
    libvirt.edit(&format!(
        "s|</domain>|<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>{words}</commandline>&|"
    ))?;
    expect_flaw_unless_skipped(&libvirt.rig, "fast")?;
    libvirt.rig.sh("virsh start g")?;
    expect_flaw_unless_skipped(&libvirt.rig, "fast")
}

#[test]
fn a_drive_and_a_device_with_one_id_are_both_saved() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let disks = &["a.raw", "b.raw"];
    disks.iter().try_for_each(|file| rig.image(file))?;
    let options =
        "-blockdev raw,node-name=b,file.driver=file,file.filename=b.raw -device virtio-blk-pci,drive=b,id=a";
    let _qemu = rig.boot("g", &disks[..1], &Vec::from_iter(options.split(' ')))?;
    rig.save("g", disks).map(drop)
}

#[test]
fn a_stopped_guest_gets_no_file_that_its_definition_cuts_off() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2", "vdb.raw"])?;
    libvirt.edit("s|<target dev='vd|<backingStore/>&|")?;
    rig.sh("qemu-img create -f qcow2 -F raw -b $PWD/seed vda.qcow2")?;
    rig.restore(&rig.back_up("g", &[])?)?;
    rig.sh("cmp -n 64M /dev/zero restored/g/vda.raw; cmp vdb.raw restored/g/vdb.raw")?;
    rig.sh("qemu-img create -f qcow2 -o data_file=$PWD/neighbour vda.qcow2 1M")?;
    let refused = Process::run(&mut rig.command("backup", "g", &[]))?;
    assert!(refused.code != Some(0) && refused.stderr.contains("neighbour"), "{refused:?}");
    Ok(())
}

#[test]
fn a_folder_that_the_hypervisor_shares_is_a_flaw_whether_the_guest_runs_or_not() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    libvirt.define("g", &["vda.qcow2"])?;
    libvirt.edit("s|</devices>|<filesystem accessmode='mapped'><source dir='$PWD'/><target dir='data'/></filesystem>&|")?;
    expect_flaw_unless_skipped(&libvirt.rig, "fs0")?;
    libvirt.rig.sh("virsh start g")?;
    expect_flaw_unless_skipped(&libvirt.rig, "fs0")
}
