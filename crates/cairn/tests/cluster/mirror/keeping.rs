//! What a mirror keeps, for how long, and whom it serves.

use std::fs;

use anyhow::Result;
use cairn_lab::{
    harness::{ClusterSpec, LocalCluster},
    manifest::Manifest,
};

use super::{bytes_in, files_in, in_folder, listed, push, restored};
use crate::{client_crashes::source, text};

/// The only node loses all its shards, and so so many snapshots.
pub fn lose_all(cluster: &mut LocalCluster, snapshots: u64) -> Result<()> {
    cluster.kill(0)?;
    fs::remove_dir_all(cluster.node_dir(0).join("data/store/volumes"))?;
    cluster.restart(0)?;
    cluster.admin().run(&["check"])?;
    cluster.admin().wait_for_status("the loss", |status| status["damaged_snapshots"] == snapshots).map(drop)
}

#[test]
fn a_snapshot_that_is_held_or_locked_in_the_trash_stays_whole_in_the_mirror() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (folder, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let files = source(&cluster, 1, 1)?;
    let snapshot = host.snapshot(&files)?;
    push(admin, &url, &[])?;
    admin.run(&["forget", &snapshot])?.ok()?;
    push(admin, &url, &[])?;
    admin.run(&["hold", "add", "case", "--host", "web"])?.ok()?;
    for _ in 0..3 {
        let purged = admin.run(&["mirror", "push", &url, "--purge", "--delay", "0s", "--yes"])?;
        assert!(purged.code == Some(3) && purged.stdout.contains("locked or held"), "{purged:?}");
    }
    Manifest::of(&files)?.expect_same(&restored(&host, &url, &snapshot, &files)?)?;
    admin.run(&["hold", "release", "case"])?.ok()?;
    (0..3).try_for_each(|_| push(admin, &url, &["--purge", "--delay", "0s", "--yes"]).map(drop))?;
    assert!(listed(admin, &url)?.is_empty() && bytes_in(&folder.join("packs")) == 0);
    Ok(())
}

#[test]
fn a_damaged_snapshot_that_is_undeleted_stays_and_holds_up_no_other_erasure() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (folder, url)) = (cluster.admin().clone(), cluster.host("web")?, in_folder(&cluster));
    let files = source(&cluster, 1, 1)?;
    let snapshot = host.snapshot(&files)?;
    push(&admin, &url, &[])?;
    let secret = host.snapshot(&source(&cluster, 2, 2)?)?;
    push(&admin, &url, &[])?;
    lose_all(&mut cluster, 2)?;
    admin.run(&["forget", &snapshot, &secret])?.ok()?;
    push(&admin, &url, &[])?;
    admin.run(&["undelete", &snapshot])?.ok()?;
    (0..3).try_for_each(|_| push(&admin, &url, &["--purge", "--delay", "0s", "--yes"]).map(drop))?;
    assert!(bytes_in(&folder.join("packs")) < 1_100_000);
    Manifest::of(&files)?.expect_same(&restored(&host, &url, &snapshot, &files)?)
}

#[test]
fn the_only_copy_outlasts_pushes_while_it_is_away_and_a_purge_says_what_it_keeps() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (folder, url)) = (cluster.admin().clone(), cluster.host("web")?, in_folder(&cluster));
    let files = source(&cluster, 1, 1)?;
    let snapshot = host.snapshot(&files)?;
    push(&admin, &url, &["--delay", "0s", "--yes"])?;
    lose_all(&mut cluster, 1)?;
    let objects = [files_in(&folder.join("packs")), files_in(&folder.join("index"))].concat();
    let away = |number| cluster.path(&format!("away{number}"));
    objects.iter().enumerate().try_for_each(|(number, object)| fs::rename(object, away(number)))?;
    let purged = admin.run(&["mirror", "push", &url, "--purge"])?;
    assert!(purged.code == Some(3) && purged.stdout.contains("may stay beyond the delay"), "{purged:?}");
    objects.iter().enumerate().try_for_each(|(number, object)| fs::rename(away(number), object))?;
    (0..3).try_for_each(|_| push(&admin, &url, &[]).map(drop))?;
    Manifest::of(&files)?.expect_same(&restored(&host, &url, &snapshot, &files)?)
}

#[test]
fn a_mirror_without_its_catalogue_is_taken_up_anew_and_a_missing_spare_is_named() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (folder, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let files = source(&cluster, 1, 1)?;
    let snapshot = host.snapshot(&files)?;
    push(admin, &url, &[])?;
    fs::remove_dir_all(folder.join("catalogue"))?;
    assert!(admin.run(&["mirror", "push", &url])?.stderr.contains("--anew"));
    assert!(super::figure(&push(admin, &url, &["--anew"])?, "bytes_sent") < 20_000);
    Manifest::of(&files)?.expect_same(&restored(&host, &url, &snapshot, &files)?)?;
    fs::remove_file(folder.join("manifests/0000002.copy"))?;
    assert!(admin.run(&["check", "--mirror", &url])?.stderr.contains("0000002.copy is missing"));
    Ok(())
}

#[test]
fn latest_is_a_forgotten_snapshot_only_if_there_is_no_other_and_then_says_so() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let files = source(&cluster, 1, 1)?;
    let (good, held) = (host.snapshot(&files)?, Manifest::of(&files)?);
    fs::write(files.join("0"), "spoilt")?;
    let spoilt = host.start_backup(&files, &["--tag", "manual"])?.wait()?.snapshot()?;
    push(admin, &url, &[])?;
    admin.run(&["forget", &spoilt])?.ok()?;
    push(admin, &url, &[])?;
    held.expect_same(&restored(&host, &url, "latest", &files)?)?;
    admin.run(&["forget", &good])?.ok()?;
    push(admin, &url, &[])?;
    assert!(host.run(&["ls", "--mirror", &url, "latest"])?.ok()?.stderr.contains("had forgotten"));
    Ok(())
}

#[test]
fn a_mirror_and_its_delay_are_remembered_through_changes_of_the_schedule() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (folder, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let snapshot = host.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &["--delay", "0s", "--yes"])?;
    // No push is due, so the mirror doesn't hear of this delay.
    admin.json(&["mirror", "schedule", &url, "--delay", "90d"])?;
    assert!(admin.json(&["mirror", "schedule", &url, "--every", "12h"])?["schedule"]["delay"].is_string());
    admin.json(&["mirror", "schedule", "--off"])?;
    admin.run(&["forget", &snapshot])?.ok()?;
    push(admin, &format!("{url}-other"), &[])?;

    fs::rename(&folder, cluster.path("share"))?;
    assert!(admin.run(&["mirror", "push", &url])?.stderr.contains("mount it") && !folder.exists());
    fs::rename(cluster.path("share"), &folder)?;
    (0..2).try_for_each(|_| push(admin, &url, &[]).map(drop))?;
    assert_eq!(listed(admin, &url)?, [snapshot]);
    Ok(())
}

#[test]
fn an_undeleted_snapshot_counts_as_lacking_until_the_next_push() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (cluster.admin(), in_folder(&cluster));
    let snapshot = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    let behind = || anyhow::Ok(admin.json(&["status"])?["mirror"]["snapshots_behind"].clone());
    admin.run(&["forget", &snapshot])?.ok()?;
    push(admin, &url, &[])?;
    admin.run(&["undelete", &snapshot])?.ok()?;
    assert_eq!(behind()?, 1);
    push(admin, &url, &[])?;
    assert_eq!(behind()?, 0);
    Ok(())
}

#[test]
fn a_credential_that_was_revoked_before_the_last_push_is_refused_and_a_later_one_is_not() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let snapshot = host.snapshot(&source(&cluster, 1, 1)?)?;
    admin.run(&["host", "revoke", "web"])?.ok()?;
    push(admin, &url, &[])?;
    assert!(host.run(&["snapshots", "--mirror", &url])?.stderr.contains("was revoked"));
    let later = cairn_lab::harness::Client { config: cluster.path("later.toml"), ..host };
    admin.run(&["host", "add", "web", "--out", text(&later.config)])?.ok()?;
    assert_eq!(listed(&later, &url)?, [snapshot]);
    Ok(())
}

#[test]
fn a_purge_says_that_a_lock_keeps_what_the_cluster_had_erased_before_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (cluster.admin(), in_folder(&cluster));
    let snapshot = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    admin.run(&["forget", &snapshot])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    admin.run(&["policy", "set", "--lock", "1h"])?.ok()?;
    // The delay that was asked for keeps it anyway.
    push(admin, &url, &["--purge", "--delay", "1min"])?;
    let purged = admin.run(&["mirror", "push", &url, "--purge", "--delay", "0s", "--yes"])?;
    assert!(purged.code == Some(3) && purged.stdout.contains("lock is longer"), "{purged:?}");
    assert_eq!(listed(admin, &url)?, [snapshot]);
    Ok(())
}

#[test]
fn a_reused_name_finds_nothing_of_its_former_holder() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let former = host.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    admin.run(&["host", "remove", "web", "--yes"])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    let next = cairn_lab::harness::Client { config: cluster.path("next.toml"), ..host };
    admin.run(&["host", "add", "web", "--out", text(&next.config)])?.ok()?;
    // Before the mirror has heard of the newcomer, and after.
    for _ in 0..2 {
        assert_eq!(next.run(&["ls", "--mirror", &url, "latest"])?.code, Some(1));
        assert!(listed(&next, &url)?.is_empty());
        push(admin, &url, &[])?;
    }
    assert_eq!(admin.run(&["ls", "--mirror", &url, "--host", "web", "latest"])?.code, Some(1));
    admin.run(&["ls", "--mirror", &url, &former])?.ok()?;
    let own = next.snapshot(&source(&cluster, 2, 1)?)?;
    push(admin, &url, &[])?;
    assert_eq!(listed(&next, &url)?, [own]);
    Ok(())
}
