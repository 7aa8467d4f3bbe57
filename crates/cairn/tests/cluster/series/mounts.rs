//! Disks that go missing behind symlinks and bind mounts.

use std::os::unix::fs::symlink;

use cairn_lab::harness::Finished;

use super::*;

const MOUNT_DISK: &str = "mount -t tmpfs none mnt; mkdir mnt/data; echo rows > mnt/data/file";

/// A host with the folders `mnt`, `srv/www` and `srv/sub`.
struct Rig {
    cluster: LocalCluster,
    host: Client,
}

impl Rig {
    /// `None` if this user may not make a mount namespace.
    fn new() -> Result<Option<Self>> {
        if !in_namespace("mount -t tmpfs none /mnt").status().is_ok_and(|status| status.success()) {
            eprintln!("skipped: this user may not make a mount namespace");
            return Ok(None);
        }
        let (cluster, host) = one_host()?;
        fill(&cluster.path("root/srv"))?;
        ["root/mnt", "root/srv/www"].into_iter().try_for_each(|name| fs::create_dir(cluster.path(name)))?;
        Ok(Some(Self { cluster, host }))
    }

    /// `script` has the backup as `"$@"`.
    fn run(&self, script: &str, args: &[&str]) -> Result<Finished> {
        let backup = self.host.command(&[&["backup", "--json", "--machine", "one"], args].concat());
        let mut command = in_namespace(script);
        command.arg(backup.get_program()).args(backup.get_args()).current_dir(self.cluster.path("root"));
        Process::run(command.envs(backup.get_envs().filter_map(|(name, value)| Some((name, value?)))))
    }

    /// One night with the disk, and two without it, of which the first runs `going`.
    fn lose(&self, mount: &str, going: &str, args: &[&str]) -> Result<()> {
        let good = self.run(&format!("{mount}; exec \"$@\""), args)?.snapshot()?;
        for script in [going, PLAIN] {
            let run = self.run(script, args)?;
            assert!(run.code == Some(3) && run.stderr.contains("is no longer mounted"), "{}", run.stderr);
        }
        assert_eq!(keep_last(&self.cluster, "1")?[0], good);
        Ok(())
    }
}

const PLAIN: &str = r#"exec "$@""#;

pub fn in_namespace(script: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-ec", script, "sh"]);
    command
}

#[test]
fn a_disk_that_is_saved_only_through_a_bind_mount_is_missed() -> Result<()> {
    let Some(rig) = Rig::new()? else { return Ok(()) };
    rig.lose(&format!("{MOUNT_DISK}; mount --bind mnt/data srv/www"), PLAIN, &[".", "--exclude", "mnt"])
}

#[test]
fn a_disk_behind_a_named_symlink_is_missed() -> Result<()> {
    for args in [&["srv/link"][..], &["srv", "srv/link"]] {
        let Some(rig) = Rig::new()? else { return Ok(()) };
        symlink("../mnt/data", rig.cluster.path("root/srv/link"))?;
        rig.lose(MOUNT_DISK, PLAIN, args)?;
    }
    Ok(())
}

#[test]
fn a_disk_that_goes_after_the_backup_has_begun_is_missed() -> Result<()> {
    let Some(rig) = Rig::new()? else { return Ok(()) };
    // The backup can't end before the pipe does, and has read the table of mounts before it opens that.
    let mount = "mount -t tmpfs none mnt; [ -p pipe ] || mkfifo pipe";
    let feed = "(echo rows > pipe) >/dev/null 2>&1 &";
    let args = ["--job", "all", "mnt", "pipe"];
    rig.run(&format!("{mount}; echo rows > mnt/file; {feed} {PLAIN}"), &args)?.snapshot()?;
    let going = "(exec > pipe; umount -l mnt; echo rows) >/dev/null 2>&1 &";
    for script in [format!("{mount}; {going} {PLAIN}"), format!("{feed} {PLAIN}")] {
        let run = rig.run(&script, &args)?;
        assert!(run.code == Some(3) && run.stderr.contains("mnt is no longer mounted"), "{}", run.stderr);
    }
    Ok(())
}

/// Runs `change` once the backup has read the table of mounts, and before its walk has begun.
fn during_the_wait(rig: &Rig, before: &str, change: &str, args: &[&str]) -> Result<Finished> {
    const STEP: &str = "backup.pass_begins";
    rig.cluster.hooks().arm(STEP)?;
    let script = format!(
        "{before}; (until [ -e ../go ]; do sleep 0.05; done; {change}; mv ../go ../gone) >/dev/null 2>&1 & {PLAIN}"
    );
    std::thread::scope(|scope| {
        let run = scope.spawn(|| rig.run(&script, args));
        rig.cluster.hooks().reached(STEP)?;
        fs::write(rig.cluster.path("go"), "")?;
        cairn_lab::harness::wait_for("the change", || Ok(fs::remove_file(rig.cluster.path("gone")).ok()))?;
        rig.cluster.hooks().release(STEP)?;
        run.join().unwrap()
    })
}

#[test]
fn a_disk_that_goes_during_its_first_backup_is_named_unless_it_was_not_wanted() -> Result<()> {
    let Some(rig) = Rig::new()? else { return Ok(()) };
    for (args, code) in [(&["."][..], 3), (&[".", "-x"], 0), (&[".", "--exclude", "mnt"], 0)] {
        let run = during_the_wait(&rig, MOUNT_DISK, "umount mnt", args)?;
        assert_eq!((run.code, run.stderr.contains("mnt: ")), (Some(code), code == 3), "{}", run.stderr);
    }
    let run = during_the_wait(&rig, MOUNT_DISK, "umount mnt; rmdir mnt", &[".", "--job", "new"])?;
    assert!(run.code == Some(3) && run.stderr.contains("mnt: "), "{}", run.stderr);
    Ok(())
}

#[test]
fn a_disk_that_goes_during_its_first_backup_is_not_named_if_it_had_nothing_to_save() -> Result<()> {
    let Some(rig) = Rig::new()? else { return Ok(()) };
    let marked = "--exclude-if-present=.skip";
    let cases = [
        (":", &["srv"][..], 0),
        ("touch srv/www/a.log", &["srv", "--exclude=*.log"], 0),
        ("touch srv/www/a.log srv/www/b", &["srv", "--exclude=*.log"], 3),
        ("touch srv/www/a.log", &["srv", "--exclude=*.log/"], 3),
        ("touch srv/www/a srv/www/.skip", &["srv", marked], 0),
        ("touch srv/www/a srv/.skip", &[".", marked], 0),
        // A marker counts neither in a named folder nor above one.
        ("touch srv/www/a srv/.skip", &["srv", marked], 3),
        ("touch srv/www/a srv/.skip", &[".", "srv/www", marked], 3),
    ];
    for (job, (fill, args, code)) in cases.into_iter().enumerate() {
        let (before, job) = (format!("mount -t tmpfs none srv/www; {fill}"), format!("--job=case{job}"));
        let run = during_the_wait(&rig, &before, "umount srv/www", &[args, &[&job]].concat())?;
        assert_eq!(
            (run.code, run.stderr.contains("www: ")),
            (Some(code), code == 3),
            "{job}: {}",
            run.stderr
        );
    }
    Ok(())
}

#[test]
fn a_disk_that_is_away_at_its_turn_is_named_though_it_comes_back() -> Result<()> {
    let cases = [
        (&[".", "mnt/pipe"][..], "mnt: "),
        (&["link", "link/pipe"], "link: "),
        (&["srv", "home", "home/pipe", "--read-from", "home=mnt"], "home: "),
    ];
    for (args, named) in cases {
        let Some(rig) = Rig::new()? else { return Ok(()) };
        // The backup opens the pipe beneath the mount point after that folder, and can't end before the pipe does.
        let before = format!("ln -s mnt link; mkfifo mnt/pipe; {MOUNT_DISK}; mkfifo mnt/pipe");
        let change = "umount mnt; ( (exec >mnt/pipe; mount -t tmpfs none mnt; echo rows) & )";
        let run = during_the_wait(&rig, &before, change, &[&["--job=all"], args].concat())?;
        let is_named = run.stderr.lines().any(|line| line.contains(named) && line.contains("unmounted"));
        assert!(run.code == Some(3) && is_named, "{named}{}", run.stderr);
    }
    Ok(())
}

#[test]
fn a_snapshot_that_is_read_in_place_of_a_path_and_is_unmounted_meanwhile_is_named() -> Result<()> {
    let Some(rig) = Rig::new()? else { return Ok(()) };
    for (change, code) in [("umount mnt", 3), (":", 0)] {
        let run = during_the_wait(&rig, MOUNT_DISK, change, &["srv", "home", "--read-from", "home=mnt"])?;
        assert_eq!((run.code, run.stderr.contains("home: ")), (Some(code), code == 3), "{}", run.stderr);
    }
    // By the pipe's turn the walk has found the mount in its place, so only the table shows that it has gone.
    // No pipe holds 4 MiB, so `head` ends only once that turn has come.
    let later =
        "mkfifo pipe; (exec > pipe; head -c 4M /dev/zero; umount -l mnt; echo rows) >/dev/null 2>&1 &";
    let args = ["--job", "piped", "home", "pipe", "--read-from", "home=mnt"];
    let run = rig.run(&format!("{MOUNT_DISK}; {later} {PLAIN}"), &args)?;
    assert!(run.code == Some(3) && run.stderr.contains("home: "), "{}", run.stderr);
    for (option, code) in [("--exclude=other", 3), ("--exclude=www", 0), ("-x", 0)] {
        let args = ["home", "--read-from", "home=srv", option];
        let run = during_the_wait(&rig, "mount -t tmpfs none srv/www", "umount srv/www", &args)?;
        assert_eq!((run.code, run.stderr.contains("home/www: ")), (Some(code), code == 3), "{}", run.stderr);
    }
    Ok(())
}

#[test]
fn a_folder_that_a_mount_hides_during_the_backup_is_a_loss() -> Result<()> {
    let Some(rig) = Rig::new()? else { return Ok(()) };
    fs::write(rig.cluster.path("root/mnt/file"), "rows")?;
    let good = rig.run(PLAIN, &["."])?.snapshot()?;
    let run = during_the_wait(&rig, ":", "mount -t tmpfs none mnt", &["."])?;
    assert!(run.stderr.contains("mnt has lost all its data"), "{}", run.stderr);
    assert_eq!(keep_last(&rig.cluster, "1")?[0], good);
    Ok(())
}

#[test]
fn a_named_path_that_a_symlink_or_a_file_cuts_off_is_a_flaw() -> Result<()> {
    let (cluster, host) = one_host()?;
    let etc = cluster.path("etc");
    fill(&etc)?;
    symlink("nowhere", cluster.path("link"))?;
    for missing in ["link", "link/db", "etc/sub/file/db"].map(|name| cluster.path(name)) {
        let run = host.run(&["backup", "--json", text(&etc), text(&missing)])?;
        assert_eq!(run.code, Some(3), "{missing:?}");
        assert_eq!(field(&run.json()?["flaws"], "path"), [text(&missing)]);
    }
    Ok(())
}
