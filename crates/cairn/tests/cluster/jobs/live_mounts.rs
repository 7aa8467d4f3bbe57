//! A mount that a job with snapshots reads live must not have changed since they were made.

use anyhow::Result;

use super::Host;

#[test]
fn a_live_mount_that_has_changed_since_the_snapshots_is_a_flaw_unless_it_is_accepted() -> Result<()> {
    let Some(host) = Host::as_root_with("mkfs.btrfs mkfs.ext4")? else { return Ok(()) };
    host.mount("btrfs")?;
    host.sh("mkdir -p disk/db/log; truncate -s 32M small; mkfs.ext4 -q small; mount small disk/db/log; mkdir disk/db/log/old")?;
    let flaws_after = |change: &str, more: &str, exit| {
        host.write_jobs(&format!(
            "[[job]]\nname = 'db'\npaths = ['$W/disk/db']\nsnapshot = true\n{more}\n\
             before = 'cd $W/disk/db; date | tee table log/1 log/old/0'\nafter_snapshot = 'cd $W/disk/db; {change}'"
        ))?;
        let flaws = host.run(&[], exit)?[0]["backup"]["flaws"].as_array().cloned().unwrap_or_default();
        anyhow::Ok(Vec::from_iter(
            flaws.iter().map(|flaw| host.path("disk/db/log").to_str() == flaw["path"].as_str()),
        ))
    };
    assert!(flaws_after("date >>table", "", 0)?.is_empty());
    for change in ["date >>log/1", "rm log/old/0"] {
        assert_eq!(flaws_after(change, "", 3)?, [true], "{change}");
    }
    assert!(flaws_after("date >>log/1", "read_live = ['$W/disk/db/log']", 0)?.is_empty());
    Ok(())
}
