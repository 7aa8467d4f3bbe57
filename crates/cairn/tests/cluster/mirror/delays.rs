//! A mirror has one delay, and drops no snapshot that nobody has agreed to lose.

use std::{fs, path::Path};

use anyhow::Result;
use cairn_lab::harness::{ClusterSpec, Process};

use super::{in_folder, listed, push};
use crate::client_crashes::source;

#[test]
fn a_shorter_delay_names_what_would_go_and_needs_consent() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), files) = (cluster.admin(), in_folder(&cluster), source(&cluster, 1, 1)?);
    admin.wait_upgraded()?;
    let (web, db) = (cluster.host("web")?, cluster.host("db")?);
    let ids = [web.snapshot(&files)?, db.snapshot(&files)?, db.snapshot(&files)?, db.snapshot(&files)?];
    push(admin, &url, &["--delay", "7years"])?;
    admin.run(&["forget", &ids[0], &ids[1], &ids[2]])?.ok()?;
    for command in ["push", "schedule"] {
        let refused = admin.run(&["mirror", command, &url, "--delay", "0s"])?;
        assert!(
            refused.code == Some(1) && refused.stderr.contains("2 of db, 1 of web; pass --yes"),
            "{refused:?}"
        );
    }
    let mirror = &admin.json(&["status"])?["mirror"];
    assert!(mirror["failure"].is_null() && mirror["schedule"].is_null(), "{mirror}");
    assert_eq!(push(admin, &url, &[])?["snapshots"], 4);
    assert!(admin.run(&["policy"])?.stdout.contains("by hand, with a delay of 7years"));

    admin.json(&["mirror", "schedule", &url, "--delay", "1h"])?;
    assert_eq!(admin.json(&["policy"])?["mirror_delays"][0]["delay"], "1h");
    assert_eq!(push(admin, &url, &["--delay", "0s", "--yes"])?["snapshots_dropped"], 3);
    assert_eq!(listed(admin, &url)?, ids[3..]);
    Ok(())
}

#[test]
fn a_scheduled_push_keeps_a_longer_delay_however_that_was_set() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (cluster.admin(), in_folder(&cluster));
    admin.wait_upgraded()?;
    let id = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    admin.json(&["mirror", "schedule", &url, "--every", "1s", "--delay", "0s"])?;
    push(admin, &url, &["--delay", "90d"])?;
    admin.run(&["forget", &id])?.ok()?;
    for _ in 0..2 {
        let last = admin.json(&["status"])?["mirror"]["last_push"].clone();
        admin.wait_for_status("a scheduled push", |status| status["mirror"]["last_push"] != last)?;
    }
    assert_eq!(listed(admin, &url)?, [id]);
    Ok(())
}

#[test]
fn a_delay_that_is_lengthened_during_a_push_saves_what_that_was_to_drop() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), hooks) = (cluster.admin(), in_folder(&cluster), cluster.hooks());
    admin.wait_upgraded()?;
    let id = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &["--delay", "0s"])?;
    admin.run(&["forget", &id])?.ok()?;
    hooks.arm("mirror.catalogued")?;
    let pushing = Process::start(&mut admin.command(&["mirror", "push", &url]))?;
    hooks.reached("mirror.catalogued")?;
    admin.json(&["mirror", "schedule", &url, "--delay", "90d"])?;
    hooks.release("mirror.catalogued")?;
    pushing.wait()?.ok()?;
    assert_eq!(listed(admin, &url)?, [id]);
    Ok(())
}

#[test]
fn a_push_that_names_a_delay_keeps_a_longer_one_that_was_set_meanwhile() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), hooks) = (cluster.admin(), in_folder(&cluster), cluster.hooks());
    admin.wait_upgraded()?;
    let id = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &["--delay", "1h"])?;
    admin.run(&["forget", &id])?.ok()?;
    hooks.arm("mirror.catalogued")?;
    let pushing = Process::start(&mut admin.command(&["mirror", "push", &url, "--delay", "0s", "--yes"]))?;
    hooks.reached("mirror.catalogued")?;
    admin.json(&["mirror", "schedule", &url, "--delay", "1h"])?;
    hooks.release("mirror.catalogued")?;
    let pushed = pushing.wait()?.ok()?;
    assert_eq!(listed(admin, &url)?, [id]);
    assert_eq!(admin.json(&["policy"])?["mirror_delays"][0]["delay"], "1h");
    assert!(format!("{pushed:?}").contains("has lengthened the mirror"), "{pushed:?}");
    Ok(())
}

#[test]
fn a_shorter_delay_needs_consent_for_what_goes_once_the_lock_has_passed() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (cluster.admin(), in_folder(&cluster));
    let id = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &["--delay", "7years"])?;
    admin.run(&["forget", &id])?.ok()?;
    admin.run(&["policy", "set", "--lock", "1h"])?.ok()?;
    let refused = admin.run(&["mirror", "push", &url, "--purge", "--delay", "0s"])?;
    assert!(refused.code == Some(1) && refused.stderr.contains("1 of web; pass --yes"), "{refused:?}");
    Ok(())
}

fn exchange(mounted: &Path, away: &Path) -> std::io::Result<()> {
    let in_hand = away.with_file_name("in hand");
    fs::rename(mounted, &in_hand)?;
    fs::rename(away, mounted)?;
    fs::rename(in_hand, away)
}

#[test]
fn a_push_to_a_swapped_disk_keeps_a_delay_that_is_set_meanwhile_though_the_other_disk_has_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url), hooks) = (cluster.admin(), in_folder(&cluster), cluster.hooks());
    admin.wait_upgraded()?;
    let swap = || exchange(&folder, &cluster.path("away"));
    fs::create_dir(cluster.path("away"))?;
    let id = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &["--delay", "0s"])?;
    admin.run(&["forget", &id])?.ok()?;
    swap()?;
    // The other disk has had more pushes, which the second attempt mustn't expect of this one.
    push(admin, &url, &["--anew", "--delay", "7years"])?;
    push(admin, &url, &[])?;
    swap()?;
    hooks.arm("mirror.sent")?;
    let pushing = Process::start(&mut admin.command(&["mirror", "push", &url]))?;
    hooks.reached("mirror.sent")?;
    admin.json(&["mirror", "schedule", &url, "--delay", "7years"])?;
    hooks.release("mirror.sent")?;
    pushing.wait()?.ok()?;
    assert_eq!(listed(admin, &url)?, [id]);
    Ok(())
}

#[test]
fn a_push_to_a_swapped_disk_records_its_delay_before_it_can_fail() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url), hooks) = (cluster.admin(), in_folder(&cluster), cluster.hooks());
    admin.wait_upgraded()?;
    fs::create_dir(cluster.path("away"))?;
    for delay in ["0s", "1h"] {
        push(admin, &url, &["--anew", "--delay", delay])?;
        exchange(&folder, &cluster.path("away"))?;
    }
    hooks.arm("mirror.marked")?;
    let pushing = Process::start(&mut admin.command(&["mirror", "push", &url, "--delay", "7years"]))?;
    hooks.reached("mirror.marked")?;
    let policy = admin.json(&["policy"])?;
    assert_eq!([0, 1].map(|place| policy["mirror_delays"][place]["delay"].clone()), ["7years", "1h"]);
    hooks.release("mirror.marked")?;
    pushing.wait()?.ok().map(drop)
}

#[test]
fn disks_that_take_turns_at_one_address_keep_their_own_delays() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url)) = (cluster.admin(), in_folder(&cluster));
    admin.wait_upgraded()?;
    let id = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    let swap = || exchange(&folder, &cluster.path("away"));
    // First that of the disk which is in place.
    let delays = || {
        let policy = admin.json(&["policy"])?;
        anyhow::Ok([0, 1].map(|place| policy["mirror_delays"][place]["delay"].clone()))
    };
    fs::create_dir(cluster.path("away"))?;
    push(admin, &url, &["--delay", "7years"])?;
    swap()?;
    push(admin, &url, &["--anew", "--delay", "0s"])?;
    assert_eq!(delays()?, ["0s", "7years"]);
    admin.run(&["forget", &id])?.ok()?;
    for (snapshots, expected) in [(1, ["7years", "0s"]), (0, ["0s", "7years"])] {
        swap()?;
        assert_eq!(push(admin, &url, &[])?["snapshots"], snapshots);
        assert_eq!(delays()?, expected);
    }
    Ok(())
}

#[test]
fn a_hold_keeps_a_snapshot_that_only_the_mirror_has() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), files) = (cluster.admin(), in_folder(&cluster), source(&cluster, 1, 1)?);
    let id = cluster.host("web")?.snapshot(&files)?;
    push(admin, &url, &[])?;
    admin.run(&["forget", &id])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    admin.run(&["hold", "add", "case", "--host", "web"])?.ok()?;
    (0..3).try_for_each(|_| push(admin, &url, &["--delay", "0s", "--yes"]).map(drop))?;
    cairn_lab::manifest::Manifest::of(&files)?.expect_same(&super::restored(admin, &url, &id, &files)?)?;
    admin.run(&["hold", "release", "case"])?.ok()?;
    assert_eq!(push(admin, &url, &[])?["snapshots"], 0);
    Ok(())
}

#[test]
fn a_date_means_the_snapshot_that_was_the_latest_then_though_it_has_expired() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let (files, file) = (source(&cluster, 1, 1)?, "0");
    host.snapshot(&files)?;
    fs::write(files.join(file), "may")?;
    let may = host.snapshot(&files)?;
    // A date counts to the end of its second.
    let date = jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() + 1)?;
    push(admin, &url, &[])?;
    cairn_lab::harness::wait_for("the date to pass", || {
        Ok((jiff::Timestamp::now().as_second() > date.as_second()).then_some(()))
    })?;
    admin.run(&["forget", &may])?.ok()?;
    push(admin, &url, &[])?;
    let (at, path) = (date.to_string(), files.join(file));
    let dumped = host.run(&["dump", "--mirror", &url, "--at", &at, "latest", crate::text(&path)])?.ok()?;
    assert!(dumped.stdout == "may" && dumped.stderr.contains(&may), "{}", dumped.stderr);
    Ok(())
}

#[test]
fn a_schedule_keeps_the_settings_that_are_not_named() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url)) = (cluster.admin(), in_folder(&cluster));
    let schedule = |options: &[&str]| {
        anyhow::Ok(admin.json(&[&["mirror", "schedule", &url], options].concat())?["schedule"].take())
    };
    let mut expected = schedule(&["--every", "30d", "--limit-upload", "10MB", "--delay", "7years"])?;
    expected["delay"] = "10years".into();
    assert_eq!(schedule(&["--delay", "10years"])?, expected);
    expected["limit_upload"].take();
    assert_eq!(schedule(&["--limit-upload", "none"])?, expected);
    push(admin, &url, &["--limit-upload", "none"]).map(drop)
}

#[test]
fn ending_the_only_schedule_spares_one_that_is_set_meanwhile() -> Result<()> {
    const READ: &str = "mirror.schedules_read";
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, old), hooks) = (cluster.admin(), in_folder(&cluster), cluster.hooks());
    admin.wait_upgraded()?;
    fs::create_dir(cluster.path("new"))?;
    let new = format!("file://{}", crate::text(&cluster.path("new")));
    admin.json(&["mirror", "schedule", &old])?;
    hooks.arm(READ)?;
    let ending = Process::start(&mut admin.command(&["mirror", "schedule", &old, "--off"]))?;
    hooks.reached(READ)?;
    admin.json(&["mirror", "schedule", &new])?;
    hooks.release(READ)?;
    ending.wait()?.ok()?;
    let refused = admin.run(&["mirror", "schedule", &old, "--off"])?;
    let is_left = refused.stderr.contains(&format!("only these mirrors are scheduled: {new}"));
    assert!(refused.code == Some(1) && is_left, "{refused:?}");
    Ok(())
}

#[test]
fn a_revocation_reaches_a_mirror_whose_first_push_is_about_to_commit() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url), hooks) =
        (cluster.admin(), cluster.host("web")?, in_folder(&cluster), cluster.hooks());
    host.snapshot(&source(&cluster, 1, 1)?)?;
    hooks.arm("mirror.catalogued")?;
    let pushing = Process::start(&mut admin.command(&["mirror", "push", &url]))?;
    hooks.reached("mirror.catalogued")?;
    admin.run(&["host", "revoke", "web"])?.ok()?;
    hooks.release("mirror.catalogued")?;
    pushing.wait()?.ok()?;
    assert!(host.run(&["snapshots", "--mirror", &url])?.stderr.contains("was revoked"));
    Ok(())
}
