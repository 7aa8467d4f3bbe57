//! Voters that stop and start while others are away.

use anyhow::Result;
use cairn_lab::harness::{ClusterSpec, signal, wait_for};
use rustix::process::Signal;

use crate::{client_crashes::source, recovery::expect_refusal};

#[test]
fn beside_a_frozen_voter_another_is_stopped_and_rejoins_and_backups_warn() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (host, source) = (cluster.host("web")?, source(&cluster, 1, 1)?);
    let backup = || host.start_backup(&source, &[])?.wait()?.ok();
    assert!(!backup()?.stderr.contains("old disks"));
    cluster.freeze(2);
    cluster.admin().wait_for_status("it to be down", |status| status["nodes"][2]["state"] == "down")?;
    for node in 0..2 {
        assert!(backup()?.stderr.contains("old disks"));
        let stops = cluster.log().matches("stopping").count();
        signal(cluster.node_pid(node), Signal::TERM);
        wait_for("it to stop", || Ok((cluster.log().matches("stopping").count() > stops).then_some(())))?;
        cluster.restart(node)?;
    }
    host.expect_restores(&backup()?.snapshot()?, &source)
}

#[test]
fn after_a_power_cut_two_nodes_of_three_go_on_at_the_admins_word() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, host, source) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 1)?);
    let (snapshot, dead) = (host.snapshot(&source)?, cluster.node_name(2).to_owned());
    (0..3).for_each(|node| cluster.freeze(node));
    (0..3).try_for_each(|node| cluster.kill(node))?;
    (0..2).try_for_each(|node| cluster.restart(node))?;
    let advice = format!("add --gone {dead}");
    wait_for("both to answer", || {
        Ok(admin.run(&["recover", "--trust-disks", "--yes"])?.stderr.contains(&advice).then_some(()))
    })?;
    expect_refusal(&admin, &["recover", "--trust-disks", "--gone", &dead], "add --yes")?;
    admin.run(&["recover", "--trust-disks", "--gone", &dead, "--yes"])?.ok()?;
    host.expect_restores(&snapshot, &source)?;
    host.snapshot(&source)?;
    cluster.restart(2)?;
    admin.wait_healthy().map(drop)
}
