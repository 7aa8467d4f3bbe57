//! `cairn erase`.

mod bases;
mod disks;
mod mishaps;
mod model;
mod other_names;
mod site;
mod successors;
mod undoing;
mod views;

use std::fs;

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, Process, Signal, wait_for},
    manifest::Manifest,
};

use self::site::{Site, expect_gone, index, planted, planted_chunks};
use crate::{recovery::expect_refusal, text};

#[test]
fn planted_bytes_leave_large_files_tiny_files_dumps_patches_and_the_trash() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, host, dump) = (site.admin.clone(), site.host.clone(), site.homes.join("db1.sql"));
    let stream = site.cluster.path("stream");
    write(&stream, &planted(9, 100_000))?;
    host.run(&[
        "backup",
        "--stdin-from-command",
        "--stdin-filename",
        "acme.sql",
        "--",
        "cat",
        text(&stream),
    ])?
    .ok()?;
    write(&dump, &planted(5, 1_000_000))?;
    let first = site.back_up()?;
    // Another customer's dump is patched against Acme's. So is a file that Acme has handed over, once Bob has edited it.
    write(&site.homes.join("db2.sql"), &noise(5, 1_000_000))?;
    fs::rename(site.homes.join("acme/www/video"), site.homes.join("bob/video"))?;
    site.back_up()?;
    fs::write(site.homes.join("bob/video"), noise(1, 600_000))?;
    site.back_up()?;
    let (with_bobs_copy, _) = site.snapshots.remove(1);
    admin.run(&["forget", &with_bobs_copy])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    let (chunks, before) = (planted_chunks(&admin)?, index(&admin)?);
    admin.run(&["forget", &first])?.ok()?;

    let dumps = ["--path", text(&dump), "--path", "/acme.sql"];
    assert!(site.start_erasing(&host, &["--yes"])?.wait()?.stderr.contains("only the admin"));
    assert!(site.erase(&dumps)?.stderr.contains("from 3 snapshots of web; pass --yes"));
    assert!(site.erase(&["--yes", "--path", "/typo"])?.stderr.contains("no snapshot of web has /typo"));
    assert!(site.erase(&["--yes", "--path", "/"])?.stderr.contains("host remove"));
    let plan = site.erase(&[&dumps[..], &["--dry-run"]].concat())?.ok()?.json()?;
    assert_eq!(index(&admin)?, before);

    let done = site.erase(&[&dumps[..], &["--yes"]].concat())?.ok()?.json()?;
    assert_eq!(plan["snapshots"], done["snapshots"]);
    assert_eq!([&done["snapshots"][1]["files"], &done["snapshots"][1]["bytes"]], [6, 1_636_036]);
    assert!(done["bytes_stored_whole"].as_u64() > Some(1_400_000), "{done}");
    admin.run(&["undelete", "--host", "web"])?.ok()?;
    assert_eq!(site.count_with_acme(&host, &[])?, 0);
    expect_gone(&admin, &chunks)?;
    assert_eq!(site.count_with_acme(&host, &[])?, 0);
    let dumped = host.command(&["dump", &site.snapshots[1].0]).arg(site.homes.join("db2.sql")).output()?;
    assert!(dumped.stdout == noise(5, 1_000_000));
    assert!(
        admin
            .run(&["audit"])?
            .stdout
            .lines()
            .any(|line| line.contains("erase") && line.contains("/acme.sql"))
    );
    Ok(())
}

#[test]
fn a_base_from_a_dump_that_has_expired_goes_too() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let dump = site.homes.join("db1.sql");
    write(&dump, &planted(5, 1_000_000))?;
    let expired = site.host.snapshot(&site.homes)?;
    write(&site.homes.join("db2.sql"), &noise(5, 1_000_000))?;
    write(&dump, &planted(6, 1_000_000))?;
    site.back_up()?;
    site.admin.run(&["forget", &expired])?.ok()?;
    site.admin.run(&["gc", "--purge"])?.ok()?;
    let chunks = planted_chunks(&site.admin)?;
    site.erase(&["--yes", "--path", text(&dump)])?.ok()?;
    expect_gone(&site.admin, &chunks)
}

#[test]
fn a_neighbours_patches_may_go_on_resting_on_its_own_earlier_ones() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (dump, mut neighbour) = (site.homes.join("db1.sql"), noise(6, 1_000_000));
    write(&dump, &noise(5, 1_000_000))?;
    for hour in 0..5 {
        neighbour[hour * 8192..][..8192].copy_from_slice(&noise(10 + hour as u64, 8192));
        write(&site.homes.join("db2.sql"), &neighbour)?;
        site.back_up()?;
    }
    let done = site.erase(&["--yes", "--path", text(&dump)])?.ok()?.json()?;
    assert_eq!(done["bytes_stored_whole"], 0);
    Ok(())
}

#[test]
fn it_can_be_undone_for_as_long_as_the_grace_period_a_hold_or_the_lock_lasts() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, held) = (site.admin.clone(), site.back_up()?);
    site.back_up()?;
    let (listed, acme) = (admin.json(&["snapshots"])?, Manifest::of(&site.homes.join("acme"))?);
    let night = site.homes.join("bob/night0");
    let other = ["erase", "--host", "web", "--path", text(&night)];
    site.erase(&["--yes"])?.ok()?;
    admin.run(&[&other[..], &["--yes"]].concat())?.ok()?;
    admin.run(&["gc"])?.ok()?;
    assert_eq!(admin.json(&["erase", "--host", "web", "--list"])?.as_array().map(Vec::len), Some(2));
    assert!(site.erase(&["--undo"])?.stderr.contains("night0 was erased later"));
    admin.run(&[&other[..], &["--undo"]].concat())?.ok()?;
    site.erase(&["--undo"])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    assert_eq!((site.count_with_acme(&site.host, &[])?, admin.json(&["snapshots"])?), (2, listed));

    admin.run(&["hold", "add", "case", &held])?.ok()?;
    assert_eq!(site.erase(&["--yes"])?.ok()?.json()?["pending"]["holds"][0], "case");
    expect_refusal(&admin, &["forget", &held], "under the hold case")?;
    assert_eq!((admin.run(&["gc", "--purge"])?.code, site.count_with_acme(&admin, &[])?), (Some(3), 0));
    assert_eq!((site.erase(&["--undo"])?.code, site.count_with_acme(&admin, &[])?), (Some(3), 1));

    admin.run(&["hold", "release", "case"])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    admin.run(&["policy", "set", "--lock", "1h"])?.ok()?;
    site.erase(&["--yes"])?.ok()?;
    assert_eq!(admin.run(&["gc", "--purge"])?.code, Some(3));
    assert_eq!(site.erase(&["--undo"])?.json()?["snapshots"][0]["id"], held);
    acme.expect_same(&admin.restored(&held, &site.homes.join("acme"))?)
}

#[test]
fn it_may_be_killed_at_each_step_or_stand_there_through_a_purge() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1).lease("4s"))?;
    site.back_up()?;
    let (admin, chunks) = (site.admin.clone(), planted_chunks(&site.admin)?);
    let steps = ["erase.surveyed", "backup.segment_stored", "backup.checkpointed", "erase.records_stored"];
    for step in steps.into_iter().chain(["erase.committed"]) {
        site.cluster.hooks().arm(step)?;
        let erasing = site.start_erasing(&admin, &["--yes"])?;
        site.cluster.hooks().reached(step)?;
        drop(erasing);
        site.cluster.hooks().release(step)?;
        assert_eq!(site.count_with_acme(&admin, &[])?, usize::from(steps.contains(&step)), "{step}");
    }
    // The listings of that erasure are now garbage, and the next one reuses them while they are being collected.
    site.erase(&["--undo"])?.ok()?;
    site.cluster.hooks().arm("erase.records_stored")?;
    let erasing = site.start_erasing(&admin, &["--yes"])?;
    site.cluster.hooks().reached("erase.records_stored")?;
    assert_eq!(admin.run(&["gc", "--purge"])?.code, Some(3));
    site.cluster.hooks().release("erase.records_stored")?;
    erasing.wait()?.ok()?;
    expect_gone(&admin, &chunks)?;
    assert_eq!(site.erase(&["--yes"])?.ok()?.json()?["snapshots"], serde_json::json!([]));
    assert_eq!(site.count_with_acme(&admin, &[])?, 0);
    assert_eq!(admin.json(&["job", "list", "--host", "admin"])?, serde_json::json!([]));
    Ok(())
}

#[test]
fn a_running_backup_keeps_its_parent_and_later_backups_are_whole() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    site.back_up()?;
    let (admin, chunks) = (site.admin.clone(), planted_chunks(&site.admin)?);
    // This backup has taken all of Acme's files from its parent, without a lookup.
    ["backup.record_stored", "erase.waiting"].iter().try_for_each(|step| site.cluster.hooks().arm(step))?;
    let backup = Process::start(&mut site.host.command(&["backup", "--json", text(&site.homes)]))?;
    site.cluster.hooks().reached("backup.record_stored")?;
    let erasing = site.start_erasing(&admin, &["--yes"])?;
    site.cluster.hooks().reached("erase.waiting")?;
    assert_eq!(admin.run(&["gc", "--purge"])?.code, Some(3));
    site.cluster.hooks().release("backup.record_stored")?;
    let overlapping = site.note(backup.wait()?.snapshot()?)?;
    site.host.expect_restores(&overlapping, &site.homes)?;
    site.cluster.hooks().release("erase.waiting")?;
    erasing.wait()?.ok()?;
    assert_eq!(site.count_with_acme(&site.host, &[])?, 0);
    expect_gone(&admin, &chunks)?;

    // The host still has the files, and its cache. No snapshot has a say over them, and the next backup saves them again.
    let homes = text(&site.homes);
    site.host.run(&["restore", &overlapping, homes, "--strip-prefix", homes, "--delete"])?.ok()?;
    assert!(site.homes.join("acme/tiny").exists());
    site.host.expect_restores(&site.host.snapshot(&site.homes)?, &site.homes)?;
    site.remove_acme()?;
    site.erase(&["--yes"])?.ok()?;
    let last = site.host.run(&["backup", "--json", homes])?.ok()?;
    assert!(!last.stderr.contains("warning"), "{}", last.stderr);
    expect_gone(&admin, &chunks)?;
    site.host.expect_restores(&last.snapshot()?, &site.homes)
}

#[test]
fn a_running_backups_patches_are_found_after_a_purge_and_later_ones_use_no_erased_base() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, video, first) = (site.admin.clone(), site.homes.join("bob/video"), site.back_up()?);
    fs::rename(site.homes.join("acme/www/video"), &video)?;
    site.remove_acme()?;
    let with_bobs_copy = site.host.snapshot(&site.homes)?;
    fs::write(&video, noise(1, 600_000))?;
    site.back_up()?;
    admin.run(&["forget", &with_bobs_copy, &first])?.ok()?;
    site.snapshots.remove(0);
    let chunks = planted_chunks(&admin)?;
    ["backup.record_stored", "erase.waiting"].iter().try_for_each(|step| site.cluster.hooks().arm(step))?;
    let backup = Process::start(&mut site.host.command(&["backup", "--json", text(&site.homes)]))?;
    site.cluster.hooks().reached("backup.record_stored")?;
    let erasing = site.start_erasing(&admin, &["--yes"])?;
    site.cluster.hooks().reached("erase.waiting")?;
    admin.run(&["gc", "--purge"])?;
    ["backup.record_stored", "erase.waiting"]
        .iter()
        .try_for_each(|step| site.cluster.hooks().release(step))?;
    site.note(backup.wait()?.snapshot()?)?;
    erasing.wait()?.ok()?;
    expect_gone(&admin, &chunks)?;

    // The host's cache still has the signatures of the bases that have gone.
    fs::write(&video, [b"edited", &noise(1, 600_000)[6..]].concat())?;
    site.back_up()?;
    assert_eq!(site.count_with_acme(&admin, &[])?, 0);
    Ok(())
}

#[test]
fn an_evicted_restore_pins_the_version_that_it_opened() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1).lease("4s"))?;
    let (id, target, hooks) = (site.back_up()?, site.cluster.path("target"), site.cluster.hooks());
    ["reader.located", "reader.pinned_again"].iter().try_for_each(|step| hooks.arm(step))?;
    let restore = Process::start(&mut site.host.command(&["restore", &id, text(&target)]))?;
    hooks.reached("reader.located")?;
    let evictions = || site.cluster.log().matches("evicting a silent writer").count();
    let before = evictions();
    restore.signal(Signal::STOP);
    wait_for("its eviction", || Ok((evictions() > before).then_some(())))?;
    let admin = Client { hooks: None, ..site.admin.clone() };
    site.start_erasing(&admin, &["--yes"])?.wait()?.ok()?;
    restore.signal(Signal::CONT);
    hooks.reached("reader.pinned_again")?;
    assert_eq!(admin.run(&["gc", "--purge", "--json"])?.json()?["snapshots_pinned"], 1);
    Ok(())
}
