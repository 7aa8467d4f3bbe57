//! The open bugs of patches, whose bases have bytes that no listed file has.

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec},
};

use super::site::{planted, planted_chunks};
use crate::text;

#[test]
#[should_panic(expected = "the overwritten bytes are still kept")]
fn overwritten_bytes_go_with_the_last_snapshot_that_had_them() {
    let kept = || -> Result<_> {
        let cluster = crate::start(ClusterSpec::nodes(1))?;
        let (admin, host, home) = (cluster.admin(), cluster.host("web")?, cluster.path("home"));
        write(&home.join("table"), &planted(1, 600_000))?;
        let first = host.snapshot(&home)?;
        write(&home.join("table"), &noise(1, 600_000))?;
        host.snapshot(&home)?;
        admin.run(&["forget", &first])?.ok()?;
        planted_chunks(admin)
    };
    assert!(kept().unwrap().is_empty(), "the overwritten bytes are still kept");
}

#[test]
#[should_panic(expected = "it opens bytes of another folder's file")]
fn a_folders_credential_opens_nothing_of_a_similar_file_elsewhere() {
    let opened = || -> Result<_> {
        let cluster = crate::start(ClusterSpec::nodes(1))?;
        let (admin, host, homes) = (cluster.admin(), cluster.host("web")?, cluster.path("home"));
        let (own, config) = (homes.join("2027-01-06"), cluster.path("restorer.toml"));
        write(&homes.join("2027-01-05/db.sql"), &planted(1, 600_000))?;
        host.snapshot(&homes)?;
        write(&own.join("db.sql"), &noise(1, 600_000))?;
        host.snapshot(&homes)?;
        let add = ["operator", "add", "restorer", "--role=restore", "--host=web", "--path", text(&own)];
        admin.run(&[&add[..], &["--out", text(&config)]].concat())?.ok()?;
        planted_chunks(&Client { config, ..admin.clone() })
    };
    assert!(opened().unwrap().is_empty(), "it opens bytes of another folder's file");
}
