//! The main job: many hosts back up at once, night after night, and every backup restores (P1).

use anyhow::Result;
use cairn_lab::{
    fleet::Fleet,
    harness::ClusterSpec,
    manifest::Manifest,
    parallel::{self, cores},
};

fn three_nights(hosts: usize) -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(6))?;
    let hosts = Fleet { root: cluster.path("fleet"), seed: 1, hosts, mean_files: 100 }.hosts();
    let fleet = parallel::map(&hosts, cores(), |host| Ok((host.clone(), cluster.host(&host.name)?)))?;
    let mut made = Vec::new();
    for night in 0..3 {
        parallel::map(&fleet, cores(), |(host, _)| host.advance(night))?;
        made.extend(parallel::map(&fleet, fleet.len(), |(host, client)| {
            Ok((host.path.clone(), client.clone(), client.snapshot(&host.path)?, Manifest::of(&host.path)?))
        })?);
    }
    let all_restore = || {
        parallel::map(&made, cores(), |(path, client, snapshot, manifest)| {
            manifest.expect_same(&client.restored(snapshot, path)?)
        })
    };
    all_restore()?;

    let leader = cluster.leader()?;
    cluster.kill(leader)?;
    cluster.kill((leader + 1) % 6)?;
    all_restore()?;

    cluster.kill_all()?;
    cluster.reopen()?;
    all_restore()?;
    cluster.admin().wait_healthy()?;
    cluster.admin().run(&["check", "--read-data"])?.ok().map(drop)
}

#[test]
fn a_small_fleet_restores_with_two_nodes_killed_and_after_a_restart() -> Result<()> {
    three_nights(16)
}

#[test]
#[ignore = "needs about 16 cores"]
fn three_hundred_hosts_restore_with_two_nodes_killed_and_after_a_restart() -> Result<()> {
    three_nights(300)
}
