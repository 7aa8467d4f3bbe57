//! A restore brings back each part of a guest, or names it.

use anyhow::Result;
use cairn_lab::harness::{Finished, Process};

use crate::{
    libvirt::Libvirt,
    rig::{Rig, has},
};

pub const WITH_TPM: &str =
    "s|</devices>|<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm>&|";

pub fn restore(rig: &Rig, target: &str) -> Result<Finished> {
    let ended = Process::run(
        rig.host.command(&["vm", "restore", "g", target, "--format=qcow2"]).current_dir(&rig.folder),
    )?;
    rig.sh(&format!("chmod -R a+rwX {target}")).map(|_| ended)
}

#[test]
fn a_tpms_state_is_saved_and_comes_back_but_replaces_no_other() -> Result<()> {
    let (true, Some(libvirt)) = (has("swtpm swtpm_setup")?, Libvirt::start()?) else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    libvirt.edit(WITH_TPM)?;
    let state = format!("l/libvirt/qemu/swtpm/{}/tpm2/tpm2-00.permall", rig.sh("virsh domuuid g")?.trim());
    for change in ["virsh start g; virsh suspend g", "virsh destroy g"] {
        rig.sh(change)?;
        rig.restore(&rig.back_up("g", &[])?)?;
        rig.sh(&format!("cmp {state} restored/g/tpm; [ $(stat -c %a restored/g/tpm) = 600 ]"))?;
    }

    rig.sh(&format!("grep -i manufactur l/libvirt/qemu/log/g-swtpm.log; virsh undefine g; [ ! -e {state} ]; rm l/libvirt/qemu/log/*"))?;
    restore(rig, "out")?.ok()?;
    // Its log would show that libvirt has made a new TPM.
    rig.sh(&format!("cmp {state} restored/g/tpm; [ $(stat -c %a {state}) = 600 ]"))?;
    rig.sh("virsh define out/definition.xml; virsh start g; virsh destroy g; [ $(grep -ci manufactur l/libvirt/qemu/log/g-swtpm.log) = 0 ]")?;

    rig.sh(&format!("echo newer >{state}"))?;
    let ended = restore(rig, "again")?;
    assert!(ended.code == Some(3) && ended.stderr.contains(&state), "{ended:?}");
    rig.sh(&format!("grep -qx newer {state}; cmp again/tpm restored/g/tpm")).map(drop)
}

#[test]
fn a_tpms_state_that_is_out_of_sight_is_a_flaw() -> Result<()> {
    let (true, Some(libvirt)) = (has("swtpm swtpm_setup")?, Libvirt::start()?) else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    libvirt.edit(WITH_TPM)?;
    // Until its first start the guest has no state to save.
    rig.sh("install -d -o $(stat -c %u l) l/libvirt/qemu/swtpm")?;
    rig.back_up("g", &[])?;
    for change in
        ["virsh start g; mv l/libvirt/qemu/swtpm hidden", "virsh destroy g; rm -rf l/libvirt/qemu/swtpm"]
    {
        rig.sh(change)?;
        crate::stores::expect_flaw_unless_skipped(rig, "tpm")?;
    }
    assert!(restore(rig, "out")?.ok()?.stderr.contains("lacks the TPM's state"));
    Ok(())
}

#[test]
fn a_guest_whose_memory_is_saved_gets_no_definition_that_would_wake_it() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    rig.sh("virsh start g")?;
    rig.back_up("g", &[])?;
    rig.sh("virsh managedsave g")?;
    let ended = restore(rig, "out")?;
    assert!(ended.code == Some(3) && ended.stderr.contains("managedsave-remove"), "{ended:?}");
    rig.sh(
        "[ ! -e out/definition.xml ]; virsh managedsave-remove g; virsh define out/definition.xml.withheld
        virsh start g; virsh domblklist g | grep out/vda.qcow2",
    )?;
    restore(rig, "awake")?.ok()?;
    rig.sh("[ -e awake/definition.xml ]").map(drop)
}

#[test]
fn a_shared_disk_stays_raw() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2", "vdb.raw"])?;
    libvirt.edit("s|<target dev='vdb'|<shareable/>&|")?;
    rig.back_up("g", &[])?;
    assert!(restore(rig, "out")?.ok()?.stderr.contains("vdb stays raw"));
    rig.sh("virsh undefine g; virsh define out/definition.xml; virsh start g; cmp vdb.raw out/vdb.raw")
        .map(drop)
}

#[test]
fn a_disk_that_comes_back_in_the_clear_is_named() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("plain.raw")?;
    // QEMU times its key derivation, and gives up if the kernel has counted no processor time for that.
    rig.sh("until qemu-img create -q -f qcow2 --object secret,id=s,data=dummy \
        -o encrypt.format=luks,encrypt.key-secret=s,encrypt.iter-time=10 locked.qcow2 8M 2>said; \
        do grep -q 'accurate CPU usage' said || { cat said >&2; exit 1; }; done")?;
    let options = [
        "-object",
        "secret,id=s,data=dummy",
        "-drive",
        "file=locked.qcow2,id=locked,if=virtio,encrypt.key-secret=s",
    ];
    let _qemu = rig.boot("g", &["plain.raw"], &options)?;
    rig.back_up("g", &[])?;
    let ended = restore(&rig, "out")?;
    let named = ["locked", "plain"].map(|disk| ended.stderr.contains(&format!("{disk}.qcow2 was encrypted")));
    assert_eq!((ended.code, named), (Some(3), [true, false]), "{ended:?}");
    Ok(())
}

/// An expected failure: once the backup exits 0, demand that instead.
#[test]
fn a_guest_with_a_tpm_that_has_never_run_is_saved_before_libvirt_has_a_folder_for_tpms() -> Result<()> {
    let (true, Some(libvirt)) = (has("swtpm swtpm_setup")?, Libvirt::start()?) else { return Ok(()) };
    libvirt.define("g", &["vda.qcow2"])?;
    libvirt.edit(WITH_TPM)?;
    libvirt.rig.sh("rm -rf l/libvirt/qemu/swtpm")?;
    let ended = Process::run(&mut libvirt.rig.command("backup", "g", &[]))?;
    assert_ne!(ended.code, Some(0), "the known issue didn't show");
    assert!(ended.code == Some(3) && ended.stderr.contains("its first start mends that"), "{ended:?}");
    Ok(())
}
