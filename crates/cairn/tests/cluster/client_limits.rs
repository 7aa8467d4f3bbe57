//! A client fits itself to its limits, or says which is too low.

use std::{
    os::unix::{fs::chown, process::CommandExt},
    process::Command,
};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, Process},
    manifest::{Detail, Manifest},
};

use crate::text;

#[test]
fn a_backup_and_a_restore_make_do_with_few_threads_or_little_address_space() -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        eprintln!("skipped: it takes root to become a user who has no other threads");
        return Ok(());
    }
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, home, uid) = (cluster.host("a")?, tempfile::tempdir()?, 100_000 + std::process::id());
    let [binary, config, source, target] =
        ["cairn", "a.toml", "source", "target"].map(|name| home.path().join(name));
    Process::run(Command::new("cp").arg(&host.binary).arg(&binary))?.ok()?;
    std::fs::copy(&host.config, &config)?;
    [home.path(), &config].iter().try_for_each(|path| chown(path, Some(uid), Some(uid)))?;
    let user = Client::new(&binary, &config, home.path());
    let run = |limit: &str, arguments: &[&str]| {
        let (plain, mut limited) = (user.command(arguments), Command::new("prlimit"));
        limited.arg(limit).arg(plain.get_program()).args(plain.get_args()).uid(uid).gid(uid);
        Process::run(limited.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?)))))
    };
    for (night, limit) in [0, 10, 20].into_iter().zip(["--nproc=4", "--nproc=24", "--as=400000000"]) {
        (0..10).try_for_each(|file| write(&source.join(file.to_string()), &noise(night + file, 4 << 20)))?;
        run(limit, &["backup", text(&source)])?.ok()?;
        run(limit, &["restore", "latest", text(&target)])?.ok()?;
        let restored = Manifest::with(&target.join(source.strip_prefix("/")?), Detail::Contents)?;
        Manifest::with(&source, Detail::Contents)?.expect_same(&restored)?;
    }
    let refused = run("--nproc=2", &["backup", text(&source)])?;
    assert!(refused.code == Some(1) && refused.stderr.contains("ulimit -u"), "{}", refused.stderr);
    Ok(())
}

#[test]
fn a_backup_whose_threads_take_every_task_still_saves_each_share() -> Result<()> {
    save_shares_with_five_tasks("backup top", "/files")
}

#[test]
fn a_run_keeps_its_last_task_for_the_probe_of_a_share() -> Result<()> {
    save_shares_with_five_tasks("run --jobs jobs.toml --state-dir state", "/0/backup/files")
}

/// `count` points to the number of files in the command's JSON.
fn save_shares_with_five_tasks(arguments: &str, count: &str) -> Result<()> {
    let can_mount =
        Command::new("unshare").args(["--mount", "sh", "-c", "which bindfs && : <>/dev/fuse"]).output();
    if !rustix::process::geteuid().is_root() || !can_mount.is_ok_and(|it| it.status.success()) {
        eprintln!("skipped: it takes root, FUSE and bindfs");
        return Ok(());
    }
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, home, uid) =
        (cluster.host("a")?, tempfile::tempdir()?, 10_000_000 + rustix::thread::gettid().as_raw_pid());
    (0..200).try_for_each(|file| write(&home.path().join(format!("served/{file}")), &noise(file, 20_000)))?;
    let job = format!("[[job]]\nname = 'top'\npaths = ['{}/top']\n", text(home.path()));
    write(&home.path().join("jobs.toml"), job.as_bytes())?;
    let script = r#"cp "$1" cairn; cp "$2" a.toml; chown -R $3 .
        trap 'umount -l top/*/share' EXIT
        for folder in a b c d e f g h; do mkdir -p top/$folder/share; bindfs served top/$folder/share; done
        setpriv --reuid $3 --regid $3 --clear-groups prlimit --nproc=5 \
            ./cairn --config a.toml --cache-dir cache --json $4"#;
    let mut command = Command::new("unshare");
    command
        .args(["--mount", "sh", "-ec", script, "sh"])
        .args([&host.binary, &host.config])
        .args([&uid.to_string(), arguments]);
    let backup = Process::run(command.current_dir(home.path()))?.ok()?;
    assert_eq!(backup.json()?.pointer(count), Some(&1600.into()), "{}", backup.stdout);
    Ok(())
}
