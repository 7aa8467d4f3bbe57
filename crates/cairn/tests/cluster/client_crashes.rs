//! What a client stored, every client learns, whatever happens to it (P2-P4).

use std::{collections::BTreeSet, fs, path::PathBuf};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, Process, Signal, wait_for},
};
use serde_json::Value;

const MEBIBYTE: u64 = 1 << 20;

pub fn source(cluster: &LocalCluster, seed: u64, mebibytes: u64) -> Result<PathBuf> {
    let path = cluster.path(&format!("source{seed}"));
    (0..mebibytes)
        .try_for_each(|file| write(&path.join(file.to_string()), &noise(seed << 32 | file, 1 << 20)))?;
    Ok(path)
}

pub fn indexed(client: &Client) -> Result<BTreeSet<String>> {
    Ok(client.run(&["index", "dump"])?.ok()?.stdout.lines().map(String::from).collect())
}

/// Backs up, restores, and returns how many bytes were new.
pub fn bytes_new(client: &Client, path: &std::path::Path) -> Result<u64> {
    expect_good(client, path, client.backup(path)?)
}

fn expect_good(client: &Client, path: &std::path::Path, report: Value) -> Result<u64> {
    client.expect_restores(report["snapshot"].as_str().unwrap(), path)?;
    Ok(report["bytes_new"].as_u64().unwrap())
}

/// borg 8503.
#[test]
fn a_client_killed_at_any_durable_step_loses_no_stored_pack() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(6).lease("2s"))?;
    let steps = ["pack_stored", "segment_stored", "checkpointed", "record_stored", "finished"];
    for (seed, step) in steps.into_iter().enumerate() {
        let (path, hook) = (source(&cluster, seed as u64, 1)?, format!("backup.{step}"));
        let before = indexed(cluster.admin())?;
        cluster.hooks().arm(&hook)?;
        // Only a backup that outlasts its interval makes a checkpoint.
        let options: &[&str] = match step {
            "checkpointed" => &["--checkpoint-interval=1s", "--limit-upload=400000"],
            _ => &["--log-level=debug"],
        };
        let backup = cluster.host(step)?.start_backup(&path, options)?;
        cluster.hooks().reached(&hook)?;
        if step == "pack_stored" {
            // The trees and the data have a pack each, and the hook holds whichever is stored first.
            wait_for("both packs", || {
                Ok((backup.stderr()?.matches("pack stored").count() >= 2).then_some(()))
            })?;
        }
        drop(backup);
        cluster.admin().wait_settled()?;

        let after = indexed(cluster.admin())?;
        assert!(after.is_superset(&before) && after.len() > before.len(), "{step}");
        cluster.admin().run(&["check", "--read-data"])?.ok()?;
        let again = bytes_new(&cluster.host(&format!("after-{step}"))?, &path)?;
        let in_flight = if step == "checkpointed" { MEBIBYTE - 256 * 1024 } else { 0 };
        assert!(again < in_flight + 16_384, "{again} bytes were sent again after {step}");
    }
    Ok(())
}

/// The lease is far longer than the test, so the second run can't be waiting for it to lapse.
#[test]
fn a_client_killed_before_its_first_checkpoint_resumes_at_once_without_its_cache() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(6).lease("1h"))?;
    let (host, path) = (cluster.host("host")?, source(&cluster, 0, 20)?);
    cluster.hooks().arm("backup.record_stored")?;
    let backup = host.start_backup(&path, &["--checkpoint-interval=10m"])?;
    cluster.hooks().reached("backup.record_stored")?;
    drop(backup);
    assert!(indexed(cluster.admin())?.is_empty());
    let _ = fs::remove_dir_all(&host.cache);
    assert!(bytes_new(&host, &path)? < 16_384);
    Ok(())
}

#[test]
fn an_evicted_client_resumes_by_itself_and_sends_no_pack_twice() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(6).lease("2s"))?;
    let (host, path) = (cluster.host("host")?, source(&cluster, 0, 20)?);
    cluster.hooks().arm("backup.record_stored")?;
    let backup = host.start_backup(&path, &[])?;
    cluster.hooks().reached("backup.record_stored")?;
    backup.signal(Signal::STOP);
    cluster.admin().wait_settled()?;
    cluster.hooks().release("backup.record_stored")?;
    backup.signal(Signal::CONT);

    let report = backup.wait()?.ok()?.json()?;
    assert!(report["retries"].as_u64() >= Some(1), "{report}");
    assert!(expect_good(&host, &path, report)? < 21 * MEBIBYTE);
    assert_eq!(host.json(&["snapshots"])?.as_array().unwrap().len(), 1);
    Ok(())
}

#[test]
fn a_flaw_that_only_an_earlier_pass_had_is_not_recorded() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1).lease("2s"))?;
    let (host, path) = (cluster.host("host")?, source(&cluster, 0, 1)?);
    let (late, never) = (cluster.path("late"), cluster.path("never"));
    cluster.hooks().arm("backup.record_stored")?;
    let backup = host.start_backup(&path, &[crate::text(&late), crate::text(&never)])?;
    cluster.hooks().reached("backup.record_stored")?;
    backup.signal(Signal::STOP);
    cluster.admin().wait_settled()?;
    write(&late, b"here now")?;
    cluster.hooks().release("backup.record_stored")?;
    backup.signal(Signal::CONT);

    let report = backup.wait()?.json()?;
    let named = Vec::from_iter(report["flaws"].as_array().unwrap().iter().map(|flaw| &flaw["path"]));
    assert_eq!(named, [crate::text(&never)], "{report}");
    Ok(())
}

/// Rule 3.
#[test]
fn checkpoints_go_on_while_the_source_is_stalled() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, path) = (cluster.host("host")?, source(&cluster, 0, 6)?);
    let stalling = format!("cat {}/*; exec sleep 200", path.display());
    let mut backup = host.command(&[
        "backup",
        "--checkpoint-interval=200ms",
        "--stdin-from-command",
        "--",
        "sh",
        "-c",
        &stalling,
    ]);
    let backup = cairn_lab::harness::Process::start(&mut backup)?;
    wait_for("a checkpoint", || Ok((indexed(cluster.admin())?.len() > 40).then_some(())))?;
    assert_eq!(host.json(&["status"])?["unsettled_writers"], 1);
    backup.signal(Signal::INT);
    backup.wait().map(drop)
}

#[test]
fn a_damaged_or_shared_cache_costs_only_time() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let host = cluster.host("host")?;
    let paths = [source(&cluster, 0, 4)?, source(&cluster, 1, 4)?];
    for round in 0..4 {
        for path in &paths {
            write(&path.join(format!("new{round}")), &noise(round, 300_000))?;
        }
        let backups = paths.each_ref().map(|path| host.start_backup(path, &[]));
        for (path, backup) in paths.iter().zip(backups) {
            let new = expect_good(&host, path, backup?.wait()?.ok()?.json()?)?;
            assert!(round == 0 || new < 400_000, "{new} new bytes in round {round}");
        }
        let mut pending = vec![host.cache.clone()];
        while let Some(path) = pending.pop() {
            if path.is_dir() {
                pending.extend(fs::read_dir(path)?.map(|entry| entry.unwrap().path()));
                continue;
            }
            let mut bytes = fs::read(&path)?;
            match round {
                0 => bytes.iter_mut().step_by(97).for_each(|byte| *byte ^= 1),
                1 => bytes.truncate(bytes.len() / 2),
                _ => bytes = noise(7, 5000),
            }
            fs::write(path, bytes)?;
        }
    }
    Ok(())
}

#[test]
fn hosts_that_meet_the_same_content_at_once_upload_it_once() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let path = source(&cluster, 0, 8)?;
    let hosts = (0..8).map(|host| cluster.host(&format!("host{host}"))).collect::<Result<Vec<_>>>()?;
    let backups: Vec<_> =
        hosts.iter().map(|host| host.start_backup(&path, &["--limit-upload=12000000"])).collect();
    let mut uploaded = 0;
    for (host, backup) in hosts.iter().zip(backups) {
        uploaded += expect_good(host, &path, backup?.wait()?.ok()?.json()?)?;
    }
    assert!(uploaded < 16 * MEBIBYTE, "{uploaded} bytes were uploaded for 8 MiB");
    Ok(())
}

#[test]
fn a_frozen_claimant_holds_nobody_up_for_its_whole_lease() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3).lease("1h"))?;
    let path = source(&cluster, 0, 2)?;
    cluster.hooks().arm("backup.pack_stored")?;
    let claimant = cluster.host("claimant")?.start_backup(&path, &[])?;
    cluster.hooks().reached("backup.pack_stored")?;
    claimant.signal(Signal::STOP);
    assert!(bytes_new(&cluster.host("other")?, &path)? >= 2 * MEBIBYTE);
    Ok(())
}

/// xet-core 94.
#[test]
fn a_pack_whose_upload_never_ends_is_offered_to_nobody() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3).lease("1h"))?;
    let path = source(&cluster, 0, 1)?;
    let options = ["--checkpoint-interval=100ms", "--limit-upload=5000"];
    let slow = cluster.host("slow")?.start_backup(&path, &options)?;
    let staging = cluster.node_dir(0).join("data/store/staging");
    wait_for("the upload to begin", || Ok(fs::read_dir(&staging)?.next().map(drop)))?;
    slow.signal(Signal::STOP);
    assert!(indexed(cluster.admin())?.is_empty());

    let other = cluster.host("other")?;
    let report = other.backup(&path)?;
    drop(slow);
    assert!(expect_good(&other, &path, report)? >= MEBIBYTE);
    Ok(())
}

#[test]
fn a_cache_from_before_the_whole_cluster_went_back_in_time_spoils_no_backup() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (early, late) = (cluster.host("early")?, cluster.host("late")?);
    let (forgotten, other) = (source(&cluster, 1, 3)?, source(&cluster, 2, 3)?);
    let (machine, image) = (cluster.node_dir(0).to_owned(), cluster.path("image"));
    cluster.kill_all()?;
    Process::run(std::process::Command::new("cp").arg("-a").arg(&machine).arg(&image))?.ok()?;
    cluster.reopen()?;
    early.snapshot(&forgotten)?;

    cluster.kill_all()?;
    std::fs::remove_dir_all(&machine)?;
    std::fs::rename(&image, &machine)?;
    cluster.reopen()?;
    // This takes the writer's number, and so the pack ids, that the first host remembers.
    late.snapshot(&other)?;
    // The host's note of its last snapshot gives the image away. The rest of its cache must do no harm without it.
    assert_eq!(early.run(&["backup", crate::text(&forgotten)])?.code, Some(1));
    for entry in std::fs::read_dir(&early.cache)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("ledger-") {
            std::fs::remove_file(entry.path())?;
        }
    }
    early.expect_restores(&early.snapshot(&forgotten)?, &forgotten)
}
