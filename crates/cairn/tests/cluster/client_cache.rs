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
