//! Nights of backups, expiry and collection under faults, and then the loss of every node.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::atomic::Ordering::Relaxed};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, Process, wait_for},
    manifest::Manifest,
};

use super::{
    figure, listed, push, restored,
    s3::{S3, URL},
};
use crate::text;

const STEPS: [&str; 7] = ["marked", "pack_stored", "sent", "indexed", "catalogued", "committed", "swept"];

/// Each snapshot's host and source, and what that held.
type Made = BTreeMap<String, (Client, PathBuf, Manifest)>;

fn expect_all_restore(admin: &Client, made: &Made) -> Result<Vec<String>> {
    let ids = listed(admin, URL)?;
    cairn_lab::parallel::map(&ids, 8, |id| {
        let (host, source, held) = &made[id];
        held.expect_same(&restored(host, URL, id, source)?)
    })?;
    Ok(ids)
}

/// A push or a fill that was killed holds on to what it had until its lease has run out.
fn purge(admin: &Client) -> Result<()> {
    wait_for("a thorough purge", || Ok((admin.run(&["gc", "--purge"])?.code == Some(0)).then_some(())))
}

#[test]
fn every_mirrored_snapshot_outlives_killed_pushes_a_failing_s3_and_all_nodes() -> Result<()> {
    let s3 = S3::start()?;
    let spec = ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(6).lease("4s") };
    let mut cluster = crate::start(spec.clone())?;
    let (admin, hosts, stolen) =
        (cluster.admin().clone(), [cluster.host("web")?, cluster.host("db")?], cluster.host("stolen")?);
    admin.run(&["host", "revoke", "stolen"])?.ok()?;
    push(&admin, URL, &[])?;
    let (mut made, mut mirrored, mut new_bytes) = (Made::new(), Vec::new(), 0);
    for (night, step) in (0u64..).zip(STEPS) {
        for (number, host) in (0u64..).zip(&hosts) {
            let source = cluster.path(&format!("source{number}"));
            for file in (0..24).filter(|file| night == 0 || (file + night) % 3 == 0 && file % 8 > 0) {
                write(&source.join(file.to_string()), &noise(night << 16 | number << 8 | file, 40_000))?;
            }
            write(
                &source.join("shared"),
                &[&b"\x1f\x8b\x08"[..], &noise(1 << 30 | (night / 2), 200_000)].concat(),
            )?;
            let report = host.backup(&source)?;
            new_bytes += figure(&report, "bytes_new");
            made.insert(
                report["snapshot"].as_str().unwrap().into(),
                (host.clone(), source.clone(), Manifest::of(&source)?),
            );
        }
        admin.run(&["forget", "--keep-last", "2"])?.ok()?;
        purge(&admin)?;

        // The mirror lets go at once on some nights, and keeps what is forgotten on the others.
        let (step, delay) = (format!("mirror.{step}"), if night % 3 == 2 { "0s" } else { "1h" });
        s3.front.is_stormy.store(true, Relaxed);
        cluster.hooks().arm(&step)?;
        let pushing =
            Process::start(&mut admin.command(&["mirror", "push", URL, "--delay", delay, "--yes"]))?;
        let victim = cluster.node_with_pid(cluster.hooks().reached(&step)?)?;
        // The mirror is whole while a push stands at the step.
        let meanwhile = expect_all_restore(&admin, &made)?;
        assert!(delay == "0s" || mirrored.iter().all(|id| meanwhile.contains(id)), "{step}");
        cluster.kill(victim)?;
        cluster.hooks().release(&step)?;
        pushing.wait()?.ok()?;
        s3.front.is_stormy.store(false, Relaxed);
        cluster.restart(victim)?;

        admin.run(&["check", "--read-data", "--mirror", URL])?.ok()?;
        mirrored = listed(&admin, URL)?;
        let in_cluster = admin.json(&["snapshots"])?;
        assert!(
            in_cluster
                .as_array()
                .unwrap()
                .iter()
                .all(|snapshot| mirrored.iter().any(|id| snapshot["id"] == **id))
        );
        assert_eq!(mirrored.len(), [2, 4, 4, 6, 8, 4, 6][night as usize], "{step}");
        admin.wait_healthy()?;
    }
    for fault in ["error", "throttled", "slow", "lost reply"] {
        assert!(s3.count(fault) > 0, "{fault}");
    }
    assert_eq!(s3.count("write that object lock refuses"), 0);
    // What the killed pushes had sent was taken up.
    let sent = s3.front.pack_bytes.load(Relaxed);
    assert!(sent < new_bytes * 5 / 4, "{sent} for {new_bytes}");

    cluster.kill_all()?;
    (0..6).try_for_each(|node| fs::remove_dir_all(cluster.node_dir(node)))?;
    s3.front.is_stormy.store(true, Relaxed);
    assert_eq!(expect_all_restore(&admin, &made)?, mirrored);

    let options =
        ["--mirror", URL, "--original-is-lost", "--config", text(&admin.config)].map(String::from).into();
    let mut new = crate::start(ClusterSpec { nodes: 3, options, ..spec })?;
    let new_admin = new.admin().clone();
    new.hooks().arm("mirror.filled")?;
    let interrupted = Process::start(&mut new_admin.command(&["mirror", "fill", URL]))?;
    new.hooks().reached("mirror.filled")?;
    drop(interrupted);
    for args in [&["snapshots"][..], &["mirror", "push", URL], &["recover", "--yes"]] {
        assert!(new_admin.run(args)?.stderr.contains("being filled"), "{args:?}");
    }
    // A fill that is stopped after its copying doesn't copy again.
    new.hooks().arm("mirror.all_copied")?;
    let interrupted = Process::start(&mut new_admin.command(&["mirror", "fill", URL]))?;
    new.hooks().reached("mirror.all_copied")?;
    drop(interrupted);
    assert_eq!(figure(&new_admin.json(&["mirror", "fill", URL])?, "bytes_copied"), 0);
    s3.front.is_stormy.store(false, Relaxed);

    // The hosts keep their credentials, and only learn the new addresses.
    let settings = |client: &Client| anyhow::Ok(fs::read_to_string(&client.config)?.parse::<toml::Table>()?);
    for host in hosts.iter().chain([&stolen]) {
        let mut moved = settings(host)?;
        moved["nodes"] = settings(&new_admin)?["nodes"].clone();
        fs::write(&host.config, moved.to_string())?;
    }
    assert!(stolen.run(&["snapshots"])?.stderr.contains("revoked"));
    for forgotten in crate::hosts::ids(&new_admin, &["undelete", "--list"])? {
        new_admin.run(&["undelete", &forgotten])?.ok()?;
    }
    let expect_whole =
        || mirrored.iter().try_for_each(|id| made[id].2.expect_same(&made[id].0.restored(id, &made[id].1)?));
    expect_whole()?;
    let source = cluster.path("source0");
    let next = hosts[0].backup(&source)?;
    assert!(figure(&next, "bytes_new") < 4096, "{next}");
    let history = hosts[0].json(&["snapshots"])?.as_array().unwrap().clone();
    assert!(
        history.len() == 4 && history[3]["id"] == next["snapshot"] && history[3]["job"] == history[0]["job"]
    );
    assert!(figure(&new.host("newcomer")?.backup(&source)?, "bytes_new") < 8192);
    // It takes the mirror over, and sends only what it has kept for longer than that did.
    assert!(figure(&push(&new_admin, URL, &["--take-over"])?, "bytes_sent") < sent / 4);
    purge(&new_admin)?;

    // The copied records are found by a recovery that has no ledger to go by.
    new.kill_all()?;
    for node in 0..3 {
        fs::remove_dir_all(new.node_dir(node).join("data/ledger"))?;
        new.restart(node)?;
    }
    wait_for("the recovery", || {
        let plan = new_admin.run(&["recover", "--json", "--anew"])?.json().unwrap_or_default();
        Ok(plan["silent_nodes"].as_array().is_some_and(Vec::is_empty).then_some(()))
    })?;
    new_admin.run(&["recover", "--yes"])?.ok()?;
    assert_eq!(new_admin.json(&["snapshots"])?.as_array().unwrap().len(), mirrored.len() + 2);
    Ok(())
}
