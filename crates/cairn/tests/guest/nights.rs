//! On each kind of volume, a job saves the moment of its snapshot, and reads only what has changed.

use anyhow::Result;
use cairn_guest::Host;

use crate::{flaws, format, host_with_group, left_over, write_job};

/// Returns what the second night has read.
fn back_up_two_nights(host: &Host, top: &str) -> Result<u64> {
    host.sh(&format!(
        "cd {top}; seq 100000 >large; echo old | tee late >small
        mkdir memory; mount -t tmpfs tmpfs memory; echo live >memory/file
        # A file that is open but has no name is something that a writable mount would clear away.
        sleep 3000 >unlinked & until [ -e unlinked ]; do sleep 0.1; done; rm unlinked; sleep 2"
    ))?;
    write_job(host, &[top], &format!("after_snapshot = 'echo new >{top}/late'"))?;
    let bytes_read = || anyhow::Ok(host.run_jobs(0)?["backup"]["bytes_read"].as_u64().unwrap());
    let saved = |name| host.saved(&format!("{top}/{name}"));
    assert!(bytes_read()? > 500_000);
    assert_eq!([saved("late")?, saved("memory/file")?], ["old\n", "live\n"]);
    assert_eq!(saved("large")?, String::from_iter((1..=100_000).map(|line| format!("{line}\n"))));

    host.sh(&format!("cd {top}; touch -r small /run/time; echo new >small; touch -r /run/time small"))?;
    let second = bytes_read()?;
    assert_eq!([saved("small")?, saved("late")?], ["new\n", "new\n"]);
    assert_eq!(left_over(host)?, "");
    Ok(second)
}

fn on_ext4_and_xfs(host: &Host, make_volume: &str, ext4_features: &str) -> Result<()> {
    host.sh(&format!("for name in ext4 xfs; do {make_volume} --name $name; done"))?;
    format(host, &format!("ext4 -O {ext4_features}"), "/dev/vg/ext4", "/ext4")?;
    host.sh("mkfs.xfs -q /dev/vg/xfs; mount --mkdir -o usrquota,pqnoenforce /dev/vg/xfs /xfs")?;
    for top in ["/ext4", "/xfs"] {
        assert!(back_up_two_nights(host, top)? < 100, "{top}");
    }
    Ok(())
}

#[test]
fn thick_volumes_on_encrypted_raid_are_saved_as_of_their_snapshots() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("vgremove vg
        mdadm --create /dev/md0 --run --level=1 --raid-devices=2 --assume-clean /dev/vdc /dev/vdd
        cryptsetup open --type=plain --cipher=aes-xts-plain64 --key-size=256 --key-file=/dev/urandom /dev/md0 secret
        vgcreate vg /dev/mapper/secret")?;
    on_ext4_and_xfs(&host, "lvcreate --yes --size 320m vg", "^orphan_file")
}

#[test]
fn thin_volumes_are_saved_as_of_their_snapshots() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("lvcreate --size 2g --thin vg/pool; lvcreate --virtualsize 200m --thin vg/pool --name f2fs")?;
    on_ext4_and_xfs(&host, "lvcreate --virtualsize 320m --thin vg/pool", "orphan_file,quota")?;
    format(&host, "f2fs", "/dev/vg/f2fs", "/f2fs")?;
    back_up_two_nights(&host, "/f2fs").map(drop)
}

#[test]
fn datasets_are_saved_as_of_their_snapshots() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("modprobe zfs; zpool create tank /dev/vdc; zfs create tank/db")?;
    back_up_two_nights(&host, "/tank/db")?;

    // A dataset that was mounted by hand stays mounted through a rename, and its old name passes to another.
    host.sh("zfs create -o mountpoint=legacy tank/data; mount --mkdir -t zfs tank/data /data; echo ours >/data/file
        zfs rename -u tank/data tank/old; zfs create -o mountpoint=/other tank/data; echo other >/other/file")?;
    write_job(&host, &["/data"], "")?;
    host.run_jobs(0)?;
    assert_eq!(host.saved("/data/file")?, "ours\n");

    write_job(&host, &["/data"], "after_snapshot = 'zfs rename -u tank/old tank/older'")?;
    host.run_jobs(0)?;
    assert_eq!(left_over(&host)?, "");

    // This one holds too much for its quota to reserve the room for a snapshot.
    host.sh("zfs create tank/home; zfs create tank/home/bob; zfs create -o quota=20m -o refreservation=20m tank/home/ann
        cd /tank/home; head -c 2M /dev/urandom >ann/upload; echo old | tee ann/mail >bob/mail; zpool sync")?;
    write_job(&host, &["/tank/home"], "after_snapshot = 'cd /tank/home; echo new | tee ann/mail >bob/mail'")?;
    // Its mail has changed since the other snapshots were made.
    let named = flaws(&host.run_jobs(3)?);
    assert!(named.contains("/tank/home/ann") && !named.contains("/tank/home/bob"), "{named}");
    assert_eq!([host.saved("/tank/home/ann/mail")?, host.saved("/tank/home/bob/mail")?], ["new\n", "old\n"]);
    assert_eq!(left_over(&host)?, "");
    Ok(())
}
