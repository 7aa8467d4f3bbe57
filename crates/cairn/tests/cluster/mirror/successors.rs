//! Clusters that are filled from a mirror, and their first pushes.

use std::fs;

use anyhow::Result;
use cairn_lab::{
    harness::{Client, ClusterSpec, LocalCluster, Process},
    manifest::Manifest,
};

use super::{files_in, in_folder, listed, push};
use crate::{client_crashes::source, text};

/// The new cluster is a rehearsal if the original still runs.
pub fn made_for(url: &str, admin: &Client) -> Result<LocalCluster> {
    let options =
        ["--mirror", url, "--original-is-lost", "--config", text(&admin.config)].map(String::from).into();
    crate::start(ClusterSpec { options, ..ClusterSpec::nodes(1) })
}

#[test]
fn a_fill_that_is_run_again_fetches_the_packs_that_were_away() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url), files) = (cluster.admin(), in_folder(&cluster), source(&cluster, 1, 2)?);
    let snapshot = cluster.host("web")?.snapshot(&files)?;
    // The fill then ends only once the nodes have seen that the damage is mended.
    admin.run(&["hold", "add", "case", &snapshot])?.ok()?;
    push(admin, &url, &[])?;
    let new = made_for(&url, admin)?;
    fs::rename(folder.join("packs"), cluster.path("away"))?;
    assert_eq!(new.admin().run(&["mirror", "fill", &url])?.code, Some(1));
    new.admin().wait_for_status("the damage", |status| status["damaged_snapshots"] == 1)?;
    fs::rename(cluster.path("away"), folder.join("packs"))?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    new.admin().wait_for_status("the healing", |status| status["damaged_snapshots"] == 0)?;
    Manifest::of(&files)?.expect_same(&new.admin().restored(&snapshot, &files)?)
}

#[test]
fn a_fill_takes_what_it_lacks_from_a_pack_that_a_push_once_missed() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url), files) = (cluster.admin(), in_folder(&cluster), source(&cluster, 1, 2)?);
    let snapshot = cluster.host("web")?.snapshot(&files)?;
    push(admin, &url, &[])?;
    admin.run(&["forget", &snapshot])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    let (pack, away) = (files_in(&folder.join("packs")).remove(0), cluster.path("away"));
    // The fill then has something to copy, and its check finds nothing wrong with what is listed.
    cluster.host("db")?.snapshot(&source(&cluster, 2, 1)?)?;
    fs::rename(&pack, &away)?;
    push(admin, &url, &[])?;
    fs::rename(&away, &pack)?;
    let new = made_for(&url, admin)?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    new.admin().run(&["undelete", &snapshot])?.ok()?;
    Manifest::of(&files)?.expect_same(&new.admin().restored(&snapshot, &files)?)
}

#[test]
fn a_successor_expires_no_snapshot_that_it_never_had_unless_it_is_told_to() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, near)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let (far, files) = (format!("{near}-far"), source(&cluster, 1, 1)?);
    let first = host.snapshot(&files)?;
    push(admin, &near, &[])?;
    let later = host.snapshot(&files)?;
    push(admin, &far, &["--delay", "0s", "--yes"])?;
    let new = made_for(&near, admin)?;
    new.admin().run(&["mirror", "fill", &near])?.ok()?;
    new.admin().run(&["forget", &first])?.ok()?;
    new.admin().run(&["gc", "--purge"])?.ok()?;

    let refusal = new.admin().run(&["mirror", "push", &far, "--take-over"])?;
    let cause = format!("1 snapshots that this cluster never had, such as {later}");
    assert!(refusal.code == Some(1) && refusal.stderr.contains(&cause), "{}", refusal.stderr);
    assert_eq!(listed(admin, &far)?, [first, later]);
    push(new.admin(), &near, &["--take-over"])?;
    assert_eq!(push(new.admin(), &far, &["--anew", "--take-over"])?["snapshots"], 0);
    Ok(())
}

#[test]
fn a_cluster_whose_fill_cannot_end_yet_pushes_and_lets_nothing_expire() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (folder, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let damaged = host.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    let packs = files_in(&folder.join("packs"));
    let sound = host.snapshot(&source(&cluster, 2, 1)?)?;
    push(admin, &url, &[])?;
    packs.iter().try_for_each(fs::remove_file)?;
    let new = made_for(&url, admin)?;
    assert_eq!(new.admin().run(&["mirror", "fill", &url])?.code, Some(1));
    new.admin().run(&["forget", &damaged])?.ok()?;
    let later = new.host("db")?.snapshot(&source(&cluster, 3, 1)?)?;
    assert!(push(new.admin(), &url, &["--delay", "0s", "--yes", "--take-over"])?["held_back"].is_string());
    assert_eq!(listed(admin, &url)?, [&*damaged, &sound, &later]);
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    push(new.admin(), &url, &[])?;
    assert_eq!(listed(admin, &url)?, [sound, later]);
    Ok(())
}

#[test]
fn what_a_fill_has_copied_is_charged_to_its_host_once_it_is_repacked() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, (_, url), files) = (cluster.host("web")?, in_folder(&cluster), source(&cluster, 1, 3)?);
    let first = host.snapshot(&files)?;
    fs::remove_file(files.join("0"))?;
    host.snapshot(&files)?;
    push(cluster.admin(), &url, &[])?;
    let new = made_for(&url, cluster.admin())?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    new.admin().run(&["forget", &first])?.ok()?;
    new.admin().run(&["gc", "--purge"])?.ok()?;
    let hosts = new.admin().json(&["host", "usage"])?;
    let web = hosts.as_array().unwrap().iter().find(|host| host["name"] == "web").unwrap();
    assert!(web["stored_bytes"].as_u64() >= Some(2 << 20), "{hosts}");
    Ok(())
}

#[test]
fn what_a_fill_has_copied_is_charged_though_its_first_snapshot_has_gone() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let files = source(&cluster, 1, 3)?;
    let first = host.snapshot(&files)?;
    push(admin, &url, &["--delay", "0s", "--yes"])?;
    fs::remove_file(files.join("0"))?;
    host.snapshot(&files)?;
    admin.run(&["forget", &first])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    push(admin, &url, &[])?;
    admin.run(&["policy", "set", "--lock", "1h"])?.ok()?;
    push(admin, &url, &[])?;
    let new = made_for(&url, admin)?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    let hosts = new.admin().json(&["host", "usage"])?;
    let web = hosts.as_array().unwrap().iter().find(|host| host["name"] == "web").unwrap();
    assert!(web["stored_bytes"].as_u64() >= Some(3 << 20), "{hosts}");
    Ok(())
}

#[test]
fn a_fill_charges_what_was_repacked_before_its_first_push() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let files = source(&cluster, 1, 3)?;
    let first = host.snapshot(&files)?;
    fs::remove_file(files.join("0"))?;
    host.snapshot(&files)?;
    admin.run(&["forget", &first])?.ok()?;
    assert!(super::figure(&admin.json(&["gc", "--purge"])?, "bytes_copied") >= 2 << 20);
    push(admin, &url, &[])?;
    let new = made_for(&url, admin)?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    let hosts = new.admin().json(&["host", "usage"])?;
    let web = hosts.as_array().unwrap().iter().find(|host| host["name"] == "web").unwrap();
    assert!(web["stored_bytes"].as_u64() >= Some(2 << 20), "{hosts}");
    Ok(())
}

#[test]
fn a_fill_that_is_run_again_takes_in_a_later_push() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (folder, near)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let (far, files) = (format!("{near}-far"), source(&cluster, 2, 1)?);
    let first = host.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &near, &[])?;
    let later = host.snapshot(&files)?;
    admin.run(&["hold", "add", "case", &later])?.ok()?;
    push(admin, &far, &[])?;
    let new = made_for(&near, admin)?;
    fs::remove_dir_all(folder.join("packs"))?;
    assert_eq!(new.admin().run(&["mirror", "fill", &near])?.code, Some(1));
    new.admin().run(&["forget", &first])?.ok()?;
    new.admin().run(&["mirror", "fill", &far])?.ok()?;
    assert_eq!(new.admin().json(&["snapshots"])?.as_array().map(Vec::len), Some(1));
    assert!(new.admin().run(&["forget", &later])?.stderr.contains("case"));
    Manifest::of(&files)?.expect_same(&new.admin().restored(&later, &files)?)
}

#[test]
fn a_successor_does_not_cut_short_the_lock_of_a_forgotten_snapshot_that_it_never_had() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, near)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let far = format!("{near}-far");
    push(admin, &near, &[])?;
    admin.run(&["policy", "set", "--lock", "1h"])?.ok()?;
    let locked = host.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &far, &["--delay", "0s", "--yes"])?;
    admin.run(&["forget", &locked])?.ok()?;
    push(admin, &far, &[])?;
    let new = made_for(&near, admin)?;
    new.admin().run(&["mirror", "fill", &near])?.ok()?;
    assert!(new.admin().run(&["mirror", "push", &far, "--take-over"])?.stderr.contains("never had"));
    assert_eq!(listed(admin, &far)?, [locked]);
    Ok(())
}

#[test]
fn a_ledger_that_went_back_lets_no_later_snapshot_expire() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin().clone(), cluster.host("web")?, in_folder(&cluster));
    let (data, image) = (cluster.node_dir(0).to_owned(), cluster.path("image"));
    cluster.kill(0)?;
    assert!(std::process::Command::new("cp").arg("-a").args([&data, &image]).status()?.success());
    cluster.restart(0)?;
    let later = host.snapshot(&source(&cluster, 1, 1)?)?;
    push(&admin, &url, &["--delay", "0s", "--yes"])?;
    cluster.kill(0)?;
    fs::remove_dir_all(&data)?;
    fs::rename(&image, &data)?;
    cluster.restart(0)?;
    // The schedule has no cache that could show that the ledger went back.
    let refusal = Client { cache: cluster.path("fresh"), ..admin.clone() }.run(&["mirror", "push", &url])?;
    assert!(refusal.stderr.contains("never had"), "{refusal:?}");
    assert_eq!(listed(&admin, &url)?, [later]);
    Ok(())
}

#[test]
fn a_fill_keeps_out_whoever_was_revoked_after_the_last_push() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, near), config) = (cluster.admin(), in_folder(&cluster), cluster.path("ann.toml"));
    let (far, host) = (format!("{near}-far"), cluster.host("web")?);
    for name in ["db", "late", "gone"] {
        cluster.host(name)?;
    }
    host.snapshot(&source(&cluster, 1, 1)?)?;
    admin.run(&["operator", "add", "ann", "--role", "manage", "--out", text(&config)])?.ok()?;
    push(admin, &far, &[])?;
    push(admin, &near, &[])?;
    Client { config, ..admin.clone() }.run(&["host", "revoke", "web"])?.ok()?;
    assert!(host.run(&["snapshots", "--mirror", &near])?.stderr.contains("was revoked"));
    admin.run(&["host", "remove", "gone", "--yes"])?.ok()?;
    let new = made_for(&far, admin)?;
    admin.run(&["host", "revoke", "late"])?.ok()?;
    admin.run(&["operator", "revoke", "ann"])?.ok()?;
    new.admin().run(&["mirror", "fill", &far])?.ok()?;
    let hosts = new.admin().json(&["host", "list"])?;
    let valid = hosts.as_array().unwrap().iter().filter(|host| host["revoked"] == false);
    assert_eq!(Vec::from_iter(valid.map(|host| &host["name"])), ["db"]);
    assert_eq!(new.admin().json(&["operator", "list"])?[0]["state"], "revoked");

    // A drill's revocations are its own.
    let notes = files_in(&folder.join("revoked"));
    new.admin().run(&["host", "revoke", "db"])?.ok()?;
    assert_eq!(files_in(&folder.join("revoked")), notes);
    push(admin, &near, &[])?;
    assert!(files_in(&folder.join("revoked")).is_empty());

    fs::rename(&folder, cluster.path("away"))?;
    let untold = admin.run(&["host", "revoke", "db"])?;
    assert!(untold.code == Some(3) && untold.stderr.contains("cairn mirror push"), "{untold:?}");
    Ok(())
}

#[test]
fn a_recovered_cluster_tells_each_of_its_mirrors_of_a_revocation() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, near)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let urls = [format!("{near}-far"), near];
    urls.iter().try_for_each(|url| push(admin, url, &[]).map(drop))?;
    admin.run(&["recover", "--anew", "--yes"])?.ok()?;
    admin.run(&["host", "revoke", "web"])?.ok()?;
    for url in &urls {
        assert!(host.run(&["snapshots", "--mirror", url])?.stderr.contains("was revoked"), "{url}");
    }
    Ok(())
}

#[test]
fn the_advice_for_a_removed_hosts_name_holds_after_a_fill() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), out) = (cluster.admin(), in_folder(&cluster), cluster.path("newcomer.toml"));
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    let (remove, add) = (["host", "remove", "web", "--yes"], ["host", "add", "web", "--out", text(&out)]);
    admin.run(&remove)?.ok()?;
    let new = made_for(&url, admin)?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    let refusal = new.admin().run(&add)?;
    assert!(refusal.stderr.contains("`cairn host remove web` again"), "{refusal:?}");
    new.admin().run(&remove)?.ok()?;
    new.admin().run(&["gc", "--purge"])?.ok()?;
    new.admin().run(&add)?.ok().map(drop)
}

#[test]
fn recover_ends_no_fill_unless_it_is_told_to_begin_anew() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (folder, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let damaged = host.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    let packs = files_in(&folder.join("packs"));
    host.snapshot(&source(&cluster, 2, 1)?)?;
    push(admin, &url, &[])?;
    packs.iter().try_for_each(fs::remove_file)?;
    let new = made_for(&url, admin)?;
    assert_eq!(new.admin().run(&["mirror", "fill", &url])?.code, Some(1));
    new.admin().run(&["forget", &damaged])?.ok()?;
    let refusal = new.admin().run(&["recover", "--yes"])?;
    assert!(refusal.code == Some(1) && refusal.stderr.contains("`cairn mirror fill` again"), "{refusal:?}");
    new.admin()
        .run(&["recover", "--anew", "--yes"])
        .map(|ended| assert!(!ended.stderr.contains("mirror fill"), "{ended:?}"))
}

#[test]
fn a_fill_goes_on_beside_pushes() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    host.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    let new = made_for(&url, admin)?;
    new.hooks().arm("mirror.filled")?;
    let fill = Process::start(&mut new.admin().command(&["mirror", "fill", &url]))?;
    new.hooks().reached("mirror.filled")?;
    let files = source(&cluster, 2, 1)?;
    let later = host.snapshot(&files)?;
    for _ in 0..2 {
        push(admin, &url, &[])?;
    }
    new.hooks().release("mirror.filled")?;
    fill.wait()?.ok()?;
    Manifest::of(&files)?.expect_same(&new.admin().restored(&later, &files)?)
}

#[test]
fn a_fill_puts_forgotten_snapshots_in_the_trash_and_excuses_them_from_the_quota_until_they_have_gone()
-> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, web, (_, url), files) =
        (cluster.admin(), cluster.host("web")?, in_folder(&cluster), cluster.path("files"));
    let night = |host: &Client, number| {
        cairn_lab::fleet::write(&files.join("data"), &cairn_lab::fleet::noise(number, 1_000_000))?;
        host.snapshot(&files)
    };
    let ids = (0..4).map(|number| night(&web, number)).collect::<Result<Vec<_>>>()?;
    push(admin, &url, &[])?;
    admin.run(&["forget", &ids[1], &ids[2], &ids[3]])?.ok()?;
    admin.run(&["host", "set", "web", "--quota", "2500KB"])?.ok()?;
    push(admin, &url, &[])?;

    let new = made_for(&url, admin)?;
    let report = new.admin().json(&["mirror", "fill", &url])?;
    assert_eq!((&report["over_quota"], &report["forgotten"]), (&serde_json::json!([]), &3.into()));
    let web = new.admin().add_host("web")?;
    assert_eq!(crate::hosts::ids(&web, &["snapshots"])?, ids[..1]);
    new.admin().run(&["undelete", &ids[3]])?.ok()?;
    web.expect_restores(&ids[3], &files)?;
    new.admin().run(&["forget", &ids[3]])?.ok()?;
    night(&web, 4)?;

    new.admin().run(&["gc", "--purge"])?.ok()?;
    let refusal = night(&web, 5).unwrap_err();
    assert!(format!("{refusal:?}").contains("quota"), "{refusal:?}");
    Ok(())
}

#[test]
fn a_removal_can_be_taken_back_after_a_fill() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), out) = (cluster.admin(), in_folder(&cluster), cluster.path("again.toml"));
    let snapshot = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    admin.run(&["host", "remove", "web", "--yes"])?.ok()?;
    let new = made_for(&url, admin)?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    let undelete = ["undelete", "--host", "web"];
    assert_eq!(new.admin().json(&undelete)?["undeleted"], serde_json::json!([snapshot]));
    assert!(new.admin().run(&["audit"])?.stdout.contains("undelete"));
    assert!(new.admin().run(&undelete)?.stderr.contains("no forgotten snapshot"));
    new.admin().run(&["host", "add", "web", "--out", text(&out)])?.ok().map(drop)
}

#[test]
fn a_filled_cluster_that_loses_its_ledger_may_still_push_to_the_mirror_that_it_came_from() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (_, url) = in_folder(&cluster);
    let snapshot = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(cluster.admin(), &url, &[])?;
    let mut new = made_for(&url, cluster.admin())?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    cairn_lab::harness::wait_for("a milestone", || {
        Ok(new.node_dir(0).join("milestone").exists().then_some(()))
    })?;
    crate::recovery::lose_ledger(&mut new, 0..1)?;
    crate::recovery::await_plan(new.admin(), 0)?;
    new.admin().run(&["recover", "--yes"])?.ok()?;
    assert!(new.admin().run(&["mirror", "push", &url])?.stderr.contains("--take-over"));
    push(new.admin(), &url, &["--take-over"])?;
    new.admin().run(&["recover", "--anew", "--yes"])?.ok()?;
    push(new.admin(), &url, &[])?;
    assert_eq!(listed(new.admin(), &url)?, [snapshot]);
    Ok(())
}

#[test]
fn a_recovered_cluster_does_not_take_its_own_old_note_for_news_of_its_original() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (_, url) = in_folder(&cluster);
    let snapshot = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(cluster.admin(), &url, &[])?;
    let mut new = made_for(&url, cluster.admin())?;
    let admin = new.admin().clone();
    admin.run(&["mirror", "fill", &url])?.ok()?;
    push(&admin, &url, &["--take-over"])?;
    admin.run(&["hold", "add", "lawsuit", &snapshot])?.ok()?;
    admin.run(&["host", "revoke", "web"])?.ok()?;
    admin.run(&["hold", "release", "lawsuit"])?.ok()?;
    new.host("marker")?;
    cairn_lab::harness::wait_for("the node's notes", || {
        let roster = fs::read(new.node_dir(0).join("data/hosts/roster")).unwrap_or_default();
        let is_noted = roster.windows(6).any(|it| it == b"marker");
        Ok((is_noted && new.node_dir(0).join("milestone").exists()).then_some(()))
    })?;
    crate::recovery::lose_ledger(&mut new, 0..1)?;
    crate::recovery::await_plan(&admin, 0)?;
    admin.run(&["recover", "--yes"])?.ok()?;
    push(&admin, &url, &[])?;
    assert!(!admin.run(&["hold", "list"])?.ok()?.stdout.contains("lawsuit"));
    Ok(())
}

#[test]
fn a_host_backs_up_and_restores_before_the_fill_has_copied_its_parent() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), files) = (cluster.admin(), in_folder(&cluster), source(&cluster, 1, 2)?);
    let old = cluster.host("web")?.snapshot(&files)?;
    admin.run(&["host", "set", "web", "--quota", "3MB"])?.ok()?;
    push(admin, &url, &[])?;
    let new = made_for(&url, admin)?;
    new.hooks().arm("mirror.packs_copied")?;
    let fill = Process::start(&mut new.admin().command(&["mirror", "fill", &url]))?;
    new.node_with_pid(new.hooks().reached("mirror.packs_copied")?)?;

    let (web, target) = (new.admin().add_host("web")?, new.path("target"));
    for args in [&["restore", "latest", text(&target)][..], &["ls", &old], &["check"]] {
        let refusal = web.run(args)?;
        assert!(refusal.code == Some(1) && refusal.stderr.contains("being filled"), "{refusal:?}");
    }
    let during = web.snapshot(&files)?;
    web.expect_restores(&during, &files)?;
    assert!(new.admin().run(&["recover", "--yes"])?.stderr.contains("`cairn mirror fill` again"));
    assert!(new.admin().run(&["status"])?.stdout.contains("backups work"));
    let is_listed = || Ok((new.admin().json(&["task", "list"])?[0]["kind"] == "fill").then_some(()));
    cairn_lab::harness::wait_for("the fill among the tasks", is_listed)?;

    new.hooks().release("mirror.packs_copied")?;
    fill.wait()?.ok()?;
    let after = web.snapshot(&files)?;
    new.admin().run(&["gc", "--purge"])?.ok()?;
    [old, during, after].iter().try_for_each(|snapshot| web.expect_restores(snapshot, &files))
}

#[test]
fn a_ledger_that_is_lost_during_a_fill_loses_neither_the_new_backups_nor_the_fill() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let ((_, url), files, later_files) =
        (in_folder(&cluster), source(&cluster, 1, 1)?, source(&cluster, 2, 1)?);
    let old = cluster.host("web")?.snapshot(&files)?;
    push(cluster.admin(), &url, &[])?;
    let mut new = made_for(&url, cluster.admin())?;
    new.hooks().arm("mirror.fill_advanced")?;
    let fill = Process::start(&mut new.admin().command(&["mirror", "fill", &url]))?;
    new.hooks().reached("mirror.fill_advanced")?;
    drop(fill);
    let web = new.admin().add_host("web")?;
    let during = web.snapshot(&later_files)?;
    cairn_lab::harness::wait_for("a milestone", || {
        Ok(new.node_dir(0).join("milestone").exists().then_some(()))
    })?;
    crate::recovery::lose_ledger(&mut new, 0..1)?;
    crate::recovery::await_plan(new.admin(), 0)?;

    let recovery = new.admin().run(&["recover", "--yes"])?;
    assert!(recovery.code == Some(1) && recovery.stdout.contains(&old), "{recovery:?}");
    assert!(recovery.stdout.contains("is pending") && !recovery.stdout.contains("damaged"), "{recovery:?}");
    assert!(recovery.stderr.contains("run `cairn mirror fill` again"), "{recovery:?}");
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    new.admin().run(&["gc", "--purge"])?.ok()?;
    web.expect_restores(&old, &files)?;
    web.expect_restores(&during, &later_files)
}

#[test]
fn damage_after_a_fill_has_ended_is_not_called_pending() -> Result<()> {
    for loses_ledger in [false, true] {
        let cluster = crate::start(ClusterSpec::nodes(1))?;
        let (folder, url) = in_folder(&cluster);
        let snapshot = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
        push(cluster.admin(), &url, &[])?;
        let mut new = made_for(&url, cluster.admin())?;
        new.admin().run(&["mirror", "fill", &url])?.ok()?;
        // Once the node's note has this host, it has the end of the fill too.
        new.admin().add_host("latecomer")?;
        cairn_lab::harness::wait_for("the node's note", || {
            let note = fs::read(new.node_dir(0).join("data/hosts/roster"))?;
            Ok(note.windows(9).any(|word| word == b"latecomer").then_some(()))
        })?;
        new.kill_all()?;
        // The fill has stored the mirror's chunks as they are.
        let packs = files_in(&folder.join("packs")).into_iter().flat_map(fs::read);
        let pack = packs.max_by_key(Vec::len).unwrap();
        assert!(
            crate::reading::checking::rot(
                &new.node_dir(0).join("data/store"),
                &pack[pack.len() / 2..][..32]
            )? > 0
        );
        if loses_ledger {
            fs::remove_dir_all(new.node_dir(0).join("data/ledger"))?;
        }
        new.restart(0)?;
        crate::recovery::await_plan(new.admin(), 0)?;

        let recovery = new.admin().run(&["recover", "--anew", "--yes", "--read-data"])?;
        assert!(recovery.code == Some(1) && recovery.stdout.contains(&snapshot), "{recovery:?}");
        assert!(recovery.stdout.contains("damaged") && !recovery.stdout.contains("pending"), "{recovery:?}");
    }
    Ok(())
}

#[test]
fn a_fill_does_not_wait_for_trash_that_was_under_a_recoverys_hold_and_never_pushed() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), files) = (cluster.admin().clone(), in_folder(&cluster), source(&cluster, 1, 1)?);
    let secret = files.join("secret");
    fs::write(&secret, "to be erased")?;
    let snapshot = cluster.host("web")?.snapshot(&files)?;
    admin.run(&["erase", "--host", "web", "--path", text(&secret), "--yes"])?.ok()?;
    crate::recovery::lose_ledger(&mut cluster, 0..1)?;
    crate::recovery::await_plan(&admin, 0)?;
    admin.run(&["recover", "--yes"])?.ok()?;
    push(&admin, &url, &[])?;

    let new = made_for(&url, &admin)?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    crate::recovery::expect_refusal(new.admin(), &["forget", &snapshot], "lost-ledger")
}

#[test]
fn a_fill_can_be_cancelled_before_and_after_it_copies_the_packs() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let ((_, url), files) = (in_folder(&cluster), source(&cluster, 1, 1)?);
    let snapshot = cluster.host("web")?.snapshot(&files)?;
    push(cluster.admin(), &url, &[])?;
    let new = made_for(&url, cluster.admin())?;
    let admin = new.admin();
    for step in ["mirror.filled", "mirror.all_copied"] {
        new.hooks().arm(step)?;
        let fill = Process::start(&mut admin.command(&["mirror", "fill", &url]))?;
        new.hooks().reached(step)?;
        let task = cairn_lab::harness::wait_for("the fill among the tasks", || {
            Ok(admin.json(&["task", "list"])?[0]["id"].as_str().map(str::to_owned))
        })?;
        admin.run(&["task", "cancel", &task])?.ok()?;
        let cancelled = fill.wait()?;
        assert!(cancelled.code == Some(1) && cancelled.stderr.contains("was cancelled"), "{cancelled:?}");
        crate::recovery::expect_refusal(admin, &["gc"], "run `cairn mirror fill`")?;
    }
    admin.run(&["mirror", "fill", &url])?.ok()?;
    admin.add_host("web")?.expect_restores(&snapshot, &files)
}

#[test]
fn a_fill_reports_a_rotten_pack_and_ends_after_the_clusters_own_push() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url)) = (cluster.admin(), in_folder(&cluster));
    let damaged = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    for pack in files_in(&folder.join("packs")) {
        let mut bytes = fs::read(&pack)?;
        bytes[0] ^= 1;
        fs::remove_file(&pack).and_then(|()| fs::write(&pack, bytes))?;
    }
    let new = made_for(&url, admin)?;
    assert_eq!(new.admin().run(&["mirror", "fill", &url])?.code, Some(1));
    let later = new.host("db")?.snapshot(&source(&cluster, 2, 1)?)?;
    assert!(push(new.admin(), &url, &["--take-over"])?["objects_mended"].as_u64() > Some(0));
    new.admin().run(&["forget", &damaged, &later])?.ok()?;
    new.admin().run(&["mirror", "fill", &url])?.ok().map(drop)
}

#[test]
fn a_host_that_is_removed_just_before_the_fill_leaves_no_keys_to_its_names_next_holder() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (cluster.admin(), in_folder(&cluster));
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    let new = made_for(&url, admin)?;
    admin.run(&["host", "remove", "web", "--yes"])?.ok()?;
    push(admin, &url, &[])?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    let next = new.host("web")?;
    push(new.admin(), &url, &["--take-over"])?;
    assert!(listed(&next, &url)?.is_empty());
    Ok(())
}

#[test]
fn a_push_learns_of_the_rotten_packs_of_a_fill_that_could_not_write_to_the_mirror() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url)) = (cluster.admin(), in_folder(&cluster));
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    let packs = files_in(&folder.join("packs"));
    for pack in &packs {
        let mut bytes = fs::read(pack)?;
        bytes[0] ^= 1;
        fs::remove_file(pack).and_then(|()| fs::write(pack, bytes))?;
    }
    // Unlike a mode, this stops root too, and it lists as empty.
    fs::remove_dir(folder.join("suspects"))?;
    std::os::unix::fs::symlink("nowhere/at/all", folder.join("suspects"))?;
    let new = made_for(&url, admin)?;
    assert_eq!(new.admin().run(&["mirror", "fill", &url])?.code, Some(1));
    fs::remove_file(folder.join("suspects"))?;
    assert_eq!(push(new.admin(), &url, &["--take-over"])?["objects_mended"], packs.len());
    Ok(())
}

#[test]
fn the_fleets_rules_expire_nothing_of_a_removed_host_that_a_fill_lists_again() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url), files) =
        (cluster.admin(), cluster.host("web")?, in_folder(&cluster), source(&cluster, 1, 1)?);
    (0..3).try_for_each(|_| host.snapshot(&files).map(drop))?;
    admin.run(&["policy", "set", "--host", "web", "--keep-last", "100"])?.ok()?;
    admin.run(&["policy", "set", "--keep-last", "1", "--daily-floor", "0"])?.ok()?;
    push(admin, &url, &[])?;
    admin.run(&["host", "remove", "web", "--yes"])?.ok()?;
    let new = made_for(&url, admin)?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    new.admin().run(&["forget", "--policy"])?.ok()?;
    assert_eq!(new.admin().json(&["snapshots"])?.as_array().map(Vec::len), Some(3));
    Ok(())
}

#[test]
fn after_a_fill_a_jobs_rules_reach_its_series_that_had_no_snapshot() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url), files) =
        (cluster.admin(), cluster.host("web")?, in_folder(&cluster), source(&cluster, 1, 1)?);
    let save =
        |host: &Client, tag| host.start_backup(&files, &["--job", "db", "--tag", tag])?.wait()?.ok()?.json();
    let keep = |admin: &Client, count| {
        admin.run(&["policy", "set", "--host", "web", "--job", "db", "--keep-last", count])?.ok()
    };
    let (_, only) = (save(&host, "shop")?, save(&host, "books")?);
    admin.run(&["policy", "set", "--daily-floor", "0"])?.ok()?;
    keep(admin, "1")?;
    admin.run(&["forget", only["snapshot"].as_str().unwrap()])?.ok()?;
    push(admin, &url, &[])?;
    let new = made_for(&url, admin)?;
    new.admin().run(&["mirror", "fill", &url])?.ok()?;
    let host = new.admin().add_host("web")?;
    save(&host, "shop")?;
    keep(new.admin(), "10")?;
    (0..3).try_for_each(|_| save(&host, "books").map(drop))?;
    assert_eq!(new.admin().json(&["forget", "--policy"])?["forgotten"], serde_json::json!([]));
    Ok(())
}

/// A known issue: the backups that are made during a fill have no second copy until it has ended.
#[test]
#[should_panic(expected = "the cluster is being filled")]
fn a_backup_that_is_made_during_a_fill_can_be_pushed() {
    let attempt = || {
        let cluster = crate::start(ClusterSpec::nodes(1))?;
        let (_, url) = in_folder(&cluster);
        push(cluster.admin(), &url, &[])?;
        let new = made_for(&url, cluster.admin())?;
        new.hooks().arm("mirror.fill_advanced")?;
        let _fill = Process::start(&mut new.admin().command(&["mirror", "fill", &url]))?;
        new.hooks().reached("mirror.fill_advanced")?;
        let saved = new.host("web")?.snapshot(&source(&cluster, 1, 1)?);
        anyhow::ensure!(saved.is_ok(), "the backup has failed");
        push(new.admin(), &format!("{url}-new"), &[])
    };
    attempt().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fill_that_an_early_release_left_among_the_packs_goes_on() -> Result<()> {
    use cairn_core::ObjectId;
    use cairn_ledger::{Adoption, Command, Role};
    use cairn_ledger_client::Lease;

    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let ((_, url), files) = (in_folder(&cluster), source(&cluster, 1, 2)?);
    let snapshot = cluster.host("web")?.snapshot(&files)?;
    push(cluster.admin(), &url, &[])?;
    let new = made_for(&url, cluster.admin())?;
    let (config, cache) = (new.admin().config.clone(), new.path("cache"));
    let ledger = cairn_credentials::Connection::new(Some(config), Some(cache), |_| {}).ledger()?;
    let lease = Lease::open(&ledger, Role::Maintenance).await?;
    let (first, next) = (ObjectId(0), Some(ObjectId(u64::MAX)));
    let adoption = Adoption { batch: Default::default(), snapshots: Vec::new(), first, next };
    ledger.submit(Command::Fill { writer: lease.writer(), adoption }).await?;
    lease.close().await?;

    new.admin().run(&["mirror", "fill", &url, "--read-data"])?.ok()?;
    new.admin().expect_restores(&snapshot, &files)
}
