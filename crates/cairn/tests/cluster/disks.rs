//! Nodes with many disks, here as folders.

use std::{fs, path::PathBuf};

use anyhow::Result;
use cairn_lab::harness::{Client, ClusterSpec, LocalCluster, Process, wait_for};
use serde_json::Value;

use crate::{client_crashes::source, mistakes::expect_failure, text};

/// Waits until the cluster is healthy with the first node's disks in these states, and gives the MiB that each holds.
fn until_disks_are(cluster: &LocalCluster, states: [&str; 3]) -> Result<[u64; 3]> {
    let field = |status: &Value, name| [0, 1, 2].map(|disk| status["nodes"][0]["disks"][disk][name].clone());
    let status = cluster.admin().wait_for_status(&format!("the disks are {states:?}"), |status| {
        status["healthy"] == true && field(status, "state") == states
    })?;
    Ok(field(&status, "used_bytes").map(|bytes| bytes.as_u64().unwrap_or(0) >> 20))
}

#[test]
fn a_running_node_gains_loses_and_replaces_disks() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (host, early) = (cluster.host("host")?, source(&cluster, 0, 2)?);
    let first = host.snapshot(&early)?;
    let (file, disks) = (cluster.node_dir(0).join("node.toml"), ["a", "b"].map(|name| cluster.path(name)));
    disks.iter().try_for_each(fs::create_dir)?;
    fs::write(&file, format!("disks = {disks:?}\n{}", fs::read_to_string(&file)?))?;
    assert_eq!(until_disks_are(&cluster, ["up"; 3])?, [2, 0, 0]);
    let late = source(&cluster, 1, 20)?;
    let second = host.snapshot(&late)?;

    fs::rename(&disks[0], cluster.path("gone"))?;
    until_disks_are(&cluster, ["up", "failed", "up"])?;
    cluster.admin().wait_for_status("the other disk has it all", |status| {
        status["nodes"][0]["disks"][2]["used_bytes"].as_u64() >= Some(20 << 20)
    })?;
    let shown = cluster.admin().run(&["status"])?.ok()?.stdout;
    assert!(
        shown.lines().any(|line| line.starts_with("FAILED") && line.contains(text(&disks[0]))),
        "{shown}"
    );
    assert!(!disks[0].exists());
    fs::create_dir(&disks[0])?;
    assert_eq!(until_disks_are(&cluster, ["up"; 3])?, [2, 0, 20]);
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
