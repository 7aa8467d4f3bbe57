//! Whatever has happened to a disk, its backup has its bytes. It reads little only where a bitmap can be trusted.

use anyhow::Result;
use cairn_lab::harness::{Process, wait_for};
use serde_json::json;

use crate::rig::{HELD, KIB, MIB, Qemu, Rig, bytes_read};

const DISK: &[&str] = &["a.qcow2"];

/// A guest that has been saved once.
pub fn saved_guest(rig: &Rig) -> Result<Qemu> {
    rig.image("a.qcow2")?;
    let qemu = rig.boot("g", DISK, &[])?;
    assert_eq!(rig.save("g", DISK)?, 8 * MIB);
    Ok(qemu)
}

#[test]
fn only_the_written_blocks_are_read_and_all_disks_are_of_one_moment() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let disks = &["a.qcow2", "b.raw"];
    disks.iter().try_for_each(|file| rig.image(file))?;
    let qemu = rig.boot("g", disks, &[])?;
    assert_eq!(rig.save("g", disks)?, 16 * MIB);
    assert_eq!(rig.save("g", disks)?, 0);
    qemu.io("a", &["write -P 1 1M 512", "write -P 2 20M 4k"])?;
    qemu.io("b", &["write -P 3 3M 4k"])?;
    assert_eq!(rig.save("g", disks)?, 12 * KIB);
    qemu.io("a", &["discard 4M 1M", "write -z 6M 4k", "write -P 4 0 4k"])?;

    rig.sh("cp a.qcow2 a.then; cp b.raw b.then")?;
    let backup = rig.back_up_until("g", HELD)?;
    ["a", "b"].iter().try_for_each(|drive| qemu.io(drive, &["write -P 5 0 8k"]))?;
    rig.cluster.hooks().release(HELD)?;
    rig.restore(&backup.wait()?.ok()?.json()?)?;
    rig.sh("qemu-img compare -F raw a.then restored/g/a.raw; cmp b.then restored/g/b.raw")?;
    assert_eq!(rig.save("g", disks)?, 16 * KIB);
    assert!(qemu.is_released()? && qemu.bitmaps()?.len() == 2);
    assert_eq!(rig.sh("ls scratch")?, "");

    // Only qcow2 keeps a bitmap across a clean stop, and it also marks what is written while the guest is off.
    qemu.io("a", &["write -P 6 2M 4k"])?;
    qemu.quit()?;
    rig.sh("qemu-io -c 'write -P 7 5M 4k' a.qcow2; qemu-io -f raw -c 'write -P 7 5M 4k' b.raw")?;
    let _qemu = rig.boot("g", disks, &[])?;
    assert_eq!(rig.save("g", disks)?, 8 * MIB + 8 * KIB);
    Ok(())
}

#[test]
fn a_bitmap_that_is_gone_inconsistent_or_disabled_is_not_trusted() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let mut qemu = saved_guest(&rig)?;
    for (pattern, was_stored) in [(1, false), (2, true)] {
        if was_stored {
            qemu.quit()?;
            qemu = rig.boot("g", DISK, &[])?;
        }
        qemu.io("a", &[&format!("write -P {pattern} 1M 4k")])?;
        drop(qemu);
        qemu = rig.boot("g", DISK, &[])?;
        assert_eq!((rig.save("g", DISK)?, qemu.bitmaps()?.len()), (8 * MIB, 1));
    }
    qemu.call("block-dirty-bitmap-disable", json!({"node": "a", "name": qemu.bitmaps()?[0]}))?;
    qemu.io("a", &["write -P 3 1M 4k"])?;
    assert_eq!((rig.save("g", DISK)?, rig.save("g", DISK)?), (8 * MIB, 0));
    Ok(())
}

#[test]
fn changes_that_mark_nothing_are_saved() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    saved_guest(&rig)?.quit()?;
    for change in [
        "cp a.qcow2 old; qemu-io -c 'write -P 1 3M 4k' a.qcow2",
        "cp old a.qcow2",
        "qemu-img resize --shrink a.qcow2 4M; qemu-img resize a.qcow2 64M",
        "qemu-img resize a.qcow2 80M",
        "head -c 10M /dev/urandom >base; qemu-img rebase -u -b base -F raw a.qcow2",
        "head -c 10M /dev/urandom >base",
        "qemu-img convert -O qcow2 old a.qcow2",
    ] {
        rig.sh(change)?;
        let qemu = rig.boot("g", DISK, &[])?;
        rig.save("g", DISK).map_err(|cause| cause.context(change))?;
        qemu.quit()?;
    }
    Ok(())
}

#[test]
fn an_external_snapshot_with_an_empty_bitmap_of_the_same_name_hides_nothing() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let qemu = saved_guest(&rig)?;
    qemu.io("a", &["write -P 1 1M 4k"])?;
    let name = qemu.bitmaps()?.remove(0);
    // This is what libvirt does.
    qemu.call("blockdev-snapshot-sync", json!({"device": "a", "snapshot-file": "top"}))?;
    qemu.call("block-dirty-bitmap-add", json!({"node": "a", "name": name, "persistent": true}))?;
    assert_eq!((rig.save("g", DISK)?, rig.save("g", DISK)?), (8 * MIB, 0));
    Ok(())
}

#[test]
fn a_guest_goes_back_to_an_internal_snapshot_once_its_bitmaps_are_dropped() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let qemu = saved_guest(&rig)?;
    assert_eq!(qemu.human("savevm early")?, "");
    qemu.io("a", &["write -P 1 1M 4k"])?;
    assert_eq!(rig.save("g", DISK)?, 4 * KIB);
    assert!(qemu.human("loadvm early")?.contains("bitmaps"));
    assert_eq!(Process::run(&mut rig.command("drop-bitmaps", "g", &[]))?.ok()?.json()?["removed"], 1);
    assert_eq!(qemu.human("loadvm early")?, "");
    assert_eq!(rig.save("g", DISK)?, 8 * MIB);
    Ok(())
}

#[test]
fn no_other_job_dry_run_or_failed_forced_run_costs_a_series_its_bitmap() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let qemu = saved_guest(&rig)?;
    for offset in ["1M", "2M"] {
        qemu.io("a", &[&format!("write -P 1 {offset} 4k")])?;
        rig.expect_saved(&rig.back_up("g", &["--job=other"])?, "g", DISK)?;
    }
    let bitmaps = qemu.bitmaps()?;
    assert_eq!(bytes_read(&rig.back_up("g", &["--dry-run"])?), 8 * KIB);
    rig.cluster.hooks().arm(HELD)?;
    let forced = Process::start(&mut rig.command("backup", "g", &["--force"]))?;
    rig.cluster.hooks().reached(HELD)?;
    qemu.call("nbd-server-stop", json!({}))?;
    rig.expect_failure(forced, "")?;
    assert_eq!((qemu.bitmaps()?, rig.save("g", DISK)?), (bitmaps, 8 * KIB));
    assert_eq!((bytes_read(&rig.back_up("g", &["--force"])?), qemu.bitmaps()?.len()), (8 * MIB, 2));
    Ok(())
}

#[test]
fn a_series_and_its_bitmap_follow_a_guest_that_migrates_within_a_group() -> Result<()> {
    let Some(mut rig) = Rig::start()? else { return Ok(()) };
    let uuid = ["-uuid", "11111111-2222-3333-4444-555555555555"];
    let member = |name: &str| {
        let (config, cache) = (rig.cluster.path(name), rig.cluster.path(&format!("cache-{name}")));
        let words = ["host", "add", "pool", "--member", name, "--out"];
        Process::run(rig.cluster.admin().command(&words).arg(&config))?.ok()?;
        anyhow::Ok(cairn_lab::harness::Client { config, cache, ..rig.host.clone() })
    };
    let (here, there) = (member("here")?, member("there")?);
    rig.host = here.clone();
    rig.image("a.qcow2")?;
    let source = rig.boot("g", DISK, &uuid)?;
    let first = rig.back_up("g", &["--machine=here"])?;
    source.io("a", &["write -P 1 1M 4k"])?;
    let target = rig.boot("there", DISK, &[&uuid[..], &["-incoming", "unix:moving"]].concat())?;
    source.call("migrate", json!({"uri": "unix:moving"}))?;
    wait_for("the migration", || {
        Ok((target.call("query-status", json!({}))?["running"] == true).then_some(()))
    })?;
    source.quit()?;
    target.io("a", &["write -P 2 2M 4k"])?;

    rig.sh("mv there.qmp g.qmp")?;
    assert_eq!(rig.cluster.admin().run(&["host", "revoke", "pool", "--member=here"])?.code, Some(3));
    assert!(here.run(&["snapshots"])?.stderr.contains("revoked"));
    rig.host = there;
    let second = rig.back_up("g", &["--machine=there"])?;
    assert_eq!((&second["job"], bytes_read(&second)), (&first["job"], 8 * KIB));
    Process::run(rig.host.command(&["vm", "restore", "g", "back"]).current_dir(&rig.folder))?.ok()?;
    rig.sh("qemu-img compare -U -F raw a.qcow2 back/a.raw").map(drop)
}

#[test]
fn a_disk_that_others_can_write_to_is_not_judged_by_its_bitmap() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let disks = &["shared.raw", "fixed.raw"];
    disks.iter().try_for_each(|file| rig.image(file))?;
    let options = "-drive file=shared.raw,format=raw,id=shared,if=none -device virtio-blk-pci,drive=shared,share-rw=on \
        -drive file=fixed.raw,format=raw,id=fixed,if=virtio,readonly=on";
    let _qemu = rig.boot("g", &[], &Vec::from_iter(options.split(' ')))?;
    rig.save("g", disks)?;
    rig.sh("for disk in shared fixed; do echo other | dd of=$disk.raw conv=notrunc; done")?;
    assert_eq!(rig.save("g", disks)?, 16 * MIB);
    let report = rig.back_up("g", &["--skip-disk=shared", "--allow-empty"])?;
    assert_eq!((bytes_read(&report), &report["files"]), (0, &json!(1)));
    Ok(())
}

#[test]
fn a_shared_disk_is_read_twice_though_this_guest_only_reads_it() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("a.raw")?;
    let options =
        "-drive file=a.raw,format=raw,id=a,if=none,readonly=on -device virtio-blk-pci,drive=a,share-rw=on";
    let _qemu = rig.boot("g", &[], &Vec::from_iter(options.split(' ')))?;
    assert_eq!(rig.back_up("g", &[])?["disks"][0]["bytes_checked"], 8 * MIB);
    Ok(())
}

/// It shows `base.raw`, and is detached once its last user has closed it.
pub fn loop_device(rig: &Rig) -> Result<Option<(String, std::fs::File)>> {
    let Ok(device) = rig.sh("head -c 8M /dev/urandom >base.raw; /sbin/losetup --find --show base.raw") else {
        eprintln!("skipped: it takes a loop device");
        return Ok(None);
    };
    let open = std::fs::File::open(device.trim())?;
    rig.sh(&format!("/sbin/losetup -d {device}")).map(|_| Some((device.trim().into(), open)))
}

#[test]
fn a_backing_device_that_was_written_to_is_read_again() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let Some((device, _open)) = loop_device(&rig)? else { return Ok(()) };
    rig.sh(&format!("qemu-img create -f qcow2 -F raw -b {device} a.qcow2"))?;
    let night = || {
        rig.sh(&format!("dd if=/dev/urandom of={device} count=1 conv=fsync"))?;
        let qemu = rig.boot("g", DISK, &[])?;
        let read = (rig.save("g", DISK)?, rig.save("g", DISK)?);
        qemu.quit().map(|()| read)
    };
    assert_eq!([night()?, night()?], [(8 * MIB, 0); 2]);
    let counts_writes = format!("/sys/block/{}/queue/iostats", device.trim_start_matches("/dev/"));
    std::fs::write(&counts_writes, "0")?;
    let uncounted = night();
    std::fs::write(&counts_writes, "1")?;
    uncounted.map(drop)
}

#[test]
fn a_backing_image_on_the_network_is_read_each_time() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("base.raw")?;
    let mut server = std::process::Command::new("qemu-nbd");
    server.args(["-rt", "--shared=9", "-f", "raw", "-k"]).arg(rig.folder.join("nbd")).arg("base.raw");
    let _server = Process::start(server.current_dir(&rig.folder))?;
    let create = "qemu-img create -f qcow2 -F raw -b nbd+unix:///?socket=$PWD/nbd a.qcow2";
    cairn_lab::harness::wait_for("the server", || Ok(rig.sh(create).ok()))?;
    let _qemu = rig.boot("g", DISK, &[])?;
    rig.save("g", DISK)?;
    rig.sh("echo patch | dd of=base.raw conv=notrunc")?;
    rig.save("g", DISK).map(drop)
}

#[test]
fn a_disk_beneath_a_filter_is_read_by_its_changes() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("a.qcow2")?;
    let drive = "driver=copy-on-read,file.driver=qcow2,file.node-name=image,file.file.filename=a.qcow2,id=a,if=virtio";
    let qemu = rig.boot("g", &[], &["-drive", drive])?;
    rig.save("g", DISK)?;
    qemu.io("a", &["write -P 1 1M 4k"])?;
    assert_eq!(rig.save("g", DISK)?, 4 * KIB);

    // The image can be named without its filter, and mustn't go back unmarked.
    let mut errors = Vec::new();
    for command in ["snapshot-save", "snapshot-load"] {
        qemu.call(
            command,
            json!({"job-id": "own", "tag": "early", "vmstate": "image", "devices": ["image"]}),
        )?;
        let job = || {
            Ok(Some(qemu.call("query-jobs", json!({}))?[0].take()).filter(|it| it["status"] == "concluded"))
        };
        errors.push(wait_for(command, job)?["error"].to_string());
        qemu.call("job-dismiss", json!({"id": "own"}))?;
    }
    assert!(errors[0] == "null" && errors[1].contains("bitmaps"), "{errors:?}");
    Ok(())
}

#[test]
fn a_volume_that_was_shrunk_and_has_kept_its_bytes_is_read_again() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let Some((device, _open)) = loop_device(&rig)? else { return Ok(()) };
    let qemu =
        rig.boot("g", &[], &["-drive", &format!("file={device},format=raw,cache=none,id=base,if=virtio")])?;
    rig.save("g", &["base.raw"])?;
    qemu.io("base", &["write -P 1 5M 4k"])?;
    assert_eq!(rig.save("g", &["base.raw"])?, 4 * KIB);
    qemu.io("base", &["write -P 2 6M 4k"])?;
    for (resize, size) in [("cp base.raw all; truncate -s 4M base.raw", "4M"), ("cp all base.raw", "8M")] {
        rig.sh(&format!("{resize}; /sbin/losetup -c {device}"))?;
        assert_eq!(qemu.human(&format!("block_resize base {size}"))?, "");
    }
    rig.save("g", &["base.raw"]).map(drop)
}

#[test]
fn the_backing_file_that_counts_is_the_one_that_qemu_has_open() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.sh("head -c 8M /dev/urandom >base; qemu-img create -f qcow2 -F raw -b base a.qcow2")?;
    let qemu = rig.boot("g", DISK, &[])?;
    rig.sh("cp base new; echo patch | dd of=new conv=notrunc; mv new base")?;
    rig.back_up("g", &[])?;
    assert_eq!(bytes_read(&rig.back_up("g", &[])?), 0);
    qemu.quit()?;
    let _qemu = rig.boot("g", DISK, &[])?;
    assert_eq!(rig.save("g", DISK)?, 8 * MIB);

    // From a container, QEMU's files can't be seen at all.
    if rig.sh("unshare --pid --fork --mount-proc true").is_ok() {
        let (plain, mut contained) = (rig.command("backup", "g", &[]), std::process::Command::new("unshare"));
        contained.args(["--pid", "--fork", "--mount-proc"]).arg(plain.get_program()).args(plain.get_args());
        contained.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let report = Process::run(contained.current_dir(&rig.folder))?.ok()?.json()?;
        assert_eq!(bytes_read(&report), 8 * MIB);
    }
    Ok(())
}
