//! What a cluster that is filled from a mirror may expire.

use anyhow::Result;
use cairn_lab::harness::{Client, ClusterSpec};

use super::{in_folder, push};
use crate::{client_crashes::source, text};

#[test]
fn a_filled_cluster_keeps_what_the_rules_and_holds_kept() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), files) = (cluster.admin(), in_folder(&cluster), source(&cluster, 1, 1)?);
    for name in ["plain", "held", "own", "job"] {
        let host = cluster.host(name)?;
        (0..3).try_for_each(|_| host.json(&["backup", text(&files), "--job", "files"]).map(drop))?;
    }
    // A schedule would expire snapshots during the test, so these hours are never now.
    let later = (jiff::Timestamp::now() + jiff::SignedDuration::from_hours(12)).strftime("%H:%M").to_string();
    for command in [
        &format!("policy set --keep-last 2 --keep-yearly 1 --daily-floor 0 --collect-at {later}"),
        "hold add lawsuit --host held",
        "policy set --host own --keep-last 3",
        "policy set --host job --job files --keep-last 3",
    ] {
        admin.json(&Vec::from_iter(command.split(' ')))?;
    }
    push(admin, &url, &[])?;
    let verdicts = |admin: &Client| admin.json(&["forget", "--policy", "--dry-run"]);
    let before = verdicts(admin)?;
    assert_eq!(before["kept"].as_array().map(Vec::len), Some(11), "{before}");

    let options =
        ["--mirror", &url, "--original-is-lost", "--config", text(&admin.config)].map(String::from).into();
    let new = crate::start(ClusterSpec { options, ..ClusterSpec::nodes(1) })?;
    new.admin().json(&["mirror", "fill", &url])?;
    let after = cairn_lab::harness::wait_for("the snapshots to be assessed", || {
        Ok(Some(verdicts(new.admin())?).filter(|after| after["forgotten"][0].is_object()))
    })?;
    assert_eq!(after, before);
    Ok(())
}
