//! What an operator looks for is at hand, and a customer is never left without a next step.

use super::{
    browser::ENTER,
    truth::{console, signed_in},
    *,
};

#[test]
fn an_operator_sees_whose_backup_has_failed() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (hit, spared) = (cluster.host("hit1")?, cluster.host("spared1")?);
    let dump = |host: &Client, script| {
        host.run(&["backup", "--job=shop", "--stdin-from-command", "--", "sh", "-c", script])
    };
    dump(&hit, "echo rows")?.ok()?;
    dump(&spared, "echo rows")?.ok()?;
    assert_eq!(dump(&hit, "echo half; exit 7")?.code, Some(1));
    let file = cluster.path("data/file");
    cairn_lab::fleet::write(&file, b"content")?;
    let lacking = hit.run(&["backup", "--job=homes", text(&file), text(&cluster.path("gone"))])?;
    assert_eq!(lacking.code, Some(3), "{lacking:?}");

    let server = console(&cluster)?;
    let browser = signed_in(&server, &server.staff_token(&["Olga"])?, "In the last hour")?;
    let overview = browser.see("1 host failed: hit1")?;
    let top = overview.split("Failed and late jobs").next().unwrap_or_default();
    for count in ["1 needs a look", "2 complete", "1 incomplete", "1 failed"] {
        assert!(top.contains(count), "{count} isn't in {top}");
    }
    browser.press("Show these hosts", ENTER)?;
    let hosts = browser.see("Last upload")?;
    assert!(hosts.contains("hit1") && !hosts.contains("spared1"), "{hosts}");
    browser.press("Jobs", ENTER)?;
    let jobs = browser.see("The jobs were read on")?;
    let row = |job: &str| jobs.split("hit1").find(|row| row.contains(job)).unwrap_or_default();
    assert!(row("shop").contains("failed") && row("homes").contains("incomplete"), "{jobs}");
    assert!(!jobs.contains("spared1"), "{jobs}");
    Ok(())
}

#[test]
fn an_operator_searches_the_audit_record() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, file) = (cluster.admin(), cluster.path("robot"));
    admin.run(&["operator", "add", "robot", "--role=enrol", "--out", text(&file)])?.ok()?;
    let robot = Client { config: file, ..admin.clone() };
    robot.run(&["host", "add", "early1", "--out", text(&cluster.path("early1"))])?.ok()?;
    cluster.host("web1")?;
    admin.run(&["host", "revoke", "web1"])?.ok()?;
    let server = console(&cluster)?;
    let browser = signed_in(&server, &server.staff_token(&["Olga"])?, "In the last hour")?;
    browser.press("Audit record", ENTER)?;
    browser.see("host revoke")?;
    // This page doesn't load itself again, so only the search's result can have a later event.
    robot.run(&["host", "add", "late1", "--out", text(&cluster.path("late1"))])?.ok()?;
    browser.press("Done by", &format!("robot{ENTER}"))?;
    let found = browser.see("late1")?;
    assert!(found.contains("early1") && !found.contains("host revoke"), "{found}");
    Ok(())
}

#[test]
fn a_hosts_page_names_its_jobs_shows_plain_output_and_outlasts_an_outage() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (web, file) = (cluster.host("web1")?, cluster.path("watcher"));
    let dump = |script| web.run(&["backup", "--job=shop", "--stdin-from-command", "--", "sh", "-c", script]);
    dump("echo rows")?.ok()?;
    cluster
        .admin()
        .run(&["operator", "add", "w", "--role=monitor", "--read-reasons", "--out", text(&file)])?
        .ok()?;
    let server =
        Server::start(&Client { config: file, ..cluster.admin().clone() }, cluster.path("console"), &[])?;
    let browser = signed_in(&server, &server.staff_token(&["Olga"])?, "In the last hour")?;
    let jobs = cluster.path("jobs.toml");
    fs::write(
        &jobs,
        r#"job = [{ name = "loud", save_as = "/x", dump = 'printf "Trace:\n    \033[31mat main\033[0m\n" >&2; exit 1' }]"#,
    )?;
    web.run(&["run", "--jobs", text(&jobs), "--state-dir", text(&cluster.path("state"))])?;
    browser.open(&format!("{}/hosts/web1", server.url))?;
    let shown = browser.see("newest snapshot")?;
    assert!(shown.contains("\n    at main") && !shown.contains("[31m"), "{shown}");
    assert!(shown.rsplit("newest snapshot").next().is_some_and(|table| table.contains("shop")), "{shown}");

    cluster.kill(0)?;
    browser.reload()?;
    browser.see("has no leader, or can't be reached")?;
    cluster.restart(0)?;
    browser.see("newest snapshot").map(drop)
}

#[test]
fn the_overview_advises_no_drain_that_would_be_refused() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(6))?;
    cairn_lab::fleet::write(&cluster.path("data/file"), b"content")?;
    cluster.host("web1")?.snapshot(&cluster.path("data"))?;
    let dead = (cluster.leader()? + 1) % 6;
    cluster.kill(dead)?;
    cluster.admin().wait_for_status("a node that is down", |status| {
        each(&status["nodes"], "state").contains(&"down".into())
    })?;
    assert!(cluster.admin().run(&["node", "drain", cluster.node_name(dead), "--dry-run"])?.ok().is_err());
    let server = console(&cluster)?;
    assert!(
        signed_in(&server, &server.staff_token(&["Olga"])?, "is down")?
            .see("is down")?
            .contains("can't be drained yet")
    );
    Ok(())
}

#[test]
fn a_folder_that_its_owner_has_closed_gets_its_modes_back_and_that_can_be_undone() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    let saved = site.state_of("ann")?;
    site.shell(ANN, "cd home/ann; echo mine >www/photos/cat.jpg; find www -depth -exec chmod 644 {} +")?;
    let closed = site.state_of("ann")?;
    let task = site.restore("1", "merge", "ann/www")?;
    assert_eq!((word(&task["state"]), site.state_of("ann")?), ("done".into(), saved), "{task}");
    assert_eq!((word(&site.undo(&task)?["state"]), site.state_of("ann")?), ("done".into(), closed));
    Ok(())
}

#[test]
fn a_cancelled_restore_says_so_at_once_and_can_be_tried_again() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "rm home/ann/mail/1")?;
    let browser = site.anns_browser()?;
    site.hold_at(SAVED)?;
    let task = site.ask_restore("1", "merge", "ann")?.json()?;
    site.cluster.hooks().reached(SAVED)?;
    site.show(&browser, &task)?;
    browser.press("Cancel", ENTER)?;
    browser.see("Restore is being cancelled")?;
    site.cluster.hooks().release(SAVED)?;
    browser.see("Restore was cancelled")?;
    browser.press("Try again", ENTER)?;
    browser.see("Restore finished")?;
    assert_eq!(site.shell(ANN, "cat home/ann/mail/1")?, "hi\n");

    for (route, words) in
        [("latest/files?path=/a/../b", ".."), ("0123456789abcdef/files", "no such restore point")]
    {
        browser.open(&format!("{}/snapshots/{route}", site.server.url))?;
        let shown = browser.see(words)?;
        assert!(!shown.contains("deserialize") && !shown.contains("cairn "), "{shown}");
    }
    Ok(())
}
