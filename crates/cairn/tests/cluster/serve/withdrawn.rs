//! What has been revoked or handed over stays so, and what is hidden stays hidden.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use super::*;

fn revoke(server: &Server, person: &str) -> Result<()> {
    let listed = server.get(ROOT, "/v1/tokens")?.json()?;
    let token = listed.as_array().into_iter().flatten().find(|token| token["person"] == person);
    let route = format!("/v1/tokens/{}", word(&token.context("it isn't listed")?["id"]));
    assert_eq!(server.send(ROOT, "DELETE", &route, Value::Null)?.status, 204);
    Ok(())
}

fn status_for(server: &Server, token: &str) -> Result<u16> {
    Ok(server.get(As::Token(token), "/v1/whoami")?.status)
}

#[test]
fn a_restore_brings_no_token_back() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let folder = site.folder.path().join("upgraded");
    let state = folder.join("state");
    // This is how 0.7.0 wrote them.
    let [old_kept, old_leaked] = ["old-kept", "old-leaked"].map(|name| {
        word(&site.web.json(&["serve", "token", "--state-dir", text(&state), name]).unwrap()["token"])
    });
    site.shell(0, "cp -r state/accounts upgraded/state; chmod 755 upgraded")?;
    for file in fs::read_dir(state.join("tokens"))?.chain(fs::read_dir(state.join("accounts"))?) {
        let path = file?.path();
        let mut record: Value = serde_json::from_slice(&fs::read(&path)?)?;
        record.as_object_mut().context("no object")?.remove("birth");
        fs::write(path, record.to_string())?;
    }
    let (before, earlier) = (site.web.snapshot(&state)?, site.folder.path().join("earlier"));
    let server = &Server::start(&site.web, folder, &[])?;
    let [kept, leaked] = ["kept", "leaked"].map(|name| server.staff_token(&[name]).unwrap());
    let tokens = [&old_kept, &old_leaked, &kept, &leaked];
    let statuses = |server: &Server| tokens.map(|token| status_for(server, token).unwrap());
    assert_eq!(statuses(server), [200; 4]);
    let snapshot = site.web.snapshot(&state)?;
    ["old-leaked", "leaked"].into_iter().try_for_each(|person| revoke(server, person))?;

    let restore = |to: &std::path::Path| {
        site.web.run(&["restore", &snapshot, text(to), "--strip-prefix", text(&state)])?.ok()
    };
    restore(&state)?;
    assert_eq!(fs::read_dir(state.join("tokens"))?.count(), 4);
    assert_eq!(statuses(server), [200, 401, 200, 401]);
    assert_eq!(each(&server.get(ROOT, "/v1/tokens")?.json()?, "person").len(), 2);
    assert_eq!(server.get(As::User(ANN), "/v1/tasks")?.status, 200, "a file that is left alone still counts");

    // A plain copy looks as new as an original.
    site.web
        .run(&["restore", &before, text(&earlier.join("state")), "--strip-prefix", text(&state)])?
        .ok()?;
    site.shell(0, "rm upgraded/state/tokens/*; cp earlier/state/tokens/* upgraded/state/tokens")?;
    assert_eq!(statuses(server), [401; 4]);
    assert_eq!(statuses(&Server::start(&site.web, earlier, &[])?), [401; 4]);

    let rebuilt = site.folder.path().join("rebuilt");
    restore(&rebuilt.join("state"))?;
    assert_eq!(statuses(&Server::start(&site.web, rebuilt, &[])?), [401; 4]);
    Ok(())
}

#[test]
fn a_restore_gives_no_account_back_to_its_former_owner() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let (server, state) = (&site.server, site.folder.path().join("state"));
    let former = server.token(json!({ "person": "former", "account": "ann" }))?;
    let (home, snapshot) = (site.back_up()?, site.web.snapshot(&state)?);
    let since = jiff::Timestamp::now().to_string();
    site.register("ann", ANN, &since)?.json()?;
    site.web.run(&["restore", &snapshot, text(&state), "--strip-prefix", text(&state)])?.ok()?;
    for who in [As::Token(&former), As::User(ANN)] {
        assert_eq!(site.read(who, &home, "download", "ann/mail/1")?.refusal(), "403 denied");
    }
    assert_eq!(server.get(ROOT, "/v1/accounts")?.json()?[0]["closed"], true);
    site.register("ann", ANN, &since)?.json()?;
    assert_eq!((server.get(As::User(ANN), "/v1/tasks")?.status, status_for(server, &former)?), (200, 401));
    Ok(())
}

/// Does `meanwhile` after the server has accepted the request's head, and returns the status.
fn post_late(
    server: &Server,
    token: &str,
    route: &str,
    body: Value,
    meanwhile: impl Fn() -> Result<()>,
) -> Result<String> {
    let (mut link, body) = (
        TcpStream::connect(server.url.trim_start_matches("http://").trim_end_matches('/'))?,
        body.to_string(),
    );
    write!(
        link,
        "POST {route} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n",
        body.len()
    )?;
    let (mut go_on, mut answer) = ([0; 25], String::new());
    link.read_exact(&mut go_on)?;
    assert_eq!(&go_on, b"HTTP/1.1 100 Continue\r\n\r\n");
    meanwhile()?;
    link.write_all(body.as_bytes())?;
    link.read_to_string(&mut answer)?;
    Ok(answer[9..12].into())
}

#[test]
fn a_request_that_is_overtaken_by_a_revocation_or_a_handover_does_nothing() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let (server, snapshot) = (&site.server, site.back_up()?);
    site.shell(ANN, "echo only copy >home/ann/new")?;
    let before = site.state_of("ann")?;
    let restore =
        json!({ "request_id": "1", "snapshot": snapshot, "paths": [site.home("ann")], "mode": "replace" });
    let token = || server.token(json!({ "person": "former", "account": "ann" }));
    let hand_over = |since| site.register("ann", ANN, since)?.json().map(drop);

    assert_eq!(
        post_late(server, &token()?, "/v1/restores", restore.clone(), || revoke(server, "former"))?,
        "401"
    );
    assert_eq!(
        post_late(server, &token()?, "/v1/restores", restore.clone(), || hand_over("2021-01-01T00:00:00Z"))?,
        "403"
    );
    let (panel, visit) = (
        server.staff_token(&["panel", "--panel"])?,
        json!({ "request_id": "2", "person": "x", "account": "ann" }),
    );
    assert_eq!(post_late(server, &panel, "/v1/tokens", visit, || revoke(server, "panel"))?, "401");

    // Now the request has passed every earlier check.
    let hooks = site.cluster.hooks();
    hooks.arm("serve.recorded")?;
    let answer = std::thread::scope(|threads| {
        let waiting = threads.spawn(|| server.send(As::User(ANN), "POST", "/v1/restores", restore));
        hooks.reached("serve.recorded")?;
        hand_over("2022-01-01T00:00:00Z")?;
        hooks.release("serve.recorded")?;
        waiting.join().expect("it doesn't panic")
    })?;
    assert_eq!(answer.refusal(), "403 denied");
    assert_eq!(fs::read_dir(site.folder.path().join("state/tasks"))?.count(), 0);
    assert_eq!(site.state_of("ann")?, before);
    Ok(())
}

#[test]
fn a_queued_task_does_not_begin_once_its_token_is_revoked() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let (server, snapshot, hooks) = (&site.server, site.back_up()?, site.cluster.hooks());
    site.shell(ANN, "echo only copy >home/ann/new")?;
    let (before, token) =
        (site.state_of("ann")?, server.token(json!({ "person": "thief", "account": "ann" }))?);
    let restore =
        json!({ "request_id": "1", "snapshot": snapshot, "paths": [site.home("ann")], "mode": "replace" });
    hooks.arm("serve.turn")?;
    let task = server.send(As::Token(&token), "POST", "/v1/restores", restore)?.json()?;
    hooks.reached("serve.turn")?;
    revoke(server, "thief")?;
    hooks.release("serve.turn")?;
    let task = server.ended(&task)?;
    assert!(task["state"] == "failed" && task.to_string().contains("did not begin"), "{task}");
    assert_eq!(site.state_of("ann")?, before);
    Ok(())
}

#[test]
fn only_the_visit_that_began_a_queued_task_is_told_that_signing_out_cancels_it() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let (server, snapshot, hooks) = (&site.server, site.back_up()?, site.cluster.hooks());
    let visit = |person| server.token(json!({ "person": person, "account": "ann" }));
    let (first, later) = (visit("ann")?, visit("designer")?);
    let restore =
        json!({ "request_id": "1", "snapshot": snapshot, "paths": [site.home("ann")], "mode": "merge" });
    hooks.arm("serve.turn")?;
    let task = server.send(As::Token(&first), "POST", "/v1/restores", restore)?.json()?;
    hooks.reached("serve.turn")?;
    let route = format!("/tasks/{}", task["id"].as_str().unwrap_or_default());
    for (token, is_told) in [(&first, true), (&later, false)] {
        let page = server.page_for(token, &route)?;
        assert!(page.contains("the work goes on") && page.contains("if you sign out") == is_told, "{page}");
    }
    hooks.release("serve.turn")?;
    server.ended(&task).map(drop)
}

#[test]
fn a_queued_task_begins_though_its_token_has_expired() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let (server, snapshot, hooks) = (&site.server, site.back_up()?, site.cluster.hooks());
    let token = server.token(json!({ "person": "ann", "account": "ann" }))?;
    let restore =
        json!({ "request_id": "1", "snapshot": snapshot, "paths": [site.home("ann")], "mode": "merge" });
    hooks.arm("serve.turn")?;
    let task = server.send(As::Token(&token), "POST", "/v1/restores", restore)?.json()?;
    hooks.reached("serve.turn")?;
    site.shell(0, r#"for it in state/tokens/*; do new=$(sed -E 's/("expires": ?")[0-9]{4}/\12001/' $it); echo "$new" >$it; done"#)?;
    assert_eq!(server.get(As::Token(&token), "/v1/tasks")?.refusal(), "401 bad_token");
    hooks.release("serve.turn")?;
    assert_eq!(server.ended(&task)?["state"], "done");
    Ok(())
}

#[test]
fn a_download_that_is_refused_late_is_recorded_as_refused() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "ln -s www home/ann/shortcut")?;
    let route = format!("/v1/snapshots/{}/download?path={}", site.back_up()?, site.home("ann/shortcut"));
    assert_eq!(site.server.get(As::User(ANN), &route)?.refusal(), "400 invalid");
    let line = cairn_lab::harness::wait_for("the event", || {
        let record = site.cluster.admin().run(&["audit"])?.ok()?.stdout;
        Ok(record.lines().find(|line| line.contains("shortcut")).map(String::from))
    })?;
    assert!(line.contains("refused download"), "{line}");
    Ok(())
}

#[test]
fn a_search_shows_no_name_below_a_folder_that_cannot_be_listed() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(
        0,
        "cd home/ann; mkdir -p {open,shut}/secret; touch {open,shut}/secret/notes.txt; chmod 711 shut",
    )?;
    site.back_up()?;
    let matches = site.server.get(As::User(ANN), "/v1/search?name=notes")?.json()?;
    assert_eq!(each(&matches["found"], "path"), [site.home("ann/open/secret/notes.txt")]);
    Ok(())
}
