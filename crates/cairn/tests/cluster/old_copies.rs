//! Nodes and credentials that were copied, moved or damaged.

use std::{fs, net::TcpListener, path::Path};

use anyhow::Result;
use cairn_lab::harness::{ClusterSpec, LocalCluster, Process, wait_for};

use crate::{
    client_crashes::source,
    recovery::{await_milestones, await_plan, expect_doubt, expect_refusal},
    text,
};

fn edit(path: &Path, change: impl FnOnce(&mut toml::Table)) -> Result<()> {
    let mut settings = fs::read_to_string(path)?.parse()?;
    change(&mut settings);
    Ok(fs::write(path, settings.to_string())?)
}

/// A free port on the node's own loopback address.
fn address_beside(cluster: &LocalCluster, node: usize) -> Result<String> {
    let settings: toml::Table = fs::read_to_string(cluster.node_dir(node).join("node.toml"))?.parse()?;
    let own: std::net::SocketAddr = settings["address"].as_str().unwrap_or_default().parse()?;
    Ok(TcpListener::bind((own.ip(), 0))?.local_addr()?.to_string())
}

#[test]
fn an_election_does_not_hide_one_lost_commit() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let admin = cluster.admin().clone();
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    admin.wait_settled()?;
    cluster.freeze(0);
    cluster.save_disk(0)?;
    cluster.thaw(0);
    admin.run(&["hold", "add", "case", "--host", "web"])?.ok()?;
    await_milestones(&cluster)?;
    cluster.kill_all()?;
    cluster.roll_back(0)?;
    cluster.restart(0)?;
    admin.wait_for_status("the ledger to halt", |status| status["halted"] == true).map(drop)
}

/// Every disk goes back to before a confirmed backup. The nodes are left stopped.
fn gone_back(nodes: usize) -> Result<LocalCluster> {
    let mut cluster = crate::start(ClusterSpec::nodes(nodes))?;
    let (host, path) = (cluster.host("web")?, source(&cluster, 1, 1)?);
    host.snapshot(&path)?;
    cluster.kill_all()?;
    (0..nodes).try_for_each(|node| cluster.save_disk(node))?;
    cluster.reopen()?;
    host.snapshot(&path)?;
    await_milestones(&cluster)?;
    cluster.kill_all()?;
    (0..nodes).try_for_each(|node| cluster.roll_back(node))?;
    Ok(cluster)
}

#[test]
fn a_recovery_knows_that_the_ledger_went_back_after_the_milestone_has_been_overwritten() -> Result<()> {
    let mut cluster = gone_back(1)?;
    let (admin, milestone) = (cluster.admin().clone(), cluster.node_dir(0).join("milestone"));
    let proof = fs::read(&milestone)?;
    cluster.restart(0)?;
    admin.wait_for_status("the ledger to halt", |status| status["halted"] == true)?;
    wait_for("a new milestone", || Ok((fs::read(&milestone)? != proof).then_some(())))?;
    cluster.kill_all()?;
    cluster.restart(0)?;
    admin.wait_for_status("the halted ledger", |status| status["halted"] == true)?;
    await_plan(&admin, 0)?;
    expect_doubt(&admin, &[])
}

#[test]
fn nodes_that_went_back_vouch_for_no_snapshot_even_if_they_are_too_few_to_halt_the_ledger() -> Result<()> {
    let mut cluster = gone_back(3)?;
    (0..2).try_for_each(|node| cluster.restart(node))?;
    await_plan(cluster.admin(), 1)?;
    expect_doubt(cluster.admin(), &["--gone", cluster.node_name(2)])
}

#[test]
fn an_only_voter_whose_log_has_rotted_stays_up_to_be_recovered() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, path) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 1)?);
    let snapshots = (0..3).map(|_| host.snapshot(&path)).collect::<Result<Vec<_>>>()?;
    cluster.kill_all()?;
    let log = cluster.node_dir(0).join("data/ledger/log");
    let mut bytes = fs::read(&log)?;
    let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
    bytes[used / 2] ^= 1;
    fs::write(log, bytes)?;
    cluster.restart(0)?;
    await_plan(&admin, 0)?;
    admin.run(&["recover", "--yes"])?.ok()?;
    snapshots.iter().try_for_each(|snapshot| admin.expect_restores(snapshot, &path))
}

#[test]
fn an_only_node_can_move_to_another_address() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, address) = (cluster.admin().clone(), address_beside(&cluster, 0)?);
    cluster.kill_all()?;
    edit(&cluster.node_dir(0).join("node.toml"), |node| node["address"] = address.clone().into())?;
    edit(&admin.config, |credential| credential["nodes"] = vec![address.clone()].into())?;
    cluster.restart(0)?;
    admin.wait_for_status("the new address", |status| status["nodes"][0]["address"] == *address).map(drop)
}

#[test]
fn a_clone_with_its_originals_address_exits() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (clone, listen) = (cluster.path("clone"), address_beside(&cluster, 2)?);
    fs::create_dir_all(clone.join("data"))?;
    fs::copy(cluster.node_dir(2).join("node.toml"), clone.join("node.toml"))?;
    edit(&clone.join("node.toml"), |node| drop(node.insert("listen".into(), listen.into())))?;
    let ended = Process::run(&mut cluster.admin().command(&["node", "--dir", text(&clone)]))?;
    assert!(ended.code == Some(1) && ended.stderr.contains("already running"), "{}", ended.stderr);
    Ok(())
}

#[test]
fn a_host_whose_addresses_were_edited_still_refuses_an_old_image() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, path, another) = (cluster.host("web")?, source(&cluster, 1, 1)?, address_beside(&cluster, 0)?);
    cluster.kill_all()?;
    cluster.save_disk(0)?;
    cluster.reopen()?;
    host.snapshot(&path)?;
    cluster.kill_all()?;
    cluster.roll_back(0)?;
    fs::remove_file(cluster.node_dir(0).join("milestone"))?;
    cluster.reopen()?;
    edit(&host.config, |credential| credential["nodes"].as_array_mut().unwrap().push(another.into()))?;
    expect_refusal(&host, &["backup", text(&path)], "older ledger")
}

#[test]
fn no_error_about_a_credential_shows_its_keys() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host) = (cluster.admin(), cluster.host("web")?);
    edit(&host.config, |credential| {
        let identity = &mut credential["identity"]["private_key"];
        *identity = identity.as_str().unwrap().replace('\n', " ").into();
    })?;
    let said = host.run(&["snapshots"])?.stderr;
    assert!(said.contains("`private_key` is damaged") && !said.contains('['), "{said}");

    let mut key = String::new();
    edit(&admin.config, |credential| {
        key = credential["keys"]["admin"].as_str().unwrap().into();
        credential["keys"] = key.clone().into();
    })?;
    let said = admin.run(&["snapshots"])?.stderr;
    assert!(said.contains("line") && !said.contains(&key), "{said}");
    Ok(())
}

#[test]
fn drained_nodes_that_went_on_are_taken_back_only_by_name() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec { code: Some("1+1".parse()?), ..ClusterSpec::nodes(5) })?;
    let admin = cluster.admin().clone();
    let status = admin.wait_settled()?;
    let mut unaware = admin.clone();
    unaware.cache = cluster.path("unaware");
    (2..5).for_each(|node| cluster.freeze(node));
    let frozen = Vec::from_iter((2..5).map(|node| cluster.node_name(node))).join(",");
    assert_eq!(admin.run(&["recover", "--anew", "--yes", "--gone", &frozen])?.code, Some(3));
    admin.run(&["hold", "release", "lost-ledger"])?.ok()?;
    assert_eq!(admin.run(&["recover", "--yes", "--json"])?.json()?["ok"], true);
    for node in 2..5 {
        admin.run(&["node", "drain", cluster.node_name(node)])?.ok()?;
    }
    // `status` drops a node as soon as it is given up, a moment before it is removed.
    let runtime = tokio::runtime::Runtime::new()?;
    let connection =
        cairn_api::Connection::new(Some(admin.config.clone()), Some(admin.cache.clone()), |_| {});
    wait_for("them to be removed", || {
        let map = runtime.block_on(async { connection.ledger()?.refresh_map().await })?;
        Ok(map.nodes[2..].iter().all(|node| node.state == cairn_ledger::NodeState::Removed).then_some(()))
    })?;
    (0..2).try_for_each(|node| cluster.kill(node))?;
    (2..5).for_each(|node| cluster.thaw(node));
    // The recovery's request to halt may be what it commits.
    wait_for("the old majority to commit", || {
        let change = unaware.run(&["policy", "set", "--keep-last=9"])?;
        Ok((change.code == Some(0) || change.stderr.contains("halted")).then_some(()))
    })?;
    (0..2).try_for_each(|node| cluster.restart(node))?;
    admin.wait_for_status("the successor to lead", |status| status["nodes"][2].is_null())?;

    expect_refusal(&admin, &["recover", "--anew", "--yes"], "--node")?;
    let named =
        (2..5).flat_map(|node| ["--node", status["nodes"][node]["address"].as_str().unwrap_or_default()]);
    admin.run(&Vec::from_iter(["recover", "--anew", "--yes"].into_iter().chain(named)))?.ok()?;
    admin.wait_for_status("all to be members", |status| !status["nodes"][4].is_null()).map(drop)
}

#[test]
fn a_drained_node_that_still_runs_calls_for_no_second_recovery() -> Result<()> {
    let cluster = crate::start(ClusterSpec { code: Some("1+1".parse()?), ..ClusterSpec::nodes(4) })?;
    let admin = cluster.admin();
    admin.run(&["node", "drain", cluster.node_name(3), "--yes"])?.ok()?;
    admin.wait_for_status("it to be removed", |status| status["nodes"][3].is_null())?;
    admin.run(&["recover", "--anew", "--yes"])?.ok()?;
    admin.wait_healthy()?;
    expect_refusal(admin, &["recover", "--yes"], "nothing to recover")
}
