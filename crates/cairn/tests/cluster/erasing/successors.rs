//! Erased data in the mirror, and after a fill or a recovery.

use std::fs;

use anyhow::Result;
use cairn_lab::harness::{ClusterSpec, wait_for};

use super::site::{Site, expect_gone, index, planted_chunks};
use crate::{
    mirror::{in_folder, listed, push, successors::made_for},
    recovery::{await_plan, lose_ledger},
};

#[test]
fn the_mirror_hides_it_at_the_next_push_and_drops_it_after_the_delay_and_the_holds() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
    let (forgotten, held) = (site.back_up()?, site.back_up()?);
    let chunks = planted_chunks(&admin)?;
    push(&admin, &url, &[])?;
    admin.run(&["forget", &forgotten])?.ok()?;
    site.erase(&["--yes"])?.ok()?;
    push(&admin, &url, &[])?;
    assert_eq!((listed(&admin, &url)?.len(), site.count_with_acme(&site.host, &["--mirror", &url])?), (2, 0));

    // Whoever erases and then destroys the cluster has destroyed nothing yet.
    let filled = made_for(&url, &admin)?;
    filled.admin().run(&["mirror", "fill", &url])?.ok()?;
    filled.admin().run(&["undelete", &forgotten])?.ok()?;
    assert_eq!(site.count_with_acme(filled.admin(), &[])?, 0);
    site.start_erasing(filled.admin(), &["--undo"])?.wait()?.ok()?;
    assert_eq!(site.count_with_acme(filled.admin(), &[])?, 2);

    let purge = || admin.run(&["mirror", "push", &url, "--purge", "--delay", "0s"]).map(|pushed| pushed.code);
    admin.run(&["undelete", &forgotten])?.ok()?;
    admin.run(&["hold", "add", "case", &held])?.ok()?;
    assert_eq!([purge()?, purge()?, purge()?], [Some(3); 3]);
    assert_eq!(site.count_in_mirror(&chunks)?, chunks.len());
    admin.run(&["hold", "release", "case"])?.ok()?;
    assert_eq!([purge()?, purge()?, purge()?], [Some(0); 3]);
    assert_eq!(site.count_in_mirror(&chunks)?, 0);
    admin.run(&["check", "--read-data", "--mirror", &url])?.ok()?;
    let filled = made_for(&url, &admin)?;
    filled.admin().run(&["mirror", "fill", &url])?.ok()?;
    assert_eq!(site.count_with_acme(filled.admin(), &[])?, 0);
    expect_gone(filled.admin(), &chunks)
}

#[test]
fn a_mirror_that_cannot_be_told_is_named_and_a_schedule_pushes_at_once() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
    site.back_up()?;
    push(&admin, &url, &[])?;
    let (folder, away) = (site.cluster.path("mirror"), site.cluster.path("away"));
    fs::rename(&folder, &away)?;
    let untold = site.erase(&["--yes"])?;
    fs::rename(&away, &folder)?;
    let count = push(&admin, &url, &[])?["snapshots"].as_u64();
    site.erase(&["--undo"])?.ok()?;
    push(&admin, &url, &[])?;
    admin.run(&["mirror", "schedule", &url])?.ok()?;
    site.erase(&["--yes"])?.ok()?;
    wait_for("a push", || Ok((site.count_with_acme(&admin, &["--mirror", &url])? == 0).then_some(())))?;
    assert!(untold.code == Some(3) && untold.stderr.contains(&url), "{untold:?}");
    assert_eq!(count, Some(1));
    Ok(())
}

#[test]
fn a_recovery_from_the_disks_alone_keeps_the_erasure_and_its_undoing() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    site.back_up()?;
    let (admin, chunks) = (site.admin.clone(), planted_chunks(&site.admin)?);
    for (deed, with_acme) in [("--yes", 0), ("--undo", 1), ("--yes", 0)] {
        site.erase(&[deed])?.ok()?;
        site.cluster.kill_all()?;
        fs::remove_dir_all(site.cluster.node_dir(0).join("data/ledger"))?;
        site.cluster.restart(0)?;
        await_plan(&admin, 0)?;
        admin.run(&["recover", "--yes"])?.ok()?;
        assert_eq!(admin.json(&["snapshots"])?.as_array().map(Vec::len), Some(1));
        assert_eq!(site.count_with_acme(&admin, &[])?, with_acme, "{deed}");
    }
    admin.run(&["hold", "release", "lost-ledger"])?.ok()?;
    expect_gone(&admin, &chunks)
}

#[test]
fn an_undo_that_was_never_committed_can_be_mended_after_a_recovery_has_found_it() -> Result<()> {
    let mut site =
        Site::start(ClusterSpec { code: Some("2+1".into()), ..ClusterSpec::nodes(3) }.lease("4s"))?;
    let (admin, id) = (site.admin.clone(), site.back_up()?);
    let chunks = planted_chunks(&admin)?;
    site.erase(&["--yes"])?.ok()?;
    site.cluster.hooks().arm("erase.records_stored")?;
    let undoing = site.start_erasing(&admin, &["--undo"])?;
    site.cluster.hooks().reached("erase.records_stored")?;
    site.cluster.kill(2)?;
    drop(undoing);
    site.cluster.hooks().release("erase.records_stored")?;
    let is_down = |node: &serde_json::Value| node["state"] == "down";
    admin.wait_for_status("the node's absence", |status| {
        status["nodes"].as_array().is_some_and(|all| all.iter().any(is_down))
    })?;
    wait_for("a purge of all but that node", || {
        assert_eq!(admin.run(&["gc", "--purge"])?.code, Some(3));
        Ok(index(&admin)?.is_disjoint(&chunks).then_some(()))
    })?;
    assert_eq!(planted_chunks(&admin)?.len(), 0);
    admin.run(&["check", "--read-data"])?.ok()?;
    lose_ledger(&mut site.cluster, 0..3)?;
    await_plan(&admin, 0)?;
    let recovered = admin.run(&["recover", "--yes"])?;
    assert!(recovered.code == Some(1) && (recovered.stdout + &recovered.stderr).contains(&id));
    admin.wait_for_status("the damage", |status| status["damaged_snapshots"] == 1)?;
    admin.run(&["erase", "--host", "web", "--mend"])?.ok()?;
    admin.run(&["hold", "release", "lost-ledger"])?.ok()?;
    admin.run(&["recover", "--yes"])?.ok()?;
    expect_gone(&admin, &chunks)?;
    assert_eq!(site.count_with_acme(&admin, &[])?, 0);
    Ok(())
}

#[test]
fn two_erasures_between_two_pushes_can_be_undone_after_a_fill() -> Result<()> {
    for is_purged in [false, true] {
        let mut site = Site::start(ClusterSpec::nodes(1))?;
        let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
        site.back_up()?;
        push(&admin, &url, &[])?;
        let [acme, bob] = ["acme", "bob"].map(|home| format!("--path={}", site.homes.join(home).display()));
        for path in [&acme, &bob] {
            admin.run(&["erase", "--host=web", "--yes", path])?.ok()?;
        }
        if is_purged {
            admin.run(&["gc", "--purge"])?.ok()?;
        }
        push(&admin, &url, &[])?;
        let filled = made_for(&url, &admin)?;
        filled.admin().run(&["mirror", "fill", &url])?.ok()?;
        // Without the version between them, they can be undone only together.
        let undos: &[&[&str]] = if is_purged { &[&[&acme, &bob]] } else { &[&[&bob], &[&acme]] };
        let pending = filled.admin().json(&["erase", "--host=web", "--list"])?;
        assert_eq!(pending.as_array().map(Vec::len), Some(undos.len()));
        for paths in undos {
            filled.admin().run(&[&["erase", "--host=web", "--undo"], *paths].concat())?.ok()?;
        }
        assert_eq!(site.count_with_acme(filled.admin(), &[])?, 1);
    }
    Ok(())
}

#[test]
fn a_fill_repeats_an_erasure_that_no_push_followed_unless_it_was_undone() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url)) = (site.admin.clone(), in_folder(&site.cluster));
    site.back_up()?;
    push(&admin, &url, &[])?;
    for (deed, with_acme) in [("--yes", 0), ("--undo", 1)] {
        site.erase(&[deed])?.ok()?;
        let filled = made_for(&url, &admin)?;
        filled.admin().run(&["mirror", "fill", &url])?.ok()?;
        assert_eq!(site.count_with_acme(filled.admin(), &[])?, with_acme);
    }
    push(&admin, &url, &[])?;
    assert_eq!(fs::read_dir(folder.join("erased"))?.count(), 0);
    Ok(())
}

#[test]
fn a_purge_that_mends_the_mirror_sends_no_erased_chunk() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url)) = (site.admin.clone(), in_folder(&site.cluster));
    site.back_up()?;
    let chunks = planted_chunks(&admin)?;
    push(&admin, &url, &[])?;
    site.erase(&["--yes"])?.ok()?;
    fs::remove_dir_all(folder.join("packs"))?;
    push(&admin, &url, &["--purge", "--delay", "0s"])?;
    assert_eq!((site.count_in_mirror(&chunks)?, site.count_with_acme(&admin, &["--mirror", &url])?), (0, 0));
    Ok(())
}

#[test]
fn a_rehearsals_erasure_goes_when_the_mirror_is_taken_back() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
    site.back_up()?;
    push(&admin, &url, &[])?;
    let filled = made_for(&url, &admin)?;
    filled.admin().run(&["mirror", "fill", &url])?.ok()?;
    site.start_erasing(filled.admin(), &["--yes"])?.wait()?.ok()?;
    for (owner, with_acme) in [(filled.admin(), 0), (&admin, 1)] {
        push(owner, &url, &["--take-over"])?;
        assert_eq!(site.count_with_acme(&admin, &["--mirror", &url])?, with_acme);
    }
    push(&admin, &url, &["--purge", "--delay", "0s"]).map(drop)
}
