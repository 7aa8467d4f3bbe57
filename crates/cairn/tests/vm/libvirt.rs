//! Guests of a libvirt daemon that the test has started, with its own sockets and folders.

use std::{fs, process::Command};

use anyhow::Result;
use cairn_lab::harness::{Process, wait_for};

use crate::rig::{HELD, KIB, MIB, Mounted, Rig, has, kill_keeper};

/// Dropping it ends the daemon and its guests.
pub struct Libvirt {
    pub rig: Rig,
    daemon: Option<Process>,
    command: Command,
}

impl Libvirt {
    pub fn start() -> Result<Option<Self>> {
        let (true, Some(mut rig)) = (has("libvirtd virsh qemu-storage-daemon")?, Rig::start()?) else {
            return Ok(None);
        };
        let home = rig.folder.join("l");
        fs::create_dir_all(home.join("libvirt"))?;
        fs::write(home.join("libvirt/qemu.conf"), "stdio_handler = \"file\"\nmax_core = 0\n")?;
        let mut command = Command::new("setpriv");
        // Root's daemon would use the machine's own folders.
        if rustix::process::geteuid().is_root() {
            command.args(["--reuid=nobody", "--regid=nogroup", "--clear-groups"]);
            rig.sh("chmod a+x ..; chown -R nobody .")?;
        }
        command.args(["--pdeathsig=KILL", "/usr/sbin/libvirtd"]);
        command
            .envs(["HOME", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME", "XDG_CACHE_HOME"].map(|name| (name, &home)));
        let daemon = Process::start(&mut command)?;
        let uri = format!("qemu+unix:///session?socket={}/libvirt/libvirt-sock", home.display());
        rig.host
            .variables
            .extend([("LIBVIRT_DEFAULT_URI".into(), uri), ("LIBVIRT_AUTOSTART".into(), "0".into())]);
        wait_for("libvirt", || Ok(rig.sh("virsh list").ok()))?;
        Ok(Some(Self { rig, daemon: Some(daemon), command }))
    }

    /// Each image is named after its target.
    pub fn define(&self, name: &str, images: &[&str]) -> Result<()> {
        let mut disks = String::new();
        for file in images {
            let ((target, format), path) = (file.split_once('.').unwrap(), self.rig.folder.join(file));
            self.rig.image(file)?;
            disks += &format!(
                "<disk type='file'><driver name='qemu' type='{format}'/><source file={path:?}/><target dev='{target}'/></disk>"
            );
        }
        let xml = format!(
            "<domain type='qemu'><name>{name}</name><memory unit='MiB'>32</memory><os><type arch='x86_64'>hvm</type></os>\
             <devices>{disks}<disk type='file' device='cdrom'><target dev='hdc'/></disk></devices></domain>"
        );
        fs::write(self.rig.folder.join("guest.xml"), xml)?;
        self.rig.sh(&format!("chmod a+rw {}; virsh define guest.xml", images.join(" "))).map(drop)
    }

    /// Changes the definition of the guest `g` with a script of `sed`.
    pub fn edit(&self, script: &str) -> Result<()> {
        self.rig
            .sh(&format!("virsh dumpxml g | sed \"{script}\" >guest.xml; virsh define guest.xml"))
            .map(drop)
    }

    /// Writes 4 KiB to the running guest's `vda`.
    fn write(&self, pattern: u8, offset: &str) -> Result<()> {
        let io =
            "virsh qemu-monitor-command g --hmp qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend";
        self.rig.sh(&format!("{io} '\"write -P {pattern} {offset} 4k\"'; {io} flush")).map(drop)
    }

    fn is_released(&self) -> Result<bool> {
        Ok(self.rig.sh("virsh domjobinfo g")?.contains("None") && self.rig.sh("ls scratch")?.is_empty())
    }
}

impl Drop for Libvirt {
    fn drop(&mut self) {
        let _ = self.rig.sh("virsh list --uuid | xargs -rn1 virsh destroy");
    }
}

const DISKS: &[&str] = &["vda.qcow2", "hda.raw"];

#[test]
fn a_guest_of_libvirt_is_saved_by_its_blocks_whether_it_runs_or_not() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", DISKS)?;
    rig.sh("virsh start g")?;
    assert_eq!(rig.save("g", DISKS)?, 16 * MIB);
    libvirt.write(1, "1M")?;
    assert_eq!((rig.save("g", DISKS)?, libvirt.is_released()?), (4 * KIB, true));

    // The raw disk loses its bitmap with QEMU. While the guest is off, its timestamps vouch for it.
    libvirt.write(2, "2M")?;
    rig.sh("virsh destroy --graceful g")?;
    assert_eq!((rig.save("g", DISKS)?, rig.save("g", DISKS)?), (8 * MIB + 4 * KIB, 0));
    rig.sh("qemu-io -c 'write -P 3 3M 4k' vda.qcow2; qemu-io -f raw -c 'write -P 3 3M 4k' hda.raw")?;
    assert_eq!(rig.save("g", DISKS)?, 8 * MIB + 4 * KIB);
    let backup = rig.back_up_until("g", HELD)?;
    rig.sh("qemu-io -c 'write -P 4 3M 4k' vda.qcow2")?;
    rig.expect_failure(backup, "changed while it was read")?;
    let backup = rig.back_up_until("g", HELD)?;
    rig.sh("virsh start g")?;
    rig.expect_failure(backup, "was started")?;
    libvirt.write(5, "5M")?;
    assert_eq!(rig.save("g", DISKS)?, 8 * MIB + 8 * KIB);

    libvirt.write(6, "6M")?;
    rig.sh("virsh destroy --graceful g; virsh start g")?;
    libvirt.write(7, "7M")?;
    rig.sh("kill -KILL $(<l/libvirt/qemu/run/g.pid); until virsh domstate g | grep off; do sleep 0.1; done")?;
    assert_eq!(rig.save("g", DISKS)?, 16 * MIB);
    assert_eq!(Process::run(&mut rig.command("drop-bitmaps", "g", &[]))?.ok()?.json()?["removed"], 1);
    assert!(!rig.sh("qemu-img info vda.qcow2")?.contains("bitmaps"));
    rig.sh("virsh undefine g; virsh define restored/g/definition.xml; virsh start g").map(drop)
}

#[test]
fn libvirts_job_ends_with_cairns_backup_and_with_no_other() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", DISKS)?;
    rig.sh("virsh start g")?;
    rig.back_up("g", &[])?;
    libvirt.write(1, "1M")?;

    let backup = rig.back_up_until("g", HELD)?;
    let second =
        Process::run(rig.host.command(&["vm", "backup", "g", "--scratch=other"]).current_dir(&rig.folder))?;
    assert!(second.stderr.contains("another backup") && !libvirt.is_released()?, "{second:?}");
    // QEMU 7.2 can hang for good if a client connects just as its server stops.
    rig.sh("virsh domjobabort g; until virsh domjobinfo g | grep None; do sleep 0.1; done")?;
    rig.expect_failure(backup, "")?;

    drop(rig.back_up_until("g", HELD)?);
    rig.cluster.hooks().release(HELD)?;
    wait_for("the keeper", || Ok(libvirt.is_released()?.then_some(())))?;

    let backup = rig.back_up_until("g", HELD)?;
    kill_keeper(&backup)?;
    drop(backup);
    libvirt.write(2, "2M")?;
    assert_eq!((rig.save("g", DISKS)?, libvirt.is_released()?), (8 * KIB, true));

    rig.sh(
        "echo \"<domainbackup mode='pull'><server transport='unix' socket='$PWD/s'/></domainbackup>\" >theirs
        virsh backup-begin g theirs",
    )?;
    assert!(Process::run(&mut rig.command("backup", "g", &[]))?.stderr.contains("libvirt is busy"));
    assert!(rig.sh("virsh domjobinfo g")?.contains("Backup"));
    Ok(())
}

#[test]
fn a_disk_with_an_io_thread_is_saved_and_nothing_stays_if_libvirts_job_ends_first() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", DISKS)?;
    libvirt.edit("s|type='qcow2'|& iothread='1'|; s|<os>|<iothreads>1</iothreads>&|")?;
    rig.sh("virsh start g")?;
    let nodes = || rig.sh("virsh qemu-monitor-command g query-named-block-nodes | grep -o 'node-name[^,]*'");
    let before = nodes()?;
    rig.save("g", DISKS)?;
    libvirt.write(1, "1M")?;
    let backup = rig.back_up_until("g", HELD)?;
    rig.sh("virsh domjobabort g; until virsh domjobinfo g | grep None; do sleep 0.1; done")?;
    rig.expect_failure(backup, "")?;
    assert_eq!(nodes()?, before);
    let backup = rig.back_up_until("g", HELD)?;
    libvirt.write(2, "1M")?;
    rig.cluster.hooks().release(HELD)?;
    rig.restore(&backup.wait()?.ok()?.json()?)?;
    rig.sh("qemu-io -r -f raw -c 'read -P 1 1M 4k' restored/g/vda.raw")?;
    assert_eq!((rig.save("g", DISKS)?, nodes()?), (4 * KIB, before));
    Ok(())
}

#[test]
fn two_jobs_stop_writing_to_an_image_that_nothing_else_changes() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let (rig, disk) = (&libvirt.rig, &DISKS[..1]);
    libvirt.define("g", disk)?;
    let round = || {
        rig.back_up("g", &["--job=other"])?;
        anyhow::Ok((rig.save("g", disk)?, rig.sh("stat -c %y vda.qcow2")?))
    };
    let (_, modified) = round()?;
    assert_eq!(round()?, (0, modified));
    rig.sh("qemu-io -c 'write -P 1 1M 4k' vda.qcow2")?;
    let report = rig.back_up("g", &["--job=other"])?;
    assert_eq!(crate::rig::bytes_read(&report), 4 * KIB);
    rig.expect_saved(&report, "g", disk)
}

#[test]
fn a_backup_doesnt_wait_for_a_dead_libvirt_but_its_keeper_does() -> Result<()> {
    let Some(mut libvirt) = Libvirt::start()? else { return Ok(()) };
    libvirt.define("g", DISKS)?;
    libvirt.rig.sh("virsh start g")?;
    let backup = libvirt.rig.back_up_until("g", HELD)?;
    libvirt.daemon = None;
    let failed = libvirt.rig.expect_failure(backup, "can't release");
    libvirt.daemon = Some(Process::start(&mut libvirt.command)?);
    wait_for("the keeper", || Ok(libvirt.is_released().unwrap_or(false).then_some(())))?;
    failed
}

#[test]
fn a_stopped_guests_image_that_was_converted_or_flattened_is_saved() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let (rig, disk) = (&libvirt.rig, &DISKS[..1]);
    libvirt.define("g", disk)?;
    for change in [
        "true",
        "qemu-io -c 'write -P 1 1M 4k' vda.qcow2",
        "qemu-img convert --bitmaps -O qcow2 vda.qcow2 new; cat new >vda.qcow2",
    ] {
        rig.sh(change).and_then(|_| rig.save("g", disk))?;
    }
    rig.sh("virsh dumpxml g >before.xml; virsh start g")?;
    libvirt.write(2, "2M")?;
    rig.sh(
        "virsh snapshot-create-as g --disk-only --no-metadata --diskspec vda,file=$PWD/top
        virsh blockpull g vda --wait; virsh destroy --graceful g; mv top vda.qcow2; virsh define before.xml",
    )?;
    rig.save("g", disk)?;

    // The overlay's bitmap has the trusted name, but lacks this write.
    rig.sh("virsh start g")?;
    libvirt.write(3, "3M")?;
    rig.sh(
        "virsh snapshot-create-as g --disk-only --no-metadata --diskspec vda,file=$PWD/top; virsh destroy --graceful g
        qemu-img convert --bitmaps -O qcow2 top flat; cat flat >vda.qcow2; virsh define before.xml",
    )?;
    rig.save("g", disk)?;

    (0..2).try_for_each(|_| rig.back_up("g", &["--force"]).map(drop))?;
    assert_eq!(Process::run(&mut rig.command("drop-bitmaps", "g", &[]))?.ok()?.json()?["removed"], 1);
    Ok(())
}

#[test]
fn a_stopped_guests_data_file_that_was_edited_is_saved() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let (rig, disks) = (&libvirt.rig, &["vda.qcow2", "vdb.vmdk"]);
    libvirt.define("g", disks)?;
    rig.sh("qemu-img convert -O qcow2 -o data_file=$PWD/data,data_file_raw=on seed vda.qcow2
        qemu-img convert -O vmdk -o subformat=monolithicFlat seed vdb.vmdk")?;
    rig.save("g", disks)?;
    assert_eq!(rig.save("g", disks)?, 0);
    rig.sh("for file in data vdb-flat.vmdk; do echo patch | dd of=$file conv=notrunc; done")?;
    rig.save("g", disks).map(drop)
}

#[test]
fn a_data_file_that_was_edited_between_two_runs_of_its_guest_is_saved() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let (rig, disk) = (&libvirt.rig, &DISKS[..1]);
    libvirt.define("g", disk)?;
    rig.sh("qemu-img convert -O qcow2 -o data_file=$PWD/data,data_file_raw=on seed vda.qcow2
        chmod a+rw data; virsh start g")?;
    rig.back_up("g", &[])?;
    assert_eq!(rig.save("g", disk)?, 0);
    rig.sh("virsh destroy --graceful g; echo patch | dd of=data conv=notrunc; virsh start g")?;
    rig.save("g", disk).map(drop)
}

#[test]
fn a_paused_guest_whose_memory_was_written_to_a_file_is_saved_without_a_write() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    libvirt.define("g", DISKS)?;
    rig.sh("virsh start g")?;
    rig.back_up("g", &[])?;
    libvirt.write(1, "20M")?;
    rig.sh("virsh suspend g
        virsh snapshot-create-as g --memspec $PWD/memory --diskspec vda,snapshot=no --diskspec hda,snapshot=no
        cp vda.qcow2 before")?;
    rig.save("g", DISKS)?;
    let backup = rig.back_up_until("g", HELD)?;
    rig.sh("cmp before vda.qcow2; virsh resume g")?;
    rig.expect_failure(backup, "was started")?;
    libvirt.write(2, "2M")?;
    rig.save("g", DISKS).map(drop)
}

#[test]
fn a_stopped_guests_device_is_read_twice_and_past_this_machines_cache() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let rig = &libvirt.rig;
    let Some((device, _open)) = crate::bitmaps::loop_device(rig)? else { return Ok(()) };
    libvirt.define("g", &["vda.raw"])?;
    // The write beneath the device stands for another machine's.
    rig.sh(&format!(
        "ln -sf {device} vda.raw; cat vda.raw >/dev/null; echo patch | dd of=base.raw conv=notrunc"
    ))?;
    let report = rig.back_up("g", &[])?;
    assert_eq!(report["disks"][0]["bytes_checked"], 8 * MIB);
    rig.restore(&report)?;
    rig.sh("cmp base.raw restored/g/vda.raw").map(drop)
}

#[test]
fn a_stopped_guests_stamp_counts_only_on_the_mount_where_it_was_taken() -> Result<()> {
    let (true, Some(libvirt)) = (has("mkfs.ext4 debugfs")?, Libvirt::start()?) else { return Ok(()) };
    let (rig, disk) = (&libvirt.rig, &["vda.raw"]);
    if rig.sh("/sbin/mkfs.ext4 -q -b 4096 volume 100M; mount --mkdir -o loop volume images").is_err() {
        eprintln!("skipped: it takes the right to mount");
        return Ok(());
    }
    let _mounted = Mounted(rig, "images");
    libvirt.define("g", disk)?;
    rig.sh("mv vda.raw images; ln -s images/vda.raw")?;
    rig.back_up("g", &[])?;
    // A crash can leave this: other bytes under the same times.
    rig.sh("/sbin/fsfreeze -f images; cp volume crashed; /sbin/fsfreeze -u images; umount --lazy images
        echo patch | dd of=crashed bs=4096 seek=$(/sbin/debugfs -R 'bmap vda.raw 0' volume) conv=notrunc
        mount -o loop crashed images; grep -q ^patch vda.raw")?;
    rig.save("g", disk).map(drop)
}

#[test]
fn a_read_only_removable_disk_is_saved() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    libvirt.define("g", &["sda.raw"])?;
    libvirt.edit("/<address type='drive'/d; s|<target dev='sda'.*|<target dev='sda' bus='usb' removable='on'/><readonly/>|")?;
    libvirt.rig.sh("virsh start g")?;
    libvirt.rig.save("g", &["sda.raw"]).map(drop)
}

#[test]
fn a_stopped_guest_with_a_long_chain_is_saved() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    libvirt.define("g", &DISKS[..1])?;
    libvirt.rig.sh(
        "for n in {1..150}; do mv vda.qcow2 $n; qemu-img create -qu -f qcow2 -F qcow2 -b $n vda.qcow2 64M; done",
    )?;
    libvirt.rig.save("g", &DISKS[..1]).map(drop)
}

#[test]
fn a_hold_that_libvirt_has_forgotten_is_released() -> Result<()> {
    let Some(mut libvirt) = Libvirt::start()? else { return Ok(()) };
    libvirt.define("g", DISKS)?;
    libvirt.rig.sh("virsh start g; cp l/libvirt/qemu/run/g.xml idle.xml")?;
    let backup = libvirt.rig.back_up_until("g", HELD)?;
    kill_keeper(&backup)?;
    drop(backup);
    libvirt.rig.cluster.hooks().release(HELD)?;
    libvirt.daemon = None;
    libvirt.rig.sh("cat idle.xml >l/libvirt/qemu/run/g.xml")?;
    libvirt.daemon = Some(Process::start(&mut libvirt.command)?);
    wait_for("libvirt", || Ok(libvirt.write(1, "1M").ok()))?;
    libvirt.rig.save("g", DISKS)?;
    assert!(!libvirt.rig.sh("virsh qemu-monitor-command g query-named-block-nodes")?.contains("scratch"));

    // This is what libvirt has noted if it is killed as it begins a backup.
    libvirt.daemon = None;
    libvirt.rig.sh("sed \"0,/<devices>/s||<job type='none' async='backup' flags='0x0'/>&|\" idle.xml >l/libvirt/qemu/run/g.xml")?;
    libvirt.daemon = Some(Process::start(&mut libvirt.command)?);
    wait_for("libvirt", || Ok(libvirt.write(2, "1M").ok()))?;
    assert_eq!(libvirt.rig.save("g", DISKS)?, 4 * KIB);
    Ok(())
}

/// Its host is a member of a pool, and has the stopped guest `g`.
pub fn member_with(images: &[&str]) -> Result<Option<Libvirt>> {
    let Some(mut libvirt) = Libvirt::start()? else { return Ok(None) };
    libvirt.define("g", images)?;
    let rig = &mut libvirt.rig;
    rig.host.config = rig.cluster.path("member");
    let words = ["host", "add", "pool", "--member", "one", "--out"];
    Process::run(rig.cluster.admin().command(&words).arg(&rig.host.config))?.ok()?;
    Ok(Some(libvirt))
}

fn expect_old_copy_refused(rig: &Rig) -> Result<()> {
    let refused = Process::run(&mut rig.command("backup", "g", &["--machine=old"]))?;
    assert!(refused.code != Some(0) && refused.stderr.contains("undefine it here"), "{refused:?}");
    Ok(())
}

#[test]
fn a_copy_that_a_moved_guest_has_left_behind_is_refused() -> Result<()> {
    let Some(libvirt) = member_with(DISKS)? else { return Ok(()) };
    let rig = &libvirt.rig;
    rig.sh("cp -p vda.qcow2 moved; qemu-io -c 'write -P 2 0 1M' moved; touch -d '-1 hour' vda.qcow2")?;
    rig.back_up("g", &["--machine=old"])?;
    rig.sh("mv vda.qcow2 left; mv moved vda.qcow2")?;
    rig.back_up("g", &["--machine=new"])?;
    // The other disk lies on shared storage, and so is never older.
    rig.sh("mv left vda.qcow2; touch hda.raw")?;
    (0..2).try_for_each(|_| expect_old_copy_refused(rig))?;
    rig.back_up("g", &["--machine=old", "--force"]).map(drop)
}

#[test]
fn the_cluster_hears_of_a_moved_guest_that_its_new_member_cannot_reach() -> Result<()> {
    let Some(libvirt) = member_with(&["vda.raw"])? else { return Ok(()) };
    let rig = &libvirt.rig;
    rig.back_up("g", &["--job=guests", "--machine=old"])?;
    assert!(rig.back_up("g", &["--job=guests", "--machine=new", "--qmp=gone.qmp"]).is_err());
    assert_eq!(rig.host.json(&["job", "list"])?[0]["failed"], true);
    Ok(())
}

#[test]
fn the_cluster_hears_of_a_member_that_cannot_list_or_reach_its_guests_until_it_can() -> Result<()> {
    let Some(libvirt) = member_with(&["vda.raw"])? else { return Ok(()) };
    let rig = &libvirt.rig;
    rig.back_up("g", &["--job=guests", "--machine=old"])?;
    rig.sh("mkdir dead; touch dead/new.qmp")?;
    for (guests, code) in [("gone/*.qmp", 1), ("", 0), ("dead/*.qmp", 1), ("", 0)] {
        let guests = if code == 0 { "libvirt".into() } else { rig.folder.join(guests) };
        let job = format!("[[job]]\nname = 'guests'\nguests = {guests:?}\noptions = ['--machine=new']");
        std::fs::write(rig.folder.join("jobs.toml"), job)?;
        let mut command = rig.host.command(&["run", "--jobs=jobs.toml", "--state-dir=state"]);
        let ended = Process::run(command.current_dir(&rig.folder))?;
        let jobs = rig.host.json(&["job", "list"])?;
        let failed = jobs.as_array().into_iter().flatten().filter(|job| job["failed"] == true);
        assert_eq!((ended.code, failed.count()), (Some(code), code as usize), "{ended:?} {jobs}");
    }
    Ok(())
}

#[test]
fn a_copy_is_refused_if_the_guest_has_moved_to_or_from_a_device() -> Result<()> {
    let Some(libvirt) = member_with(&["vda.raw"])? else { return Ok(()) };
    let rig = &libvirt.rig;
    let Some((device, _open)) = crate::bitmaps::loop_device(rig)? else { return Ok(()) };
    for (old, new) in [(&*device, "seed"), ("seed", &device)] {
        rig.sh(&format!("ln -sf {new} vda.raw"))?;
        rig.back_up("g", &["--machine=new", "--force"])?;
        rig.sh(&format!("ln -sf {old} vda.raw"))?;
        expect_old_copy_refused(rig)?;
    }
    Ok(())
}

#[test]
fn a_copy_whose_backup_has_overlapped_the_real_one_is_refused_from_then_on() -> Result<()> {
    let Some(libvirt) = member_with(&["vda.raw"])? else { return Ok(()) };
    let rig = &libvirt.rig;
    rig.sh("touch -d '-1 hour' vda.raw; mv vda.raw left; ln -s left vda.raw")?;
    rig.back_up("g", &["--machine=old"])?;
    let _moved = rig.boot(
        "moved",
        &[],
        &["-uuid", rig.sh("virsh domuuid g")?.trim(), "-drive", "file=seed,format=raw,id=vda,if=virtio"],
    )?;
    rig.cluster.hooks().arm(HELD)?;
    let mut real =
        rig.host.command(&["vm", "backup", "g", "--machine=new", "--qmp=moved.qmp", "--scratch=other"]);
    let real = Process::start(real.arg("--json").current_dir(&rig.folder))?;
    rig.cluster.hooks().reached(HELD)?;
    Process::run(rig.command("backup", "g", &["--machine=old"]).env_remove("CAIRN_STEP_HOOKS"))?;
    rig.cluster.hooks().release(HELD)?;
    let real = real.wait()?.ok()?.json()?;
    let restored = rig.host.json(&["vm", "restore", "g", rig.folder.join("out").to_str().unwrap()])?;
    assert_eq!(restored["snapshot"], real["snapshot"]);
    expect_old_copy_refused(rig)
}
