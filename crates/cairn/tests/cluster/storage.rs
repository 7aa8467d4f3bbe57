//! Salvage, repair and a full store, on real disks.

use std::fs;

use anyhow::Result;
use cairn_lab::harness::ClusterSpec;

use crate::client_crashes::{bytes_new, indexed, source};

#[test]
fn a_salvager_killed_at_any_durable_step_loses_no_stored_pack() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(6).lease("2s"))?;
    for (seed, step) in ["sealed", "pack_copied", "segments_written", "settled"].into_iter().enumerate() {
        let (path, hook) = (source(&cluster, seed as u64, 1)?, format!("salvage.{step}"));
        let before = indexed(cluster.admin())?;
        cluster.hooks().arm("backup.record_stored")?;
        cluster.hooks().arm(&hook)?;
        let backup = cluster.host(step)?.start_backup(&path, &[])?;
        cluster.hooks().reached("backup.record_stored")?;
        // With a node down, the pack has to be copied.
        let absent = (cluster.leader()? + 1) % 6;
        cluster.kill(absent)?;
        drop(backup);
        cluster.hooks().release("backup.record_stored")?;
        let salvager = cluster.node_with_pid(cluster.hooks().reached(&hook)?)?;
        cluster.restart(absent)?;
        cluster.kill(salvager)?;
        cluster.restart(salvager)?;
        cluster.admin().wait_settled()?;
        cluster.admin().wait_healthy()?;

        assert!(indexed(cluster.admin())?.is_superset(&before), "{step}");
        cluster.admin().run(&["check", "--read-data"])?.ok()?;
        let again = bytes_new(&cluster.host(&format!("after-{step}"))?, &path)?;
        assert!(again < 16_384, "{again} bytes were sent again after {step}");
    }
    Ok(())
}

#[test]
fn a_backup_restores_after_every_disk_has_been_emptied_in_turn() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(6))?;
    let (host, path) = (cluster.host("host")?, source(&cluster, 0, 10)?);
    let snapshot = host.snapshot(&path)?;
    for node in 0..6 {
        cluster.kill(node)?;
        cluster.wipe(node)?;
        cluster.admin().wait_for_status("the node is missed", |status| status["healthy"] == false)?;
        cluster.restart(node)?;
        cluster.admin().wait_healthy()?;
    }
    host.expect_restores(&snapshot, &path)
}

/// borg 9853.
#[test]
fn a_full_store_fails_the_backup_and_collects_its_way_out() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(6))?;
    cluster.kill_all()?;
    for node in 0..6 {
        let settings = cluster.node_dir(node).join("node.toml");
        fs::write(&settings, format!("capacity = \"16 MiB\"\n{}", fs::read_to_string(&settings)?))?;
    }
    cluster.reopen()?;
    let (host, small) = (cluster.host("host")?, source(&cluster, 0, 4)?);
    let kept = host.snapshot(&small)?;
    let refused = host.start_backup(&source(&cluster, 1, 100)?, &[])?.wait()?;
    assert!(refused.code == Some(1) && refused.stderr.contains("the store is full"), "{}", refused.stderr);
    assert_eq!(cluster.admin().wait_settled()?["snapshots"], 1);

    cluster.admin().run(&["gc", "--grace=0s"])?.ok()?;
    bytes_new(&host, &source(&cluster, 2, 20)?)?;
    host.expect_restores(&kept, &small)
}
