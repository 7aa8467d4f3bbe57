//! The second copy, in a folder and in S3.

mod damage;
mod delays;
mod disaster;
mod faults;
mod forgeries;
pub mod keeping;
mod rehearsals;
mod rules;
mod s3;
pub mod successors;
mod watching;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster},
    manifest::Manifest,
};
use serde_json::Value;

use crate::{client_crashes::source, text};

pub fn in_folder(cluster: &LocalCluster) -> (PathBuf, String) {
    (cluster.path("mirror"), format!("file://{}", text(&cluster.path("mirror"))))
}

pub fn push(admin: &Client, url: &str, options: &[&str]) -> Result<Value> {
    admin.json(&[&["mirror", "push", url], options].concat())
}

fn figure(report: &Value, name: &str) -> u64 {
    report[name].as_u64().unwrap_or_else(|| panic!("{report} has no {name}"))
}

pub fn listed(client: &Client, url: &str) -> Result<Vec<String>> {
    let listed = client.json(&["snapshots", "--mirror", url])?;
    Ok(listed.as_array().unwrap().iter().map(|snapshot| snapshot["id"].as_str().unwrap().into()).collect())
}

fn restored(client: &Client, url: &str, snapshot: &str, source: &Path) -> Result<Manifest> {
    let target = tempfile::tempdir_in(&client.scratch)?;
    client.run(&["restore", "--mirror", url, snapshot, text(target.path())])?.ok()?;
    Manifest::of(&target.path().join(source.strip_prefix("/")?))
}

/// The files below a folder, in order.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths.into_iter().flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

fn bytes_in(folder: &Path) -> u64 {
    files_in(folder).iter().map(|file| file.metadata().unwrap().len()).sum()
}

fn bytes_beside_reserve(mirror: &Path) -> u64 {
    let reserve = bytes_in(&mirror.join("reserve"));
    assert!(reserve < 100_000, "{reserve}");
    bytes_in(mirror) - reserve
}

#[test]
fn every_reading_command_works_from_a_mirror_with_no_node_running() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, web, db) = (cluster.admin().clone(), cluster.host("web")?, cluster.host("db")?);
    let ((_, url), files) = (in_folder(&cluster), source(&cluster, 1, 3)?);
    // So many that the index is read in parts, and a pack is closed for the number of its chunks.
    (0..9000).try_for_each(|n| write(&files.join(format!("many/{}/{n}", n % 7)), &noise(n, 700)))?;
    let (snapshot, other) = (web.snapshot(&files)?, db.snapshot(&source(&cluster, 2, 1)?)?);
    assert!(web.run(&["mirror", "push", &url])?.stderr.contains("only the admin"));
    assert!(web.run(&["snapshots", "--mirror", &url])?.stderr.contains("can't open file://"));
    assert_eq!(figure(&push(&admin, &url, &[])?, "snapshots_added"), 2);
    let listing = web.run(&["ls", "--long", "latest"])?.ok()?.stdout;
    cluster.kill_all()?;

    assert_eq!(
        (listed(&admin, &url)?, listed(&web, &url)?),
        (vec![snapshot.clone(), other.clone()], vec![snapshot.clone()])
    );
    Manifest::of(&files)?.expect_same(&restored(&web, &url, "latest", &files)?)?;
    assert_eq!(admin.run(&["ls", "--long", "--mirror", &url, &snapshot[..8]])?.ok()?.stdout, listing);
    let dumped = web.command(&["dump", "--mirror", &url, "latest", text(&files.join("2"))]).output()?;
    assert!(dumped.status.success() && dumped.stdout == fs::read(files.join("2"))?);
    assert!(web.run(&["ls", "--mirror", &url, &other])?.stderr.contains("there is no snapshot"));
    for (client, snapshots) in [(&admin, 2), (&db, 1)] {
        assert_eq!(
            figure(&client.json(&["check", "--read-data", "--mirror", &url])?, "snapshots"),
            snapshots
        );
    }
    Ok(())
}

#[test]
fn repacking_sends_nothing_and_what_is_forgotten_goes_only_after_the_delay() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, host, (folder, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let files = cluster.path("files");
    (0..80).try_for_each(|n| write(&files.join(n.to_string()), &noise(n, 100_000)))?;
    let (first, whole) = (host.snapshot(&files)?, Manifest::of(&files)?);
    assert!((8_000_000..8_200_000).contains(&figure(&push(admin, &url, &[])?, "bytes_sent")));

    (0..80).filter(|n| n % 8 != 0).try_for_each(|n| fs::remove_file(files.join(n.to_string())))?;
    let second = host.snapshot(&files)?;
    admin.run(&["forget", &first])?.ok()?;
    assert!(figure(&admin.json(&["gc", "--purge"])?, "bytes_copied") >= 1_000_000);
    assert!(figure(&push(admin, &url, &[])?, "bytes_sent") < 20_000);
    // The mirror's own packs are now mostly garbage, so it replaces them, once.
    let sent = [push(admin, &url, &[])?, push(admin, &url, &[])?]
        .map(|report| figure(&report, "bytes_sent") / 100_000);
    assert_eq!(sent, [10, 0]);
    assert!(host.json(&["snapshots", "--mirror", &url])?[0]["forgotten"].is_string());
    whole.expect_same(&restored(&host, &url, &first, &files)?)?;

    // A node died in the middle of this write, long ago.
    let draft = folder.join("packs/00/0000100000000000#1");
    write(&draft, &noise(0, 1 << 20))?;
    fs::File::open(draft)?.set_modified(std::time::UNIX_EPOCH)?;
    push(admin, &url, &["--delay", "0s", "--yes"])?;
    push(admin, &url, &[])?;
    assert_eq!(listed(&host, &url)?, [second]);
    assert!(bytes_beside_reserve(&folder) < 1_100_000, "{}", bytes_in(&folder));
    Manifest::of(&files)?.expect_same(&restored(&host, &url, "latest", &files)?)?;
    admin.run(&["check", "--read-data", "--mirror", &url])?.ok()?;
    Ok(())
}

#[test]
fn a_push_goes_on_while_collection_moves_its_chunks() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let files = source(&cluster, 1, 4)?;
    let first = host.snapshot(&files)?;
    fs::remove_file(files.join("1"))?;
    host.snapshot(&files)?;
    admin.run(&["forget", &first])?.ok()?;
    cluster.hooks().arm("mirror.marked")?;
    let pushing = cairn_lab::harness::Process::start(&mut admin.command(&["mirror", "push", &url]))?;
    cluster.hooks().reached("mirror.marked")?;
    assert!(figure(&admin.json(&["gc", "--purge"])?, "bytes_copied") >= 3 << 20);
    cluster.hooks().release("mirror.marked")?;
    pushing.wait()?.ok()?;
    assert!(!cluster.log().contains("was interrupted"));
    Manifest::of(&files)?.expect_same(&restored(&host, &url, "latest", &files)?)
}

#[test]
fn another_cluster_can_neither_push_to_a_mirror_nor_be_filled_from_it() -> Result<()> {
    let (cluster, other) = (crate::start(ClusterSpec::nodes(1))?, crate::start(ClusterSpec::nodes(1))?);
    let (_, url) = in_folder(&cluster);
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(cluster.admin(), &url, &[])?;
    let (dir, out) = (other.path("new"), other.path("new.toml"));
    let init =
        ["init", "n", "--address", "127.0.0.1:1", "--dir", text(&dir), "--out", text(&out), "--mirror", &url];
    for (args, cause) in [
        (&["mirror", "push", &url][..], "of another cluster"),
        (&["mirror", "fill", &url], "doesn't wait to be filled"),
        (&init, "doesn't open the snapshots"),
    ] {
        let refusal = other.admin().run(args)?;
        assert!(refusal.code == Some(1) && refusal.stderr.contains(cause), "{}", refusal.stderr);
    }
    Ok(())
}

#[test]
fn the_lock_binds_the_mirror_and_a_credential_for_one_folder_is_refused() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), files) = (cluster.admin(), in_folder(&cluster), source(&cluster, 1, 1)?);
    let (snapshot, config) = (cluster.host("web")?.snapshot(&files)?, cluster.path("customer.toml"));
    let add = [
        "operator",
        "add",
        "customer",
        "--role",
        "restore",
        "--host",
        "web",
        "--path",
        text(&files),
        "--out",
        text(&config),
    ];
    admin.run(&add)?.ok()?;
    admin.run(&["policy", "set", "--lock", "1h"])?.ok()?;
    push(admin, &url, &["--delay", "0s", "--yes"])?;
    admin.run(&["forget", &snapshot])?.ok()?;
    push(admin, &url, &[])?;
    assert_eq!(listed(admin, &url)?, [snapshot]);
    let refusal = Client { config, ..admin.clone() }.run(&["snapshots", "--mirror", &url])?;
    assert!(refusal.stderr.contains("can't read a mirror"), "{}", refusal.stderr);
    Ok(())
}
