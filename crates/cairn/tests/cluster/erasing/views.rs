//! Folders that a snapshot has in two places, by a bind mount.

use std::{fs, process::Command};

use anyhow::Result;
use cairn_lab::{
    fleet::write,
    harness::{ClusterSpec, Process},
};

use super::site::{Site, expect_gone, planted_chunks};
use crate::text;

/// Runs `mounts` among the homes, in a namespace of its own, and backs up the homes and `more` there.
fn back_up_with(site: &Site, mounts: &str, more: &str) -> Result<Option<String>> {
    if Process::run(Command::new("unshare").args(["--mount", "true"]))?.code != Some(0) {
        eprintln!("skipped: this needs the right to mount");
        return Ok(None);
    }
    let (backup, mut in_namespace) = (site.host.command(&[]), Command::new("unshare"));
    in_namespace.envs(backup.get_envs().filter_map(|(name, value)| Some((name, value?))));
    in_namespace.args([
        "--mount",
        "sh",
        "-ec",
        &format!(r#"cd "$1"; {mounts}; "$0" backup --json "$1" {more}"#),
    ]);
    Process::run(in_namespace.arg(backup.get_program()).arg(&site.homes))?.snapshot().map(Some)
}

#[test]
fn a_second_view_goes_too_under_each_of_the_hosts_keys_but_not_what_was_there_on_another_day() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let jail = site.homes.join("jail");
    write(&jail.join("tiny"), b"another customer's")?;
    let earlier = site.back_up()?;
    site.admin.run(&["host", "rotate", "web", "--out", text(&site.host.config)])?.ok()?;
    let Some(id) = back_up_with(&site, "mount --bind acme jail", "")? else { return Ok(()) };
    site.note(id)?;
    let chunks = planted_chunks(&site.admin)?;
    assert_eq!(site.erase(&["--yes"])?.ok()?.stderr, "");
    expect_gone(&site.admin, &chunks)?;
    assert_eq!(site.count_with_acme(&site.host, &[])?, 0);
    assert_eq!(site.host.run(&["dump", &earlier, text(&jail.join("tiny"))])?.stdout, "another customer's");
    Ok(())
}

#[test]
fn what_was_only_mounted_into_the_home_stays_elsewhere_and_each_view_that_goes_is_named() -> Result<()> {
    let site = Site::start(ClusterSpec::nodes(1))?;
    write(&site.cluster.path("usr/program"), b"everybody's")?;
    let mounts = "mkdir acme/usr bob/usr www; mount --bind ../usr acme/usr; mount --bind ../usr bob/usr; mount --bind acme/www www";
    let Some(id) = back_up_with(&site, mounts, "")? else { return Ok(()) };
    let (chunks, plan) = (planted_chunks(&site.admin)?, site.erase(&["--dry-run"])?.ok()?);
    site.erase(&["--yes"])?.ok()?;
    expect_gone(&site.admin, &chunks)?;
    assert_eq!(
        site.host.run(&["dump", &id, text(&site.homes.join("bob/usr/program"))])?.stdout,
        "everybody's"
    );
    assert!(plan.stderr.contains("bob/usr"), "{}", plan.stderr);
    assert_eq!(plan.json()?["views"], serde_json::json!([site.homes.join("www")]));
    Ok(())
}

#[test]
fn views_that_have_lost_their_origin_are_still_restored_once() -> Result<()> {
    let site = Site::start(ClusterSpec::nodes(1))?;
    write(&site.cluster.path("usr/program"), b"everybody's")?;
    let mounts = "for home in acme bob carl; do mkdir -p $home/usr; mount --bind ../usr $home/usr; done";
    let Some(id) = back_up_with(&site, mounts, "")? else { return Ok(()) };
    for (erased, expected) in [("acme", [true, false]), ("bob", [false, true])] {
        let (home, target) = (site.homes.join(erased), site.cluster.path(erased));
        // Bob's and Carl's homes list nothing else, and are two folders all the same.
        site.admin.run(&["erase", "--host", "web", "--yes", "--path", text(&home)])?.ok()?;
        site.host.run(&["restore", &id, text(&target), "--strip-prefix", text(&site.homes)])?.ok()?;
        assert_eq!(["bob", "carl"].map(|home| target.join(home).join("usr/program").exists()), expected);
    }
    Ok(())
}

/// A record lists only so many views, and none that was named as a path.
#[test]
fn a_view_that_the_record_lacks_is_named() -> Result<()> {
    let site = Site::start(ClusterSpec::nodes(1))?;
    let jail = site.cluster.path("jail");
    fs::create_dir(&jail)?;
    let Some(_) = back_up_with(&site, "mount --bind acme ../jail", text(&jail))? else { return Ok(()) };
    let (chunks, first) = (planted_chunks(&site.admin)?, site.erase(&["--yes"])?);
    assert!(first.code == Some(3) && first.stdout.contains(text(&jail)), "{}", first.stdout);
    site.erase(&["--yes", "--path", text(&jail)])?.ok()?;
    expect_gone(&site.admin, &chunks)
}

#[test]
fn a_second_run_keeps_the_gap_that_a_view_has_left() -> Result<()> {
    let site = Site::start(ClusterSpec::nodes(1))?;
    let Some(_) = back_up_with(&site, "mkdir jail; mount --bind acme jail", "")? else { return Ok(()) };
    let path = site.homes.join("acme/www");
    for changed in [1, 0] {
        let erased = site.admin.json(&["erase", "--host=web", "--yes", "--path", text(&path)])?;
        assert_eq!(erased["snapshots"].as_array().map(Vec::len), Some(changed));
    }
    Ok(())
}

#[test]
fn a_view_that_was_named_as_a_path_is_named_though_its_listing_differs() -> Result<()> {
    let site = Site::start(ClusterSpec::nodes(1))?;
    let jail = site.cluster.path("jail");
    let mounts = "mkdir ../jail ../empty; mount --bind acme ../jail; mount --bind ../empty ../jail/www";
    let Some(_) = back_up_with(&site, mounts, text(&jail))? else { return Ok(()) };
    let erased = site.erase(&["--yes"])?;
    assert!(erased.code == Some(3) && erased.stdout.contains(text(&jail)), "{erased:?}");
    Ok(())
}
