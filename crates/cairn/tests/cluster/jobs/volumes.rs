//! Jobs that read a snapshot of a volume.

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

/// The tools of LVM, as their manuals describe them, for one volume `vg/data` that is really an image.
const LVM: &str = r#"mkdir -p bin lvm; cat >bin/lvs <<'END'
#!/bin/bash -e
cd $W/lvm
case "${0##*/} $*" in
    "lvs --noheadings --separator=/ --options=vg_name,lv_name,segtype $(findmnt -no SOURCE $W/disk)") echo "  vg/data/linear" ;;
    "lvs --noheadings --options=lv_name vg") printf '  %s\n' data * ;;
    "lvs --noheadings --options=lv_path vg/"*) echo "  $PWD/${3#vg/}" ;;
    "lvcreate --snapshot --extents=10%ORIGIN --name "*" vg/data")
        fsfreeze -f $W/disk; cp --sparse=always $W/image $W/replayed || true; fsfreeze -u $W/disk
        # A snapshot is writable, and a mount replays its log. A read-only loop device would refuse that.
        mount -o $(findmnt -no FSTYPE $W/disk | sed 's/xfs/nouuid/; s/ext4/rw/') $W/replayed $W/spare; umount $W/spare
        # Any process may keep that loop device for a moment, and `mount` would refuse the file a read-only one meanwhile.
        cp --sparse=always $W/replayed $4; rm $W/replayed ;;
    "lvremove --yes vg/"*) ! findmnt -rno TARGET | grep "/${2#vg/}$" && rm ${2#vg/} ;;
    *) echo "Failed to find logical volume" >&2; exit 5 ;;
esac
END
chmod +x bin/lvs; ln -s lvs bin/lvcreate; ln -s lvs bin/lvremove; mkdir spare"#;

const FILES: &str = "seq 100000 >large; echo old | tee late >small";

/// Btrfs doesn't wait for a write to end, so there a file that changed within the hour gets no stamp. These are years old.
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

fn back_up_nights(kind: &str) -> Result<()> {
    let Some(host) = Host::as_root_with(&format!("mkfs.{kind} mkfs.ext4 debugfs fsfreeze"))? else {
        return Ok(());
    };
    if kind == "btrfs" {
        host.sh(&format!("mkdir old; (cd old; {FILES}); {OLD_BTRFS}"))?;
    } else {
        host.mount(kind)?;
        host.sh(&format!("cd disk; {FILES}; mkdir sub; cd sub; {FILES}"))?;
    }
    host.sh(LVM)?;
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
    assert!(if kind == "btrfs" { bytes_read()? > 500_000 } else { bytes_read()? < 100 });

    host.write_jobs(&JOB.replace("$W/disk\"", "$W/disk/memory\""))?;
    assert!(host.run(&[], 1)?[0]["reason"].to_string().contains("none of LVM, Btrfs and ZFS"));
    Ok(())
}

#[test]
fn a_snapshot_of_btrfs_is_saved_as_its_origin_and_removed_even_after_a_crash() -> Result<()> {
    back_up_nights("btrfs")
}

#[test]
fn so_is_one_of_lvm() -> Result<()> {
    back_up_nights("ext4").and_then(|()| back_up_nights("xfs"))
}

/// LVM unmounts a snapshot that has filled up.
#[test]
fn a_snapshot_that_is_unmounted_is_not_taken_for_empty() -> Result<()> {
    let Some(host) = Host::as_root_with("mkfs.ext4 fsfreeze")? else { return Ok(()) };
    host.mount("ext4")?;
    host.sh(&format!("{LVM}; echo rows >disk/data"))?;
    let hook = "after_snapshot = 'umount --lazy $W/state/cairn-snapshot-*/'";
    host.write_jobs(&format!("[[job]]\nname = 'a'\npaths = ['$W/disk']\nsnapshot = true\n{hook}"))?;
    host.run(&[], 0)?;
    assert_eq!(host.saved("disk/data")?, "rows\n");
    Ok(())
}
