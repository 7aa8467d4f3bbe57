//! Clusters that released builds wrote. The scripts in `tests/fixtures` make them, and say what each has been through.

use std::{
    collections::BTreeMap,
    fs,
    net::UdpSocket,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use cairn_lab::harness::{Client, ClusterSpec, LocalCluster, Process, wait_for};
use serde::Deserialize;

#[derive(Deserialize)]
struct Expected {
    id: String,
    source: PathBuf,
    /// Each file's SHA-256.
    files: BTreeMap<String, String>,
    whole: bool,
}

impl Expected {
    fn expect_in(&self, folder: &Path) -> Result<()> {
        let sums = Process::run(Command::new("sh").args(["-c", "sha256sum *"]).current_dir(folder))?.ok()?;
        let found = sums.stdout.lines().filter_map(|line| line.split_once("  "));
        assert_eq!(
            found.map(|(sum, name)| (name.into(), sum.into())).collect::<BTreeMap<_, _>>(),
            self.files
        );
        Ok(())
    }
}

struct Released {
    cluster: LocalCluster,
    host: Client,
    expected: BTreeMap<String, Expected>,
    /// The nodes' addresses are part of the fixture, so this keeps two runs of one test apart. It is dropped last.
    _turn: UdpSocket,
}

/// `prepare` gets each node's folder.
fn unpack(name: &str, cluster: &LocalCluster, prepare: impl Fn(&Path) -> Result<()>) -> Result<()> {
    fs::remove_dir_all(cluster.path("cluster"))?;
    let archive = format!("{}/tests/fixtures/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    Process::run(Command::new("tar").args(["-xpf", &archive, "-C"]).arg(cluster.path("")))?.ok()?;
    // A node's disks are named by their whole paths.
    for node in fs::read_dir(cluster.path("cluster"))? {
        let path = node?.path().join("node.toml");
        if let Ok(settings) = fs::read_to_string(&path) {
            fs::write(&path, settings.replace("FIXTURE/", crate::text(&cluster.path(""))))?;
            prepare(&path.with_file_name(""))?;
        }
    }
    Ok(())
}

impl Released {
    fn open(name: &str) -> Result<Self> {
        Self::open_after(name, |_| Ok(()))
    }

    fn open_after(name: &str, prepare: impl Fn(&Path) -> Result<()>) -> Result<Self> {
        let mut cluster = crate::start(ClusterSpec::nodes(1))?;
        cluster.kill_all()?;
        unpack(name, &cluster, prepare)?;
        let first: toml::Table = fs::read_to_string(cluster.path("cluster/node1/node.toml"))?.parse()?;
        let address = first["address"].as_str().unwrap_or_default();
        let _turn = wait_for(address, || Ok(UdpSocket::bind(address).ok()))?;
        cluster.reopen()?;
        let host = Client { config: cluster.path("web.toml"), ..cluster.admin().clone() };
        let expected = serde_json::from_slice(&fs::read(cluster.path("expected.json"))?)?;
        Ok(Self { cluster, host, expected, _turn })
    }

    /// Starts the nodes on the fixture again, and doesn't wait for them to serve.
    fn go_back(&mut self, name: &str, prepare: impl Fn(&Path) -> Result<()>) -> Result<()> {
        self.cluster.kill_all()?;
        unpack(name, &self.cluster, prepare)?;
        (0..self.cluster.node_count()).try_for_each(|node| self.cluster.restart(node))
    }

    /// Returns the exit code, and what it said.
    fn recover(&self) -> Result<(Option<i32>, String)> {
        let (admin, nodes) = (self.cluster.admin(), 0..self.cluster.node_count());
        // The credential names only the first node.
        let mut words = vec!["recover".to_owned()];
        for node in nodes.clone() {
            let settings: toml::Table =
                fs::read_to_string(self.cluster.node_dir(node).join("node.toml"))?.parse()?;
            words.push(format!("--node={}", settings["address"].as_str().unwrap_or_default()));
        }
        let words = Vec::from_iter(words.iter().map(String::as_str));
        wait_for("every node to answer", || {
            let plan = admin.run(&words)?.stdout;
            let answering = plan.lines().find(|line| line.contains("shards are on")).unwrap_or_default();
            Ok(nodes.clone().all(|node| answering.contains(self.cluster.node_name(node))).then_some(()))
        })?;
        let done = admin.run(&[&words[..], &["--yes", "--read-data", "--gone", "all-others"]].concat())?;
        assert!(done.stdout.contains("Recovered."), "{done:?}");
        assert!(admin.json(&["level"])?["client_level"].as_u64() >= Some(6));
        Ok((done.code, done.stderr))
    }

    /// The listing holds exactly the expected ids, and each whole snapshot restores from an empty cache.
    fn expect_restores(&self, added: &[&str]) -> Result<()> {
        let listing = self.host.json(&["snapshots"])?;
        let mut listed: Vec<_> =
            listing.as_array().into_iter().flatten().filter_map(|s| s["id"].as_str()).collect();
        let mut ids: Vec<_> =
            self.expected.values().map(|snapshot| &*snapshot.id).chain(added.iter().copied()).collect();
        listed.sort();
        ids.sort();
        assert_eq!(listed, ids);
        self.expect_files()
    }

    fn expect_files(&self) -> Result<()> {
        for expected in self.expected.values().filter(|snapshot| snapshot.whole) {
            let target = tempfile::tempdir_in(self.cluster.path(""))?;
            expected.expect_in(&self.host.restore(&expected.id, &expected.source, target.path())?.0)?;
        }
        Ok(())
    }

    /// Backs up, forgets the snapshot that is named, collects, and restarts on what this build wrote.
    fn expect_lives_on(&mut self, forgotten: &str) -> Result<()> {
        let (admin, fresh) = (self.cluster.admin().clone(), self.cluster.path("fresh"));
        let old = self.expected.remove(forgotten).expect("the fixture has that snapshot");
        fs::create_dir(&fresh)?;
        fs::write(fresh.join("new"), "written after the upgrade\n".repeat(1000))?;
        let snapshot = self.host.snapshot(&fresh)?;
        admin.run(&["forget", &old.id])?.ok()?;
        admin.run(&["gc", "--grace", "0s"])?.ok()?;
        let members = admin.wait_healthy()?["nodes"].as_array().cloned().unwrap_or_default();
        self.cluster.kill_all()?;
        // A node whose drain has ended is switched off.
        for node in 0..self.cluster.node_count() {
            if !members.iter().any(|member| member["name"] == self.cluster.node_name(node)) {
                fs::remove_dir_all(self.cluster.node_dir(node))?;
            }
        }
        self.cluster.reopen()?;
        admin.run(&["check", "--read-data"])?.ok()?;
        self.host.expect_restores(&snapshot, &fresh)?;
        self.expect_restores(&[&snapshot])
    }
}

#[test]
fn racks_keep_their_data_and_their_loss_and_finish_a_drain_and_a_salvage() -> Result<()> {
    let mut released = Released::open("level1-racks")?;
    released.expect_restores(&[])?;
    let status = released.cluster.admin().wait_for_status("the salvage and the drain", |status| {
        status["unsettled_writers"] == 0 && status["nodes"].as_array().is_some_and(|nodes| nodes.len() == 8)
    })?;
    assert!(status["lost_packs"] != 0 && status["damaged_snapshots"] == 1, "{status}");
    released.expect_lives_on("doomed")
}

#[test]
fn a_recovered_cluster_keeps_its_large_shards_and_shows_its_new_level_and_versions() -> Result<()> {
    let mut released = Released::open("level1-recovered")?;
    released.expect_restores(&[])?;
    let admin = released.cluster.admin().clone();
    admin.wait_for_status("both levels to rise", |status| {
        status["level"] == cairn_core::Level::NEWEST.0
            && status["client_level"] == cairn_core::Level::NEWEST.0
    })?;
    released.expect_lives_on("later")?;
    assert_eq!(admin.json(&["host", "list"])?[0]["version"], env!("CARGO_PKG_VERSION"));
    assert_eq!(admin.wait_healthy()?["nodes"][0]["version"], env!("CARGO_PKG_VERSION"));
    Ok(())
}

#[test]
fn a_halted_ledger_stays_halted_and_is_recovered_with_the_same_ids() -> Result<()> {
    let mut released = Released::open("level1-halted")?;
    assert_eq!(released.cluster.admin().json(&["status"])?["halted"], true);
    let refusal = released.host.run(&["snapshots", "--json"])?.stderr;
    assert!(refusal.contains(r#""code":"needs_recovery""#), "{refusal}");
    // Its ledger doesn't say why it has halted, which may have been for a rollback.
    let recovery = released.cluster.admin().run(&["recover", "--yes"])?;
    assert_eq!(recovery.code, Some(3), "{}", recovery.stderr);
    released.cluster.admin().json(&["hold", "release", "lost-ledger"])?;
    released.expect_restores(&[])?;
    released.expect_lives_on("only")
}

#[test]
fn many_disks_keep_their_patches_amendments_and_private_files_and_finish_a_move() -> Result<()> {
    let mut released = Released::open("level2-moving")?;
    released.expect_restores(&[])?;
    released.cluster.admin().wait_for_status("the salvage, the drain and the new level", |status| {
        status["unsettled_writers"] == 0
            && status["nodes"].as_array().is_some_and(|nodes| nodes.len() == 4)
            && status["client_level"] == cairn_core::Level::NEWEST.0
    })?;
    // The later nights' patches and amendments rest on this one's chunks.
    released.expect_lives_on("night0")
}

#[test]
fn the_trash_the_lock_holds_quotas_and_operators_outlast_the_rise_and_the_mirror_fills_a_cluster()
-> Result<()> {
    expect_guards_outlast_the_rise("level3-guarded", 3)
}

#[test]
fn the_same_holds_for_a_cluster_of_level_4() -> Result<()> {
    expect_guards_outlast_the_rise("level4-dumps", 5)
}

#[test]
fn the_same_holds_for_a_cluster_of_level_5_and_its_erasure_stays() -> Result<()> {
    expect_guards_outlast_the_rise("level5-erased", 6)?;
    let released = Released::open("level5-erased")?;
    let db = Client { config: released.cluster.path("db.toml"), ..released.host.clone() };
    let [kept, erased] = ["kept", "erased"].map(|name| db.run(&["find", name]));
    assert!(kept?.stdout.contains("homes/kept") && !erased?.stdout.contains("homes/erased"));
    Ok(())
}

#[test]
fn the_same_holds_for_a_cluster_of_level_6() -> Result<()> {
    expect_guards_outlast_the_rise("level6-noted", 6)
}

#[test]
fn the_same_holds_for_a_cluster_of_level_7() -> Result<()> {
    expect_guards_outlast_the_rise("level7-noted", 6)
}

#[test]
fn a_store_of_level_6_stays_there_while_it_is_held() -> Result<()> {
    expect_stays_while_held("level6-noted", 6)
}

#[test]
fn a_store_of_level_7_stays_there_while_it_is_held() -> Result<()> {
    expect_stays_while_held("level7-noted", 7)
}

fn expect_stays_while_held(fixture: &str, level: u8) -> Result<()> {
    let hold = |node: &Path| Ok(fs::write(node.join("data/ledger/held-level"), "?")?);
    let mut released = Released::open_after(fixture, hold)?;
    released.expected.remove("trashed");
    let admin = released.cluster.admin().clone();
    admin.run(&["level", "hold"])?.ok()?;
    let added = released.host.snapshot(&released.cluster.path("mirror"))?;
    released.expect_restores(&[&added])?;
    admin.wait_healthy()?;
    // This byte is what makes the release before refuse a disk.
    for node in 0..released.cluster.node_count() {
        assert_eq!(fs::read(released.cluster.node_dir(node).join("data/ledger/identity"))?[4], level);
    }
    admin.run(&["level", "release"])?.ok()?;
    admin.wait_upgraded()
}

/// The fixtures that have lost no data, with their levels.
const WHOLE: [(&str, u8); 7] = [
    ("level1-recovered", 1),
    ("level2-moving", 2),
    ("level3-guarded", 3),
    ("level4-dumps", 4),
    ("level5-erased", 5),
    ("level6-noted", 6),
    ("level7-noted", 7),
];
const NEVER_AT_LEVEL_6: &str = "Nothing shows that this store has run at format level 6";

#[test]
fn a_ledger_of_any_release_that_halts_before_its_migration_is_recovered_at_level_6() -> Result<()> {
    for (name, level) in WHOLE {
        let mut released = Released::open(name)?;
        // The nodes remember a future that their ledger then lacks.
        let (milestone, source) =
            (released.cluster.node_dir(0).join("milestone"), released.cluster.path("expected.json"));
        released.host.snapshot(&source)?;
        let before = fs::read(&milestone)?;
        released.host.snapshot(&source)?;
        let later =
            wait_for("a later milestone", || Ok(Some(fs::read(&milestone)?).filter(|now| *now != before)))?;
        released.go_back(name, |node| Ok(fs::write(node.join("milestone"), &later)?))?;
        let admin = released.cluster.admin().clone();
        admin.wait_for_status("the halt", |status| status["halted"] == true)?;
        assert_eq!(admin.json(&["level"])?["level"], level, "{name}");

        let (code, said) = released.recover()?;
        assert_eq!((code, said.contains(NEVER_AT_LEVEL_6)), (Some(3), level < 6), "{name}: {said}");
        released.expected.remove("trashed");
        released.expect_files()?;
    }
    Ok(())
}

#[test]
fn a_store_that_lost_its_ledger_before_it_ran_at_level_6_is_recovered_with_exit_3() -> Result<()> {
    for (name, level) in WHOLE {
        let mut released = Released::open(name)?;
        released.go_back(name, |node| Ok(fs::remove_dir_all(node.join("data/ledger"))?))?;
        let (code, said) = released.recover()?;
        assert_eq!(
            (code, said.contains(NEVER_AT_LEVEL_6)),
            (Some(if level < 6 { 3 } else { 0 }), level < 6),
            "{name}: {said}"
        );
        released.host = released.cluster.admin().clone();
        released.expected.remove("trashed");
        released.expect_files()?;
    }
    Ok(())
}

#[test]
fn dumps_that_level_4_kept_apart_still_restore_and_expire_nothing() -> Result<()> {
    let mut released = Released::open("level4-dumps")?;
    let admin = released.cluster.admin().clone();
    admin.wait_upgraded()?;
    let db = Client { config: released.cluster.path("db.toml"), ..admin.clone() };
    admin.run(&["forget", "--host", "db", "--keep-last", "1"])?.ok()?;
    let listing = db.json(&["snapshots"])?;
    let ids = listing.as_array().into_iter().flatten().filter_map(|snapshot| snapshot["id"].as_str());
    let dumps = ids.map(|id| Ok(db.run(&["dump", id, "/stdin"])?.ok()?.stdout));
    assert_eq!(dumps.collect::<Result<Vec<_>>>()?, ["all of shop\n", "all of mail\n"]);
    let is_mixed = || anyhow::Ok(db.json(&["job", "show", "dump"])?["mixed"] == true);
    assert!(is_mixed()? && admin.json(&["status"])?["hosts"]["incomplete"] == serde_json::json!(["db"]));
    db.run(&["job", "confirm", "dump"])?.ok()?;
    let verdicts = admin.json(&["forget", "--host", "db", "--keep-last", "1", "--dry-run"])?;
    assert_eq!((is_mixed()?, verdicts["forgotten"].as_array().map(Vec::len)), (false, Some(1)));
    released.expected.remove("trashed");
    released.expect_lives_on("last")
}

#[test]
fn an_old_hold_keeps_level_6_and_an_old_host_keeps_its_key_until_it_is_rotated() -> Result<()> {
    let hold = |node: &Path| Ok(fs::write(node.join("data/ledger/held-level"), "?")?);
    let mut released = Released::open_after("level4-dumps", hold)?;
    let (admin, out) = (released.cluster.admin().clone(), released.cluster.path("again.toml"));
    let write = |action, name| admin.run(&["host", action, name, "--out", crate::text(&out)]);
    let shown = admin.json(&["level"])?;
    assert!(shown["level"] == 6 && shown["client_level"] == 6 && shown["held"] == true, "{shown}");
    admin.run(&["level", "release"])?.ok()?;
    admin.wait_upgraded()?;

    let keys = |file: &Path| anyhow::Ok(fs::read_to_string(file)?.parse::<toml::Table>()?["keys"].clone());
    write("add", "web")?.ok()?;
    assert_eq!(keys(&out)?, keys(&released.host.config)?);
    // The fixture's mirror has moved from where the ledger knows it, so it may not be told.
    let rotated = write("rotate", "web")?;
    assert!(
        rotated.code == Some(0) || rotated.code == Some(3) && rotated.stderr.contains("wasn't told"),
        "{rotated:?}"
    );
    assert_ne!(keys(&out)?["host"]["own"], keys(&released.host.config)?["host"]["own"]);
    released.host.config = out.clone();
    released.expected.remove("trashed");
    released.expect_lives_on("last")
}

/// `mirrored` is how many snapshots the mirror has, the forgotten one included.
fn expect_guards_outlast_the_rise(fixture: &str, mirrored: usize) -> Result<()> {
    let released = Released::open(fixture)?;
    let (admin, path) = (released.cluster.admin().clone(), |name| released.cluster.path(name));
    let (held, trashed) = (&*released.expected["held"].id, &*released.expected["trashed"].id);
    let url = format!("file://{}", crate::text(&path("mirror")));
    for name in ["held", "last"] {
        let (expected, target) = (&released.expected[name], tempfile::tempdir_in(path(""))?);
        admin.run(&["restore", "--mirror", &url, &expected.id, crate::text(target.path())])?.ok()?;
        expected.expect_in(&target.path().join(expected.source.strip_prefix("/")?))?;
    }
    let options = ["--mirror", &url, "--original-is-lost", "--config", crate::text(&admin.config)]
        .map(String::from)
        .into();
    let filled = crate::start(ClusterSpec { options, ..ClusterSpec::nodes(1) })?;
    filled.admin().run(&["mirror", "fill", &url, "--read-data"])?.ok()?;
    assert_eq!(crate::hosts::ids(filled.admin(), &["snapshots"])?.len(), mirrored - 1);
    assert_eq!(crate::hosts::ids(filled.admin(), &["undelete", "--list"])?, [trashed]);

    let is_named = || anyhow::Ok(admin.json(&["level"])?["old_hosts"].to_string().contains(r#""web""#));
    assert_eq!(is_named()?, fixture < "level6");
    // A host says what it runs when it opens a snapshot, or makes one.
    released.host.run(&["ls", held])?.ok()?;
    admin.wait_upgraded()?;
    for admin in [&admin, filled.admin()] {
        assert!(admin.run(&["forget", held])?.stderr.contains("hold case"));
        assert_eq!(admin.json(&["policy"])?["keep_last"], 30);
        assert!(admin.run(&["host", "usage"])?.ok()?.stdout.contains("1.0 GiB"));
    }
    for (name, code) in [("ann.toml", 0), ("bob.toml", 1), ("stolen.toml", 1)] {
        assert_eq!(
            Client { config: path(name), ..admin.clone() }.run(&["snapshots"])?.code,
            Some(code),
            "{name}"
        );
    }
    admin.run(&["gc", "--grace", "0s"])?.ok()?;
    admin.run(&["undelete", trashed])?.ok()?;
    released.expect_restores(&[])?;
    let added = released.host.snapshot(&path("mirror"))?;
    admin.run(&["mirror", "push", &url])?.ok()?;
    admin.run(&["check", "--read-data", "--mirror", &url])?.ok()?;
    admin.run(&["recover", "--anew", "--yes", "--read-data"])?.ok()?;
    released.expect_restores(&[&added])
}
