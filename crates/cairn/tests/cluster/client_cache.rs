//! What stays behind in a host's cache.

use std::process::Command;

use anyhow::Result;
use cairn_lab::{fleet::write, harness::ClusterSpec};

use crate::text;

#[test]
fn a_forced_backup_leaves_no_deleted_file_in_the_cache() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, source) = (cluster.host("web")?, cluster.path("source"));
    write(&source.join("kept"), &[1; 1000])?;
    write(&source.join("pgpass"), b"correct-horse")?;
    let search = || Command::new("grep").args(["-rq", "correct-horse"]).arg(&host.cache).status();
    host.backup(&source)?;
    assert_eq!(search()?.code(), Some(0));
    std::fs::remove_file(source.join("pgpass"))?;
    for options in [&["--force"][..], &[]] {
        host.run(&[&["backup", text(&source)], options].concat())?.ok()?;
        assert_eq!(search()?.code(), Some(1));
    }
    Ok(())
}

#[test]
fn the_first_backup_after_an_erasure_drops_its_files_from_the_cache() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, homes, cache) = (cluster.host("web")?, cluster.path("homes"), cluster.path("own-cache"));
    // Such a file lies in its folder's listing, and can't be compressed.
    let write =
        |name: String, seed| cairn_lab::fleet::write(&homes.join(name), &cairn_lab::fleet::noise(seed, 250));
    (0..200).try_for_each(|number| {
        write(format!("{}/{number}", if number < 40 { "ann" } else { "bob" }), number)
    })?;
    let cached_bytes = || -> Result<u64> {
        host.run(&["backup", crate::text(&homes), "--cache-dir", crate::text(&cache)])?.ok()?;
        let files = std::fs::read_dir(cache.join("cairn-backup-cache"))?.flatten();
        let logs = files.filter(|file| file.file_name().as_encoded_bytes().starts_with(b"trees-"));
        logs.map(|log| Ok(log.metadata()?.len())).sum()
    };
    let before = cached_bytes()?;
    std::fs::remove_dir_all(homes.join("ann"))?;
    cluster
        .admin()
        .run(&["erase", "--host=web", "--yes", "--path", crate::text(&homes.join("ann"))])?
        .ok()?;
    let after = cached_bytes()?;
    assert!(after + 40 * 200 < before, "{before} {after}");
    Ok(())
}
