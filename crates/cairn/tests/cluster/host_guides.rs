//! The commands of the tutorial and of the guides for hosts, run as written.

use std::fs;

use anyhow::Result;
use cairn_lab::{
    fleet::write,
    harness::{Client, ClusterSpec, LocalCluster, Process},
    manifest::Manifest,
};

use crate::{
    manual::{Page, shell},
    text,
};

/// Returns what the page's commands printed. Those for systemd do nothing here.
fn follow(page: &Page, cluster: &LocalCluster, client: &Client) -> Result<String> {
    let script = format!("systemctl() {{ :; }}; journalctl() {{ :; }}\n{}", page.script());
    let mut shell = shell(&script, &cluster.path(""));
    shell.env("CAIRN_CONFIG", &client.config).env("CAIRN_STATE_DIR", cluster.path("state"));
    Ok(Process::run(&mut shell)?.ok()?.stdout)
}

#[test]
fn the_tutorial_brings_back_the_deleted_file() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let page = Page::read("docs/start.md").replace("/tmp/tour", text(&scratch.path().join("tour")));
    let said = Process::run(&mut shell(&page.script(), scratch.path()))?.ok()?.stdout;
    assert!(said.contains("\nWelcome\n") && said.contains("no problems found"), "{said}");
    Ok(())
}

#[test]
fn the_guides_to_backing_up_and_monitoring_work() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, site, jobs) = (cluster.host("web1")?, cluster.path("site"), cluster.path("jobs.toml"));
    write(&site.join("index.html"), b"Welcome\n")?;

    // The guide's time of day could come while the test runs.
    let page = Page::read("docs/backup.md").replace("06:30", "'2099-01-01 06:30'");
    let said = follow(&page.replace("/srv/site", text(&site)), &cluster, &host)?;
    assert!(said.ends_with(&format!("\t{}\n", text(&site))), "{said}");

    let page = Page::read("docs/jobs.md").replace("/home", text(&site));
    write(&jobs, page.block_with("homes").as_bytes())?;
    let said = follow(&page.replace("cairn run", "cairn run --jobs jobs.toml"), &cluster, &host)?;
    assert!(said.contains("homes: snapshot"), "{said}");

    let page = Page::read("docs/verify.md").replace("admin.toml", text(&cluster.admin().config));
    assert_eq!(follow(&page, &cluster, &host)?.matches("no problems found").count(), 3);

    host.run(&["backup", "--job", "shop", "--stdin-from-command", "--", "false"])?;
    let said = follow(&Page::read("docs/fleet.md"), &cluster, cluster.admin())?;
    assert!(said.contains("1 failed") && said.contains("no snapshot was saved"), "{said}");
    Ok(())
}

#[test]
fn the_guide_to_restoring_works() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, site) = (cluster.host("web1")?, cluster.path("srv/site"));
    write(&site.join("index.html"), b"Welcome\n")?;
    write(&site.join("orders.csv"), b"1\n")?;
    let (saved, snapshot) = (Manifest::of(&site)?, host.snapshot(&site)?);
    fs::remove_file(site.join("index.html"))?;
    write(&site.join("orders.csv"), b"2\n")?;
    write(&site.join("new"), b"")?;

    let page = Page::read("docs/restore.md")
        .replace("/srv", text(&cluster.path("srv")))
        .replace("d370c7b7", &snapshot)
        .replace("admin.toml", text(&cluster.admin().config));
    let said = follow(&page, &cluster, &host)?;
    assert!(said.contains(&format!("- {}/new\n", text(&site))), "{said}");
    assert_eq!(fs::read(cluster.path("srv/copy/index.html"))?, b"Welcome\n");
    saved.expect_same(&Manifest::of(&site)?)
}

#[test]
fn the_guide_to_erasing_works() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, source) = (cluster.host("web1")?, cluster.path("source"));
    for name in ["acme/index.html", "acme.sql", "zenith/index.html"] {
        write(&source.join(name), name.as_bytes())?;
    }
    let snapshot = host.snapshot(&source)?;
    let page = Page::read("docs/erase.md")
        .replace("/acme.sql", text(&source.join("acme.sql")))
        .replace("/home/acme", text(&source.join("acme")));
    let said = follow(&page, &cluster, cluster.admin())?;
    assert!(said.contains("\nerased ") && said.contains("\nbrought back "), "{said}");
    host.expect_restores(&snapshot, &source)
}
