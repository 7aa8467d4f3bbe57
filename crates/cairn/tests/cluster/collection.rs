//! Collection beside real backups, with processes stopped, frozen and killed at its steps.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use cairn_lab::{
    fleet::noise,
    harness::{Client, ClusterSpec, LocalCluster, Process, Signal, wait_for},
    parallel,
};
use serde_json::{Value, json};

/// Where the coordinator can be stopped, in order.
const STEPS: [&str; 8] = [
    "collect.marking",
    "collect.marked",
    "collect.copied",
    "collect.condemned",
    "collect.drained",
    "collect.marked_again",
    "collect.rescued",
    "collect.retired",
];
const GC: [&str; 3] = ["gc", "--grace", "0s"];

fn start(lease: &str) -> Result<LocalCluster> {
    crate::start(ClusterSpec::nodes(3).lease(lease))
}

fn put(folder: &Path, name: &str, seed: usize, len: usize) -> Result<()> {
    fs::create_dir_all(folder)?;
    Ok(fs::write(folder.join(name), noise(seed as u64, len))?)
}

fn index(admin: &Client) -> Result<BTreeSet<String>> {
    Ok(admin.run(&["index", "dump"])?.ok()?.stdout.lines().map(String::from).collect())
}

fn snapshots(admin: &Client) -> Result<Vec<String>> {
    let listed = admin.json(&["snapshots"])?;
    Ok(listed.as_array().unwrap().iter().map(|snapshot| snapshot["id"].as_str().unwrap().into()).collect())
}

fn forget(admin: &Client, ids: &[String]) -> Result<()> {
    admin.json(&["forget"].into_iter().chain(ids.iter().map(String::as_str)).collect::<Vec<_>>()).map(drop)
}

fn number(report: &Value, name: &str) -> u64 {
    report[name].as_u64().unwrap_or_else(|| panic!("no {name} in {report}"))
}

/// Stores data that no snapshot needs, and returns its chunks.
fn litter(cluster: &LocalCluster, seed: usize, len: usize) -> Result<BTreeSet<String>> {
    let (source, before) = (cluster.path("litter"), index(cluster.admin())?);
    put(&source, "file", 1_000_000 + seed, len)?;
    forget(cluster.admin(), &[cluster.host("litter")?.snapshot(&source)?])?;
    Ok(&index(cluster.admin())? - &before)
}

/// Starts a collection, and returns once it is stopped at `step` in the node with the process id given.
fn collect_until(cluster: &LocalCluster, step: &str) -> Result<(Process, u32)> {
    cluster.hooks().arm(step)?;
    let gc = Process::start(cluster.admin().command(&GC).arg("--json"))?;
    Ok((gc, cluster.hooks().reached(step)?))
}

#[test]
fn fifty_backups_reuse_unreferenced_chunks_with_collection_stopped_at_each_step() -> Result<()> {
    const LITTER_BYTES: usize = 12 << 20;
    let cluster = start("60s")?;
    let (admin, hooks) = (cluster.admin(), cluster.hooks());
    let host = |n: usize| Ok((n, cluster.host(&format!("host{n}"))?, cluster.path(&format!("source{n}"))));
    let hosts: Vec<(usize, Client, PathBuf)> = (0..50).map(host).collect::<Result<_>>()?;
    put(&cluster.path("kept/folder"), "file", 0, 10_000)?;
    cluster.host("kept")?.snapshot(&cluster.path("kept"))?;

    for (turn, step) in (1..).zip(STEPS) {
        let first = parallel::map(&hosts, 50, |(n, host, source)| {
            put(source, "shared", turn * 100, 20_000)?;
            put(source, "own", turn * 100 + 1 + n, 20_000)?;
            host.snapshot(source)
        })?;
        forget(admin, &first)?;
        let dead = litter(&cluster, turn, LITTER_BYTES)?;
        let stored_bytes = cluster.stored_bytes();

        // One backup takes up its chunks before the collection, and commits only after it.
        hooks.arm("backup.record_stored")?;
        let spanning = hosts[0].1.start_backup(&hosts[0].2, &[])?;
        hooks.reached("backup.record_stored")?;
        let (gc, _) = collect_until(&cluster, step)?;
        let reports = parallel::map(&hosts[1..], 50, |(_, host, source)| host.backup(source))?;
        hooks.release(step)?;
        gc.wait()?.ok()?;
        hooks.release("backup.record_stored")?;
        let reports = [vec![spanning.wait()?.ok()?.json()?], reports].concat();

        let is_condemned = !STEPS[..3].contains(&step);
        for (n, report) in reports.iter().enumerate() {
            let has_reused = number(report, "bytes_new") < 20_000;
            // The spanning backup's pins spare packs from retirement, after which they are offered again.
            assert!(
                has_reused == (n == 0 || !is_condemned) || step == "collect.retired",
                "at {step}: {report}"
            );
        }
        assert!(index(admin)?.is_disjoint(&dead), "at {step}");
        assert!(cluster.stored_bytes() + LITTER_BYTES as u64 <= stored_bytes, "at {step}");
        let second = parallel::map(&hosts, 16, |(n, host, source)| {
            let snapshot = reports[*n]["snapshot"].as_str().unwrap();
            host.expect_restores(snapshot, source).map(|()| snapshot.to_owned())
        })?;
        admin.run(&["check"])?.ok()?;
        forget(admin, &second)?;
    }
    Ok(())
}

#[test]
fn a_client_frozen_past_its_lease_and_two_collections_revives_nothing_and_finishes() -> Result<()> {
    let cluster = start("2s")?;
    let (admin, host, source) = (cluster.admin(), cluster.host("sleeper")?, cluster.path("source"));
    put(&source, "reused", 1, 500_000)?;
    forget(admin, &[host.snapshot(&source)?])?;
    // The default grace period would spare the forgotten snapshot too.
    let (caller, discard) = (
        crate::confinement::Caller::of(admin)?,
        cairn_ledger::Command::Discard { grace: Default::default() },
    );
    tokio::runtime::Runtime::new()?
        .block_on(async { anyhow::Ok(caller.ledger()?.submit(discard).await?) })?;
    let reused = index(admin)?;
    put(&source, "passing", 2, 500_000)?;

    cluster.hooks().arm("backup.segment_stored")?;
    let backup = host.start_backup(&source, &[])?;
    cluster.hooks().reached("backup.segment_stored")?;
    backup.signal(Signal::STOP);
    cluster.hooks().release("backup.segment_stored")?;
    admin.wait_settled()?;
    // What its uncommitted segment lists. Salvage has found the same packs.
    let stale = &index(admin)? - &reused;
    assert!(stale.len() > 2);
    admin.json(&["gc"])?;
    assert_eq!(index(admin)?, stale, "the default grace period spares just the crashed backup's uploads");
    admin.json(&GC)?;
    assert!(index(admin)?.is_empty());

    fs::remove_file(source.join("passing"))?;
    backup.signal(Signal::CONT);
    host.expect_restores(&backup.wait()?.snapshot()?, &source)?;
    assert!(index(admin)?.is_disjoint(&stale));
    admin.run(&["check", "--read-data"])?.ok().map(drop)
}

/// At each step, a backup takes up dead chunks and the coordinator fails. Another must finish the job.
fn fail_the_collector_at_each_step(is_frozen: bool) -> Result<()> {
    let mut cluster = start("5s")?;
    let (admin, host) = (cluster.admin().clone(), cluster.host("web")?);
    let mut kept = Vec::new();
    for (turn, step) in (1..).zip(STEPS.into_iter().chain(["collect.copy_stored"])) {
        let (sparse, revived) =
            (cluster.path(&format!("sparse{turn}")), cluster.path(&format!("revived{turn}")));
        put(&sparse, "live", turn * 10, 100_000)?;
        put(&sparse, "dead", turn * 10 + 1, 900_000)?;
        put(&revived, "file", turn * 10 + 2, 100_000)?;
        let old = [host.snapshot(&sparse)?, host.snapshot(&revived)?];
        fs::remove_file(sparse.join("dead"))?;
        kept.push((host.snapshot(&sparse)?, sparse));
        forget(&admin, &old)?;
        let dead = litter(&cluster, turn, 200_000)?;

        let (gc, pid) = collect_until(&cluster, step)?;
        kept.push((host.snapshot(&revived)?, revived));
        let node = cluster.node_with_pid(pid)?;
        if is_frozen {
            cluster.freeze(node)
        } else {
            cluster.kill(node)?
        }
        cluster.hooks().release(step)?;
        gc.wait()?.ok()?;
        assert!(index(&admin)?.is_disjoint(&dead), "at {step}");
        if is_frozen {
            cluster.thaw(node)
        } else {
            cluster.restart(node)?
        }
        admin.wait_healthy()?;
        admin.run(&["check", "--read-data"])?.ok()?;
    }
    kept.iter().try_for_each(|(snapshot, source)| host.expect_restores(snapshot, source))
}

#[test]
fn another_collector_takes_over_from_one_killed_at_any_step() -> Result<()> {
    fail_the_collector_at_each_step(false)
}

#[test]
fn another_collector_takes_over_from_one_frozen_at_any_step() -> Result<()> {
    fail_the_collector_at_each_step(true)
}

#[test]
fn gc_frees_the_dead_part_of_a_mostly_live_store_and_a_dry_run_only_says_so() -> Result<()> {
    let cluster = start("60s")?;
    let (admin, host, source) = (cluster.admin(), cluster.host("web")?, cluster.path("source"));
    (0..20).try_for_each(|n| put(&source, &format!("file{n}"), n, 1_000_000))?;
    let old = host.snapshot(&source)?;
    (2..20).step_by(3).try_for_each(|n| fs::remove_file(source.join(format!("file{n}"))))?;
    let new = host.snapshot(&source)?;
    assert_eq!(admin.json(&GC)?["packs_retired"], 0);
    forget(admin, &[old])?;

    let (chunks, planned) = (index(admin)?, admin.json(&["gc", "--grace=0s", "--dry-run"])?);
    assert_eq!(index(admin)?, chunks);
    let done = admin.json(&GC)?;
    assert!(number(&done, "epoch") > number(&planned, "epoch") && number(&done, "packs_retired") > 0);
    assert_eq!(done["bytes_freed"], planned["bytes_freed"]);
    let copy_bytes = cluster.stored_bytes() / 3;
    // Roomy disks may keep a fifth of the live data as waste. Where below that it ends depends on how the files fell into packs.
    let (live_bytes, other_bytes) = (14_000_000, 500_000);
    assert!(copy_bytes <= live_bytes + live_bytes / 5 + other_bytes, "{copy_bytes} bytes a copy");
    assert_eq!(admin.json(&GC)?["packs_retired"], 0);
    host.expect_restores(&new, &source)
}

#[test]
fn only_the_admin_forgets_and_a_mistake_forgets_nothing() -> Result<()> {
    let cluster = start("60s")?;
    let (admin, host, source) = (cluster.admin(), cluster.host("web")?, cluster.path("source"));
    put(&source, "file", 1, 100)?;
    let id = host.snapshot(&source)?;
    let refusals: [(&Client, &[&str], i32); 10] = [
        (&host, &["forget", &id], 1),
        (&host, &["gc"], 1),
        (&host, &["policy", "set", "--keep-last", "1"], 1),
        (admin, &["forget", &id, "0123456789abcdef"], 1),
        (admin, &["forget", ""], 1),
        (admin, &["forget", "--keep-last", "0"], 1),
        (admin, &["forget", "--policy"], 1),
        (admin, &["forget", "--keep-last", "1", "--host", "nobody"], 1),
        (admin, &["forget"], 2),
        (admin, &["forget", &id, "--keep-last", "1"], 2),
    ];
    for (client, args, code) in refusals {
        assert_eq!(client.run(args)?.code, Some(code), "{args:?}");
    }
    assert_eq!(snapshots(admin)?, [id]);
    Ok(())
}

#[test]
fn rules_apply_to_each_host_and_path_by_hand_or_on_a_schedule() -> Result<()> {
    let cluster = start("60s")?;
    let (admin, paths) = (cluster.admin(), [cluster.path("etc"), cluster.path("home")]);
    let mut ids = Vec::new();
    for (host, path) in [("a", &paths[0]), ("a", &paths[1]), ("b", &paths[0])] {
        for _ in 0..3 {
            put(path, "file", ids.len(), 100_000)?;
            ids.push(cluster.host(host)?.snapshot(path)?);
        }
    }
    let planned = admin.json(&["forget", "--keep-last", "2", "--keep-monthly", "1", "--dry-run"])?;
    assert_eq!(planned["forgotten"].as_array().unwrap().len(), 3);
    assert_eq!(planned["kept"][1]["reasons"], json!(["last", "monthly"]));
    assert_eq!(snapshots(admin)?, ids);

    admin.json(&["forget", "--keep-last", "2", "--host", "a", "--path", paths[0].to_str().unwrap()])?;
    assert_eq!(snapshots(admin)?, ids[1..]);

    let chunks = index(admin)?.len();
    admin.json(&["policy", "set", "--keep-last", "1", "--grace", "0s", "--daily-floor", "0"])?;
    wait_for("the scheduled collection", || Ok((index(admin)?.len() < chunks / 2).then_some(())))?;
    assert_eq!(snapshots(admin)?, [2, 5, 8].map(|n| ids[n].clone()));
    admin.run(&["check"])?.ok().map(drop)
}

#[test]
fn a_dry_run_outlasts_a_round_that_frees_what_it_has_found() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1).lease("3s"))?;
    let (admin, host, folder) = (cluster.admin(), cluster.host("web")?, cluster.path(""));
    fs::write(folder.join("dump"), noise(1, 12 << 20))?;
    let dump = |options: &[&str], then: &str| {
        let script = format!("cd {}; cat dump; {then}", crate::text(&folder));
        let source = ["--job", "db", "--stdin-from-command", "--", "sh", "-c", &script];
        Process::start(&mut host.command(&[&["--json", "backup"], options, &source].concat()))
    };
    admin.json(&["forget", &dump(&[], "true")?.wait()?.snapshot()?])?;
    let dry_run = dump(&["--dry-run"], "sleep 1; touch sent; until [ -e go ]; do sleep 0.1; done; sleep 3")?;
    wait_for("the dump to be read", || Ok(folder.join("sent").exists().then_some(())))?;
    assert_ne!(admin.json(&GC)?["packs_retired"], 0);
    fs::write(folder.join("go"), "")?;
    dry_run.wait()?.ok().map(drop)
}
