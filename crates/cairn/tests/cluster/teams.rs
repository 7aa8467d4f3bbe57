//! The manual's pages on operators, break-ins and leaked credentials, run as they are printed.

use std::fs;

use anyhow::Result;
use cairn_lab::{
    fleet::write,
    harness::{Client, ClusterSpec, Process},
};

use crate::{
    manual::{Page, shell},
    mistakes::expect_failure,
    text,
};

#[test]
fn the_guide_for_teams_works() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (desk, customers) = (cluster.path("desk"), cluster.path("customers"));
    let (web, db, invoice) =
        (cluster.host("web1")?, cluster.host("db1")?, customers.join("acme/invoice-17.pdf"));
    write(&invoice, b"pay me")?;
    write(&customers.join("acme/index.html"), b"welcome")?;
    write(&customers.join("zenith/index.html"), b"secret")?;
    let (of_web, of_db) = (web.snapshot(&customers)?, db.snapshot(&customers)?);
    fs::create_dir(&desk)?;
    fs::copy(&cluster.admin().config, desk.join("admin.toml"))?;
    let expect_line = |page: Page, words: &[&str]| -> Result<()> {
        let said = Process::run(&mut shell(&page.script(), &desk))?.ok()?.stdout;
        assert!(said.lines().any(|line| words.iter().all(|word| line.contains(word))), "{said}");
        Ok(())
    };

    let teams = Page::read("docs/teams.md").replace("/srv/customers", text(&customers));
    expect_line(teams, &["invoice-17.pdf", &of_web])?;

    // The intruder deletes a file, and makes a backup without it.
    fs::remove_file(&invoice)?;
    web.snapshot(&customers)?;
    let break_in = Page::read("docs/troubleshooting/break-in.md").replace("3f9c0a1b22d4e5f6", &of_web);
    expect_line(break_in, &["operator ann", "host revoke"])?;
    expect_failure(web.run(&["snapshots"])?, &["revoked"]);
    for target in ["theirs", "rebuilt"] {
        assert_eq!(fs::read(desk.join(target).join(invoice.strip_prefix("/")?))?, b"pay me");
    }

    // The thief of a manager's credential tries to destroy a snapshot.
    cluster.admin().run(&["policy", "set", "--lock", "14d"])?.ok()?;
    let thief = Client { config: desk.join("bob.toml"), ..cluster.admin().clone() };
    let as_thief = |words: &str| thief.run(&Vec::from_iter(words.split(' ')));
    as_thief("policy set --lock 0s")?.ok()?;
    as_thief(&format!("forget {of_db}"))?.ok()?;
    expect_failure(as_thief("gc --grace 0s")?, &["admin"]);
    let leak = Page::read("docs/troubleshooting/leaked-credential.md");
    expect_line(leak, &["operator bob", "forget", &of_db])?;
    expect_failure(as_thief("status")?, &["revoked"]);
    cluster.admin().run(&["check", "--read-data"])?.ok()?;
    assert_eq!(cluster.admin().json(&["snapshots", "--host", "db1"])?[0]["id"], of_db);
    Ok(())
}
