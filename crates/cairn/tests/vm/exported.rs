//! Guests that start from `cairn serve-nbd`, as the manual shows it.

use std::{
    io::{Read, Write},
    os::unix::net::UnixStream,
};

use anyhow::Result;
use cairn_guest::{Image, Machine};
use cairn_lab::harness::{Process, Signal, wait_for};

use crate::{libvirt::Libvirt, rig::Rig};

/// What QEMU's monitor says before it takes its next command.
fn until_prompt(mut monitor: &UnixStream) -> Result<String> {
    let (mut said, mut byte) = (Vec::new(), [0]);
    while !said.ends_with(b"(qemu) ") {
        monitor.read_exact(&mut byte)?;
        said.extend(byte);
    }
    Ok(String::from_utf8_lossy(&said).into())
}

#[test]
fn a_guest_boots_from_an_export_and_outlives_it_once_its_disk_is_copied() -> Result<()> {
    let Some(image) = Image::find()? else { return Ok(()) };
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.host.backup(&image.root())?;
    let (socket, monitor) = (rig.folder.join("socket"), rig.folder.join("monitor"));
    let server = Process::start(
        rig.host.command(&["serve-nbd", "latest"]).arg(image.root()).arg("--socket").arg(&socket),
    )?;
    wait_for("the export", || Ok(UnixStream::connect(&socket).ok()))?;

    let uri = format!("nbd+unix:///?socket={}", socket.display());
    let options = vec!["-monitor".into(), format!("unix:{},server=on,wait=off", monitor.display())];
    let machine = Machine::boot_from(uri.as_ref(), image, 0, &[], options)?;
    machine.write("/root/note", "written meanwhile")?;
    let monitor = UnixStream::connect(monitor)?;
    until_prompt(&monitor)?;
    let tell = |line: &str| {
        writeln!(&monitor, "{line}")?;
        until_prompt(&monitor)
    };
    tell("block_stream virtio0")?;
    let is_copied = |disks: &String| disks.contains("(qcow2)") && !disks.contains("Backing file");
    wait_for("the copy", || Ok(Some(tell("info block")?).filter(is_copied)))?;
    server.signal(Signal::TERM);
    server.wait()?.ok()?;

    let check = "echo 3 >/proc/sys/vm/drop_caches; cd /; grep ' bin/' var/lib/dpkg/info/coreutils.md5sums | md5sum --quiet -c";
    assert_eq!(machine.sh(&format!("{check}; cat /root/note"))?, "written meanwhile");
    Ok(())
}

#[test]
fn libvirt_takes_the_printed_uri_and_copies_the_disk() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", &["vda.qcow2"])?;
    rig.image("saved.raw")?;
    let (disk, socket) = (rig.folder.join("saved.raw"), rig.folder.join("a@b:c,d+e~f"));
    rig.host.backup(&disk)?;
    let owner = rig.sh("stat --printf %u .")?;
    let serve = || {
        let mut command = rig.host.command(&["serve-nbd", "--json", "--owner", &owner, "latest"]);
        let server = Process::start(command.arg(&disk).arg("--socket").arg(&socket))?;
        wait_for("the export", || Ok(UnixStream::connect(&socket).ok()))?.read_exact(&mut [0])?;
        anyhow::Ok(server)
    };
    // What a process has printed is known only once it has ended.
    let first = serve()?;
    first.signal(Signal::TERM);
    let (uri, _server) = (first.wait()?.ok()?.json()?["uri"].clone(), serve()?);
    rig.sh(&format!(
        "qemu-img create -f qcow2 -F raw -b {uri} vda.qcow2
        virsh start g; virsh blockpull g vda --wait; virsh destroy --graceful g
        rm {socket:?}; qemu-img compare -F raw vda.qcow2 saved.raw"
    ))
    .map(drop)
}
