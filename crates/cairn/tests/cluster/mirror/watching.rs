//! The schedule, the rate, the lag and the secrets.

use std::{
    fs,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::Result;
use cairn_lab::harness::{Client, ClusterSpec};

use super::{
    files_in, in_folder, listed, push,
    s3::{KEY, KEY_ID, S3, TOKEN, URL},
};
use crate::client_crashes::source;

#[test]
fn the_schedule_pushes_and_status_shows_lag_and_failure_but_no_secret() -> Result<()> {
    let s3 = S3::start()?;
    let variables = [s3.variables(true), vec![("CAIRN_LOG".into(), "trace".into())]].concat();
    let cluster = crate::start(ClusterSpec { variables, ..ClusterSpec::nodes(3) })?;
    let (admin, host, files) = (cluster.admin(), cluster.host("web")?, source(&cluster, 1, 1)?);
    assert!(admin.json(&["status"])?["mirror"].is_null());
    let first = host.snapshot(&files)?;
    admin.run(&["mirror", "schedule", URL, "--every", "1s"])?.ok()?;
    admin.wait_for_status("a push", |status| status["mirror"]["snapshots_behind"] == 0)?;
    assert_eq!(listed(&host, URL)?, [&*first]);
    assert_eq!(admin.json(&["policy"])?["mirror"]["url"], URL);

    s3.front.refuses_all.store(true, Relaxed);
    let second = host.snapshot(&files)?;
    admin.wait_for_status("a failure", |status| {
        let mirror = &status["mirror"];
        mirror["failure"].is_string()
            && mirror["snapshots_behind"] == 1
            && mirror["lag_seconds"].as_u64() > Some(0)
    })?;
    let mut said = String::new();
    for args in
        [&["status"][..], &["status", "--json"], &["mirror", "push", URL], &["ls", "latest", "--mirror", URL]]
    {
        let finished = admin.run(args)?;
        assert!((finished.stdout.clone() + &finished.stderr).contains("403 Forbidden"), "{args:?}");
        said += &(finished.stdout + &finished.stderr);
    }
    said += &admin.run(&["mirror", "push", &format!("s3://{KEY_ID}:{KEY}@offsite")])?.stderr;
    s3.front.refuses_all.store(false, Relaxed);
    admin.wait_for_status("a push", |status| {
        status["mirror"]["snapshots_behind"] == 0 && status["mirror"]["failure"].is_null()
    })?;
    assert_eq!(listed(&host, URL)?, [first, second]);
    admin.run(&["mirror", "schedule", "--off"])?.ok()?;
    let mirror = &admin.json(&["status"])?["mirror"];
    assert!(mirror["schedule"].is_null() && mirror["url"] == URL, "{mirror}");

    // The nodes' folders have their logs and the ledger.
    for file in [files_in(&cluster.path("cluster")), files_in(&s3.folder())].concat() {
        said += &String::from_utf8_lossy(&fs::read(file).unwrap_or_default());
    }
    assert!(said.contains("the push to the mirror failed"));
    assert!([KEY_ID, KEY, TOKEN].iter().all(|secret| !said.contains(secret)));
    Ok(())
}

#[test]
fn without_keys_nothing_is_asked_and_a_push_by_hand_lends_the_nodes_its_own() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(false), ..ClusterSpec::nodes(3) })?;
    for args in [&["mirror", "push", URL][..], &["snapshots", "--mirror", URL]] {
        let refusal = cluster.admin().run(args)?;
        assert!(
            refusal.code == Some(1) && refusal.stderr.contains("set AWS_ACCESS_KEY_ID"),
            "{}",
            refusal.stderr
        );
    }
    assert!(s3.front.counts.lock().is_empty());
    let admin = Client { variables: s3.variables(true), ..cluster.admin().clone() };
    let snapshot = cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(&admin, URL, &[])?;
    assert_eq!(listed(&admin, URL)?, [snapshot]);
    Ok(())
}

#[test]
fn a_push_keeps_to_its_rate_and_refuses_a_folder_that_has_emptied() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, (folder, url)) = (cluster.admin(), in_folder(&cluster));
    cluster.host("web")?.snapshot(&source(&cluster, 1, 3)?)?;
    let began = Instant::now();
    push(admin, &url, &["--limit-upload", "3MiB"])?;
    assert!(began.elapsed() > Duration::from_millis(700));

    fs::remove_dir_all(&folder)?;
    fs::create_dir(&folder)?;
    admin.run(&["mirror", "schedule", &url, "--every", "1s"])?.ok()?;
    let is_refused = |reason: &str| reason.contains("may not be mounted");
    admin.wait_for_status("a failure", |status| {
        status["mirror"]["failure"].as_str().is_some_and(is_refused)
    })?;
    assert!(is_refused(&admin.run(&["mirror", "push", &url])?.stderr) && files_in(&folder).is_empty());
    assert_eq!(push(admin, &url, &["--anew"])?["snapshots"], 1);
    Ok(())
}

#[test]
fn each_mirror_follows_its_own_schedule_and_fails_by_itself() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (metrics, admin) = (cluster.serve_metrics(0)?, cluster.admin().clone());
    let [offsite, archive] =
        ["offsite", "archive"].map(|name| format!("file://{}", cluster.path(name).display()));
    let (host, files) = (cluster.host("web")?, source(&cluster, 1, 1)?);
    let first = host.snapshot(&files)?;
    admin.run(&["mirror", "schedule", &archive, "--every", "30d", "--delay", "7years"])?.ok()?;
    let said = admin.run(&["mirror", "schedule", &offsite, "--every", "1s"])?.ok()?.stdout;
    assert!(
        said.contains(&archive) && admin.run(&["policy"])?.stdout.matches("\nmirror ").count() == 2,
        "{said}"
    );
    admin.wait_for_status("the archive's push", |status| status["mirror"]["last_push"].is_string())?;
    let second = host.snapshot(&files)?;
    admin.wait_for_status("both lags", |status| {
        status["mirror"]["snapshots_behind"] == 1 && status["other_mirrors"][0]["snapshots_behind"] == 0
    })?;
    assert_eq!(super::listed(&admin, &archive)?, [&*first]);
    assert_eq!(super::listed(&admin, &offsite)?, [first, second]);

    std::fs::rename(cluster.path("offsite"), cluster.path("away"))?;
    admin.wait_for_status("the failure", |status| status["other_mirrors"][0]["failure"].is_string())?;
    assert!(admin.json(&["status"])?["mirror"]["failure"].is_null());
    assert!(admin.run(&["status"])?.stdout.contains(&format!("{offsite} at ")));
    assert!(cairn_lab::harness::scrape(&metrics)?.contains("\ncairn_mirror_failing 1\n"));

    assert_eq!(admin.run(&["mirror", "schedule", "--off"])?.code, Some(1));
    assert_eq!(admin.run(&["mirror", "schedule", "file:///mistyped", "--off"])?.code, Some(1));
    crate::recovery::lose_ledger(&mut cluster, 0..1)?;
    crate::recovery::await_plan(&admin, 0)?;
    admin.run(&["recover", "--yes"])?;
    assert_eq!(admin.json(&["mirror", "schedule", &archive, "--off"])?["others"][0]["url"], offsite);
    let status = admin.json(&["status"])?;
    assert!(status["mirror"]["url"] == offsite && status["other_mirrors"][0].is_null(), "{status}");
    Ok(())
}
