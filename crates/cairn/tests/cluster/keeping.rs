//! Rules for each host and job, holds, quotas, departed hosts, and `find`.

use std::{fs, path::Path};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec},
};
use serde_json::{Value, json};

use crate::text;

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn ask(client: &Client, line: &str) -> Result<Value> {
    client.json(&words(line))
}

fn expect_refusal(client: &Client, line: &str, cause: &str) -> Result<()> {
    let refusal = client.run(&words(line))?;
    assert!(refusal.code != Some(0) && refusal.stderr.contains(cause), "{line}: {}", refusal.stderr);
    Ok(())
}

fn column(rows: &Value, name: &str) -> Vec<Value> {
    rows.as_array().into_iter().flatten().map(|row| row[name].clone()).collect()
}

fn run_job(host: &Client, job: &str, path: &Path) -> Result<String> {
    Ok(host.json(&["backup", "--job", job, text(path)])?["snapshot"].as_str().unwrap_or_default().into())
}

#[test]
fn each_series_expires_by_its_narrowest_rules_and_never_under_a_hold() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, web, db) = (cluster.admin(), cluster.host("web")?, cluster.host("db")?);
    let [one, two] = ["one/a", "two/b"].map(|name| cluster.path(name));
    [&one, &two].iter().try_for_each(|path| write(&path.join("file"), b"text"))?;
    let nights = |host, job, path| (0..4).map(|_| run_job(host, job, path)).collect::<Result<Vec<_>>>();
    let (of_db, files, dumps) =
        (nights(&db, "files", &one)?, nights(&web, "files", &one)?, nights(&web, "dumps", &one)?);
    ask(admin, &format!("hold add case-1 {}", &of_db[0][..9]))?;
    ask(admin, "policy set --host web --job dumps --keep-last 3")?;
    ask(admin, "policy set --host web --keep-last 2")?;
    let policy = ask(admin, "policy set --keep-yearly 1 --time-zone europe/berlin --daily-floor 0")?;
    assert_eq!(
        (&policy["time_zone"], column(&policy["own_rules"], "host").len()),
        (&json!("Europe/Berlin"), 2)
    );
    expect_refusal(admin, "policy set --time-zone Mars", "Europe/Berlin")?;
    expect_refusal(admin, "policy set --keep-within 6m", "minutes or months")?;
    expect_refusal(admin, "policy set --host web --grace 1h", "without --host")?;
    // Another series of a job that has rules already.
    let tagged = || {
        Ok(web.json(&["backup", "--job", "dumps", "--tag", "b", text(&two)])?["snapshot"]
            .as_str()
            .expect("an id")
            .to_owned())
    };
    let later = (0..4).map(|_| tagged()).collect::<Result<Vec<_>>>()?;
    expect_refusal(admin, &format!("forget {} {}", files[3], of_db[0]), "hold case-1")?;
    ask(admin, "forget --policy")?;
    let listed = || anyhow::Ok(column(&ask(admin, "snapshots")?, "id"));
    assert_eq!(listed()?, [&of_db[..1], &of_db[3..], &files[2..], &dumps[1..], &later[1..]].concat());

    ask(admin, "policy clear --host web --job dumps")?;
    ask(admin, "hold release case-1")?;
    ask(admin, "forget --policy")?;
    assert_eq!(listed()?, [&of_db[3..], &files[2..], &dumps[2..], &later[2..]].concat());
    ask(admin, "hold add case-2 --host web")?;
    ask(admin, "forget --keep-last 1")?;
    assert_eq!(listed()?.len(), 7);
    Ok(())
}

#[test]
fn a_quota_stops_one_host_and_a_departed_hosts_bytes_go() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, web, db) = (cluster.admin(), cluster.host("web")?, cluster.host("db")?);
    let (small, large) = (cluster.path("small"), cluster.path("large"));
    (0..40).try_for_each(|seed| write(&small.join(format!("{seed}")), &noise(seed, 100_000)))?;
    write(&large.join("file"), &noise(99, 40 << 20))?;
    let megabytes = |host: &str| {
        let usage = ask(admin, "host usage")?;
        let row = usage.as_array().into_iter().flatten().find(|row| row["name"] == host);
        anyhow::Ok(row.and_then(|row| row["stored_bytes"].as_u64()).map(|bytes| bytes / 1_000_000))
    };
    ask(admin, "host set web --quota 10MB")?;
    let first = web.snapshot(&small)?;
    expect_refusal(&web, &format!("backup {}", text(&large)), "quota")?;
    admin.wait_settled()?;
    assert!(cluster.stored_bytes() < 12_000_000 && megabytes("web")? < Some(10));

    // The charge follows the chunks that collection copies.
    (0..10).try_for_each(|seed| fs::remove_file(small.join(format!("{seed}"))))?;
    web.snapshot(&small)?;
    ask(admin, &format!("forget {first}"))?;
    assert_ne!(ask(admin, "gc --purge")?["bytes_copied"], 0);
    db.snapshot(&large)?;
    assert_eq!((megabytes("web")?, megabytes("db")?.map(|megabytes| megabytes / 10)), (Some(3), Some(4)));

    let (names, out) = (cluster.path("names"), cluster.path("out"));
    fs::write(&names, "db\nnew\n")?;
    ask(admin, "host revoke db")?;
    expect_refusal(admin, &format!("host import {} --out-dir {}", text(&names), text(&out)), "left out db")?;
    assert!(out.join("new.toml").exists() && !out.join("db.toml").exists());
    let add = format!("host add db --out {}/db.toml", text(&out));
    assert!(admin.run(&words(&add))?.ok()?.stderr.contains("reads its 1 snapshots"));

    ask(admin, "hold add case --host db")?;
    expect_refusal(admin, "host remove db --yes", "hold")?;
    ask(admin, "hold release case")?;
    expect_refusal(admin, "host remove db", "--yes")?;
    ask(admin, "host remove db --yes")?;
    ask(admin, "undelete --host db")?;
    assert_eq!(ask(admin, "host list")?[1]["revoked"], true);
    assert!(admin.run(&["policy"])?.ok()?.stdout.contains("host db: every snapshot"));
    ask(admin, &add)?;
    ask(admin, "host remove db --yes")?;
    // A hold also keeps what is in the trash.
    ask(admin, "hold add late --host db")?;
    assert_eq!(admin.run(&words("gc --purge"))?.code, Some(3));
    assert!(megabytes("db")? > Some(40));
    ask(admin, "hold release late")?;
    ask(admin, "gc --purge")?;
    assert_eq!(
        (megabytes("db")?, column(&ask(admin, "host list")?, "name")),
        (None, vec![json!("web"), json!("new")])
    );
    assert!(admin.run(&words(&add))?.ok()?.stderr.starts_with("note: this is a new host"));
    expect_refusal(&db, "snapshots", "revoked")?;
    web.expect_restores("latest", &small)
}

#[test]
fn find_gives_each_version_of_a_file_and_the_snapshots_that_have_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, web, db, source) =
        (cluster.admin(), cluster.host("web")?, cluster.host("db")?, cluster.path("source"));
    let (file, mut ids) = (source.join("ann/docs/report.pdf"), Vec::new());
    // Enough that the folder has several chunks.
    (0..400).try_for_each(|number| write(&source.join(format!("ann/docs/p{number}")), b"other"))?;
    for night in 0..7 {
        write(&source.join("ann/docs/noise"), &noise(night, 100))?;
        match night {
            0 | 2 | 5 => write(&file, &noise(night, 1000 + night as usize))?,
            4 => fs::remove_file(&file)?,
            6 => fs::rename(source.join("ann"), source.join("bob"))
                .and_then(|()| fs::create_dir_all(source.join("ann")))?,
            _ => {}
        }
        ids.push(web.snapshot(&source)?);
    }
    db.snapshot(&source)?;
    let found = ask(&web, "find rep*.pdf")?;
    assert_eq!(json!(column(&found, "snapshots")), json!([ids[..2], ids[2..4], ids[5..6], ids[6..]]));
    assert_eq!(column(&found, "gone"), [false, true, true, false]);
    assert_eq!(column(&found, "size"), [1000, 1002, 1005, 1005]);
    assert_eq!((&found[1]["path"], &found[1]["snapshot"]), (&json!(text(&file)), &json!(ids[3])));
    let count = |client, line: &str| anyhow::Ok(column(&ask(client, line)?, "path").len());
    assert_eq!(count(admin, "find report.pdf")?, 5);
    assert_eq!(count(admin, "find docs/report.pdf --host db")?, 1);
    assert_eq!(count(&web, &format!("find {}/*/docs/p39?", text(&source)))?, 20);
    assert_eq!((count(&web, "find /report.pdf")?, count(&web, "find docs/")?), (0, 2));
    assert!(web.run(&["find", "report.pdf"])?.ok()?.stdout.contains("gone by"));
    let config = cluster.path("bob.toml");
    let scope = format!("--host web --path {}/bob --out {}", text(&source), text(&config));
    ask(admin, &format!("operator add bob --role restore {scope}"))?;
    let customer = Client { config, ..admin.clone() };
    assert_eq!(count(&customer, "find report.pdf")?, 1);
    expect_refusal(&web, "find report.pdf --host db", "only its own")?;
    expect_refusal(&web, "find report.pdf --job none", "no snapshot")
}

#[test]
fn a_rescued_hosts_first_rules_begin_as_the_fleets() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, file) = (cluster.admin(), cluster.path("file"));
    fs::write(&file, "text")?;
    cluster.host("web")?.snapshot(&file)?;
    for command in [
        "policy set --keep-last 10",
        "host remove web --yes",
        "undelete --host web",
        "policy set --host web --keep-yearly 7",
    ] {
        ask(admin, command)?;
    }
    let shown = admin.run(&["policy"])?.ok()?.stdout;
    assert!(shown.contains("host web: 10 last, 7 yearly"), "{shown}");
    Ok(())
}

#[test]
fn a_cleared_policy_shows_a_hosts_own_rules_as_paused_until_a_rule_is_set() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, _db) = (cluster.admin(), cluster.host("db")?);
    let said = |line: &str| anyhow::Ok(admin.run(&words(line))?.ok()?.stdout);
    said("policy set --host db --keep-yearly 7")?;
    let cleared = said("policy clear")?;
    assert!(cleared.starts_with("keep     every snapshot\npaused   host db: 7 yearly\n"), "{cleared}");
    assert!(said("policy set --max-backups 9")?.contains("paused"));
    let set = said("policy set --keep-daily 3")?;
    assert!(set.starts_with("keep     3 daily\n         host db: 7 yearly\n"), "{set}");
    Ok(())
}
