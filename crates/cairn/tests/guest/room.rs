//! A snapshot that runs out of room costs the host no write, and the backup says what happened.

use anyhow::Result;
use cairn_guest::Host;

use crate::{flaws, format, host_with_group, left_over, write_job};

#[test]
fn a_thin_snapshot_is_given_up_before_it_fails_the_hosts_writes() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    // By itself, this volume can never fill the pool.
    host.sh("lvcreate --size 60m --thin vg/pool --virtualsize 56m --name data")?;
    // The errors of a snapshot that was given up must not count as those of the host's disk.
    format(&host, "ext4 -e panic", "/dev/vg/data", "/data")?;
    host.sh("head -c 36M /dev/urandom >/run/table; cp /run/table /data; sync")?;
    // This pool is so small that a writer could take all of it while Cairn has no processor. So the writer lets Cairn
    // see a pool that is 95% full, and in return the kernel must never find it out of room.
    host.write(
        "/run/rewrite",
        "for at in {0..35}; do
            dd if=/run/table of=/data/table bs=1M count=1 skip=$at seek=$at conv=notrunc,fdatasync oflag=direct status=none
            while used=$(dmsetup status vg-pool-tpool | cut -d' ' -f6); ((100 * $used >= 95)); do sleep 0.1; done
        done
        echo test >/sys/fs/ext4/$(basename $(readlink -f /dev/vg/cairn-*))/trigger_fs_error; touch /run/rewritten",
    )?;
    write_job(&host, &["/data"], "after_snapshot = 'bash -e /run/rewrite'")?;
    let named = flaws(&host.run_jobs(3)?);
    assert!(named.contains("given up") && named.contains("thin pool"), "{named}");
    assert_eq!(host.sh("dmesg | sed -n /out-of-data-space/p")?, "");
    host.sh("rm /run/rewritten; echo 3 >/proc/sys/vm/drop_caches; cmp /run/table /data/table")?;
    assert_eq!(left_over(&host)?, "");

    // LVM and the pool still agree.
    host.sh("umount /data; vgchange --activate n vg; vgchange --activate y vg; mount /dev/vg/data /data
        rm /data/table; echo rows >/data/file; sync; fstrim /data")?;
    write_job(&host, &["/data"], "")?;
    host.run_jobs(0)?;
    assert_eq!(host.saved("/data/file")?, "rows\n");

    host.sh("lvcreate --virtualsize 100m --thin vg/pool --name other
        for at in {0..99}; do
            dd if=/dev/zero of=/dev/vg/other bs=1M count=1 seek=$at oflag=direct
            used=$(dmsetup status vg-pool-tpool | cut -d' ' -f6); ((100 * $used < 95)) || break
        done")?;
    assert!(host.run_jobs(1)?["reason"].to_string().contains("a snapshot could fill it"));
    assert_eq!(left_over(&host)?, "");
    Ok(())
}

#[test]
fn a_thick_snapshot_that_overflows_is_named_and_one_that_is_unmounted_is_not_taken_for_empty() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    for kind in ["ext4", "xfs"] {
        host.sh(&format!("lvcreate --yes --size 320m --name {kind} vg"))?;
        let top = format!("/{kind}");
        format(&host, kind, &format!("/dev/vg/{kind}"), &top)?;
        host.sh(&format!("echo rows >{top}/file"))?;
        let flood = format!("dd if=/dev/zero of={top}/log bs=1M count=6 oflag=direct");
        write_job(&host, &[&top], &format!("snapshot_size = '4MiB'\nafter_snapshot = '{flood}'"))?;
        let outcome = host.run_jobs(3)?;
        assert!(flaws(&outcome).contains("snapshot_size"), "{outcome}");
        assert_eq!(left_over(&host)?, "");
    }
    // LVM unmounts a snapshot that is about to fill up.
    write_job(&host, &["/ext4"], "after_snapshot = 'umount --lazy /var/lib/cairn-jobs/cairn-snapshot-*/'")?;
    host.run_jobs(0)?;
    assert_eq!(host.saved("/ext4/file")?, "rows\n");
    assert_eq!(left_over(&host)?, "");
    Ok(())
}

#[test]
fn a_job_stops_before_its_snapshot_fills_a_btrfs_or_a_datasets_quota() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("modprobe zfs; zpool create tank /dev/vdc; zfs create -o quota=40m tank/db
        mkfs.btrfs -q --mixed --byte-count 60m /dev/vdd; mount --mkdir /dev/vdd /btrfs")?;
    for top in ["/tank/db", "/btrfs"] {
        // The table takes two thirds of the room, and at this rate its backup takes most of an hour.
        host.sh(&format!(
            "head -c $(($(df -B1 --output=avail {top} | tail -1) * 2 / 3)) /dev/urandom >/run/table
            cp /run/table {top}; sync; zpool sync"
        ))?;
        write_job(&host, &[top], "options = ['--limit-read=10KB']\nafter_snapshot = 'touch /run/made'")?;
        host.sh("rm -f /run/made /run/code; { cairn run >/run/said 2>&1 && code=0 || code=$?; echo $code >/run/code; } &")?;
        host.wait_until("[ -e /run/made -o -e /run/code ]")?;
        // A database rewrites its pages, until the snapshot has taken all but 3% of the room.
        host.sh(&format!(
            "free() {{ df -B1 --output=avail {top} | tail -1; }}
            floor=$(($(df -B1 --output=size {top} | tail -1) * 3 / 100)); at=0
            while [ ! -e /run/code ] && (($(free) > floor)); do
                dd if=/run/table of={top}/table bs=512K count=1 skip=$at seek=$at conv=notrunc status=none
                sync -f {top}; zpool sync; at=$((at + 1))
            done"
        ))?;
        host.wait_until("[ -s /run/code ]")?;
        let said = host.sh("cat /run/code /run/said")?;
        assert!(said.starts_with("1\n") && said.contains("running out of room"), "{said}");
        assert_eq!(left_over(&host)?, "");
    }
    Ok(())
}

/// Runs a job, and starts `holder` while its snapshot is mounted. That lives on, and its process is in `/run/holder`.
fn run_beside(host: &Host, top: &str, holder: &str) -> Result<String> {
    let hook = "touch /run/made; until [ -e /run/held ]; do sleep 0.1; done";
    write_job(host, &[top], &format!("after_snapshot = '{hook}'"))?;
    host.sh(
        "rm -f /run/{made,held,code}; { cairn run >/run/said 2>&1 && code=0 || code=$?; echo $code >/run/code; } &",
    )?;
    host.wait_until("[ -e /run/made -o -e /run/code ]")?;
    host.sh(&format!("{holder} sh -c 'touch /run/held; exec sleep 3000' & echo $! >/run/holder"))?;
    host.wait_until("[ -s /run/code ]")?;
    let said = host.sh("cat /run/code /run/said")?;
    write_job(host, &[top], "")?;
    Ok(said)
}

#[test]
fn a_container_that_starts_during_a_job_does_not_keep_its_snapshot() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("modprobe zfs; zpool create tank /dev/vdc; lvcreate --yes --size 64m --name data vg")?;
    format(&host, "ext4", "/dev/vg/data", "/data")?;
    for top in ["/data", "/tank"] {
        host.sh(&format!("echo rows >{top}/file"))?;
        let said = run_beside(&host, top, "unshare --mount --propagation=private")?;
        assert!(said.starts_with("0\n"), "{said}");
        assert_eq!(left_over(&host)?, "");
    }
    Ok(())
}

#[test]
fn a_thin_snapshot_that_cannot_be_removed_takes_no_room() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("lvcreate --size 60m --thin vg/pool --virtualsize 56m --name data --errorwhenfull=y")?;
    format(&host, "ext4", "/dev/vg/data", "/data")?;
    host.sh("head -c 36M /dev/urandom >/run/table; cp /run/table /data; sync")?;
    // Such a pool leaves no time to give a snapshot up.
    host.sh("echo rows >/data/file")?;
    write_job(&host, &["/data/file"], "")?;
    assert!(flaws(&host.run_jobs(3)?).contains("errorwhenfull"));
    host.sh("lvchange --errorwhenfull=n vg/pool")?;

    // Another command holds the group's lock as the job ends.
    host.write(
        "/run/hold",
        "touch /run/locked; until dmsetup table | grep cairn.*error; do sleep 0.2; done",
    )?;
    let hook =
        "systemd-run flock /run/lock/lvm/V_vg sh /run/hold; until [ -e /run/locked ]; do sleep 0.1; done";
    write_job(&host, &["/data/file"], &format!("after_snapshot = '{hook}'"))?;
    host.run_jobs(0)?;

    let said = run_beside(&host, "/data", "env --chdir $(echo /var/lib/cairn-jobs/cairn-snapshot-*/)")?;
    assert!(said.starts_with("1\n") && said.contains("is still there"), "{said}");
    host.sh("lvchange --errorwhenfull=y vg/pool")?;
    // Even after a snapshot has gone, a first write takes a new block, and the old one is free only after a sync.
    host.sh("for at in {0..8}; do
        dd if=/run/table of=/data/table bs=4M count=1 skip=$at seek=$at conv=notrunc,fdatasync oflag=direct
    done")?;
    host.sh("kill $(</run/holder)")?;
    host.wait_until("cairn run --clean")?;
    assert_eq!(left_over(&host)?, "");
    Ok(())
}
