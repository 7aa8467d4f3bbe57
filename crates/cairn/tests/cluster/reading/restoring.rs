use std::{
    fs::{self, File},
    io::{Read, Write},
    os::{
        fd::OwnedFd,
        unix::{
            fs::{MetadataExt, chown, symlink},
            process::CommandExt,
        },
    },
    path::Path,
    process::Command,
};

use anyhow::Result;
use cairn_format::tree::{Entry, Kind};
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, Process},
    manifest::Manifest,
};
use rustix::fs::{Mode, OFlags, XattrFlags, mkdirat, openat, setxattr};

use super::{
    Scene, assert_refused, is_root, menagerie,
    rogue::{self, Rogue},
    text,
};

#[test]
fn every_kind_of_file_comes_back_also_over_an_older_copy() -> Result<()> {
    let scene = Scene::new()?;
    menagerie::populate(&scene.source)?;
    let original = Manifest::of(&scene.source)?;
    scene.back_up()?;
    // Whatever is made beneath the target would inherit this.
    fs::create_dir(scene.cluster.path("target"))?;
    setxattr(
        scene.cluster.path("target"),
        "system.posix_acl_default",
        &menagerie::acl(),
        XattrFlags::empty(),
    )?;
    let (restored, finished) = scene.restore("target", &[])?;
    finished.ok()?;
    original.expect_same(&Manifest::of(&restored)?)?;
    for name in ["sparse-small", "sparse-large", "all-hole"] {
        let stat = restored.join(name).metadata()?;
        assert!(stat.blocks() * 512 < stat.len() / 2, "{name} has lost its holes");
    }

    fs::write(restored.join("a/b/large"), "shorter")?;
    fs::write(restored.join("tiny"), noise(0, 100_000))?;
    fs::remove_file(restored.join("fifo"))?;
    fs::create_dir(restored.join("fifo"))?;
    fs::remove_dir(restored.join("empty-folder"))?;
    fs::write(restored.join("empty-folder"), "a file now")?;
    setxattr(restored.join("crowd"), "user.stale", b"", XattrFlags::empty())?;
    scene.restore("target", &[])?.1.ok()?;
    original.expect_same(&Manifest::of(&restored)?)
}

#[test]
fn chosen_paths_come_back_alone_and_keep_their_hard_links() -> Result<()> {
    let scene = Scene::new()?;
    for name in ["a/first", "b/c/other", "b/unwanted", "d/file"] {
        scene.write(name, &noise(name.len() as u64, 2000))?;
    }
    fs::hard_link(scene.source.join("a/first"), scene.source.join("b/c/second"))?;
    fs::hard_link(scene.source.join("a/first"), scene.source.join("d/third"))?;
    scene.back_up()?;
    let [folder, inside, file] = ["b/c", "b/c/other", "d/third"].map(|name| scene.name(name));
    let (restored, finished) =
        scene.restore("target", &["--path", &file, "--path", &inside, "--path", &folder])?;
    finished.ok()?;
    Manifest::of(&scene.source.join("b/c"))?.expect_same(&Manifest::of(&restored.join("b/c"))?)?;
    assert_eq!(restored.join("b/c/second").metadata()?.ino(), restored.join("d/third").metadata()?.ino());
    assert!(["a", "b/unwanted", "d/file"].iter().all(|name| !restored.join(name).exists()));
    assert_eq!(restored.join("b").metadata()?.modified()?, scene.source.join("b").metadata()?.modified()?);
    Ok(())
}

#[test]
fn a_tree_deeper_than_a_path_can_name_comes_back() -> Result<()> {
    let descend = |top: &Path, makes: bool| {
        (0..400).try_fold(OwnedFd::from(File::open(top)?), |folder, _| {
            let name = "a-folder-whose-name-adds-up";
            if makes {
                mkdirat(&folder, name, Mode::RWXU)?;
            }
            anyhow::Ok(openat(&folder, name, OFlags::DIRECTORY, Mode::empty())?)
        })
    };
    let (scene, content) = (Scene::new()?, noise(1, 2_000_000));
    let bottom = descend(&scene.source, true)?;
    File::from(openat(&bottom, "file", OFlags::CREATE | OFlags::WRONLY, Mode::RWXU)?).write_all(&content)?;
    rustix::fs::linkat(&bottom, "file", File::open(&scene.source)?, "link", rustix::fs::AtFlags::empty())?;
    scene.back_up()?;
    let (restored, finished) = scene.restore("target", &[])?;
    finished.ok()?;
    let (mut file, mut found) =
        (File::from(openat(descend(&restored, false)?, "file", OFlags::RDONLY, Mode::empty())?), Vec::new());
    file.read_to_end(&mut found)?;
    assert!(found == content && file.metadata()?.ino() == restored.join("link").metadata()?.ino());
    Ok(())
}

/// With `--no-sync`, a power cut can leave a file short, or zeros under the right size and time.
#[test]
fn a_second_restore_trusts_nothing_that_an_interrupted_one_left() -> Result<()> {
    let scene = Scene::new()?;
    for (name, len) in [("empty", 10), ("short", 300_000), ("zeros", 300_000), ("large-zeros", 3 << 20)] {
        scene.write(name, &noise(0, len))?;
    }
    fs::hard_link(scene.source.join("short"), scene.source.join("short-link"))?;
    scene.back_up()?;
    let (restored, finished) = scene.restore("target", &[])?;
    finished.ok()?;
    for (name, kept, len) in
        [("empty", 0, 0), ("short", 4096, 4096), ("zeros", 0, 300_000), ("large-zeros", 4096, 3 << 20)]
    {
        let file = File::options().write(true).open(restored.join(name))?;
        let modified = file.metadata()?.modified()?;
        file.set_len(kept).and(file.set_len(len)).and(file.set_modified(modified))?;
    }
    scene.restore("target", &[])?.1.ok()?;
    Manifest::of(&scene.source)?.expect_same(&Manifest::of(&restored)?)
}

#[test]
fn links_in_the_target_lead_no_write_outside() -> Result<()> {
    let scene = Scene::new()?;
    for (name, len) in
        [("folder/file", 10), ("soft", 10), ("hard", 10), ("soft-large", 3 << 20), ("hard-large", 3 << 20)]
    {
        scene.write(name, &noise(0, len))?;
    }
    scene.back_up()?;
    let (outside, restored) = (scene.cluster.path("outside"), scene.beneath(&scene.cluster.path("target")));
    write(&outside.join("file"), b"precious")?;
    fs::create_dir_all(&restored)?;
    symlink(&outside, restored.join("folder"))?;
    for size in ["", "-large"] {
        symlink(outside.join("file"), restored.join(format!("soft{size}")))?;
        fs::hard_link(outside.join("file"), restored.join(format!("hard{size}")))?;
    }
    let before = Manifest::of(&outside)?;
    scene.restore("target", &[])?.1.ok()?;
    before.expect_same(&Manifest::of(&outside)?)?;
    Manifest::of(&scene.source)?.expect_same(&Manifest::of(&restored)?)
}

#[test]
fn a_hostile_snapshot_writes_nothing_outside() -> Result<()> {
    let scene = Scene::new()?;
    let outside = scene.cluster.path("outside");
    write(&outside.join("file"), b"precious")?;
    let before = Manifest::of(&outside)?;
    let mut rogue = Rogue::new(&scene.host)?;
    let planted = Kind::Directory(rogue.folder([rogue::file("file"), rogue::file("new")]));
    let escapes = ["..", "../../outside", text(&outside)]
        .map(|name| rogue.folder([rogue::entry(name, planted.clone())]));
    // An entry this heavy ends its leaf, so one name can come twice: as a symlink, and as a folder to fill.
    let heavy = |entry: Entry| {
        let xattr = cairn_format::tree::Xattr { name: b"user.ballast".to_vec(), value: vec![0; 70_000] };
        Entry { xattrs: vec![xattr], ..entry }
    };
    let (link, folder) = (rogue::symlink("b", &outside), rogue::entry("b", planted));
    let twice = [[link.clone(), folder.clone()], [folder, link]]
        .map(|[first, second]| rogue.folder([rogue::file("a"), heavy(first), second]));
    let folders = escapes.into_iter().chain(twice).enumerate();
    let root =
        rogue.folder(folders.map(|(number, node)| rogue::entry(&number.to_string(), Kind::Directory(node))));
    rogue.commit(root)?;

    let finished = scene.restore("target", &[])?.1;
    assert!(
        finished.code == Some(1) && finished.stderr.matches("unsafe name").count() == 3,
        "{}",
        finished.stderr
    );
    assert_eq!(fs::read(scene.cluster.path("target/3/a"))?, b"planted");
    assert!(!scene.cluster.path("target/new").exists());
    before.expect_same(&Manifest::of(&outside)?)?;
    assert_eq!(scene.host.run(&["check"])?.code, Some(1));
    Ok(())
}

#[test]
fn another_user_gets_the_files_but_no_set_id_program() -> Result<()> {
    const NOBODY: u32 = 65_534;
    if !is_root() {
        eprintln!("skipped: only root can act as another user");
        return Ok(());
    }
    let scene = Scene::new()?;
    menagerie::populate(&scene.source)?;
    ["character", "block"].iter().try_for_each(|name| fs::remove_file(scene.source.join(name)))?;
    scene.back_up()?;
    let home = tempfile::tempdir()?;
    let (binary, config) = (home.path().join("cairn"), home.path().join("host.toml"));
    Process::run(Command::new("cp").arg(&scene.host.binary).arg(&scene.host.config).arg(home.path()))?
        .ok()?;
    [home.path(), &config].iter().try_for_each(|path| chown(path, Some(NOBODY), Some(NOBODY)))?;
    let (user, target) = (Client::new(&binary, &config, home.path()), home.path().join("target"));
    for _ in 0..2 {
        Process::run(user.command(&["restore", "latest", text(&target)]).uid(NOBODY).gid(NOBODY))?.ok()?;
    }
    let contents = |root: &Path| Manifest::with(root, cairn_lab::manifest::Detail::Contents);
    contents(&scene.source)?.expect_same(&contents(&scene.beneath(&target))?)?;
    let program = scene.beneath(&target).join("program").metadata()?;
    assert_eq!((program.uid(), program.mode() & 0o7777), (NOBODY, 0o711));
    Ok(())
}

#[test]
fn a_full_target_gives_one_message_and_leaves_no_partial_file() -> Result<()> {
    let scene = Scene::new()?;
    (0..20).try_for_each(|number| scene.write(&format!("small-{number}"), &noise(number, 300_000)))?;
    scene.write("large", &noise(99, 6 << 20))?;
    scene.back_up()?;
    let (target, kept) = (scene.cluster.path("target"), scene.cluster.path("kept"));
    fs::create_dir(&target)?;
    // The small file system exists only for this shell, so it copies out what the restore left.
    let script = r#"mount -t tmpfs -o size=2m none "$1" || exit 77; "$0" restore latest "$1"; code=$?; cp -a "$1" "$2"; exit $code"#;
    let mut shell = Command::new("unshare");
    shell.args(["--map-root-user", "--mount", "sh", "-c", script]).args([&scene.host.binary, &target, &kept]);
    let finished = Process::run(shell.env("CAIRN_CONFIG", &scene.host.config))?;
    if finished.code == Some(77) || finished.stderr.starts_with("unshare") {
        eprintln!("skipped: this machine allows no private mount");
        return Ok(());
    }
    assert_refused(finished, "is full");
    for file in fs::read_dir(scene.beneath(&kept))? {
        let file = file?;
        assert!(fs::read(file.path())? == fs::read(scene.source.join(file.file_name()))?, "{file:?}");
    }
    Ok(())
}

#[test]
fn snapshots_are_named_by_id_prefix_or_latest_and_mistakes_get_one_message() -> Result<()> {
    let scene = Scene::new()?;
    let (admin, target) = (scene.cluster.admin(), scene.cluster.path("target"));
    let restore =
        |client: &Client, options: &[&str]| client.run(&[&["restore"], options, &[text(&target)]].concat());
    assert_refused(restore(&scene.host, &["latest"])?, "no snapshot yet");
    let mut ids = Vec::new();
    // With 17 ids, two begin with the same digit.
    for number in 0..17 {
        scene.write("file", number.to_string().as_bytes())?;
        ids.push(scene.back_up()?);
    }
    let shared =
        ids.iter().map(|id| &id[..1]).find(|digit| ids.iter().filter(|id| id.starts_with(digit)).count() > 1);
    assert_refused(restore(&scene.host, &[shared.unwrap_or_default()])?, "give more digits");
    assert_refused(restore(&scene.host, &["0123456789abcdef"])?, "there is no snapshot");
    assert_refused(restore(&scene.host, &["yesterday"])?, "there is no snapshot");
    assert_refused(restore(&scene.host, &["latest", "--path", "/absent"])?, "has no /absent");
    assert_refused(restore(&scene.cluster.host("other")?, &[&ids[0]])?, "there is no snapshot");
    assert_refused(restore(admin, &["latest"])?, "--host");
    assert!(!target.exists());

    let choices: [(_, &[&str], _); 3] = [
        (&scene.host, &[&ids[3][..10]], "3"),
        (admin, &["latest", "--host", "web"], "16"),
        (admin, &[&ids[5]], "5"),
    ];
    for (client, options, expected) in choices {
        restore(client, options)?.ok()?;
        assert_eq!(fs::read_to_string(scene.beneath(&target).join("file"))?, expected);
    }
    assert_refused(scene.host.run(&["restore", "latest", &scene.name("file")])?, "can't restore into");
    Ok(())
}

/// Stops a restore once it has found where its chunks lie, and collects meanwhile.
fn restore_across_collection(
    scene: &Scene,
    meanwhile: impl FnOnce(&Process, &str) -> Result<()>,
) -> Result<()> {
    (0..200).try_for_each(|number| scene.write(&number.to_string(), &noise(number, 30_000)))?;
    let (admin, hooks, first) = (scene.cluster.admin(), scene.cluster.hooks(), scene.back_up()?);
    (0..200)
        .filter(|number| number % 4 != 0)
        .try_for_each(|n| fs::remove_file(scene.source.join(n.to_string())))?;
    let wanted = scene.back_up()?;
    admin.run(&["forget", &first])?.ok()?;

    hooks.arm("reader.located")?;
    let target = scene.cluster.path("target");
    let restore = Process::start(&mut scene.host.command(&["restore", &wanted, text(&target)]))?;
    assert_eq!(hooks.reached("reader.located")?, restore.pid());
    meanwhile(&restore, &wanted)?;
    let stored = scene.cluster.stored_bytes();
    assert!(admin.json(&["gc", "--grace", "0s"])?["packs_retired"].as_u64() > Some(0));
    assert!(scene.cluster.stored_bytes() < stored - 3_000_000, "the old pack is still there");
    hooks.release("reader.located")?;
    restore.wait()?.ok()?;
    Manifest::of(&scene.source)?.expect_same(&Manifest::of(&scene.beneath(&target))?)
}

#[test]
fn a_restore_outlives_its_snapshot_and_follows_chunks_that_move() -> Result<()> {
    let scene = Scene::new()?;
    restore_across_collection(&scene, |_, id| scene.cluster.admin().run(&["forget", id])?.ok().map(drop))
}

#[test]
fn an_evicted_restore_pins_its_snapshot_again() -> Result<()> {
    use cairn_lab::harness::Signal;
    let scene = Scene::on(ClusterSpec::nodes(1).lease("2s"))?;
    restore_across_collection(&scene, |restore, id| {
        scene.cluster.hooks().arm("reader.pinned_again")?;
        let evictions = || scene.cluster.log().matches("evicting a silent writer").count();
        let before = evictions();
        restore.signal(Signal::STOP);
        cairn_lab::harness::wait_for("the eviction", || Ok((evictions() > before).then_some(())))?;
        restore.signal(Signal::CONT);
        scene.cluster.hooks().reached("reader.pinned_again")?;
        scene.cluster.admin().run(&["forget", id])?.ok().map(drop)
    })
}

#[test]
fn folders_above_the_path_that_was_backed_up_stay_as_they_are() -> Result<()> {
    let scene = Scene::new()?;
    scene.write("home/user/file", b"good")?;
    scene.host.snapshot(&scene.source.join("home/user"))?;
    let live = scene.beneath(&scene.cluster.path("target"));
    write(&live.join("disk/other/file"), b"another customer's")?;
    symlink("disk", live.join("home"))?;
    for folder in
        live.join("disk").ancestors().take_while(|folder| folder.starts_with(scene.cluster.path("target")))
    {
        fs::set_permissions(folder, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
    }
    scene.restore("target", &[])?.1.ok()?;
    assert!(live.join("home/other/file").exists() && fs::read(live.join("disk/user/file"))? == b"good");
    assert_eq!(
        (live.metadata()?.mode() & 0o777, live.join("disk").metadata()?.mode() & 0o777),
        (0o700, 0o700)
    );
    Ok(())
}

#[test]
fn names_of_one_file_on_two_file_systems_come_back_as_one_copy_on_each() -> Result<()> {
    let scene = Scene::new()?;
    fs::create_dir(scene.source.join("disk"))?;
    for (name, len) in [("a-tiny", 10), ("a-small", 5000), ("a-large", 5 << 20)] {
        scene.write(name, &noise(0, len))?;
        for other in [format!("disk/{name}-1"), format!("disk/{name}-2"), format!("z-{name}")] {
            fs::hard_link(scene.source.join(name), scene.source.join(other))?;
        }
    }
    scene.back_up()?;
    let target = scene.cluster.path("target");
    fs::create_dir_all(scene.beneath(&target).join("disk"))?;
    let script = r#"mount -t tmpfs none "$1$2/disk" || exit 77
        "$0" restore latest "$1" >&2 && diff -r "$2" "$1$2" && find "$1$2" -type f -printf %n"#;
    let mut shell = Command::new("unshare");
    shell.args(["--map-root-user", "--mount", "sh", "-c", script]).args([
        &scene.host.binary,
        &target,
        &scene.source,
    ]);
    let finished = Process::run(shell.env("CAIRN_CONFIG", &scene.host.config))?;
    if finished.code == Some(77) || finished.stderr.starts_with("unshare") {
        eprintln!("skipped: this machine allows no private mount");
        return Ok(());
    }
    assert_eq!(finished.ok()?.stdout, "2".repeat(12));
    Ok(())
}

#[test]
fn hosts_share_no_private_file_and_each_restores_and_checks_its_own() -> Result<()> {
    use std::os::unix::fs::PermissionsExt;
    let scene = Scene::new()?;
    let (admin, other) = (scene.cluster.admin(), scene.cluster.host("other")?);
    let content = noise(1, 200_000);
    scene.write("settings", &content)?;
    let mut snapshots = Vec::new();
    let mut growth = |host: &cairn_lab::harness::Client, mode| {
        std::fs::set_permissions(scene.source.join("settings"), PermissionsExt::from_mode(mode))?;
        let before = scene.cluster.stored_bytes();
        let snapshot = host.snapshot(&scene.source)?;
        host.expect_restores(&snapshot, &scene.source)?;
        snapshots.push(snapshot);
        anyhow::Ok(scene.cluster.stored_bytes().saturating_sub(before))
    };
    assert!(growth(&scene.host, 0o600)? > 150_000 && growth(&other, 0o600)? > 150_000);
    assert!(growth(&other, 0o640)? < 150_000, "a host shares with itself");
    for client in [admin, &scene.host, &other] {
        client.run(&["check", "--read-data"])?.ok()?;
    }
    admin.expect_restores(&snapshots[2], &scene.source)?;
    assert_eq!(admin.json(&["diff", &snapshots[0], &snapshots[1]])?, serde_json::json!([]));
    Ok(())
}
