//! Consolidation never loses an entry, whatever happens to the node that runs it (P4, rule 17).

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, Process},
};

const STEPS: [&str; 4] =
    ["consolidate.opened", "consolidate.output_stored", "consolidate.written", "consolidate.swapped"];

fn dump(client: &Client) -> Result<String> {
    Ok(client.run(&["index", "dump"])?.ok()?.stdout)
}

/// Backs up new data until a consolidation stops at `step`. Returns its node, and the index as it was before.
fn stop_at(cluster: &LocalCluster, step: &str) -> Result<(usize, String)> {
    let (host, path) = (cluster.host(step)?, cluster.path(step));
    write(&path.join("data"), &noise(step.bytes().map(u64::from).sum(), 1 << 20))?;
    let before = dump(cluster.admin())?;
    cluster.hooks().arm(step)?;
    host.backup(&path)?;
    let after = dump(cluster.admin())?;
    assert!(after.lines().count() > before.lines().count() + 4);
    Ok((cluster.node_with_pid(cluster.hooks().reached(step)?)?, after))
}

fn expect_whole(cluster: &LocalCluster, expected: &str) -> Result<()> {
    let admin = cluster.admin();
    admin.wait_for_status("a healthy cluster without deltas", |status| {
        status["healthy"] == true && status["deltas"] == 0
    })?;
    assert_eq!(dump(admin)?, expected);
    admin.run(&["check", "--read-data"])?.ok().map(drop)
}

#[test]
fn a_node_killed_at_any_step_of_consolidation_loses_no_entry() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(6).lease("2s"))?;
    for step in STEPS {
        let (node, expected) = stop_at(&cluster, step)?;
        cluster.kill(node)?;
        cluster.hooks().release(step)?;
        assert_eq!(dump(cluster.admin())?, expected, "{step}");
        cluster.restart(node)?;
        expect_whole(&cluster, &expected)?;
    }
    Ok(())
}

/// The lease outlasts the test, so the first is still an open writer when it wakes and tries its swap.
#[test]
fn two_consolidations_of_the_same_deltas_lose_no_entry() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(6).lease("1h"))?;
    let step = "consolidate.written";
    let (node, expected) = stop_at(&cluster, step)?;
    cluster.freeze(node);
    cluster.admin().wait_for_status("another node to take over", |status| status["deltas"] == 0)?;
    cluster.hooks().release(step)?;
    cluster.thaw(node);
    expect_whole(&cluster, &expected)?;
    assert_eq!(
        cluster.admin().json(&["index", "dump"])?,
        serde_json::json!(expected.lines().collect::<Vec<_>>())
    );
    Ok(())
}

#[test]
fn a_dump_waits_out_an_outage_of_more_nodes_than_the_parity() -> Result<()> {
    // So many chunks make a segment that has a shard on each node.
    let mut cluster =
        crate::start(ClusterSpec { code: Some("6+2".into()), ..ClusterSpec::nodes(8).chunk_size(128) })?;
    let (_, expected) = stop_at(&cluster, STEPS[0])?;
    cluster.hooks().release(STEPS[0])?;
    expect_whole(&cluster, &expected)?;
    let nodes = cluster.admin().wait_healthy()?["nodes"].as_array().unwrap().clone();
    let has_no_seat = |&node: &usize| {
        nodes.iter().any(|it| it["name"] == cluster.node_name(node) && it["role"] == "follower")
    };
    let away = Vec::from_iter((0..8).filter(has_no_seat));
    away.iter().try_for_each(|&node| cluster.kill(node))?;
    let (hooks, step) = (cluster.hooks().clone(), "index.dump_failed");
    hooks.arm(step)?;
    let dump = Process::start(&mut cluster.admin().command(&["index", "dump"]))?;
    // More failures than any other cause is allowed.
    for _ in 0..11 {
        hooks.reached(step)?;
        hooks.arm(step)?;
        hooks.release(step)?;
    }
    hooks.reached(step)?;
    away.iter().try_for_each(|&node| cluster.restart(node))?;
    hooks.release(step)?;
    assert_eq!(dump.wait()?.ok()?.stdout, expected);
    Ok(())
}
