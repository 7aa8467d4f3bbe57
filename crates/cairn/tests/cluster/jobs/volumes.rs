//! Jobs that read a snapshot of Btrfs. Those of LVM and ZFS are tested in a guest, in `tests/guest`.

use anyhow::Result;

use super::Host;

/// What is written after the snapshot must not be in the backup.
const JOB: &str = r#"[[job]]
    name = "volume"
    paths = ["$W/disk"]
    snapshot = true
    after_snapshot = '''
        cd $W; date +%N | tee disk/late >disk/sub/late
        [ ! -e hang ] || { touch started; sleep 600; }'''
"#;

const FILES: &str = "seq 100000 >large; echo old | tee late >small";

/// Btrfs doesn't wait for a write to end, so there a file that has just changed gets no stamp. These are years old.
const OLD_BTRFS: &str = r#"truncate -s 16M old-image; mkfs.ext4 -q -I 256 -d old old-image
for name in $(ls old); do debugfs -w -R "set_inode_field $name ctime 20200101000000" old-image; done
mount -o ro old-image old; truncate -s 600M image; mkfs.btrfs -q --rootdir old image; umount old
mkdir disk; mount image disk
btrfs subvolume snapshot disk disk/sub; btrfs subvolume snapshot -r disk/sub disk/read-only"#;

impl Host {
    pub fn mount(&self, kind: &str) -> Result<()> {
        self.sh(&format!("truncate -s 600M image; mkfs.{kind} -q image; mkdir disk; mount image disk"))
            .map(drop)
    }

    fn snapshots_left(&self) -> Result<String> {
        self.sh("find . -maxdepth 3 -name 'cairn-snapshot-*'")
    }
}

#[test]
fn a_snapshot_of_btrfs_is_saved_as_its_origin_and_removed_even_after_a_crash() -> Result<()> {
    let Some(host) = Host::as_root_with("mkfs.btrfs mkfs.ext4 debugfs")? else { return Ok(()) };
    host.sh(&format!("mkdir old; (cd old; {FILES}); {OLD_BTRFS}"))?;
    host.sh("mkdir disk/memory; mount -t tmpfs tmpfs disk/memory; echo live >disk/memory/file")?;
    host.sh("echo bound >source; touch disk/bound; mount --bind source disk/bound")?;
    host.sh("sleep .1")?;
    host.write_jobs(JOB)?;
    let bytes_read =
        || Ok::<_, anyhow::Error>(host.run(&[], 0)?[0]["backup"]["bytes_read"].as_u64().unwrap());
    assert!(bytes_read()? > 1_000_000);
    let saved =
        ["late", "sub/late", "memory/file", "bound"].map(|name| host.saved(&format!("disk/{name}")).unwrap());
    assert_eq!(saved, ["old\n", "old\n", "live\n", "bound\n"]);
    assert_eq!(host.snapshots_left()?, "");

    host.sh("touch -r disk/small time; echo new >disk/small; touch -r time disk/small")?;
    assert!(bytes_read()? < 100);
    assert_eq!(host.saved("disk/small")?, "new\n");

    host.sh("touch hang")?;
    let mut run = host.start()?;
    let in_use = host.snapshots_left()?;
    host.run(&["--clean"], 0)?;
    assert!(!in_use.is_empty() && host.snapshots_left()? == in_use);
    run.kill().and_then(|()| run.wait())?;
    host.sh("rm hang")?;
    assert!(bytes_read()? < 100);
    assert_eq!(host.snapshots_left()?, "");

    host.sh("seq 100000 >disk/fresh; sleep .1")?;
    assert!(bytes_read()? > 500_000);
    assert!(bytes_read()? < 100);

    host.write_jobs(&JOB.replace("$W/disk\"", "$W/disk/memory\""))?;
    assert!(host.run(&[], 1)?[0]["reason"].to_string().contains("none of LVM, Btrfs and ZFS"));
    Ok(())
}

#[test]
fn a_file_that_moves_from_a_live_disk_to_a_volume_after_its_snapshot_is_named() -> Result<()> {
    let Some(host) = Host::as_root_with("mkfs.btrfs")? else { return Ok(()) };
    host.mount("btrfs")?;
    host.sh(
        "cd disk; mkdir live done junk; mount -t tmpfs tmpfs live; echo old >old; touch -d 2020-01-01 old",
    )?;
    let run = |script: &str, code| {
        host.sh("cd disk; echo one >live/upload; echo two >twin; touch -d 2021-01-01 live/upload twin")?;
        let job =
            "[[job]]\nname = 'volume'\npaths = ['$W/disk']\nsnapshot = true\noptions = ['--exclude=junk']";
        host.write_jobs(&format!(
            "{job}\nread_live = ['$W/disk/live']\nafter_snapshot = 'cd $W/disk; {script}'"
        ))?;
        host.run(&[], code)
    };
    run("mv live/upload junk; echo new >done/new; cp -p old done; mv old done/renamed", 0)?;
    let report = run("mkdir done/today; mv live/upload done/today", 3)?[0]["backup"].to_string();
    assert!(report.contains("done/today/upload"), "{report}");
    Ok(())
}
