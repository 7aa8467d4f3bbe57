//! The web pages, as a customer and an operator use them.

use super::{
    browser::{Browser, ENTER, UP},
    *,
};

#[test]
fn a_customer_gets_a_deleted_folder_back_and_undoes_that() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let (browser, token) =
        (Browser::start()?, site.server.token(json!({ "person": "Ann", "account": "ann" }))?);
    browser.open(&site.server.url)?;
    browser.press("Token", &format!("mistyped{ENTER}"))?;
    browser.see("This token is wrong")?;
    browser.press("Token", &format!("{token}{ENTER}"))?;
    browser.see("no backup of this folder yet")?;

    site.shell(ANN, r"cd home/ann/www; touch '<h1>loud&amp;.html' $'two\nlines'")?;
    site.back_up()?;
    let saved = site.state_of("ann/www")?;
    site.shell(ANN, "cd home/ann/www; rm -r photos two*")?;
    let deleted = site.state_of("ann/www")?;
    browser.press("Backups", ENTER)?;
    browser.see("Restore points")?;
    browser.press("homes", ENTER)?;
    browser.see("mail/")?;
    browser.press("www/", ENTER)?;
    assert!(browser.see("photos/")?.contains("<h1>loud&amp;.html"));
    browser.press("Select photos", " ")?;
    browser.press("Select two", " ")?;
    browser.press("Restore selected", ENTER)?;
    browser.see("How should it be restored")?;
    // A second visit from the panel leaves this tab's forms valid.
    let token = site.server.token(json!({ "person": "Ann", "account": "ann" }))?;
    browser.in_another_tab(|| {
        browser.open(&format!("{}/login", site.server.url))?;
        browser.press("Token", &format!("{token}{ENTER}"))?;
        browser.see("Restore points").map(drop)
    })?;
    site.hold_next_restore()?;
    browser.press("Put the files back", ENTER)?;
    browser.see("Restore is under way")?;
    site.cluster.hooks().reached(MIDWAY)?;
    site.cluster.hooks().release(MIDWAY)?;
    browser.see("Restore finished")?;
    assert_eq!(site.state_of("ann/www")?, saved);
    browser.press("Undo this", ENTER)?;
    browser.see("Undo finished")?;
    assert_eq!(site.state_of("ann/www")?, deleted);
    browser.press("Back to the backups", ENTER)?;
    browser.see("Recent restores")?;
    browser.press("Find a file", &format!("cat{ENTER}"))?;
    browser.see("cat.jpg")?;

    // Another site's form comes with the cookie, but without the proof.
    let with_cookie = |method, route: &str| {
        let (mut curl, form) = (
            Command::new("curl"),
            format!("request_id=1&snapshot=latest&mode=merge&path={}", site.home("ann")),
        );
        curl.args([
            "--cookie",
            &format!("cairn_token={token}"),
            "--data",
            &form,
            &format!("{}{route}", site.server.url),
        ]);
        Answer::of(&mut curl, method, &Value::Null).map(|answer| answer.status)
    };
    assert_eq!((with_cookie("POST", "/restores")?, with_cookie("GET", "/v1/points")?), (403, 401));
    for route in ["/jobs", "/audit", "/hosts", "/hosts/web1", "/accounts", "/points?account=bob"] {
        assert_eq!(with_cookie("GET", route)?, 403, "{route}");
    }
    browser.press("Sign out", ENTER)?;
    browser.see("Sign in")?;
    assert_eq!(with_cookie("GET", "/points")?, 401);
    Ok(())
}

#[test]
fn an_operator_finds_why_a_job_failed() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (web, db) = (cluster.host("web1")?, cluster.host("db1")?);
    cairn_lab::fleet::write(&cluster.path("data/file"), b"content")?;
    web.snapshot(&cluster.path("data"))?;
    let back_up = || db.start_backup(&cluster.path("data"), &["--job", "orders"])?.wait();
    back_up()?.ok()?;
    fs::remove_dir_all(cluster.path("data"))?;
    assert!(back_up()?.ok().is_err());
    let reason = word(&db.json(&["job", "show", "orders"])?["runs"][1]["reason"]);
    assert!(reason.contains("data"), "{reason}");

    let (server, browser) =
        (Server::start(cluster.admin(), cluster.path("console"), &[])?, Browser::start()?);
    browser.open(&server.url)?;
    browser.press("Token", &format!("{}{ENTER}", server.staff_token(&["Olga"])?))?;
    let overview = browser.see("Failed and late jobs")?;
    assert!(overview.contains(&reason) && !overview.contains("web1"), "{overview}");
    browser.press("db1", ENTER)?;
    browser.see("Host db1")?;
    browser.press("orders", ENTER)?;
    assert!(browser.see("Recent runs")?.contains(&reason));
    browser.press("Hosts", ENTER)?;
    browser.see("Find a host")?;
    cluster.admin().run(&["host", "revoke", "web1"])?.ok()?;
    browser.press("Find a host", &format!("WEB{ENTER}"))?;
    browser.see("revoked")?;
    for (route, words) in [
        ("/hosts/web1", "revoked"),
        ("/hosts/web1?job=deadbeef", "no such job"),
        ("/jobs?skip=200", "orders"),
        ("/", "1 host failed: db1"),
    ] {
        browser.open(&format!("{}{route}", server.url))?;
        browser.see(words)?;
    }
    assert!(overview.contains("As of") && browser.source()?.contains(r#"http-equiv="refresh""#));
    Ok(())
}

#[test]
fn a_customers_choices_outlast_the_next_page_and_going_back() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "cd home/ann/mail; touch f{001..201}")?;
    site.cluster.admin().run(&["host", "set", "web1", "--imports", "allow"])?.ok()?;
    let id = site.web.start_backup(site.home("").as_ref(), &["--time", "2024-01-01"])?.wait()?.snapshot()?;
    let (browser, token) =
        (Browser::start()?, site.server.token(json!({ "person": "Ann", "account": "ann" }))?);
    browser.open(&site.server.url)?;
    browser.press("Token", &format!("{token}{ENTER}"))?;
    browser.see("Restore points")?;
    browser.open(&format!("{}/snapshots/{id}/files?path={}", site.server.url, site.home("ann/mail")))?;
    browser.press("Select f001", " ")?;
    browser.click("Next page")?;
    browser.see("Selected on earlier pages: 1")?;
    browser.press("Select f201", &format!(" {ENTER}"))?;
    let question = browser.see("How should it be restored")?;
    assert!(
        question.contains("f001") && question.contains("f201") && !question.contains("exactly"),
        "{question}"
    );
    browser.press("Put the files back", &format!("{UP}{ENTER}"))?;
    assert!(browser.see("Restore finished")?.contains("Restore a copy"));
    browser.go_back()?;
    browser.see("You have begun this restore already")?;
    assert!(browser.source()?.contains(r#"value="beside" checked"#));
    Ok(())
}

#[test]
fn support_sees_the_mirrors_lag_and_gets_links_only_to_what_it_can_open() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, data, file) = (cluster.admin(), cluster.path("data"), cluster.path("support"));
    let web = cluster.host("web1")?;
    cairn_lab::fleet::write(&data.join("file"), b"content")?;
    web.snapshot(&data)?;
    admin.run(&["mirror", "push", &format!("file://{}", text(&cluster.path("mirror")))])?.ok()?;
    web.snapshot(&data)?;
    let browser = Browser::start()?;
    for (group, can_open) in [("0", true), ("1", false)] {
        let (name, file) = (format!("sam{group}"), file.with_extension(group));
        admin
            .run(&["operator", "add", &name, "--role", "support", "--group", group, "--out", text(&file)])?
            .ok()?;
        let support = Client::new(env!("CARGO_BIN_EXE_cairn").as_ref(), &file, &cluster.path(""));
        let server = Server::start(&support, cluster.path(&name), &[])?;
        browser.open(&server.url)?;
        browser.press("Token", &format!("{}{ENTER}", server.staff_token(&["Sam"])?))?;
        assert!(browser.see("Failed and late jobs")?.contains("Lacks 1 snapshot"));
        browser.open(&format!("{}/hosts/web1", server.url))?;
        browser.see("newest snapshot")?;
        let page = browser.source()?;
        assert_eq!([page.contains("/snapshots/"), page.contains("/search")], [can_open; 2]);
        assert_eq!(page.contains("outside this console"), !can_open);
    }
    Ok(())
}

#[test]
fn a_tasks_page_shows_its_progress_without_taking_the_focus() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "echo live >home/ann/mail/1")?;
    let (browser, token) =
        (Browser::start()?, site.server.token(json!({ "person": "Ann", "account": "ann" }))?);
    browser.open(&site.server.url)?;
    browser.press("Token", &format!("{token}{ENTER}"))?;
    browser.see("Restore points")?;
    site.hold_at(SAVED).and_then(|()| site.hold_next_restore())?;
    let task = site.ask_restore("1", "merge", "ann")?.json()?;
    site.cluster.hooks().reached(SAVED)?;
    browser.open(&format!("{}/tasks/{}", site.server.url, word(&task["id"])))?;
    browser.see("Restore is being prepared")?;
    browser.press("Cancel", "a")?;
    let button = browser.focused()?;
    site.cluster.hooks().release(SAVED)?;
    browser.see("Restore is under way")?;
    assert_eq!(browser.focused()?, button);
    site.cluster.hooks().reached(MIDWAY)?;
    site.cluster.hooks().release(MIDWAY)?;
    assert!(browser.see("Restore finished")?.contains("Undo this"));
    Ok(())
}
