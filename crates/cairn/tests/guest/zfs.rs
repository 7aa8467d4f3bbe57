//! Backups of ZFS datasets as they are, without a snapshot of Cairn's.

use anyhow::Result;
use cairn_guest::Host;

#[test]
fn a_datasets_visible_snapshots_are_left_out_unless_named() -> Result<()> {
    let Some(host) = Host::boot(env!("CARGO_BIN_EXE_cairn"), 1)? else { return Ok(()) };
    host.sh("modprobe zfs; zpool create -O snapdir=visible tank /dev/vdb
        echo old >/tank/doc; zfs snapshot tank@noon; zfs snapshot tank@night; echo new >/tank/doc")?;
    let files_in = |paths: &str| -> Result<_> {
        let report: serde_json::Value =
            serde_json::from_str(&host.sh(&format!("cairn backup --json {paths}"))?)?;
        Ok(report["files"].clone())
    };
    assert_eq!(files_in("/tank")?, 1);
    assert_eq!(files_in("/tank /tank/.zfs/snapshot/noon")?, 2);
    assert_eq!(host.saved("/tank/.zfs/snapshot/noon/doc")?, "old\n");
    // The going of a snapshot that was mounted is no loss.
    assert_eq!(files_in("/tank")?, 1);
    host.sh("zfs destroy tank@noon")?;
    assert_eq!(files_in("/tank")?, 1);
    what_changes_without_a_timestamp_is_read_again(&host)
}

fn what_changes_without_a_timestamp_is_read_again(host: &Host) -> Result<()> {
    // The first snapshot has the new ctime with the old bytes.
    host.sh("zfs create tank/live; head -c 8192 /dev/zero >/tank/live/table; sync
        xfs_io -c 'mmap -w 0 4096' -c 'mwrite -S 65 0 3' /tank/live/table
        zfs snapshot tank/live@1; sync; zfs snapshot tank/live@2
        zfs send tank/live@1 | zfs receive -o readonly=on tank/replica
        date -s '+2 hours'; cairn backup /tank/replica
        zfs send -i @1 tank/live@2 | zfs receive tank/replica; cairn backup /tank/replica")?;
    assert!(host.saved("/tank/replica/table")?.starts_with("AAA"));
    host.sh("zfs send tank/live@1 | zfs receive tank/writable; cairn backup /tank/writable /tank/live
        zfs send -i @1 tank/live@2 | zfs receive -F tank/writable
        zfs rollback -r tank/live@1; zfs unmount tank/live; zfs mount tank/live
        cairn backup /tank/writable /tank/live")?;
    assert!(host.saved("/tank/writable/table")?.starts_with("AAA"));
    host.sh("cairn dump latest /tank/live/table | cmp - /tank/live/table")?;
    let idle: serde_json::Value =
        serde_json::from_str(&host.sh("cairn backup --json /tank/writable /tank/live")?)?;
    assert_eq!(idle["bytes_read"], 0);
    // Without the history, a rollback can't be ruled out.
    let blind = host.sh("mount --bind /bin/false $(command -v zpool); cairn backup -q /tank/live
        cairn backup --json /tank/live; umount $(command -v zpool)")?;
    assert_eq!(serde_json::from_str::<serde_json::Value>(&blind)?["bytes_read"], 8192);

    let flags = host
        .sh("cairn backup -q /tank/live; chattr +d /tank/live /tank/live/table; cairn backup -q /tank/live
        cairn restore latest /root/back >&2; lsattr -ld /root/back/tank/live{,/table}")?;
    assert_eq!(flags.matches("No_Dump").count(), 2, "{flags}");

    host.sh("zfs create -V 1M tank/disk; udevadm settle; head -c 1M /dev/urandom >/dev/zd0; udevadm settle")?;
    let sectors_read = || anyhow::Ok(host.sh("awk '{print $3}' /sys/block/zd0/stat")?.parse::<u64>()?);
    let before = sectors_read()?;
    host.sh("cairn backup /dev/zd0")?;
    assert!(sectors_read()? - before >= 2 * 2048);
    Ok(())
}
