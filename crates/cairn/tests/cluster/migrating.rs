//! Imports, and the commands of `docs/migrating.md`, run as written on real repositories.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::PathBuf,
    process::Command,
};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, Process, wait_for},
    manifest::Manifest,
};
use serde_json::{Value, json};

use crate::{
    manual::Page,
    recovery::{await_plan, lose_ledger},
    text,
};

const DATES: [&str; 5] = [
    "2024-01-10T02:00:00Z",
    "2024-01-31T02:00:00Z",
    "2024-02-29T02:00:00Z",
    "2024-03-30T02:00:00Z",
    "2024-03-31T02:00:00Z",
];
const RESTIC_SAVE: &str = "TZ=UTC restic backup /home --time \"$(echo DATE | tr T ' ')\"";
const BORG_SAVE: &str = "borg create --timestamp DATE '::night DATE' /home";
const LARGE_BYTES: usize = 2 << 20;

fn field(list: &Value, name: &str) -> Vec<Value> {
    list.as_array().expect("this is a list").iter().map(|item| item[name].clone()).collect()
}

struct Scene {
    cluster: LocalCluster,
    host: Client,
    home: PathBuf,
}

impl Scene {
    fn new() -> Result<Self> {
        let cluster = crate::start(ClusterSpec::nodes(1))?;
        Ok(Self { host: cluster.host("web1")?, home: cluster.path("home"), cluster })
    }

    /// Returns what each `cairn` in the script printed.
    fn shell(&self, client: &Client, script: &str) -> Result<Vec<Value>> {
        let path = |name| self.cluster.path(name);
        let script = script.replace(" /home", &format!(" {}", text(&self.home)));
        let script = script.replace("/var/lib/cairn-import", text(&path("mounted")));
        let start = r#"set -e; cairn() { "$BINARY" "$@" --json; }"#;
        let mut shell = Command::new("bash");
        shell.args(["-c", &format!("{start}\n{script}")]).current_dir(path(""));
        shell.env("BINARY", &client.binary).env("CAIRN_CONFIG", &client.config);
        shell.env("CAIRN_CACHE_DIR", &client.cache).env("TZ", "EST5").env("RESTIC_PASSWORD", "secret");
        for name in ["RESTIC_REPOSITORY", "RESTIC_CACHE_DIR", "BORG_REPO", "BORG_BASE_DIR"] {
            shell.env(name, path(name));
        }
        let printed = Process::run(&mut shell)?.ok()?.stdout;
        Ok(serde_json::Deserializer::from_str(&printed).into_iter().collect::<Result<_, _>>()?)
    }

    /// Runs the guide's block of commands that has these words.
    fn follow(&self, client: &Client, words: &str) -> Result<Vec<Value>> {
        self.shell(client, &block_with(words))
    }

    fn back_up(&self, options: &[&str]) -> Result<Value> {
        self.host.json(&[&["backup", text(&self.home), "--job", "home"], options].concat())
    }
}

fn block_with(words: &str) -> String {
    let page = match words {
        "restic mount" | "borg mount" => "docs/reference/imports.md",
        "--collect-at" => "docs/seeding.md",
        _ => "docs/migrating.md",
    };
    // This machine's name may have a dot.
    Page::read(page).block_with(words).replace("\nnames=\n", "\nnames='*'\n")
}

fn can_mount_with(program: &str) -> bool {
    let is_missing = |program| Command::new(program).arg("--help").output().is_err();
    let has_fuse = fs::File::options().read(true).write(true).open("/dev/fuse").is_ok();
    let can_mount = has_fuse && ![program, "jq", "fusermount3"].into_iter().any(is_missing);
    if !can_mount {
        eprintln!("skipped: this machine lacks FUSE, {program} or jq");
    }
    can_mount
}

/// `save` has the old program save a snapshot dated `DATE`. `reading` is the command by which the guide's script reads it.
fn move_in(reading: &str, init: &str, save: &str) -> Result<()> {
    let (program, how) = reading.split_once(' ').expect("it has two words");
    if !can_mount_with(program) {
        return Ok(());
    }
    let scene @ Scene { cluster, host, home } = &Scene::new()?;
    let admin = cluster.admin();
    for file in 0..400 {
        write(&home.join(format!("ann/{}/{file}", file % 20)), &noise(file, 100))?;
    }
    write(&home.join("large"), &noise(1000, LARGE_BYTES))?;
    fs::set_permissions(home.join("large"), fs::Permissions::from_mode(0o640))?;
    symlink("ann", home.join("link"))?;
    if how != "mount" {
        fs::set_permissions(home.join("ann/0"), fs::Permissions::from_mode(0o1777))?;
        fs::hard_link(home.join("ann/0/0"), home.join("second name"))?;
    }
    scene.shell(host, &format!("{init} >&2"))?;
    let mut expected = Vec::new();
    for (night, date) in DATES.into_iter().enumerate() {
        // An edit that keeps the size and the mtime, and a new name that shifts the inode numbers of a mount.
        write(&home.join("edited"), &noise(2000 + night as u64, 100))?;
        fs::File::open(home.join("edited"))?.set_modified(std::time::UNIX_EPOCH)?;
        write(&home.join(format!("added-{night}")), b"new")?;
        if night == 4 {
            fs::remove_file(home.join("large"))?;
        }
        scene.shell(host, &format!("{} >&2", save.replace("DATE", &date[..19])))?;
        expected.push(Manifest::of(home)?);
    }
    write(&home.join("tonight"), b"tonight")?;
    let tonight = scene.back_up(&[])?["snapshot"].clone();
    expected.push(Manifest::of(home)?);
    let health = || anyhow::Ok((admin.json(&["host", "list"])?, host.json(&["job", "list"])?));
    let before = health()?;

    // The temporary folder above the files has a sticky bit.
    let script = &block_with(reading).replace("accept_loss=no", "accept_loss=yes");
    assert!(scene.shell(host, script).is_err(), "the host may not import yet");
    scene.follow(admin, "--imports allow")?;
    let imports = scene.shell(host, script)?;
    assert!(scene.shell(host, script)?.is_empty(), "a second run has nothing to do");
    scene.follow(admin, "--imports deny")?;
    assert_eq!(health()?, before);
    scene.follow(admin, "--imports allow")?;
    let of_other_job = script.replace("--job home", "--job other");
    let others = scene.shell(host, &of_other_job)?;
    assert_eq!(others.len(), DATES.len());
    others
        .iter()
        .try_for_each(|other| admin.json(&["forget", other["snapshot"].as_str().unwrap()]).map(drop))?;
    scene.follow(admin, "--imports deny")?;
    // Unpacked files have new stamps each time, and so new listings.
    let most_new_bytes = if how == "mount" { 5000 } else { 60_000 };
    for (night, import) in imports.iter().enumerate().skip(1) {
        eprintln!("{program}: read {}, uploaded {}", import["bytes_read"], import["uploaded"]);
        assert!(
            import["bytes_read"].as_u64() > Some(40_000 + if night < 4 { LARGE_BYTES as u64 } else { 0 })
                && import["bytes_new"].as_u64() < Some(most_new_bytes),
            "{import}"
        );
    }

    let listed = host.json(&["snapshots"])?;
    let ids = field(&listed, "id");
    assert_eq!((&field(&listed, "time")[..5], &ids[5..]), (&DATES.map(Value::from)[..], &[tonight][..]));
    assert_eq!(field(&listed, "incomplete"), [false; 6]);
    let compare = |at: usize| expected[at].expect_same(&host.restored(ids[at].as_str().unwrap(), home)?);
    (0..6).try_for_each(compare)?;
    host.expect_restores("latest", home)?;

    admin.json(&["forget", "--keep-daily", "2", "--keep-monthly", "4"])?;
    admin.json(&["gc", "--grace", "0s"])?;
    // The last night of March has lost the large file, so the night before stays too.
    assert_eq!(field(&host.json(&["snapshots"])?, "id"), ids[1..]);
    (1..6).try_for_each(compare)
}

#[test]
fn a_restic_repository_moves_in() -> Result<()> {
    move_in("restic restore", "restic init", RESTIC_SAVE)
}

#[test]
fn a_restic_repository_moves_in_without_room_for_a_snapshot() -> Result<()> {
    move_in("restic mount", "restic init", RESTIC_SAVE)
}

#[test]
fn an_import_from_restics_mount_stops_at_what_that_hides() -> Result<()> {
    if !can_mount_with("restic") {
        return Ok(());
    }
    let scene @ Scene { cluster, host, home } = &Scene::new()?;
    scene.follow(cluster.admin(), "--imports allow")?;
    write(&home.join("first name"), b"mail")?;
    fs::hard_link(home.join("first name"), home.join("second name"))?;
    write(&home.join("spool/plain"), b"mail")?;
    fs::set_permissions(home.join("spool"), fs::Permissions::from_mode(0o1777))?;
    scene.shell(host, "restic init >&2; restic backup /home >&2")?;
    let said = format!("{:#}", scene.follow(host, "restic mount").unwrap_err());
    let is_named = ["second name", "spool", "plain"].map(|name| said.contains(name));
    assert_eq!(is_named, [true, true, false], "{said}");
    assert_eq!(host.json(&["snapshots"])?, json!([]));
    let accepting = block_with("restic mount").replace("accept_loss=no", "accept_loss=yes");
    assert_eq!(scene.shell(host, &accepting)?.len(), 1);
    Ok(())
}

#[test]
fn a_borg_repository_moves_in() -> Result<()> {
    move_in("borg extract", "borg init -e none", BORG_SAVE)
}

#[test]
fn a_borg_repository_moves_in_without_room_for_an_archive() -> Result<()> {
    move_in("borg mount", "borg init -e none", BORG_SAVE)
}

const WAYS: [(&str, &str); 4] = [
    ("restic restore", "restic init; restic backup /home"),
    ("restic mount", "restic init; restic backup /home"),
    ("borg extract", "borg init -e none; borg create ::night /home"),
    ("borg mount", "borg init -e none; borg create ::night /home"),
];

#[test]
fn an_import_keeps_acls_or_stops() -> Result<()> {
    if !can_mount_with("restic") || !can_mount_with("borg") {
        return Ok(());
    }
    for (reading, save) in WAYS {
        let scene @ Scene { cluster, host, home } = &Scene::new()?;
        scene.follow(cluster.admin(), "--imports allow")?;
        write(&home.join("config"), b"password")?;
        write(&home.join("plain"), b"text")?;
        scene
            .shell(host, &format!("chmod 600 /home/config; setfacl -m u:33:r /home/config; ({save}) >&2"))?;
        scene.shell(host, "mkdir /var/lib/cairn-import; setfacl -dm u:34:r /var/lib/cairn-import")?;
        let imported = host_script(scene, &block_with(reading));
        if reading == "borg mount" {
            assert!(format!("{:#}", imported.unwrap_err()).contains("night has ACLs"));
            assert_eq!(host.json(&["snapshots"])?, json!([]));
            continue;
        }
        imported?;
        let (restored, _) = host.restore("latest", home, &cluster.path("out"))?;
        let acls = |folder| {
            anyhow::Ok(
                Process::run(Command::new("getfacl").args(["-n", "config", "plain"]).current_dir(folder))?
                    .ok()?
                    .stdout,
            )
        };
        assert_eq!(acls(&restored)?, acls(home)?, "{reading}");
    }
    Ok(())
}

/// The temporary folder above the files has a sticky bit.
fn host_script(scene: &Scene, script: &str) -> Result<Vec<Value>> {
    scene.shell(&scene.host, &script.replace("accept_loss=no", "accept_loss=yes"))
}

#[test]
fn an_import_takes_no_other_machines_snapshots() -> Result<()> {
    if !can_mount_with("restic") || !can_mount_with("borg") || !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    for (reading, save) in WAYS {
        let scene @ Scene { cluster, host, home } = &Scene::new()?;
        scene.follow(cluster.admin(), "--imports allow")?;
        let (init, save) = save.split_once(';').expect("it has two commands");
        write(&home.join("orders"), b"of this machine")?;
        scene.shell(host, &format!("({init}; {save}) >&2"))?;
        write(&home.join("orders"), b"of the sibling")?;
        let save = save.replace("::night", "::siblings");
        scene.shell(host, &format!("unshare --uts sh -c 'hostname the-sibling; {save}' >&2"))?;
        let orders = |script: &str| {
            let dump = |import: Value| {
                let (id, file) = (import["snapshot"].as_str().expect("it is an id"), home.join("orders"));
                Ok(host.run(&["dump", id, text(&file)])?.ok()?.stdout)
            };
            host_script(scene, script)?.into_iter().map(dump).collect::<Result<Vec<_>>>()
        };
        let script = block_with(reading);
        assert_eq!(orders(&script)?, ["of this machine"], "{reading}");
        let elsewhere = script.replace("--job home", "--job home --machine sibling");
        for unnamed in [elsewhere.clone(), format!("export CAIRN_MACHINE=sibling\n{script}")] {
            assert!(format!("{:#}", orders(&unnamed).unwrap_err()).contains("old_host: set it"), "{reading}");
        }
        assert!(orders(&elsewhere.replace("old_host=\n", "old_host=the\n")).is_err(), "{reading}");
        assert_eq!(orders(&elsewhere.replace("old_host=\n", "old_host=the-sibling\n"))?, ["of the sibling"]);
    }
    Ok(())
}

#[test]
fn an_import_from_borg_takes_no_namesakes_archives() -> Result<()> {
    if !can_mount_with("borg") || !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    for reading in ["borg extract", "borg mount"] {
        let scene @ Scene { cluster, host, home } = &Scene::new()?;
        scene.follow(cluster.admin(), "--imports allow")?;
        scene.shell(
            host,
            "borg init -e none >&2; echo 127.0.0.1 localhost www.one.test www.two.test >names",
        )?;
        for name in ["www.one.test", "www.two.test"] {
            write(&home.join("orders"), name.as_bytes())?;
            let save =
                format!("mount --bind names /etc/hosts; hostname {name}; borg create ::{name}-1 /home");
            scene.shell(host, &format!("unshare --uts --mount sh -ec '{save}' >&2"))?;
        }
        let script = block_with(reading).replace("old_host=\n", "old_host=www.one.test\n");
        let said = format!("{:#}", scene.shell(host, &script.replace("names='*'", "names=")).unwrap_err());
        assert!(said.contains("names: borg knows this host only as www,"), "{said}");
        assert_eq!(scene.shell(host, &script.replace("names='*'", "names='www.one.test-*'"))?.len(), 1);
        assert_eq!(host.run(&["dump", "latest", text(&home.join("orders"))])?.ok()?.stdout, "www.one.test");
    }
    Ok(())
}

#[test]
fn unpacking_writes_through_no_symlink() -> Result<()> {
    if !can_mount_with("restic") || !can_mount_with("borg") {
        return Ok(());
    }
    for (reading, save) in [WAYS[0], WAYS[2]] {
        let scene @ Scene { cluster, host, home } = &Scene::new()?;
        scene.follow(cluster.admin(), "--imports allow")?;
        let (live, link) = (cluster.path("data/uploads/orders"), home.join("two\nlines"));
        write(&live, b"of 2024")?;
        write(&home.join("config"), b"text")?;
        symlink(cluster.path("data"), &link)?;
        scene.shell(host, &format!("({save} /home/'two\nlines/uploads') >&2"))?;
        write(&live, b"of today")?;
        let mut imported = scene.follow(host, reading);
        if reading == "borg extract" {
            assert_eq!(fs::read_to_string(&live)?, "of today");
            assert!(format!("{:#}", imported.unwrap_err()).contains("The archive has both the symlink"));
            let omit = format!("omit=(--exclude 'pf:{}')", &text(&link)[1..]);
            imported = scene.shell(host, &block_with(reading).replace("omit=()", &omit));
        }
        imported?;
        assert_eq!(fs::read_to_string(&live)?, "of today");
        assert_eq!(
            host.run(&["dump", "latest", text(&link.join("uploads/orders"))])?.ok()?.stdout,
            "of 2024"
        );
    }
    Ok(())
}

#[test]
fn a_rotten_borg_archive_is_imported_as_the_reference_says() -> Result<()> {
    if !can_mount_with("borg") {
        return Ok(());
    }
    let scene @ Scene { cluster, host, home } = &Scene::new()?;
    scene.follow(cluster.admin(), "--imports allow")?;
    write(&home.join("large"), &noise(1, LARGE_BYTES))?;
    write(&home.join("sound"), b"sound")?;
    let rot = "printf rot | dd bs=1 seek=1000000 conv=notrunc of=$(ls -S BORG_REPO/data/*/* | head -1)";
    scene.shell(host, &format!("borg init -e none >&2; borg create ::night /home; {rot}"))?;
    let script = block_with("borg extract");
    assert!(scene.shell(host, &script).is_err());
    assert_eq!(host.json(&["snapshots"])?, json!([]));
    let repair = "BORG_CHECK_I_KNOW_WHAT_I_AM_DOING=YES borg check --repair >said 2>&1 || true; grep -q home/large said";
    scene.shell(host, repair)?;
    assert!(scene.shell(host, &script).is_err(), "the file now has zeros");
    scene.shell(host, &script.replace("borg extract", "borg extract --exclude '*/large'"))?;
    assert_eq!(host.run(&["dump", "latest", text(&home.join("sound"))])?.ok()?.stdout, "sound");
    Ok(())
}

#[test]
fn an_import_does_not_vouch_for_a_link_that_this_machine_has_today() -> Result<()> {
    let scene @ Scene { cluster, host, home } = &Scene::new()?;
    scene.follow(cluster.admin(), "--imports allow")?;
    let (old, top, shared) = (cluster.path("old"), cluster.path(""), cluster.path("shared/orders"));
    write(&old.join(home.strip_prefix("/")?).join("orders"), b"of 2024")?;
    write(&shared, b"only copy")?;
    symlink("shared", home)?;
    scene.back_up(&["--time", DATES[0], "--read-from", &format!("/={}", text(&old))])?;
    let restore = host.run(&["restore", "latest", text(&top), "--strip-prefix", text(&top)])?;
    assert_eq!(fs::read_to_string(&shared)?, "only copy");
    assert_ne!(restore.code, Some(0), "{restore:?}");

    // This one records the link, as every import of 0.7.0 did.
    scene.back_up(&["--time", DATES[1]])?;
    write(&shared, b"newer")?;
    host.run(&["restore", "latest", text(&top), "--strip-prefix", text(&top)])?;
    assert_eq!(fs::read_to_string(shared)?, "newer");
    Ok(())
}

#[test]
fn an_import_shares_no_small_file() -> Result<()> {
    let scene @ Scene { cluster, host, .. } = &Scene::new()?;
    let (other, old) = (cluster.host("web2")?, cluster.path("old"));
    scene.follow(cluster.admin(), "--imports allow")?;
    // The archive has `ann/site`, and all of `bob`. `ann` was made up when it was unpacked, and any ACL may be lost.
    let files = [("ann", noise(1, 20_000)), ("bob", noise(2, 20_000))];
    for (user, bytes) in &files {
        write(&old.join(user).join("site/config"), bytes)?;
    }
    scene.shell(host, "chmod -R a+rX old; touch -d 2020-01-01 old/*/site old/bob")?;
    let read_from = format!("/={}", text(&old));
    host.json(&["backup", "/ann/site", "/bob", "--time", DATES[0], "--read-from", &read_from])?;
    let is_known = files.map(|(user, bytes)| {
        write(&old.join("guess").join(user), &bytes).unwrap();
        scene.shell(host, "chmod -R a+rX old").unwrap();
        let report = other.json(&["backup", &format!("/guess/{user}"), "--read-from", &read_from]).unwrap();
        report["bytes_new"].as_u64().unwrap() < 20_000
    });
    assert_eq!(is_known, [false, false]);
    Ok(())
}

#[test]
fn an_import_needs_leave_and_a_past_date_and_changes_nothing_for_the_job() -> Result<()> {
    let scene @ Scene { cluster, host, home } = &Scene::new()?;
    let admin = cluster.admin();
    let refuses = |date: &str, why: &str| {
        let error = scene.back_up(&["--time", date]).unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
    };
    write(&home.join("large"), &noise(1, LARGE_BYTES))?;
    refuses(DATES[0], "cairn host set web1 --imports allow");
    assert!(host.json(&["host", "set", "web1", "--imports", "allow"]).is_err());
    scene.follow(admin, "--imports allow")?;
    let trusting = scene.back_up(&["--time", DATES[0], "--trust-timestamps", text(home)]).unwrap_err();
    assert!(trusting.to_string().contains("cannot be used with"), "{trusting}");
    refuses("2999-01-01", "in the future");
    refuses("1969-01-01", "before 1970");
    refuses("2024-02-30", "write a date such as");

    // Imports come in any order, and a backup that is far smaller than they are has lost nothing.
    let [second, first] = [DATES[1], DATES[0]].map(|date| scene.back_up(&["--time", date]).unwrap());
    host.json(&["job", "list"])?;
    let hosts = admin.json(&["host", "list"])?;
    assert_eq!((&hosts[0]["last_success"], &hosts[0]["last_failure"]), (&Value::Null, &Value::Null));
    fs::rename(home.join("large"), cluster.path("large"))?;
    write(&home.join("small"), b"small")?;
    let backup = scene.back_up(&[])?;
    assert_eq!(backup["emptied"], json!([]));

    // One that is newer than the backup doesn't expire it, nor hide that the next backup has lost its data.
    let newer = scene.back_up(&["--time", &jiff::Timestamp::now().to_string()])?;
    let ids = [&first, &second, &backup, &newer].map(|report| report["snapshot"].clone());
    assert_eq!(field(&host.json(&["snapshots"])?, "id"), ids);
    admin.json(&["policy", "set", "--lock", "1h"])?;
    admin.json(&["forget", "--keep-last", "1"])?;
    // Nor does it take the place of an import that is far larger.
    assert_eq!(field(&host.json(&["snapshots"])?, "id"), ids[1..]);
    fs::remove_file(home.join("small"))?;
    assert_eq!(scene.back_up(&[])?["emptied"], json!([home]));

    // However old its date, the lock has only just begun.
    admin.json(&["gc", "--grace", "0s"])?;
    admin.json(&["undelete", ids[0].as_str().unwrap()])?;
    assert_eq!(host.json(&["snapshots"])?[0]["id"], ids[0]);
    Ok(())
}

#[test]
fn imports_and_the_leave_to_make_them_survive_a_recovery() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, host, home) = (cluster.admin().clone(), cluster.host("web1")?, cluster.path("home"));
    write(&home.join("file"), b"text")?;
    admin.json(&["host", "set", "web1", "--imports", "allow"])?;
    let import = |date| anyhow::Ok(host.json(&["backup", text(&home), "--time", date])?["snapshot"].clone());
    let (backup, second) = (host.snapshot(&home)?, import(DATES[1])?);
    // The node that survives must not be the one that lags.
    let leader = cluster.leader()?;
    lose_ledger(&mut cluster, (0..3).filter(|&node| node != leader))?;
    await_plan(&admin, 0)?;
    admin.run(&["recover", "--yes"])?.ok()?;
    let first = import(DATES[0])?;
    assert_eq!(field(&host.json(&["snapshots"])?, "id"), [first, second, backup.into()]);
    Ok(())
}

#[test]
fn scheduled_expiry_waits_for_its_hours() -> Result<()> {
    let scene @ Scene { cluster, host, home } = &Scene::new()?;
    let admin = cluster.admin();
    assert_eq!(scene.follow(admin, "--collect-at")?[0]["collect_at"], "20:00-23:00");
    let set_hours = |from_now: i64| {
        let start = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(from_now);
        let start = start.in_tz("Asia/Tokyo")?.strftime("%H:%M").to_string();
        admin.json(&["policy", "set", "--time-zone", "Asia/Tokyo", "--collect-at", &start])
    };
    // By UTC's clock, these hours would be now.
    set_hours(-10)?;
    admin.json(&["policy", "set", "--keep-last", "1", "--collect-every", "1s", "--daily-floor", "0"])?;
    write(&home.join("file"), b"text")?;
    scene.back_up(&[])?;
    scene.back_up(&[])?;
    let count = || anyhow::Ok(field(&host.json(&["snapshots"])?, "id").len());
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(count()?, 2);
    set_hours(-1)?;
    wait_for("expiry", || Ok((count()? == 1).then_some(())))
}
