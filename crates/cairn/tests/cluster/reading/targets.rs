//! Success means that the target has the data, and is no more open than the original.

use std::{
    ffi::OsStr,
    fs::{self, File},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, FileTypeExt, MetadataExt, chown, symlink},
    },
    process::Command,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Finished, Process},
    manifest::Manifest,
};
use rustix::fs::{CWD, FileType, Mode, XattrFlags, mknodat, setxattr};
use serde_json::Value;

use super::{Scene, is_root, menagerie, text};

/// Runs a script with mounts of its own, in the cluster's folder. `$0` is the program, and `$1` the source.
pub fn shell_as_root(scene: &Scene, script: &str) -> Result<Option<Finished>> {
    if !is_root() {
        eprintln!("skipped: only root can mount");
        return Ok(None);
    }
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "sh", "-ec", script]).args([&scene.host.binary, &scene.source]);
    shell.current_dir(scene.cluster.path("")).env("CAIRN_CONFIG", &scene.host.config);
    Process::run(&mut shell).map(Some)
}

#[test]
fn a_named_path_that_is_a_symlink_or_a_pipe_in_the_target_stays_one() -> Result<()> {
    let scene = Scene::new()?;
    scene.write("disk/page", b"good")?;
    scene.write("volume", &noise(0, 3 << 20))?;
    symlink("disk", scene.source.join("data"))?;
    symlink("disk/page", scene.source.join("link"))?;
    let [data, link, volume] = ["data", "link", "volume"].map(|name| scene.name(name));
    scene.host.run(&["backup", &data, &link, &volume])?.ok()?;

    let live = scene.beneath(&scene.cluster.path("target"));
    write(&live.join("disk/page"), b"spoilt")?;
    symlink("disk", live.join("data"))?;
    symlink("disk/page", live.join("link"))?;
    mknodat(CWD, live.join("volume"), FileType::Fifo, Mode::RWXU, 0)?;
    let finished = scene.restore("target", &[])?.1;
    assert_eq!(fs::read(live.join("disk/page"))?, b"good");
    assert!(live.join("data").is_symlink() && live.join("link").is_symlink());
    assert!(live.join("volume").symlink_metadata()?.file_type().is_fifo());
    let refusals = finished.stderr.matches("cairn dump").count();
    assert!(finished.code == Some(1) && refusals == 2, "{}", finished.stderr);
    Ok(())
}

#[test]
fn a_file_whose_acl_is_lost_is_no_more_open_than_before() -> Result<()> {
    let scene = Scene::new()?;
    scene.write("payroll", b"figures")?;
    setxattr(
        scene.source.join("payroll"),
        "system.posix_acl_access",
        &menagerie::acl(),
        XattrFlags::empty(),
    )?;
    scene.back_up()?;
    let script = r#"mkdir plain tar; mount -t ramfs none plain; ! "$0" restore latest plain >/dev/null
        "$0" dump latest "$1" | tar -xp -C tar; stat -c %a "plain$1/payroll" "tar$1/payroll""#;
    let Some(finished) = shell_as_root(&scene, script)? else { return Ok(()) };
    // The group had r-x and a named user rw-, under a mask of rwx.
    assert_eq!(finished.stdout, "744\n744\n", "{}", finished.stderr);
    Ok(())
}

#[test]
fn a_time_that_the_target_cannot_hold_is_named_and_the_file_counts() -> Result<()> {
    let scene = Scene::new()?;
    scene.write("late", b"text")?;
    File::open(scene.source.join("late"))?.set_modified(UNIX_EPOCH + Duration::from_secs(1 << 32))?;
    scene.back_up()?;
    let script = r#"mkfs.ext4 -q -I 128 image 16M >/dev/null 2>&1; mkdir disk; mount -o loop image disk
        "$0" --json restore latest disk"#;
    let Some(finished) = shell_as_root(&scene, script)? else { return Ok(()) };
    assert!(
        finished.code == Some(1) && finished.stderr.contains("can't hold its time"),
        "{}",
        finished.stderr
    );
    assert_eq!(serde_json::from_str::<Value>(&finished.stdout)?["files"], 1);
    Ok(())
}

#[test]
fn writes_that_never_reach_a_thin_disk_fail_a_dump_and_a_restore_into_an_overlay() -> Result<()> {
    let scene = Scene::new()?;
    (0..100).try_for_each(|number| scene.write(&format!("a/{number}"), b""))?;
    scene.write("image", &noise(0, 24 << 20))?;
    scene.back_up()?;
    let script = r#"mkdir pool disk merged; mount -t tmpfs -o size=16M none pool; truncate -s 64M pool/volume
        device=$(losetup --find --show pool/volume); trap 'losetup -d $device' EXIT
        "$0" dump latest "$1/image" >$device || echo dump failed
        mkfs.ext4 -qF -O ^has_journal $device; mount $device disk; mkdir disk/lower disk/upper disk/work
        mount -t overlay -o lowerdir=disk/lower,upperdir=disk/upper,workdir=disk/work none merged
        "$0" restore latest merged >/dev/null || echo restore failed"#;
    let Some(finished) = shell_as_root(&scene, script)? else { return Ok(()) };
    assert_eq!(finished.stdout, "dump failed\nrestore failed\n", "{}", finished.stderr);
    Ok(())
}

#[test]
fn a_restore_that_stops_leaves_each_new_folder_to_its_owner() -> Result<()> {
    let scene = Scene::new()?;
    scene.write("www/shop/film", &noise(0, 6 << 20))?;
    scene.back_up()?;
    if is_root() {
        ["www", "www/shop"].iter().try_for_each(|name| chown(scene.source.join(name), Some(1001), None))?;
        scene.back_up()?;
    }
    let script = r#"mkdir small; mount -t tmpfs -o size=1M none small; ! "$0" restore latest small
        stat -c %u "small$1/www" "small$1/www/shop""#;
    let Some(finished) = shell_as_root(&scene, script)? else { return Ok(()) };
    assert_eq!(finished.stdout, "1001\n1001\n");
    assert!(finished.stderr.contains("www/shop/film"), "{}", finished.stderr);
    Ok(())
}

#[test]
fn a_sparse_file_takes_no_more_of_an_xfs_than_its_data() -> Result<()> {
    let scene = Scene::new()?;
    let table = File::create(scene.source.join("table"))?;
    (0..1024).try_for_each(|page| table.write_all_at(&noise(page, 4096), page << 14))?;
    scene.back_up()?;
    let script = r#"truncate -s 300M image; mkfs.xfs -q image; mkdir disk; mount -o loop image disk
        "$0" restore latest disk >/dev/null; umount disk; mount -o loop image disk
        cmp "$1/table" "disk$1/table"; stat -c %b "disk$1/table""#;
    let Some(finished) = shell_as_root(&scene, script)? else { return Ok(()) };
    let blocks: u64 = finished.stdout.trim().parse().expect(&finished.stderr);
    assert!(blocks < table.metadata()?.blocks() * 5 / 4, "{blocks}");
    Ok(())
}

#[test]
fn tar_refuses_an_archive_that_was_cut_short_wherever_that_was() -> Result<()> {
    let scene = Scene::new()?;
    // Whole blocks, so that the batches of the first tree end between members.
    for (folder, len) in [("even", 8192), ("odd", 3_000_001)] {
        (0..(9 << 20) / len as u64)
            .try_for_each(|seed| scene.write(&format!("{folder}/{seed}"), &noise(seed + len as u64, len)))?;
        scene.host.snapshot(&scene.source.join(folder))?;
    }
    for volume in fs::read_dir(scene.cluster.node_dir(0).join("data/store/volumes"))? {
        let volume = File::options().write(true).open(volume?.path())?;
        for offset in
            [6 << 20, 16 << 20].into_iter().filter(|&at| volume.metadata().is_ok_and(|it| at < it.len()))
        {
            volume.write_all_at(&[0; 64], offset)?;
        }
    }
    for folder in ["even", "odd"] {
        let dump = scene.host.command(&["dump", "latest", &scene.name(folder)]).output()?;
        assert_eq!(dump.status.code(), Some(1));
        let archive = scene.cluster.path("archive.tar");
        fs::write(&archive, dump.stdout)?;
        let listed = Process::run(Command::new("tar").args(["-xOf", text(&archive), "--wildcards", "*/0"]))?;
        assert!(listed.stderr.contains("Unexpected EOF"), "{folder}: {}", listed.stderr);
    }
    Ok(())
}

#[test]
fn json_tells_all_names_apart_and_json_logs_have_no_other_lines() -> Result<()> {
    let scene = Scene::new()?;
    for name in [b"caf\xe8", b"caf\xe9"] {
        fs::write(scene.source.join(OsStr::from_bytes(name)), "text")?;
    }
    let backup = scene.host.run(&["--log-format", "json", "backup", &scene.name(""), "/missing"])?;
    assert!(backup.stderr.contains("/missing"));
    backup.stderr.lines().try_for_each(|line| serde_json::from_str::<Value>(line).map(drop))?;
    let rows = scene.host.json(&["ls", "latest", &scene.name("")])?;
    let failing = ["backup", "--stdin-from-command", "--", "sh", "-c", "echo no such table >&2; exit 1"];
    for (words, expected) in [(&failing[..], "no such table"), (&["restore", "--wrong"], "--wrong")] {
        let said = scene.host.run(&[&["--log-format", "json"], words].concat())?.stderr;
        assert!(said.contains(expected) && said.lines().all(|line| line.parse::<Value>().is_ok()), "{said}");
    }
    assert_eq!(
        [&rows[0]["path"], &rows[1]["path"]],
        [&scene.name("caf\u{fffd}e8"), &scene.name("caf\u{fffd}e9")]
    );
    Manifest::of(&scene.source)?.expect_same(&Manifest::of(&scene.restore("target", &[])?.0)?)
}

#[test]
fn a_dump_leaves_a_thin_volume_thin_and_clears_its_old_bytes() -> Result<()> {
    let scene = Scene::new()?;
    scene.write("image", &noise(0, 1 << 20))?;
    File::options().write(true).open(scene.source.join("image"))?.set_len(64 << 20)?;
    scene.back_up()?;
    let script = r#"mkdir pool; mount -t tmpfs -o size=8M none pool; head -c 2M /dev/urandom >pool/volume
        truncate -s 64M pool/volume; device=$(losetup --find --show pool/volume); trap 'losetup -d $device' EXIT
        "$0" dump latest "$1/image" >$device; cmp $device "$1/image"
        "$0" dump latest "$1/image" >pool/file; cmp pool/file "$1/image"
        truncate -s 32M pool/volume; losetup -c $device; ! "$0" dump latest "$1/image" >$device"#;
    shell_as_root(&scene, script)?.map_or(Ok(()), |finished| finished.ok().map(drop))
}

#[test]
fn no_symlink_of_another_user_is_followed_on_the_way_to_the_target() -> Result<()> {
    super::script(
        r#"put ann/site/page bob/site/page bob/site/orders; cairn backup ann
        ln -s $W/bob/site ann/staging; ln -s $W/bob ann/up; ln -s $W/bob/site ann/roots; ln -s ann/up chain
        chown -h 5001 ann ann/staging ann/up; before=$(find bob -printf '%p %s %C@\n')
        for target in ann/staging $W/ann/staging/ ann/staging/. ann/up/site ann/up/new ann/roots chain/site; do
            for mode in --delete --dry-run; do
                fails cairn restore latest $target --strip-prefix $W/ann/site $mode 2>../said
                grep 'another user can have put there' ../said
            done
        done
        (cd ann; fails cairn restore latest roots --strip-prefix $W/ann/site)
        fails timeout 60 "$0" mount latest ann/staging
        [ "$before" = "$(find bob -printf '%p %s %C@\n')" ]

        mkdir disk held; ln -s disk link; ln -s gone dangling; ln -s loop loop
        cairn restore latest link/new/../copy --strip-prefix $W/ann/site; cmp disk/copy/page ann/site/page
        cairn restore latest /dev/fd/7 --strip-prefix $W/ann/site 7<held; cmp held/page ann/site/page
        for target in dangling loop ann/site/page; do fails cairn restore latest $target; done; [ ! -e gone ]"#,
    )
}

#[test]
fn an_old_write_error_of_another_program_does_not_fail_a_restore() -> Result<()> {
    super::script(
        r#"for number in $(seq 100); do put data/$number; done; cairn backup data
        mkdir pool disk; mount -t tmpfs -o size=40M none pool; truncate -s 32M pool/image
        mkfs.ext4 -q -b 4096 pool/image; fallocate -l 32M pool/image; mount -o loop pool/image disk
        fallocate -l 1M disk/other; sync disk/other
        block=$(filefrag -v disk/other | awk '$1 == "0:" { print $4 + 0 }')
        fallocate -p -o $((block * 4096)) -l 1M pool/image; fails cat /dev/zero >pool/filler
        fails dd if=/dev/urandom of=disk/other bs=1M count=1 conv=notrunc,fsync
        rm pool/filler disk/other
        cairn restore latest disk/out; diff -r data disk/out$W/data"#,
    )
}
