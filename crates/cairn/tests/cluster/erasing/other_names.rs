//! Erased data that snapshots have under another path too.

use std::{fs, os::unix::fs::symlink};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{ClusterSpec, Process},
};

use super::site::{Site, expect_gone, planted, planted_chunks};
use crate::text;

#[test]
fn it_follows_a_symlink_that_the_backup_was_given() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (srv, www) = (site.cluster.path("srv"), site.cluster.path("srv/www"));
    fs::create_dir(&srv)?;
    symlink(&site.homes, &www)?;
    site.host.run(&["backup", text(&srv), text(&www)])?.ok()?;
    let chunks = planted_chunks(&site.admin)?;
    site.homes = www;
    site.erase(&["--yes"])?.ok()?;
    expect_gone(&site.admin, &chunks)
}

#[test]
fn a_renamed_home_is_named_though_its_files_have_no_stamps() -> Result<()> {
    let site = Site::start(ClusterSpec::nodes(1))?;
    let back_up = || {
        Process::run(site.host.command(&["backup", text(&site.homes)]).env("CAIRN_SETTLE_SECONDS", "3600"))?
            .ok()
    };
    back_up()?;
    fs::rename(site.homes.join("acme"), site.homes.join("suspended"))?;
    back_up()?;
    let erased = site.erase(&["--yes"])?;
    assert!(erased.code == Some(3) && erased.stdout.contains("suspended"), "{erased:?}");
    Ok(())
}

#[test]
fn an_expired_dump_leaves_the_patches_in_a_folder_with_another_number() -> Result<()> {
    let Site { cluster, admin, host, .. } = Site::start(ClusterSpec::nodes(1))?;
    let save = |path: &str, bytes: Vec<u8>| {
        let stream = cluster.path("stream");
        write(&stream, &bytes)?;
        host.run(&[
            "backup",
            "--json",
            "--stdin-filename",
            path,
            "--stdin-from-command",
            "--",
            "cat",
            text(&stream),
        ])?
        .snapshot()
    };
    let first = save("/c1/db.sql", planted(5, 1_000_000))?;
    let (chunks, other) = (planted_chunks(&admin)?, save("/c2/db.sql", noise(5, 1_000_000))?);
    save("/c1/db.sql", noise(6, 1_000_000))?;
    admin.run(&["forget", &first])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    admin.run(&["erase", "--host=web", "--path=/c1", "--yes"])?.ok()?;
    expect_gone(&admin, &chunks)?;
    assert!(host.command(&["dump", &other, "/c2/db.sql"]).output()?.stdout == noise(5, 1_000_000));
    Ok(())
}

#[test]
fn an_undo_does_not_take_back_a_later_erasure_of_one_of_its_paths() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    site.back_up()?;
    let bob = site.homes.join("bob");
    site.erase(&["--yes", "--path", text(&bob)])?.ok()?;
    site.erase(&["--yes"])?.ok()?;
    let undone = site.erase(&["--undo", "--path", text(&bob)])?;
    assert!(undone.code == Some(1) && undone.stderr.contains("erased later"), "{undone:?}");
    Ok(())
}

#[test]
fn the_log_of_an_erased_database_is_named_until_it_is_erased_too() -> Result<()> {
    let site = Site::start(ClusterSpec::nodes(1))?;
    let (database, log) = (site.homes.join("shop.db"), site.homes.join("shop.db-wal"));
    write(&database, &noise(1, 4096))?;
    write(&log, b"\x37\x7f\x06\x82rows")?;
    write(&site.homes.join("shop.db-journal"), b"only named like a log")?;
    site.host.run(&["backup", text(&site.homes)])?.ok()?;
    let erase = ["erase", "--host=web", "--yes", "--path", text(&database)];
    for _ in 0..2 {
        let erased = site.admin.run(&erase)?;
        assert!(erased.code == Some(3) && erased.stdout.contains("shop.db-wal is a log"), "{erased:?}");
    }
    site.admin.run(&[&erase[..], &["--path", text(&log)]].concat())?.ok()?;
    assert!(!site.host.run(&["ls", "latest", text(&site.homes)])?.ok()?.stdout.contains("shop.db-wal"));
    Ok(())
}

#[test]
fn so_is_a_journal_whose_header_sqlite_has_zeroed() -> Result<()> {
    let site = Site::start(ClusterSpec::nodes(1))?;
    let (database, log) = (site.homes.join("shop.db"), site.homes.join("shop.db-journal"));
    write(&database, &noise(1, 4096))?;
    write(&log, &[&[0; 512][..], &noise(2, 4104)].concat())?;
    site.host.run(&["backup", text(&site.homes)])?.ok()?;
    let erase = ["erase", "--host=web", "--yes", "--path", text(&database)];
    let erased = site.admin.run(&erase)?;
    assert!(erased.code == Some(3) && erased.stdout.contains("shop.db-journal is a log"), "{erased:?}");
    site.admin.run(&[&erase[..], &["--path", text(&log)]].concat())?.ok().map(drop)
}
