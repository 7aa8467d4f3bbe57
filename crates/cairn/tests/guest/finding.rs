//! A job finds the volume that is really mounted, and one that can't have a snapshot costs the others nothing.

use anyhow::Result;

use crate::{flaws, format, host_with_group, left_over, write_job};

#[test]
fn a_volume_is_found_by_its_device_and_never_by_a_name() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("for name in data next; do lvcreate --yes --size 64m --name $name vg; done")?;
    format(&host, "ext4", "/dev/vg/data", "/data")?;
    format(&host, "ext4", "/dev/vg/next", "/next")?;
    host.sh("echo ours >/data/file; echo other >/next/file; umount /next; lvrename vg data old; lvrename vg next data")?;
    write_job(&host, &["/data"], "")?;
    host.run_jobs(0)?;
    assert_eq!(host.saved("/data/file")?, "ours\n");

    // LVM would take /dev/mapper/vg for the group of that name.
    host.sh("lvcreate --yes --size 64m --name vault vg
        cryptsetup open --type=plain --cipher=aes-xts-plain64 --key-size=256 --key-file=/dev/urandom /dev/vg/vault vg")?;
    format(&host, "ext4", "/dev/mapper/vg", "/vault")?;
    write_job(&host, &["/vault"], "")?;
    assert!(host.run_jobs(1)?["reason"].to_string().contains("dm-crypt"));

    // Nothing has entered either of these yet.
    host.sh("mkdir /data/inner; umount /data; systemd-mount --automount=yes --fsck=no /dev/vg/old /idle")?;
    write_job(&host, &["/idle"], "after_snapshot = 'echo late >/idle/file'")?;
    host.run_jobs(0)?;
    assert_eq!(host.saved("/idle/file")?, "ours\n");
    host.sh("systemd-mount --automount=yes --fsck=no /dev/vg/data /idle/inner")?;
    write_job(&host, &["/idle"], "after_snapshot = 'echo late >/idle/inner/file'")?;
    host.run_jobs(0)?;
    assert_eq!(host.saved("/idle/inner/file")?, "other\n");
    assert_eq!(left_over(&host)?, "");
    Ok(())
}

#[test]
fn a_volume_that_cannot_have_a_snapshot_is_read_live_beside_the_others() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("lvcreate --yes --size 64m --name srv vg
        vgcreate packed /dev/vdc
        lvcreate --yes --extents 100%FREE --name logs packed")?;
    format(&host, "ext4", "/dev/vg/srv", "/srv")?;
    format(&host, "ext4", "/dev/packed/logs", "/srv/logs")?;
    let files = "/srv/file /srv/logs/file /opt/file";
    let hooks = format!("before = 'echo old | tee {files}'\nafter_snapshot = 'echo new | tee {files}'");
    let saved = |paths: [&str; 2]| paths.map(|path| host.saved(&format!("{path}/file")).unwrap());

    write_job(&host, &["/srv"], &hooks)?;
    let named = flaws(&host.run_jobs(3)?);
    assert!(named.contains("/srv/logs") && named.contains("has changed since"), "{named}");
    write_job(&host, &["/srv"], &format!("{hooks}\nread_live = ['/srv/logs']"))?;
    let ended = host.run("cairn run")?;
    assert!(ended.code == 0 && ended.stderr.contains("Insufficient"), "{ended:?}");
    assert_eq!(saved(["/srv", "/srv/logs"]), ["old\n", "new\n"]);

    // A path that was named was promised its snapshot, so the backup is incomplete.
    write_job(&host, &["/opt", "/srv", "/srv/logs"], &hooks)?;
    let named = flaws(&host.run_jobs(3)?);
    assert!(
        named.contains("/opt") && named.contains("/srv/logs") && named.contains("Insufficient"),
        "{named}"
    );
    assert_eq!(saved(["/srv", "/srv/logs"]), ["old\n", "new\n"]);
    assert_eq!(host.saved("/opt/file")?, "new\n");

    write_job(&host, &["/srv/logs"], "")?;
    let ended = host.run("cairn run")?;
    assert!(ended.code == 1 && ended.stderr.contains("Insufficient"), "{ended:?}");

    host.sh("lvcreate --yes --size 16m --name homes vg")?;
    format(&host, "ext4 -O encrypt", "/dev/vg/homes", "/homes")?;
    host.sh("echo row >/homes/file")?;
    write_job(&host, &["/homes"], "")?;
    assert!(flaws(&host.run_jobs(3)?).contains("their keys"));

    // LVM wouldn't freeze this one, and its snapshot would lack all that is only in the log.
    host.sh("lvcreate --size 400m --thin vg/pool --virtualsize 320m --name thin")?;
    format(&host, "xfs", "/dev/vg/thin", "/thin")?;
    host.sh("lvcreate --snapshot --size 100m --name own vg/thin; echo row >/thin/file; sync /thin/file")?;
    write_job(&host, &["/thin"], "")?;
    assert!(flaws(&host.run_jobs(3)?).contains("wouldn't freeze"));
    assert_eq!(host.saved("/thin/file")?, "row\n");

    // Until a merge has finished, LVM would make snapshots of what it discards.
    host.sh("umount /thin; lvremove --yes vg/own; lvcreate --snapshot --name early vg/thin
        mount /dev/vg/thin /thin; lvconvert --merge vg/early; umount /thin
        lvchange --activate n vg/thin; lvchange --activate y --poll n vg/thin
        mount /dev/vg/thin /thin; echo later >/thin/file")?;
    assert!(flaws(&host.run_jobs(3)?).contains("merged"));
    assert_eq!(host.saved("/thin/file")?, "later\n");
    assert_eq!(left_over(&host)?, "");
    Ok(())
}
