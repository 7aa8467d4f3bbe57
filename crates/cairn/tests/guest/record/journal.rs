//! The journal of changes under the packaged unit, which has no capabilities.

use anyhow::Result;

use super::host_with_units;

#[test]
fn backups_of_live_volumes_and_snapshots_go_by_the_journal_and_scan_after_a_kill() -> Result<()> {
    let Some(host) = host_with_units()? else { return Ok(()) };
    host.sh("vgcreate -q vg /dev/vdb
        for kind in ext4 xfs; do
            lvcreate -qy -L 320m -n $kind vg; mkfs.$kind -q /dev/vg/$kind; mount --mkdir /dev/vg/$kind /$kind
        done")?;
    let jobs = "[[job]]\nname = 'live'\npaths = ['/ext4']\n[[job]]\nname = 'frozen'\npaths = ['/xfs']\nsnapshot = true\n";
    host.write("/etc/cairn/jobs.toml", jobs)?;
    let back_up = |text: &str| -> Result<Vec<String>> {
        host.wait_until("socat -u /dev/null UNIX-CONNECT:/run/cairn-writes/socket.journal")?;
        let script =
            format!("echo {text} | tee /ext4/file >/xfs/file; CAIRN_SETTLE_SECONDS=0 cairn run --json");
        let outcomes: Vec<serde_json::Value> = serde_json::from_str(&host.sh(&script)?)?;
        assert_eq!(host.saved("/xfs/file")?.trim(), text);
        Ok(outcomes.iter().map(|it| it["backup"]["volumes"][0]["source"].as_str().unwrap().into()).collect())
    };
    assert_eq!(back_up("one")?, ["walk", "walk"]);
    assert_eq!(back_up("two")?, ["journal", "journal"]);
    host.sh("systemctl kill -s KILL cairn-writes; systemctl restart cairn-writes")?;
    assert_eq!(back_up("three")?, ["scan", "scan"]);
    let left = "umount /ext4 /xfs; systemctl stop cairn-writes; cd /sys/kernel/tracing; cat kprobe_events; ls instances";
    assert_eq!(host.sh(left)?, "");
    Ok(())
}
