//! Whatever a restore takes away, its undo gives back.

use super::*;

#[test]
fn what_is_written_after_the_undo_point_stays() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "mkdir home/ann/cache")?;
    site.back_up()?;
    site.shell(
        ANN,
        "cd home/ann; rmdir cache; echo defaced >www/index.html; mkdir new; touch new/{old,log}",
    )?;
    site.hold_at(SAVED)?;
    let task = site.ask_restore("1", "replace", "ann")?.json()?;
    site.cluster.hooks().reached(SAVED)?;
    let late = "mail/1 mail/2 www/index.html new/log new/newer cache";
    site.shell(ANN, &format!("cd home/ann; echo late | tee {late}"))?;
    site.cluster.hooks().release(SAVED)?;
    let task = site.server.ended(&task)?;
    assert_eq!(site.shell(ANN, &format!("cd home/ann; cat {late}"))?, "late\n".repeat(6));
    assert_eq!(json!([task["state"], task["problem_count"]]), json!(["incomplete", 6]), "{task}");
    assert!(!fs::exists(site.home("ann/new/old"))?);
    Ok(())
}

#[test]
fn an_undo_gives_back_read_only_files_and_leaves_no_xattr_or_draft() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "setfattr -n user.old -v 1 home/ann/www")?;
    site.back_up()?;
    let script = "cd home/ann/www; setfattr -x user.old .; rm -r photos; mkdir kept; echo thesis >kept/file
        ln -s file kept/link; setfattr -n user.note -v 1 kept kept/file; setfacl -m u:33:r kept/file; chmod a-w kept/file kept";
    site.shell(ANN, script)?;
    let (before, task) = (site.state_of("ann")?, site.restore("1", "replace", "ann")?);
    // As a killed restore leaves it. No process has so high an id.
    site.shell(ANN, "touch home/ann/www/photos/.cairn-draft-99999999-0123456789abcdef")?;
    let undo = site.undo(&task)?;
    assert_eq!((word(&undo["state"]), site.state_of("ann")?), ("done".into(), before), "{undo}");
    Ok(())
}

#[test]
fn a_restore_is_refused_if_its_undo_point_would_be_dropped_or_of_no_use() -> Result<()> {
    let Some(site) = Site::start(&["--undo-space", "1MiB"])? else { return Ok(()) };
    site.shell(ANN, "cd home/ann/mail; for n in {1..21}; do mkdir $(printf %0200d $n); cd $_; done")?;
    site.back_up()?;
    site.shell(BOB, "head -c 500K /dev/urandom >home/bob/orders.csv")?;
    site.shell(ANN, "head -c 600K /dev/urandom >home/ann/www/index.html; rm -r home/ann/mail/0*")?;
    let request =
        json!({ "request_id": "1", "snapshot": "latest", "paths": [site.home("bob")], "mode": "merge" });
    site.server.ended(&site.server.send(As::User(BOB), "POST", "/v1/restores", request)?.json()?)?;
    let before = site.state_of("ann")?;
    for path in ["ann/www", "ann/mail"] {
        let task = site.restore(path, "merge", path)?;
        assert_eq!(task["error"]["code"], "too_large", "{task}");
        assert_eq!(site.state_of("ann")?, before);
    }
    Ok(())
}

#[test]
fn the_web_servers_group_is_given_back_and_opens_nothing_else() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(0, "cd home/ann; chgrp -R 33 www; chmod -R o= www; chmod g+s www")?;
    site.back_up()?;
    let rights = || site.shell(0, "stat -c '%a %g' home/ann/www{,/index.html}");
    site.shell(ANN, "cd home/ann/www; echo defaced >index.html; touch new")?;
    let task = site.restore("1", "merge", "ann/www")?;
    assert_eq!([word(&task["state"]), rights()?], ["done", "2750 33\n640 33\n"], "{task}");
    assert_eq!([word(&site.undo(&task)?["state"]), rights()?], ["done", "2750 33\n640 33\n"]);

    site.shell(ANN, "cd home/ann/www; rm photos/cat.jpg; chmod 600 index.html")?;
    let task = site.restore("2", "missing", "ann/www")?;
    let photo = || site.shell(0, "stat -c '%a %g' home/ann/www/photos/cat.jpg");
    assert_eq!([word(&task["state"]), rights()?, photo()?], ["done", "2750 33\n600 33\n", "640 33\n"]);

    // So many that tar's complaints about their group would crowd out any other.
    site.shell(0, "cd home/ann; mkdir new; touch new/{1..1100}; chown -R --reference=www new; chmod -R 640 new; chmod 2750 new")?;
    site.shell(ANN, "rm -r home/ann/www")?;
    let task = site.restore("3", "replace", "ann")?;
    assert_eq!([word(&task["state"]), rights()?, photo()?], ["done", "2750 33\n640 33\n", "640 33\n"]);
    let (undo, new) = (site.undo(&task)?, site.shell(0, "stat -c '%a %g' home/ann/new{,/999}")?);
    assert_eq!([word(&undo["state"]), new], ["done", "2750 33\n640 33\n"], "{undo}");

    // No program runs under that group afterwards, and the restore can't write where only the group can.
    site.shell(
        0,
        &format!("cd home/ann; install -o {ANN} -g 33 -m 2755 /dev/null tool; install -d -g 33 -m 775 shut"),
    )?;
    site.shell(0, &format!("install -o {ANN} -g 33 -m 640 /dev/null home/ann/shut/file"))?;
    site.back_up()?;
    site.shell(0, "rm home/ann/{tool,shut/file}")?;
    assert_eq!(site.restore("4", "missing", "ann")?["state"], "incomplete");
    assert_eq!(site.shell(0, "ls home/ann/shut; stat -c '%a %g' home/ann/tool")?, "755 33\n");
    Ok(())
}

#[test]
fn folders_that_come_back_on_the_way_to_a_file_get_their_group_too() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(0, "cd home/ann; chgrp -R 33 www; chmod 2750 www; chmod 750 www/photos")?;
    site.back_up()?;
    let cases =
        [("rm -r www", "2750 33\n750 33\n"), ("rm -r www/photos; chmod 00700 www", "700 33\n750 33\n")];
    for (request, (mishap, expected)) in ["1", "2"].into_iter().zip(cases) {
        site.shell(ANN, &format!("cd home/ann; {mishap}"))?;
        let task = site.restore(request, "merge", "ann/www/photos/cat.jpg")?;
        let rights = site.shell(0, "stat -c '%a %g' home/ann/www{,/photos}")?;
        assert_eq!([word(&task["state"]), rights], ["done", expected], "{task}");
    }
    Ok(())
}

#[test]
fn an_undo_that_runs_out_of_space_fails_and_can_be_run_again() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(0, &format!("mount -t tmpfs -o size=3M,uid={ANN},gid={ANN} none home/ann/mail"))?;
    let run = || -> Result<_> {
        site.shell(ANN, "head -c 2M /dev/urandom >home/ann/mail/1")?;
        let (before, task) = (site.state_of("ann")?, site.restore("1", "merge", "ann/mail")?);
        site.shell(ANN, "head -c 2M /dev/urandom >home/ann/mail/filler")?;
        let first = site.undo(&task)?;
        ensure!(fs::read(site.home("ann/mail/1"))? == b"hi\n", "the file is cut short");
        site.shell(ANN, "rm home/ann/mail/filler")?;
        let route = format!("/v1/tasks/{}/undo", word(&task["id"]));
        let again = site.server.send(As::User(ANN), "POST", &route, json!({ "request_id": "again" }))?;
        Ok(json!([
            first["error"]["code"],
            site.server.ended(&again.json()?)?["state"],
            site.state_of("ann")? == before
        ]))
    };
    let outcome = run();
    site.shell(0, "umount --lazy home/ann/mail")?;
    assert_eq!(outcome?, json!(["full", "done", true]));
    Ok(())
}

#[test]
fn no_undo_point_makes_room_for_another() -> Result<()> {
    let Some(site) = Site::start(&["--undo-space", "1MiB"])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "head -c 560K /dev/urandom >home/ann/www/index.html")?;
    site.shell(BOB, "head -c 480K /dev/urandom >home/bob/orders.csv")?;
    let (before, first) = (site.state_of("ann/www")?, site.restore("first", "merge", "ann/www")?);
    for number in 0..5 {
        site.shell(ANN, "echo edited >home/ann/mail/1")?;
        assert_eq!(site.restore(&number.to_string(), "merge", "ann/mail/1")?["can_undo"], true);
    }
    assert_eq!(site.run(As::User(BOB), "bob", json!({ "mode": "merge" }))?["error"]["code"], "too_large");
    assert_eq!([word(&site.undo(&first)?["state"]), site.state_of("ann/www")?], ["done", &before]);
    assert_eq!(site.run(As::User(BOB), "bob", json!({ "mode": "merge" }))?["can_undo"], true);
    Ok(())
}

#[test]
fn an_undo_takes_back_only_what_the_restore_did() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(
        0,
        "cd home/ann/www; chgrp 33 photos; chmod 2770 photos; setfacl -m u:61500:rwx,d:u:61500:rwx photos",
    )?;
    site.back_up()?;
    site.shell(0, "cd home/ann/www; setfacl -b photos; setfacl -m u:61600:rwx photos")?;
    site.shell(
        ANN,
        "cd home/ann; echo live | tee www/index.html >www/photos/cat.jpg; ln www/photos/cat.jpg mail/cat",
    )?;
    let photos = || {
        site.shell(
            0,
            "cd home/ann/www; getfacl -n photos; stat -c '%i %h' photos/cat.jpg; cat photos/cat.jpg",
        )
    };
    let (before, task) = (photos()?, site.restore("1", "merge", "ann/www")?);
    site.shell(ANN, "cd home/ann; chmod 700 . www; echo later >www/index.html")?;
    let undo = site.undo(&task)?;
    assert_eq!(site.shell(0, "cd home/ann; stat -c %a . www; cat www/index.html")?, "700\n700\nlater\n");
    assert_eq!((photos()?, &undo["problem_count"]), (before, &json!(1)), "{undo}");

    site.shell(ANN, "cd home/ann; mv www/index.html later.html")?;
    assert_eq!(site.undo(&task)?["state"], "done");
    assert_eq!(fs::read_to_string(site.home("ann/www/index.html"))?, "live\n");
    assert!(site.undo(&task).is_err_and(|error| error.to_string().contains("undone already")));
    Ok(())
}

#[test]
fn a_damaged_undo_point_changes_nothing() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "head -c 64K /dev/urandom >home/ann/mail/1")?;
    let (task, restored) = (site.restore("1", "merge", "ann")?, site.state_of("ann")?);
    site.shell(0, "dd if=/dev/zero of=$(ls -S state/undo/* | head -1) bs=4K seek=8 count=1 conv=notrunc")?;
    assert_eq!([word(&site.undo(&task)?["error"]["code"]), site.state_of("ann")?], ["corrupt", &restored]);
    Ok(())
}

#[test]
fn a_restore_adds_nothing_that_its_undo_point_doesnt_list() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.hold_at(SAVED)?;
    let task = site.ask_restore("1", "missing", "ann")?.json()?;
    site.cluster.hooks().reached(SAVED)?;
    site.shell(ANN, "rm home/ann/mail/1")?;
    site.cluster.hooks().release(SAVED)?;
    assert_eq!(site.server.ended(&task)?["state"], "incomplete");
    assert!(!fs::exists(site.home("ann/mail/1"))?);
    Ok(())
}

#[test]
fn the_worker_itself_holds_its_users_lock() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.hold_at(SAVED)?;
    let task = site.ask_restore("1", "merge", "ann")?.json()?;
    let worker = site.cluster.hooks().reached(SAVED)?;
    let script =
        format!("flock --nonblock state/locks/{ANN} true || readlink /proc/{worker}/fd/* | grep -c locks/");
    assert_eq!(site.shell(0, &script)?, "1\n");
    site.cluster.hooks().release(SAVED)?;
    site.server.ended(&task).map(drop)
}

#[test]
fn an_undo_point_that_gnu_tar_wrote_is_put_back() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    let script = r"cd home/ann/www; echo live >index.html; ln index.html $'two\nlines\xff'; ln -s $(printf %0150d 1) link
        chmod 700 .; setfattr -n user.a -v 1 .; mkfifo pipe; truncate -s 1M sparse; echo end >>sparse; setfattr -n user.a -v 0x0a3d00 sparse; setfacl -m u:10:r sparse";
    site.shell(ANN, script)?;
    let state =
        || Ok::<_, anyhow::Error>(site.state_of("ann/www")? + &site.shell(0, "getfacl home/ann/www/sparse")?);
    let save = r#"cd home/ann; tar -cf ../../old.tar --format=posix --sparse --mode=u+w --numeric-owner --xattrs --acls ./www
        { printf 'cairn undo point 3\0'; { printf '%s\0' $PWD; find $PWD/www -print0; } | while read -rd '' path; do
        printf '%s%08x%08x%08x%s\0' $([ -d "$path" ] && echo d || echo f) $(stat -c '0%a %u %g' "$path") "${path#/}"
        done; printf '.\0'; } >../../old.paths"#;
    site.shell(0, &format!("export LC_ALL=C; {save}"))?;
    let (before, task) = (state()?, site.restore("1", "replace", "ann/www")?);
    site.shell(
        0,
        &format!(
            "rm state/undo/*; for end in tar paths; do mv old.$end state/undo/{}.$end; done",
            word(&task["id"])
        ),
    )?;
    let undo = site.undo(&task)?;
    assert_eq!([word(&undo["state"]), state()?], ["done", &before], "{undo}");
    assert_eq!(site.undo(&undo)?["state"], "done");
    Ok(())
}

#[test]
fn an_undo_copes_with_symlinks_and_closed_folders_and_keeps_later_hardening() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let script = "cd home/ann/www; mkdir -p shut/in fixed; touch shut/in/f fixed/f; ln -s photos link
        setfattr -n user.a -v 1 fixed shut; chmod 0 shut/in shut; chmod 555 fixed";
    site.shell(ANN, script)?;
    site.back_up()?;
    site.shell(0, "cd home/ann; rm -r www/shut mail/1")?;
    site.shell(ANN, "cd home/ann/www; echo live >fixed/f; ln -sfn fixed link")?;
    let (before, task) = (site.state_of("ann/www")?, site.restore("1", "merge", "ann")?);
    site.shell(0, "cd home/ann; chgrp 33 mail; chmod 1555 mail")?;
    let (restored, undo) = (site.state_of("ann/www")?, site.undo(&task)?);
    assert_eq!([word(&undo["state"]), site.state_of("ann/www")?], ["done", &before], "{undo}");
    assert_eq!(site.shell(0, "cd home/ann; stat -c '%a %g' mail; ls mail")?, "1555 33\n");
    let redo = site.undo(&undo)?;
    assert_eq!([word(&redo["state"]), site.state_of("ann/www")?], ["done", &restored], "{redo}");
    Ok(())
}

#[test]
fn an_undo_knows_the_modes_that_tasks_leave() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(0, "cd home/ann; chown 33:33 www/index.html; chmod 664 www/index.html; chmod 555 mail")?;
    site.back_up()?;
    let script = "cd home/ann; rm -f www/index.html; mkdir new; echo live | tee www/index.html new/f mail/1
        setfacl -m u:33:rx new; chmod 555 new";
    site.shell(ANN, script)?;
    site.hold_next_restore()?;
    let (before, task) = (site.state_of("ann")?, site.ask_restore("1", "replace", "ann")?.json()?);
    site.shell(0, &format!("kill -KILL {}", site.cluster.hooks().reached(MIDWAY)?))?;
    let task = site.server.ended(&task)?;
    // As an earlier kill leaves it.
    site.shell(ANN, "chmod 755 home/ann/mail")?;
    let undo = site.undo(&task)?;
    assert_eq!([word(&undo["state"]), site.state_of("ann")?], ["done", &before], "{undo}");
    Ok(())
}

#[test]
fn an_undo_point_outlasts_an_error_in_reading_it() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "echo thesis >home/ann/mail/1")?;
    site.hold_next_restore()?;
    let (before, task) = (site.state_of("ann")?, site.ask_restore("1", "merge", "ann")?.json()?);
    site.cluster.hooks().reached(MIDWAY)?;
    let list = format!("state/undo/{}.list", word(&task["id"]));
    site.shell(0, &format!("mv {list} list; ln -s . {list}"))?;
    site.cluster.hooks().release(MIDWAY)?;
    let task = site.server.ended(&task)?;
    site.shell(0, &format!("mv -T list {list}"))?;
    assert_eq!([word(&site.undo(&task)?["state"]), site.state_of("ann")?], ["done", &before]);
    Ok(())
}

#[test]
fn a_file_that_its_owner_cannot_read_gets_into_the_undo_point() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "chmod 0 home/ann/mail/1")?;
    site.back_up()?;
    site.shell(ANN, "cd home/ann/mail; rm -f 1; echo later >1; setfattr -n user.a -v 1 1; chmod 200 1")?;
    let (before, task) = (site.state_of("ann")?, site.restore("1", "merge", "ann")?);
    let (restored, undo) = (site.state_of("ann")?, site.undo(&task)?);
    assert_eq!([word(&undo["state"]), site.state_of("ann")?], ["done", &before], "{undo}");
    assert_eq!([word(&site.undo(&undo)?["state"]), site.state_of("ann")?], ["done", &restored]);
    Ok(())
}

#[test]
fn an_undo_leaves_a_folder_writable_that_was_made_so_later() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "chmod 555 home/ann/{mail,www}")?;
    site.back_up()?;
    site.shell(ANN, "cd home/ann; echo live | tee mail/1 www/index.html; touch www")?;
    let task = site.restore("1", "merge", "ann")?;
    site.shell(ANN, "chmod u+w home/ann/{mail,www}")?;
    assert_eq!(site.undo(&task)?["state"], "done");
    assert_eq!(site.shell(ANN, "cd home/ann; stat -c %a mail www; cat mail/1")?, "755\n755\nlive\n");
    Ok(())
}

#[test]
fn an_undo_point_is_kept_for_a_week_and_no_longer() -> Result<()> {
    let Some(mut site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "cd home/ann; echo live | tee mail/1 www/index.html")?;
    let tasks = [site.restore("1", "merge", "ann/www")?, site.restore("2", "merge", "ann/mail")?];
    site.server.process.0.kill().and_then(|()| site.server.process.0.wait())?;
    for (task, hours) in tasks.iter().zip([7 * 24 + 1, 7 * 24 - 1]) {
        let used = jiff::Timestamp::now() - jiff::SignedDuration::from_hours(hours);
        let file = format!("state/tasks/{}.json", word(&task["id"]));
        site.shell(0, &format!(r#"jq '.record.used = "{used:.0}"' {file} >aged; cat aged >{file}"#))?;
    }
    site.server = Server::start(&site.web, site.folder.path().into(), &[])?;
    // The end of any task brings on a sweep.
    site.restore("3", "missing", "ann")?;
    let old = word(&tasks[0]["id"]);
    wait_for("the expiry", || {
        Ok((!site.shell(0, "ls state/undo state/tasks")?.contains(&old)).then_some(()))
    })?;
    assert!(site.undo(&tasks[0]).is_err_and(|error| error.to_string().contains("no such task")));
    assert_eq!(site.undo(&tasks[1])?["state"], "done");
    assert_eq!(fs::read_to_string(site.home("ann/mail/1"))?, "live\n");
    Ok(())
}

#[test]
fn no_group_or_mode_is_given_back_behind_the_undo_point() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(0, "cd home/ann; chgrp 33 . www mail/1; chmod 755 .")?;
    site.back_up()?;
    site.shell(
        ANN,
        &format!("cd home/ann; chmod 700 .; chgrp {ANN} www mail/1; echo private >www/index.html"),
    )?;
    let (before, task) = (site.state_of("")?, site.restore("1", "merge", "ann")?);
    assert_eq!(
        [word(&task["state"]), site.shell(0, "stat -c %g home/ann/{www,mail/1}")?],
        ["done", "33\n33\n"]
    );
    assert_eq!([word(&site.undo(&task)?["state"]), site.state_of("")?], ["done", &before]);
    Ok(())
}

#[test]
fn an_undo_gives_no_other_group_the_rights_of_one_that_it_cannot_give() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(0, "cd home/ann/mail; echo password >1; chgrp 0 1; chmod 640 1")?;
    assert_eq!(site.undo(&site.restore("1", "merge", "ann")?)?["state"], "incomplete");
    assert_eq!(site.shell(0, "cd home/ann/mail; stat -c %a 1; cat 1")?, "600\npassword\n");
    Ok(())
}

#[test]
fn on_fuse_tasks_ask_for_a_restart_and_an_undo_gives_times_back() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "cd home/ann/mail; echo live >1; touch -d @1000000000 1")?;
    if site.shell(0, "bindfs home/ann/mail home/ann/mail").is_err() {
        eprintln!("skipped: it takes FUSE and bindfs");
        return Ok(());
    }
    let tasks = site.restore("1", "merge", "ann/mail/1").and_then(|task| Ok([site.undo(&task)?, task]));
    let left = site.shell(0, "umount --lazy home/ann/mail; cd home/ann/mail; cat 1; stat -c %Y 1")?;
    for task in tasks? {
        assert_eq!(json!([task["state"], task["needs_restart"]]), json!(["done", true]), "{task}");
    }
    assert_eq!(left, "live\n1000000000\n");
    assert_eq!(site.restore("2", "merge", "ann/mail/1")?["needs_restart"], false);
    Ok(())
}

#[test]
fn on_fuse_a_task_that_only_deletes_asks_for_a_restart_too() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "mkdir home/ann/logs; echo saved >home/ann/logs/old")?;
    if site.shell(0, "bindfs home/ann/logs home/ann/logs").is_err() {
        eprintln!("skipped: it takes FUSE and bindfs");
        return Ok(());
    }
    let roll_back = || {
        // Nothing is deleted in a mount that the backup didn't enter.
        site.web.run(&["backup", "--job=homes", &site.home("ann"), &site.home("ann/logs")])?.ok()?;
        let idle = site.restore("1", "replace", "ann/logs")?;
        site.shell(ANN, "echo first >home/ann/logs/orders")?;
        anyhow::Ok([idle, site.restore("2", "replace", "ann/logs")?])
    };
    let tasks = roll_back();
    let left = site.shell(0, "umount --lazy home/ann/logs; ls -A home/ann/logs")?;
    let ends = tasks?.map(|task| json!([task["state"], task["deleted"], task["needs_restart"]]));
    assert_eq!((ends, &*left), ([json!(["done", 0, false]), json!(["done", 1, true])], "old\n"));
    Ok(())
}

#[test]
fn a_file_that_a_program_has_open_for_writing_is_neither_replaced_nor_removed() -> Result<()> {
    use std::io::Write;

    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "echo old >home/ann/mail/2")?;
    site.back_up()?;
    site.shell(ANN, "cd home/ann/mail; echo live | tee 1 3; rm 2; echo live >../www/index.html")?;
    let open = |path: &str| fs::File::options().append(true).open(site.home(path));
    let (mut logs, _reader) =
        (vec![open("ann/mail/1")?, open("ann/mail/3")?], fs::File::open(site.home("ann/www/index.html"))?);
    let task = site.restore("1", "replace", "ann")?;
    assert_eq!(json!([task["state"], task["problem_count"]]), json!(["incomplete", 2]), "{task}");
    logs.extend([open("ann/mail/2")?, open("ann/www/index.html")?]);
    let undo = site.undo(&task)?;
    assert_eq!(json!([undo["state"], undo["problem_count"]]), json!(["incomplete", 2]), "{undo}");
    logs.iter_mut().try_for_each(|log| log.write_all(b"order\n"))?;
    let left = site.shell(ANN, "cd home/ann; ls -A mail; cat mail/* www/index.html")?;
    assert_eq!(left.replace('\n', " "), "1 2 3 live order old order live order welcome order ");
    Ok(())
}

/// Runs `test` with a small ext4 as Ann's `mail`. Its argument fills that but for so many blocks, until `filler` is removed.
fn on_small_disk(test: impl FnOnce(&Site, &dyn Fn(u32) -> Result<String>) -> Result<()>) -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let options = format!("-q -b 4096 -O ^has_journal -E root_owner={ANN}:{ANN}");
    site.shell(
        0,
        &format!(
            "mkfs.ext4 {options} image 16M; mount -o loop image home/ann/mail; rmdir home/ann/mail/lost+found"
        ),
    )?;
    let fill = |blocks| {
        let script = format!(
            "cd home/ann/mail; touch filler; sync -f .; while (( (left = $(stat -fc %a .) - {blocks}) > 0 )); do
                fallocate -o $(stat -c %s filler) -l $(( (left + 1) / 2 * 4096 )) filler; done"
        );
        site.shell(0, &script)
    };
    let outcome = test(&site, &fill);
    site.shell(0, "umount --lazy home/ann/mail").and(outcome)
}

const LARGE_ACL: &str = "u:34:rwx,u:35:rwx,u:36:rx,d:u:34:rwx,d:u:35:rwx,d:u:36:rx";

#[test]
fn a_restore_without_room_leaves_a_folders_acl_and_a_read_only_folder_as_they_are() -> Result<()> {
    on_small_disk(|site, fill| {
        let rights = || site.shell(0, "cd home/ann/mail; getfacl -n shared shut");
        let script =
            format!("cd home/ann/mail; mkdir shared shut; setfacl -m {LARGE_ACL} shared; chmod 555 shut");
        site.shell(ANN, &format!("{script}; head -c 1M /dev/urandom >archive"))?;
        site.back_up()?;
        site.shell(ANN, "cd home/ann/mail; rm archive; touch -d @1000 shared")?;
        let before = fill(0).and_then(|_| rights())?;
        // Root takes some of its reserve too, so a block that Ann frees isn't hers to take again.
        site.shell(0, "head -c 64K /dev/zero >>home/ann/mail/filler; sync -f home/ann/mail")?;
        for (path, state) in [("ann/mail/shared", "done"), ("ann/mail", "failed")] {
            let task = site.restore(path, "merge", path)?;
            ensure!(task["state"] == state && rights()? == before, "{task}\n{}", rights()?);
        }
        Ok(())
    })
}

#[test]
fn an_undo_without_room_for_an_acl_puts_nothing_back_without_it() -> Result<()> {
    on_small_disk(|site, fill| {
        site.shell(ANN, "touch home/ann/mail/kept")?;
        site.back_up()?;
        let file = "echo later >new; setfacl -m u:34:rw new; setfattr -n user.a -v $(printf %0200d 1) new";
        for work in [&format!("mkdir new; setfacl -m {LARGE_ACL} new"), file] {
            site.shell(ANN, &format!("cd home/ann/mail; rm -rf new; {work}"))?;
            let rights = || site.shell(0, "cd home/ann/mail; ls -A; getfacl -n new; getfattr -d new");
            let (before, task) =
                (rights()?, site.run(As::User(ANN), "ann/mail", json!({ "mode": "replace" }))?);
            fill(1)?;
            let first = site.undo(&task)?;
            site.shell(0, "rm home/ann/mail/filler; sync -f home/ann/mail")?;
            let second = site.undo(&task)?;
            ensure!(first["state"] == "failed" && second["state"] == "done", "{first}\n{second}");
            ensure!(rights()? == before, "{}", rights()?);
        }
        Ok(())
    })
}

#[test]
fn only_a_copy_gets_the_rest_of_a_damaged_file_since_no_undo_would_remove_that() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "head -c 4M /dev/urandom >home/ann/mail/1")?;
    let id = site.back_up()?;
    let volume = format!("$(find {} -name '*.volume' -size +3M)", text(&site.cluster.path("")));
    site.shell(0, &format!("dd if=/dev/zero of={volume} bs=1M seek=2 count=1 conv=notrunc,fsync"))?;
    site.shell(ANN, "echo later >home/ann/mail/1")?;
    for mode in ["beside", "merge"] {
        let task = site.run(As::User(ANN), "ann/mail", json!({ "mode": mode, "snapshot": id }))?;
        assert_eq!(task["state"], "incomplete", "{task}");
        assert_eq!(site.shell(0, "find home -name '1.damaged-*'")?.lines().count(), 1);
    }
    Ok(())
}

#[test]
fn a_folder_that_had_no_room_for_its_acl_is_still_missing_for_the_next_restore() -> Result<()> {
    on_small_disk(|site, fill| {
        let rights = || site.shell(0, "getfacl -n home/ann/mail/shared");
        site.shell(
            ANN,
            &format!("cd home/ann/mail; mkdir shared; setfacl -m {LARGE_ACL} shared; echo hi >shared/file"),
        )?;
        let before = site.back_up().and_then(|_| rights())?;
        site.shell(ANN, "rm -r home/ann/mail/shared").and_then(|_| fill(1))?;
        let first = site.restore("1", "missing", "ann/mail")?;
        site.shell(0, "rm home/ann/mail/filler; sync -f home/ann/mail")?;
        let second = site.restore("2", "missing", "ann/mail")?;
        ensure!(first["error"]["code"] == "full" && second["state"] == "done", "{first}\n{second}");
        ensure!(rights()? == before, "{}", rights()?);
        Ok(())
    })
}

#[test]
fn a_file_that_is_open_for_writing_does_not_make_way_for_a_folder() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "cd home/ann; rm -r mail www/photos; echo live | tee mail www/photos")?;
    let _log = fs::File::options().append(true).open(site.home("ann/mail"))?;
    assert_eq!(site.restore("1", "merge", "ann")?["state"], "incomplete");
    assert_eq!(site.shell(ANN, "cd home/ann; cat mail www/photos/cat.jpg")?, "live\ncat\n");
    Ok(())
}

#[test]
fn a_folder_that_its_owner_has_closed_is_restored_with_an_undo_point() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "find home/ann/www -depth -exec chmod 644 {} ';'")?;
    let task = site.restore("1", "merge", "ann/www")?;
    assert_eq!(task["state"], "done", "{task}");
    Ok(())
}

#[test]
fn a_database_and_its_log_are_restored_and_put_back_only_together() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let shell = |script: &str| site.shell(ANN, &format!("cd home/ann/www; {script}"));
    shell(r"printf 'SQLite format 3\0' >db; truncate -s 4096 db")?;
    site.back_up()?;
    shell(r"printf '\067\177\006\202later rows' >db-wal")?;
    let (before, task) = (site.state_of("ann")?, site.restore("1", "merge", "ann")?);
    assert_eq!((word(&task["state"]), shell("echo db*")?), ("done".into(), "db\n".into()), "{task}");
    let undo = site.undo(&task)?;
    assert_eq!((word(&undo["state"]), site.state_of("ann")?), ("done".into(), before), "{undo}");

    let task = site.restore("2", "merge", "ann")?;
    shell("truncate -s 8192 db")?;
    let undo = site.undo(&task)?;
    assert_eq!((word(&undo["state"]), shell("echo db*")?), ("incomplete".into(), "db\n".into()), "{undo}");

    shell("rm db; touch db")?;
    let undo = site.undo(&task)?;
    assert_eq!((word(&undo["state"]), shell("echo db*")?), ("incomplete".into(), "db\n".into()), "{undo}");

    shell("mv db moved")?;
    let undo = site.undo(&task)?;
    let sizes = shell("stat -c '%n %s' db*")?;
    assert_eq!((word(&undo["state"]), &*sizes), ("done".into(), "db 4096\ndb-wal 14\n"), "{undo}");
    Ok(())
}

#[test]
fn a_customer_who_chooses_only_a_database_gets_its_saved_log_if_they_may_read_it() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let shell = |user, script: &str| site.shell(user, &format!("cd home/ann/www; {script}"));
    shell(
        ANN,
        r"printf 'SQLite format 3\0' >db; truncate -s 4096 db; printf '\067\177\006\202saved rows' >db-wal",
    )?;
    let id = site.back_up()?;
    let archive = site.read(As::User(ANN), &id, "download", "ann/www/db")?.text();
    assert!(
        archive.contains("db-wal") && archive.contains("saved rows") && archive.contains("SQLite format")
    );
    shell(ANN, "rm db-wal; truncate -s 8192 db")?;
    let (before, task) = (site.state_of("ann")?, site.restore("1", "merge", "ann/www/db")?);
    assert_eq!(
        (word(&task["state"]), &*shell(ANN, "tail -c 10 db-wal")?),
        ("done".into(), "saved rows"),
        "{task}"
    );
    let undo = site.undo(&task)?;
    assert_eq!((word(&undo["state"]), site.state_of("ann")?), ("done".into(), before), "{undo}");

    shell(0, r"umask 77; printf '\067\177\006\202secret' >db-wal")?;
    let id = site.back_up()?;
    shell(0, "rm db-wal")?;
    assert_eq!(site.read(As::User(ANN), &id, "download", "ann/www/db")?.refusal(), "403 denied");
    let task = site.restore("2", "merge", "ann/www/db")?;
    assert_eq!((word(&task["state"]), &*shell(ANN, "echo db*")?), ("failed".into(), "db\n"), "{task}");
    Ok(())
}

#[test]
fn a_customer_who_chooses_only_a_database_is_told_that_its_log_has_gone() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, r"cd home/ann/www; printf 'SQLite format 3\0' >db; truncate -s 4096 db")?;
    site.back_up()?;
    site.shell(ANN, r"printf '\067\177\006\202later rows' >home/ann/www/db-wal")?;
    let task = site.restore("1", "merge", "ann/www/db")?;
    assert!(task["problems"].to_string().contains("db-wal: moved into the undo point"), "{task}");
    Ok(())
}

#[test]
fn another_users_file_is_replaced_unless_it_is_open_for_writing() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(ANN, "cd home/ann/www; echo saved | tee log page")?;
    site.back_up()?;
    site.shell(0, "cd home/ann/www; echo later | tee log page; chown 33 log page; chmod 644 log page")?;
    let _log = fs::File::options().append(true).open(site.home("ann/www/log"))?;
    assert_eq!(site.restore("1", "merge", "ann")?["state"], "incomplete");
    assert_eq!(site.shell(ANN, "cd home/ann/www; cat log page")?, "later\nsaved\n");
    Ok(())
}

#[test]
fn an_undo_links_to_a_name_that_an_earlier_one_has_put_back() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "cd home/ann/www; echo work >a; ln a c")?;
    let task = site.restore("1", "replace", "ann")?;
    site.shell(ANN, "echo in the way >home/ann/www/c")?;
    assert_eq!(site.undo(&task)?["state"], "incomplete");
    site.shell(ANN, "rm home/ann/www/c")?;
    assert_eq!(site.undo(&task)?["state"], "done");
    site.shell(ANN, "cd home/ann/www; [ a -ef c ]").map(drop)
}

#[test]
fn a_restore_is_called_undone_only_while_its_undo_stands() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.back_up()?;
    site.shell(ANN, "echo defaced >home/ann/www/index.html")?;
    let mut last = site.restore("1", "merge", "ann/www")?;
    let route = format!("/tasks/{}", word(&last["id"]));
    for words in ["has been undone since", "has been taken back", "has been undone since"] {
        last = site.undo(&last)?;
        let page = site.server.page("ann", &route)?;
        assert!(page.contains(words), "{page}");
    }
    Ok(())
}
