//! A job makes its guests' spot checks after the last commit.

use std::fs;

use anyhow::Result;
use cairn_lab::harness::{Client, Clock, ClusterSpec, LocalCluster};

use crate::{
    hypervisors::run_job,
    rig::{MIB, Rig, has},
};

/// Every block is due after this.
const CYCLE_HOURS: u64 = 28 * 24;

#[test]
fn a_late_check_counts_only_once_it_is_made_and_a_difference_saves_a_new_snapshot() -> Result<()> {
    if !has("qemu-system-x86_64 qemu-img qemu-io setpriv")? {
        return Ok(());
    }
    let mut clock = Clock::new(false)?;
    let spec = ClusterSpec { variables: clock.variables(), ..ClusterSpec::nodes(1) };
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_cairn"), spec)?;
    cluster.admin().wait_upgraded()?;
    let (host, folder) =
        (Client { variables: Vec::new(), ..cluster.host("hypervisor")? }, cluster.path("vm"));
    fs::create_dir(&folder)?;
    let rig = Rig { cluster, host, folder };
    // Fewer guests don't wait for each other, and are checked at once.
    let boot = |name: &str| {
        let image = format!("{name}.raw");
        rig.image(&image)?;
        rig.boot(name, &[&image], &[])
    };
    let (_qemus, lines) =
        ([boot("a")?, boot("b")?, boot("c")?], format!("guests = '{}/*.qmp'", rig.folder.display()));
    let mut run_after = |hours| {
        clock.advance(hours)?;
        let (code, mut guests) = run_job(&rig, &lines)?;
        let guest = guests.remove("a").unwrap_or_default();
        assert!(guest["committed_after"].as_f64() > Some(0.0), "{guest}");
        anyhow::Ok((
            code,
            guest["backup"]["bytes_checked"].as_u64() >= Some(8 * MIB),
            guest["backup"].clone(),
        ))
    };
    // A new cluster may doubt its first parents.
    while !run_after(0)?.2["disks"][0]["read_whole"].is_null() {}
    let mut checks_all_after = |hours| run_after(hours).map(|(code, has_checked, _)| (code, has_checked));
    assert_eq!([checks_all_after(CYCLE_HOURS)?, checks_all_after(0)?], [(Some(0), true), (Some(0), false)]);
    assert_eq!(checks_all_after(CYCLE_HOURS)?, (Some(0), true));
    let status = rig.cluster.admin().run(&["status"])?;
    assert!(status.stdout.contains("Backups") && !status.stdout.contains("Spot checks behind"), "{status:?}");
    fs::remove_dir_all(&rig.host.cache)?;
    assert_eq!([checks_all_after(0)?, checks_all_after(0)?], [(Some(0), true), (Some(0), false)]);

    rig.sh("echo unseen | dd of=a.raw bs=1M seek=1 conv=notrunc")?;
    let snapshots = || anyhow::Ok(rig.host.json(&["snapshots"])?.as_array().map_or(0, Vec::len));
    let (before, (code, _, report)) = (snapshots()?, run_after(CYCLE_HOURS)?);
    assert_eq!((code, snapshots()? - before), (Some(3), 3 + 1));
    assert_eq!(report["disks"][0]["read_whole"], "change_missed");
    let listed = rig.host.run(&["snapshots"])?.ok()?.stdout;
    let stale = Vec::from_iter(listed.lines().filter(|line| line.contains("may have old bytes")));
    assert!(stale.len() == 1 && stale[0].contains(" /a "), "{listed}");
    let (id, right) =
        (stale[0].split(' ').next().unwrap_or_default(), report["snapshot"].as_str().unwrap_or("?"));
    for reader in [&rig.host, rig.cluster.admin()] {
        let said = reader.run(&["ls", id, "/a"])?.ok()?.stderr;
        assert!(said.contains("may have old bytes") && said.contains(right), "{said}");
    }
    rig.expect_saved(&report, "a", &["a.raw"])
}
