//! Tokens, TLS, the description, and choosing by date.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use super::*;

#[test]
fn every_described_route_needs_a_token_and_tls_works() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let server = Server::start(cluster.admin(), cluster.path("console"), &[])?;
    let description = server.get(As::Stranger, "/v1/openapi.json")?.json()?;
    let routes = description["paths"].as_object().context("no paths")?;
    assert!(
        routes.contains_key("/v1/snapshots") && routes["/v1/restores"]["post"]["requestBody"].is_object()
    );
    for (route, methods) in routes {
        for method in methods.as_object().context("no methods")?.keys() {
            for who in [As::Stranger, As::Token("wrong")] {
                let answer =
                    server.send(who, &method.to_uppercase(), &route.replace(['{', '}'], ""), Value::Null)?;
                assert_eq!(answer.refusal(), "401 bad_token", "{method} {route}");
            }
        }
    }
    for reference in description.to_string().split(r##""$ref":"#"##).skip(1) {
        let pointer = reference.split('"').next().unwrap_or_default();
        assert!(description.pointer(pointer).is_some(), "{pointer} is not described");
    }

    let (token, brief) = (server.staff_token(&["noc"])?, server.staff_token(&["noc", "--valid-for", "1ms"])?);
    let noc = As::Token(&token);
    assert_eq!(server.get(noc, "/v1/status")?.json()?["nodes"][0]["state"], "up");
    assert_eq!(server.get(As::Token(&brief), "/v1/status")?.refusal(), "401 bad_token");
    assert_eq!(server.get(noc, "/v1/jobs?hots=web1")?.refusal(), "400 invalid");
    assert_eq!(server.get(noc, "/v1/absent")?.refusal(), "404 not_found");
    assert_eq!(server.get(noc, "/v1/tokens")?.refusal(), "403 denied");
    fs::write(cluster.path("large"), " ".repeat(300_000))?;
    let mut curl = Command::new("curl");
    curl.args([
        "--oauth2-bearer",
        &token,
        "--json",
        &format!("@{}", text(&cluster.path("large"))),
        &format!("{}/v1/restores", server.url),
    ]);
    assert_eq!(Answer::of(&mut curl, "POST", &Value::Null)?.refusal(), "413 invalid");
    let panel = server.staff_token(&["panel", "--panel"])?;
    for listed in server.get(As::Token(&panel), "/v1/tokens")?.json()?.as_array().context("no list")? {
        if listed["person"] == "noc" {
            server.send(
                As::Token(&panel),
                "DELETE",
                &format!("/v1/tokens/{}", word(&listed["id"])),
                Value::Null,
            )?;
        }
    }
    assert_eq!(server.get(noc, "/v1/status")?.refusal(), "401 bad_token");
    drop(server);

    let (certificate, key) = (cluster.path("cert.pem"), cluster.path("key.pem"));
    let words = "req -x509 -newkey ed25519 -nodes -subj /CN=console -addext subjectAltName=IP:127.0.0.1";
    Process::run(Command::new("openssl").args(words.split(' ')).args([
        "-out",
        text(&certificate),
        "-keyout",
        text(&key),
    ]))?
    .ok()?;
    for file in [&certificate, &key] {
        fs::write(file, format!("\u{feff}{}", fs::read_to_string(file)?.replace('\n', "\r\n")))?;
    }
    let server = Server::start(
        cluster.admin(),
        cluster.path("console"),
        &["--tls-cert", text(&certificate), "--tls-key", text(&key)],
    )?;
    let mut curl = Command::new("curl");
    curl.args([
        "--cacert",
        text(&certificate),
        "--oauth2-bearer",
        &panel,
        &format!("{}/v1/whoami", server.url),
    ]);
    assert!(server.url.starts_with("https:"));
    assert_eq!(Answer::of(&mut curl, "GET", &Value::Null)?.json()?["role"], "panel");
    Ok(())
}

#[test]
fn the_commands_and_the_api_choose_a_snapshot_by_date() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (web, file) = (cluster.host("web1")?, cluster.path("data/file"));
    let (mut times, mut ids) = (vec![jiff::Timestamp::now().to_string()], Vec::new());
    for content in ["first", "second"] {
        cairn_lab::fleet::write(&file, content.as_bytes())?;
        ids.push(web.snapshot(&cluster.path("data"))?);
        times.push(jiff::Timestamp::now().to_string());
    }
    let server = Server::start(&web, cluster.path("console"), &[])?;
    let token = server.staff_token(&["support"])?;
    let dump = |snapshot, at| web.run(&["dump", snapshot, text(&file), "--at", at]);
    let download = |at| {
        server.get(As::Token(&token), &format!("/v1/snapshots/latest/download?path={}&at={at}", text(&file)))
    };
    for (at, content) in [(&times[1], "first"), (&times[2], "second")] {
        assert_eq!([dump("latest", at)?.ok()?.stdout, download(at)?.text()], [content; 2]);
    }
    assert!(dump("latest", &times[0])?.stderr.contains("or earlier"));
    assert_eq!(download(&times[0])?.refusal(), "404 no_such_snapshot");
    assert!(dump(&ids[1], &times[1])?.ok().is_err());
    assert_eq!(each(&web.json(&["diff", "latest", &ids[1], "--at", &times[1]])?, "change"), ["content"]);
    Ok(())
}

#[test]
fn a_repeated_request_makes_one_token_and_revives_none() -> Result<()> {
    let Some(mut site) = Site::start(&[])? else { return Ok(()) };
    let request = |account| json!({ "request_id": "visit-1", "person": "ann", "account": account });
    let token = site.server.token(request("ann"))?;
    site.server.process.0.kill().and_then(|()| site.server.process.0.wait())?;
    site.server = Server::start(&site.web, site.folder.path().into(), &[])?;
    assert_eq!(site.server.token(request("ann"))?, token);
    assert_eq!(site.server.send(ROOT, "POST", "/v1/tokens", request("bob"))?.refusal(), "400 invalid");
    let ids = each(&site.server.get(ROOT, "/v1/tokens")?.json()?, "id");
    assert_eq!(ids.len(), 1);
    site.shell(0, &format!("! grep -r {} state", token.trim_start_matches("cairn_")))?;

    site.server.send(ROOT, "DELETE", &format!("/v1/tokens/{}", ids[0]), Value::Null)?;
    assert_eq!(site.server.send(ROOT, "POST", "/v1/tokens", request("ann"))?.refusal(), "400 invalid");
    assert_eq!(site.server.get(As::Token(&token), "/v1/points")?.refusal(), "401 bad_token");
    Ok(())
}

#[test]
fn a_server_takes_up_its_hosts_rotated_credential_and_no_other_hosts() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (web, other, data, rotated) =
        (cluster.host("web1")?, cluster.host("web2")?, cluster.path("data"), cluster.path("new.toml"));
    fs::create_dir(&data)?;
    fs::write(data.join("page"), "text")?;
    web.snapshot(&data)?;
    let server = Server::start(&web, cluster.path("console"), &[])?;
    let token = server.staff_token(&["noc"])?;
    let list = || server.get(As::Token(&token), "/v1/snapshots");
    list()?.json()?;

    cluster.admin().run(&["host", "rotate", "web1", "--out", text(&rotated)])?.ok()?;
    fs::copy(&other.config, &web.config)?;
    assert_eq!([list()?.refusal(), list()?.refusal()], ["403 revoked"; 2]);
    fs::copy(&rotated, &web.config)?;
    let newest = web.snapshot(&data)?;
    wait_for("the new credential", || Ok(list()?.json().ok()))?;
    server.get(As::Token(&token), &format!("/v1/snapshots/{newest}/files"))?.json().map(drop)
}

#[test]
fn a_server_copes_with_foreign_cookies_old_proxies_and_a_recovery() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let web = cluster.host("web1")?;
    fs::create_dir(cluster.path("data"))?;
    fs::write(cluster.path("data/large"), vec![1; 48 << 20])?;
    web.snapshot(&cluster.path("data"))?;
    let server = Server::start(&web, cluster.path("console"), &[])?;
    let token = server.staff_token(&["noc"])?;
    let ask = |route: &str| -> Result<_> {
        let (mut line, mut status) = (TcpStream::connect(server.url.trim_start_matches("http://"))?, [0; 12]);
        line.write_all(
            format!("GET {route} HTTP/1.0\r\nCookie: user=Zoë; cairn_token={token}\r\n\r\n").as_bytes(),
        )?;
        line.read_exact(&mut status)?;
        ensure!(status.ends_with(b"200"), "{}", status.escape_ascii());
        Ok(line)
    };
    ask("/snapshots/latest/files")?.read_to_end(&mut Vec::new())?;

    cluster.admin().run(&["recover", "--anew", "--yes"])?;
    wait_for("the new ledger", || Ok(server.get(As::Token(&token), "/v1/snapshots")?.json().ok()))?;

    let mut archive = ask("/snapshots/latest/download")?;
    drop(server);
    assert!(archive.read_to_end(&mut Vec::new()).is_err(), "a part passes for the whole");
    Ok(())
}
