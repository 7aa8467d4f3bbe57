//! `cairn backup` as its users see it.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    process::Command,
};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, Process, Signal, wait_for},
};
use serde_json::Value;

use crate::text;

fn host_with_files() -> Result<(LocalCluster, Client, PathBuf)> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, source) = (cluster.host("web")?, cluster.path("source"));
    for number in 0..20 {
        write(&source.join(format!("{}/file-{number}", number % 3)), &noise(number, 100_000))?;
    }
    Ok((cluster, host, source))
}

fn numbers<const N: usize>(report: &Value, fields: [&str; N]) -> [u64; N] {
    fields.map(|field| report[field].as_u64().expect("the report has this number"))
}

fn snapshot_count(host: &Client) -> Result<usize> {
    Ok(host.json(&["snapshots"])?.as_array().map_or(0, Vec::len))
}

#[test]
fn only_changed_files_are_read_also_without_a_cache_and_only_new_content_is_sent() -> Result<()> {
    let (cluster, host, source) = host_with_files()?;
    let first = host.backup(&source)?;
    assert_eq!(
        numbers(&first, ["files", "bytes_total", "bytes_read", "retries"]),
        [20, 2_000_000, 2_000_000, 0]
    );
    assert_eq!(host.backup(&source)?["bytes_read"], 0);
    assert_eq!(host.json(&["backup", "--force", text(&source)])?["bytes_read"], 2_000_000);

    fs::remove_dir_all(&host.cache)?;
    write(&source.join("0/file-0"), &noise(99, 5000))?;
    let changed = host.backup(&source)?;
    assert_eq!(changed["bytes_read"], 5000);
    host.expect_restores(changed["snapshot"].as_str().unwrap(), &source)?;

    let [read, new] = numbers(&cluster.host("other")?.backup(&source)?, ["bytes_read", "bytes_new"]);
    assert!(read == 1_905_000 && new < 5000, "{read} {new}");
    Ok(())
}

#[test]
fn a_dry_run_counts_and_names_what_it_would_save_and_saves_nothing() -> Result<()> {
    let (_cluster, host, source) = host_with_files()?;
    let run = host.run(&["backup", "-nv", "--json", "--exclude", "file-1*", text(&source)])?.ok()?;
    assert_eq!(numbers(&run.json()?, ["files", "bytes_sent"]), [9, 0]);
    assert_eq!((run.stderr.lines().count(), snapshot_count(&host)?), (9, 0));
    let real = host.run(&["backup", "--json", text(&source)])?.ok()?;
    assert_eq!(real.stderr, "");
    assert!(numbers(&real.json()?, ["bytes_new"]) >= [2_000_000]);
    host.expect_restores(&real.snapshot()?, &source)
}

#[test]
fn a_commands_output_is_saved_only_if_it_succeeds() -> Result<()> {
    let (_cluster, host, _) = host_with_files()?;
    let backup = |script| {
        host.run(&["backup", "--stdin-from-command", "--stdin-filename", "db.sql", "--", "sh", "-c", script])
    };
    let failed = backup("seq 100000; exit 7")?;
    assert!(failed.code == Some(1) && failed.stderr.contains("exit status: 7"), "{}", failed.stderr);
    assert_eq!(snapshot_count(&host)?, 0);
    backup("echo rows")?.ok()?;
    assert_eq!(host.run(&["dump", "latest", "/db.sql"])?.ok()?.stdout, "rows\n");
    Ok(())
}

#[test]
fn unreadable_files_are_named_give_exit_3_and_are_saved_once_readable() -> Result<()> {
    let (_cluster, host, source) = host_with_files()?;
    let locked = [source.join("0/file-0"), source.join("1")];
    let set_mode =
        |mode| locked.iter().try_for_each(|path| fs::set_permissions(path, Permissions::from_mode(mode)));
    set_mode(0)?;
    let mut command = host.command(&["backup", "--json", text(&source)]);
    if rustix::process::geteuid().is_root() {
        // Root may read anything, until it gives up the capabilities for that.
        let plain = command;
        command = std::process::Command::new("setpriv");
        command
            .args(["--bounding-set", "-dac_override,-dac_read_search"])
            .arg(plain.get_program())
            .args(plain.get_args());
        command.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
    }
    let run = Process::run(&mut command)?;
    assert_eq!(run.code, Some(3), "{}", run.stderr);
    assert!(locked.iter().all(|path| run.stderr.contains(&format!("{}: can't be read", text(path)))));
    assert_eq!(numbers(&serde_json::from_str(&run.stdout)?, ["files", "flawed_files"]), [12, 2]);
    set_mode(0o700)?;
    host.expect_restores(&host.snapshot(&source)?, &source)
}

#[test]
fn an_interrupted_backup_fails_and_leaves_its_uploads_for_the_next() -> Result<()> {
    let (cluster, host, source) = host_with_files()?;
    let marker = cluster.path("written");
    // A backup reads up to 10 MiB ahead of what it has passed on for upload, so zeros push the files through.
    let script = format!(
        "cat {}/*/*; head -c 12M /dev/zero; touch {}; while echo; do sleep 0.1; done",
        text(&source),
        text(&marker)
    );
    let mut command = host.command(&["backup", "--stdin-from-command", "--", "sh", "-c", &script]);
    let backup = Process::start(&mut command)?;
    wait_for("the command's output", || Ok(marker.exists().then_some(())))?;
    backup.signal(Signal::INT);
    cluster.admin().wait_settled()?;
    let run = backup.wait()?;
    assert!(run.code == Some(1) && run.stderr.contains("interrupted"), "{}", run.stderr);
    assert_eq!(snapshot_count(&host)?, 0);
    let script = format!("cat {}/*/*", text(&source));
    let again =
        host.run(&["backup", "--json", "--stdin-from-command", "--", "sh", "-c", &script])?.ok()?.json()?;
    assert!(numbers(&again, ["bytes_new"]) < [1_000_000], "{again}");
    Ok(())
}

#[test]
fn a_stalled_command_and_its_children_end_with_the_backup() -> Result<()> {
    let (cluster, host, _) = host_with_files()?;
    for (number, signal) in [Signal::TERM, Signal::KILL].into_iter().enumerate() {
        let pid = cluster.path(&format!("pid{number}"));
        let script = format!("sleep 600 & echo $! > {}; wait", text(&pid));
        let backup = Process::start(&mut host.command(&[
            "backup",
            "--stdin-from-command",
            "--",
            "sh",
            "-c",
            &script,
        ]))?;
        let pid: u32 = wait_for("the command", || {
            Ok(fs::read_to_string(&pid).ok().and_then(|pid| pid.trim().parse().ok()))
        })?;
        backup.signal(signal);
        assert_ne!(backup.wait()?.code, Some(0));
        // A process that has ended has no command line, even before it is reaped.
        let has_ended = || fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default().is_empty();
        wait_for("the command's child to end", || Ok(has_ended().then_some(())))?;
    }
    Ok(())
}

#[test]
fn wrong_usage_exits_2_and_a_missing_path_1() -> Result<()> {
    let (cluster, host, source) = host_with_files()?;
    for option in [
        ["--checkpoint-interval", "11m"],
        ["--limit-upload", "0"],
        ["--tag", "a,,b"],
        ["--stdin-filename", "x"],
    ] {
        assert_eq!(host.run(&["backup", option[0], option[1], text(&source)])?.code, Some(2), "{option:?}");
    }
    let missing = host.run(&["backup", text(&cluster.path("missing"))])?;
    assert!(missing.code == Some(1) && missing.stderr.contains("missing"));
    assert_eq!(snapshot_count(&host)?, 0);
    Ok(())
}

#[test]
fn one_file_system_leaves_mount_points_empty_unless_they_are_named() -> Result<()> {
    let (cluster, host, source) = host_with_files()?;
    // The mounts exist only for this shell.
    let script = r#"cd "$1" && for name in passed named; do
            mkdir $name && mount -t tmpfs none $name || exit 77
            mkdir $name/folder && echo $name >$name/folder/file
        done
        shift && "$0" backup --json . named "$@""#;
    for (option, is_crossed) in [(None, true), (Some("-x"), false)] {
        let mut shell = Command::new("unshare");
        shell.args(["--map-root-user", "--mount", "sh", "-c", script]).args([&host.binary, &source]);
        shell.args(option).env("CAIRN_CONFIG", &host.config).env("CAIRN_CACHE_DIR", &host.cache);
        let finished = Process::run(&mut shell)?;
        if finished.code == Some(77) || finished.stderr.starts_with("unshare") {
            eprintln!("skipped: this machine allows no private mount");
            return Ok(());
        }
        let scratch = cluster.path(&format!("restored-{is_crossed}"));
        let (restored, _) = host.restore(&finished.snapshot()?, &source, &scratch)?;
        assert_eq!(fs::read(restored.join("0/file-0"))?, noise(0, 100_000));
        assert_eq!(fs::read(restored.join("named/folder/file"))?, b"named\n");
        assert_eq!(fs::read_dir(restored.join("passed"))?.count(), usize::from(is_crossed));
        ["passed", "named"].iter().try_for_each(|name| fs::remove_dir(source.join(name)))?;
    }
    Ok(())
}

#[test]
fn the_report_and_the_list_of_hosts_say_where_the_bytes_went() -> Result<()> {
    let (cluster, host, source) = host_with_files()?;
    let hex = |seed, len| noise(seed, len).iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    write(&source.join("changed"), hex(100, 100).repeat(9).as_bytes())?;
    host.backup(&source)?;
    write(&source.join("changed"), hex(101, 20_000).as_bytes())?;
    write(&source.join("new"), hex(102, 40_000).as_bytes())?;
    write(&source.join("dump.gz"), &noise(103, 80_000))?;
    let report = host.backup(&source)?;
    let [changed, new, compressed, metadata] =
        numbers(&report["uploaded"], ["changed_files", "new_files", "compressed_files", "metadata"]);
    assert_eq!([changed, new, compressed].map(|bytes| (bytes + 1000) / 20_000), [1, 2, 4], "{report}");
    let [sent, received] = numbers(&report, ["bytes_sent", "bytes_received"]);
    assert!(metadata > 0 && (0..5000).contains(&(sent - changed - new - compressed - metadata)), "{report}");
    assert!((1..20_000).contains(&received), "{report}");
    assert_eq!(cluster.admin().json(&["host", "list"])?[0]["uploaded"], report["uploaded"]);
    let table = cluster.admin().run(&["host", "list"])?.ok()?.stdout;
    let total = format!("{:.1} KiB", (changed + new + compressed + metadata) as f64 / 1024.0);
    assert!(table.contains("INCOMPRESSIBLE") && table.contains(&total), "{table}");
    Ok(())
}
