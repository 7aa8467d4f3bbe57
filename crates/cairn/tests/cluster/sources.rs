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
