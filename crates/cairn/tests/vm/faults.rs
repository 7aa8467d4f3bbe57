//! A backup that fails or is killed saves nothing wrong, leaves nothing behind, and never fails the guest's writes.

use anyhow::Result;
use cairn_lab::harness::{Process, Signal, signal, wait_for};
use serde_json::json;

use crate::{
    bitmaps::saved_guest,
    rig::{HELD, KIB, Mounted, Qemu, Rig, has, keeper_of, kill_keeper},
};

const DISK: &[&str] = &["a.qcow2"];

#[test]
fn a_backup_fails_if_qemu_drops_its_job_or_ends() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let qemu = saved_guest(&rig)?;
    qemu.io("a", &["write -P 1 1M 4k"])?;
    let backup = rig.back_up_until("g", HELD)?;
    qemu.call("job-cancel", json!({"id": qemu.call("query-jobs", json!({}))?[0]["id"]}))?;
    qemu.io("a", &["write -P 2 1M 8k"])?;
    rig.expect_failure(backup, "stopped holding")?;
    assert!(qemu.is_released()? && qemu.bitmaps()?.len() == 1);
    assert_eq!(rig.save("g", DISK)?, 8 * KIB);

    let backup = rig.back_up_until("g", HELD)?;
    drop(qemu);
    rig.expect_failure(backup, "")?;
    assert_eq!(rig.sh("ls scratch")?, "");
    Ok(())
}

#[test]
fn a_killed_backup_releases_its_guest_and_the_next_reads_only_the_changes() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let qemu = saved_guest(&rig)?;
    for (pattern, step) in [(1, HELD), (2, "backup.record_stored"), (3, "backup.finished")] {
        qemu.io("a", &[&format!("write -P {pattern} 1M 4k")])?;
        let backup = rig.back_up_until("g", step)?;
        qemu.io("a", &[&format!("write -P 1{pattern} 1M 8k")])?;
        rig.sh(&format!("kill -KILL -- -{}", backup.pid()))?;
        backup.wait()?;
        rig.cluster.hooks().release(step)?;
        wait_for("the keeper", || Ok(rig.sh("ls scratch")?.is_empty().then_some(())))?;
        assert!(qemu.is_released()?, "{step}");
        assert_eq!((rig.save("g", DISK)?, qemu.bitmaps()?.len()), (8 * KIB, 1), "{step}");
    }
    Ok(())
}

#[test]
fn what_a_killed_keeper_left_is_cleared_by_its_backup_or_the_next() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let qemu = saved_guest(&rig)?;
    let backup = rig.back_up_until("g", HELD)?;
    kill_keeper(&backup)?;
    rig.expect_failure(backup, "")?;
    assert!(qemu.is_released()?);

    let backup = rig.back_up_until("g", HELD)?;
    kill_keeper(&backup)?;
    drop(backup);
    qemu.io("a", &["write -P 1 1M 4k"])?;
    assert!(!qemu.is_released()?);
    assert_eq!((rig.save("g", DISK)?, qemu.bitmaps()?.len(), qemu.is_released()?), (4 * KIB, 1, true));
    Ok(())
}

#[test]
fn another_programs_nbd_server_is_left_running() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let qemu = saved_guest(&rig)?;
    qemu.call("nbd-server-start", json!({"addr": {"type": "unix", "data": {"path": "theirs"}}}))?;
    let ended = Process::run(&mut rig.command("backup", "g", &[]))?;
    assert!(ended.code == Some(1) && ended.stderr.contains("NBD server"), "{ended:?}");
    qemu.call("nbd-server-stop", json!({})).map(drop)
}

#[test]
fn a_full_scratch_disk_fails_the_backup_and_not_the_guests_writes() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    if rig.sh("mount --mkdir -t tmpfs -o size=100M scratch scratch").is_err() {
        eprintln!("skipped: it takes the right to mount");
        return Ok(());
    }
    let (_mounted, qemu) = (Mounted(&rig, "scratch"), saved_guest(&rig)?);
    let backup = rig.back_up_until("g", HELD)?;
    // The guest writes before the keeper can have seen that the disk is full.
    let keeper = keeper_of(&backup)?;
    signal(keeper, Signal::STOP);
    rig.sh("! cat /dev/zero >scratch/filler")?;
    qemu.io("a", &["write -P 1 0 4M"])?;
    signal(keeper, Signal::CONT);
    wait_for("the keeper", || Ok(qemu.is_released()?.then_some(())))?;
    rig.sh("qemu-io -r -U -c 'read -P 1 0 4M' a.qcow2")?;
    rig.expect_failure(backup, "lacks room")?;

    assert!(Process::run(&mut rig.command("backup", "g", &[]))?.stderr.contains("lacks room"));
    rig.sh("rm scratch/filler")?;
    assert_eq!(rig.save("g", DISK)?, 4096 * KIB);
    Ok(())
}

#[test]
fn a_scratch_disk_that_loses_a_write_fails_the_backup() -> Result<()> {
    let (true, Some(rig)) = (has("mkfs.xfs")?, Rig::start()?) else { return Ok(()) };
    if rig.sh("mount --mkdir -t tmpfs -o size=100M pool scratch").is_err() {
        eprintln!("skipped: it takes the right to mount");
        return Ok(());
    }
    // A sparse file stands for a thin volume, and is mounted over its own pool.
    let (_mounted, pool) =
        ([Mounted(&rig, "scratch"), Mounted(&rig, "scratch")], rig.folder.join("scratch/others"));
    let mut others = std::fs::File::create(pool)?;
    rig.sh(
        "truncate -s 300M scratch/thin; /sbin/mkfs.xfs -q scratch/thin; mount -o loop scratch/thin scratch",
    )?;
    let qemu = saved_guest(&rig)?;
    qemu.io("a", &["write -P 1 0 4M"])?;
    let backup = rig.back_up_until("g", HELD)?;
    qemu.io("a", &["write -P 2 0 64k"])?;
    rig.sh("sync -f scratch")?;
    std::io::copy(&mut std::io::repeat(0), &mut others).unwrap_err();
    qemu.io("a", &["write -P 2 1M 3M"])?;
    // As the kernel would in time, this writes the pages back, and then reclaims them.
    rig.sh("image=$(find scratch/ -type f); ! sync -d $image; dd if=$image iflag=nocache count=0")?;
    others.set_len(0)?;
    rig.expect_failure(backup, "lost what QEMU had copied")
}

#[test]
fn a_paused_guests_qemu_keeps_no_scratch_room() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("a.qcow2")?;
    let is_root = rustix::process::geteuid().is_root();
    let options = ["-S", "-pidfile", "pid", "-runas", "nobody"];
    let _qemu = rig.boot("g", DISK, &options[..if is_root { 5 } else { 3 }])?;
    let blocks_kept = |access: &str| {
        rig.sh(&format!("chmod {access} .."))?;
        rig.save("g", DISK)?;
        rig.sh("find /proc/$(<pid)/fd -lname '*/scratch/*' -exec stat -Lc %b {} +")
    };
    assert_eq!(blocks_kept("a+x")?, "");
    // One that can't reach the file is handed it, and keeps the descriptor.
    assert_eq!(blocks_kept("o-x")?, if is_root { "0\n" } else { "" });
    Ok(())
}

#[test]
fn a_backup_never_crashes_a_guest_with_an_io_thread() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    ["a.qcow2", "b.qcow2"].iter().try_for_each(|file| rig.image(file))?;
    rig.sh("qemu-img resize b.qcow2 3G")?;
    for device in ["virtio-scsi-pci,iothread=io -device scsi-hd", "virtio-blk-pci,iothread=io"] {
        let options =
            format!("-object iothread,id=io -drive file=b.qcow2,id=b,if=none -device {device},drive=b");
        let qemu = rig.boot("g", DISK, &Vec::from_iter(options.split(' ')))?;
        let disks = &["a.qcow2", "b.qcow2"];
        rig.save("g", disks)?;
        let backup = rig.back_up_until("g", HELD)?;
        kill_keeper(&backup)?;
        drop(backup);
        rig.cluster.hooks().release(HELD)?;
        qemu.io("b", &["write -P 1 1M 4k", "write -P 0 2M 128k", "write -P 2 2G 4k"])?;
        let report = rig.back_up("g", &[])?;
        assert_eq!((&report["disks"][1]["bytes_marked"], qemu.is_released()?), (&json!(136 * KIB), true));
        rig.expect_saved(&report, "g", disks)?;
        ["4M", "3G"].iter().try_for_each(|size| qemu.human(&format!("block_resize b {size}")).map(drop))?;
        rig.save("g", disks)?;
    }
    Ok(())
}

/// Boots the guest `g` with the disk `a`, which has an I/O thread.
fn boot_with_io_thread(rig: &Rig, drive: &str) -> Result<Qemu> {
    let options = format!(
        "-object iothread,id=io -drive {drive},id=a,if=none -device virtio-blk-pci,iothread=io,drive=a"
    );
    rig.boot("g", &[], &Vec::from_iter(options.split(' ')))
}

#[test]
fn a_block_that_is_zeroed_while_qemu_maps_it_is_saved_as_it_was() -> Result<()> {
    let (true, Some(rig)) = (has("nbdkit")?, Rig::start()?) else { return Ok(()) };
    rig.sh("head -c 2M /dev/urandom >disk; cp disk before")?;
    let methods = [
        "thread_model=echo parallel",
        "get_size=echo 2M",
        "pread=dd if=disk skip=$4 count=$3 iflag=skip_bytes,count_bytes status=none",
        "pwrite=exit 1",
        "zero=dd if=/dev/zero of=disk bs=64k seek=16 count=1 conv=notrunc status=none; touch zeroed",
        // The backup's look at it waits for the guest's write, whose own look is shorter. QEMU sometimes holds that write
        // until the answer, so the wait has an end. The snapshot must be right in either order.
        "extents=for _ in $(seq 100); do [ $4 = 1048576 -a $3 -gt 65536 -a ! -e zeroed ] || break; touch asked; sleep 0.01; done
        echo 0 1M; if [ -e zeroed ]; then echo 1M 64K hole,zero; else echo 1M 64K; fi; echo 1088K 960K",
    ];
    let mut server = std::process::Command::new("nbdkit");
    let _server = Process::start(
        server.args(["-fU", "s", "-P", "pid", "eval"]).args(methods).current_dir(&rig.folder),
    )?;
    let wait_for_file = |name| wait_for(name, || Ok(rig.folder.join(name).exists().then_some(())));
    wait_for_file("pid")?;
    let qemu = boot_with_io_thread(&rig, "file=nbd+unix:///?socket=s,format=raw")?;
    let backup = Process::start(&mut rig.command("backup", "g", &[]))?;
    wait_for_file("asked")?;
    qemu.human("qemu-io a \"aio_write -q -z 1M 64k\"")?;
    // Other requests mostly get a held write going again.
    wait_for("the write", || {
        qemu.human("qemu-io a \"aio_read -q 0 512\"")?;
        Ok(rig.folder.join("zeroed").exists().then_some(()))
    })?;
    rig.restore(&backup.wait()?.ok()?.json()?)?;
    rig.sh("cmp before restored/g/a.raw").map(drop)
}

#[test]
fn no_copy_is_begun_that_the_scratch_disk_has_no_room_for() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    if rig.sh("mount --mkdir -t tmpfs -o size=100M scratch scratch").is_err() {
        eprintln!("skipped: it takes the right to mount");
        return Ok(());
    }
    let _mounted = Mounted(&rig, "scratch");
    rig.sh("head -c 64M /dev/urandom >a.raw")?;
    let qemu = boot_with_io_thread(&rig, "file=a.raw,format=raw")?;
    // QEMU logs each piece of a copy that it fails to write.
    ["logfile log", "trace-event block_copy_write*_fail on"]
        .iter()
        .try_for_each(|it| qemu.human(it).map(drop))?;
    let ended = Process::run(&mut rig.command("backup", "g", &[]))?;
    let is_staged = qemu.call("query-version", json!({}))?["qemu"]["major"].as_u64() < Some(10);
    assert!(if is_staged { ended.stderr.contains("lacks room") } else { ended.code == Some(0) }, "{ended:?}");
    assert_eq!((&*rig.sh("cat log")?, qemu.is_released()?), ("", true));
    Ok(())
}

#[test]
fn a_paused_backup_holds_up_no_pause_of_its_guest() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    // The backup of this disk is nearly always waiting for replies.
    let qemu = rig.boot("g", &[], &["-drive", "driver=null-co,size=1G,latency-ns=500000000,if=virtio"])?;
    let backup = rig.back_up_until("g", HELD)?;
    rig.cluster.hooks().release(HELD)?;
    for _ in 0..4 {
        std::thread::sleep(std::time::Duration::from_millis(300));
        backup.signal(Signal::STOP);
        ["stop", "cont"].iter().try_for_each(|command| qemu.call(command, json!({})).map(drop))?;
        backup.signal(Signal::CONT);
    }
    Ok(())
}

#[test]
fn a_freeze_ends_with_its_qemu() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let qemu = saved_guest(&rig)?;
    let backup = rig.back_up_until("g", HELD)?;
    // This note is what a thaw leaves that the agent hasn't answered.
    rig.sh("cd scratch/*; touch frozen")?;
    drop(qemu);
    rig.expect_failure(backup, "")?;
    assert_eq!(rig.sh("ls scratch")?, "");
    Ok(())
}

#[test]
fn backups_of_a_paused_guest_strand_only_so_many_descriptors() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    if !rustix::process::geteuid().is_root() {
        eprintln!("skipped: it takes root");
        return Ok(());
    }
    let disks = Vec::from_iter((0..16).map(|number| format!("d{number}.raw")));
    rig.sh(&format!("mkdir jail; truncate -s 64k {}", disks.join(" ")))?;
    let qemu = rig.boot("g", &Vec::from_iter(disks.iter().map(|it| &**it)), &["-chroot", "jail"])?;
    qemu.call("stop", json!({}))?;
    let is_saved = |_| {
        let ended = Process::run(&mut rig.command("backup", "g", &[]))?;
        assert!(ended.code == Some(0) || ended.stderr.contains("resume or skip"), "{ended:?}");
        Ok(ended.code == Some(0))
    };
    let saved = (0..6).map(is_saved).collect::<Result<Vec<_>>>()?;
    let stranded = qemu.call("query-fdsets", json!({}))?.as_array().map_or(0, Vec::len);
    assert!(saved[..4] == [true; 4] && stranded <= 64, "{saved:?}, {stranded}");
    qemu.call("cont", json!({}))?;
    (0..2).try_for_each(|_| rig.back_up("g", &[]).map(drop))
}
