//! Who may see what.

use super::*;

#[test]
fn a_customer_reaches_only_their_own_folder() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let (server, bobs_file) = (&site.server, site.home("bob/orders.csv"));
    let token = server.token(json!({ "person": "ann@example.org", "account": "ann" }))?;
    site.shell(ANN, "ln -s ../bob home/ann/neighbour")?;
    let id = site.back_up()?;
    let request = json!({ "request_id": "1", "snapshot": id, "paths": [bobs_file], "mode": "merge" });
    let bobs_task = word(&server.send(As::User(BOB), "POST", "/v1/restores", request.clone())?.json()?["id"]);

    for ann in [As::User(ANN), As::Token(&token)] {
        assert_eq!(each(&server.get(ann, "/v1/points")?.json()?, "id"), [&*id]);
        assert_eq!(site.read(ann, &id, "download", "ann/www/index.html")?.text(), "welcome\n");
        for what in ["files", "download"] {
            for (path, refusal) in [
                ("bob/orders.csv", "403 denied"),
                ("bob/absent", "403 denied"),
                ("", "403 denied"),
                ("bob&account=bob", "403 denied"),
                ("ann/../bob", "400 invalid"),
                ("ann/neighbour/orders.csv", "404 no_such_path"),
            ] {
                assert_eq!(site.read(ann, &id, what, path)?.refusal(), refusal, "{what} {path}");
            }
        }
        assert_eq!(server.get(ann, "/v1/search?name=orders")?.json()?["found"], json!([]));
        for route in [
            "snapshots",
            "status",
            "jobs",
            "window",
            "hosts",
            "hosts/web1/usage",
            "audit",
            "accounts",
            "tokens",
            "tasks?account=bob",
        ] {
            assert_eq!(server.get(ann, &format!("/v1/{route}"))?.refusal(), "403 denied", "{route}");
        }
        for (method, action) in [("GET", ""), ("POST", "/cancel"), ("POST", "/undo")] {
            let answer = server.send(
                ann,
                method,
                &format!("/v1/tasks/{bobs_task}{action}"),
                json!({ "request_id": "2" }),
            )?;
            assert_eq!(answer.refusal(), "404 no_such_task");
        }
        for (method, route, body) in [
            ("POST", "restores", request.clone()),
            ("POST", "tokens", json!({ "request_id": "1", "person": "me", "account": "ann" })),
            (
                "PUT",
                "accounts/ann",
                json!({ "uid": ANN, "gid": ANN, "folder": site.home("ann"), "since": LONG_AGO }),
            ),
            ("DELETE", "accounts/bob", Value::Null),
        ] {
            assert_eq!(
                server.send(ann, method, &format!("/v1/{route}"), body)?.refusal(),
                "403 denied",
                "{route}"
            );
        }
    }
    assert_eq!(server.get(As::User(BOB + 1), "/v1/points")?.refusal(), "403 denied");

    let narrow = server.token(
        json!({ "person": "designer", "account": "ann", "folder": site.home("ann/www"), "read_only": true }),
    )?;
    let designer = As::Token(&narrow);
    assert_eq!(site.read(designer, &id, "download", "ann/www/photos/cat.jpg")?.text(), "cat\n");
    assert_eq!(site.read(designer, &id, "download", "ann/mail/1")?.refusal(), "403 denied");
    let request =
        json!({ "request_id": "3", "snapshot": id, "paths": [site.home("ann/www")], "mode": "merge" });
    assert_eq!(server.send(designer, "POST", "/v1/restores", request)?.refusal(), "403 denied");

    let events = site.cluster.admin().json(&["audit", "--host", "web1"])?;
    let wanted = json!(["download", "for designer", id, site.home("ann/www/photos/cat.jpg")]);
    assert!(events.as_array().context("no list")?.iter().any(|event| event["details"] == wanted), "{events}");
    Ok(())
}

#[test]
fn a_new_owner_opens_nothing_of_the_former_ones() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let (server, ann, old) = (&site.server, As::User(ANN), site.back_up()?);
    let old_token = server.token(json!({ "person": "first owner", "account": "ann" }))?;
    site.shell(ANN, "echo private >home/ann/www/index.html")?;
    assert_eq!(site.restore("1", "merge", "ann/www")?["can_undo"], true);

    // The panel has yet to tell of the new owner, who has the same name, id and home.
    site.shell(0, &format!("mv home/ann gone; install -d -o {ANN} -g {ANN} home/ann"))?;
    assert_eq!(site.read(ann, &old, "files", "ann")?.refusal(), "403 denied");
    let undated = json!({ "uid": ANN, "gid": ANN, "folder": site.home("ann") });
    assert_eq!(server.send(ROOT, "PUT", "/v1/accounts/ann", undated)?.refusal(), "422 invalid");
    for id in [0, BOB, u32::MAX] {
        assert_eq!(site.register("ann", id, LONG_AGO)?.refusal(), "400 invalid");
    }

    site.register("ann", ANN, &jiff::Timestamp::now().to_string())?.json()?;
    site.shell(ANN, "cd home/ann; touch a b c")?;
    let new = site.back_up()?;
    assert_eq!(each(&server.get(ann, "/v1/points")?.json()?, "id"), [new]);
    assert_eq!(site.read(ann, &old, "download", "ann/mail/1")?.refusal(), "404 no_such_snapshot");
    assert_eq!(site.read(ann, "latest", "download", "ann/mail/1")?.refusal(), "404 no_such_path");
    assert_eq!(server.get(ann, "/v1/search?name=cat")?.json()?["found"], json!([]));
    assert_eq!(server.get(ann, "/v1/tasks")?.json()?, json!([]));
    assert_eq!(site.shell(0, "ls state/undo")?, "");
    assert_eq!(site.restore("1", "merge", "ann/www")?["error"]["code"], "no_such_path");
    assert_eq!(server.get(As::Token(&old_token), "/v1/points")?.refusal(), "401 bad_token");
    Ok(())
}

#[test]
fn what_a_customer_could_not_read_in_their_home_stays_closed() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let script = format!(
        "cd home/ann/www; ln ../../bob/orders.csv 'linked [1] *'; mkdir -m 700 keys; echo secret >keys/tls.key
         echo secret >barred; setfacl -m u:{ANN}:- barred; echo lent >lent; chmod 600 lent; setfacl -m u:{ANN}:r lent"
    );
    site.shell(0, &script)?;
    let (ann, id) = (As::User(ANN), site.back_up()?);
    for path in ["linked%20[1]%20*", "keys", "keys/tls.key", "keys/absent", "barred", ""] {
        assert_eq!(
            site.read(ann, &id, "download", &format!("ann/www/{path}"))?.refusal(),
            "403 denied",
            "{path}"
        );
    }
    assert_eq!(site.read(ann, &id, "download", "ann/www/lent")?.text(), "lent\n");
    assert_eq!(site.server.get(ann, "/v1/search?name=tls")?.json()?["found"], json!([]));

    let task = site.restore("1", "beside", "ann/www")?;
    assert_eq!(task["state"], "incomplete", "{task}");
    assert_eq!(
        site.shell(0, &format!("ls {}/ann/www", word(&task["target"])))?,
        "index.html\nlent\nphotos\n"
    );
    let before = site.state_of("ann/www")?;
    site.restore("2", "replace", "ann/www")?;
    assert_eq!(site.state_of("ann/www")?, before);
    Ok(())
}

#[test]
fn odd_names_can_be_listed_found_and_downloaded_and_stay_text() -> Result<()> {
    let Some(site) = Site::start(&["--max-archive", "1MiB"])? else { return Ok(()) };
    let script = r#"cd home/ann; head -c 5M /dev/urandom >mail/large; cd www/photos; for name in $'caf\xe9' $'two\r\nlines' '<b>"{a,b}*.html'; do echo '<p>' >"$name"; done"#;
    site.shell(ANN, script)?;
    let (server, ann, id) = (&site.server, As::User(ANN), site.back_up()?);
    let encoded = |path: &str| String::from_iter(path.bytes().map(|byte| format!("%{byte:02x}")));
    let first = site.read(ann, &id, "files", "ann/www/photos&limit=3")?.json()?;
    let second = site
        .read(ann, &id, "files", &format!("ann/www/photos&after={}", encoded(&word(&first["next"]))))?
        .json()?;
    let paths = [each(&first["files"], "path"), each(&second["files"], "path")].concat();
    assert_eq!((paths.len(), &second["next"]), (4, &Value::Null));
    for path in paths.iter().filter(|path| !path.ends_with("cat.jpg")) {
        let answer = server.get(ann, &format!("/v1/snapshots/{id}/download?path={}", encoded(path)))?;
        assert_eq!(answer.text(), "<p>\n");
        for header in
            ["content-type: application/octet-stream", "disposition: attachment", "nosniff", "sandbox"]
        {
            assert!(answer.head.contains(header), "{}", answer.head);
        }
    }
    assert_eq!(
        each(&server.get(ann, &format!("/v1/search?name={}", encoded("{a,b}*")))?.json()?["found"], "path"),
        paths[..1]
    );

    assert!(
        site.read(ann, &id, "download", "ann/mail/large")?.body == fs::read(site.home("ann/mail/large"))?
    );
    assert_eq!(site.read(ann, &id, "download", "ann/mail")?.refusal(), "400 too_large");
    fs::write(site.folder.path().join("www.tar"), site.read(ann, &id, "download", "ann/www")?.body)?;
    site.shell(0, "mkdir out; tar -C out -xf www.tar; diff -r home/ann/www out/www")?;
    Ok(())
}

#[test]
fn a_customer_opens_nothing_that_another_machine_saved() -> Result<()> {
    let Some(site) = Site::start(&["--machine", "named"])? else { return Ok(()) };
    let back_up_as =
        |machine| site.web.start_backup(site.home("").as_ref(), &["--machine", machine])?.wait()?.snapshot();
    let (_, own, named) = (back_up_as("retired-clone")?, site.back_up()?, back_up_as("named")?);
    site.shell(ANN, "touch home/ann/strangers")?;
    let (ann, other) = (As::User(ANN), back_up_as("other")?);
    assert_eq!(each(&site.server.get(ann, "/v1/points")?.json()?, "id"), [named, own]);
    assert_eq!(site.read(ann, &other, "download", "ann/strangers")?.refusal(), "404 no_such_snapshot");
    assert_eq!(site.read(ann, "latest", "download", "ann/strangers")?.refusal(), "404 no_such_path");
    assert_eq!(site.server.get(ann, "/v1/search?name=strangers")?.json()?["found"], json!([]));
    Ok(())
}

#[test]
fn a_search_gives_the_newest_versions_and_only_those_with_keys_read_its_words() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let (admin, mut newest) = (site.cluster.admin(), String::new());
    for _ in 0..2 {
        site.shell(ANN, "cd home/ann; echo line | tee -a payroll{1..150}")?;
        newest = site.back_up()?;
    }
    let appoint = |role: &str, options: &[&str]| -> Result<Client> {
        let file = site.cluster.path(role);
        admin
            .run(&[&["operator", "add", role, "--role", role, "--out", text(&file)], options].concat())?
            .ok()?;
        Ok(Client::new(env!("CARGO_BIN_EXE_cairn").as_ref(), &file, &site.cluster.path("")))
    };
    let console = Server::start(&appoint("support", &["--group", "0"])?, site.cluster.path("console"), &[])?;
    let found = console.get(ROOT, "/v1/search?name=payroll&host=web1")?.json()?;
    assert_eq!(each(&found["found"], "snapshot").iter().filter(|id| **id == newest).count(), 150);

    let reads = |client: &Client| {
        Ok::<_, anyhow::Error>(client.run(&["audit", "--host", "web1"])?.ok()?.stdout.contains("payroll"))
    };
    assert_eq!([reads(admin)?, reads(&appoint("monitor", &["--read-reasons"])?)?], [true, false]);
    Ok(())
}

#[test]
fn a_job_that_began_before_a_home_changed_hands_stays_closed() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let (jobs, moment) = (site.cluster.path("jobs.toml"), site.cluster.path("moment"));
    let before = format!("date -u +%FT%T.%3NZ >{}", text(&moment));
    fs::write(
        &jobs,
        format!("[[job]]\nname = 'homes'\npaths = ['{}']\nbefore = ['sleep 0.01; {before}']", site.home("")),
    )?;
    site.web.run(&["run", "--jobs", text(&jobs), "--state-dir", text(&site.cluster.path("jobs"))])?.ok()?;
    for (since, count) in [(LONG_AGO, 1), (fs::read_to_string(moment)?.trim(), 0)] {
        site.register("ann", ANN, since)?.json()?;
        assert_eq!(each(&site.server.get(As::User(ANN), "/v1/points")?.json()?, "id").len(), count);
    }
    Ok(())
}

#[test]
fn a_home_that_is_cloned_anew_from_the_same_skeleton_closes_its_account() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    if site.shell(0, "truncate -s 200M image; mkfs.btrfs -q image; mount -o loop image home").is_err() {
        eprintln!("skipped: it takes loop devices and Btrfs");
        return Ok(());
    }
    let run = || -> Result<_> {
        let clone = "btrfs subvolume snapshot home/skeleton home/ann";
        site.shell(0, &format!("btrfs subvolume create home/skeleton; {clone}"))?;
        site.register("ann", ANN, LONG_AGO)?.json()?;
        let before = site.server.get(As::User(ANN), "/v1/points")?.status;
        site.shell(0, &format!("btrfs subvolume delete home/ann; {clone}"))?;
        Ok([before, site.server.get(As::User(ANN), "/v1/points")?.status])
    };
    let statuses = run();
    site.shell(0, "umount --lazy home")?;
    assert_eq!(statuses?, [200, 403]);
    Ok(())
}
