//! Backups that take turns, and that the admin watches and stops.

use anyhow::Result;
use cairn_lab::harness::{Client, ClusterSpec, Process, signal, wait_for};
use rustix::process::Signal;
use serde_json::Value;

/// A dump that writes 3 MB, and then lasts until the file `gate` exists.
fn start_dump(host: &Client, gate: &std::path::Path) -> Result<Process> {
    let script = r#"head -c 3000000 /dev/urandom; until [ -e "$0" ]; do sleep .1; done"#;
    Process::start(&mut host.command(&[
        "backup",
        "--stdin-from-command",
        "--",
        "sh",
        "-c",
        script,
        crate::text(gate),
    ]))
}

fn await_running(admin: &Client, condition: impl Fn(&[Value]) -> bool) -> Result<Vec<Value>> {
    wait_for("the list of backups is as expected", || {
        let listed = admin.json(&["status", "--running"])?.as_array().cloned();
        Ok(listed.filter(|listed| condition(listed)))
    })
}

#[test]
fn a_backup_waits_its_turn_until_the_admin_stops_the_dump_ahead_of_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, db, web) = (cluster.admin(), cluster.host("db")?, cluster.host("web")?);
    assert_eq!(admin.json(&["policy", "set", "--max-backups", "1"])?["max_backups"], 1);
    assert_eq!(admin.json(&["policy", "clear"])?["max_backups"], 1);
    let dump = start_dump(&db, &cluster.path("never"))?;
    await_running(admin, |listed| listed.first().is_some_and(|dump| dump["waits_for"] == "source"))?;
    let waiting = start_dump(&web, &cluster.path(""))?;
    let listed = await_running(admin, |listed| listed.len() == 2)?;
    assert_eq!(["host", "state", "waits_for"].map(|key| &listed[1][key]), ["web", "waiting", "turn"]);
    assert!(admin.run(&["status"])?.stdout.contains("1 running of at most 1, 1 waiting"));
    assert!(admin.run(&["status", "--running"])?.stdout.contains("its turn"));

    for (client, name, cause) in [(&web, "db", "admin"), (admin, "dv", "no host is called")] {
        let refused = client.run(&["host", "stop", name])?;
        assert!(refused.code == Some(1) && refused.stderr.contains(cause), "{}", refused.stderr);
    }
    assert_eq!(admin.json(&["host", "stop", "db"])?["stopped"], 1);
    let dump = dump.wait()?;
    assert!(dump.code == Some(1) && dump.stderr.contains("cairn host stop"), "{}", dump.stderr);
    assert!(waiting.wait()?.ok()?.stderr.contains("waiting, with 0 ahead"));
    Ok(())
}

#[test]
fn the_next_run_of_its_job_does_not_evict_a_dump_that_has_paused() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1).lease("10m"))?;
    let (admin, db, gate) = (cluster.admin(), cluster.host("db")?, cluster.path("gate"));
    let first = start_dump(&db, &gate)?;
    await_running(admin, |listed| listed.len() == 1)?;
    first.signal(Signal::STOP);
    let second = start_dump(&db, &gate)?;
    await_running(admin, |listed| listed.last().is_some_and(|last| last["age_seconds"].as_u64() > Some(3)))?;
    first.signal(Signal::CONT);
    std::fs::write(gate, "")?;
    first.wait()?.ok().and(second.wait()?.ok()).map(drop)
}

#[test]
fn a_job_runs_before_only_once_it_has_a_place_and_keeps_that() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, db, web) = (cluster.admin(), cluster.host("db")?, cluster.host("web")?);
    admin.json(&["policy", "set", "--max-backups", "1"])?;
    let [gate, stopped, go, jobs, state] =
        ["gate", "stopped", "go", "jobs.toml", "state"].map(|name| cluster.path(name));
    let dump = start_dump(&db, &gate)?;
    await_running(admin, |listed| listed.first().is_some_and(|dump| dump["state"] != "waiting"))?;
    let before = format!("touch {stopped:?}; until [ -e {go:?} ]; do sleep .1; done");
    std::fs::write(&jobs, format!("[[job]]\nname = 'cold'\npaths = [{jobs:?}]\nbefore = '{before}'\n"))?;
    let job = Process::start(&mut web.command(&[
        "run",
        "--jobs",
        crate::text(&jobs),
        "--state-dir",
        crate::text(&state),
    ]))?;
    await_running(admin, |listed| listed.len() == 2 || stopped.exists())?;
    assert!(!stopped.exists(), "`before` ran while another backup had the only place");
    std::fs::write(gate, "")?;
    dump.wait()?.ok()?;
    wait_for("`before` runs", || Ok(stopped.exists().then_some(())))?;
    let later = start_dump(&db, &cluster.path(""))?;
    await_running(admin, |listed| listed.iter().any(|it| it["host"] == "db" && it["state"] == "waiting"))?;
    std::fs::write(go, "")?;
    job.wait()?.ok().and(later.wait()?.ok()).map(drop)
}

#[test]
fn a_backup_that_before_runs_gets_the_jobs_own_place() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (web, [jobs, state]) = (cluster.host("web")?, ["jobs.toml", "state"].map(|name| cluster.path(name)));
    cluster.admin().json(&["policy", "set", "--max-backups", "1"])?;
    let inner = web.command(&["backup", "--job", "inner", crate::text(&jobs)]);
    let words = [inner.get_program()].into_iter().chain(inner.get_args()).map(|word| format!("{word:?}"));
    let before = Vec::from_iter(words).join(" ");
    std::fs::write(&jobs, format!("[[job]]\nname = 'cold'\npaths = [{jobs:?}]\nbefore = '{before}'\n"))?;
    let mut job = web.command(&["run", "--jobs", crate::text(&jobs), "--state-dir", crate::text(&state)]);
    let job = Process::start(&mut job)?;
    wait_for("both are saved", || {
        Ok((web.json(&["snapshots"])?.as_array().map(Vec::len) == Some(2)).then_some(()))
    })?;
    job.wait()?.ok().map(drop)
}

#[test]
fn a_dump_is_ended_while_the_cluster_takes_none_of_its_output() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1).lease("10m"))?;
    let db = cluster.host("db")?;
    let [begun, go, ended, jobs, state] =
        ["begun", "go", "ended", "jobs.toml", "state"].map(|name| cluster.path(name));
    // It ends with 0, and yet must not pass for whole.
    let dump = format!(
        "trap 'touch {ended:?}; exit 0' TERM; touch {begun:?}; until [ -e {go:?} ]; do sleep .1; done; cat /dev/urandom || true"
    );
    let keys = "name = 'db'\nsave_as = '/db'\nplain_bash = true\ndump_stall_timeout = '5s'";
    std::fs::write(&jobs, format!("[[job]]\n{keys}\ndump = '''{dump}'''\n"))?;
    let mut job = db.command(&["run", "--jobs", crate::text(&jobs), "--state-dir", crate::text(&state)]);
    let job = Process::start(&mut job)?;
    wait_for("the dump has begun", || Ok(begun.exists().then_some(())))?;
    signal(cluster.node_pid(0), Signal::STOP);
    std::fs::write(go, "")?;
    wait_for("the dump has ended", || Ok(ended.exists().then_some(())))?;
    signal(cluster.node_pid(0), Signal::CONT);
    let job = job.wait()?;
    assert!(job.code == Some(1) && job.stderr.contains("`dump_stall_timeout`"), "{}", job.stderr);
    Ok(())
}

#[test]
fn hosts_that_wait_for_their_turn_leave_a_running_backup_its_connection() -> Result<()> {
    use std::os::unix::fs::PermissionsExt;

    // So few files leave twelve connections for hosts.
    const WAITERS: usize = 14;
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let [limited, gate, open] = ["limited", "gate", ""].map(|name| cluster.path(name));
    std::fs::write(&limited, format!("#!/bin/sh\nulimit -n 80\nexec {:?} \"$@\"\n", cluster.admin().binary))?;
    std::fs::set_permissions(&limited, PermissionsExt::from_mode(0o755))?;
    cluster.upgrade(&limited)?;
    let admin = cluster.admin();
    admin.wait_for_status("a leader", |_| true)?;
    let early: Vec<_> = (0..WAITERS).map(|at| cluster.host(&format!("web{at}"))).collect::<Result<_>>()?;
    admin.json(&["policy", "set", "--max-backups", "1"])?;
    let dump = start_dump(&cluster.host("db")?, &gate)?;
    await_running(admin, |listed| listed.first().is_some_and(|dump| dump["waits_for"] == "source"))?;
    // Each comes before the other waiters, so it gets in.
    let mut waiters = Vec::new();
    for (at, host) in early.iter().enumerate().rev() {
        let waiter = start_dump(host, &open)?;
        wait_for(&format!("web{at} waits"), || {
            Ok((waiter.stderr()?.contains("waiting, with") || waiter.has_ended()?).then_some(()))
        })?;
        waiters.push(waiter);
    }
    std::fs::write(gate, "")?;
    let evictions = || cluster.log().matches("evicting a silent writer").count();
    wait_for("the dump's end", || Ok((dump.has_ended()? || evictions() > 0).then_some(())))?;
    assert_eq!(evictions(), 0);
    dump.wait()?.ok()?;
    waiters.into_iter().try_for_each(|waiter| waiter.wait()?.ok().map(drop))
}
