//! A cluster that is filled from the mirror of one that still runs, and other clusters at a node's old address.

use std::{fs, net::TcpListener, path::PathBuf, thread};

use anyhow::{Context, Result};
use cairn_credentials::known_nodes::KnownNodes;
use cairn_lab::harness::{Client, ClusterSpec, LocalCluster, Process, wait_for};

use super::{files_in, in_folder, listed, push, successors::made_for};
use crate::{client_crashes::source, text};

fn filled_from(cluster: &LocalCluster) -> Result<LocalCluster> {
    let (_, url) = in_folder(cluster);
    push(cluster.admin(), &url, &[])?;
    let filled = made_for(&url, cluster.admin())?;
    filled.admin().run(&["mirror", "fill", &url])?.ok().map(|_| filled)
}

/// As if `other` had been given the address of the first node that the credential names.
fn name_first(host: &Client, other: &LocalCluster) -> Result<()> {
    let address = other.admin().json(&["status"])?["nodes"][0]["address"].clone();
    let text = fs::read_to_string(&host.config)?;
    let (before, after) = text.split_once("nodes = [").context("it names no nodes")?;
    Ok(fs::write(&host.config, format!("{before}nodes = [{address}, {after}"))?)
}

fn lists(cluster: &LocalCluster, snapshot: &str) -> Result<bool> {
    Ok(cluster.admin().run(&["snapshots"])?.ok()?.stdout.contains(snapshot))
}

#[test]
fn a_host_uses_a_rehearsal_only_once_that_has_taken_the_mirror_over() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, files) = (cluster.host("web")?, source(&cluster, 1, 1)?);
    host.snapshot(&files)?;
    let filled = filled_from(&cluster)?;
    name_first(&host, &filled)?;
    assert!(lists(&cluster, &host.snapshot(&source(&cluster, 2, 1)?)?)?);
    name_first(cluster.admin(), &filled)?;
    let plan = cluster.admin().run(&["recover", "--anew"])?;
    assert!(plan.stdout.contains("last listed 2 snapshots"), "{plan:?}");
    cluster.kill(0)?;
    // It warns that it passes over the rehearsal, and would go on waiting for the original.
    let log = cluster.path("refusal");
    let mut backup = host.command(&["backup", text(&files)]).stderr(fs::File::create(&log)?).spawn()?;
    let is_passed_over = wait_for("the host's verdict", || {
        let has_ended = backup.try_wait()?.is_some();
        let is_passed_over = fs::read_to_string(&log)?.contains("is a rehearsal");
        Ok((has_ended || is_passed_over).then_some(is_passed_over))
    });
    backup.kill()?;
    assert!(is_passed_over? && !backup.wait()?.success());
    push(filled.admin(), &in_folder(&cluster).1, &["--take-over"])?;
    assert!(lists(&filled, &host.snapshot(&files)?)?);
    Ok(())
}

#[test]
fn a_cluster_is_made_beside_a_silent_original_only_on_the_admins_word() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (cluster.admin(), in_folder(&cluster));
    push(admin, &url, &[])?;
    cluster.kill(0)?;
    let init = |name: &str, word: &[&str]| {
        let (dir, out) = (cluster.path(name), cluster.path(&format!("{name}.toml")));
        let place = ["--address", "127.0.0.1:1", "--dir", text(&dir), "--out", text(&out)];
        let ended = admin.run(&[&["init", name, "--mirror", &url], &place[..], word].concat())?;
        assert_eq!([dir.exists(), out.exists()], [ended.code == Some(0); 2], "{ended:?}");
        anyhow::Ok(ended)
    };
    let refusal = init("unsaid", &[])?;
    assert_eq!(refusal.code, Some(1));
    assert!(refusal.stderr.contains("--original-is-lost") && refusal.stderr.contains("--rehearsal"));
    assert!(init("drill", &["--rehearsal"])?.ok()?.stderr.contains("is a rehearsal"));
    assert!(!init("successor", &["--original-is-lost"])?.ok()?.stderr.contains("is a rehearsal"));
    Ok(())
}

#[test]
fn a_host_uses_a_cluster_that_was_made_after_the_originals_loss() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, files, (_, url)) = (cluster.host("web")?, source(&cluster, 1, 1)?, in_folder(&cluster));
    host.snapshot(&files)?;
    push(cluster.admin(), &url, &[])?;
    cluster.kill(0)?;
    let filled = made_for(&url, cluster.admin())?;
    filled.admin().run(&["mirror", "fill", &url])?.ok()?;
    name_first(&host, &filled)?;
    for is_first in [true, false] {
        let backup = host.start_backup(&files, &[])?.wait()?.ok()?;
        assert_eq!(backup.stderr.contains("turning to"), is_first, "{backup:?}");
        assert!(lists(&filled, backup.json()?["snapshot"].as_str().context("no id")?)?);
    }
    Ok(())
}

#[test]
fn a_host_finds_a_node_that_has_another_number_than_its_cache_says() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, files) = (cluster.host("web")?, source(&cluster, 1, 1)?);
    host.snapshot(&files)?;
    // As if the cluster had been filled, and its first node had got the address of the lost cluster's second.
    let address = cluster.admin().json(&["status"])?["nodes"][0]["address"].clone();
    let spec = |(name, address): (&str, &str)| cairn_ledger::NodeSpec {
        name: name.into(),
        address: address.into(),
        domain: name.into(),
        is_witness: false,
    };
    let dead = TcpListener::bind("127.0.0.1:0")?;
    let first = dead.local_addr()?.to_string();
    thread::spawn(move || dead.incoming().for_each(drop));
    let nodes = [("a", &*first), ("b", address.as_str().context("no address")?)].map(spec);
    let lost = cairn_ledger::genesis(cairn_core::LedgerId(1), Default::default(), nodes.into())?;
    let is_list =
        |file: &PathBuf| file.file_name().is_some_and(|it| it.to_string_lossy().starts_with("nodes-"));
    let list = files_in(&host.cache).into_iter().find(is_list).context("no list of nodes")?;
    KnownNodes(list).save(lost.map(), None);
    host.snapshot(&files).map(drop)
}

#[test]
fn a_take_over_keeps_the_revocations_that_came_after_the_fill() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (hosts, (_, url)) = ([cluster.host("pushed")?, cluster.host("noted")?], in_folder(&cluster));
    let (first, second) = (filled_from(&cluster)?, filled_from(&cluster)?);
    cluster.admin().run(&["host", "revoke", "pushed"])?.ok()?;
    push(cluster.admin(), &url, &[])?;
    cluster.admin().run(&["host", "revoke", "noted"])?.ok()?;
    push(first.admin(), &url, &["--take-over"])?;
    for host in hosts {
        let refusal = host.run(&["snapshots", "--mirror", &url])?;
        assert!(refusal.stderr.contains("was revoked"), "{refusal:?}");
    }
    let refusal = second.admin().run(&["mirror", "push", &url, "--take-over"])?;
    assert!(refusal.code == Some(1) && refusal.stderr.contains("revocation of host noted"), "{refusal:?}");
    Ok(())
}

#[test]
fn a_revocation_during_a_take_overs_commit_is_kept_even_if_that_is_killed() -> Result<()> {
    for is_killed in [false, true] {
        let cluster = crate::start(ClusterSpec::nodes(1))?;
        let (host, (_, url), mut filled) =
            (cluster.host("web")?, in_folder(&cluster), filled_from(&cluster)?);
        filled.hooks().arm("mirror.catalogued")?;
        let taking = Process::start(&mut filled.admin().command(&["mirror", "push", &url, "--take-over"]))?;
        filled.hooks().reached("mirror.catalogued")?;
        cluster.admin().run(&["host", "revoke", "web"])?.ok()?;
        if is_killed {
            filled.hooks().arm("mirror.committed")?;
        }
        filled.hooks().release("mirror.catalogued")?;
        if is_killed {
            filled.hooks().reached("mirror.committed")?;
            drop(taking);
            filled.kill(0)?;
            filled.hooks().release("mirror.committed")?;
            filled.restart(0)?;
            push(filled.admin(), &url, &[])?;
        } else {
            taking.wait()?.ok()?;
        }
        let refusal = host.run(&["snapshots", "--mirror", &url])?;
        assert!(refusal.stderr.contains("was revoked"), "{refusal:?}");
        assert!(filled.admin().run(&["host", "list"])?.ok()?.stdout.contains("revoked"));
    }
    Ok(())
}

#[test]
fn a_take_over_names_a_revocation_that_another_filled_cluster_makes_during_its_commit() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (_, (_, url)) = (cluster.host("web")?, in_folder(&cluster));
    let (first, second) = (filled_from(&cluster)?, filled_from(&cluster)?);
    push(first.admin(), &url, &["--take-over"])?;
    second.hooks().arm("mirror.catalogued")?;
    let taking = Process::start(&mut second.admin().command(&["mirror", "push", &url, "--take-over"]))?;
    second.hooks().reached("mirror.catalogued")?;
    first.admin().run(&["host", "revoke", "web"])?.ok()?;
    second.hooks().release("mirror.catalogued")?;
    let taken = taking.wait()?;
    assert!(taken.code == Some(1) && taken.stderr.contains("revocation of host web"), "{taken:?}");
    expect_no_push_until_web_is_revoked(&second, &url)
}

fn expect_no_push_until_web_is_revoked(cluster: &LocalCluster, url: &str) -> Result<()> {
    for options in [&[][..], &["--take-over"]] {
        let refusal = cluster.admin().run(&[&["mirror", "push", url], options].concat())?;
        assert!(refusal.code == Some(1) && refusal.stderr.contains("revocation of host web"), "{refusal:?}");
    }
    cluster.admin().run(&["host", "revoke", "web"])?.ok()?;
    push(cluster.admin(), url, &[]).map(drop)
}

#[test]
fn a_take_over_that_was_killed_after_its_commit_names_another_filled_clusters_revocation() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (_, (_, url)) = (cluster.host("web")?, in_folder(&cluster));
    let (first, mut second) = (filled_from(&cluster)?, filled_from(&cluster)?);
    let take_over = ["mirror", "push", &url, "--take-over"];
    first.admin().run(&take_over)?.ok()?;
    ["mirror.catalogued", "mirror.committed"].iter().try_for_each(|step| second.hooks().arm(step))?;
    let taking = Process::start(&mut second.admin().command(&take_over))?;
    second.hooks().reached("mirror.catalogued")?;
    first.admin().run(&["host", "revoke", "web"])?.ok()?;
    second.hooks().release("mirror.catalogued")?;
    second.hooks().reached("mirror.committed")?;
    drop(taking);
    second.kill(0)?;
    second.hooks().release("mirror.committed")?;
    second.restart(0)?;
    expect_no_push_until_web_is_revoked(&second, &url)
}

#[test]
fn a_revocation_whose_note_comes_after_a_take_over_does_not_pass_for_told() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (_, (_, url), filled) = (cluster.host("web")?, in_folder(&cluster), filled_from(&cluster)?);
    cluster.hooks().arm("mirror.noting")?;
    let revoking = Process::start(&mut cluster.admin().command(&["host", "revoke", "web"]))?;
    cluster.hooks().reached("mirror.noting")?;
    push(filled.admin(), &url, &["--take-over"])?;
    cluster.hooks().release("mirror.noting")?;
    let revoked = revoking.wait()?;
    assert!(revoked.code == Some(3) && revoked.stderr.contains("wasn't told"), "{revoked:?}");
    Ok(())
}

#[test]
fn a_fill_has_the_quotas_and_the_time_zone_of_the_last_push() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), _) =
        (cluster.admin(), in_folder(&cluster), [cluster.host("a")?, cluster.host("b")?]);
    let set = |quota, zone| {
        ["a", "b"]
            .iter()
            .try_for_each(|host| admin.run(&["host", "set", host, "--quota", quota])?.ok().map(drop))?;
        admin.run(&["policy", "set", "--time-zone", zone])?.ok()?;
        push(admin, &url, &[])
    };
    set("1000MB", "Asia/Tokyo")?;
    let filled = made_for(&url, admin)?;
    set("2000MB", "Europe/Paris")?;
    filled.admin().run(&["host", "set", "b", "--quota", "3000MB"])?.ok()?;
    filled.admin().run(&["mirror", "fill", &url])?.ok()?;
    let usage = filled.admin().json(&["host", "usage"])?;
    let mut quotas = [0, 1].map(|at| usage[at]["quota_bytes"].as_u64());
    quotas.sort_unstable();
    assert_eq!(quotas, [Some(2_000_000_000), Some(3_000_000_000)]);
    assert!(filled.admin().run(&["policy"])?.ok()?.stdout.contains("Europe/Paris"));
    Ok(())
}

#[test]
fn a_rehearsals_milestone_does_not_halt_the_original() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, files) = (cluster.host("web")?, source(&cluster, 1, 1)?);
    host.snapshot(&files)?;
    let filled = filled_from(&cluster)?;
    let note = filled.node_dir(0).join("milestone");
    wait_for("a milestone", || Ok(note.metadata().is_ok_and(|it| it.len() > 0).then_some(())))?;
    filled.kill(0)?;
    cluster.kill(0)?;
    for name in ["milestone", "milestone-owner"].into_iter().filter(|name| note.with_file_name(name).exists())
    {
        fs::copy(note.with_file_name(name), cluster.node_dir(0).join(name))?;
    }
    cluster.restart(0)?;
    host.snapshot(&files).map(drop)
}

#[test]
fn a_host_and_a_recovery_pass_over_an_address_that_another_cluster_has() -> Result<()> {
    let (cluster, other) = (crate::start(ClusterSpec::nodes(1))?, crate::start(ClusterSpec::nodes(1))?);
    let host = cluster.host("web")?;
    [&host, cluster.admin()].into_iter().try_for_each(|client| name_first(client, &other))?;
    host.snapshot(&source(&cluster, 1, 1)?)?;
    let plan = cluster.admin().run(&["recover", "--anew"])?;
    assert!(plan.stdout.contains("shards are on"), "{plan:?}");
    Ok(())
}

#[test]
fn a_filled_cluster_gets_the_mirror_only_when_it_is_told_to_and_the_original_can_take_it_back() -> Result<()>
{
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let snapshot = host.snapshot(&source(&cluster, 1, 1)?)?;
    let filled = filled_from(&cluster)?;
    let is_refused = |admin: &Client| {
        let pushed = admin.run(&["mirror", "push", &url, "--anew", "--delay", "0s", "--yes"])?;
        anyhow::Ok(pushed.code == Some(1) && pushed.stderr.contains("--take-over"))
    };
    let is_asked = || anyhow::Ok(filled.admin().run(&["status"])?.stdout.contains("--take-over"));
    filled.admin().run(&["forget", &snapshot])?.ok()?;
    assert!(is_refused(filled.admin())? && is_asked()?);
    push(filled.admin(), &url, &["--take-over", "--delay", "0s", "--yes"])?;
    filled.admin().run(&["host", "revoke", "web"])?.ok()?;
    assert!(is_refused(admin)? && !is_asked()?);
    push(admin, &url, &["--take-over"])?;
    assert!(is_refused(filled.admin())?);
    assert_eq!(listed(&host, &url)?, [snapshot]);
    admin.run(&["check", "--read-data", "--mirror", &url])?.ok().map(drop)
}

#[test]
fn a_take_over_keeps_what_was_set_since_the_fill() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (cluster.admin(), in_folder(&cluster));
    admin
        .run(&["hold", "add", "lawsuit", &cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?])?
        .ok()?;
    admin.run(&["host", "set", "web", "--quota", "9MB"])?.ok()?;
    let filled = filled_from(&cluster)?;
    let run = |line: &str| anyhow::Ok(filled.admin().run(&Vec::from_iter(line.split(' ')))?.ok()?.stdout);
    for line in ["host set web --quota none", "hold release lawsuit", "policy set --keep-daily 30"] {
        run(line)?;
    }
    push(admin, &url, &[])?;
    push(filled.admin(), &url, &["--take-over"])?;
    assert!(!run("hold list")?.contains("lawsuit") && run("policy")?.contains("30 daily"));
    assert!(filled.admin().json(&["host", "usage"])?[0]["quota_bytes"].is_null());
    Ok(())
}
