//! Folders that go away or hold foreign files, and S3 servers that misbehave.

use std::{fs, sync::atomic::Ordering::Relaxed};

use anyhow::Result;
use cairn_lab::{
    fleet::write,
    harness::{ClusterSpec, Process},
};

use super::{
    figure, files_in, in_folder, listed, push,
    s3::{Quirk, S3, URL},
};
use crate::client_crashes::source;

#[test]
fn a_push_writes_nothing_where_its_folder_was() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url)) = (cluster.admin(), in_folder(&cluster));
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    cluster.hooks().arm("mirror.marked")?;
    let pushing = Process::start(&mut admin.command(&["mirror", "push", &url]))?;
    cluster.hooks().reached("mirror.marked")?;
    // As an unmount leaves it.
    fs::rename(&folder, cluster.path("share"))?;
    fs::create_dir(&folder)?;
    cluster.hooks().release("mirror.marked")?;
    let pushed = pushing.wait()?;
    assert!(pushed.code == Some(1) && pushed.stderr.contains("unmounted"), "{}", pushed.stderr);
    assert!(files_in(&folder).is_empty());
    Ok(())
}

#[test]
fn a_push_that_stands_still_holds_up_none_to_another_mirror() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, (_, url)) = (cluster.admin(), in_folder(&cluster));
    *s3.front.quirk.lock() = Some(Quirk::HangsAtWrites);
    let _hanging = Process::start(&mut admin.command(&["mirror", "push", URL]))?;
    cairn_lab::harness::wait_for("a write", || Ok((s3.count("PUT") > 0).then_some(())))?;
    Process::start(&mut admin.command(&["mirror", "push", &url]))?.wait()?.ok().map(drop)
}

#[test]
fn a_push_leaves_foreign_files_alone_removes_drafts_and_makes_room_for_notes() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (folder, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let snapshot = host.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, &url, &[])?;
    assert!(folder.join("suspects").is_dir());
    // The drafts are for the second manifest and the third.
    let names =
        ["manifests/Icon\r", "packs/Icon\r", "packs/00/0000200000000000#1", "packs/00/0000300000000000#1"];
    names.iter().try_for_each(|name| write(&folder.join(name), b"x"))?;
    push(admin, &url, &[])?;
    assert_eq!(names.map(|name| folder.join(name).exists()), [true, true, false, true]);
    assert_eq!(listed(&host, &url)?, [snapshot]);
    Ok(())
}

#[test]
fn a_foreign_key_an_odd_refusal_and_an_endless_listing_harm_no_node() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, host) = (cluster.admin(), cluster.host("web")?);
    let snapshot = host.snapshot(&source(&cluster, 1, 1)?)?;
    push(admin, URL, &[])?;
    let garbage = s3.folder().join("catalogue/0000100000000000");
    for path in [&garbage, &s3.folder().join("catalogue/\u{7f}"), &s3.folder().join("catalogue/0\u{7f}")] {
        write(path, b"x")?;
    }
    write(&s3.folder().join("manifests/\u{7f}"), b"x")?;
    assert!(figure(&push(admin, URL, &[])?, "objects_removed") == 1 && !garbage.exists());
    assert_eq!(listed(&host, URL)?, [snapshot]);

    *s3.front.quirk.lock() = Some(Quirk::RefusesUnaskedKey);
    s3.front.forbids_removal.store(true, Relaxed);
    assert!(push(admin, URL, &[])?["refused_removal"].is_string());

    *s3.front.quirk.lock() = Some(Quirk::RepeatsPage);
    assert!(admin.run(&["mirror", "push", URL])?.stderr.contains("repeats a page"));
    Ok(())
}

#[test]
fn a_push_that_tries_again_says_why_while_it_waits() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    *s3.front.quirk.lock() = Some(Quirk::GivesWrongStatus);
    let pushing = Process::start(&mut cluster.admin().command(&["mirror", "push", URL]))?;
    let said = cairn_lab::harness::wait_for("the cause", || {
        Ok(Some(pushing.stderr()?).filter(|said| said.ends_with('\n')))
    })?;
    assert!(said.contains("and tries again") && said.contains("non-partial response"), "{said}");
    *s3.front.quirk.lock() = None;
    pushing.wait()?.ok().map(drop)
}

#[test]
fn a_push_outlasts_an_outage_that_begins_while_it_sends() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    cluster.hooks().arm("mirror.marked")?;
    let pushing = Process::start(&mut cluster.admin().command(&["mirror", "push", URL]))?;
    cluster.hooks().reached("mirror.marked")?;
    *s3.front.quirk.lock() = Some(Quirk::FailsAtOnce);
    let listings = s3.count("LIST");
    cluster.hooks().release("mirror.marked")?;
    cairn_lab::harness::wait_for("a second attempt", || Ok((s3.count("LIST") > listings).then_some(())))?;
    *s3.front.quirk.lock() = None;
    pushing.wait()?.ok().map(drop)
}

#[test]
fn a_push_and_a_check_say_that_packs_have_been_archived() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, files) = (cluster.admin(), source(&cluster, 1, 2)?);
    // So many that the trees get a pack of their own.
    (0..600).try_for_each(|n| write(&files.join(format!("small/{n}")), &cairn_lab::fleet::noise(n, 200)))?;
    cluster.host("web")?.snapshot(&files)?;
    push(admin, URL, &[])?;
    *s3.front.quirk.lock() = Some(Quirk::Archives);
    for args in [["mirror", "push", URL], ["check", "--mirror", URL]] {
        let finished = admin.run(&args)?;
        assert!(finished.code == Some(1) && finished.stderr.contains("archived"), "{}", finished.stderr);
    }
    admin.wait_for_status("a failure", |status| status["mirror"]["failure"].is_string())?;
    Ok(())
}

#[test]
fn a_full_mirror_lets_go_of_what_has_expired_and_then_takes_the_rest() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, host) = (cluster.admin(), cluster.host("web")?);
    let night = |seed, previous: Option<&str>| {
        previous.map(|id| admin.run(&["forget", id])?.ok()).transpose()?;
        host.snapshot(&source(&cluster, seed, 2)?)
    };
    let first = night(1, None)?;
    push(admin, URL, &[])?;
    let second = night(2, Some(&first))?;
    push(admin, URL, &[])?;
    *s3.front.quirk.lock() = Some(Quirk::HasQuota(5 << 20));
    let third = night(3, Some(&second))?;
    assert!(admin.run(&["mirror", "push", URL])?.stderr.contains("--purge"));
    assert_eq!(listed(&host, URL)?, [first, second]);
    push(admin, URL, &["--delay", "0s", "--yes"])?;
    assert_eq!(listed(&host, URL)?, [&*third]);
    admin.run(&["check", "--read-data", "--mirror", URL])?.ok()?;

    // What it had at its last push goes only with consent, since nothing may arrive in its place.
    *s3.front.quirk.lock() = Some(Quirk::HasQuota(3 << 20));
    let fourth = night(4, Some(&third))?;
    assert!(admin.run(&["mirror", "push", URL])?.stderr.contains("--purge"));
    assert_eq!(listed(&host, URL)?, [third]);
    assert_eq!(admin.run(&["mirror", "push", URL, "--purge"])?.code, Some(3));
    assert_eq!(listed(&host, URL)?, [fourth]);
    admin.run(&["check", "--read-data", "--mirror", URL])?.ok().map(drop)
}

#[test]
fn a_purge_of_a_full_mirror_starts_the_delay_and_has_no_pack_copied() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, host, files) = (cluster.admin(), cluster.host("web")?, source(&cluster, 1, 4)?);
    let first = host.snapshot(&files)?;
    push(admin, URL, &[])?;
    let old = host.snapshot(&source(&cluster, 2, 3)?)?;
    push(admin, URL, &[])?;
    fs::remove_file(files.join("0"))?;
    host.snapshot(&files)?;
    host.snapshot(&source(&cluster, 3, 2)?)?;
    admin.run(&["forget", &first, &old])?.ok()?;
    *s3.front.quirk.lock() = Some(Quirk::HasQuota(8 << 20));
    let purge = |delay| admin.run(&["mirror", "push", URL, "--purge", "--delay", delay, "--yes"]);
    assert_eq!(purge("1h")?.code, Some(1));
    assert!(host.json(&["snapshots", "--mirror", URL])?[0]["forgotten"].is_string());
    assert!(purge("0s")?.stdout.contains("was full"));
    assert!(figure(&push(admin, URL, &[])?, "bytes_sent") < 20_000);
    admin.run(&["check", "--read-data", "--mirror", URL])?.ok().map(drop)
}

#[test]
fn a_mirror_with_no_room_for_a_catalogue_frees_itself() -> Result<()> {
    for pushes in [1, 2] {
        let s3 = S3::start()?;
        let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
        let (admin, host) = (cluster.admin(), cluster.host("web")?);
        let first = host.snapshot(&source(&cluster, 1, 2)?)?;
        (0..pushes).try_for_each(|_| push(admin, URL, &[]).map(drop))?;
        admin.run(&["forget", &first])?.ok()?;
        let second = host.snapshot(&source(&cluster, 2, 1)?)?;
        *s3.front.quirk.lock() = Some(Quirk::HasHardQuota(s3.front.bytes_stored()));
        assert_eq!(admin.run(&["mirror", "push", URL])?.code, Some(1));
        assert_eq!(listed(&host, URL)?, [first]);
        admin.run(&["check", "--read-data", "--mirror", URL])?.ok()?;
        assert_eq!(admin.run(&["mirror", "push", URL, "--purge", "--delay", "0s", "--yes"])?.code, Some(3));
        assert_eq!(listed(&host, URL)?, [second]);
        admin.run(&["check", "--read-data", "--mirror", URL])?.ok()?;
    }
    Ok(())
}

#[test]
fn a_full_mirror_gives_up_what_a_failed_push_has_sent_once_that_is_needless() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, host) = (cluster.admin(), cluster.host("web")?);
    // Only one of its two large packs fits.
    let mistake = host.snapshot(&source(&cluster, 1, 34)?)?;
    *s3.front.quirk.lock() = Some(Quirk::HasQuota(20 << 20));
    s3.front.writes_in_turn.store(true, Relaxed);
    assert_eq!(admin.run(&["mirror", "push", URL])?.code, Some(1));
    let sent = s3.front.pack_bytes.load(Relaxed);
    assert!(s3.front.bytes_stored() > 16 << 20);
    assert_eq!(admin.run(&["mirror", "push", URL])?.code, Some(1));
    assert!(s3.front.pack_bytes.load(Relaxed) < sent + (16 << 20), "what is needed isn't sent again");

    admin.run(&["forget", &mistake])?.ok()?;
    let wanted = host.snapshot(&source(&cluster, 2, 6)?)?;
    push(admin, URL, &[])?;
    assert_eq!(listed(&host, URL)?, [wanted]);
    admin.run(&["check", "--read-data", "--mirror", URL])?.ok().map(drop)
}

#[test]
fn what_was_sent_while_the_buckets_retention_was_off_is_locked_once_that_is_back() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, front) = (cluster.admin(), &s3.front);
    *front.lock_days.lock() = Some(10);
    push(admin, URL, &[])?;
    *front.lock_days.lock() = None;
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    assert!(push(admin, URL, &[])?["locked_until"].is_null());
    *front.lock_days.lock() = Some(10);
    assert!(!push(admin, URL, &[])?["locked_until"].is_null());
    let locked = front.locks.lock().keys().filter(|key| key.contains("/packs/")).count();
    assert!(locked > 0 && locked == files_in(&s3.folder().join("packs")).len());
    Ok(())
}

#[test]
fn a_lock_is_renewed_in_its_own_mode_after_the_buckets_has_changed() -> Result<()> {
    for is_governance in [true, false] {
        let s3 = S3::start()?;
        let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
        let (admin, front) = (cluster.admin(), &s3.front);
        cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
        let mut until = String::new();
        for (days, is_governance) in [(2, is_governance), (30, !is_governance)] {
            *front.lock_days.lock() = Some(days);
            front.is_governance.store(is_governance, Relaxed);
            until = push(admin, URL, &[])?["locked_until"].as_str().unwrap().into();
        }
        let locks = front.locks.lock();
        let packs = Vec::from_iter(locks.iter().filter(|(key, _)| key.contains("/packs/")));
        assert!(!packs.is_empty() && packs.iter().all(|(_, end)| **end == until), "{packs:?}");
    }
    Ok(())
}

#[test]
fn keys_that_may_not_see_the_buckets_retention_do_not_take_it_for_off() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, front) = (cluster.admin(), &s3.front);
    *front.lock_days.lock() = Some(10);
    let first = push(admin, URL, &[])?;
    front.locks.lock().clear();
    front.hides_lock.store(true, Relaxed);
    let blind = admin.run(&["mirror", "push", URL, "--json"])?;
    assert!(blind.code == Some(3) && blind.stdout.contains(r#""locked_until":null"#), "{blind:?}");
    assert!(blind.stdout.contains("s3:GetBucketObjectLockConfiguration"), "{blind:?}");
    front.hides_lock.store(false, Relaxed);
    assert_eq!(push(admin, URL, &[])?["locked_until"], first["locked_until"]);
    assert!(front.locks.lock().is_empty());
    Ok(())
}

#[test]
fn a_push_renews_the_object_lock_of_all_that_is_needed_once_half_of_it_has_run_out() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, front) = (cluster.admin(), &s3.front);
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    assert!(push(admin, URL, &[])?["locked_until"].is_null());
    let locked_for = |days: u32| {
        *front.lock_days.lock() = Some(days);
        anyhow::Ok(push(admin, URL, &[])?["locked_until"].as_str().unwrap_or_default().to_owned())
    };
    let lock_of = |file: &std::path::Path| {
        let key = file.strip_prefix(s3.folder()).unwrap().display();
        front.locks.lock().get(&format!("/offsite/fleet one/{key}")).cloned().unwrap_or_default()
    };
    let first = locked_for(10)?;
    assert_eq!(locked_for(19)?, first, "over half is left");
    let second = locked_for(21)?;
    assert!(!first.is_empty() && second > first);
    let needed = ["packs", "index"].map(|folder| files_in(&s3.folder().join(folder))).concat();
    assert!(needed.len() > 1 && needed.iter().all(|file| lock_of(file) == second));
    assert_eq!(lock_of(&s3.folder().join("manifests/0000004.copy")), second);

    assert!(locked_for(5)? < second && lock_of(&needed[0]) == second, "a longer lock is no failure");
    front.forbids_locking.store(true, Relaxed);
    *front.lock_days.lock() = Some(100);
    let refused = admin.run(&["mirror", "push", URL])?;
    assert!(refused.code == Some(3) && refused.stdout.contains("s3:PutObjectRetention"), "{refused:?}");
    Ok(())
}

#[test]
fn a_push_counts_for_the_scheduled_mirror_only_if_its_keys_lead_to_that_place() -> Result<()> {
    let (near, far) = (S3::start()?, S3::start()?);
    let cluster = crate::start(ClusterSpec { variables: near.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, host) = (cluster.admin(), cluster.host("web")?);
    admin.run(&["mirror", "schedule", URL])?.ok()?;
    admin.wait_for_status("a push", |status| status["mirror"]["last_push"].is_string())?;
    host.snapshot(&source(&cluster, 1, 1)?)?;
    let mut other_spelling = near.variables(true);
    other_spelling[0].1.push('/');
    for (variables, behind) in [(far.variables(true), 1), (other_spelling, 0)] {
        Process::run(admin.command(&["mirror", "push", URL]).envs(variables))?.ok()?;
        assert_eq!(admin.json(&["status"])?["mirror"]["snapshots_behind"], behind);
    }
    Process::run(admin.command(&["host", "revoke", "web"]).envs(far.variables(true)))?.ok()?;
    assert_eq!([near, far].map(|s3| files_in(&s3.folder().join("revoked")).len()), [1, 1]);
    Ok(())
}

#[test]
fn a_mirror_that_was_recorded_under_two_names_of_its_server_becomes_one_again() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let admin = cluster.admin();
    admin.run(&["mirror", "schedule", URL])?.ok()?;
    admin.wait_for_status("a push", |status| status["mirror"]["last_push"].is_string())?;
    let mut other_spelling = s3.variables(true);
    other_spelling[0].1.push('/');
    *s3.front.quirk.lock() = Some(Quirk::RefusesOneProbe);
    let is_double = || {
        Process::run(admin.command(&["mirror", "push", URL]).envs(other_spelling.clone()))?.ok()?;
        anyhow::Ok(admin.run(&["mirror", "forget", "s3://unknown"])?.stderr.contains("?at="))
    };
    assert!(is_double()?);
    cairn_lab::harness::wait_for("one name", || Ok((!is_double()?).then_some(())))
}

#[test]
fn a_push_is_incomplete_if_the_server_or_a_gateway_keeps_it_from_renewing_the_lock() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    *s3.front.lock_days.lock() = Some(1);
    push(cluster.admin(), URL, &[])?;
    *s3.front.lock_days.lock() = Some(30);
    for quirk in [Quirk::FreezesLocks, Quirk::HidesLockBehindGateway] {
        *s3.front.quirk.lock() = Some(quirk);
        let pushed = cluster.admin().run(&["mirror", "push", URL])?;
        assert!(pushed.code == Some(3) && pushed.stdout.contains("lock may run out"), "{pushed:?}");
    }
    Ok(())
}

#[test]
fn neither_an_old_note_nor_a_gateways_404_passes_for_a_lock() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, host) = (cluster.admin(), cluster.host("web")?);
    s3.front.forbids_removal.store(true, Relaxed);
    for (night, days) in [(1, 30), (2, 1), (3, 30)] {
        *s3.front.lock_days.lock() = Some(days);
        s3.front.loses_locking.store(true, Relaxed);
        host.snapshot(&source(&cluster, night, 1)?)?;
        let until = push(admin, URL, &[])?["locked_until"].as_str().unwrap().to_owned();
        let locks = s3.front.locks.lock();
        let locked = locks.iter().filter(|(key, end)| key.contains("/packs/") && **end >= until);
        assert_eq!(locked.count(), files_in(&s3.folder().join("packs")).len());
    }
    Ok(())
}

#[test]
fn what_a_failed_push_sent_under_a_shorter_retention_is_locked_by_the_next() -> Result<()> {
    let s3 = S3::start()?;
    let mut cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let admin = cluster.admin().clone();
    *s3.front.lock_days.lock() = Some(30);
    push(&admin, URL, &[])?;
    *s3.front.lock_days.lock() = Some(1);
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    cluster.hooks().arm("mirror.sent")?;
    let pushing = Process::start(&mut admin.command(&["mirror", "push", URL]))?;
    cluster.hooks().reached("mirror.sent")?;
    drop(pushing);
    cluster.kill(0)?;
    cluster.hooks().release("mirror.sent")?;
    *s3.front.lock_days.lock() = Some(30);
    cluster.restart(0)?;
    admin.wait_healthy()?;
    let until = push(&admin, URL, &[])?["locked_until"].as_str().unwrap().to_owned();
    let locks = s3.front.locks.lock();
    let locked = locks.iter().filter(|(key, end)| key.contains("/packs/") && **end >= until);
    assert_eq!(locked.count(), files_in(&s3.folder().join("packs")).len());
    Ok(())
}

#[test]
fn a_bucket_that_has_overshot_its_quota_loses_only_what_it_no_longer_lists() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, host) = (cluster.admin(), cluster.host("web")?);
    let old = host.snapshot(&source(&cluster, 1, 4)?)?;
    push(admin, URL, &[])?;
    admin.run(&["forget", &old])?.ok()?;
    push(admin, URL, &[])?;
    let overshoot = |is_so: bool| *s3.front.quirk.lock() = is_so.then_some(Quirk::HasHardQuota(3 << 20));
    overshoot(true);
    let refusal = push(admin, URL, &["--purge", "--delay", "0s", "--yes"]).unwrap_err().to_string();
    assert!(refusal.contains("raise its quota"), "{refusal}");
    assert_eq!(listed(admin, URL)?, [old]);
    admin.run(&["check", "--read-data", "--mirror", URL])?.ok()?;

    // This drops the snapshot, and leaves its packs for the next push.
    overshoot(false);
    push(admin, URL, &["--delay", "0s", "--yes"])?;
    overshoot(true);
    let new = host.snapshot(&source(&cluster, 2, 1)?)?;
    push(admin, URL, &[])?;
    assert_eq!(listed(admin, URL)?, [new]);
    admin.run(&["check", "--read-data", "--mirror", URL])?.ok().map(drop)
}
