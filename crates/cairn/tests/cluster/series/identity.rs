//! Which series a run, a failure or a rule belongs to.

use std::{io::Write, process::Stdio};

use super::*;

fn ask(client: &Client, line: &str) -> Result<Value> {
    client.json(&Vec::from_iter(line.split(' ')))
}

#[test]
fn a_run_that_finds_no_paths_fails_in_its_own_series() -> Result<()> {
    let (cluster, host) = one_host()?;
    let [ann, bob, all, srv, list] =
        ["home/ann", "home/bob", "home/*", "srv", "list"].map(|name| cluster.path(name));
    write(&list, fill(&srv)?.as_bytes())?;
    let jobs: [&[&str]; 2] =
        [&["--job", "listed", "--files-from", text(&list)], &["--files-from", text(&list)]];
    back_up(&host, 0, &["--job", "sites", fill(&ann)?, fill(&bob)?])?;
    jobs.iter().try_for_each(|job| back_up(&host, 0, job).map(drop))?;
    fs::remove_dir_all(cluster.path("home"))?;
    fs::remove_file(&list)?;
    back_up(&host, 1, &["--job", "sites", text(&all)])?;
    jobs.iter().try_for_each(|job| back_up(&host, 1, job).map(drop))?;
    let results = field(&ask(&host, "job list")?, "runs").into_iter().map(|runs| field(&runs, "result"));
    assert_eq!(Vec::from_iter(results), [["complete", "failed"]; 3]);
    Ok(())
}

#[test]
fn a_first_run_without_its_list_is_mended_by_the_next() -> Result<()> {
    let (cluster, host) = one_host()?;
    let list = cluster.path("list");
    let job = ["--job", "listed", "--files-from", text(&list)];
    back_up(&host, 1, &job)?;
    write(&list, fill(&cluster.path("srv"))?.as_bytes())?;
    back_up(&host, 0, &job)?;
    assert_eq!(hosts(&cluster, "failed")?, json!([]));
    Ok(())
}

#[test]
fn dumps_through_a_named_pipe_or_into_one_command_expire_nothing_of_each_other() -> Result<()> {
    let (cluster, host) = one_host()?;
    let pipe = cluster.path("pipe");
    Process::run(Command::new("mkfifo").arg(&pipe))?.ok()?;
    // The two nights without input are as cron runs them, and only those expire anything.
    for input in ["", "", "shop", "wiki"] {
        let mut command = host.command(&[
            "backup",
            "--job",
            "db",
            "--allow-empty-dump",
            "--stdin-from-command",
            "--",
            "cat",
        ]);
        let mut backup = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        backup.stdin.take().expect("it is piped").write_all(input.as_bytes())?;
        assert!(backup.wait()?.success());
    }
    assert_eq!(keep_last(&cluster, "1")?.len(), 3);
    for rows in ["shop", "wiki"] {
        let backup = Process::start(&mut host.command(&["backup", text(&pipe)]))?;
        fs::write(&pipe, rows)?;
        backup.wait()?.ok()?;
    }
    assert_eq!(keep_last(&cluster, "1")?.len(), 5);
    Ok(())
}

#[test]
fn rules_for_one_series_of_a_name_are_refused() -> Result<()> {
    let (cluster, host) = one_host()?;
    let source = cluster.path("source");
    for (job, machine) in [("sites", "old"), ("sites", "new"), ("other", "new")] {
        back_up(&host, 0, &[fill(&source)?, "--job", job, "--machine", machine])?;
    }
    let ids = field(&ask(&host, "job list")?, "id");
    let set = |job: &Value| {
        let job = job.as_str().expect("a name or an id");
        cluster.admin().run(&["policy", "set", "--host", "web", "--job", job, "--keep-last", "1"])
    };
    assert!(set(&ids[0])?.stderr.contains("one of 2 series"));
    assert_eq!(ask(cluster.admin(), "policy")?["own_rules"], json!([]));
    [&ids[2], &json!("sites")].into_iter().try_for_each(|job| set(job)?.ok().map(drop))?;
    assert_eq!(field(&ask(cluster.admin(), "policy")?["own_rules"], "job").len(), 3);
    Ok(())
}

#[test]
fn forgetting_by_path_keeps_as_many_snapshots_with_that_path_as_the_rules_say() -> Result<()> {
    let (cluster, host) = one_host()?;
    let [ann, bob] = ["home/ann", "home/bob"].map(|name| cluster.path(name));
    let both = ["--job", "sites", fill(&ann)?, fill(&bob)?];
    let mut made = (0..3).map(|_| back_up(&host, 0, &both)).collect::<Result<Vec<_>>>()?;
    fs::remove_dir_all(&bob)?;
    for _ in 0..2 {
        made.push(back_up(&host, 0, &["--job", "sites", text(&ann), "--allow-empty"])?);
    }
    cluster.admin().json(&["forget", "--keep-last", "2", "--path", text(&bob)])?;
    assert_eq!(field(&ask(&host, "snapshots")?, "id"), made[1..]);
    Ok(())
}

#[test]
fn a_running_backups_parent_does_not_expire() -> Result<()> {
    let (cluster, host) = one_host()?;
    let (slow, began) = (cluster.path("slow"), cluster.path("began"));
    let script = r#"if rm "$0" 2>/dev/null; then mkfifo "$1"; cat "$1"; fi; echo rows"#;
    let dump = ["--job", "db", "--stdin-from-command", "--", "sh", "-c", script, text(&slow), text(&began)];
    let parent = back_up(&host, 0, &dump)?;
    write(&slow, b"")?;
    let running = Process::start(&mut host.command(&[&["backup"], &dump[..]].concat()))?;
    cairn_lab::harness::wait_for("the dump to begin", || Ok(began.exists().then_some(())))?;
    let newest = back_up(&host, 0, &dump)?;
    let kept = keep_last(&cluster, "1")?;
    fs::write(&began, b"")?;
    running.wait()?.ok()?;
    assert_eq!(kept, [parent.clone(), newest.clone()]);
    // The run that overlapped waits to be compared with the next.
    assert!(matches!(&keep_last(&cluster, "1")?[..], [slow, last] if *slow != parent && *last == newest));
    let next = back_up(&host, 0, &dump)?;
    assert_eq!(keep_last(&cluster, "1")?, [next]);
    Ok(())
}

#[test]
fn a_second_credential_for_a_host_that_only_imported_is_warned_of() -> Result<()> {
    let (cluster, host) = one_host()?;
    let [source, names, out] = ["source", "names", "out"].map(|name| cluster.path(name));
    ask(cluster.admin(), "host set web --imports allow")?;
    back_up(&host, 0, &[fill(&source)?, "--time", "2024-03-01T02:00:00Z"])?;
    write(&names, b"web\nfresh\n")?;
    let told = cluster.admin().run(&["host", "import", text(&names), "--out-dir", text(&out)])?.ok()?.stderr;
    assert!(told.contains("web has backed up before") && !told.contains("fresh has"), "{told}");
    Ok(())
}

#[test]
fn a_named_job_waits_for_a_slow_cluster_to_tell_of_its_failure() -> Result<()> {
    let (cluster, host) = one_host()?;
    cluster.freeze(0);
    let failing =
        Process::start(&mut host.command(&["backup", "--job", "db", text(&cluster.path("missing"))]))?;
    // This one has no name, and so gives up soon.
    back_up(&host, 1, &[text(&cluster.path("typo"))])?;
    back_up(&host, 1, &[text(&cluster.path("typo"))])?;
    cluster.thaw(0);
    assert_eq!(failing.wait()?.code, Some(1));
    assert_eq!(hosts(&cluster, "failed")?, json!(["web"]));
    Ok(())
}

#[test]
fn a_silent_share_that_is_no_longer_named_holds_up_no_backup() -> Result<()> {
    // Nobody reads its requests.
    const MUTE: &str =
        "exec 9<>/dev/fuse; mount -i -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 none share";
    let (cluster, host) = one_host()?;
    let [local, shared] = ["local", "share/data"].map(|name| cluster.path(name));
    let (local, shared) = (fill(&local)?, fill(&shared)?);
    if !in_namespace(MUTE).current_dir(cluster.path("")).status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: this user may not mount a FUSE file system");
        return Ok(());
    }
    back_up(&host, 0, &["--job", "all", local, shared])?;
    let backup = host.command(&["backup", "--job", "all", local]);
    let mut beside_it = in_namespace(&format!(r#"{MUTE}; timeout --signal KILL 180 "$@" 9>&-"#));
    beside_it.arg(backup.get_program()).args(backup.get_args()).current_dir(cluster.path(""));
    beside_it.envs(backup.get_envs().filter_map(|(name, value)| Some((name, value?))));
    Process::run(&mut beside_it)?.ok()?;
    // What is only silent isn't gone, so its last copy stays.
    assert_eq!(keep_last(&cluster, "1")?.len(), 2);
    Ok(())
}
