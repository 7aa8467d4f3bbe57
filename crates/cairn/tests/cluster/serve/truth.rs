//! The pages say what is so, and their buttons do what they say.

use super::{
    browser::{Browser, ENTER},
    *,
};

pub fn signed_in(server: &Server, token: &str, first_words: &str) -> Result<Browser> {
    let browser = Browser::start()?;
    browser.open(&server.url)?;
    browser.press("Token", &format!("{token}{ENTER}"))?;
    browser.see(first_words).map(|_| browser)
}

impl Site {
    pub fn anns_browser(&self) -> Result<Browser> {
        signed_in(
            &self.server,
            &self.server.token(json!({ "person": "Ann", "account": "ann" }))?,
            "Restore points",
        )
    }

    pub fn show(&self, browser: &Browser, task: &Value) -> Result<()> {
        browser.open(&format!("{}/tasks/{}", self.server.url, word(&task["id"])))
    }
}

pub fn console(cluster: &LocalCluster) -> Result<Server> {
    Server::start(cluster.admin(), cluster.path("console"), &[])
}

#[test]
fn undoing_again_finishes_an_undo_that_left_a_file() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "cd home/ann; echo mine >mail/1; echo also mine >www/index.html")?;
    let (browser, task) = (site.anns_browser()?, site.restore("1", "merge", "ann")?);
    site.shell(ANN, "echo edited >home/ann/mail/1")?;
    site.show(&browser, &task)?;
    browser.press("Undo this", ENTER)?;
    assert!(browser.see("move it away and undo again")?.contains("Take back this undo"));
    site.shell(ANN, "mv home/ann/mail/1 home/ann/aside")?;
    browser.press("Undo again", ENTER)?;
    wait_for("the second undo", || Ok(site.server.ended(&task)?["undone_by"].is_string().then_some(())))?;
    browser.see("This returns the files")?;
    assert_eq!(site.shell(ANN, "cd home/ann; cat mail/1 www/index.html aside")?, "mine\nalso mine\nedited\n");
    Ok(())
}

#[test]
fn a_cancelled_restore_says_what_it_has_removed() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "touch home/ann/mail/new{1..100}")?;
    let browser = site.anns_browser()?;
    site.hold_next_restore()?;
    let task = site.ask_restore("1", "replace", "ann")?.json()?;
    site.cluster.hooks().reached(MIDWAY)?;
    site.show(&browser, &task)?;
    browser.press("Cancel", ENTER)?;
    assert!(browser.see("Restore was cancelled")?.contains("100 items had been removed"));
    Ok(())
}

#[test]
fn every_restore_that_can_be_undone_is_listed() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "echo mine >home/ann/mail/1")?;
    let first = site.restore("first", "merge", "ann/mail")?;
    (0..10).try_for_each(|number| site.restore(&number.to_string(), "merge", "ann/www").map(drop))?;
    assert!(site.anns_browser()?.source()?.contains(&word(&first["id"])));
    Ok(())
}

#[test]
fn an_overview_that_is_left_open_stays_true_and_keeps_its_place() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (web, server, data) = (cluster.host("web1")?, console(&cluster)?, cluster.path("data"));
    cairn_lab::fleet::write(&data.join("file"), b"content")?;
    web.snapshot(&data)?;
    let token = server.staff_token(&["Olga"])?;
    let open = |has_scripts| -> Result<Browser> {
        let browser = signed_in(&server, &token, "Show the numbers")?;
        browser.allow_scripts(has_scripts)?;
        browser.open(&format!("{}/#main", server.url))?;
        browser.reload()?;
        browser.see("Show the numbers").map(|_| browser)
    };
    let (browser, without_scripts) = (open(true)?, open(false)?);
    browser.press("Show the numbers", ENTER)?;
    fs::remove_dir_all(&data)?;
    assert!(web.start_backup(&data, &[])?.wait()?.ok().is_err());
    assert!(browser.see("1 host failed")?.contains("Longest run"));
    assert_eq!(browser.focused_label()?, "Show the numbers");
    without_scripts.see("1 host failed").map(drop)
}

#[test]
fn a_page_that_is_left_open_says_when_its_server_is_gone_and_recovers() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let server = console(&cluster)?;
    let browser = signed_in(&server, &server.staff_token(&["Olga"])?, "Failed and late jobs")?;
    browser.open(&format!("{}/jobs", server.url))?;
    browser.see("No job has failed")?;
    browser.cut_off(true)?;
    assert!(!browser.see("The server doesn't answer")?.contains("No job has failed"));
    browser.cut_off(false)?;
    browser.see("No job has failed").map(drop)
}

#[test]
fn a_job_that_has_never_ended_is_not_called_ok() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (web, server) = (cluster.host("web1")?, console(&cluster)?);
    let dump = format!("while [ -e {} ]; do sleep 1; done", text(&cluster.path("")));
    let options =
        ["backup", "--job=slow", "--stdin-from-command", "--stdin-filename=dump", "--", "sh", "-c", &dump];
    let _backup = Running(web.command(&options).spawn()?);
    wait_for("the job", || Ok(web.json(&["job", "list"])?.get(0).map(drop)))?;
    let browser = signed_in(&server, &server.staff_token(&["Olga"])?, "Failed and late jobs")?;
    browser.open(&format!("{}/hosts/web1", server.url))?;
    let shown = browser.see("no backup yet")?;
    assert!(shown.contains("slow") && !browser.source()?.contains("badge good"), "{shown}");
    Ok(())
}

#[test]
fn the_audit_record_has_each_search_and_refusal_under_its_own_host() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, data, file) = (cluster.admin(), cluster.path("data"), cluster.path("support"));
    cairn_lab::fleet::write(&data.join("payroll"), b"content")?;
    let (inside, outside) = (cluster.host("inside")?, cluster.host("outside")?);
    admin.run(&["host", "rotate", "inside", "--group", "1", "--out", text(&cluster.path("new"))])?.ok()?;
    drop(inside);
    let client =
        |file: &std::path::Path| Client::new(env!("CARGO_BIN_EXE_cairn").as_ref(), file, &cluster.path(""));
    client(&cluster.path("new")).snapshot(&data)?;
    let id = outside.snapshot(&data)?;
    admin
        .run(&["operator", "add", "sam", "--role", "support", "--group", "1", "--out", text(&file)])?
        .ok()?;
    let server = Server::start(&client(&file), cluster.path("console"), &[])?;
    let browser = signed_in(&server, &server.staff_token(&["Sam"])?, "Failed and late jobs")?;
    let path = format!("{}/payroll", text(&data));
    for (route, words) in [
        ("/search?host=inside&name=payroll".into(), "First backup"),
        ("/search?host=outside&name=wages".into(), "That isn't allowed"),
        (format!("/snapshots/{id}/download?path={path}"), "That isn't allowed"),
    ] {
        browser.open(&format!("{}{route}", server.url))?;
        browser.see(words)?;
    }
    let details = |host| -> Result<Value> {
        let events = admin.json(&["audit", "--by", "sam", "--host", host])?;
        Ok(events.as_array().context("no list")?.iter().map(|event| event["details"].clone()).collect())
    };
    let refusals = json!([
        ["refused search", "for Sam", id, "wages in /"],
        ["refused download", "for Sam", id, format!("{path} in {id}")]
    ]);
    assert_eq!(details("outside")?, refusals);
    let searches = details("inside")?;
    assert!(searches[0][3] == "payroll in /" && searches[1].is_null(), "{searches}");
    Ok(())
}

#[test]
fn a_search_knows_wildcards_and_both_spellings_of_an_accent() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "cd home/ann/www; touch wp-config.php cafe\u{301}.txt th\u{e9}.txt '<i>[1].txt'")?;
    site.back_up()?;
    let browser = site.anns_browser()?;
    for (typed, found) in [
        ("wp-*.php", "www/wp-config.php"),
        ("ind?x", "www/index.html"),
        ("caf\u{e9}", "www/cafe"),
        ("the\u{301}", "www/th"),
        ("<i>[1]", "www/<i>[1].txt"),
    ] {
        browser.open(&format!("{}/points", site.server.url))?;
        browser.press("Find a file", &format!("{typed}{ENTER}"))?;
        let shown = browser.see(found)?;
        assert_eq!(shown.matches("www/").count(), 1, "{shown}");
    }
    Ok(())
}

#[test]
fn signing_out_ends_a_copy_of_the_cookie_and_leaves_the_token() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let server = console(&cluster)?;
    let token = server.staff_token(&["Olga"])?;
    let browser = signed_in(&server, &token, "Failed and late jobs")?;
    let status = |cookie: &str| {
        let mut curl = Command::new("curl");
        curl.args(["--cookie", &format!("cairn_token={cookie}"), &format!("{}/jobs", server.url)]);
        Answer::of(&mut curl, "GET", &Value::Null).map(|answer| answer.status)
    };
    let cookie = browser.cookie("cairn_token")?;
    assert_eq!([status(&cookie)?, status(&format!("{cookie}0"))?, status("../lock.0")?], [200, 401, 401]);
    browser.press("Sign out", ENTER)?;
    browser.see("Sign in")?;
    assert_eq!(status(&cookie)?, 401);
    browser.press("Token", &format!("{token}{ENTER}"))?;
    browser.see("Failed and late jobs")?;
    let cookie = browser.cookie("cairn_token")?;
    let id = cookie.split('.').next().unwrap_or_default();
    assert!(server.send(ROOT, "DELETE", &format!("/v1/tokens/{id}"), Value::Null)?.status < 300);
    assert_eq!(status(&cookie)?, 401);
    Ok(())
}
