//! A restore over what an earlier one has left.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink},
    path::Path,
};

use anyhow::Result;
use cairn_lab::{fleet::noise, manifest::Manifest};
use rustix::fs::{XattrFlags, setxattr};
use serde_json::Value;

use super::{Scene, menagerie, targets::shell_as_root};

/// Restores, and compares the outcome with the source. Gives the result, and what the node read for it.
fn restore(scene: &Scene, options: &[&str]) -> Result<(Value, u64)> {
    let before = scene.bytes_served()?;
    let (restored, finished) = scene.restore("target", &[&["--json"], options].concat())?;
    let (result, served) = (finished.ok()?.json()?, scene.bytes_served()? - before);
    Manifest::of(&scene.source)?.expect_same(&Manifest::of(&restored)?)?;
    Ok((result, served))
}

/// Changes neither the size nor the time.
fn spoil(path: &Path, offset: u64) -> Result<()> {
    let (file, time) = (File::options().write(true).open(path)?, path.metadata()?.modified()?);
    file.write_all_at(b"spoilt", offset)?;
    Ok(file.set_modified(time)?)
}

#[test]
fn a_second_restore_keeps_every_kind_of_file_unless_it_is_told_to_overwrite_all() -> Result<()> {
    let scene = Scene::new()?;
    menagerie::populate(&scene.source)?;
    scene.back_up()?;
    let (first, served) = restore(&scene, &[])?;
    assert!(first["unchanged"] == 0 && served > 4 << 20, "{first} {served}");
    let (second, served) = restore(&scene, &[])?;
    assert!(second["unchanged"] == first["files"] && served < 1 << 20, "{second} {served}");
    assert_eq!((&second["files"], &second["bytes"]), (&first["files"], &first["bytes"]));
    assert_eq!(scene.restore("target", &["--dry-run", "--delete"])?.1.ok()?.stdout, "");
    let (third, served) = restore(&scene, &["--overwrite", "always"])?;
    assert!(third["unchanged"] == 0 && served > 4 << 20, "{third} {served}");
    Ok(())
}

#[test]
fn only_the_pieces_that_differ_are_fetched_and_no_old_file_is_written_to() -> Result<()> {
    let scene = Scene::new()?;
    let files = [("tiny", 10), ("small", 5000), ("middle", 900_000), ("long", 9 << 20), ("touched", 9 << 20)];
    let others = [("cut", 5 << 20), ("grown", 5 << 20), ("open", 5000), ("marked", 5000), ("sparse", 1)];
    for (seed, (name, len)) in (0..).zip(files.iter().chain(&others)) {
        scene.write(name, &noise(seed, *len))?;
    }
    File::options().write(true).open(scene.source.join("sparse"))?.set_len(64 << 20)?;
    symlink("here", scene.source.join("link"))?;
    scene.back_up()?;
    restore(&scene, &[])?;
    let at = |name: &str| scene.beneath(&scene.cluster.path("target")).join(name);
    let open = |name| File::options().write(true).open(at(name));
    for (name, offset) in
        [("tiny", 0), ("small", 4000), ("middle", 500_000), ("long", 8 << 20), ("sparse", 50 << 20)]
    {
        spoil(&at(name), offset)?;
    }
    open("touched")?.set_modified(std::time::UNIX_EPOCH)?;
    open("cut")?.set_len((5 << 20) - 1)?;
    open("grown")?.set_len((5 << 20) + 1)?;
    fs::set_permissions(at("open"), PermissionsExt::from_mode(0o666))?;
    setxattr(at("marked"), "user.mark", b"1", XattrFlags::empty())?;
    fs::remove_file(at("link")).and_then(|()| symlink("else", at("link")))?;

    let planned = scene
        .restore("target", &["--dry-run"])?
        .1
        .ok()?
        .stdout
        .replace(crate::text(&at("")).trim_end_matches('/'), "");
    let expected = "U |M /cut|M /grown|M /link|M /long|U /marked|M /middle|U /open|M /small|M /sparse|M /tiny|U /touched|";
    assert_eq!(planned.replace('\n', "|"), expected);
    let held = ["long", "open"].map(|name| File::open(at(name)).unwrap());
    let (result, served) = restore(&scene, &[])?;
    assert!(result["unchanged"] == 0 && served < 2 << 20, "{result} {served}");
    let mut old = [0; 6];
    held[0].read_exact_at(&mut old, 8 << 20)?;
    assert_eq!((&old, held[1].metadata()?.mode() & 0o777), (b"spoilt", 0o666));
    Ok(())
}

#[test]
fn names_are_joined_and_parted_as_the_snapshot_has_them() -> Result<()> {
    let scene = Scene::new()?;
    for name in ["a", "b", "c", "d"] {
        scene.write(name, &noise(0, 5000))?;
        File::open(scene.source.join(name))?.set_modified(std::time::UNIX_EPOCH)?;
    }
    for name in ["a", "b"] {
        fs::hard_link(scene.source.join(name), scene.source.join(format!("{name}2")))?;
    }
    scene.back_up()?;
    restore(&scene, &[])?;
    let at = |name: &str| scene.beneath(&scene.cluster.path("target")).join(name);
    for name in ["b", "b2", "c"] {
        fs::remove_file(at(name)).and_then(|()| fs::hard_link(at("a"), at(name)))?;
    }
    fs::remove_file(at("a2")).and_then(|()| fs::hard_link(at("d"), at("a2")))?;
    restore(&scene, &[])?;
    assert_eq!(
        ["a", "a2", "b", "b2", "c", "d"].map(|name| at(name).metadata().unwrap().nlink()),
        [2, 2, 2, 2, 1, 1]
    );
    Ok(())
}

#[test]
fn chattr_flags_come_back_and_a_locked_file_that_differs_is_named() -> Result<()> {
    let scene = Scene::new()?;
    let script = r#"mkfs.ext4 -q image 32M >/dev/null; mkdir disk; mount -o loop image disk; from=$PWD/disk/from
        mkdir -p $from/vault; cd $from; echo 1 >vault/plain; echo 2 >fixed; ln fixed vault/twin; echo 3 >log
        chattr +i fixed; chattr +ad log; chattr +iA vault; "$0" backup $from >/dev/null
        for round in 1 2; do "$0" restore latest ../to --strip-prefix $from >/dev/null; done
        flags() { (cd $1; lsattr -d fixed log vault vault/*); }
        [ "$(flags $from)" = "$(flags ../to)" ]; [ ../to/fixed -ef ../to/vault/twin ]
        "$0" dump latest $from | grep -c cairn.flags || true
        echo 4 >>../to/log; echo 5 >../to/vault/plain; ! "$0" restore latest ../to --strip-prefix $from >/dev/null
        find ../to -name '.cairn*'"#;
    let Some(finished) = shell_as_root(&scene, script)? else { return Ok(()) };
    let finished = finished.ok()?;
    assert!(
        finished.stdout == "0\n" && finished.stderr.matches("chattr -ia").count() == 2,
        "{}",
        finished.stderr
    );
    Ok(())
}
