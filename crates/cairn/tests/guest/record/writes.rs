//! No write gets past the record of a stacked device, however late it lands.

use anyhow::Result;

use super::{CHECKSUMS, back_up, back_up_exactly, host_with_units, restored_checksums};
use crate::format;

const TABLE_BYTES: u64 = 33 << 20;
/// Its content repeats, so that little is sent.
const MAKE_TABLE: &str =
    "head -c 1M /dev/urandom >/run/part; for _ in {1..33}; do cat /run/part; done >/data/table; sync";

/// Overwrites pages of 16 KiB, in one write.
fn write(first: u64, pages: u64) -> String {
    format!(
        "dd if=/dev/urandom of=/data/table bs={}K seek={}K count=1 oflag=direct,seek_bytes conv=notrunc",
        pages * 16,
        first * 16
    )
}

#[test]
fn writes_that_are_split_delayed_or_untraced_are_all_saved() -> Result<()> {
    let Some(host) = host_with_units()? else { return Ok(()) };
    host.sh("dmsetup create top --table '0 400000 linear /dev/vdb 0'")?;
    format(&host, "ext4 -b 4096", "/dev/mapper/top", "/data")?;
    // Pages 100 to 163 stay where they lie, but the way there leads through two devices that hold writes back, though no flushes.
    host.sh(&format!(
        r#"{MAKE_TABLE}; at=$(($(debugfs -R 'bmap table 400' /dev/mapper/top) * 8))
        for gate in 0 1; do
            start=$((at + gate * 1024)); dmsetup create gate$gate --table "0 1024 delay /dev/vdb $start 0 /dev/vdb $start 3000000 /dev/vdb $start 0"
        done
        printf '%s\n' "0 $at linear /dev/vdb 0" "$at 1024 linear /dev/mapper/gate0 0" "$((at + 1024)) 1024 linear /dev/mapper/gate1 0" \
            "$((at + 2048)) $((400000 - at - 2048)) linear /dev/vdb $((at + 2048))" | dmsetup reload top
        dmsetup resume top"#
    ))?;
    let spares = || anyhow::Ok(back_up_exactly(&host, "/data", "")? < TABLE_BYTES / 4);
    assert!(!spares()?);

    host.sh(&format!("{} & {} & {} &", write(90, 100), write(110, 80), write(140, 30)))?;
    // A writer waits there once it has sent all of its write.
    host.wait_until("[ $(ps -C dd -o wchan:30= | grep -c iomap_dio_rw) = 3 ]")?;
    // A request has 256 pieces of memory at most. If those of the first write are scattered, it is cut in two within `gate1`.
    let held = host.sh("for gate in 0 1; do dmsetup status gate$gate; done | cut -d' ' -f5 | xargs")?;
    assert!(["2 3", "2 4"].contains(&&*held), "{held}");
    assert!(spares()?);
    for gate in [1, 0] {
        host.sh(&format!(
            "dmsetup suspend --nolockfs gate{gate}; dmsetup resume gate{gate}; {}",
            write(2000, 1)
        ))?;
        assert!(spares()?);
    }

    // The trace has the writer's name.
    host.sh(&format!(
        "cp /usr/bin/dd $'/root/a\\nb'; {}",
        write(500, 1).replacen("dd", "$'/root/a\\nb'", 1)
    ))?;
    assert!(spares()?);

    let switch = "tee /sys/kernel/tracing/instances/cairn-*/tracing_on";
    host.sh(&format!("echo 0 | {switch}; {}; echo 1 | {switch}", write(700, 1)))?;
    assert!(!spares()?);
    Ok(())
}

#[test]
fn a_write_just_after_a_volumes_snapshot_is_saved_by_the_next_job() -> Result<()> {
    let Some(host) = host_with_units()? else { return Ok(()) };
    host.sh("vgcreate vg /dev/vdb; lvcreate --size 1g --thin vg/pool --virtualsize 320m --name data")?;
    format(&host, "xfs", "/dev/vg/data", "/data")?;
    host.sh(MAKE_TABLE)?;
    for night in 0..3 {
        let before = host.sh(&format!("cd /data; {CHECKSUMS}"))?;
        let job = format!("snapshot = true\nafter_snapshot = '{}'", write(300 + 600 * night, 9));
        assert_eq!(back_up(&host, "/data", &job)? < TABLE_BYTES / 4, night > 0);
        assert_eq!(restored_checksums(&host, "/data")?, before);
    }
    Ok(())
}

/// Prints what is read of a table of 64 MiB. With `CAIRN_BIN` it measures another release.
#[test]
#[ignore = "it is a measurement"]
fn measure_a_table_with_2_percent_of_its_pages_changed() -> Result<()> {
    let Some(host) = host_with_units()? else { return Ok(()) };
    host.sh("mdadm --create /dev/md/data --run --level=1 --raid-devices=2 --assume-clean /dev/vd[bc]
        udevadm settle; vgcreate vg /dev/md/data; lvcreate --size 400m --name data vg")?;
    super::format_for_good(&host, "ext4 -b 4096", "/dev/vg/data", "/data")?;
    host.sh("head -c 64M /dev/urandom >/data/table")?;
    let measure = |what: &str, job: &str| {
        eprintln!(
            "{what}: read {:.3} of it",
            back_up_exactly(&host, "/data", job)? as f64 / f64::from(64 << 20)
        );
        anyhow::Ok(())
    };
    measure("first", "")?;
    for (spread, power, job) in [("skewed", 3, ""), ("skewed", 3, "snapshot = true"), ("even", 1, "")] {
        host.sh(&format!(
            r#"awk 'BEGIN {{ srand(); for (n = 0; n < 82; n++) print "pwrite -q -i /dev/urandom", 16384 * int(4096 * rand() ^ {power}), 16384 }}' |
                xfs_io /data/table"#
        ))?;
        measure(&format!("{spread} changes {job}"), job)?;
    }
    measure("come to rest", "")?;
    host.restart()?;
    measure("after a clean restart", "")
}
