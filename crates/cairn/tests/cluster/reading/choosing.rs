//! The options that say what a restore brings back, where, and for whom.

use std::{
    fs::{self, File},
    os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink},
    path::Path,
    time::UNIX_EPOCH,
};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::Finished,
    manifest::Manifest,
};

use super::{Scene, assert_refused, is_root, targets::shell_as_root, text};

/// Restores the source straight into `target`.
fn restore(scene: &Scene, target: &Path, options: &[&str]) -> Result<Finished> {
    scene
        .host
        .run(&[&["restore", "latest", text(target), "--strip-prefix", &scene.name("")], options].concat())
}

fn names_in(folder: &Path) -> String {
    let found =
        std::process::Command::new("find").arg(folder).args(["-mindepth", "1", "-printf", "%P\\n"]).output();
    let found = String::from_utf8(found.unwrap().stdout).unwrap();
    Vec::from_iter(std::collections::BTreeSet::from_iter(found.lines())).join(" ")
}

#[test]
fn a_prefix_is_stripped_and_what_is_excluded_stays_out() -> Result<()> {
    let scene = Scene::new()?;
    for name in ["www/index", "www/cache/page", "www/cache/deep/page", "www/error.log", "www/z", "mail/1"] {
        scene.write(name, &noise(0, 200_000))?;
    }
    fs::set_permissions(&scene.source, PermissionsExt::from_mode(0o710))?;
    scene.back_up()?;
    let [whole, part, chosen] = ["whole", "part", "chosen"].map(|name| scene.cluster.path(name));
    restore(&scene, &whole, &[])?.ok()?;
    Manifest::of(&scene.source)?.expect_same(&Manifest::of(&whole)?)?;
    assert_eq!(whole.metadata()?.mode() & 0o777, 0o710);

    fs::create_dir(&part).and_then(|()| fs::set_permissions(&part, PermissionsExt::from_mode(0o755)))?;
    restore(&scene, &part, &["--exclude", "cache", "--exclude", "*.log", "--exclude", &scene.name("mail")])?
        .ok()?;
    assert_eq!((&names_in(&part)[..], part.metadata()?.mode() & 0o777), ("www www/index www/z", 0o755));
    restore(&scene, &chosen, &["--exclude", "cache", "--path", &scene.name("www/cache/page")])?.ok()?;
    assert_eq!(names_in(&chosen), "www www/cache www/cache/page");

    assert_eq!(restore(&scene, &part, &["--path", "/elsewhere"])?.code, Some(2));
    assert_refused(scene.restore("file", &["--strip-prefix", &scene.name("mail/1")])?.1, "is not a folder");
    Ok(())
}

#[test]
fn overwrite_says_which_files_are_replaced() -> Result<()> {
    let scene = Scene::new()?;
    ["older", "missing", "folder/file"].iter().try_for_each(|name| scene.write(name, b"saved"))?;
    scene.write("newer", &noise(0, 3 << 20))?;
    fs::hard_link(scene.source.join("newer"), scene.source.join("twin"))?;
    scene.back_up()?;
    for (which, expected) in
        [("never", [true, true]), ("if-newer", [false, true]), ("if-changed", [false, false])]
    {
        let target = scene.cluster.path(which);
        ["older", "newer", "folder"].iter().try_for_each(|name| write(&target.join(name), b"live"))?;
        File::open(target.join("older"))?.set_modified(UNIX_EPOCH)?;
        let finished = restore(&scene, &target, &["--overwrite", which])?;
        let is_live = |name| fs::read(target.join(name)).is_ok_and(|bytes| bytes == b"live");
        assert_eq!([is_live("older"), is_live("newer")], expected, "{which}");
        assert!(is_live("folder") == expected[1] && finished.code == Some(expected[1].into()), "{which}");
        assert!(
            fs::read(target.join("missing"))? == b"saved"
                && fs::read(target.join("twin"))? == noise(0, 3 << 20)
        );
    }
    Ok(())
}

#[test]
fn delete_removes_what_a_dry_run_lists_and_nothing_outside_what_was_chosen() -> Result<()> {
    let scene = Scene::new()?;
    ["www/index", "www/page", "www/lib/code", "mail/1"]
        .iter()
        .try_for_each(|name| scene.write(name, b"saved"))?;
    scene.back_up()?;
    let (target, outside) = (scene.cluster.path("target"), scene.cluster.path("outside"));
    let added = restore(&scene, &target, &["--dry-run", "--delete"])?.ok()?.stdout;
    assert!(added.lines().filter(|line| line.starts_with("+ ")).count() == 7 && !target.exists(), "{added}");
    for name in ["www/INDEX", "www/page/in/the/way", "www/new/shell", "www/new/keep.log", "mail/2", "beside"]
    {
        write(&target.join(name), b"live")?;
    }
    write(&outside.join("secret"), b"live")?;
    ["www/lib", "www/link"].iter().try_for_each(|name| symlink(&outside, target.join(name)))?;
    let options = ["--delete", "--exclude", "*.log", "--path", &scene.name("www")];

    let before = Manifest::of(&target)?;
    let planned = restore(&scene, &target, &[&options[..], &["--dry-run"]].concat())?.ok()?.stdout;
    before.expect_same(&Manifest::of(&target)?)?;
    let expected = "U |- /INDEX|+ /index|T /lib|+ /lib/code|- /link|- /new/shell|- /page|T /page|- /page/in|- /page/in/the|\
        - /page/in/the/way|";
    assert_eq!(planned.replace(text(&target.join("www")), "").replace('\n', "|"), expected);

    assert_eq!(restore(&scene, &target, &[&options[..], &["--json"]].concat())?.ok()?.json()?["deleted"], 7);
    assert_eq!(
        names_in(&target),
        "beside mail mail/2 www www/index www/lib www/lib/code www/new www/new/keep.log www/page"
    );
    assert_eq!(names_in(&outside), "secret");
    restore(&scene, &target, &["--delete"])?.ok()?;
    File::open(&target)?.set_modified(scene.source.metadata()?.modified()?)?;
    Manifest::of(&scene.source)?.expect_same(&Manifest::of(&target)?)?;

    // The folders above what was backed up hold much that no snapshot has.
    write(&scene.beneath(&target).with_file_name("neighbour"), b"live")?;
    scene.restore("target", &["--delete"])?.1.ok()?;
    assert!(scene.beneath(&target).with_file_name("neighbour").exists() && target.join("www/index").exists());
    Ok(())
}

#[test]
fn delete_spares_what_the_backup_could_not_read_and_the_file_systems_that_it_left_out() -> Result<()> {
    let scene = Scene::new()?;
    ["share/under", "part/under", "file", "closed/only-copy", "secret"]
        .iter()
        .try_for_each(|name| scene.write(name, b"saved"))?;
    let script = r#"cd "$1"; mount -t tmpfs none share; mount -t tmpfs none part; mkdir part/named
        touch share/other part/other part/named/file; chown 1234 closed secret; chmod 700 closed secret
        setpriv --bounding-set -dac_override,-dac_read_search "$0" backup --one-file-system "$1" "$1/part/named" >&2 || [ $? = 3 ]
        mkdir -p new/disk; mount -t tmpfs none new/disk; touch new/disk/other new/file part/named/new
        ! "$0" restore latest / --delete >&2; find . -type f | sort | xargs"#;
    let Some(finished) = shell_as_root(&scene, script)? else { return Ok(()) };
    let expected =
        "./closed/only-copy ./file ./new/disk/other ./part/named/file ./part/other ./secret ./share/other\n";
    assert!(
        finished.stdout == expected && finished.stderr.contains("mounted on it"),
        "{} {}",
        finished.stdout,
        finished.stderr
    );
    Ok(())
}

#[test]
fn delete_spares_what_the_backup_was_told_to_leave_out_and_a_nodes_shards() -> Result<()> {
    let scene = Scene::new()?;
    let saved =
        ["marked/.nobackup", "marked/only-copy", "was-marked/.nobackup", "was-marked/only-copy", "page"];
    saved.iter().try_for_each(|name| scene.write(name, b"live"))?;
    scene.write("cache/CACHEDIR.TAG", b"Signature: 8a477f597d28d172789f06886806bc55")?;
    scene.write("disk/label", b"CDSK")?;
    let options = ["--exclude", "*.log", "--exclude-caches", "--exclude-if-present", ".nobackup"];
    scene
        .host
        .run(&[&["backup", &scene.name(""), "--exclude-larger-than", "1KB"], &options[..]].concat())?
        .ok()?;

    fs::remove_file(scene.source.join("was-marked/.nobackup"))?;
    let spared =
        ["cache/entry", "disk/volumes/1", "new/a.log", "new/marked/.nobackup", "new/marked/only-copy"];
    spared
        .iter()
        .chain(&["stranger", "new/stranger", "gone/stranger"])
        .try_for_each(|name| scene.write(name, b"live"))?;
    scene.write("new/big/file", &[0; 2000])?;
    restore(&scene, &scene.source, &["--delete"])?.ok()?;
    assert_eq!(
        names_in(&scene.source),
        "cache cache/CACHEDIR.TAG cache/entry disk disk/label disk/volumes disk/volumes/1 marked marked/.nobackup \
         marked/only-copy new new/a.log new/big new/big/file new/marked new/marked/.nobackup new/marked/only-copy page \
         was-marked was-marked/.nobackup was-marked/only-copy"
    );

    let patterns = scene.cluster.path("patterns");
    write(&patterns, "a-pattern\n".repeat(2000).as_bytes())?;
    scene.host.run(&["backup", &scene.name(""), "--exclude-file", text(&patterns)])?.ok()?;
    assert_refused(restore(&scene, &scene.source, &["--delete"])?, "doesn't say what its backup left out");
    Ok(())
}

#[test]
fn owners_are_mapped_by_number_and_by_name_and_inside_acls() -> Result<()> {
    if !is_root() {
        eprintln!("skipped: only root can give files away");
        return Ok(());
    }
    let scene = Scene::new()?;
    // Rules for the owner, two users, the group, a further group, the mask and the others.
    let acl = |users: [(u16, u32); 2], group: u32| {
        let rules = [
            (1, 6, !0),
            (2, users[0].0, users[0].1),
            (2, users[1].0, users[1].1),
            (4, 4, !0),
            (8, 4, group),
            (16, 6, !0),
            (32, 0, !0),
        ];
        let rule = |(class, rights, id): (u16, u16, u32)| {
            [&class.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat()
        };
        [2u32.to_le_bytes().to_vec(), rules.map(rule).concat()].concat()
    };
    scene.write("home/file", b"text")?;
    let acls = [("home/file", "system.posix_acl_access"), ("home", "system.posix_acl_default")];
    for (name, kind) in acls {
        chown(scene.source.join(name), Some(1001), Some(1001))?;
        rustix::fs::setxattr(
            scene.source.join(name),
            kind,
            &acl([(6, 1001), (4, 1500)], 1001),
            rustix::fs::XattrFlags::empty(),
        )?;
    }
    scene.back_up()?;
    let (target, etc) = (scene.cluster.path("target"), scene.cluster.path("etc"));
    write(
        &etc.join("passwd"),
        b"# comment\r\nroot:x:1001:1001::/:/bin/sh\r\nno-such-user:x:1500:1500::/:\r\n",
    )?;
    write(&etc.join("group"), b"root:x:1001:\r\n")?;
    let cases: [(&[&str], _, _); 4] = [
        (&["--map-owner", "1001:2002"], (2002, 2002), acl([(4, 1500), (6, 2002)], 2002)),
        (&["--map-owner", "1001:root", "--map-group", "1001:77"], (0, 77), acl([(6, 0), (4, 1500)], 77)),
        (
            &["--map-owner", "root:3003", "--old-names", text(&etc)],
            (3003, 3003),
            acl([(4, 1500), (6, 3003)], 3003),
        ),
        (&["--owners-by-name", "--old-names", text(&etc)], (0, 0), acl([(6, 0), (4, 1500)], 0)),
    ];
    for (options, owner, expected) in cases {
        restore(&scene, &target, options)?.ok()?;
        for (name, kind) in acls {
            let (status, mut found) = (target.join(name).metadata()?, [0; 256]);
            let len = rustix::fs::getxattr(target.join(name), kind, &mut found)?;
            assert_eq!(((status.uid(), status.gid()), &found[..len]), (owner, &expected[..]), "{options:?}");
        }
    }
    assert_refused(restore(&scene, &target, &["--owners-by-name"])?, "--old-names");
    assert_refused(restore(&scene, &target, &["--map-owner", "1001:no-such-user"])?, "no user no-such-user");

    scene.host.run(&["backup", &scene.name(""), "/etc/passwd", "/etc/group"])?.ok()?;
    scene.restore("by-name", &["--map-owner", "root:4004"])?.1.ok()?;
    assert_eq!(scene.cluster.path("by-name/etc/passwd").metadata()?.uid(), 4004);
    Ok(())
}

#[test]
fn delete_spares_a_path_that_the_snapshot_had_lost() -> Result<()> {
    let scene = Scene::new()?;
    (0..200).try_for_each(|seed| scene.write(&seed.to_string(), &noise(seed, 10_000)))?;
    scene.back_up()?;
    let target = scene.cluster.path("target");
    fs::rename(&scene.source, &target)?;
    scene.write("stray", b"text")?;
    scene.host.run(&["backup", &scene.name("")])?;
    let snapshots = scene.host.json(&["snapshots"])?;
    let lacking = snapshots[1]["id"].as_str().unwrap_or_default();
    let said = scene
        .host
        .run(&["restore", lacking, text(&target), "--strip-prefix", &scene.name(""), "--delete"])?
        .ok()?
        .stderr;
    assert!(said.contains("nothing is deleted") && fs::read_dir(target)?.count() == 201, "{said}");
    Ok(())
}
