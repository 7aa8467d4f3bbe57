use std::{
    ffi::OsString,
    fs,
    os::unix::{
        ffi::OsStringExt,
        fs::{FileExt, MetadataExt, PermissionsExt, symlink},
    },
    process::Command,
};

use anyhow::Result;
use cairn_lab::{
    fleet::noise,
    harness::{Process, Signal, wait_for},
    manifest::Manifest,
};
use rustix::fs::{SeekFrom, XattrFlags, seek, setxattr};
use serde_json::{Value, json};

use super::{Scene, assert_refused, menagerie, text};

fn column(list: &Value, key: &str) -> Value {
    list.as_array().into_iter().flatten().map(|item| item[key].clone()).collect()
}

#[test]
fn snapshots_are_listed_oldest_first_and_filtered() -> Result<()> {
    let scene = Scene::new()?;
    scene.write("inner/file", b"")?;
    let first = scene.host.start_backup(&scene.source, &["--label", "week-1"])?.wait()?.snapshot()?;
    let other = scene.cluster.host("db")?.snapshot(&scene.source.join("inner"))?;
    let last = scene.back_up()?;
    let own = scene.host.json(&["snapshots"])?;
    assert_eq!((column(&own, "id"), &own[0]["paths"]), (json!([first, last]), &json!([scene.source])));
    let filters: [(&[&str], _); 5] = [
        (&[], json!([first, other, last])),
        (&["--host", "db"], json!([other])),
        (&["--tag", "week-1"], json!([first])),
        (&["--latest", "1"], json!([other, last])),
        (&["--path", &scene.name("elsewhere")], json!([first, last])),
    ];
    for (filter, expected) in filters {
        assert_eq!(column(&scene.cluster.admin().json(&[&["snapshots"], filter].concat())?, "id"), expected);
    }
    Ok(())
}

#[test]
fn ls_lists_a_folder_or_all_beneath_it_and_disarms_names() -> Result<()> {
    let scene = Scene::new()?;
    ["a/inner", "a-b", "evil\x1b[2J"].iter().try_for_each(|name| scene.write(name, b"four"))?;
    scene.back_up()?;
    let names = |names: &[&str]| names.iter().map(|name| scene.name(name)).collect::<Value>();
    let list = |options: &[&str]| scene.host.json(&[&["ls", "latest"], options].concat());
    assert_eq!(column(&list(&[&scene.name("")])?, "path"), names(&["a", "a-b", "evil\x1b[2J"]));
    assert_eq!(
        column(&list(&["-r", &scene.name("")])?, "path"),
        names(&["a", "a/inner", "a-b", "evil\x1b[2J"])
    );
    assert_eq!(column(&list(&[&scene.name("a/inner")])?, "size"), json!([4]));
    let long = scene.host.run(&["ls", "--long", "latest"])?.ok()?.stdout;
    assert!(long.ends_with("/evil\\u{1b}[2J\n") && long.starts_with('d'), "{long}");
    assert_refused(scene.host.run(&["ls", "latest", &scene.name("a-b/below")])?, "is not a folder");
    Ok(())
}

#[test]
fn diff_names_each_change_in_a_huge_folder() -> Result<()> {
    let scene = Scene::new()?;
    (0..3000).try_for_each(|number| scene.write(&format!("{number:04}"), b"same"))?;
    scene.write("gone/file", b"")?;
    let old = scene.back_up()?;
    scene.write("0100", b"else")?;
    scene.write("1500-new/file", b"")?;
    fs::remove_file(scene.source.join("2000"))?;
    fs::create_dir(scene.source.join("2000"))?;
    fs::File::open(scene.source.join("2999"))?.set_modified(std::time::UNIX_EPOCH)?;
    fs::remove_dir_all(scene.source.join("gone"))?;
    scene.back_up()?;
    let expected = [
        ("M", "0100"),
        ("+", "1500-new"),
        ("+", "1500-new/file"),
        ("T", "2000"),
        ("-", "gone"),
        ("-", "gone/file"),
    ];
    let expected = expected.map(|(mark, name)| format!("{mark} {}\n", scene.name(name))).concat();
    assert_eq!(scene.host.run(&["diff", &old, "latest"])?.ok()?.stdout, expected);
    assert!(
        scene
            .host
            .run(&["diff", &old, "latest", "--metadata"])?
            .ok()?
            .stdout
            .contains(&format!("U {}", scene.name("2999")))
    );
    assert_eq!(scene.host.json(&["diff", &old, &old, "--metadata"])?, json!([]));
    Ok(())
}

#[test]
fn diff_marks_a_file_only_if_its_bytes_differ() -> Result<()> {
    let scene = Scene::new()?;
    let mut sparse = vec![0; 6 << 20];
    sparse[3 << 20..][..200_000].copy_from_slice(&noise(1, 200_000));
    for name in ["filled", "last-byte", "in-a-hole"] {
        let file = fs::File::create(scene.source.join(name))?;
        file.set_len(6 << 20).and(file.write_all_at(&sparse[3 << 20..][..200_000], 3 << 20))?;
    }
    let old = scene.back_up()?;
    scene.write("filled", &sparse)?;
    for (name, offset) in [("last-byte", sparse.len() - 1), ("in-a-hole", 1 << 20)] {
        let mut changed = sparse.clone();
        changed[offset] = 1;
        scene.write(name, &changed)?;
    }
    let new = scene.back_up()?;
    let expected = ["in-a-hole", "last-byte"].map(|name| format!("M {}\n", scene.name(name))).concat();
    for [from, to] in [[&old, &new], [&new, &old]] {
        assert_eq!(scene.host.run(&["diff", from, to])?.ok()?.stdout, expected);
    }
    Ok(())
}

#[test]
fn each_tar_keeps_acls_and_odd_names_and_leaves_the_folders_above_alone() -> Result<()> {
    let scene = Scene::new()?;
    scene.write("shared/payroll", b"for the owner and one clerk")?;
    for (name, which) in [("shared/payroll", "access"), ("shared", "access"), ("shared", "default")] {
        setxattr(
            scene.source.join(name),
            format!("system.posix_acl_{which}"),
            &menagerie::acl(),
            XattrFlags::empty(),
        )?;
    }
    for (number, odd) in [&b"latin-1 \xe9"[..], "decomposed e\u{301}".as_bytes()].into_iter().enumerate() {
        let name = OsString::from_vec(odd.repeat(12));
        fs::write(scene.source.join(&name), odd)?;
        symlink(&name, scene.source.join(format!("link-{number}")))?;
    }
    let odd_xattr = &b"user.100%\xff"[..];
    setxattr(scene.source.join("shared/payroll"), odd_xattr, b"kept", XattrFlags::empty())?;
    scene.back_up()?;
    let archive = scene.cluster.path("archive.tar");
    fs::write(&archive, scene.host.command(&["dump", "latest", "/"]).output()?.stdout)?;
    for (tar, locale) in [("tar", "C"), ("tar", "C.UTF-8"), ("bsdtar", "C"), ("bsdtar", "C.UTF-8")] {
        if Command::new(tar).arg("--version").output().is_err() {
            eprintln!("skipped: this machine has no {tar}");
            continue;
        }
        let target = scene.cluster.path(&format!("{tar}-{locale}"));
        let above = scene.beneath(&target).with_file_name("");
        fs::create_dir_all(&above)?;
        fs::set_permissions(&above, PermissionsExt::from_mode(0o711))?;
        let options = ["-xpf", text(&archive), "-C", text(&target), "--xattrs", "--acls"];
        Process::run(Command::new(tar).args(options).env("LC_ALL", locale))?.ok()?;
        Manifest::of(&scene.source)?.expect_same(&Manifest::of(&scene.beneath(&target))?)?;
        assert_eq!(above.metadata()?.mode() & 0o777, 0o711);
    }
    Ok(())
}

#[test]
fn dump_gives_a_files_bytes_or_an_archive_that_tar_unpacks_in_full() -> Result<()> {
    let scene = Scene::new()?;
    menagerie::populate(&scene.source)?;
    fs::remove_file(scene.source.join("socket"))?;
    if !super::is_root() {
        // GNU tar 1.34 then can't unpack a read-only file that has xattrs, even from an archive of its own.
        fs::set_permissions(scene.source.join("read-only/inner/file"), PermissionsExt::from_mode(0o600))?;
    }
    scene.back_up()?;
    let dump = |name| scene.host.command(&["dump", "latest", &scene.name(name)]).output();
    for name in ["empty", "tiny", "a/b/large", "sparse-small", "all-hole"] {
        let output = dump(name)?;
        assert!(output.status.success() && output.stdout == fs::read(scene.source.join(name))?, "{name}");
    }
    let (archive, target) = (scene.cluster.path("archive.tar"), scene.cluster.path("target"));
    fs::write(&archive, dump("")?.stdout)?;
    fs::create_dir(&target)?;
    let options = ["-xpf", text(&archive), "-C", text(&target), "--xattrs", "--xattrs-include=*", "--acls"];
    Process::run(Command::new("tar").args(options).arg("--delay-directory-restore"))?.ok()?;
    Manifest::of(&scene.source)?.expect_same(&Manifest::of(&scene.beneath(&target))?)
}

#[test]
fn a_mounted_snapshot_looks_like_its_source() -> Result<()> {
    if fs::File::options().read(true).write(true).open("/dev/fuse").is_err() {
        eprintln!("skipped: this machine has no FUSE");
        return Ok(());
    }
    let scene = Scene::new()?;
    menagerie::populate(&scene.source)?;
    scene.back_up()?;
    let mountpoint = scene.cluster.path("mountpoint");
    assert_refused(scene.host.run(&["mount", "latest", text(&mountpoint)])?, "can't mount");
    fs::create_dir(&mountpoint)?;
    let mount = Process::start(&mut scene.host.command(&["mount", "latest", text(&mountpoint)]))?;
    let mounted = scene.beneath(&mountpoint);
    wait_for("the mount", || Ok(mounted.exists().then_some(())))?;
    let look = || {
        let (mut middle, offset) = (vec![0; 10_000], (3 << 20) - 5000);
        fs::File::open(mounted.join("a/b/large"))?.read_exact_at(&mut middle, offset as u64)?;
        anyhow::ensure!(middle == noise(4, 5_000_000)[offset..][..10_000], "a read at an offset differs");
        anyhow::ensure!(fs::write(mounted.join("tiny"), "").is_err(), "the mount is writable");
        for name in ["sparse-small", "sparse-large", "all-hole", "a/b/large", "tiny"] {
            let [source, shown] = [&scene.source, &mounted].map(|root| fs::File::open(root.join(name)));
            let (source, shown) = (source?, shown?);
            let size = source.metadata()?.len();
            for offset in [0, 1, 300_000, 310_000, 20 << 20, 21 << 20, size - 1, size] {
                for whence in [SeekFrom::Data(offset), SeekFrom::Hole(offset)] {
                    anyhow::ensure!(
                        seek(&source, whence) == seek(&shown, whence),
                        "{name}: {whence:?} differs"
                    );
                }
            }
            let seems_sparse = shown.metadata()?.blocks() < size / 512;
            anyhow::ensure!(
                seems_sparse == (name.contains("sparse") || name == "all-hole"),
                "{name} hides its holes"
            );
        }
        anyhow::ensure!(mounted.join("sparse-large").metadata()?.blocks() < 100, "its holes take room");
        Manifest::of(&mounted)
    };
    let found = look();
    mount.signal(Signal::INT);
    mount.wait()?.ok()?;
    assert!(!mounted.exists());
    Manifest::of(&scene.source)?.expect_same(&found?)
}
