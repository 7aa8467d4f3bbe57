//! A backup that was stopped or killed carries on where it was, and only from what the cluster still has.

use std::{fs, path::Path};

use anyhow::Result;
use cairn_lab::harness::{Client, ClusterSpec, LocalCluster, Signal, wait_for};

use crate::client_crashes::source;

const MEBIBYTES: u64 = 24;
/// In the progress log, the receipts of a few files take this much.
const SOME_PROGRESS_BYTES: u64 = 2000;

/// Ends a slow backup with `signal`, once it has noted some progress.
fn stop(cluster: &LocalCluster, host: &Client, path: &Path, signal: Signal) -> Result<()> {
    // However late the signal comes, no snapshot is saved.
    cluster.hooks().arm("backup.record_stored")?;
    let backup = host.start_backup(path, &["--limit-read=3MB", "--checkpoint-interval=200ms"])?;
    wait_for("some progress", || {
        let files = fs::read_dir(host.cache.join("cairn-backup-cache")).into_iter().flatten().flatten();
        let logs = files.filter(|file| file.path().extension().is_some_and(|end| end == "progress"));
        Ok(logs.filter_map(|log| log.metadata().ok()).find(|log| log.len() > SOME_PROGRESS_BYTES))
    })?;
    backup.signal(signal);
    backup.wait().ok();
    cluster.hooks().disarm("backup.record_stored")?;
    cluster.admin().wait_settled().map(drop)
}

/// Backs up, restores, and returns how much was read.
fn mebibytes_read(host: &Client, path: &Path) -> Result<u64> {
    let report = host.backup(path)?;
    host.expect_restores(report["snapshot"].as_str().unwrap(), path)?;
    Ok(report["bytes_read"].as_u64().unwrap() >> 20)
}

#[test]
fn what_a_stopped_backup_stored_or_verified_is_not_read_again() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1).lease("2s"))?;
    let path = source(&cluster, 0, MEBIBYTES)?;
    // The second host finds all its chunks stored by the first.
    for (name, signal) in [("killed", Signal::KILL), ("stopped", Signal::TERM)] {
        let host = cluster.host(name)?;
        stop(&cluster, &host, &path, signal)?;
        assert!(mebibytes_read(&host, &path)? < MEBIBYTES, "{name}");
    }
    Ok(())
}

#[test]
fn what_collection_took_from_a_stopped_backup_is_read_again() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1).lease("2s"))?;
    let (host, path) = (cluster.host("host")?, source(&cluster, 0, MEBIBYTES)?);
    stop(&cluster, &host, &path, Signal::TERM)?;
    cluster.admin().run(&["gc", "--grace", "0s"])?.ok()?;
    assert_eq!(mebibytes_read(&host, &path)?, MEBIBYTES);
    Ok(())
}

#[test]
fn a_backup_stops_when_its_time_is_up_and_the_ledger_says_why() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, path) = (cluster.host("host")?, source(&cluster, 0, MEBIBYTES)?);
    let soon = (jiff::Timestamp::now() + std::time::Duration::from_secs(2)).to_string();
    let backup = ["backup", crate::text(&path), "--job=files", "--limit-read=100kB", "--stop-at", &soon];
    assert_eq!(host.command(&backup).output()?.status.code(), Some(1));
    let shown = String::from_utf8(host.command(&["job", "show", "files"]).output()?.stdout)?;
    assert!(shown.contains("its time was up"), "{shown}");
    mebibytes_read(&host, &path).map(drop)
}

/// A known issue. A settling time of a year leaves each file without a stamp, as a share does.
#[test]
#[should_panic = "open bug stopped-backup-rereads-untrusted-files"]
fn what_a_stopped_backup_stored_is_not_read_again_though_no_timestamp_is_trusted() {
    let attempt = || {
        let cluster = crate::start(ClusterSpec::nodes(1).lease("2s"))?;
        let (mut host, path) = (cluster.host("host")?, source(&cluster, 0, MEBIBYTES)?);
        host.variables.push(("CAIRN_SETTLE_SECONDS".into(), "31536000".into()));
        cluster.hooks().arm("backup.record_stored")?;
        let backup = host.start_backup(&path, &["--limit-read=12MB", "--checkpoint-interval=200ms"])?;
        cluster.hooks().reached("backup.record_stored")?;
        drop(backup);
        cluster.hooks().disarm("backup.record_stored")?;
        cluster.admin().wait_settled()?;
        mebibytes_read(&host, &path)
    };
    assert!(attempt().unwrap() < MEBIBYTES, "open bug stopped-backup-rereads-untrusted-files");
}
