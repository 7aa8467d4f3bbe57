//! Nodes with many disks, here as folders.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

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
    // A node that was too slow for the backup gets its copy by repair.
    cluster.admin().wait_for_status("the first node has its copy", |status| {
        status["nodes"][0]["disks"][0]["used_bytes"].as_u64() >= Some(2 << 20)
    })?;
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

/// Makes this the only disk of the first node.
fn with_disk(cluster: &LocalCluster, disk: &Path) -> Result<()> {
    let file = cluster.node_dir(0).join("node.toml");
    let settings = fs::read_to_string(&file)?;
    let others = Vec::from_iter(settings.lines().filter(|line| !line.starts_with("disks"))).join("\n");
    fs::write(&file, format!("disks = [{disk:?}]\n{others}"))?;
    until_disk_is(cluster, disk, "up")
}

fn until_disk_is(cluster: &LocalCluster, path: &Path, state: &str) -> Result<()> {
    let is_so = |status: &Value| {
        let mut disks = status["nodes"][0]["disks"].as_array().into_iter().flatten();
        disks.any(|disk| disk["path"] == text(path) && disk["state"] == state)
            && status["healthy"] == (state == "up")
    };
    cluster.admin().wait_for_status(&format!("the disk is {state}"), is_so).map(drop)
}

#[test]
fn a_disk_may_get_a_new_path_while_the_old_one_still_leads_to_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (old, new) = (cluster.path("old"), cluster.path("new"));
    fs::create_dir(&old)?;
    with_disk(&cluster, &old)?;
    cluster.host("host")?.snapshot(&source(&cluster, 0, 2)?)?;
    symlink(&old, &new)?;
    with_disk(&cluster, &new)
}

/// A small ext4 of its own, until it is dropped.
struct Mounted(PathBuf);

impl Mounted {
    /// `None` unless this is root.
    fn at(path: PathBuf) -> Result<Option<Self>> {
        if !rustix::process::geteuid().is_root() {
            eprintln!("skipped: only root can mount");
            return Ok(None);
        }
        let mounted = Self(path);
        mounted.run("truncate -s 200M $0.img; mkfs.ext4 -q $0.img; mkdir $0; mount -o loop $0.img $0")?;
        Ok(Some(mounted))
    }

    fn run(&self, script: &str) -> Result<()> {
        Process::run(Command::new("sh").args(["-ec", script]).arg(&self.0))?.ok().map(drop)
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        let _ = self.run("fsfreeze -u $0 || true; umount -l $0");
    }
}

#[test]
fn a_disk_that_hangs_can_be_replaced() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (Some(old), Some(new)) = (Mounted::at(cluster.path("old"))?, Mounted::at(cluster.path("new"))?)
    else {
        return Ok(());
    };
    let bay = cluster.path("bay");
    symlink(&old.0, &bay)?;
    with_disk(&cluster, &bay)?;
    cluster.host("host")?.snapshot(&source(&cluster, 0, 2)?)?;
    old.run("fsfreeze -f $0")?;
    until_disk_is(&cluster, &bay, "failed")?;
    fs::remove_file(&bay)?;
    symlink(&new.0, &bay)?;
    until_disk_is(&cluster, &bay, "up")
}

/// Makes the first node's reads of these files hang, until the result is dropped. Its standard error names each as it begins.
fn hang_reads(cluster: &LocalCluster, files: &[PathBuf]) -> Result<Process> {
    let (mut strace, pid) = (Command::new("strace"), cluster.node_pid(0).to_string());
    strace.args(["-fqq", "-epread64", "-einject=pread64:delay_enter=900s", "-p", &pid]);
    strace.args(files.iter().flat_map(|file| ["-P", text(file)]));
    let is_all_traced = || -> Result<bool> {
        let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        let mut states = threads.flat_map(|thread| fs::read_to_string(thread.path().join("status")));
        Ok(states.all(|state| !state.contains("TracerPid:\t0\n")))
    };
    // It can miss a thread that is being born as it attaches.
    wait_for("every thread to be traced", || {
        let (tracer, began) = (Process::start(&mut strace)?, Instant::now());
        let is_done = wait_for("the tracer to attach", || {
            let is_done = is_all_traced()?;
            Ok((is_done || began.elapsed() > Duration::from_secs(20)).then_some(is_done))
        })?;
        Ok(is_done.then_some(tracer))
    })
}

fn volumes(disk: &Path) -> Result<Vec<PathBuf>> {
    let files = fs::read_dir(disk.join("volumes"))?.flatten().map(|file| file.path());
    Ok(files.filter(|file| file.extension() == Some("volume".as_ref())).collect())
}

#[test]
fn a_read_that_hangs_in_compaction_fails_its_disk_and_holds_up_no_collection() -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        eprintln!("skipped: only root may trace any process");
        return Ok(());
    }
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (disk, admin, host) = (cluster.path("disk"), cluster.admin(), cluster.host("host")?);
    fs::create_dir(&disk)?;
    with_disk(&cluster, &disk)?;
    // Small shards are copied out of a volume once its large ones have gone. But nothing is read if the node was too slow to
    // get both kinds, or has compacted the small ones into another volume already. Then there is another try.
    let mut seed = 0;
    let (hanging, collection) = wait_for("a compaction that reads", || {
        seed += 1;
        let small = cluster.path("small");
        fs::write(&small, format!("kept {seed}"))?;
        host.snapshot(&small)?;
        let old = host.snapshot(&source(&cluster, seed, 20)?)?;
        admin.json(&["gc"])?;
        admin.wait_settled()?;
        let hanging = hang_reads(&cluster, &volumes(&disk)?)?;
        admin.json(&["forget", &old])?;
        let collection = Process::start(&mut admin.command(&["gc", "--grace=0s"]))?;
        let hangs = wait_for("a read, or the end of the collection", || {
            let (has_ended, hangs) = (collection.has_ended()?, hanging.stderr()?.contains("pread64("));
            Ok((has_ended || hangs).then_some(hangs))
        })?;
        Ok(hangs.then_some((hanging, collection)))
    })?;
    until_disk_is(&cluster, &disk, "failed")?;
    collection.wait()?.ok()?;
    drop(hanging);
    until_disk_is(&cluster, &disk, "up")
}

#[test]
fn a_read_of_the_index_that_hangs_fails_the_node() -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        eprintln!("skipped: only root may trace any process");
        return Ok(());
    }
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host) = (cluster.admin(), cluster.host("host")?);
    let snapshot = host.snapshot(&source(&cluster, 0, 4)?)?;
    admin.json(&["gc"])?;
    admin.wait_settled()?;
    let tables = wait_for("the index to be on the disk", || {
        let files = fs::read_dir(cluster.node_dir(0).join("data/index"))?.flatten().map(|file| file.path());
        Ok(Some(Vec::from_iter(files)).filter(|files| !files.is_empty()))
    })?;
    let hanging = hang_reads(&cluster, &tables)?;
    let restore = Process::start(&mut host.command(&["restore", &snapshot, text(&cluster.path("out"))]))?;
    admin.wait_for_status("the hang to be named", |status| {
        status["nodes"][0].to_string().contains("hasn't answered")
    })?;
    drop(hanging);
    restore.wait()?.ok().map(drop)
}

#[test]
fn a_call_that_hangs_while_a_disk_is_loaded_fails_that_disk() -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        eprintln!("skipped: only root may trace any process");
        return Ok(());
    }
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (disk, away) = (cluster.path("disk"), cluster.path("away"));
    fs::create_dir(&disk)?;
    with_disk(&cluster, &disk)?;
    cluster.host("host")?.snapshot(&source(&cluster, 0, 1)?)?;
    let files = volumes(&disk)?;
    fs::rename(&disk, &away)?;
    until_disk_is(&cluster, &disk, "failed")?;
    let hanging = hang_reads(&cluster, &files)?;
    fs::rename(&away, &disk)?;
    cluster.admin().wait_for_status("the hang to be named", |status| {
        status["nodes"][0]["disks"].to_string().contains("hasn't answered")
    })?;
    drop(hanging);
    until_disk_is(&cluster, &disk, "up")
}

#[test]
fn status_names_the_damage_that_a_recovery_has_found() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, files) = (cluster.host("host")?, source(&cluster, 0, 2)?);
    host.snapshot(&files)?;
    let volumes = fs::read_dir(cluster.node_dir(0).join("data/store/volumes"))?;
    let first = Vec::from_iter(volumes.flatten().map(|file| file.path()));
    cluster.kill(0)?;
    cluster.restart(0)?;
    // Its record goes to another volume than the data that it reuses.
    host.snapshot(&files)?;
    cluster.kill(0)?;
    first.iter().filter(|file| file.exists()).try_for_each(fs::remove_file)?;
    fs::remove_dir_all(cluster.node_dir(0).join("data/ledger"))?;
    cluster.restart(0)?;
    crate::recovery::await_plan(cluster.admin(), 0)?;
    assert_eq!(cluster.admin().run(&["recover", "--yes"])?.code, Some(1));
    let status = cluster.admin().wait_for_status("the damage", |status| status["damaged_snapshots"] == 1)?;
    let shown = cluster.admin().run(&["status"])?.stdout;
    assert!(status["lost_packs"] == 0 && status["bears"].is_null() && shown.contains("DAMAGE"), "{shown}");
    Ok(())
}
