//! Whenever a job dies, its snapshot neither takes its origin's place nor leaves that frozen.

use anyhow::Result;
use cairn_guest::Host;

use crate::{format, host_with_group, left_over, start_stuck_job, write_job};

/// The device that udev gives for the UUID of the volume's file system.
fn owner_of_uuid(host: &Host, volume: &str) -> Result<String> {
    host.sh(&format!(
        "udevadm settle; lsblk --nodeps --noheadings -o NAME /dev/disk/by-uuid/$(blkid -p -o value -s UUID {volume})"
    ))
}

#[test]
fn a_snapshot_does_not_take_its_origins_place_during_a_job_or_after_a_power_cut() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("lvcreate --size 200m --thin vg/pool --virtualsize 64m --name thin; lvcreate --yes --size 64m --name thick vg")?;
    for name in ["thin", "thick"] {
        format(&host, "ext4", &format!("/dev/vg/{name}"), &format!("/{name}"))?;
        host.sh(&format!(
            "echo UUID=$(blkid -p -o value -s UUID /dev/vg/{name}) /{name} ext4 x-systemd.device-timeout=10min 0 2 >>/etc/fstab"
        ))?;
    }
    start_stuck_job(&host, &["/thick", "/thin"])?;
    // Whichever device udev has looked at last would get the link.
    host.sh("udevadm trigger --settle /dev/mapper/vg-cairn--snapshot--*")?;
    assert_eq!(owner_of_uuid(&host, "/dev/vg/thin")?, "vg-thin");
    assert_eq!(owner_of_uuid(&host, "/dev/vg/thick")?, "vg-thick");
    assert_eq!(host.sh("for device in /dev/vg/cairn-*; do blockdev --getro $device; done")?, "1\n1");

    // The package has these rules. Without them only the thin snapshot is sure to stay out of the way.
    host.sh("cp /run/udev/rules.d/12-cairn-snapshots.rules /usr/lib/udev/rules.d; echo synced | tee /thin/file >/thick/file; sync")?;
    host.cut_power()?;
    assert_eq!(host.sh("lvs --noheadings -o origin --select 'lv_name=~cairn && lv_active=active'")?, "thick");
    assert_eq!(
        host.sh("findmnt -no SOURCE /thin; findmnt -no SOURCE /thick")?,
        "/dev/mapper/vg-thin\n/dev/mapper/vg-thick"
    );
    host.sh("umount /thin /thick; vgrename vg renamed; udevadm settle; mount /thin; mount /thick")?;
    // The package starts this at each boot.
    let unit = include_str!("../../../../packaging/systemd/cairn-clean.service");
    host.write("/etc/systemd/system/cairn-clean.service", unit)?;
    host.sh("systemctl daemon-reload; systemctl start cairn-clean")?;
    assert_eq!(left_over(&host)?, "");
    host.run_jobs(0)?;
    assert_eq!([host.saved("/thin/file")?, host.saved("/thick/file")?], ["synced\n", "synced\n"]);
    assert_eq!(left_over(&host)?, "");
    Ok(())
}

#[test]
fn a_snapshot_that_0_4_0_left_is_kept_once_the_host_may_have_written_to_it() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("lvcreate --size 200m --thin vg/pool --virtualsize 64m --name data")?;
    format(&host, "ext4", "/dev/vg/data", "/data")?;
    // This is how 0.4.0 noted and made a snapshot.
    let leave = |name: &str| {
        let folder = format!("/var/lib/cairn-jobs/{name}");
        let volume = r#"{"Lvm":{"group":"vg","name":"data","is_thin":true,"file_system":"ext4"}}"#;
        let note = format!(r#"{{"of":{volume},"name":"{name}","folder":"{folder}","file_system":null}}"#);
        host.write(&format!("{folder}.json"), &note)?;
        host.sh(&format!(
            "lvcreate --snapshot --setactivationskip=n --name {name} vg/data; mount --mkdir -o ro /dev/vg/{name} {folder}"
        ))
    };
    leave("cairn-snapshot-killed")?;
    host.sh("cairn run --clean")?;
    assert_eq!(left_over(&host)?, "");

    leave("cairn-snapshot-booted")?;
    host.sh("umount /data /var/lib/cairn-jobs/*/; mount /dev/vg/cairn-snapshot-booted /data; echo order >/data/file")?;
    let clean = || {
        let ended = host.run("cairn run --clean")?;
        assert!(ended.code == 1 && ended.stderr.contains("vg/cairn-snapshot-booted"), "{ended:?}");
        anyhow::Ok(())
    };
    clean()?;

    // No other leftover hides the one that is in use.
    leave("cairn-snapshot-second")?;
    let said = host.run("umount /var/lib/cairn-jobs/cairn-snapshot-second; cairn run --clean")?.stderr;
    assert!(said.contains("booted is in use") && said.contains("second is writable"), "{said}");
    host.sh("lvremove --yes vg/cairn-snapshot-second; umount /data")?;
    clean()?;
    host.restart()?;
    assert_eq!(owner_of_uuid(&host, "/dev/vg/data")?, "vg-data");
    assert_eq!(host.sh("ls /dev/vg")?, "data");
    clean()?;

    // Its owner adopts it, as the manual describes.
    host.sh("lvrename vg data old; lvrename vg cairn-snapshot-booted data; cairn run --clean
        lvchange --setactivationskip=n vg/data; lvchange --activate=y vg/data; mount /dev/vg/data /data")?;
    assert_eq!((&*host.sh("cat /data/file")?, &*left_over(&host)?), ("order", ""));
    Ok(())
}

#[test]
fn a_snapshot_that_lvm_only_began_is_removed() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("lvcreate --yes --size 64m --name data vg")?;
    format(&host, "ext4", "/dev/vg/data", "/data")?;
    // LVM can't freeze a volume that is frozen already, as by a hypervisor's agent.
    write_job(&host, &["/data"], "before = 'fsfreeze -f /data'\nafter_snapshot = 'fsfreeze -u /data'")?;
    assert!(host.run_jobs(1)?["reason"].to_string().contains("suspend"));
    assert_eq!(left_over(&host)?, "");
    assert_eq!(host.sh("echo later >/data/file; dmsetup info -c --noheadings -o name")?, "vg-data");
    write_job(&host, &["/data"], "")?;
    host.run_jobs(0)?;
    assert_eq!(host.saved("/data/file")?, "later\n");
    Ok(())
}

fn install_unit(host: &Host) -> Result<()> {
    let unit = include_str!("../../../../packaging/systemd/cairn-backup.service");
    host.write("/etc/systemd/system/cairn-backup.service", unit)?;
    let changes = "[Service]\nRestart=no\nTimeoutStopSec=10min\n";
    host.write("/etc/systemd/system/cairn-backup.service.d/test.conf", changes)?;
    host.sh("systemctl daemon-reload").map(drop)
}

#[test]
fn a_shutdown_during_a_job_leaves_no_snapshot() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("lvcreate --yes --size 64m --name data vg")?;
    format(&host, "ext4", "/dev/vg/data", "/data")?;
    install_unit(&host)?;
    write_job(&host, &["/data"], "options = ['--limit-read=10KB']\nafter_snapshot = 'touch /run/made'")?;
    host.sh("head -c 40M /dev/urandom >/data/table; systemctl start --no-block cairn-backup")?;
    host.wait_until("[ -e /run/made ]")?;
    assert_ne!(left_over(&host)?, "");
    host.restart()?;
    assert_eq!(left_over(&host)?, "");
    Ok(())
}

/// Starts the packaged unit, and pauses `lvcreate` while it has the volume frozen and commits its metadata. Returns its
/// process. It is held up at each step, so nothing here is a race.
///
/// It is paused in the cgroup `/run/held`, which lies inside its own. After SIGSTOP, its parent's death would hang it up.
fn catch_lvcreate(host: &Host) -> Result<String> {
    const PAUSE: &str = "echo 1 >/run/held/cgroup.freeze; while grep -q 'frozen 0' /run/held/cgroup.events; do sleep 0.1; done";
    // A freeze waits for each write that has begun, and a `splice` from an empty pipe never ends.
    let writer = host.sh(
        r#"perl -e 'pipe(R, W); open(F, ">/data/unending"); syscall(275, fileno(R), 0, fileno(F), 0, 1, 0)' & echo $!"#,
    )?;
    host.wait_until(&format!("grep -q splice_from_pipe /proc/{writer}/stack"))?;
    host.sh("systemctl start --no-block cairn-backup")?;
    host.wait_until("grep -qs freeze_super /proc/$(pgrep -ox lvcreate)/stack")?;
    let lvcreate = host.sh("pgrep -ox lvcreate")?;
    host.sh(&format!(
        "held=/sys/fs/cgroup$(cut -d: -f3 /proc/{lvcreate}/cgroup)/held; mkdir $held; ln -s $held /run/held
        echo 1 >$held/cgroup.freeze; echo {lvcreate} >$held/cgroup.procs; kill {writer}; {PAUSE}"
    ))?;
    delay_metadata(host, 3_600_000)?;
    host.sh("echo 0 >/run/held/cgroup.freeze")?;
    // The status has the numbers of reads and of writes that are being delayed.
    host.wait_until("[[ $(dmsetup status disk) =~ 'delay 0 '[1-9] ]]")?;
    host.sh(PAUSE)?;
    delay_metadata(host, 1000)?;
    assert_eq!(host.sh("dmsetup info -c --noheadings -o suspended vg-data")?, "Suspended");
    Ok(lvcreate)
}

/// The writes that were being delayed land at once.
fn delay_metadata(host: &Host, delay_ms: u32) -> Result<()> {
    host.sh(&format!("{} | dmsetup load disk; dmsetup resume --noudevsync disk", disk_table(delay_ms)))
        .map(drop)
}

/// Prints the table of a disk whose first MiB, with LVM's metadata, is slow to write. Without the offset, LVM would also
/// find that metadata on the disk beneath.
fn disk_table(delay_ms: u32) -> String {
    format!(
        "printf '0 2048 delay /dev/vdc 8192 0 /dev/vdc 8192 {delay_ms}\n2048 1000000 linear /dev/vdc 10240\n'"
    )
}

/// `/data` holds what LVM and Cairn write to, as a root does, and each write of LVM's metadata takes a second.
fn host_with_slow_metadata(bound: &str) -> Result<Option<Host>> {
    let Some(host) = host_with_group()? else { return Ok(None) };
    host.sh(&format!(
        "vgremove vg; {} | dmsetup create disk; vgcreate vg /dev/mapper/disk; lvcreate --yes --size 200m --name data vg",
        disk_table(0)
    ))?;
    format(&host, "ext4", "/dev/vg/data", "/data")?;
    host.sh(&format!(
        "for folder in {bound}; do mkdir -p {{,/data}}$folder; cp -aT {{,/data}}$folder; mount --bind /data$folder $folder; done
        {} | dmsetup load disk; dmsetup resume disk",
        disk_table(1000)
    ))?;
    install_unit(&host)?;
    write_job(&host, &["/data"], "")?;
    Ok(Some(host))
}

fn expect_thawed_and_clean(host: &Host) -> Result<()> {
    host.wait_until("[[ $(systemctl show -P ActiveState cairn-backup) =~ failed|inactive ]]")?;
    assert_eq!(host.sh("dmsetup info -c --noheadings -o suspended | sort -u")?, "Active");
    assert_eq!(left_over(host)?, "");
    assert_eq!(host.sh("echo later >/data/file; sync; cat /sys/fs/ext4/dm-*/errors_count")?, "0");
    host.sh(&format!("{} | dmsetup load disk; dmsetup resume disk", disk_table(0)))?;
    host.run_jobs(0)?;
    assert_eq!(host.saved("/data/file")?, "later\n");
    Ok(())
}

#[test]
fn lvcreate_outlives_a_unit_that_is_killed_while_the_root_is_frozen() -> Result<()> {
    let Some(host) = host_with_slow_metadata("/etc/lvm /var/lib/cairn-jobs /var/cache")? else {
        return Ok(());
    };
    let lvcreate = catch_lvcreate(&host)?;
    host.sh("kill -KILL $(systemctl show -P MainPID cairn-backup)")?;
    // systemd has now killed what was left of the unit. It can't even start the clean-up while /var/cache is frozen.
    host.wait_until("[ $(systemctl show -P SubState cairn-backup) != start ]")?;
    host.wait_until("[[ $(systemctl show -P SubState cairn-backup) != stop-sig* ]]")?;
    host.sh(&format!("grep -x {lvcreate} /run/held/cgroup.procs; echo 0 >/run/held/cgroup.freeze"))?;
    expect_thawed_and_clean(&host)
}

#[test]
fn a_volume_is_thawed_after_lvcreate_itself_is_killed() -> Result<()> {
    let Some(host) = host_with_slow_metadata("/etc/lvm /var/lib/cairn-jobs")? else { return Ok(()) };
    let lvcreate = catch_lvcreate(&host)?;
    host.sh(&format!("kill -KILL {lvcreate}"))?;
    expect_thawed_and_clean(&host)
}

/// Kills a program of LVM when it has told a thin pool of a change, and is about to give that change its number.
const KILLER: &str = r#"
#include <linux/dm-ioctl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int ioctl(int file, unsigned long request, struct dm_ioctl *about) {
    if ((request & 0xffff) == (DM_IOCTL << 8 | DM_TARGET_MSG_CMD)) {
        struct dm_target_msg *sent = (void *)((char *)about + about->data_start);
        if (strstr(sent->message, "set_transaction_id")) raise(SIGKILL);
    }
    return syscall(SYS_ioctl, file, request, about);
}
"#;

#[test]
fn a_thin_snapshot_is_removed_if_lvcreate_is_killed_as_it_tells_the_pool() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    std::fs::write(host.share().join("killer.c"), KILLER)?;
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "killer.so", "killer.c"]).current_dir(host.share());
    assert!(compiler.status()?.success());
    host.sh("lvcreate --size 200m --thin vg/pool --virtualsize 64m --name data")?;
    format(&host, "ext4", "/dev/vg/data", "/data")?;
    write_job(&host, &["/data"], "")?;
    host.write(
        "/opt/killed/lvcreate",
        "#!/bin/sh\nLD_PRELOAD=/opt/killer.so exec /usr/sbin/lvcreate \"$@\"\n",
    )?;
    let said =
        host.sh("cp /share/killer.so /opt; chmod +x /opt/killed/*; ! PATH=/opt/killed:$PATH cairn run 2>&1")?;
    assert!(said.contains("SIGKILL"), "{said}");
    assert_eq!(host.sh("dmsetup info -c --noheadings -o suspended | sort -u")?, "Active", "{said}");
    assert_eq!(left_over(&host)?, "", "{said}");
    host.sh("echo later >/data/file")?;
    host.run_jobs(0)?;
    assert_eq!(host.saved("/data/file")?, "later\n");

    // LVM reports the same if the pool already has a device with the snapshot's number. That one must stay.
    host.sh("dmsetup message vg-pool-tpool 0 create_thin 3; lvcreate --virtualsize 4m --thin vg/pool --name other")?;
    assert!(host.sh("! cairn run 2>&1")?.contains("Manual intervention"));
    host.sh("dmsetup message vg-pool-tpool 0 delete 3").map(drop)
}
