//! Jobs and their series: what expires what, what `latest` means, and which hosts need a look.

mod identity;
mod mounts;

use std::{fs, path::Path, process::Command};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, Process},
};
use serde_json::{Value, json};

use self::mounts::in_namespace;
use crate::text;

fn one_host() -> Result<(LocalCluster, Client)> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let host = cluster.host("web")?;
    Ok((cluster, host))
}

/// Returns the snapshot's id, after checking the exit code.
fn back_up(host: &Client, code: i32, args: &[&str]) -> Result<Value> {
    let run = host.run(&[&["backup", "--json"], args].concat())?;
    assert_eq!(run.code, Some(code), "{}", run.stderr);
    Ok(run.json().unwrap_or_default()["snapshot"].clone())
}

fn field(list: &Value, name: &str) -> Vec<Value> {
    list.as_array().expect("this is a list").iter().map(|item| item[name].clone()).collect()
}

fn keep_last(cluster: &LocalCluster, count: &str) -> Result<Vec<Value>> {
    cluster.admin().json(&["forget", "--keep-last", count])?;
    Ok(field(&cluster.admin().json(&["snapshots"])?, "id"))
}

fn hosts(cluster: &LocalCluster, list: &str) -> Result<Value> {
    Ok(cluster.admin().json(&["status"])?["hosts"][list].clone())
}

fn fill(folder: &Path) -> Result<&str> {
    write(&folder.join("sub/file"), &noise(folder.as_os_str().len() as u64, 20_000))?;
    Ok(text(folder))
}

#[test]
fn jobs_and_clones_expire_only_their_own_snapshots() -> Result<()> {
    let ((cluster, host), dump) = (one_host()?, "--stdin-from-command");
    let source = cluster.path("source");
    let source = fill(&source)?;
    let jobs: [&[&str]; 7] = [
        &[source],
        &[source, "--exclude", "media"],
        &[source, "--machine", "clone"],
        &[source, "--job", "nightly"],
        &[source, "--job", "nightly", "--machine", "clone"],
        &["--job", "db", dump, "--", "echo", "shop"],
        &["--job", "db", dump, "--", "echo", "wiki"],
    ];
    let night = || jobs.iter().map(|args| back_up(&host, 0, args)).collect::<Result<Vec<_>>>();
    let (_, second) = (night()?, night()?);
    assert_eq!(keep_last(&cluster, "1")?, second);
    assert_eq!(field(&host.json(&["snapshots", "--job", "nightly"])?, "id"), second[3..5]);
    let first_of_a_job = host.json(&["backup", "--job", "new", source])?;
    assert_eq!((&first_of_a_job["job"], &first_of_a_job["bytes_read"]), (&json!("new"), &json!(0)));
    Ok(())
}

#[test]
fn a_wildcard_over_ten_thousand_customers_keeps_its_parent_and_expires() -> Result<()> {
    let (cluster, host) = one_host()?;
    let home = cluster.path("home-with-a-name-that-makes-every-path-long");
    for customer in 0..10_000 {
        write(&home.join(format!("customer-{customer}")), b"data")?;
    }
    let night = || -> Result<Value> {
        let names = fs::read_dir(&home)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
        Process::run(host.command(&["backup", "--json", "--job", "homes"]).args(names).current_dir(&home))?
            .ok()?
            .json()
    };
    night()?;
    write(&home.join("newcomer"), b"new")?;
    let second = night()?;
    fs::remove_file(home.join("customer-7"))?;
    let third = night()?;
    assert!(third["bytes_read"].as_u64() <= Some(3), "{third}");
    assert_eq!(keep_last(&cluster, "1")?, [second["snapshot"].clone(), third["snapshot"].clone()]);
    // Forgetting the last snapshot of the customer who left accepts that loss.
    assert_eq!(hosts(&cluster, "incomplete")?, json!(["web"]));
    cluster.admin().json(&["forget", second["snapshot"].as_str().expect("an id")])?;
    assert_eq!(hosts(&cluster, "incomplete")?, json!([]));
    let fourth = night()?;
    assert_eq!(
        (keep_last(&cluster, "1")?, &fourth["emptied"]),
        (vec![fourth["snapshot"].clone()], &json!([]))
    );
    Ok(())
}

#[test]
fn too_many_tags_are_refused_before_anything_is_sent() -> Result<()> {
    let (cluster, host) = one_host()?;
    let tags: Vec<_> = (0..257).map(|number| number.to_string()).collect();
    let run = host.run(&["backup", "--tag", &tags.join(","), fill(&cluster.path("source"))?])?;
    assert!(run.code == Some(1) && run.stderr.contains("256 tags"), "{}", run.stderr);
    assert_eq!(cluster.admin().json(&["status"])?["packs"], 0);
    Ok(())
}

#[test]
fn emptied_and_flawed_snapshots_displace_no_good_one_and_show_also_after_a_recovery() -> Result<()> {
    let (cluster, host) = one_host()?;
    let paths = ["etc", "srv", "disk"].map(|name| cluster.path(name));
    let (pair, disk) = ([fill(&paths[0])?, fill(&paths[1])?], [fill(&paths[2])?]);
    let good = [back_up(&host, 0, &pair)?, back_up(&host, 0, &disk)?];
    assert_eq!(hosts(&cluster, "incomplete")?, json!([]));
    fs::remove_dir_all(&paths[1])?;
    fs::remove_file(paths[2].join("sub/file"))?;
    let night = || Ok::<_, anyhow::Error>([back_up(&host, 3, &pair)?, back_up(&host, 0, &disk)?]);
    let (_, last) = (night()?, night()?);
    let ready = cluster.path("ready");
    let dump = ["--job", "db", "--stdin-from-command", "--", "ls", text(&ready)];
    back_up(&host, 1, &dump)?;
    let other = back_up(&host, 0, &[pair[0], "--job", "other"])?;

    for is_recovered in [false, true] {
        if is_recovered {
            cluster.admin().run(&["recover", "--anew", "--yes"])?.ok()?;
        }
        assert_eq!(keep_last(&cluster, "1")?, [&good[..], &last, std::slice::from_ref(&other)].concat());
        assert_eq!(
            [hosts(&cluster, "incomplete")?, hosts(&cluster, "failed")?],
            [json!(["web"]), json!(["web"])]
        );
        assert_eq!(cluster.admin().json(&["host", "list"])?[0]["incomplete"], true);
        let jobs = cluster.admin().run(&["job", "list", "--host", "web"])?.ok()?.stdout;
        assert!(jobs.contains("disk has lost all its data") && jobs.contains("exit status: 2"), "{jobs}");
        assert_eq!(host.json(&["ls", "latest", disk[0], "-r"])?.as_array().map(Vec::len), Some(2));
    }

    fill(&paths[1])?;
    let mended = [back_up(&host, 0, &pair)?, back_up(&host, 0, &[disk[0], "--allow-empty"])?];
    write(&ready, b"")?;
    back_up(&host, 0, &dump)?;
    assert_eq!([hosts(&cluster, "incomplete")?, hosts(&cluster, "failed")?], [json!([]), json!([])]);
    assert_eq!(keep_last(&cluster, "1")?[1..3], mended);
    Ok(())
}

#[test]
fn a_job_that_cannot_begin_shows_until_it_is_dismissed_but_a_typo_does_not() -> Result<()> {
    let (cluster, host) = one_host()?;
    let source = cluster.path("source");
    back_up(&host, 1, &[text(&source)])?;
    assert_eq!(hosts(&cluster, "failed")?, json!([]));
    let job = host.json(&["backup", fill(&source)?])?["job"].clone();
    let job = job.as_str().expect("a job has a name");
    fs::remove_dir_all(&source)?;
    back_up(&host, 1, &[text(&source)])?;
    assert_eq!(hosts(&cluster, "failed")?, json!(["web"]));
    assert_eq!(field(&host.json(&["job", "show", job])?["runs"], "result"), ["complete", "failed"]);
    cluster.admin().json(&["job", "dismiss", job, "--host", "web"])?;
    assert_eq!(hosts(&cluster, "failed")?, json!([]));
    Ok(())
}

#[test]
fn a_disk_below_the_named_path_is_missed_when_it_is_no_longer_mounted() -> Result<()> {
    ["source", "link"].into_iter().try_for_each(lose_a_disk_below)
}

fn lose_a_disk_below(name: &str) -> Result<()> {
    if !in_namespace("mount -t tmpfs none /mnt").status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: this user may not make a mount namespace");
        return Ok(());
    }
    let (cluster, host) = one_host()?;
    let source = cluster.path("source");
    // A stray file on the bare mount point doesn't hide it.
    fill(&source.join("disk"))?;
    std::os::unix::fs::symlink(&source, cluster.path("link"))?;
    let named = cluster.path(name);
    let run = |script: &str| {
        let backup = host.command(&["backup", "--json", "--machine", "one", text(&named)]);
        let mut command = in_namespace(&format!("{script}; exec \"$@\""));
        command.arg(backup.get_program()).args(backup.get_args()).current_dir(&source);
        Process::run(command.envs(backup.get_envs().filter_map(|(name, value)| Some((name, value?)))))
    };
    let good = run("mount -t tmpfs none disk; echo data > disk/file")?.snapshot()?;
    for _ in 0..2 {
        let run = run("true")?;
        assert!(run.code == Some(3) && run.stderr.contains("disk is no longer mounted"), "{}", run.stderr);
    }
    let replaced = run("mount -t tmpfs none disk; echo data > beside")?.ok()?;
    assert!(replaced.stderr.contains("disk has lost all its data"), "{}", replaced.stderr);
    assert_eq!(keep_last(&cluster, "1")?[0], good);
    Ok(())
}

#[test]
fn a_named_file_that_has_lost_its_bytes_displaces_no_good_snapshot() -> Result<()> {
    let (cluster, host) = one_host()?;
    let (dump, etc) = (cluster.path("dump.sql"), cluster.path("etc"));
    let paths = [text(&dump), fill(&etc)?, "/proc/version"];
    write(&dump, b"rows")?;
    back_up(&host, 0, &paths)?;
    let good = back_up(&host, 0, &paths)?;
    assert_eq!(hosts(&cluster, "incomplete")?, json!([]));
    write(&dump, b"")?;
    let emptied = back_up(&host, 0, &paths)?;
    assert_eq!(keep_last(&cluster, "1")?, [good, emptied]);
    assert_eq!(hosts(&cluster, "incomplete")?, json!(["web"]));
    Ok(())
}

#[test]
fn a_shrunken_dump_holds_the_last_good_one_and_is_named_until_it_is_accepted() -> Result<()> {
    let (cluster, host) = one_host()?;
    let rows = cluster.path("rows");
    let dump = ["--job", "shop", "--stdin-from-command", "--", "cat", text(&rows)];
    write(&rows, &noise(1, 100_000))?;
    let good = back_up(&host, 0, &dump)?;
    write(&rows, b"an empty archive")?;
    let (_, last) = (back_up(&host, 0, &dump)?, back_up(&host, 0, &dump)?);
    assert_eq!(keep_last(&cluster, "1")?, [good.clone(), last]);
    assert_eq!(hosts(&cluster, "incomplete")?, json!(["web"]));
    let told = host.run(&["dump", "latest", "/stdin"])?.ok()?.stderr;
    assert!(told.contains(good.as_str().expect("an id")), "{told}");
    back_up(&host, 0, &[&["--accept-loss", "/other"], &dump[..]].concat())?;
    assert_eq!(hosts(&cluster, "incomplete")?, json!(["web"]));
    let accepted = back_up(&host, 0, &[&["--accept-loss", "/stdin"], &dump[..]].concat())?;
    assert_eq!((keep_last(&cluster, "1")?, hosts(&cluster, "incomplete")?), (vec![accepted], json!([])));
    Ok(())
}

#[test]
fn a_command_in_two_folders_and_unnamed_pipes_expire_nothing_of_each_other() -> Result<()> {
    let (cluster, host) = one_host()?;
    for name in ["shop", "wiki"] {
        let folder = cluster.path(name);
        fill(&folder)?;
        Process::run(
            host.command(&["backup", "--job", "db", "--stdin-from-command", "--", "pwd"])
                .current_dir(&folder),
        )?
        .ok()?;
        let mut piped = host.command(&["backup", "/dev/stdin"]);
        let output = piped.stdin(fs::File::open(folder.join("sub/file"))?).output()?;
        assert!(output.status.success() && String::from_utf8(output.stderr)?.contains("--job"));
    }
    assert_eq!(keep_last(&cluster, "1")?.len(), 4);
    Ok(())
}

#[test]
fn a_run_that_overran_is_neither_the_latest_nor_the_parent() -> Result<()> {
    let (cluster, host) = one_host()?;
    let (rows, began) = (cluster.path("rows"), cluster.path("began"));
    // The first run reads its rows, and ends only once the pipe has been written to.
    let script = r#"cat "$0"; if mkfifo "$1" 2>/dev/null; then cat "$1"; fi"#;
    let dump = [
        "backup",
        "--json",
        "--allow-empty-dump",
        "--stdin-from-command",
        "--",
        "sh",
        "-c",
        script,
        text(&rows),
        text(&began),
    ];
    write(&rows, b"tuesday")?;
    let slow = Process::start(&mut host.command(&dump))?;
    cairn_lab::harness::wait_for("the dump to begin", || Ok(began.exists().then_some(())))?;
    write(&rows, b"wednesday")?;
    let wednesday = host.run(&dump)?.ok()?.json()?["snapshot"].clone();
    fs::write(&began, b"")?;
    slow.wait()?.ok()?;
    assert_eq!(host.run(&["dump", "latest", "/stdin"])?.ok()?.stdout, "wednesday");
    assert_eq!(field(&host.json(&["snapshots"])?, "id")[1], wednesday);
    write(&rows, b"")?;
    let told = host.run(&dump)?.ok()?.stderr;
    assert!(told.contains(wednesday.as_str().expect("an id")), "{told}");
    Ok(())
}

#[test]
fn a_run_that_was_overtaken_many_times_is_compared_with_the_next() -> Result<()> {
    let (cluster, host) = one_host()?;
    let (rows, began) = (cluster.path("rows"), cluster.path("began"));
    // A run that can make the pipe ends only once that has been written to.
    let script = r#"cat "$0"; if mkfifo "$1" 2>/dev/null; then cat "$1"; fi"#;
    let command = ["--stdin-from-command", "--", "sh", "-c", script, text(&rows), text(&began)];
    let dump = [&["backup", "--json", "--job", "db"], &command[..]].concat();
    write(&rows, b"few")?;
    write(&began, b"")?;
    host.run(&dump)?.ok()?;
    fs::remove_file(&began)?;
    write(&rows, &noise(1, 5000))?;
    let slow = Process::start(&mut host.command(&dump))?;
    cairn_lab::harness::wait_for("the dump to begin", || Ok(began.exists().then_some(())))?;
    write(&rows, b"few")?;
    (0..4).try_for_each(|_| host.run(&dump)?.ok().map(drop))?;
    fs::write(&began, b"")?;
    let slow = slow.wait()?.ok()?.json()?["snapshot"].clone();
    assert!(keep_last(&cluster, "1")?.contains(&slow));
    let told = host.run(&dump)?.ok()?.stderr;
    assert!(told.contains(slow.as_str().expect("an id")), "{told}");
    Ok(())
}

#[test]
fn readers_name_flawed_files_and_a_blank_machine() -> Result<()> {
    let (cluster, host) = one_host()?;
    let (source, missing, target) = (cluster.path("source"), cluster.path("missing"), cluster.path("target"));
    let source = fill(&source)?;
    let flawed = back_up(&host, 3, &["--machine", "dead", source, text(&missing)])?;
    let flawed = flawed.as_str().expect("an id");
    let restored = host.run(&["restore", flawed, text(&target)])?.ok()?;
    assert!(restored.stderr.contains(text(&missing)), "{}", restored.stderr);
    assert_eq!(host.run(&["ls", flawed, source])?.ok()?.stderr, "");

    fs::remove_dir_all(Path::new(source).join("sub"))?;
    back_up(&host, 0, &["--machine", "reinstalled", source])?;
    let told = host.run(&["restore", "latest", text(&target), "--path", source])?.ok()?.stderr;
    assert!(told.contains(flawed) && told.contains("dead"), "{told}");
    Ok(())
}

#[test]
fn latest_is_the_newest_snapshot_that_has_the_path() -> Result<()> {
    let (cluster, host) = one_host()?;
    let (source, target) = (cluster.path("source"), cluster.path("target"));
    let (gone, part) = (source.join("gone"), source.join("part"));
    write(&gone, b"deleted since")?;
    fill(&part)?;
    let old = host.snapshot(&source)?;
    fs::remove_file(&gone)?;
    let dump = ["--stdin-from-command", "--stdin-filename", "shop.sql", "--job", "db", "--", "echo", "rows"];
    back_up(&host, 0, &dump)?;
    let (whole, newest_part) = (host.snapshot(&source)?, host.snapshot(&part)?);
    assert_eq!(host.run(&["dump", "latest", "/shop.sql"])?.ok()?.stdout, "rows\n");
    let deleted = host.run(&["dump", "latest", text(&gone)])?.ok()?;
    assert!(deleted.stdout == "deleted since" && deleted.stderr.contains(&old), "{}", deleted.stderr);

    let last_dump = back_up(&host, 0, &dump)?;
    let restore = |args: &[&str]| host.run(&[&["restore", "--json", "latest", text(&target)], args].concat());
    assert_eq!(restore(&["--path", text(&source)])?.snapshot()?, whole);
    assert_eq!(restore(&["--path", text(&part)])?.snapshot()?, newest_part);
    assert_eq!(restore(&["--job", "db"])?.snapshot()?, last_dump);
    for vague in [restore(&[])?, restore(&["--path", "/"])?] {
        assert!(vague.code == Some(1) && vague.stderr.contains(text(&source)), "{}", vague.stderr);
    }
    assert_eq!(field(&host.json(&["diff", &old, "latest"])?, "change"), ["removed"]);
    assert_eq!(field(&host.json(&["diff", "latest", &old])?, "change"), ["added"]);
    Ok(())
}

/// Runs a line as cron would with bash, with a backup of the job `night` as `"$@"`.
fn as_cron(cluster: &LocalCluster, host: &Client, line: &str) -> Result<cairn_lab::harness::Finished> {
    Process::run(&mut cron(cluster, host, line))
}

fn cron(cluster: &LocalCluster, host: &Client, line: &str) -> Command {
    let (backup, mut cron) = (host.command(&["backup", "--json", "--job", "night"]), Command::new("setsid"));
    cron.args(["--wait", "bash", "-c", line, "bash"]).arg(backup.get_program()).args(backup.get_args());
    cron.envs(backup.get_envs().filter_map(|(name, value)| Some((name, value?))));
    cron.current_dir(cluster.path(""));
    cron
}

#[test]
fn folders_beside_a_pipe_are_missed_whoever_calls() -> Result<()> {
    let (cluster, host) = one_host()?;
    write(&cluster.path("srv/rows"), b"rows")?;
    as_cron(&cluster, &host, r#"echo dump | "$@" srv /dev/stdin"#)?.ok()?;
    let by_hand = as_cron(&cluster, &host, r#"rm srv/rows; echo dump | "$@" srv /dev/stdin"#)?.ok()?;
    assert_eq!(by_hand.json()?["emptied"], json!([text(&cluster.path("srv"))]));
    Ok(())
}

#[test]
fn a_piped_job_that_failed_before_it_began_is_cleared_by_its_next_run() -> Result<()> {
    let (cluster, host) = one_host()?;
    let line = r#"echo dump | "$@" --exclude-file list /dev/stdin"#;
    assert_eq!(as_cron(&cluster, &host, line)?.code, Some(1));
    assert_eq!(hosts(&cluster, "failed")?, json!(["web"]));
    write(&cluster.path("list"), b"x")?;
    as_cron(&cluster, &host, line)?.ok()?;
    assert_eq!(hosts(&cluster, "failed")?, json!([]));
    Ok(())
}

#[test]
fn a_job_whose_fifo_was_missing_for_a_night_is_cleared_by_its_next_run() -> Result<()> {
    let (cluster, host) = one_host()?;
    let line =
        r#"[ -e broken ] || { mkfifo fifo; echo dump >fifo & }; "$@" fifo; code=$?; rm -f fifo; exit $code"#;
    as_cron(&cluster, &host, line)?.ok()?;
    write(&cluster.path("broken"), b"")?;
    assert_eq!(as_cron(&cluster, &host, line)?.code, Some(1));
    assert_eq!(hosts(&cluster, "failed")?, json!(["web"]));
    fs::remove_file(cluster.path("broken"))?;
    as_cron(&cluster, &host, line)?.ok()?;
    assert_eq!(hosts(&cluster, "failed")?, json!([]));
    Ok(())
}

#[test]
fn a_pipe_expires_nothing_until_it_is_trusted() -> Result<()> {
    for line in [
        r#"echo $((RANDOM + 10000)) | "$@" /dev/stdin"#,
        r#"echo $((RANDOM + 10000)) | "$@" srv /dev/stdin"#,
        r#"echo $((RANDOM + 10000)) | "$@" --stdin-from-command -- cat"#,
        r#""$@" <(echo $((RANDOM + 10000)))"#,
        r#""$@" --stdin-from-command -- cat <(echo $((RANDOM + 10000))) </dev/null"#,
    ] {
        let (cluster, host) = one_host()?;
        write(&cluster.path("srv/rows"), b"rows")?;
        for _ in 0..2 {
            let said = as_cron(&cluster, &host, line)?.ok()?.stderr;
            assert!(said.contains("will expire no other") && said.contains("--trust-pipe"), "{line}: {said}");
        }
        assert_eq!(keep_last(&cluster, "1")?.len(), 2, "{line}");
        let trusted = as_cron(&cluster, &host, &line.replace(r#""$@""#, r#""$@" --trust-pipe"#))?.ok()?;
        assert_eq!(keep_last(&cluster, "1")?, [trusted.json()?["snapshot"].clone()], "{line}");
    }
    Ok(())
}

#[test]
fn a_command_expires_its_earlier_dumps_only_under_a_name_and_whoever_calls_it() -> Result<()> {
    let (cluster, host) = one_host()?;
    for (name, kept) in [(&[][..], 2), (&["--job", "db"], 3)] {
        for night in ["1", "2"] {
            let args = [&["backup"], name, &["--stdin-from-command", "--", "echo", "rows"]].concat();
            let said = Process::run(host.command(&args).env("BUILD_ID", night))?.ok()?.stderr;
            assert_eq!(said.contains("add --job NAME"), name.is_empty(), "{said}");
        }
        assert_eq!(keep_last(&cluster, "1")?.len(), kept);
    }
    Ok(())
}

#[test]
fn no_burst_pushes_out_a_days_first_snapshot_unless_the_admin_lowers_the_floor() -> Result<()> {
    let (cluster, host) = one_host()?;
    let (admin, source) = (cluster.admin(), cluster.path("source"));
    let made = (0..4).map(|_| back_up(&host, 0, &[fill(&source)?])).collect::<Result<Vec<_>>>()?;
    let listed = || anyhow::Ok(field(&admin.json(&["snapshots"])?, "id"));
    let policy = admin.json(&["policy", "set", "--keep-last", "1", "--collect-every", "1s"])?;
    assert_eq!(policy["daily_floor"], 7);
    let left = cairn_lab::harness::wait_for("expiry", || Ok(Some(listed()?).filter(|ids| ids.len() < 4)))?;
    // At midnight another may be a day's first too.
    assert_eq!((left.first(), left.last()), (made.first(), made.last()));

    let manager = cluster.path("manager.toml");
    admin.json(&["operator", "add", "ann", "--role", "manage", "--out", text(&manager)])?;
    let lower = ["policy", "set", "--daily-floor", "0"];
    let refused = Client { config: manager, ..admin.clone() }.run(&lower)?;
    assert!(refused.code == Some(1) && refused.stderr.contains("admin"), "{}", refused.stderr);
    admin.json(&lower)?;
    cairn_lab::harness::wait_for("the first to expire", || Ok((listed()? == made[3..]).then_some(())))
}

#[test]
fn credentials_that_are_left_out_are_no_loss_of_their_folder() -> Result<()> {
    let cluster = crate::start(cairn_lab::harness::ClusterSpec::nodes(1))?;
    let (host, folder) = (cluster.host("web")?, cluster.path("ops"));
    let files = Vec::from_iter((0..8).map(|number| folder.join(format!("web{number}.toml"))));
    cairn_lab::fleet::write(&folder.join("README"), b"notes")?;
    files.iter().try_for_each(|file| cairn_lab::fleet::write(file, &[b'x'; 500]))?;
    host.run(&["backup", crate::text(&folder)])?.ok()?;
    std::fs::remove_file(&files[0])?;
    cluster.admin().run(&["host", "add", "other", "--out", crate::text(&files[0])])?.ok()?;
    files[1..].iter().try_for_each(|file| std::fs::copy(&files[0], file).map(drop))?;
    for _ in 0..2 {
        let backup = host.run(&["backup", crate::text(&folder)])?.ok()?;
        assert!(!backup.stderr.contains("incomplete"), "{backup:?}");
    }
    Ok(())
}
