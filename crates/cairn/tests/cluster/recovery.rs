//! `cairn recover`, after the ledger's majority is gone for good.

use std::fs;

use anyhow::Result;
use cairn_core::envelope::{self, Envelope};
use cairn_lab::{
    fleet::write,
    harness::{Client, ClusterSpec, LocalCluster, Process, wait_for},
};

use crate::{client_crashes::source, text};

/// Waits until every node has noted, beside its `data/`, how far the ledger has come.
pub fn await_milestones(cluster: &LocalCluster) -> Result<()> {
    const MILESTONE: Envelope = Envelope { name: "ledger milestone", magic: *b"CRNM", version: 2 };
    let position = tokio::runtime::Runtime::new()?.block_on(async {
        let admin = cluster.admin();
        let connection =
            cairn_api::Connection::new(Some(admin.config.clone()), Some(cluster.path("asking")), |_| {});
        connection.cluster()?.ledger.ask(cairn_ledger::queries::GetPosition).await
    })?;
    let covers_it = |node| {
        let bytes = fs::read(cluster.node_dir(node).join("milestone")).ok()?;
        let (noted, entry): (cairn_ledger::Milestone, Option<(u64, u64)>) =
            envelope::decode(MILESTONE.open_versioned(&bytes).ok()?.1, MILESTONE.name).ok()?;
        (noted.position >= position && entry?.1 >= position.0).then_some(())
    };
    (0..cluster.node_count()).try_for_each(|node| wait_for("a node's milestone", || Ok(covers_it(node))))
}

/// Restarts the nodes without their copies of the ledger.
pub fn lose_ledger(cluster: &mut LocalCluster, nodes: impl Iterator<Item = usize> + Clone) -> Result<()> {
    nodes.clone().try_for_each(|node| cluster.kill(node))?;
    for node in nodes {
        fs::remove_dir_all(cluster.node_dir(node).join("data/ledger"))?;
        cluster.restart(node)?;
    }
    Ok(())
}

/// Waits until only this many nodes are missing from the plan, which changes nothing.
pub fn await_plan(admin: &Client, silent: usize) -> Result<()> {
    wait_for("the nodes to answer", || {
        let plan = admin.run(&["recover", "--json", "--anew"])?.stdout;
        let plan: serde_json::Value = serde_json::from_str(&plan).unwrap_or_default();
        Ok((plan["silent_nodes"].as_array().map(Vec::len) == Some(silent)).then_some(()))
    })
}

/// Recovers a ledger that has gone back, which must end with a hold and a warning that snapshots may be missing.
pub fn expect_doubt(admin: &Client, options: &[&str]) -> Result<()> {
    let recovery = admin.run(&[&["recover", "--yes", "--json"], options].concat())?;
    let said: serde_json::Value = serde_json::from_str(&recovery.stdout).unwrap_or_default();
    let is_in_doubt = said["ok"] == true && said["on_hold"] == true && said["may_lack_snapshots"] == true;
    assert!(recovery.code == Some(3) && is_in_doubt, "{recovery:?}");
    Ok(())
}

pub fn expect_refusal(client: &Client, args: &[&str], cause: &str) -> Result<()> {
    let refusal = client.run(args)?;
    assert!(refusal.code == Some(1) && refusal.stderr.contains(cause), "{}", refusal.stderr);
    Ok(())
}

#[test]
fn snapshots_hosts_and_deduplication_survive_the_loss_of_the_majority() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(6))?;
    let (admin, host, revoked) = (cluster.admin().clone(), cluster.host("web")?, cluster.host("stolen")?);
    let (kept, dropped) = (source(&cluster, 1, 3)?, source(&cluster, 2, 3)?);
    let (snapshot, unwanted) = (host.snapshot(&kept)?, host.snapshot(&dropped)?);
    admin.run(&["host", "revoke", "stolen"])?.ok()?;
    expect_refusal(&admin, &["recover", "--yes"], "nothing to recover")?;
    expect_refusal(&host, &["recover", "--yes"], "only the admin")?;

    cluster.kill(0)?;
    cluster.kill(1)?;
    lose_ledger(&mut cluster, 2..3)?;
    await_plan(&admin, 2)?;
    assert_eq!(admin.run(&["recover"])?.code, Some(1));
    cluster.hooks().arm("recovery.adopted")?;
    let interrupted = Process::start(&mut admin.command(&["recover", "--yes"]))?;
    cluster.hooks().reached("recovery.adopted")?;
    drop(interrupted);

    for args in
        [&["snapshots"][..], &["ls", &snapshot], &["ls", "latest"], &["check"], &["backup", text(&kept)]]
    {
        expect_refusal(&host, args, "is being recovered")?;
    }
    expect_refusal(&admin, &["check"], "is being recovered")?;
    expect_refusal(&admin, &["gc", "--grace", "0s"], "until a check has passed")?;
    expect_refusal(&admin, &["recover"], "add --yes")?;
    assert_eq!(admin.json(&["status"])?["recovering"], true);
    admin.run(&["recover", "--yes", "--read-data"])?.ok()?;
    host.expect_restores(&snapshot, &kept)?;
    expect_refusal(&revoked, &["snapshots"], "revoked")?;
    assert_eq!(
        cluster.host("new")?.backup(&kept)?["bytes_new"].as_u64().map(|bytes| bytes < 4096),
        Some(true)
    );

    let before = cluster.stored_bytes();
    admin.run(&["forget", &unwanted])?.ok()?;
    // Collection would wait for the two dead nodes.
    ["node1", "node2"].iter().try_for_each(|name| admin.run(&["node", "give-up", name])?.ok().map(drop))?;
    admin.run(&["gc", "--grace", "0s"])?.ok()?;
    assert!(cluster.stored_bytes() + (2 << 20) < before, "the old ledger's shards were not deleted");

    // One node returns with the old ledger, and can do nothing with it. Emptied, it joins the new one.
    cluster.restart(0)?;
    await_plan(&admin, 1)?;
    expect_refusal(&admin, &["recover"], "belong to another")?;
    cluster.kill(0)?;
    for node in 0..2 {
        cluster.wipe(node)?;
        cluster.restart(node)?;
    }
    admin.wait_healthy()?;
    host.expect_restores(&host.snapshot(&dropped)?, &dropped)?;
    admin.run(&["check", "--read-data"])?.ok().map(drop)
}

#[test]
fn pack_headers_and_snapshot_records_are_enough_and_the_hosts_stay_enrolled() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, old, path) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 3)?);
    old.snapshot(&path)?;
    write(&path.join("second"), b"night")?;
    let newest = old.snapshot(&path)?;
    for _ in 0..2 {
        (0..3).try_for_each(|node| cluster.kill(node))?;
        for node in 0..3 {
            for folder in ["data/ledger", "data/hosts"] {
                fs::remove_dir_all(cluster.node_dir(node).join(folder))?;
            }
            cluster.restart(node)?;
        }
        wait_for("all three to be recovered", || {
            let plan = admin.run(&["recover", "--anew"])?.stdout;
            Ok((0..3).all(|node| plan.contains(cluster.node_name(node))).then_some(()))
        })?;
        admin.run(&["recover", "--yes", "--gone", "all-others"])?.ok()?;
        admin.run(&["hold", "release", "lost-ledger"])?.ok()?;
        old.expect_restores("latest", &path)?;
    }
    fs::remove_file(&old.config)?;
    let host = cluster.host("web")?;
    assert_eq!(host.json(&["snapshots"])?[1]["id"], newest);
    host.expect_restores("latest", &path)?;
    admin.wait_healthy().map(drop)
}

#[test]
fn damage_blocks_deletion_until_the_missing_nodes_are_taken_in() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(6))?;
    let (admin, host, path) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 3)?);
    // Successive writers put their records on different nodes, so some record outlives any three.
    let snapshots = (0..3).map(|_| host.snapshot(&path)).collect::<Result<Vec<_>>>()?;
    (0..3).try_for_each(|node| cluster.kill(node))?;
    let gone = Vec::from_iter((0..3).map(|node| cluster.node_name(node))).join(",");
    expect_refusal(&admin, &["recover", "--yes"], &format!("add --gone {gone}"))?;
    assert_eq!(admin.run(&["recover", "--yes", "--gone", &gone])?.code, Some(1));
    expect_refusal(&admin, &["gc", "--grace", "0s"], "until a check has passed")?;

    (0..3).try_for_each(|node| cluster.restart(node))?;
    await_plan(&admin, 0)?;
    admin.run(&["recover", "--yes", "--read-data"])?.ok()?;
    snapshots.iter().try_for_each(|snapshot| host.expect_restores(snapshot, &path))
}

#[test]
fn a_snapshot_whose_record_is_not_found_is_not_given_up_unasked() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, host, path) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 3)?);
    let snapshot = host.snapshot(&path)?;
    // A voter saves that an entry has committed only with a later one.
    ["later", "last"].iter().try_for_each(|name| cluster.host(name).map(drop))?;
    let leader = cluster.leader()?;
    cluster.kill_all()?;
    fs::remove_dir_all(cluster.node_dir(leader).join("data/store"))?;
    (0..3).filter(|&node| node != leader).try_for_each(|node| cluster.wipe(node))?;
    (0..3).try_for_each(|node| cluster.restart(node))?;
    await_plan(&admin, 0)?;
    cluster.hooks().arm("recovery.founded")?;
    let stopped = Process::start(&mut admin.command(&["recover", "--yes"]))?;
    cluster.hooks().reached("recovery.founded")?;
    drop(stopped);
    for args in [&["recover", "--yes"][..], &["recover", "--yes"], &["recover", "--yes", "--anew"]] {
        await_plan(&admin, 0)?;
        let run = admin.run(args)?;
        assert!(run.code == Some(1) && run.stdout.contains(&snapshot), "{}{}", run.stdout, run.stderr);
        expect_refusal(&admin, &["gc", "--grace", "0s"], "until a check has passed")?;
    }
    admin.run(&["hold", "release", "lost-ledger"])?.ok()?;
    admin.run(&["forget", &snapshot])?.ok()?;
    let last = admin.run(&["recover", "--yes", "--json"])?;
    assert!(last.code == Some(3) && last.json()?["ok"] == true);
    Ok(())
}

#[test]
fn a_node_that_starts_while_recover_waits_for_a_leader_is_taken_in() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, host, path) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 3)?);
    let snapshot = host.snapshot(&path)?;
    cluster.kill_all()?;
    (0..2).try_for_each(|node| cluster.wipe(node).and_then(|()| cluster.restart(node)))?;
    await_plan(&admin, 0)?;
    cluster.hooks().arm("recovery.decided")?;
    let recovery = Process::start(&mut admin.command(&["recover", "--yes"]))?;
    cluster.hooks().reached("recovery.decided")?;

    cluster.restart(2)?;
    wait_for("the last node to answer", || {
        Ok(admin.run(&["recover", "--anew"])?.stdout.contains("are on node1, node2, node3.").then_some(()))
    })?;
    cluster.hooks().release("recovery.decided")?;
    // The two emptied nodes could have confirmed a backup by themselves.
    assert_eq!(recovery.wait()?.code, Some(3));
    host.expect_restores(&snapshot, &path)
}

/// Such a backup can lie in a group that the plan doesn't know, and the plan's count of snapshots lacks it too.
#[test]
fn a_backup_that_a_reviving_ledger_confirms_during_a_recovery_is_kept() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, host) = (cluster.admin().clone(), cluster.host("web")?);
    let (early, late) = (source(&cluster, 1, 1)?, source(&cluster, 2, 1)?);
    let first = host.snapshot(&early)?;
    (1..3).try_for_each(|node| cluster.kill(node))?;
    // A restarted voter needs both others, so the ledger has no leader that the recovery could halt.
    cluster.restart(1)?;
    cluster.hooks().arm("recovery.halt_asked")?;
    let recovery = Process::start(&mut admin.command(&["recover", "--yes"]))?;
    cluster.hooks().reached("recovery.halt_asked")?;
    cluster.restart(2)?;
    admin.wait_healthy()?;
    // Successive writers get different groups.
    let later = (0..3).map(|_| host.snapshot(&late)).collect::<Result<Vec<_>>>()?;

    cluster.hooks().release("recovery.halt_asked")?;
    recovery.wait()?.ok()?;
    host.expect_restores(&first, &early)?;
    later.iter().try_for_each(|snapshot| host.expect_restores(snapshot, &late))
}

#[test]
fn a_recovery_that_is_stopped_between_its_two_ledgers_can_be_run_again() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, host, path) = (cluster.admin(), cluster.host("web")?, source(&cluster, 1, 1)?);
    let snapshot = host.snapshot(&path)?;
    cluster.hooks().arm("recovery.halted")?;
    let stopped = Process::start(&mut admin.command(&["recover", "--anew", "--yes"]))?;
    cluster.hooks().reached("recovery.halted")?;
    drop(stopped);
    admin.wait_for_status("the halt", |status| status["halted"] == true)?;
    await_plan(admin, 0)?;
    expect_refusal(&host, &["backup", text(&path)], "cairn recover")?;
    admin.run(&["recover", "--yes"])?.ok()?;
    host.expect_restores(&snapshot, &path)
}

#[test]
fn a_revocation_that_a_recovery_may_drop_is_incomplete() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, _thief) = (cluster.admin(), cluster.host("thief")?);
    cluster.hooks().arm("recovery.halted")?;
    let _recovery = Process::start(&mut admin.command(&["recover", "--anew", "--yes"]))?;
    cluster.hooks().reached("recovery.halted")?;
    let revoked = admin.run(&["host", "revoke", "thief"])?;
    assert!(revoked.code == Some(3) && revoked.stderr.contains("again once"), "{}", revoked.stderr);
    Ok(())
}

/// Left to go on, the ledger would give `other` the number of the lost backup, whose cache would then vouch for
/// packs that hold other chunks.
#[test]
fn when_every_disk_goes_back_the_cluster_halts_until_it_is_recovered() -> Result<()> {
    for nodes in [1, 3] {
        let mut cluster = crate::start(ClusterSpec::nodes(nodes))?;
        let (admin, host, other) = (cluster.admin().clone(), cluster.host("web")?, cluster.host("other")?);
        let (early, late, others) =
            (source(&cluster, 1, 3)?, source(&cluster, 2, 3)?, source(&cluster, 3, 3)?);
        let kept = host.snapshot(&early)?;
        cluster.kill_all()?;
        (0..nodes).try_for_each(|node| cluster.save_disk(node))?;
        cluster.reopen()?;
        host.snapshot(&late)?;
        await_milestones(&cluster)?;

        cluster.kill_all()?;
        for node in 0..nodes {
            cluster.roll_back(node)?;
            cluster.restart(node)?;
        }
        expect_refusal(&other, &["backup", text(&others)], "cairn recover")?;
        expect_refusal(&admin, &["snapshots"], "cairn recover")?;
        let status = admin.json(&["status"])?;
        assert!(status["halted"] == true && status["healthy"] == false, "{status}");

        await_plan(&admin, 0)?;
        expect_doubt(&admin, &[])?;
        other.snapshot(&others)?;
        host.expect_restores(&host.snapshot(&late)?, &late)?;
        host.expect_restores(&kept, &early)?;
    }
    Ok(())
}

#[test]
fn a_disk_from_before_a_recovery_does_not_bring_its_ledger_back() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, path) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 3)?);
    cluster.kill_all()?;
    cluster.save_disk(0)?;
    cluster.reopen()?;
    host.snapshot(&path)?;
    admin.run(&["recover", "--anew", "--yes"])?.ok()?;
    await_milestones(&cluster)?;

    cluster.kill_all()?;
    cluster.roll_back(0)?;
    cluster.reopen()?;
    expect_refusal(&host, &["backup", text(&path)], "has halted")?;
    expect_doubt(&admin, &[])?;
    host.expect_restores(&host.snapshot(&path)?, &path)
}

#[test]
fn backups_that_old_copies_of_the_ledger_lack_are_found_on_the_disks() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, host, path) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 3)?);
    cluster.kill_all()?;
    (0..3).try_for_each(|node| cluster.save_disk(node))?;
    cluster.reopen()?;
    let snapshot = host.snapshot(&path)?;

    cluster.kill_all()?;
    for node in 0..3 {
        let (dir, shards) = (cluster.node_dir(node).to_owned(), cluster.path("shards"));
        fs::rename(dir.join("data/store"), &shards)?;
        cluster.roll_back(node)?;
        fs::remove_dir_all(dir.join("data/store"))?;
        fs::rename(shards, dir.join("data/store"))?;
        // The shards alone are proof.
        fs::remove_file(dir.join("milestone"))?;
        cluster.restart(node)?;
    }
    admin.wait_for_status("the ledger to halt", |status| status["halted"] == true)?;
    await_plan(&admin, 0)?;
    expect_doubt(&admin, &[])?;
    host.expect_restores(&snapshot, &path)
}

#[test]
fn a_ledger_that_waits_for_two_dead_voters_is_recovered_without_them() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(5))?;
    let (admin, host, path) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 3)?);
    admin.wait_healthy()?;
    (0..2).try_for_each(|node| cluster.kill(node))?;
    let snapshot = host.snapshot(&path)?;
    (2..5).try_for_each(|node| cluster.kill(node))?;
    (2..5).try_for_each(|node| cluster.restart(node))?;

    await_plan(&admin, 2)?;
    admin.run(&["recover", "--yes"])?.ok()?;
    host.expect_restores(&snapshot, &path)?;
    write(&path.join("second"), b"night")?;
    host.expect_restores(&host.snapshot(&path)?, &path)
}

#[test]
fn one_node_of_two_confirms_changes_once_the_other_is_declared_gone() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(2))?;
    let (admin, gone) = (cluster.admin().clone(), cluster.node_name(1).to_owned());
    cluster.kill(1)?;
    admin.wait_for_status("it to be down", |status| status["nodes"][1]["state"] == "down")?;
    expect_refusal(&admin, &["recover", "--yes"], "--gone")?;
    expect_refusal(&admin, &["recover", "--gone", &gone], "add --yes")?;
    admin.run(&["recover", "--gone", &gone, "--yes"])?.ok()?;
    admin.run(&["policy", "set", "--keep-last=9"])?.ok().map(drop)
}

#[test]
fn a_change_that_old_disks_could_undo_is_made_and_exits_3_until_enough_voters_have_it() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, change) = (cluster.admin().clone(), ["policy", "set", "--keep-last=9"]);
    cluster.kill(2)?;
    for _ in 0..2 {
        let made = admin.run(&change)?;
        assert!(made.code == Some(3) && made.stderr.contains("old disks"), "{}", made.stderr);
    }
    assert_eq!(admin.json(&["policy"])?["keep_last"], 9);
    cluster.restart(2)?;
    admin.wait_healthy()?;
    admin.run(&change)?.ok().map(drop)
}

#[test]
fn a_recovery_exits_3_only_if_a_snapshot_may_have_left_no_trace() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let admin = cluster.admin().clone();
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    for (emptied, code, snapshots, anew) in [(1, 0, 1, None), (3, 3, 0, None), (3, 3, 0, Some("--anew"))] {
        (0..3).try_for_each(|node| cluster.kill(node))?;
        (0..3).try_for_each(|node| fs::remove_dir_all(cluster.node_dir(node).join("data/ledger")))?;
        (0..emptied).try_for_each(|node| cluster.wipe(node))?;
        (0..3).try_for_each(|node| cluster.restart(node))?;
        await_plan(&admin, 0)?;
        let gone = if emptied == 3 { &["--gone", "all-others"][..] } else { &[] };
        if !gone.is_empty() {
            expect_refusal(&admin, &["recover", "--yes"], "add --gone all-others")?;
        }
        // The run that ends a recovery is seldom the one that made the ledger.
        cluster.hooks().arm("recovery.adopted")?;
        let interrupted = Process::start(admin.command(&["recover", "--yes"]).args(gone))?;
        cluster.hooks().reached("recovery.adopted")?;
        drop(interrupted);
        cluster.hooks().release("recovery.adopted")?;

        let recovery = Process::run(admin.command(&["recover", "--yes", "--json"]).args(anew))?;
        assert_eq!(recovery.code, Some(code), "{recovery:?}");
        let report: serde_json::Value = serde_json::from_str(&recovery.stdout)?;
        assert_eq!(report["may_lack_snapshots"], code == 3);
        assert_eq!(recovery.stderr.contains("can't be named"), code == 3);
        assert_eq!(admin.json(&["snapshots"])?.as_array().map(Vec::len), Some(snapshots));
        assert_eq!(admin.json(&["status"])?["recovering"], false);
    }
    Ok(())
}

#[test]
fn without_most_of_the_nodes_only_a_snapshot_that_is_named_by_its_id_is_beyond_doubt() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(2))?;
    let (host, path) = (cluster.host("web")?, source(&cluster, 1, 1)?);
    let snapshot = host.snapshot(&path)?;
    cluster.kill(1 - cluster.leader()?)?;
    wait_for("the doubt", || Ok((host.run(&["snapshots"])?.code == Some(3)).then_some(())))?;
    let latest = host.run(&["restore", "latest", text(&cluster.path("out"))])?;
    assert!(latest.code == Some(3) && latest.stderr.contains("newer snapshots"), "{latest:?}");
    host.expect_restores(&snapshot, &path)
}

#[test]
fn after_a_power_cut_with_a_dead_node_latest_is_restored_and_doubted_until_that_node_is_back() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(5))?;
    let (host, path) = (cluster.host("web")?, source(&cluster, 1, 1)?);
    let snapshot = host.snapshot(&path)?;
    cluster.kill_all()?;
    (1..5).try_for_each(|node| cluster.restart(node))?;
    let doubt = format!("without hearing from {},", cluster.node_name(0));
    wait_for("the doubt", || Ok(host.run(&["snapshots"])?.stderr.contains(&doubt).then_some(())))?;
    let latest = host.run(&["restore", "latest", text(&cluster.path("out"))])?;
    assert!(latest.code == Some(3) && latest.stderr.contains(&doubt), "{latest:?}");
    assert!(cluster.path("out").join(path.strip_prefix("/")?).exists());
    host.expect_restores(&snapshot, &path)?;
    cluster.restart(0)?;
    wait_for("its end", || Ok((host.run(&["snapshots"])?.code == Some(0)).then_some(())))
}

#[test]
fn latest_is_doubted_while_it_may_be_a_snapshot_that_was_forgotten_before_the_ledger_was_lost() -> Result<()>
{
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, path) = (cluster.admin().clone(), cluster.host("web")?, source(&cluster, 1, 1)?);
    let (kept, forgotten) = (host.snapshot(&path)?, host.snapshot(&path)?);
    admin.run(&["forget", &forgotten])?.ok()?;
    lose_ledger(&mut cluster, 0..1)?;
    await_plan(&admin, 0)?;
    admin.run(&["recover", "--yes"])?.ok()?;
    let latest = host.run(&["restore", "latest", text(&cluster.path("out"))])?;
    assert!(latest.code == Some(3) && latest.stderr.contains("may have been forgotten"), "{latest:?}");
    assert!(cluster.path("out").join(path.strip_prefix("/")?).exists());
    host.expect_restores(&kept, &path)?;
    host.snapshot(&path)?;
    host.expect_restores("latest", &path)
}
