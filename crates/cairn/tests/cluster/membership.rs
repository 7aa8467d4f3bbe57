//! Nodes are added, drained and replaced, and return with old or empty disks, while backups go on (P6).

use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, Process},
    manifest::Manifest,
};
use serde_json::{Value, json};

/// Backs up new data again and again during `change`. No backup may fail, and all must restore afterwards.
fn under_load<T>(
    cluster: &mut LocalCluster,
    change: impl FnOnce(&mut LocalCluster) -> Result<T>,
) -> Result<()> {
    let (host, path, is_over) = (cluster.host("busy")?, cluster.path("source"), AtomicBool::new(false));
    let load = || {
        let mut made = Vec::new();
        while !is_over.load(Ordering::Relaxed) {
            write(&path.join((made.len() % 3).to_string()), &noise(made.len() as u64, 300_000))?;
            made.push((host.snapshot(&path)?, Manifest::of(&path)?));
            thread::sleep(std::time::Duration::from_millis(100));
        }
        anyhow::Ok(made)
    };
    let (changed, made) = thread::scope(|scope| {
        let load = scope.spawn(load);
        let changed = change(cluster);
        is_over.store(true, Ordering::Relaxed);
        (changed, load.join().expect("the load doesn't panic"))
    });
    let (_still_running, made) = (changed?, made?);
    assert!(made.len() > 1);
    made.iter()
        .try_for_each(|(snapshot, manifest)| manifest.expect_same(&host.restored(snapshot, &path)?))?;
    cluster.admin().run(&["check", "--read-data"])?.ok().map(drop)
}

fn add_node(cluster: &LocalCluster, name: &str) -> Result<Process> {
    let (admin, dir) = (cluster.admin(), cluster.path(name));
    let address = crate::operations::free_address()?;
    let invitation = admin.json(&["node", "invite", name, "--address", &address])?;
    let token = invitation["token"].as_str().context("no token")?;
    Process::run(admin.command(&["node", "join", token, "--dir"]).arg(&dir))?.ok()?;
    Process::start(admin.command(&["node", "--dir"]).arg(&dir))
}

fn await_health(admin: &Client, nodes: usize, voters: usize) -> Result<()> {
    let fits = |status: &Value| {
        let rows = status["nodes"].as_array().map_or(&[][..], Vec::as_slice);
        let seated = rows.iter().filter(|row| row["role"] == "voter" || row["role"] == "leader").count();
        status["healthy"] == true && (rows.len(), seated) == (nodes, voters)
    };
    admin.wait_for_status(&format!("{nodes} healthy nodes with {voters} voters"), fits).map(drop)
}

#[test]
fn nodes_are_added_drained_and_replaced_under_load_and_voters_follow() -> Result<()> {
    under_load(&mut crate::start(ClusterSpec::nodes(3))?, |cluster| {
        let admin = cluster.admin();
        let added = [add_node(cluster, "fourth")?, add_node(cluster, "fifth")?];
        await_health(admin, 5, 5)?;

        admin.run(&["node", "drain", cluster.node_name(0)])?.ok()?;
        await_health(admin, 4, 3)?;
        cluster.kill(0)?;

        cluster.kill(1)?;
        let replacement = add_node(cluster, "sixth")?;
        admin.run(&["node", "drain", cluster.node_name(1)])?.ok()?;
        await_health(admin, 4, 3)?;
        Ok((added, replacement))
    })
}

#[test]
fn the_leader_returns_with_an_old_and_then_an_empty_disk_under_load() -> Result<()> {
    under_load(&mut crate::start(ClusterSpec::nodes(6))?, |cluster| {
        let victim = cluster.leader()?;
        for treat in [LocalCluster::save_disk, LocalCluster::roll_back, LocalCluster::wipe] {
            let before = cluster.admin().wait_healthy()?["snapshots"].as_u64().context("no count")?;
            cluster
                .admin()
                .wait_for_status("more backups", |status| status["snapshots"].as_u64() > Some(before + 2))?;
            cluster.kill(victim)?;
            treat(cluster, victim)?;
            cluster
                .admin()
                .wait_for_status("the death to be noticed", |status| status["healthy"] == false)?;
            cluster.restart(victim)?;
        }
        await_health(cluster.admin(), 6, 5)?;
        // At 4+2 every shard that is left is now needed, the victim's too.
        cluster.kill((victim + 1) % 6)?;
        cluster.kill((victim + 2) % 6)
    })
}

#[test]
fn draining_dead_machines_beyond_parity_names_the_loss_and_the_next_backup_heals_it() -> Result<()> {
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_cairn"), ClusterSpec::nodes(9))?;
    let (admin, host, path) = (cluster.admin(), cluster.host("web1")?, cluster.path("source"));
    write(&path.join("file"), &noise(1, 4 << 20))?;
    host.snapshot(&path)?;
    let is_holder = |node: &&Value| node["used_bytes"].as_u64() > Some(1 << 19);
    let holders = |status: &Value| -> Vec<Value> {
        status["nodes"].as_array().into_iter().flatten().filter(is_holder).cloned().collect()
    };
    let status = admin.wait_for_status("six nodes to report shards", |status| holders(status).len() == 6)?;
    assert_eq!(status["bears"], json!({ "disks": 2, "nodes": 2, "domains": 2 }));

    let mut dead = holders(&status);
    dead.sort_by_key(|node| node["role"] != "follower");
    dead.truncate(3);
    for node in &dead {
        cluster.kill(node["id"].as_u64().context("no id")? as usize - 1)?;
    }
    let down = |status: &Value| {
        status["nodes"].as_array().into_iter().flatten().filter(|node| node["state"] == "down").count()
    };
    admin
        .wait_for_status("three nodes to be down", |status| down(status) == 3 && status["bears"].is_null())?;
    for name in dead.iter().filter_map(|node| node["name"].as_str()) {
        assert_eq!(admin.json(&["node", "drain", name])?["gone"], true);
    }
    let status = admin.wait_for_status("the loss to be known", |status| status["damaged_snapshots"] == 1)?;
    assert_eq!(status["nodes"].as_array().map(Vec::len), Some(6));
    assert_eq!(status["gone_nodes"].as_array().map(Vec::len), Some(3));
    assert!(status["bears"].is_null(), "{status}");
    host.expect_restores(&host.snapshot(&path)?, &path)
}

#[test]
fn the_code_is_changed_under_load_and_status_counts_room_at_the_new_one() -> Result<()> {
    let spec = ClusterSpec { code: Some("1+2".into()), ..ClusterSpec::nodes(4) };
    under_load(&mut crate::start(spec)?, |cluster| {
        let admin = cluster.admin();
        // The share of the free space that is usable, in whole eighths.
        let eighths =
            |status: &Value| Some(status["usable_bytes"].as_u64()? * 8 / status["free_bytes"].as_u64()?);
        admin.wait_for_status("data at 1+2", |status| {
            status["snapshots"].as_u64() > Some(2) && eighths(status) == Some(2)
        })?;
        assert!(admin.run(&["code", "set", "4+2"])?.stderr.contains("add nodes first"));
        assert!(cluster.host("other")?.run(&["code", "set", "2+2"])?.ok().is_err());
        assert_eq!(admin.json(&["code", "set", "2+2"])?["code"], "2+2");
        admin
            .wait_for_status("room at 2+2", |status| status["code"] == "2+2" && eighths(status) > Some(2))?;
        admin.wait_for_status("old data has been rewritten", |status| !status["last_collected"].is_null())
    })
}

#[test]
fn status_gives_the_bytes_and_the_time_that_a_repair_has_left() -> Result<()> {
    const BYTES_A_SECOND: u64 = 200_000;
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (host, path) = (cluster.host("host")?, cluster.path("source"));
    for seed in 0..40 {
        write(&path.join("file"), &noise(seed, 200_000))?;
        host.snapshot(&path)?;
    }
    cluster.kill(2)?;
    cluster.wipe(2)?;
    let settings = cluster.node_dir(2).join("node.toml");
    let rest = std::fs::read_to_string(&settings)?;
    std::fs::write(&settings, format!("repair_rate = \"{BYTES_A_SECOND} B\"\n{rest}"))?;
    cluster.restart(2)?;
    // The limit makes up for a little idle time, so the first shards come faster. A busy machine only adds time.
    let status = cluster.admin().wait_for_status("an estimate that fits the limit", |status| {
        let [bytes, seconds] = ["bytes_left", "seconds_left"].map(|key| status["transfers"][0][key].as_u64());
        bytes
            .zip(seconds)
            .is_some_and(|(bytes, seconds)| bytes > 2_000_000 && seconds > bytes / BYTES_A_SECOND / 2)
    })?;
    let transfer = &status["transfers"][0];
    assert!(transfer["node"] == cluster.node_name(2) && transfer["kind"] == "repair", "{transfer}");
    assert!(transfer["bytes_left"].as_u64() < Some(9_000_000), "{transfer}");
    Ok(())
}

#[test]
fn a_change_shows_its_plan_and_gives_up_redundancy_only_when_told_to() -> Result<()> {
    let cluster = crate::start(ClusterSpec { code: Some("1+2".into()), ..ClusterSpec::nodes(4) })?;
    let (admin, name) = (cluster.admin(), cluster.node_name(3));
    let planned = admin.json(&["code", "set", "1+0", "--dry-run"])?;
    assert!(planned["code"] == "1+2" && planned["plan"]["will_bear"]["nodes"] == 0, "{planned}");
    let unasked = admin.run(&["code", "set", "1+0"])?;
    assert!(unasked.stderr.contains("add --yes") && unasked.ok().is_err());
    assert_eq!(admin.json(&["node", "drain", name, "--dry-run"])?["plan"]["gives_up_redundancy"], false);
    assert_eq!(admin.json(&["node", "drain", name, "--cancel"])?["cancelled"], false);
    assert_eq!(admin.json(&["code"])?["code"], "1+2");
    assert_eq!(admin.json(&["code", "set", "1+0", "--yes"])?["code"], "1+0");
    Ok(())
}

#[test]
fn a_clone_of_a_running_node_refuses_to_start() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(3))?;
    let (clone, before) =
        (cluster.path("clone"), cluster.admin().json(&["status"])?["nodes"][2]["address"].clone());
    cluster.kill(2)?;
    Process::run(std::process::Command::new("cp").arg("-a").arg(cluster.node_dir(2)).arg(&clone))?.ok()?;
    cluster.restart(2)?;
    let admin = cluster.admin();
    admin.wait_for_status("the original", |status| status["healthy"] == true)?;
    let (settings, address) = (clone.join("node.toml"), crate::operations::free_address()?);
    let old = before.as_str().context("no address")?;
    write(&settings, std::fs::read_to_string(&settings)?.replacen(old, &address, 1).as_bytes())?;
    let ended = Process::run(admin.command(&["node", "--dir"]).arg(&clone))?;
    assert!(
        ended.code != Some(0) && ended.stderr.contains(&format!("already running at {old}")),
        "{ended:?}"
    );
    let is_unchanged = |status: &Value| status["healthy"] == true && status["nodes"][2]["address"] == before;
    admin.wait_for_status("the original", is_unchanged).map(drop)
}

#[test]
fn without_a_quorum_status_names_the_nodes_that_are_down() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    (1..3).try_for_each(|node| cluster.kill(node))?;
    let said = cluster.admin().run(&["status"])?.stderr;
    let is_named = |node| said.contains(&format!("{} (", cluster.node_name(node)));
    assert_eq!([0, 1, 2].map(is_named), [false, true, true], "{said}");
    Ok(())
}

#[test]
fn a_node_that_is_hung_up_on_says_so() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    cluster.kill(0)?;
    let admin = cluster.admin();
    let mut command = std::process::Command::new("env");
    command.arg("--default-signal=HUP").arg(admin.command(&[]).get_program());
    let node = Process::start(command.args(["node", "--dir"]).arg(cluster.node_dir(0)))?;
    admin.wait_healthy()?;
    Process::run(std::process::Command::new("sh").args(["-c", &format!("kill -HUP {}", node.pid())]))?
        .ok()?;
    let log = node.wait()?.stderr;
    assert!(log.contains("SIGHUP"), "{log}");
    Ok(())
}
