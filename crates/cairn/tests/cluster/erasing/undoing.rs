//! An undo only adds, and an erasure exits with 0 only if nothing shows the paths.

use std::fs;

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::noise,
    harness::{ClusterSpec, Process, wait_for},
};
use cairn_ledger::{Command, Role};
use cairn_ledger_client::Lease;

use super::site::Site;
use crate::{
    mirror::{in_folder, push},
    text,
};

#[test]
fn a_purged_erasure_is_not_offered_again_after_another_was_undone() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    site.back_up()?;
    site.erase(&["--yes"])?.ok()?;
    site.admin.run(&["gc", "--grace", "0s"])?.ok()?;
    for option in ["--yes", "--undo"] {
        site.admin.run(&["erase", "--host=web", "--path", text(&site.homes.join("bob")), option])?.ok()?;
    }
    assert_eq!(site.admin.json(&["erase", "--host=web", "--list"])?, serde_json::json!([]));
    assert_eq!((site.erase(&["--undo"])?.code, site.count_with_acme(&site.admin, &[])?), (Some(1), 0));
    Ok(())
}

#[test]
fn an_undo_leaves_a_whole_snapshot_alone_and_keeps_its_damaged_former_version_readable() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, runtime, target) =
        (site.admin.clone(), tokio::runtime::Runtime::new()?, site.cluster.path("target"));
    // So Acme's web site has packs of its own.
    let first = site.host.snapshot(&site.homes.join("acme/www"))?;
    let caller = crate::confinement::Caller::of(&admin)?;
    let packs = runtime.block_on(async {
        let lease = Lease::open(&caller.ledger()?, Role::Reader { snapshot: None }).await?;
        let packs = Vec::from_iter(lease.pin(false).await?.packs.iter().map(|(pack, _)| pack));
        anyhow::Ok(lease.close().await.map(|()| packs)?)
    })?;
    let id = site.back_up()?;
    admin.run(&["forget", &first])?.ok()?;
    site.erase(&["--yes"])?.ok()?;
    runtime.block_on(async { anyhow::Ok(caller.ledger()?.submit(Command::Reject(packs)).await?) })?;

    let undone = site.erase(&["--undo"])?;
    assert_eq!((undone.code, site.count_with_acme(&admin, &[])?), (Some(3), 0), "{undone:?}");
    admin.run(&["gc", "--grace", "0s"])?;
    let reply = undone.json()?;
    let refusal = reply["unfinished"].as_array().into_iter().flatten().find(|it| it["id"] == id);
    let advice = refusal.and_then(|it| it["reason"].as_str()?.split("cairn restore ").nth(1));
    let former = &advice.context("no advice")?[..id.len()];
    let restore = ["restore", former, text(&target), "--host", "web", "--strip-prefix", text(&site.homes)];
    assert!(site.host.run(&restore)?.stderr.contains("there is no snapshot"));
    assert!(admin.run(&restore)?.stderr.contains("former version"));
    assert_eq!(fs::read(target.join("acme/common"))?, noise(4, 20_000));
    Ok(())
}

#[test]
fn a_repeated_undo_tells_the_mirror_that_the_first_could_not_reach() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url), away) =
        (site.admin.clone(), in_folder(&site.cluster), site.cluster.path("away"));
    site.back_up()?;
    push(&admin, &url, &[])?;
    site.erase(&["--yes"])?.ok()?;
    fs::rename(&folder, &away)?;
    assert_eq!([site.erase(&["--undo"])?.code, site.erase(&["--undo"])?.code], [Some(3); 2]);
    fs::rename(&away, &folder)?;
    site.erase(&["--undo"])?.ok()?;
    assert_eq!(site.count_with_acme(&admin, &["--mirror", &url])?, 1);
    Ok(())
}

#[test]
fn an_erasure_names_a_snapshot_of_the_mirror_that_only_a_reader_keeps_in_the_cluster() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), target) =
        (site.admin.clone(), in_folder(&site.cluster), site.cluster.path("target"));
    let (pinned, _) = (site.back_up()?, site.back_up()?);
    push(&admin, &url, &[])?;
    site.cluster.hooks().arm("reader.located")?;
    let _restore = Process::start(&mut site.host.command(&["restore", &pinned, text(&target)]))?;
    site.cluster.hooks().reached("reader.located")?;
    let admin = cairn_lab::harness::Client { hooks: None, ..admin };
    admin.run(&["forget", &pinned])?.ok()?;
    admin.run(&["gc", "--grace", "0s"])?;
    let erased = site.start_erasing(&admin, &["--yes"])?.wait()?;
    assert!(erased.code == Some(3) && erased.json()?["unfinished"][0]["id"] == pinned, "{erased:?}");
    Ok(())
}

#[test]
fn an_erasure_from_a_list_in_doubt_is_incomplete() -> Result<()> {
    let mut site = Site::start(ClusterSpec::nodes(5))?;
    site.back_up()?;
    site.cluster.kill_all()?;
    (1..5).try_for_each(|node| site.cluster.restart(node))?;
    let status = site.admin.wait_for_status("the loss", |status| status["nodes"][0]["state"] == "down")?;
    wait_for("the doubt", || Ok(site.admin.run(&["status"])?.stdout.contains("IN DOUBT").then_some(())))?;
    let erased = site.erase(&["--yes"])?;
    assert!(erased.code == Some(3) && erased.stderr.contains("node give-up"), "{erased:?}");
    site.admin.run(&["node", "give-up", status["nodes"][0]["name"].as_str().context("no name")?])?.ok()?;
    assert!(!site.erase(&["--yes"])?.stderr.contains("node give-up"));
    Ok(())
}
