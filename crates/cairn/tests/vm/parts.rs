//! All that a guest's definitions name is saved and comes back, and a part that goes is a loss.

use std::{fs, path::Path};

use anyhow::Result;
use cairn_lab::harness::Process;

use crate::{
    libvirt::Libvirt,
    restoring::{WITH_TPM, restore},
    rig::{bytes_read, has},
};

#[test]
fn the_variables_of_a_firmware_that_libvirt_chooses_are_saved_while_the_guest_is_off() -> Result<()> {
    let (true, Some(libvirt)) = (Path::new("/usr/share/OVMF").exists(), Libvirt::start()?) else {
        return Ok(());
    };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    libvirt.edit("s|<os>|<os firmware='efi'>|; s|</os>|&<features><acpi/></features>|")?;
    rig.back_up("g", &[])?;
    rig.sh("virsh start --paused g; virsh destroy g; printf keys | dd conv=notrunc of=l/libvirt/qemu/nvram/g_VARS.fd")?;
    rig.back_up("g", &[])?;
    restore(rig, "out")?.ok()?;
    rig.sh(
        "cmp out/nvram l/libvirt/qemu/nvram/g_VARS.fd; virsh undefine --nvram g; virsh define out/definition.xml
        virsh start --paused g; virsh dumpxml g | grep out/nvram",
    )
    .map(drop)
}

#[test]
fn a_tpm_that_has_gone_is_a_loss_which_a_new_one_does_not_end() -> Result<()> {
    let (true, Some(libvirt)) = (has("swtpm swtpm_setup")?, Libvirt::start()?) else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    libvirt.edit(WITH_TPM)?;
    let back_up_after = |change: &str, options: &[&str]| {
        rig.sh(change)?;
        Process::run(rig.command("backup", "g", options).arg("--job=guests"))
    };
    let has_loss = |change, options| {
        anyhow::Ok(back_up_after(change, options)?.stderr.contains("/g/tpm has lost all its data"))
    };
    assert!(!has_loss("virsh start g; virsh destroy g", &[])?);
    // One that is only out of sight for a night isn't lost.
    assert!(!has_loss("mv l/libvirt/qemu/swtpm hidden", &[])?);
    let last_with_tpm = back_up_after("mv hidden l/libvirt/qemu/swtpm", &[])?.ok()?.json()?;
    assert!(has_loss("virsh dumpxml g >guest.xml; virsh undefine g; virsh define guest.xml", &[])?);
    assert!(has_loss("virsh start g; virsh destroy g", &[])?);
    rig.cluster.admin().json(&["forget", "--keep-last=1"])?;
    rig.restore(&last_with_tpm)?;
    rig.sh("[ -s restored/g/tpm ]")?;
    assert!(!has_loss("", &["--accept-loss=/g/tpm"])? && !has_loss("", &[])?);
    Ok(())
}

#[test]
fn a_disk_for_the_next_start_is_saved_and_restored_while_the_guest_runs() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let (rig, disks) = (&libvirt.rig, &["vda.qcow2", "vdb.qcow2"]);
    libvirt.define("g", &disks[..1])?;
    rig.image("vdb.qcow2")?;
    rig.sh("chmod a+rw vdb.qcow2; virsh start g; virsh attach-disk g $PWD/vdb.qcow2 vdb --subdriver qcow2 --config")?;
    rig.save("g", disks)?;
    assert_eq!(bytes_read(&rig.back_up("g", &[])?), 0);
    restore(rig, "out")?.ok()?;

    // Another image is to take the place of the one that the guest runs from.
    rig.image("vda-next.qcow2")?;
    rig.sh("virsh detach-disk g vda --config; virsh attach-disk g $PWD/vda-next.qcow2 vda --subdriver qcow2 --config")?;
    rig.save("g", &["vda.qcow2", "vda-next.qcow2", "vdb.qcow2"])?;
    rig.sh("rm vda-next.qcow2")?;
    crate::stores::expect_flaw_unless_skipped(rig, "vda-next")?;

    rig.sh("virsh destroy g; virsh undefine g; virsh define out/definition.xml; virsh start g
        virsh domblklist g | grep out/vdb.qcow2")
        .map(drop)
}

#[test]
fn a_writable_firmware_and_the_files_that_a_guest_boots_come_back() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    rig.sh("head -c 128K /dev/urandom >firmware; for file in kernel initrd; do head -c 3M /dev/urandom >$file; done")?;
    libvirt.edit(
        "s|</os>|<loader readonly='no' type='pflash'>$PWD/firmware</loader><kernel>$PWD/kernel</kernel><initrd>$PWD/initrd</initrd>&<features><acpi/></features>|",
    )?;
    rig.back_up("g", &[])?;
    restore(rig, "out")?.ok()?;
    rig.sh("for file in firmware kernel initrd; do cmp $file out/$file; grep \">$PWD/out/$file<\" out/definition.xml; done")?;
    fs::remove_file(rig.folder.join("initrd"))?;
    crate::stores::expect_flaw_unless_skipped(rig, "initrd")
}

#[test]
fn a_restore_names_the_internal_snapshots_that_it_lacks() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    for (change, target) in [("virsh snapshot-create-as g before-upgrade", "off"), ("virsh start g", "on")] {
        rig.sh(change)?;
        rig.back_up("g", &[])?;
        assert!(restore(rig, target)?.ok()?.stderr.contains("vda: before-upgrade"));
    }
    Ok(())
}

#[test]
fn a_restore_that_cannot_see_libvirts_folders_does_not_claim_to_have_given_it_the_tpm() -> Result<()> {
    let is_root = rustix::process::geteuid().is_root();
    let (true, Some(libvirt)) = (is_root && has("swtpm swtpm_setup unshare")?, Libvirt::start()?) else {
        return Ok(());
    };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    libvirt.edit(WITH_TPM)?;
    rig.sh("virsh start g; virsh destroy g")?;
    rig.back_up("g", &[])?;
    rig.sh("virsh undefine g; rm -r l/libvirt/qemu/swtpm; mkdir seen")?;
    let (hide, cairn, credential) = ("mount -t tmpfs x l/libvirt/qemu", &rig.host.binary, &rig.host.config);
    let only_guests =
        format!("mount --bind l/libvirt/qemu/lib seen; {hide}; mount --mkdir --bind seen l/libvirt/qemu/lib");
    for (mounts, target, exit) in [(hide, "blind", 3), (&only_guests, "partly", 3), ("true", "outside", 0)] {
        let restore =
            format!("{mounts}; {cairn:?} --config {credential:?} --cache-dir cache vm restore g {target}");
        assert_eq!(
            rig.sh(&format!("unshare --mount sh -ec '{restore}' >&2 || exit=$?; echo ${{exit:-0}}"))?,
            format!("{exit}\n")
        );
    }
    rig.sh("cmp outside/tpm l/libvirt/qemu/swtpm/*/tpm2/tpm2-00.permall").map(drop)
}

#[test]
fn a_definition_is_withheld_while_libvirt_is_silent_but_not_on_a_machine_without_it() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    rig.back_up("g", &[])?;
    let silent = format!("--connect=qemu+unix:///session?socket={}/nobody", rig.folder.display());
    let mut command = rig.host.command(&["vm", "restore", "g", "out", &silent]);
    assert_eq!(Process::run(command.current_dir(&rig.folder))?.code, Some(3));
    rig.sh("[ -e out/definition.xml.withheld ]; [ ! -e out/definition.xml ]; rm -r out")?;
    Process::run(command.env("PATH", "/nonexistent"))?.ok()?;
    rig.sh("[ -e out/definition.xml ]").map(drop)
}
