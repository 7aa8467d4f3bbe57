//! A job visits only what has changed, and says how it knew.

use anyhow::Result;

use super::Host;

#[test]
fn a_job_says_where_its_changes_came_from_and_visits_no_more() -> Result<()> {
    for (kind, option, source) in [("ext4", "", "scan"), ("btrfs", "snapshot = true", "search")] {
        let Some(host) = Host::as_root_with(&format!("mkfs.{kind}"))? else { return Ok(()) };
        host.mount(kind)?;
        host.sh(
            "cd disk; mkdir -p $(seq 300); for folder in $(seq 300); do echo $folder >$folder/file; done",
        )?;
        host.write_jobs(&format!("[[job]]\nname = 'a'\npaths = ['$W/disk']\n{option}"))?;
        let back_up = || anyhow::Ok(host.run(&[], 0)?[0]["backup"].take());
        assert_eq!(back_up()?["volumes"][0]["source"], "walk");
        // The newest files may have been too new for a stamp.
        back_up()?;
        host.sh("echo more >>disk/7/file")?;
        let report = back_up()?;
        assert_eq!(
            (&report["volumes"][0]["source"], &report["files"]),
            (&source.into(), &300.into()),
            "{report}"
        );
        assert!(report["names_visited"].as_u64() < Some(50), "{report}");
        assert_eq!(host.saved("disk/7/file")?, "7\nmore\n");
        let shown = host.cairn(&["job", "show", "a"])?;
        assert!(
            shown.contains(&format!("/disk: {source}, ")) && shown.contains("no earlier backup"),
            "{shown}"
        );
    }
    Ok(())
}
