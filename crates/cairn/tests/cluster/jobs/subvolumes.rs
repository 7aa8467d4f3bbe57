//! A job saves the same tree with and without `snapshot`, whatever users do with their subvolumes.

use anyhow::Result;

use super::Host;

fn btrfs_host() -> Result<Option<Host>> {
    let host = Host::as_root_with("mkfs.btrfs btrfs")?;
    host.iter().try_for_each(|host| host.mount("btrfs"))?;
    Ok(host)
}

impl Host {
    /// Runs the job, and gives an archive's list of what it saved, with every file's bytes.
    fn tree_after(&self, job: &str, exit: i32) -> Result<String> {
        self.write_jobs(&format!("[[job]]\nname = 'a'\n{job}"))?;
        let outcomes = self.run(&[], exit)?;
        self.sh("rm -rf out")?;
        self.cairn(&[
            "restore",
            outcomes[0]["backup"]["snapshot"].as_str().unwrap(),
            crate::text(&self.path("out")),
        ])?;
        self.sh("chattr -f -R -i out || true")?;
        self.sh("cd out$W; (find . -printf '%p %y\n'; find . -type f -exec grep -aH '' {} +) | LC_ALL=C sort | cat -v")
    }

    fn subvolumes_left(&self) -> Result<String> {
        self.sh("btrfs subvolume list disk | grep -a cairn-snapshot || true")
    }
}

#[test]
fn a_job_saves_the_same_tree_with_and_without_snapshots() -> Result<()> {
    let Some(host) = btrfs_host()? else { return Ok(()) };
    host.sh(
        r#"cd disk; put() { for file; do mkdir -p "$(dirname "$file")"; echo "$file" >"$file"; done; }
        mkdir -p homes/ann top/opted-out/deep top/junk top/proc
        for sub in @srv homes/bob homes/bob/db top/$'m\xfcller' top/$'two\nlines' top/locked top/opted-out/deep/sub top/junk/sub; do
            btrfs subvolume create "$sub" >/dev/null; put "$sub/data" "$sub/deep/keep/file"
        done
        chattr +i top/locked; put top/opted-out/.nobackup top/mail/beneath top/srv/beneath top/proc/beneath
        put real/app.db top/jail/app.db top/releases/7/index; ln -s releases/7 top/current
        mount -t tmpfs mail top/mail; put top/mail/inbox; mount -t proc proc top/proc
        mount -o subvol=@srv $(findmnt -no SOURCE .) top/srv; mount --bind real/app.db top/jail/app.db
        mkdir ../home; mount --bind homes ../home"#,
    )?;
    for job in [
        "paths = ['$W/disk/top', '$W/disk/top/current']\nexclude_if_present = ['.nobackup']",
        "paths = ['$W/disk/top', '$W/disk/top/srv/deep/keep']\none_file_system = true",
        "paths = ['$W/disk/top', '$W/disk/top/srv/deep/keep', '$W/disk/top/junk/sub/deep/keep']\nexclude = ['srv', 'junk']",
        "paths = ['$W/disk/top/jail']\nexclude = ['*/']",
        "paths = ['$W/home/bob']",
    ] {
        // Each has other paths than the one before, under the same name.
        let live = host.tree_after(&format!("{job}\noptions = ['--allow-empty']"), 0)?;
        assert_eq!(host.tree_after(&format!("{job}\nsnapshot = true"), 0)?, live, "{job}");
    }
    // The mount of one file shows no subvolume's top, so it can have no snapshot.
    host.write_jobs("[[job]]\nname = 'a'\npaths = ['$W/disk/top/jail/app.db']\nsnapshot = true")?;
    host.run(&[], 1)?;
    assert_eq!(host.subvolumes_left()?, "");
    Ok(())
}

#[test]
fn no_rename_or_symlink_redirects_what_is_read_or_removed() -> Result<()> {
    let Some(host) = btrfs_host()? else { return Ok(()) };
    host.sh("cd disk; mkdir ann; for sub in bob ann/mine; do btrfs subvolume create $sub; echo $sub >$sub/mail; done")?;
    let job = r#"paths = ['$W/disk']
        snapshot = true
        after_snapshot = '''
            cd $W/disk; mv ann/mine ann/renamed
            found=$(find . -maxdepth 3 -name 'cairn-snapshot-*' -prune); for made in $found; do
                mv $made $made.old; ln -s $W/disk/bob $made
            done
            ln -s $W/disk/bob ann/mine'''"#;
    assert!(host.tree_after(job, 0)?.contains("./disk/ann/mine/mail:ann/mine"));
    assert_eq!((&*host.sh("cat disk/bob/mail")?, &*host.subvolumes_left()?), ("bob", ""));
    Ok(())
}

/// The name of its folder is too long for the kernel to say where it is.
#[test]
fn a_subvolume_that_was_not_found_is_named() -> Result<()> {
    let Some(host) = btrfs_host()? else { return Ok(()) };
    host.sh("cd disk; for level in $(seq 17); do mkdir $(printf %0250d 0); cd $(printf %0250d 0); done
        mkdir -p $W/short; mount --no-canonicalize --bind . $W/short; btrfs subvolume create $W/short/sub
        echo x >$W/short/sub/data; umount $W/short")?;
    host.write_jobs("[[job]]\nname = 'a'\npaths = ['$W/disk']\nsnapshot = true")?;
    assert!(host.run(&[], 3)?[0]["backup"]["flaws"][0]["path"].as_str().unwrap().ends_with("/sub"));
    Ok(())
}

#[test]
fn a_subvolume_that_the_users_own_snapshot_lacks_is_named() -> Result<()> {
    let Some(host) = btrfs_host()? else { return Ok(()) };
    host.sh("cd disk; btrfs subvolume create home; btrfs subvolume create home/ann; echo x >home/ann/data
        btrfs subvolume snapshot -r home snap")?;
    let [home, ann, snap] = ["home", "home/ann", "snap"].map(|name| host.path("disk").join(name));
    for named in [&home, &ann] {
        let from = format!("--read-from={}={}", home.display(), snap.display());
        let saved = host.client.run(&["backup", crate::text(named), &from])?;
        assert!(saved.code == Some(3) && saved.stderr.contains("home/ann: "), "{saved:?}");
    }
    host.client.run(&["backup", crate::text(&snap)])?.ok().map(drop)
}

#[test]
fn a_subvolume_whose_snapshot_is_removed_meanwhile_is_named() -> Result<()> {
    let Some(host) = btrfs_host()? else { return Ok(()) };
    host.sh("btrfs subvolume create disk/zoe; echo x >disk/zoe/letter")?;
    let hook =
        "after_snapshot = 'top=$(dirname $W/disk/cairn-snapshot-*/*/letter); btrfs subvolume delete $top'";
    host.write_jobs(&format!("[[job]]\nname = 'a'\npaths = ['$W/disk']\nsnapshot = true\n{hook}"))?;
    assert!(host.run(&[], 3)?[0]["backup"]["flaws"][0]["path"].as_str().unwrap().ends_with("/zoe"));
    Ok(())
}

#[test]
fn a_snapshot_that_a_crash_left_stays_noted_until_it_is_gone() -> Result<()> {
    let Some(host) = btrfs_host()? else { return Ok(()) };
    let hook = "after_snapshot = 'touch $W/started; sleep 600'";
    host.write_jobs(&format!("[[job]]\nname = 'a'\npaths = ['$W/disk']\nsnapshot = true\n{hook}"))?;
    let mut run = host.start()?;
    run.kill().and_then(|()| run.wait())?;
    host.sh("mkdir disk/moved; mv disk/cairn-snapshot-* disk/moved")?;
    cairn_lab::harness::wait_for("the killed job's worker to let go", || Ok(host.sh("umount disk").ok()))?;
    host.run(&["--clean"], 1)?;
    host.sh("mount image disk")?;
    host.run(&["--clean"], 0)?;
    assert_eq!(host.subvolumes_left()?, "");
    Ok(())
}

#[test]
fn a_listed_symlink_is_saved_as_one_with_and_without_snapshots() -> Result<()> {
    let Some(host) = btrfs_host()? else { return Ok(()) };
    host.sh(
        "mkdir disk/www disk/private; echo page >disk/www/page; echo secret >disk/private/key
        ln -s ../private disk/www/folder; ln -s page disk/www/file; find $W/disk/www ! -type d -print0 >list",
    )?;
    let job = "files_from = ['$W/list']";
    let live = host.tree_after(job, 0)?;
    assert!(live.contains("www/folder l\n") && live.contains("www/file l\n"), "{live}");
    assert_eq!(host.tree_after(&format!("{job}\nsnapshot = true"), 0)?, live);
    Ok(())
}

#[test]
fn a_nested_subvolume_that_a_rollback_leaves_empty_is_a_loss() -> Result<()> {
    let Some(host) = Host::as_root_with("mkfs.btrfs")? else { return Ok(()) };
    host.mount("btrfs")?;
    host.sh("cd disk; btrfs subvolume create srv; btrfs subvolume create srv/db; seq 99 >srv/page; echo row >srv/db/table")?;
    host.write_jobs("[[job]]\nname = 'srv'\npaths = ['$W/disk/srv']")?;
    host.run(&[], 0)?;
    host.sh("cd disk; mv srv broken; btrfs subvolume snapshot broken srv")?;
    assert_eq!(host.run(&[], 0)?[0]["backup"]["emptied"][0], crate::text(&host.path("disk/srv/db")));
    Ok(())
}
