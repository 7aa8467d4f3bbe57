//! Watching a fleet: its report, where a run's time went, test restores and metrics.

use std::{collections::BTreeSet, fs, os::unix::fs::FileExt, process::Command};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, scrape},
};
use serde_json::{Value, json};

use crate::{mistakes::expect_failure, text};

const HOSTILE: &str = "gone\u{1b}[2J\"\n";

/// `web` has a sound job and a failed one, `db` a slow one, and `idle` none.
fn a_night(cluster: &LocalCluster) -> Result<Client> {
    let (web, source) = (cluster.host("web")?, cluster.path("source"));
    write(&source.join("file"), &noise(1, 100_000))?;
    web.json(&["backup", "--job", "sites", text(&source)])?;
    assert_eq!(web.run(&["backup", "--job", "mail", text(&cluster.path(HOSTILE))])?.code, Some(1));
    let dump = ["backup", "--job", "dump", "--stdin-from-command", "--", "sh", "-c", "sleep 1; echo rows"];
    cluster.host("db")?.run(&dump)?.ok()?;
    cluster.host("idle")?;
    let config = cluster.path("monitor.toml");
    cluster.admin().run(&["operator", "add", "eye", "--role", "monitor", "--out", text(&config)])?.ok()?;
    Ok(Client { config, ..cluster.admin().clone() })
}

fn listed(client: &Client, filter: &[&str]) -> Result<Vec<String>> {
    let jobs = client.json(&[&["job", "list"], filter].concat())?;
    let name = |job: &Value| format!("{} {}", job["host"], job["job"]).replace('"', "");
    Ok(jobs.as_array().into_iter().flatten().map(name).collect())
}

fn last_run(client: &Client, job: &str) -> Result<Value> {
    Ok(client.json(&["job", "show", job])?["runs"]
        .as_array()
        .and_then(|runs| runs.last().cloned())
        .unwrap_or_default())
}

#[test]
fn one_report_says_who_failed_and_why() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (monitor, admin) = (a_night(&cluster)?, cluster.admin());
    assert_eq!(listed(admin, &[])?, ["db dump", "web sites", "web mail"]);
    assert_eq!(listed(admin, &["--failed"])?, ["web mail"]);
    assert_eq!(listed(admin, &["--troubled", "--within", "1h"])?, ["web mail"]);
    assert_eq!(listed(admin, &["--job", "dump", "--slower-than", "999ms"])?, ["db dump"]);
    assert!(
        listed(admin, &["--slower-than", "1h"])?.is_empty() && listed(admin, &["--within", "0s"])?.is_empty()
    );
    assert_eq!(listed(&cluster.host("db")?, &[])?, ["db dump"]);

    let sound = admin.json(&["job", "list", "--job", "sites"])?[0]["runs"][0].take();
    assert!(sound["bytes"] == 100_000 && sound["bytes_uploaded"].as_u64() > Some(100_000), "{sound}");
    let table = admin.run(&["job", "list", "--failed"])?.ok()?.stdout;
    assert!(table.lines().count() == 2 && table.contains("gone") && !table.contains('\u{1b}'), "{table}");
    // A monitor has no keys, so it learns the kind of the failure, and no name or path.
    let table = monitor.run(&["job", "list", "--failed"])?.ok()?.stdout;
    assert!(table.contains("web") && table.contains("a problem on the host"), "{table}");
    assert!(!table.contains("gone") && !table.contains("mail"), "{table}");

    let window = monitor.json(&["job", "window"])?;
    assert_eq!([&window["runs"], &window["hosts"], &window["failed"]], [3, 2, 1]);
    assert_eq!(window["silent_hosts"], json!(["idle"]));
    let seconds = |rank: usize| window["slowest"][rank]["seconds"].as_f64();
    assert!(seconds(0) >= Some(1.0) && seconds(0) >= seconds(1) && seconds(1).is_some(), "{window}");
    assert_eq!(monitor.json(&["job", "window", "--within", "0s"])?["runs"], 0);
    admin.json(&["host", "revoke", "web"])?;
    assert_eq!(listed(admin, &[])?, ["db dump"]);
    Ok(())
}

#[test]
fn a_run_keeps_where_its_time_went_and_why_it_read() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, source) = (cluster.host("web")?, cluster.path("source"));
    let back_up = |options: &[&str]| {
        host.run(&[&["backup", "--job", "sites"], options].concat())?.ok()?;
        let run = last_run(&host, "sites")?;
        let parts = run["spent_seconds"].as_object().into_iter().flatten();
        let sum: f64 = parts.filter_map(|(_, seconds)| seconds.as_f64()).sum();
        assert!((sum - run["seconds"].as_f64().unwrap_or(f64::MAX)).abs() < 0.01, "{run}");
        anyhow::Ok(run)
    };
    // Each of these waits for a second at least, so load can only add to it.
    let waited = |run: &Value, part: &str| assert!(run["spent_seconds"][part].as_f64() > Some(0.3), "{run}");
    write(&source.join("a"), &noise(1, 200_000))?;
    let run = back_up(&[text(&source), "--limit-read", "100KB"])?;
    waited(&run, "limit");
    assert_eq!(run["opened"]["new"], json!({ "files": 1, "bytes": 200_000 }));

    write(&source.join("a"), &noise(2, 1000))?;
    write(&source.join("b"), &noise(3, 300_000))?;
    let run = back_up(&[text(&source)])?;
    assert_eq!([&run["opened"]["changed"]["bytes"], &run["opened"]["new"]["bytes"]], [1000, 300_000]);
    assert_eq!(run["spent_seconds"]["limit"], 0.0);
    let run = back_up(&[text(&source), "--force"])?;
    assert_eq!([&run["opened"]["forced"]["files"], &run["opened"]["new"]["files"]], [2, 0]);
    assert!(host.run(&["job", "show", "sites"])?.ok()?.stdout.contains("2 forced"));
    // No pipe holds that much, so the backup is reading by the time of the pause.
    let pausing = "head -c 4M /dev/zero; sleep 1; echo rows";
    waited(&back_up(&["--stdin-from-command", "--", "sh", "-c", pausing])?, "disk");
    Ok(())
}

#[test]
fn test_restores_take_turns_and_a_failed_one_shows_in_the_report() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (monitor, admin, web) = (a_night(&cluster)?, cluster.admin(), cluster.host("web")?);
    let test = web.json(&["job", "test"])?;
    assert_eq!([&test[0]["test"]["files"], &test[0]["test"]["bytes"]], [1, 100_000]);
    assert_eq!(admin.json(&["job", "test", "--jobs", "1"])?[0]["host"], "db");
    let test = admin.json(&["job", "test", "--jobs", "1", "--size", "70000"])?;
    assert!(test[0]["job"] == "sites" && test[0]["test"]["bytes"] == 70_000, "{test}");
    expect_failure(monitor.run(&["job", "test"])?, &["only a host or the admin"]);
    expect_failure(web.run(&["job", "test", "--host", "db"])?, &["only its own"]);
    assert_eq!(monitor.json(&["job", "window"])?["tests"], 2);

    // The one node has the only copy of the file.
    let mut folders = vec![cluster.node_dir(0).to_owned()];
    while let Some(path) = folders.pop() {
        if path.is_dir() {
            folders.extend(fs::read_dir(path)?.flatten().map(|entry| entry.path()));
        } else if path.extension().is_some_and(|extension| extension == "volume") {
            fs::File::options().write(true).open(path)?.write_all_at(&[7; 30_000], 30_000)?;
        }
    }
    let test = web.run(&["job", "test"])?;
    assert!(test.code == Some(1) && test.stdout.contains("source/file: "), "{test:?}");
    assert_eq!(listed(admin, &["--failed"])?, ["web sites", "web mail"]);
    assert!(
        monitor.run(&["job", "list", "--failed"])?.ok()?.stdout.contains("a sample couldn't be restored")
    );
    Ok(())
}

#[test]
fn metrics_name_hosts_jobs_and_disks_and_satisfy_promtool_the_alerts_and_the_dashboard() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let address = cluster.serve_metrics(0)?;
    a_night(&cluster)?;
    cluster.admin().json(&["job", "test"])?;
    cluster.admin().json(&["gc"])?;
    let crowded = cluster.host("crowded")?;
    for job in 0..18 {
        crowded.run(&["backup", "--job", &format!("job{job}"), text(&cluster.path("missing"))])?;
    }
    let page = scrape(&address)?;
    for line in [
        r#"cairn_host_trouble{host="web",trouble="failed"} 1"#,
        r#"cairn_host_trouble{host="idle",trouble="never"} 1"#,
        "cairn_jobs_left_out 2",
        "cairn_hosts_failed 2",
    ] {
        assert!(page.lines().any(|found| found == line), "{line} is not in {page}");
    }
    assert!(!page.contains(r#"cairn_host_trouble{host="db""#), "{page}");
    assert_eq!(page.matches(r#"cairn_job_failed{host="crowded""#).count(), 16);
    for token in [None, Some("another-token-than-the-nodes")] {
        let page = cairn_lab::harness::scrape_with(&address, token)?;
        assert!(!page.contains("host=") && !page.contains("crowded"), "{page}");
        assert!(page.lines().any(|line| line == r#"cairn_host_trouble{trouble="failed"} 2"#), "{page}");
    }

    let dashboard = include_str!("../../../../packaging/dashboard.json");
    serde_json::from_str::<Value>(dashboard)?;
    let files = [dashboard, include_str!("../../../../packaging/alerts.yml")].concat();
    let used =
        files.split(|c: char| !c.is_ascii_lowercase() && c != '_').filter(|word| word.starts_with("cairn_"));
    let present: BTreeSet<_> = page.lines().filter_map(|line| line.split([' ', '{']).next()).collect();
    let absent: BTreeSet<_> = used.filter(|name| !present.contains(name)).collect();
    // These appear with a failed request, with days of growth, and with a witness.
    let rare =
        BTreeSet::from(["cairn_request_failures_total", "cairn_until_full_seconds", "cairn_site_loss_borne"]);
    assert!(absent.is_subset(&rare), "{absent:?} are not in {page}");

    fs::write(cluster.path("page"), &page)?;
    let lint = Command::new("promtool")
        .args(["check", "metrics"])
        .stdin(fs::File::open(cluster.path("page"))?)
        .output()?;
    assert!(lint.status.success(), "{lint:?}");
    Ok(())
}
