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

    let purge = || {
        admin.run(&["mirror", "push", &url, "--purge", "--delay", "0s", "--yes"]).map(|pushed| pushed.code)
    };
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
    // The last erasure comes after a recovery, which may have lost track of a mirror.
    for (deed, code, with_acme) in [("--yes", 0, 0), ("--undo", 0, 1), ("--yes", 3, 0)] {
        let done = site.erase(&[deed])?;
        assert!(
            done.code == Some(code) && done.stderr.contains("track of a mirror") == (code == 3),
            "{done:?}"
        );
        site.cluster.kill_all()?;
        fs::remove_dir_all(site.cluster.node_dir(0).join("data/ledger"))?;
        site.cluster.restart(0)?;
        await_plan(&admin, 0)?;
        admin.run(&["recover", "--yes"])?.ok()?;
        assert_eq!(admin.json(&["snapshots"])?.as_array().map(Vec::len), Some(1));
        assert_eq!(site.count_with_acme(&admin, &[])?, with_acme, "{deed}");
    }
    admin.run(&["hold", "release", "lost-ledger"])?.ok()?;
    site.erase(&["--yes"])?.ok()?;
    expect_gone(&admin, &chunks)
}

#[test]
fn an_undo_that_was_never_committed_can_be_mended_after_a_recovery_has_found_it() -> Result<()> {
    recover_after_a_killed_undo(false)
}

#[test]
fn a_recovery_passes_over_an_undo_that_the_nodes_have_noted_as_abandoned() -> Result<()> {
    recover_after_a_killed_undo(true)
}

fn recover_after_a_killed_undo(has_notes: bool) -> Result<()> {
    let mut site =
        Site::start(ClusterSpec { code: Some("2+1".into()), ..ClusterSpec::nodes(3) }.lease("4s"))?;
    let (admin, id) = (site.admin.clone(), site.back_up()?);
    let chunks = planted_chunks(&admin)?;
    site.erase(&["--yes"])?.ok()?;
    site.cluster.hooks().arm("erase.records_stored")?;
    let undoing = site.start_erasing(&admin, &["--undo"])?;
    site.cluster.hooks().reached("erase.records_stored")?;
    let notes = [0, 1, 2].map(|node| site.cluster.node_dir(node).join("data/hosts/roster"));
    let earlier_note = wait_for("a note", || Ok(fs::read(&notes[0]).ok()))?;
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
    site.cluster.host("marker")?;
    wait_for("a later note", || Ok(fs::read(&notes[0])?.windows(6).any(|it| it == b"marker").then_some(())))?;
    if !has_notes {
        (0..2).try_for_each(|node| site.cluster.kill(node))?;
        notes[..2].iter().try_for_each(|note| fs::write(note, &earlier_note))?;
    }
    lose_ledger(&mut site.cluster, 0..3)?;
    await_plan(&admin, 0)?;
    if !has_notes {
        let recovered = admin.run(&["recover", "--yes"])?;
        assert!(recovered.code == Some(1) && (recovered.stdout + &recovered.stderr).contains(&id));
        admin.wait_for_status("the damage", |status| status["damaged_snapshots"] == 1)?;
        admin.run(&["erase", "--host", "web", "--mend"])?.ok()?;
        admin.run(&["hold", "release", "lost-ledger"])?.ok()?;
    }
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
        let (folder, away) = (site.cluster.path("mirror"), site.cluster.path("away"));
        fs::rename(&folder, &away)?;
        for path in [&acme, &bob] {
            assert_eq!(admin.run(&["erase", "--host=web", "--yes", path])?.code, Some(3));
        }
        fs::rename(&away, &folder)?;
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
fn an_erasure_and_its_undoing_reach_readers_and_fills_of_the_mirror_without_a_push() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
    let id = site.back_up()?;
    push(&admin, &url, &["--delay", "0s", "--yes"])?;
    // The mirror may be a copy that was made once, so it hears of neither.
    site.host.snapshot(&site.homes)?;
    admin.run(&["forget", &id])?.ok()?;
    for (deed, with_acme) in [("--yes", 0), ("--undo", 1), ("--yes", 0)] {
        site.erase(&[deed])?.ok()?;
        assert_eq!(site.count_with_acme(&admin, &["--mirror", &url])?, with_acme);
        let rows = admin.json(&["snapshots", "--mirror", &url])?;
        assert!(rows.as_array().map(Vec::len) == Some(1) && rows[0]["forgotten"].is_null(), "{rows}");
        let filled = made_for(&url, &admin)?;
        filled.admin().run(&["mirror", "fill", &url])?.ok()?;
        assert_eq!(site.count_with_acme(filled.admin(), &[])?, with_acme);
    }
    (0..2).try_for_each(|_| push(&admin, &url, &[]).map(drop))?;
    admin.run(&["check", "--read-data", "--mirror", &url])?.ok().map(drop)
}

#[test]
fn an_erasure_names_the_snapshots_with_its_paths_that_only_a_mirror_has() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
    let (_, with) = (site.back_up()?, site.back_up()?);
    let without = site.host.snapshot(&site.homes.join("bob"))?;
    push(&admin, &url, &[])?;
    admin.run(&["forget", &with, &without])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    let erased = site.erase(&["--yes"])?;
    let report: serde_json::Value = serde_json::from_str(&erased.stdout)?;
    let named =
        Vec::from_iter(report["unfinished"].as_array().into_iter().flatten().map(|it| it["id"].as_str()));
    assert_eq!((erased.code, named), (Some(3), vec![Some(&*with)]));
    push(&admin, &url, &["--delay", "0s", "--yes"])?;
    site.erase(&["--yes"])?.ok().map(drop)
}

/// Erases a folder that only the mirror has under its former name, with a purge before each run. Says whether the last names that snapshot.
fn names_the_former_name_in_run(runs: usize) -> Result<bool> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
    let before = site.back_up()?;
    push(&admin, &url, &[])?;
    let renamed = site.homes.join("renamed");
    fs::rename(site.homes.join("acme"), &renamed)?;
    site.host.snapshot(&site.homes)?;
    admin.run(&["forget", &before])?.ok()?;
    let mut is_named = false;
    for _ in 0..runs {
        admin.run(&["gc", "--purge"])?.ok()?;
        let erased = admin.run(&["erase", "--host=web", "--yes", "--path", crate::text(&renamed)])?;
        is_named = erased.code == Some(3) && (erased.stdout + &erased.stderr).contains(&before);
    }
    Ok(is_named)
}

#[test]
fn an_erasure_names_a_snapshot_of_the_mirror_that_has_the_folder_under_its_former_name() {
    assert!(names_the_former_name_in_run(1).unwrap());
}

#[test]
fn an_erasure_names_the_former_name_in_a_mirror_after_a_purge_too() {
    assert!(names_the_former_name_in_run(2).unwrap(), "the second run passes over it");
}

#[test]
fn an_erasure_is_complete_only_once_each_of_the_mirrors_at_one_address_is_told() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url)) = (site.admin.clone(), in_folder(&site.cluster));
    site.back_up()?;
    let [shelf, hand] = ["shelf", "hand"].map(|name| site.cluster.path(name));
    push(&admin, &url, &[])?;
    fs::rename(&folder, &shelf)?;
    (0..3).try_for_each(|_| push(&admin, &url, &["--anew"]).map(drop))?;
    let untold = site.erase(&["--yes"])?;
    assert!(untold.code == Some(3) && untold.stderr.contains("?id="), "{untold:?}");
    for (from, to) in [(&folder, &hand), (&shelf, &folder), (&hand, &shelf)] {
        fs::rename(from, to)?;
    }
    let told = site.erase(&["--yes"])?;
    assert!(told.code == Some(3) && told.stderr.contains("has been told"), "{told:?}");
    assert_eq!(site.count_with_acme(&admin, &["--mirror", &url])?, 0);
    push(&admin, &url, &[])?;
    let untold = site.erase(&["--undo"])?;
    assert_eq!(untold.code, Some(3));
    let name = untold.stderr.split("mirror forget '").nth(1).and_then(|rest| rest.split('\'').next());
    admin.run(&["mirror", "forget", name.unwrap()])?.ok()?;
    site.erase(&["--yes"])?.ok().map(drop)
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
    push(&admin, &url, &["--purge", "--delay", "0s", "--yes"])?;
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
    push(&admin, &url, &["--purge", "--delay", "0s", "--yes"]).map(drop)
}

#[test]
fn a_take_over_drops_the_originals_later_erasure_only_when_told_to() -> Result<()> {
    for has_own in [false, true] {
        let mut site = Site::start(ClusterSpec::nodes(1))?;
        let (admin, (_, url)) = (site.admin.clone(), in_folder(&site.cluster));
        site.back_up()?;
        push(&admin, &url, &[])?;
        let filled = made_for(&url, &admin)?;
        filled.admin().run(&["mirror", "fill", &url])?.ok()?;
        site.erase(&["--yes"])?.ok()?;
        site.host.snapshot(&site.homes.join("bob"))?;
        push(&admin, &url, &[])?;
        for deed in ["--yes", "--undo"].into_iter().filter(|_| has_own) {
            site.start_erasing(filled.admin(), &[deed])?.wait()?.ok()?;
        }
        let refusal = push(filled.admin(), &url, &["--take-over"]).unwrap_err().to_string();
        assert!(
            refusal.contains("an erasure") && refusal.contains("1 snapshots that this cluster never had"),
            "{refusal}"
        );
        push(filled.admin(), &url, &["--take-over", "--anew"])?;
        assert_eq!(site.count_with_acme(&admin, &["--mirror", &url])?, 1);
    }
    Ok(())
}
