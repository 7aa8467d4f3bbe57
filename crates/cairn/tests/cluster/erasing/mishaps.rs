//! An erasure that meets a loss, a collection, a push or a backup that dies.

use std::fs;

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{ClusterSpec, Finished, Process, Signal, wait_for},
};

use super::site::Site;
use crate::{
    mirror::{in_folder, keeping::lose_all, push},
    text,
};

fn erase_while_the_mirror_is_away(site: &Site, deed: &str) -> Result<Finished> {
    let (folder, away) = (site.cluster.path("mirror"), site.cluster.path("away"));
    fs::rename(&folder, &away)?;
    let done = site.erase(&[deed]);
    fs::rename(&away, &folder)?;
    done
}

#[test]
fn the_mirror_keeps_the_only_whole_copy_of_what_an_undo_has_brought_back() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
    site.back_up()?;
    push(&admin, &url, &[])?;
    site.erase(&["--yes"])?.ok()?;
    assert_eq!(erase_while_the_mirror_is_away(&site, "--undo")?.code, Some(3));
    lose_all(&mut site.cluster, 1)?;
    for _ in 0..3 {
        admin.run(&["mirror", "push", &url, "--delay", "0s", "--yes"])?;
    }
    assert_eq!(site.count_with_acme(&admin, &["--mirror", &url])?, 1);
    Ok(())
}

#[test]
fn a_push_is_incomplete_while_the_mirror_shows_what_was_erased_from_a_forgotten_and_damaged_snapshot()
-> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
    let id = site.back_up()?;
    push(&admin, &url, &[])?;
    assert_eq!(erase_while_the_mirror_is_away(&site, "--yes")?.code, Some(3));
    lose_all(&mut site.cluster, 1)?;
    admin.run(&["forget", &id])?.ok()?;
    let pushed = admin.run(&["mirror", "push", &url])?;
    assert_eq!((pushed.code, site.count_with_acme(&admin, &["--mirror", &url])?), (Some(3), 1), "{pushed:?}");
    Ok(())
}

#[test]
fn a_push_does_not_call_a_snapshot_damaged_that_is_erased_as_it_begins() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
    site.back_up()?;
    let hooks = site.cluster.hooks();
    hooks.arm("mirror.pinned")?;
    let pushing = Process::start(&mut admin.command(&["mirror", "push", &url, "--json"]))?;
    hooks.reached("mirror.pinned")?;
    // It commits, and then waits for the push.
    let erasing = site.start_erasing(&admin, &["--yes"])?;
    wait_for("the erasure", || Ok((site.count_with_acme(&admin, &[])? == 0).then_some(())))?;
    hooks.release("mirror.pinned")?;
    assert_eq!(pushing.wait()?.ok()?.json()?["snapshots_added"], 1);
    erasing.wait()?.ok()?;
    assert_eq!(site.count_with_acme(&admin, &["--mirror", &url])?, 0);
    Ok(())
}

#[test]
fn an_erasure_is_incomplete_if_a_backup_that_it_waits_for_leaves_no_snapshot() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    site.back_up()?;
    let (admin, hooks) = (&site.admin, site.cluster.hooks());
    ["backup.record_stored", "erase.waiting"].iter().try_for_each(|step| hooks.arm(step))?;
    let _backup = Process::start(&mut site.host.command(&["backup", text(&site.homes)]))?;
    hooks.reached("backup.record_stored")?;
    let erasing = site.start_erasing(admin, &["--yes"])?;
    hooks.reached("erase.waiting")?;
    // Like an eviction, this closes the writer of a backup that still runs.
    admin.run(&["host", "stop", "web"])?.ok()?;
    hooks.release("erase.waiting")?;
    let erased = erasing.wait()?;
    assert!(erased.code == Some(3) && erased.stderr.contains("left no snapshot"), "{erased:?}");
    Ok(())
}

#[test]
fn an_erasure_does_not_doubt_a_snapshot_that_was_purged_while_it_ran() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, other) = (site.admin.clone(), site.cluster.path("other"));
    write(&other.join("file"), &noise(9, 100_000))?;
    let (purged, _) = (site.host.snapshot(&other)?, site.back_up()?);
    admin.run(&["forget", &purged])?.ok()?;
    let hooks = site.cluster.hooks();
    hooks.arm("erase.listed")?;
    let erasing = site.start_erasing(&admin, &["--yes"])?;
    hooks.reached("erase.listed")?;
    admin.run(&["gc", "--purge"])?.ok()?;
    hooks.release("erase.listed")?;
    erasing.wait()?.ok().map(drop)
}

#[test]
fn a_reader_of_an_erased_version_keeps_its_pin_through_a_silence_that_evicts_a_backup() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1).lease("8s"))?;
    let (id, target, hooks) = (site.back_up()?, site.cluster.path("target"), site.cluster.hooks());
    hooks.arm("reader.located")?;
    let restore = Process::start(&mut site.host.command(&["restore", &id, text(&target)]))?;
    hooks.reached("reader.located")?;
    site.erase(&["--yes"])?.ok()?;
    hooks.arm("backup.record_stored")?;
    let backup =
        Process::start(&mut site.cluster.host("db")?.command(&["backup", text(&site.homes.join("bob"))]))?;
    hooks.reached("backup.record_stored")?;
    restore.signal(Signal::STOP);
    drop(backup);
    wait_for("an eviction", || Ok(site.cluster.log().contains("evicting a silent writer").then_some(())))?;
    assert_eq!(site.admin.run(&["gc", "--purge", "--json"])?.json()?["snapshots_pinned"], 1);
    Ok(())
}
