//! `node.toml` and credentials that are lost or in the way.

use std::{fs, path::Path};

use anyhow::Result;
use cairn_api::nodes::settings::NodeSettings;
use cairn_lab::harness::{ClusterSpec, LocalCluster, Process};

use crate::{
    client_crashes::source,
    manual::{Page, shell},
    recovery::{await_plan, expect_refusal},
    text,
};

/// Kills the node, and leaves only its `data/`. Returns the settings that it had.
fn lose_system_disk(cluster: &LocalCluster, node: usize) -> Result<NodeSettings> {
    cluster.kill(node)?;
    let dir = cluster.node_dir(node);
    let settings = NodeSettings::load(dir)?;
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if !path.ends_with("data") {
            if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
        }
    }
    Ok(settings)
}

fn reissue<'a>(lost: &'a NodeSettings, dir: &'a Path) -> [&'a str; 9] {
    [
        "node",
        "reissue",
        &lost.name,
        "--address",
        &lost.address.0,
        "--dir",
        text(dir),
        "--domain",
        &lost.domain,
    ]
}

fn expect_same(lost: &NodeSettings, dir: &Path) -> Result<()> {
    let facts =
        |it: &NodeSettings| anyhow::Ok((it.spec(), it.id()?, it.identity.founding()?, it.disks.clone()));
    assert_eq!(facts(&NodeSettings::load(dir)?)?, facts(lost)?);
    Ok(())
}

#[test]
fn an_only_node_starts_again_by_the_guide() -> Result<()> {
    let (mut cluster, other) = (crate::start(ClusterSpec::nodes(1))?, crate::start(ClusterSpec::nodes(1))?);
    let (admin, host, files) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 2)?);
    let (snapshot, dir) = (host.snapshot(&files)?, cluster.node_dir(0).to_owned());
    expect_refusal(&admin, &reissue(&NodeSettings::load(&dir)?, &dir), "exists")?;
    let lost = lose_system_disk(&cluster, 0)?;
    expect_refusal(&host, &reissue(&lost, &dir), "only the admin")?;
    expect_refusal(other.admin(), &reissue(&lost, &dir), "another cluster")?;
    expect_refusal(&admin, &reissue(&lost, &cluster.path("")), "has no node's data")?;
    expect_refusal(&admin, &reissue(&lost, &dir)[..7], "add --domain")?;
    let mut misnamed = reissue(&lost, &dir);
    misnamed[2] = "another";
    expect_refusal(&admin, &misnamed, "belong to node node1")?;

    fs::copy(&admin.config, cluster.path("copy.toml"))?;
    let guide = Page::read("docs/troubleshooting/dead-node.md")
        .replace("/dev/shm/admin.toml", text(&cluster.path("copy.toml")))
        .replace("backup1.example.net:7440", &lost.address.0)
        .replace("backup1", &lost.name)
        .replace("rack1", &lost.domain)
        .replace("/var/lib/cairn", text(&dir))
        .replace("chown ", ": ")
        .replace("systemctl ", ": ");
    Process::run(&mut shell(guide.block_with("node reissue"), &cluster.path("")))?.ok()?;
    expect_same(&lost, &dir)?;
    cluster.restart(0)?;
    admin.wait_healthy()?;
    host.expect_restores(&snapshot, &files)
}

#[test]
fn an_only_node_starts_again_from_its_further_disks() -> Result<()> {
    let disks = [tempfile::tempdir()?, tempfile::tempdir()?];
    disks.iter().try_for_each(|disk| fs::write(disk.path().join("cairn-disk"), ""))?;
    let mut paths = disks.each_ref().map(|disk| text(disk.path()));
    paths.sort();
    let options = vec!["--disks".into(), paths.join(",")];
    let mut cluster = crate::start(ClusterSpec { options, ..ClusterSpec::nodes(1) })?;
    let (admin, host, files) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 2)?);
    let (snapshot, dir) = (host.snapshot(&files)?, cluster.node_dir(0).to_owned());
    let lost = lose_system_disk(&cluster, 0)?;
    admin.run(&reissue(&lost, &dir))?.ok()?;
    expect_same(&lost, &dir)?;

    lose_system_disk(&cluster, 0)?;
    fs::remove_dir_all(dir.join("data"))?;
    let from_disks = [&reissue(&lost, &dir)[..], &["--disk", paths[0], "--disk", paths[1]]].concat();
    expect_refusal(&admin, &from_disks, "add --witness or --no-witness, and --alone")?;
    admin.run(&[&from_disks[..], &["--no-witness", "--alone"]].concat())?.ok()?;
    expect_same(&lost, &dir)?;
    cluster.restart(0)?;
    await_plan(&admin, 0)?;
    let recovery = admin.run(&["recover", "--yes", "--anew"])?;
    assert!(matches!(recovery.code, Some(0 | 3)), "{recovery:?}");
    host.expect_restores(&snapshot, &files)
}

#[test]
fn a_node_of_a_filled_cluster_gets_a_certificate_that_its_peers_accept() -> Result<()> {
    let original = crate::start(ClusterSpec::nodes(1))?;
    fs::create_dir(original.path("mirror"))?;
    let url = format!("file://{}", text(&original.path("mirror")));
    original.host("web")?.snapshot(&source(&original, 1, 1)?)?;
    original.admin().json(&["mirror", "push", &url])?;
    let options = ["--mirror", &url, "--rehearsal", "--config", text(&original.admin().config)];
    let mut cluster =
        crate::start(ClusterSpec { options: options.map(String::from).into(), ..ClusterSpec::nodes(3) })?;
    let (admin, dir) = (cluster.admin().clone(), cluster.node_dir(1).to_owned());
    admin.json(&["mirror", "fill", &url])?;
    let lost = NodeSettings::load(&dir)?;
    assert_ne!(lost.identity.founding()?, Some(0));

    // From its own ledger while all are down, and then from a peer.
    cluster.kill_all()?;
    lose_system_disk(&cluster, 1)?;
    expect_refusal(original.admin(), &reissue(&lost, &dir), "leads to another cluster")?;
    expect_refusal(&admin, &reissue(&lost, &dir), "--alone")?;
    admin.run(&[&reissue(&lost, &dir)[..], &["--no-witness", "--alone"]].concat())?.ok()?;
    expect_same(&lost, &dir)?;
    cluster.reopen()?;
    admin.wait_healthy()?;
    lose_system_disk(&cluster, 1)?;
    fs::remove_dir_all(dir.join("data/ledger"))?;
    admin.run(&reissue(&lost, &dir)[..7])?.ok()?;
    expect_same(&lost, &dir)?;
    cluster.restart(1)?;
    admin.wait_healthy().map(drop)
}

#[test]
fn a_running_node_is_not_reissued_though_no_ledger_knows_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (running, copy) = (NodeSettings::load(cluster.node_dir(1))?, cluster.path("copy"));
    [0, 2].into_iter().try_for_each(|node| cluster.kill(node))?;
    fs::create_dir_all(copy.join("data"))?;
    std::os::unix::fs::symlink(cluster.node_dir(1).join("data/store"), copy.join("data/store"))?;
    let words = [&reissue(&running, &copy)[..], &["--no-witness", "--alone"]].concat();
    expect_refusal(cluster.admin(), &words, "is running at")
}

#[test]
fn a_credential_is_written_only_over_one_of_the_same_holder() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, [host, operator, node]) =
        (cluster.admin(), ["host.toml", "operator.toml", "node.toml"].map(|name| cluster.path(name)));
    admin.run(&["host", "add", "node1", "--out", text(&host)])?.ok()?;
    admin
        .run(&["operator", "add", "ann", "--role", "restore", "--host", "node1", "--out", text(&operator)])?
        .ok()?;
    fs::copy(cluster.node_dir(0).join("node.toml"), &node)?;
    for (command, file) in [
        ("host add web2", &host),
        ("operator add node1 --role monitor", &host),
        ("host add node1", &operator),
        ("host rotate node1", &node),
        ("host add node1 --member a", &node),
    ] {
        let before = fs::read(file)?;
        let words = Vec::from_iter(command.split(' ').chain(["--out", text(file)]));
        expect_refusal(admin, &words, "has the keys of")?;
        assert_eq!(fs::read(file)?, before);
    }
    admin.run(&["host", "add", "node1", "--out", text(&host)])?.ok().map(drop)
}
