//! The bases of patches have bytes that no listed file has.

use std::fs;

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, Process},
};

use super::site::{Site, planted, planted_chunks};
use crate::text;

#[test]
#[should_panic(expected = "the overwritten bytes are still kept")]
fn overwritten_bytes_go_with_the_last_snapshot_that_had_them() {
    let kept = || -> Result<_> {
        let cluster = crate::start(ClusterSpec::nodes(1))?;
        let (admin, host, home) = (cluster.admin(), cluster.host("web")?, cluster.path("home"));
        write(&home.join("table"), &planted(1, 600_000))?;
        let first = host.snapshot(&home)?;
        write(&home.join("table"), &noise(1, 600_000))?;
        host.snapshot(&home)?;
        admin.run(&["forget", &first])?.ok()?;
        planted_chunks(admin)
    };
    assert!(kept().unwrap().is_empty(), "the overwritten bytes are still kept");
}

#[test]
fn a_folders_credential_opens_nothing_of_a_similar_file_elsewhere() -> Result<()> {
    for (file, is_stream) in [("db.sql", false), ("shop/db.sql", false), ("db.sql", true)] {
        let cluster = crate::start(ClusterSpec::nodes(1))?;
        let (admin, host, homes) = (cluster.admin(), cluster.host("web")?, cluster.path("home"));
        let (own, config) = (homes.join("2027-01-06"), cluster.path("restorer.toml"));
        for (folder, bytes) in [(&homes.join("2027-01-05"), planted(1, 600_000)), (&own, noise(1, 600_000))] {
            let path = folder.join(file);
            write(&path, &bytes)?;
            let as_stream = [
                "backup",
                "--json",
                "--job=dump",
                "--stdin-from-command",
                "--stdin-filename",
                text(&path),
                "--",
                "cat",
                text(&path),
            ];
            if is_stream {
                host.run(&as_stream)?.snapshot()?
            } else {
                host.snapshot(&homes)?
            };
        }
        let add = ["operator", "add", "restorer", "--role=restore", "--host=web", "--path", text(&own)];
        admin.run(&[&add[..], &["--out", text(&config)]].concat())?.ok()?;
        assert!(planted_chunks(&Client { config, ..admin.clone() })?.is_empty(), "{file}, {is_stream}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "builds on erased data before this has rewritten it")]
fn an_erasure_ends_though_each_backup_begins_as_the_last_one_commits() {
    let erasure = || -> Result<_> {
        let mut site = Site::start(ClusterSpec::nodes(1))?;
        let (admin, video, first) = (site.admin.clone(), site.homes.join("bob/video"), site.back_up()?);
        fs::rename(site.homes.join("acme/www/video"), &video)?;
        site.remove_acme()?;
        let with_bobs_copy = site.host.snapshot(&site.homes)?;
        fs::write(&video, noise(1, 600_000))?;
        site.back_up()?;
        admin.run(&["forget", &with_bobs_copy, &first])?.ok()?;
        let hooks = site.cluster.hooks();
        let begin_backup = || {
            hooks.arm("backup.record_stored")?;
            let backup = Process::start(&mut site.host.command(&["backup", text(&site.homes)]))?;
            hooks.reached("backup.record_stored").map(|_| backup)
        };
        let mut first_backup = Some(begin_backup()?);
        hooks.arm("erase.listed")?;
        let erasing = site.start_erasing(&admin, &["--yes"])?;
        // Before each pass but the last, a backup takes the snapshot that the pass is about to rewrite as its parent.
        for pass in 0..3 {
            hooks.reached("erase.listed")?;
            let backup = first_backup.take().map_or_else(begin_backup, Ok)?;
            hooks.arm("erase.waiting")?;
            hooks.release("erase.listed")?;
            hooks.reached("erase.waiting")?;
            hooks.release("backup.record_stored")?;
            backup.wait()?.ok()?;
            if pass < 2 {
                hooks.arm("erase.listed")?;
            }
            hooks.release("erase.waiting")?;
        }
        erasing.wait()
    };
    let erased = erasure().unwrap();
    assert!(erased.code == Some(0), "{}", erased.stderr);
}
