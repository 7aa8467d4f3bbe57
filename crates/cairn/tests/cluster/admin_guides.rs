//! The manual's guides to running a cluster, run as they are printed.

use std::{fs, path::Path};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, Process, wait_for},
};
use serde_json::Value;

use crate::{
    manual::{Page, shell},
    operations::free_address,
    recovery::await_plan,
    text,
};

/// The guides assume the admin's credential. Of their commands under `sudo`, only Cairn's own are run.
const PRELUDE: &str = r#"export CAIRN_CONFIG=admin.toml
sudo() { if [ "$1" = -u ]; then shift 2; fi; if [ "$1" = cairn ]; then "$@"; fi; }
"#;
const EXAMPLE_ID: &str = "3f9c0a1b22d4e5f6";

/// Runs a page's commands in the folder `desk`, and returns what they printed.
fn follow(page: &Page, desk: &Path) -> Result<String> {
    Ok(Process::run(&mut shell(&format!("{PRELUDE}{}", page.script()), desk))?.ok()?.stdout)
}

fn client(desk: &Path, credential: &str) -> Client {
    Client::new(env!("CARGO_BIN_EXE_cairn").as_ref(), &desk.join(credential), desk)
}

fn start_node(admin: &Client, folder: &Path) -> Result<Process> {
    Process::start(admin.command(&["node", "--dir"]).arg(folder))
}

fn wait_for_nodes(admin: &Client, count: usize) -> Result<Value> {
    admin.wait_for_status(&format!("a healthy cluster of {count} nodes"), |status| {
        let states = status["nodes"].as_array().into_iter().flatten().map(|node| &node["state"]);
        status["healthy"] == true && states.eq(&vec!["up"; count])
    })
}

#[test]
fn a_cluster_is_deployed_upgraded_and_resized_as_the_guides_say() -> Result<()> {
    let desk = tempfile::tempdir()?;
    let (desk, deploy) = (desk.path(), Page::read("docs/deploy.md"));
    let admin = client(desk, "admin.toml");
    let create = deploy.section("## 1. Create the cluster");
    follow(&create.replace("backup1.example.net:7440", &free_address()?), desk)?;
    fs::create_dir(desk.join("machine1"))?;
    let copy = deploy.section("## 2. Start the first node").replace("scp", "cp");
    follow(&copy.replace("root@backup1.example.net:/var/lib/cairn", "machine1"), desk)?;
    let mut nodes = vec![start_node(&admin, &desk.join("machine1"))?];
    admin.wait_for_status("a leader", |_| true)?;
    let mut add_node = |number: usize, rack: usize| -> Result<()> {
        let step = deploy.section("## 3. Add the other nodes").replace("rack1", &format!("rack{rack}"));
        let step = step.replace("backup2.example.net:7440", &free_address()?);
        let (name, machine) = (format!("backup{number}"), desk.join(format!("machine{number}")));
        follow(&step.replace("backup2", &name).replace("/var/lib/cairn", text(&machine)), desk)?;
        nodes.push(start_node(&admin, &machine)?);
        Ok(())
    };
    (2..=6).try_for_each(|number| add_node(number, number.div_ceil(2)))?;
    wait_for_nodes(&admin, 6)?;
    let check = deploy.section("## 4. Check the result");
    wait_for("the status that the guide shows", || {
        Ok(follow(&check, desk)?.starts_with(check.block_with("Redundancy")).then_some(()))
    })?;

    let (web, files) = (admin.add_host("web1")?, desk.join("files"));
    write(&files.join("data"), &noise(1, 1 << 20))?;
    let snapshot = web.snapshot(&files)?;
    let upgrade = Page::read("docs/upgrade.md");
    assert!(follow(&upgrade, desk)?.contains(upgrade.block_with("clients")));

    add_node(7, 3)?;
    wait_for_nodes(&admin, 7)?;
    let growth = Page::read("docs/growth.md");
    follow(&growth.section("## Removing a node"), desk)?;
    wait_for_nodes(&admin, 6)?;
    follow(&growth.section("## Changing the erasure code"), desk)?;
    assert_eq!(admin.json(&["status"])?["code"], "3+2");
    web.expect_restores(&snapshot, &files)
}

#[test]
fn hosts_and_their_snapshots_are_managed_as_the_guides_say() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, desk, files) = (cluster.admin(), &cluster.path("desk"), cluster.path("files"));
    write(&desk.join("hosts.txt"), b"db1\nweb2\n")?;
    write(&files.join("data"), &noise(1, 100_000))?;
    fs::copy(&admin.config, desk.join("admin.toml"))?;
    follow(&Page::read("docs/enrol.md"), desk)?;
    assert_eq!(client(desk, "web1.toml").run(&["snapshots"])?.code, Some(1), "the guide revokes it");

    let snapshot = admin.add_host("web1")?.snapshot(&files)?;
    client(desk, "credentials/db1.toml").run(&["backup", "--job", "dumps", text(&files)])?.ok()?;
    let retention = Page::read("docs/retention.md");
    admin.run(&["policy", "set", "--max-backups", "0"])?.ok()?;
    assert!(follow(&retention, desk)?.contains(retention.block_with("grace")));
    for page in ["docs/collection.md", "docs/protect.md"] {
        assert!(follow(&Page::read(page).replace(EXAMPLE_ID, &snapshot), desk)?.contains(&snapshot));
    }
    assert!(follow(&Page::read("docs/quotas.md"), desk)?.contains("465.7 GiB"));
    follow(&Page::read("docs/troubleshooting/full-store.md"), desk)?;
    follow(&Page::read("docs/remove-host.md"), desk)?;
    client(desk, "web1-new.toml").expect_restores(&snapshot, &files)
}

#[test]
fn a_lost_ledger_and_a_lost_cluster_are_rebuilt_as_the_guides_say() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (desk, files, offsite) = (&cluster.path("desk"), cluster.path("files"), cluster.path("offsite"));
    let (file, content) = (files.join("data"), noise(1, 100_000));
    write(&file, &content)?;
    let snapshot = cluster.host("web1")?.snapshot(&files)?;
    [desk, &offsite].into_iter().try_for_each(fs::create_dir)?;
    fs::copy(&cluster.admin().config, desk.join("admin.toml"))?;

    cluster.kill(0)?;
    fs::remove_dir_all(cluster.node_dir(0).join("data/ledger"))?;
    cluster.restart(0)?;
    await_plan(cluster.admin(), 0)?;
    let recovery = Page::read("docs/troubleshooting/lost-ledger.md").section("## Rebuilding the ledger");
    assert!(follow(&recovery, desk)?.contains("no problems found\nRecovered."));

    let with_mirror =
        |page| Page::read(page).replace("s3://offsite/cairn", &format!("file://{}", text(&offsite)));
    let follow_and_restore = |page: &Page| -> Result<()> {
        follow(page, desk)?;
        assert!(fs::read(desk.join("restored").join(file.strip_prefix("/")?))? == content);
        Ok(fs::remove_dir_all(desk.join("restored"))?)
    };
    follow_and_restore(&with_mirror("docs/mirror.md"))?;
    cluster.kill_all()?;
    let disaster = with_mirror("docs/troubleshooting/lost-cluster.md");
    follow_and_restore(&disaster.section("## Restoring urgent data"))?;
    let create = disaster.section("## Creating a new cluster").replace("--nodes 6", "--nodes 1");
    follow(&create.replace("backup1.example.net:7440", &free_address()?), desk)?;
    let admin = client(desk, "new-admin.toml");
    let _node = start_node(&admin, &desk.join("backup1"))?;
    admin.wait_for_status("a leader", |_| true)?;
    follow(&disaster.section("## Filling it from the mirror"), desk)?;
    admin.expect_restores(&snapshot, &files)
}
