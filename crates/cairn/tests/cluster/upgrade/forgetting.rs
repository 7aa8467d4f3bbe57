//! An earlier release chooses what to forget by fewer rules than the cluster may have.

use anyhow::Result;
use cairn_core::{Build, Level, SnapshotId};
use cairn_lab::harness::{Client, ClusterSpec};
use cairn_ledger::{Command, messages::Submit};

use crate::{client_crashes::source, reading::rogue::connect};

/// Sends what `build` does once it has chosen the first snapshot.
fn forget_as(build: Build, admin: &Client) -> Result<()> {
    let credential = std::fs::read_to_string(&admin.config)?.parse()?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let ledger = connect(&credential)?.ledger.clone();
        let listed = ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        let command = Command::Forget(vec![listed[0].0.id]);
        ledger.ask(Submit { command, map_version: 0, build, link: None, held_pieces: None }).await?.outcome?;
        Ok(())
    })
}

#[test]
fn an_earlier_release_forgets_nothing() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let admin = cluster.admin();
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    for (version, level) in [("0.2.0", Level::SECOND), ("0.3.0", Level::THIRD)] {
        let error = forget_as(Build { version: version.into(), level }, admin).unwrap_err().to_string();
        assert!(error.contains("upgrade it on this machine"), "{error}");
    }
    assert_eq!(admin.json(&["snapshots"])?.as_array().map(Vec::len), Some(1));
    forget_as(Build { version: Build::VERSION.into(), level: Level::NEWEST }, admin)?;
    assert_eq!(admin.json(&["snapshots"])?.as_array().map(Vec::len), Some(0));
    Ok(())
}
