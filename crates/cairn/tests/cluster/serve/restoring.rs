//! Restores, their undo points, and the faults that may end them.

use cairn_lab::harness::signal;
use rustix::process::Signal;

use super::*;

#[test]
fn each_mode_does_what_it_says_and_is_undone_exactly() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, r"cd home/ann/www; mkdir -p deep/er locked was_folder; touch deep/er/{-x,$'a\n\\101\xff'} was_folder/a was_file locked/a; chmod 555 locked")?;
    site.back_up()?;
    let saved = site.state_of("ann/www")?;
    let script = r"cd home/ann/www; chmod 755 locked; rm -r deep was_* locked/a; chmod 555 locked; chmod 700 photos
        echo defaced >index.html; setfattr -n user.note -v 1 index.html; mkdir -p was_file/in new/sub; ln -s ../mail was_folder
        echo 1 >was_file/in/b; echo 2 >new/sub/$'-\\n\xfe'; truncate -s 64M new/sparse; mkfifo new/pipe";
    site.shell(ANN, script)?;
    let (spoilt, mail) = (site.state_of("ann")?, site.state_of("ann/mail")?);

    for (mode, index, has_new) in
        [("missing", "defaced\n", true), ("merge", "welcome\n", true), ("replace", "welcome\n", false)]
    {
        let task = site.restore(mode, mode, "ann/www")?;
        assert_eq!(fs::read_to_string(site.home("ann/www/index.html"))?, index, "{task}");
        assert_eq!(
            (fs::exists(site.home("ann/www/new"))?, fs::exists(site.home("ann/www/deep/er/-x"))?),
            (has_new, true),
            "{task}"
        );
        assert_eq!(site.state_of("ann/mail")?, mail);
        if mode == "replace" {
            assert_eq!(
                (word(&task["state"]), site.state_of("ann/www")?),
                ("done".into(), saved.clone()),
                "{task}"
            );
        }
        let (restored, undo) = (site.state_of("ann")?, site.undo(&task)?);
        assert_eq!(
            (word(&undo["state"]), site.state_of("ann")?),
            ("done".into(), spoilt.clone()),
            "{mode}: {undo}"
        );
        let redo = site.undo(&undo)?;
        assert_eq!(site.state_of("ann")?, restored, "{mode}: {redo}");
        site.undo(&redo)?;
    }
    let tasks = site.server.get(As::User(ANN), "/v1/tasks")?.json()?;
    for task in tasks.as_array().context("no list")? {
        assert_eq!(task["can_undo"], task["undone_by"].is_null(), "{task}");
    }
    assert_eq!(each(&site.web.json(&["snapshots"])?, "id").len(), 1);

    let (before, task) = (site.state_of("ann/www")?, site.restore("copy", "beside", "ann/www")?);
    assert_eq!(
        (site.state_of("ann/restored-*/ann/www")?, site.state_of("ann/www")?),
        (saved, before),
        "{task}"
    );
    Ok(())
}

#[test]
fn a_restore_has_only_the_customers_rights() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "cd home/ann; rm -r www; ln -s ../bob www")?;
    site.shell(0, "cd home/ann; rm mail/1; chown root:root mail; chmod 775 mail")?;
    let bobs = site.state_of("bob")?;
    for path in ["ann/www/index.html", "ann/mail/1"] {
        let request = json!({ "request_id": path, "snapshot": "latest", "paths": [site.home(path)], "mode": "replace", "without_undo": true });
        let task = site
            .server
            .ended(&site.server.send(ROOT, "POST", "/v1/restores?account=ann", request)?.json()?)?;
        assert_eq!(
            (site.state_of("bob")?, site.state_of("ann/mail")?),
            (bobs.clone(), String::new()),
            "{task}"
        );
        assert!(task["state"] != "done" || fs::exists(site.home(path))?, "{task}");
    }
    Ok(())
}

#[test]
fn nothing_is_overwritten_that_the_undo_point_could_not_hold() -> Result<()> {
    let Some(site) = Site::start(&["--max-undo", "1MiB"])? else { return Ok(()) };
    site.shell(ANN, "head -c 2M /dev/urandom >home/ann/www/unchanged")?;
    site.back_up()?;
    site.shell(ANN, "echo small >home/ann/www/index.html")?;
    assert_eq!(site.restore("1", "merge", "ann")?["can_undo"], true);
    site.shell(ANN, "head -c 2M /dev/urandom >home/ann/www/index.html")?;
    let (before, task) = (site.state_of("ann")?, site.restore("2", "merge", "ann")?);
    assert_eq!(
        json!([task["error"]["code"], task["can_undo"], task["has_written"]]),
        json!(["too_large", false, false])
    );
    assert_eq!((site.state_of("ann")?, site.shell(0, "ls state/undo | wc -l")?), (before, "2\n".into()));

    site.shell(ANN, "cd home/ann; mv mail moved; ln -s moved mail; echo newer >moved/1")?;
    assert_eq!(site.restore("3", "merge", "ann/mail/1")?["error"]["code"], "invalid");
    assert_eq!(fs::read_to_string(site.home("ann/moved/1"))?, "newer\n");
    Ok(())
}

#[test]
fn a_restore_of_missing_files_finishes_what_a_killed_one_made_unless_the_customer_has_changed_it()
-> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(0, "cd home/ann; chgrp -R 33 www; chmod 2750 www; chmod 640 www/index.html")?;
    site.back_up()?;
    // The file's change time must be after the task's end, and its clock moves in ticks.
    let close = "now=$(date +%s%3N); until chmod 600 index.html; [ $(stat -c %.3Z index.html | tr -d .) -gt $now ]; do :; done";
    for (change, state, expected) in
        [(":", "done", "2750 33\n640 33\n"), (close, "incomplete", &format!("2750 33\n600 {ANN}\n"))]
    {
        site.shell(ANN, "rm -r home/ann/www")?;
        site.hold_next_restore()?;
        let killed = site.ask_restore(&format!("before {state}"), "missing", "ann/www")?.json()?;
        signal(site.cluster.hooks().reached(MIDWAY)?, Signal::KILL);
        assert_eq!(site.server.ended(&killed)?["state"], "failed");
        site.cluster.hooks().release(MIDWAY)?;
        site.shell(ANN, &format!("cd home/ann/www; {change}"))?;
        let task = site.restore(state, "missing", "ann/www")?;
        let rights = site.shell(0, "stat -c '%a %g' home/ann/www{,/index.html}")?;
        assert_eq!([word(&task["state"]), rights], [state, expected], "{task}");
    }
    Ok(())
}

#[test]
fn a_restore_that_is_broken_off_says_so_can_be_undone_and_is_not_run_twice() -> Result<()> {
    let Some(mut site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "head -c 1M /dev/urandom >home/ann/www/large")?;
    site.back_up()?;
    site.shell(ANN, "cd home/ann/www; echo changed >large; echo new >new")?;
    let before = site.state_of("ann")?;
    for (fault, state) in [("cancel", "cancelled"), ("worker", "failed"), ("server", "failed")] {
        let hooks = site.cluster.hooks();
        site.hold_next_restore()?;
        let (task, worker) = (site.ask_restore(fault, "replace", "ann/www")?.json()?, hooks.reached(MIDWAY)?);
        assert!(!fs::exists(site.home("ann/www/new"))?);
        assert!(
            site.shell(ANN, &format!("cat /proc/{worker}/maps")).is_err(),
            "the customer can read the host's key"
        );
        assert_eq!(site.ask_restore(fault, "replace", "ann/www")?.json()?["id"], task["id"]);
        assert_eq!(site.ask_restore(fault, "merge", "ann/www")?.refusal(), "400 invalid");
        assert_eq!(site.ask_restore("other", "merge", "ann/mail")?.refusal(), "429 busy");
        match fault {
            "cancel" => drop(site.server.send(
                As::User(ANN),
                "POST",
                &format!("/v1/tasks/{}/cancel", word(&task["id"])),
                Value::Null,
            )?),
            "worker" => signal(worker, Signal::KILL),
            _ => {
                site.server.process.0.kill().and_then(|()| site.server.process.0.wait())?;
                wait_for("the worker's end", || Ok(fs::read_link(format!("/proc/{worker}/exe")).err()))?;
                site.server = Server::start(&site.web, site.folder.path().into(), &[])?;
            }
        }
        let ended = site.server.ended(&task)?;
        hooks.release(MIDWAY)?;
        assert_eq!(json!([ended["state"], ended["has_written"]]), json!([state, true]), "{ended}");
        assert_eq!(site.undo(&ended)?["state"], "done");
        assert_eq!(site.ask_restore(fault, "replace", "ann/www")?.json()?["state"], state);
        assert_eq!(site.state_of("ann")?, before, "{fault}");
    }
    Ok(())
}

#[test]
fn a_restore_is_done_only_if_all_that_was_asked_for_is_so() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let back_up = |path: &str, options: &[&str]| {
        site.web.start_backup(site.home(path).as_ref(), options)?.wait()?.snapshot()
    };
    let problems_from = |snapshot: &str| -> Result<String> {
        let task = site.run(As::User(ANN), "ann", json!({ "snapshot": snapshot, "mode": "replace" }))?;
        ensure!(task["state"] == "incomplete", "{task}");
        Ok(task["problems"].to_string())
    };
    let without_temporary = back_up("", &["--exclude", "*.tmp"])?;
    site.shell(ANN, "touch home/ann/www/evil.tmp")?;
    assert!(problems_from(&without_temporary)?.contains("evil.tmp: it isn't in the backup"));

    let only_mail = back_up("ann/mail", &[])?;
    assert_eq!(site.server.get(As::User(ANN), "/v1/points")?.json()?[0]["incomplete"], true);
    assert!(problems_from(&only_mail)?.contains("has only a part of it"));

    site.shell(0, "cd home/ann; mkdir -m 700 staff; head -c 9K /dev/zero | tee large >staff/warrant")?;
    let problems = problems_from(&back_up("", &["--exclude-larger-than", "8KiB"])?)?;
    assert!(
        problems.contains("large: the backup left it out") && !problems.contains("warrant"),
        "{problems}"
    );
    Ok(())
}

#[test]
fn a_token_for_a_folder_changes_nothing_outside_it_and_opens_nothing() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "chmod 700 home/ann/www")?;
    site.back_up()?;
    let token = site
        .server
        .token(json!({ "person": "designer", "account": "ann", "folder": site.home("ann/www") }))?;
    let run = |mode| {
        site.run(As::Token(&token), "ann/www/photos/cat.jpg", json!({ "mode": mode, "without_undo": true }))
    };
    let mail = site.state_of("ann/mail")?;
    for (mode, mishap) in
        [("replace", "rm -r www/photos; ln -s ../mail www/photos"), ("beside", "rm -r www; ln -s mail www")]
    {
        site.shell(ANN, &format!("cd home/ann; {mishap}"))?;
        assert_eq!([word(&run(mode)?["state"]), site.state_of("ann/mail")?], ["failed", &mail]);
    }
    site.shell(ANN, "rm home/ann/www")?;
    site.hold_at(SAVED)?;
    let task = site.ask_restore("late link", "missing", "ann/www/index.html")?.json()?;
    site.cluster.hooks().reached(SAVED)?;
    site.shell(ANN, "ln -s mail home/ann/www")?;
    site.cluster.hooks().release(SAVED)?;
    assert_eq!(
        [word(&site.server.ended(&task)?["state"]), site.state_of("ann/mail")?],
        ["incomplete", &mail]
    );
    site.shell(ANN, "rm home/ann/www")?;
    assert_eq!(
        [word(&run("beside")?["state"]), site.shell(0, "stat -c %a home/ann/www")?],
        ["done", "700\n"]
    );
    Ok(())
}

#[test]
fn a_copy_goes_where_the_customer_can_write() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(0, "chown 0:0 home/ann; chmod 755 home/ann")?;
    site.back_up()?;
    let task = site.restore("1", "beside", "ann/www/photos")?;
    assert_eq!(fs::read_to_string(word(&task["target"]) + "/www/photos/cat.jpg")?, "cat\n", "{task}");
    Ok(())
}

#[test]
fn nothing_is_deleted_from_a_folder_that_a_refused_one_was_merged_into() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let home = site.home("ann");
    site.web.run(&["backup", &site.home("ann/mail"), &site.home("ann/www")])?.ok()?;
    site.shell(0, "chown 0:0 home/ann; cd home/ann; mv mail/1 www; rmdir mail; ln -s www mail")?;
    let said = site.web.run(&["restore", "latest", &home, "--strip-prefix", &home, "--delete"])?.stderr;
    assert!(said.contains("the same as") && fs::exists(site.home("ann/www/1"))?, "{said}");
    Ok(())
}

#[test]
fn without_most_of_the_nodes_each_answer_that_rests_on_the_list_of_snapshots_says_so() -> Result<()> {
    let Some(site) = Site::start_on(ClusterSpec::nodes(2), &[])? else { return Ok(()) };
    let (id, ann) = (site.back_up()?, As::User(ANN));
    site.cluster.kill(1 - site.cluster.leader()?)?;
    wait_for("the doubt", || Ok((site.web.run(&["snapshots"])?.code == Some(3)).then_some(())))?;
    assert_eq!(site.ask_restore("1", "merge", "ann")?.refusal(), "503 unavailable");
    for who in [ann, ROOT, ROOT] {
        let listing = site.read(who, "latest", "files", "ann")?.json()?;
        assert!(listing["warnings"].to_string().contains("newer snapshots"), "{listing}");
        assert_eq!(site.read(who, "latest", "download", "ann/mail/1")?.refusal(), "503 unavailable");
    }
    assert_eq!(site.server.get(ann, "/v1/points")?.json()?[0]["newer_may_exist"], true);
    assert!(site.server.get(ROOT, "/v1/snapshots")?.head.contains("newer-may-exist: true"));
    assert_eq!(site.server.get(ann, "/v1/search?name=cat")?.json()?["incomplete"], true);
    assert_eq!(site.run(ann, "ann", json!({ "mode": "merge", "snapshot": id }))?["state"], "done");
    Ok(())
}
