//! Backups of ZFS datasets as they are, without a snapshot of Cairn's.

use anyhow::Result;
use cairn_guest::Host;

#[test]
fn a_datasets_visible_snapshots_are_left_out_unless_named() -> Result<()> {
    let Some(host) = Host::boot(env!("CARGO_BIN_EXE_cairn"), 1)? else { return Ok(()) };
    host.sh("modprobe zfs; zpool create -O snapdir=visible tank /dev/vdb
        echo old >/tank/doc; zfs snapshot tank@noon; zfs snapshot tank@night; echo new >/tank/doc")?;
    let files_in = |paths: &str| -> Result<_> {
        let report: serde_json::Value =
            serde_json::from_str(&host.sh(&format!("cairn backup --json {paths}"))?)?;
        Ok(report["files"].clone())
    };
    assert_eq!(files_in("/tank")?, 1);
    assert_eq!(files_in("/tank /tank/.zfs/snapshot/noon")?, 2);
    assert_eq!(host.saved("/tank/.zfs/snapshot/noon/doc")?, "old\n");
    // The going of a snapshot that was mounted is no loss.
    assert_eq!(files_in("/tank")?, 1);
    host.sh("zfs destroy tank@noon")?;
    assert_eq!(files_in("/tank")?, 1);
    Ok(())
}
