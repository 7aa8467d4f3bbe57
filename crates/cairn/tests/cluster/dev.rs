//! `cairn dev`, as scripts rely on it.

use std::{fs, path::Path};

use anyhow::Result;
use cairn_lab::harness::{Client, Process, Signal, signal, wait_for};
use serde_json::Value;

use crate::{mistakes::expect_failure, text};

#[test]
fn sigterm_stops_even_a_frozen_node_and_the_cluster_reopens_as_it_was() -> Result<()> {
    let root = tempfile::tempdir()?;
    let (dir, list) = (root.path().join("cluster"), root.path().join("cluster/nodes.json"));
    let admin = Client::new(env!("CARGO_BIN_EXE_cairn").as_ref(), &dir.join("admin.toml"), root.path());
    let start = |options: &[&str]| -> Result<(Process, Vec<Value>)> {
        let _ = fs::remove_file(&list);
        let dev =
            Process::start(admin.command(&["dev", "--dir", "cluster"]).args(options).current_dir(&root))?;
        let nodes = wait_for("nodes.json", || Ok(fs::read(&list).ok()))?;
        Ok((dev, serde_json::from_slice(&nodes)?))
    };
    let pid = |node: &Value| node["pid"].as_u64().expect("each node has a process id") as u32;
    let shape = || {
        admin
            .json(&["status"])
            .map(|status| [&status["code"], &status["nodes"][2]["address"]].map(Value::clone))
    };

    let (dev, nodes) = start(&["--nodes", "3", "--code", "2+1"])?;
    assert_eq!(admin.json(&["status"])?["healthy"], true);
    assert_eq!(nodes[2]["dir"], text(&dir.canonicalize()?.join("node3")));
    let before = shape()?;
    expect_failure(admin.run(&["dev", "--dir", text(&dir)])?, &["is running in"]);
    signal(pid(&nodes[0]), Signal::STOP);
    dev.signal(Signal::TERM);
    assert!(dev.wait()?.ok()?.stdout.starts_with("ready"));
    assert!(!nodes.iter().any(|node| Path::new("/proc").join(pid(node).to_string()).exists()));

    let (_dev, nodes) = start(&[])?;
    assert_eq!((nodes.len(), shape()?), (3, before));
    Ok(())
}
