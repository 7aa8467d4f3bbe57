//! Whatever a restore takes away, its undo gives back.

use super::*;

/// The undo point is synced, and nothing has been changed.
const SAVED: &str = "serve.saved";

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
fn the_web_servers_group_is_kept_or_its_loss_is_named() -> Result<()> {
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
    assert!(task["problem_count"] == 1 && word(&task["problems"][0]).contains("cat.jpg"), "{task}");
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
