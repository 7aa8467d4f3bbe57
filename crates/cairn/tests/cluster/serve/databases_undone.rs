//! An undo changes all the parts of an SQLite database, or none.

use super::*;

const DATABASE: &str = r"printf 'SQLite format 3\0' >db; truncate -s 4096 db";
const LOG: &str = r"printf '\067\177\006\202later rows' >db-wal";

/// Returns the task that has rolled back a database which had grown, and gained a log.
fn roll_back(site: &Site, first: &str, later: &str) -> Result<Value> {
    site.shell(ANN, &format!("cd home/ann/www; {first}"))?;
    site.back_up()?;
    site.shell(ANN, &format!("cd home/ann/www; {later}"))?;
    let task = site.restore("1", "replace", "ann")?;
    assert_eq!(task["state"], "done", "{task}");
    Ok(task)
}

fn files_of(site: &Site) -> Result<String> {
    site.shell(ANN, "cd home/ann/www; stat -c '%n %s' db* | xargs")
}

#[test]
fn a_database_that_changes_during_an_undo_gets_no_old_log() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let task = roll_back(&site, DATABASE, &format!("truncate -s 8192 db; {LOG}"))?;
    site.hold_at(SAVED)?;
    let route = format!("/v1/tasks/{}/undo", word(&task["id"]));
    let undo = site.server.send(As::User(ANN), "POST", &route, json!({ "request_id": "2" }))?.json()?;
    site.cluster.hooks().reached(SAVED)?;
    site.shell(ANN, "truncate -s 12288 home/ann/www/db")?;
    site.cluster.hooks().release(SAVED)?;
    let undo = site.server.ended(&undo)?;
    assert_eq!((&*word(&undo["state"]), &*files_of(&site)?), ("incomplete", "db 12288\n"), "{undo}");
    Ok(())
}

#[test]
fn nor_does_an_encrypted_one_that_has_changed_since_its_log_was_taken() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let task = roll_back(&site, "head -c 4096 /dev/urandom >db", LOG)?;
    site.shell(ANN, "truncate -s 8192 home/ann/www/db")?;
    let undo = site.undo(&task)?;
    assert_eq!((&*word(&undo["state"]), &*files_of(&site)?), ("incomplete", "db 8192\n"), "{undo}");
    Ok(())
}

#[test]
fn an_undo_without_room_for_the_log_leaves_the_database() -> Result<()> {
    struct Unmounts(String);
    impl Drop for Unmounts {
        fn drop(&mut self) {
            let _ = Command::new("umount").args(["-l", &self.0]).status();
        }
    }
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(0, &format!("mount -t tmpfs -o size=4m,uid={ANN},gid={ANN},mode=755 tmpfs home/ann/mail"))?;
    let _mounted = Unmounts(site.home("ann/mail"));
    site.shell(ANN, &format!("mkdir home/ann/mail/www; cd home/ann/mail/www; {DATABASE}"))?;
    site.web.start_backup(site.home("ann/mail").as_ref(), &[])?.wait()?.snapshot()?;
    site.shell(
        ANN,
        &format!("cd home/ann/mail/www; truncate -s 8192 db; {LOG}; head -c 2M /dev/urandom >>db-wal"),
    )?;
    let (before, task) = (site.state_of("ann/mail/www")?, site.restore("1", "merge", "ann/mail/www")?);
    site.shell(ANN, "head -c 3M /dev/zero >home/ann/mail/upload")?;
    let undo = site.undo(&task)?;
    assert_eq!(
        (&*word(&undo["state"]), &*site.shell(ANN, "cd home/ann/mail/www; stat -c '%n %s' db*")?),
        ("failed", "db 4096\n"),
        "{undo}"
    );
    site.shell(ANN, "rm home/ann/mail/upload")?;
    let undo = site.undo(&task)?;
    assert_eq!((word(&undo["state"]), site.state_of("ann/mail/www")?), ("done".into(), before), "{undo}");
    Ok(())
}

#[test]
fn an_undo_completes_a_swap_that_was_killed() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let task = roll_back(&site, DATABASE, LOG)?;
    site.shell(ANN, "ln -sf /dev/null/cairn-has-not-finished-restoring-this home/ann/www/db")?;
    let undo = site.undo(&task)?;
    assert_eq!((&*word(&undo["state"]), &*files_of(&site)?), ("done", "db 4096 db-wal 14\n"), "{undo}");
    Ok(())
}
