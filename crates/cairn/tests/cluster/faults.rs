//! A short run of the fault runner: one fault of each kind, under load.

use std::time::Duration;

use anyhow::Result;
use cairn_lab::{
    faults::{Load, check, read_record, run_under_faults},
    harness::ClusterSpec,
};

#[test]
fn no_promise_breaks_while_nodes_die_freeze_and_lose_their_disks() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(6).lease("3s"))?;
    let (record, sleep) = (cluster.path("record"), Duration::from_secs(4));
    let load =
        Load { record, hosts: 4, files: 100, seed: 1, prefix: String::new(), no_operator: false, sleep };
    run_under_faults(&mut cluster, &load, 7)?;
    let verdict = check(&read_record(&load.record)?);
    assert_eq!(verdict.violations, Vec::<String>::new());
    assert!(verdict.checked["P1"] > 4 && verdict.checked["P4"] > 1, "{verdict:?}");
    Ok(())
}
