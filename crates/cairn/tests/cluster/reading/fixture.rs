//! Stores that earlier versions wrote. `tests/fixtures/make-store.sh` makes them.

use std::{fs, net::TcpListener, path::Path, process::Command};

use anyhow::{Context, Result};
use cairn_lab::{
    harness::{Client, ClusterSpec, Process, wait_for},
    manifest::Manifest,
};

#[test]
fn a_store_in_format_version_1_restores_and_takes_new_backups() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    cluster.kill_all()?;
    fs::remove_dir_all(cluster.path("cluster"))?;
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/store-v1.tar.gz");
    Process::run(Command::new("tar").args(["--xattrs", "-xpf", archive, "-C"]).arg(cluster.path("")))?
        .ok()?;
    // The store's ports are part of it, and another test's cluster may have drawn one.
    let credential: toml::Table = fs::read_to_string(cluster.path("web.toml"))?.parse()?;
    for address in credential["nodes"].clone().try_into::<Vec<String>>()? {
        wait_for(&address, || Ok(TcpListener::bind(&address).ok()))?;
    }
    cluster.reopen()?;
    let host = Client { config: cluster.path("web.toml"), ..cluster.admin().clone() };

    for tag in ["first", "second"] {
        let snapshot = &host.json(&["snapshots", "--tag", tag])?[0];
        let (id, source) =
            snapshot["id"].as_str().zip(snapshot["paths"][0].as_str()).context("it isn't listed")?;
        Manifest::of(&cluster.path("expected").join(tag))?
            .expect_same(&host.restored(id, Path::new(source))?)?;
    }
    let source = cluster.path("expected");
    host.expect_restores(&host.snapshot(&source)?, &source)?;
    cluster.admin().run(&["gc", "--grace", "0s"])?.ok()?;
    cluster.admin().run(&["check", "--read-data"])?.ok().map(drop)
}
