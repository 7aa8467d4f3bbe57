//! Sources that are more than plain folders: sockets, bind mounts, and Cairn's own files.

use std::{
    fs,
    io::Write,
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::Command,
};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::ClusterSpec,
};

use crate::text;

#[test]
fn a_socket_on_standard_input_is_saved() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, (mut ours, theirs)) = (cluster.host("web")?, UnixStream::pair()?);
    ours.write_all(b"rows")?;
    ours.shutdown(std::net::Shutdown::Write)?;
    assert!(host.command(&["backup", "/dev/stdin"]).stdin(OwnedFd::from(theirs)).output()?.status.success());
    assert_eq!(host.command(&["dump", "latest", "/dev/stdin"]).output()?.stdout, b"rows");
    Ok(())
}

#[test]
fn a_nodes_shards_and_every_cache_are_left_out() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, source) = (cluster.host("web")?, cluster.path("source"));
    write(&source.join("volumes/file"), &noise(1, 100_000))?;
    host.backup(&source)?;
    let other = cluster.host("other")?;
    other.backup(&source)?;
    other.run(&["check", "--share", "50%"])?.ok()?;
    assert!(other.cache.starts_with(cluster.path("")));
    host.run(&["backup", text(&cluster.path(""))])?;
    let listed = String::from_utf8(host.command(&["ls", "latest"]).output()?.stdout)?;
    assert!(listed.contains("source/volumes/file") && listed.contains("/label"), "{listed}");
    assert!(!listed.contains(".volume") && !listed.contains(&format!("{}/", text(&other.cache))), "{listed}");
    Ok(())
}

#[test]
fn a_bound_folder_is_restored_once_unless_it_is_asked_for_or_holds_more() -> Result<()> {
    if !Command::new("unshare").args(["--mount", "true"]).output().is_ok_and(|ended| ended.status.success()) {
        eprintln!("skipped: it takes root and unshare");
        return Ok(());
    }
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, source) = (cluster.host("web")?, cluster.path("source"));
    for name in ["usr/lib/a", "usr/z", "tmp/only", "jail/z"] {
        write(&source.join(name), &noise(1, 5000))?;
    }
    let backup = host.command(&["backup", text(&source), "--exclude", text(&source.join("tmp/*"))]);
    let script = "for f in usr tmp; do mkdir jail/$f; mount --bind $f jail/$f; done; exec \"$@\"";
    let mut jailed = Command::new("unshare");
    jailed.args(["--mount", "sh", "-ec", script, "sh"]).arg(backup.get_program()).args(backup.get_args());
    jailed.envs(backup.get_envs().filter_map(|(name, value)| Some((name, value?))));
    assert!(jailed.current_dir(&source).output()?.status.success());
    let restored = |target: &str, options: &[&str]| -> Result<_> {
        host.run(&[&["restore", "latest", text(&cluster.path(target))], options].concat())?.ok()?;
        Ok(cluster.path(target).join(source.strip_prefix("/")?))
    };
    let whole = restored("whole", &[])?;
    assert!(["usr/lib/a", "jail/tmp/only", "jail/z"].iter().all(|name| whole.join(name).exists()));
    assert_eq!(fs::read_dir(whole.join("jail/usr"))?.count(), 0);
    for (target, path) in [("jail", "jail"), ("view", "jail/usr")] {
        assert!(restored(target, &["--path", text(&source.join(path))])?.join("jail/usr/lib/a").exists());
    }
    Ok(())
}

#[test]
fn a_folder_is_saved_under_another_path_which_need_not_exist() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, live) = (cluster.host("web")?, cluster.path("live"));
    for name in ["live/own", "live/data/new", "old/site/index", "old/site/a.tmp"] {
        write(&cluster.path(name), name.as_bytes())?;
    }
    let files = |path: &str, stand_in: &str| -> Result<Vec<String>> {
        let read_from = format!("--read-from={stand_in}={}", text(&cluster.path("old")));
        host.run(&[
            "backup",
            path,
            &read_from,
            "--exclude",
            &format!("{}/site/*.tmp", stand_in.trim_end_matches('/')),
        ])?
        .ok()?;
        let listed = String::from_utf8(host.command(&["ls", "latest"]).output()?.stdout)?;
        let is_file = |line: &&str| ["own", "new", "index", ".tmp"].iter().any(|end| line.ends_with(end));
        Ok(listed.lines().filter(is_file).map(|line| line.replace(text(&live), "LIVE")).collect())
    };
    assert_eq!(files("/no/such/www", "/no/such/www")?, ["/no/such/www/site/index"]);
    assert_eq!(
        host.command(&["dump", "latest", "/no/such/www/site/index"]).output()?.stdout,
        b"old/site/index"
    );
    assert_eq!(files("/site", "/")?, ["/site/index"]);
    assert_eq!(files(text(&live), text(&live.join("data")))?, ["LIVE/data/site/index", "LIVE/own"]);
    // Neither a symlink nor a slip of the hand has the live files saved instead.
    std::os::unix::fs::symlink(&live, cluster.path("old/link"))?;
    assert!(files("/link", "/").is_err() && files(text(&live), "/other").is_err());
    Ok(())
}

#[test]
fn paths_come_from_a_list_and_marked_folders_and_large_files_are_left_out() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, source, list) = (cluster.host("web")?, cluster.path("source"), cluster.path("list"));
    for (name, bytes) in
        [("a/fits", 100), ("a/large", 101), ("a/x/.skip", 0), ("a/x/junk", 1), ("b", 500), ("c", 1)]
    {
        write(&source.join(name), &noise(1, bytes))?;
    }
    fs::write(&list, format!("\u{feff}{0}/a\r\n\r\n{0}/b\r\n", text(&source)))?;
    host.run(&[
        "backup",
        "--files-from",
        text(&list),
        "--exclude-if-present=.skip",
        "--exclude-larger-than=100",
    ])?
    .ok()?;
    let listed = String::from_utf8(host.command(&["ls", "latest"]).output()?.stdout)?;
    let saved: Vec<_> = listed.lines().filter_map(|line| line.strip_prefix(text(&source))).collect();
    assert_eq!(saved, ["", "/a", "/a/fits", "/a/x", "/a/x/.skip", "/b"]);

    // A restore that deletes spares what is in no snapshot by those rules, even where the marker has gone or is new.
    fs::remove_file(source.join("a/x/.skip"))?;
    for name in ["a/stray", "a/new/.skip", "a/new/junk"] {
        write(&source.join(name), b"x")?;
    }
    let a = source.join("a");
    host.run(&["restore", "latest", text(&a), "--strip-prefix", text(&a), "--delete"])?.ok()?;
    assert!(
        ["large", "x/junk", "new/junk"].iter().all(|name| a.join(name).exists()) && !a.join("stray").exists()
    );
    Ok(())
}
