//! Nodes with many disks, here as folders.

use std::{fs, path::PathBuf};

use anyhow::Result;
use cairn_lab::harness::{Client, ClusterSpec, LocalCluster, Process, wait_for};
use serde_json::Value;

use crate::{client_crashes::source, mistakes::expect_failure, text};

/// Each disk of the first node, as its state and whether it holds anything.
fn until_disks_are(cluster: &LocalCluster, expected: &[(&str, bool)]) -> Result<Value> {
    cluster.admin().wait_for_status(&format!("the disks are {expected:?}"), |status| {
        let disks = status["nodes"][0]["disks"].as_array().into_iter().flatten();
        let shown = disks.map(|disk| (disk["state"].as_str().unwrap_or_default(), disk["used_bytes"] != 0));
        status["healthy"] == true && shown.eq(expected.iter().copied())
    })
}

#[test]
fn a_running_node_gains_loses_and_replaces_disks() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (host, early) = (cluster.host("host")?, source(&cluster, 0, 2)?);
    let first = host.snapshot(&early)?;
    let (file, disks) = (cluster.node_dir(0).join("node.toml"), ["a", "b"].map(|name| cluster.path(name)));
    disks.iter().try_for_each(fs::create_dir)?;
    fs::write(&file, format!("disks = {disks:?}\n{}", fs::read_to_string(&file)?))?;
    until_disks_are(&cluster, &[("up", true), ("up", false), ("up", false)])?;
    let late = source(&cluster, 1, 20)?;
    let second = host.snapshot(&late)?;
    until_disks_are(&cluster, &[("up", true); 3])?;

    fs::rename(&disks[0], cluster.path("gone"))?;
    let status = until_disks_are(&cluster, &[("up", true), ("failed", false), ("up", true)])?;
    assert_eq!(status["nodes"][0]["disks"][1]["path"], text(&disks[0]));
    assert!(cluster.admin().run(&["status"])?.ok()?.stdout.contains("FAILED"));
    assert!(!disks[0].exists());
    fs::create_dir(&disks[0])?;
    until_disks_are(&cluster, &[("up", true), ("up", false), ("up", true)])?;
    assert_eq!(cluster.admin().json(&["check", "--read-data"])?["degraded_packs"], 0);
    host.expect_restores(&first, &early)?;
    host.expect_restores(&second, &late)
}

#[test]
fn dev_deals_its_disks_in_turn_and_refuses_those_of_another_cluster() -> Result<()> {
    let root = tempfile::tempdir()?;
    let path = |name: &str| root.path().canonicalize().map(|root| root.join(name));
    let admin = Client::new(env!("CARGO_BIN_EXE_cairn").as_ref(), &path("one/admin.toml")?, root.path());
    let dev = |dir| {
        let mut command = admin.command(&["dev", "--nodes", "2", "--dir", dir, "--disks", "a,b,c"]);
        Process::start(command.current_dir(&root))
    };
    expect_failure(dev("one")?.wait()?, &["--disks", "No such file"]);
    ["a", "b", "c"].into_iter().try_for_each(|name| fs::create_dir(path(name)?))?;
    let _running = dev("one")?;
    wait_for("nodes.json", || Ok(fs::read(path("one/nodes.json")?).ok()))?;
    let status = admin.json(&["status"])?;
    let dealt = |node: usize| -> Vec<PathBuf> {
        let disks = status["nodes"][node]["disks"].as_array().into_iter().flatten();
        disks.filter_map(|disk| disk["path"].as_str()).map(PathBuf::from).collect()
    };
    assert_eq!([dealt(0), dealt(1)], [vec![path("a")?, path("c")?], vec![path("b")?]]);
    expect_failure(dev("two")?.wait()?, &["belongs to another cluster"]);
    Ok(())
}
