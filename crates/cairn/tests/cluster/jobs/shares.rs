//! The spot check of one job leaves the later jobs their time.

use std::{fs, os::unix::fs::PermissionsExt};

use anyhow::Result;
use cairn_lab::harness::{Client, ClusterSpec, LocalCluster};

use super::Host;

const CAIRN: &str = env!("CARGO_BIN_EXE_cairn");

/// The file `clock` says how far its cluster's clock is ahead.
fn host_with_a_clock() -> Result<Host> {
    let work = tempfile::tempdir()?;
    let (clock, node) = (work.path().join("clock"), work.path().join("node"));
    fs::write(&clock, "+0d\n")?;
    let script = format!(
        "#!/bin/sh\nexport DONT_FAKE_MONOTONIC=1 FAKETIME_NO_CACHE=1 FAKETIME_TIMESTAMP_FILE={clock:?}\n\
         LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' exec {CAIRN:?} \"$@\"\n"
    );
    fs::write(&node, script)?;
    fs::set_permissions(&node, fs::Permissions::from_mode(0o755))?;
    let cluster = LocalCluster::start(node, ClusterSpec::nodes(1))?;
    Ok(Host { client: Client { binary: CAIRN.into(), ..cluster.host("web")? }, work, _cluster: cluster })
}

#[test]
fn a_spot_check_waits_until_the_next_job_is_known_to_leave_it_time() -> Result<()> {
    let host = host_with_a_clock()?;
    let files = "[[job]]\nname = 'files'\npaths = ['$W/data']\n";
    host.sh("mkdir data; echo x >data/x")?;
    host.write_jobs(files)?;
    host.run(&[], 0)?;
    let is_behind_after_a_run = || {
        host.run(&[], 0)?;
        anyhow::Ok(!host._cluster.admin().json(&["status"])?["late_spot_checks"][0].is_null())
    };
    // Only the later job has an end.
    let end = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(10);
    host.write_jobs(&format!(
        "{files}[[job]]\nname = 'db'\nsave_as = '/db'\ndump = 'echo x'\nstop_at = '{end}'"
    ))?;
    host.sh("echo +20d >draft; mv draft clock")?;
    assert_eq!([is_behind_after_a_run()?, is_behind_after_a_run()?], [true, false]);
    Ok(())
}
